"""An append-only file of frames: CRC-32 of the rest (uint32), body size (uint32), MessagePack body."""

import errno
import logging
import os
import struct
import zlib
from collections.abc import Iterator, Sequence
from io import BufferedReader
from pathlib import Path

import msgspec

from splittune.common.durability import sync_path

_UINT32 = struct.Struct("<I")
_FRAME_PREFIX = struct.Struct("<II")
_READ_BYTES = 2**16

logger = logging.getLogger(__name__)


class FrameFile:
    def __init__(self, path: Path, retained_bodies: Iterator[bytes], *, sync_writes: bool) -> None:
        """Open or create path, and drop all that follows retained_bodies, a prefix of `read_frames`."""
        self.path = path
        self._sync_writes = sync_writes
        self.size_bytes = sum(_FRAME_PREFIX.size + len(body) for body in retained_bodies)
        with path.open("ab") as file:
            if file.tell() > self.size_bytes:
                logger.warning("%s is damaged at offset %d; dropping the rest", path, self.size_bytes)
                file.truncate(self.size_bytes)
                os.fsync(file.fileno())
        self._needs_directory_sync = sync_writes and self.size_bytes == 0

    def append_frames(self, values: Sequence[object]) -> None:
        """Append one frame for each value. With sync_writes, they are durable on return."""
        content = b"".join(_encode_frame(msgspec.msgpack.encode(value)) for value in values)
        with self.path.open("r+b") as file:
            file.seek(self.size_bytes)  # Overwrites what a failed append left.
            file.write(content)
            file.truncate()
            if self._sync_writes:
                os.fsync(file.fileno())
        if self._needs_directory_sync:
            sync_path(self.path.parent)
            sync_path(self.path.parent.parent)
        self._needs_directory_sync = False
        self.size_bytes += len(content)

    def discard_frames(self) -> None:
        """Make the next append replace all frames."""
        self.size_bytes = 0


def read_frames(path: Path, size_bytes: int = -1) -> Iterator[bytes]:
    """Yield the body of each frame in the first size_bytes, up to a damaged one. A missing file has none.

    Without size_bytes, an unreadable block counts as damage. With it, the caller relies on all frames of that
    size, so the block raises OSError.
    """
    try:
        with path.open("rb") as file:
            content = file.read(size_bytes) if size_bytes >= 0 else b"".join(_read_until_bad_block(file))
    except FileNotFoundError:
        return
    offset = 0
    while offset + _FRAME_PREFIX.size <= len(content):
        checksum, body_bytes = _FRAME_PREFIX.unpack_from(content, offset)
        end = offset + _FRAME_PREFIX.size + body_bytes
        if end > len(content) or zlib.crc32(content[offset + _UINT32.size : end]) != checksum:
            return
        yield content[offset + _FRAME_PREFIX.size : end]
        offset = end


def _read_until_bad_block(file: BufferedReader) -> Iterator[bytes]:
    try:
        while chunk := file.read1(_READ_BYTES):
            yield chunk
    except OSError as error:
        if error.errno != errno.EIO:
            raise


def _encode_frame(body: bytes) -> bytes:
    sized_body = _UINT32.pack(len(body)) + body
    return _UINT32.pack(zlib.crc32(sized_body)) + sized_body
