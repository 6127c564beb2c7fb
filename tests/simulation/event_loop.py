"""An asyncio event loop with virtual time and processes that can be paused."""

import asyncio
import contextvars
import gc
import heapq
import itertools
from contextlib import contextmanager
from unittest import mock

CURRENT_PROCESS = contextvars.ContextVar("current_process", default=None)
_GC_THRESHOLD = 200_000  # With the default of 700, collections take a large share of a run.


class _Handle(list):
    """A timer's due time, its sequence number, and a callback with its arguments and context.

    A list is created and compared without any Python code, unlike `asyncio.TimerHandle`.
    """

    __slots__ = ()

    def cancel(self):
        self[2] = None


class VirtualTimeLoop(asyncio.BaseEventLoop):
    """Jumps to the next timer instead of sleeping, so a run depends on its seed alone."""

    def __init__(self):
        super().__init__()
        self._now = 0.0
        self._timers = []
        self._sequence_numbers = itertools.count()

    def time(self):
        return self._now

    def get_debug(self):
        return False

    def call_soon(self, callback, *arguments, context=None):
        context = contextvars.copy_context() if context is None else context
        self._ready.append(handle := _Handle((None, None, callback, arguments, context)))
        return handle

    call_soon_threadsafe = call_soon

    def call_at(self, when, callback, *arguments, context=None):
        context = contextvars.copy_context() if context is None else context
        handle = _Handle((when, next(self._sequence_numbers), callback, arguments, context))
        heapq.heappush(self._timers, handle)
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        return self.call_at(self._now + delay, callback, *arguments, context=context)

    def resume_handles(self, handles):
        """Run the deferred_handles of a process that is no longer paused."""
        self._ready.extend(handles)

    def _run_once(self):
        """Run all iterations until `stop`."""
        ready, timers = self._ready, self._timers
        with self._reduce_overhead():
            while True:
                if not (ready or self._stopping):
                    assert timers, "deadlock: no callback is ready and no timer is pending"
                    if timers[0][2] is None:
                        heapq.heappop(timers)
                        continue
                    self._now = max(self._now, timers[0][0])
                while timers and timers[0][0] <= self._now:
                    ready.append(heapq.heappop(timers))
                for _ in range(len(ready)):
                    _, _, callback, arguments, context = handle = ready.popleft()
                    if callback is None:
                        continue
                    if (process := context.get(CURRENT_PROCESS)) is not None and process.is_paused:
                        process.deferred_handles.append(handle)
                        continue
                    try:
                        context.run(callback, *arguments)
                    except Exception as error:
                        self.call_exception_handler({"message": f"{callback} failed", "exception": error})
                if self._stopping:
                    return

    @contextmanager
    def _reduce_overhead(self):
        """Collect garbage rarely, and avoid the system call in Python 3.11's `get_running_loop`."""
        get_loop, thresholds = itertools.repeat(self).__next__, gc.get_threshold()
        gc.set_threshold(_GC_THRESHOLD)
        try:
            with (
                mock.patch.object(asyncio, "get_running_loop", get_loop),
                mock.patch.multiple(asyncio.events, get_running_loop=get_loop, _get_running_loop=get_loop),
            ):
                yield
        finally:
            gc.set_threshold(*thresholds)
