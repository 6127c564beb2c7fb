"""A device's durable list of acked steps in one job.

It is a `FrameFile`. The first frame is the header; frame n holds sequence n. The pool has every ack too, so
opening the log drops everything from the first damaged frame, and the device downloads it again.
"""

import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.device.frame_file import FrameFile, read_frames

ACK_LOG_FORMAT_VERSION = 1
ARCHIVE_FILE_NAME = "acks.diverged-{}.log"  # With the chain hash of a log that a reset has discarded.


class AckRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    step_number: int
    seed: int
    scalar: float
    note_keys: tuple[int, ...]  # Unmasked; see `PassCounts`. Empty if they are unknown.
    pass_marker: bytes = b""  # Of a step that a release before 0.4.0 took; see `passes.legacy`.
    is_local: bool = False  # The pool's history lacks note_keys.


def read_records(path: Path, size_bytes: int = -1) -> Iterator[AckRecord]:
    """Decode `read_frames` lazily: a record in memory is several times larger than its frame."""
    bodies = read_frames(path, size_bytes)
    return map(msgspec.msgpack.Decoder(AckRecord).decode, itertools.islice(bodies, 1, None))


class AckLog:
    def __init__(self, path: Path, *, job_id: str, device_id: str, sync_writes: bool = True) -> None:
        """Open or create the log. Raises InvalidInputError if it has another owner or format version."""
        self._path = path
        header = {"format_version": ACK_LOG_FORMAT_VERSION, "job_id": job_id, "device_id": device_id}
        bodies = read_frames(path)
        header_body = next(bodies, None)
        stored_header = header if header_body is None else msgspec.msgpack.decode(header_body)
        for name, expected in header.items():
            if (actual := stored_header.get(name)) != expected:
                raise InvalidInputError(f"{path} has {name}={actual!r}; expected {expected!r}")

        if header_body is not None:
            bodies = itertools.chain([header_body], bodies)
        self._file = FrameFile(path, bodies, sync_writes=sync_writes)
        if header_body is None:
            self._file.append_frames([header])

    def read_records(self) -> Iterator[AckRecord]:
        return read_records(self._path, self._file.size_bytes)

    def append_records(self, records: Sequence[AckRecord]) -> None:
        """Append records. With sync_writes, they are durable on return."""
        self._file.append_frames(records)
