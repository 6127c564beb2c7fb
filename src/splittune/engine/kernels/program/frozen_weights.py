"""Packs matrices that never change."""

from collections.abc import Sequence

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_entry_point
from splittune.engine.kernels.codegen.matrices import (
    Matrix,
    read_matrix,
    view_array,
)
from splittune.engine.kernels.products import dispatch
from splittune.engine.kernels.program.packed_weights import BlockLocation

Array = npt.NDArray[np.float32]
Int64Array = npt.NDArray[np.int64]

_MATRIX_FIELD_COUNT = len(Matrix._fields)


def build_block_table(blocks: Sequence[tuple[Array, BlockLocation]]) -> Int64Array:
    """Return the argument of `pack_blocks`, given each block's values and copies."""
    return np.array([[*view_array(values), *location.list_fields()] for values, location in blocks], np.int64)


@compile_entry_point
def pack_blocks(blocks: Int64Array, workspace: int) -> None:
    """workspace is the address of `dispatch.PACKING_WORKSPACE_BYTES` bytes."""
    for index in range(len(blocks)):
        dispatch.pack_copies(
            read_matrix(blocks, index, 0),
            read_matrix(blocks, index, _MATRIX_FIELD_COUNT),
            read_matrix(blocks, index, 2 * _MATRIX_FIELD_COUNT),
            read_matrix(blocks, index, 3 * _MATRIX_FIELD_COUNT),
            workspace,
        )
