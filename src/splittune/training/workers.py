"""The compute threads. Tasks are single-threaded and short, and never wait for one another."""

import itertools
import queue
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import CancelledError, Future, wait
from enum import IntEnum
from functools import partial
from typing import Any, TypeVar

import torch

Item = TypeVar("Item")
Result = TypeVar("Result")


class Priority(IntEnum):
    TILE = 0  # Other members wait for these tasks.
    COMPUTE = 1  # The most urgent of a TaskGroup's priorities.
    SHUTDOWN = 1 << 30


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

    def submit_task(self, priority: int, task: Callable[[], Result]) -> Future[Result]:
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


class TaskGroup:
    """Tasks that may submit further tasks. After a failure or cancellation, the rest are skipped."""

    def __init__(self, workers: WorkerPool, cancellation: threading.Event) -> None:
        self._workers = workers
        self._cancellation = cancellation
        self._condition = threading.Condition()
        self._pending_count = 0
        self._error: BaseException | None = None

    def submit_task(self, rank: int, task: Callable[[], None]) -> None:
        """Queue task behind the tasks with a lower or equal rank, which is at least 0."""
        with self._condition:
            self._pending_count += 1
        self._workers.submit_task(Priority.COMPUTE + rank, partial(self._run_task, task))

    def wait_for_tasks(self) -> None:
        """Block until no task is queued or running, then raise the first failure or CancelledError."""
        with self._condition:
            self._condition.wait_for(lambda: self._pending_count == 0)
        if self._error is not None:
            raise self._error

    def _run_task(self, task: Callable[[], None]) -> None:
        try:
            if self._cancellation.is_set():
                raise CancelledError
            if self._error is None:
                task()
        except BaseException as error:
            self._error = self._error or error
        with self._condition:
            self._pending_count -= 1
            if self._pending_count == 0:
                self._condition.notify_all()
