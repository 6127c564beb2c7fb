# mypy: disable-error-code="import-untyped, no-untyped-call"
"""Rounds the operands of int8 products (journal/0130).

A word holds four codes within +-MAX_CODE. Those of INT7 are within +-MAX_INT7_CODE. See `integer_microkernel`
for the offsets and the initial totals. With HAS_INT16_SUMS, a scale also keeps the norm of the
codes that share a sum within MAX_SPAN_NORM, so by the Cauchy-Schwarz inequality no such sum overflows.

In a row, each group of 64 values is rotated by a Hadamard matrix, which spreads an outlier over the group.
Weights get the same rotation, so it cancels in a product.
"""

from typing import Any

from llvmlite import ir
from numba.core import cgutils
from numba.core.types import UniTuple, boolean, int64

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import (
    HAS_AVX512,
    HAS_SEPARATE_ADDERS,
    compile_inline,
    compile_kernel,
    define_intrinsic,
)
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.groups import (
    GROUP_SIZE,
    Group,
    load_group,
    load_strided,
    multiply_groups,
    store_group,
    subtract_groups,
)
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    load_vector,
    prefetch_wide,
    slice_columns,
    store_vector,
)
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
    emit_call,
    emit_reduction,
    emit_shuffle,
    multiply_add,
    reduce_sum,
    round_to_integer,
    select_less,
    select_maximum,
)
from splittune.engine.kernels.products.integer_microkernel import (
    HAS_INT16_SUMS,
    MAX_CODE,
    MAX_INT7_CODE,
    MAX_RIGHT_CODE,
    MAX_SPAN_NORM,
    PAIR_PERIOD,
    add_byte_products,
    compute_initial_total,
    emit_first_words,
    emit_second_word_mask,
    negate_totals,
)
from splittune.engine.kernels.products.layouts import (
    DEPTH_BLOCK_SIZE,
    PANEL_STRIDE,
    PANEL_WIDTH,
    SPAN_DEPTH,
    TERMS_OFFSET,
    TOTALS_OFFSET,
    WORD_BYTES,
    WORDS_OFFSET,
    count_words,
    get_packed_size,
    get_scale_address,
)

_GROUP = UniTuple(VECTOR, 4)
_BYTES = ir.VectorType(ir.IntType(8), VECTOR_BYTES)
_MIN_MAGNITUDE = 2.0**-100  # Its reciprocal is finite.
# The signs within the rotation's first two stages keep it from concentrating a constant in one value.
_SIGNS = [[(-1.0) ** (lane & mask).bit_count() for lane in range(LANE_COUNT)] for mask in (0b0110, 0b1011)]
_STRIP_HEIGHT = 4
_ROTATED_ROW_COUNT = 2 if HAS_AVX512 else 1  # At a time.
_STAGING_STRIDE = VECTOR_BYTES + DEPTH_BLOCK_SIZE * FLOAT32_BYTES  # A factor, and then the rotated values.
ROW_WORKSPACE_BYTES = _STRIP_HEIGHT * _STAGING_STRIDE


def _unpack_group(builder: Any, group: Any) -> list[Vector]:
    return [builder.extract_value(group, index) for index in range(4)]


@define_intrinsic(_GROUP(_GROUP))
def _rotate_group(builder: Any, group: Any) -> Any:
    """Multiply 64 values by a fixed orthogonal matrix times 8."""
    values = _unpack_group(builder, group)
    for signs in _SIGNS:
        factors = FLOATS(signs), FLOATS([-sign for sign in signs])
        values = [
            multiply_add(builder, values[index + 1], factor, values[index])
            for factor in factors
            for index in (0, 2)
        ]
    for distance in (1, 2, 4, 8):
        lanes = [lane ^ distance for lane in range(LANE_COUNT)]
        factor = FLOATS([-1.0 if lane & distance else 1.0 for lane in range(LANE_COUNT)])
        values = [
            multiply_add(builder, value, factor, emit_shuffle(builder, value, value, lanes))
            for value in values
        ]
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


