"""Which step records are durable on one disk."""

from collections.abc import Iterable

import msgspec
import numpy as np
import numpy.typing as npt

StepRange = tuple[int, int]  # The first and the last step number.
StepNumbers = npt.NDArray[np.uint64]


class HistoryCoverage(msgspec.Struct, frozen=True):
    """Steps 1 to checked_count are durable, except those in gaps. Nothing is known of later steps."""

    checked_count: int = 0
    gaps: tuple[StepRange, ...] = ()  # Ascending, and neither overlapping nor adjacent.

    def contains_steps(self, step_numbers: StepNumbers) -> npt.NDArray[np.bool_]:
        boundaries = np.array([(first, last + 1) for first, last in self.gaps], np.uint64).ravel()
        is_outside_gaps = np.searchsorted(boundaries, step_numbers, "right") % 2 == 0
        is_contained: npt.NDArray[np.bool_] = is_outside_gaps & (step_numbers <= self.checked_count)
        return is_contained

    def truncate_steps(self, count: int) -> "HistoryCoverage":
        return _build_coverage(min(count, self.checked_count), self.gaps)

    def add_gaps(self, gaps: Iterable[StepRange]) -> "HistoryCoverage":
        return _build_coverage(self.checked_count, [*self.gaps, *gaps])

    def replace_range(self, step_range: StepRange, gaps: Iterable[StepRange]) -> "HistoryCoverage":
        """Record that step_range is durable except for gaps. Has no effect if unchecked steps precede it."""
        first, last = step_range
        if first > self.checked_count + 1:
            return self
        earlier_gaps = [(start, min(end, first - 1)) for start, end in self.gaps]
        later_gaps = [(max(start, last + 1), end) for start, end in self.gaps]
        return _build_coverage(max(last, self.checked_count), [*earlier_gaps, *gaps, *later_gaps])


def find_gaps(step_range: StepRange, step_numbers: StepNumbers) -> list[StepRange]:
    """Return the parts of step_range that step_numbers, which ascend within it, omit."""
    first, last = step_range
    numbers = np.concatenate([[first - 1], step_numbers.astype(np.int64), [last + 1]])
    return [(int(numbers[i]) + 1, int(numbers[i + 1]) - 1) for i in np.flatnonzero(np.diff(numbers) > 1)]


def _build_coverage(checked_count: int, gaps: Iterable[StepRange]) -> HistoryCoverage:
    """Merge gaps, and drop their parts after checked_count."""
    merged: list[StepRange] = []
    for first, last in sorted((first, min(last, checked_count)) for first, last in gaps):
        if first > last:
            continue
        if merged and first <= merged[-1][1] + 1:
            merged[-1] = merged[-1][0], max(last, merged[-1][1])
        else:
            merged.append((first, last))
    return HistoryCoverage(checked_count, tuple(merged))
