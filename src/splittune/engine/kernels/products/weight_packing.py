"""Packs one block of a weight matrix for the forward and the backward pass."""

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType, has_byte_codes
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    copy_matrix,
    slice_columns,
    slice_rows,
    transpose_matrix,
)
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.engine.kernels.products import quantization
from splittune.engine.kernels.products.float_products import pack_panels
from splittune.engine.kernels.products.layouts import (
    DEPTH_BLOCK_SIZE,
    PANEL_STRIDE,
    PANEL_WIDTH,
    get_weights_size,
)

_STAGING_STRIDE = DEPTH_BLOCK_SIZE * FLOAT32_BYTES + VECTOR_BYTES
_STAGING_BYTES = PANEL_WIDTH * _STAGING_STRIDE
PACKING_WORKSPACE_BYTES = 2 * _STAGING_BYTES + quantization.WEIGHT_WORKSPACE_BYTES


@compile_kernel
def _transpose_strip(strip: Matrix, workspace: int) -> Matrix:
    """Return the transpose of at most 64 rows or 64 columns, whose memory need not be padded."""
    height, width = strip.row_count, strip.column_count
    strides = (_STAGING_STRIDE, PANEL_STRIDE) if height <= PANEL_WIDTH else (PANEL_STRIDE, _STAGING_STRIDE)
    padded = Matrix(workspace, strides[0], height, width, ElementType.FLOAT32)
    transposed = Matrix(workspace + _STAGING_BYTES, strides[1], width, height, ElementType.FLOAT32)
    copy_matrix(strip, padded)
    transpose_matrix(padded, transposed)
    return transposed


@compile_kernel
def pack_weights(
    weights: Matrix,
    is_transposed: bool,
    centers: Matrix,
    address: int,
    element_type: ElementType,
    workspace: int,
) -> None:
    """Pack at most 512 x 512 float32 weights or their transpose, using PACKING_WORKSPACE_BYTES bytes.

    See `quantization.pack_weight_panel` for the optional centers.
    """
    depth = weights.column_count if is_transposed else weights.row_count
    for start in range(0, weights.row_count if is_transposed else weights.column_count, PANEL_WIDTH):
        strip = (
            slice_rows(weights, start, PANEL_WIDTH)
            if is_transposed
            else slice_columns(weights, start, PANEL_WIDTH)
        )
        if is_transposed != has_byte_codes(element_type):  # Quantization reads the depth along rows.
            strip = _transpose_strip(strip, workspace)
        panel = address + get_weights_size(depth, start, element_type)
        if has_byte_codes(element_type):
            quantization.pack_weight_panel(
                strip, centers, panel, element_type, workspace + 2 * _STAGING_BYTES
            )
        else:
            pack_panels(strip, panel, element_type, True)
    memory.fence_stores()
