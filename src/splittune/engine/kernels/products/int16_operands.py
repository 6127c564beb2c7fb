# mypy: disable-error-code="import-untyped, no-untyped-call"
"""Rounds the operands of int16 products (journal/1301, 1432).

Each depth block of a row has its own scale, which keeps the squared L2 norm of its codes below 2**31. By the
Cauchy-Schwarz inequality, no product of two blocks then overflows an int32, whatever the values. A code is
within +-MAX_INT16_CODE, so the sum of two fits an int16, as `integer_microkernel` needs.
"""

from typing import Any

import numpy as np

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import (
    HAS_SEPARATE_ADDERS,
    compile_inline,
    compile_kernel,
    define_intrinsic,
)
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.kernels.codegen.groups import (
    GROUP_SIZE,
    load_group,
    multiply_groups,
    store_group,
    subtract_groups,
)
from splittune.engine.kernels.codegen.matrices import Matrix, get_address, prefetch_wide, round_up
from splittune.engine.kernels.codegen.vectors import (
    FLOATS,
    INTEGERS,
    LANE_COUNT,
    ROUNDING_OFFSET,
    VECTOR,
    VECTOR_BYTES,
    Vector,
    broadcast_scalar,
    compute_magnitude,
    emit_shuffle,
    multiply_add,
    reduce_maximum,
    reduce_sum,
    select_maximum,
)
from splittune.engine.kernels.products.integer_microkernel import (
    INT16_PAIR_STARTS,
    MAX_INT16_CODE,
    add_short_products,
    compute_initial_total,
)
from splittune.engine.kernels.products.layouts import DEPTH_BLOCK_SIZE, get_scale_address

# The square root of 2**31 is 46,340.95. Rounding adds at most sqrt(512) / 2 = 11.3 to a norm.
_MAX_NORM = 46_320
_MIN_NORM = 1e-15  # Exceeds the norm of any block whose squares underflow.
_STRIP_HEIGHT = 4
_STAGING_STRIDE = VECTOR_BYTES + DEPTH_BLOCK_SIZE * FLOAT32_BYTES  # A factor, and then the values.
ROW_WORKSPACE_BYTES = _STRIP_HEIGHT * _STAGING_STRIDE


@define_intrinsic(VECTOR(VECTOR, VECTOR, VECTOR))
def _encode_words(builder: Any, low: Vector, high: Vector, factor: Vector) -> Vector:
    """Round the values times factor, and return them as the two halves of each lane."""
    low, high = (
        builder.bitcast(multiply_add(builder, value, factor, FLOATS(ROUNDING_OFFSET)), INTEGERS)
        for value in (low, high)
    )
    words = builder.or_(builder.and_(low, INTEGERS(0xFFFF)), builder.shl(high, INTEGERS(16)))
    return builder.bitcast(words, FLOATS)


@define_intrinsic(VECTOR(VECTOR, VECTOR))
def _add_pair_products(builder: Any, words: Vector, totals: Vector) -> Vector:
    """Add the product of each pair's two words to the int32 total in the lane of the first."""
    lanes = (lane + 1 if lane in INT16_PAIR_STARTS else LANE_COUNT for lane in range(LANE_COUNT))
    return add_short_products(builder, words, emit_shuffle(builder, words, FLOATS(0.0), lanes), totals)


@compile_inline
def _stage_block(
    source: Matrix, subtrahend: Matrix, factors: Matrix, target: Matrix, row: int, start: int, staging: int
) -> None:
    """Stage the values of one depth block with the factor that turns them into codes, and store its scale."""
    squares = magnitudes = broadcast_scalar(0.0)
    for column in range(start, min(start + DEPTH_BLOCK_SIZE, source.column_count), GROUP_SIZE):
        group = load_group(source, row, column)
        if subtrahend.address:
            group = subtract_groups(group, load_group(subtrahend, row, column))
        group = multiply_groups(group, load_group(factors, 0, column))
        prefetch_wide(source, row + 2, column)
        for offset in (0, VECTOR_BYTES):
            memory.prefetch_line(get_address(target, row, column) + offset)
        store_group(staging + VECTOR_BYTES + (column - start) * FLOAT32_BYTES, group)
        first, second, third, fourth = group
        low_squares = multiply_add(first, first, second * second)
        squares += multiply_add(third, third, multiply_add(fourth, fourth, low_squares))
        low_magnitudes = select_maximum(compute_magnitude(first), compute_magnitude(second))
        high_magnitudes = select_maximum(compute_magnitude(third), compute_magnitude(fourth))
        magnitudes = select_maximum(magnitudes, select_maximum(low_magnitudes, high_magnitudes))
    norm = np.sqrt(reduce_sum(squares)) + np.float32(_MIN_NORM)
    # A value that is not finite makes the scale so, and with it every output.
    scale = select_maximum(
        broadcast_scalar(norm * np.float32(1 / _MAX_NORM)),
        reduce_maximum(magnitudes) * np.float32(1 / MAX_INT16_CODE),
    )
    memory.store_full_vector(staging, 1.0 / scale)
    memory.store_float32(get_scale_address(target, row, start), 1, scale)


@compile_inline
def _encode_block(staging: int, target: Matrix, row: int, start: int) -> None:
    factor, address = memory.load_full_vector(staging), get_address(target, row, start)
    value_count = round_up(min(DEPTH_BLOCK_SIZE, target.column_count - start), GROUP_SIZE)
    totals = broadcast_scalar(0.0)
    for index in range(value_count // (2 * LANE_COUNT)):
        values = staging + (1 + 2 * index) * VECTOR_BYTES
        words = _encode_words(
            memory.load_full_vector(values), memory.load_full_vector(values + VECTOR_BYTES), factor
        )
        memory.store_full_vector(address + index * VECTOR_BYTES, words)
        if HAS_SEPARATE_ADDERS:
            totals = _add_pair_products(words, totals)
    total_address = get_scale_address(target, row, start) + FLOAT32_BYTES
    memory.store_float32(total_address, 1, compute_initial_total(totals))


@compile_kernel
def quantize_rows(
    source: Matrix, subtrahend: Matrix, factors: Matrix, target: Matrix, workspace: int
) -> None:
    """Set the rows of target to (source - subtrahend) * factors, using ROW_WORKSPACE_BYTES.

    subtrahend is optional, and factors has one row.
    """
    # All rows of a strip are staged before any is rounded, which hides the latency of computing the scales.
    for first_row in range(0, source.row_count, _STRIP_HEIGHT):
        rows = range(first_row, min(first_row + _STRIP_HEIGHT, source.row_count))
        for start in range(0, source.column_count, DEPTH_BLOCK_SIZE):
            for row in rows:
                staging = workspace + (row - first_row) * _STAGING_STRIDE
                _stage_block(source, subtrahend, factors, target, row, start, staging)
            for row in rows:
                _encode_block(workspace + (row - first_row) * _STAGING_STRIDE, target, row, start)
