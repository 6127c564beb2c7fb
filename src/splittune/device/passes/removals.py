"""Records which notes were removed, so that an equal text that comes later is a new note (journal/1346)."""

import itertools
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from splittune.device.frame_file import FrameFile, read_frames
from splittune.device.passes.compact import Counts, KeyCounter, Keys
from splittune.device.passes.note_index import derive_segment_key
from splittune.device.passes.packer import NotePacker

# A note may be missing for a moment because its file is being rewritten.
REMOVAL_DELAY_SECONDS = 2.0

_NO_KEYS = np.empty(0, np.uint64)


class DeferredRemovals(NamedTuple):
    """Of the added notes without an id that have one text, before the device had the pool's history."""

    text_key: int
    stored_count: int  # Of such notes now.
    calls: list[tuple[int, int]]  # For each in order: the number of such notes, and of those that it removed.


class _Change(NamedTuple):
    """A frame of the log holds these arrays, as little-endian uint64."""

    removed_keys: Keys = _NO_KEYS  # See `PassCounts.removed_keys`.
    generation_keys: Keys = _NO_KEYS  # See `PassCounts.derive_generation_keys`.
    added_duplicates: Keys = _NO_KEYS  # A text key for each note that equals an earlier one.
    removed_duplicates: Keys = _NO_KEYS


