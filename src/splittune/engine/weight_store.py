"""The back's committed float32 weights, their running average, the optimizer state, and staged updates.

Staging only records an update. A round packs the version that it reads from the committed weights and the
staged updates, so nothing uncommitted ever has to be undone. A tile's optimizer state is a function
of its last non-empty update, so the store keeps that update.
"""

import struct
from collections.abc import Mapping, Sequence

import numpy as np
import numpy.typing as npt
import xxhash

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.engine.codecs import UpdateView, view_update
from splittune.engine.interface import MAX_STAGED_VERSION_COUNT
from splittune.engine.kernels import weight_tiles
from splittune.engine.kernels.elements import FLOAT32_BYTES
from splittune.engine.kernels.matrices import Matrix, build_table, view_array
from splittune.engine.kernels.packed_weights import PackedWeights
from splittune.engine.kernels.synchronization import EventCount, get_element_address
from splittune.engine.kernels.weight_tiles import NO_VERSION, WeightTiles
from splittune.engine.optimizer import TileKind
from splittune.engine.tiles import Tile, TiledTensors
from splittune.engine.workers import WorkerPool
from splittune.model.weight_arrays import WeightArrays, WeightSource

# Of an exported tile that has an optimizer state: a float32 NaN, the format version and the matrix count.
_EXPORT_HEADER = struct.Struct("<4sHH")
_EXPORT_MAGIC = b"ST\xff\xff"
_EXPORT_FORMAT_VERSION = 2


