# mypy: disable-error-code="import-untyped, no-untyped-call"
"""The head's backward products, on an unbiased sample of each token's logit gradients (journal/0352).

A row's threshold is the sum of its positive gradients, divided by SAMPLE_COUNT. Its negative gradients, which
belong to labels, and those above the threshold stay exact. The others are sampled systematically, in
proportion to their sizes, which preserves their sum. That adds at most 1 / SAMPLE_COUNT of a one-label row's
squared norm as variance. The sample depends on the row alone.

A SPARSE row holds CAPACITY float32 values, and then their ascending columns as float32, ended by infinity.
"""

import math
from typing import Any

import numpy as np
import numpy.typing as npt
from llvmlite import ir
from numba.core import cgutils
from numba.core.types import int64

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel, define_intrinsic
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    clear_matrix,
    load_wide,
    load_wide_converted,
    prefetch_wide,
    prefetch_wide_converted,
    store_vector,
)
from splittune.engine.kernels.codegen.vectors import (
    VECTOR,
    VECTOR_BYTES,
    WIDE_LANE_COUNT,
    Vector,
    broadcast_wide,
    define_vector_intrinsic,
    emit_shuffle,
    multiply_add,
    reduce_sum,
    round_to_integer,
    select_less,
    select_maximum,
)
from splittune.engine.kernels.layers.clipping import SEGMENT_LENGTH
from splittune.engine.kernels.products.layouts import get_row_stride
from splittune.engine.kernels.products.row_sampling import compute_phase

SAMPLE_COUNT = 96
CAPACITY = SAMPLE_COUNT + SEGMENT_LENGTH  # A shared start token has a label for each note of its segment.
DENSE_TYPE = ElementType.BFLOAT16  # Of the other operand of both products.
_COLUMNS_OFFSET = CAPACITY * FLOAT32_BYTES
_ROW_STRIDE = get_row_stride(CAPACITY, ElementType.SPARSE)
_MIN_SUM = 2.0**-100  # Its reciprocal is finite.
_PREFETCH_ROW_COUNT = 4


@define_vector_intrinsic(int64(VECTOR))
def _find_nonzero_lanes(builder: Any, value: Vector) -> Any:
    """Return a mask with one bit for each lane. NaN is nonzero."""
    is_nonzero = builder.fcmp_unordered("!=", value, value.type(None))
    return builder.zext(builder.bitcast(is_nonzero, ir.IntType(value.type.count)), ir.IntType(64))


@define_intrinsic(int64(int64))
def _count_trailing_zeros(builder: Any, mask: Any) -> Any:
    return builder.cttz(mask, cgutils.true_bit)


@define_vector_intrinsic(VECTOR(VECTOR))
def _sum_earlier_lanes(builder: Any, value: Vector) -> Vector:
    count = value.type.count

    def shift_lanes(value: Vector, distance: int) -> Vector:
        return emit_shuffle(builder, value.type(None), value, range(count - distance, 2 * count - distance))

    for exponent in range(count.bit_length() - 1):
        value = builder.fadd(value, shift_lanes(value, 1 << exponent))
    return shift_lanes(value, 1)


@compile_inline
def _select_small(value: Vector, threshold: float) -> Vector:
    return select_less(value, threshold, select_maximum(value, 0.0), 0.0)


@compile_kernel
def sample_rows(gradients: Matrix, sparse: Matrix, workspace: int) -> None:
    """Set each row of sparse to a sample of that row of gradients. workspace holds one wide vector."""
    for row in range(gradients.row_count):
        totals = small_totals = broadcast_wide(0.0)
        for column in range(0, gradients.column_count, WIDE_LANE_COUNT):
            totals += select_maximum(load_wide(gradients, row, column), 0.0)
        threshold = (reduce_sum(totals) + _MIN_SUM) / SAMPLE_COUNT
        for column in range(0, gradients.column_count, WIDE_LANE_COUNT):
            small_totals += _select_small(load_wide(gradients, row, column), threshold)
        small_sum = reduce_sum(small_totals) + _MIN_SUM
        interval = small_sum / np.ceil(small_sum / threshold)
        # The small values lie end to end, lane after lane. A hash of their sum is the first sample's offset.
        positions = multiply_add(_sum_earlier_lanes(small_totals), 1 / interval, compute_phase(small_sum))
        entry = sparse.address + row * sparse.row_stride
        last_entry, counts = entry + _COLUMNS_OFFSET - FLOAT32_BYTES, round_to_integer(positions)
        for column in range(0, gradients.column_count, WIDE_LANE_COUNT):
            value = load_wide(gradients, row, column)
            small = _select_small(value, threshold)
            positions = multiply_add(small, 1 / interval, positions)
            previous_counts, counts = counts, round_to_integer(positions)
            value = multiply_add(counts - previous_counts, interval, value - small)
            memory.store_float32(workspace, WIDE_LANE_COUNT, value)
            mask = _find_nonzero_lanes(value)
            while mask and entry < last_entry:  # Only a non-finite row reaches the last entry.
                lane = _count_trailing_zeros(mask)
                memory.store_scalar(entry, memory.load_scalar(workspace + lane * FLOAT32_BYTES))
                memory.store_scalar(entry + _COLUMNS_OFFSET, column + lane)
                entry, mask = entry + FLOAT32_BYTES, mask & mask - 1
        memory.store_scalar(entry + _COLUMNS_OFFSET, math.inf)


