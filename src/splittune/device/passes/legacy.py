"""Reads the pass counts of steps that releases 0.2.0 to 0.3.1 took. They have markers instead of note keys.

A marker is the last 11 bytes of a step's payload hash (journal/0163, 0757, 0970). It says: none of my first n
segments has a priority below this threshold. The upper bits of its last 8 bytes, the fingerprint, identify
those segments by a keyed hash, and the others are the threshold, rounded down. A device with the same
segments, followed by any others, raises their pass counts to match. Other notes match no marker.

The first 3 bytes, the extension, are further bits of the hash, or arbitrary before release 0.3.1. From 256
passes on, they hold the count's upper bits instead, which are also added to the fingerprint (journal/1097).

A skip marker has the hash and the priority of one rejected segment. A partial marker has an inverted
fingerprint, and its threshold holds for such a segment only up to that priority (journal/1095).
"""

import contextlib
import hashlib
import itertools
from array import array
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from splittune.common.durability import commit_file
from splittune.device.ack_log import ARCHIVE_FILE_NAME, AckRecord, read_records
from splittune.device.frame_file import FrameFile, read_frames
from splittune.device.passes.compact import Counts, Keys
from splittune.device.passes.packer import NotePacker
from splittune.device.passes.schedule import PASS_COUNT_SHIFT, compute_priorities

_RECOVERED_PASS_LOG_FILE_NAME = "recovered-passes.log"
# The notes from which passes were last recovered, as little-endian uint64. Markers match no damaged key.
_RECOVERED_KEYS_FILE_NAME = "recovered-segment-keys"

_EXTENSION_BIT_COUNT = 24
_EXTENSION_SHIFT = 64 - _EXTENSION_BIT_COUNT  # Selects bits of the hash that the fingerprint lacks.
_MARKER_MASK = (1 << 64) - 1
_MAX_PASS_BIT_COUNT = 8
_THRESHOLD_BIT_COUNT = 26  # Of the pass count, and of the position within that pass.
_THRESHOLD_MASK = (1 << _THRESHOLD_BIT_COUNT) - 1
# Histories also have the first format, from releases 0.2.0 and 0.3.0. Its position has 12 bits.
_FIRST_THRESHOLD_MASK = (1 << 20) - 1
_FIRST_PRIORITY_SHIFT = PASS_COUNT_SHIFT - 12
_MAX_FALSE_MATCH_PROBABILITY = 2**-13
_FINGERPRINT_MASK = _MARKER_MASK >> _THRESHOLD_BIT_COUNT  # The bits of a hash that a fingerprint has.
_SKIP_KEY_OFFSET = 1 << 127  # Exceeds any sum of keys.


class _Match(NamedTuple):
    segment_index: int  # Of the last segment that the marker covers.
    threshold: int
    hash_bit_count: int  # The number of bits that matched.
    is_partial: bool


class _RecoveredPasses(NamedTuple):
    step_count: int  # Of the ack log whose markers implied them.
    note_keys: bytes  # Little-endian uint64.


_decode_passes = msgspec.msgpack.Decoder(_RecoveredPasses).decode


