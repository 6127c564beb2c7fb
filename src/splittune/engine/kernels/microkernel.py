# mypy: disable-error-code="import-untyped, no-untyped-call"
"""The innermost loop of all matrix products, which keeps one block of the output in registers.

Operands consist of 32-bit words: one float32 value, two bfloat16 values or four int8 codes, taken along
the summed dimension (the depth).
"""

from typing import Any

from llvmlite import binding, ir
from numba.core import cgutils
from numba.core.types import UniTuple, boolean, int64, void

from splittune.engine.kernels.compilation import (
    HAS_AVX2,
    HAS_AVX512,
    HAS_AVX512_BYTES,
    HAS_NATIVE_BFLOAT16,
    HAS_VNNI,
    Intrinsic,
    define_intrinsic,
)
from splittune.engine.kernels.layouts import (
    OFFSETS_OFFSET,
    PANEL_STRIDE,
    PANEL_WIDTH,
    TERMS_OFFSET,
    WORDS_OFFSET,
)
from splittune.engine.kernels.memory import (
    BFloatType,
    emit_address,
    load_full_vector,
    load_scalar,
    prefetch_line,
    store_full_vector,
)
from splittune.engine.kernels.vectors import (
    FLOATS,
    INTEGERS,
    LANE_COUNT,
    VECTOR_BYTES,
    Vector,
    emit_broadcast,
    emit_call,
    emit_shuffle,
    multiply_add,
)

BLOCK_WIDTH = (
    PANEL_WIDTH if HAS_AVX512 else LANE_COUNT
)  # Totals fill at most three quarters of the registers.
# Without VNNI, the sum of two products must fit an int16: 2 * (2 * 90) * 90 < 2**15.
MAX_CODE = 90 if HAS_AVX2 and not HAS_VNNI else 127

_STRIDED = UniTuple(int64, 2)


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


def _emit_x86_byte_products(builder: Any, left: Any, right: Any, total: Any) -> Any:
    """Emit `add_byte_products` for int32 vectors of one register."""
    lane_count = total.type.count
    if HAS_VNNI:
        return emit_call(
            builder, f"llvm.x86.avx512.vpdpbusd.{32 * lane_count}", total.type, total, left, right
        )
    names = (
        ("avx512.pmaddubs.w.512", "avx512.pmaddw.d.512")
        if HAS_AVX512_BYTES
        else ("avx2.pmadd.ub.sw", "avx2.pmadd.wd")
    )
    codes = (builder.bitcast(words, ir.VectorType(ir.IntType(8), 4 * lane_count)) for words in (left, right))
    pairs = emit_call(builder, f"llvm.x86.{names[0]}", ir.VectorType(ir.IntType(16), 2 * lane_count), *codes)
    return builder.add(total, emit_call(builder, f"llvm.x86.{names[1]}", total.type, pairs, pairs.type(1)))


def add_byte_products(builder: Any, left: Vector, right: Vector, total: Vector) -> Vector:
    """Emit int32 total plus the dot products of the lanes' unsigned left and signed right bytes."""
    left, right, total = operands = [builder.bitcast(value, INTEGERS) for value in (left, right, total)]
    lanes, middle = range(LANE_COUNT), LANE_COUNT // 2
    if HAS_AVX512_BYTES:
        total = _emit_x86_byte_products(builder, *operands)
    elif HAS_AVX2:
        low, high = (
            _emit_x86_byte_products(
                builder, *(emit_shuffle(builder, value, value, half) for value in operands)
            )
            for half in (lanes[:middle], lanes[middle:])
        )
        total = emit_shuffle(builder, low, high, lanes)
    else:
        for shift in range(0, 32, 8):
            unsigned = builder.lshr(builder.shl(left, INTEGERS(shift)), INTEGERS(24))
            signed = builder.ashr(builder.shl(right, INTEGERS(shift)), INTEGERS(24))
            total = builder.add(total, builder.mul(unsigned, signed))
    return builder.bitcast(total, FLOATS)


def _emit_scheduling_barrier(builder: Any, total: Vector) -> None:
    """Emit empty inline assembly that makes LLVM compute total before any later load.

    Otherwise LLVM hoists the broadcasts of later rows, exceeds the 16 registers of AVX2 and spills an
    accumulator in the depth loop (journal 0010).
    """
    binding.initialize_native_asmparser()  # Inline assembly requires it, and Numba does not initialize it.
    lanes, middle = range(LANE_COUNT), LANE_COUNT // 2
    halves = [emit_shuffle(builder, total, total, indexes) for indexes in (lanes[:middle], lanes[middle:])]
    function_type = ir.FunctionType(ir.VoidType(), [half.type for half in halves])
    builder.asm(function_type, "", "x,x,~{memory}", halves, side_effect=True)


