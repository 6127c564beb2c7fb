"""The copy of the back's weights that the kernels read."""

import itertools
from typing import NamedTuple

import numpy as np

from splittune.engine.kernels.codegen.elements import (
    FLOAT32_BYTES,
    ElementType,
)
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Arena,
    Matrix,
    view_array,
)
from splittune.engine.kernels.products.layouts import PANEL_WIDTH, get_weights_size
from splittune.engine.kernels.products.precision import ProductTypes
from splittune.engine.kernels.program.calibration import Calibration
from splittune.engine.kernels.program.instructions import ABSENT, Operand
from splittune.engine.kernels.program.interpreter import Region
from splittune.inference.numpy_operations import compute_rotation
from splittune.job.adapters import UP_SUFFIX, get_factor_names, get_trained_shapes
from splittune.job.architecture import Architecture, WeightShapes


class BlockLocation(NamedTuple):
    """The copies of a tile. A packed copy has no row_stride."""

    transposed: Matrix = ABSENT_MATRIX
    plain: Matrix = ABSENT_MATRIX
    calibration: Matrix = ABSENT_MATRIX  # Of the forward pass's copy.
    unpacked: Matrix = ABSENT_MATRIX  # The only copy of a vector tile.

    def list_fields(self) -> list[int]:
        return [field for matrix in self for field in matrix]


class PackedWeights:
    """Holds each matrix packed twice: transposed for the forward pass, and as it is for the backward pass.

    An adapter's up factor is stored transposed, so its two copies change roles.
    """

    def __init__(
        self, architecture: Architecture, cut_layer: int, types: ProductTypes, adapter_rank: int = 0
    ) -> None:
        self.architecture = architecture
        self.cut_layer = cut_layer
        self.types = types
        self.adapter_rank = adapter_rank
        self.shapes = get_trained_shapes(architecture, cut_layer, adapter_rank)
        self.frozen_shapes: WeightShapes = {}
        product_shapes: WeightShapes = {}  # Of each matrix in its order of use: (outputs, inputs).
        self._input_names: dict[str, str] = {}  # A down factor has its frozen matrix's calibration.
        for name, shape in architecture.get_back_shapes(cut_layer).items():
            if name not in self.shapes:
                down_name, up_name = get_factor_names(name)
                self.frozen_shapes[name], self._input_names[down_name] = shape, name
                product_shapes |= {down_name: self.shapes[down_name], name: shape}
                product_shapes[up_name] = self.shapes[up_name][::-1]
            elif len(shape) == 2:
                product_shapes[name] = shape

        vector_sizes = {name: shape[0] for name, shape in self.shapes.items() if len(shape) == 1}
        *starts, self.vector_size = itertools.accumulate(vector_sizes.values(), initial=0)
        self._vector_starts = dict(zip(vector_sizes, starts, strict=True))
        # All vectors, concatenated in canonical order. A product reads a bias in whole panels.
        self._vectors = np.zeros(self.vector_size + PANEL_WIDTH, np.float32)

        self.forward_matrices: dict[str, Operand] = {}
        self.backward_matrices: dict[str, Operand] = {}
        self._allocate_matrices(product_shapes)
        calibrated_names = product_shapes if types.forward == ElementType.INT16 else ()
        self.calibration = Calibration(
            {name: product_shapes[name][1] for name in calibrated_names if name not in self._input_names}
        )

        self.max_note_length = min(architecture.max_position_count, np.iinfo(np.uint16).max)
        self._rotation = compute_rotation(architecture, np.arange(self.max_note_length))

    def _allocate_matrices(self, shapes: WeightShapes) -> None:
        """Locate the matrices in their order of use, so that prefetching continues from one into the next."""
        size_bytes = 0
        for matrices, element_type, step in (
            (self.forward_matrices, self.types.forward, 1),
            (self.backward_matrices, self.types.backward, -1),
        ):
            for name in list(shapes)[::step]:
                width, depth = shapes[name][::step]
                matrices[name] = Operand(width, element_type, Region.ABSOLUTE, size_bytes)
                size_bytes += get_weights_size(depth, width, element_type)
        self._arena = Arena()
        address = self._arena.reserve_bytes(size_bytes)
        for matrix in (*self.forward_matrices.values(), *self.backward_matrices.values()):
            matrix.offset += address

    def locate_block(self, name: str, rows: slice, columns: slice) -> BlockLocation:
        """Locate the copies of a block that `dispatch.pack_copies` accepts."""

        def locate_copy(matrix: Operand, depths: slice, others: slice) -> Matrix:
            address = matrix.offset + get_weights_size(depths.start, matrix.width, matrix.element_type)
            address += get_weights_size(depths.stop - depths.start, others.start, matrix.element_type)
            return Matrix(
                address, 0, rows.stop - rows.start, columns.stop - columns.start, matrix.element_type
            )

        transposed, plain, inputs = self.forward_matrices[name], self.backward_matrices[name], columns
        if name.endswith(UP_SUFFIX):
            transposed, plain, inputs = plain, transposed, rows
        return BlockLocation(
            transposed=locate_copy(transposed, columns, rows),
            plain=locate_copy(plain, rows, columns),
            calibration=self.calibration.view_constants(self._input_names.get(name, name), inputs),
        )

    def locate_vectors(self, columns: slice) -> BlockLocation:
        """Like locate_block, for a part of the concatenated vectors."""
        return BlockLocation(unpacked=view_array(self._vectors[None, columns]))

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
