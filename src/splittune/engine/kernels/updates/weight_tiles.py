"""The passes over one tile's weights: adding a committed update, and packing a version for the kernels."""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen import memory
from splittune.engine.kernels.codegen.compilation import compile_entry_point, compile_inline, compile_kernel
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType
from splittune.engine.kernels.codegen.matrices import (
    ABSENT_MATRIX,
    Matrix,
    clear_matrix,
    copy_matrix,
    get_address,
    load_converted,
    load_vector,
    read_matrix,
    round_up,
    store_vector,
)
from splittune.engine.kernels.codegen.synchronization import (
    MUTEX_BYTES,
    get_element_address,
    initialize_mutex,
    load_atomic,
    lock_mutex,
    unlock_mutex,
)
from splittune.engine.kernels.codegen.vectors import LANE_COUNT, extend_hashes
from splittune.engine.kernels.products.dispatch import PACKING_WORKSPACE_BYTES, pack_copies
from splittune.engine.kernels.products.layouts import DEPTH_BLOCK_SIZE
from splittune.engine.kernels.updates.encodings import add_encoded

Int64Array = npt.NDArray[np.int64]

NO_VERSION = -1
MUTEX_DTYPE = np.dtype([("bytes", np.uint8, MUTEX_BYTES)])
# An extra cache line keeps a column's values in different cache sets.
TILE_BYTES = DEPTH_BLOCK_SIZE * (DEPTH_BLOCK_SIZE + 2 * LANE_COUNT) * FLOAT32_BYTES
REPACKING_SCRATCH_BYTES = TILE_BYTES + PACKING_WORKSPACE_BYTES

# The offsets of five matrices within a row of `WeightTiles.locations`. A `BlockLocation` follows them.
_WEIGHTS, _AVERAGE, _BASE, _HASHES, _AVERAGE_HASHES, *_BLOCK_LOCATION = (
    index * len(Matrix._fields) for index in range(9)
)
_TRANSPOSED_COPY, _PLAIN_COPY, _CALIBRATION, _UNPACKED_COPY = _BLOCK_LOCATION


class WeightTiles(NamedTuple):
    """Arrays by tile index. Those of staged updates have one block of tiles for each stageable version."""

    # The float32 weights, their average, the base, the column hashes of the first two, and the copies.
    locations: Int64Array
    mutexes: npt.NDArray[np.void]  # Each guards a tile's weights and its committed version.
    committed_versions: Int64Array
    packed_versions: Int64Array
    has_average: npt.NDArray[np.bool_]  # If not, the average equals the weights and is not stored.
    staged_updates: Int64Array  # Rows for `read_matrix`.
    staged_decay_fractions: npt.NDArray[np.float32]
    staged_versions: Int64Array  # Each is published after its row of the two arrays above.


def relocate_tiles(locations: Int64Array, copies: npt.NDArray[np.float32]) -> Int64Array:
    """Return locations with every tile's weights at the start of copies[0], and its average in copies[1]."""
    locations = locations.copy()
    for start, values in zip((_WEIGHTS, _AVERAGE), copies, strict=True):
        addresses, row_strides, _, column_counts, _ = locations[:, start : start + len(Matrix._fields)].T
        addresses[:], row_strides[:] = values.ctypes.data, FLOAT32_BYTES * column_counts
    return locations


@compile_entry_point
def initialize_mutexes(mutexes: npt.NDArray[np.void]) -> None:
    for index in range(len(mutexes)):
        initialize_mutex(get_element_address(mutexes, index))


@compile_inline
def get_staging_row(tiles: WeightTiles, version: int, index: int) -> int:
    return (version * len(tiles.locations) + index) % len(tiles.staged_versions)


@compile_inline
def is_tile_available(tiles: WeightTiles, version: int, index: int) -> bool:
    """Return whether all of the tile's updates up to version have been staged."""
    # A row is reused only after its version is committed, so a later version in it counts as staged.
    for needed_version in range(
        version, load_atomic(get_element_address(tiles.committed_versions, index)), -1
    ):
        row = get_staging_row(tiles, needed_version, index)
        if load_atomic(get_element_address(tiles.staged_versions, row)) < needed_version:
            return False
    return True


@compile_entry_point
def move_staged_update(tiles: WeightTiles, version: int, index: int, address: int) -> None:
    """Replace the address of a staged matrix. After the call, no repacking reads the previous one."""
    mutex = get_element_address(tiles.mutexes, index)
    lock_mutex(mutex)
    tiles.staged_updates[get_staging_row(tiles, version, index), 0] = address
    unlock_mutex(mutex)


@compile_kernel
def _interpolate_matrix(values: Matrix, target: Matrix, fraction: float) -> None:
    """Three exactly rounded float32 operations, without fused multiply-add, give each CPU the same bits."""
    for row in range(values.row_count):
        for column in range(0, values.column_count, LANE_COUNT):
            value = load_vector(values, row, column)
            if target.element_type == ElementType.FLOAT16:
                target_value = memory.load_float16(
                    get_address(target, row, column), target.column_count - column
                )
            else:
                target_value = load_converted(target, row, column)
            store_vector(values, row, column, value + (target_value - value) * fraction)


# In place of a decay fraction: the weights are discarded, and the float32 update takes their place.
REPLACING_DECAY = -1.0


