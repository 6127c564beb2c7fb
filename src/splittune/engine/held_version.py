"""A committed version that stays readable while later versions commit."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Protocol

import numpy as np
import numpy.typing as npt

from splittune.common.buffers import Buffer
from splittune.engine.tile_state import join_exported_tile
from splittune.engine.tiles import VECTORS_NAME, Tile, TiledTensors, locate_vectors
from splittune.model.weight_arrays import WeightArrays
from splittune.protocol.messages import WeightKind

Array = npt.NDArray[np.float32]


class TileSource(Protocol):
    @property
    def tiles(self) -> Sequence[Tile]: ...

    @property
    def matrix_tile_indexes(self) -> Mapping[str, set[int]]: ...

    def read_tile(self, version: int, tile_index: int) -> Sequence[Array]:
        """Return the tile's weights, followed by their average if it has one."""

    def find_tensors(self, version: int, kind: WeightKind) -> TiledTensors | None:
        """Return the arrays that contain those weights, unless they must be assembled from tiles."""


class HeldVersion:
    """Methods block, and any thread may call them. No view that they return is valid after close()."""

    def __init__(
        self,
        source: TileSource,
        shapes: Mapping[str, tuple[int, ...]],
        version: int,
        last_updates: Sequence[Buffer],
        release: Callable[[], None],
    ) -> None:
        self.shapes = dict(shapes)
        self.version = version
        self._source: TileSource | None = source
        self._last_updates = dict(enumerate(last_updates))
        self._release = release

    def close(self) -> None:
        if self._source is not None:
            self._source, self._last_updates = None, {}
            self._release()

    def export_tile(self, tile_index: int) -> Buffer:
        """Like `Trainer.export_tile`."""
        matrices = self._get_source().read_tile(self.version, tile_index)
        return join_exported_tile(matrices, self._last_updates[tile_index])

    def consume_tiles(self) -> Iterator[Buffer]:
        """See `HeldTiles`."""
        for index in range(len(self._get_source().tiles)):
            yield self.export_tile(index)
            self._last_updates.pop(index, None)

    def discard_optimizer_state(self) -> None:
        """Free the memory that only `export_tile` needs."""
        self._last_updates = {}

    def get_weights(self, kind: WeightKind) -> Mapping[str, Array]:
        """Return the tensors by canonical name. Each look-up gives a view, or a copy of that tensor alone."""
        return _LazyWeights(self._get_source, self.shapes, self.version, kind)

    def copy_weights(self, kind: WeightKind) -> WeightArrays:
        return {name: tensor.copy() for name, tensor in self.get_weights(kind).items()}

    def _get_source(self) -> TileSource:
        if (source := self._source) is None:  # This ends a thread whose caller was cancelled.
            raise ValueError(f"version={self.version} is no longer held")
        return source


class _LazyWeights(Mapping[str, Array]):
    def __init__(
        self,
        get_source: Callable[[], TileSource],
        shapes: dict[str, tuple[int, ...]],
        version: int,
        kind: WeightKind,
    ) -> None:
        self._get_source = get_source
        self._shapes = shapes
        self._version = version
        self._kind = kind
        self._vectors: WeightArrays = {}

    def __len__(self) -> int:
        return len(self._shapes)

    def __iter__(self) -> Iterator[str]:
        return iter(self._shapes)

    def __contains__(self, name: object) -> bool:
        return name in self._shapes

    def __getitem__(self, name: str) -> Array:
        if tensors := self._get_source().find_tensors(self._version, self._kind):
            return tensors.by_name[name]
        if len(self._shapes[name]) == 2:
            return self._assemble_matrix(name)
        if not self._vectors:
            [values] = self._assemble_matrix(VECTORS_NAME)
            self._vectors = {key: values[columns] for key, columns in locate_vectors(self._shapes).items()}
        return self._vectors[name]

    def _assemble_matrix(self, name: str) -> Array:
        source = self._get_source()
        tile_indexes = source.matrix_tile_indexes[name]
        last_tile = source.tiles[max(tile_indexes)]
        matrix = np.empty((last_tile.rows.stop, last_tile.columns.stop), np.float32)
        for index in tile_indexes:
            tile, matrices = source.tiles[index], source.read_tile(self._version, index)
            matrix[tile.rows, tile.columns] = matrices[0 if self._kind is WeightKind.LIVE else -1]
        return matrix
