"""Causal attention in float32, on one note and one head at a time, so that no value crosses notes.

The backward pass clips the gradient of each query's scores (journal/0213). With a large query, a softmax is
saturated except within a narrow tie of two keys, where its gradient exceeds that of the rest of the step and
changes with the smallest rounding of any earlier layer. The sensitivity of one token's head is

    norm of the gradient of its dot products * norm of its query / norm of the gradient of its context.

A note that shares its segment's start token has no row for it, and borrows the row before its own. The
notes run from the last to the first, so each overwrites what the next one left in that row of the outputs.

The memory of the operands must extend 4 rows past the note; see `attention_products`.
"""

import math
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    add_rows,
    clear_matrix,
    load_vector,
    prefetch_wide,
    round_up,
    slice_columns,
    slice_rows,
    store_vector,
)
from splittune.engine.kernels.codegen.memory import (
    load_float32,
    load_full_vector,
    store_float32,
    store_full_vector,
)
from splittune.engine.kernels.codegen.vectors import (
    LANE_COUNT,
    VECTOR_BYTES,
    WIDE_LANE_COUNT,
    broadcast_scalar,
    compute_exponential,
    compute_square_root,
    multiply_add,
    select_less,
    select_maximum,
)
from splittune.engine.kernels.layers.attention_products import (
    BLOCK_SIZE,
    compute_score_block,
    compute_squared_norms,
    mask_later_keys,
    maximize_over_keys,
    mix_rows,
    sum_over_keys,
    transpose_scores,
)

MAX_SCORE_SENSITIVITY = 8.0
# Indexes of the temporary matrices in the workspace.
_PROBABILITIES, _SCORE_GRADIENTS, _TRANSPOSED_PROBABILITIES, _TRANSPOSED_GRADIENTS, _TEMPORARY_COUNT = range(
    5
)


class Notes(NamedTuple):
    """The notes of one segment."""

    lengths: npt.NDArray[np.uint16]  # In rows.
    shares_start: npt.NDArray[np.bool_]


class Heads(NamedTuple):
    """The parameters of attention."""

    head_size: int
    cosines: Matrix  # [position, rotated pair]
    sines: Matrix
    workspace: int  # The address of get_workspace_size bytes.


@compile_inline
def _count_blocks(token_count: int) -> int:
    return (token_count + BLOCK_SIZE - 1) // BLOCK_SIZE


@compile_inline
def _get_temporary_stride(token_count: int) -> int:
    """Return the bytes for the score blocks of 4 queries. An odd number of lines avoids cache conflicts."""
    return (_count_blocks(token_count) | 1) * VECTOR_BYTES


@compile_inline
def _get_temporary_offset(index: int, token_count: int) -> int:
    return index * _count_blocks(token_count) * _get_temporary_stride(token_count)


def get_workspace_size(max_note_length: int, row_bytes: int) -> int:
    """Return the number of bytes that attention needs, for operands with rows of up to row_bytes."""
    return 2 * round_up(row_bytes, VECTOR_BYTES) + _get_temporary_offset(_TEMPORARY_COUNT, max_note_length)


@compile_inline
def _get_head(matrix: Matrix, index: int, heads: Heads) -> Matrix:
    return slice_columns(matrix, index * heads.head_size, heads.head_size)


@compile_inline
def _prefetch_head(matrix: Matrix, index: int, block_index: int, head_size: int) -> None:
    for row in range(block_index * BLOCK_SIZE, (block_index + 1) * BLOCK_SIZE):
        for column in range(index * head_size, (index + 1) * head_size, WIDE_LANE_COUNT):
            prefetch_wide(matrix, row, column)


@compile_kernel
def _rotate_head(head: Matrix, heads: Heads, direction: float) -> None:
    """Apply the rotary embedding (direction 1) or its inverse (direction -1)."""
    pair_count = heads.cosines.column_count
    for column in range(0, pair_count, LANE_COUNT):
        for row in range(head.row_count):
            cosine, sine = (
                load_vector(heads.cosines, row, column),
                load_vector(heads.sines, row, column) * direction,
            )
            first_address, lane_count = (
                head.address + row * head.row_stride + column * FLOAT32_BYTES,
                pair_count - column,
            )
            second_address = first_address + pair_count * FLOAT32_BYTES
            first, second = load_float32(first_address, lane_count), load_float32(second_address, lane_count)
            store_float32(first_address, lane_count, first * cosine - second * sine)
            store_float32(second_address, lane_count, second * cosine + first * sine)


