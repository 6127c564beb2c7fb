"""What the round protocol needs from the engine. A caller may cancel any coroutine here."""

import asyncio
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.buffers import Buffer
from splittune.common.errors import SplittuneError
from splittune.protocol.arithmetic import Arithmetic
from splittune.protocol.messages import StepPayload
from splittune.protocol.steering import SettingValues

MAX_STAGED_VERSION_COUNT = 4
TOKENS_PER_STALE_TOKEN = 3  # At least, in each call of `Trainer.compute_steps`.


class RoundProgress(msgspec.Struct, frozen=True, kw_only=True):
    """The inputs of the learning-rate schedule for one round."""

    round_token_count: int  # Tokens of the steps admitted to this round, over all members.
    trained_token_count: int  # Tokens committed before this round.
    token_budget: int
    update_count: int  # Earlier rounds that contained at least one step.
    device_diversity: float = 1.0  # See `progress.compute_device_diversity`.
    setting_values: SettingValues = {}  # They replace the job's; see `job.live_settings`.


class StepScore(msgspec.Struct, frozen=True):
    scalar: float
    loss: float  # Per-token mean of the plus pass.
    # The rest is for monitoring. The first two cover the payload's leading unseen_token_count tokens.
    unseen_loss_sum: float = 0.0
    unseen_correct_count: int = 0
    is_outlying: bool = False  # See `outliers.compute_outlier_loss`.
    linearized_scalar: float | None = None  # dot(gradient at the cut, plus - minus) / (2 * epsilon)
    version_lag: int = 0  # 1 if both passes used the version before the requested one.


class NonFiniteStepsError(SplittuneError):
    """The steps at step_indexes have a non-finite loss or gradient; emitted gradients are void."""

    def __init__(self, step_indexes: Sequence[int]) -> None:
        super().__init__(f"non-finite loss or gradient at step_indexes={list(step_indexes)}")
        self.step_indexes = step_indexes


class FedSteps(NamedTuple):
    payloads: tuple[StepPayload, ...] = ()
    stale_step_count: int = 0  # Of the leading ones; it adds to `ComputeReport.max_stale_step_count`.
    is_stale_count_final: bool = True
    is_closed: bool = True


class StepFeed:
    """The steps that a caller appends to those of a running call, whose thread reads `steps`."""

    def __init__(self, *, is_closed: bool = True, is_stale_count_final: bool = True) -> None:
        self.steps = FedSteps(is_stale_count_final=is_stale_count_final or is_closed, is_closed=is_closed)
        self.notify: Callable[[], object] = lambda: None  # The call sets it.
        self.computed_token_count = (
            0  # The call sets it: its tokens, without those that await a forward pass.
        )

    def add_steps(self, payloads: Sequence[StepPayload], stale_step_count: int | None = None) -> None:
        """The stale count becomes final unless stale_step_count is that of all payloads."""
        steps = self.steps
        self.steps = steps._replace(
            payloads=(*steps.payloads, *payloads),
            stale_step_count=steps.stale_step_count
            + (stale_step_count or 0) * (not steps.is_stale_count_final),
            is_stale_count_final=steps.is_stale_count_final or stale_step_count != len(payloads),
        )
        if payloads or self.steps.is_stale_count_final != steps.is_stale_count_final:
            self.notify()

    def close(self) -> None:
        self.steps = self.steps._replace(is_stale_count_final=True, is_closed=True)
        self.notify()


@dataclass
class ComputeReport:
    """What one call of `Trainer.compute_steps` reports besides its results. Times are means per thread."""

    # An open one holds the call's gradients back. Its steps must stay within `Trainer.fed_token_counts`.
    feed: StepFeed = field(default_factory=StepFeed)
    # The caller may set its one element. Once the feed is closed, the call then drops as many of its last
    # steps as it cheaply can.
    truncation_flag: npt.NDArray[np.int64] = field(default_factory=lambda: np.zeros(1, np.int64))
    # Set once no further step can be dropped, and before the first gradient.
    is_step_count_final: asyncio.Event = field(default_factory=asyncio.Event)
    dropped_step_count: int = 0
    # The caller lets the call compute up to this many leading steps at the previous version. It does so only
    # if the last call was at that version, and for at most a third of the tokens.
    max_stale_step_count: int = 0
    # Of the other steps, this share gets its minus pass only after the gradients, which then leave earlier.
    # That costs CPU time, and changes no result.
    deferred_fraction: float = 0.0
    busy_seconds: float = 0.0  # Spent in this call's tasks. Both times are valid once it has ended.
    wait_seconds: float = 0.0  # Spent waiting for staged tiles or for other threads, with nothing to do.
    thread_seconds: dict[str, float] = field(default_factory=dict)  # By activity, summed over the threads.

    def set_dropped_step_count(self, step_count: int) -> None:
        self.dropped_step_count = step_count
        self.is_step_count_final.set()