@define_intrinsic(VECTOR(_GROUP, VECTOR, VECTOR))
def _encode_words(builder: Any, group: Any, factor: Vector, offsets: Vector) -> Vector:
    """Round the values times factor, and return the four codes of each lane as a word.

    A lane of offsets is ROUNDING_OFFSET plus the offset of that word's codes.
    """
    words = INTEGERS(0)
    for value in _unpack_group(builder, group):
        rounded = builder.bitcast(multiply_add(builder, value, factor, offsets), INTEGERS)
        words = emit_call(builder, "llvm.fshr.v16i32", INTEGERS, rounded, words, INTEGERS(8))
    return builder.bitcast(words, FLOATS)


@define_intrinsic(VECTOR(int64))
def _get_row_offsets(builder: Any, index: Any) -> Vector:
    """Return the offsets of `_encode_words` for the 16 words from index on, in the operand that has any."""
    offsets = FLOATS(ROUNDING_OFFSET + MAX_CODE)
    if not HAS_SEPARATE_ADDERS:
        return offsets
    return builder.select(emit_second_word_mask(builder, index), FLOATS(ROUNDING_OFFSET), offsets)


_add_products = define_intrinsic(VECTOR(VECTOR, VECTOR, VECTOR))(add_byte_products)


def _add_bytes(builder: Any, left: Vector, right: Vector) -> Vector:
    return builder.bitcast(builder.add(builder.bitcast(left, _BYTES), builder.bitcast(right, _BYTES)), FLOATS)


@define_intrinsic(VECTOR(VECTOR))
def _add_offset(builder: Any, words: Vector) -> Vector:
    return _add_bytes(builder, words, _BYTES(MAX_CODE))


@define_intrinsic(VECTOR(VECTOR, VECTOR, VECTOR, int64, boolean))
def _extend_row_totals(
    builder: Any, totals: Vector, previous: Vector, words: Vector, index: Any, has_offsets: Any
) -> Vector:
    """Like `_extend_totals`, for the 16 words of a row from index on. The sum of all lanes is the result."""
    offsets = builder.bitcast(_BYTES(MAX_CODE), INTEGERS)
    if not HAS_SEPARATE_ADDERS:
        return add_byte_products(builder, offsets, words, totals)
    is_second = emit_second_word_mask(builder, index)
    factors = emit_first_words(builder, previous, words, is_second)
    factors = _add_bytes(builder, factors, builder.select(has_offsets, INTEGERS(0), offsets))
    # Only the first word of a pair meets an offset, so this removes the one that made its factor unsigned.
    excess_factors = builder.select(is_second, builder.select(has_offsets, INTEGERS(0), offsets), INTEGERS(0))
    excess = add_byte_products(builder, excess_factors, words, FLOATS(0.0))
    totals = builder.sub(builder.bitcast(totals, INTEGERS), builder.bitcast(excess, INTEGERS))
    return add_byte_products(builder, factors, words, totals)


@compile_inline
def _has_offsets(is_left: bool) -> bool:
    return is_left != HAS_SEPARATE_ADDERS


@compile_inline
def _get_max_code(element_type: ElementType, is_left: bool) -> int:
    if element_type == ElementType.INT7:
        return MAX_INT7_CODE
    return MAX_CODE if is_left else MAX_RIGHT_CODE


@compile_inline
def _add_half_squares(squares: tuple[Vector, Vector], group: Group, factor: Vector) -> tuple[Vector, Vector]:
    """Add the squares of group times factor to the sums for the low and the high half of each word."""
    first, second, third, fourth = multiply_groups(group, (factor, factor, factor, factor))
    return (
        multiply_add(first, first, multiply_add(second, second, squares[0])),
        multiply_add(third, third, multiply_add(fourth, fourth, squares[1])),
    )


