# mypy: disable-error-code="import-untyped, no-untyped-call"
"""Rounds the operands of int8 products, and defines their layouts (journal/0130).

A word holds four codes within +-MAX_CODE. The left operand of a product adds MAX_CODE to each, because the
instructions multiply unsigned by signed bytes.

An int8 row holds its words, padded to whole groups of 64 values, and then one float32 scale for each
DEPTH_BLOCK_SIZE values. Each group is rotated by a Hadamard matrix, which spreads an outlier over the group.
Weights get the same rotation, so it cancels in a product.

An int8 panel has 64 columns: three header rows, and then rows of words along the summed dimension.
"""

from typing import Any

from llvmlite import ir
from numba.core import cgutils
from numba.core.types import UniTuple, boolean

from splittune.engine.kernels import memory
from splittune.engine.kernels.compilation import compile_inline, compile_kernel, define_intrinsic
from splittune.engine.kernels.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.layouts import (
    DEPTH_BLOCK_SIZE,
    OFFSETS_OFFSET,
    PANEL_STRIDE,
    PANEL_WIDTH,
    TERMS_OFFSET,
    WORD_BYTES,
    WORDS_OFFSET,
    get_packed_size,
    get_scale_address,
)
from splittune.engine.kernels.matrices import (
    ABSENT_MATRIX,
    Matrix,
    load_vector,
    round_up,
    store_vector,
    transpose_matrix,
)
from splittune.engine.kernels.microkernel import MAX_CODE, add_byte_products
from splittune.engine.kernels.vectors import (
    FLOATS,
    INTEGERS,
    LANE_COUNT,
    VECTOR,
    VECTOR_BYTES,
    Vector,
    broadcast_scalar,
    emit_reduction,
    emit_shuffle,
    multiply_add,
    reduce_sum,
    select_less,
    select_maximum,
)

_GROUP_SIZE = 4 * LANE_COUNT
_GROUP = UniTuple(VECTOR, 4)
_BYTES = ir.VectorType(ir.IntType(8), VECTOR_BYTES)
_ROUNDING_OFFSET_BITS = 0x4B400000
_ROUNDING_OFFSET = 1.5 * 2**23  # A float32 sum with it has the rounded value in its low bits.
_MIN_MAGNITUDE = 2.0**-100  # Its reciprocal is finite.
# These signs have a flat spectrum, so the rotation does not concentrate a constant in one value.
_SIGNS = [(-1.0) ** (index & index >> 3 & 7).bit_count() for index in range(_GROUP_SIZE)]
_PREFETCH_BYTES = PANEL_STRIDE
_STRIP_HEIGHT = 4
_STAGING_STRIDE = VECTOR_BYTES + DEPTH_BLOCK_SIZE * FLOAT32_BYTES  # A factor, and then the rotated values.
ROW_WORKSPACE_BYTES = _STRIP_HEIGHT * _STAGING_STRIDE

Group = tuple[Vector, Vector, Vector, Vector]


def _unpack_group(builder: Any, group: Any) -> list[Vector]:
    return [builder.extract_value(group, index) for index in range(4)]


@define_intrinsic(_GROUP(_GROUP))
def _rotate_group(builder: Any, group: Any) -> Any:
    """Multiply 64 values by a fixed orthogonal matrix times 8."""
    values = [
        builder.fmul(value, FLOATS(_SIGNS[index * LANE_COUNT :][:LANE_COUNT]))
        for index, value in enumerate(_unpack_group(builder, group))
    ]
    for _ in range(2):
        values = [combine(*values[i : i + 2]) for combine in (builder.fadd, builder.fsub) for i in (0, 2)]
    for distance in (1, 2, 4, 8):
        for index, value in enumerate(values):
            swapped = emit_shuffle(builder, value, value, (lane ^ distance for lane in range(LANE_COUNT)))
            signs = FLOATS([-1.0 if lane & distance else 1.0 for lane in range(LANE_COUNT)])
            values[index] = multiply_add(builder, value, signs, swapped)
    return cgutils.pack_array(builder, values)


