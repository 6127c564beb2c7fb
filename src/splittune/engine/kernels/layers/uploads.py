"""Reads the activations that devices upload, in the encodings of `protocol.activations`."""

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.kernels.codegen.matrices import Matrix, load_vector, store_vector
from splittune.engine.kernels.codegen.vectors import (
    LANE_COUNT,
    Vector,
    broadcast_scalar,
    multiply_add,
    reduce_sum,
)
from splittune.engine.kernels.layers.losses import PROJECTION, Labels
from splittune.protocol.activations import GROUP_SIZE

# The columns of a token's upload: the addresses of its two rows, and whether they are int8 or float16.
PLUS_ADDRESS, MINUS_ADDRESS, IS_INT8, UPLOAD_FIELD_COUNT = range(4)
_FLOAT16_BYTES = 2

Uploads = npt.NDArray[np.int64]


@compile_inline
def _load_scaled(address: int, column: int, width: int) -> Vector:
    values_address = address + (width + GROUP_SIZE - 1) // GROUP_SIZE * FLOAT32_BYTES
    scale = memory.load_scalar(address + column // GROUP_SIZE * FLOAT32_BYTES)
    return memory.load_int8(values_address + column, width - column) * scale


@compile_inline
def _load_passes(uploads: Uploads, row: int, column: int, width: int) -> tuple[Vector, Vector]:
    """Return the values of the plus pass and of minus - plus."""
    plus_address, minus_address = uploads[row, PLUS_ADDRESS], uploads[row, MINUS_ADDRESS]
    if uploads[row, IS_INT8]:
        return _load_scaled(plus_address, column, width), _load_scaled(minus_address, column, width)
    plus = memory.load_float16(plus_address + column * _FLOAT16_BYTES, width - column)
    return plus, memory.load_float16(minus_address + column * _FLOAT16_BYTES, width - column) - plus


@compile_kernel
def load_uploads(uploads: Uploads, plus: Matrix, differences: Matrix) -> None:
    """Decode the plus pass and minus - plus. If differences is absent, set plus to the midpoint."""
    for row in range(plus.row_count):
        for column in range(0, plus.column_count, LANE_COUNT):
            value, difference = _load_passes(uploads, row, column, plus.column_count)
            if differences.address:
                store_vector(differences, row, column, difference)
            store_vector(plus, row, column, value if differences.address else value + difference * 0.5)


@compile_kernel
def project_difference(gradients: Matrix, uploads: Uploads, labels: Labels) -> None:
    """Set each token's projection to dot(gradient, plus - minus)."""
    for row in range(gradients.row_count):
        total = broadcast_scalar(0.0)
        for column in range(0, gradients.column_count, LANE_COUNT):
            _, difference = _load_passes(uploads, row, column, gradients.column_count)
            total = multiply_add(load_vector(gradients, row, column), difference, total)
        labels.results[labels.order[labels.starts[row]], PROJECTION] = -reduce_sum(total)
