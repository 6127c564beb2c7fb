"""The memory layouts of the products' operands.

A packed matrix is a sequence of panels of 64 columns. A panel is a sequence of rows of 64 words (see
`microkernel`), so a product reads it sequentially. Packed weights repeat that layout for each
DEPTH_BLOCK_SIZE rows, which keeps a product's working set within the caches.

An integer row holds its words, padded to whole groups of 64 values, and then a float32 scale and an int32
initial total for each DEPTH_BLOCK_SIZE bytes, or for each span of SPAN_DEPTH shorts. An integer panel starts
with HEADER_ROW_COUNT rows, and one of shorts ends with a row of initial totals for each span. A panel of
integer weights consists of narrower ones, of WEIGHT_PANEL_WIDTH columns each.
"""

from typing import NamedTuple

from splittune.engine.kernels.codegen.compilation import HAS_AVX512, compile_inline
from splittune.engine.kernels.codegen.elements import (
    FLOAT32_BYTES,
    ElementType,
    get_element_size,
    has_integer_codes,
    has_short_codes,
)
from splittune.engine.kernels.codegen.matrices import ABSENT_MATRIX, Matrix, get_address, round_up
from splittune.engine.kernels.codegen.vectors import LANE_COUNT, VECTOR_BYTES

PANEL_WIDTH = 64
DEPTH_BLOCK_SIZE = 512
SPAN_DEPTH = 128  # The values whose products share a sum; see `integer_microkernel`.
SPAN_COUNT = DEPTH_BLOCK_SIZE // SPAN_DEPTH
WORD_BYTES = 4
PANEL_STRIDE = PANEL_WIDTH * WORD_BYTES
WEIGHT_PANEL_WIDTH = 2 * LANE_COUNT if HAS_AVX512 else LANE_COUNT  # Two registers (journal/1431).
# The header of an integer panel: float32 scales, int32 initial totals and float32 terms.
SCALES_ROW, TOTALS_ROW, TERMS_ROW, HEADER_ROW_COUNT = range(4)
TOTALS_OFFSET, TERMS_OFFSET = TOTALS_ROW * PANEL_STRIDE, TERMS_ROW * PANEL_STRIDE
WORDS_OFFSET = HEADER_ROW_COUNT * PANEL_STRIDE
ROW_HEADER_BYTES = 2 * FLOAT32_BYTES


class PassOperands(NamedTuple):
    """One forward pass's operands of a product."""

    inputs: Matrix
    addend: Matrix  # Optional.
    outputs: Matrix
    # Optional. The plus pass streams a copy of its outputs there. The difference adds it to its outputs last.
    plus_outputs: Matrix


ABSENT_PASS = PassOperands(ABSENT_MATRIX, ABSENT_MATRIX, ABSENT_MATRIX, ABSENT_MATRIX)


@compile_inline
def get_row_capacity(row_count: int) -> int:
    """Return the rows to allocate for an operand. Extra rows cover any kernel's last block, or a header."""
    return round_up(row_count, WORD_BYTES) + LANE_COUNT


@compile_inline
def _get_headers_size(element_type: ElementType) -> int:
    """Return the bytes of a row's scales and initial totals for one depth block."""
    return ROW_HEADER_BYTES * (SPAN_COUNT if has_short_codes(element_type) else 1)


def get_row_stride(column_count: int, element_type: ElementType) -> int:
    """Return an operand's row stride. An extra cache line keeps a block's rows in different cache sets."""
    block_count = round_up(column_count, DEPTH_BLOCK_SIZE) // DEPTH_BLOCK_SIZE
    scale_bytes = (block_count if has_integer_codes(element_type) else 1) * _get_headers_size(element_type)
    value_bytes = round_up(column_count, PANEL_WIDTH) * get_element_size(element_type)
    return value_bytes + round_up(scale_bytes, VECTOR_BYTES)


@compile_inline
def get_scale_address(matrix: Matrix, row: int, column: int) -> int:
    """Return the address of the first scale of a depth block of a row. The initial total follows it."""
    scales_address = get_address(matrix, row, round_up(matrix.column_count, PANEL_WIDTH))
    return scales_address + column // DEPTH_BLOCK_SIZE * _get_headers_size(matrix.element_type)


@compile_inline
def count_words(depth: int, element_type: ElementType) -> int:
    return (depth * get_element_size(element_type) + WORD_BYTES - 1) // WORD_BYTES


@compile_inline
def count_panel_rows(depth: int, element_type: ElementType) -> int:
    header_count = HEADER_ROW_COUNT if has_integer_codes(element_type) else 0
    return header_count + count_words(depth, element_type) + SPAN_COUNT * has_short_codes(element_type)


@compile_inline
def get_packed_size(row_count: int, column_count: int, element_type: ElementType) -> int:
    """Return the size in bytes of a packed matrix."""
    panel_bytes = count_panel_rows(row_count, element_type) * PANEL_STRIDE
    return round_up(column_count, PANEL_WIDTH) // PANEL_WIDTH * panel_bytes


@compile_inline
def get_weights_size(depth: int, column_count: int, element_type: ElementType) -> int:
    """Return the size in bytes of packed weights. With integers, the depth is padded to whole groups."""
    block_count, remainder = divmod(
        round_up(depth, PANEL_WIDTH if has_integer_codes(element_type) else 1), DEPTH_BLOCK_SIZE
    )
    size_bytes = block_count * get_packed_size(DEPTH_BLOCK_SIZE, column_count, element_type)
    return size_bytes + (get_packed_size(remainder, column_count, element_type) if remainder else 0)


@compile_inline
def get_panel_offset(depth: int, width: int, depth_start: int, column: int, element_type: ElementType) -> int:
    """Return the offset in bytes of the panel that starts at (depth_start, column) of packed weights."""
    block_depth = min(DEPTH_BLOCK_SIZE, depth - depth_start)
    return get_weights_size(depth_start, width, element_type) + get_weights_size(
        block_depth, column, element_type
    )
