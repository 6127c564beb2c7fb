"""Finds a matrix's dominant directions, and adds products of thin factors.

Every matrix is float32, in memory that is padded to multiples of 16 x 16.
"""

from typing import NamedTuple

from splittune.engine.kernels.codegen.compilation import HAS_AVX512, compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    add_rows,
    clear_matrix,
    get_address,
    load_vector,
    round_up,
    slice_rows,
    store_vector,
    transpose_matrix,
)
from splittune.engine.kernels.codegen.vectors import (
    LANE_COUNT,
    VECTOR_BYTES,
    Vector,
    broadcast_scalar,
    keep_lanes,
    multiply_add,
    reduce_sum,
)
from splittune.engine.kernels.products.microkernel import BLOCK_WIDTH, build_microkernel
from splittune.engine.kernels.updates.newton_schulz import compute_inverse_norm, scale_matrix

RANK = LANE_COUNT

_MAX_SECOND_SCALE = 1000.0
_BLOCK_HEIGHT = 8 if HAS_AVX512 else 4
_WIDE_BLOCK_HEIGHT = 4

_multiply_block = build_microkernel(_BLOCK_HEIGHT, LANE_COUNT)
_multiply_wide_block = build_microkernel(_WIDE_BLOCK_HEIGHT, BLOCK_WIDTH)


class Factors(NamedTuple):
    """Stands for left.T @ right."""

    left: Matrix  # [RANK, row_count]
    right: Matrix  # [RANK, column_count]
    scratch: int  # The address of memory for the transposes of both.


@compile_inline
def get_factors_size(row_count: int, column_count: int) -> int:
    """Return the number of bytes that view_factors needs."""
    side_sum = round_up(row_count, LANE_COUNT) + round_up(column_count, LANE_COUNT)
    return 2 * (side_sum + LANE_COUNT) * VECTOR_BYTES


@compile_inline
def view_factors(matrix: Matrix, address: int) -> Factors:
    """Return uninitialized factors for a matrix of that shape."""
    # An extra cache line keeps a column's values in different cache sets.
    left_stride = (round_up(matrix.row_count, LANE_COUNT) + LANE_COUNT) * FLOAT32_BYTES
    right_stride = (round_up(matrix.column_count, LANE_COUNT) + LANE_COUNT) * FLOAT32_BYTES
    left = Matrix(address, left_stride, RANK, matrix.row_count, ElementType.FLOAT32)
    right = Matrix(get_address(left, RANK, 0), right_stride, RANK, matrix.column_count, ElementType.FLOAT32)
    return Factors(left, right, get_address(right, RANK, 0))


@compile_kernel
def _multiply_matrices(left: tuple[int, int, int], right: Matrix, output: Matrix, is_added: bool) -> None:
    """Set or add left @ right. left is (address, stride between rows, stride between columns)."""
    is_wide = output.column_count % BLOCK_WIDTH == 0  # A wide block needs half as many loads.
    for row in range(0, output.row_count, _WIDE_BLOCK_HEIGHT if is_wide else _BLOCK_HEIGHT):
        for column in range(0, output.column_count, BLOCK_WIDTH if is_wide else LANE_COUNT):
            address = get_address(output, row, column)
            arguments = (
                False,
                right.row_count,
                (left[0] + row * left[1], left[1], left[2]),
                (get_address(right, 0, column), right.row_stride),
                0,
                (address if is_added else 0, output.row_stride),
                (address, output.row_stride),
                (address, 0),
            )
            if is_wide:
                _multiply_wide_block(*arguments)
            else:
                _multiply_block(*arguments)


@compile_kernel
def _orthonormalize_rows(matrix: Matrix) -> Vector:
    """Apply Gram-Schmidt, and return the factor that scaled each row, in that row's lane.

    The second pass removes the first one's rounding errors. A row that it cancels too depends on the earlier
    rows, and becomes zero.
    """
    scales = broadcast_scalar(0.0)
    for row in range(matrix.row_count):
        row_scale = 1.0
        for pass_index in range(2):
            for other in range(row):
                products = broadcast_scalar(0.0)
                for column in range(0, matrix.column_count, LANE_COUNT):
                    value = load_vector(matrix, other, column)
                    products = multiply_add(value, load_vector(matrix, row, column), products)
                factor = -reduce_sum(products)
                for column in range(0, matrix.column_count, LANE_COUNT):
                    value = load_vector(matrix, other, column)
                    store_vector(
                        matrix, row, column, multiply_add(value, factor, load_vector(matrix, row, column))
                    )
            vector = slice_rows(matrix, row, 1)
            scale = compute_inverse_norm(vector)
            scale_matrix(vector, vector, 0.0 if pass_index and scale > _MAX_SECOND_SCALE else scale)
            row_scale *= scale
        scales = keep_lanes(scales, row, row_scale)
    return scales


@compile_kernel
def _project_rows(matrix: Matrix, factors: Factors, scales: Vector) -> None:
    """Set factors.left to diag(scales) @ factors.right @ matrix.T."""
    basis = Matrix(factors.scratch, VECTOR_BYTES, matrix.column_count, RANK, ElementType.FLOAT32)
    address = get_address(basis, round_up(basis.row_count, LANE_COUNT), 0)
    image = Matrix(address, VECTOR_BYTES, matrix.row_count, RANK, ElementType.FLOAT32)
    transpose_matrix(factors.right, basis)
    _multiply_matrices((matrix.address, matrix.row_stride, FLOAT32_BYTES), basis, image, False)
    for row in range(image.row_count):
        store_vector(image, row, 0, load_vector(image, row, 0) * scales)
    transpose_matrix(image, factors.left)


@compile_kernel
def factorize_matrix(matrix: Matrix, factors: Factors) -> None:
    """Approximate the matrix's dominant directions, by one pass of subspace iteration from sums of its rows.

    The rows of factors.left are orthonormal or zero, and factors.right is factors.left @ matrix.
    """
    left, right = factors.left, factors.right
    clear_matrix(right)
    for row in range(0, matrix.row_count, RANK):
        add_rows(slice_rows(matrix, row, RANK), right)
    _orthonormalize_rows(right)
    _project_rows(matrix, factors, broadcast_scalar(1.0))
    _orthonormalize_rows(left)
    _multiply_matrices((left.address, left.row_stride, FLOAT32_BYTES), matrix, right, False)


@compile_kernel
def add_product(factors: Factors, total: Matrix) -> None:
    left = factors.left
    _multiply_matrices((left.address, FLOAT32_BYTES, left.row_stride), factors.right, total, True)


@compile_kernel
def find_directions(matrix: Matrix, factors: Factors) -> Vector:
    """Set factors.right to estimates of the dominant right singular vectors, and return 1 / their values."""
    factorize_matrix(matrix, factors)
    return _orthonormalize_rows(factors.right)


@compile_kernel
def scale_directions(matrix: Matrix, factors: Factors, scales: Vector) -> None:
    """Multiply each row's components along factors.right by scales. factors.left is overwritten."""
    _project_rows(matrix, factors, scales - 1.0)
    add_product(factors, matrix)
