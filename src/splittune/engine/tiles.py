"""The partition of the back's weights into tiles, the unit of gradient exchange and optimization."""

import itertools
import math
from dataclasses import dataclass
from typing import Any

import numpy as np
import numpy.typing as npt

from splittune.common.errors import InvalidInputError
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.kernels.codegen.vectors import VECTOR_BYTES
from splittune.engine.kernels.products.layouts import DEPTH_BLOCK_SIZE
from splittune.engine.optimizer import TileKind
from splittune.job.adapters import UP_SUFFIX, get_tile_width, get_trained_shapes
from splittune.job.architecture import Architecture, WeightShapes
from splittune.job.settings import JobSettings
from splittune.model.weight_arrays import WeightSource

TILE_SIDE = DEPTH_BLOCK_SIZE  # An update repacks exactly its tile.
VECTORS_NAME = "vectors"  # A one-row matrix that concatenates all biases and norm weights.


@dataclass(frozen=True)
class Tile:
    kind: TileKind
    matrix_name: str
    rows: slice
    columns: slice
    key_rows: range = range(0)  # The tile's own rows that produce attention keys.
    key_columns: range = range(0)  # The same for an adapter's up factor, whose columns are outputs.

    @property
    def shape(self) -> tuple[int, int]:
        return self.rows.stop - self.rows.start, self.columns.stop - self.columns.start

    @property
    def size(self) -> int:
        return math.prod(self.shape)


def build_tiles(architecture: Architecture, cut_layer: int, adapter_rank: int = 0) -> list[Tile]:
    """Return the trained weights' tiles, in the order in which a backward pass finishes them."""
    shapes = get_trained_shapes(architecture, cut_layer, adapter_rank)
    key_start = architecture.head_count * architecture.head_size
    key_stop = key_start + architecture.key_value_head_count * architecture.head_size

    def locate_keys(outputs: slice) -> range:
        start, stop = (min(max(index, outputs.start), outputs.stop) for index in (key_start, key_stop))
        return range(start - outputs.start, stop - outputs.start)

    def build_matrix_tile(name: str, rows: slice, columns: slice) -> Tile:
        return Tile(
            TileKind.HEAD if name.startswith("head.") else TileKind.MATRIX,
            name,
            rows,
            columns,
            key_rows=locate_keys(rows) if name.endswith("attention_input.weight") else range(0),
            key_columns=locate_keys(columns) if name.endswith(f"attention_input{UP_SUFFIX}") else range(0),
        )

    tiles = [
        build_matrix_tile(name, rows, columns)
        for name, shape in reversed(shapes.items())
        if len(shape) == 2
        for rows in split_range(shape[0])
        for columns in split_range(shape[1], get_tile_width(adapter_rank))
    ]
    vector_size = sum(shape[0] for shape in shapes.values() if len(shape) == 1)
    return tiles + [
        Tile(TileKind.VECTOR, VECTORS_NAME, slice(0, 1), columns)
        for columns in split_range(vector_size, TILE_SIDE**2)
    ]


def build_job_tiles(settings: JobSettings) -> list[Tile]:
    return build_tiles(settings.architecture, settings.cut_layer, settings.training.get_adapter_rank())


def split_range(size: int, max_part_size: int = TILE_SIDE) -> list[slice]:
    return [slice(start, min(size, start + max_part_size)) for start in range(0, size, max_part_size)]


def locate_vectors(shapes: WeightShapes) -> dict[str, slice]:
    """Return each vector's columns in the matrix VECTORS_NAME."""
    sizes = {name: shape[0] for name, shape in shapes.items() if len(shape) == 1}
    stops = itertools.accumulate(sizes.values())
    return {name: slice(stop - size, stop) for (name, size), stop in zip(sizes.items(), stops, strict=True)}


def allocate_aligned(shape: tuple[int, ...]) -> npt.NDArray[np.float32]:
    """Return zeros. NumPy aligns to 16 bytes, so each of a kernel's loads would span two cache lines."""
    size = math.prod(shape)
    values = np.zeros(size + VECTOR_BYTES // FLOAT32_BYTES, np.float32)
    return values[-values.ctypes.data % VECTOR_BYTES // FLOAT32_BYTES :][:size].reshape(shape)


class TiledTensors:
    """Float32 weights or gradients, addressable by canonical name and by tile."""

    def __init__(self, shapes: WeightShapes, source: WeightSource | None = None) -> None:
        """The tensors are zero, or copies of those of source."""
        self.matrices = {name: allocate_aligned(shape) for name, shape in shapes.items() if len(shape) == 2}
        vector_columns = locate_vectors(shapes)
        vectors = np.zeros(sum(shapes[name][0] for name in vector_columns), np.float32)
        self.matrices[VECTORS_NAME] = vectors[None]
        self.by_name = {
            name: vectors[vector_columns[name]] if name in vector_columns else self.matrices[name]
            for name in shapes
        }
        if source is not None:
            for name in shapes:
                self.load_tensor(source, name)

    def get_tile(self, tile: Tile) -> npt.NDArray[np.float32]:
        """Return a view with the tile's shape."""
        return self.matrices[tile.matrix_name][tile.rows, tile.columns]

    def load_tensor(self, source: WeightSource, name: str) -> None:
        """Copy one tensor from source."""
        self.by_name[name][:] = load_tensor(source, name, self.by_name[name].shape)


def load_tensor(source: WeightSource, name: str, expected_shape: tuple[int, ...]) -> npt.NDArray[Any]:
    """Look the tensor up once. Raises InvalidInputError if it is absent or has another shape."""
    tensor = source.get(name)
    shape = None if tensor is None else tuple(np.shape(tensor))
    if shape != expected_shape:
        raise InvalidInputError(f"weight {name} has {shape=}, expected {expected_shape}")
    return np.asarray(tensor)
