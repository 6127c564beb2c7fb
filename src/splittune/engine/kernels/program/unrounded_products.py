"""Multiplies the plus pass of float16 uploads in float32 (journal/1880).

Float16 alone takes the whole error that a scalar may have, so these rows cannot afford the int16 products'.
Their differences can. The weights come from the float32 tiles, so the model needs no second packed copy.
"""

from typing import NamedTuple

from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    combine_rows,
    copy_matrix,
    get_address,
    slice_columns,
    slice_rows,
)
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.engine.kernels.layers.uploads import IS_FLOAT16, Uploads
from splittune.engine.kernels.products import float_products
from splittune.engine.kernels.products.layouts import (
    DEPTH_BLOCK_SIZE,
    PANEL_STRIDE,
    PassOperands,
    get_row_capacity,
)
from splittune.engine.kernels.program import task_queue
from splittune.engine.kernels.updates import weight_tiles

_PANEL_BYTES = DEPTH_BLOCK_SIZE * PANEL_STRIDE
_SUMS_STRIDE = DEPTH_BLOCK_SIZE * FLOAT32_BYTES + VECTOR_BYTES


class UnpackedWeights(NamedTuple):
    tiles: weight_tiles.WeightTiles
    pipe: int  # Receives `task_queue.VERSION_LOST` if a tile has passed its packed version.


def get_workspace_size(row_count: int) -> int:
    return weight_tiles.TILE_BYTES + _PANEL_BYTES + get_row_capacity(row_count) * _SUMS_STRIDE


@compile_inline
def count_rows(uploads: Uploads) -> int:
    """Return the number of float16 rows."""
    row_count = 0
    for row in range(len(uploads)):
        row_count += uploads[row, IS_FLOAT16]
    return row_count


@compile_kernel
def gather_rows(uploads: Uploads, start: int, source: Matrix, target: Matrix) -> None:
    """Append the float16 rows of source, whose first is row start of uploads, to the earlier ones."""
    for row in range(source.row_count):
        if uploads[start + row, IS_FLOAT16]:
            copy_matrix(
                slice_rows(source, row, 1), _select_rows(target, count_rows(uploads[: start + row]), 1)
            )


@compile_inline
def _select_rows(matrix: Matrix, start: int, count: int) -> Matrix:
    """Like `slice_rows`, but count is exact."""
    address = get_address(matrix, start, 0)
    return Matrix(address, matrix.row_stride, count, matrix.column_count, matrix.element_type)


@compile_kernel
def _scatter_rows(uploads: Uploads, sums: Matrix, plus: PassOperands, start: int) -> None:
    """Set the float16 rows of the outputs, from the column start on, to sums plus the optional addend."""
    index = 0
    for row in range(len(uploads)):
        if uploads[row, IS_FLOAT16]:
            addend, outputs = ABSENT_MATRIX, slice_columns(plus.outputs, start, sums.column_count)
            if plus.addend.address:
                addend = slice_rows(slice_columns(plus.addend, start, sums.column_count), row, 1)
            combine_rows(slice_rows(sums, index, 1), addend, 1.0, slice_rows(outputs, row, 1))
            index += 1


@compile_kernel
def multiply_rows(
    weights: UnpackedWeights,
    packed_address: int,
    bias: int,
    uploads: Uploads,
    inputs: Matrix,
    plus: PassOperands,
    workspace: int,
) -> None:
    """Overwrite the float16 rows of the outputs of plus, given inputs as a target of `gather_rows`.

    packed_address is that of the matrix's forward copy, whose version the product uses.
    """
    inputs, width = _select_rows(inputs, 0, count_rows(uploads)), plus.outputs.column_count
    tile_index, panel = (
        weight_tiles.find_tile(weights.tiles, packed_address),
        workspace + weight_tiles.TILE_BYTES,
    )
    for start in range(0, width, DEPTH_BLOCK_SIZE):
        column_count = min(DEPTH_BLOCK_SIZE, width - start)
        sums = Matrix(panel + _PANEL_BYTES, _SUMS_STRIDE, inputs.row_count, column_count, ElementType.FLOAT32)
        for depth_start in range(0, inputs.column_count, DEPTH_BLOCK_SIZE):
            version = weights.tiles.packed_versions[tile_index]
            tile = weight_tiles.load_tile(weights.tiles, version, tile_index, workspace)
            if not tile.address:
                task_queue.send_value(weights.pipe, task_queue.VERSION_LOST)
                return
            float_products.multiply_transposed(
                slice_columns(inputs, depth_start, DEPTH_BLOCK_SIZE),
                tile,
                bias + start * FLOAT32_BYTES if bias and not depth_start else 0,
                depth_start > 0,
                sums,
                panel,
            )
            tile_index += 1
        _scatter_rows(uploads, sums, plus, start)
