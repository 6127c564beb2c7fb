"""Calls of Linux and glibc that the standard library lacks. Each does nothing on another system."""

import ctypes
import signal

_PR_SET_PDEATHSIG = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


def _call_libc(name: str, *arguments: int) -> None:
    if function := getattr(ctypes.CDLL(None), name, None):
        function(*map(ctypes.c_long, arguments))


def exit_with_parent() -> None:
    """Make the kernel kill this process, even a stopped one, when the thread that started it ends."""
    _call_libc("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL)


def release_free_memory() -> None:
    """Return the free pages inside the heap to the kernel."""
    _call_libc("malloc_trim", 0)


def retain_free_memory() -> None:
    """Make `malloc` reuse freed buffers. By default it returns them, and each round faults them in again."""
    _call_libc("mallopt", _M_MMAP_THRESHOLD, 32 << 20)  # The largest value that glibc accepts.
    _call_libc("mallopt", _M_TRIM_THRESHOLD, 256 << 20)
