# mypy: disable-error-code="import-untyped, no-untyped-call"
"""The innermost loop of integer products. A word holds four bytes or two shorts along the depth.

The instructions for bytes multiply unsigned by signed ones, so one operand adds an offset to each code: the
right one with INT7, and otherwise the left. Both operands carry initial totals, which cancel every term that
depends on only one of them. All sums wrap.

On a CPU with separate adders, some words of INT7 and INT16 form pairs. A pair takes one multiplication
instead of two, by Winograd's identity (journal/0280, 1431):

    (left[0] + right[1]) * (left[1] + right[0])
        = left[0] * right[0] + left[1] * right[1] + left[0] * left[1] + right[1] * right[0].

A pair is the last two words of each whole run of PAIR_PERIOD words, counted from the start of a sum. That
keeps the adders as busy as the multipliers (journal/2001). With INT7, its sums fit a byte because right[1]
has no offset.

A shorter sum allows larger codes, so some totals restart after each span of words, from that span's initial
totals. INT16 adds its spans in float32 (journal/1621). Without VNNI, each half of a word sums its byte
products in an int16, and the spans are added in int32 (journal/1620).
"""

import contextlib
import itertools
from collections.abc import Iterator
from typing import Any, NamedTuple

from llvmlite import ir
from numba.core import cgutils
from numba.core.types import UniTuple, int64, void

from splittune.engine.kernels.codegen.compilation import (
    HAS_AVX2,
    HAS_AVX512_BYTES,
    HAS_SEPARATE_ADDERS,
    HAS_VNNI,
    HAS_WIDE_MULTIPLIERS,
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
    VECTOR,
    VECTOR_BYTES,
    Vector,
    emit_assembly,
    emit_broadcast,
    emit_call,
    emit_reduction,
    emit_shuffle,
    multiply_add,
)
from splittune.engine.kernels.products.layouts import (
    HEADER_ROW_COUNT,
    PANEL_STRIDE,
    ROW_HEADER_BYTES,
    SCALES_ROW,
    SPAN_DEPTH,
    TERMS_OFFSET,
    TOTALS_OFFSET,
    WORD_BYTES,
)
from splittune.engine.kernels.products.microkernel import STRIDED, emit_cell_address

MAX_CODE = 127
MAX_INT7_CODE = 63
MAX_INT16_CODE = 2**14 - 1
HAS_INT16_SUMS = HAS_AVX2 and not HAS_VNNI
# With int16 sums, two products must not saturate: 2 * (2 * MAX_CODE) * MAX_RIGHT_CODE < 2**15.
MAX_RIGHT_CODE = 64 if HAS_INT16_SUMS else MAX_CODE
BYTE_SPAN_LENGTH = SPAN_DEPTH // WORD_BYTES
# The largest L2 norm of the 64 values that share an int16 sum. Rounding adds at most 4, and 181**2 < 2**15.
MAX_SPAN_NORM = 176
PAIR_PERIOD = 3
PREFETCH_PERIOD = 4  # The most words for each prefetched line of later operands.
_SHORTS = ir.VectorType(ir.IntType(16), 2 * LANE_COUNT)
_ROWS_PER_BASE = 6  # x86 addresses as many rows from one base register, and the stride times 1, 3 and 5.


def _emit_instruction(builder: Any, text: str, constraints: str, *operands: Any) -> Any:
    """Emit an instruction that keeps its order, because any other order would spill a register."""
    return emit_assembly(builder, text, constraints, operands[0].type, *operands)


def _emit_register_products(builder: Any, is_int16: bool, left: Any, right: Any, total: Any) -> Any:
    """Emit `_emit_products` for int32 vectors of one register."""
    lane_count = total.type.count
    if HAS_VNNI:
        name = "vpdpwssd" if is_int16 else "vpdpbusd"
        if HAS_SEPARATE_ADDERS:
            return _emit_instruction(builder, f"{name} $2, $1, $0", "=v,v,v,0", left, right, total)
        return emit_call(builder, f"llvm.x86.avx512.{name}.{32 * lane_count}", total.type, total, left, right)
    multiply, add = ("vpmaddwd", "vpaddd") if is_int16 else ("vpmaddubsw", "vpaddw")
    products = _emit_instruction(builder, f"{multiply} $2, $1, $0", "=v,v,v", left, right)
    return _emit_instruction(builder, f"{add} $1, $0, $0", "=v,v,0", products, total)


