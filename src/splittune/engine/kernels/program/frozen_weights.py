"""Packs matrices that never change, and multiplies by them outside of a round."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_entry_point
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Arena,
    Matrix,
    build_table,
    read_matrix,
    slice_rows,
    view_array,
)
from splittune.engine.kernels.products import dispatch
from splittune.engine.kernels.products.layouts import PassOperands, get_row_capacity, get_row_stride
from splittune.engine.kernels.products.weight_panels import CENTERS_ROW, INPUT_FACTORS_ROW
from splittune.engine.kernels.program.packed_weights import BlockLocation, PackedWeights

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


def multiply_inputs(weights: PackedWeights, name: str, inputs: npt.NDArray[Any]) -> Array:
    """Return inputs @ matrix.T, from the forward copy of the matrix."""
    matrix, (row_count, depth) = weights.forward_matrices[name], inputs.shape
    capacity, arena = get_row_capacity(row_count), Arena()
    outputs = np.empty((capacity, get_row_stride(matrix.width, ElementType.FLOAT32) // FLOAT32_BYTES), "f4")
    inputs, row_stride = np.ascontiguousarray(inputs, np.float32), get_row_stride(depth, matrix.element_type)
    workspace = arena.reserve_bytes(dispatch.ROW_WORKSPACE_BYTES + capacity * row_stride)
    operands = [
        view_array(inputs),
        weights.calibration.view_constants(name, slice(None)),
        Matrix(workspace + dispatch.ROW_WORKSPACE_BYTES, row_stride, row_count, depth, matrix.element_type),
        view_array(outputs[:row_count, : matrix.width]),
    ]
    _multiply_rows(build_table(operands), matrix.offset, workspace)
    return outputs[:row_count, : matrix.width]


@compile_entry_point
def _multiply_rows(operands: Int64Array, weights: int, workspace: int) -> None:
    inputs, calibration = read_matrix(operands, 0, 0), read_matrix(operands, 1, 0)
    rounded, outputs = read_matrix(operands, 2, 0), read_matrix(operands, 3, 0)
    centers, factors = (
        Matrix(
            slice_rows(calibration, CENTERS_ROW, 1).address, 0, 1, inputs.column_count, inputs.element_type
        ),
        slice_rows(calibration, INPUT_FACTORS_ROW, 1),
    )
    dispatch.round_rows(inputs, centers, factors, rounded, workspace)
    absent = PassOperands(ABSENT_MATRIX, ABSENT_MATRIX, ABSENT_MATRIX)
    columns = 0, outputs.column_count
    dispatch.multiply_passes(weights, 0, PassOperands(rounded, ABSENT_MATRIX, outputs), absent, columns)
