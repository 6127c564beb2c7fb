"""Threads for independent, single-threaded tasks, such as one tile's optimizer step."""

import os
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

_NICENESS_INCREMENT = 10  # With 5, an exchange beside busy threads takes half as long again (journal/0151).


def lower_thread_priority() -> None:
    """Let the event loop and the optimizer, which other members wait for, preempt this thread."""
    if sys.platform == "linux":  # Elsewhere, niceness applies to the whole process.
        os.nice(_NICENESS_INCREMENT)


class WorkerPool(ThreadPoolExecutor):
    def __init__(self, thread_count: int, name: str = "worker") -> None:
        super().__init__(thread_count, name)
        self.thread_count = thread_count

    def run_tasks(self, function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
        """Call function on each item in parallel. Returns or raises only after all calls have ended."""
        futures = [self.submit(function, item) for item in items]
        wait(futures)
        return [future.result() for future in futures]
