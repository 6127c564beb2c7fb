"""Threads for independent, single-threaded tasks, such as one tile's optimizer step."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


class WorkerPool(ThreadPoolExecutor):
    def __init__(self, thread_count: int, name: str = "worker") -> None:
        super().__init__(thread_count, name)
        self.thread_count = thread_count

    def run_tasks(self, function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
        """Call function on each item in parallel. Returns or raises only after all calls have ended."""
        futures = [self.submit(function, item) for item in items]
        wait(futures)
        return [future.result() for future in futures]
