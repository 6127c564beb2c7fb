"""The int8 products on operands whose codes are at their limit."""

import numpy as np
import pytest

from splittune.engine.kernels.codegen.compilation import compile_entry_point
from splittune.engine.kernels.codegen.matrices import ABSENT_MATRIX, Arena, Matrix, view_array
from splittune.engine.kernels.layers.clipping import SEGMENT_LENGTH
from splittune.engine.kernels.products.dispatch import PACKING_WORKSPACE_BYTES, pack_weights
from splittune.engine.kernels.products.int8_operands import ROW_WORKSPACE_BYTES, pack_columns, quantize_rows
from splittune.engine.kernels.products.integer_products import (
    accumulate_gradient,
    multiply_passes,
)
from splittune.engine.kernels.products.layouts import (
    ABSENT_PASS,
    PANEL_WIDTH,
    PassOperands,
    get_packed_size,
    get_row_capacity,
    get_row_stride,
    get_weights_size,
)
from splittune.engine.kernels.products.precision import BYTE_TYPE

_pack_columns, _accumulate_gradient = map(compile_entry_point, (pack_columns, accumulate_gradient))
_pack_weights, _quantize_rows, _multiply_passes = map(
    compile_entry_point, (pack_weights, quantize_rows, multiply_passes)
)


@pytest.mark.parametrize("group_count", range(1, 9))
def test_product_of_rows_does_not_saturate_if_all_rotated_values_have_the_same_magnitude(group_count):
    identity, arenas = np.eye(PANEL_WIDTH, dtype=np.float32), [Arena(), Arena(), Arena()]
    values, depth = np.tile(np.concatenate([identity, -identity]), group_count), group_count * PANEL_WIDTH
    workspace = arenas[0].reserve_bytes(PACKING_WORKSPACE_BYTES + ROW_WORKSPACE_BYTES)
    weights = arenas[1].reserve_bytes(get_weights_size(depth, len(values), BYTE_TYPE))
    row_stride = get_row_stride(depth, BYTE_TYPE)
    address = arenas[2].reserve_bytes(get_row_capacity(len(values)) * row_stride)
    inputs = Matrix(address, row_stride, *values.shape, BYTE_TYPE)
    outputs = np.full((get_row_capacity(len(values)), len(values)), np.nan, np.float32)[: len(values)]
    _pack_weights(view_array(values), True, ABSENT_MATRIX, weights, BYTE_TYPE, workspace)
    _quantize_rows(view_array(values), inputs, True, workspace)

    operands = PassOperands(inputs, ABSENT_MATRIX, view_array(outputs), ABSENT_MATRIX)
    _multiply_passes(weights, 0, operands, ABSENT_PASS, (0, operands.outputs.column_count))

    np.testing.assert_allclose(outputs, values @ values.T, atol=0.01 * group_count)


# The second count exceeds the longest microbatch, which ends with a note of 65,535 tokens.
@pytest.mark.parametrize("token_count", [8, 2**16 + 8 * SEGMENT_LENGTH])
@pytest.mark.parametrize("magnitude", [0, 1e-12, 1, 1e12])
def test_extreme_codes_neither_saturate_nor_overflow(token_count, magnitude):
    signs = np.outer(np.repeat([1, -1], token_count // 2), np.resize([1, -1], PANEL_WIDTH))
    values, arenas = (magnitude * signs).astype(np.float32), [Arena(), Arena()]
    size_bytes = get_packed_size(token_count, PANEL_WIDTH, BYTE_TYPE)
    addresses = [arena.reserve_bytes(size_bytes) for arena in arenas]
    for address, is_left in zip(addresses, (True, False), strict=True):
        _pack_columns(view_array(values), address, BYTE_TYPE, is_left, ABSENT_MATRIX)
    total = np.full((PANEL_WIDTH, PANEL_WIDTH), np.nan, np.float32)

    _accumulate_gradient(np.array([[*addresses, token_count]]), view_array(total), False)

    np.testing.assert_allclose(total, values.T.astype(np.float64) @ values, rtol=2e-3)


@pytest.mark.parametrize("token_count", [2, 14, 16, 18, 30, 32, 60, 62, 64, 66, 198, 512, 514])
def test_product_is_exact_for_each_combination_of_extreme_codes(token_count):
    """The sums of INT7's pairs reach both ends of a byte's range, and the last words form no pair."""
    rng, arenas = np.random.default_rng(0), [Arena(), Arena()]
    signs = np.resize([1, -1], (2, PANEL_WIDTH, token_count))  # Each column's mean is 0.
    operands = np.zeros((2, token_count + 2, PANEL_WIDTH), np.float32)
    operands[:, :token_count] = rng.permuted(signs, axis=2).transpose(0, 2, 1)
    left, right = operands[:, :token_count]
    size_bytes = get_packed_size(token_count, PANEL_WIDTH, BYTE_TYPE)
    addresses = [arena.reserve_bytes(size_bytes) for arena in arenas]
    for values, address, is_left in zip((left, right), addresses, (True, False), strict=True):
        _pack_columns(view_array(values), address, BYTE_TYPE, is_left, ABSENT_MATRIX)
    total = np.full((PANEL_WIDTH, PANEL_WIDTH), np.nan, np.float32)

    _accumulate_gradient(np.array([[*addresses, token_count]]), view_array(total), False)

    np.testing.assert_allclose(total, left.T @ right, rtol=1e-6)


@pytest.mark.parametrize("magnitude", [1e-22, 1, 1e20])
def test_parallel_columns_do_not_overflow(magnitude):
    """Each column meets itself, with any number of nonzero values. Squares of magnitude leave the range."""
    rng, arenas, token_count = np.random.default_rng(0), [Arena(), Arena()], 300
    is_used = np.arange(token_count)[:, None] < np.geomspace(2, token_count, PANEL_WIDTH)
    values = (is_used * rng.choice([-1, 1], is_used.shape) * rng.uniform(0.8, 1, is_used.shape)).astype("f4")
    addresses = [
        arena.reserve_bytes(get_packed_size(token_count, PANEL_WIDTH, BYTE_TYPE)) for arena in arenas
    ]
    for address, factor, is_left in zip(addresses, (magnitude, 1), (True, False), strict=True):
        scaled = values * np.float32(factor)
        _pack_columns(view_array(scaled), address, BYTE_TYPE, is_left, ABSENT_MATRIX)
    total = np.full((PANEL_WIDTH, PANEL_WIDTH), np.nan, np.float32)

    _accumulate_gradient(np.array([[*addresses, token_count]]), view_array(total), False)

    norms = np.linalg.norm(values, axis=0)
    assert (np.abs(total / magnitude - values.T @ values) <= 0.04 * np.outer(norms, norms)).all()
