"""Packs 64 columns of integer weights."""

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    clear_matrix,
    load_wide,
    round_up,
    slice_rows,
    transpose_matrix,
)
from splittune.engine.kernels.codegen.vectors import (
    VECTOR_BYTES,
    WIDE_LANE_COUNT,
    broadcast_wide,
    multiply_add,
    reduce_sum,
)
from splittune.engine.kernels.products import int8_operands, int16_operands
from splittune.engine.kernels.products.layouts import (
    DEPTH_BLOCK_SIZE,
    HEADER_ROW_COUNT,
    PANEL_STRIDE,
    PANEL_WIDTH,
    ROW_HEADER_BYTES,
    SPAN_COUNT,
    TERMS_OFFSET,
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
CENTERS_ROW, INPUT_FACTORS_ROW, WEIGHT_FACTORS_ROW, CALIBRATION_ROW_COUNT = range(4)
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
        source, offset, total = get_scale_address(rows, index, 0), index * WORD_BYTES, 0
        memory.store_scalar(panel + offset, memory.load_scalar(source))
        for span in range(SPAN_COUNT if element_type == ElementType.INT16 else 1):
            span_total = memory.load_int32(source + span * ROW_HEADER_BYTES + FLOAT32_BYTES)
            memory.store_int32(span_totals + span * PANEL_STRIDE + offset, span_total)
            total += span_total
        memory.store_int32(panel + TOTALS_OFFSET + offset, total)
        if calibration.address:
            memory.store_scalar(
                panel + TERMS_OFFSET + offset, _multiply_by_centers(columns, index, calibration)
            )
    for start in range(panel, panel + PANEL_STRIDE, WEIGHT_PANEL_WIDTH * WORD_BYTES):
        for row in range(count_panel_rows(round_up(depth, PANEL_WIDTH), element_type)):
            for offset in range(0, WEIGHT_PANEL_WIDTH * WORD_BYTES, VECTOR_BYTES):
                memory.store_nontemporal(
                    address, memory.load_full_vector(start + row * PANEL_STRIDE + offset)
                )
                address += VECTOR_BYTES
