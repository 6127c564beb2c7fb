"""The count of passes over each segment, derived from the note keys of acked steps (docs/protocol.md).

The note key of a pass is `segment_key + generation * (max_pass_count + 1) + pass_number`, with pass numbers
from 1. So the highest key of a segment states its whole progress, and recording a key twice changes nothing.
Releases before 0.4.0 logged the segment key itself, once for each pass.
"""

from array import array

import numpy as np
import numpy.typing as npt

from splittune.device.passes.compact import Counts, KeyCounter, Keys

# Bounds of the distance from one key of a segment to its next. A wider search meets other segments' keys.
_MIN_SEARCH_DISTANCE = 2**12
_MAX_SEARCH_DISTANCE = 2**24
_MIN_SEARCH_GENERATIONS = 16
_GENERATION_KEY_BATCH_SIZE = 2048

Flags = npt.NDArray[np.bool_]


class PassCounts:
    def __init__(self, max_pass_count: int) -> None:
        self.max_pass_count = max_pass_count
        self._generation_size = max_pass_count + 1
        distance = max(_MIN_SEARCH_DISTANCE, _MIN_SEARCH_GENERATIONS * self._generation_size)
        self._search_distance = min(distance, _MAX_SEARCH_DISTANCE)
        self.note_keys = KeyCounter()
        self._local_keys = KeyCounter()  # Those of note_keys that do not come from the pool's history.
        self.removed_keys = KeyCounter()  # The highest note key of each generation whose note was removed.
        self._generation_keys = array("Q")  # The history may lack them. See `find_local_generation_keys`.

    def add_keys(self, note_keys: Keys, *, is_local: bool) -> None:
        self.note_keys.add_keys(note_keys)
        if is_local:
            self._local_keys.add_keys(note_keys)

    def add_generation_keys(self, note_keys: Keys) -> None:
        """Count results of `derive_generation_keys`."""
        self.add_keys(note_keys, is_local=True)
        self._generation_keys.extend(note_keys.tolist())

    def find_local_generation_keys(self, limit: int) -> Keys:
        """Return up to limit added generation keys that the history lacks and no later key supersedes."""
        while self._generation_keys:
            keys = np.array(self._generation_keys[-_GENERATION_KEY_BATCH_SIZE:], np.uint64)
            keys = keys[~self.is_in_history(keys) & (self._find_highest_offsets(keys) == 0)]
            self._generation_keys[-_GENERATION_KEY_BATCH_SIZE:] = array("Q", keys.tolist())
            if len(keys):
                return np.asarray(keys[::-1][:limit])
        return np.empty(0, np.uint64)

    def is_in_history(self, note_keys: Keys) -> Flags:
        return self.note_keys.get_counts(note_keys) > self._local_keys.get_counts(note_keys)

    def get_counts(self, segment_keys: Keys, ignores_removal: Flags | None = None) -> tuple[Counts, Keys]:
        """Return the pass count of each segment in its current generation, and its next note key."""
        progress = self.get_progress(segment_keys)
        if len(self.removed_keys):
            offsets = self._find_removed_offsets(segment_keys)
            is_removed = offsets >= 0 if ignores_removal is None else (offsets >= 0) & ~ignores_removal
            progress[is_removed] = self._get_next_generation(offsets[is_removed])
        return progress % self._generation_size, segment_keys + progress.astype(np.uint64) + np.uint64(1)

    def _find_removed_offsets(self, segment_keys: Keys) -> Counts:
        """Return the distance from each segment key to the removed key of its latest generation, or -1."""
        offsets = self._find_highest_offsets(segment_keys)
        highest_keys = segment_keys + offsets.astype(np.uint64)
        distances = self.removed_keys.find_max_distances(highest_keys, self._search_distance)
        return np.where(distances >= 0, offsets + distances, -1)

    def get_progress(self, segment_keys: Keys) -> Counts:
        """Return the distance from each segment key to the note key of its latest pass, or 0."""
        offsets = self._find_highest_offsets(segment_keys)
        is_first = offsets == 0
        logged_counts = self.note_keys.get_counts(segment_keys[is_first])
        offsets[is_first] = np.minimum(logged_counts, self.max_pass_count)
        return offsets

    def derive_generation_keys(self, segment_keys: Keys, pass_counts: Counts | int = 0) -> Keys:
        """Return the note keys that start the next generation of each segment, with pass_counts done."""
        progress = (self.get_counts(segment_keys)[1] - segment_keys).astype(np.int64) - 1
        return segment_keys + (self._get_next_generation(progress) + pass_counts).astype(np.uint64)

    def find_unmatched_keys(self, segment_keys: "array[int]") -> Keys:
        """Return the highest note key of each segment that is neither in segment_keys nor removed."""
        starts = range(0, len(segment_keys), KeyCounter.BATCH_SIZE)
        batches = (np.sort(segment_keys[start : start + KeyCounter.BATCH_SIZE]) for start in starts)
        matched_batches = (keys + self._find_highest_offsets(keys).astype(np.uint64) for keys in batches)
        unmatched_keys = [np.empty(0, np.uint64)]
        for keys in self.note_keys.iterate_batches(matched_batches):
            keys = keys[self.note_keys.find_max_distances(keys, self._search_distance) == 0]
            unmatched_keys.append(keys[self.removed_keys.find_max_distances(keys, self._search_distance) < 0])
        return np.concatenate(unmatched_keys)

    def _find_highest_offsets(self, segment_keys: Keys) -> Counts:
        offsets = np.zeros(len(segment_keys), np.int64)
        indexes = np.arange(len(segment_keys))
        while len(indexes):
            keys = segment_keys[indexes] + offsets[indexes].astype(np.uint64)
            distances = self.note_keys.find_max_distances(keys, self._search_distance)
            indexes = indexes[distances > 0]
            offsets[indexes] += distances[distances > 0]
        return offsets

    def _get_next_generation(self, offsets: Counts) -> Counts:
        return (offsets // self._generation_size + 1) * self._generation_size
