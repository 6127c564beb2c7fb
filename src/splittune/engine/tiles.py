"""The partition of the back's weights into tiles, the unit of gradient exchange and optimization."""

import math
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from splittune.common.errors import InvalidInputError
from splittune.engine.kernels.layouts import DEPTH_BLOCK_SIZE
from splittune.engine.optimizer import TileKind
from splittune.job.architecture import Architecture, WeightShapes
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

    @property
    def shape(self) -> tuple[int, int]:
        return self.rows.stop - self.rows.start, self.columns.stop - self.columns.start

    @property
    def size(self) -> int:
        return math.prod(self.shape)


def build_tiles(architecture: Architecture, cut_layer: int) -> list[Tile]:
    """Return the back's tiles, in the order in which a backward pass finishes them."""
    shapes = architecture.get_back_shapes(cut_layer)
    key_start = architecture.head_count * architecture.head_size
    key_stop = key_start + architecture.key_value_head_count * architecture.head_size

    def build_matrix_tile(name: str, rows: slice, columns: slice) -> Tile:
        if not name.endswith("attention_input.weight"):
            return Tile(TileKind.HEAD if name == "head.weight" else TileKind.MATRIX, name, rows, columns)
        start, stop = (min(max(row, rows.start), rows.stop) - rows.start for row in (key_start, key_stop))
        return Tile(TileKind.MATRIX, name, rows, columns, range(start, stop))

    tiles = [
        build_matrix_tile(name, rows, columns)
        for name, shape in reversed(shapes.items())
        if len(shape) == 2
        for rows in _split_range(shape[0], TILE_SIDE)
        for columns in _split_range(shape[1], TILE_SIDE)
    ]
    vector_size = sum(shape[0] for shape in shapes.values() if len(shape) == 1)
    return tiles + [
        Tile(TileKind.VECTOR, VECTORS_NAME, slice(0, 1), columns)
        for columns in _split_range(vector_size, TILE_SIDE**2)
    ]


def _split_range(size: int, max_part_size: int) -> list[slice]:
    return [slice(start, min(size, start + max_part_size)) for start in range(0, size, max_part_size)]


class TiledTensors:
    """Float32 weights or gradients, initially zero, addressable by canonical name and by tile."""

    def __init__(self, shapes: WeightShapes) -> None:
        vector_sizes = {name: shape[0] for name, shape in shapes.items() if len(shape) == 1}
        matrix_shapes = {name: shape for name, shape in shapes.items() if len(shape) == 2}
        matrix_shapes[VECTORS_NAME] = (1, sum(vector_sizes.values()))
        self.matrices = {name: np.zeros(shape, np.float32) for name, shape in matrix_shapes.items()}
        vectors = np.split(self.matrices[VECTORS_NAME][0], np.cumsum(list(vector_sizes.values()))[:-1])
        tensors = self.matrices | dict(zip(vector_sizes, vectors, strict=True))
        self.by_name = {name: tensors[name] for name in shapes}

    def get_tile(self, tile: Tile) -> npt.NDArray[np.float32]:
        """Return a writable view with the tile's shape."""
        return self.matrices[tile.matrix_name][tile.rows, tile.columns]

    def load_tensors(self, source: WeightSource) -> None:
        """Copy each tensor from source, which may contain further tensors."""
        for name, tensor in self.by_name.items():
            shape = tuple(np.shape(source[name])) if name in source else None
            if shape != tensor.shape:
                raise InvalidInputError(f"weight {name} has shape={shape}, expected {tensor.shape}")
            tensor[:] = np.asarray(source[name])
