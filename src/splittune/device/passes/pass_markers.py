"""Eleven bytes per step from which a replacement device recovers its pass counts (journal/0163, 0757, 0970).

A marker says: none of my first n segments has a priority below this threshold. Its upper bits, the
fingerprint, identify those segments by a keyed hash, and the others are the threshold, rounded down. A device
with the same segments, followed by any others, raises their pass counts to match. Other notes match no
marker. The counts are exact, because a step ends only where a threshold can describe it.

Those are the last 8 bytes. The first 3, the extension, are further bits of the hash. A pool of release 0.3.0
or earlier stores no extension, and its history has arbitrary bytes there.

The threshold has 8 bits for the pass count. From 256 passes on, the extension holds the count's upper bits
instead, and they are added to the fingerprint, so that arbitrary bytes match nothing (journal/1097).

n is the number of all segments, except in the first step after a trim. No earlier marker matches then, so
that step's marker describes the old segments at the start, which are ahead of the others (journal/0977).

A segment that the pool rejects falls behind the threshold. One step then has a skip marker, with the hash and
the priority of that segment alone. Later steps have partial markers, whose fingerprint is inverted: their
threshold holds for a segment with a skip marker only up to that priority (journal/1095).
"""

import hashlib
from array import array
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from splittune.device.passes.compact import Keys
from splittune.device.passes.schedule import PASS_COUNT_SHIFT, SegmentSchedule
from splittune.protocol.messages import MAX_PASS_MARKER_SIZE_BYTES, PASS_MARKER_SIZE_BYTES

_EXTENSION_BIT_COUNT = 8 * (MAX_PASS_MARKER_SIZE_BYTES - PASS_MARKER_SIZE_BYTES)
_EXTENSION_SHIFT = 64 - _EXTENSION_BIT_COUNT  # Selects bits of the hash that the fingerprint lacks.
_MARKER_MASK = (1 << 8 * PASS_MARKER_SIZE_BYTES) - 1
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


