# mypy: disable-error-code="import-untyped, no-untyped-call"
"""Packs 64 columns of integer weights, and reads those of INT16 back."""

from typing import Any

from numba.core.types import int64

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import (
    HAS_SEPARATE_ADDERS,
    compile_inline,
    compile_kernel,
    define_intrinsic,
)
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    clear_matrix,
    get_address,
    load_wide,
    round_up,
    slice_rows,
    transpose_matrix,
)
from splittune.engine.kernels.codegen.vectors import (
    FLOATS,
    INTEGERS,
    LANE_COUNT,
    ROUNDING_OFFSET,
    VECTOR,
    VECTOR_BYTES,
    WIDE_LANE_COUNT,
    Vector,
    broadcast_scalar,
    broadcast_wide,
    emit_broadcast,
    multiply_add,
    reduce_sum,
    select_less,
)
from splittune.engine.kernels.products import int8_operands, int16_operands
from splittune.engine.kernels.products.integer_microkernel import (
    PAIR_PERIOD,
    add_short_products,
    negate_totals,
)
from splittune.engine.kernels.products.layouts import (
    DEPTH_BLOCK_SIZE,
    HEADER_ROW_COUNT,
    PANEL_STRIDE,
    PANEL_WIDTH,
    ROW_HEADER_BYTES,
    SCALES_ROW,
    SPAN_COUNT,
    TERMS_OFFSET,
    TERMS_ROW,
    TOTALS_OFFSET,
    WEIGHT_PANEL_WIDTH,
    WORD_BYTES,
    WORDS_OFFSET,
    count_panel_rows,
    count_words,
    get_scale_address,
    get_weights_size,
)

# The rows of a matrix's calibration, which has one column for each input; see `program.calibration`.
CENTERS_ROW, INPUT_FACTORS_ROW, WEIGHT_FACTORS_ROW, SPACINGS_ROW, CALIBRATION_ROW_COUNT = range(5)
_MIN_EXACT_SPACING = 1.02  # In units of a code. The excess covers the float32 errors of both conversions.
_ROW_STRIDE = 2 * DEPTH_BLOCK_SIZE + VECTOR_BYTES
_ROWS_BYTES = PANEL_WIDTH * _ROW_STRIDE
WORKSPACE_BYTES = _ROWS_BYTES + get_weights_size(DEPTH_BLOCK_SIZE, PANEL_WIDTH, ElementType.INT16)


@compile_inline
def _multiply_by_centers(columns: Matrix, index: int, calibration: Matrix) -> float:
    products = broadcast_wide(0.0)
    for column in range(0, columns.column_count, WIDE_LANE_COUNT):
        centers = load_wide(calibration, CENTERS_ROW, column)
        products = multiply_add(load_wide(columns, index, column), centers, products)
    return float(reduce_sum(products))


_add_products = define_intrinsic(VECTOR(VECTOR, VECTOR, VECTOR))(add_short_products)


@compile_inline
def _write_initial_totals(words: int, word_count: int, target: int) -> None:
    """Write a row of initial totals for one sum over word_count rows of shorts, at the address words."""
    for offset in range(0, PANEL_STRIDE, VECTOR_BYTES):
        totals = broadcast_scalar(0.0)
        for index in range(PAIR_PERIOD - 1, word_count if HAS_SEPARATE_ADDERS else 0, PAIR_PERIOD):
            address = words + index * PANEL_STRIDE + offset
            first, second = memory.load_full_vector(address - PANEL_STRIDE), memory.load_full_vector(address)
            totals = _add_products(first, second, totals)
        memory.store_full_vector(target + offset, negate_totals(totals))


