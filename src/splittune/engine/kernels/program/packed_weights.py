"""The copy of the back's weights that the kernels read."""

import contextlib
import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from splittune.engine.kernels.codegen.elements import (
    FLOAT32_BYTES,
    ElementType,
    get_element_size,
    has_byte_codes,
)
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Arena,
    Matrix,
    round_up,
    slice_columns,
    slice_rows,
    view_array,
)
from splittune.engine.kernels.layers.sparse_gradients import DENSE_TYPE
from splittune.engine.kernels.products.layouts import PANEL_WIDTH, get_row_capacity, get_weights_size
from splittune.engine.kernels.products.precision import Product, ProductTypes
from splittune.engine.kernels.program.instructions import ABSENT, Operand
from splittune.engine.kernels.program.interpreter import Region
from splittune.job.architecture import Architecture
from splittune.model.numpy_operations import compute_rotation


class BlockLocation(NamedTuple):
    """The copies of a tile. A packed copy has no row_stride, and may omit the tile's last rows."""

    forward: Matrix = ABSENT_MATRIX
    float_forward: Matrix = ABSENT_MATRIX
    backward: Matrix = ABSENT_MATRIX
    centers: Matrix = ABSENT_MATRIX  # See `quantization.pack_weight_panel`.
    unpacked: Matrix = ABSENT_MATRIX  # The only copy of a vector tile, or that for a sparse product.

    def list_fields(self) -> list[int]:
        return [field for matrix in self for field in matrix]


