"""Causal attention in float32, on one note and one head at a time, so that no value crosses notes.

The backward pass clips the gradient of each query's scores (journal/0213). With a large query, a softmax is
saturated except within a narrow tie of two keys, where its gradient exceeds that of the rest of the step and
changes with the smallest rounding of any earlier layer. The sensitivity of one token's head is

    norm of the gradient of its dot products * norm of its query / norm of the gradient of its context.

The memory of the operands must extend 16 rows past the note; see `attention_products`.
"""

import math
from typing import NamedTuple

from splittune.engine.kernels.attention_products import compute_scores, mix_rows
from splittune.engine.kernels.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.matrices import (
    Matrix,
    get_address,
    load_vector,
    prefetch_values,
    round_up,
    slice_columns,
    transpose_matrix,
)
from splittune.engine.kernels.memory import load_float32, load_full_vector, store_float32, store_full_vector
from splittune.engine.kernels.vectors import (
    LANE_COUNT,
    VECTOR_BYTES,
    broadcast_scalar,
    compute_exponential,
    keep_lanes,
    multiply_add,
    reduce_maximum,
    reduce_sum,
    select_maximum,
)

MAX_SCORE_SENSITIVITY = 8.0
# Indexes of the temporary matrices in the workspace.
_TRANSPOSED_KEY, _TRANSPOSED_VALUE, _PROBABILITIES, _SCORE_GRADIENTS, _TEMPORARY_COUNT = range(5)


class Heads(NamedTuple):
    """The parameters of attention."""

    head_size: int
    cosines: Matrix  # [position, rotated pair]
    sines: Matrix
    workspace: int  # The address of get_workspace_size bytes.


@compile_inline
def _get_temporary_size(token_count: int, head_size: int) -> int:
    return (
        round_up(max(token_count, head_size), LANE_COUNT) * round_up(token_count, LANE_COUNT) * FLOAT32_BYTES
    )


def get_workspace_size(max_note_length: int, head_size: int) -> int:
    """Return the number of bytes that attention needs."""
    return _TEMPORARY_COUNT * _get_temporary_size(max_note_length, head_size)


@compile_inline
def _get_temporary(heads: Heads, index: int, row_count: int, token_count: int) -> Matrix:
    """Return a matrix in the workspace, with one column for each token."""
    address = heads.workspace + index * _get_temporary_size(token_count, heads.head_size)
    row_stride = round_up(token_count, LANE_COUNT) * FLOAT32_BYTES
    return Matrix(address, row_stride, row_count, token_count, ElementType.FLOAT32)


@compile_inline
def _get_head(matrix: Matrix, index: int, heads: Heads) -> Matrix:
    return slice_columns(matrix, index * heads.head_size, heads.head_size)


@compile_inline
def _transpose_head(head: Matrix, index: int, heads: Heads) -> Matrix:
    transposed = _get_temporary(heads, index, heads.head_size, head.row_count)
    transpose_matrix(head, transposed)
    return transposed


@compile_kernel
def _rotate_heads(matrix: Matrix, head_count: int, heads: Heads, direction: float) -> None:
    """Apply the rotary embedding (direction 1) or its inverse (direction -1) to the leading heads."""
    pair_count = heads.cosines.column_count
    for row in range(matrix.row_count):
        for column in range(0, pair_count, LANE_COUNT):
            cosine, sine = (
                load_vector(heads.cosines, row, column),
                load_vector(heads.sines, row, column) * direction,
            )
            for head in range(head_count):
                prefetch_values(matrix, row + 1, head * heads.head_size, heads.head_size)
                first_address, lane_count = (
                    get_address(matrix, row, head * heads.head_size + column),
                    pair_count - column,
                )
                second_address = first_address + pair_count * FLOAT32_BYTES
                first, second = (
                    load_float32(first_address, lane_count),
                    load_float32(second_address, lane_count),
                )
                store_float32(first_address, lane_count, first * cosine - second * sine)
                store_float32(second_address, lane_count, second * cosine + first * sine)


@compile_kernel
def _compute_probabilities(query: Matrix, transposed_key: Matrix, heads: Heads) -> Matrix:
    """Return the attention probabilities [query, key], as `mix_rows` needs them."""
    length, scale = query.row_count, 1 / math.sqrt(heads.head_size)
    scores = _get_temporary(heads, _PROBABILITIES, length, length)
    compute_scores(query, transposed_key, scores)
    for row in range(length):
        start = scores.address + row * scores.row_stride
        last, lane_count = start + row // LANE_COUNT * VECTOR_BYTES, row % LANE_COUNT + 1
        maxima = keep_lanes(load_full_vector(last), lane_count, -math.inf)
        for address in range(start, last, VECTOR_BYTES):
            maxima = select_maximum(maxima, load_full_vector(address))
        maximum = reduce_maximum(maxima)
        totals = last_values = keep_lanes(
            compute_exponential((load_full_vector(last) - maximum) * scale), lane_count, 0.0
        )
        for address in range(start, last, VECTOR_BYTES):
            values = compute_exponential((load_full_vector(address) - maximum) * scale)
            store_full_vector(address, values)
            totals += values
        factor = 1.0 / broadcast_scalar(reduce_sum(totals))
        store_full_vector(last, last_values * factor)
        for address in range(start, last, VECTOR_BYTES):
            store_full_vector(address, load_full_vector(address) * factor)
    return scores


