"""Eight bytes per step from which a replacement device recovers its pass counts (journal/0163).

A marker says: none of my first n segments has a priority below this threshold. Its upper 44 bits identify
those segments by a keyed hash, and the lower 20 bits are the threshold, rounded down. A device with the
same segments, followed by any others, raises their pass counts to match. Other notes match no marker.
The counts are a lower bound: no note loses a pass, and one of a step that spans two passes may gain one.
"""

import hashlib
from collections.abc import Iterable

import numpy as np

from splittune.device.notes.schedule import PASS_COUNT_SHIFT, SegmentSchedule
from splittune.protocol.messages import PASS_MARKER_SIZE_BYTES

_THRESHOLD_BIT_COUNT = 20  # 8 of the pass count, and 12 of the position within that pass.
_THRESHOLD_MASK = (1 << _THRESHOLD_BIT_COUNT) - 1
_PRIORITY_SHIFT = PASS_COUNT_SHIFT - 12


class PassMarkers:
    def __init__(self, schedule: SegmentSchedule, secret: bytes) -> None:
        """Without secret, the stored markers cannot confirm a guess of a note's text."""
        self._schedule = schedule
        self._hash_key = hashlib.sha256(secret).digest()
        self._thresholds: dict[int, int] = {}  # The highest of the added markers, by fingerprint.
        self.reset_progress()

    def reset_progress(self) -> None:
        """Call after the schedule's segments were cleared."""
        self._checked_count = self._checked_key_sum = 0

    def create_marker(self, taken_count: int) -> bytes:
        """Return the marker that holds after a pass over the schedule's next taken_count segments."""
        threshold = min(self._schedule.compute_threshold(taken_count) >> _PRIORITY_SHIFT, _THRESHOLD_MASK)
        marker = self._compute_fingerprint(self._schedule.key_sum) | threshold
        return marker.to_bytes(PASS_MARKER_SIZE_BYTES, "little")

    def add_markers(self, markers: Iterable[bytes]) -> None:
        """Keep markers for `raise_pass_counts`. Arbitrary bytes, as in a payload hash, have no effect."""
        max_threshold = self._schedule.max_pass_count << PASS_COUNT_SHIFT >> _PRIORITY_SHIFT
        for marker in markers:
            value = int.from_bytes(marker, "little")
            fingerprint, threshold = value & ~_THRESHOLD_MASK, value & _THRESHOLD_MASK
            if self._thresholds.get(fingerprint, 0) < threshold <= max_threshold:
                self._thresholds[fingerprint] = threshold
                self.reset_progress()

    def raise_pass_counts(self) -> None:
        """Apply the markers that match a prefix of the segments. Checks each prefix once."""
        keys = self._schedule.keys
        if not self._thresholds or self._checked_count == len(keys):
            return
        matches = {}
        for index in range(self._checked_count, len(keys)):
            self._checked_key_sum += keys[index]
            if threshold := self._thresholds.get(self._compute_fingerprint(self._checked_key_sum)):
                matches[index] = threshold << _PRIORITY_SHIFT
        self._checked_count = len(keys)
        if matches:
            thresholds = np.zeros(max(matches) + 1, np.uint64)
            thresholds[list(matches)] = list(matches.values())
            self._schedule.raise_priorities(np.maximum.accumulate(thresholds[::-1])[::-1])

    def _compute_fingerprint(self, key_sum: int) -> int:
        digest = hashlib.blake2b(key_sum.to_bytes(16, "little"), key=self._hash_key, digest_size=8).digest()
        return int.from_bytes(digest, "little") & ~_THRESHOLD_MASK
