"""The linear layers' matrix products in int8, on the operands of `quantization`."""

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.compilation import HAS_AVX512, compile_kernel
from splittune.engine.kernels.elements import FLOAT32_BYTES, ElementType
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
    get_weights_size,
)
from splittune.engine.kernels.matrices import ABSENT_MATRIX, Matrix, round_up, slice_columns, slice_rows
from splittune.engine.kernels.microkernel import BLOCK_WIDTH, build_int8_microkernel
from splittune.engine.kernels.vectors import VECTOR_BYTES

_BLOCK_HEIGHT = 6 if HAS_AVX512 else 4
_GRADIENT_BLOCK_HEIGHT = 4  # Divides PANEL_WIDTH.
_GRADIENT_STRIP_HEIGHT = 256  # Half of a tile's float32 total fits the L2 cache beside the operands.
# In bytes per word: the blocks of half of a strip cover one panel and its header.
_PREFETCH_STRIDE = PANEL_STRIDE * 2 * _GRADIENT_BLOCK_HEIGHT // _GRADIENT_STRIP_HEIGHT + 2

_multiply_block = build_int8_microkernel(_BLOCK_HEIGHT, has_row_terms=False)
_multiply_gradient_block = build_int8_microkernel(_GRADIENT_BLOCK_HEIGHT, has_row_terms=True)


@compile_kernel
def _multiply_panel(
    inputs: Matrix,
    depth_start: int,
    panel: int,
    constants: tuple[int, int],
    addend: Matrix,
    outputs: Matrix,
    prefetches: bool,
) -> None:
    """Compute 64 columns of outputs over one depth block. constants has two rows to add, or zeros."""
    word_count = round_up(min(DEPTH_BLOCK_SIZE, inputs.column_count - depth_start), PANEL_WIDTH) // WORD_BYTES
    left, scales = inputs.address + depth_start, get_scale_address(inputs, 0, depth_start)
    # The blocks together prefetch the next panel, at an even rate.
    block_count = (inputs.row_count + _BLOCK_HEIGHT - 1) // _BLOCK_HEIGHT
    prefetch = panel + WORDS_OFFSET + word_count * PANEL_STRIDE
    prefetch_stride = (
        min(VECTOR_BYTES, PANEL_STRIDE * BLOCK_WIDTH // PANEL_WIDTH // block_count + 1) if prefetches else 0
    )
    for offset in range(0, PANEL_STRIDE, BLOCK_WIDTH * FLOAT32_BYTES):
        for row in range(0, inputs.row_count, _BLOCK_HEIGHT):
            _multiply_block(
                word_count,
                (left + row * inputs.row_stride, inputs.row_stride, WORD_BYTES),
                (scales + row * inputs.row_stride, inputs.row_stride),
                panel + offset,
                constants[0] + offset if constants[0] else 0,
                constants[1] + offset if constants[1] else 0,
                (
                    addend.address + row * addend.row_stride + offset if addend.address else 0,
                    addend.row_stride,
                ),
                (outputs.address + row * outputs.row_stride + offset, outputs.row_stride),
                (prefetch, prefetch_stride),
            )
            prefetch += word_count * prefetch_stride


@compile_kernel
def multiply_passes(
    inputs: Matrix, weights: int, bias: int, outputs: Matrix, differences: Matrix, minus_outputs: Matrix
) -> None:
    """Set outputs = (inputs + centers) @ weights + bias, and minus_outputs = outputs + differences @ weights.

    bias and the last two are optional. Rows of bias and the outputs are padded to whole panels.
    """
    depth, width = inputs.column_count, outputs.column_count
    block_count = (depth + DEPTH_BLOCK_SIZE - 1) // DEPTH_BLOCK_SIZE
    # Both products share the last depth block's pass, while its weights and the outputs are cached.
    for index in range(2 * block_count - 1 if differences.address else block_count):
        depth_start = index % block_count * DEPTH_BLOCK_SIZE
        panel = weights + get_weights_size(depth_start, width, ElementType.INT8)
        panel_bytes = get_weights_size(
            min(DEPTH_BLOCK_SIZE, depth - depth_start), PANEL_WIDTH, ElementType.INT8
        )
        has_difference = differences.address != 0 and index >= block_count - 1
        for column in range(0, width, PANEL_WIDTH):
            plus, minus = (
                slice_columns(outputs, column, PANEL_WIDTH),
                slice_columns(minus_outputs, column, PANEL_WIDTH),
            )
            if index < block_count:
                constants = panel + TERMS_OFFSET, bias + column * FLOAT32_BYTES if bias and index == 0 else 0
                _multiply_panel(
                    inputs,
                    depth_start,
                    panel,
                    constants,
                    plus if index else ABSENT_MATRIX,
                    plus,
                    not has_difference,
                )
            if has_difference:
                _multiply_panel(
                    differences,
                    depth_start,
                    panel,
                    (0, 0),
                    plus if index < block_count else minus,
                    minus,
                    True,
                )
            panel += panel_bytes


@compile_kernel
def accumulate_gradient(operands: npt.NDArray[np.int64], total: Matrix, is_initialized: bool) -> None:
    """Like `products.accumulate_gradient`, for results of `quantization.pack_columns`."""
    for strip_start in range(0, total.row_count, _GRADIENT_STRIP_HEIGHT):
        strip = slice_rows(total, strip_start, _GRADIENT_STRIP_HEIGHT)
        for index in range(len(operands)):
            word_count = count_words(operands[index, 2], ElementType.INT8)
            panel_bytes = WORDS_OFFSET + word_count * PANEL_STRIDE
            left, right = operands[index, 0] + strip_start // PANEL_WIDTH * panel_bytes, operands[index, 1]
            following = operands[(index + 1) % len(operands)]
            next_left = following[0] + get_packed_size(following[2], strip_start, ElementType.INT8)
            for column in range(0, strip.column_count, BLOCK_WIDTH):
                right_panel = right + column // PANEL_WIDTH * panel_bytes
                right_block = right_panel + column % PANEL_WIDTH * WORD_BYTES
                # The first blocks of a column prefetch the next right panel, and the others a left panel.
                is_last = column + PANEL_WIDTH >= strip.column_count
                prefetch = following[1] if is_last else right_panel + panel_bytes
                for row in range(0, strip.row_count, _GRADIENT_BLOCK_HEIGHT):
                    if row == _GRADIENT_STRIP_HEIGHT // 2:
                        prefetch = next_left + column // PANEL_WIDTH * panel_bytes // 2
                    prefetch_stride = (
                        _PREFETCH_STRIDE if row < _GRADIENT_STRIP_HEIGHT // 2 else _PREFETCH_STRIDE // 2
                    )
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
