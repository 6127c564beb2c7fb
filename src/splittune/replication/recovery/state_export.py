"""The whole replicated state at one version, and its encoding as a stream of checksummed frames.

A frame is its size (uint64), its checksum and its content. The stream holds a `StateHeader` as JSON, the
ledger, and then each tile's weights and optimizer state.
"""

import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import BinaryIO, Literal

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.protocol.control import PinnedCheckpoint
from splittune.replication.formats.blob_file import compute_checksum
from splittune.replication.formats.pool_record import LEDGER_PART

_FRAME_PREFIX = struct.Struct("<Q16s")
_MAX_FRAME_SIZE_BYTES = 1 << 30


class StateHeader(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    job_id: str
    base_digest: bytes
    version: int
    step_count: int
    state_digest: bytes
    tile_count: int
    pinned_checkpoint: PinnedCheckpoint | None
    reset_tiles: list[int] = []  # Tiles whose optimizer state was lost. The stream holds the initial one.


@dataclass(frozen=True)
class ExportedState:
    header: StateHeader
    parts: dict[int, Buffer]
    optimizer_states: dict[int, Buffer]

    def reset_missing_optimizer_states(self) -> "ExportedState":
        tiles = [index for index in range(self.header.tile_count) if index not in self.optimizer_states]
        header = msgspec.structs.replace(self.header, reset_tiles=tiles)
        return ExportedState(header, self.parts, self.optimizer_states | dict.fromkeys(tiles, b""))


def encode_state(state: ExportedState) -> Iterator[Buffer]:
    contents = [msgspec.json.encode(state.header), state.parts[LEDGER_PART]]
    for index in range(state.header.tile_count):
        contents += [state.parts[index], state.optimizer_states[index]]
    for content in contents:
        yield _FRAME_PREFIX.pack(len(content), compute_checksum(content))
        yield content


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
        state.optimizer_states[index] = _read_frame(file)
    return state


def verify_state(file: BinaryIO) -> StateHeader:
    """Like read_state, but hold only one frame in memory at a time."""
    header = _read_header(file)
    for _ in range(1 + 2 * header.tile_count):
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
