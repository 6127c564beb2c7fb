"""Threads for independent, single-threaded tasks, such as one tile's optimizer step."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import TypeVar

import torch

Item = TypeVar("Item")
Result = TypeVar("Result")


def _disable_intra_op_threads() -> None:
    torch.get_num_threads()  # Triggers the thread's lazy initialization, which would override the next line.
    torch.set_num_threads(1)


class WorkerPool(ThreadPoolExecutor):
    """An executor in whose threads PyTorch starts no further threads."""

    def __init__(self, thread_count: int, name: str = "worker") -> None:
        super().__init__(thread_count, name, _disable_intra_op_threads)
        self.thread_count = thread_count

    def run_tasks(self, function: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
        """Call function on each item in parallel. Returns or raises only after all calls have ended."""
        futures = [self.submit(function, item) for item in items]
        wait(futures)
        return [future.result() for future in futures]
