"""The uploads of a device's latest step, whose ack may arrive after a restart.

It is a `FrameFile` that is not synced: after a power loss, the pool's history has the step's note keys.
"""

from pathlib import Path
from typing import NamedTuple

import msgspec

from splittune.device.frame_file import FrameFile, read_frames


class SentStep(NamedTuple):
    token_count: int
    note_keys: tuple[int, ...]
    is_local: bool = True  # The upload lacked note_keys, as all did before release 0.4.0.


_decode_upload = msgspec.msgpack.Decoder(tuple[bytes, SentStep]).decode


class UploadLog:
    def __init__(self, path: Path) -> None:
        self._file = FrameFile(path, read_frames(path), sync_writes=False)
        self.steps = dict(map(_decode_upload, read_frames(path)))  # By payload hash.

    def record_upload(self, payload_hash: bytes, step: SentStep) -> None:
        if self.steps.get(payload_hash) != step:
            self._file.append_frames([(payload_hash, step)])
            self.steps[payload_hash] = step

    def discard_uploads(self) -> None:
        self._file.discard_frames()
        self.steps.clear()
