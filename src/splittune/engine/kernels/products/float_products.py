"""Matrix products in float32, and in bfloat16 for Muon."""

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    get_address,
    load_converted,
    load_vector,
    round_up,
    slice_columns,
    slice_rows,
    transpose_matrix,
)
from splittune.engine.kernels.codegen.vectors import LANE_COUNT, VECTOR_BYTES, broadcast_scalar
from splittune.engine.kernels.products.layouts import (
    DEPTH_BLOCK_SIZE,
    PANEL_STRIDE,
    PANEL_WIDTH,
    WORD_BYTES,
    count_words,
)
from splittune.engine.kernels.products.microkernel import BLOCK_WIDTH, build_microkernel

_BLOCK_HEIGHT = 6  # Products read and write rows up to the next multiple of this.
_GRADIENT_BLOCK_HEIGHT = 4  # Divides PANEL_WIDTH.
_GRADIENT_STRIP_HEIGHT = 256  # Half of a tile's float32 total fits the L2 cache beside the operands.

_multiply_block = build_microkernel(_BLOCK_HEIGHT, BLOCK_WIDTH)
_multiply_gradient_block = build_microkernel(_GRADIENT_BLOCK_HEIGHT, BLOCK_WIDTH)


@compile_kernel
def pack_panels(source: Matrix, address: int, element_type: ElementType, bypasses_caches: bool) -> None:
    """Write source at address as a packed matrix, padded with zeros."""
    word_count = count_words(source.row_count, element_type)
    for word_index in range(word_count):
        for column in range(0, round_up(source.column_count, PANEL_WIDTH), LANE_COUNT):
            if element_type == ElementType.BFLOAT16:
                row = 2 * word_index
                high = (
                    load_converted(source, row + 1, column)
                    if row + 1 < source.row_count
                    else broadcast_scalar(0.0)
                )
                words = memory.interleave_bfloat16(load_converted(source, row, column), high)
            else:
                words = load_vector(source, word_index, column)
            offset = (column // PANEL_WIDTH * word_count + word_index) * PANEL_WIDTH + column % PANEL_WIDTH
            if bypasses_caches:
                memory.store_nontemporal(address + offset * WORD_BYTES, words)
            else:
                memory.store_full_vector(address + offset * WORD_BYTES, words)
    memory.fence_stores()


@compile_inline
def _clear_word_padding(matrix: Matrix) -> None:
    """Clear the unused half of each row's last word, which could hold a stale NaN."""
    if matrix.element_type == ElementType.BFLOAT16 and matrix.column_count % 2:
        for row in range(matrix.row_count):
            memory.store_bfloat16(get_address(matrix, row, matrix.column_count), 1, 0.0)


@compile_kernel
def multiply_packed(inputs: Matrix, weights: int, bias: int, addend: Matrix, outputs: Matrix) -> None:
    """Set outputs = inputs @ weights + bias + addend. Rows of the last three are padded to whole panels."""
    is_bfloat16 = inputs.element_type == ElementType.BFLOAT16
    _clear_word_padding(inputs)
    # The blocks of one panel together prefetch the next panel, at an even rate.
    block_count = (inputs.row_count + _BLOCK_HEIGHT - 1) // _BLOCK_HEIGHT
    prefetch_stride = min(VECTOR_BYTES, (PANEL_STRIDE + block_count - 1) // block_count)
    for depth_start in range(0, inputs.column_count, DEPTH_BLOCK_SIZE):
        left = slice_columns(inputs, depth_start, DEPTH_BLOCK_SIZE)
        word_count = count_words(left.column_count, left.element_type)
        for panel_start in range(0, outputs.column_count, PANEL_WIDTH):
            next_panel = weights + word_count * PANEL_STRIDE
            for column in range(panel_start, panel_start + PANEL_WIDTH, BLOCK_WIDTH):
                for block_index in range(block_count):
                    row = block_index * _BLOCK_HEIGHT
                    _multiply_block(
                        is_bfloat16,
                        word_count,
                        (left.address + row * left.row_stride, left.row_stride, WORD_BYTES),
                        (weights + (column - panel_start) * WORD_BYTES, PANEL_STRIDE),
                        bias + column * FLOAT32_BYTES if bias else 0,
                        (get_address(addend, row, column) if addend.address else 0, addend.row_stride),
                        (get_address(outputs, row, column), outputs.row_stride),
                        (next_panel + block_index * word_count * prefetch_stride, prefetch_stride),
                    )
            weights = next_panel
        bias, addend = 0, outputs


@compile_kernel
def compute_gram(inputs: Matrix, gram: Matrix, panel_address: int) -> None:
    """Set gram = inputs @ inputs.T, using one panel at panel_address. Upper blocks are copied by symmetry."""
    _clear_word_padding(inputs)
    word_count = count_words(inputs.column_count, inputs.element_type)
    for start in range(0, inputs.row_count, PANEL_WIDTH):
        rows, stop = slice_rows(inputs, start, inputs.row_count), min(start + PANEL_WIDTH, inputs.row_count)
        transpose_matrix(  # Transposing words, instead of values, gives the packed layout directly.
            Matrix(rows.address, rows.row_stride, stop - start, word_count, ElementType.FLOAT32),
            Matrix(panel_address, PANEL_STRIDE, word_count, stop - start, ElementType.FLOAT32),
        )
        columns = slice_columns(gram, start, PANEL_WIDTH)
        multiply_packed(rows, panel_address, 0, ABSENT_MATRIX, slice_rows(columns, start, gram.row_count))
        upper = slice_columns(slice_rows(gram, start, PANEL_WIDTH), stop, gram.column_count)
        transpose_matrix(slice_rows(columns, stop, gram.row_count), upper)


@compile_kernel
def accumulate_gradient(operands: npt.NDArray[np.int64], total: Matrix, is_initialized: bool) -> None:
    """Add each microbatch's left.T @ right in order to total, whose memory is padded to whole panels.

    A row of operands is (address of packed left, address of packed right, token count). Unless
    is_initialized, the earlier content of total is ignored.
    """
    for strip_start in range(0, total.row_count, _GRADIENT_STRIP_HEIGHT):
        strip = slice_rows(total, strip_start, _GRADIENT_STRIP_HEIGHT)
        for index in range(len(operands)):
            word_count = operands[index, 2]
            panel_bytes = word_count * PANEL_STRIDE
            left, right = operands[index, 0] + strip_start // PANEL_WIDTH * panel_bytes, operands[index, 1]
            for column in range(0, strip.column_count, BLOCK_WIDTH):
                right_block = right + column // PANEL_WIDTH * panel_bytes + column % PANEL_WIDTH * WORD_BYTES
                for row in range(0, strip.row_count, _GRADIENT_BLOCK_HEIGHT):
                    left_block = left + row // PANEL_WIDTH * panel_bytes + row % PANEL_WIDTH * WORD_BYTES
                    address = get_address(strip, row, column)
                    _multiply_gradient_block(
                        False,
                        word_count,
                        (left_block, WORD_BYTES, PANEL_STRIDE),
                        (right_block, PANEL_STRIDE),
                        0,
                        (address if is_initialized or index else 0, strip.row_stride),
                        (address, strip.row_stride),
                        (address, 0),
                    )
