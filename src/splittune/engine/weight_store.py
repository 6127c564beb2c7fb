"""The back's committed float32 weights, their running average, the optimizer state, and staged updates.

Staging only records an update. A round packs the version that it reads from the committed weights and the
staged updates, so nothing uncommitted ever has to be undone. A tile's optimizer state is a function
of its last non-empty update, so the store keeps that update.
"""

import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import TypeVar

import numpy as np
import numpy.typing as npt
import xxhash

from splittune.common.buffers import Buffer
from splittune.engine.base_weights import compact_values
from splittune.engine.codecs import UpdateView, copy_without_state, view_update
from splittune.engine.held_version import Array, HeldVersion
from splittune.engine.interface import MAX_STAGED_VERSION_COUNT, TileDelta
from splittune.engine.kernels.codegen.matrices import Matrix, build_table, view_array
from splittune.engine.kernels.codegen.synchronization import EventCount, get_element_address
from splittune.engine.kernels.program.packed_weights import PackedWeights
from splittune.engine.kernels.updates import weight_tiles
from splittune.engine.kernels.updates.weight_tiles import NO_VERSION, WeightTiles
from splittune.engine.optimizer import TileKind
from splittune.engine.tile_state import join_exported_tile, split_exported_tile
from splittune.engine.tiles import TILE_SIDE, Tile, TiledTensors
from splittune.engine.workers import WorkerPool
from splittune.model.weight_arrays import WeightArrays, WeightSource
from splittune.protocol.messages import WeightKind

Result = TypeVar("Result")

# Each keeps a round's updates in memory, without their optimizer state (journal/0290, 0361).
MAX_DEFERRED_VERSION_COUNT = 3


