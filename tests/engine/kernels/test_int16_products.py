"""The int16 products on operands at the limits of their codes and of their sums."""

import numpy as np
import pytest

from splittune.engine.kernels.codegen.compilation import compile_entry_point
from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.kernels.codegen.matrices import ABSENT_MATRIX, Arena, Matrix, round_up, view_array
from splittune.engine.kernels.products import dispatch
from splittune.engine.kernels.products.layouts import (
    ABSENT_PASS,
    PANEL_WIDTH,
    PassOperands,
    get_row_capacity,
    get_row_stride,
    get_weights_size,
)

_pack_weights, _round_rows, _multiply_passes = map(
    compile_entry_point, (dispatch.pack_weights, dispatch.round_rows, dispatch.multiply_passes)
)


def multiply_matrices(inputs, weights, centers=0, factors=1, input_type=ElementType.INT16):
    """Return inputs @ weights.T, for one tile of weights."""
    (row_count, depth), width, arenas = inputs.shape, len(weights), [Arena() for _ in range(3)]
    calibration = np.array(
        [np.broadcast_to(row, depth) for row in (centers, factors, 1 / factors)], np.float32
    )
    workspace = arenas[0].reserve_bytes(dispatch.PACKING_WORKSPACE_BYTES)
    packed = arenas[1].reserve_bytes(get_weights_size(depth, width, ElementType.INT16))
    row_stride, capacity = get_row_stride(depth, input_type), get_row_capacity(row_count)
    rows = Matrix(arenas[2].reserve_bytes(capacity * row_stride), row_stride, row_count, depth, input_type)
    outputs = np.full((capacity, round_up(width, PANEL_WIDTH)), np.nan, np.float32)[:row_count, :width]
    center_rows = view_array(calibration[:1])._replace(row_stride=0)

    _pack_weights(view_array(weights), True, view_array(calibration), packed, ElementType.INT16, workspace)
    _round_rows(view_array(inputs), center_rows, view_array(calibration[1:2]), rows, workspace)
    plus = PassOperands(rows, ABSENT_MATRIX, view_array(outputs), ABSENT_MATRIX)
    _multiply_passes(packed, 0, plus, ABSENT_PASS, (0, plus.outputs.column_count))
    return outputs


@pytest.mark.parametrize("depth", [512, 97])
@pytest.mark.parametrize("magnitude", [1e-12, 1, 1e12])
@pytest.mark.parametrize("input_type", [ElementType.INT16, ElementType.INT15])
def test_parallel_operands_do_not_overflow(depth, magnitude, input_type):
    """Each row meets itself and its negation, which reaches the bound of Cauchy-Schwarz."""
    rng = np.random.default_rng(0)
    is_used = np.arange(depth) < np.array([1, 2, 7, 8, 9, 33, 64, 128, 129, 300, 511, 512])[:, None]
    rows = np.concatenate([is_used, rng.permuted(is_used, axis=1), is_used * rng.normal(size=depth)])
    rows = np.concatenate([rows, -rows]).astype(np.float32)

    outputs = multiply_matrices(rows * np.float32(magnitude), rows, input_type=input_type)

    norms = np.linalg.norm(rows, axis=1)
    assert (np.abs(outputs / magnitude - rows @ rows.T) <= 1e-3 * np.outer(norms, norms)).all()


def test_error_of_normal_operands_is_that_of_12_bit_codes():
    inputs, weights = np.random.default_rng(0).normal(size=(2, 100, 512)).astype(np.float32)

    errors = multiply_matrices(inputs, weights) - inputs.astype(np.float64) @ weights.T

    assert errors.std() / np.sqrt(512) < 1.2 * np.sqrt(2 / 12) / 2**12


@pytest.mark.parametrize("magnitude", [0, 1e-42, 1e-25, 1e-20])
def test_rows_whose_squares_underflow_give_no_larger_outputs(magnitude):
    outputs = multiply_matrices(np.full((3, 512), magnitude, np.float32), np.ones((5, 512), np.float32))

    assert (outputs >= 0).all() and (outputs <= 2 * 512 * magnitude).all()


@pytest.mark.parametrize("value", [np.nan, np.inf])
@pytest.mark.parametrize("input_type", [ElementType.INT16, ElementType.INT15])
@pytest.mark.parametrize("column", [0, 299])
def test_non_finite_value_affects_only_its_row(value, input_type, column):
    inputs = np.ones((12, 300), np.float32)
    inputs[4, column] = value

    outputs = multiply_matrices(inputs, np.ones((5, 300), np.float32), input_type=input_type)

    assert np.isfinite(outputs).all(axis=1).tolist() == [row != 4 for row in range(12)]


@pytest.mark.parametrize("row_count", [1, 11, 23, 95, 200])
def test_centers_and_factors_cancel(row_count):
    rng = np.random.default_rng(row_count)
    sizes, centers = np.exp(3 * rng.normal(size=500)), 100 * rng.normal(size=500)
    inputs = ((centers + rng.normal(size=(row_count, 500))) * sizes).astype(np.float32)
    weights = (rng.normal(size=(70, 500)) / sizes).astype(np.float32)

    outputs = multiply_matrices(inputs, weights, centers * sizes, 1 / sizes)

    np.testing.assert_allclose(outputs, inputs.astype(np.float64) @ weights.T, atol=0.03)
