"""One tile's optimizer step, from encoded gradients to the encoded update, in one call."""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_entry_point, compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType, cast_element_type
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    load_vector,
    read_matrix,
    round_up,
    slice_columns,
    slice_rows,
    store_vector,
)
from splittune.engine.kernels.codegen.vectors import (
    LANE_COUNT,
    broadcast_scalar,
    compute_square_root,
    multiply_add,
    reduce_maximum,
    select_maximum,
)
from splittune.engine.kernels.updates import low_rank, newton_schulz
from splittune.engine.kernels.updates.encodings import encode_rows, sum_encoded

_DIRECTION, _FIRST_MOMENT, _SECOND_MOMENT, _TEMPORARY_COUNT = range(4)
_MIN_SQUARED_NORM = 1e-30


class Hyperparameters(NamedTuple):
    gradient_norm: float  # The summed gradient is scaled to this norm.
    first_moment_decay: float
    second_moment_decay: float
    factor: float  # The update is the direction times factor,
    key_factor: float  # and times key_factor in key_rows and in key_columns.
    key_rows: tuple[int, int]  # The start and the count, like the next.
    key_columns: tuple[int, int]
    min_direction_scale: float  # See `_orthogonalize_direction`. 1 disables the scaling.
    dominant_factor: float  # Multiplies the update along the dominant input directions.
    block_row_count: int
    coefficients: npt.NDArray[np.float64]  # See `newton_schulz.orthogonalize_rows`.
    element_type: int  # The ElementType of the operands of Muon's products.


@compile_inline
def _get_row_capacity(update: Matrix) -> int:
    return round_up(update.row_count, LANE_COUNT) if update.row_count > 1 else 1


@compile_inline
def _get_temporary(workspace: int, index: int, update: Matrix) -> Matrix:
    # An extra cache line keeps a column's values in different cache sets.
    row_stride = (round_up(update.column_count, LANE_COUNT) + LANE_COUNT) * FLOAT32_BYTES
    address = workspace + index * _get_row_capacity(update) * row_stride
    return Matrix(address, row_stride, update.row_count, update.column_count, ElementType.FLOAT32)


def get_workspace_size(update: Matrix, block_row_count: int | None) -> int:
    """Return the number of bytes that compute_tile_update needs. block_row_count is None for Adam."""
    own_bytes = _get_temporary(0, _TEMPORARY_COUNT, update).address + low_rank.get_factors_size(
        update.row_count, update.column_count
    )
    return own_bytes + (newton_schulz.get_workspace_size(update, block_row_count) if block_row_count else 0)


@compile_kernel
def _update_moments(
    direction: Matrix, first: Matrix, second: Matrix, uses_adam: bool, settings: Hyperparameters
) -> None:
    """Replace the gradient in direction with Adam's direction, or with Nesterov momentum."""
    scale = settings.gradient_norm * newton_schulz.compute_inverse_norm(direction)
    for row in range(direction.row_count):
        for column in range(0, direction.column_count, LANE_COUNT):
            value = load_vector(direction, row, column) * scale
            mean = multiply_add(load_vector(first, row, column) - value, settings.first_moment_decay, value)
            store_vector(first, row, column, mean)
            if uses_adam:
                square = value * value
                square = multiply_add(
                    load_vector(second, row, column) - square, settings.second_moment_decay, square
                )
                store_vector(second, row, column, square)
                value = mean / (compute_square_root(square) + 1e-12)
            else:
                value = multiply_add(mean - value, settings.first_moment_decay, value)
            store_vector(direction, row, column, value)