class WeightStore:
    """stage_update, commit_version and apply_deferred may overlap with rounds; other writes may not.

    No write but stage_update may overlap with another write, or with a read other than of a `HeldVersion`.

    While a version is held, the arrays do not change. A commit then computes only the hashes, and defers its
    updates. Whoever reads a later version adds them to a copy of one tile at a time. A commit beyond
    MAX_DEFERRED_VERSION_COUNT, and any write that replaces state, waits until no version is held.
    """

    def __init__(
        self, tiles: Sequence[Tile], packed_weights: PackedWeights, weights: WeightSource, workers: WorkerPool
    ) -> None:
        """Looks up each tensor of weights once, and keeps only copies."""
        self.version = 0  # The committed one.
        self.events = EventCount()  # Wakes the compute threads.
        self.tiles = tiles
        self.matrix_tile_indexes: dict[str, set[int]] = {}
        for index, tile in enumerate(tiles):
            self.matrix_tile_indexes.setdefault(tile.matrix_name, set()).add(index)
        self._packed_weights, self._workers = packed_weights, workers
        self._stored_version = 0  # That of the arrays. Later committed versions are deferred.
        self._storing_version: int | None = None  # That to which a commit is taking the arrays.
        self._hold_count = 0
        self._hold_condition = threading.Condition()
        self._has_any_average = False  # At the committed version.
        # The pages of the average take no memory until it is first written.
        self._weights, self._average = (TiledTensors(packed_weights.shapes) for _ in range(2))
        workers.run_tasks(partial(self._weights.load_tensor, weights), packed_weights.shapes)
        self._base_tiles = workers.run_tasks(compact_values, map(self._weights.get_tile, tiles))
        self._thread_arrays = threading.local()
        self._staged_updates: dict[int, dict[int, UpdateView]] = {}  # By version and tile; also deferred.
        self._last_updates: list[Buffer] = [b""] * len(tiles)  # Empty if it carried no optimizer state.
        self._last_update_hashes = np.zeros(len(tiles), np.uint64)
        hash_stops = np.cumsum([tile.shape[1] for tile in tiles])
        self._column_hashes = np.zeros((2, hash_stops[-1]), np.uint32)  # Of the weights and of the average.
        locations = map(
            self._locate_tile, range(len(tiles)), np.split(self._column_hashes, hash_stops, axis=1)
        )
        staging_row_count = (MAX_STAGED_VERSION_COUNT + MAX_DEFERRED_VERSION_COUNT) * len(tiles)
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
        weight_tiles.move_staged_update(self.table, 0, 0, 0)  # Compiles it, so that no commit waits.
        self.apply_updates(dict.fromkeys(range(len(tiles)), b""))

    @property
    def weights(self) -> WeightArrays:
        """The live committed weights by canonical name. Callers must not write to them."""
        if self.has_deferred_versions:
            raise AssertionError(f"the arrays hold version={self._stored_version}, not {self.version}")
        return self._weights.by_name

    @property
    def has_deferred_versions(self) -> bool:
        return self._stored_version != self.version

    def touch_average_pages(self) -> None:
        """Fault the average's pages in on all threads, instead of during a replay (journal/0450)."""
        assert not self._has_any_average
        self._workers.run_tasks(lambda matrix: matrix.fill(0), self._average.matrices.values())

    def hold_version(self) -> HeldVersion:
        """Return the committed version. The caller closes it soon."""
        with self._hold_condition:
            self._hold_count += 1
        shapes = self._packed_weights.shapes
        return HeldVersion(self, shapes, self.version, self._last_updates.copy(), self.release_hold)

    def hold_arrays(self, version: int) -> bool:
        """Return whether version is now readable by `weight_tiles.load_tile` until `release_hold`.

        It refuses if the arrays have passed version, or if the next two commits could not be deferred.
        """
        with self._hold_condition:
            array_version = self._storing_version or self._stored_version
            is_held = version + 2 - MAX_DEFERRED_VERSION_COUNT <= array_version <= version
            self._hold_count += is_held
        return is_held

    def release_hold(self) -> None:
        with self._hold_condition:
            self._hold_count -= 1
            self._hold_condition.notify_all()

    def read_tile(self, version: int, tile_index: int) -> Sequence[Array]:
        """Return a tile's weights at a held or the committed version, followed by any average.

        The result is valid until this thread's next call.
        """
        tile, has_average = self.tiles[tile_index], self.table.has_average
        if version == self._stored_version:
            matrices = [source.get_tile(tile) for source in (self._weights, self._average)]
        else:
            has_average = self._update_copies(version, [tile_index], renews_hashes=False)
            matrices = [values[: tile.size].reshape(tile.shape) for values in self._thread_arrays.copies]
        return matrices[: 1 + has_average[tile_index]]

    def find_tensors(self, version: int, kind: WeightKind) -> TiledTensors | None:
        """See `held_version.TileSource`."""
        if version != self._stored_version:
            return None
        if kind is WeightKind.LIVE or not self.table.has_average.any():
            return self._weights
        return self._average if self.table.has_average.all() else None

    def stage_update(self, version: int, tile_index: int, update: Buffer) -> None:
        """See `Trainer.stage_update`."""
        if not self.version < version <= self.version + MAX_STAGED_VERSION_COUNT:
            raise AssertionError(f"cannot stage {version=} after committed version={self.version}")
        view = view_update(update, self.tiles[tile_index].shape)
        updates = self._staged_updates.setdefault(version, {})
        if updates.setdefault(tile_index, view) is not view:
            raise AssertionError(f"{tile_index=} of {version=} is already staged")
        row = weight_tiles.get_staging_row(self.table, version, tile_index)
        self.table.staged_updates[row] = view.matrix
        self.table.staged_decay_fractions[row] = view.decay_fraction
        # No stage can start on a part of a matrix, and a woken thread scans all tasks (journal/0490).
        is_matrix_staged = updates.keys() >= self.matrix_tile_indexes[self.tiles[tile_index].matrix_name]
        address = get_element_address(self.table.staged_versions, row)
        self.events.publish_value(address, version, wakes_threads=is_matrix_staged)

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
        if version != self.version + 1 or len(updates) != len(self.tiles):
            raise AssertionError(
                f"cannot commit {version=} with {len(updates)} staged tiles after version={self.version}"
            )
        if version - self._stored_version > MAX_DEFERRED_VERSION_COUNT:
            self._wait_until_released()
        if not self._store_version(version):
            self._has_any_average = any(self._run_shares(partial(self._hash_version, version), updates))
        self._run_shares(lambda indexes: self._store_last_updates((i, updates[i]) for i in indexes), updates)
        self.version = version
        self._drop_stored_updates()
        if version - 1 > self._stored_version:
            self._drop_deferred_states(version - 1)

    def apply_deferred(self) -> None:
        """Add the deferred updates to the arrays, unless a version is held."""
        if self.has_deferred_versions and self._store_version(self.version):
            self._drop_stored_updates()

    def discard_staged(self, version: int) -> None:
        """See `Trainer.discard_staged`."""
        if version != self.version:
            self._wait_until_released()
            self.apply_deferred()
        for staged_version in [key for key in list(self._staged_updates) if key > self.version]:
            del self._staged_updates[staged_version]
        self.table.packed_versions[:] = NO_VERSION
        if self.has_deferred_versions:
            self.table.staged_versions[self.table.staged_versions > version] = NO_VERSION
        else:
            self.table.staged_versions[:] = NO_VERSION
            self.table.committed_versions[:] = self.version = self._stored_version = version

    def advance_tiles(self, deltas: Mapping[int, TileDelta]) -> None:
        """See `Trainer.advance_tiles`. If one delta is malformed, none is applied."""
        states: dict[int, tuple[Array, UpdateView]] = {}
        views: dict[int, list[UpdateView]] = {}
        for index, (state, updates) in deltas.items():
            tile = self.tiles[index]
            if state is not None:
                matrices, last_update = split_exported_tile(state, tile)
                states[index] = matrices, view_update(last_update, tile.shape)
            views[index] = [view_update(update, tile.shape) for update in updates or [b""]]
        self._wait_until_released()
        self.apply_deferred()
        self.table.packed_versions[list(deltas)] = NO_VERSION

        def advance_tile(index: int) -> None:
            last_views = [view for view in views[index] if len(view.buffer)]
            if index in states:
                matrices, last_view = states[index]
                for target, matrix in zip((self._weights, self._average), matrices, strict=False):
                    target.get_tile(self.tiles[index])[:] = matrix
                self.table.has_average[index] = len(matrices) == 2
                last_views.insert(0, last_view)
            _add_updates(self.table, [(index, view) for view in views[index]], self.version)
            if last_views:  # The update is copied, because it may be a part of a much larger buffer.
                self._store_last_update(index, bytes(_select_last_update(last_views[-1])))

        self._run_shares(lambda indexes: list(map(advance_tile, indexes)), deltas)
        self._finish_write()

    def apply_updates(self, updates: Mapping[int, Buffer]) -> None:
        self.advance_tiles({index: TileDelta(None, [update]) for index, update in updates.items()})

    def export_tile(self, tile_index: int) -> Buffer:
        """Return a copy of one tile's committed state; see `tile_state`."""
        return join_exported_tile(self.read_tile(self.version, tile_index), self._last_updates[tile_index])

    def import_tile(self, tile_index: int, state: Buffer) -> None:
        self.advance_tiles({tile_index: TileDelta(state, [])})

    def compute_digest(self) -> bytes:
        """Return a hash of the committed state, from the hashes that each write computes."""
        digest = xxhash.xxh3_128(self._column_hashes[: 1 + self._has_any_average].data)
        if self._last_update_hashes.any():
            digest.update(self._last_update_hashes.data)
        return digest.digest()

    def _wait_until_released(self) -> None:
        with self._hold_condition:
            self._hold_condition.wait_for(lambda: not self._hold_count)

    def _list_deferred(self, version: int, indexes: list[int]) -> list[tuple[int, UpdateView]]:
        rounds = [self._staged_updates[key] for key in range(self._stored_version + 1, version + 1)]
        return [(index, updates[index]) for index in indexes for updates in rounds]

    def _update_copies(
        self, version: int, indexes: list[int], *, renews_hashes: bool
    ) -> npt.NDArray[np.bool_]:
        """Take each tile in turn to version in this thread's copy, and return `has_average` afterwards."""
        arrays = self._thread_arrays
        if not hasattr(arrays, "copies"):
            arrays.copies = np.empty((2, TILE_SIDE**2), np.float32)
            arrays.locations = weight_tiles.relocate_tiles(self.table.locations, arrays.copies)
        table = self.table._replace(
            locations=arrays.locations,
            committed_versions=np.empty(len(self.tiles), np.int64),
            has_average=self.table.has_average.copy(),
        )
        _add_updates(
            table, self._list_deferred(version, indexes), version, self.table, renews_hashes=renews_hashes
        )
        return table.has_average

    def _hash_version(self, version: int, indexes: list[int]) -> bool:
        """Return whether one of the tiles has an average."""
        return bool(self._update_copies(version, indexes, renews_hashes=True)[indexes].any())

    def _drop_deferred_states(self, version: int) -> None:
        updates = self._staged_updates[version]
        for index in range(len(self.tiles)):
            if len(updates[index].state):
                view = copy_without_state(updates[index], self.tiles[index].shape)
                weight_tiles.move_staged_update(self.table, version, index, view.matrix.address)
                updates[index] = view

    def _store_version(self, version: int) -> bool:
        """Take the arrays to version, unless they are held. Return whether they have it."""

        def store_share(indexes: list[int]) -> None:
            _add_updates(self.table, self._list_deferred(version, indexes), version)

        with self._hold_condition:
            if self._hold_count:
                return False
            self._storing_version = version
        self._run_shares(store_share, range(len(self.tiles)))
        self._stored_version, self._storing_version = version, None
        self._finish_write()
        return True

    def _finish_write(self) -> None:
        self._has_any_average = bool(self.table.has_average.any())

    def _drop_stored_updates(self) -> None:
        for version in [key for key in list(self._staged_updates) if key <= self._stored_version]:
            del self._staged_updates[version]

    def _store_last_updates(self, updates: Iterable[tuple[int, UpdateView]]) -> None:
        for index, view in updates:
            if len(view.buffer):
                self._store_last_update(index, _select_last_update(view))

    def _store_last_update(self, tile_index: int, update: Buffer) -> None:
        self._last_updates[tile_index] = update
        self._last_update_hashes[tile_index] = xxhash.xxh3_64_intdigest(update) if len(update) else 0

    def _locate_tile(self, index: int, column_hashes: npt.NDArray[np.uint32]) -> list[int]:
        tile = self.tiles[index]
        if tile.kind is TileKind.VECTOR:
            addresses = self._packed_weights.locate_vectors(tile.columns)
        else:
            addresses = self._packed_weights.locate_block(tile.matrix_name, tile.rows, tile.columns)
        matrices = (
            *(view_array(source.get_tile(tile)) for source in (self._weights, self._average)),
            self._base_tiles[index].matrix,
            *map(view_array, column_hashes[:, None]),
        )
        return [*(field for matrix in matrices for field in matrix), *addresses.list_fields()]

    def _run_shares(self, function: Callable[[list[int]], Result], indexes: Iterable[int]) -> list[Result]:
        # One tile takes less time than passing the GIL to another thread, so each thread gets one task.
        indexes = list(indexes)
        task_count = min(len(indexes), self._workers.thread_count)
        return self._workers.run_tasks(function, [indexes[start::task_count] for start in range(task_count)])