class RemovalLog:
    """Its entries hold whatever steps the pool has, so a reset of the ack log keeps them."""

    def __init__(self, path: Path, packer: NotePacker, *, sync_writes: bool) -> None:
        """Writes path and a copy, and repairs either from the other: the pool has none."""
        self._packer = packer
        copy_path = path.with_suffix(".copy.log")
        self._files = [
            FrameFile(path, read_frames(path), sync_writes=sync_writes) for path in (path, copy_path)
        ]
        shorter, longer = sorted(self._files, key=lambda file: file.size_bytes)
        if shorter.size_bytes < longer.size_bytes:
            shorter.discard_frames()
            shorter.append_frames(list(map(msgspec.Raw, read_frames(longer.path))))
        self._added_duplicates, self._removed_duplicates = KeyCounter(), KeyCounter()
        self._pending = _Change()  # What has been missing since REMOVAL_DELAY_SECONDS before _deadline.
        self._deadline = 0.0
        self._has_had_notes = False  # In the file or list. An empty frame records it.
        self.is_outdated = True  # Set it when the notes are replaced, or passes of other notes are counted.
        for body in read_frames(path):
            fields = msgspec.msgpack.decode(body, type=list[bytes])
            self._apply_change(_Change(*(np.frombuffer(field, "<u8") for field in fields)))

    @property
    def is_pending(self) -> bool:
        """Whether missing notes will count as removed unless they return soon."""
        return any(map(len, self._pending))

    def record_duplicates(self) -> None:
        """Call after notes were indexed. A removed duplicate may have had no pass that would reveal it."""
        index = self._packer.index
        if len(keys := np.unique(np.concatenate([_NO_KEYS, *index.pop_duplicates()]))):
            counts = index.text_keys.get_counts(keys) - self._count_logged_notes(keys)
            if (counts > 0).any():
                self._record_change(_Change(added_duplicates=keys.repeat(counts.clip(0))))

    def record_missing_notes(self, *, listed_note_count: int | None, is_settled: bool) -> None:
        """Count the missing notes as removed: now if is_settled, or once they have stayed missing.

        listed_note_count is None without a notes file or list. An empty file removes nothing until it has had
        notes, because that of a replacement may arrive late.
        """
        is_due = is_settled or time.monotonic() >= self._deadline
        if not self.is_outdated and not (self.is_pending and is_due):
            return
        if listed_note_count and not self._has_had_notes:
            self._record_change(_Change())
        has_list = listed_note_count is not None and self._has_had_notes
        self.is_outdated = listed_note_count == 0 and not has_list
        missing = self._find_missing_notes(has_list)
        removed, others = (missing, _Change()) if is_settled else _split_change(missing, self._pending)
        if any(map(len, removed)) and not is_due:
            self._pending = removed
            return
        self._pending = others
        if len(duplicates := removed.removed_duplicates):  # First, because it needs their pass counts.
            generation_keys = self._renew_duplicates(duplicates)
            self._record_change(_Change(generation_keys=generation_keys, removed_duplicates=duplicates))
        for start in range(0, len(removed.removed_keys), KeyCounter.BATCH_SIZE):
            self._record_change(_Change(removed.removed_keys[start : start + KeyCounter.BATCH_SIZE]))
        self._deadline = time.monotonic() + REMOVAL_DELAY_SECONDS

    def record_removed_additions(self, earlier_keys: Keys) -> None:
        """Start a new generation of each of earlier_keys, of `NoteKind.ADDED`, that the notes now lack."""
        if len(keys := np.setdiff1d(earlier_keys, np.array(self._packer.index.segment_keys, np.uint64))):
            self._record_change(_Change(generation_keys=self._packer.counts.derive_generation_keys(keys)))

    def record_deferred_removals(self, removals: list[DeferredRemovals]) -> None:
        """Give the added notes the pass counts that remain after removals (journal/bugs/2082)."""
        counts, generation_keys = self._packer.counts, [_NO_KEYS]
        text_keys = np.array([item.text_key for item in removals], np.uint64)
        note_counts = self._packer.index.text_keys.get_counts(text_keys)
        # The listed notes with that text precede the added ones.
        groups = [
            (item, range(first := count - item.stored_count + 1, first + max(item.calls)[0]))
            for item, count in zip(removals, note_counts.tolist(), strict=True)
        ]
        segment_index = 0
        while groups:
            segments = ((item.text_key, n, segment_index) for item, numbers in groups for n in numbers)
            keys = np.fromiter(itertools.starmap(derive_segment_key, segments), np.uint64)
            earlier_counts, _ = counts.get_counts(keys, ignores_removal=np.ones(len(keys), bool))
            starts = np.cumsum([0, *(len(numbers) for _, numbers in groups)])
            has_pass = np.maximum.reduceat(counts.get_progress(keys), starts[:-1]) > 0
            pass_counts = earlier_counts.copy()
            for index in np.flatnonzero(has_pass):
                _remove_highest_counts(pass_counts[starts[index] :], groups[index][0].calls)
            is_changed = pass_counts != earlier_counts
            generation_keys.append(counts.derive_generation_keys(keys[is_changed], pass_counts[is_changed]))
            groups, segment_index = list(itertools.compress(groups, has_pass)), segment_index + 1
        # `record_missing_notes` would otherwise remove these duplicates again.
        missing_counts = (self._count_logged_notes(text_keys) - note_counts.clip(1)).clip(0)
        removed_counts = [sum(count for _, count in item.calls) for item in removals]
        duplicates = text_keys.repeat(np.minimum(missing_counts, np.array(removed_counts, np.int64)))
        change = _Change(generation_keys=np.concatenate(generation_keys), removed_duplicates=duplicates)
        if any(map(len, change)):
            self._record_change(change)

    def _find_missing_notes(self, has_list: bool) -> _Change:
        index = self._packer.index
        keys = np.unique(np.concatenate([_NO_KEYS, *self._added_duplicates.iterate_batches()]))
        counts = self._count_logged_notes(keys) - index.text_keys.get_counts(keys).clip(1)
        unmatched_keys = self._packer.counts.find_unmatched_keys(index.segment_keys) if has_list else _NO_KEYS
        return _Change(removed_keys=unmatched_keys, removed_duplicates=keys.repeat(counts.clip(0)))

    def _renew_duplicates(self, removed_duplicates: Keys) -> Keys:
        """Return the generation keys by which, of equal notes, those with the most passes are the removed.

        The last occurrences of a text lose their segment keys, although a trim removes the first.
        """
        index, text_keys = self._packer.index, np.unique(removed_duplicates)
        columns = (text_keys, self._count_logged_notes(text_keys), index.text_keys.get_counts(text_keys))
        segments = (
            (derive_segment_key(text_key, occurrence, segment_index), occurrence, occurrence <= kept_count)
            for text_key, earlier_count, kept_count in zip(*map(np.ndarray.tolist, columns), strict=True)
            if kept_count
            for segment_index in range(index.segment_counts.get(text_key, 1))
            for occurrence in range(1, earlier_count + 1)
        )
        rows = np.fromiter(segments, [("key", np.uint64), ("occurrence", np.uint32), ("is_kept", bool)])
        groups, is_kept = np.cumsum(rows["occurrence"] == 1), rows["is_kept"]
        counts, _ = self._packer.counts.get_counts(rows["key"])
        lowest_counts = counts[np.lexsort((counts, groups))][is_kept]
        kept_indexes = np.flatnonzero(is_kept)[np.lexsort((counts[is_kept], groups[is_kept]))]
        is_lowered = lowest_counts < counts[kept_indexes]
        keys = rows["key"][kept_indexes][is_lowered]
        return self._packer.counts.derive_generation_keys(keys, lowest_counts[is_lowered])

    def _count_logged_notes(self, text_keys: Keys) -> Counts:
        return (
            1 + self._added_duplicates.get_counts(text_keys) - self._removed_duplicates.get_counts(text_keys)
        )

    def _record_change(self, change: _Change) -> None:
        for file in self._files:
            file.append_frames([[keys.astype("<u8").tobytes() for keys in change]])
        self._apply_change(change)

    def _apply_change(self, change: _Change) -> None:
        self._has_had_notes |= not any(map(len, change))
        self._packer.counts.removed_keys.add_keys(change.removed_keys)
        self._packer.counts.add_generation_keys(change.generation_keys)
        self._added_duplicates.add_keys(change.added_duplicates)
        self._removed_duplicates.add_keys(change.removed_duplicates)
        if len(change.generation_keys):
            self._packer.schedule.clear_queue()


def _remove_highest_counts(pass_counts: Counts, calls: list[tuple[int, int]]) -> None:
    """Apply `DeferredRemovals.calls` to the counts by occurrence. The freed occurrences have no pass."""
    for note_count, removed_count in calls:
        kept_indexes = np.sort(pass_counts[:note_count].argsort(kind="stable")[:-removed_count])
        pass_counts[:note_count] = np.pad(pass_counts[kept_indexes], (0, removed_count))


def _split_change(change: _Change, other: _Change) -> tuple[_Change, _Change]:
    """Return the keys of change that other has too, and the rest."""
    shared, rest = [], []
    for keys, other_keys in zip(change, other, strict=True):
        counter = KeyCounter()
        counter.add_keys(other_keys)
        batches = np.array_split(keys, 1 + len(keys) // KeyCounter.BATCH_SIZE)
        is_shared = np.concatenate([counter.get_counts(batch) > 0 for batch in batches])
        shared.append(keys[is_shared])
        rest.append(keys[~is_shared])
    return _Change(*shared), _Change(*rest)
