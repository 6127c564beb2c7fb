"""The interface of the linear layers' products. Each function calls the module of its operands' type.

The trace selects the types (see `precision`). FLOAT32 supports every product, INT16 and INT15 those of
the forward passes, and `precision.BYTE_TYPE` those of the backward pass.
"""

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_kernel
from splittune.engine.kernels.codegen.elements import (
    FLOAT32_BYTES,
    ElementType,
    has_byte_codes,
    has_integer_codes,
    has_short_codes,
)
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    add_rows,
    combine_rows,
    copy_matrix,
    slice_columns,
    slice_rows,
    transpose_matrix,
)
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.engine.kernels.products import (
    float_products,
    int8_operands,
    int16_operands,
    integer_products,
    weight_panels,
)
from splittune.engine.kernels.products.layouts import (
    DEPTH_BLOCK_SIZE,
    PANEL_STRIDE,
    PANEL_WIDTH,
    PassOperands,
    get_weights_size,
)

_STAGING_STRIDE = DEPTH_BLOCK_SIZE * FLOAT32_BYTES + VECTOR_BYTES
_STAGING_BYTES = PANEL_WIDTH * _STAGING_STRIDE
PACKING_WORKSPACE_BYTES = 2 * _STAGING_BYTES + weight_panels.WORKSPACE_BYTES
ROW_WORKSPACE_BYTES = max(int8_operands.ROW_WORKSPACE_BYTES, int16_operands.ROW_WORKSPACE_BYTES)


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
    calibration: Matrix,
    address: int,
    element_type: ElementType,
    workspace: int,
) -> None:
    """Pack at most 512 x 512 float32 weights or their transpose, using PACKING_WORKSPACE_BYTES bytes.

    Only INT16 has a calibration; see `weight_panels`.
    """
    depth = weights.column_count if is_transposed else weights.row_count
    for start in range(0, weights.row_count if is_transposed else weights.column_count, PANEL_WIDTH):
        strip = (
            slice_rows(weights, start, PANEL_WIDTH)
            if is_transposed
            else slice_columns(weights, start, PANEL_WIDTH)
        )
        if is_transposed != has_integer_codes(element_type):  # Quantization reads the depth along rows.
            strip = _transpose_strip(strip, workspace)
        panel = address + get_weights_size(depth, start, element_type)
        if has_integer_codes(element_type):
            weight_panels.pack_weight_panel(
                strip, calibration, panel, element_type, workspace + 2 * _STAGING_BYTES
            )
        else:
            float_products.pack_panels(strip, panel, element_type, True)
    memory.fence_stores()


@compile_kernel
def pack_copies(
    weights: Matrix, transposed: Matrix, plain: Matrix, calibration: Matrix, workspace: int
) -> None:
    """Call `pack_weights` for each copy that is present.

    weights may have over 512 columns if it has all rows of its matrix, as the copies are then contiguous.
    """
    for target, is_transposed in ((transposed, True), (plain, False)):
        for start in range(0, weights.column_count if target.address else 0, DEPTH_BLOCK_SIZE):
            constants = ABSENT_MATRIX
            if target.element_type == ElementType.INT16:
                constants = (
                    slice_columns(calibration, start, DEPTH_BLOCK_SIZE) if is_transposed else calibration
                )
            depth, width = (start, weights.row_count) if is_transposed else (weights.row_count, start)
            address = target.address + get_weights_size(depth, width, target.element_type)
            block = slice_columns(weights, start, DEPTH_BLOCK_SIZE)
            pack_weights(block, is_transposed, constants, address, target.element_type, workspace)


@compile_kernel
def round_rows(source: Matrix, subtrahend: Matrix, factors: Matrix, target: Matrix, workspace: int) -> None:
    """Set a left operand to (source - subtrahend) * factors.

    Only the forward passes can have a subtrahend, and only shorts have factors.
    """
    if has_short_codes(target.element_type):
        int16_operands.quantize_rows(source, subtrahend, factors, target, True, workspace)
    elif has_byte_codes(target.element_type):
        int8_operands.quantize_rows(source, target, True, workspace)
    else:
        combine_rows(source, subtrahend, -1.0, target)


@compile_kernel
def multiply_passes(
    weights: int, bias: int, plus: PassOperands, difference: PassOperands, columns: tuple[int, int]
) -> None:
    """Set each pass's outputs to inputs @ weights + addend, and add the optional bias to those of plus.

    The backward pass has no difference. Rows of bias and outputs are padded to whole panels. An integer
    product computes only the range columns, which starts at a panel, and skips plus if the address of its
    inputs is 0. A float32 product needs the whole range, and copies no outputs.
    """
    if has_integer_codes(plus.inputs.element_type):
        integer_products.multiply_passes(weights, bias, plus, difference, columns)
        return
    float_products.multiply_packed(plus.inputs, weights, bias, plus.addend, plus.outputs)
    if difference.inputs.address:
        float_products.multiply_packed(difference.inputs, weights, 0, difference.addend, difference.outputs)
        if difference.plus_outputs.address:
            add_rows(difference.plus_outputs, difference.outputs)


@compile_kernel
def pack_gradient_operand(source: Matrix, target: Matrix, is_left: bool, column_totals: Matrix) -> None:
    """Write an operand of `accumulate_gradient`, and add its column sums to the optional column_totals."""
    if has_byte_codes(target.element_type):
        int8_operands.pack_columns(source, target.address, target.element_type, is_left, column_totals)
    else:
        float_products.pack_panels(source, target.address, target.element_type, True)
        if column_totals.address:
            add_rows(source, column_totals)


@compile_kernel
def accumulate_gradient(
    operands: npt.NDArray[np.int64], element_type: ElementType, total: Matrix, is_initialized: bool
) -> None:
    """See `float_products.accumulate_gradient`."""
    if has_byte_codes(element_type):
        integer_products.accumulate_gradient(operands, total, is_initialized)
    else:
        float_products.accumulate_gradient(operands, total, is_initialized)
