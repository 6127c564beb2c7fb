"""A device's durable list of acked steps in one job.

The file is a sequence of frames: CRC-32 of the rest (uint32), body size (uint32), MessagePack body. The
first frame is the header; frame n holds sequence n. The pool has every ack too, so opening the log drops
everything from the first damaged frame, and the device downloads it again.
"""

import itertools
import logging
import os
import struct
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from splittune.common.durability import sync_path
from splittune.common.errors import InvalidInputError

ACK_LOG_FORMAT_VERSION = 1
_UINT32 = struct.Struct("<I")
_FRAME_PREFIX = struct.Struct("<II")

logger = logging.getLogger(__name__)


class AckRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    step_number: int
    seed: int
    scalar: float
    segment_keys: tuple[int, ...]  # The notes that the step used; empty if they are unknown.
    pass_marker: bytes = b""  # The end of the payload hash; absent from logs of release 0.1.


class AckLog:
    def __init__(self, path: Path, *, job_id: str, device_id: str, sync_writes: bool = True) -> None:
        """Open or create the log. Raises InvalidInputError if it has another owner or format version."""
        self._path = path
        self._sync_writes = sync_writes
        header = {"format_version": ACK_LOG_FORMAT_VERSION, "job_id": job_id, "device_id": device_id}
        content = path.read_bytes() if path.exists() else b""
        header_body = next(_read_frames(content), None)
        stored_header = header if header_body is None else msgspec.msgpack.decode(header_body)
        for name, expected in header.items():
            if (actual := stored_header.get(name)) != expected:
                raise InvalidInputError(f"{path} has {name}={actual!r}; expected {expected!r}")

        self._size_bytes = sum(_FRAME_PREFIX.size + len(body) for body in _read_frames(content))
        if self._size_bytes < len(content):
            logger.warning("%s is damaged at offset %d; dropping the rest", path, self._size_bytes)
            os.truncate(path, self._size_bytes)
        if header_body is None:
            path.touch()
            self._append_frames([header])
            if sync_writes:
                sync_path(path.parent)
                sync_path(path.parent.parent)

    def read_records(self) -> Iterator[AckRecord]:
        """Decode lazily: a record in memory is several times larger than its frame."""
        with self._path.open("rb") as file:
            bodies = _read_frames(file.read(self._size_bytes))
        return map(msgspec.msgpack.Decoder(AckRecord).decode, itertools.islice(bodies, 1, None))

    def append_records(self, records: Sequence[AckRecord]) -> None:
        """Append records. With sync_writes, they are durable on return."""
        self._append_frames(records)

    def _append_frames(self, values: Sequence[object]) -> None:
        content = b"".join(_encode_frame(msgspec.msgpack.encode(value)) for value in values)
        with self._path.open("r+b") as file:
            file.seek(self._size_bytes)  # Overwrites what a failed append left.
            file.write(content)
            file.flush()
            if self._sync_writes:
                os.fsync(file.fileno())
        self._size_bytes += len(content)


def _encode_frame(body: bytes) -> bytes:
    sized_body = _UINT32.pack(len(body)) + body
    return _UINT32.pack(zlib.crc32(sized_body)) + sized_body


def _read_frames(content: bytes) -> Iterator[bytes]:
    """Yield the body of each frame before the first damaged one."""
    offset = 0
    while offset + _FRAME_PREFIX.size <= len(content):
        checksum, size_bytes = _FRAME_PREFIX.unpack_from(content, offset)
        end = offset + _FRAME_PREFIX.size + size_bytes
        if end > len(content) or zlib.crc32(content[offset + _UINT32.size : end]) != checksum:
            return
        yield content[offset + _FRAME_PREFIX.size : end]
        offset = end