def _emit_cell_address(builder: Any, operand: Any, row: Any, vector_index: int) -> Any:
    address, stride = builder.extract_value(operand, 0), builder.extract_value(operand, 1)
    return emit_address(builder, emit_address(builder, address, row, stride), vector_index, VECTOR_BYTES)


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

    @define_intrinsic(void(boolean, int64, UniTuple(int64, 3), _STRIDED, int64, _STRIDED, _STRIDED, _STRIDED))
    def multiply_block(builder: Any, *arguments: Any) -> None:
        is_bfloat16, word_count, left, right, bias, addend, output, prefetch = arguments
        totals = {cell: cgutils.alloca_once_value(builder, FLOATS(None)) for cell in cells}

        def emit_depth_loop(accumulate: Intrinsic) -> None:
            with cgutils.for_range(builder, word_count) as loop:
                prefetch_line(builder, _emit_cell_address(builder, prefetch, loop.index, 0))
                addresses = [
                    _emit_cell_address(builder, right, loop.index, index) for index in vector_indexes
                ]
                columns = [load_full_vector(builder, address) for address in addresses]
                for row in range(row_count):
                    address = _emit_cell_address(builder, left, row, 0)
                    address = emit_address(builder, address, loop.index, builder.extract_value(left, 2))
                    word = emit_broadcast(builder, load_scalar(builder, address))
                    for index in vector_indexes:
                        total = totals[row, index]
                        builder.store(accumulate(builder, word, columns[index], builder.load(total)), total)
                        if HAS_AVX2 and not HAS_AVX512:
                            _emit_scheduling_barrier(builder, builder.load(total))

        def emit_addition(operand: Any) -> None:
            with builder.if_then(cgutils.is_not_null(builder, builder.extract_value(operand, 0))):
                for cell, total in totals.items():
                    value = load_full_vector(builder, _emit_cell_address(builder, operand, *cell))
                    builder.store(builder.fadd(builder.load(total), value), total)

        for cell in cells:
            prefetch_line(builder, _emit_cell_address(builder, output, *cell))
        with builder.if_else(is_bfloat16) as (if_bfloat16, if_float32):
            with if_bfloat16:
                emit_depth_loop(_emit_pair_product)
            with if_float32:
                emit_depth_loop(multiply_add)
        emit_addition(cgutils.pack_array(builder, [bias, bias.type(0)]))
        emit_addition(addend)
        for cell, total in totals.items():
            store_full_vector(builder, _emit_cell_address(builder, output, *cell), builder.load(total))

    return multiply_block


def build_int8_microkernel(row_count: int, *, has_row_terms: bool) -> Intrinsic:
    """Return an intrinsic that computes output = left @ right + terms + bias + addend for one block.

    Its arguments are those of `build_microkernel`, without is_bfloat16, except that right is replaced by:
        row_scales: (address, stride between rows) of the scales of left.
        right: the address of the block's first column in an int8 panel.
        terms: the address of one row, or 0. With has_row_terms, it is multiplied by each row's own term,
            which is TERMS_OFFSET bytes after the row's scale.
    """
    vector_indexes = range(BLOCK_WIDTH // LANE_COUNT)
    cells = [(row, index) for row in range(row_count) for index in vector_indexes]

    @define_intrinsic(
        void(int64, UniTuple(int64, 3), _STRIDED, int64, int64, int64, _STRIDED, _STRIDED, _STRIDED)
    )
    def multiply_block(builder: Any, *arguments: Any) -> None:
        word_count, left, row_scales, right, terms, bias, addend, output, prefetch = arguments

        def load_row(address: Any, offset: int = 0) -> list[Vector]:
            addresses = (
                builder.add(address, address.type(offset + index * VECTOR_BYTES)) for index in vector_indexes
            )
            return [load_full_vector(builder, address) for address in addresses]

        def load_factor(row: int, offset: int) -> Vector:
            address = builder.add(_emit_cell_address(builder, row_scales, row, 0), right.type(offset))
            return emit_broadcast(builder, load_scalar(builder, address))

        offsets = load_row(right, OFFSETS_OFFSET)
        totals = {cell: cgutils.alloca_once(builder, INTEGERS) for cell in cells}
        for cell, total in totals.items():
            builder.store(builder.bitcast(offsets[cell[1]], INTEGERS), total)
        for cell in cells:
            prefetch_line(builder, _emit_cell_address(builder, output, *cell))
        with cgutils.for_range(builder, word_count) as loop:
            prefetch_line(builder, _emit_cell_address(builder, prefetch, loop.index, 0))
            columns = load_row(emit_address(builder, right, loop.index, PANEL_STRIDE), WORDS_OFFSET)
            for row in range(row_count):
                address = _emit_cell_address(builder, left, row, 0)
                address = emit_address(builder, address, loop.index, builder.extract_value(left, 2))
                word = emit_broadcast(builder, load_scalar(builder, address))
                for index in vector_indexes:
                    total = add_byte_products(builder, word, columns[index], builder.load(totals[row, index]))
                    builder.store(builder.bitcast(total, INTEGERS), totals[row, index])

        constants = [cgutils.alloca_once(builder, FLOATS, zfill=True) for _ in vector_indexes]
        for address in (terms, bias):
            with builder.if_then(cgutils.is_not_null(builder, address)):
                for constant, value in zip(constants, load_row(address), strict=True):
                    builder.store(builder.fadd(builder.load(constant), value), constant)

        def emit_stores(has_addend: bool) -> None:
            column_scales = load_row(right)
            for row in range(row_count):
                row_scale = load_factor(row, 0)
                row_term = load_factor(row, TERMS_OFFSET) if has_row_terms else FLOATS(1.0)
                for index in vector_indexes:
                    value = FLOATS(-0.0)
                    if has_addend:
                        value = load_full_vector(builder, _emit_cell_address(builder, addend, row, index))
                    value = multiply_add(builder, builder.load(constants[index]), row_term, value)
                    product = builder.sitofp(builder.load(totals[row, index]), FLOATS)
                    value = multiply_add(
                        builder, builder.fmul(product, column_scales[index]), row_scale, value
                    )
                    store_full_vector(builder, _emit_cell_address(builder, output, row, index), value)

        has_addend = cgutils.is_not_null(builder, builder.extract_value(addend, 0))
        with builder.if_else(has_addend) as (if_present, if_absent):
            with if_present:
                emit_stores(True)
            with if_absent:
                emit_stores(False)

    return multiply_block
