"""The linear layers' matrix products on the operands of `int8_operands` and `int16_operands`."""

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import (
    HAS_AVX2,
    HAS_AVX512,
    HAS_SEPARATE_ADDERS,
    compile_inline,
    compile_kernel,
)
from splittune.engine.kernels.codegen.elements import (
    FLOAT32_BYTES,
    ElementType,
    has_byte_codes,
    has_short_codes,
)
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    get_address,
    round_up,
    slice_columns,
    slice_rows,
)
from splittune.engine.kernels.codegen.memory import (
    load_full_vector,
    reserve_stack_bytes,
    store_full_vector,
    store_nontemporal,
)
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.engine.kernels.products.integer_microkernel import (
    BYTE_SPAN_LENGTH,
    HAS_INT16_SUMS,
    PAIR_PERIOD,
    PREFETCH_PERIOD,
    BlockShape,
    build_integer_microkernel,
    write_span_totals,
)
from splittune.engine.kernels.products.layouts import (
    DEPTH_BLOCK_SIZE,
    HEADER_ROW_COUNT,
    PANEL_STRIDE,
    PANEL_WIDTH,
    SPAN_DEPTH,
    TERMS_OFFSET,
    TERMS_ROW,
    TOTALS_ROW,
    WEIGHT_PANEL_WIDTH,
    WORD_BYTES,
    WORDS_OFFSET,
    PassOperands,
    count_panel_rows,
    count_words,
    get_packed_size,
    get_panel_offset,
    get_scale_address,
    get_weights_size,
)
from splittune.engine.kernels.products.microkernel import BLOCK_WIDTH

# The blocks of products with weights (journal/1881, 2001). A CPU with separate adders has INT7 operands
# instead of INT8.
if HAS_SEPARATE_ADDERS:
    _BYTE_SHAPE = BlockShape(False, 11, WEIGHT_PANEL_WIDTH, (PAIR_PERIOD,))
    _GRADIENT_RUN_LENGTHS: tuple[int, ...] = (1, 2)
elif HAS_AVX2:
    _BYTE_SHAPE = BlockShape(
        False, 12 if HAS_AVX512 else 6, WEIGHT_PANEL_WIDTH, (1,) * (16 if HAS_AVX512 else 8)
    )
    _GRADIENT_RUN_LENGTHS = (1,) * PREFETCH_PERIOD
else:  # The engine then multiplies in float32, and unrolled loops would take minutes to compile.
    _BYTE_SHAPE, _GRADIENT_RUN_LENGTHS = BlockShape(False, 6, WEIGHT_PANEL_WIDTH, (1,)), (1,)
_BLOCK_HEIGHT = _BYTE_SHAPE.row_count
_TALL_GRADIENT_BLOCK_HEIGHT = 5 if HAS_SEPARATE_ADDERS else 6  # Divides PANEL_WIDTH - 4.
_GRADIENT_BLOCK_HEIGHT = 4
_GRADIENT_STRIP_HEIGHT = 256  # Half of a tile's float32 total fits the L2 cache beside the operands.
# In bytes per word: the blocks of half of a strip cover one panel and its header.
_PREFETCH_STRIDE = PANEL_STRIDE * 2 * _TALL_GRADIENT_BLOCK_HEIGHT // _GRADIENT_STRIP_HEIGHT + 2

# Blocks with one row less fit any large number of rows.
_multiply_byte_block, _multiply_short_byte_block, _multiply_int16_block, _multiply_short_int16_block = (
    build_integer_microkernel(shape._replace(row_count=shape.row_count - shortfall))
    for shape in (_BYTE_SHAPE, _BYTE_SHAPE._replace(is_int16=True))
    for shortfall in (0, 1)
)
_multiply_tall_gradient_block, _multiply_gradient_block = (
    build_integer_microkernel(BlockShape(False, height, BLOCK_WIDTH, _GRADIENT_RUN_LENGTHS, True))
    for height in (_TALL_GRADIENT_BLOCK_HEIGHT, _GRADIENT_BLOCK_HEIGHT)
)


