"""A process whose data size has reached RLIMIT_DATA."""

import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, contextlib, os, psutil, resource
from splittune.replication.adapters.transport.sockets import run_in_thread

async def start_threads():
    thread_count = psutil.Process().num_threads()
    await run_in_thread(int)  # The C library reuses this thread's stack.
    while psutil.Process().num_threads() > thread_count:
        await asyncio.sleep(0.01)
    print("ready", flush=True)
    resource.setrlimit(resource.RLIMIT_DATA, (1, 1))
    with contextlib.suppress(MemoryError, RuntimeError):
        await run_in_thread(int)
    os._exit(0)

asyncio.run(start_threads())
"""


# Not strict, because the outcome depends on the interpreter's release and on its allocator.
@pytest.mark.xfail(raises=subprocess.TimeoutExpired, reason="`Thread.start` never returns (journal/1247).")
def test_thread_start_at_the_memory_limit_does_not_block_the_event_loop():
    with subprocess.Popen([sys.executable, "-c", PROGRAM], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "ready\n"
            process.wait(5)  # Any exit lets the service manager restart a server.
        finally:
            process.kill()
