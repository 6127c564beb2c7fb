"""The `[training]` section of the job settings: token budget and server optimizer."""

import math
from enum import StrEnum

import msgspec
from msgspec import UNSET, UnsetType

from splittune.common.errors import InvalidInputError
from splittune.job.adapters import MAX_ADAPTER_RANK

UNLIMITED_TOKEN_BUDGET = 2**53 - 1  # The replicated budget of a job that has none.
_SCHEDULE_NAMES = (
    "schedule",
    "reference_round_tokens",
    "learning_rate",
    "head_learning_rate",
    "vector_learning_rate",
)


class Schedule(StrEnum):
    OPEN_ENDED = "open_ended"  # Reads no budget; checkpoints hold an average of the weights.
    LINEAR = "linear"  # That of job format 1: decays over token_budget; checkpoints hold the live weights.


class MatrixOptimizer(StrEnum):
    MUON = "muon"
    ADAMW = "adamw"


class TensorEncoding(StrEnum):
    INT8 = "int8"  # One scale per row.
    BFLOAT16 = "bfloat16"
    FLOAT32 = "float32"
    INT4 = "int4"  # Only for Muon's updates. Other updates use int8.
    # 2 to 5 bits a value, see `kernels.updates.compression`. Vectors and narrow matrices use int8 or int4.
    COMPRESSED = "compressed"


class TrainingSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    # The job ends after this many tokens. Default: it trains for as long as steps arrive.
    token_budget: int | UnsetType = UNSET
    # With a budget, a round admits about token_budget / min_round_count tokens at most.
    min_round_count: int = 256

    # The rank of the adapters (see `job.adapters`), which `prepare` fixes. Default: every weight is trained.
    adapter_rank: int | UnsetType = UNSET

    schedule: Schedule = Schedule.OPEN_ENDED
    # A token's weight in the average grows with this power of its position in the job.
    average_power: float = 7.0
    # The longest time constant of the average. It bounds the average's lag at any age (journal/0271).
    average_window_tokens: int = 5_000_000
    # After this many tokens, the rate stays constant, so the job keeps adapting.
    # It is also the time constant of the weights' decay toward the base (journal/0224).
    horizon_tokens: int = 10_000_000_000

    # While sites are absent, the most generated tokens for each token of a device (journal/0166).
    rehearsal_ratio: float = 0.35

    # Peak learning rates. For block matrices and the head, each is about the root mean square of an update.
    learning_rate: float = 9e-4
    head_learning_rate: float = 4.5e-4
    vector_learning_rate: float = 3e-3
    # The smallest round that gets the peak rates after 1M tokens; see `engine.schedule`.
    reference_round_tokens: int = 81_000
    # A larger round may exceed the peak rates, by at most its size over this one (journal/2120). `prepare`
    # sets it for a job without adapters. Default, as in stored jobs: no round exceeds the peak rates.
    peak_round_tokens: int | UnsetType = UNSET
    # A smaller round acts as a fraction of one of this size, to bound a token's influence (journal/0027).
    linear_round_tokens: int = 512
    # Scales the updates of attention keys' weights. Large queries amplify those updates until attention
    # saturates, which makes the loss jagged and the scalars noisy (journal/0012).
    key_learning_rate_fraction: float = 0.05
    # Only `Schedule.LINEAR` uses these two.
    warmup_fraction: float = 0.05
    final_learning_rate_fraction: float = 0.02

    # For block matrices and the head. AdamW loses a point, so only stored jobs have it (journal/0025).
    matrix_optimizer: MatrixOptimizer = MatrixOptimizer.MUON
    momentum: float = 0.9  # Of the head, and of every tile that uses AdamW.
    # Of Muon on block matrices. 0 removes their state, which is half of the log's bytes, and loses 2.5
    # points or more; use it only if disks limit a pool (journal/0025, 0260).
    matrix_momentum: float = 0.85
    muon_iteration_count: int = 5
    # Muon orthogonalizes each group of this many rows of a tile separately; its cost is proportional.
    # The groups double at 16,384 tokens a round, and again at 65,536.
    muon_block_rows: int = 128

    # Wider formats than these defaults gain little accuracy (journal/0026, 0260, 0261).
    gradient_encoding: TensorEncoding = TensorEncoding.COMPRESSED
    update_encoding: TensorEncoding = TensorEncoding.COMPRESSED
    state_encoding: TensorEncoding = TensorEncoding.COMPRESSED

    def __post_init__(self) -> None:
        if self.token_budget is UNSET and self.schedule is Schedule.LINEAR:
            raise InvalidInputError(f"training.schedule={self.schedule} requires training.token_budget")
        if not 1 <= self.get_token_budget() < 2**64:  # The ledger stores it as uint64.
            raise InvalidInputError(
                f"training.token_budget={self.token_budget} must be between 1 and {UNLIMITED_TOKEN_BUDGET}"
            )
        if self.adapter_rank is not UNSET and not 1 <= self.adapter_rank <= MAX_ADAPTER_RANK:
            raise InvalidInputError(
                f"training.adapter_rank={self.adapter_rank} must be between 1 and {MAX_ADAPTER_RANK}"
            )
        for name in (
            "average_window_tokens",
            "horizon_tokens",
            "min_round_count",
            "reference_round_tokens",
            "peak_round_tokens",
            "linear_round_tokens",
            "muon_iteration_count",
            "muon_block_rows",
        ):
            if getattr(self, name) is not UNSET and getattr(self, name) < 1:
                raise InvalidInputError(f"training.{name}={getattr(self, name)} must be at least 1")
        for name in (
            "learning_rate",
            "head_learning_rate",
            "vector_learning_rate",
            "key_learning_rate_fraction",
            "average_power",
            "rehearsal_ratio",
        ):
            if not 0 <= getattr(self, name) < math.inf:
                raise InvalidInputError(
                    f"training.{name}={getattr(self, name)} must be finite and at least 0"
                )
        for name in ("warmup_fraction", "final_learning_rate_fraction", "momentum", "matrix_momentum"):
            if not 0 <= getattr(self, name) < 1:
                raise InvalidInputError(f"training.{name}={getattr(self, name)} must be in [0, 1)")
        for name in ("gradient_encoding", "state_encoding"):
            if getattr(self, name) is TensorEncoding.INT4:
                raise InvalidInputError(f"training.{name}=int4 must be compressed, int8, bfloat16 or float32")

    def check_new_job(self) -> None:
        """Reject the values that remain only so that stored jobs can continue."""
        for name, expected in (("schedule", Schedule.OPEN_ENDED), ("matrix_optimizer", MatrixOptimizer.MUON)):
            if (value := getattr(self, name)) is not expected:
                raise InvalidInputError(
                    f"training.{name}={value} only continues an existing job; a new one needs {expected}"
                )

    def build_successor(self) -> "TrainingSettings":
        """Return the defaults of a new job that follows this one."""
        # The linear schedule's rates mean something else, so they do not carry over.
        names = ["matrix_optimizer", *(_SCHEDULE_NAMES if self.schedule is Schedule.LINEAR else ())]
        return msgspec.structs.replace(self, **{name: getattr(TrainingSettings(), name) for name in names})

    def get_token_budget(self) -> int:
        return UNLIMITED_TOKEN_BUDGET if self.token_budget is UNSET else self.token_budget

    def get_peak_round_tokens(self) -> float:
        return math.inf if self.peak_round_tokens is UNSET else self.peak_round_tokens

    def get_adapter_rank(self) -> int:
        """Return 0 if every weight is trained."""
        return 0 if self.adapter_rank is UNSET else self.adapter_rank

    def get_rehearsal_ratio(self) -> float:
        """The linear schedule keeps no average, and generated tokens would advance its decay."""
        return 0.0 if self.schedule is Schedule.LINEAR else self.rehearsal_ratio
