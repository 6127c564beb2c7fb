"""Lossy compression of matrices to a few levels a value, optionally beside a low-rank product.

A few directions hold nearly all of the norm of a gradient or momentum, yet Muon weights the others equally.
Removing those directions first makes a residual of a few bits as accurate as int8 values (journal/0261).

A compressed matrix is, in order:

| Part                          | Type                                            |
|-------------------------------|-------------------------------------------------|
| Row scales, then left factor  | bfloat16 [1 + rank, row_count]                  |
| Column scales, right factor   | bfloat16 [1 + rank, column_count]               |
| Levels, at the view's address | int8 [row_count, row stride]                    |

With n values a byte, a row of levels is padded to groups of 16 n values. A group's byte i is the sum of
`levels[16 * j + i] * level_count ** j` over j < n, minus 128. A level stands for its distance from
`(level_count - 1) / 2`, times its row's and its column's scale.
"""

from typing import NamedTuple

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    copy_matrix,
    get_address,
    load_converted,
    load_vector,
    round_up,
    slice_rows,
    store_converted,
    store_vector,
)
from splittune.engine.kernels.codegen.vectors import (
    LANE_COUNT,
    Vector,
    broadcast_scalar,
    compute_square_root,
    multiply_add,
    reduce_sum,
    round_to_integer,
    select_less,
    select_maximum,
)
from splittune.engine.kernels.updates import low_rank

_BYTE_OFFSET = 128.0
_MIN_SCALE = 2.0**-50  # A smaller scale becomes 0, so that flush-to-zero modes do not change any product.
_PREFETCH_ROW_COUNT = 4


class Format(NamedTuple):
    rank: int
    level_count: int  # 0 if the element type is not a compressed one.
    values_per_byte: int
    level_distance: float  # Minimizes the squared error of standard normal values.


@compile_inline
def get_format(element_type: ElementType) -> Format:
    if element_type == ElementType.LEVELS_4:
        return Format(0, 4, 4, 0.996)
    if element_type == ElementType.LOW_RANK_LEVELS_4:
        return Format(low_rank.RANK, 4, 4, 0.996)
    if element_type == ElementType.LOW_RANK_LEVELS_6:
        return Format(low_rank.RANK, 6, 3, 0.733)
    if element_type == ElementType.LOW_RANK_LEVELS_16:
        return Format(low_rank.RANK, 16, 2, 0.335)
    return Format(0, 0, 0, 0.0)


@compile_inline
def is_compressed(element_type: ElementType) -> bool:
    return get_format(element_type).level_count > 0


@compile_inline
def get_prefix_size(row_count: int, column_count: int, element_type: ElementType) -> int:
    """Return the size in bytes of the scales and factors."""
    return 2 * (1 + get_format(element_type).rank) * (row_count + column_count)


def get_row_size(column_count: int, element_type: ElementType) -> int:
    values_per_byte = get_format(element_type).values_per_byte
    return round_up(column_count, values_per_byte * LANE_COUNT) // values_per_byte


@compile_inline
def _view_prefix(compressed: Matrix) -> tuple[Matrix, Matrix]:
    """Return the row scales above the left factor, and the column scales above the right factor."""
    _, _, row_count, column_count, element_type = compressed
    address = compressed.address - get_prefix_size(row_count, column_count, element_type)
    height = 1 + get_format(element_type).rank
    left = Matrix(address, 2 * row_count, height, row_count, ElementType.BFLOAT16)
    right = Matrix(get_address(left, height, 0), 2 * column_count, height, column_count, ElementType.BFLOAT16)
    return left, right


@compile_inline
def _round_scale(scale: Vector) -> tuple[Vector, Vector]:
    """Return scale as it is stored, and its reciprocal or 0. NaN stays NaN."""
    rounded = memory.interleave_bfloat16(0.0, select_less(scale, _MIN_SCALE, 0.0, scale))
    return rounded, select_less(rounded, _MIN_SCALE, 0.0, 1.0 / rounded)


