"""Attention in a forest of tokens. A token attends to itself and its ancestors, whose keys are stored."""

import math
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    copy_matrix,
    get_address,
    load_vector,
    slice_columns,
    slice_rows,
    store_vector,
)
from splittune.engine.kernels.codegen.memory import (
    load_float32,
    load_scalar,
    load_wide_float32,
    store_scalar,
)
from splittune.engine.kernels.codegen.vectors import (
    LANE_COUNT,
    WIDE_LANE_COUNT,
    broadcast_scalar,
    broadcast_wide,
    compute_exponential,
    keep_lanes,
    multiply_add,
    reduce_maximum,
    reduce_sum,
    select_maximum,
)

# The columns of `Forest.tokens`. A token's memory has each block's keys, followed by that block's values.
ADDRESS, PARENT_INDEX, POSITION = range(3)


class Forest(NamedTuple):
    tokens: npt.NDArray[np.int64]  # The first are the rows of the batch.
    path_addresses: npt.NDArray[np.int64]  # Workspace, with an element for each position.
    head_size: int


@compile_kernel
def apply_softmax(values: Matrix, row: int) -> None:
    """Replace one row with its probabilities. All are NaN if one value is NaN or positive infinity."""
    maximum, total, count = broadcast_scalar(-np.inf), broadcast_scalar(0.0), values.column_count
    for column in range(0, count, LANE_COUNT):
        maximum = select_maximum(
            maximum, keep_lanes(load_vector(values, row, column), count - column, -np.inf)
        )
    offset = reduce_maximum(maximum)
    for column in range(0, count, LANE_COUNT):
        exponential = compute_exponential(load_vector(values, row, column) - offset)
        store_vector(values, row, column, exponential)
        total += keep_lanes(exponential, count - column, 0.0)
    scale = 1 / reduce_sum(total)
    for column in range(0, count, LANE_COUNT):
        store_vector(values, row, column, load_vector(values, row, column) * scale)


@compile_kernel
def store_keys(projections: Matrix, cosines: Matrix, sines: Matrix, stored: Matrix, forest: Forest) -> None:
    """Rotate the queries and keys in place, and copy each row's keys and values into its token's memory.

    stored has their width, and their offset in that memory as its address.
    """
    width, pair_count = stored.column_count, cosines.column_count
    for row in range(projections.row_count):
        position = forest.tokens[row, POSITION]
        for start in range(0, projections.column_count - width // 2, forest.head_size):
            first = slice_columns(projections, start, pair_count)
            second = slice_columns(projections, start + pair_count, pair_count)
            for column in range(0, pair_count, LANE_COUNT):
                cosine, sine = load_vector(cosines, position, column), load_vector(sines, position, column)
                left, right = load_vector(first, row, column), load_vector(second, row, column)
                store_vector(first, row, column, left * cosine - right * sine)
                store_vector(second, row, column, right * cosine + left * sine)
        source = slice_columns(slice_rows(projections, row, 1), projections.column_count - width, width)
        address = forest.tokens[row, ADDRESS] + stored.address
        copy_matrix(source, Matrix(address, 0, 1, width, stored.element_type))


@compile_inline
def _compute_dot_product(first_address: int, second_address: int, size: int) -> np.float32:
    total = broadcast_scalar(0.0)
    for column in range(0, size, LANE_COUNT):
        offset, count = column * FLOAT32_BYTES, size - column
        first, second = (
            load_float32(first_address + offset, count),
            load_float32(second_address + offset, count),
        )
        total = multiply_add(first, second, total)
    result: np.float32 = reduce_sum(total)
    return result


@compile_kernel
def attend_to_ancestors(
    projections: Matrix, stored: Matrix, workspace: Matrix, context: Matrix, forest: Forest
) -> None:
    """Compute context after `store_keys`. workspace has a column for each position."""
    size, key_width, addresses = forest.head_size, stored.column_count // 2, forest.path_addresses
    scale, heads_per_key = np.float32(1 / math.sqrt(size)), context.column_count // key_width
    for row in range(context.row_count):
        key_count, index = forest.tokens[row, POSITION] + 1, row
        for key in range(key_count):
            addresses[key] = forest.tokens[index, ADDRESS] + stored.address
            index = forest.tokens[index, PARENT_INDEX]
        scores = slice_columns(workspace, 0, key_count)
        for start in range(0, context.column_count, size):
            query, offset = get_address(projections, row, start), start // size // heads_per_key * size
            for key in range(key_count):
                score = _compute_dot_product(query, addresses[key] + offset * FLOAT32_BYTES, size)
                store_scalar(scores.address + key * FLOAT32_BYTES, score * scale)
            apply_softmax(scores, 0)
            for column in range(0, size, WIDE_LANE_COUNT):
                total, value_offset = broadcast_wide(0.0), (key_width + offset + column) * FLOAT32_BYTES
                for key in range(key_count):
                    value = load_wide_float32(addresses[key] + value_offset, size - column)
                    total = multiply_add(value, load_scalar(scores.address + key * FLOAT32_BYTES), total)
                store_vector(slice_columns(context, start, size), row, column, total)
