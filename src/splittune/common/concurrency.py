"""Concurrency primitives of the round protocol. Time comes only from the event loop.

A task's exception is discarded only if it is an expected failure: a SplittuneError or an OSError. Any other
exception is a defect, such as an invariant violation, and takes precedence over expected failures.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from contextlib import suppress
from typing import Any, TypeVar

from splittune.common.errors import SplittuneError

_Result = TypeVar("_Result")


def get_time() -> float:
    return asyncio.get_running_loop().time()


class ChangeSignal:
    """Lets tasks wait for a condition on state whose writers call `notify`."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait(self, timeout_seconds: float) -> None:
        """Return at the next `notify`, or after the timeout."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._event.wait()

    async def wait_until(self, condition: Callable[[], object], timeout_seconds: float | None = None) -> bool:
        """Return whether condition became true before the timeout."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not condition():
                    await self._event.wait()
        return bool(condition())


async def cancel_tasks(tasks: Iterable[asyncio.Future[Any]]) -> None:
    """Cancel tasks and wait until they have ended. Raises the first defect, and discards other outcomes."""
    tasks = list(tasks)
    try:
        await asyncio.gather(*[task for task in tasks if task.cancel()], return_exceptions=True)
    finally:
        errors = [task.exception() for task in tasks if task.done() and not task.cancelled()]
        for error in errors:
            if error is not None and not isinstance(error, SplittuneError | OSError):
                raise error


async def run_to_completion(coroutine: Coroutine[Any, Any, None]) -> None:
    """Run coroutine, and delay any cancellation of the caller until it has ended."""
    task = asyncio.create_task(coroutine)
    try:
        await asyncio.shield(task)
    except asyncio.CancelledError:
        while not task.done():
            with suppress(asyncio.CancelledError):
                await asyncio.wait([task])
        await cancel_tasks([task])  # Raises a defect.
        raise


async def run_all(awaitables: Iterable[Awaitable[_Result]]) -> list[_Result]:
    """Run awaitables concurrently. The first exception cancels the others, and one is raised unwrapped."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*tasks)
    finally:
        await cancel_tasks(tasks)


async def run_until_first(*coroutines: Coroutine[Any, Any, _Result]) -> _Result:
    """Run coroutines until one ends, cancel the others, and return its result or raise its exception."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        results = [task.result() for task in tasks if task.done()]  # Any failure takes precedence.
        return results[0]
    finally:
        await cancel_tasks(tasks)
