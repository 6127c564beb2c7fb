"""Clips the gradients that flow through the backward pass, for each segment of a step (journal/0119).

A segment is a run of one step's notes; see `engine.batches`. The square of its gradient's size is

    max(sum of the rows' squared norms, coherence * squared norm of the rows' sum) / length,

with length = max(token_count, _MIN_LENGTH) and coherence = min(SEGMENT_LENGTH / token_count, 1). The second
term covers tokens that repeat one gradient, whose weight gradients add up linearly. A start token that notes
share is one token.
"""

import math

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    compute_squared_norm,
    get_address,
    load_wide,
    prefetch_wide,
    slice_rows,
    store_vector,
)
from splittune.engine.kernels.codegen.vectors import WIDE_LANE_COUNT, broadcast_wide, multiply_add, reduce_sum

SEGMENT_LENGTH = 64
_MIN_LENGTH = 16  # The length of the calibration's notes. A note's first tokens have the largest gradients.


@compile_kernel
def compute_row_norms(source: Matrix, norms: Matrix) -> None:
    for row in range(source.row_count):
        norm = math.sqrt(compute_squared_norm(slice_rows(source, row, 1)))
        memory.store_float32(get_address(norms, row, 0), 1, norm)


@compile_inline
def _compute_size(segment: Matrix, row_weights: Matrix) -> float:
    squares, squared_sums = broadcast_wide(0.0), broadcast_wide(0.0)
    for column in range(0, segment.column_count, WIDE_LANE_COUNT):
        total, column_squares = broadcast_wide(0.0), broadcast_wide(0.0)
        for row in range(segment.row_count):
            value = load_wide(segment, row, column)
            prefetch_wide(segment, row, column + WIDE_LANE_COUNT)
            if row_weights.address:
                value = value * memory.load_scalar(get_address(row_weights, row, 0))
            total += value
            column_squares = multiply_add(value, value, column_squares)
        squares, squared_sums = squares + column_squares, multiply_add(total, total, squared_sums)
    coherence = min(SEGMENT_LENGTH / segment.row_count, 1.0)
    squared_size = max(reduce_sum(squares), coherence * reduce_sum(squared_sums))
    return math.sqrt(squared_size / max(segment.row_count, _MIN_LENGTH))


@compile_kernel
def clip_gradients(gradients: Matrix, row_weights: Matrix, max_size: float) -> float:
    """Scale one segment's gradients in place, so that their size is at most max_size.

    The size counts each row times its optional row weight. Returns the original size.
    """
    size = _compute_size(gradients, row_weights)
    if size > max_size:
        factor = max_size / size
        for row in range(gradients.row_count):
            for column in range(0, gradients.column_count, WIDE_LANE_COUNT):
                store_vector(gradients, row, column, load_wide(gradients, row, column) * factor)
    return size