class WeightStore:
    """stage_update and commit_version may overlap with rounds and with each other; other writes may not.

    No write but stage_update may overlap with a read of the committed state.
    """

    def __init__(
        self, tiles: Sequence[Tile], packed_weights: PackedWeights, weights: WeightSource, workers: WorkerPool
    ) -> None:
        self.version = 0  # The committed one.
        self.events = EventCount()  # Wakes the compute threads.
        self._tiles, self._packed_weights, self._workers = tiles, packed_weights, workers
        # The pages of the average take no memory until it is first written.
        self._weights, self._average = (
            TiledTensors(packed_weights.shapes),
            TiledTensors(packed_weights.shapes),
        )
        self._base_weights = TiledTensors(packed_weights.shapes)
        self._base_weights.load_tensors(weights)
        self._weights.load_tensors(weights)
        self._staged_updates: dict[int, dict[int, UpdateView]] = {}  # By version and tile index.
        self._last_updates: list[Buffer] = [b""] * len(tiles)  # Empty if it carried no optimizer state.
        self._last_update_hashes = np.zeros(len(tiles), np.uint64)
        hash_stops = np.cumsum([tile.shape[1] for tile in tiles])
        self._column_hashes = np.zeros((2, hash_stops[-1]), np.uint32)  # Of the weights and of the average.
        locations = map(self._locate_tile, tiles, np.split(self._column_hashes, hash_stops, axis=1))
        staging_row_count = MAX_STAGED_VERSION_COUNT * len(tiles)
        self.table = WeightTiles(
            locations=np.array(list(locations), np.int64),
            mutexes=np.zeros(len(tiles), weight_tiles.MUTEX_DTYPE),
            committed_versions=np.zeros(len(tiles), np.int64),
            packed_versions=np.full(len(tiles), NO_VERSION, np.int64),
            has_average=np.zeros(len(tiles), np.bool_),
            staged_updates=np.zeros((staging_row_count, len(Matrix._fields)), np.int64),
            staged_decay_fractions=np.zeros(staging_row_count, np.float32),
            staged_versions=np.full(staging_row_count, NO_VERSION, np.int64),
        )
        weight_tiles.initialize_mutexes(self.table.mutexes)
        self.apply_updates(dict.fromkeys(range(len(tiles)), b""))

    @property
    def weights(self) -> WeightArrays:
        """The live committed weights by canonical name. Callers must not write to them."""
        return self._weights.by_name

    def copy_weights(self, *, is_averaged: bool = False) -> WeightArrays:
        """Return a copy of the committed weights or of their average, by canonical name."""
        copy = TiledTensors(self._packed_weights.shapes)
        for tile, has_average in zip(self._tiles, self.table.has_average, strict=True):
            source = self._average if is_averaged and has_average else self._weights
            copy.get_tile(tile)[:] = source.get_tile(tile)
        return copy.by_name

    def stage_update(self, version: int, tile_index: int, update: Buffer) -> None:
        """See `Trainer.stage_update`."""
        if not self.version < version <= self.version + MAX_STAGED_VERSION_COUNT:
            raise AssertionError(f"cannot stage {version=} after committed version={self.version}")
        view = view_update(update, self._tiles[tile_index].shape)
        if self._staged_updates.setdefault(version, {}).setdefault(tile_index, view) is not view:
            raise AssertionError(f"{tile_index=} of {version=} is already staged")
        row = weight_tiles.get_staging_row(self.table, version, tile_index)
        self.table.staged_updates[row] = view.matrix
        self.table.staged_decay_fractions[row] = view.decay_fraction
        self.events.publish_value(get_element_address(self.table.staged_versions, row), version)

    def get_last_update(self, version: int, tile_index: int) -> Buffer:
        """Return the update that defines the tile's optimizer state at a committed or staged version.

        A concurrent commit stores its last updates before it drops the staged ones, so one of them is found.
        """
        if version < self.version:
            raise AssertionError(f"{version=} precedes the committed version={self.version}")
        for staged_version in range(version, self.version, -1):
            if (view := self._staged_updates.get(staged_version, {}).get(tile_index)) is None:
                if staged_version > self.version:
                    raise AssertionError(f"{tile_index=} of version={staged_version} is not staged")
                break
            if len(view.buffer):
                return _select_last_update(view)
        return self._last_updates[tile_index]

    def commit_version(self, version: int) -> None:
        """See `Trainer.commit_version`."""
        updates = self._staged_updates.get(version, {})
        if version != self.version + 1 or len(updates) != len(self._tiles):
            raise AssertionError(
                f"cannot commit {version=} with {len(updates)} staged tiles after version={self.version}"
            )
        self._update_tiles(updates, version)
        self.version = version
        del self._staged_updates[version]

    def discard_staged(self, version: int) -> None:
        """See `Trainer.discard_staged`."""
        self._staged_updates.clear()
        self.table.staged_versions[:] = self.table.packed_versions[:] = NO_VERSION
        self.table.committed_versions[:] = self.version = version

    def apply_updates(self, updates: Mapping[int, Buffer]) -> None:
        """See `Trainer.apply_updates`. If one update is malformed, none is applied."""
        views = {index: view_update(update, self._tiles[index].shape) for index, update in updates.items()}
        self.table.packed_versions[list(views)] = NO_VERSION
        self._update_tiles(views, self.version)

    def export_tile(self, tile_index: int) -> Buffer:
        """Return a copy of one tile's row-major float32 weights, followed by its average if it has one.

        If the tile has an optimizer state, _EXPORT_HEADER precedes them, and its last update follows.
        """
        sources = (self._weights, self._average)[: 1 + self.table.has_average[tile_index]]
        values = np.stack([source.get_tile(self._tiles[tile_index]) for source in sources])
        matrices = values.reshape(-1).view(np.uint8).data
        if not len(update := self._last_updates[tile_index]):
            return matrices
        header = _EXPORT_HEADER.pack(_EXPORT_MAGIC, _EXPORT_FORMAT_VERSION, len(sources))
        return b"".join([header, matrices, update])

    def import_tile(self, tile_index: int, state: Buffer) -> None:
        """Replace one tile's committed state with a result of export_tile."""
        tile = self._tiles[tile_index]
        matrices, update = split_exported_tile(state, tile)
        view = view_update(bytes(update), tile.shape)
        for target, matrix in zip((self._weights, self._average), matrices, strict=False):
            target.get_tile(tile)[:] = matrix
        self.table.has_average[tile_index] = len(matrices) == 2
        self._store_last_update(tile_index, view)
        self.apply_updates({tile_index: b""})

    def compute_digest(self) -> bytes:
        """Return a hash of the committed state, from the hashes that each write computes."""
        digest = xxhash.xxh3_128(self._column_hashes[: 1 + self.table.has_average.any()].data)
        if self._last_update_hashes.any():
            digest.update(self._last_update_hashes.data)
        return digest.digest()

    def _store_last_update(self, tile_index: int, view: UpdateView) -> None:
        update = self._last_updates[tile_index] = _select_last_update(view)
        self._last_update_hashes[tile_index] = xxhash.xxh3_64_intdigest(update) if len(update) else 0

    def _locate_tile(self, tile: Tile, column_hashes: npt.NDArray[np.uint32]) -> list[int]:
        if tile.kind is TileKind.VECTOR:
            addresses = self._packed_weights.locate_vectors(tile.columns)
        else:
            addresses = self._packed_weights.locate_block(tile.matrix_name, tile.rows, tile.columns)
        sources = self._weights, self._average, self._base_weights
        arrays = *(source.get_tile(tile) for source in sources), *column_hashes[:, None]
        return [*(field for array in arrays for field in view_array(array)), *addresses]

    def _update_tiles(self, updates: Mapping[int, UpdateView], version: int) -> None:
        def update_share(indexes: list[int]) -> None:
            weight_tiles.update_tiles(
                self.table,
                np.array(indexes, np.int64),
                build_table([updates[index].matrix for index in indexes]),
                np.array([updates[index].average_weight for index in indexes], np.float32),
                np.array([updates[index].decay_fraction for index in indexes], np.float32),
                version,
            )
            for index in indexes:
                if len(updates[index].buffer):
                    self._store_last_update(index, updates[index])

        # One tile takes less time than passing the GIL to another thread, so each thread gets one task.
        task_count = min(len(updates), self._workers.thread_count)
        self._workers.run_tasks(
            update_share, [list(updates)[start::task_count] for start in range(task_count)]
        )


def split_exported_tile(state: Buffer, tile: Tile) -> tuple[npt.NDArray[np.float32], Buffer]:
    """Return views of the matrices and of the last update in a result of `WeightStore.export_tile`."""
    values, update, matrix_bytes = memoryview(state), memoryview(b""), FLOAT32_BYTES * tile.size
    if len(values) >= _EXPORT_HEADER.size and values[: len(_EXPORT_MAGIC)] == _EXPORT_MAGIC:
        _, format_version, matrix_count = _EXPORT_HEADER.unpack_from(values)
        if format_version != _EXPORT_FORMAT_VERSION:
            raise InvalidInputError(f"unsupported tile {format_version=}")
        update_offset = _EXPORT_HEADER.size + matrix_count * matrix_bytes
        values, update = values[_EXPORT_HEADER.size : update_offset], values[update_offset:]
    if len(values) not in (matrix_bytes, 2 * matrix_bytes):
        raise InvalidInputError(
            f"{tile.shape=} needs {matrix_bytes} or {2 * matrix_bytes} bytes, not {len(values)}"
        )
    return np.frombuffer(values, "<f4").reshape(-1, *tile.shape), update


def _select_last_update(view: UpdateView) -> Buffer:
    return view.buffer if len(view.state) else b""