class MarkerReader:
    def __init__(self, max_pass_count: int, secret: bytes) -> None:
        self._max_pass_count = max_pass_count
        self._hash_key = hashlib.sha256(secret).digest()
        pass_bit_count = min(max_pass_count.bit_length(), _MAX_PASS_BIT_COUNT)
        self._priority_shift = PASS_COUNT_SHIFT + pass_bit_count - _THRESHOLD_BIT_COUNT
        # In the order of their steps: the highest marker of each run with one fingerprint.
        self._markers = array("Q")
        self._extensions = array("I")  # By index in _markers.
        self._counted_markers = array("Q")  # The same for steps that need no recovery. Any may be a skip.
        self._select_segments(array("Q"))

    @property
    def has_unmatched_marker(self) -> bool:
        """Whether the latest marker matches no prefix yet, so further segments may raise the counts."""
        return bool(self._markers) and len(self._markers) - 1 not in self._matches

    def add_records(self, records: Iterable[AckRecord]) -> None:
        """Call in the order of the steps. Arbitrary bytes, as in a payload hash, have no effect."""
        for record in records:
            if not (marker := record.pass_marker):
                continue
            value = int.from_bytes(marker[-8:], "little")
            # The passes of downloaded steps are in no record's keys. Any later marker may cover them.
            markers = self._counted_markers if record.note_keys and not self._markers else self._markers
            if markers and markers[-1] ^ value <= _THRESHOLD_MASK:
                markers[-1] = max(markers[-1], value)
            else:
                markers.append(value)
            if markers is self._markers:
                self._extensions[len(markers) - 1 :] = array("I", [int.from_bytes(marker[:-8], "little")])
                self._select_segments(self._keys)

    def recover_pass_counts(self, segment_keys: "array[int]") -> Counts:
        """Return the pass counts of the first segments. It is empty unless a further marker matches.

        Pass the same object again after appending to it.
        """
        if segment_keys is not self._keys:
            self._select_segments(segment_keys)
        if not self._find_matches() or not (matches := self._select_trusted_matches()):
            return np.empty(0, np.int64)
        indexes, values, _, partial_flags = zip(*matches, strict=True)
        thresholds = np.zeros((2, max(indexes) + 1), np.uint64)
        np.maximum.at(thresholds, (np.array(partial_flags, int), list(indexes)), np.array(values, np.uint64))
        complete, partial = np.maximum.accumulate(thresholds[:, ::-1], axis=1)[:, ::-1]
        if any(partial_flags):
            self._limit_skipped_segments(partial)
        np.maximum(complete, partial, out=complete)
        counts = (complete >> PASS_COUNT_SHIFT).astype(np.int64)
        counts += compute_priorities(np.array(segment_keys[: len(counts)], np.uint64), counts) < complete
        return np.asarray(counts)

    def _select_segments(self, segment_keys: "array[int]") -> None:
        self._keys = segment_keys
        self._checked_count = self._checked_key_sum = 0
        self._matches: dict[int, _Match] = {}  # By index in _markers.

    def _limit_skipped_segments(self, thresholds: Keys) -> None:
        """Lower the threshold of each of the first segments to the highest of its skip markers, if any."""
        keys = self._keys[: len(thresholds)]
        hashes = np.fromiter((self._hash_segments(key + _SKIP_KEY_OFFSET) for key in keys), np.uint64)
        fingerprints = hashes << _THRESHOLD_BIT_COUNT | _THRESHOLD_MASK
        markers = np.sort(np.array(self._markers + self._counted_markers, np.uint64))
        markers = markers[markers.searchsorted(fingerprints, "right") - 1]
        limits = (markers & _THRESHOLD_MASK) << self._priority_shift
        np.minimum(thresholds, limits, out=thresholds, where=markers | _THRESHOLD_MASK == fingerprints)

    def _find_matches(self) -> bool:
        """Compare the markers with each prefix that is not yet checked, and return whether any matches."""
        keys, start_index = self._keys, self._checked_count
        if not self._markers or start_index == len(keys):
            return False
        hashes = np.empty(len(keys) - start_index, np.uint64)
        for offset in range(len(hashes)):
            self._checked_key_sum += keys[start_index + offset]
            hashes[offset] = self._hash_segments(self._checked_key_sum)
        self._checked_count, match_count = len(keys), len(self._matches)
        markers = np.array(self._markers, np.uint64)
        # Each has the hashes as in a marker, the threshold's mask and shift, and each threshold's upper bits.
        upper_bits = np.zeros_like(markers)
        formats = [
            (hashes << _THRESHOLD_BIT_COUNT, _THRESHOLD_MASK, self._priority_shift, upper_bits),
            (hashes, _FIRST_THRESHOLD_MASK, _FIRST_PRIORITY_SHIFT, upper_bits),
        ]
        if self._max_pass_count >> _MAX_PASS_BIT_COUNT:
            upper_bits = np.array(self._extensions, np.uint64) << np.uint64(_THRESHOLD_BIT_COUNT)
            formats.append((*formats[0][:3], upper_bits))
        formats.append(((hashes ^ _FINGERPRINT_MASK) << _THRESHOLD_BIT_COUNT, *formats[0][1:]))
        for format_index, (shifted_hashes, mask, shift, upper_bits) in enumerate(formats):
            is_partial = format_index == len(formats) - 1
            fingerprints, stored_fingerprints = shifted_hashes | mask, (markers - upper_bits) | mask
            order = fingerprints.argsort()
            offsets = order[fingerprints.searchsorted(stored_fingerprints, sorter=order) % len(order)]
            for index in np.flatnonzero(fingerprints[offsets] == stored_fingerprints).tolist():
                threshold = (int(upper_bits[index]) | self._markers[index] & mask) << shift
                if threshold <= self._max_pass_count << PASS_COUNT_SHIFT:
                    offset, bit_count = int(offsets[index]), (_MARKER_MASK ^ mask).bit_count()
                    if int(hashes[offset]) >> _EXTENSION_SHIFT == self._extensions[index]:
                        bit_count += _EXTENSION_BIT_COUNT
                    elif is_partial:  # Earlier releases have none, so every bit must match.
                        continue
                    self._matches[index] = _Match(start_index + offset, threshold, bit_count, is_partial)
        return len(self._matches) > match_count

    def _select_trusted_matches(self) -> list[_Match]:
        """Omit a partial match of too few bits between two that failed. A false one would skip notes."""
        comparison_count = len(self._markers) * self._checked_count
        anchors = {-1, len(self._markers), *self._matches}
        return [
            match
            for index, match in self._matches.items()
            if comparison_count / 2**match.hash_bit_count <= _MAX_FALSE_MATCH_PROBABILITY
            or match.segment_index == self._checked_count - 1
            or index - 1 in anchors
            or index + 1 in anchors
        ]

    def _hash_segments(self, key_sum: int) -> int:
        digest = hashlib.blake2b(key_sum.to_bytes(16, "little"), key=self._hash_key, digest_size=8).digest()
        return int.from_bytes(digest, "little")


