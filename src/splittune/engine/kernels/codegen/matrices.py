"""Views of row-major matrices in raw memory, and copies between them."""

import threading
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import (
    FLOAT32_BYTES,
    ElementType,
    cast_element_type,
    get_element_size,
)
from splittune.engine.kernels.codegen.vectors import (
    LANE_COUNT,
    VECTOR_BYTES,
    WIDE_LANE_COUNT,
    Vector,
    broadcast_scalar,
    multiply_add,
    reduce_sum,
)


class Matrix(NamedTuple):
    """A view that does not keep its memory alive. An absent optional matrix has address 0."""

    address: int
    row_stride: int  # In bytes, like all strides.
    row_count: int
    column_count: int
    element_type: ElementType


ABSENT_MATRIX = Matrix(0, 0, 0, 0, ElementType.FLOAT32)


def view_array(array: npt.NDArray[Any]) -> Matrix:
    """Return a view of a two-dimensional array of 32-bit values with contiguous rows."""
    assert array.ndim == 2 and (array.shape[1] == 1 or array.strides[1] == array.itemsize)
    assert array.itemsize == FLOAT32_BYTES
    return Matrix(array.ctypes.data, array.strides[0], array.shape[0], array.shape[1], ElementType.FLOAT32)


def build_table(matrices: Sequence[Matrix]) -> npt.NDArray[np.int64]:
    """Return the fields of matrices as rows, for read_matrix."""
    return np.array(matrices, np.int64).reshape(-1, len(Matrix._fields))


class Arena:
    """Uninitialized, vector-aligned memory that is reused, so that its pages fault only once."""

    def __init__(self) -> None:
        self._memory = np.empty(0, np.uint8)

    def reserve_bytes(self, size_bytes: int) -> int:
        """Return the address of size_bytes bytes. This invalidates earlier results."""
        if len(self._memory) < size_bytes + VECTOR_BYTES:
            self._memory = np.empty(max(size_bytes + VECTOR_BYTES, 2 * len(self._memory)), np.uint8)
        return round_up(self._memory.ctypes.data, VECTOR_BYTES)


class ThreadArena(Arena, threading.local):
    """A separate arena for each thread."""


@compile_inline
def round_up(value: int, multiple: int) -> int:
    return (value + multiple - 1) // multiple * multiple


@compile_inline
def get_address(matrix: Matrix, row: int, column: int) -> int:
    return matrix.address + row * matrix.row_stride + column * get_element_size(matrix.element_type)


@compile_inline
def slice_rows(matrix: Matrix, start: int, max_count: int) -> Matrix:
    row_count = min(max_count, matrix.row_count - start)
    address = matrix.address + start * matrix.row_stride
    return Matrix(address, matrix.row_stride, row_count, matrix.column_count, matrix.element_type)


@compile_inline
def slice_columns(matrix: Matrix, start: int, max_count: int) -> Matrix:
    column_count = min(max_count, matrix.column_count - start)
    address = matrix.address + start * get_element_size(matrix.element_type)
    return Matrix(address, matrix.row_stride, matrix.row_count, column_count, matrix.element_type)


@compile_inline
def read_matrix(table: npt.NDArray[np.int64], row: int, start: int) -> Matrix:
    """Return the view whose fields are in a row of table, from the column start on."""
    address, row_stride = table[row, start], table[row, start + 1]
    element_type = cast_element_type(table[row, start + 4])
    return Matrix(address, row_stride, table[row, start + 2], table[row, start + 3], element_type)


@compile_inline
def load_vector(matrix: Matrix, row: int, column: int) -> Vector:
    """Return 16 values of a float32 matrix from (row, column) on, with zeros beyond the last column."""
    address = matrix.address + row * matrix.row_stride + column * FLOAT32_BYTES
    return memory.load_float32(address, matrix.column_count - column)


@compile_inline
def store_vector(matrix: Matrix, row: int, column: int, value: Vector) -> None:
    """Store value in a float32 matrix from (row, column) on, except for lanes beyond the last column."""
    address = matrix.address + row * matrix.row_stride + column * FLOAT32_BYTES
    memory.store_float32(address, matrix.column_count - column, value)


@compile_inline
def load_converted(matrix: Matrix, row: int, column: int) -> Vector:
    """Like load_vector, for a float32 or bfloat16 matrix."""
    if matrix.element_type == ElementType.BFLOAT16:
        return memory.load_bfloat16(get_address(matrix, row, column), matrix.column_count - column)
    return load_vector(matrix, row, column)


