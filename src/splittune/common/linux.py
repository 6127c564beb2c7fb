"""Calls of Linux and glibc that the standard library lacks. Each does nothing on another system."""

import contextlib
import ctypes
import signal
import threading
from pathlib import Path

import numpy as np

_PR_SET_PDEATHSIG = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_RETAINED_BYTES = 256 << 20
_BLOCK_BYTES = 16 << 20  # Comes from the heap, and NumPy requests huge pages for it.


def _call_libc(name: str, *arguments: int) -> None:
    if function := getattr(ctypes.CDLL(None), name, None):
        function(*map(ctypes.c_long, arguments))


def exit_with_parent() -> None:
    """Make the kernel kill this process, even a stopped one, when the thread that started it ends."""
    _call_libc("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL)


def maximize_oom_score() -> None:
    """Make the kernel kill this process first if memory runs out."""
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")


def release_free_memory() -> None:
    """Return the free pages inside the heap to the kernel."""
    _call_libc("malloc_trim", 0)


def retain_free_memory() -> None:
    """Make `malloc` reuse freed buffers. By default it returns them, and each round faults them in again."""
    _call_libc("mallopt", _M_MMAP_THRESHOLD, 32 << 20)  # The largest value that glibc accepts.
    _call_libc("mallopt", _M_TRIM_THRESHOLD, _RETAINED_BYTES)


def reserve_heap(size_bytes: int) -> None:
    """If size_bytes exceeds what `retain_free_memory` keeps, fault it in on a thread, and never trim it.

    Call it before other threads start, so that they all use that heap. Otherwise the page faults and the
    trimming of a large model's buffers hold the GIL for seconds in each round (journal/0361).
    """

    def touch_pages() -> None:
        blocks = [np.ones(_BLOCK_BYTES, np.uint8) for _ in range(size_bytes // _BLOCK_BYTES)]
        blocks.clear()

    if size_bytes > _RETAINED_BYTES:
        _call_libc("mallopt", _M_ARENA_MAX, 1)
        _call_libc("mallopt", _M_TRIM_THRESHOLD, -1)
        threading.Thread(target=touch_pages, name="heap", daemon=True).start()