@compile_inline
def _limit_span_norms(max_code: Vector, squared_norm: Vector) -> Vector:
    """Lower max_code, given the largest squared norm of a span's half if the largest magnitude is 1."""
    limit = round_to_integer(MAX_SPAN_NORM / compute_square_root(select_maximum(squared_norm, 1.0)) - 0.5)
    return select_less(limit, max_code, limit, max_code)


@compile_inline
def _extend_totals(
    totals: Vector, previous: Vector, words: Vector, run_position: int, is_left: bool
) -> Vector:
    """Add the terms of a panel's words that do not depend on the other operand. See `_get_run_position`."""
    if run_position == 1:
        return (
            _add_products(previous, words, totals)
            if _has_offsets(is_left)
            else _add_products(_add_offset(words), previous, totals)
        )
    if run_position == 0 or _has_offsets(is_left) or HAS_INT16_SUMS:
        return totals
    return _add_products(_add_offset(broadcast_scalar(0.0)), words, totals)


@compile_inline
def _get_run_position(word_index: int, word_count: int) -> int:
    """Return 0 or 1 for the words of a pair, and -1 for any other word."""
    is_in_run = HAS_SEPARATE_ADDERS and word_index < word_count - word_count % PAIR_PERIOD
    return word_index % PAIR_PERIOD - 1 if is_in_run else -1


@compile_inline
def _store_scale(
    magnitudes: Vector, target: Matrix, is_left: bool, row: int, start: int, staging: int
) -> None:
    magnitude, zero = _spread_magnitude(magnitudes), broadcast_scalar(0.0)
    max_code = broadcast_scalar(_get_max_code(target.element_type, is_left))
    if HAS_INT16_SUMS:
        depth, factor, largest = min(DEPTH_BLOCK_SIZE, target.column_count - start), 1.0 / magnitude, zero
        for span_start in range(0, depth, SPAN_DEPTH):
            squares = zero, zero
            for column in range(span_start, min(span_start + SPAN_DEPTH, depth), GROUP_SIZE):
                group = load_strided(staging + VECTOR_BYTES + column * FLOAT32_BYTES, VECTOR_BYTES)
                squares = _add_half_squares(squares, group, factor)
            largest = select_maximum(largest, max(reduce_sum(squares[0]), reduce_sum(squares[1])))
        max_code = _limit_span_norms(max_code, largest)
    memory.store_full_vector(staging, max_code / magnitude)
    memory.prefetch_line(get_scale_address(target, row + _STRIP_HEIGHT, start))
    memory.store_float32(get_scale_address(target, row, start), 1, magnitude / (8.0 * max_code))


@compile_inline
def _rotate_rows(source: Matrix, target: Matrix, is_left: bool, row: int, start: int, staging: int) -> None:
    """Stage the depth block of row, and with AVX-512 that of the next row, and store their scales."""
    next_row = min(row + 1, source.row_count - 1) if HAS_AVX512 else row
    magnitudes = next_magnitudes = broadcast_scalar(_MIN_MAGNITUDE)
    for column in range(start, min(start + DEPTH_BLOCK_SIZE, source.column_count), GROUP_SIZE):
        group, next_group = load_group(source, row, column), load_group(source, next_row, column)
        for later_row in range(row + _ROTATED_ROW_COUNT, row + 2 * _ROTATED_ROW_COUNT):
            prefetch_wide(source, later_row, column)
            memory.prefetch_line(target.address + (later_row + 2) * target.row_stride + column)
        group, next_group = _rotate_group(group), _rotate_group(next_group)
        address = staging + VECTOR_BYTES + (column - start) * FLOAT32_BYTES
        magnitudes = _raise_magnitudes(magnitudes, group)
        store_group(address, group)
        if HAS_AVX512:
            next_magnitudes = _raise_magnitudes(next_magnitudes, next_group)
            store_group(address + _STAGING_STRIDE, next_group)
    _store_scale(magnitudes, target, is_left, row, start, staging)
    if HAS_AVX512:
        _store_scale(next_magnitudes, target, is_left, next_row, start, staging + _STAGING_STRIDE)


