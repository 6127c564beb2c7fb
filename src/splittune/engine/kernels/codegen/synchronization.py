# mypy: disable-error-code="no-untyped-call"
"""Primitives with which threads coordinate without the GIL: atomics, POSIX mutexes and an event count."""

import time
from typing import Any

import numpy as np
import numpy.typing as npt
from numba.core import cgutils
from numba.core.types import boolean, int32, int64, void

from splittune.engine.kernels.codegen.compilation import (
    compile_entry_point,
    compile_inline,
    compile_short_entry_point,
    define_intrinsic,
)
from splittune.engine.kernels.codegen.vectors import INT32, emit_call

MUTEX_BYTES = 64  # Holds a pthread_mutex_t or a pthread_cond_t on Linux and macOS.

_CONDITION_OFFSET, _COUNT_OFFSET = MUTEX_BYTES, 2 * MUTEX_BYTES  # Within an event count, after its mutex.
_CLOCK_ID = time.CLOCK_MONOTONIC


@define_intrinsic(int64(int64))
def load_atomic(builder: Any, address: Any) -> Any:
    pointer = builder.inttoptr(address, address.type.as_pointer())
    return builder.load_atomic(pointer, "seq_cst", 8, typ=address.type)


@define_intrinsic(void(int64, int64))
def store_atomic(builder: Any, address: Any, value: Any) -> None:
    builder.atomic_rmw("xchg", builder.inttoptr(address, address.type.as_pointer()), value, "seq_cst")


@define_intrinsic(int64(int64, int64))
def add_atomic(builder: Any, address: Any, term: Any) -> Any:
    """Add term to the value at address, and return its previous value."""
    return builder.atomic_rmw("add", builder.inttoptr(address, address.type.as_pointer()), term, "seq_cst")


@compile_inline
def get_element_address(array: npt.NDArray[Any], index: int) -> int:
    """Return the address of an element of a contiguous, one-dimensional array."""
    return int(np.int64(array.ctypes.data)) + index * array.itemsize


@define_intrinsic(int64())
def read_nanoseconds(builder: Any) -> Any:
    """Return the time of the monotonic clock."""
    timespec = cgutils.alloca_once(builder, cgutils.intp_t, size=2)
    emit_call(builder, "clock_gettime", INT32, INT32(_CLOCK_ID), timespec)
    seconds, nanoseconds = (builder.load(builder.gep(timespec, [INT32(index)])) for index in range(2))
    return builder.add(builder.mul(seconds, seconds.type(10**9)), nanoseconds)


@define_intrinsic(boolean(int32, int32))
def write_int32(builder: Any, file_descriptor: Any, value: Any) -> Any:
    """Write value to a pipe. Return False if a signal interrupted the call before it wrote anything."""
    pointer = builder.bitcast(cgutils.alloca_once_value(builder, value), cgutils.voidptr_t)
    size = cgutils.intp_t(4)
    return builder.icmp_signed(
        "==", emit_call(builder, "write", size.type, file_descriptor, pointer, size), size
    )


@define_intrinsic(void(int64))
def initialize_mutex(builder: Any, mutex: Any) -> None:
    emit_call(builder, "pthread_mutex_init", INT32, mutex, mutex.type(0))


@define_intrinsic(void(int64))
def lock_mutex(builder: Any, mutex: Any) -> None:
    emit_call(builder, "pthread_mutex_lock", INT32, mutex)


@define_intrinsic(void(int64))
def unlock_mutex(builder: Any, mutex: Any) -> None:
    emit_call(builder, "pthread_mutex_unlock", INT32, mutex)


@define_intrinsic(void(int64))
def _initialize_condition(builder: Any, condition: Any) -> None:
    emit_call(builder, "pthread_cond_init", INT32, condition, condition.type(0))


@define_intrinsic(void(int64, int64))
def _wait_for_condition(builder: Any, condition: Any, mutex: Any) -> None:
    emit_call(builder, "pthread_cond_wait", INT32, condition, mutex)


@define_intrinsic(void(int64))
def _broadcast_condition(builder: Any, condition: Any) -> None:
    emit_call(builder, "pthread_cond_broadcast", INT32, condition)


@compile_inline
def read_event_count(events: int) -> int:
    return int(load_atomic(events + _COUNT_OFFSET))


@compile_inline
def wait_for_event(events: int, observed_count: int) -> None:
    """Sleep until the count differs from observed_count, read before the caller checked its state."""
    lock_mutex(events)
    while read_event_count(events) == observed_count:
        _wait_for_condition(events + _CONDITION_OFFSET, events)
    unlock_mutex(events)


@compile_inline
def signal_event(events: int) -> None:
    lock_mutex(events)
    add_atomic(events + _COUNT_OFFSET, 1)
    unlock_mutex(events)
    _broadcast_condition(events + _CONDITION_OFFSET)


@compile_short_entry_point
def _initialize_events(events: int) -> None:
    initialize_mutex(events)
    _initialize_condition(events + _CONDITION_OFFSET)


@compile_short_entry_point
def _store_value(address: int, value: int) -> None:
    store_atomic(address, value)


@compile_entry_point
def _wake_threads(events: int) -> None:
    signal_event(events)


class EventCount:
    """Counts changes of shared state. Compiled code uses `address` to sleep until the next change."""

    def __init__(self) -> None:
        self._memory = np.zeros(_COUNT_OFFSET // 8 + 1, np.int64)
        self.address = self._memory.ctypes.data
        _initialize_events(self.address)

    def publish_value(self, address: int, value: int, *, wakes_threads: bool = True) -> None:
        """Store an int64 after all earlier writes of this thread, before any waiting thread wakes."""
        _store_value(address, value)
        if wakes_threads:
            _wake_threads(self.address)
