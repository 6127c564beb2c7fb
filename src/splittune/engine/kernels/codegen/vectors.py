# mypy: disable-error-code="import-untyped, no-untyped-call, untyped-decorator"
"""SIMD vectors of float32 lanes for compiled code. A scalar argument is broadcast to all lanes.

A vector has 16 lanes. With AVX-512, a wide vector has 64: its four registers interleave their instructions,
which hides the latency of a long chain of operations.

Operations are never reassociated, so a value has the same bits in every kernel that computes it.
"""

import math
import operator
from collections.abc import Callable, Iterable
from typing import Any

from llvmlite import binding, ir
from numba.core import cgutils, types
from numba.extending import lower_cast, models, register_model

from splittune.engine.kernels.codegen.compilation import (
    HAS_AVX512,
    TARGET_FEATURES,
    Intrinsic,
    compile_inline,
    define_intrinsic,
    register_intrinsic,
)

LANE_COUNT = 16
WIDE_LANE_COUNT = 4 * LANE_COUNT if HAS_AVX512 else LANE_COUNT
VECTOR_BYTES = 4 * LANE_COUNT

Vector = Any  # VECTOR in compiled code, and FLOATS in an intrinsic's generator.
INT32 = ir.IntType(32)
FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
INTEGERS = ir.VectorType(INT32, LANE_COUNT)

_MAX_EXPONENT = 50.0  # Keeps products of exponentials normal; subnormal operands are slow on Intel CPUs.
ROUNDING_OFFSET = 1.5 * 2**23  # A float32 sum with it has the rounded value in its low bits.
_EXPONENT_OFFSET = ROUNDING_OFFSET + 127  # It also adds the exponent bias.


class _VectorType(types.Type):
    def __init__(self, name: str, lane_count: int) -> None:
        super().__init__(name)
        self.lane_count = lane_count


VECTOR, WIDE_VECTOR = _VectorType("vector", LANE_COUNT), _VectorType("wide_vector", WIDE_LANE_COUNT)


@register_model(_VectorType)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, numba_type: Any) -> None:
        super().__init__(manager, numba_type, ir.VectorType(ir.FloatType(), numba_type.lane_count))


def define_vector_intrinsic(signature: Any) -> Callable[[Intrinsic], Intrinsic]:
    """Like `define_intrinsic`. A call with a wide argument has WIDE_VECTOR in place of each VECTOR."""

    def decorate_generator(generate: Intrinsic) -> Intrinsic:
        return _register_both_widths(generate, signature, generate)

    return decorate_generator


def _register_both_widths(
    function: Intrinsic, signature: Any, generate: Intrinsic, *, is_operator: bool = False
) -> Intrinsic:
    result, *arguments = (
        WIDE_VECTOR if item == VECTOR else item for item in (signature.return_type, *signature.args)
    )
    register_intrinsic(function, result(*arguments), generate, lambda given: WIDE_VECTOR in given)
    register_intrinsic(
        function,
        signature,
        generate,
        lambda given: WIDE_VECTOR not in given and (VECTOR in given or not is_operator),
    )
    return function


def get_integer_type(vector: Any, bit_count: int = 32) -> Any:
    """Return the type with as many integer lanes as vector has lanes."""
    return ir.VectorType(ir.IntType(bit_count), vector.type.count)


def emit_call(builder: Any, name: str, return_type: Any, *arguments: Any) -> Any:
    """Emit a call of the LLVM intrinsic with that name."""
    function_type = ir.FunctionType(return_type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)


def emit_assembly(
    builder: Any, text: str, constraints: str, return_type: Any, *operands: Any, has_side_effect: bool = True
) -> Any:
    """Emit inline assembly. With has_side_effect, LLVM keeps its order."""
    binding.initialize_native_asmparser()  # Inline assembly requires it, and Numba does not initialize it.
    function_type = ir.FunctionType(return_type, [operand.type for operand in operands])
    return builder.asm(function_type, text, constraints, operands, side_effect=has_side_effect)


def emit_shuffle(builder: Any, first: Any, second: Any, lane_indexes: Iterable[int]) -> Any:
    """Emit a selection from the concatenated lanes of first and second."""
    indexes = list(lane_indexes)
    return builder.shuffle_vector(first, second, ir.VectorType(INT32, len(indexes))(indexes))


def emit_broadcast(builder: Any, scalar: Any, lane_count: int = LANE_COUNT) -> Any:
    vector = builder.insert_element(ir.VectorType(scalar.type, lane_count)(None), scalar, INT32(0))
    return emit_shuffle(builder, vector, vector, [0] * lane_count)


@lower_cast(types.Number, _VectorType)
def _cast_scalar(context: Any, builder: Any, scalar_type: Any, vector_type: Any, scalar: Any) -> Vector:
    return emit_broadcast(
        builder, context.cast(builder, scalar, scalar_type, types.float32), vector_type.lane_count
    )


for _operator, _generate in (
    (operator.add, ir.IRBuilder.fadd),
    (operator.iadd, ir.IRBuilder.fadd),
    (operator.sub, ir.IRBuilder.fsub),
    (operator.mul, ir.IRBuilder.fmul),
    (operator.truediv, ir.IRBuilder.fdiv),
):
    _register_both_widths(_operator, VECTOR(VECTOR, VECTOR), _generate, is_operator=True)


@define_intrinsic(VECTOR(VECTOR))
def broadcast_scalar(builder: Any, value: Vector) -> Vector:
    return value


@define_intrinsic(WIDE_VECTOR(WIDE_VECTOR))
def broadcast_wide(builder: Any, value: Vector) -> Vector:
    return value


