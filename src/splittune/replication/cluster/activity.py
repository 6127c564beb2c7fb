"""Measures whether a member is working or waiting, so that peers can tell lag from a lost message."""

from collections.abc import Awaitable
from typing import TypeVar

from splittune.common.concurrency import get_time

_Result = TypeVar("_Result")


class ActivityMonitor:
    def __init__(self) -> None:
        self._start_times: list[float] = []
        self._progress_time = 0.0

    @property
    def busy_seconds(self) -> float:
        """The age of the oldest running operation."""
        return get_time() - self._start_times[0] if self._start_times else 0.0

    @property
    def idle_seconds(self) -> float:
        """The time since an operation last ran or progress was last recorded."""
        return 0.0 if self._start_times else get_time() - self._progress_time

    def record_progress(self) -> None:
        self._progress_time = get_time()

    async def track_operation(self, operation: Awaitable[_Result]) -> _Result:
        """Await an operation whose duration depends on this member alone."""
        start_time = get_time()
        self._start_times.append(start_time)
        try:
            return await operation
        finally:
            self._start_times.remove(start_time)
            self.record_progress()