def _emit_bitwise_maximum(builder: Any, left: Vector, right: Vector) -> Vector:
    """Emit the maximum of non-negative values, in which NaN is the largest."""
    left, right = builder.bitcast(left, INTEGERS), builder.bitcast(right, INTEGERS)
    return builder.bitcast(builder.select(builder.icmp_signed("<", left, right), right, left), FLOATS)


@define_intrinsic(VECTOR(VECTOR, _GROUP))
def _raise_magnitudes(builder: Any, magnitudes: Vector, group: Any) -> Vector:
    first, second, third, fourth = (
        builder.bitcast(builder.and_(builder.bitcast(value, INTEGERS), INTEGERS(0x7FFFFFFF)), FLOATS)
        for value in _unpack_group(builder, group)
    )
    halves = _emit_bitwise_maximum(builder, first, second), _emit_bitwise_maximum(builder, third, fourth)
    return _emit_bitwise_maximum(builder, magnitudes, _emit_bitwise_maximum(builder, *halves))


@define_intrinsic(VECTOR(VECTOR))
def _spread_magnitude(builder: Any, magnitudes: Vector) -> Vector:
    return emit_reduction(builder, magnitudes, _emit_bitwise_maximum)


@define_intrinsic(VECTOR(_GROUP, VECTOR, boolean))
def _encode_words(builder: Any, group: Any, factor: Vector, is_left: Any) -> Vector:
    """Round the values times factor, and return the four codes of each lane as a word."""
    words = INTEGERS(-_ROUNDING_OFFSET_BITS - (_ROUNDING_OFFSET_BITS << 8 & 0xFFFFFFFF))
    for index, value in enumerate(_unpack_group(builder, group)):
        rounded = multiply_add(builder, value, factor, FLOATS(_ROUNDING_OFFSET + MAX_CODE))
        words = builder.add(words, builder.shl(builder.bitcast(rounded, INTEGERS), INTEGERS(8 * index)))
    offset = builder.select(is_left, _BYTES(0), _BYTES(MAX_CODE))
    return builder.bitcast(builder.sub(builder.bitcast(words, _BYTES), offset), FLOATS)


@define_intrinsic(VECTOR(VECTOR, VECTOR))
def _add_codes(builder: Any, totals: Vector, words: Vector) -> Vector:
    """Add the signed codes of each word to the int32 total of its lane."""
    return add_byte_products(builder, builder.bitcast(_BYTES(1), FLOATS), words, totals)


@define_intrinsic(VECTOR(VECTOR))
def _compute_offsets(builder: Any, code_totals: Vector) -> Vector:
    """Return the int32 values that cancel the left operand's offset."""
    return builder.bitcast(builder.mul(builder.bitcast(code_totals, INTEGERS), INTEGERS(-MAX_CODE)), FLOATS)


@compile_inline
def _load_strided(address: int, stride: int) -> Group:
    return (
        memory.load_full_vector(address),
        memory.load_full_vector(address + stride),
        memory.load_full_vector(address + 2 * stride),
        memory.load_full_vector(address + 3 * stride),
    )


@compile_inline
def _load_group(matrix: Matrix, row: int, column: int) -> Group:
    if column + _GROUP_SIZE <= matrix.column_count:
        return _load_strided(matrix.address + row * matrix.row_stride + column * FLOAT32_BYTES, VECTOR_BYTES)
    return (
        load_vector(matrix, row, column),
        load_vector(matrix, row, column + LANE_COUNT),
        load_vector(matrix, row, column + 2 * LANE_COUNT),
        load_vector(matrix, row, column + 3 * LANE_COUNT),
    )


@compile_inline
def _subtract_groups(left: Group, right: Group) -> Group:
    return left[0] - right[0], left[1] - right[1], left[2] - right[2], left[3] - right[3]


