"""Lets concurrent requests share one call of a slow operation."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

_Result = TypeVar("_Result")


class SharedCall(Generic[_Result]):
    """Starts the operation at most once per min_interval_seconds, however many callers wait."""

    def __init__(self, operation: Callable[[], Awaitable[_Result]], min_interval_seconds: float) -> None:
        self._operation = operation
        self.min_interval_seconds = min_interval_seconds
        self._earliest_start_time = 0.0
        self._next_call: asyncio.Task[_Result] | None = None

    async def wait_for_call(self) -> _Result:
        """Return the result, or raise the exception, of a call that started after this one."""
        if self._next_call is None:
            self._next_call = asyncio.create_task(self._run_call())
        return await asyncio.shield(self._next_call)

    async def _run_call(self) -> _Result:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(self._earliest_start_time - loop.time())
        self._next_call, self._earliest_start_time = None, loop.time() + self.min_interval_seconds
        return await self._operation()
