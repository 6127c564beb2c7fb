# mypy: disable-error-code="import-untyped, no-untyped-call"
"""Reads the activations that devices upload, in the encodings of `protocol.activations`."""

from typing import Any

import numpy as np
import numpy.typing as npt
from llvmlite import ir
from numba.core.types import int64

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel, define_intrinsic
from splittune.engine.kernels.codegen.matrices import Matrix, load_vector, store_vector
from splittune.engine.kernels.codegen.vectors import (
    FLOATS,
    INT32,
    INTEGERS,
    LANE_COUNT,
    VECTOR,
    Vector,
    broadcast_scalar,
    emit_broadcast,
    emit_shuffle,
    multiply_add,
    reduce_sum,
)
from splittune.engine.kernels.layers.losses import PROJECTION, Labels
from splittune.protocol.activations import (
    BLOCK_LENGTH,
    DIFFERENCE_BIT_COUNT,
    PLUS_BIT_COUNT,
    SCALES,
    get_block_size,
)

# The columns of a token's upload: the addresses of its two rows, and whether they are float16 or int14_10.
PLUS_ADDRESS, MINUS_ADDRESS, IS_FLOAT16, UPLOAD_FIELD_COUNT = range(4)
_FLOAT16_BYTES = 2
_WINDOW_BYTES = 16  # Byte shuffles do not cross 128-bit lanes.
_MIN_SCALE_BITS = int(SCALES[0].view(np.int32))
assert BLOCK_LENGTH == LANE_COUNT

Uploads = npt.NDArray[np.int64]


def _emit_block_load(builder: Any, row_address: Any, column: Any, bit_count: int) -> Vector:
    """Emit the values of the block that starts at column. No load exceeds the block."""
    block_bytes, byte_type = get_block_size(bit_count), ir.IntType(8)
    address = memory.emit_address(
        builder, row_address, builder.udiv(column, column.type(BLOCK_LENGTH)), block_bytes
    )

    def emit_load(offset: int, value_type: Any) -> Any:
        pointer = builder.inttoptr(builder.add(address, address.type(offset)), value_type.as_pointer())
        return builder.load(pointer, align=1, typ=value_type)

    # Each lane gets the 4 bytes that end with its code's last byte. Two shifts then extend the code's sign.
    last_bits = [8 + (lane + 1) * bit_count - 1 for lane in range(LANE_COUNT)]
    halves = []
    for offset, bits in ((0, last_bits[:8]), (block_bytes - _WINDOW_BYTES, last_bits[8:])):
        window = emit_load(offset, ir.VectorType(byte_type, _WINDOW_BYTES))
        indexes = (max(0, bit // 8 - offset - distance) for bit in bits for distance in (3, 2, 1, 0))
        halves.append(
            builder.bitcast(emit_shuffle(builder, window, window, indexes), ir.VectorType(INT32, 8))
        )
    words = emit_shuffle(builder, halves[0], halves[1], range(LANE_COUNT))
    codes = builder.ashr(
        builder.shl(words, INTEGERS([7 - bit % 8 for bit in last_bits])), INTEGERS(32 - bit_count)
    )

    # The index holds the exponent and the 3 high fraction bits of SCALES[index].
    index = builder.zext(emit_load(0, byte_type), INT32)
    scale_bits = builder.add(builder.shl(index, INT32(20)), INT32(_MIN_SCALE_BITS))
    is_invalid = builder.icmp_signed("==", index, INT32(len(SCALES) - 1))
    scale = builder.bitcast(builder.select(is_invalid, INT32(0x7FC00000), scale_bits), ir.FloatType())
    return builder.fmul(builder.sitofp(codes, FLOATS), emit_broadcast(builder, scale))


@define_intrinsic(VECTOR(int64, int64))
def _load_plus_block(builder: Any, row_address: Any, column: Any) -> Vector:
    return _emit_block_load(builder, row_address, column, PLUS_BIT_COUNT)


@define_intrinsic(VECTOR(int64, int64))
def _load_difference_block(builder: Any, row_address: Any, column: Any) -> Vector:
    return _emit_block_load(builder, row_address, column, DIFFERENCE_BIT_COUNT)


@compile_inline
def _load_passes(uploads: Uploads, row: int, column: int, width: int) -> tuple[Vector, Vector]:
    """Return the values of the plus pass and of minus - plus. The compiler removes an unused result."""
    plus_address, minus_address = uploads[row, PLUS_ADDRESS], uploads[row, MINUS_ADDRESS]
    if not uploads[row, IS_FLOAT16]:
        return _load_plus_block(plus_address, column), _load_difference_block(minus_address, column)
    plus = memory.load_float16(plus_address + column * _FLOAT16_BYTES, width - column)
    return plus, memory.load_float16(minus_address + column * _FLOAT16_BYTES, width - column) - plus


@compile_kernel
def load_uploads(uploads: Uploads, plus: Matrix, differences: Matrix) -> None:
    """Decode the plus pass and minus - plus."""
    for row in range(plus.row_count):
        for column in range(0, plus.column_count, LANE_COUNT):
            value, difference = _load_passes(uploads, row, column, plus.column_count)
            store_vector(plus, row, column, value)
            store_vector(differences, row, column, difference)


@compile_kernel
def project_difference(gradients: Matrix, uploads: Uploads, labels: Labels) -> None:
    """Set each token's projection to dot(gradient, plus - minus)."""
    for row in range(gradients.row_count):
        total = broadcast_scalar(0.0)
        for column in range(0, gradients.column_count, LANE_COUNT):
            _, difference = _load_passes(uploads, row, column, gradients.column_count)
            total = multiply_add(load_vector(gradients, row, column), difference, total)
        labels.results[labels.order[labels.starts[row]], PROJECTION] = -reduce_sum(total)
