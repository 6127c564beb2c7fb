"""The updates with which a round replaces the back's weights by a checkpoint's (journal/1821)."""

import itertools
from collections.abc import Iterator, Sequence

import numpy as np

from splittune.common.buffers import Buffer
from splittune.engine.codecs import build_replacement
from splittune.engine.held_version import Array
from splittune.engine.tiles import VECTORS_NAME, Tile, load_tensor, locate_vectors
from splittune.job.architecture import WeightShapes
from splittune.model.weight_arrays import WeightSource


def iterate_replacements(
    tiles: Sequence[Tile], shapes: WeightShapes, weights: WeightSource, average: WeightSource
) -> Iterator[Buffer]:
    """Yield each tile's update, with one matrix of each source in memory. Raises InvalidInputError."""

    def load_matrix(source: WeightSource, name: str) -> Array:
        if name != VECTORS_NAME:
            return load_tensor(source, name, shapes[name])
        return np.concatenate([load_tensor(source, key, shapes[key]) for key in locate_vectors(shapes)])[None]

    for name, matrix_tiles in itertools.groupby(tiles, lambda tile: tile.matrix_name):
        matrices = load_matrix(weights, name), load_matrix(average, name)
        for tile in matrix_tiles:
            yield build_replacement(*(matrix[tile.rows, tile.columns] for matrix in matrices))