@compile_inline
def _reserve_span_totals(depth: int) -> int:
    return reserve_stack_bytes((depth // SPAN_DEPTH + 1) * PANEL_STRIDE) if HAS_INT16_SUMS else 0


@compile_inline
def _prepare_columns(
    panel: int, stride: int, column_count: int, word_count: int, left_type: ElementType, workspace: int
) -> tuple[int, int, int]:
    """Return the microkernel's right operand. workspace is a result of `_reserve_span_totals`."""
    words = panel + HEADER_ROW_COUNT * stride
    if left_type == ElementType.INT16:
        return panel, words + word_count * stride, count_words(SPAN_DEPTH, left_type)
    if not (HAS_INT16_SUMS and has_byte_codes(left_type)):
        return panel, panel + TOTALS_ROW * stride, word_count
    for offset in range(0, column_count * WORD_BYTES, VECTOR_BYTES):
        write_span_totals(words + offset, stride, word_count, workspace + offset)
    return panel, workspace, BYTE_SPAN_LENGTH


@compile_inline
def _get_block(matrix: Matrix, row: int, offset: int) -> tuple[int, int]:
    """Return an operand of the microkernel, given an optional matrix and an offset in bytes."""
    return matrix.address + row * matrix.row_stride + offset if matrix.address else 0, matrix.row_stride


@compile_inline
def _share_block(outputs: tuple[int, int], shared: tuple[int, int], row_count: int, is_plus: bool) -> None:
    """Apply `PassOperands.plus_outputs` to one block. The next block's products hide the memory's latency."""
    for row in range(row_count):
        for offset in range(0, WEIGHT_PANEL_WIDTH * WORD_BYTES, VECTOR_BYTES):
            address, shared_address = (
                outputs[0] + row * outputs[1] + offset,
                shared[0] + row * shared[1] + offset,
            )
            if is_plus:
                store_nontemporal(shared_address, load_full_vector(address))
            else:
                store_full_vector(address, load_full_vector(address) + load_full_vector(shared_address))


@compile_kernel
def _multiply_panel(
    operands: PassOperands,
    depth_start: int,
    panel: int,
    bias: int,
    is_plus: bool,
    prefetch: tuple[int, int],
) -> None:
    """Compute 64 columns of outputs over one depth block. bias is optional.

    prefetch is the address and the size of memory that the blocks together prefetch, at an even rate.
    """
    inputs, addend, outputs, plus_outputs = operands
    prefetched = (
        plus_outputs if plus_outputs.address and not is_plus else addend if addend.address else outputs
    )
    depth = round_up(min(DEPTH_BLOCK_SIZE, inputs.column_count - depth_start), PANEL_WIDTH)
    word_count, is_int16 = count_words(depth, inputs.element_type), has_short_codes(inputs.element_type)
    left, scales = get_address(inputs, 0, depth_start), get_scale_address(inputs, 0, depth_start)
    block_count = (inputs.row_count + _BLOCK_HEIGHT - 1) // _BLOCK_HEIGHT
    full_count = inputs.row_count - block_count * (_BLOCK_HEIGHT - 1)  # The other blocks are short.
    prefetch_address, prefetch_bytes = prefetch
    total_word_count = block_count * word_count * (PANEL_WIDTH // WEIGHT_PANEL_WIDTH)
    prefetch_stride = min(VECTOR_BYTES // PREFETCH_PERIOD, prefetch_bytes // total_word_count + 1)
    panel_stride = WEIGHT_PANEL_WIDTH * WORD_BYTES
    span_totals = _reserve_span_totals(DEPTH_BLOCK_SIZE)
    for offset in range(0, PANEL_STRIDE, panel_stride):
        right = _prepare_columns(
            panel, panel_stride, WEIGHT_PANEL_WIDTH, word_count, inputs.element_type, span_totals
        )
        row = 0
        for index in range(block_count):
            block = outputs.address + row * outputs.row_stride + offset, outputs.row_stride
            arguments = (
                word_count,
                (left + row * inputs.row_stride, scales + row * inputs.row_stride, inputs.row_stride),
                right,
                panel + TERMS_ROW * panel_stride if is_plus else 0,
                bias + offset if bias else 0,
                _get_block(addend, row, offset),
                block,
                _get_block(prefetched, row, offset),
                (prefetch_address, prefetch_stride),
            )
            is_full = index < full_count
            if is_int16 and is_full:
                _multiply_int16_block(*arguments)
            elif is_int16:
                _multiply_short_int16_block(*arguments)
            elif is_full:
                _multiply_byte_block(*arguments)
            else:
                _multiply_short_byte_block(*arguments)
            if plus_outputs.address:
                _share_block(
                    block, _get_block(plus_outputs, row, offset), _BLOCK_HEIGHT - 1 + is_full, is_plus
                )
            row += _BLOCK_HEIGHT - 1 + is_full
            prefetch_address += word_count * prefetch_stride
        panel += count_panel_rows(depth, inputs.element_type) * panel_stride


@compile_inline
def _multiply_depth_block(
    passes: tuple[PassOperands, PassOperands],
    depth_start: int,
    column: int,
    panels: tuple[int, int],
    bias: int,
) -> None:
    """Compute one panel of each pass that has inputs. panels has its address, and that of a later one."""
    (plus, difference), (panel, next_panel) = passes, panels
    indexes = range(0 if plus.inputs.address else 1, 2 if difference.inputs.address else 1)
    block_depth = min(DEPTH_BLOCK_SIZE, plus.inputs.column_count - depth_start)
    prefetch_bytes = get_weights_size(block_depth, PANEL_WIDTH, plus.inputs.element_type) // len(indexes)
    for index in indexes:
        inputs, addend, outputs, plus_outputs = passes[index]
        addend = outputs if depth_start else addend
        addend = slice_columns(addend, column, PANEL_WIDTH) if addend.address else addend
        is_shared = plus_outputs.address and depth_start + block_depth == inputs.column_count
        plus_outputs = slice_columns(plus_outputs, column, PANEL_WIDTH) if is_shared else ABSENT_MATRIX
        if index and not addend.address:  # The microkernel then adds them, with fewer instructions.
            addend, plus_outputs = plus_outputs, ABSENT_MATRIX
        _multiply_panel(
            PassOperands(inputs, addend, slice_columns(outputs, column, PANEL_WIDTH), plus_outputs),
            depth_start,
            panel,
            bias + column * FLOAT32_BYTES if bias and depth_start == index == 0 else 0,
            index == 0,
            (next_panel + (index - indexes.start) * prefetch_bytes, prefetch_bytes),
        )


@compile_kernel
def multiply_passes(
    weights: int, bias: int, plus: PassOperands, difference: PassOperands, columns: tuple[int, int]
) -> None:
    """See `dispatch.multiply_passes`. The outputs of plus also get the weights' terms.

    A sweep over the columns covers one depth block. The last also covers any partial block after it, whose
    own sweep would take little more than the time to fetch the outputs again (journal/1881).
    """
    depth, width, element_type = plus.inputs.column_count, plus.outputs.column_count, plus.inputs.element_type
    (start, stop), sweep_start = columns, 0
    while sweep_start < depth:
        sweep_stop = depth if depth - sweep_start < 2 * DEPTH_BLOCK_SIZE else sweep_start + DEPTH_BLOCK_SIZE
        for column in range(start, stop, PANEL_WIDTH):
            for depth_start in range(sweep_start, sweep_stop, DEPTH_BLOCK_SIZE):
                next_depth, next_column = depth_start, column + PANEL_WIDTH
                if next_column >= stop and sweep_stop < depth:
                    next_depth, next_column = sweep_stop, start
                elif next_column >= stop and stop < width:
                    next_depth = depth_start - sweep_start
                panel = weights + get_panel_offset(depth, width, depth_start, column, element_type)
                next_panel = weights + get_panel_offset(depth, width, next_depth, next_column, element_type)
                _multiply_depth_block((plus, difference), depth_start, column, (panel, next_panel), bias)
        sweep_start = sweep_stop


@compile_kernel
def accumulate_gradient(operands: npt.NDArray[np.int64], total: Matrix, is_initialized: bool) -> None:
    """Like `float_products.accumulate_gradient`, for results of `int8_operands.pack_columns`."""
    max_token_count = 0
    for index in range(len(operands)):
        max_token_count = max(max_token_count, operands[index, 2])
    span_totals = _reserve_span_totals(max_token_count)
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
                columns = _prepare_columns(
                    right_block, PANEL_STRIDE, BLOCK_WIDTH, word_count, ElementType.INT8, span_totals
                )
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
                        columns,
                        right_block + TERMS_OFFSET,
                        0,
                        (address if is_initialized or index else 0, strip.row_stride),
                        (address, strip.row_stride),
                        (0, 0),
                        (prefetch, prefetch_stride),
                    )
                    if row % PANEL_WIDTH < PANEL_WIDTH - _GRADIENT_BLOCK_HEIGHT:
                        _multiply_tall_gradient_block(*arguments)
                        row += _TALL_GRADIENT_BLOCK_HEIGHT
                    else:
                        _multiply_gradient_block(*arguments)
                        row += _GRADIENT_BLOCK_HEIGHT
                    prefetch += word_count * prefetch_stride
