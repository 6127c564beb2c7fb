"""Computes full rounds of random steps before a server joins its pool, and discards their results.

The first use of the activation memory faults about 100 KB per token. Otherwise that would happen in the first
rounds, and again in the first full ones, which follow a stall when the pool is already late (journal/0205).
"""

import asyncio
import time

import numpy as np

from splittune.engine.interface import ComputeReport, Trainer
from splittune.job.settings import JobSettings
from splittune.protocol.activations import DEFAULT_ENCODING, encode_passes
from splittune.protocol.messages import StepPayload
from splittune.server.admission.load import CapacityEstimator

_PASS_COUNT = 3  # A pass that faults pages underestimates the size of a full round.
_MAX_SECONDS = 4.0  # A large model would delay its start by more than page faults delay its rounds.
_SIZE_MARGIN = 1.15
_MAX_STEP_COUNT = 1024  # A tiny model's full round has more steps than a server can receive.


async def warm_up_trainer(trainer: Trainer, settings: JobSettings, capacity: CapacityEstimator) -> None:
    """Touch the memory of a full round, and give capacity its first measurement. Needs the base version."""
    payload = _build_payload(settings)

    async def compute_round(step_count: int) -> float:
        report = ComputeReport(deferred_fraction=1.0)
        await trainer.compute_steps(0, [payload] * step_count, lambda tile_index, gradient: None, report)
        return report.busy_seconds

    step_count, deadline = 1, time.monotonic() + _MAX_SECONDS
    for pass_index in range(_PASS_COUNT + 1):
        # Overlapping rounds alternate between two private memories.
        overlapping_rounds = [compute_round(step_count // 4 + 1)] if pass_index == 1 else []
        busy_seconds, *_ = await asyncio.gather(compute_round(step_count), *overlapping_rounds)
        capacity.set_initial_speed(step_count * payload.token_count, busy_seconds)
        if step_count == _MAX_STEP_COUNT:
            return
        full_step_count = _SIZE_MARGIN * capacity.round_token_budget / payload.token_count
        full_step_count = min(full_step_count, capacity.max_round_tokens // payload.token_count)
        affordable_count = (deadline - time.monotonic()) * capacity.tokens_per_second / payload.token_count
        if affordable_count <= step_count:
            return
        step_count = max(1, min(round(min(full_step_count, affordable_count)), _MAX_STEP_COUNT))


def _build_payload(settings: JobSettings) -> StepPayload:
    architecture, rng = settings.architecture, np.random.default_rng(0)
    token_count = min(settings.device.mean_step_tokens, architecture.max_position_count)
    activations = rng.standard_normal((token_count, architecture.hidden_size), np.float32)
    plus, minus = encode_passes(np.stack([activations, activations]), DEFAULT_ENCODING)
    return StepPayload(
        note_lengths=np.array([token_count], "<u2").tobytes(),
        labels=rng.integers(architecture.vocabulary_size, size=token_count).astype("<i4").tobytes(),
        plus=plus,
        minus=minus,
        encoding=DEFAULT_ENCODING,
    )
