"""What a member tells the others about its steps for `TrainingStatistics`. It is part of the round log."""

from collections.abc import Sequence
from typing import Literal

import msgspec
import numpy as np

from splittune.common.isolation import isolate_failure
from splittune.engine.interface import StepScore
from splittune.replication.interface import PendingStep

OBSERVATION_DTYPE = np.dtype(
    [
        ("site_index", "<u4"),  # Into `Observations.sites`.
        ("unseen_token_count", "<u2"),
        ("unseen_correct_count", "<u2"),
        ("unseen_loss_sum", "<f4"),
        ("linearized_scalar", "<f4"),  # NaN if the member did not compute one.
        ("is_outlying", "?"),
    ]
)


class Observations(msgspec.Struct, frozen=True, kw_only=True, array_like=True):
    format_version: Literal[1] = 1
    unix_time: float
    sites: list[str]
    rows: bytes  # OBSERVATION_DTYPE, in the order of the member's step records.
    outlying_device_ids: list[str]  # One for each row with is_outlying.


def encode_observations(steps: Sequence[PendingStep], scores: Sequence[StepScore]) -> bytes:
    """Describe one member's admitted steps, of which there is at least one. Empty after a failure."""
    with isolate_failure("describing a round's steps for the training statistics"):
        return msgspec.msgpack.encode(_build_observations(steps, scores))
    return b""


def _build_observations(steps: Sequence[PendingStep], scores: Sequence[StepScore]) -> Observations:
    site_indexes: dict[str, int] = {}
    pairs = list(zip(steps, scores, strict=True))
    rows = [
        (
            site_indexes.setdefault(step.site, len(site_indexes)),
            step.payload.unseen_token_count,
            score.unseen_correct_count,
            score.unseen_loss_sum,
            np.nan if score.linearized_scalar is None else score.linearized_scalar,
            score.is_outlying,
        )
        for step, score in pairs
    ]
    return Observations(
        unix_time=steps[-1].unix_time,
        sites=list(site_indexes),
        rows=np.array(rows, OBSERVATION_DTYPE).tobytes(),
        outlying_device_ids=[step.device_id for step, score in pairs if score.is_outlying],
    )
