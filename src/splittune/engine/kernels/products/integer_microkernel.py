# mypy: disable-error-code="import-untyped, no-untyped-call"
"""The innermost loop of int8 products. A word holds four codes along the summed dimension (the depth).

The instructions multiply unsigned by signed bytes, so a left word adds an offset to each code. Both operands
carry initial totals, which cancel every term that depends on only one of them.

With INT7, the first two words of each run of four form a pair, which takes one multiplication instead of two
by Winograd's identity (journal/0280):

    (left[0] + right[1]) * (left[1] + right[0])
        = left[0] * right[0] + left[1] * right[1] + left[0] * left[1] + right[1] * right[0].

The sums fit a byte, because left[1] has no offset. Words after the last whole run are not paired.
"""

from typing import Any, NamedTuple

from llvmlite import ir
from numba.core import cgutils
from numba.core.types import UniTuple, int64, void

from splittune.engine.kernels.codegen.compilation import (
    HAS_AVX2,
    HAS_AVX512_BYTES,
    HAS_SEPARATE_ADDERS,
    HAS_VNNI,
    Intrinsic,
    define_intrinsic,
)
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.kernels.codegen.memory import (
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
    OFFSETS_OFFSET,
    PANEL_STRIDE,
    TERMS_OFFSET,
    WORD_BYTES,
    WORDS_OFFSET,
)
from splittune.engine.kernels.products.microkernel import BLOCK_WIDTH, STRIDED, emit_cell_address

