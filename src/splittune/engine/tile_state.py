"""The format in which snapshots, backups and peers hold one tile's committed state.

It is the row-major float32 weights, followed by their average if the tile has one. If the tile has an
optimizer state, _HEADER precedes them, and the tile's last update follows.
"""

import struct
from collections.abc import Sequence

import numpy as np
import numpy.typing as npt

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES
from splittune.engine.tiles import Tile

_HEADER = struct.Struct("<4sHH")  # A float32 NaN, the format version and the matrix count.
_MAGIC = b"ST\xff\xff"
_FORMAT_VERSION = 2


def join_exported_tile(matrices: Sequence[npt.NDArray[np.float32]], last_update: Buffer) -> Buffer:
    header = _HEADER.pack(_MAGIC, _FORMAT_VERSION, len(matrices)) if len(last_update) else b""
    update_offset = len(header) + len(matrices) * matrices[0].nbytes
    state = np.empty(update_offset + len(last_update), np.uint8)
    state.data[: len(header)] = header
    np.stack(matrices, out=state[len(header) : update_offset].view("<f4").reshape(-1, *matrices[0].shape))
    state[update_offset:] = np.frombuffer(last_update, np.uint8)
    return state.data


def split_exported_tile(state: Buffer, tile: Tile) -> tuple[npt.NDArray[np.float32], Buffer]:
    """Return views of the matrices and of the last update."""
    values, update, matrix_bytes = memoryview(state), memoryview(b""), FLOAT32_BYTES * tile.size
    if len(values) >= _HEADER.size and values[: len(_MAGIC)] == _MAGIC:
        _, format_version, matrix_count = _HEADER.unpack_from(values)
        if format_version != _FORMAT_VERSION:
            raise InvalidInputError(f"unsupported tile {format_version=}")
        update_offset = _HEADER.size + matrix_count * matrix_bytes
        values, update = values[_HEADER.size : update_offset], values[update_offset:]
    if len(values) not in (matrix_bytes, 2 * matrix_bytes):
        raise InvalidInputError(
            f"{tile.shape=} needs {matrix_bytes} or {2 * matrix_bytes} bytes, not {len(values)}"
        )
    return np.frombuffer(values, "<f4").reshape(-1, *tile.shape), update