@compile_inline
def _get_column(entry: int) -> int:
    return int(memory.load_scalar(entry + _COLUMNS_OFFSET))


@compile_inline
def _find_entry(entry: int, min_column: float) -> int:
    """Return the address of the first value, from entry on, whose column is at least min_column."""
    while memory.load_scalar(entry + _COLUMNS_OFFSET) < min_column:
        entry += FLOAT32_BYTES
    return entry


@compile_kernel
def multiply_sparse(sparse: Matrix, weights: Matrix, outputs: Matrix) -> None:
    """Set outputs = sparse @ weights, for weights in DENSE_TYPE that are not packed."""
    weights = Matrix(weights.address, weights.row_stride, 0, outputs.column_count, DENSE_TYPE)
    clear_matrix(outputs)
    for row in range(sparse.row_count):
        start = sparse.address + row * sparse.row_stride
        stop = _find_entry(start, math.inf)
        last = stop - FLOAT32_BYTES
        for entry in range(start, stop, FLOAT32_BYTES):
            factor, index = memory.load_scalar(entry), _get_column(entry)
            later_index = _get_column(min(entry + _PREFETCH_ROW_COUNT * FLOAT32_BYTES, last))
            for column in range(0, outputs.column_count, WIDE_LANE_COUNT):
                prefetch_wide_converted(weights, later_index, column)
                value, total = load_wide_converted(weights, index, column), load_wide(outputs, row, column)
                store_vector(outputs, row, column, multiply_add(value, factor, total))


@compile_kernel
def accumulate_gradient(
    operands: npt.NDArray[np.int64], first_row: int, input_stride: int, total: Matrix, is_initialized: bool
) -> None:
    """Add the rows from first_row on of each microbatch's sparse.T @ inputs to total.

    A row of operands is (address of the sparse rows, address of the inputs in DENSE_TYPE, token count).
    Unless is_initialized, the earlier content of total is ignored.
    """
    if not is_initialized:
        clear_matrix(total)
    for index in range(len(operands)):
        inputs = Matrix(operands[index, 1], input_stride, operands[index, 2], total.column_count, DENSE_TYPE)
        for token in range(inputs.row_count):
            address = operands[index, 0] + token * _ROW_STRIDE
            for offset in range(0, SAMPLE_COUNT * FLOAT32_BYTES, VECTOR_BYTES):
                memory.prefetch_line(address + _PREFETCH_ROW_COUNT * _ROW_STRIDE + offset)
                memory.prefetch_line(address + _PREFETCH_ROW_COUNT * _ROW_STRIDE + _COLUMNS_OFFSET + offset)
            for column in range(0, total.column_count, WIDE_LANE_COUNT):
                prefetch_wide_converted(inputs, token + _PREFETCH_ROW_COUNT, column)
            start = _find_entry(address, first_row)
            stop = _find_entry(start, first_row + total.row_count)
            for entry in range(start, stop, FLOAT32_BYTES):
                factor, row = memory.load_scalar(entry), _get_column(entry) - first_row
                next_row = _get_column(min(entry + FLOAT32_BYTES, stop - FLOAT32_BYTES)) - first_row
                for column in range(0, total.column_count, WIDE_LANE_COUNT):
                    prefetch_wide(total, next_row, column)
                    value, earlier = load_wide_converted(inputs, token, column), load_wide(total, row, column)
                    store_vector(total, row, column, multiply_add(value, factor, earlier))
