"""The passes that the ack log cannot tell: those of unacked uploads, and those recovered from markers.

Both logs are a `FrameFile`.
"""

import itertools
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from splittune.device.frame_file import FrameFile, read_frames
from splittune.device.passes.compact import Keys


class SentStep(NamedTuple):
    token_count: int
    segment_keys: tuple[int, ...]


class _RecoveredPasses(NamedTuple):
    step_count: int  # Of the ack log whose markers implied them.
    segment_keys: bytes  # Little-endian uint64; one for each pass.


_decode_upload = msgspec.msgpack.Decoder(tuple[bytes, SentStep]).decode
_decode_passes = msgspec.msgpack.Decoder(_RecoveredPasses).decode


class UploadLog:
    """The notes of each upload of the latest step. Its ack may arrive after a restart with other notes."""

    def __init__(self, path: Path, *, sync_writes: bool) -> None:
        self._file = FrameFile(path, read_frames(path), sync_writes=sync_writes)
        self.steps = dict(map(_decode_upload, read_frames(path)))  # By payload hash.

    def record_upload(self, payload_hash: bytes, step: SentStep) -> None:
        if self.steps.get(payload_hash) != step:
            self._file.append_frames([(payload_hash, step)])
            self.steps[payload_hash] = step

    def discard_uploads(self) -> None:
        self._file.discard_frames()
        self.steps.clear()


class RecoveredPassLog:
    """Markers match only the notes that their device had, so the counts must outlive a trim of the file."""

    def __init__(self, path: Path, step_count: int, *, sync_writes: bool) -> None:
        """Drops the passes of steps that the ack log, which has step_count, no longer holds."""
        self._path = path
        self._file = FrameFile(path, _read_pass_frames(path, step_count), sync_writes=sync_writes)

    def copy_passes(self, path: Path, step_count: int) -> None:
        """Append the passes that another such log has for its first step_count steps."""
        self._file.append_frames([*map(_decode_passes, _read_pass_frames(path, step_count))])

    def read_keys(self) -> Iterator[int]:
        for body in read_frames(self._path, self._file.size_bytes):
            yield from map(int, np.frombuffer(_decode_passes(body).segment_keys, "<u8"))

    def append_keys(self, step_count: int, segment_keys: Keys) -> None:
        self._file.append_frames([_RecoveredPasses(step_count, segment_keys.astype("<u8").tobytes())])


def _read_pass_frames(path: Path, step_count: int) -> Iterator[bytes]:
    return itertools.takewhile(lambda body: _decode_passes(body).step_count <= step_count, read_frames(path))
