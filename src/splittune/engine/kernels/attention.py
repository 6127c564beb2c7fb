"""Causal attention in float32, on one note and one head at a time, so that no value crosses notes."""

import math
from typing import NamedTuple

from splittune.engine.kernels.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.matrices import (
    FLOAT32_BYTES,
    Matrix,
    copy_matrix,
    get_address,
    load_vector,
    round_up,
    slice_columns,
    store_converted,
    transpose_matrix,
)
from splittune.engine.kernels.memory import load_full_vector, store_full_vector
from splittune.engine.kernels.microkernel import build_microkernel
from splittune.engine.kernels.vectors import (
    LANE_COUNT,
    broadcast_scalar,
    compute_exponential,
    keep_lanes,
    reduce_maximum,
    reduce_sum,
    select_maximum,
)

_BLOCK_HEIGHT = 6
_multiply_block = build_microkernel(_BLOCK_HEIGHT, LANE_COUNT)

# Indexes of the temporary matrices in the workspace.
_QUERY, _KEY, _TRANSPOSED_KEY, _VALUE, _TRANSPOSED_VALUE, _PROBABILITIES, _PRODUCT = range(7)
_SCORE_GRADIENTS, _KEY_GRADIENT, _VALUE_GRADIENT, _TEMPORARY_COUNT = range(7, 11)


class Heads(NamedTuple):
    """The parameters of attention."""

    head_size: int
    cosines: Matrix  # [position, rotated pair]
    sines: Matrix
    workspace: int  # The address of get_workspace_size bytes.


@compile_inline
def _get_temporary_size(token_count: int, head_size: int) -> int:
    side = round_up(max(token_count, head_size) + _BLOCK_HEIGHT, LANE_COUNT)
    return side * side * FLOAT32_BYTES


def get_workspace_size(max_note_length: int, head_size: int) -> int:
    """Return the number of bytes that attention needs."""
    return _TEMPORARY_COUNT * _get_temporary_size(max_note_length, head_size)


@compile_inline
def _get_temporary(heads: Heads, index: int, row_count: int, column_count: int) -> Matrix:
    """Return a matrix in the workspace. One of its sides must be the note's length."""
    address = heads.workspace + index * _get_temporary_size(max(row_count, column_count), heads.head_size)
    row_stride = round_up(column_count, LANE_COUNT) * FLOAT32_BYTES
    return Matrix(address, row_stride, row_count, column_count, FLOAT32_BYTES)


@compile_inline
def _get_head(matrix: Matrix, index: int, heads: Heads) -> Matrix:
    return slice_columns(matrix, index * heads.head_size, heads.head_size)


@compile_kernel
def _multiply_matrices(
    left: Matrix, is_transposed: bool, right: Matrix, output: Matrix, is_added: bool
) -> None:
    """Set output to, or if is_added increase it by, left @ right or left.T @ right."""
    row_stride, word_stride = left.row_stride, left.item_size
    if is_transposed:
        row_stride, word_stride = word_stride, row_stride
    for row in range(0, output.row_count, _BLOCK_HEIGHT):
        for column in range(0, output.column_count, LANE_COUNT):
            address = get_address(output, row, column)
            _multiply_block(
                False,
                right.row_count,
                (left.address + row * row_stride, row_stride, word_stride),
                (right.address + column * FLOAT32_BYTES, right.row_stride),
                0,
                (address if is_added else 0, output.row_stride),
                (address, output.row_stride),
                (address, 0),
            )


@compile_kernel
def _copy_rotated(source: Matrix, target: Matrix, heads: Heads, direction: float) -> None:
    """Copy a head while applying the rotary embedding (direction 1) or its inverse (direction -1)."""
    copy_matrix(source, target)
    pair_count = heads.cosines.column_count
    first_target, both_targets = (
        slice_columns(target, 0, pair_count),
        slice_columns(target, 0, 2 * pair_count),
    )
    for row in range(source.row_count):
        for column in range(0, pair_count, LANE_COUNT):
            first, second = load_vector(source, row, column), load_vector(source, row, pair_count + column)
            cosine = load_vector(heads.cosines, row, column)
            sine = load_vector(heads.sines, row, column) * direction
            store_converted(first_target, row, column, first * cosine - second * sine)
            store_converted(both_targets, row, pair_count + column, second * cosine + first * sine)


@compile_kernel
def _load_key(source: Matrix, heads: Heads) -> tuple[Matrix, Matrix]:
    """Return the rotated key and its transpose."""
    key = _get_temporary(heads, _KEY, source.row_count, heads.head_size)
    transposed_key = _get_temporary(heads, _TRANSPOSED_KEY, heads.head_size, source.row_count)
    _copy_rotated(source, key, heads, 1.0)
    transpose_matrix(key, transposed_key)
    return key, transposed_key