@compile_kernel
def _normalize_columns(matrix: Matrix, scales: Matrix) -> None:
    """Scale each nonzero column to a norm of 1. The first row of scales is overwritten."""
    for column in range(0, matrix.column_count, LANE_COUNT):
        store_vector(scales, 0, column, broadcast_scalar(_MIN_SQUARED_NORM))
    for row in range(matrix.row_count):
        for column in range(0, matrix.column_count, LANE_COUNT):
            value = load_vector(matrix, row, column)
            store_vector(scales, 0, column, multiply_add(value, value, load_vector(scales, 0, column)))
    for column in range(0, matrix.column_count, LANE_COUNT):
        store_vector(scales, 0, column, 1.0 / compute_square_root(load_vector(scales, 0, column)))
    for row in range(matrix.row_count):
        for column in range(0, matrix.column_count, LANE_COUNT):
            store_vector(
                matrix, row, column, load_vector(matrix, row, column) * load_vector(scales, 0, column)
            )


@compile_kernel
def _orthogonalize_direction(
    direction: Matrix, factors: low_rank.Factors, scratch: Matrix, settings: Hyperparameters
) -> None:
    """Apply Muon, and shrink the dominant input directions before and after it.

    The layer's inputs are largest along those, so an update of the usual size would overshoot (journal/0262).
    """
    scales = broadcast_scalar(1.0)
    if settings.min_direction_scale < 1:
        reciprocals = low_rank.find_directions(direction, factors)
        scales = compute_square_root(reciprocals / reduce_maximum(reciprocals))
        scales = select_maximum(scales, settings.min_direction_scale)
        low_rank.scale_directions(direction, factors, scales)
    _normalize_columns(direction, scratch)
    newton_schulz.orthogonalize_rows(
        direction,
        settings.block_row_count,
        settings.coefficients,
        settings.factor,
        cast_element_type(settings.element_type),
        scratch.address,
    )
    if settings.min_direction_scale < 1:
        low_rank.scale_directions(direction, factors, scales * settings.dominant_factor)


@compile_entry_point
def sum_gradients(gradients: npt.NDArray[np.int64], totals: npt.NDArray[np.int64], workspace: int) -> None:
    """Encode the sum as the one matrix of totals. The arguments are like those of `compute_tile_update`."""
    encoded = read_matrix(totals, 0, 0)
    address = workspace + low_rank.get_factors_size(encoded.row_count, encoded.column_count)
    total = _get_temporary(address, _DIRECTION, encoded)
    sum_encoded(gradients, 0, len(gradients), total, workspace)
    encode_rows(total, encoded, workspace)


@compile_entry_point
def compute_tile_update(
    gradients: npt.NDArray[np.int64],
    old_moments: npt.NDArray[np.int64],
    new_moments: npt.NDArray[np.int64],
    update: Matrix,
    settings: Hyperparameters,
    workspace: int,
) -> None:
    """Run Adam if new_moments has two rows, and otherwise Muon, with momentum if it has one.

    A row of the arrays holds the fields of an encoded Matrix. Missing rows of old_moments count as zeros.
    The element_type of update is a plain integer; see `compile_entry_point`.
    """
    update = Matrix(*update[:4], cast_element_type(update.element_type))
    factors_address = workspace
    workspace += low_rank.get_factors_size(update.row_count, update.column_count)
    direction, uses_adam = _get_temporary(workspace, _DIRECTION, update), len(new_moments) == 2
    first, second = (
        _get_temporary(workspace, _FIRST_MOMENT, update),
        _get_temporary(workspace, _SECOND_MOMENT, update),
    )
    sum_encoded(gradients, 0, len(gradients), direction, factors_address)
    for index in range(len(new_moments)):
        sum_encoded(old_moments, index, index + 1, second if index else first, factors_address)
    if len(new_moments):
        _update_moments(direction, first, second, uses_adam, settings)
    for index in range(len(new_moments)):
        encode_rows(second if index else first, read_matrix(new_moments, index, 0), factors_address)
    if uses_adam:
        newton_schulz.scale_matrix(direction, direction, settings.factor)
    else:
        _orthogonalize_direction(
            direction, low_rank.view_factors(direction, factors_address), first, settings
        )
    for keys in (slice_rows(direction, *settings.key_rows), slice_columns(direction, *settings.key_columns)):
        newton_schulz.scale_matrix(keys, keys, settings.key_factor)
    encode_rows(direction, update, factors_address)
