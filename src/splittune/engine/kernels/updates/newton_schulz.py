"""Muon's approximate orthogonalization of blocks of rows."""

import math

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType, get_element_size
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    compute_squared_norm,
    copy_matrix,
    get_address,
    load_vector,
    round_up,
    slice_rows,
    store_vector,
)
from splittune.engine.kernels.codegen.memory import load_scalar, store_float32
from splittune.engine.kernels.codegen.vectors import LANE_COUNT, VECTOR_BYTES
from splittune.engine.kernels.products.float_products import (
    compute_gram,
    multiply_packed,
    pack_panels,
)
from splittune.engine.kernels.products.layouts import DEPTH_BLOCK_SIZE, PANEL_WIDTH, get_packed_size

# Indexes of the temporary matrices in the workspace.
_ITERATE, _GRAM, _LEFT, _RIGHT, _TEMPORARY_COUNT = range(5)
# Exceeds the norm of any block whose squares underflow. The iteration diverges if a norm is underestimated.
_MIN_NORM = 1e-12


@compile_inline
def compute_inverse_norm(matrix: Matrix) -> float:
    return 1 / (math.sqrt(compute_squared_norm(matrix)) + _MIN_NORM)


@compile_inline
def _get_temporary_size(block: Matrix) -> int:
    longer_side = round_up(max(block.row_count, block.column_count), PANEL_WIDTH)
    return (round_up(block.row_count, PANEL_WIDTH) + LANE_COUNT) * (longer_side + LANE_COUNT) * FLOAT32_BYTES


def get_workspace_size(matrix: Matrix, block_row_count: int) -> int:
    """Return the number of bytes that orthogonalize_rows needs."""
    return _TEMPORARY_COUNT * _get_temporary_size(slice_rows(matrix, 0, block_row_count))


@compile_inline
def _get_temporary(
    workspace: tuple[int, int], index: int, row_count: int, column_count: int, element_type: ElementType
) -> Matrix:
    """Return a padded matrix in workspace, which is (address, size of one temporary)."""
    row_stride = round_up(column_count, PANEL_WIDTH) * get_element_size(element_type) + VECTOR_BYTES
    return Matrix(workspace[0] + index * workspace[1], row_stride, row_count, column_count, element_type)


@compile_kernel
def scale_matrix(source: Matrix, target: Matrix, factor: float) -> None:
    for row in range(source.row_count):
        for column in range(0, source.column_count, LANE_COUNT):
            store_vector(target, row, column, load_vector(source, row, column) * factor)


@compile_kernel
def _add_diagonal(matrix: Matrix, value: float) -> None:
    for index in range(matrix.row_count):
        address = get_address(matrix, index, index)
        store_float32(address, 1, load_scalar(address) + value)


@compile_kernel
def _multiply_rounded(
    left: Matrix, right: Matrix, output: Matrix, element_type: ElementType, workspace: tuple[int, int]
) -> None:
    """Set output, which may be a factor, to the product of left and right rounded to element_type."""
    rounded = _get_temporary(workspace, _LEFT, left.row_count, left.column_count, element_type)
    packed = _get_temporary(workspace, _RIGHT, right.row_count, right.column_count, element_type).address
    copy_matrix(left, rounded)
    for row in range(0, right.row_count, DEPTH_BLOCK_SIZE):
        address = packed + get_packed_size(row, right.column_count, element_type)
        pack_panels(slice_rows(right, row, DEPTH_BLOCK_SIZE), address, element_type, False)
    multiply_packed(rounded, packed, 0, ABSENT_MATRIX, output)


@compile_kernel
def _compute_rounded_gram(
    matrix: Matrix, gram: Matrix, element_type: ElementType, workspace: tuple[int, int]
) -> None:
    """Set gram, which may be matrix, to matrix @ matrix.T, with matrix rounded to element_type."""
    rounded = _get_temporary(workspace, _LEFT, matrix.row_count, matrix.column_count, element_type)
    copy_matrix(matrix, rounded)
    compute_gram(rounded, gram, _get_temporary(workspace, _RIGHT, 0, 0, element_type).address)


@compile_kernel
def orthogonalize_rows(
    matrix: Matrix,
    block_row_count: int,
    coefficients: npt.NDArray[np.float64],
    factor: float,
    element_type: ElementType,
    address: int,
) -> None:
    """Normalize each block of rows, apply Newton-Schulz iterations, and multiply the result by factor.

    Each row (a, b, c) of coefficients maps X to (a + b G + c G^2) X with G = X X^T. address is that of
    the workspace.
    """
    for start in range(0, matrix.row_count, block_row_count):
        block = slice_rows(matrix, start, block_row_count)
        height, width, workspace = block.row_count, block.column_count, (address, _get_temporary_size(block))
        iterate = _get_temporary(workspace, _ITERATE, height, width, ElementType.FLOAT32)
        gram = _get_temporary(workspace, _GRAM, height, height, ElementType.FLOAT32)
        scale_matrix(block, iterate, compute_inverse_norm(block))
        for index in range(len(coefficients)):
            _compute_rounded_gram(iterate, gram, element_type, workspace)
            # The polynomial is c (G + shift)^2 + a - c shift^2, and a symmetric square costs half a product.
            linear, cubic, quintic = coefficients[index, 0], coefficients[index, 1], coefficients[index, 2]
            shift = cubic / (2 * quintic)
            _add_diagonal(gram, shift)
            _compute_rounded_gram(gram, gram, element_type, workspace)
            scale_matrix(gram, gram, quintic)
            _add_diagonal(gram, linear - quintic * shift * shift)
            _multiply_rounded(gram, iterate, iterate, element_type, workspace)
        scale_matrix(iterate, block, factor)
