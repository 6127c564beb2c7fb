# mypy: disable-error-code="import-untyped, no-untyped-call"
"""The small float32 products of causal attention, which skip the blocks above the diagonal.

They read whole blocks of their factors, up to 15 rows and 63 columns past the end, and discard the results
of those. They write nothing outside of their output.
"""

from typing import Any

from numba.core import cgutils
from numba.core.types import UniTuple, boolean, int64, void

from splittune.engine.kernels.compilation import HAS_AVX512, Intrinsic, compile_kernel, define_intrinsic
from splittune.engine.kernels.elements import FLOAT32_BYTES
from splittune.engine.kernels.matrices import Matrix
from splittune.engine.kernels.memory import (
    emit_address,
    load_float32,
    load_full_vector,
    load_scalar,
    store_float32,
)
from splittune.engine.kernels.microkernel import BLOCK_WIDTH
from splittune.engine.kernels.vectors import FLOATS, LANE_COUNT, VECTOR_BYTES, emit_broadcast, multiply_add

_SCORE_BLOCK_HEIGHT = 8 if HAS_AVX512 else 4
_MIXING_BLOCK_HEIGHT = 4


def _build_block_product(row_count: int, column_count: int) -> Intrinsic:
    """Return an intrinsic that sets output to, or if is_added increases it by, left @ right.

    Its arguments are the depth, left (address, stride between rows, stride along the depth), right (address,
    stride along the depth), output (address, row stride, row count, column count) and is_added.
    """
    vector_indexes = range(column_count // LANE_COUNT)

    @define_intrinsic(void(int64, UniTuple(int64, 3), UniTuple(int64, 2), UniTuple(int64, 4), boolean))
    def multiply_block(builder: Any, depth: Any, left: Any, right: Any, output: Any, is_added: Any) -> None:
        left, right, output = (cgutils.unpack_tuple(builder, operand) for operand in (left, right, output))
        totals = [
            [cgutils.alloca_once_value(builder, FLOATS(None)) for _ in vector_indexes]
            for _ in range(row_count)
        ]
        with cgutils.for_range(builder, depth) as loop:
            right_row = emit_address(builder, right[0], loop.index, right[1])
            addresses = [emit_address(builder, right_row, index, VECTOR_BYTES) for index in vector_indexes]
            columns = [load_full_vector(builder, address) for address in addresses]
            for row in range(row_count):
                address = emit_address(
                    builder, emit_address(builder, left[0], row, left[1]), loop.index, left[2]
                )
                value = emit_broadcast(builder, load_scalar(builder, address))
                for column, total in zip(columns, totals[row], strict=True):
                    builder.store(multiply_add(builder, value, column, builder.load(total)), total)
        for row in range(row_count):
            with builder.if_then(builder.icmp_signed("<", depth.type(row), output[2])):
                output_row = emit_address(builder, output[0], row, output[1])
                for index, total in enumerate(totals[row]):
                    address = emit_address(builder, output_row, index, VECTOR_BYTES)
                    lane_count = builder.sub(output[3], depth.type(index * LANE_COUNT))
                    with builder.if_then(is_added):
                        builder.store(
                            builder.fadd(builder.load(total), load_float32(builder, address, lane_count)),
                            total,
                        )
                    store_float32(builder, address, lane_count, builder.load(total))

    return multiply_block


_multiply_score_block = _build_block_product(_SCORE_BLOCK_HEIGHT, LANE_COUNT)
_multiply_mixing_block = _build_block_product(_MIXING_BLOCK_HEIGHT, BLOCK_WIDTH)


@compile_kernel
def compute_scores(left: Matrix, right: Matrix, scores: Matrix) -> None:
    """Set at least the lower triangle of scores, whose rows are padded to whole vectors, to left @ right."""
    for row in range(0, scores.row_count, _SCORE_BLOCK_HEIGHT):
        for column in range(0, row + 1, LANE_COUNT):
            address = scores.address + row * scores.row_stride + column * FLOAT32_BYTES
            _multiply_score_block(
                left.column_count,
                (left.address + row * left.row_stride, left.row_stride, FLOAT32_BYTES),
                (right.address + column * FLOAT32_BYTES, right.row_stride),
                (address, scores.row_stride, scores.row_count - row, LANE_COUNT),
                False,
            )


@compile_kernel
def mix_rows(weights: Matrix, is_transposed: bool, rows: Matrix, output: Matrix, is_added: bool) -> None:
    """Set output to, or if is_added increase it by, weights @ rows or weights.T @ rows.

    Each row of weights must be zero after the diagonal, up to the end of that vector.
    """
    length = output.row_count
    for row in range(0, length, _MIXING_BLOCK_HEIGHT):
        if is_transposed:
            start, stop = row, length
            left = (
                weights.address + row * (weights.row_stride + FLOAT32_BYTES),
                FLOAT32_BYTES,
                weights.row_stride,
            )
        else:
            start, stop = 0, min(row + _MIXING_BLOCK_HEIGHT, length)
            left = weights.address + row * weights.row_stride, weights.row_stride, FLOAT32_BYTES
        for column in range(0, output.column_count, BLOCK_WIDTH):
            address = output.address + row * output.row_stride + column * FLOAT32_BYTES
            _multiply_mixing_block(
                stop - start,
                left,
                (rows.address + start * rows.row_stride + column * FLOAT32_BYTES, rows.row_stride),
                (address, output.row_stride, length - row, output.column_count - column),
                is_added,
            )
