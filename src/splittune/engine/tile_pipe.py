"""Carries the indexes of finished tiles from the compute threads, which do not hold the GIL."""

import os
import select
import threading

import numpy as np

from splittune.engine.round_resources import CANCELLATION_POLL_SECONDS

_THREAD_EXIT, _WAKE_UP = -4, -5  # The values from -1 to -3 are those of `task_queue`.


class TilePipe:
    def __init__(self) -> None:
        self._read_descriptor, self.write_descriptor = os.pipe()
        self.writer_count = 0  # Threads whose exit has not been read yet.
        self._poller = select.poll()
        self._poller.register(self._read_descriptor, select.POLLIN)
        self._close_lock = threading.Lock()
        self._is_closed = False

    def report_exit(self) -> None:
        os.write(self.write_descriptor, np.int32(_THREAD_EXIT).tobytes())

    def wake_reader(self) -> None:
        """End a call of `read_values`. Any thread may call it at any time."""
        with self._close_lock:
            if not self._is_closed:
                os.write(self.write_descriptor, np.int32(_WAKE_UP).tobytes())

    def read_values(self) -> list[int]:
        """Return the values that arrive within a short timeout."""
        if not self._poller.poll(1000 * CANCELLATION_POLL_SECONDS):
            return []
        values = memoryview(os.read(self._read_descriptor, 4096)).cast("i").tolist()
        self.writer_count -= values.count(_THREAD_EXIT)
        return [value for value in values if value not in (_THREAD_EXIT, _WAKE_UP)]

    def close(self) -> None:
        """Wait until every writer has exited, then close the pipe."""
        while self.writer_count:
            self.read_values()
        with self._close_lock:
            self._is_closed = True
        os.close(self._read_descriptor)
        os.close(self.write_descriptor)
