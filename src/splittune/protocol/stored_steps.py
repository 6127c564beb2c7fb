"""Step records with all else that the pool stores for them, as peers and backups receive them."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
import numpy.typing as npt

from splittune.common.buffers import Buffer
from splittune.protocol.messages import NOTE_KEY_SIZE_BYTES
from splittune.protocol.step_records import STEP_RECORD_DTYPE, StepRecords

# All zeros for a step that a release before 0.4.0 committed.
EXTENSION_DTYPE = np.dtype(
    [
        ("branch_tag", "<u4"),  # Identifies the history that committed the step; see `CommitId.branch_tag`.
        ("note_key_count", "<u4"),
        ("note_key_offset", "<u8"),  # The number of keys that the earlier steps of its segment have.
    ]
)
NOTE_KEY_DTYPE = np.dtype(f"<u{NOTE_KEY_SIZE_BYTES}")
MAX_STORED_STEPS_PER_REQUEST = 16_384
_STEP_COUNT = struct.Struct("<Q")
_Indexes = npt.NDArray[np.int64]


@dataclass(frozen=True, eq=False)
class StoredSteps:
    records: StepRecords
    extensions: npt.NDArray[np.void]  # One for each record.
    note_keys: npt.NDArray[np.uint64]  # Of all steps, in their order.

    @classmethod
    def from_bytes(
        cls, records: Buffer = b"", extensions: Buffer = b"", note_keys: Buffer = b""
    ) -> "StoredSteps":
        """Without extensions, the steps have no tags and no keys."""
        array = np.frombuffer(records, STEP_RECORD_DTYPE)
        return cls(
            array,
            np.frombuffer(extensions or bytes(len(array) * EXTENSION_DTYPE.itemsize), EXTENSION_DTYPE),
            np.frombuffer(note_keys, NOTE_KEY_DTYPE),
        )

    @classmethod
    def decode(cls, content: Buffer) -> "StoredSteps":
        """Return views of content, which is a result of `encode`."""
        [count], body = _STEP_COUNT.unpack_from(content), memoryview(content)[_STEP_COUNT.size :]
        records_end = count * STEP_RECORD_DTYPE.itemsize
        extensions_end = records_end + count * EXTENSION_DTYPE.itemsize
        return cls.from_bytes(body[:records_end], body[records_end:extensions_end], body[extensions_end:])

    @classmethod
    def concatenate(cls, parts: Sequence["StoredSteps"]) -> "StoredSteps":
        if len(parts) == 1:
            return parts[0]
        return cls.from_bytes(*map(b"".join, zip(*(part.list_contents() for part in parts), strict=True)))

    def __len__(self) -> int:
        return len(self.records)

    @property
    def step_numbers(self) -> npt.NDArray[np.uint64]:
        return self.records["step_number"]

    def list_contents(self) -> list[bytes]:
        """Return the arguments of `from_bytes`."""
        return [self.records.tobytes(), self.extensions.tobytes(), self.note_keys.tobytes()]

    def encode(self) -> bytes:
        return b"".join([_STEP_COUNT.pack(len(self)), *self.list_contents()])

    def compute_key_boundaries(self) -> _Indexes:
        """Return the index in note_keys of each step's first key, followed by len(note_keys)."""
        return np.concatenate([[0], np.cumsum(self.extensions["note_key_count"], dtype=np.int64)])

    def list_note_keys(self) -> list[bytes]:
        """Return each step's `StepPayload.note_keys`."""
        content, offsets = self.note_keys.tobytes(), NOTE_KEY_SIZE_BYTES * self.compute_key_boundaries()
        return [content[start:end] for start, end in pairwise(offsets.tolist())]

    def take_steps(self, indexes: _Indexes) -> "StoredSteps":
        extensions = self.extensions.take(indexes)
        key_indexes = expand_ranges(self.compute_key_boundaries()[indexes], extensions["note_key_count"])
        return StoredSteps(self.records.take(indexes), extensions, self.note_keys.take(key_indexes))

    def select_steps(self, is_selected: npt.NDArray[np.bool_]) -> "StoredSteps":
        return self if is_selected.all() else self.take_steps(np.flatnonzero(is_selected))


def expand_ranges(starts: npt.NDArray[np.integer], counts: npt.NDArray[np.integer]) -> _Indexes:
    """Return the concatenation of range(start, start + count) for each start and count."""
    counts = counts.astype(np.int64)
    shifts = starts.astype(np.int64) - (np.cumsum(counts) - counts)
    indexes: _Indexes = np.repeat(shifts, counts) + np.arange(counts.sum())
    return indexes