class LegacyPasses:
    """Adds the passes of those steps to packer, and logs them: a marker matches no trimmed file."""

    def __init__(
        self, directory: Path, packer: NotePacker, step_count: int, secret: bytes, *, sync_writes: bool
    ) -> None:
        """Drops the logged passes of steps that the ack log, which has step_count, no longer holds."""
        self.markers = MarkerReader(packer.counts.max_pass_count, secret)
        self._directory = directory
        self._packer = packer
        self._path = directory / _RECOVERED_PASS_LOG_FILE_NAME
        self._file = FrameFile(self._path, _read_pass_frames(self._path, step_count), sync_writes=sync_writes)
        self._count_passes(map(_decode_passes, read_frames(self._path, self._file.size_bytes)))

    def recover_passes(self, step_count: int) -> None:
        """Apply the markers to the packer's notes."""
        segment_keys = self._packer.index.segment_keys
        if self._apply_markers(segment_keys, step_count):
            with contextlib.suppress(OSError):  # Only a reset needs it.
                np.array(segment_keys, "<u8").tofile(self._directory / _RECOVERED_KEYS_FILE_NAME)

    def recover_earlier_passes(self, step_count: int) -> None:
        """Recount after a reset to a step before the last recovery. The file may have been trimmed since."""
        try:
            segment_keys = np.fromfile(self._directory / _RECOVERED_KEYS_FILE_NAME, "<u8")
        except OSError:
            return
        self._apply_markers(array("Q", segment_keys.astype(np.uint64).tobytes()), step_count)

    def archive_passes(self, ack_archive_path: Path) -> None:
        commit_file(self._path, _get_pass_archive_path(ack_archive_path))

    def complete_records(self, records: Sequence[AckRecord], step_count: int) -> Sequence[AckRecord]:
        """Return the records that follow step_count, with the keys that a log from before a reset has.

        For an empty log, also restore the passes that were recovered during those steps. Both come from one
        archive, since another may count the same pass in the other way.
        """
        if all(record.note_keys for record in records):
            return records

        def read_shared_records(path: Path) -> Iterator[AckRecord]:
            archived_records = itertools.islice(read_records(path), step_count, None)
            for record, archived in zip(records, archived_records, strict=False):
                if (archived.step_number, archived.scalar) != (record.step_number, record.scalar):
                    return
                yield msgspec.structs.replace(record, note_keys=record.note_keys or archived.note_keys)

        def rank_archive(path: Path) -> tuple[int, int]:
            has_keys = [bool(record.note_keys) for record in read_shared_records(path)]
            return sum(has_keys), len(has_keys)

        path = max(self._directory.glob(ARCHIVE_FILE_NAME.format("*")), key=rank_archive, default=None)
        if path is None or not (shared_records := list(read_shared_records(path))):
            return records
        if step_count == 0:
            bodies = _read_pass_frames(_get_pass_archive_path(path), len(shared_records))
            self._record_passes(list(map(_decode_passes, bodies)))
        return [*shared_records, *records[len(shared_records) :]]

    def _apply_markers(self, segment_keys: "array[int]", step_count: int) -> bool:
        """Return whether any count was raised."""
        if not len(counts := self.markers.recover_pass_counts(segment_keys)):
            return False
        keys = np.array(segment_keys[: len(counts)], np.uint64)
        is_raised = counts > self._packer.counts.get_progress(keys)
        if len(note_keys := (keys + counts.astype(np.uint64))[is_raised]):
            self._record_passes([_RecoveredPasses(step_count, note_keys.astype("<u8").tobytes())])
        return len(note_keys) > 0

    def _record_passes(self, frames: Sequence[_RecoveredPasses]) -> None:
        self._file.append_frames(frames)
        self._count_passes(frames)

    def _count_passes(self, frames: Iterable[_RecoveredPasses]) -> None:
        for frame in frames:
            self._packer.counts.add_keys(np.frombuffer(frame.note_keys, "<u8"), is_local=True)
            self._packer.schedule.clear_queue()


def _read_pass_frames(path: Path, step_count: int) -> Iterator[bytes]:
    return itertools.takewhile(lambda body: _decode_passes(body).step_count <= step_count, read_frames(path))


def _get_pass_archive_path(ack_archive_path: Path) -> Path:
    return ack_archive_path.with_name(ack_archive_path.name.replace("acks", "recovered-passes", 1))
