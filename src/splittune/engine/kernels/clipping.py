"""Clips the gradients that flow through the backward pass, for each segment of a step (journal/0119).

A segment is a run of one step's notes; see `engine.batches`. With
length = max(row_count, SEGMENT_LENGTH), the square of its gradient's size is

    sum of the rows' squared norms / length + SEGMENT_LENGTH * squared norm of (sum of the rows / length).

The second term covers tokens that repeat one gradient, whose weight gradients add up linearly.
"""

import math

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.matrices import Matrix, load_wide, slice_rows, store_vector
from splittune.engine.kernels.vectors import WIDE_LANE_COUNT, broadcast_wide, multiply_add, reduce_sum

SEGMENT_LENGTH = 64


@compile_inline
def _compute_size(segment: Matrix) -> float:
    length, squares = max(segment.row_count, SEGMENT_LENGTH), broadcast_wide(0.0)
    for column in range(0, segment.column_count, WIDE_LANE_COUNT):
        total, column_squares = broadcast_wide(0.0), broadcast_wide(0.0)
        for row in range(segment.row_count):
            value = load_wide(segment, row, column)
            total += value
            column_squares = multiply_add(value, value, column_squares)
        squares += multiply_add(total * (SEGMENT_LENGTH / length), total, column_squares)
    return math.sqrt(reduce_sum(squares) / length)


@compile_kernel
def clip_gradients(
    gradients: Matrix,
    segment_lengths: npt.NDArray[np.int64],
    max_size: float,
    sizes: npt.NDArray[np.float64],
) -> None:
    """Scale each segment down to max_size if it is larger, and set its tokens' sizes to the original size."""
    start = 0
    while start < gradients.row_count:
        segment = slice_rows(gradients, start, segment_lengths[start])
        size = _compute_size(segment)
        for row in range(segment.row_count):
            sizes[start + row] = size
            if size > max_size:
                for column in range(0, segment.column_count, WIDE_LANE_COUNT):
                    value = load_wide(segment, row, column) * (max_size / size)
                    store_vector(segment, row, column, value)
        start += segment.row_count