class ArrayHold:
    """Calls `WeightStore.hold_arrays` when that is first needed. One thread uses it, and closes it."""

    def __init__(self, store: WeightStore, version: int) -> None:
        self._store, self._version, self._is_held = store, version, False

    def acquire(self) -> bool:
        self._is_held = self._is_held or self._store.hold_arrays(self._version)
        return self._is_held

    def close(self) -> None:
        if self._is_held:
            self._is_held = False
            self._store.release_hold()


def _add_updates(
    table: WeightTiles,
    updates: Sequence[tuple[int, UpdateView]],
    version: int,
    source: WeightTiles | None = None,
    *,
    renews_hashes: bool = True,
) -> None:
    """Add (tile index, update) pairs in order. Those of one tile are adjacent, and take it to version.

    With source, each tile is first copied from there.
    """
    updates = [(index, operation) for index, view in updates for operation in view.list_operations()]
    weight_tiles.update_tiles(
        table,
        np.array([index for index, _ in updates], np.int64),
        build_table([view.matrix for _, view in updates]),
        np.array([view.average_weight for _, view in updates], np.float32),
        np.array([view.decay_fraction for _, view in updates], np.float32),
        version,
        source.locations if source else table.locations[:0],
        renews_hashes,
    )


def _select_last_update(view: UpdateView) -> Buffer:
    return view.buffer if len(view.state) else b""