@compile_kernel
def quantize_rows(source: Matrix, target: Matrix, is_left: bool, workspace: int) -> None:
    """Set the int8 rows of target to source, using ROW_WORKSPACE_BYTES."""
    has_offsets = _has_offsets(is_left)
    has_totals = HAS_SEPARATE_ADDERS or not (has_offsets or HAS_INT16_SUMS)
    # All rows of a strip are rotated before any is rounded, which hides the latency of computing the scales.
    for first_row in range(0, source.row_count, _STRIP_HEIGHT):
        stop_row = min(first_row + _STRIP_HEIGHT, source.row_count)
        for start in range(0, source.column_count, DEPTH_BLOCK_SIZE):
            for row in range(first_row, stop_row, _ROTATED_ROW_COUNT):
                staging = workspace + (row - first_row) * _STAGING_STRIDE
                _rotate_rows(source, target, is_left, row, start, staging)
            for row in range(first_row, stop_row):
                staging = workspace + (row - first_row) * _STAGING_STRIDE
                factor = memory.load_full_vector(staging)
                totals = words = broadcast_scalar(0.0)
                address = target.address + row * target.row_stride + start
                for column in range(0, min(DEPTH_BLOCK_SIZE, source.column_count - start), GROUP_SIZE):
                    group = load_strided(staging + VECTOR_BYTES + column * FLOAT32_BYTES, VECTOR_BYTES)
                    previous, index = words, column // WORD_BYTES
                    offsets = _get_row_offsets(index) if has_offsets else broadcast_scalar(ROUNDING_OFFSET)
                    words = _encode_words(group, factor, offsets)
                    memory.store_full_vector(address + column, words)
                    if has_totals:
                        totals = _extend_row_totals(totals, previous, words, index, has_offsets)
                if has_totals:
                    total_address = get_scale_address(target, row, start) + FLOAT32_BYTES
                    memory.store_float32(total_address, 1, compute_initial_total(totals))


@compile_inline
def _extend_statistics(
    statistics: tuple[Vector, Vector, Vector], value: Vector
) -> tuple[Vector, Vector, Vector]:
    total, minimum, maximum = statistics
    return total + value, select_less(value, minimum, value, minimum), select_maximum(maximum, value)


@compile_inline
def _load_and_prefetch(address: int, stride: int) -> Group:
    for row in range(WORD_BYTES):
        memory.prefetch_line(address + row * stride + PANEL_STRIDE)
    return load_strided(address, stride)


@compile_inline
def _center_rows(group: Group, mean: Vector, row_count: int) -> Group:
    """Subtract mean from the first row_count rows, and return zeros for the others."""
    if row_count < WORD_BYTES:
        group = group[0], group[1] if row_count > 1 else mean, group[2] if row_count > 2 else mean, mean
    return subtract_groups(group, (mean, mean, mean, mean))


@compile_inline
def _compute_span_squares(source: Matrix, mean: Vector, factor: Vector) -> Vector:
    """Return the largest squared norm of a span's half, for 16 columns of (source - mean) * factor."""
    largest = zero = broadcast_scalar(0.0)
    for span_start in range(0, source.row_count, SPAN_DEPTH):
        squares = zero, zero
        for row in range(span_start, min(span_start + SPAN_DEPTH, source.row_count), WORD_BYTES):
            group = load_strided(source.address + row * source.row_stride, source.row_stride)
            squares = _add_half_squares(squares, _center_rows(group, mean, source.row_count - row), factor)
        largest = select_maximum(largest, select_maximum(squares[0], squares[1]))
    return largest


@compile_inline
def _pack_words(
    group: Group, factor: Vector, position: int, is_left: bool, address: int, state: tuple[Vector, Vector]
) -> tuple[Vector, Vector]:
    """Store four centered rows as words. Returns them and the extended totals, which are the next state."""
    offsets = broadcast_scalar(
        ROUNDING_OFFSET + MAX_CODE if _has_offsets(is_left) and position != 1 else ROUNDING_OFFSET
    )
    words = _encode_words(group, factor, offsets)
    memory.store_nontemporal(address, words)
    return words, _extend_totals(state[1], state[0], words, position, is_left)


