"""The order in which a device trains on its segments, and the count of passes over each."""

import bisect
import math
from array import array
from collections.abc import Iterable

import numpy as np
import numpy.typing as npt

from splittune.device.passes.compact import KeyCounter, Keys

PASS_COUNT_SHIFT = 32
_MIN_QUEUE_LENGTH = 2048
_SCAN_BATCH_SIZE = 2**16

_Entry = tuple[int, int]  # A segment's priority and index.


def compute_priorities(keys: Keys, pass_counts: npt.NDArray[np.int64]) -> Keys:
    """Choose the next segment: the lowest value goes first. Fewest passes, then a pseudorandom order.

    A segment's priority may change only when its pass count does. Pass markers rely on the pass count being
    `priority >> PASS_COUNT_SHIFT`.
    """
    counts = pass_counts.astype(np.uint64)
    mixed = (keys ^ counts * 0x9E3779B97F4A7C15) * 0xBF58476D1CE4E5B9
    mixed = (mixed ^ mixed >> 31) * 0x94D049BB133111EB
    return np.asarray(counts << PASS_COUNT_SHIFT | mixed >> 32, np.uint64)


class SegmentSchedule:
    """Invariant: the queue holds, in order, every available segment whose entry is at most _last_entry.

    The other segments cost 8 bytes each, and a scan refills the queue from them when it runs low.
    """

    def __init__(self, max_pass_count: int, lookahead_count: int) -> None:
        self.max_pass_count = max_pass_count
        self._lookahead_count = lookahead_count
        self._queue_length = max(_MIN_QUEUE_LENGTH, 2 * lookahead_count)
        self._pass_counts = KeyCounter()
        self.clear_segments()

    def clear_segments(self) -> None:
        """Remove every segment. Pass counts stay."""
        self.keys = array("Q")  # By segment index.
        self.key_sum = 0
        self._excluded_keys: set[int] = set()
        self._clear_queue()

    def add_segments(self, keys: Iterable[int]) -> None:
        start_index = len(self.keys)
        self.keys.extend(keys)
        self.key_sum += sum(self.keys[start_index:])
        self._scan_segments(start_index)

    def get_next_indexes(self) -> list[int]:
        """Return the indexes of the next lookahead_count segments, or of all that are available."""
        if len(self._queue) <= self._lookahead_count and self._last_entry[0] < math.inf:
            self._clear_queue()
            self._scan_segments(0)
        return [index for _, index in self._queue[: self._lookahead_count]]

    def get_priority(self, position: int) -> int:
        """Return the priority of the segment at position in `get_next_indexes`."""
        return self._queue[position][0]

    def get_pass_count(self, position: int) -> int:
        """Return the pass count of the segment at position in `get_next_indexes`."""
        return self.get_priority(position) >> PASS_COUNT_SHIFT

    def compute_threshold(self, taken_count: int) -> int:
        """Return a lower bound of the priorities after a pass over the next taken_count segments."""
        next_entry = self._queue[taken_count] if taken_count < len(self._queue) else self._last_entry
        priorities, indexes = zip(*self._queue[:taken_count], strict=True)
        keys = np.array([self.keys[index] for index in indexes], np.uint64)
        raised_priority = compute_priorities(keys, (np.array(priorities) >> PASS_COUNT_SHIFT) + 1).min()
        return int(min(next_entry[0], int(raised_priority), self.max_pass_count << PASS_COUNT_SHIFT))

    def find_excluded_segments(self, threshold: int) -> set[tuple[int, int]]:
        """Return the priority and key of each segment below threshold that `compute_threshold` ignores."""
        keys = np.fromiter(self._excluded_keys, np.uint64)
        priorities = compute_priorities(keys, self._pass_counts.get_counts(keys))
        is_below = priorities < threshold
        return set(zip(priorities[is_below].tolist(), keys[is_below].tolist(), strict=True))

    def find_advanced_prefix(self, threshold: int) -> tuple[int, int, int]:
        """Return the length and the lowest priority of the prefix that is furthest ahead of threshold.

        The third value counts the segments whose latest pass that priority implies, and threshold does not.
        """
        keys = np.array(self.keys, np.uint64)
        pass_counts = np.minimum(self._pass_counts.get_counts(keys), self.max_pass_count)
        priorities = np.minimum(
            compute_priorities(keys, pass_counts), self.max_pass_count << PASS_COUNT_SHIFT
        )
        np.minimum.accumulate(priorities, out=priorities)
        length = int(((priorities - float(threshold)) * np.arange(1, len(keys) + 1)).argmax()) + 1
        priority, is_used = int(priorities[length - 1]), pass_counts[:length] > 0
        previous = compute_priorities(keys[:length][is_used], pass_counts[:length][is_used] - 1)
        return length, priority, int(((threshold <= previous) & (previous < priority)).sum())

    def raise_priorities(self, thresholds: Keys) -> Keys:
        """Count passes over the first segments, until each has a priority of at least its threshold.

        Returns a key for each added pass.
        """
        added_keys = [np.empty(0, np.uint64)]
        for start in range(0, len(thresholds), _SCAN_BATCH_SIZE):
            batch = thresholds[start : start + _SCAN_BATCH_SIZE]
            keys = np.frombuffer(self.keys[start : start + len(batch)], np.uint64)
            pass_counts = self._pass_counts.get_counts(keys)
            while (is_below := compute_priorities(keys, pass_counts) < batch).any():
                added_keys.append(keys[is_below])
                self._pass_counts.add_keys(added_keys[-1])
                pass_counts += is_below
        self._clear_queue()
        self._scan_segments(0)
        return np.concatenate(added_keys)

    def record_passes(self, segment_keys: Iterable[int]) -> None:
        keys = np.fromiter(segment_keys, np.uint64)
        self._pass_counts.add_keys(keys)
        if self._queue:
            indexes = self._dequeue_keys(keys.tolist())
            queued_keys = np.array([self.keys[index] for index in indexes], np.uint64)
            self._enqueue_segments(queued_keys, np.array(indexes, np.int64))

    def exclude_segments(self, segment_keys: Iterable[int]) -> None:
        self._excluded_keys.update(segment_keys)
        self._dequeue_keys(self._excluded_keys)

    def _clear_queue(self) -> None:
        self._queue: list[_Entry] = []
        self._entries: dict[int, _Entry] = {}  # The queue, by key.
        self._last_entry: tuple[float, int] = (math.inf, 0)

    def _dequeue_keys(self, keys: Iterable[int]) -> list[int]:
        """Remove the segments that are queued, and return their indexes."""
        entries = [entry for key in keys if (entry := self._entries.pop(key, None))]
        for entry in entries:
            del self._queue[bisect.bisect_left(self._queue, entry)]
        return [index for _, index in entries]

    def _scan_segments(self, start_index: int) -> None:
        for start in range(start_index, len(self.keys), _SCAN_BATCH_SIZE):
            keys = np.frombuffer(self.keys[start : start + _SCAN_BATCH_SIZE], np.uint64)
            self._enqueue_segments(keys, np.arange(start, start + len(keys)))

    def _enqueue_segments(self, keys: Keys, indexes: npt.NDArray[np.int64]) -> None:
        pass_counts = self._pass_counts.get_counts(keys)
        is_available = pass_counts < self.max_pass_count
        priorities = compute_priorities(keys, pass_counts)[is_available]
        indexes = indexes[is_available]
        order = np.lexsort((indexes, priorities))[: self._queue_length + len(self._excluded_keys) + 1]
        for entry in zip(priorities[order].tolist(), indexes[order].tolist(), strict=True):
            if entry > self._last_entry:
                break
            if (key := self.keys[entry[1]]) not in self._excluded_keys:
                bisect.insort(self._queue, entry)
                self._entries[key] = entry
            if len(self._queue) > self._queue_length:
                del self._entries[self.keys[self._queue.pop()[1]]]
                self._last_entry = self._queue[-1]
