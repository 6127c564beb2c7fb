"""The engine's copy of the base weights, which each weight decay reads.

Most pretrained weights are 16-bit values, so the copy usually takes half of the live weights' memory.
"""

from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.kernels.codegen.matrices import Matrix


class CompactValues(NamedTuple):
    matrix: Matrix
    array: npt.NDArray[Any]  # Keeps the matrix's memory alive.


def compact_values(values: npt.NDArray[np.float32]) -> CompactValues:
    """Return a copy of a matrix in the smallest type that holds its bits exactly."""
    array: npt.NDArray[Any]
    bits = values.view(np.uint32)
    if not (bits & 0xFFFF).any():
        array, element_type = (bits >> 16).astype(np.uint16), ElementType.BFLOAT16
    else:
        with np.errstate(over="ignore"):
            array, element_type = values.astype(np.float16), ElementType.FLOAT16
        if not np.array_equal(array, values):
            array, element_type = values.copy(), ElementType.FLOAT32
    row_count, column_count = array.shape
    return CompactValues(
        Matrix(array.ctypes.data, array.strides[0], row_count, column_count, element_type), array
    )
