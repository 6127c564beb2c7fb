# mypy: disable-error-code="import-untyped, no-untyped-call"
"""Intrinsics that load, store, convert and rearrange vectors at raw addresses."""

import math
from typing import Any

from llvmlite import ir
from numba.core import cgutils
from numba.core.types import float32, int64, void

from splittune.engine.kernels.codegen.compilation import HAS_NATIVE_BFLOAT16, define_intrinsic
from splittune.engine.kernels.codegen.vectors import (
    FLOATS,
    INT32,
    INTEGERS,
    LANE_COUNT,
    ROUNDING_OFFSET,
    VECTOR,
    VECTOR_BYTES,
    WIDE_LANE_COUNT,
    WIDE_VECTOR,
    Vector,
    define_vector_intrinsic,
    emit_call,
    emit_lane_mask,
    emit_shuffle,
    get_integer_type,
    select_less,
)

_BYTES = ir.VectorType(ir.IntType(8), LANE_COUNT)
_SHORTS = ir.VectorType(ir.IntType(16), LANE_COUNT)
_INTERLEAVED_LANES = [index // 2 + index % 2 * LANE_COUNT for index in range(2 * LANE_COUNT)]


class BFloatType(ir.Type):  # type: ignore[misc]
    """LLVM's bfloat, which llvmlite lacks."""

    def _to_string(self) -> str:
        return "bfloat"

    def __eq__(self, other: object) -> bool:
        return isinstance(other, BFloatType)

    def __hash__(self) -> int:
        return hash(BFloatType)


def emit_address(builder: Any, address: Any, index: Any, stride: Any) -> Any:
    """Emit address + index * stride, where index and stride may be Python integers."""
    index, stride = (address.type(value) if isinstance(value, int) else value for value in (index, stride))
    return builder.add(address, builder.mul(index, stride))


def _emit_load(builder: Any, address: Any, value_type: Any) -> Any:
    return builder.load(builder.inttoptr(address, value_type.as_pointer()), align=1, typ=value_type)


def _emit_store(builder: Any, address: Any, value: Any, alignment: int = 1) -> Any:
    return builder.store(value, builder.inttoptr(address, value.type.as_pointer()), align=alignment)


def _emit_partial_load(builder: Any, address: Any, lane_count: Any, value_type: Any) -> Any:
    result = cgutils.alloca_once(builder, value_type)
    is_full = builder.icmp_signed(">=", lane_count, lane_count.type(value_type.count))
    with builder.if_else(is_full, likely=True) as (if_full, if_partial):
        with if_full:
            builder.store(_emit_load(builder, address, value_type), result)
        with if_partial:
            name = f"llvm.masked.load.v{value_type.count}{value_type.element.intrinsic_name}.p0"
            pointer = builder.inttoptr(address, value_type.as_pointer())
            arguments = (
                pointer,
                INT32(1),
                emit_lane_mask(builder, lane_count, value_type.count),
                value_type(None),
            )
            builder.store(emit_call(builder, name, value_type, *arguments), result)
    return builder.load(result)


def _emit_partial_store(builder: Any, address: Any, lane_count: Any, value: Any) -> None:
    is_full = builder.icmp_signed(">=", lane_count, lane_count.type(value.type.count))
    with builder.if_else(is_full, likely=True) as (if_full, if_partial):
        with if_full:
            _emit_store(builder, address, value)
        with if_partial:
            name = f"llvm.masked.store.v{value.type.count}{value.type.element.intrinsic_name}.p0"
            pointer = builder.inttoptr(address, value.type.as_pointer())
            emit_call(
                builder,
                name,
                ir.VoidType(),
                value,
                pointer,
                INT32(1),
                emit_lane_mask(builder, lane_count, value.type.count),
            )


def _emit_bfloat16_rounding(builder: Any, value: Vector) -> Any:
    if (middle := value.type.count // 2) >= LANE_COUNT:
        halves = (emit_shuffle(builder, value, value, range(start, start + middle)) for start in (0, middle))
        low, high = (_emit_bfloat16_rounding(builder, half) for half in halves)
        return emit_shuffle(builder, low, high, range(2 * middle))
    if HAS_NATIVE_BFLOAT16:
        name, result_type = "llvm.x86.avx512bf16.cvtneps2bf16.512", ir.VectorType(BFloatType(), LANE_COUNT)
        return builder.bitcast(emit_call(builder, name, result_type, value), _SHORTS)
    bits = builder.bitcast(value, INTEGERS)
    parity = builder.and_(builder.lshr(bits, INTEGERS(16)), INTEGERS(1))
    rounded = builder.lshr(builder.add(builder.add(bits, parity), INTEGERS(0x7FFF)), INTEGERS(16))
    is_number = builder.fcmp_ordered("==", value, value)
    return builder.trunc(builder.select(is_number, rounded, INTEGERS(0x7FC0)), _SHORTS)


@define_intrinsic(float32(int64))
def load_scalar(builder: Any, address: Any) -> Any:
    return _emit_load(builder, address, ir.FloatType())


@define_intrinsic(void(int64, float32))
def store_scalar(builder: Any, address: Any, value: Any) -> None:
    _emit_store(builder, address, value)


@define_intrinsic(int64(int64))
def load_int32(builder: Any, address: Any) -> Any:
    return builder.sext(_emit_load(builder, address, INT32), address.type)


@define_intrinsic(void(int64, int64))
def store_int32(builder: Any, address: Any, value: Any) -> None:
    _emit_store(builder, address, builder.trunc(value, INT32))


@define_intrinsic(VECTOR(int64))
def load_full_vector(builder: Any, address: Any) -> Vector:
    return _emit_load(builder, address, FLOATS)


@define_intrinsic(void(int64, VECTOR))
def store_full_vector(builder: Any, address: Any, value: Vector) -> None:
    _emit_store(builder, address, value)


@define_intrinsic(VECTOR(int64, int64))
def load_float32(builder: Any, address: Any, lane_count: Any) -> Vector:
    """Load at most lane_count values. In all partial loads, the other lanes are zero."""
    return _emit_partial_load(builder, address, lane_count, FLOATS)


@define_intrinsic(WIDE_VECTOR(int64, int64))
def load_wide_float32(builder: Any, address: Any, lane_count: Any) -> Vector:
    return _emit_partial_load(builder, address, lane_count, ir.VectorType(ir.FloatType(), WIDE_LANE_COUNT))


def _emit_bfloat16_load(builder: Any, address: Any, lane_count: Any, total_count: int) -> Vector:
    shorts = _emit_partial_load(builder, address, lane_count, ir.VectorType(ir.IntType(16), total_count))
    bits = builder.zext(shorts, get_integer_type(shorts))
    return builder.bitcast(builder.shl(bits, bits.type(16)), ir.VectorType(ir.FloatType(), total_count))


@define_intrinsic(VECTOR(int64, int64))
def load_bfloat16(builder: Any, address: Any, lane_count: Any) -> Vector:
    return _emit_bfloat16_load(builder, address, lane_count, LANE_COUNT)


@define_intrinsic(WIDE_VECTOR(int64, int64))
def load_wide_bfloat16(builder: Any, address: Any, lane_count: Any) -> Vector:
    return _emit_bfloat16_load(builder, address, lane_count, WIDE_LANE_COUNT)


@define_intrinsic(VECTOR(int64, int64))
def load_float16(builder: Any, address: Any, lane_count: Any) -> Vector:
    """Load float16 values, with infinities as NaN. LLVM's conversion needs a library on some CPUs."""
    bits = builder.zext(_emit_partial_load(builder, address, lane_count, _SHORTS), INTEGERS)
    magnitude = builder.bitcast(builder.shl(builder.and_(bits, INTEGERS(0x7FFF)), INTEGERS(13)), FLOATS)
    magnitude = builder.fmul(magnitude, FLOATS(2.0 ** (127 - 15)))
    magnitude = select_less(builder, magnitude, FLOATS(2.0**16), magnitude, FLOATS(math.nan))
    is_positive = builder.icmp_signed("<", bits, INTEGERS(0x8000))
    return builder.select(is_positive, magnitude, builder.fneg(magnitude))


@define_intrinsic(VECTOR(int64, int64))
def load_int8(builder: Any, address: Any, lane_count: Any) -> Vector:
    return builder.sitofp(_emit_partial_load(builder, address, lane_count, _BYTES), FLOATS)


@define_intrinsic(void(int64, int64, VECTOR))
def store_int8(builder: Any, address: Any, lane_count: Any, value: Vector) -> None:
    """Store at most lane_count values within +-127, rounded to the nearest integer."""
    shifted = builder.fadd(value, FLOATS(ROUNDING_OFFSET))
    _emit_partial_store(
        builder, address, lane_count, builder.trunc(builder.bitcast(shifted, INTEGERS), _BYTES)
    )


@define_vector_intrinsic(void(int64, int64, VECTOR))
def store_float32(builder: Any, address: Any, lane_count: Any, value: Vector) -> None:
    _emit_partial_store(builder, address, lane_count, value)


@define_vector_intrinsic(void(int64, int64, VECTOR))
def store_bfloat16(builder: Any, address: Any, lane_count: Any, value: Vector) -> None:
    _emit_partial_store(builder, address, lane_count, _emit_bfloat16_rounding(builder, value))


@define_intrinsic(VECTOR(VECTOR, VECTOR))
def interleave_bfloat16(builder: Any, low: Vector, high: Vector) -> Vector:
    """Round both vectors to bfloat16, and return them as the low and high halves of each lane."""
    low, high = _emit_bfloat16_rounding(builder, low), _emit_bfloat16_rounding(builder, high)
    return builder.bitcast(emit_shuffle(builder, low, high, _INTERLEAVED_LANES), FLOATS)


@define_intrinsic(void(int64, VECTOR))
def store_nontemporal(builder: Any, address: Any, value: Vector) -> None:
    """Store at an aligned address, bypassing the caches. Call fence_stores before other threads read it."""
    store = _emit_store(builder, address, value, VECTOR_BYTES)
    store.set_metadata("nontemporal", builder.module.add_metadata([INT32(1)]))


@define_intrinsic(int64(int64))
def reserve_stack_bytes(builder: Any, size_bytes: Any) -> Any:
    """Return the address of uninitialized, vector-aligned memory that is valid until the kernel returns."""
    pointer = builder.alloca(ir.IntType(8), size_bytes)
    pointer.align = VECTOR_BYTES
    return builder.ptrtoint(pointer, size_bytes.type)


@define_intrinsic(void())
def fence_stores(builder: Any) -> None:
    builder.fence("seq_cst")


@define_intrinsic(void(int64))
def prefetch_line(builder: Any, address: Any) -> None:
    """Start loading a cache line into the L1 cache. An invalid address is ignored."""
    pointer = builder.inttoptr(address, cgutils.voidptr_t)
    emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), pointer, INT32(0), INT32(3), INT32(1))


@define_intrinsic(void(int64, int64, int64, int64))
def transpose_block(builder: Any, source: Any, source_stride: Any, target: Any, target_stride: Any) -> None:
    """Transpose 16 x 16 float32 values."""
    indexes, half_count = range(LANE_COUNT), LANE_COUNT // 2
    rows = [load_full_vector(builder, emit_address(builder, source, row, source_stride)) for row in indexes]
    for _ in range(4):  # Each pass rotates the 8 bits of (row, column) by one.
        rows = [
            emit_shuffle(builder, rows[row], rows[half_count + row], lanes)
            for row in range(half_count)
            for lanes in (_INTERLEAVED_LANES[:LANE_COUNT], _INTERLEAVED_LANES[LANE_COUNT:])
        ]
    for row in indexes:
        store_full_vector(builder, emit_address(builder, target, row, target_stride), rows[row])
