# mypy: disable-error-code="import-untyped, no-untyped-call"
"""The innermost loop of floating-point matrix products, which keeps one block of the output in registers.

Operands consist of 32-bit words: one float32 value or two bfloat16 values, taken along the summed dimension
(the depth).
"""

from typing import Any

from llvmlite import ir
from numba.core import cgutils
from numba.core.types import UniTuple, boolean, int64, void

from splittune.engine.kernels.codegen.compilation import (
    HAS_AVX2,
    HAS_AVX512,
    HAS_NATIVE_BFLOAT16,
    Intrinsic,
    define_intrinsic,
)
from splittune.engine.kernels.codegen.memory import (
    BFloatType,
    emit_address,
    load_full_vector,
    load_scalar,
    prefetch_line,
    store_full_vector,
)
from splittune.engine.kernels.codegen.vectors import (
    FLOATS,
    INTEGERS,
    LANE_COUNT,
    VECTOR_BYTES,
    Vector,
    emit_assembly,
    emit_broadcast,
    emit_call,
    emit_shuffle,
    multiply_add,
)
from splittune.engine.kernels.products.layouts import (
    PANEL_WIDTH,
)

BLOCK_WIDTH = (
    PANEL_WIDTH if HAS_AVX512 else LANE_COUNT
)  # Totals fill at most three quarters of the registers.

STRIDED = UniTuple(int64, 2)


def _emit_pair_product(builder: Any, left: Vector, right: Vector, total: Vector) -> Vector:
    """Emit total plus the dot products of the lanes' bfloat16 pairs."""
    if HAS_NATIVE_BFLOAT16:
        pairs = (
            builder.bitcast(words, ir.VectorType(BFloatType(), 2 * LANE_COUNT)) for words in (left, right)
        )
        return emit_call(builder, "llvm.x86.avx512bf16.dpbf16ps.512", FLOATS, total, *pairs)
    for extract, operand in ((builder.and_, INTEGERS(-1 << 16)), (builder.shl, INTEGERS(16))):
        halves = (extract(builder.bitcast(words, INTEGERS), operand) for words in (left, right))
        total = multiply_add(builder, *(builder.bitcast(half, FLOATS) for half in halves), total)
    return total


def _emit_scheduling_barrier(builder: Any, total: Vector) -> None:
    """Emit empty inline assembly that makes LLVM compute total before any later load.

    Otherwise LLVM hoists the broadcasts of later rows, exceeds the 16 registers of AVX2 and spills an
    accumulator in the depth loop (journal 0010).
    """
    lanes, middle = range(LANE_COUNT), LANE_COUNT // 2
    halves = [emit_shuffle(builder, total, total, indexes) for indexes in (lanes[:middle], lanes[middle:])]
    emit_assembly(builder, "", "x,x,~{memory}", ir.VoidType(), *halves)


def emit_cell_address(builder: Any, operand: Any, row: Any, vector_index: int) -> Any:
    address, stride = builder.extract_value(operand, 0), builder.extract_value(operand, 1)
    return emit_address(builder, emit_address(builder, address, row, stride), vector_index, VECTOR_BYTES)


def _emit_stores(
    builder: Any, totals: dict[tuple[Any, int], Any], bias: Any, addend: Any, output: Any
) -> None:
    """Emit output = totals + bias + addend. totals has a pointer for each (row, vector index)."""
    for operand in (cgutils.pack_array(builder, [bias, bias.type(0)]), addend):
        with builder.if_then(cgutils.is_not_null(builder, builder.extract_value(operand, 0))):
            for cell, total in totals.items():
                value = load_full_vector(builder, emit_cell_address(builder, operand, *cell))
                builder.store(builder.fadd(builder.load(total), value), total)
    for cell, total in totals.items():
        store_full_vector(builder, emit_cell_address(builder, output, *cell), builder.load(total))


def build_microkernel(row_count: int, column_count: int) -> Intrinsic:
    """Return an intrinsic that computes output = left @ right + bias + addend for one block.

    Its arguments are, in order:
        is_bfloat16: the type of the words of left and right. The others hold float32 values.
        word_count: the depth, in words.
        left: (address, stride between rows, stride between words).
        right: (address, stride between words); columns are contiguous.
        bias: the address of one row, or 0.
        addend: (address or 0, stride between rows). It may be the output.
        output: (address, stride between rows).
        prefetch: (address, stride between words) of memory that a later call reads.
    """
    vector_indexes = range(column_count // LANE_COUNT)
    cells = [(row, index) for row in range(row_count) for index in vector_indexes]

    @define_intrinsic(void(boolean, int64, UniTuple(int64, 3), STRIDED, int64, STRIDED, STRIDED, STRIDED))
    def multiply_block(builder: Any, *arguments: Any) -> None:
        is_bfloat16, word_count, left, right, bias, addend, output, prefetch = arguments
        totals = {cell: cgutils.alloca_once_value(builder, FLOATS(None)) for cell in cells}

        def emit_depth_loop(accumulate: Intrinsic) -> None:
            with cgutils.for_range(builder, word_count) as loop:
                prefetch_line(builder, emit_cell_address(builder, prefetch, loop.index, 0))
                addresses = [emit_cell_address(builder, right, loop.index, index) for index in vector_indexes]
                columns = [load_full_vector(builder, address) for address in addresses]
                for row in range(row_count):
                    address = emit_cell_address(builder, left, row, 0)
                    address = emit_address(builder, address, loop.index, builder.extract_value(left, 2))
                    word = emit_broadcast(builder, load_scalar(builder, address))
                    for index in vector_indexes:
                        total = totals[row, index]
                        builder.store(accumulate(builder, word, columns[index], builder.load(total)), total)
                        if HAS_AVX2 and not HAS_AVX512:
                            _emit_scheduling_barrier(builder, builder.load(total))

        for cell in cells:
            prefetch_line(builder, emit_cell_address(builder, output, *cell))
        with builder.if_else(is_bfloat16) as (if_bfloat16, if_float32):
            with if_bfloat16:
                emit_depth_loop(_emit_pair_product)
            with if_float32:
                emit_depth_loop(multiply_add)
        _emit_stores(builder, totals, bias, addend, output)

    return multiply_block
