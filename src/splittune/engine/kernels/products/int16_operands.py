# mypy: disable-error-code="import-untyped, no-untyped-call"
"""Rounds the operands of int16 products (journal/1432, 1621).

The scales keep the L2 norm of each span's codes below the square root of 2**31. By the Cauchy-Schwarz
inequality, no product of two spans then overflows an int32, whatever the values. A left row of INT16 has a
scale for each span, and a column of weights has one for a whole depth block. So has a row of INT15, whose
spans' norms together are within that limit, so that its products need only one sum.

A code is within +-MAX_INT16_CODE, so the sum of two fits an int16, as `integer_microkernel` needs.
"""

from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba.core.types import int64

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import (
    HAS_AVX512,
    HAS_SEPARATE_ADDERS,
    Intrinsic,
    compile_inline,
    compile_kernel,
    define_intrinsic,
)
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.groups import (
    GROUP_SIZE,
    load_group,
    load_strided,
    multiply_groups,
    store_group,
    subtract_groups,
)
from splittune.engine.kernels.codegen.matrices import Matrix, get_address
from splittune.engine.kernels.codegen.vectors import (
    FLOATS,
    INTEGERS,
    LANE_COUNT,
    ROUNDING_OFFSET,
    VECTOR,
    VECTOR_BYTES,
    Vector,
    broadcast_scalar,
    compute_square_root,
    emit_shuffle,
    multiply_add,
    select_larger_magnitude,
    select_maximum,
)
from splittune.engine.kernels.products.integer_microkernel import (
    MAX_INT16_CODE,
    add_short_products,
    emit_first_words,
    emit_second_word_mask,
)
from splittune.engine.kernels.products.layouts import (
    DEPTH_BLOCK_SIZE,
    SPAN_COUNT,
    SPAN_DEPTH,
    get_scale_address,
)

# Rounding adds at most sqrt(SPAN_DEPTH) / 2 = 5.7 to a norm, and (46,320 + 4 * 5.7) * (46,320 + 5.7) < 2**31.
_MAX_NORM = 46_320
_MIN_NORM = 1e-15  # Exceeds the norm of any span whose squares underflow.
_STRIP_HEIGHT = 4
_STAGING_STRIDE = VECTOR_BYTES + DEPTH_BLOCK_SIZE * FLOAT32_BYTES  # The scales, and then the values.
ROW_WORKSPACE_BYTES = _STRIP_HEIGHT * _STAGING_STRIDE
_LANES = range(LANE_COUNT)
_SPAN_LANE_COUNT = LANE_COUNT // SPAN_COUNT  # A vector of the spans' results repeats each in this many lanes.


@define_intrinsic(VECTOR(VECTOR, VECTOR, VECTOR))
def _encode_words(builder: Any, low: Vector, high: Vector, factor: Vector) -> Vector:
    """Round the values times factor, and return them as the two halves of each lane."""
    low, high = (
        builder.bitcast(multiply_add(builder, value, factor, FLOATS(ROUNDING_OFFSET)), INTEGERS)
        for value in (low, high)
    )
    words = builder.or_(builder.and_(low, INTEGERS(0xFFFF)), builder.shl(high, INTEGERS(16)))
    return builder.bitcast(words, FLOATS)


@define_intrinsic(VECTOR(VECTOR, VECTOR, int64, VECTOR))
def _add_pair_products(builder: Any, previous: Vector, words: Vector, index: Any, totals: Vector) -> Vector:
    """Add the product of each pair that ends in words to its int32 total. index is that of the first word."""
    first_words = emit_first_words(builder, previous, words, emit_second_word_mask(builder, index))
    return add_short_products(builder, words, first_words, totals)


