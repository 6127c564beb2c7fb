# mypy: disable-error-code="import-untyped, no-untyped-call, untyped-decorator"
"""Float32 products that read row-major weights where they are stored, so completions need no packed copy.

An output's value does not depend on the other rows of its batch.
"""

from typing import Any

from llvmlite import ir
from numba.core import cgutils
from numba.core.types import int64, void

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import (
    HAS_AVX2,
    HAS_AVX512,
    compile_kernel,
    define_intrinsic,
)
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.kernels.codegen.matrices import Matrix, get_address, load_wide, store_vector
from splittune.engine.kernels.codegen.vectors import (
    LANE_COUNT,
    VECTOR_BYTES,
    WIDE_LANE_COUNT,
    Vector,
    emit_shuffle,
    multiply_add,
)
from splittune.engine.kernels.products.microkernel import STRIDED, emit_cell_address

# A total is one register, and those of a block fill at most three quarters of them (journal/2040).
_TOTAL = ir.VectorType(ir.FloatType(), LANE_COUNT if HAS_AVX512 else LANE_COUNT // 2)
_BLOCK_HEIGHT, _BLOCK_WIDTH = (3 if HAS_AVX2 else 1), (8 if HAS_AVX512 else 4)
_MAX_DEPTH = 768  # A block's weights stay in the L1 cache while the inputs pass.


def _emit_lane_sums(builder: Any, vectors: list[Vector]) -> Vector:
    """Emit a vector whose lane i is the sum of the lanes of vectors[i]."""
    value_count = len(vectors) * _TOTAL.count
    for _ in range(_TOTAL.count.bit_length() - 1):
        lane_count, value_count = min(value_count, 2 * _TOTAL.count), value_count // 2
        vectors = [
            builder.fadd(*(emit_shuffle(builder, *pair, range(start, lane_count, 2)) for start in (0, 1)))
            for pair in zip(vectors[::2], vectors[1::2] or vectors, strict=True)
        ]
    return vectors[0]


@define_intrinsic(void(int64, STRIDED, STRIDED, int64, STRIDED, STRIDED))
def _add_block(builder: Any, *arguments: Any) -> None:
    """Add one block of inputs @ weights.T to outputs.

    The arguments are depth, inputs, weights, the index of the last row of weights, outputs, and the memory to
    prefetch. Each pair is an address and a stride.
    """
    depth, inputs, weights, last_index, outputs, prefetch = arguments
    rows, columns = range(_BLOCK_HEIGHT), range(_BLOCK_WIDTH)
    totals = [[cgutils.alloca_once_value(builder, _TOTAL(None)) for _ in columns] for _ in rows]
    input_addresses = [emit_cell_address(builder, inputs, row, 0) for row in rows]
    weight_addresses = []
    for index in map(depth.type, columns):
        index = builder.select(builder.icmp_signed("<", index, last_index), index, last_index)
        weight_addresses.append(emit_cell_address(builder, weights, index, 0))

    def emit_products(vector_index: Any, lane_count: Any = None) -> None:
        def emit_load(address: Any, start: int) -> Vector:
            address = memory.emit_address(builder, address, vector_index, VECTOR_BYTES)
            if lane_count is None:
                vector = memory.load_full_vector(builder, address)
            else:
                vector = memory.load_float32(builder, address, lane_count)
            return emit_shuffle(builder, vector, vector, range(start, start + _TOTAL.count))

        for start in range(0, LANE_COUNT, _TOTAL.count):
            values = [emit_load(address, start) for address in input_addresses]
            for column in columns:
                weight = emit_load(weight_addresses[column], start)
                for row in rows:
                    total = totals[row][column]
                    builder.store(multiply_add(builder, values[row], weight, builder.load(total)), total)

    vector_count = builder.udiv(depth, depth.type(LANE_COUNT))
    with cgutils.for_range(builder, vector_count) as loop:
        for column in columns:
            index = memory.emit_address(builder, depth.type(column), loop.index, _BLOCK_WIDTH)
            memory.prefetch_line(builder, emit_cell_address(builder, prefetch, index, 0))
        emit_products(loop.index)
    remainder = builder.urem(depth, depth.type(LANE_COUNT))
    with builder.if_then(cgutils.is_not_null(builder, remainder), likely=False):
        emit_products(vector_count, remainder)
    for row in rows:
        sums = _emit_lane_sums(builder, [builder.load(total) for total in totals[row]])
        pointer = builder.inttoptr(emit_cell_address(builder, outputs, row, 0), ir.PointerType(sums.type))
        builder.store(builder.fadd(builder.load(pointer, align=1), sums), pointer, align=1)


@compile_kernel
def add_transposed_product(inputs: Matrix, weights: Matrix, outputs: Matrix) -> None:
    """Add inputs @ weights.T to outputs, whose memory and that of inputs is padded to whole blocks."""
    depth, block_count = inputs.column_count, (inputs.row_count + _BLOCK_HEIGHT - 1) // _BLOCK_HEIGHT
    # The blocks of one group of weights' rows together prefetch the next group, at an even rate.
    prefetch_stride = (VECTOR_BYTES + block_count - 1) // max(block_count, 1)
    for column in range(0, outputs.column_count, _BLOCK_WIDTH):
        for start in range(0, depth, _MAX_DEPTH):
            block_depth = min(_MAX_DEPTH, depth - start)
            prefetch = get_address(weights, column + _BLOCK_WIDTH, 0) + _BLOCK_WIDTH * start * FLOAT32_BYTES
            for row in range(0, inputs.row_count, _BLOCK_HEIGHT):
                _add_block(
                    block_depth,
                    (get_address(inputs, row, start), inputs.row_stride),
                    (get_address(weights, column, start), weights.row_stride),
                    outputs.column_count - 1 - column,
                    (get_address(outputs, row, column), outputs.row_stride),
                    (prefetch, prefetch_stride),
                )
                prefetch += block_depth // LANE_COUNT * _BLOCK_WIDTH * prefetch_stride


@compile_kernel
def add_product(inputs: Matrix, weights: Matrix, outputs: Matrix) -> None:
    """Add inputs @ weights to outputs. For an adapter's up factor, which has few rows."""
    for column in range(0, outputs.column_count, WIDE_LANE_COUNT):
        for row in range(inputs.row_count):
            total = load_wide(outputs, row, column)
            for index in range(inputs.column_count):
                factor = memory.load_scalar(inputs.address + row * inputs.row_stride + index * FLOAT32_BYTES)
                total = multiply_add(load_wide(weights, index, column), factor, total)
            store_vector(outputs, row, column, total)
