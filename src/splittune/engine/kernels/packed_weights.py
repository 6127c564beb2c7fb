"""The copy of the back's weights that the kernels read."""

import contextlib
import itertools
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from splittune.engine.kernels.elements import FLOAT32_BYTES, ElementType, has_byte_codes
from splittune.engine.kernels.interpreter import Region
from splittune.engine.kernels.layouts import PANEL_WIDTH, get_row_capacity, get_weights_size
from splittune.engine.kernels.matrices import Arena
from splittune.engine.kernels.precision import Product, ProductTypes
from splittune.engine.kernels.program import ABSENT, Operand
from splittune.job.architecture import Architecture
from splittune.model.numpy_operations import compute_rotation


class BlockLocation(NamedTuple):
    """The addresses and element types of the copies of a tile. A vector tile has only one address."""

    address: int
    element_type: ElementType = ElementType.FLOAT32
    transposed_address: int = 0
    transposed_element_type: ElementType = ElementType.FLOAT32
    centers_address: int = 0


class PackedWeights:
    """Holds each matrix packed twice: transposed for the forward pass, and as it is for the backward pass.

    An int8 forward product subtracts a constant center from each input, and adds centers @ weights in
    float32. Otherwise the large means of some inputs would take most of the codes' range.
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
        uses = [(name, Product.FORWARD) for name in names] + [
            (name, Product.INPUT_GRADIENT) for name in names[::-1]
        ]
        matrix_sizes = {}  # In order of use, so that prefetching continues from one matrix into the next.
        for name, product in uses:
            depth, width = self.shapes[name][:: -1 if product is Product.FORWARD else 1]
            matrix_sizes[name, product] = get_weights_size(
                depth, width, types.get_element_type(name, product)
            )
        self._arena = Arena()
        base_address = self._arena.reserve_bytes(sum(matrix_sizes.values()))
        addresses = itertools.accumulate(matrix_sizes.values(), initial=base_address)
        self._matrix_addresses = dict(zip(matrix_sizes, addresses, strict=False))

        widths = {
            name: self.shapes[name][1]
            for name in names
            if has_byte_codes(types.get_element_type(name, Product.FORWARD))
        }
        *starts, center_count = itertools.accumulate(widths.values(), initial=0)
        self._center_starts = dict(zip(widths, starts, strict=True))
        self._centers = np.zeros(center_count, np.float32)
        self.samples_address = np.zeros(1, np.int64)  # See `Code.samples_address`.

        self.max_note_length = min(architecture.max_position_count, np.iinfo(np.uint16).max)
        self._rotation = compute_rotation(architecture, np.arange(self.max_note_length))

    @contextlib.contextmanager
    def calibrate_centers(self, token_count: int) -> Iterator[None]:
        """Set the centers to the medians over the one microbatch that runs in this context.

        The caller then repacks all weights. Unlike a mean, a median ignores the outliers of first tokens.
        """
        samples = np.zeros((get_row_capacity(token_count), len(self._centers)), np.float32)
        self.samples_address[0] = samples.ctypes.data
        try:
            yield
        finally:
            self.samples_address[0] = 0
        self._centers[:] = np.median(samples[:token_count], axis=0)

    def locate_block(self, name: str, rows: slice, columns: slice) -> BlockLocation:
        """Locate the copies of a matrix's 512 x 512 block, which is smaller at an edge."""
        copies = []
        for product, depths, others, width in (
            (Product.INPUT_GRADIENT, rows, columns, self.shapes[name][1]),
            (Product.FORWARD, columns, rows, self.shapes[name][0]),
        ):
            matrix = self.get_matrix(name, product)
            get_size = partial(get_weights_size, element_type=matrix.element_type)
            offset = get_size(depths.start, width) + get_size(depths.stop - depths.start, others.start)
            copies.append((matrix.offset + offset, matrix.element_type))
        centers = self.get_centers(name)
        centers_address = 0 if centers is ABSENT else centers.offset + columns.start * FLOAT32_BYTES
        return BlockLocation(*copies[0], *copies[1], centers_address)

    def locate_vectors(self, columns: slice) -> BlockLocation:
        """Like locate_block, for a part of the concatenated vectors."""
        return BlockLocation(self._vectors[columns].ctypes.data)

    def get_matrix(self, name: str, product: Product) -> Operand:
        element_type = self.types.get_element_type(name, product)
        return Operand(0, element_type, Region.ABSOLUTE, self._matrix_addresses[name, product])

    def get_centers(self, name: str) -> Operand:
        """Return the centers of a matrix's inputs as one repeated row, or ABSENT if it has none."""
        if name not in self._center_starts:
            return ABSENT
        address = self._centers[self._center_starts[name] :].ctypes.data
        return Operand(self.shapes[name][1], region=Region.ABSOLUTE, offset=address)

    def get_samples(self, name: str) -> Operand:
        """Return the operand to which calibration copies a matrix's inputs."""
        offset = self._center_starts[name] * FLOAT32_BYTES
        return Operand(
            self.shapes[name][1], region=Region.SAMPLES, offset=offset, row_stride=self._centers.nbytes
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