def _emit_products(builder: Any, is_int16: bool, left: Vector, right: Vector, total: Vector) -> Vector:
    """Emit int32 total plus the dot products of the lanes' codes."""
    left, right, total = operands = [builder.bitcast(value, INTEGERS) for value in (left, right, total)]
    lanes, middle = range(LANE_COUNT), LANE_COUNT // 2
    if HAS_AVX512_BYTES:
        total = _emit_register_products(builder, is_int16, *operands)
    elif HAS_AVX2:
        low, high = (
            _emit_register_products(
                builder, is_int16, *(emit_shuffle(builder, value, value, half) for value in operands)
            )
            for half in (lanes[:middle], lanes[middle:])
        )
        total = emit_shuffle(builder, low, high, lanes)
    else:
        bit_count, extend_left = (16, builder.ashr) if is_int16 else (8, builder.lshr)
        for shift in range(0, 32, bit_count):
            left_codes = extend_left(builder.shl(left, INTEGERS(shift)), INTEGERS(32 - bit_count))
            right_codes = builder.ashr(builder.shl(right, INTEGERS(shift)), INTEGERS(32 - bit_count))
            total = builder.add(total, builder.mul(left_codes, right_codes))
    return builder.bitcast(total, FLOATS)


def add_byte_products(builder: Any, left: Vector, right: Vector, total: Vector) -> Vector:
    """Emit int32 total plus the dot products of the lanes' unsigned left and signed right bytes.

    With HAS_INT16_SUMS, a lane of total is two int16 values instead, one for each half of the word.
    """
    return _emit_products(builder, False, left, right, total)


def add_short_products(builder: Any, left: Vector, right: Vector, total: Vector) -> Vector:
    return _emit_products(builder, True, left, right, total)


def emit_second_word_mask(builder: Any, first_index: Any) -> Any:
    """Emit a mask of the pairs' second words, among the 16 words from first_index on."""
    bits = sum(1 << index for index in range(PAIR_PERIOD - 1, 2 * LANE_COUNT, PAIR_PERIOD))
    bits = builder.lshr(first_index.type(bits), builder.urem(first_index, first_index.type(PAIR_PERIOD)))
    return builder.bitcast(
        builder.trunc(bits, ir.IntType(LANE_COUNT)), ir.VectorType(ir.IntType(1), LANE_COUNT)
    )


def emit_first_words(builder: Any, previous: Vector, words: Vector, is_second: Any) -> Vector:
    """Emit each pair's first word in the lane of its second, and 0 elsewhere. previous precedes words."""
    previous, words = builder.bitcast(previous, INTEGERS), builder.bitcast(words, INTEGERS)
    shifted = emit_shuffle(builder, previous, words, range(LANE_COUNT - 1, 2 * LANE_COUNT - 1))
    return builder.select(is_second, shifted, INTEGERS(0))


@define_intrinsic(VECTOR(VECTOR))
def negate_totals(builder: Any, totals: Vector) -> Vector:
    return builder.bitcast(builder.neg(builder.bitcast(totals, INTEGERS)), FLOATS)


@define_intrinsic(VECTOR(VECTOR))
def compute_initial_total(builder: Any, totals: Vector) -> Vector:
    """Return the negated sum of the int32 lanes."""
    total = emit_reduction(builder, builder.bitcast(totals, INTEGERS), ir.IRBuilder.add)
    return builder.bitcast(builder.neg(total), FLOATS)


@define_intrinsic(void(int64, int64, int64, int64))
def write_span_totals(builder: Any, words: Any, stride: Any, word_count: Any, target: Any) -> None:
    """Write the int16 initial totals of 16 columns of bytes. words and target have the same stride."""
    offsets, sums = INTEGERS(MAX_CODE * 0x01010101), cgutils.alloca_once(builder, FLOATS)
    with _emit_span_loop(builder, word_count, word_count.type(BYTE_SPAN_LENGTH)) as (span, start, stop):
        builder.store(FLOATS(0.0), sums)
        with cgutils.for_range(builder, stop, start=start) as loop:
            right = load_full_vector(builder, emit_address(builder, words, loop.index, stride))
            builder.store(add_byte_products(builder, offsets, right, builder.load(sums)), sums)
        totals = builder.neg(builder.bitcast(builder.load(sums), _SHORTS))
        store_full_vector(builder, emit_address(builder, target, span, stride), totals)


