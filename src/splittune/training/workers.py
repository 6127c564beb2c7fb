"""The compute threads. Tasks are single-threaded and short, and never wait for one another."""

import itertools
import queue
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future, wait
from enum import IntEnum
from functools import partial
from typing import Any, TypeVar

import torch

Item = TypeVar("Item")
Result = TypeVar("Result")


class Priority(IntEnum):
    TILE = 0  # Other members wait for these tasks.
    COMPUTE = 1
    SHUTDOWN = 2


class WorkerPool:
    """Runs tasks in order of priority, then of submission."""

    def __init__(self, thread_count: int) -> None:
        self.thread_count = thread_count
        self._queue: queue.PriorityQueue[tuple[int, int, Future[Any], Callable[[], Any] | None]]
        self._queue = queue.PriorityQueue()
        self._task_numbers = itertools.count()
        self._threads = [
            threading.Thread(target=self._run_worker, name=f"compute-{index}", daemon=True)
            for index in range(thread_count)
        ]
        for thread in self._threads:
            thread.start()

    def submit_task(self, priority: Priority, task: Callable[[], Result]) -> Future[Result]:
        """Queue task. Cancelling the future skips the task unless it has started."""
        future: Future[Result] = Future()
        self._queue.put((priority, next(self._task_numbers), future, task))
        return future

    def map_items(
        self, priority: Priority, function: Callable[[Item], Result], items: Iterable[Item]
    ) -> list[Result]:
        """Call function on each item in parallel. Returns or raises only after all calls have ended."""
        futures = [self.submit_task(priority, partial(function, item)) for item in items]
        wait(futures)
        return [future.result() for future in futures]

    def close(self) -> None:
        """Finish the queued tasks and end the threads."""
        for _ in self._threads:
            self._queue.put((Priority.SHUTDOWN, next(self._task_numbers), Future(), None))
        for thread in self._threads:
            thread.join()

    def _run_worker(self) -> None:
        torch.get_num_threads()  # Triggers lazy initialization, which would override the next line.
        torch.set_num_threads(1)
        while True:
            _, _, future, task = self._queue.get()
            if task is None:
                return
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(task())
                except BaseException as error:
                    future.set_exception(error)
            del future, task  # An idle thread must not keep payloads in memory.
