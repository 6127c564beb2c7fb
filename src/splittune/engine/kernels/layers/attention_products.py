# mypy: disable-error-code="import-untyped, no-untyped-call"
"""The small float32 products of causal attention, on blocks of 4 tokens.

A score block is one vector for 4 queries and 4 keys; its lane is 4 * key + query. So a query block's score
blocks, one after the other, hold 4 consecutive values for each key.

The products read whole blocks of rows, up to 3 past the end, and write nothing outside of their output.
"""

from collections.abc import Callable, Sequence
from typing import Any

from llvmlite import ir
from numba.core import cgutils
from numba.core.types import UniTuple, boolean, int64, void

from splittune.engine.kernels.codegen.compilation import (
    HAS_AVX512,
    compile_inline,
    compile_kernel,
    define_intrinsic,
)
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.kernels.codegen.matrices import Matrix
from splittune.engine.kernels.codegen.memory import (
    emit_address,
    load_float32,
    load_full_vector,
    load_scalar,
    prefetch_line,
    store_float32,
)
from splittune.engine.kernels.codegen.vectors import (
    FLOATS,
    LANE_COUNT,
    VECTOR,
    VECTOR_BYTES,
    Vector,
    emit_broadcast,
    emit_shuffle,
    multiply_add,
    select_maximum,
)
from splittune.engine.kernels.products.microkernel import BLOCK_WIDTH, STRIDED

BLOCK_SIZE = 4
_LANES = range(LANE_COUNT)
_ROWS = range(BLOCK_SIZE)


def _emit_merge(builder: Any, first: Vector, second: Vector, distance: int) -> Vector:
    """Emit the sums of lanes that are distance apart: of first in the lower lane, of second in the higher."""
    lower = [(lane & ~distance) + (LANE_COUNT if lane & distance else 0) for lane in _LANES]
    halves = (
        emit_shuffle(builder, first, second, (lane + offset for lane in lower)) for offset in (0, distance)
    )
    return builder.fadd(*halves)


def _emit_merges(builder: Any, values: Sequence[Vector], distance: int) -> Vector:
    """Emit the merge of 4 vectors, after which lanes that are distance apart are from consecutive ones."""
    even, odd = (_emit_merge(builder, values[index], values[index + 2], 2 * distance) for index in (0, 1))
    return _emit_merge(builder, even, odd, distance)


def _emit_key_reduction(
    builder: Any, value: Vector, combine: Callable[[Any, Vector, Vector], Vector]
) -> Vector:
    for distance in (2 * BLOCK_SIZE, BLOCK_SIZE):
        value = combine(
            builder, value, emit_shuffle(builder, value, value, (lane ^ distance for lane in _LANES))
        )
    return value


def _emit_row_products(
    builder: Any, left: Any, right: Any, column_count: Any, pairs: Sequence[tuple[int, int]]
) -> list[Vector]:
    """Emit, for each pair of a left and a right row, a vector whose sum is their dot product."""
    totals = [cgutils.alloca_once_value(builder, FLOATS(None)) for _ in pairs]

    def emit_products(index: Any, load: Callable[[Any], Vector]) -> None:
        def load_row(operand: Any, row: int) -> Vector:
            address, stride = cgutils.unpack_tuple(builder, operand)
            return load(
                emit_address(builder, emit_address(builder, address, row, stride), index, VECTOR_BYTES)
            )

        lefts = {row: load_row(left, row) for row in sorted({row for row, _ in pairs})}
        rights = {row: load_row(right, row) for row in sorted({row for _, row in pairs})}
        for (left_row, right_row), total in zip(pairs, totals, strict=True):
            builder.store(
                multiply_add(builder, lefts[left_row], rights[right_row], builder.load(total)), total
            )

    vector_count, remainder = (
        divide(column_count, column_count.type(LANE_COUNT)) for divide in (builder.udiv, builder.urem)
    )
    with cgutils.for_range(builder, vector_count) as loop:
        emit_products(loop.index, lambda address: load_full_vector(builder, address))
    with builder.if_then(cgutils.is_not_null(builder, remainder), likely=False):
        emit_products(vector_count, lambda address: load_float32(builder, address, remainder))
    return [builder.load(total) for total in totals]


@define_intrinsic(VECTOR(STRIDED, STRIDED, int64))
def _multiply_blocks(builder: Any, queries: Any, keys: Any, column_count: Any) -> Vector:
    rows = []
    for indexes in (
        [_ROWS] if HAS_AVX512 else [[query] for query in _ROWS]
    ):  # The totals must fit the registers.
        totals = _emit_row_products(
            builder, queries, keys, column_count, [(query, key) for query in indexes for key in _ROWS]
        )
        rows += [
            _emit_merges(builder, totals[start : start + BLOCK_SIZE], BLOCK_SIZE)
            for start in range(0, len(totals), BLOCK_SIZE)
        ]
    return _emit_merges(builder, rows, 1)


@define_intrinsic(VECTOR(VECTOR))
def sum_over_keys(builder: Any, block: Vector) -> Vector:
    """Return each query's sum, for all keys of a score block."""
    return _emit_key_reduction(builder, block, ir.IRBuilder.fadd)


@define_intrinsic(VECTOR(VECTOR))
def maximize_over_keys(builder: Any, block: Vector) -> Vector:
    return _emit_key_reduction(builder, block, select_maximum)


