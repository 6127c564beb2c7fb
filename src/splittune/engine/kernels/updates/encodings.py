"""Conversions between float32 matrices and their encodings. `compression` has the compressed ones.

The values of an int8 or int4 matrix directly follow one float32 scale for each of its rows. An int4 row is
padded to groups of 32 values within +-7. A group's signed byte i is `values[i] + 16 * values[16 + i]`.
"""

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import (
    compile_inline,
    compile_kernel,
    compile_short_entry_point,
)
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    add_rows,
    clear_matrix,
    copy_matrix,
    get_address,
    load_vector,
    read_matrix,
    store_vector,
)
from splittune.engine.kernels.codegen.vectors import (
    LANE_COUNT,
    Vector,
    broadcast_scalar,
    compute_square_root,
    multiply_add,
    reduce_maximum,
    reduce_sum,
    round_to_integer,
    select_less,
    select_maximum,
)
from splittune.engine.kernels.updates import compression

INT4_GROUP_SIZE = 2 * LANE_COUNT

_INT4_MAX = 7.0
_INT4_RADIX = 16.0
# Clipping at 2.7 times the root mean square about minimizes the squared error of normally distributed values.
_INT4_SCALE_PER_RMS = 2.7 / (_INT4_MAX + 0.5)
_MIN_SCALE = 2.0**-100  # Keeps products normal, so that flush-to-zero modes do not change them.
_PREFETCH_ROW_COUNT = 4


@compile_short_entry_point
def find_max_bits(words: npt.NDArray[np.uint16], words_per_value: int) -> int:
    """Return the float32 bits of the largest magnitude of bfloat16 or float32 values. NaN is largest."""
    maximum = 0
    if words_per_value == 1:
        for index in range(len(words)):
            maximum = max(maximum, words[index] & 0x7FFF)
        return maximum << 16
    for index in range(len(words) // 2):
        maximum = max(maximum, (words[2 * index + 1] & 0x7FFF) << 16 | words[2 * index])
    return maximum


@compile_inline
def _get_scale_address(encoded: Matrix, row: int) -> int:
    return encoded.address - (encoded.row_count - row) * FLOAT32_BYTES


@compile_inline
def _compute_max_magnitude(source: Matrix, row: int) -> float:
    maxima = broadcast_scalar(0.0)
    for column in range(0, source.column_count, LANE_COUNT):
        value = load_vector(source, row, column)
        maxima = select_maximum(maxima, select_maximum(value, 0.0 - value))
    return float(reduce_maximum(maxima))


@compile_inline
def _store_scale(encoded: Matrix, row: int, scale: Vector) -> Vector:
    """Store and return scale rounded to bfloat16, which makes scale * value exact in float32."""
    rounded_scale = memory.interleave_bfloat16(0.0, select_maximum(scale, _MIN_SCALE))
    memory.store_float32(_get_scale_address(encoded, row), 1, rounded_scale)
    return rounded_scale


@compile_inline
def _round_to_int4(value: Vector) -> Vector:
    return round_to_integer(select_maximum(select_less(_INT4_MAX, value, _INT4_MAX, value), -_INT4_MAX))


@compile_kernel
def _encode_int4(source: Matrix, encoded: Matrix) -> None:
    for row in range(source.row_count):
        unclipped_scale = select_maximum(_compute_max_magnitude(source, row) / _INT4_MAX, _MIN_SCALE)
        squares = broadcast_scalar(0.0)
        for column in range(0, source.column_count, LANE_COUNT):
            value = load_vector(source, row, column) * (1.0 / unclipped_scale)
            squares = multiply_add(value, value, squares)
        fraction = compute_square_root(reduce_sum(squares) / source.column_count) * _INT4_SCALE_PER_RMS
        scale = _store_scale(encoded, row, unclipped_scale * select_less(fraction, 1.0, fraction, 1.0))
        for column in range(0, source.column_count, INT4_GROUP_SIZE):
            low = _round_to_int4(load_vector(source, row, column) * (1.0 / scale))
            high = _round_to_int4(load_vector(source, row, column + LANE_COUNT) * (1.0 / scale))
            memory.store_int8(
                get_address(encoded, row, 0) + column // 2, LANE_COUNT, low + high * _INT4_RADIX
            )


@compile_inline
def _add_scaled(total: Matrix, row: int, column: int, value: Vector, scale: float) -> None:
    memory.prefetch_line(get_address(total, row + _PREFETCH_ROW_COUNT, column))
    store_vector(total, row, column, multiply_add(value, scale, load_vector(total, row, column)))


@compile_kernel
def _add_int4(encoded: Matrix, total: Matrix) -> None:
    for row in range(total.row_count):
        scale = memory.load_scalar(_get_scale_address(encoded, row))
        for column in range(0, total.column_count, INT4_GROUP_SIZE):
            pairs = memory.load_int8(get_address(encoded, row, 0) + column // 2, LANE_COUNT)
            high = round_to_integer(pairs / _INT4_RADIX)
            _add_scaled(total, row, column, pairs - high * _INT4_RADIX, scale)
            _add_scaled(total, row, column + LANE_COUNT, high, scale)


@compile_kernel
def encode_rows(source: Matrix, encoded: Matrix, workspace: int) -> None:
    """See `compression.compress_matrix` for the requirements of the compressed types."""
    if compression.is_compressed(encoded.element_type):
        compression.compress_matrix(source, encoded, workspace)
        return
    if encoded.element_type == ElementType.INT4:
        _encode_int4(source, encoded)
        return
    if encoded.element_type != ElementType.INT8:
        copy_matrix(source, encoded)
        return
    for row in range(source.row_count):
        scale = _store_scale(encoded, row, _compute_max_magnitude(source, row) / 126.5)
        for column in range(0, source.column_count, LANE_COUNT):
            value = load_vector(source, row, column) * (1.0 / scale)
            memory.store_int8(get_address(encoded, row, column), encoded.column_count - column, value)


@compile_kernel
def add_encoded(encoded: Matrix, total: Matrix) -> None:
    """Add encoded, unless it is absent, to total. A low-rank product is omitted.

    Decoding is exact, so each value gets one rounding with or without fused multiply-add: the result has
    the same bits on every CPU.
    """
    if compression.is_compressed(encoded.element_type):
        compression.add_levels(encoded, total)
        return
    if encoded.element_type == ElementType.INT4:
        _add_int4(encoded, total)
        return
    if encoded.element_type != ElementType.INT8:
        add_rows(encoded, total)
        return
    for row in range(total.row_count):
        scale = memory.load_scalar(_get_scale_address(encoded, row))
        for column in range(0, total.column_count, LANE_COUNT):
            value = memory.load_int8(get_address(encoded, row, column), encoded.column_count - column)
            _add_scaled(total, row, column, value, scale)


@compile_kernel
def sum_encoded(terms: npt.NDArray[np.int64], start: int, stop: int, total: Matrix, workspace: int) -> None:
    """Set total to the sum, in order, of the matrices whose fields are terms[start:stop]."""
    clear_matrix(total)
    for index in range(start, min(stop, len(terms))):
        term = read_matrix(terms, index, 0)
        add_encoded(term, total)
        compression.add_product(term, total, 1.0, workspace)
