"""What the round protocol needs from the engine. A caller may cancel any coroutine here."""

from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

import msgspec

from splittune.common.buffers import Buffer
from splittune.protocol.messages import StepPayload


class RoundProgress(msgspec.Struct, frozen=True, kw_only=True):
    """The inputs of the learning-rate schedule for one round."""

    round_token_count: int  # Tokens of the steps admitted to this round, over all members.
    trained_token_count: int  # Tokens committed before this round.
    token_budget: int
    update_count: int  # Earlier rounds that contained at least one step.
    device_diversity: float = 1.0  # See `diversity.compute_device_diversity`.


class StepScore(msgspec.Struct, frozen=True):
    scalar: float
    loss: float  # Per-token mean of the plus pass.


class NonFiniteStepsError(Exception):
    """The steps at step_indexes have a non-finite loss or gradient; emitted gradients are void."""

    def __init__(self, step_indexes: Sequence[int]) -> None:
        super().__init__(f"non-finite loss or gradient at step_indexes={list(step_indexes)}")
        self.step_indexes = step_indexes


class Trainer(Protocol):
    """The back's weights, partitioned into tiles. Buffers are opaque to the caller.

    A new trainer holds the base weights. A call that writes weights first waits for cancelled calls
    that still read them.
    """

    @property
    def tile_sizes(self) -> Sequence[int]:
        """The number of weights in each tile, in the order in which gradients are emitted."""

    async def compute_steps(
        self, payloads: Sequence[StepPayload], emit_gradient: Callable[[int, Buffer], None]
    ) -> list[StepScore]:
        """Score payloads, and emit each tile's gradient of the plus passes' summed token losses.

        Calls emit_gradient(tile_index, gradient) on the event loop once per tile, as early as
        possible and never with non-finite values. Raises NonFiniteStepsError.
        """

    async def reduce_tile(
        self, tile_index: int, gradients: Sequence[Buffer], optimizer_state: Buffer, progress: RoundProgress
    ) -> tuple[Buffer, Buffer]:
        """Sum gradients in order and return (update, new optimizer state), changing nothing.

        An empty optimizer_state is the initial one. Runs concurrently with compute_steps.
        """

    async def apply_updates(self, updates: Mapping[int, Buffer]) -> None:
        """Add updates to their tiles, with the same resulting bits on every CPU."""

    async def export_tile(self, tile_index: int) -> Buffer:
        """Return a copy of one tile's float32 weights."""

    async def import_tile(self, tile_index: int, weights: Buffer) -> None:
        """Replace one tile's weights with the result of export_tile."""

    async def compute_digest(self) -> bytes:
        """Return a hash of all weights."""