@define_intrinsic(VECTOR(STRIDED, int64))
def _square_block(builder: Any, rows: Any, column_count: Any) -> Vector:
    totals = _emit_row_products(builder, rows, rows, column_count, [(row, row) for row in _ROWS])
    return sum_over_keys(builder, _emit_merges(builder, totals, 1))


@define_intrinsic(VECTOR(VECTOR, VECTOR))
def mask_later_keys(builder: Any, block: Vector, fill: Vector) -> Vector:
    """Return a score block on the diagonal, with fill for each key after its query."""
    lanes = (lane + LANE_COUNT * (lane // BLOCK_SIZE > lane % BLOCK_SIZE) for lane in _LANES)
    return emit_shuffle(builder, block, fill, lanes)


@define_intrinsic(VECTOR(VECTOR))
def transpose_scores(builder: Any, block: Vector) -> Vector:
    return emit_shuffle(
        builder, block, block, (lane % BLOCK_SIZE * BLOCK_SIZE + lane // BLOCK_SIZE for lane in _LANES)
    )


@compile_inline
def _get_block(matrix: Matrix, index: int) -> tuple[int, int]:
    return matrix.address + BLOCK_SIZE * index * matrix.row_stride, matrix.row_stride


@compile_inline
def compute_score_block(queries: Matrix, query_index: int, keys: Matrix, key_index: int) -> Vector:
    """Return the dot products of the two blocks of rows with these indexes."""
    return _multiply_blocks(
        _get_block(queries, query_index), _get_block(keys, key_index), queries.column_count
    )


@compile_inline
def compute_squared_norms(queries: Matrix, query_index: int) -> Vector:
    """Return each query's squared norm, for all keys of a score block."""
    return _square_block(_get_block(queries, query_index), queries.column_count)


@define_intrinsic(void(int64, int64, STRIDED, UniTuple(int64, 4), boolean, int64))
def _mix_block(
    builder: Any, depth: Any, weights: Any, rows: Any, output: Any, is_added: Any, head_bytes: Any
) -> None:
    """rows is (address, stride), and output is (address, row stride, row count, column count)."""
    rows, output = cgutils.unpack_tuple(builder, rows), cgutils.unpack_tuple(builder, output)
    vector_indexes = range(BLOCK_WIDTH // LANE_COUNT)
    totals = [[cgutils.alloca_once_value(builder, FLOATS(None)) for _ in vector_indexes] for _ in _ROWS]
    with cgutils.for_range(builder, depth) as loop:
        address = emit_address(builder, rows[0], loop.index, rows[1])
        columns = [
            load_full_vector(builder, emit_address(builder, address, index, VECTOR_BYTES))
            for index in vector_indexes
        ]
        for index in vector_indexes:
            prefetch_line(
                builder, emit_address(builder, builder.add(address, head_bytes), index, VECTOR_BYTES)
            )
        address = emit_address(builder, weights, loop.index, BLOCK_SIZE * FLOAT32_BYTES)
        for row in _ROWS:
            weight = emit_broadcast(
                builder, load_scalar(builder, emit_address(builder, address, row, FLOAT32_BYTES))
            )
            for column, total in zip(columns, totals[row], strict=True):
                builder.store(multiply_add(builder, weight, column, builder.load(total)), total)

    def emit_stores(column_count: Any, is_added: Any) -> None:
        for row in _ROWS:
            with builder.if_then(builder.icmp_signed("<", depth.type(row), output[2])):
                output_row = emit_address(builder, output[0], row, output[1])
                for index, total in enumerate(totals[row]):
                    address = emit_address(builder, output_row, index, VECTOR_BYTES)
                    lane_count = builder.sub(column_count, depth.type(index * LANE_COUNT))
                    with builder.if_then(is_added):
                        value = builder.fadd(builder.load(total), load_float32(builder, address, lane_count))
                        builder.store(value, total)
                    store_float32(builder, address, lane_count, builder.load(total))
                    prefetch_line(builder, builder.add(address, head_bytes))

    is_full = builder.icmp_signed(">=", output[3], depth.type(BLOCK_WIDTH))
    with builder.if_else(builder.and_(is_full, builder.not_(is_added)), likely=True) as (if_usual, otherwise):
        with if_usual:
            emit_stores(depth.type(BLOCK_WIDTH), cgutils.false_bit)
        with otherwise:
            emit_stores(output[3], is_added)


@compile_kernel
def mix_rows(
    weights: int, stride: int, is_transposed: bool, rows: Matrix, output: Matrix, is_added: bool
) -> None:
    """Set output to, or if is_added increase it by, weights @ rows. It reads up to 63 columns past rows.

    weights is the address of score blocks, with stride bytes for each block of output rows. They form a lower
    triangle, or an upper one if is_transposed. It prefetches the next head of rows and of output.
    """
    length = output.row_count
    for row in range(0, length, BLOCK_SIZE):
        start, stop = (row, length) if is_transposed else (0, min(row + BLOCK_SIZE, length))
        for column in range(0, output.column_count, BLOCK_WIDTH):
            address = output.address + row * output.row_stride + column * FLOAT32_BYTES
            _mix_block(
                stop - start,
                weights + start * BLOCK_SIZE * FLOAT32_BYTES,
                (rows.address + start * rows.row_stride + column * FLOAT32_BYTES, rows.row_stride),
                (address, output.row_stride, length - row, output.column_count - column),
                is_added,
                output.column_count * FLOAT32_BYTES,
            )
        weights += stride