@compile_kernel
def quantize_rows(source: Matrix, centers: Matrix, target: Matrix, is_left: bool, workspace: int) -> None:
    """Set the int8 rows of target to source minus the optional centers, using ROW_WORKSPACE_BYTES."""
    # All rows of a strip are rotated before any is rounded, which hides the latency of computing the scales.
    for first_row in range(0, source.row_count, _STRIP_HEIGHT):
        height = min(_STRIP_HEIGHT, source.row_count - first_row)
        for start in range(0, source.column_count, DEPTH_BLOCK_SIZE):
            size = min(DEPTH_BLOCK_SIZE, source.column_count - start)
            for row in range(first_row, first_row + height):
                staging, magnitudes = (
                    workspace + (row - first_row) * _STAGING_STRIDE,
                    broadcast_scalar(_MIN_MAGNITUDE),
                )
                for offset in range(0, size, _GROUP_SIZE):
                    group = _load_group(source, row, start + offset)
                    if centers.address:
                        group = _subtract_groups(group, _load_group(centers, row, start + offset))
                    group = _rotate_group(group)
                    magnitudes = _raise_magnitudes(magnitudes, group)
                    address = staging + VECTOR_BYTES + offset * FLOAT32_BYTES
                    memory.store_full_vector(address, group[0])
                    memory.store_full_vector(address + VECTOR_BYTES, group[1])
                    memory.store_full_vector(address + 2 * VECTOR_BYTES, group[2])
                    memory.store_full_vector(address + 3 * VECTOR_BYTES, group[3])
                    memory.prefetch_line(target.address + row * target.row_stride + start + offset)
                magnitude = _spread_magnitude(magnitudes)
                memory.store_full_vector(staging, MAX_CODE / magnitude)
                memory.store_float32(
                    get_scale_address(target, row, start), 1, magnitude * (1 / (8 * MAX_CODE))
                )
            for row in range(first_row, first_row + height):
                staging = workspace + (row - first_row) * _STAGING_STRIDE
                factor, address = (
                    memory.load_full_vector(staging),
                    target.address + row * target.row_stride + start,
                )
                for offset in range(0, size, _GROUP_SIZE):
                    group = _load_strided(staging + VECTOR_BYTES + offset * FLOAT32_BYTES, VECTOR_BYTES)
                    memory.store_full_vector(address + offset, _encode_words(group, factor, is_left))


_ROW_STRIDE = DEPTH_BLOCK_SIZE + VECTOR_BYTES
WEIGHT_WORKSPACE_BYTES = PANEL_WIDTH * _ROW_STRIDE + WORDS_OFFSET + PANEL_WIDTH * DEPTH_BLOCK_SIZE


@compile_kernel
def pack_weight_panel(columns: Matrix, centers: Matrix, address: int, workspace: int) -> None:
    """Write one panel, given its transpose. Its terms are centers @ weights, or 0 if centers is absent."""
    depth, panel = columns.column_count, workspace + PANEL_WIDTH * _ROW_STRIDE
    word_count = round_up(depth, _GROUP_SIZE) // WORD_BYTES
    rows = Matrix(workspace, _ROW_STRIDE, columns.row_count, depth, ElementType.INT8)
    quantize_rows(columns, ABSENT_MATRIX, rows, False, panel)
    for index in range(PANEL_WIDTH):
        scale, products = 0.0, broadcast_scalar(0.0)
        if index < columns.row_count:
            scale = memory.load_scalar(get_scale_address(rows, index, 0))
            for column in range(0, depth if centers.address else 0, LANE_COUNT):
                products = multiply_add(
                    load_vector(columns, index, column), load_vector(centers, 0, column), products
                )
        memory.store_float32(panel + index * FLOAT32_BYTES, 1, scale)
        memory.store_float32(panel + TERMS_OFFSET + index * FLOAT32_BYTES, 1, reduce_sum(products))
    transpose_matrix(
        Matrix(workspace, _ROW_STRIDE, PANEL_WIDTH, word_count, ElementType.FLOAT32),
        Matrix(panel + WORDS_OFFSET, PANEL_STRIDE, word_count, PANEL_WIDTH, ElementType.FLOAT32),
    )
    for offset in range(0, PANEL_STRIDE, VECTOR_BYTES):
        totals = broadcast_scalar(0.0)
        for index in range(word_count):
            totals = _add_codes(
                totals, memory.load_full_vector(panel + WORDS_OFFSET + index * PANEL_STRIDE + offset)
            )
        memory.store_full_vector(panel + OFFSETS_OFFSET + offset, _compute_offsets(totals))
    for offset in range(0, WORDS_OFFSET + word_count * PANEL_STRIDE, VECTOR_BYTES):
        memory.store_nontemporal(address + offset, memory.load_full_vector(panel + offset))


