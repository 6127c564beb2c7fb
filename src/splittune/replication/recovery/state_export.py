"""The whole replicated state at one version, and its encoding as a stream of checksummed frames.

A frame is its size (uint64), its checksum and its content. The stream holds a `StateHeader` as JSON, the
ledger, and then each tile. In format version 1, a frame with its optimizer state follows each tile.
"""

import itertools
import struct
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO, Literal

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.engine.interface import HeldTiles
from splittune.protocol.control import PinnedCheckpoint
from splittune.replication.cluster.context import MemberContext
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


@dataclass(frozen=True)
class ExportedState:
    header: StateHeader
    parts: dict[int, Buffer]
    optimizer_states: dict[int, Buffer]  # Only in format version 1; since then parts include them.


@dataclass(frozen=True)
class HeldState:
    header: StateHeader
    ledger: Buffer
    tiles: HeldTiles

    def write_file(self, path: Path) -> None:
        """Write the stream without syncing it. Blocks, and holds one frame in memory at a time."""
        tiles = map(self.tiles.export_tile, range(self.header.tile_count))
        with path.open("wb") as file:
            for content in itertools.chain([msgspec.json.encode(self.header), self.ledger], tiles):
                file.write(_FRAME_PREFIX.pack(len(content), compute_checksum(content)))
                file.write(content)


@asynccontextmanager
async def hold_state(
    context: MemberContext, version_hold: AbstractAsyncContextManager[int]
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
                pinned_checkpoint=replica.ledger.control.pinned_checkpoint,
            )
            ledger = await replica.export_part(LEDGER_PART)
            tiles = await stack.enter_async_context(replica.trainer.hold_version())
        yield HeldState(header, ledger, tiles)


def _read_header(file: BinaryIO) -> StateHeader:
    try:
        return msgspec.json.decode(_read_frame(file), type=StateHeader)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{file.name} has an unsupported header: {error}") from error


def read_state(file: BinaryIO) -> ExportedState:
    """Raises InvalidInputError if the stream is truncated or damaged."""
    state = ExportedState(_read_header(file), {LEDGER_PART: _read_frame(file)}, {})
    for index in range(state.header.tile_count):
        state.parts[index] = _read_frame(file)
        if state.header.format_version == 1:
            state.optimizer_states[index] = _read_frame(file)
    return state


def verify_state(file: BinaryIO) -> StateHeader:
    """Like read_state, but hold only one frame in memory at a time."""
    header = _read_header(file)
    for _ in range(1 + (2 if header.format_version == 1 else 1) * header.tile_count):
        _read_frame(file)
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
