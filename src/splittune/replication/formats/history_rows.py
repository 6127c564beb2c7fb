"""The rows of a segment file: nine little-endian 64-bit words for each step (journal/1330).

| Layout   | Word 0                                    | Words 1 to 7       | Word 8                         |
|----------|-------------------------------------------|--------------------|--------------------------------|
| Untagged | step_number                               | Rest of the record | `compute_row_checksums`        |
| Tagged   | 0x801, note_key_offset and note_key_count | Rest of the record | branch_tag and a checksum,     |
|          | in 12, 36 and 16 bits, highest first      |                    | in 32 bits each, highest first |

A tagged row's position gives its step number. Its checksum covers that number, the rest of the row, and the
step's note keys. A step's row is the same on every disk, so a write of an existing row cannot tear it.
"""

import struct

import numpy as np
import numpy.typing as npt

from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.protocol.stored_steps import EXTENSION_DTYPE, StoredSteps, expand_ranges
from splittune.replication.formats.row_checksums import compute_row_checksums

ROW_SIZE_BYTES = STEP_RECORD_DTYPE.itemsize + 8
_WORD_COUNT = STEP_RECORD_DTYPE.itemsize // 8
_COUNT_BITS, _OFFSET_BITS, _CHECKSUM_BITS = 16, 36, 32
_TAGGED_PREFIX = 0x801
_PREVIOUS_STEP_NUMBER = struct.Struct("<8xQ")
_Words = npt.NDArray[np.uint64]
_Extensions = npt.NDArray[np.void]


def encode_rows(steps: StoredSteps) -> _Words:
    """Return [step count, 9] words. A step of a release before 0.4.0 keeps its untagged row."""
    words = np.ascontiguousarray(steps.records).view("<u8").reshape(-1, _WORD_COUNT)
    tags, counts, offsets = (
        steps.extensions[name].astype(np.uint64)
        for name in ("branch_tag", "note_key_count", "note_key_offset")
    )
    locations = (_TAGGED_PREFIX << _OFFSET_BITS | offsets) << _COUNT_BITS | counts
    record_checksums = compute_row_checksums(words)
    checksums = record_checksums + _hash_note_keys(steps)
    for field in (locations, tags):
        checksums = _mix_bits(checksums) ^ field.view(np.uint64)
    checksums = _mix_bits(checksums)
    is_tagged = (tags | counts) != 0
    rows = np.empty((len(steps), _WORD_COUNT + 1), "<u8")
    rows[:, :-1] = words
    rows[:, 0] = np.where(is_tagged, locations, words[:, 0])
    rows[:, -1] = np.where(is_tagged, tags << _CHECKSUM_BITS | checksums >> _CHECKSUM_BITS, record_checksums)
    return rows


def view_rows(content: bytes) -> _Words:
    """Return the complete rows of content."""
    word_count = len(content) // ROW_SIZE_BYTES * (_WORD_COUNT + 1)
    return np.frombuffer(content, "<u8", word_count).reshape(-1, _WORD_COUNT + 1)


def decode_extensions(rows: _Words) -> _Extensions:
    """Return the unverified extensions of rows, which locate their note keys."""
    is_tagged = rows[:, 0] >> (_OFFSET_BITS + _COUNT_BITS) == _TAGGED_PREFIX
    locations = rows[:, 0] * is_tagged
    extensions = np.empty(len(rows), EXTENSION_DTYPE)
    extensions["branch_tag"] = (rows[:, -1] >> _CHECKSUM_BITS) * is_tagged
    extensions["note_key_count"] = locations & (1 << _COUNT_BITS) - 1
    extensions["note_key_offset"] = locations >> _COUNT_BITS & (1 << _OFFSET_BITS) - 1
    return extensions


def decode_rows(
    rows: _Words, step_numbers: npt.ArrayLike, extensions: _Extensions, note_keys: _Words
) -> tuple[StoredSteps, npt.NDArray[np.bool_]]:
    """Return the step of each row, and whether both the row and its note keys are intact."""
    words = rows[:, :-1].copy()
    words[:, 0] = step_numbers
    steps = StoredSteps(words.ravel().view(STEP_RECORD_DTYPE), extensions, note_keys)
    expected_rows = encode_rows(steps)
    return steps, (expected_rows[:, 0] == rows[:, 0]) & (expected_rows[:, -1] == rows[:, -1])


def get_previous_step_number(row: bytes) -> int:
    return int(_PREVIOUS_STEP_NUMBER.unpack_from(row)[0])


def _hash_note_keys(steps: StoredSteps) -> _Words:
    """Return one hash for each step, which depends on the order of its keys."""
    positions = expand_ranges(steps.extensions["note_key_offset"], steps.extensions["note_key_count"])
    totals = np.zeros(len(positions) + 1, np.uint64)
    np.cumsum(_mix_bits(steps.note_keys ^ _mix_bits(positions.view(np.uint64))), out=totals[1:])
    return np.diff(totals[steps.compute_key_boundaries()])


def _mix_bits(words: _Words) -> _Words:
    """The finalizer of SplitMix64: a bijection in which each input bit affects every output bit."""
    mixed = words.copy()
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        mixed ^= mixed >> np.uint64(shift)
        mixed *= np.uint64(multiplier)
    mixed ^= mixed >> np.uint64(31)
    return mixed