@define_intrinsic(VECTOR(VECTOR))
def compute_square_root(builder: Any, value: Vector) -> Vector:
    return emit_call(builder, "llvm.sqrt.v16f32", FLOATS, value)


@define_vector_intrinsic(VECTOR(VECTOR, VECTOR, VECTOR))
def multiply_add(builder: Any, left: Vector, right: Vector, addend: Vector) -> Vector:
    return emit_call(builder, f"llvm.fmuladd.v{left.type.count}f32", left.type, left, right, addend)


@define_vector_intrinsic(VECTOR(VECTOR, VECTOR, VECTOR, VECTOR))
def select_less(builder: Any, left: Vector, right: Vector, if_less: Vector, otherwise: Vector) -> Vector:
    return builder.select(builder.fcmp_ordered("<", left, right), if_less, otherwise)


@define_vector_intrinsic(VECTOR(VECTOR))
def compute_magnitude(builder: Any, value: Vector) -> Vector:
    return emit_call(builder, f"llvm.fabs.v{value.type.count}f32", value.type, value)


@define_vector_intrinsic(VECTOR(VECTOR, VECTOR))
def select_maximum(builder: Any, left: Vector, right: Vector) -> Vector:
    """Return the larger value of each lane, or left if either is NaN."""
    return select_less(builder, left, right, right, left)


@define_intrinsic(VECTOR(VECTOR, VECTOR))
def select_larger_magnitude(builder: Any, left: Vector, right: Vector) -> Vector:
    """Return the larger magnitude of each lane. The result is unspecified if either is NaN."""
    if "+avx512dq" in TARGET_FEATURES:
        return emit_assembly(
            builder, "vrangeps $$11, $2, $1, $0", "=v,v,v", FLOATS, left, right, has_side_effect=False
        )
    return select_maximum(builder, compute_magnitude(builder, left), compute_magnitude(builder, right))


def emit_lane_mask(builder: Any, lane_count: Any, total_count: int) -> Any:
    """Emit a mask that selects the first lane_count of total_count lanes."""
    limits = emit_broadcast(builder, builder.trunc(lane_count, INT32), total_count)
    return builder.icmp_signed("<", limits.type(list(range(total_count))), limits)


@define_vector_intrinsic(VECTOR(VECTOR, types.int64, VECTOR))
def keep_lanes(builder: Any, value: Vector, lane_count: Any, fill: Vector) -> Vector:
    """Return value in the first lane_count lanes, and fill in the others."""
    result = cgutils.alloca_once_value(builder, value)
    with builder.if_then(
        builder.icmp_signed("<", lane_count, lane_count.type(value.type.count)), likely=False
    ):
        builder.store(
            builder.select(emit_lane_mask(builder, lane_count, value.type.count), value, fill), result
        )
    return builder.load(result)


def emit_reduction(builder: Any, value: Vector, combine: Callable[[Any, Vector, Vector], Vector]) -> Vector:
    """Emit the combination of all lanes, in every lane of a 16-lane vector."""
    while (middle := value.type.count // 2) >= LANE_COUNT:
        value = combine(
            builder,
            *(emit_shuffle(builder, value, value, range(start, start + middle)) for start in (0, middle)),
        )
    for distance in (8, 4, 2, 1):
        swapped = emit_shuffle(builder, value, value, (lane ^ distance for lane in range(LANE_COUNT)))
        value = combine(builder, value, swapped)
    return value


@define_vector_intrinsic(types.float32(VECTOR))
def reduce_sum(builder: Any, value: Vector) -> Any:
    return builder.extract_element(emit_reduction(builder, value, ir.IRBuilder.fadd), INT32(0))


@define_vector_intrinsic(types.float32(VECTOR))
def reduce_maximum(builder: Any, value: Vector) -> Any:
    return builder.extract_element(emit_reduction(builder, value, select_maximum), INT32(0))


@define_vector_intrinsic(VECTOR(VECTOR))
def _shift_into_exponent(builder: Any, value: Vector) -> Vector:
    integers = get_integer_type(value)
    return builder.bitcast(builder.shl(builder.bitcast(value, integers), integers(23)), value.type)


@compile_inline
def round_to_integer(value: Vector) -> Vector:
    """Round half to even, for magnitudes below 2 ** 22."""
    return (value + ROUNDING_OFFSET) - ROUNDING_OFFSET


@compile_inline
def compute_exponential(value: Vector) -> Vector:
    """Return exp(value) within 3e-7 relative, with value clamped to +-50. NaN stays NaN."""
    value = select_maximum(select_less(_MAX_EXPONENT, value, _MAX_EXPONENT, value), -_MAX_EXPONENT)
    power = multiply_add(value, 1 / math.log(2.0), _EXPONENT_OFFSET)
    remainder = multiply_add(power - _EXPONENT_OFFSET, -math.log(2.0), value)
    series = multiply_add(remainder, 1 / 720, 1 / 120)
    for coefficient in (1 / 24, 1 / 6, 0.5, 1.0, 1.0):
        series = multiply_add(series, remainder, coefficient)
    return series * _shift_into_exponent(power)


@define_intrinsic(VECTOR(VECTOR, VECTOR))
def extend_hashes(builder: Any, hashes: Vector, value: Vector) -> Vector:
    """Apply the round function of XXH32 to each lane's bits. It is a bijection in either argument."""
    scaled = builder.mul(builder.bitcast(value, INTEGERS), INTEGERS(0x85EBCA77))
    total = builder.add(builder.bitcast(hashes, INTEGERS), scaled)
    rotated = builder.or_(builder.shl(total, INTEGERS(13)), builder.lshr(total, INTEGERS(32 - 13)))
    return builder.bitcast(builder.mul(rotated, INTEGERS(0x9E3779B1)), FLOATS)