@compile_inline
def _count_heads(projections: Matrix, context: Matrix, heads: Heads) -> tuple[int, int]:
    """Return the numbers of query heads and of key heads."""
    head_count = context.column_count // heads.head_size
    return head_count, (projections.column_count // heads.head_size - head_count) // 2


@compile_kernel
def apply_attention(projections: Matrix, context: Matrix, heads: Heads) -> None:
    """Set one note's context from its queries, keys and values. Rotates the first two in place."""
    head_count, group_count = _count_heads(projections, context, heads)
    group_size = head_count // group_count
    _rotate_heads(projections, head_count + group_count, heads, 1.0)
    for group in range(group_count):
        transposed_key = _transpose_head(
            _get_head(projections, head_count + group, heads), _TRANSPOSED_KEY, heads
        )
        value = _get_head(projections, head_count + group_count + group, heads)
        for head in range(group * group_size, (group + 1) * group_size):
            probabilities = _compute_probabilities(_get_head(projections, head, heads), transposed_key, heads)
            mix_rows(probabilities, False, value, _get_head(context, head, heads), False)


@compile_inline
def _compute_squared_row_norm(matrix: Matrix, row: int) -> float:
    squares = broadcast_scalar(0.0)
    for column in range(0, matrix.column_count, LANE_COUNT):
        value = load_vector(matrix, row, column)
        squares = multiply_add(value, value, squares)
    return float(reduce_sum(squares))


@compile_kernel
def _backpropagate_softmax(
    probabilities: Matrix, gradients: Matrix, query: Matrix, context_gradients: Matrix, max_sensitivity: float
) -> None:
    """Replace the gradients of probabilities with the clipped ones of the unscaled scores."""
    scale = 1 / math.sqrt(query.column_count)
    for row in range(gradients.row_count):
        totals = broadcast_scalar(0.0)
        for column in range(0, row + 1, LANE_COUNT):
            values = load_full_vector(get_address(probabilities, row, column))
            products = values * load_full_vector(get_address(gradients, row, column))
            totals += keep_lanes(products, row + 1 - column, 0.0)
        mean, squares = reduce_sum(totals), broadcast_scalar(0.0)
        for column in range(0, row + 1, LANE_COUNT):
            values = load_full_vector(get_address(probabilities, row, column))
            address = get_address(gradients, row, column)
            products = (load_full_vector(address) - mean) * values * scale
            products = keep_lanes(products, row + 1 - column, 0.0)
            store_full_vector(address, products)
            squares = multiply_add(products, products, squares)
        squared_size = reduce_sum(squares) * _compute_squared_row_norm(query, row)
        squared_limit = max_sensitivity * max_sensitivity * _compute_squared_row_norm(context_gradients, row)
        if squared_size > squared_limit:
            for column in range(0, row + 1, LANE_COUNT):
                address = get_address(gradients, row, column)
                store_full_vector(
                    address, load_full_vector(address) * math.sqrt(squared_limit / squared_size)
                )


@compile_kernel
def backpropagate_attention(
    projections: Matrix, context_gradients: Matrix, gradients: Matrix, heads: Heads, max_sensitivity: float
) -> None:
    """Set the gradients of one note's projections, given them as apply_attention left them."""
    head_count, group_count = _count_heads(projections, context_gradients, heads)
    group_size, length = head_count // group_count, projections.row_count
    score_gradients = _get_temporary(heads, _SCORE_GRADIENTS, length, length)
    for group in range(group_count):
        key_index, value_index = head_count + group, head_count + group_count + group
        for row in range(length):  # The projections were saved long ago, and come from main memory.
            for index in ((group + 1) * group_size, key_index + 1, value_index + 1):
                prefetch_values(projections, row, index * heads.head_size, heads.head_size)
        key = _get_head(projections, key_index, heads)
        transposed_key = _transpose_head(key, _TRANSPOSED_KEY, heads)
        transposed_value = _transpose_head(
            _get_head(projections, value_index, heads), _TRANSPOSED_VALUE, heads
        )
        for head in range(group * group_size, (group + 1) * group_size):
            is_added = head > group * group_size
            query, context_gradient = (
                _get_head(projections, head, heads),
                _get_head(context_gradients, head, heads),
            )
            probabilities = _compute_probabilities(query, transposed_key, heads)
            mix_rows(
                probabilities, True, context_gradient, _get_head(gradients, value_index, heads), is_added
            )
            compute_scores(context_gradient, transposed_value, score_gradients)
            _backpropagate_softmax(probabilities, score_gradients, query, context_gradient, max_sensitivity)
            mix_rows(score_gradients, True, query, _get_head(gradients, key_index, heads), is_added)
            mix_rows(score_gradients, False, key, _get_head(gradients, head, heads), False)
    _rotate_heads(gradients, head_count + group_count, heads, -1.0)