@compile_inline
def _extend_statistics(
    statistics: tuple[Vector, Vector, Vector], value: Vector
) -> tuple[Vector, Vector, Vector]:
    total, minimum, maximum = statistics
    return total + value, select_less(value, minimum, value, minimum), select_maximum(maximum, value)


@compile_inline
def _pack_vector_column(
    source: Matrix, offset: int, statistics: tuple[Vector, Vector, Vector], panel: int, is_left: bool
) -> None:
    """Write 16 columns of a panel, given their byte offset in the rows of source."""
    total, minimum, maximum = statistics
    mean, row_count, stride = total * (1 / source.row_count), source.row_count, source.row_stride
    magnitude = select_maximum(select_maximum(maximum - mean, mean - minimum), _MIN_MAGNITUDE)
    factor, means, code_totals = MAX_CODE / magnitude, (mean, mean, mean, mean), broadcast_scalar(0.0)
    for row in range(0, row_count, 4):
        group = _load_strided(source.address + row * stride + offset, stride)
        if row + 4 > row_count:
            second, third = (
                group[1] if row + 1 < row_count else mean,
                group[2] if row + 2 < row_count else mean,
            )
            group = group[0], second, third, mean
        words = _encode_words(_subtract_groups(group, means), factor, is_left)
        code_totals = _add_codes(code_totals, words)
        memory.store_nontemporal(panel + WORDS_OFFSET + row // 4 * PANEL_STRIDE, words)
    memory.store_nontemporal(panel, magnitude * (1 / MAX_CODE))
    memory.store_nontemporal(panel + OFFSETS_OFFSET, _compute_offsets(code_totals))
    memory.store_nontemporal(panel + TERMS_OFFSET, total if is_left else mean)


@compile_kernel
def pack_columns(source: Matrix, address: int, is_left: bool, totals: Matrix) -> None:
    """Write source as the panels of a weight gradient's operand, and add its column sums to optional totals.

    Each column is centered on its mean and has its own scale. Its term is its sum if is_left, and otherwise
    its mean. The memory of source must be padded to whole panels and to a multiple of 4 rows.
    """
    for column in range(0, source.column_count, PANEL_WIDTH):
        offset, zero = column * FLOAT32_BYTES, broadcast_scalar(0.0)
        group = _load_strided(source.address + offset, VECTOR_BYTES)
        first, second = (zero, group[0], group[0]), (zero, group[1], group[1])
        third, fourth = (zero, group[2], group[2]), (zero, group[3], group[3])
        for row in range(source.row_count):
            row_address = source.address + row * source.row_stride + offset
            group = _load_strided(row_address, VECTOR_BYTES)
            for line in range(0, PANEL_STRIDE, VECTOR_BYTES):
                memory.prefetch_line(row_address + _PREFETCH_BYTES + line)
            first, second = _extend_statistics(first, group[0]), _extend_statistics(second, group[1])
            third, fourth = _extend_statistics(third, group[2]), _extend_statistics(fourth, group[3])
        panel = address + get_packed_size(source.row_count, column, ElementType.INT8)
        for index, statistics in enumerate((first, second, third, fourth)):
            _pack_vector_column(
                source, offset + index * VECTOR_BYTES, statistics, panel + index * VECTOR_BYTES, is_left
            )
            if totals.address:
                start = column + index * LANE_COUNT
                store_vector(totals, 0, start, load_vector(totals, 0, start) + statistics[0])
    memory.fence_stores()
