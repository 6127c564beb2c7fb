"""The linear layers' matrix products in int8, on the operands of `int8_operands`."""

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import (
    HAS_AVX512,
    HAS_SEPARATE_ADDERS,
    compile_kernel,
)
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    round_up,
    slice_columns,
    slice_rows,
)
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.engine.kernels.products.integer_microkernel import (
    RUN_LENGTH,
    build_int8_microkernel,
)
from splittune.engine.kernels.products.layouts import (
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
from splittune.engine.kernels.products.microkernel import BLOCK_WIDTH

_BLOCK_HEIGHT = 6 if HAS_AVX512 else 4
_INT7_BLOCK_HEIGHT = 5
_GRADIENT_BLOCK_HEIGHT = 4  # Divides PANEL_WIDTH.
_GRADIENT_STRIP_HEIGHT = 256  # Half of a tile's float32 total fits the L2 cache beside the operands.
# In bytes per word: the blocks of half of a strip cover one panel and its header.
_PREFETCH_STRIDE = PANEL_STRIDE * 2 * _INT7_BLOCK_HEIGHT // _GRADIENT_STRIP_HEIGHT + 2

# Blocks with one row less fit any number of rows. Only a CPU with separate adders has INT7 operands.
_multiply_block, _multiply_short_block, _multiply_int7_block, _multiply_short_int7_block = (
    build_int8_microkernel(height - shortfall, has_pairs=has_pairs, is_left_panel=False)
    for height, has_pairs in ((_BLOCK_HEIGHT, False), (_INT7_BLOCK_HEIGHT, HAS_SEPARATE_ADDERS))
    for shortfall in (0, 1)
)
_multiply_gradient_block = build_int8_microkernel(_GRADIENT_BLOCK_HEIGHT, has_pairs=False, is_left_panel=True)
_multiply_int7_gradient_block, _multiply_last_int7_gradient_block = (
    build_int8_microkernel(height, has_pairs=HAS_SEPARATE_ADDERS, is_left_panel=True)
    for height in (_INT7_BLOCK_HEIGHT, _GRADIENT_BLOCK_HEIGHT)  # A panel has 12 * 5 + 4 columns.
)


@compile_kernel
def _multiply_panel(
    inputs: Matrix,
    depth_start: int,
    panel: int,
    constants: tuple[int, int],
    addend: Matrix,
    outputs: Matrix,
    prefetch: tuple[int, int],
) -> None:
    """Compute 64 columns of outputs over one depth block. constants has two rows to add, or zeros.

    prefetch is the address and the size of memory that the blocks together prefetch, at an even rate.
    """
    word_count = round_up(min(DEPTH_BLOCK_SIZE, inputs.column_count - depth_start), PANEL_WIDTH) // WORD_BYTES
    left, scales = inputs.address + depth_start, get_scale_address(inputs, 0, depth_start)
    is_int7 = HAS_SEPARATE_ADDERS and inputs.element_type == ElementType.INT7
    block_height = _INT7_BLOCK_HEIGHT if is_int7 else _BLOCK_HEIGHT
    block_count = (inputs.row_count + block_height - 1) // block_height
    full_count = inputs.row_count - block_count * (block_height - 1)  # The other blocks are short.
    prefetch_address, prefetch_stride = (
        prefetch[0],
        min(
            VECTOR_BYTES // RUN_LENGTH,
            prefetch[1] // (block_count * word_count * PANEL_WIDTH // BLOCK_WIDTH) + 1,
        ),
    )
    for offset in range(0, PANEL_STRIDE, BLOCK_WIDTH * FLOAT32_BYTES):
        row = 0
        for index in range(block_count):
            arguments = (
                word_count,
                (left + row * inputs.row_stride, scales + row * inputs.row_stride, inputs.row_stride),
                panel + offset,
                constants[0] + offset if constants[0] else 0,
                constants[1] + offset if constants[1] else 0,
                (
                    addend.address + row * addend.row_stride + offset if addend.address else 0,
                    addend.row_stride,
                ),
                (outputs.address + row * outputs.row_stride + offset, outputs.row_stride),
                (prefetch_address, prefetch_stride),
            )
            is_full = index < full_count
            if is_int7 and is_full:
                _multiply_int7_block(*arguments)
            elif is_int7:
                _multiply_short_int7_block(*arguments)
            elif is_full:
                _multiply_block(*arguments)
            else:
                _multiply_short_block(*arguments)
            row += block_height - 1 + is_full
            prefetch_address += word_count * prefetch_stride


@compile_kernel
def multiply_rows(inputs: Matrix, weights: int, outputs: Matrix) -> None:
    """Set outputs = inputs @ weights. Rows of outputs are padded to whole panels."""
    depth, panel = inputs.column_count, weights
    for depth_start in range(0, depth, DEPTH_BLOCK_SIZE):
        block_depth = min(DEPTH_BLOCK_SIZE, depth - depth_start)
        panel_bytes = get_weights_size(block_depth, PANEL_WIDTH, inputs.element_type)
        for column in range(0, outputs.column_count, PANEL_WIDTH):
            columns = slice_columns(outputs, column, PANEL_WIDTH)
            addend, prefetch = columns if depth_start else ABSENT_MATRIX, (panel + panel_bytes, panel_bytes)
            _multiply_panel(inputs, depth_start, panel, (0, 0), addend, columns, prefetch)
            panel += panel_bytes


@compile_kernel
def accumulate_gradient(
    operands: npt.NDArray[np.int64], element_type: ElementType, total: Matrix, is_initialized: bool
) -> None:
    """Like `float_products.accumulate_gradient`, for results of `int8_operands.pack_columns`."""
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
                prefetch, prefetch_stride = (
                    following[1] if is_last else right_panel + panel_bytes,
                    _PREFETCH_STRIDE,
                )
                row = 0
                while row < strip.row_count:
                    if row == _GRADIENT_STRIP_HEIGHT // 2:
                        prefetch = next_left + column // PANEL_WIDTH * panel_bytes // 2
                        prefetch_stride = _PREFETCH_STRIDE // 2
                    left_block = left + row // PANEL_WIDTH * panel_bytes + row % PANEL_WIDTH * WORD_BYTES
                    address = strip.address + row * strip.row_stride + column * FLOAT32_BYTES
                    arguments = (
                        word_count,
                        (left_block + WORDS_OFFSET, left_block, WORD_BYTES),
                        right_block,
                        right_block + TERMS_OFFSET,
                        0,
                        (address if is_initialized or index else 0, strip.row_stride),
                        (address, strip.row_stride),
                        (prefetch, prefetch_stride),
                    )
                    if not HAS_SEPARATE_ADDERS or element_type == ElementType.INT8:
                        _multiply_gradient_block(*arguments)
                        row += _GRADIENT_BLOCK_HEIGHT
                    elif row % PANEL_WIDTH < PANEL_WIDTH - _GRADIENT_BLOCK_HEIGHT:
                        _multiply_int7_gradient_block(*arguments)
                        row += _INT7_BLOCK_HEIGHT
                    else:
                        _multiply_last_int7_gradient_block(*arguments)
                        row += _GRADIENT_BLOCK_HEIGHT
                    prefetch += word_count * prefetch_stride
