"""Multiplies the plus pass of float16 uploads in float32 (journal/1880).

Float16 alone takes the whole error that a scalar may have, so these rows cannot afford the int16 products'.
Their differences can. The weights come from the float32 tiles or a frozen matrix's codes (journal/2000),
so the model needs no second packed copy. The inputs are centered, as those of an int16 product are.
"""

from typing import NamedTuple

from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    add_rows,
    combine_rows,
    copy_matrix,
    get_address,
    slice_columns,
    slice_rows,
    stream_rows,
    transpose_matrix,
)
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.engine.kernels.layers.uploads import IS_FLOAT16, Uploads
from splittune.engine.kernels.products import dispatch, float_products, weight_panels
from splittune.engine.kernels.products.layouts import (
    ABSENT_PASS,
    DEPTH_BLOCK_SIZE,
    PANEL_STRIDE,
    PANEL_WIDTH,
    PassOperands,
    get_panel_offset,
    get_row_capacity,
)
from splittune.engine.kernels.program import task_queue
from splittune.engine.kernels.updates import weight_tiles

_PANEL_BYTES = (1 + DEPTH_BLOCK_SIZE) * PANEL_STRIDE  # The first row has the terms.
_SUMS_STRIDE = DEPTH_BLOCK_SIZE * FLOAT32_BYTES + VECTOR_BYTES


class UnpackedWeights(NamedTuple):
    tiles: weight_tiles.WeightTiles
    pipe: int  # Receives `task_queue.VERSION_LOST` if a tile has passed its packed version.


class Product(NamedTuple):
    weights: int  # The address of the matrix's forward copy, whose version the product uses.
    bias: int
    inputs: Matrix  # A target of `gather_rows`.
    calibration: Matrix  # Present only if the matrix is frozen.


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
def gather_rows(uploads: Uploads, start: int, source: Matrix, centers: Matrix, target: Matrix) -> None:
    """Append the float16 rows of source - centers to the earlier ones. source starts at uploads[start]."""
    for row in range(source.row_count):
        if uploads[start + row, IS_FLOAT16]:
            target_row = _select_rows(target, count_rows(uploads[: start + row]), 1)
            combine_rows(slice_rows(source, row, 1), centers, -1.0, target_row)


@compile_inline
def _select_rows(matrix: Matrix, start: int, count: int) -> Matrix:
    """Like `slice_rows`, but count is exact."""
    address = get_address(matrix, start, 0)
    return Matrix(address, matrix.row_stride, count, matrix.column_count, matrix.element_type)


@compile_kernel
def _transfer_rows(uploads: Uploads, sums: Matrix, rows: Matrix, start: int, is_stored: bool) -> None:
    """Store sums in the float16 rows from the column start on, or else add those rows to sums."""
    index, rows = 0, slice_columns(rows, start, sums.column_count)
    for row in range(len(uploads)):
        if uploads[row, IS_FLOAT16]:
            if is_stored:
                copy_matrix(slice_rows(sums, index, 1), slice_rows(rows, row, 1))
            else:
                add_rows(slice_rows(rows, row, 1), slice_rows(sums, index, 1))
            index += 1


@compile_kernel
def _multiply_block(
    product: Product,
    tile: Matrix,
    is_transposed: bool,
    origin: tuple[int, int],
    width: int,
    sums: Matrix,
    workspace: int,
) -> None:
    """Add the product with the 512 x 512 weights at origin, (depth, column), to sums. Depth 0 sets them.

    tile starts with those weights, unless the matrix is frozen. width is that of the whole matrix.
    """
    (depth_start, start), depth, panel = origin, product.inputs.column_count, workspace + PANEL_STRIDE
    inputs = slice_columns(product.inputs, depth_start, DEPTH_BLOCK_SIZE)
    for column in range(0, sums.column_count, PANEL_WIDTH):
        codes = product.weights + get_panel_offset(
            depth, width, depth_start, start + column, ElementType.INT16
        )
        bias = product.bias + (start + column) * FLOAT32_BYTES if product.bias and not depth_start else 0
        weight_panels.read_terms(codes, inputs.column_count, bias, workspace)
        if product.calibration.address:
            constants = slice_columns(product.calibration, depth_start, DEPTH_BLOCK_SIZE)
            weight_panels.widen_panel(codes, constants, panel)
        elif is_transposed:
            transpose_matrix(
                slice_rows(slice_columns(tile, 0, DEPTH_BLOCK_SIZE), column, PANEL_WIDTH),
                Matrix(panel, PANEL_STRIDE, inputs.column_count, PANEL_WIDTH, ElementType.FLOAT32),
            )
        else:
            strip = slice_columns(tile, column, PANEL_WIDTH)
            float_products.pack_panels(strip, panel, ElementType.FLOAT32, False)
        outputs = slice_columns(sums, column, PANEL_WIDTH)
        float_products.multiply_packed(
            inputs, panel, workspace, outputs if depth_start else ABSENT_MATRIX, outputs
        )


@compile_kernel
def multiply_rows(
    weights: UnpackedWeights, product: Product, uploads: Uploads, plus: PassOperands, workspace: int
) -> None:
    """Set the outputs of plus: the float16 rows from product.inputs, and the others from plus.inputs."""
    inputs, width = _select_rows(product.inputs, 0, count_rows(uploads)), plus.outputs.column_count
    product = Product(product.weights, product.bias, inputs, product.calibration)
    is_frozen, panel = product.calibration.address != 0, workspace + weight_tiles.TILE_BYTES
    tile_index, is_transposed = (
        (0, False) if is_frozen else weight_tiles.find_tile(weights.tiles, product.weights)
    )
    uncopied = PassOperands(plus.inputs, plus.addend, plus.outputs, ABSENT_MATRIX)
    tile = ABSENT_MATRIX  # The unused columns of the last loaded one.
    for start in range(0, width, DEPTH_BLOCK_SIZE):
        column_count = min(DEPTH_BLOCK_SIZE, width - start)
        sums = Matrix(panel + _PANEL_BYTES, _SUMS_STRIDE, inputs.row_count, column_count, ElementType.FLOAT32)
        for depth_start in range(0, inputs.column_count, DEPTH_BLOCK_SIZE):
            if not is_frozen and tile.column_count <= 0:
                version = weights.tiles.packed_versions[tile_index]
                tile = weight_tiles.load_tile(weights.tiles, version, tile_index, workspace)
                if not tile.address:
                    task_queue.send_value(weights.pipe, task_queue.VERSION_LOST)
                    return
                tile_index += 1
            _multiply_block(product, tile, is_transposed, (depth_start, start), width, sums, panel)
            tile = slice_columns(tile, DEPTH_BLOCK_SIZE, tile.column_count)
        if plus.addend.address:  # It can be the outputs, which the int16 product overwrites.
            _transfer_rows(uploads, sums, plus.addend, start, False)
        if inputs.row_count < len(uploads):
            columns = start, start + column_count
            dispatch.multiply_passes(product.weights, product.bias, uncopied, ABSENT_PASS, columns)
        _transfer_rows(uploads, sums, plus.outputs, start, True)
    if plus.plus_outputs.address:
        stream_rows(plus.outputs, plus.plus_outputs)
