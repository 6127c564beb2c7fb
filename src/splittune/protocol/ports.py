"""Interfaces between the round protocol and the model, disk, network and metadata store.

`rounds` reaches the outside only through these interfaces and the event loop's clock, so the seeded
simulation runs the production logic unchanged. A caller may cancel any coroutine here.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

import msgspec

from splittune.protocol.errors import SplittuneError
from splittune.protocol.messages import StepPayload

# A flat sequence of bytes. Nobody writes to a buffer after passing it through an interface.
Buffer = bytes | bytearray | memoryview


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


class Disk(Protocol):
    """Files in one flat directory. Calls on the same name take effect in call order, even if cancelled.

    Failures raise OSError.
    """

    async def write(self, name: str, offset: int, buffers: Sequence[Buffer]) -> None:
        """Write buffers consecutively at offset, creating the file if needed. Gaps read as zeros."""

    async def sync(self, name: str) -> None:
        """Make the file's earlier writes and its directory entry durable."""

    async def read(self, name: str, offset: int, size_bytes: int) -> bytes:
        """Return up to size_bytes bytes; fewer at the end of the file and none if it is missing."""

    async def list_sizes(self) -> dict[str, int]:
        """Return the size in bytes of each file."""

    async def delete(self, name: str) -> None:
        """Remove the file if it exists."""


class Network(Protocol):
    """Authenticated messages between servers, addressed by `host:port`.

    A message arrives intact or not at all. Messages are lost only when a connection fails or the
    bounded queue of an unresponsive peer overflows. Callers assume no ordering.
    """

    def set_receiver(self, receive: Callable[[bytes, Buffer], None]) -> None:
        """Register receive(header, body), which is called on the event loop for each message."""

    def send(self, address: str, header: bytes, body: Buffer = b"") -> None:
        """Queue a message without blocking. One with no body never waits behind one with a body."""


class MetadataUnavailableError(SplittuneError):
    """The metadata store did not answer. A write may or may not take effect, even later."""


class MetadataStore(Protocol):
    """A key-value store, linearizable except for `get_prefix`.

    Calls raise MetadataUnavailableError after a bounded time.
    """

    async def get(self, key: str) -> bytes | None:
        """Return the value of key, or None if it is absent."""

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return all entries whose key starts with prefix. Cheaper than `get`, and may be stale."""

    async def put(self, key: str, value: bytes) -> None:
        """Set key unconditionally."""

    async def delete(self, key: str) -> None:
        """Remove key if it exists."""

    async def compare_and_swap(self, key: str, expected: bytes | None, value: bytes) -> bool:
        """Set key if its value equals expected (None: if it is absent), and return whether it did."""