@contextlib.contextmanager
def _emit_span_loop(builder: Any, word_count: Any, length: Any) -> Iterator[tuple[Any, Any, Any]]:
    """Yield a span's index, its first word and the end of its words. There is at least one span."""
    index, body = cgutils.alloca_once_value(builder, length.type(0)), builder.append_basic_block()
    builder.branch(body)
    builder.position_at_end(body)
    span = builder.load(index)
    start = builder.mul(span, length)
    has_next = builder.icmp_signed("<", stop := builder.add(start, length), word_count)
    yield span, start, builder.select(has_next, stop, word_count)
    builder.store(builder.add(span, span.type(1)), index)
    builder.cbranch(has_next, body, end := builder.append_basic_block())
    builder.position_at_end(end)


def _emit_opaque_copy(builder: Any, address: Any) -> Any:
    """Emit a copy that LLVM keeps in a register, instead of deriving it with instructions in the loop."""
    return emit_assembly(builder, "", "=r,0", address.type, address, has_side_effect=False)


def _load_word(builder: Any, address: Any, offset: int) -> Vector:
    return emit_broadcast(builder, load_scalar(builder, builder.add(address, address.type(offset))))


def _emit_pointer(builder: Any, address: Any, offset: int) -> Any:
    return builder.inttoptr(builder.add(address, address.type(offset)), cgutils.voidptr_t)


def _load_codes(builder: Any, address: Any, offset: int) -> Vector:
    """Like `_load_word`, whose vbroadcastss slows integer additions on Zen 4 (journal/1431)."""
    if not HAS_SEPARATE_ADDERS:
        return _load_word(builder, address, offset)
    return emit_assembly(
        builder, "vpbroadcastd $1, $0", "=v,p", FLOATS, _emit_pointer(builder, address, offset)
    )


class BlockShape(NamedTuple):
    is_int16: bool
    row_count: int
    column_count: int  # Also the width of the right panel, unless is_left_panel.
    # The words of one iteration. A run holds its columns in registers, and one of several ends with a pair.
    run_lengths: tuple[int, ...]
    is_left_panel: bool = False  # Otherwise the left operand is rows, of whole groups of 64 values.


class _Cursor:
    """An address that advances. It stays one register, from which LLVM derives no other."""

    def __init__(self, builder: Any, address: Any, stride: Any) -> None:
        self._builder, self._stride = builder, stride
        self._variable = cgutils.alloca_once_value(builder, address)

    def load_address(self) -> Any:
        return self._builder.load(self._variable)

    def advance_address(self, count: int = 1) -> None:
        address = emit_address(self._builder, self.load_address(), count, self._stride)
        self._builder.store(_emit_opaque_copy(self._builder, address), self._variable)

    @contextlib.contextmanager
    def emit_loop(self, last_address: Any) -> Iterator[None]:
        """Repeat the body, which advances the address, while that is at most last_address."""
        builder = self._builder
        body, end = builder.append_basic_block(), builder.append_basic_block()
        builder.cbranch(builder.icmp_signed("<=", self.load_address(), last_address), body, end)
        builder.position_at_end(body)
        yield
        builder.cbranch(builder.icmp_signed("<=", self.load_address(), last_address), body, end)
        builder.position_at_end(end)