@compile_kernel
def pack_weight_panel(
    columns: Matrix, calibration: Matrix, address: int, element_type: ElementType, workspace: int
) -> None:
    """Write one panel, given its transpose. Only INT16 has a calibration, and terms: centers @ weights."""
    depth, panel = columns.column_count, workspace + _ROWS_BYTES
    word_count = count_words(round_up(depth, PANEL_WIDTH), element_type)
    rows = Matrix(workspace, _ROW_STRIDE, columns.row_count, depth, element_type)
    if element_type == ElementType.INT16:
        factors = slice_rows(calibration, WEIGHT_FACTORS_ROW, 1)
        int16_operands.quantize_rows(columns, ABSENT_MATRIX, factors, rows, False, panel)
    else:
        int8_operands.quantize_rows(columns, rows, False, panel)
    transpose_matrix(
        Matrix(workspace, _ROW_STRIDE, PANEL_WIDTH, word_count, ElementType.FLOAT32),
        Matrix(panel + WORDS_OFFSET, PANEL_STRIDE, word_count, PANEL_WIDTH, ElementType.FLOAT32),
    )
    span_totals = panel + WORDS_OFFSET + word_count * PANEL_STRIDE
    clear_matrix(Matrix(panel, PANEL_STRIDE, HEADER_ROW_COUNT, PANEL_WIDTH, ElementType.FLOAT32))
    clear_matrix(Matrix(span_totals, PANEL_STRIDE, SPAN_COUNT, PANEL_WIDTH, ElementType.FLOAT32))
    for index in range(columns.row_count):
        source, offset = get_scale_address(rows, index, 0), index * WORD_BYTES
        memory.store_scalar(panel + offset, memory.load_scalar(source))
        for span in range(SPAN_COUNT if element_type == ElementType.INT16 else 1):
            span_total = memory.load_int32(source + span * ROW_HEADER_BYTES + FLOAT32_BYTES)
            memory.store_int32(span_totals + span * PANEL_STRIDE + offset, span_total)
        memory.store_int32(panel + TOTALS_OFFSET + offset, memory.load_int32(source + FLOAT32_BYTES))
        if calibration.address:
            memory.store_scalar(
                panel + TERMS_OFFSET + offset, _multiply_by_centers(columns, index, calibration)
            )
    if element_type == ElementType.INT16:  # For INT15 inputs, whose pairs do not restart with each span.
        _write_initial_totals(panel + WORDS_OFFSET, word_count, panel + TOTALS_OFFSET)
    for start in range(panel, panel + PANEL_STRIDE, WEIGHT_PANEL_WIDTH * WORD_BYTES):
        for row in range(count_panel_rows(round_up(depth, PANEL_WIDTH), element_type)):
            for offset in range(0, WEIGHT_PANEL_WIDTH * WORD_BYTES, VECTOR_BYTES):
                memory.store_nontemporal(
                    address, memory.load_full_vector(start + row * PANEL_STRIDE + offset)
                )
                address += VECTOR_BYTES


@compile_inline
def _load_panel_vector(address: int, depth: int, row: int, column: int) -> Vector:
    """Load 16 columns from a row of the INT16 panel at address."""
    row += column // WEIGHT_PANEL_WIDTH * count_panel_rows(round_up(depth, PANEL_WIDTH), ElementType.INT16)
    return memory.load_full_vector(
        address + (row * WEIGHT_PANEL_WIDTH + column % WEIGHT_PANEL_WIDTH) * WORD_BYTES
    )


@compile_inline
def read_terms(address: int, depth: int, bias: int, target: int) -> None:
    """Write the 64 terms of the INT16 panel at address, plus the optional bias, at the address target."""
    for column in range(0, PANEL_WIDTH, LANE_COUNT):
        terms = _load_panel_vector(address, depth, TERMS_ROW, column)
        if bias:
            terms += memory.load_full_vector(bias + column * FLOAT32_BYTES)
        memory.store_full_vector(target + column * FLOAT32_BYTES, terms)


@define_intrinsic(VECTOR(VECTOR, int64))
def _decode_half(builder: Any, words: Vector, shift: Any) -> Vector:
    """Return the high code of each word if shift is 0, and the low one if it is 16."""
    shifts = emit_broadcast(builder, builder.trunc(shift, INTEGERS.element))
    shifted = builder.shl(builder.bitcast(words, INTEGERS), shifts)
    return builder.sitofp(builder.ashr(shifted, INTEGERS(16)), FLOATS)


@define_intrinsic(VECTOR(VECTOR))
def _clear_fraction(builder: Any, value: Vector) -> Vector:
    """Return the largest power of two that is at most the magnitude."""
    return builder.bitcast(builder.and_(builder.bitcast(value, INTEGERS), INTEGERS(0x7F800000)), FLOATS)


@compile_kernel
def widen_panel(address: int, calibration: Matrix, target: int) -> None:
    """Write the weights of the INT16 panel at address as a float32 panel at target.

    A code is within half a unit of its weight. Where the values of the weight's original type are further
    apart than a unit, the nearest of them is therefore the exact weight (journal/2000).
    """
    depth = calibration.column_count
    for index in range(depth):
        row = HEADER_ROW_COUNT + index // (2 * LANE_COUNT) * LANE_COUNT + index % LANE_COUNT
        factor = memory.load_scalar(get_address(calibration, INPUT_FACTORS_ROW, index))
        relative_spacing = memory.load_scalar(get_address(calibration, SPACINGS_ROW, index))
        for column in range(0, PANEL_WIDTH, LANE_COUNT):
            unit = _load_panel_vector(address, depth, SCALES_ROW, column) * factor
            words = _load_panel_vector(address, depth, row, column)
            weights = _decode_half(words, ~index & LANE_COUNT) * unit
            spacings = _clear_fraction(weights) * relative_spacing
            offsets = select_less(unit * _MIN_EXACT_SPACING, spacings, spacings * ROUNDING_OFFSET, 0.0)
            memory.store_full_vector(
                target + index * PANEL_STRIDE + column * FLOAT32_BYTES, (weights + offsets) - offsets
            )
