"""The byte format of tile updates and optimizer state.

A buffer is a sequence of matrices of known shapes. Each has a 4-byte header (format version, encoding),
for int8 and int4 one float32 scale per row, then the row-major values, padded to a multiple of 4 bytes.
"""

import struct

import numpy as np

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.engine.kernels.encodings import INT4_GROUP_SIZE, INT4_ITEM_SIZE
from splittune.engine.kernels.matrices import BFLOAT16_BYTES, FLOAT32_BYTES, INT8_BYTES, Matrix, round_up
from splittune.job.training_settings import TensorEncoding

FORMAT_VERSION = 1

MatrixShape = tuple[int, int]

_HEADER = struct.Struct("<HH")
_ITEM_SIZES = {
    TensorEncoding.INT8: INT8_BYTES,
    TensorEncoding.BFLOAT16: BFLOAT16_BYTES,
    TensorEncoding.FLOAT32: FLOAT32_BYTES,
    TensorEncoding.INT4: INT4_ITEM_SIZE,
}
_ENCODINGS = tuple(_ITEM_SIZES)  # The header stores an index into this tuple.


def allocate_matrices(shape: MatrixShape, matrix_count: int, encoding: TensorEncoding) -> Buffer:
    """Return a buffer with headers and uninitialized values, for `kernels.encodings` to fill."""
    rows = np.empty((matrix_count, _get_layout(shape, _ITEM_SIZES[encoding])[-1]), np.uint8)
    rows[:, -3:] = 0  # Covers the padding.
    rows[:, : _HEADER.size] = list(_HEADER.pack(FORMAT_VERSION, _ENCODINGS.index(encoding)))
    return rows.reshape(-1).data


def view_matrices(buffer: Buffer, shape: MatrixShape, matrix_count: int) -> list[Matrix]:
    """Validate the headers and the length of buffer, and return views of its matrices."""
    address, offset, matrices = np.frombuffer(buffer, np.uint8).ctypes.data, 0, list[Matrix]()
    while len(matrices) < matrix_count and offset + _HEADER.size <= len(buffer):
        format_version, encoding_index = _HEADER.unpack_from(buffer, offset)
        if format_version != FORMAT_VERSION or encoding_index >= len(_ENCODINGS):
            raise InvalidInputError(f"unsupported tensor {format_version=}, {encoding_index=}")
        item_size = _ITEM_SIZES[_ENCODINGS[encoding_index]]
        values_offset, row_stride, size_bytes = _get_layout(shape, item_size)
        matrices.append(Matrix(address + offset + values_offset, row_stride, *shape, item_size))
        offset += size_bytes
    if len(matrices) != matrix_count or offset != len(buffer):
        raise InvalidInputError(f"buffer of {len(buffer)} bytes does not match {shape=}, {matrix_count=}")
    return matrices


def _get_layout(shape: MatrixShape, item_size: int) -> tuple[int, int, int]:
    """Return the offset of the values in one encoded matrix, their row stride, and its size in bytes."""
    is_int4 = item_size == INT4_ITEM_SIZE
    values_offset = _HEADER.size + (shape[0] * FLOAT32_BYTES if is_int4 or item_size == INT8_BYTES else 0)
    row_stride = round_up(shape[1], INT4_GROUP_SIZE) // 2 if is_int4 else shape[1] * item_size
    return values_offset, row_stride, values_offset + round_up(shape[0] * row_stride, 4)