def _define_reductions(lane_type: Any, combine: Intrinsic) -> tuple[Intrinsic, Intrinsic]:
    """Return intrinsics that combine the lanes of each of four spans' vectors, and all spans' results."""

    def emit_swaps(builder: Any, value: Vector, distances: tuple[int, int]) -> Vector:
        value = builder.bitcast(value, lane_type)
        for distance in distances:
            swapped = emit_shuffle(builder, value, value, (lane ^ distance for lane in _LANES))
            value = combine(builder, value, swapped)
        return builder.bitcast(value, FLOATS)

    def emit_merge(builder: Any, first: Vector, second: Vector, distance: int) -> Vector:
        lanes = [lane for lane in range(2 * LANE_COUNT) if not lane & distance]
        parts = (
            emit_shuffle(builder, first, second, (lane + part for lane in lanes)) for part in (0, distance)
        )
        return combine(builder, *parts)

    @define_intrinsic(VECTOR(VECTOR, VECTOR, VECTOR, VECTOR))
    def reduce_each(builder: Any, *spans: Vector) -> Vector:
        values = [builder.bitcast(span, lane_type) for span in spans]
        halves = emit_merge(builder, values[0], values[1], 8), emit_merge(builder, values[2], values[3], 8)
        return emit_swaps(builder, emit_merge(builder, *halves, 4), (2, 1))

    @define_intrinsic(VECTOR(VECTOR))
    def reduce_all(builder: Any, results: Vector) -> Vector:
        return emit_swaps(builder, results, (8, 4))

    return reduce_each, reduce_all


_sum_each_span, _sum_spans = _define_reductions(FLOATS, ir.IRBuilder.fadd)
_maximize_each_span, _maximize_spans = _define_reductions(FLOATS, select_maximum)
_total_each_span, _total_spans = _define_reductions(INTEGERS, ir.IRBuilder.add)


