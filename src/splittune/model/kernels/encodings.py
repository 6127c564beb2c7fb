"""Conversions between float32 matrices and their float32, bfloat16 or int8 encodings.

The values of an int8 matrix directly follow one float32 scale for each of its rows.
"""

import numpy as np
import numpy.typing as npt

from splittune.model.kernels import memory
from splittune.model.kernels.compilation import compile_inline, compile_kernel
from splittune.model.kernels.matrices import (
    FLOAT32_BYTES,
    INT8_BYTES,
    Matrix,
    add_rows,
    clear_matrix,
    copy_matrix,
    get_address,
    load_vector,
    read_matrix,
    store_vector,
)
from splittune.model.kernels.vectors import (
    LANE_COUNT,
    broadcast_scalar,
    multiply_add,
    reduce_maximum,
    select_maximum,
)

_MIN_SCALE = 2.0**-100  # Keeps products normal, so that flush-to-zero modes do not change them.
_PREFETCH_ROW_COUNT = 4


@compile_inline
def _get_scale_address(encoded: Matrix, row: int) -> int:
    return encoded.address - (encoded.row_count - row) * FLOAT32_BYTES


@compile_kernel
def encode_rows(source: Matrix, encoded: Matrix) -> None:
    if encoded.item_size != INT8_BYTES:
        copy_matrix(source, encoded)
        return
    for row in range(source.row_count):
        maxima = broadcast_scalar(0.0)
        for column in range(0, source.column_count, LANE_COUNT):
            value = load_vector(source, row, column)
            maxima = select_maximum(maxima, select_maximum(value, 0.0 - value))
        # A scale that is rounded to bfloat16 makes scale * value exact in float32.
        scale = memory.interleave_bfloat16(0.0, select_maximum(reduce_maximum(maxima) / 126.5, _MIN_SCALE))
        memory.store_float32(_get_scale_address(encoded, row), 1, scale)
        for column in range(0, source.column_count, LANE_COUNT):
            value = load_vector(source, row, column) * (1.0 / scale)
            memory.store_int8(get_address(encoded, row, column), encoded.column_count - column, value)


@compile_kernel
def add_encoded(encoded: Matrix, total: Matrix) -> None:
    """Add encoded, unless it is absent, to total.

    Decoding is exact, so each value gets one rounding with or without fused multiply-add: the result has
    the same bits on every CPU.
    """
    if encoded.item_size != INT8_BYTES:
        add_rows(encoded, total)
        return
    for row in range(total.row_count):
        scale = memory.load_scalar(_get_scale_address(encoded, row))
        for column in range(0, total.column_count, LANE_COUNT):
            memory.prefetch_line(get_address(total, row + _PREFETCH_ROW_COUNT, column))
            value = memory.load_int8(get_address(encoded, row, column), encoded.column_count - column)
            store_vector(total, row, column, multiply_add(value, scale, load_vector(total, row, column)))


@compile_kernel
def sum_encoded(terms: npt.NDArray[np.int64], start: int, stop: int, total: Matrix) -> None:
    """Set total to the sum, in order, of the matrices whose fields are terms[start:stop]."""
    clear_matrix(total)
    for index in range(start, min(stop, len(terms))):
        add_encoded(read_matrix(terms, index, 0), total)