MAX_CODE = 127
MAX_INT7_CODE = 63
# Without VNNI, the products of each half of a word are summed in an int16. So both right codes of a half, and
# also their sum, must be within +-128: (2 * MAX_CODE) * 128 < 2**15 (journal/0422).
HAS_INT16_SUMS = HAS_AVX2 and not HAS_VNNI
RUN_LENGTH = 4  # In words.
_VECTOR_INDEXES = range(BLOCK_WIDTH // LANE_COUNT)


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


def _emit_instruction(builder: Any, text: str, constraints: str, *operands: Any) -> Any:
    """Emit an instruction that keeps its order, because any other order would spill a register."""
    integers = (builder.bitcast(operand, INTEGERS) for operand in operands)
    return emit_assembly(builder, text, constraints, INTEGERS, *integers)


def _emit_ordered_products(builder: Any, left: Vector, right: Vector, total: Any) -> Any:
    return _emit_instruction(builder, "vpdpbusd $2, $1, $0", "=v,v,v,0", left, right, total)


def _emit_byte_sums(builder: Any, left: Vector, right: Vector) -> Any:
    return _emit_instruction(builder, "vpaddb $2, $1, $0", "=v,v,v", left, right)


def _emit_opaque_copy(builder: Any, address: Any) -> Any:
    """Emit a copy that LLVM keeps in a register, instead of deriving it with instructions in the loop."""
    return emit_assembly(builder, "", "=r,0", address.type, address, has_side_effect=False)


def _load_row(builder: Any, address: Any, offset: int = 0) -> list[Vector]:
    addresses = (
        builder.add(address, address.type(offset + index * VECTOR_BYTES)) for index in _VECTOR_INDEXES
    )
    return [load_full_vector(builder, address) for address in addresses]


def _load_word(builder: Any, address: Any, offset: int) -> Vector:
    return emit_broadcast(builder, load_scalar(builder, builder.add(address, address.type(offset))))


def _emit_constants(builder: Any, terms: Any, bias: Any) -> list[Vector]:
    """Emit the sum of two optional rows."""
    constants = [cgutils.alloca_once(builder, FLOATS, zfill=True) for _ in _VECTOR_INDEXES]
    for address in (terms, bias):
        with builder.if_then(cgutils.is_not_null(builder, address)):
            for constant, value in zip(constants, _load_row(builder, address), strict=True):
                builder.store(builder.fadd(builder.load(constant), value), constant)
    return [builder.load(constant) for constant in constants]


class _Epilogue(NamedTuple):
    """Converts int32 totals to outputs. Every instruction set shares it, so equal totals give equal bits."""

    is_left_panel: bool
    column_scales: list[Vector]
    constants: list[Vector]
    addend: Any  # None if absent.
    output: Any

    def emit_row(self, builder: Any, row: Any, scale_address: Any, totals: list[Vector]) -> None:
        row_scale = _load_word(builder, scale_address, 0)
        row_term = _load_word(builder, scale_address, TERMS_OFFSET) if self.is_left_panel else FLOATS(1.0)
        for index, total in enumerate(totals):
            value = FLOATS(-0.0)
            if self.addend is not None:
                value = load_full_vector(builder, emit_cell_address(builder, self.addend, row, index))
            value = multiply_add(builder, self.constants[index], row_term, value)
            product = builder.fmul(builder.sitofp(total, FLOATS), self.column_scales[index])
            value = multiply_add(builder, product, row_scale, value)
            store_full_vector(builder, emit_cell_address(builder, self.output, row, index), value)


def build_int8_microkernel(row_count: int, *, has_pairs: bool, is_left_panel: bool) -> Intrinsic:
    """Return an intrinsic that computes output = left @ right + terms + bias + addend for one block.

    Its arguments are those of `build_microkernel`, without is_bfloat16, except for these:
        left: (address of the first word, address of the first scale, stride between rows).
        right: the address of the block's first column in an int8 panel.
        terms: the address of one row, or 0. If is_left_panel, it is multiplied by each row's own term.
    """
    assert HAS_SEPARATE_ADDERS or not has_pairs
    cells = [(row, index) for row in range(row_count) for index in _VECTOR_INDEXES]
    word_stride, total_offset = (
        (PANEL_STRIDE, OFFSETS_OFFSET) if is_left_panel else (WORD_BYTES, FLOAT32_BYTES)
    )

    @define_intrinsic(void(int64, UniTuple(int64, 3), int64, int64, int64, STRIDED, STRIDED, STRIDED))
    def multiply_block(builder: Any, *arguments: Any) -> None:
        word_count, left, right, terms, bias, addend, output, prefetch = arguments
        left_words, left_scales, left_stride = cgutils.unpack_tuple(builder, left)
        left_rows = [emit_address(builder, left_words, row, left_stride) for row in range(row_count)]
        if not is_left_panel:
            left_rows = [_emit_opaque_copy(builder, address) for address in left_rows]
        has_addend = cgutils.is_not_null(builder, builder.extract_value(addend, 0))
        totals = {cell: cgutils.alloca_once(builder, INTEGERS) for cell in cells}

        def emit_scale_address(row: int) -> Any:
            return emit_address(builder, left_scales, row, left_stride)

        def emit_words(left_offset: Any, right_address: Any, indexes: range) -> None:
            """Emit the products of one word or of one pair."""
            columns = [
                _load_row(builder, right_address, WORDS_OFFSET + index * PANEL_STRIDE) for index in indexes
            ]
            for row, address in enumerate(left_rows):
                words = [
                    _load_word(builder, builder.add(address, left_offset), index * word_stride)
                    for index in indexes
                ]
                for index in _VECTOR_INDEXES:
                    factors = words[0], columns[0][index]
                    if len(indexes) == 2:
                        factors = (
                            _emit_byte_sums(builder, words[0], columns[1][index]),
                            _emit_byte_sums(builder, words[1], columns[0][index]),
                        )
                    add_products = _emit_ordered_products if HAS_SEPARATE_ADDERS else add_byte_products
                    total = add_products(builder, *factors, builder.load(totals[row, index]))
                    builder.store(builder.bitcast(total, INTEGERS), totals[row, index])

        def emit_depth_loop(start: Any, stop: Any, step: int) -> None:
            """Emit the products of the words from start to stop, with step words in each iteration."""
            left_offset = cgutils.alloca_once_value(builder, builder.mul(start, start.type(word_stride)))
            prefetch_address = cgutils.alloca_once_value(
                builder, emit_cell_address(builder, prefetch, start, 0)
            )
            first, last = (emit_address(builder, right, index, PANEL_STRIDE) for index in (start, stop))
            with cgutils.for_range_slice(builder, first, last, first.type(step * PANEL_STRIDE)) as (
                address,
                _,
            ):
                offset = builder.load(left_offset)
                for index in range(step):
                    if index % RUN_LENGTH == 0:
                        prefetch_line(builder, line := builder.load(prefetch_address))
                        stride = builder.extract_value(prefetch, 1)
                        builder.store(
                            emit_address(builder, line, min(step, RUN_LENGTH), stride), prefetch_address
                        )
                    is_paired = has_pairs and step > 1 and index % RUN_LENGTH < 2
                    if not is_paired or index % RUN_LENGTH == 0:
                        emit_words(offset, address, range(index, index + 1 + is_paired))
                offset = builder.add(offset, offset.type(step * word_stride))
                builder.store(offset if is_left_panel else _emit_opaque_copy(builder, offset), left_offset)

        def emit_stores(addend: Any) -> None:
            epilogue = _Epilogue(is_left_panel, _load_row(builder, right), constants, addend, output)
            for row in range(row_count):
                values = [builder.load(totals[row, index]) for index in _VECTOR_INDEXES]
                epilogue.emit_row(builder, row, emit_scale_address(row), values)

        column_totals = _load_row(builder, right, OFFSETS_OFFSET)
        for (row, index), total in totals.items():
            value = builder.bitcast(column_totals[index], INTEGERS)
            if has_pairs:
                value = builder.add(
                    value,
                    builder.bitcast(_load_word(builder, emit_scale_address(row), total_offset), INTEGERS),
                )
            builder.store(value, total)
        if not is_left_panel:
            with builder.if_then(has_addend):
                for cell in cells:
                    prefetch_line(builder, emit_cell_address(builder, addend, *cell))
        for cell in cells:
            prefetch_line(builder, emit_cell_address(builder, output, *cell))

        if is_left_panel:
            run_stop = builder.and_(word_count, word_count.type(-RUN_LENGTH))
            emit_depth_loop(word_count.type(0), run_stop, RUN_LENGTH)
            emit_depth_loop(run_stop, word_count, 1)
        else:  # A row has whole groups of 16 words.
            emit_depth_loop(word_count.type(0), word_count, 2 * RUN_LENGTH if has_pairs else RUN_LENGTH)

        constants = _emit_constants(builder, terms, bias)
        with builder.if_else(has_addend) as (if_present, if_absent):
            with if_present:
                emit_stores(addend)
            with if_absent:
                emit_stores(None)

    return multiply_block
