"""Runs a function of the model's weights in a process of its own, by default at the lowest CPU priority.

A thread would either preempt a compute thread, and so delay the round of every member, or be preempted
while it holds the GIL (journal/0227).
"""

import contextlib
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Generic, TypeVar

import numpy as np
import numpy.typing as npt

from splittune.model.weight_arrays import WeightSource

_Request = TypeVar("_Request")
_Result = TypeVar("_Result")
# The imports take 0.5 s of CPU. At the compute threads' priority they finish on a saturated machine too.
_START_NICENESS_INCREMENT = 10
_MAX_NICENESS = 19
PROCESS_ERRORS = EOFError, OSError  # An end of file within a message is a plain OSError.


class BackgroundProcess(Generic[_Request, _Result]):
    """Starts at the first request. Methods block, and raise PROCESS_ERRORS if the process has ended.

    load_function must be picklable, and weights must not change. Call close() when done. A caller whose own
    work waits for the results must set keeps_priority: the lowest priority gets 1% of a busy core. With
    has_compute_priority, the process instead competes equally with a compute thread.
    """

    def __init__(
        self,
        load_function: Callable[[WeightSource], Callable[[_Request], _Result]],
        weights: WeightSource,
        *,
        keeps_priority: bool = False,
        has_compute_priority: bool = False,
    ) -> None:
        self._keeps_priority = keeps_priority
        self._load_function = load_function
        self._weights: dict[str, npt.ArrayLike] | None = dict(weights)
        context = multiprocessing.get_context("spawn")
        self._connection, self._child_connection = context.Pipe()
        arguments = self._child_connection, keeps_priority or has_compute_priority
        self._process = context.Process(target=_serve_requests, args=arguments, daemon=True)
        self._lock = threading.Lock()  # Orders the start and close().

    @property
    def is_started(self) -> bool:
        return self._weights is None

    def close(self) -> None:
        """Does not wait for the exit. May be called while another thread is in a method."""
        with self._lock:
            self._child_connection.close()
            if self._process.pid is not None:
                self._process.kill()
                threading.Thread(target=self._process.join, daemon=True).start()

    def send_request(self, request: _Request) -> None:
        if (weights := self._weights) is not None:
            self._weights = None
            self._start_process(weights)
        self._connection.send(request)

    def wait_for_result(self, timeout_seconds: float) -> bool:
        """Return whether receive_result would not block."""
        return self._connection.poll(timeout_seconds)

    def receive_result(self) -> _Result:
        """Return the result of the oldest unanswered request."""
        result: _Result = self._connection.recv()
        return result

    def _start_process(self, weights: dict[str, npt.ArrayLike]) -> None:
        """Empties weights as it sends them, so that the two processes together hold about one copy."""
        with self._lock, self._child_connection:  # Raises OSError after close().
            self._process.start()
            assert self._process.pid is not None
            if not self._keeps_priority:
                os.setpriority(os.PRIO_PROCESS, self._process.pid, os.nice(0) + _START_NICENESS_INCREMENT)
        self._connection.send(
            (self._load_function, {name: np.shape(array) for name, array in weights.items()})
        )
        for name in list(weights):  # Pickling would hold the GIL for seconds with a large model.
            self._connection.send_bytes(np.ascontiguousarray(weights.pop(name), np.float32).reshape(-1).data)


def _serve_requests(connection: Connection, keeps_priority: bool) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    try:
        load_function, shapes = connection.recv()
        weights = {name: np.empty(shape, np.float32) for name, shape in shapes.items()}
        for array in weights.values():
            connection.recv_bytes_into(array.reshape(-1).data)
    except PROCESS_ERRORS:  # The parent has exited.
        return
    function = load_function(weights)
    if not keeps_priority:
        os.nice(_MAX_NICENESS)
    with contextlib.suppress(*PROCESS_ERRORS):
        while True:
            connection.send(function(connection.recv()))
