"""Measures whether a member is working or waiting, so that peers can tell lag from a lost message."""

from collections.abc import Awaitable
from typing import TypeVar

from splittune.common.concurrency import get_time

_Result = TypeVar("_Result")


class ActivityMonitor:
    def __init__(self) -> None:
        self._operations: list[tuple[float, float]] = []  # The start time and relative_cost of each.
        self._progress_time = 0.0

    @property
    def busy_seconds(self) -> float:
        """The greatest age of a running operation, divided by its relative_cost."""
        return max(((get_time() - start_time) / cost for start_time, cost in self._operations), default=0.0)

    @property
    def idle_seconds(self) -> float:
        """The time since an operation last ran or progress was last recorded."""
        return 0.0 if self._operations else get_time() - self._progress_time

    def record_progress(self) -> None:
        self._progress_time = get_time()

    async def track_operation(self, operation: Awaitable[_Result], relative_cost: float = 1.0) -> _Result:
        """Await an operation that depends on this member alone, and may take relative_cost lag timeouts."""
        entry = get_time(), relative_cost
        self._operations.append(entry)
        try:
            return await operation
        finally:
            self._operations.remove(entry)
            self.record_progress()