@compile_inline
def _apply_update(weights: Matrix, base_weights: Matrix, update: Matrix, decay_fraction: float) -> None:
    if decay_fraction > 0:
        _interpolate_matrix(weights, base_weights, decay_fraction)
    if decay_fraction == REPLACING_DECAY:
        copy_matrix(update, weights)
    else:
        add_encoded(update, weights)


@compile_kernel
def find_tile(tiles: WeightTiles, packed_address: int) -> tuple[int, bool]:
    """Return the index of the tile that has a copy at packed_address, and whether that copy is transposed."""
    index, locations = 0, tiles.locations
    while packed_address not in (locations[index, _TRANSPOSED_COPY], locations[index, _PLAIN_COPY]):
        index += 1
    return index, locations[index, _TRANSPOSED_COPY] == packed_address


@compile_kernel
def load_tile(tiles: WeightTiles, version: int, index: int, address: int) -> Matrix:
    """Return an available version in TILE_BYTES at address, or ABSENT_MATRIX if a later one is stored."""
    weights, mutex = read_matrix(tiles.locations, index, _WEIGHTS), get_element_address(tiles.mutexes, index)
    row_stride = (round_up(weights.column_count, LANE_COUNT) + LANE_COUNT) * FLOAT32_BYTES
    staged = Matrix(address, row_stride, weights.row_count, weights.column_count, ElementType.FLOAT32)
    lock_mutex(mutex)
    committed_version = tiles.committed_versions[index]
    copy_matrix(weights, staged)
    for staged_version in range(committed_version + 1, version + 1):
        row = get_staging_row(tiles, staged_version, index)
        update, decay_fraction = read_matrix(tiles.staged_updates, row, 0), tiles.staged_decay_fractions[row]
        _apply_update(staged, read_matrix(tiles.locations, index, _BASE), update, decay_fraction)
    unlock_mutex(mutex)
    return ABSENT_MATRIX if committed_version > version else staged


@compile_kernel
def repack_tile(tiles: WeightTiles, version: int, index: int, scratch: int) -> bool:
    """Make the packed copies hold an available version. Return False if a later one is already committed."""
    if tiles.packed_versions[index] == version:
        return True
    staged = load_tile(tiles, version, index, scratch + PACKING_WORKSPACE_BYTES)
    if not staged.address:
        return False
    pack_copies(
        staged,
        read_matrix(tiles.locations, index, _TRANSPOSED_COPY),
        read_matrix(tiles.locations, index, _PLAIN_COPY),
        read_matrix(tiles.locations, index, _CALIBRATION),
        scratch,
    )
    unpacked = read_matrix(tiles.locations, index, _UNPACKED_COPY)
    if unpacked.address:
        copy_matrix(staged, unpacked)
    tiles.packed_versions[index] = version
    return True


@compile_kernel
def _hash_columns(values: Matrix, hashes: Matrix) -> None:
    clear_matrix(hashes)
    for row in range(values.row_count):
        for column in range(0, values.column_count, LANE_COUNT):
            extended = extend_hashes(load_vector(hashes, 0, column), load_vector(values, row, column))
            store_vector(hashes, 0, column, extended)


@compile_entry_point
def update_tiles(
    tiles: WeightTiles,
    indexes: Int64Array,
    updates: Int64Array,
    average_weights: npt.NDArray[np.float32],
    decay_fractions: npt.NDArray[np.float32],
    version: int,
    source_locations: Int64Array,
    renews_hashes: bool,
) -> None:
    """Add each update that is present to its tile and the tile's average.

    The updates of one tile are adjacent. A concurrent repacking sees none or all of them. Unless
    source_locations is empty, each tile is first copied from there.
    """
    for position, index in enumerate(indexes):
        weights, average = (
            read_matrix(tiles.locations, index, _WEIGHTS),
            read_matrix(tiles.locations, index, _AVERAGE),
        )
        if position == 0 or indexes[position - 1] != index:
            lock_mutex(get_element_address(tiles.mutexes, index))
            if len(source_locations):
                copy_matrix(read_matrix(source_locations, index, _WEIGHTS), weights)
                if tiles.has_average[index]:
                    copy_matrix(read_matrix(source_locations, index, _AVERAGE), average)
        update, is_averaged = read_matrix(updates, position, 0), average_weights[position] < 1
        if update.address and is_averaged and not tiles.has_average[index]:
            copy_matrix(weights, average)
        _apply_update(weights, read_matrix(tiles.locations, index, _BASE), update, decay_fractions[position])
        is_last = position + 1 == len(indexes) or indexes[position + 1] != index
        if is_last:
            tiles.committed_versions[index] = version
            unlock_mutex(get_element_address(tiles.mutexes, index))
        if update.address:
            tiles.has_average[index] = is_averaged
            if is_averaged:
                _interpolate_matrix(average, weights, average_weights[position])
        if is_last and renews_hashes:
            _hash_columns(weights, read_matrix(tiles.locations, index, _HASHES))
            if tiles.has_average[index]:
                _hash_columns(average, read_matrix(tiles.locations, index, _AVERAGE_HASHES))
            else:
                clear_matrix(read_matrix(tiles.locations, index, _AVERAGE_HASHES))
