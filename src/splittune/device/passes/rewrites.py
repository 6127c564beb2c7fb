"""Recognizes notes that were missing only because their file was incomplete (journal/1442).

A slow rewrite and a late copy look like a trim at first. They differ in what is appended next: the missing
notes, together and in their earlier order.
"""

import contextlib
import time
import weakref
from pathlib import Path

import numpy as np

from splittune.device.note_source import FileVersion
from splittune.device.passes.compact import Counts, Keys
from splittune.device.passes.note_index import NoteIndex, NoteKind
from splittune.device.passes.packer import NotePacker
from splittune.device.passes.removals import RemovalLog

# The number of different texts that must return together: at first, and once a rewrite is recognized.
_MIN_FIRST_TEXT_COUNT = 8
_MIN_LATER_TEXT_COUNT = 2
_MAX_WAIT_SECONDS = 4.0
_SAMPLE_SIZE = 64  # Of the returned segments whose texts are compared.


class RewriteDetector:
    """Tracks the file from its first read or a rewrite, until it gains notes that the earlier file lacked.

    path holds the segment keys of the file as last checked, as little-endian uint64. It needs no checksum or
    sync, because a damaged key matches no segment.
    """

    def __init__(self, path: Path, packer: NotePacker, removals: RemovalLog) -> None:
        self._path = path
        self._packer = packer
        self._removals = removals
        self._checked_index: weakref.ref[NoteIndex] | None = None
        self._checked_count = 0  # Of its segments.
        self._version: FileVersion | None = None
        # Of the file before its rewrite. Empty if they are unknown, and None if the file is not tracked.
        self._earlier_keys: Keys | None = None
        self._min_text_count = _MIN_FIRST_TEXT_COUNT
        self._is_prefix_restored = True  # No tracked note has started a new generation.
        self._ends_with_new_note = False  # It may be half a line.
        self.is_undecided = False  # Too few notes have returned so far, and the writer may add more.
        self._deadline = 0.0  # Of that wait.

    def check_notes(self, version: FileVersion, *, is_settled: bool) -> None:
        """Call after the notes of that version were indexed."""
        index = self._packer.index
        is_appended = self._checked_index is not None and self._checked_index() is index
        if is_appended and self._checked_count == len(index):
            return
        if not self.is_undecided:
            self._deadline = time.monotonic() + _MAX_WAIT_SECONDS
        self.is_undecided = False
        if is_appended and (self._earlier_keys is None or not len(self._removals.recent_keys)):
            self._write_keys(index.select_keys(NoteKind.LISTED, self._checked_count), "ab")
        else:
            keys = index.select_keys(NoteKind.LISTED)
            self._compare_keys(keys, version, is_settled or time.monotonic() >= self._deadline)
            if self.is_undecided:
                return
            self._write_keys(keys, "wb")
        self._checked_index, self._checked_count, self._version = weakref.ref(index), len(index), version

    def _compare_keys(self, keys: Keys, version: FileVersion, is_settled: bool) -> None:
        try:
            checked_keys = np.fromfile(self._path, "<u8")
        except OSError:
            checked_keys = np.empty(0, np.uint64)  # A slice of keys would keep all of them in memory.
        length = min(len(keys), len(checked_keys))
        start = int(np.append(keys[:length] != checked_keys[:length], True).argmax())
        is_in_place = self._version is not None and version.inode_count == self._version.inode_count
        # In an unchanged version, only half a line can have lost its key.
        if (start < len(checked_keys) and version != self._version) or not (self._version or start):
            self._track_file(checked_keys)
            if is_in_place and self._count_texts(0, start) >= _MIN_FIRST_TEXT_COUNT:
                self._min_text_count = _MIN_LATER_TEXT_COUNT
            return
        if self._ends_with_new_note and start == len(checked_keys) < len(keys):
            self._track_file(None)
        self._ends_with_new_note &= start == len(checked_keys)
        if not is_in_place:
            self._min_text_count = _MIN_FIRST_TEXT_COUNT
        if self._earlier_keys is not None and start < len(keys) and len(self._removals.recent_keys):
            self._check_append(self._earlier_keys, keys, start, is_settled)

    def _track_file(self, earlier_keys: Keys | None) -> None:
        self._earlier_keys, self._is_prefix_restored, self._ends_with_new_note = earlier_keys, True, False
        self._min_text_count = _MIN_FIRST_TEXT_COUNT
        self._removals.forget_recent_keys()

    def _check_append(self, earlier_keys: Keys, keys: Keys, start: int, is_settled: bool) -> None:
        """Restore the leading ones of keys[start:] if they are a part of the earlier file."""
        first = start  # Of the segments that are evidence.
        if len(earlier_keys):
            first = max(start - 1, 0)
            positions = _find_positions(earlier_keys, keys[first:])
            end = first + int(np.append(positions < 0, True).argmax())
            positions = positions[: end - first]
            is_ordered = end >= start and (
                len(positions) < 2
                or (np.mean(np.diff(positions) == 1) >= 0.5 and np.median(positions) > positions[0])
            )
            first = first if self._is_prefix_restored else start
        else:
            end = start + int(np.append(self._removals.is_recently_removed(keys[start:]), False).argmin())
            is_ordered = True
        if is_ordered and end > start and self._count_texts(first, end) >= self._min_text_count:
            self._removals.restore_notes(keys[start:end])
            self._is_prefix_restored = True
            if len(earlier_keys):
                self._min_text_count = _MIN_LATER_TEXT_COUNT
        elif is_ordered and end == len(keys) and not is_settled:
            self.is_undecided = True
        elif end > start:
            self._is_prefix_restored = False
        self._ends_with_new_note = end < len(keys)
        if not is_ordered or end < len(keys) - 1:
            self._track_file(None)

    def _count_texts(self, start: int, end: int) -> int:
        """Return the number of different texts that begin in the first of these listed segments."""
        index = self._packer.index
        indexes = np.flatnonzero(np.array(index.kinds, np.uint8) == NoteKind.LISTED)[start:end][:_SAMPLE_SIZE]
        segments, start_id = (
            map(index.load_segment, indexes.tolist()),
            self._packer.tokenizer.start_of_text_id,
        )
        return len({segment.tobytes() for segment in segments if segment[0] == start_id})

    def _write_keys(self, keys: Keys, mode: str) -> None:
        with contextlib.suppress(OSError), self._path.open(mode) as file:
            file.write(keys.astype("<u8", copy=False).data)


def _find_positions(keys: Keys, selected_keys: Keys) -> Counts:
    """Return the index in keys of each of selected_keys, or -1."""
    order = keys.argsort()
    positions = order[keys.searchsorted(selected_keys, sorter=order) % len(keys)]
    return np.where(keys[positions] == selected_keys, positions, -1)
