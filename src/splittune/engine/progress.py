"""Assembles the schedule's inputs for a round, identically in the pool, the verifier and `compare`."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

from splittune.engine.interface import RoundProgress
from splittune.job.training_settings import Schedule
from splittune.protocol.steering import SettingValues

_MAX_WINDOW_STEPS = 32


class TrainingTotals(Protocol):
    """Counts over all rounds before the one in question. A `Ledger` has them."""

    @property
    def token_count(self) -> int: ...

    @property
    def step_count(self) -> int: ...

    @property
    def update_count(self) -> int: ...

    @property
    def device_count(self) -> int: ...


@dataclass
class RunningTotals:
    """`TrainingTotals` for a caller without a ledger."""

    token_count: int = 0
    step_count: int = 0
    update_count: int = 0
    device_count: int = 0

    def add_round(self, round_token_count: int, previous_step_numbers: Sequence[int]) -> None:
        self.token_count += round_token_count
        self.step_count += len(previous_step_numbers)
        self.update_count += bool(previous_step_numbers)
        self.device_count += previous_step_numbers.count(0)


def build_round_progress(
    schedule: Schedule,
    totals: TrainingTotals,
    token_budget: int,
    round_token_count: int,
    previous_step_numbers: Sequence[int],
    setting_values: SettingValues | None = None,
) -> RoundProgress:
    """previous_step_numbers has, for each step of the round, its device's preceding step, or 0 for none."""
    diversity = 1.0
    if schedule is Schedule.LINEAR:
        diversity = compute_device_diversity(previous_step_numbers, totals.step_count, totals.device_count)
    return RoundProgress(
        round_token_count=round_token_count,
        trained_token_count=totals.token_count,
        token_budget=token_budget,
        update_count=totals.update_count,
        device_diversity=diversity,
        setting_values=setting_values or {},
    )


def compute_device_diversity(
    previous_step_numbers: Sequence[int], step_count: int, device_count: int
) -> float:
    """Return a round's weight in (0, 1]: 1 if devices take turns, and about k / 32 if only k of many train.

    Only `Schedule.LINEAR` uses it.
    """
    if not previous_step_numbers:
        return 1.0
    window_steps = min(max(device_count, 1), _MAX_WINDOW_STEPS)
    last_step_number = step_count + len(previous_step_numbers)
    distances = [
        min(last_step_number - number, window_steps) if number else window_steps
        for number in previous_step_numbers
    ]
    return sum(distances) / (window_steps * len(distances))