@compile_kernel
def _encode_levels(source: Matrix, compressed: Matrix, scratch: int) -> None:
    _, level_count, values_per_byte, level_distance = get_format(compressed.element_type)
    row_scales, column_scales = _view_prefix(compressed)
    reciprocals = Matrix(scratch, 0, 1, source.column_count, ElementType.FLOAT32)
    for column in range(0, source.column_count, LANE_COUNT):
        squares = broadcast_scalar(0.0)
        for row in range(source.row_count):
            value = load_vector(source, row, column)
            squares = multiply_add(value, value, squares)
        scale, reciprocal = _round_scale(compute_square_root(squares / source.row_count))
        store_converted(column_scales, 0, column, scale)
        store_vector(reciprocals, 0, column, reciprocal)
    max_level = level_count - 1.0
    for row in range(source.row_count):
        squares = broadcast_scalar(0.0)
        for column in range(0, source.column_count, LANE_COUNT):
            value = load_vector(source, row, column) * load_vector(reciprocals, 0, column)
            squares = multiply_add(value, value, squares)
        scale, reciprocal = _round_scale(
            compute_square_root(reduce_sum(squares) / source.column_count) * level_distance
        )
        memory.store_bfloat16(get_address(row_scales, 0, row), 1, scale)
        for offset in range(0, compressed.row_stride, LANE_COUNT):
            code, start = broadcast_scalar(0.0), offset * values_per_byte
            for column in range(start + (values_per_byte - 1) * LANE_COUNT, start - 1, -LANE_COUNT):
                value = load_vector(source, row, column) * load_vector(reciprocals, 0, column)
                level = select_maximum(multiply_add(value, reciprocal, max_level / 2), 0.0)
                level = round_to_integer(select_less(level, max_level, level, max_level))
                code = multiply_add(code, level_count, level)
            memory.store_int8(get_address(compressed, row, 0) + offset, LANE_COUNT, code - _BYTE_OFFSET)


@compile_inline
def _add_columns(
    compressed: Matrix,
    total: Matrix,
    row: int,
    start: int,
    count: int,
    values_per_byte: int,
    row_scale: float,
) -> None:
    """Add count values of a row, which are in the group that begins at the column start."""
    level_count, column_scales = get_format(compressed.element_type).level_count, _view_prefix(compressed)[1]
    address = get_address(compressed, row, 0) + start // values_per_byte
    code = memory.load_int8(address, LANE_COUNT) + _BYTE_OFFSET
    for offset in range(0, count, LANE_COUNT):
        centered, column, lane_count = code - (level_count - 1) / 2, start + offset, count - offset
        code = round_to_integer(centered * (1 / level_count))
        scales = memory.load_bfloat16(get_address(column_scales, 0, column), lane_count)
        address = total.address + row * total.row_stride + column * FLOAT32_BYTES
        memory.prefetch_line(address + _PREFETCH_ROW_COUNT * total.row_stride)
        value = multiply_add(code, -level_count, centered) * scales
        memory.store_float32(
            address, lane_count, multiply_add(value, row_scale, memory.load_float32(address, lane_count))
        )


@compile_inline
def _add_rows(compressed: Matrix, total: Matrix, values_per_byte: int) -> None:
    group_size, row_scales = values_per_byte * LANE_COUNT, _view_prefix(compressed)[0]
    remainder = total.column_count % group_size
    for row in range(total.row_count):
        row_scale = reduce_sum(memory.load_bfloat16(get_address(row_scales, 0, row), 1))
        for group in range(total.column_count // group_size):
            _add_columns(compressed, total, row, group * group_size, group_size, values_per_byte, row_scale)
        if remainder:
            start = total.column_count - remainder
            _add_columns(compressed, total, row, start, remainder, values_per_byte, row_scale)


@compile_kernel
def add_levels(compressed: Matrix, total: Matrix) -> None:
    """Add compressed, except for its low-rank product, to total. Decoding is exact."""
    values_per_byte = get_format(compressed.element_type).values_per_byte
    if values_per_byte == 4:  # Each constant removes the branches within a group.
        _add_rows(compressed, total, 4)
    elif values_per_byte == 3:
        _add_rows(compressed, total, 3)
    else:
        _add_rows(compressed, total, 2)


@compile_kernel
def _load_factor(prefix: Matrix, factor: Matrix, sign: float) -> None:
    for row in range(factor.row_count):
        for column in range(0, factor.column_count, LANE_COUNT):
            memory.store_full_vector(
                get_address(factor, row, column), load_converted(prefix, 1 + row, column) * sign
            )


@compile_kernel
def add_product(compressed: Matrix, total: Matrix, sign: float, workspace: int) -> None:
    """Add sign times the low-rank product, if there is one. The result depends on the CPU's instructions."""
    if not get_format(compressed.element_type).rank:
        return
    factors, (left, right) = low_rank.view_factors(total, workspace), _view_prefix(compressed)
    _load_factor(left, factors.left, sign)
    _load_factor(right, factors.right, 1.0)
    low_rank.add_product(factors, total)


@compile_kernel
def compress_matrix(source: Matrix, compressed: Matrix, workspace: int) -> None:
    """Overwrite source with its residual. See `low_rank` for its padding and the size of workspace."""
    if get_format(compressed.element_type).rank:
        factors, (left, right) = low_rank.view_factors(source, workspace), _view_prefix(compressed)
        low_rank.factorize_matrix(source, factors)
        copy_matrix(factors.left, slice_rows(left, 1, low_rank.RANK))
        copy_matrix(factors.right, slice_rows(right, 1, low_rank.RANK))
        add_product(compressed, source, -1.0, workspace)
    _encode_levels(source, compressed, workspace)