@compile_inline
def load_wide(matrix: Matrix, row: int, column: int) -> Vector:
    """Like load_vector, for a wide vector. The functions that store take both widths."""
    address = matrix.address + row * matrix.row_stride + column * FLOAT32_BYTES
    return memory.load_wide_float32(address, matrix.column_count - column)


@compile_inline
def load_wide_converted(matrix: Matrix, row: int, column: int) -> Vector:
    if matrix.element_type == ElementType.BFLOAT16:
        return memory.load_wide_bfloat16(get_address(matrix, row, column), matrix.column_count - column)
    return load_wide(matrix, row, column)


@compile_inline
def prefetch_wide(matrix: Matrix, row: int, column: int) -> None:
    """Prefetch what `load_wide` reads."""
    address = matrix.address + row * matrix.row_stride + column * FLOAT32_BYTES
    for offset in range(0, WIDE_LANE_COUNT * FLOAT32_BYTES, VECTOR_BYTES):
        memory.prefetch_line(address + offset)


@compile_inline
def prefetch_wide_converted(matrix: Matrix, row: int, column: int) -> None:
    """Prefetch what `load_wide_converted` reads from a bfloat16 matrix, or half of that in float32."""
    address = get_address(matrix, row, column)
    for offset in range(0, WIDE_LANE_COUNT * FLOAT32_BYTES // 2, VECTOR_BYTES):
        memory.prefetch_line(address + offset)


@compile_inline
def store_converted(matrix: Matrix, row: int, column: int, value: Vector) -> None:
    """Like store_vector, for a float32 or bfloat16 matrix."""
    if matrix.element_type == ElementType.BFLOAT16:
        memory.store_bfloat16(get_address(matrix, row, column), matrix.column_count - column, value)
    else:
        store_vector(matrix, row, column, value)


@compile_kernel
def clear_matrix(matrix: Matrix) -> None:
    for row in range(matrix.row_count):
        for column in range(0, matrix.column_count, LANE_COUNT):
            store_vector(matrix, row, column, broadcast_scalar(0.0))


@compile_kernel
def copy_matrix(source: Matrix, target: Matrix) -> None:
    """Copy float32 values, rounding them to the type of target."""
    for row in range(source.row_count):
        for column in range(0, source.column_count, WIDE_LANE_COUNT):
            prefetch_wide(source, row + 2, column)
            store_converted(target, row, column, load_wide(source, row, column))


@compile_kernel
def stream_rows(source: Matrix, target: Matrix) -> None:
    """Copy padded float32 rows past the caches; see `memory.store_nontemporal`."""
    for row in range(source.row_count):
        for column in range(0, source.column_count, LANE_COUNT):
            memory.store_nontemporal(get_address(target, row, column), load_vector(source, row, column))


@compile_kernel
def combine_rows(source: Matrix, terms: Matrix, sign: float, target: Matrix) -> None:
    """Set target, in float32 or bfloat16, to source plus sign times the optional terms."""
    for row in range(source.row_count):
        for column in range(0, source.column_count, WIDE_LANE_COUNT):
            prefetch_wide(source, row + 2, column)
            value = load_wide(source, row, column)
            if terms.address:
                value = multiply_add(load_wide(terms, row, column), sign, value)
            store_converted(target, row, column, value)


@compile_kernel
def add_rows(source: Matrix, totals: Matrix) -> None:
    """Add source to float32 totals. If the row_stride of totals is 0, it receives the column sums."""
    for row in range(source.row_count):
        for column in range(0, source.column_count, WIDE_LANE_COUNT):
            prefetch_wide(source, row + 2, column)
            prefetch_wide(totals, row + 2, column)
            total = load_wide(totals, row, column) + load_wide_converted(source, row, column)
            store_vector(totals, row, column, total)


@compile_kernel
def compute_squared_norm(matrix: Matrix) -> float:
    total = 0.0
    for row in range(matrix.row_count):
        squares = broadcast_scalar(0.0)
        for column in range(0, matrix.column_count, LANE_COUNT):
            value = load_vector(matrix, row, column)
            squares = multiply_add(value, value, squares)
        total += reduce_sum(squares)
    return total


@compile_kernel
def transpose_matrix(source: Matrix, target: Matrix) -> None:
    """Transpose float32 values. The memory of both matrices must be padded to multiples of 16 x 16."""
    for row in range(0, source.row_count, LANE_COUNT):
        for column in range(0, source.column_count, LANE_COUNT):
            source_address, target_address = (
                get_address(source, row, column),
                get_address(target, column, row),
            )
            memory.transpose_block(source_address, source.row_stride, target_address, target.row_stride)
