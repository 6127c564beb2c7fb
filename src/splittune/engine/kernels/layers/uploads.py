"""Reads the activations that devices upload, in the encodings of `protocol.activations`."""

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_inline, compile_kernel
from splittune.engine.kernels.codegen.matrices import Matrix, load_vector, store_vector
from splittune.engine.kernels.codegen.vectors import (
    LANE_COUNT,
    Vector,
    broadcast_scalar,
    multiply_add,
    reduce_sum,
)
from splittune.engine.kernels.layers.losses import PROJECTION, Labels

# The columns of a token's upload: the addresses of its two rows.
PLUS_ADDRESS, MINUS_ADDRESS, UPLOAD_FIELD_COUNT = range(3)
_FLOAT16_BYTES = 2

Uploads = npt.NDArray[np.int64]


@compile_inline
def _load_passes(uploads: Uploads, row: int, column: int, width: int) -> tuple[Vector, Vector]:
    """Return the values of the plus pass and of minus - plus."""
    plus_address, minus_address = uploads[row, PLUS_ADDRESS], uploads[row, MINUS_ADDRESS]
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