@compile_kernel
def _compute_scores(left: Matrix, right: Matrix, scores: int) -> None:
    """Write the lower triangle of left @ right.T at the address scores, and prefetch the following heads."""
    stride = _get_temporary_stride(left.row_count)
    for query_index in range(_count_blocks(left.row_count)):
        _prefetch_head(left, 1, query_index, left.column_count)
        for key_index in range(query_index + 1):
            block = compute_score_block(left, query_index, right, key_index)
            store_full_vector(scores + query_index * stride + key_index * VECTOR_BYTES, block)
        _prefetch_head(right, 1, query_index, left.column_count)


@compile_kernel
def _compute_probabilities(query: Matrix, key: Matrix, probabilities: int) -> None:
    """Write the attention probabilities at that address, as `mix_rows` needs them."""
    stride, scale = _get_temporary_stride(query.row_count), 1 / math.sqrt(query.column_count)
    _compute_scores(query, key, probabilities)
    for index in range(_count_blocks(query.row_count)):
        start = probabilities + index * stride
        last = start + index * VECTOR_BYTES
        maxima = mask_later_keys(load_full_vector(last), -math.inf)
        for address in range(start, last, VECTOR_BYTES):
            maxima = select_maximum(maxima, load_full_vector(address))
        maxima = maximize_over_keys(maxima)
        totals = last_values = mask_later_keys(
            compute_exponential((load_full_vector(last) - maxima) * scale), 0.0
        )
        for address in range(start, last, VECTOR_BYTES):
            values = compute_exponential((load_full_vector(address) - maxima) * scale)
            store_full_vector(address, values)
            totals += values
        factors = 1.0 / sum_over_keys(totals)
        store_full_vector(last, last_values * factors)
        for address in range(start, last, VECTOR_BYTES):
            store_full_vector(address, load_full_vector(address) * factors)


