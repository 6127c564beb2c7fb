"""The copy of the back's weights that the kernels read."""

import itertools
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import torch

from splittune.model.kernels.compilation import compile_entry_point
from splittune.model.kernels.encodings import add_encoded
from splittune.model.kernels.matrices import (
    FLOAT32_BYTES,
    Arena,
    Matrix,
    ThreadArena,
    copy_matrix,
    read_matrix,
)
from splittune.model.kernels.products import (
    PACKING_WORKSPACE_BYTES,
    PANEL_WIDTH,
    get_packed_size,
    pack_weights,
)
from splittune.model.kernels.program import ABSENT, Operand, Region
from splittune.model.transformer import compute_rotation
from splittune.protocol.architecture import Architecture

_MATRIX_FIELD_COUNT = len(Matrix._fields)


class WeightBlock(NamedTuple):
    """Float32 weights that the caller owns, and the addresses of their copies."""

    weights: Matrix
    address: int
    transposed_address: int  # 0 for vectors, whose one copy is not packed.


@compile_entry_point
def _update_blocks(table: npt.NDArray[np.int64], item_size: int, workspace: int) -> None:
    for index in range(len(table)):
        address, transposed_address, weights = table[index, 0], table[index, 1], read_matrix(table, index, 2)
        add_encoded(read_matrix(table, index, 2 + _MATRIX_FIELD_COUNT), weights)
        if transposed_address:
            pack_weights(weights, address, transposed_address, item_size, workspace)
        else:
            copy_matrix(weights, Matrix(address, 0, 1, weights.column_count, FLOAT32_BYTES))


class PackedWeights:
    """Holds each matrix packed twice: transposed for the forward pass, and as it is for the backward pass."""

    def __init__(self, architecture: Architecture, cut_layer: int, item_size: int) -> None:
        self.architecture = architecture
        self.cut_layer = cut_layer
        self.item_size = item_size  # Of the operands of the linear layers' products.
        self.shapes = architecture.get_back_shapes(cut_layer)

        vector_sizes = {name: shape[0] for name, shape in self.shapes.items() if len(shape) == 1}
        *starts, self.vector_size = itertools.accumulate(vector_sizes.values(), initial=0)
        self._vector_starts = dict(zip(vector_sizes, starts, strict=True))
        # All vectors, concatenated in canonical order. A product reads a bias in whole panels.
        self._vectors = np.zeros(self.vector_size + PANEL_WIDTH, np.float32)

        matrix_sizes = {
            (name, is_transposed): get_packed_size(shape[is_transposed], shape[not is_transposed], item_size)
            for is_transposed in (True, False)
            for name, shape in (self.shapes.items() if is_transposed else reversed(self.shapes.items()))
            if len(shape) == 2
        }  # In order of use, so that prefetching continues from one matrix into the next.
        self._arena, self._scratch = Arena(), ThreadArena()
        base_address = self._arena.reserve_bytes(sum(matrix_sizes.values()))
        addresses = itertools.accumulate(matrix_sizes.values(), initial=base_address)
        self._matrix_addresses = dict(zip(matrix_sizes, addresses, strict=False))

        self.max_note_length = min(architecture.max_position_count, np.iinfo(np.uint16).max)
        self._rotation = compute_rotation(architecture, torch.arange(self.max_note_length))

    def locate_block(self, name: str, row: int, column: int, weights: Matrix) -> WeightBlock:
        """Pair the 512 x 512 weights (fewer at an edge) at (row, column) of a matrix with their copies."""
        (row_count, column_count), size = (
            self.shapes[name],
            partial(get_packed_size, item_size=self.item_size),
        )
        offset = size(row, column_count) + size(weights.row_count, column)
        transposed_offset = size(column, row_count) + size(weights.column_count, row)
        addresses = self._matrix_addresses
        return WeightBlock(
            weights, addresses[name, False] + offset, addresses[name, True] + transposed_offset
        )

    def locate_vectors(self, start: int, weights: Matrix) -> WeightBlock:
        """Pair the concatenated vectors' weights from index start on with their copy."""
        return WeightBlock(weights, self._vectors[start:].ctypes.data, 0)

    def update_blocks(self, updates: Sequence[tuple[WeightBlock, Matrix]]) -> None:
        """Add each encoded update, unless it is absent, to its block's weights, and renew their copies."""
        rows = [
            (block.address, block.transposed_address, *block.weights, *update) for block, update in updates
        ]
        workspace = self._scratch.reserve_bytes(PACKING_WORKSPACE_BYTES)
        _update_blocks(np.array(rows, np.int64), self.item_size, workspace)

    def get_matrix(self, name: str, *, is_transposed: bool) -> Operand:
        return Operand(0, self.item_size, Region.ABSOLUTE, self._matrix_addresses[name, is_transposed])

    def get_vector(self, name: str, *, is_gradient: bool = False) -> Operand:
        """Return a vector or its gradient as one repeated row, or ABSENT if the model has no such vector."""
        if name not in self.shapes:
            return ABSENT
        width, offset = self.shapes[name][0], self._vector_starts[name] * FLOAT32_BYTES
        if is_gradient:
            return Operand(width, region=Region.VECTOR_GRADIENTS, offset=offset)
        return Operand(width, region=Region.ABSOLUTE, offset=self._vectors.ctypes.data + offset)

    def get_rotation(self) -> list[Operand]:
        """Return the rotary cosines and sines, with one row for each position."""
        width = len(self.architecture.rotary_frequencies)
        return [
            Operand(width, region=Region.ABSOLUTE, offset=table.data_ptr(), row_stride=width * FLOAT32_BYTES)
            for table in self._rotation
        ]
