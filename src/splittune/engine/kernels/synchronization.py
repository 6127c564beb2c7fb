# mypy: disable-error-code="no-untyped-call"
"""Intrinsics with which threads coordinate without the GIL: atomic int64 operations and two C functions."""

from typing import Any

from numba.core import cgutils
from numba.core.types import boolean, int32, int64, void

from splittune.engine.kernels.compilation import define_intrinsic
from splittune.engine.kernels.vectors import INT32, emit_call


@define_intrinsic(int64(int64))
def load_atomic(builder: Any, address: Any) -> Any:
    pointer = builder.inttoptr(address, address.type.as_pointer())
    return builder.load_atomic(pointer, "seq_cst", 8, typ=address.type)


@define_intrinsic(int64(int64))
def increment_atomic(builder: Any, address: Any) -> Any:
    """Add 1 to the value at address, and return its previous value."""
    pointer = builder.inttoptr(address, address.type.as_pointer())
    return builder.atomic_rmw("add", pointer, address.type(1), "seq_cst")


@define_intrinsic(void(int32))
def sleep_microseconds(builder: Any, duration: Any) -> None:
    emit_call(builder, "usleep", INT32, duration)


@define_intrinsic(boolean(int32, int32))
def write_int32(builder: Any, file_descriptor: Any, value: Any) -> Any:
    """Write value to a pipe. Return False if a signal interrupted the call before it wrote anything."""
    pointer = builder.bitcast(cgutils.alloca_once_value(builder, value), cgutils.voidptr_t)
    size = cgutils.intp_t(4)
    return builder.icmp_signed(
        "==", emit_call(builder, "write", size.type, file_descriptor, pointer, size), size
    )