class PassMarkers:
    def __init__(self, schedule: SegmentSchedule, secret: bytes) -> None:
        """Without secret, the stored markers cannot confirm a guess of a note's text."""
        self._schedule = schedule
        self._secret = secret
        self._last_acked_marker = b""
        self._hash_key = hashlib.sha256(secret).digest()
        pass_bit_count = min(schedule.max_pass_count.bit_length(), _MAX_PASS_BIT_COUNT)
        self._priority_shift = PASS_COUNT_SHIFT + pass_bit_count - _THRESHOLD_BIT_COUNT
        # In the order of their steps: the highest marker of each run with one fingerprint.
        self._markers = array("Q")
        self._extensions = array("I")  # By index in _markers.
        # The first marker of each run, also of the device's own steps. Any may be a skip marker.
        self._acked_markers = array("Q")
        self._created_skip: tuple[int, int] | None = None  # The priority and key in _created_marker.
        self._acked_skips: set[tuple[int, int]] = set()
        self.reset_progress()

    @property
    def has_unmatched_marker(self) -> bool:
        """Whether the latest added marker matches no prefix yet, so further segments may raise the counts."""
        last_index = len(self._markers) - 1
        return last_index >= 0 and last_index not in self._matches and not self._has_matching_marker

    def reset_progress(self) -> None:
        """Call after the schedule's segments were cleared."""
        self._checked_count = self._checked_key_sum = 0
        self._created_marker = b""
        self._has_matching_marker = False  # True if the last acked marker is known to match a prefix.
        self._matches: dict[int, _Match] = {}  # By index in _markers.

    def create_marker(self, taken_count: int) -> bytes:
        """Return the marker that holds after a pass over the schedule's next taken_count segments."""
        segment_hash, priority = self._select_segments(taken_count)
        threshold = priority >> self._priority_shift
        marker = ((segment_hash << _THRESHOLD_BIT_COUNT) + threshold) & _MARKER_MASK
        extension = threshold >> _THRESHOLD_BIT_COUNT or segment_hash >> _EXTENSION_SHIFT
        extended_marker = marker << _EXTENSION_BIT_COUNT | extension
        self._created_marker = extended_marker.to_bytes(MAX_PASS_MARKER_SIZE_BYTES, "little")
        return self._created_marker

    def record_acked_markers(self, markers: Iterable[bytes]) -> None:
        for marker in markers:
            self._last_acked_marker = marker
            value = int.from_bytes(marker[-PASS_MARKER_SIZE_BYTES:], "little")
            if not self._acked_markers or self._acked_markers[-1] ^ value > _THRESHOLD_MASK:
                self._acked_markers.append(value)
        created_suffix = self._created_marker[-PASS_MARKER_SIZE_BYTES:]
        self._has_matching_marker = self._last_acked_marker[-PASS_MARKER_SIZE_BYTES:] == created_suffix != b""
        if self._has_matching_marker and self._created_skip:
            self._acked_skips.add(self._created_skip)

    def is_exact(self, taken_count: int) -> bool:
        """Return whether that marker implies the pass over each of the taken segments."""
        last_priority = self._schedule.get_priority(taken_count - 1)
        return last_priority >> self._priority_shift < self._compute_threshold(taken_count)

    def add_markers(self, markers: Iterable[bytes]) -> None:
        """Keep markers for `raise_pass_counts`. Arbitrary bytes, as in a payload hash, have no effect."""
        for marker in filter(None, markers):
            value = int.from_bytes(marker[-PASS_MARKER_SIZE_BYTES:], "little")
            if self._markers and self._markers[-1] ^ value <= _THRESHOLD_MASK:
                value = max(value, self._markers.pop())
                self._extensions.pop()
            self._markers.append(value)
            self._extensions.append(int.from_bytes(marker[:-PASS_MARKER_SIZE_BYTES], "little"))
            self.reset_progress()

    def raise_pass_counts(self) -> Keys:
        """Apply the markers that match a prefix of the segments, and return a key for each added pass."""
        if not self._find_matches() or not (matches := self._select_trusted_matches()):
            return np.empty(0, np.uint64)
        indexes, values, _, partial_flags = zip(*matches, strict=True)
        thresholds = np.zeros((2, max(indexes) + 1), np.uint64)
        np.maximum.at(thresholds, (np.array(partial_flags, int), list(indexes)), np.array(values, np.uint64))
        complete, partial = np.maximum.accumulate(thresholds[:, ::-1], axis=1)[:, ::-1]
        if any(partial_flags):
            self._limit_skipped_segments(partial)
        return self._schedule.raise_priorities(np.maximum(complete, partial))

    def _select_segments(self, taken_count: int) -> tuple[int, int]:
        """Return the hash and the lowest priority of the segments that the next marker describes."""
        schedule, self._created_skip = self._schedule, None
        threshold = schedule.compute_threshold(taken_count)
        skips = schedule.find_excluded_segments(threshold)
        if self._last_acked_marker and not self._has_matching_marker:
            lowest_priority = min(skips)[0] if skips else threshold
            length, priority, implied_count = schedule.find_advanced_prefix(lowest_priority)
            if implied_count > taken_count:
                replacement = PassMarkers(schedule, self._secret)
                replacement.add_markers([self._last_acked_marker])
                self._has_matching_marker = replacement._find_matches()
                if not self._has_matching_marker:
                    return self._hash_segments(sum(schedule.keys[:length])), priority
        if unmarked_skips := skips - self._acked_skips:
            priority, key = self._created_skip = min(unmarked_skips)
            max_priority = _THRESHOLD_MASK << self._priority_shift
            return self._hash_segments(key + _SKIP_KEY_OFFSET), min(priority, max_priority)
        return self._hash_segments(schedule.key_sum) ^ (_FINGERPRINT_MASK if skips else 0), threshold

    def _limit_skipped_segments(self, thresholds: Keys) -> None:
        """Lower the threshold of each of the first segments to the highest of its skip markers, if any."""
        keys = self._schedule.keys[: len(thresholds)]
        hashes = np.fromiter((self._hash_segments(key + _SKIP_KEY_OFFSET) for key in keys), np.uint64)
        fingerprints = hashes << _THRESHOLD_BIT_COUNT | _THRESHOLD_MASK
        markers = np.sort(np.array(self._markers + self._acked_markers, np.uint64))
        markers = markers[markers.searchsorted(fingerprints, "right") - 1]
        limits = (markers & _THRESHOLD_MASK) << self._priority_shift
        np.minimum(thresholds, limits, out=thresholds, where=markers | _THRESHOLD_MASK == fingerprints)

    def _find_matches(self) -> bool:
        """Compare the markers with each prefix that is not yet checked, and return whether any matches."""
        keys, start_index = self._schedule.keys, self._checked_count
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
        if self._schedule.max_pass_count >> _MAX_PASS_BIT_COUNT:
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
                if threshold <= self._schedule.max_pass_count << PASS_COUNT_SHIFT:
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

    def _compute_threshold(self, taken_count: int) -> int:
        return self._schedule.compute_threshold(taken_count) >> self._priority_shift

    def _hash_segments(self, key_sum: int) -> int:
        digest = hashlib.blake2b(key_sum.to_bytes(16, "little"), key=self._hash_key, digest_size=8).digest()
        return int.from_bytes(digest, "little")
