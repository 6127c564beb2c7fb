"""The copy of the back's weights that the kernels read."""

import itertools
from functools import partial

import numpy as np

from splittune.engine.kernels.interpreter import Region
from splittune.engine.kernels.matrices import (
    FLOAT32_BYTES,
    Arena,
)
from splittune.engine.kernels.products import (
    PANEL_WIDTH,
    get_packed_size,
)
from splittune.engine.kernels.program import ABSENT, Operand
from splittune.job.architecture import Architecture
from splittune.model.numpy_operations import compute_rotation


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
        self._arena = Arena()
        base_address = self._arena.reserve_bytes(sum(matrix_sizes.values()))
        addresses = itertools.accumulate(matrix_sizes.values(), initial=base_address)
        self._matrix_addresses = dict(zip(matrix_sizes, addresses, strict=False))

        self.max_note_length = min(architecture.max_position_count, np.iinfo(np.uint16).max)
        self._rotation = compute_rotation(architecture, np.arange(self.max_note_length))

    def locate_block(self, name: str, rows: slice, columns: slice) -> tuple[int, int]:
        """Return the addresses of the copies of a matrix's 512 x 512 block, which is smaller at an edge."""
        (row_count, column_count), size = (
            self.shapes[name],
            partial(get_packed_size, item_size=self.item_size),
        )
        offset = size(rows.start, column_count) + size(rows.stop - rows.start, columns.start)
        transposed_offset = size(columns.start, row_count) + size(columns.stop - columns.start, rows.start)
        addresses = self._matrix_addresses
        return addresses[name, False] + offset, addresses[name, True] + transposed_offset

    def locate_vectors(self, columns: slice) -> tuple[int, int]:
        """Like locate_block, for a part of the concatenated vectors."""
        return self._vectors[columns].ctypes.data, 0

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
            Operand(width, region=Region.ABSOLUTE, offset=table.ctypes.data, row_stride=width * FLOAT32_BYTES)
            for table in self._rotation
        ]