class PackedWeights:
    """Holds each matrix packed twice: transposed for the forward pass, and as it is for the backward pass.

    An int8 forward product subtracts a constant center from each input, and adds centers @ weights in
    float32. Otherwise the large means of some inputs would take most of the codes' range. A start token's
    inputs can be hundreds of times as large as the others, and every token attends to it. So its component
    along one constant start direction is also multiplied in float32 (journal/0350).

    The rows for queries and keys can have a third copy, in floating point; see `ProductTypes`.
    """

    def __init__(self, architecture: Architecture, cut_layer: int, types: ProductTypes) -> None:
        self.architecture = architecture
        self.cut_layer = cut_layer
        self.types = types
        self.shapes = architecture.get_back_shapes(cut_layer)

        vector_sizes = {name: shape[0] for name, shape in self.shapes.items() if len(shape) == 1}
        *starts, self.vector_size = itertools.accumulate(vector_sizes.values(), initial=0)
        self._vector_starts = dict(zip(vector_sizes, starts, strict=True))
        # All vectors, concatenated in canonical order. A product reads a bias in whole panels.
        self._vectors = np.zeros(self.vector_size + PANEL_WIDTH, np.float32)

        names = [name for name, shape in self.shapes.items() if len(shape) == 2]
        self._matrices = self._allocate_matrices(names)

        widths = {
            name: self.shapes[name][1]
            for name in names
            if has_byte_codes(types.get_element_type(name, Product.FORWARD))
        }
        *starts, center_count = itertools.accumulate(widths.values(), initial=0)
        self._center_starts = dict(zip(widths, starts, strict=True))
        self._centers = np.zeros((2, center_count), np.float32)  # And the start directions.
        self.samples_address = np.zeros(1, np.int64)  # See `Code.samples_address`.

        self.max_note_length = min(architecture.max_position_count, np.iinfo(np.uint16).max)
        self._rotation = compute_rotation(architecture, np.arange(self.max_note_length))

    def _allocate_matrices(self, names: list[str]) -> dict[tuple[str, Product | None], Operand]:
        """Return each packed matrix by name and product, which is None for a floating-point copy."""
        architecture, types = self.architecture, self.types
        key_stop = (architecture.head_count + architecture.key_value_head_count) * architecture.head_size
        # In order of use, so that prefetching continues from one matrix into the next.
        layouts: dict[tuple[str, Product | None], tuple[int, int, ElementType]] = {}
        for name in names:
            width, depth = self.shapes[name]
            if types.has_float_scores and name.endswith("attention_input.weight"):
                layouts[name, None] = depth, min(round_up(key_stop, PANEL_WIDTH), width), types.float_type
            layouts[name, Product.FORWARD] = depth, width, types.get_element_type(name, Product.FORWARD)
        for name in reversed(names):
            depth, width = self.shapes[name]
            element_type = types.get_element_type(name, Product.INPUT_GRADIENT)
            if types.has_sparse_gradients(name):  # Its unpacked rows fit the size of a packed copy.
                element_type = DENSE_TYPE
            layouts[name, Product.INPUT_GRADIENT] = depth, width, element_type
        sizes_bytes = list(itertools.starmap(get_weights_size, layouts.values()))
        self._arena = Arena()
        addresses = itertools.accumulate(sizes_bytes, initial=self._arena.reserve_bytes(sum(sizes_bytes)))
        matrices = {
            key: Operand(width, element_type, Region.ABSOLUTE, address)
            for (key, (_, width, element_type)), address in zip(layouts.items(), addresses, strict=False)
        }
        for name in filter(types.has_sparse_gradients, names):
            matrix = matrices[name, Product.INPUT_GRADIENT]
            matrix.row_stride = matrix.width * get_element_size(DENSE_TYPE)
        return matrices

    @contextlib.contextmanager
    def calibrate_centers(self, token_count: int) -> Iterator[None]:
        """Set the centers and start directions from the one microbatch that runs in this context.

        Its first token must be the start token, and the centers are the medians over the others. Unlike a
        mean, a median ignores the outliers of first tokens. The caller then repacks all weights.
        """
        samples = np.zeros((get_row_capacity(token_count), self._centers.shape[1]), np.float32)
        self.samples_address[0] = samples.ctypes.data
        try:
            yield
        finally:
            self.samples_address[0] = 0
        self._centers[0] = np.median(samples[1:token_count], axis=0)
        self._centers[1] = samples[0] - self._centers[0]
        for direction in np.split(self._centers[1], [*self._center_starts.values()]):
            direction /= math.sqrt(np.square(direction, dtype=np.float64).sum()) or 1

    def locate_block(self, name: str, rows: slice, columns: slice) -> BlockLocation:
        """Locate the copies of a matrix's 512 x 512 block, which is smaller at an edge."""

        def locate_copy(matrix: Operand, is_transposed: bool) -> Matrix:
            depths, others = (columns, rows) if is_transposed else (rows, columns)
            if others.start >= matrix.width:
                return ABSENT_MATRIX
            address = matrix.offset + get_weights_size(depths.start, matrix.width, matrix.element_type)
            address += get_weights_size(depths.stop - depths.start, others.start, matrix.element_type)
            row_stop = min(rows.stop, matrix.width) if is_transposed else rows.stop
            return Matrix(
                address, 0, row_stop - rows.start, columns.stop - columns.start, matrix.element_type
            )

        start = self._center_starts.get(name)
        location = BlockLocation(
            forward=locate_copy(self.get_matrix(name, Product.FORWARD), True),
            float_forward=locate_copy(self.get_float_matrix(name), True),
            centers=ABSENT_MATRIX if start is None else view_array(self._centers[:, start:][:, columns]),
        )
        backward = self.get_matrix(name, Product.INPUT_GRADIENT)
        if not self.types.has_sparse_gradients(name):
            return location._replace(backward=locate_copy(backward, False))
        corner = Matrix(backward.offset, backward.row_stride, rows.stop, columns.stop, DENSE_TYPE)
        block = slice_columns(slice_rows(corner, rows.start, rows.stop), columns.start, columns.stop)
        return location._replace(unpacked=block)

    def locate_vectors(self, columns: slice) -> BlockLocation:
        """Like locate_block, for a part of the concatenated vectors."""
        return BlockLocation(unpacked=view_array(self._vectors[None, columns]))

    def get_matrix(self, name: str, product: Product) -> Operand:
        return self._matrices[name, product]

    def get_float_matrix(self, name: str) -> Operand:
        """Return the floating-point copy for the leading outputs of the plus pass, or ABSENT."""
        return self._matrices.get((name, None), ABSENT)

    def get_centers(self, name: str) -> list[Operand]:
        """Return the centers and the start direction of a matrix's inputs as repeated rows, or ABSENT."""
        if name not in self._center_starts:
            return [ABSENT, ABSENT]
        return [
            Operand(self.shapes[name][1], region=Region.ABSOLUTE, offset=row.ctypes.data)
            for row in self._centers[:, self._center_starts[name] :]
        ]

    def get_samples(self, name: str) -> Operand:
        """Return the operand to which calibration copies a matrix's inputs."""
        offset = self._center_starts[name] * FLOAT32_BYTES
        return Operand(
            self.shapes[name][1], region=Region.SAMPLES, offset=offset, row_stride=self._centers.strides[0]
        )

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
