# mypy: disable-error-code="import-untyped, no-untyped-call"
"""The loops of matrix products on Intel's Advanced Matrix Extensions (journal/0430).

An AMX register holds 16 x 16 words. One instruction multiplies 16 left rows by 16 columns of a panel, both in
the layouts that the vector instructions read.

Each product configures the registers and releases them. So no thread needs an initialization, and other
libraries in the process, such as oneDNN, may use another configuration.
"""

import struct
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba.core import cgutils
from numba.core.types import int64

from splittune.engine.kernels.codegen.compilation import Intrinsic, define_intrinsic
from splittune.engine.kernels.codegen.memory import emit_address, load_full_vector
from splittune.engine.kernels.codegen.vectors import (
    INT32,
    LANE_COUNT,
    VECTOR_BYTES,
    Vector,
    emit_assembly,
    emit_call,
)
from splittune.engine.kernels.products.layouts import PANEL_STRIDE, PANEL_WIDTH, WORD_BYTES

BLOCK_HEIGHT = 16  # Products read left rows up to the next multiple of this.
STEP_WORD_COUNT = 16  # The depth of one instruction.

_VECTOR_INDEXES = range(PANEL_WIDTH // LANE_COUNT)  # Also the registers of a block's totals.
_LEFT_REGISTER, _RIGHT_REGISTERS = 4, (5, 6, 7, 5)
# Palette 1, the bytes of a row in each register, and the rows of each register.
_CONFIGURATION = struct.pack("<B15x8H16x8B8x", 1, *[VECTOR_BYTES] * 8, *[BLOCK_HEIGHT] * 8)


def _emit_instruction(builder: Any, text: str, *addresses: Any) -> None:
    emit_assembly(builder, text, "r," * len(addresses) + "~{memory}", ir.VoidType(), *addresses)


def _emit_stack_buffer(builder: Any, size_bytes: int) -> Any:
    with builder.goto_entry_block():  # `cgutils.alloca_once` would clear it, which takes minutes to compile.
        pointer = builder.alloca(ir.ArrayType(ir.IntType(8), size_bytes))
    pointer.align = VECTOR_BYTES
    return builder.ptrtoint(pointer, ir.IntType(64))


def build_stack_allocator(size_bytes: int) -> Intrinsic:
    """Return an intrinsic that returns the address of aligned memory, valid until its caller returns."""
    return define_intrinsic(int64())(lambda builder: _emit_stack_buffer(builder, size_bytes))


def _emit_minimum(builder: Any, left: Any, right: Any) -> Any:
    return builder.select(builder.icmp_signed("<", left, right), left, right)


def _emit_quotient(builder: Any, dividend: Any, divisor: Any) -> Any:
    """Emit the quotient, rounded up."""
    return builder.udiv(builder.add(dividend, builder.sub(divisor, divisor.type(1))), divisor)


def emit_panel_product(
    builder: Any,
    instruction: str,
    row_count: Any,
    word_count: Any,
    left: tuple[Any, Any],
    right: Any,
    prefetch: Any,
    emit_row: Callable[[Any, list[Vector]], None],
) -> None:
    """Emit the product of row_count rows and one panel. emit_row(row, totals) emits one row's stores.

    left is (address, stride between rows), and right is the address of the panel's words. prefetch is the
    address and the size of memory that a later product reads.

    If word_count is no multiple of STEP_WORD_COUNT, the last step reads the panel's last STEP_WORD_COUNT
    words, and the next STEP_WORD_COUNT left words. Those that repeat the previous step must be zeros.
    """
    integer = row_count.type
    configuration = cgutils.global_constant(
        builder.module, builder.module.get_unique_name("amx"), cgutils.make_bytearray(_CONFIGURATION)
    )
    totals = _emit_stack_buffer(builder, BLOCK_HEIGHT * PANEL_STRIDE)
    block_count = _emit_quotient(builder, row_count, integer(BLOCK_HEIGHT))
    step_count = _emit_quotient(builder, word_count, integer(STEP_WORD_COUNT))
    last_word = builder.sub(word_count, integer(STEP_WORD_COUNT))
    rows_per_step = _emit_quotient(builder, integer(BLOCK_HEIGHT), step_count)
    prefetch_start, prefetch_bytes = cgutils.unpack_tuple(builder, prefetch)
    lines_per_step = _emit_quotient(
        builder, prefetch_bytes, builder.mul(builder.mul(block_count, step_count), integer(VECTOR_BYTES))
    )
    next_line = cgutils.alloca_once_value(builder, prefetch_start)
    next_row = cgutils.alloca_once_value(builder, integer(0))

    def emit_rows(stop: Any) -> None:
        with cgutils.for_range(builder, stop, start=builder.load(next_row)) as loop:
            address = emit_address(
                builder, totals, builder.and_(loop.index, integer(BLOCK_HEIGHT - 1)), PANEL_STRIDE
            )
            addresses = (emit_address(builder, address, index, VECTOR_BYTES) for index in _VECTOR_INDEXES)
            emit_row(loop.index, [load_full_vector(builder, address) for address in addresses])
        builder.store(stop, next_row)

    def emit_prefetches() -> None:
        with cgutils.for_range(builder, lines_per_step):
            pointer = builder.inttoptr(line := builder.load(next_line), cgutils.voidptr_t)
            emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), pointer, INT32(0), INT32(2), INT32(1))
            builder.store(builder.add(line, integer(VECTOR_BYTES)), next_line)

    _emit_instruction(builder, "ldtilecfg ($0)", builder.ptrtoint(configuration, integer))
    with cgutils.for_range(builder, block_count) as block:
        first_row = builder.mul(block.index, integer(BLOCK_HEIGHT))
        left_block = emit_address(builder, left[0], first_row, left[1])
        for index in _VECTOR_INDEXES:
            _emit_instruction(builder, f"tilezero %tmm{index}")
        with cgutils.for_range(builder, step_count) as step:
            word = builder.mul(step.index, integer(STEP_WORD_COUNT))
            # The hint T1 keeps the left rows from evicting the panel from the L1 cache.
            address = emit_address(builder, left_block, word, WORD_BYTES)
            _emit_instruction(builder, f"tileloaddt1 ($0,$1), %tmm{_LEFT_REGISTER}", address, left[1])
            address = emit_address(builder, right, _emit_minimum(builder, word, last_word), PANEL_STRIDE)
            for index, register in enumerate(_RIGHT_REGISTERS):
                text = f"tileloadd {index * VECTOR_BYTES}($0,$1), %tmm{register}"
                _emit_instruction(builder, text, address, integer(PANEL_STRIDE))
                _emit_instruction(builder, f"{instruction} %tmm{register}, %tmm{_LEFT_REGISTER}, %tmm{index}")
            emit_prefetches()
            # The vector units store the previous block while the matrix unit computes this one.
            emit_rows(_emit_minimum(builder, builder.add(builder.load(next_row), rows_per_step), first_row))
        for index in _VECTOR_INDEXES:
            text = f"tilestored %tmm{index}, {index * VECTOR_BYTES}($0,$1)"
            _emit_instruction(builder, text, totals, integer(PANEL_STRIDE))
    emit_rows(row_count)
    _emit_instruction(builder, "tilerelease")
