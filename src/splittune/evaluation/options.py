"""What a comparison trains."""

from dataclasses import dataclass
from enum import StrEnum

import msgspec

from splittune.job.training_settings import MatrixOptimizer


class Arm(StrEnum):
    BASE = "base"
    FULL = "full"
    SERVICE = "service"
    FROZEN = "frozen"  # The service with fronts that never change.
    RANDOM_SIGN = "random_sign"  # The service with each scalar's sign randomized.


class FullTrainingSettings(msgspec.Struct, frozen=True):
    optimizer: MatrixOptimizer  # For the blocks' matrices; all other weights use AdamW.
    learning_rate: float
    batch_tokens: int
    head_learning_rate_ratio: float = 0.1
    key_learning_rate_ratio: float = 0.05  # Large updates of attention keys saturate the softmax.

    def __str__(self) -> str:
        return f"{self.optimizer}:{self.learning_rate:g}:{self.batch_tokens}"


@dataclass(frozen=True, kw_only=True)
class ComparisonOptions:
    arms: tuple[Arm, ...] = tuple(Arm)
    seed_count: int = 3
    token_budget: int | None = None  # None derives it from the size of the corpus.
    device_count: int | None = None  # None keeps each device_id apart; see `corpus.divide_notes`.
    round_step_count: int = 32
    site_turn_count: int = 0  # In the service, the sites train in turn this many times each. 0 mixes them.
    # The settings among which full training is tuned; empty selects a grid for the token budget.
    full_candidates: tuple[FullTrainingSettings, ...] = ()
    core_count: int = 1
