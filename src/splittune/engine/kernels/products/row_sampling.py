"""Selects an unbiased sample of a segment's rows for a layer's backward products (journal/0420).

A token that the model predicts well has a small gradient. A row whose gradient's norm is below the segment's
threshold is kept with the probability norm / threshold, and its gradient is divided by that probability. That
adds at most threshold ** 2 / 4 of variance to a row. The sample depends on the segment alone.

A selection has one row for each token: the number of kept rows of the microbatch up to and including that
token, and the token's factor, which is 0 if it is not kept. A sampled matrix has only the kept rows.
"""

import math

import numpy as np

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    load_wide,
    load_wide_converted,
    prefetch_wide,
    prefetch_wide_converted,
    store_vector,
)
from splittune.engine.kernels.codegen.vectors import WIDE_LANE_COUNT, broadcast_wide, multiply_add, reduce_sum
from splittune.engine.kernels.products.layouts import get_row_stride

SELECTION_WIDTH = 2
# A microbatch that starts within a server's first tokens of a round is not sampled. Only those give
# gradients to the norms of the upload. 512 is 2% faster, but its accuracy is unmeasured (journal/0420).
EXACT_TOKEN_COUNT = 2048
_SELECTION_STRIDE = get_row_stride(SELECTION_WIDTH, ElementType.FLOAT32)


@compile_inline
def count_kept_rows(selection_address: int, row_count: int) -> int:
    """Return the number of kept rows among the first row_count rows of a microbatch."""
    return (
        int(memory.load_scalar(selection_address + (row_count - 1) * _SELECTION_STRIDE)) if row_count else 0
    )


@compile_inline
def _get_factor_address(selection: Matrix, row: int) -> int:
    return selection.address + row * _SELECTION_STRIDE + FLOAT32_BYTES


@compile_inline
def compute_phase(value: float) -> float:
    """Return a hash of value from 0 to 1, as the offset of a systematic sample."""
    return float(np.float32(value).view(np.int32) * 0x9E3779B1 % 2**32 / 2**32)


@compile_kernel
def select_rows(gradients: Matrix, selection: Matrix, first_row: int, relative_threshold: float) -> None:
    """Set the selection of the segment that starts at first_row, after those of the earlier segments.

    The threshold is relative_threshold times the mean norm, so 0 keeps all rows. The first row is always
    kept: a start token's inputs can be hundreds of times as large as the others. NaN keeps all rows.
    """
    norm_sum = 0.0
    for row in range(gradients.row_count):
        squares = broadcast_wide(0.0)
        for column in range(0, gradients.column_count, WIDE_LANE_COUNT):
            value = load_wide(gradients, row, column)
            squares = multiply_add(value, value, squares)
        norm = math.sqrt(reduce_sum(squares))
        memory.store_scalar(_get_factor_address(selection, row), norm)
        norm_sum += norm
    threshold, position = relative_threshold * norm_sum / gradients.row_count, compute_phase(norm_sum)
    kept_count = count_kept_rows(selection.address - first_row * _SELECTION_STRIDE, first_row)
    for row in range(gradients.row_count):
        norm, factor = memory.load_scalar(_get_factor_address(selection, row)), 1.0
        if row > 0 and norm < threshold:
            position += norm / threshold
            factor = threshold / norm if position >= 1 else 0.0
            position -= position >= 1
        kept_count += factor != 0
        memory.store_scalar(selection.address + row * _SELECTION_STRIDE, kept_count)
        memory.store_scalar(_get_factor_address(selection, row), factor)


@compile_inline
def _find_kept_row(selection: Matrix, start: int) -> int:
    """Return the first kept row from start on, or the number of rows."""
    while start < selection.row_count and memory.load_scalar(_get_factor_address(selection, start)) == 0:
        start += 1
    return start


@compile_kernel
def gather_rows(source: Matrix, selection: Matrix, sampled: Matrix, is_scaled: bool) -> None:
    """Set sampled to the kept rows of source, in float32 or bfloat16. If is_scaled, apply their factors."""
    next_row = _find_kept_row(selection, 0)
    for index in range(sampled.row_count):
        row, next_row = next_row, _find_kept_row(selection, next_row + 1)
        factor = memory.load_scalar(_get_factor_address(selection, row)) if is_scaled else 1.0
        for column in range(0, source.column_count, WIDE_LANE_COUNT):
            if source.element_type == ElementType.BFLOAT16:
                prefetch_wide_converted(source, next_row, column)
            else:
                prefetch_wide(source, next_row, column)
            store_vector(sampled, index, column, load_wide_converted(source, row, column) * factor)


@compile_kernel
def scatter_rows(sampled: Matrix, selection: Matrix, target: Matrix, is_added: bool) -> None:
    """Add sampled to the kept rows of target. Unless is_added, the earlier values of all rows count as 0."""
    index = 0
    for row in range(target.row_count):
        is_kept = memory.load_scalar(_get_factor_address(selection, row)) != 0
        for column in range(0, target.column_count if is_kept or not is_added else 0, WIDE_LANE_COUNT):
            total = load_wide(target, row, column) if is_added else broadcast_wide(0.0)
            store_vector(target, row, column, total + load_wide(sampled, index, column) if is_kept else total)
        index += is_kept
