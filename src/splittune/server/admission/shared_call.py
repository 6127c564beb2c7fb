"""Lets concurrent requests share one call of a slow operation."""

import asyncio
from collections.abc import Awaitable, Callable


class SharedCall:
    """Starts the operation at most once per min_interval_seconds, however many callers wait."""

    def __init__(self, operation: Callable[[], Awaitable[object]], min_interval_seconds: float) -> None:
        self._operation = operation
        self._min_interval_seconds = min_interval_seconds
        self._earliest_start_time = 0.0
        self._next_call: asyncio.Task[None] | None = None

    async def wait_for_call(self) -> None:
        """Return, or raise its exception, once a call that started after this one has ended."""
        if self._next_call is None:
            self._next_call = asyncio.create_task(self._run_call())
        await asyncio.shield(self._next_call)

    async def _run_call(self) -> None:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(self._earliest_start_time - loop.time())
        self._next_call, self._earliest_start_time = None, loop.time() + self._min_interval_seconds
        await self._operation()