class _Block:
    """Emits the code of one block of the output, whose int32 totals stay in registers."""

    def __init__(
        self, builder: Any, shape: BlockShape, left: Any, right: Any, results: list[Any], prefetch: Any
    ) -> None:
        """results has the operands that `emit_stores` will access."""
        self._builder, self._shape, self._right = builder, shape, right
        left_words, self._left_scales, self._left_stride = cgutils.unpack_tuple(builder, left)
        self._right_stride = PANEL_STRIDE if shape.is_left_panel else shape.column_count * WORD_BYTES
        self._word_stride = PANEL_STRIDE if shape.is_left_panel else WORD_BYTES
        self._vector_indexes = range(shape.column_count // LANE_COUNT)
        self._totals = {
            cell: cgutils.alloca_once(builder, FLOATS)
            for cell in itertools.product(range(shape.row_count), self._vector_indexes)
        }
        base_rows = range(0, shape.row_count, shape.row_count if shape.is_left_panel else _ROWS_PER_BASE)
        self._row_offsets = [builder.mul(self._left_stride, right.type(row)) for row in range(base_rows.step)]
        for row in () if shape.is_left_panel else (3, 5):
            self._row_offsets[row] = _emit_opaque_copy(builder, self._row_offsets[row])
        self._left_cursors = [
            _Cursor(builder, emit_address(builder, left_words, row, self._left_stride), self._word_stride)
            for row in base_rows
        ]
        self._right_cursor = _Cursor(builder, right, self._right_stride)
        self._prefetch_cursor, *self._result_cursors = (
            _Cursor(builder, *cgutils.unpack_tuple(builder, operand)) for operand in (prefetch, *results)
        )

    def emit_products(self, word_count: Any, span_length: Any, span_totals: Any) -> None:
        builder, is_int16 = self._builder, self._shape.is_int16
        end = emit_address(builder, self._right, word_count, self._right_stride)
        if not (is_int16 or HAS_INT16_SUMS):
            self._emit_initial_totals(span_totals, self._left_scales)
            self._emit_words(end)
            return
        # LLVM would spill the sums of the earlier spans to unaligned addresses.
        buffer = cgutils.alloca_once(builder, FLOATS, len(self._totals))
        buffer.align = VECTOR_BYTES
        address = _emit_opaque_copy(builder, builder.ptrtoint(buffer, word_count.type))
        sums = {
            cell: emit_address(builder, address, index, VECTOR_BYTES)
            for index, cell in enumerate(self._totals)
        }
        header_cursor = _Cursor(builder, self._left_scales, ROW_HEADER_BYTES)
        totals_cursor = _Cursor(builder, span_totals, self._right_stride)
        body, exit_block = builder.append_basic_block(), builder.append_basic_block()
        builder.branch(body)
        builder.position_at_end(body)
        start, headers = self._right_cursor.load_address(), header_cursor.load_address()
        stop = emit_address(builder, start, span_length, self._right_stride)
        has_next = builder.icmp_signed("<", stop, end)
        self._emit_initial_totals(totals_cursor.load_address(), headers)
        self._emit_words(builder.select(has_next, stop, end))
        headers = _emit_opaque_copy(builder, headers)
        with builder.if_else(builder.icmp_signed("==", start, self._right)) as branches:
            for branch, is_first in zip(branches, (True, False), strict=True):
                with branch:
                    for cell, address in sums.items():
                        earlier = (
                            FLOATS(-0.0 if is_int16 else 0.0)
                            if is_first
                            else load_full_vector(builder, address)
                        )
                        builder.store(self._add_span(cell, headers, earlier), self._totals[cell])
        with builder.if_then(has_next):
            for cell, address in sums.items():
                store_full_vector(builder, address, builder.load(self._totals[cell]))
            header_cursor.advance_address()
            totals_cursor.advance_address()
            builder.branch(body)
        builder.branch(exit_block)
        builder.position_at_end(exit_block)

    def _add_span(self, cell: tuple[int, int], headers: Any, earlier: Vector) -> Vector:
        builder, total = self._builder, self._builder.load(self._totals[cell])
        if not self._shape.is_int16:
            return add_short_products(builder, total, INTEGERS(0x00010001), earlier)
        return multiply_add(
            builder, self._convert_total(total), self._load_header(headers, cell[0], 0), earlier
        )

    def _convert_total(self, total: Vector) -> Vector:
        return self._builder.sitofp(self._builder.bitcast(total, INTEGERS), FLOATS)

    def _emit_words(self, stop: Any) -> None:
        """Emit the products up to the address stop of the right operand."""
        builder, shape = self._builder, self._shape
        has_remainder = shape.is_left_panel or LANE_COUNT % sum(shape.run_lengths)
        for run_lengths in (shape.run_lengths, (1,)) if has_remainder else (shape.run_lengths,):
            last = emit_address(builder, stop, -sum(run_lengths), self._right_stride)
            with self._right_cursor.emit_loop(last):
                self._emit_iteration(run_lengths)

    def _emit_initial_totals(self, address: Any, headers: Any) -> None:
        builder, shape, column_totals = self._builder, self._shape, self._load_row(address, 0)
        for (row, index), total in self._totals.items():
            value = builder.bitcast(column_totals[index], INTEGERS)
            if HAS_SEPARATE_ADDERS:
                row_total = self._load_header(
                    headers, row, TOTALS_OFFSET if shape.is_left_panel else FLOAT32_BYTES
                )
                value = builder.add(value, builder.bitcast(row_total, INTEGERS))
            builder.store(builder.bitcast(value, FLOATS), total)

    def _emit_row_prefetches(self, right: Any) -> None:
        """Prefetch one or two rows of the results in each of the depth loop's first iterations.

        All rows at once would take every miss buffer, and stall the loop's own loads (journal/1622).
        """
        builder, shape = self._builder, self._shape
        step = sum(shape.run_lengths)
        count = 1 if shape.is_int16 or step < LANE_COUNT else 2  # For bytes, that loop has 8 iterations.
        stop = emit_address(builder, self._right, step * shape.row_count // count, self._right_stride)
        with builder.if_then(builder.icmp_signed("<", right, stop)):
            for _, cursor in itertools.product(range(count), self._result_cursors):
                for index in self._vector_indexes:
                    prefetch_line(builder, emit_address(builder, cursor.load_address(), index, VECTOR_BYTES))
                cursor.advance_address()

    def _emit_iteration(self, run_lengths: tuple[int, ...]) -> None:
        builder, right, step = self._builder, self._right_cursor.load_address(), sum(run_lengths)
        if run_lengths == self._shape.run_lengths:
            self._emit_row_prefetches(right)
        bases = [cursor.load_address() for cursor in self._left_cursors]
        rows = [builder.add(base, offset) for base in bases for offset in self._row_offsets]
        del rows[self._shape.row_count :]
        for run, run_length in enumerate(run_lengths):
            word = sum(run_lengths[:run])
            if word % PREFETCH_PERIOD == 0:
                prefetch_line(builder, self._prefetch_cursor.load_address())
                self._prefetch_cursor.advance_address(min(step, PREFETCH_PERIOD))
            if step == LANE_COUNT and word < len(rows):
                prefetch_line(builder, emit_address(builder, rows[word], 1, VECTOR_BYTES))
            self._emit_run(rows, right, range(word, word + run_length))
        for cursor in (*self._left_cursors, self._right_cursor):
            cursor.advance_address(step)

    def emit_constants(self, terms: Any, bias: Any) -> list[Vector]:
        """Emit the sum of two optional rows."""
        builder = self._builder
        constants = [cgutils.alloca_once(builder, FLOATS, zfill=True) for _ in self._vector_indexes]
        for address in (terms, bias):
            with builder.if_then(cgutils.is_not_null(builder, address)):
                for constant, value in zip(constants, self._load_row(address, 0), strict=True):
                    builder.store(builder.fadd(builder.load(constant), value), constant)
        return [builder.load(constant) for constant in constants]

    def emit_stores(self, constants: list[Vector], addend: Any, output: Any) -> None:
        """Convert the totals to outputs. addend is None if absent."""
        builder, column_scales = self._builder, self._load_row(self._right, SCALES_ROW)
        for row in range(self._shape.row_count):
            row_scale = self._load_header(self._left_scales, row, 0)
            row_term = (
                self._load_header(self._left_scales, row, TERMS_OFFSET)
                if self._shape.is_left_panel
                else FLOATS(1.0)
            )
            for index in self._vector_indexes:
                value = FLOATS(-0.0)
                if addend is not None:
                    value = load_full_vector(builder, emit_cell_address(builder, addend, row, index))
                value = multiply_add(builder, constants[index], row_term, value)
                total = builder.load(self._totals[row, index])
                if not self._shape.is_int16:
                    total = builder.fmul(self._convert_total(total), row_scale)
                value = multiply_add(builder, total, column_scales[index], value)
                store_full_vector(builder, emit_cell_address(builder, output, row, index), value)

    def _emit_run(self, left_rows: list[Any], right: Any, words: range) -> None:
        builder, is_int16 = self._builder, self._shape.is_int16
        columns = [self._load_row(right, HEADER_ROW_COUNT + word) for word in words]

        def add_codes(left: Vector, right: Vector) -> Vector:
            return _emit_instruction(
                builder, f"vpadd{'w' if is_int16 else 'b'} $2, $1, $0", "=v,v,v", left, right
            )

        def add_products(total: Any, left: Vector, right: Vector) -> None:
            factors = (right, left) if HAS_SEPARATE_ADDERS else (left, right)  # The first is unsigned.
            builder.store(_emit_products(builder, is_int16, *factors, builder.load(total)), total)

        for row, address in enumerate(left_rows):
            totals = [self._totals[row, index] for index in self._vector_indexes]
            offsets = [word * self._word_stride for word in words]
            if HAS_WIDE_MULTIPLIERS and len(words) == PAIR_PERIOD and row % 2:
                # A memory operand saves an instruction, but in every row its loads would be the limit.
                text = f"{'vpdpwssd' if is_int16 else 'vpdpbusd'} ${{2}}{{1to16}}, $1, $0"
                for total, column in zip(totals, columns[0], strict=True):
                    operands = column, _emit_pointer(builder, address, offsets[0]), builder.load(total)
                    builder.store(_emit_instruction(builder, text, "=v,v,p,0", *operands), total)
            elif len(words) % 2:
                left = _load_codes(builder, address, offsets[0])
                for total, column in zip(totals, columns[0], strict=True):
                    add_products(total, left, column)
            if len(words) > 1:
                first, second = (_load_codes(builder, address, offset) for offset in offsets[-2:])
                for total, first_column, second_column in zip(totals, *columns[-2:], strict=True):
                    add_products(total, add_codes(first, second_column), add_codes(second, first_column))

    def _load_row(self, address: Any, row: int) -> list[Vector]:
        offsets = (row * self._right_stride + index * VECTOR_BYTES for index in self._vector_indexes)
        return [
            load_full_vector(self._builder, emit_address(self._builder, address, offset, 1))
            for offset in offsets
        ]

    def _load_header(self, headers: Any, row: int, offset: int) -> Vector:
        builder, (base_row, index) = self._builder, divmod(row, len(self._row_offsets))
        base = emit_address(builder, headers, base_row * len(self._row_offsets), self._left_stride)
        return _load_word(builder, builder.add(base, self._row_offsets[index]), offset)


def build_integer_microkernel(shape: BlockShape) -> Intrinsic:
    """Return an intrinsic that computes output = left @ right + terms + bias + addend for one block.

    Its arguments are those of `build_microkernel`, without is_bfloat16, except for these:
        left: (address of the first word, address of the first scale, stride between rows).
        right: (address of the block's first column in an integer panel, that of its first span's initial
            totals, words in a span).
        terms: the address of one row, or 0. If is_left_panel, it is multiplied by each row's own term.
        prefetched_rows: follows output, and is like it. Unless is_left_panel, the block prefetches both.
    """
    assert sum(shape.run_lengths) == PAIR_PERIOD if HAS_SEPARATE_ADDERS else max(shape.run_lengths) == 1

    @define_intrinsic(
        void(int64, UniTuple(int64, 3), UniTuple(int64, 3), int64, int64, STRIDED, STRIDED, STRIDED, STRIDED)
    )
    def multiply_block(builder: Any, *arguments: Any) -> None:
        word_count, left, right, terms, bias, addend, output, prefetched_rows, prefetch = arguments
        panel, span_totals, span_length = cgutils.unpack_tuple(builder, right)
        has_addend = cgutils.is_not_null(builder, builder.extract_value(addend, 0))
        results = [output] if shape.is_left_panel else [output, prefetched_rows]
        block = _Block(builder, shape, left, panel, results, prefetch)
        block.emit_products(word_count, span_length, span_totals)
        constants = block.emit_constants(terms, bias)
        with builder.if_else(has_addend) as branches:
            for branch, operand in zip(branches, (addend, None), strict=True):
                with branch:
                    block.emit_stores(constants, operand, output)

    return multiply_block