@compile_inline
def _count_heads(projections: Matrix, context: Matrix, heads: Heads) -> tuple[int, int]:
    """Return the numbers of query heads and of key heads."""
    head_count = context.column_count // heads.head_size
    return head_count, (projections.column_count // heads.head_size - head_count) // 2


@compile_kernel
def _apply_to_note(projections: Matrix, context: Matrix, heads: Heads) -> None:
    head_count, group_count = _count_heads(projections, context, heads)
    group_size, stride = head_count // group_count, _get_temporary_stride(projections.row_count)
    for head in range(head_count):
        key_index = head_count + head // group_size
        query, key = _get_head(projections, head, heads), _get_head(projections, key_index, heads)
        if head % group_size == 0:
            _rotate_head(key, heads, 1.0)
        _rotate_head(query, heads, 1.0)
        _compute_probabilities(query, key, heads.workspace)
        value = _get_head(projections, key_index + group_count, heads)
        mix_rows(heads.workspace, stride, False, value, _get_head(context, head, heads), False)


@compile_kernel
def _backpropagate_softmax(query: Matrix, context_gradients: Matrix, workspace: int) -> None:
    """Turn the probabilities' gradients into the unscaled scores' clipped ones, and store both transposes."""
    length, scale = query.row_count, 1 / math.sqrt(query.column_count)
    stride, gradients_offset = _get_temporary_stride(length), _get_temporary_offset(_SCORE_GRADIENTS, length)
    for index in range(_count_blocks(length)):
        start, totals, squares = workspace + index * stride, broadcast_scalar(0.0), broadcast_scalar(0.0)
        last = start + index * VECTOR_BYTES
        store_full_vector(
            last + gradients_offset, mask_later_keys(load_full_vector(last + gradients_offset), 0.0)
        )
        for address in range(start, last + 1, VECTOR_BYTES):
            totals = multiply_add(
                load_full_vector(address), load_full_vector(address + gradients_offset), totals
            )
        means = sum_over_keys(totals)
        for address in range(start, last + 1, VECTOR_BYTES):
            products = (load_full_vector(address + gradients_offset) - means) * (
                load_full_vector(address) * scale
            )
            store_full_vector(address + gradients_offset, products)
            squares = multiply_add(products, products, squares)
        sizes = compute_square_root(sum_over_keys(squares)) * compute_square_root(
            compute_squared_norms(query, index)
        )
        limits = compute_square_root(compute_squared_norms(context_gradients, index)) * MAX_SCORE_SENSITIVITY
        factors = select_less(limits, sizes, limits / sizes, 1.0)
        transposed = (
            workspace + _get_temporary_offset(_TRANSPOSED_PROBABILITIES, length) + index * VECTOR_BYTES
        )
        for address in range(start, last + 1, VECTOR_BYTES):
            gradients = load_full_vector(address + gradients_offset) * factors
            store_full_vector(address + gradients_offset, gradients)
            store_full_vector(transposed, transpose_scores(load_full_vector(address)))
            store_full_vector(transposed + gradients_offset, transpose_scores(gradients))
            transposed += stride


@compile_kernel
def _backpropagate_note(
    projections: Matrix, context_gradients: Matrix, gradients: Matrix, heads: Heads
) -> None:
    head_count, group_count = _count_heads(projections, context_gradients, heads)
    group_size, length, workspace = head_count // group_count, projections.row_count, heads.workspace
    stride, score_gradients = (
        _get_temporary_stride(length),
        workspace + _get_temporary_offset(_SCORE_GRADIENTS, length),
    )
    for index in range(_count_blocks(length)):  # The projections come from main memory.
        for first_head in (0, head_count, head_count + group_count):
            _prefetch_head(projections, first_head, index, heads.head_size)
        _prefetch_head(context_gradients, 0, index, heads.head_size)
    for head in range(head_count):
        key_index, is_added = head_count + head // group_size, head % group_size > 0
        value_index = key_index + group_count
        query, key = _get_head(projections, head, heads), _get_head(projections, key_index, heads)
        context_gradient = _get_head(context_gradients, head, heads)
        _compute_probabilities(query, key, workspace)
        _compute_scores(context_gradient, _get_head(projections, value_index, heads), score_gradients)
        _backpropagate_softmax(query, context_gradient, workspace)
        mix_rows(score_gradients, stride, False, key, _get_head(gradients, head, heads), False)
        for temporary, rows, index in (
            (_TRANSPOSED_PROBABILITIES, context_gradient, value_index),
            (_TRANSPOSED_GRADIENTS, query, key_index),
        ):
            weights = workspace + _get_temporary_offset(temporary, length)
            mix_rows(weights, stride, True, rows, _get_head(gradients, index, heads), is_added)
        _rotate_head(_get_head(gradients, head, heads), heads, -1.0)
        if (head + 1) % group_size == 0:
            _rotate_head(_get_head(gradients, key_index, heads), heads, -1.0)


@compile_kernel
def _swap_rows(first: Matrix, second: Matrix) -> None:
    """Exchange the first rows of both matrices."""
    for column in range(0, first.column_count, LANE_COUNT):
        first_value, second_value = load_vector(first, 0, column), load_vector(second, 0, column)
        store_vector(first, 0, column, second_value)
        store_vector(second, 0, column, first_value)


@compile_kernel
def apply_attention(projections: Matrix, context: Matrix, notes: Notes, heads: Heads) -> None:
    """Set one segment's context from its queries, keys and values. Rotates the first two in place."""
    stop = projections.row_count
    for index in range(len(notes.lengths) - 1, -1, -1):
        length = notes.lengths[index] + notes.shares_start[index]
        note = slice_rows(projections, stop - length, length)
        if notes.shares_start[index]:  # The rotation of a start token is the identity.
            _swap_rows(note, projections)
        _apply_to_note(note, slice_rows(context, stop - length, length), heads)
        if notes.shares_start[index]:
            _swap_rows(note, projections)
        stop -= notes.lengths[index]


@compile_kernel
def backpropagate_attention(
    projections: Matrix, context_gradients: Matrix, gradients: Matrix, notes: Notes, heads: Heads
) -> None:
    """Set the gradients of one segment's projections, given them as apply_attention left them."""
    stop, row_bytes = projections.row_count, round_up(gradients.column_count * FLOAT32_BYTES, VECTOR_BYTES)
    start_gradient = Matrix(heads.workspace, 0, 1, gradients.column_count, ElementType.FLOAT32)
    zeros = Matrix(heads.workspace + row_bytes, 0, 1, context_gradients.column_count, ElementType.FLOAT32)
    heads = Heads(heads.head_size, heads.cosines, heads.sines, heads.workspace + 2 * row_bytes)
    clear_matrix(start_gradient)
    clear_matrix(zeros)
    for index in range(len(notes.lengths) - 1, -1, -1):
        length = notes.lengths[index] + notes.shares_start[index]
        note = slice_rows(projections, stop - length, length)
        note_context, note_gradients = (
            slice_rows(context_gradients, stop - length, length),
            slice_rows(gradients, stop - length, length),
        )
        # Only the first note passes on the gradient of the start token's context.
        if notes.shares_start[index]:
            _swap_rows(note, projections)
            _swap_rows(note_context, zeros)
        _backpropagate_note(note, note_context, note_gradients, heads)
        if notes.shares_start[index]:
            _swap_rows(note, projections)
            _swap_rows(note_context, zeros)
            add_rows(slice_rows(note_gradients, 0, 1), start_gradient)
        stop -= notes.lengths[index]
    add_rows(start_gradient, gradients)