@compile_kernel
def _pack_vector_column(
    source: Matrix,
    statistics: tuple[Vector, Vector, Vector],
    panel: int,
    element_type: ElementType,
    is_left: bool,
) -> None:
    """Write the first 16 columns of source into a panel, and prefetch those of the next panel."""
    total, minimum, maximum = statistics
    mean, row_count, stride = total * (1 / source.row_count), source.row_count, source.row_stride
    magnitude = select_maximum(select_maximum(maximum - mean, mean - minimum), _MIN_MAGNITUDE)
    max_code = broadcast_scalar(_get_max_code(element_type, is_left))
    if HAS_INT16_SUMS:
        max_code = _limit_span_norms(max_code, _compute_span_squares(source, mean, 1.0 / magnitude))
    word_count = count_words(row_count, ElementType.INT8)
    factor, means, state = max_code / magnitude, (mean, mean, mean, mean), (mean, broadcast_scalar(0.0))
    address, target = source.address, panel + WORDS_OFFSET
    run_count = row_count // (PAIR_PERIOD * WORD_BYTES) if HAS_SEPARATE_ADDERS else 0
    for _ in range(run_count):  # Whole runs need none of the later loop's branches.
        for position in range(-1, PAIR_PERIOD - 1):
            group = subtract_groups(_load_and_prefetch(address, stride), means)
            state = _pack_words(group, factor, position, is_left, target, state)
            address, target = address + WORD_BYTES * stride, target + PANEL_STRIDE
    for index in range(run_count * PAIR_PERIOD, word_count):
        group = _center_rows(_load_and_prefetch(address, stride), mean, row_count - WORD_BYTES * index)
        position = _get_run_position(index, word_count)
        state = _pack_words(group, factor, position, is_left, target, state)
        address, target = address + WORD_BYTES * stride, target + PANEL_STRIDE
    memory.store_nontemporal(panel, magnitude / max_code)
    memory.store_nontemporal(panel + TOTALS_OFFSET, negate_totals(state[1]))
    memory.store_nontemporal(panel + TERMS_OFFSET, total if is_left else mean)


@compile_kernel
def pack_columns(
    source: Matrix, address: int, element_type: ElementType, is_left: bool, totals: Matrix
) -> None:
    """Write source as the panels of a weight gradient's operand, and add its column sums to optional totals.

    Each column is centered on its mean and has its own scale. Its term is its sum if is_left, and otherwise
    its mean. The memory of source must be padded to whole panels and to a multiple of 4 rows.
    """
    for column in range(0, source.column_count, PANEL_WIDTH):
        offset, zero = column * FLOAT32_BYTES, broadcast_scalar(0.0)
        group = load_strided(source.address + offset, VECTOR_BYTES)
        first, second = (zero, group[0], group[0]), (zero, group[1], group[1])
        third, fourth = (zero, group[2], group[2]), (zero, group[3], group[3])
        for row in range(source.row_count):
            group = load_strided(source.address + row * source.row_stride + offset, VECTOR_BYTES)
            first, second = _extend_statistics(first, group[0]), _extend_statistics(second, group[1])
            third, fourth = _extend_statistics(third, group[2]), _extend_statistics(fourth, group[3])
        panel = address + get_packed_size(source.row_count, column, ElementType.INT8)
        for index, statistics in enumerate((first, second, third, fourth)):
            start = column + index * LANE_COUNT
            columns = slice_columns(source, start, LANE_COUNT)
            _pack_vector_column(columns, statistics, panel + index * VECTOR_BYTES, element_type, is_left)
            if totals.address:
                store_vector(totals, 0, start, load_vector(totals, 0, start) + statistics[0])
    memory.fence_stores()
