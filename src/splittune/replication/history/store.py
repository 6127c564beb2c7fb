"""The part of the step history that is on this server's disk.

A segment is kept if it has a file. The coverage describes kept segments only, and no other is held. The saved
coverage never claims a record that a failed or interrupted write may have lost.
"""

import asyncio
from collections.abc import Callable, Collection

import numpy as np
import numpy.typing as npt

from splittune.protocol.stored_steps import StoredSteps
from splittune.replication.formats.history_coverage import HistoryCoverage, StepRange, find_gaps
from splittune.replication.formats.history_files import (
    HistoryFiles,
    get_segment_index,
    get_segment_range,
    parse_segment_name,
)

CHUNK_RECORD_COUNT = 1 << 14  # The unit of copying and scrubbing.


class HistoryStore:
    def __init__(
        self, files: HistoryFiles, is_foreign: Callable[[StoredSteps], npt.NDArray[np.bool_]]
    ) -> None:
        """The steps that is_foreign selects are of another history, and count as missing."""
        self.files = files
        self._is_foreign = is_foreign
        self.coverage = HistoryCoverage()
        self.kept_segments: set[int] = set()
        self.verified_segments: set[int] = set()  # Reread completely since this process last wrote to them.
        self.member_step_count = 0  # The checked steps when this disk was last part of the pool.
        self._segment_count = 0  # Exceeds every index in kept_segments.
        # The kernel reports a write error to one sync only, so writes and their syncs must not interleave.
        self._write_lock = asyncio.Lock()
        self._saved_coverage: HistoryCoverage | None = None  # None if it must be read.
        self._saved_member_step_count = 0

    async def load_coverage(self) -> None:
        """Call it before any other coroutine. It may be repeated after an OSError."""
        self._saved_coverage = None
        coverage = (await self._read_saved_coverage()).truncate_steps(await self.files.get_last_step_number())
        self.kept_segments = await self.files.list_segments()
        self._segment_count = max(self.kept_segments, default=-1) + 1
        self.coverage = HistoryCoverage(coverage.checked_count).add_gaps(
            part for gap in coverage.gaps for part in split_range(gap) if self.is_kept(part[0])
        )
        self._add_gaps(list(map(get_segment_range, await self.files.list_incomplete_segments())))
        self._saved_member_step_count = await self.files.read_member_step_count()
        self.member_step_count = min(self._saved_member_step_count, coverage.checked_count)

    def update_files(self, lost_names: Collection[str], found_names: Collection[str]) -> bool:
        """Turn lost segments, and found ones that were not kept, into gaps. Return whether there are any."""
        lost_segments = self.kept_segments.intersection(map(parse_segment_name, lost_names))
        found_segments = {index for index in map(parse_segment_name, found_names) if index is not None}
        if segments := lost_segments | (found_segments - self.kept_segments):
            self.kept_segments |= segments
            self.verified_segments -= segments
            self._segment_count = max(self._segment_count, max(segments) + 1)
            self._add_gaps(list(map(get_segment_range, segments)))
            self.member_step_count, self._saved_coverage = 0, None
        return bool(segments)

    def is_kept(self, step_number: int) -> bool:
        return get_segment_index(step_number) in self.kept_segments

    def holds_steps_after(self, step_count: int) -> bool:
        """Return whether this disk has every checked step after step_count."""
        indexes = range(get_segment_index(step_count + 1), get_segment_index(self.coverage.checked_count) + 1)
        keeps_all = len(self.kept_segments) == self._segment_count >= indexes.stop
        has_gap = any(last > step_count for _, last in self.coverage.gaps[-1:])
        return not has_gap and (keeps_all or self.kept_segments.issuperset(indexes))

    async def read_steps(self, step_range: StepRange) -> StoredSteps:
        """Return the pool's intact steps of a range within one segment, and note a gap for each other one."""
        first, last = step_range
        checked_count, steps = self.coverage.checked_count, StoredSteps.from_bytes()
        try:
            if self.is_kept(first):
                steps = await self.files.read_steps(first, last + 1 - first)
        except OSError:
            self._add_gaps([step_range])
            raise
        if len(steps := steps.select_steps(~self._is_foreign(steps))) <= last - first:
            gaps = find_gaps(step_range, steps.step_numbers)
            self._add_gaps([(start, min(end, checked_count)) for start, end in gaps])
        return steps

    async def append_steps(self, steps: StoredSteps) -> None:
        """Make consecutive steps durable."""
        step_range = int(steps.step_numbers[0]), int(steps.step_numbers[-1])
        async with self._write_lock:
            for first, _ in split_range(step_range):
                await self._keep_segment(get_segment_index(first))
            await self._write_steps(steps)
            self.coverage = self.coverage.replace_range(step_range, [])

    async def repair_range(self, step_range: StepRange, steps: StoredSteps) -> None:
        """Make durable the available steps of a range within one segment, if that segment is kept."""
        numbers = steps.step_numbers
        async with self._write_lock:
            if self.is_kept(step_range[0]):
                # A readable step may be only in the page cache, after a failed sync or a crash before one.
                # Another sync alone would not write it, because a failed write-back leaves its page clean.
                await self._write_steps(steps.select_steps(~self.coverage.contains_steps(numbers)))
                self.coverage = self.coverage.replace_range(step_range, find_gaps(step_range, numbers))

    def skip_segments(self, segment_count: int) -> None:
        """Count the next segments as checked while they are not kept, up to index segment_count - 1."""
        index = get_segment_index(self.coverage.checked_count + 1)
        end = min(
            (kept for kept in self.kept_segments if index <= kept < segment_count), default=segment_count
        )
        if end > index:
            step_range = self.coverage.checked_count + 1, get_segment_range(end - 1)[1]
            self.coverage = self.coverage.replace_range(step_range, [])

    async def keep_segment(self, index: int) -> None:
        """Start to keep a segment. Its checked steps are a gap until they are repaired."""
        async with self._write_lock:
            await self._keep_segment(index)

    async def delete_segment(self, index: int) -> None:
        async with self._write_lock:
            self.kept_segments.discard(index)
            self.verified_segments.discard(index)
            first, last = get_segment_range(index)
            self.coverage = self.coverage.replace_range((first, min(last, self.coverage.checked_count)), [])
            await self.files.delete_segment(index)

    async def save_coverage_if_outdated(self) -> None:
        async with self._write_lock:
            saved = await self._read_saved_coverage()
            new_count = max(
                self.coverage.checked_count - saved.checked_count,
                self.member_step_count - self._saved_member_step_count,
            )
            if saved.gaps != self.coverage.gaps or new_count >= CHUNK_RECORD_COUNT:
                await self._save_coverage(self.coverage)

    def _add_gaps(self, gaps: Collection[StepRange]) -> None:
        self.coverage = self.coverage.add_gaps(gap for gap in gaps if self.is_kept(gap[0]))

    async def _keep_segment(self, index: int) -> None:
        if index not in self.kept_segments:
            await self._save_gap(get_segment_range(index))
            self.kept_segments.add(index)
            self._segment_count = max(self._segment_count, index + 1)
            self._add_gaps([get_segment_range(index)])

    async def _write_steps(self, steps: StoredSteps) -> None:
        """Store steps, or leave them outside the coverage and the saved one. Needs _write_lock."""
        if not len(steps):
            return
        step_range = int(steps.step_numbers[0]), int(steps.step_numbers[-1])
        self.verified_segments.difference_update(map(get_segment_index, step_range))
        try:
            await self._save_gap(step_range)
            await self.files.write_steps(steps)
        except BaseException:  # A cancelled write has an unknown outcome too.
            self._add_gaps([step_range])
            raise

    async def _save_gap(self, step_range: StepRange) -> None:
        saved_coverage = await self._read_saved_coverage()
        if (coverage := saved_coverage.add_gaps([step_range])) != saved_coverage:
            await self._save_coverage(coverage)

    async def _read_saved_coverage(self) -> HistoryCoverage:
        if self._saved_coverage is None:
            self._saved_coverage = await self.files.read_coverage()
        return self._saved_coverage

    async def _save_coverage(self, coverage: HistoryCoverage) -> None:
        self._saved_coverage, member_step_count = None, self.member_step_count
        await self.files.write_coverage(coverage, member_step_count)
        self._saved_coverage, self._saved_member_step_count = coverage, member_step_count


def split_range(step_range: StepRange, max_count: int | None = None) -> list[StepRange]:
    """Return the parts of a range that each lie within one segment and have at most max_count steps."""
    (first, last), parts = step_range, []
    while first <= last:
        end = min(last, get_segment_range(get_segment_index(first))[1], first + (max_count or last) - 1)
        parts.append((first, end))
        first = end + 1
    return parts
