# mypy: disable-error-code="import-untyped, no-untyped-call"
"""The innermost loop of integer products. A word holds four bytes or two shorts along the depth.

The instructions for bytes multiply unsigned by signed ones, so a left word adds an offset to each code. Both
operands carry initial totals, which cancel every term that depends on only one of them. All sums wrap.

On a CPU with separate adders, some words of INT7 and INT16 form pairs. A pair takes one multiplication
instead of two, by Winograd's identity (journal/0280, 1431):

    (left[0] + right[1]) * (left[1] + right[0])
        = left[0] * right[0] + left[1] * right[1] + left[0] * left[1] + right[1] * right[0].

With INT7, a pair is the first two words of each whole run of four, and its sums fit a byte because left[1]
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
RUN_LENGTH = 4  # In words.
# The sizes of the runs in one iteration of INT16. Each but the last starts with a pair (journal/1881).
INT16_RUN_LENGTHS = (3, 1) if HAS_WIDE_MULTIPLIERS else (3, 3, 3, 3, 3, 1)
INT16_PAIR_STARTS = tuple(range(0, LANE_COUNT - 1, RUN_LENGTH if HAS_WIDE_MULTIPLIERS else 3))  # Of 16 words.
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


def _load_codes(builder: Any, address: Any, offset: int) -> Vector:
    """Like `_load_word`, whose vbroadcastss slows integer additions on Zen 4 (journal/1431)."""
    if not HAS_SEPARATE_ADDERS:
        return _load_word(builder, address, offset)
    pointer = builder.inttoptr(builder.add(address, address.type(offset)), cgutils.voidptr_t)
    return emit_assembly(builder, "vpbroadcastd $1, $0", "=v,p", FLOATS, pointer)


class BlockShape(NamedTuple):
    is_int16: bool
    row_count: int
    column_count: int  # Also the width of the right panel, unless is_left_panel.
    # The words of one iteration. A run of several starts with a pair, and holds its columns in registers.
    run_lengths: tuple[int, ...]
    is_left_panel: bool = False  # Otherwise the left operand is rows, of whole groups of 64 values.


class _Block:
    """Emits the code of one block of the output, whose int32 totals stay in registers."""

    def __init__(self, builder: Any, shape: BlockShape, left: Any, right: Any, results: list[Any]) -> None:
        """results has the operands that `emit_stores` will access."""
        self._builder, self._shape, self._right, self._results = builder, shape, right, results
        self._left_words, self._left_scales, self._left_stride = cgutils.unpack_tuple(builder, left)
        self._right_stride = PANEL_STRIDE if shape.is_left_panel else shape.column_count * WORD_BYTES
        self._word_stride = PANEL_STRIDE if shape.is_left_panel else WORD_BYTES
        self._vector_indexes = range(shape.column_count // LANE_COUNT)
        self._totals = {
            cell: cgutils.alloca_once(builder, FLOATS)
            for cell in itertools.product(range(shape.row_count), self._vector_indexes)
        }

    def emit_products(self, word_count: Any, span_length: Any, span_totals: Any, prefetch: Any) -> None:
        builder, is_int16 = self._builder, self._shape.is_int16
        if not (is_int16 or HAS_INT16_SUMS):
            self._emit_initial_totals(span_totals, self._left_scales)
            self._emit_words(word_count.type(0), word_count, prefetch)
            return
        # LLVM would spill the sums of the earlier spans to unaligned addresses.
        buffer = cgutils.alloca_once(builder, FLOATS, len(self._totals))
        buffer.align = VECTOR_BYTES
        address = _emit_opaque_copy(builder, builder.ptrtoint(buffer, word_count.type))
        sums = {
            cell: emit_address(builder, address, index, VECTOR_BYTES)
            for index, cell in enumerate(self._totals)
        }
        with _emit_span_loop(builder, word_count, span_length) as (span, start, stop):
            headers = emit_address(builder, self._left_scales, span, ROW_HEADER_BYTES)
            self._emit_initial_totals(emit_address(builder, span_totals, span, self._right_stride), headers)
            self._emit_words(start, stop, prefetch)
            with builder.if_else(cgutils.is_null(builder, span)) as branches:
                for branch, is_first in zip(branches, (True, False), strict=True):
                    with branch:
                        for cell, address in sums.items():
                            earlier = (
                                FLOATS(-0.0 if is_int16 else 0.0)
                                if is_first
                                else load_full_vector(builder, address)
                            )
                            builder.store(self._add_span(cell, headers, earlier), self._totals[cell])
            with builder.if_then(builder.icmp_signed("<", stop, word_count)):
                for cell, address in sums.items():
                    store_full_vector(builder, address, builder.load(self._totals[cell]))

    def _add_span(self, cell: tuple[int, int], headers: Any, earlier: Vector) -> Vector:
        builder, total = self._builder, self._builder.load(self._totals[cell])
        if not self._shape.is_int16:
            return add_short_products(builder, total, INTEGERS(0x00010001), earlier)
        return multiply_add(
            builder, self._convert_total(total), self._load_header(headers, cell[0], 0), earlier
        )

    def _convert_total(self, total: Vector) -> Vector:
        return self._builder.sitofp(self._builder.bitcast(total, INTEGERS), FLOATS)

    def _emit_words(self, start: Any, stop: Any, prefetch: Any) -> None:
        run_stop = self._builder.and_(stop, stop.type(-sum(self._shape.run_lengths)))
        self._emit_depth_loop(start, run_stop, self._shape.run_lengths, prefetch)
        if self._shape.is_left_panel:
            self._emit_depth_loop(run_stop, stop, (1,), prefetch)

    def _emit_initial_totals(self, address: Any, headers: Any) -> None:
        builder, shape, column_totals = self._builder, self._shape, self._load_row(address, 0)
        for (row, index), total in self._totals.items():
            value = builder.bitcast(column_totals[index], INTEGERS)
            if max(shape.run_lengths) > 1:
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
        row_bytes = right.type(step * self._right_stride // count)
        first_row = builder.udiv(builder.sub(right, self._right), row_bytes)
        with builder.if_then(builder.icmp_unsigned("<", first_row, right.type(shape.row_count))):
            for offset, operand, index in itertools.product(
                range(count), self._results, self._vector_indexes
            ):
                row = builder.add(first_row, right.type(offset))
                prefetch_line(builder, emit_cell_address(builder, operand, row, index))

    def _emit_depth_loop(self, start: Any, stop: Any, run_lengths: tuple[int, ...], prefetch: Any) -> None:
        """Emit the products of the words from start to stop."""
        builder, shape, step = self._builder, self._shape, sum(run_lengths)
        left = emit_address(builder, self._left_words, start, self._word_stride)
        base_rows = range(0, shape.row_count, shape.row_count if shape.is_left_panel else _ROWS_PER_BASE)
        bases = [
            cgutils.alloca_once_value(builder, emit_address(builder, left, row, self._left_stride))
            for row in base_rows
        ]
        row_offsets = [builder.mul(self._left_stride, start.type(row)) for row in range(base_rows.step)]
        for row in () if shape.is_left_panel else (3, 5):
            row_offsets[row] = _emit_opaque_copy(builder, row_offsets[row])
        prefetch_address = cgutils.alloca_once_value(builder, emit_cell_address(builder, prefetch, start, 0))
        first, last = (
            emit_address(builder, self._right, index, self._right_stride) for index in (start, stop)
        )
        with cgutils.for_range_slice(builder, first, last, first.type(step * self._right_stride)) as (
            right,
            _,
        ):
            if run_lengths == shape.run_lengths:
                self._emit_row_prefetches(right)
            addresses = [builder.load(base) for base in bases]
            if not shape.is_left_panel:
                addresses = [_emit_opaque_copy(builder, address) for address in addresses]
            rows = [builder.add(address, offset) for address in addresses for offset in row_offsets]
            for run, length in enumerate(run_lengths):
                word = sum(run_lengths[:run])
                if -word % RUN_LENGTH < length:  # Once for every four words.
                    prefetch_line(builder, line := builder.load(prefetch_address))
                    stride = builder.extract_value(prefetch, 1)
                    builder.store(
                        emit_address(builder, line, min(step, RUN_LENGTH), stride), prefetch_address
                    )
                if step == LANE_COUNT:  # Each run prefetches the next line of some left rows.
                    for address in rows[run : shape.row_count : len(run_lengths)]:
                        prefetch_line(builder, emit_address(builder, address, 1, VECTOR_BYTES))
                self._emit_run(rows[: shape.row_count], right, range(word, word + length))
            for base, address in zip(bases, addresses, strict=True):
                builder.store(emit_address(builder, address, step, self._word_stride), base)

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

        def add_products(row: int, index: int, left: Vector, right: Vector) -> None:
            total = self._totals[row, index]
            builder.store(_emit_products(builder, is_int16, left, right, builder.load(total)), total)

        for row, address in enumerate(left_rows):
            pair = [
                _load_codes(builder, address, word * self._word_stride)
                for word in words[:2]
                if len(words) > 1
            ]
            for index in self._vector_indexes if pair else ():
                sums = add_codes(pair[0], columns[1][index]), add_codes(pair[1], columns[0][index])
                add_products(row, index, *sums)
            for position in range(len(pair), len(words)):
                left = _load_codes(builder, address, words[position] * self._word_stride)
                for index in self._vector_indexes:
                    add_products(row, index, left, columns[position][index])

    def _load_row(self, address: Any, row: int) -> list[Vector]:
        offsets = (row * self._right_stride + index * VECTOR_BYTES for index in self._vector_indexes)
        return [
            load_full_vector(self._builder, emit_address(self._builder, address, offset, 1))
            for offset in offsets
        ]

    def _load_header(self, headers: Any, row: int, offset: int) -> Vector:
        return _load_word(self._builder, emit_address(self._builder, headers, row, self._left_stride), offset)


def build_integer_microkernel(shape: BlockShape) -> Intrinsic:
    """Return an intrinsic that computes output = left @ right + terms + bias + addend for one block.

    Its arguments are those of `build_microkernel`, without is_bfloat16, except for these:
        left: (address of the first word, address of the first scale, stride between rows).
        right: (address of the block's first column in an integer panel, that of its first span's initial
            totals, words in a span).
        terms: the address of one row, or 0. If is_left_panel, it is multiplied by each row's own term.
    """
    assert HAS_SEPARATE_ADDERS or max(shape.run_lengths) == 1

    @define_intrinsic(
        void(int64, UniTuple(int64, 3), UniTuple(int64, 3), int64, int64, STRIDED, STRIDED, STRIDED)
    )
    def multiply_block(builder: Any, *arguments: Any) -> None:
        word_count, left, right, terms, bias, addend, output, prefetch = arguments
        panel, span_totals, span_length = cgutils.unpack_tuple(builder, right)
        has_addend = cgutils.is_not_null(builder, builder.extract_value(addend, 0))
        results = [output] if shape.is_left_panel else [output, builder.select(has_addend, addend, output)]
        block = _Block(builder, shape, left, panel, results)
        block.emit_products(word_count, span_length, span_totals, prefetch)
        constants = block.emit_constants(terms, bias)
        with builder.if_else(has_addend) as branches:
            for branch, operand in zip(branches, (addend, None), strict=True):
                with branch:
                    block.emit_stores(constants, operand, output)

    return multiply_block
