"""Splits the time of a server's batches of completions into computing, the run queue and the rest.

    PYTHONPATH=experiments/completions/probe PROBE_FILE=batches.txt python -m benchmarks.pool.completions ...

Each batch appends its Unix time, its wall, CPU and run-queue seconds, and its computed and recomputed rows.
"""

import ctypes
import os
import sys
import threading
import time

_libc = ctypes.PyDLL(None)  # Its calls keep the GIL, so the probe adds no wait for it.
_thread_state = threading.local()


def read_clocks():
    if not hasattr(_thread_state, "descriptor"):
        _thread_state.descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
    buffer = ctypes.create_string_buffer(100)
    _libc.pread(_thread_state.descriptor, buffer, len(buffer) - 1, ctypes.c_long(0))
    return time.time(), time.thread_time(), int(buffer.value.split()[1]) / 1e9


def install_probe():
    from splittune.engine.decoder import Decoder

    run_searches = Decoder.run_searches
    descriptor = os.open(os.environ["PROBE_FILE"], os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def run_timed_searches(decoder, weights, weights_key, searches):
        stale_count = sum(row.weights_key not in (None, weights_key) for rows, _ in searches for row in rows)
        start_count, start_clocks = decoder.computed_row_count, read_clocks()
        results = run_searches(decoder, weights, weights_key, searches)
        seconds = (stop - start for start, stop in zip(start_clocks, read_clocks(), strict=True))
        values = start_clocks[0], *seconds, decoder.computed_row_count - start_count, stale_count
        line = f"{' '.join(map(str, values))}\n".encode()
        _libc.write(descriptor, line, len(line))
        return results

    Decoder.run_searches = run_timed_searches


if "serve" in sys.orig_argv:
    install_probe()
