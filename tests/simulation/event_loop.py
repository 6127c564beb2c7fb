"""An asyncio event loop with virtual time and processes that can be paused."""

import asyncio
import contextvars

CURRENT_PROCESS = contextvars.ContextVar("current_process", default=None)


def run_or_defer(callback, *arguments):
    process = CURRENT_PROCESS.get()
    if process is not None and process.is_paused:
        process.deferred_callbacks.append((callback, arguments))
    else:
        callback(*arguments)


class VirtualTimeLoop(asyncio.BaseEventLoop):
    """Jumps to the next timer instead of sleeping, so a run depends on its seed alone."""

    def __init__(self):
        super().__init__()
        self._now = 0.0
        self._selector = self

    def time(self):
        return self._now

    def select(self, timeout):
        assert timeout is not None, "deadlock: no callback is ready and no timer is pending"
        self._now += timeout

    def call_soon(self, callback, *arguments, context=None):
        return self._call_soon(run_or_defer, (callback, *arguments), context)

    def call_at(self, when, callback, *arguments, context=None):
        def run_unless_cancelled():
            if not timer.cancelled():  # A deferred timer can be cancelled after it was due.
                callback(*arguments)

        timer = super().call_at(when, run_or_defer, run_unless_cancelled, context=context)
        return timer

    def _process_events(self, events):
        pass

    def _write_to_self(self):
        pass
