"""The linear layers' matrix products in int8, on the operands of `quantization`."""

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.compilation import HAS_AVX512, compile_kernel
from splittune.engine.kernels.layouts import (
    DEPTH_BLOCK_SIZE,
    PANEL_STRIDE,
    PANEL_WIDTH,
    TERMS_OFFSET,
    WORD_BYTES,
    WORDS_OFFSET,
    count_words,
    get_packed_size,
    get_scale_address,
)
from splittune.engine.kernels.matrices import FLOAT32_BYTES, INT8_BYTES, Matrix, round_up, slice_rows
from splittune.engine.kernels.microkernel import BLOCK_WIDTH, build_int8_microkernel
from splittune.engine.kernels.vectors import VECTOR_BYTES

_BLOCK_HEIGHT = 6 if HAS_AVX512 else 4
_GRADIENT_BLOCK_HEIGHT = 4  # Divides PANEL_WIDTH.
_GRADIENT_STRIP_HEIGHT = 256  # Half of a tile's float32 total fits the L2 cache beside the operands.

_multiply_block = build_int8_microkernel(_BLOCK_HEIGHT, has_row_terms=False)
_multiply_gradient_block = build_int8_microkernel(_GRADIENT_BLOCK_HEIGHT, has_row_terms=True)


@compile_kernel
def multiply_packed(inputs: Matrix, weights: int, bias: int, addend: Matrix, outputs: Matrix) -> None:
    """Like `products.multiply_packed`. Without an addend, this adds the weights' terms, centers @ weights."""
    block_count, adds_terms = (inputs.row_count + _BLOCK_HEIGHT - 1) // _BLOCK_HEIGHT, addend.address == 0
    # The blocks of one panel together prefetch the next panel, at an even rate.
    prefetch_stride = min(VECTOR_BYTES, PANEL_STRIDE // block_count + 1)
    for depth_start in range(0, inputs.column_count, DEPTH_BLOCK_SIZE):
        word_count = (
            round_up(min(DEPTH_BLOCK_SIZE, inputs.column_count - depth_start), PANEL_WIDTH) // WORD_BYTES
        )
        left, scales = inputs.address + depth_start, get_scale_address(inputs, 0, depth_start)
        for panel_start in range(0, outputs.column_count, PANEL_WIDTH):
            next_panel = weights + WORDS_OFFSET + word_count * PANEL_STRIDE
            for column in range(panel_start, panel_start + PANEL_WIDTH, BLOCK_WIDTH):
                right, offset = weights + (column - panel_start) * WORD_BYTES, column * FLOAT32_BYTES
                for block_index in range(block_count):
                    row = block_index * _BLOCK_HEIGHT
                    _multiply_block(
                        word_count,
                        (left + row * inputs.row_stride, inputs.row_stride, WORD_BYTES),
                        (scales + row * inputs.row_stride, inputs.row_stride),
                        right,
                        right + TERMS_OFFSET if adds_terms else 0,
                        bias + offset if bias else 0,
                        (
                            addend.address + row * addend.row_stride + offset if addend.address else 0,
                            addend.row_stride,
                        ),
                        (outputs.address + row * outputs.row_stride + offset, outputs.row_stride),
                        (next_panel + block_index * word_count * prefetch_stride, prefetch_stride),
                    )
            weights = next_panel
        bias, addend = 0, outputs


@compile_kernel
def accumulate_gradient(operands: npt.NDArray[np.int64], total: Matrix, is_initialized: bool) -> None:
    """Like `products.accumulate_gradient`, for results of `quantization.pack_columns`."""
    for strip_start in range(0, total.row_count, _GRADIENT_STRIP_HEIGHT):
        strip = slice_rows(total, strip_start, _GRADIENT_STRIP_HEIGHT)
        for index in range(len(operands)):
            word_count = count_words(operands[index, 2], INT8_BYTES)
            panel_bytes = WORDS_OFFSET + word_count * PANEL_STRIDE
            left, right = operands[index, 0] + strip_start // PANEL_WIDTH * panel_bytes, operands[index, 1]
            following = operands[(index + 1) % len(operands)]
            next_left = following[0] + get_packed_size(following[2], strip_start, INT8_BYTES)
            for column in range(0, strip.column_count, BLOCK_WIDTH):
                right_panel = right + column // PANEL_WIDTH * panel_bytes
                right_block = right_panel + column % PANEL_WIDTH * WORD_BYTES
                # The first blocks of a column prefetch the next right panel, and the others a left panel.
                is_last = column + PANEL_WIDTH >= strip.column_count
                prefetch = following[1] if is_last else right_panel + panel_bytes
                for row in range(0, strip.row_count, _GRADIENT_BLOCK_HEIGHT):
                    if row == _GRADIENT_STRIP_HEIGHT // 2:
                        prefetch = next_left + column // PANEL_WIDTH * panel_bytes // 2
                    prefetch_stride = 9 if row < _GRADIENT_STRIP_HEIGHT // 2 else 5
                    left_block = left + row // PANEL_WIDTH * panel_bytes + row % PANEL_WIDTH * WORD_BYTES
                    address = strip.address + row * strip.row_stride + column * FLOAT32_BYTES
                    _multiply_gradient_block(
                        word_count,
                        (left_block + WORDS_OFFSET, WORD_BYTES, PANEL_STRIDE),
                        (left_block, FLOAT32_BYTES),
                        right_block,
                        right_block + TERMS_OFFSET,
                        0,
                        (address if is_initialized or index else 0, strip.row_stride),
                        (address, strip.row_stride),
                        (prefetch, prefetch_stride),
                    )
                    prefetch += word_count * prefetch_stride
