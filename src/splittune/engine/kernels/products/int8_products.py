"""The linear layers' matrix products in int8, on the operands of `quantization`."""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import (
    HAS_AMX_INT8,
    HAS_AVX512,
    HAS_SEPARATE_ADDERS,
    compile_kernel,
)
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    add_rows,
    get_address,
    round_up,
    slice_columns,
    slice_rows,
    transpose_matrix,
)
from splittune.engine.kernels.codegen.memory import load_full_vector, load_scalar, store_full_vector
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES, broadcast_scalar, keep_lanes, multiply_add
from splittune.engine.kernels.products.amx import STEP_WORD_COUNT, build_stack_allocator
from splittune.engine.kernels.products.int8_microkernel import (
    RUN_LENGTH,
    build_int8_amx_kernel,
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
from splittune.engine.kernels.products.quantization import halve_panel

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

_multiply_amx_rows = build_int8_amx_kernel(is_left_panel=False)
_multiply_amx_gradient_rows = build_int8_amx_kernel(is_left_panel=True)
_MAX_AMX_WORD_COUNT = 128  # Of a microbatch's tokens. It limits the memory on the stack.
_allocate_left_rows = build_stack_allocator(PANEL_WIDTH * _MAX_AMX_WORD_COUNT * WORD_BYTES)


class PassOperands(NamedTuple):
    """One pass's operands of a product."""

    inputs: Matrix
    addend: Matrix
    outputs: Matrix


class StartRows(NamedTuple):
    """The first row of each segment, whose inputs lack a multiple of the start direction."""

    segment_lengths: npt.NDArray[np.int64]  # By row.
    coefficients: Matrix  # Optional; see `quantization.quantize_start_row`.


@compile_kernel
def _add_start_terms(terms: int, start_rows: StartRows, outputs: Matrix) -> None:
    """Add each start row's coefficient times the 64 values at the address terms to its outputs."""
    row = 0
    while row < outputs.row_count:
        coefficient = load_scalar(get_address(start_rows.coefficients, row, 0))
        address = outputs.address + row * outputs.row_stride
        for offset in range(0, PANEL_STRIDE, VECTOR_BYTES):
            total = load_full_vector(address + offset)
            store_full_vector(
                address + offset, multiply_add(load_full_vector(terms + offset), coefficient, total)
            )
        row += start_rows.segment_lengths[row]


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
    if HAS_AMX_INT8:
        _multiply_amx_rows(
            inputs.row_count,
            word_count,
            (left, inputs.row_stride, scales),
            panel,
            constants[0],
            constants[1],
            (addend.address, addend.row_stride),
            (outputs.address, outputs.row_stride),
            prefetch,
        )
        return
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
def multiply_passes(
    weights: int,
    bias: int,
    plus: PassOperands,
    difference: PassOperands,
    start_rows: StartRows,
    plus_start: int,
    workspace: int,
) -> None:
    """Set each pass's outputs to inputs @ weights + addend, and add centers @ weights + bias for plus.

    bias, difference and the addends are optional. The addend of difference may be the outputs of plus. Rows
    of bias and the outputs are padded to whole panels. The outputs of plus before the column plus_start are
    already set. If only difference is INT7, it reads a halved copy of each panel, at the address workspace.
    """
    depth, panel = plus.inputs.column_count, weights
    pass_count = 2 if difference.inputs.address else 1
    adds_plus_last = depth > DEPTH_BLOCK_SIZE and difference.addend.address == plus.outputs.address
    if adds_plus_last:
        difference = PassOperands(difference.inputs, ABSENT_MATRIX, difference.outputs)
    for depth_start in range(0, depth, DEPTH_BLOCK_SIZE):
        panel_bytes = get_weights_size(
            min(DEPTH_BLOCK_SIZE, depth - depth_start), PANEL_WIDTH, ElementType.INT8
        )
        for column in range(0, plus.outputs.column_count, PANEL_WIDTH):
            first_index = int(column < plus_start)
            prefetch_bytes = panel_bytes // max(pass_count - first_index, 1)
            constants = (
                panel + TERMS_OFFSET,
                bias + column * FLOAT32_BYTES if bias and depth_start == 0 else 0,
            )
            for index in range(first_index, pass_count):
                inputs, addend, outputs = difference if index else plus
                addend = outputs if depth_start else addend
                is_halved = HAS_SEPARATE_ADDERS and inputs.element_type != plus.inputs.element_type
                if is_halved:
                    halve_panel(panel, workspace, (panel_bytes - WORDS_OFFSET) // PANEL_STRIDE - 1)
                _multiply_panel(
                    inputs,
                    depth_start,
                    workspace if is_halved else panel,
                    (0, 0) if index else constants,
                    slice_columns(addend, column, PANEL_WIDTH) if addend.address else addend,
                    slice_columns(outputs, column, PANEL_WIDTH),
                    (panel + panel_bytes + (index - first_index) * prefetch_bytes, prefetch_bytes),
                )
                if index == 0 and start_rows.coefficients.address:
                    terms = panel + panel_bytes - PANEL_STRIDE
                    _add_start_terms(terms, start_rows, slice_columns(outputs, column, PANEL_WIDTH))
            if adds_plus_last and depth_start + DEPTH_BLOCK_SIZE >= depth:
                add_rows(
                    slice_columns(plus.outputs, column, PANEL_WIDTH),
                    slice_columns(difference.outputs, column, PANEL_WIDTH),
                )
            panel += panel_bytes


@compile_kernel
def accumulate_gradient(
    operands: npt.NDArray[np.int64], element_type: ElementType, total: Matrix, is_initialized: bool
) -> None:
    """Like `products.accumulate_gradient`, for results of `quantization.pack_columns`."""
    if not HAS_AMX_INT8:
        _accumulate_with_vectors(operands, element_type, total, is_initialized)
        return
    for index in range(len(operands)):
        has_addend = is_initialized or index > 0
        if STEP_WORD_COUNT <= count_words(operands[index, 2], ElementType.INT8) <= _MAX_AMX_WORD_COUNT:
            _accumulate_with_amx(operands[index], operands[(index + 1) % len(operands)], total, has_addend)
        else:
            _accumulate_with_vectors(operands[index : index + 1], element_type, total, has_addend)


@compile_kernel
def _transpose_words(source: int, word_count: int, target: int, row_stride: int) -> None:
    """Write the columns of a panel's words as the left rows of `amx.emit_panel_product`."""
    for word in range(0, word_count, STEP_WORD_COUNT):
        first_word = min(word, word_count - STEP_WORD_COUNT)
        address = target + word * WORD_BYTES
        transpose_matrix(
            Matrix(
                source + first_word * PANEL_STRIDE,
                PANEL_STRIDE,
                STEP_WORD_COUNT,
                PANEL_WIDTH,
                ElementType.FLOAT32,
            ),
            Matrix(address, row_stride, PANEL_WIDTH, STEP_WORD_COUNT, ElementType.FLOAT32),
        )
        if first_word < word:
            for row in range(address, address + PANEL_WIDTH * row_stride, row_stride):
                store_full_vector(
                    row, keep_lanes(broadcast_scalar(0.0), word - first_word, load_full_vector(row))
                )


@compile_kernel
def _accumulate_with_amx(
    operands: npt.NDArray[np.int64], following: npt.NDArray[np.int64], total: Matrix, has_addend: bool
) -> None:
    """Add one microbatch's product, and prefetch the operands of the following microbatch."""
    word_count = count_words(operands[2], ElementType.INT8)
    panel_bytes = WORDS_OFFSET + word_count * PANEL_STRIDE
    left_rows, row_stride = _allocate_left_rows(), round_up(word_count, STEP_WORD_COUNT) * WORD_BYTES
    row_panel_count = round_up(total.row_count, PANEL_WIDTH) // PANEL_WIDTH
    column_panel_count = round_up(total.column_count, PANEL_WIDTH) // PANEL_WIDTH
    # Even products prefetch the left operand, and odd ones the right.
    pair_count = max(row_panel_count * column_panel_count // 2, 1)
    sizes = (
        get_packed_size(following[2], total.row_count, ElementType.INT8) // pair_count,
        get_packed_size(following[2], total.column_count, ElementType.INT8) // pair_count,
    )
    for row_index in range(row_panel_count):
        left, strip = (
            operands[0] + row_index * panel_bytes,
            slice_rows(total, row_index * PANEL_WIDTH, PANEL_WIDTH),
        )
        _transpose_words(left + WORDS_OFFSET, word_count, left_rows, row_stride)
        for column_index in range(column_panel_count):
            right, address = (
                operands[1] + column_index * panel_bytes,
                strip.address + column_index * PANEL_STRIDE,
            )
            pair_index, side = divmod(row_index * column_panel_count + column_index, 2)
            _multiply_amx_gradient_rows(
                strip.row_count,
                word_count,
                (left_rows, row_stride, left),
                right,
                right + TERMS_OFFSET,
                0,
                (address if has_addend else 0, strip.row_stride),
                (address, strip.row_stride),
                (following[side] + pair_index * sizes[side], sizes[side]),
            )


@compile_kernel
def _accumulate_with_vectors(
    operands: npt.NDArray[np.int64], element_type: ElementType, total: Matrix, is_initialized: bool
) -> None:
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