@compile_kernel
def _compute_probabilities(source: Matrix, transposed_key: Matrix, heads: Heads) -> tuple[Matrix, Matrix]:
    """Return the rotated query and the attention probabilities [query, key]."""
    length, scale = source.row_count, 1 / math.sqrt(heads.head_size)
    query = _get_temporary(heads, _QUERY, length, heads.head_size)
    scores = _get_temporary(heads, _PROBABILITIES, length, length)
    _copy_rotated(source, query, heads, 1.0)
    _multiply_matrices(query, False, transposed_key, scores, False)
    for row in range(length):
        maxima, totals = broadcast_scalar(-math.inf), broadcast_scalar(0.0)
        for column in range(0, row + 1, LANE_COUNT):
            values = load_full_vector(get_address(scores, row, column))
            maxima = select_maximum(maxima, keep_lanes(values, row + 1 - column, -math.inf))
        maximum = reduce_maximum(maxima)
        for column in range(0, row + 1, LANE_COUNT):
            address = get_address(scores, row, column)
            values = compute_exponential((load_full_vector(address) - maximum) * scale)
            store_full_vector(address, values)
            totals += keep_lanes(values, row + 1 - column, 0.0)
        factor = 1.0 / broadcast_scalar(reduce_sum(totals))
        for column in range(0, length, LANE_COUNT):
            address = get_address(scores, row, column)
            store_full_vector(address, keep_lanes(load_full_vector(address) * factor, row + 1 - column, 0.0))
    return query, scores


@compile_inline
def _count_heads(projections: Matrix, context: Matrix, heads: Heads) -> tuple[int, int]:
    """Return the numbers of query heads and of key heads."""
    head_count = context.column_count // heads.head_size
    return head_count, (projections.column_count // heads.head_size - head_count) // 2


@compile_kernel
def apply_attention(projections: Matrix, context: Matrix, heads: Heads) -> None:
    """Set one note's context from its float32 queries, keys and values, whose rows are padded."""
    head_count, group_count = _count_heads(projections, context, heads)
    group_size = head_count // group_count
    product = _get_temporary(heads, _PRODUCT, context.row_count, heads.head_size)
    for group in range(group_count):
        _, transposed_key = _load_key(_get_head(projections, head_count + group, heads), heads)
        value = _get_head(projections, head_count + group_count + group, heads)
        for head in range(group * group_size, (group + 1) * group_size):
            _, probabilities = _compute_probabilities(
                _get_head(projections, head, heads), transposed_key, heads
            )
            _multiply_matrices(probabilities, False, value, product, False)
            copy_matrix(product, _get_head(context, head, heads))


@compile_kernel
def _backpropagate_softmax(probabilities: Matrix, gradients: Matrix, scale: float) -> None:
    """Replace the gradients of probabilities with those of the unscaled scores."""
    for row in range(gradients.row_count):
        totals = broadcast_scalar(0.0)
        for column in range(0, row + 1, LANE_COUNT):
            values = load_full_vector(get_address(probabilities, row, column))
            products = values * load_full_vector(get_address(gradients, row, column))
            totals += keep_lanes(products, row + 1 - column, 0.0)
        mean = reduce_sum(totals)
        for column in range(0, gradients.column_count, LANE_COUNT):
            values = load_full_vector(get_address(probabilities, row, column))
            address = get_address(gradients, row, column)
            store_full_vector(address, (load_full_vector(address) - mean) * values * scale)


@compile_kernel
def backpropagate_attention(
    projections: Matrix, context_gradients: Matrix, gradients: Matrix, heads: Heads
) -> None:
    """Set the gradients of one note's projections, recomputing its attention probabilities."""
    head_count, group_count = _count_heads(projections, context_gradients, heads)
    group_size, length = head_count // group_count, projections.row_count
    value = _get_temporary(heads, _VALUE, length, heads.head_size)
    transposed_value = _get_temporary(heads, _TRANSPOSED_VALUE, heads.head_size, length)
    product = _get_temporary(heads, _PRODUCT, length, heads.head_size)
    score_gradients = _get_temporary(heads, _SCORE_GRADIENTS, length, length)
    key_gradient = _get_temporary(heads, _KEY_GRADIENT, length, heads.head_size)
    value_gradient = _get_temporary(heads, _VALUE_GRADIENT, length, heads.head_size)
    for group in range(group_count):
        key_index, value_index = head_count + group, head_count + group_count + group
        key, transposed_key = _load_key(_get_head(projections, key_index, heads), heads)
        copy_matrix(_get_head(projections, value_index, heads), value)
        transpose_matrix(value, transposed_value)
        for head in range(group * group_size, (group + 1) * group_size):
            is_added = head > group * group_size
            query, probabilities = _compute_probabilities(
                _get_head(projections, head, heads), transposed_key, heads
            )
            copy_matrix(_get_head(context_gradients, head, heads), product)
            _multiply_matrices(probabilities, True, product, value_gradient, is_added)
            _multiply_matrices(product, False, transposed_value, score_gradients, False)
            _backpropagate_softmax(probabilities, score_gradients, 1 / math.sqrt(heads.head_size))
            _multiply_matrices(score_gradients, True, query, key_gradient, is_added)
            _multiply_matrices(score_gradients, False, key, product, False)
            _copy_rotated(product, _get_head(gradients, head, heads), heads, -1.0)
        _copy_rotated(key_gradient, _get_head(gradients, key_index, heads), heads, -1.0)
        copy_matrix(value_gradient, _get_head(gradients, value_index, heads))
