"""Commits rounds with chosen scores to a ledger, through the encodings that members exchange."""

from collections.abc import Sequence
from dataclasses import dataclass
from types import SimpleNamespace

import msgspec
import numpy as np

from splittune.engine.interface import StepScore
from splittune.engine.outliers import compute_outlier_loss
from splittune.protocol.identifiers import derive_device_key
from splittune.replication.state.ledger import Ledger, LedgerUpdate
from splittune.replication.state.session_table import SESSION_DTYPE
from splittune.replication.state.step_observations import encode_observations

TOKEN_COUNT = 32


@dataclass(frozen=True)
class ScoredStep:
    device_id: str
    site: str
    loss: float
    unseen_token_count: int = TOKEN_COUNT
    correct_count: int = 8
    scalar: float = 1.0
    linearized_scalar: float | None = None
    device_key: int | None = None


def build_member_input(steps: Sequence[ScoredStep], unix_time: float) -> tuple[list, list[StepScore]]:
    pending_steps = [
        SimpleNamespace(device_id=step.device_id, site=step.site, payload=step, unix_time=unix_time)
        for step in steps
    ]
    scores = [
        StepScore(
            step.scalar,
            step.loss,
            unseen_loss_sum=step.loss * step.unseen_token_count,
            unseen_correct_count=min(step.correct_count, step.unseen_token_count),
            is_outlying=step.loss > compute_outlier_loss(4096),
            linearized_scalar=step.linearized_scalar,
        )
        for step in steps
    ]
    return pending_steps, scores


def build_update(
    ledger: Ledger, steps: Sequence[ScoredStep], member_count: int = 3, unix_time: float = 1000.0
) -> LedgerUpdate:
    sessions = np.zeros(len(steps), SESSION_DTYPE)
    records = sessions["record"]
    records["device_key"] = np.array(
        [step.device_key or derive_device_key(step.device_id) for step in steps], np.uint64
    )
    records["loss"], records["scalar"] = [step.loss for step in steps], [step.scalar for step in steps]
    records["token_count"], records["scored_version"] = TOKEN_COUNT, ledger.version
    records["sequence"] = ledger.get_sessions(records["device_key"])["record"]["sequence"] + 1
    records["step_number"] = ledger.step_count + 1 + np.arange(len(steps))
    share = -(-len(steps) // member_count)
    observations = [
        encode_observations(*build_member_input(steps[start : start + share], unix_time))
        for start in range(0, len(steps), share)
    ]
    return LedgerUpdate(sessions.tobytes(), [], observations=observations)


def commit_round(ledger: Ledger, steps: Sequence[ScoredStep], unix_time: float = 1000.0) -> None:
    ledger.apply_update(msgspec.msgpack.encode(build_update(ledger, steps, unix_time=unix_time)))
    ledger.update_statistics()