@define_intrinsic(VECTOR(VECTOR, VECTOR))
def _build_headers(builder: Any, scales: Vector, totals: Vector) -> Vector:
    """Return each span's scale and negated total, in the first 2 * SPAN_COUNT lanes."""
    totals = builder.bitcast(builder.neg(builder.bitcast(totals, INTEGERS)), FLOATS)
    lanes = (lane // 2 % SPAN_COUNT * _SPAN_LANE_COUNT + lane % 2 * LANE_COUNT for lane in _LANES)
    return emit_shuffle(builder, scales, totals, lanes)


class _Operands(NamedTuple):
    source: Matrix
    subtrahend: Matrix
    factors: Matrix
    target: Matrix


@compile_inline
def _stage_span(block: _Operands, row: int, span: int, staging: int) -> tuple[Vector, Vector]:
    """Stage a span of a depth block. Return partial sums of its squares, and its largest magnitudes."""
    source, subtrahend, factors, target = block
    squares = magnitudes = broadcast_scalar(0.0)
    for column in range(span * SPAN_DEPTH, min((span + 1) * SPAN_DEPTH, source.column_count), GROUP_SIZE):
        group = load_group(source, row, column)
        if subtrahend.address:
            group = subtract_groups(group, load_group(subtrahend, row, column))
        group = multiply_groups(group, load_group(factors, 0, column))
        for offset in (0, VECTOR_BYTES):
            memory.prefetch_line(target.address + row * target.row_stride + 2 * column + offset)
        store_group(staging + VECTOR_BYTES + column * FLOAT32_BYTES, group)
        first, second, third, fourth = group
        low_squares = multiply_add(first, first, second * second)
        squares += multiply_add(third, third, multiply_add(fourth, fourth, low_squares))
        low_magnitudes = select_larger_magnitude(first, second)
        high_magnitudes = select_larger_magnitude(third, fourth)
        magnitudes = select_maximum(magnitudes, select_maximum(low_magnitudes, high_magnitudes))
    return squares, magnitudes


@compile_inline
def _stage_block(block: _Operands, is_left: bool, row: int, staging: int) -> None:
    """Stage the values of one depth block, and its spans' scales."""
    first, second = _stage_span(block, row, 0, staging), _stage_span(block, row, 1, staging)
    third, fourth = _stage_span(block, row, 2, staging), _stage_span(block, row, 3, staging)
    norms = compute_square_root(_sum_each_span(first[0], second[0], third[0], fourth[0])) + _MIN_NORM
    magnitudes = _maximize_each_span(first[1], second[1], third[1], fourth[1])
    # A value that is not finite makes a scale so, and with it every output.
    scales = select_maximum(norms * (1 / _MAX_NORM), magnitudes * (1 / MAX_INT16_CODE))
    if block.target.element_type == ElementType.INT15:
        scales = select_maximum(_sum_spans(norms) * (1 / _MAX_NORM), _maximize_spans(scales))
    elif not is_left:
        scales = select_maximum(_sum_spans(scales) * (1 / SPAN_COUNT), _maximize_spans(scales))
    memory.store_full_vector(staging, scales)


@compile_inline
def _encode_span(staging: int, span: int, value_count: int, address: int, is_one_sum: bool) -> Vector:
    """Store a span's codes in the depth block at address, and return partial sums of its pairs' products."""
    factor = broadcast_scalar(
        np.float32(1) / memory.load_scalar(staging + span * _SPAN_LANE_COUNT * FLOAT32_BYTES)
    )
    totals = previous = broadcast_scalar(0.0)
    if HAS_SEPARATE_ADDERS and 0 < span * SPAN_DEPTH < value_count:
        previous = memory.load_full_vector(address + 2 * span * SPAN_DEPTH - VECTOR_BYTES)
    for column in range(span * SPAN_DEPTH, min((span + 1) * SPAN_DEPTH, value_count), GROUP_SIZE):
        group = load_strided(staging + VECTOR_BYTES + column * FLOAT32_BYTES, VECTOR_BYTES)
        low, high = _encode_words(group[0], group[1], factor), _encode_words(group[2], group[3], factor)
        memory.store_full_vector(address + 2 * column, low)
        memory.store_full_vector(address + 2 * column + VECTOR_BYTES, high)
        if HAS_SEPARATE_ADDERS:
            index = (column if is_one_sum else column % SPAN_DEPTH) // 2
            totals = _add_pair_products(previous, low, index, totals)
            totals, previous = _add_pair_products(low, high, index + LANE_COUNT, totals), high
    return totals


@compile_inline
def _encode_block(staging: int, target: Matrix, row: int, headers_address: int) -> None:
    count, address = target.column_count, get_address(target, row, 0)
    is_one_sum = target.element_type == ElementType.INT15
    totals = _total_each_span(
        _encode_span(staging, 0, count, address, is_one_sum),
        _encode_span(staging, 1, count, address, is_one_sum),
        _encode_span(staging, 2, count, address, is_one_sum),
        _encode_span(staging, 3, count, address, is_one_sum),
    )
    if is_one_sum:
        totals = _total_spans(totals)
    headers = _build_headers(memory.load_full_vector(staging), totals)
    memory.store_float32(headers_address, 2 * SPAN_COUNT, headers)


@compile_inline
def _select_columns(matrix: Matrix, start: int, count: int) -> Matrix:
    """Like `slice_columns`, but count is exact, and an absent matrix stays absent."""
    address = get_address(matrix, 0, start) if matrix.address else 0
    return Matrix(address, matrix.row_stride, matrix.row_count, count, matrix.element_type)


@compile_inline
def _quantize_strip(
    operands: _Operands, is_left: bool, first_row: int, start: int, count: int, workspace: int
) -> None:
    """Round count columns from start. Staging all rows first hides the latency of computing their scales."""
    source, subtrahend, factors, target = operands
    block = _Operands(
        _select_columns(source, start, count),
        _select_columns(subtrahend, start, count),
        _select_columns(factors, start, count),
        _select_columns(target, start, count),
    )
    rows = range(first_row, min(first_row + _STRIP_HEIGHT, source.row_count))
    for row in rows:
        memory.prefetch_line(get_scale_address(target, row, start))
        _stage_block(block, is_left, row, workspace + (row - first_row) * _STAGING_STRIDE)
    for row in rows:
        staging = workspace + (row - first_row) * _STAGING_STRIDE
        _encode_block(staging, block.target, row, get_scale_address(target, row, start))


@compile_kernel
def quantize_rows(
    source: Matrix, subtrahend: Matrix, factors: Matrix, target: Matrix, is_left: bool, workspace: int
) -> None:
    """Set the rows of target to (source - subtrahend) * factors, using ROW_WORKSPACE_BYTES.

    subtrahend is optional, and factors has one row.
    """
    operands = _Operands(source, subtrahend, factors, target)
    for row in range(0, source.row_count, _STRIP_HEIGHT):
        for start in range(0, source.column_count, DEPTH_BLOCK_SIZE):
            count = min(DEPTH_BLOCK_SIZE, source.column_count - start)
            if HAS_AVX512 and count == DEPTH_BLOCK_SIZE:  # The constant removes each load's branch.
                _quantize_strip(operands, is_left, row, start, DEPTH_BLOCK_SIZE, workspace)
            else:
                _quantize_strip(operands, is_left, row, start, count, workspace)
