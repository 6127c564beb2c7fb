"""The whole replicated state at one version, and its encoding as a stream of checksummed frames.

A frame is its size (uint64), its checksum and its content. The stream holds a `StateHeader` as JSON, the
ledger, and then each tile. In format version 1, a frame with its optimizer state follows each tile.
"""

import itertools
import struct
from collections.abc import AsyncIterator, Iterator
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO, Literal, NamedTuple

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.engine.interface import HeldTiles
from splittune.protocol.checkpoint_catalog import PinnedCheckpoint, SavedCheckpoint, build_pin_catalog
from splittune.protocol.control import get_catalog, get_pinned_checkpoint
from splittune.protocol.durability import PoolPolicy
from splittune.replication.context import MemberContext
from splittune.replication.formats.blob_file import compute_checksum
from splittune.replication.formats.pool_record import LEDGER_PART

_FRAME_PREFIX = struct.Struct("<Q16s")
_MAX_FRAME_SIZE_BYTES = 1 << 30


class StateHeader(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2] = 2
    job_id: str
    base_digest: bytes
    version: int
    step_count: int
    state_digest: bytes
    tile_count: int
    pinned_checkpoint: PinnedCheckpoint | None
    history_id: str = ""  # This and the next are absent before release 0.3.1.
    shared_settings: bytes = b""
    policy: PoolPolicy | None = None  # Absent before release 0.4.0.
    checkpoints: tuple[SavedCheckpoint, ...] = ()  # Absent before release 0.4.0; see `list_checkpoints`.

    def list_checkpoints(self) -> tuple[SavedCheckpoint, ...]:
        return self.checkpoints or build_pin_catalog(self.pinned_checkpoint).checkpoints


class StoredPart(NamedTuple):
    part: int
    content: bytes
    optimizer_state: bytes  # Only in format version 1; since then a tile's content includes it.


@dataclass(frozen=True)
class HeldState:
    header: StateHeader
    ledger: Buffer
    tiles: HeldTiles

    def encode_stream(self) -> Iterator[Buffer]:
        """Yield the parts of the stream. Blocks, and holds one frame in memory at a time."""
        tiles = self.tiles.consume_tiles()
        for content in itertools.chain([msgspec.json.encode(self.header), self.ledger], tiles):
            yield _FRAME_PREFIX.pack(len(content), compute_checksum(content))
            yield content

    def write_file(self, path: Path) -> None:
        """Write the stream without syncing it."""
        with path.open("wb") as file:
            file.writelines(self.encode_stream())


@asynccontextmanager
async def hold_state(
    context: MemberContext, version_hold: AbstractAsyncContextManager[int], shared_settings: bytes
) -> AsyncIterator[HeldState]:
    """Yield the version that version_hold yields. Rounds continue; see `Trainer.hold_version`."""
    replica = context.replica
    async with AsyncExitStack() as stack:
        async with version_hold as version:
            header = StateHeader(
                job_id=context.view.record.job_id,
                base_digest=context.view.record.base_digest,
                version=version,
                step_count=replica.ledger.step_count,
                state_digest=await replica.compute_digest(),
                tile_count=len(replica.trainer.tile_sizes),
                pinned_checkpoint=get_pinned_checkpoint(replica.ledger.control),
                checkpoints=get_catalog(replica.ledger.control).checkpoints,
                history_id=context.view.record.lineage_id,
                shared_settings=shared_settings,
                policy=context.view.record.get_policy(),
            )
            ledger = await replica.export_part(LEDGER_PART)
            tiles = await stack.enter_async_context(replica.trainer.hold_version())
        yield HeldState(header, ledger, tiles)


def read_state(file: BinaryIO) -> tuple[StateHeader, Iterator[StoredPart]]:
    """Return the header, and an iterator that reads the parts. Both raise InvalidInputError on damage."""
    try:
        header = msgspec.json.decode(_read_frame(file), type=StateHeader)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{file.name} has an unsupported header: {error}") from error

    def read_part(part: int) -> StoredPart:
        has_optimizer_frame = header.format_version == 1 and part != LEDGER_PART
        return StoredPart(part, _read_frame(file), _read_frame(file) if has_optimizer_frame else b"")

    return header, map(read_part, [LEDGER_PART, *range(header.tile_count)])


def verify_state(file: BinaryIO) -> StateHeader:
    """Raises InvalidInputError if the stream is truncated or damaged."""
    header, parts = read_state(file)
    for _ in parts:
        pass
    return header


def _read_frame(file: BinaryIO) -> bytes:
    offset = file.tell()
    prefix = file.read(_FRAME_PREFIX.size)
    if len(prefix) == _FRAME_PREFIX.size:
        size_bytes, checksum = _FRAME_PREFIX.unpack(prefix)
        content = file.read(min(size_bytes, _MAX_FRAME_SIZE_BYTES))
        if compute_checksum(content) == checksum:
            return content
    raise InvalidInputError(f"{file.name} is truncated or damaged in the frame at {offset=}")