class TileDelta(NamedTuple):
    state: Buffer | None  # A result of export_tile, which replaces the tile's state.
    updates: Sequence[Buffer]  # They are then added in order, as commits do.


class HeldTiles(Protocol):
    def consume_tiles(self) -> Iterator[Buffer]:
        """Yield each tile like `Trainer.export_tile`, and free its optimizer state. Blocks; call it once."""


class Trainer(Protocol):
    """The back's weights, partitioned into tiles. Buffers are opaque to the caller.

    A new trainer holds the base weights as committed version 0. Up to MAX_STAGED_VERSION_COUNT later
    versions may be staged. Only compute_steps sees them: exports and the digest see the committed version.
    """

    @property
    def arithmetic(self) -> Arithmetic:
        """Trainers with equal values give the same bits."""

    @property
    def tile_sizes(self) -> Sequence[int]:
        """The number of weights in each tile. Tile indexes are a stored format."""

    @property
    def fed_token_counts(self) -> range:
        """With fewer tokens, a call starts only once its feed is closed. With more, it must be closed."""

    def stage_update(self, version: int, tile_index: int, update: Buffer) -> None:
        """Define a tile of version as that of version - 1 plus update, without blocking.

        An empty update changes nothing. Each tile is staged once per version, in any order. The buffer must
        not change afterward, except that its optimizer state may be filled in until the tile is reduced or
        committed.
        """

    def get_state_offset(self, update: Buffer) -> int:
        """Return where update's optimizer state starts. That extends to its end, and may be empty."""

    async def compute_steps(
        self,
        version: int,
        payloads: Sequence[StepPayload],
        emit_gradient: Callable[[int, Buffer], None],
        report: ComputeReport | None = None,
    ) -> list[StepScore]:
        """Score payloads at version, and emit each tile's gradient of the plus passes' summed token losses.

        It may be called before version is staged and while an earlier call is running: each layer waits for
        the tiles that it reads. It must end or be cancelled before a later version is committed.

        Calls emit_gradient(tile_index, gradient) on the event loop once per tile, in about the order in
        which a forward pass reads the tiles, and never with non-finite values. Raises NonFiniteStepsError.

        The scores and gradients have the bits of a call that had the same steps from its start, including
        those of the report's feed and without the dropped ones.
        """

    async def sum_gradients(self, tile_index: int, gradients: Sequence[Buffer]) -> Buffer:
        """Return the rounded sum of gradients, which `reduce_tile` accepts in their place."""

    async def reduce_tile(
        self, version: int, tile_index: int, gradients: Sequence[Buffer], progress: RoundProgress
    ) -> Buffer:
        """Sum gradients in order and return the update from version to the next, changing nothing.

        version is the committed one, or the caller has staged this tile of it. The tile's optimizer state is
        a function of its last non-empty update, so any trainer can reduce any tile. Runs concurrently with
        compute_steps and with the commit of version.
        """

    async def commit_version(self, version: int) -> None:
        """Commit the version after the committed one, all of whose tiles are staged.

        The result has the same bits on every CPU.
        """

    async def discard_staged(self, version: int) -> None:
        """Drop all staged updates, and number the committed weights as version.

        The caller first cancels its calls of compute_steps.
        """

    async def advance_tiles(self, deltas: Mapping[int, TileDelta]) -> None:
        """Change committed tiles on all threads, for catching up tile by tile.

        After this call, nothing may be staged or computed before a call of discard_staged.
        """

    def hold_version(self) -> AbstractAsyncContextManager[HeldTiles]:
        """Keep the committed version readable in the block. A few later versions can commit meanwhile."""

    async def export_tile(self, tile_index: int) -> Buffer:
        """Return a copy of one tile's committed state, including its optimizer state."""

    async def compute_digest(self) -> bytes:
        """Return a hash of the committed state."""
