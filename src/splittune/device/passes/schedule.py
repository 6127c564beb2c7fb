"""The order in which a device trains on its segments."""

import bisect
from typing import NamedTuple

import numpy as np

from splittune.device.passes.compact import Counts, KeyCounter, Keys
from splittune.device.passes.counts import PassCounts
from splittune.device.passes.note_index import NoteIndex, NoteKind

PASS_COUNT_SHIFT = 32
_MIN_QUEUE_LENGTH = 2048


class QueueEntry(NamedTuple):
    priority: int
    segment_index: int
    note_key: int  # Of the segment's next pass.

    @property
    def pass_count(self) -> int:
        return self.priority >> PASS_COUNT_SHIFT


def compute_priorities(keys: Keys, pass_counts: Counts) -> Keys:
    """Choose the next segment: the lowest value goes first. Fewest passes, then a pseudorandom order.

    The pass markers of earlier releases hold thresholds of these values.
    """
    counts = pass_counts.astype(np.uint64)
    mixed = (keys ^ counts * 0x9E3779B97F4A7C15) * 0xBF58476D1CE4E5B9
    mixed = (mixed ^ mixed >> 31) * 0x94D049BB133111EB
    return np.asarray(counts << PASS_COUNT_SHIFT | mixed >> 32, np.uint64)


class SegmentSchedule:
    """Invariant: the queue holds, in order, every scanned, available segment up to _last_entry.

    The other segments cost no memory, and a scan refills the queue from them when it runs low.
    """

    def __init__(self, index: NoteIndex, counts: PassCounts, lookahead_count: int) -> None:
        self._index = index
        self._counts = counts
        self._lookahead_count = lookahead_count
        self._queue_length = max(_MIN_QUEUE_LENGTH, 2 * lookahead_count)
        self._excluded_keys: set[int] = set()
        self.clear_queue()

    def clear_queue(self) -> None:
        """Call after a change of the counts that `advance_segments` was not given."""
        self._queue: list[QueueEntry] = []
        self._entries: dict[int, QueueEntry] = {}  # The queue, by note key.
        self._last_entry: QueueEntry | None = None  # None if the queue omits no available segment.
        self._scanned_count = 0
        self._uploaded_count = 0  # The pool's history states the progress of this many leading segments.

    def get_next_entries(self) -> list[QueueEntry]:
        """Return the next lookahead_count segments, or all that are available."""
        if len(self._queue) <= self._lookahead_count and self._last_entry is not None:
            uploaded_count = self._uploaded_count
            self.clear_queue()
            self._uploaded_count = uploaded_count
        while self._scanned_count < len(self._index):
            end_index = min(self._scanned_count + KeyCounter.BATCH_SIZE, len(self._index))
            self._enqueue_segments(np.arange(self._scanned_count, end_index))
            self._scanned_count = end_index
        return self._queue[: self._lookahead_count]

    def find_local_keys(self, limit: int) -> Keys:
        """Return up to limit note keys that state a segment's progress, and that the pool's history lacks."""
        while (start := self._uploaded_count) < len(self._index):
            indexes = np.arange(start, min(start + _MIN_QUEUE_LENGTH, len(self._index)))
            keys, _, next_keys = self._count_passes(indexes)
            latest_keys = next_keys - np.uint64(1)
            is_local = (latest_keys != keys) & ~self._counts.is_in_history(latest_keys)
            if is_local.any():
                self._uploaded_count += int(is_local.argmax())
                return latest_keys.compress(is_local)[:limit]
            self._uploaded_count += len(indexes)
        return np.empty(0, np.uint64)

    def advance_segments(self, note_keys: Keys) -> bool:
        """Call once note_keys are counted. Returns whether all were those of queued segments."""
        if len(note_keys) > len(self._queue) or not all(key in self._entries for key in note_keys.tolist()):
            self.clear_queue()
            return False
        indexes = [self._dequeue_segment(key) for key in set(note_keys.tolist())]
        self._enqueue_segments(np.array(indexes, np.int64))
        return True

    def exclude_segment(self, note_key: int) -> None:
        self._excluded_keys.add(note_key)
        if note_key in self._entries:
            self._dequeue_segment(note_key)

    def _dequeue_segment(self, note_key: int) -> int:
        entry = self._entries.pop(note_key)
        del self._queue[bisect.bisect_left(self._queue, entry)]
        return entry.segment_index

    def _count_passes(self, indexes: Counts) -> tuple[Keys, Counts, Keys]:
        """Return the segment key, the pass count and the next note key of each segment."""
        keys = np.frombuffer(self._index.segment_keys, np.uint64)[indexes]
        ignores_removal = np.frombuffer(self._index.kinds, np.uint8)[indexes] != NoteKind.LISTED
        return keys, *self._counts.get_counts(keys, ignores_removal)

    def _enqueue_segments(self, indexes: Counts) -> None:
        keys, pass_counts, note_keys = self._count_passes(indexes)
        is_available = pass_counts < self._counts.max_pass_count
        columns = [
            column[is_available] for column in (compute_priorities(keys, pass_counts), indexes, note_keys)
        ]
        order = np.lexsort((columns[1], columns[0]))[: self._queue_length + len(self._excluded_keys) + 1]
        for entry in map(QueueEntry, *(column[order].tolist() for column in columns)):
            if self._last_entry is not None and entry > self._last_entry:
                break
            if entry.note_key not in self._excluded_keys and entry.note_key not in self._entries:
                bisect.insort(self._queue, entry)
                self._entries[entry.note_key] = entry
            if len(self._queue) > self._queue_length:
                del self._entries[self._queue.pop().note_key]
                self._last_entry = self._queue[-1]
