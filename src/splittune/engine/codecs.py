"""The byte format of tile updates and optimizer state.

A buffer is a sequence of matrices of known shapes. Each has a 4-byte header (format version, encoding),
any scales and factors (see `kernels.encodings` and `kernels.compression`), then the row-major values, padded
to a multiple of 4 bytes.

An update is one matrix. 12 bytes may precede it: format version 2, two zero bytes, and the float32 average
weight and decay fraction. Without them those are 1 and 0: the average equals the weights, which do not decay.

An update of format version 3 also carries the tile's next optimizer state. Its header has one more field, the
matrix's size in bytes (uint32), and the state follows the matrix. Without a matrix it changes only the state.

A *replacement* is format version 4 and two zero bytes, then the tile's new float32 weights, and then their
average unless that is equal. It leaves the tile with the initial optimizer state.
"""

import functools
import struct
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.engine.kernels.codegen.elements import FLOAT32_BYTES, ElementType, get_element_size
from splittune.engine.kernels.codegen.matrices import ABSENT_MATRIX, Matrix, round_up
from splittune.engine.kernels.updates import compression
from splittune.engine.kernels.updates.encodings import INT4_GROUP_SIZE, find_max_bits
from splittune.engine.kernels.updates.weight_tiles import REPLACING_DECAY
from splittune.job.server_cost import LARGE_BACK_WEIGHT_COUNT
from splittune.job.training_settings import TensorEncoding

FORMAT_VERSION = 1

MatrixShape = tuple[int, int]

_HEADER = struct.Struct("<HH")
_UPDATE_PREFIX = _HEADER.pack(2, 0)
_UPDATE_HEADER = struct.Struct("<4sff")
_STATEFUL_PREFIX = _HEADER.pack(3, 0)
_STATEFUL_HEADER = struct.Struct("<4sffI")
_REPLACEMENT_PREFIX = _HEADER.pack(4, 0)
# The header stores an index into this tuple.
ELEMENT_TYPES = (
    ElementType.INT8,
    ElementType.BFLOAT16,
    ElementType.FLOAT32,
    ElementType.INT4,
    ElementType.LEVELS_4,
    ElementType.LOW_RANK_LEVELS_4,
    ElementType.LOW_RANK_LEVELS_6,
    ElementType.LOW_RANK_LEVELS_16,
)
_MIN_COMPRESSED_SIDE = 128  # The factors of a narrower matrix would take most of the bytes that they save.


def is_compressible(shape: MatrixShape) -> bool:
    return min(shape) >= _MIN_COMPRESSED_SIDE


def select_element_type(
    encoding: TensorEncoding,
    shape: MatrixShape,
    compressed_type: ElementType,
    narrow_type: ElementType = ElementType.INT8,
) -> ElementType:
    """The compressed encoding has compressed_type, or narrow_type if shape is too narrow for that."""
    if encoding is not TensorEncoding.COMPRESSED:
        return ElementType[encoding.name]
    return compressed_type if is_compressible(shape) else narrow_type


def allocate_gradient(shape: MatrixShape, encoding: TensorEncoding, back_weight_count: int) -> Buffer:
    is_large_back = back_weight_count >= LARGE_BACK_WEIGHT_COUNT
    compressed_type = ElementType.LOW_RANK_LEVELS_4 if is_large_back else ElementType.LOW_RANK_LEVELS_6
    return allocate_matrices(shape, 1, select_element_type(encoding, shape, compressed_type))


def allocate_matrices(shape: MatrixShape, matrix_count: int, element_type: ElementType) -> Buffer:
    """Return a buffer with headers and uninitialized values, for `kernels.encodings` to fill."""
    rows = np.empty((matrix_count, _get_layout(shape, element_type)[-1]), np.uint8)
    rows[:, -3:] = 0  # Covers the padding.
    rows[:, : _HEADER.size] = list(_HEADER.pack(FORMAT_VERSION, ELEMENT_TYPES.index(element_type)))
    return rows.reshape(-1).data


def view_matrices(buffer: Buffer, shape: MatrixShape, matrix_count: int) -> list[Matrix]:
    """Validate the headers and the length of buffer, and return views of its matrices."""
    address, offset, matrices = np.frombuffer(buffer, np.uint8).ctypes.data, 0, list[Matrix]()
    while len(matrices) < matrix_count and offset + _HEADER.size <= len(buffer):
        format_version, encoding_index = _HEADER.unpack_from(buffer, offset)
        if format_version != FORMAT_VERSION or encoding_index >= len(ELEMENT_TYPES):
            raise InvalidInputError(f"unsupported tensor {format_version=}, {encoding_index=}")
        element_type = ELEMENT_TYPES[encoding_index]
        values_offset, row_stride, size_bytes = _get_layout(shape, element_type)
        matrices.append(Matrix(address + offset + values_offset, row_stride, *shape, element_type))
        offset += size_bytes
    if len(matrices) != matrix_count or offset != len(buffer):
        raise InvalidInputError(f"buffer of {len(buffer)} bytes does not match {shape=}, {matrix_count=}")
    return matrices


def compute_max_magnitude(buffer: Buffer, shape: MatrixShape) -> float:
    """Return the largest magnitude among quantized matrices' scales and factors, and others' values.

    The result is NaN if one of those is.
    """
    max_bits = offset = 0
    while offset < len(buffer):
        element_type = ELEMENT_TYPES[_HEADER.unpack_from(buffer, offset)[1]]
        values_offset, row_stride, size_bytes = _get_layout(shape, element_type)
        is_quantized = values_offset > _HEADER.size
        checked_bytes = values_offset - _HEADER.size if is_quantized else shape[0] * row_stride
        words = np.frombuffer(buffer, np.uint16, checked_bytes // 2, offset + _HEADER.size)
        is_bfloat16 = element_type == ElementType.BFLOAT16 or compression.is_compressed(element_type)
        max_bits = max(max_bits, find_max_bits(words, 1 if is_bfloat16 else 2))
        offset += size_bytes
    return float(np.uint32(max_bits).view(np.float32))


class UpdateView(NamedTuple):
    matrix: Matrix  # Absent if the update is empty.
    average_weight: float
    decay_fraction: float
    buffer: Buffer  # The whole update, which keeps the matrix's memory alive.
    state: Buffer = b""  # The optimizer's. An update without one leaves the tile with the initial state.
    new_average: Matrix = ABSENT_MATRIX  # Of a replacement.

    def list_operations(self) -> "list[UpdateView]":
        """Return the updates for `weight_tiles.update_tiles`, which sets an average only from the weights."""
        if not self.new_average.address:
            return [self]
        return [self._replace(matrix=self.new_average), self._replace(average_weight=0.0)]


def build_update(
    matrix: Buffer, average_weight: float, decay_fraction: float = 0.0, state: Buffer = b""
) -> Buffer:
    """Return the update that decays the weights toward the base, adds matrix, then moves their average."""
    if len(state):
        header = _STATEFUL_HEADER.pack(_STATEFUL_PREFIX, average_weight, decay_fraction, len(matrix))
        return b"".join([header, matrix, state])
    if average_weight == 1 and decay_fraction == 0:
        return matrix
    return _UPDATE_HEADER.pack(_UPDATE_PREFIX, average_weight, decay_fraction) + matrix


def build_replacement(weights: npt.NDArray[np.float32], average: npt.NDArray[np.float32]) -> Buffer:
    """Return the update after which a tile has exactly these values."""
    header = _HEADER.pack(FORMAT_VERSION, ELEMENT_TYPES.index(ElementType.FLOAT32))
    matrices = dict.fromkeys(
        header + values.astype("<f4", copy=False).tobytes() for values in (weights, average)
    )
    return b"".join([_REPLACEMENT_PREFIX, *matrices])


def build_state_update(state: Buffer) -> Buffer:
    """Return the update that installs an optimizer state that release 0.1.0 or 0.2.0 stored separately."""
    return build_update(b"", 1.0, 0.0, state)


def copy_without_state(view: UpdateView, shape: MatrixShape) -> UpdateView:
    """Return an update that changes the weights like view, which must have an optimizer state."""
    matrix = memoryview(view.buffer)[_STATEFUL_HEADER.size : -len(view.state)]
    update = view_update(bytes(matrix), shape)
    return update._replace(average_weight=view.average_weight, decay_fraction=view.decay_fraction)


def get_state_offset(update: Buffer) -> int:
    """Return the size in bytes of update without its optimizer state."""
    if not _has_stateful_header(update):
        return len(update)
    matrix_bytes: int = _STATEFUL_HEADER.unpack_from(update)[-1]
    return _STATEFUL_HEADER.size + matrix_bytes


def _has_stateful_header(update: Buffer) -> bool:
    return len(update) > _STATEFUL_HEADER.size and update[: _HEADER.size] == _STATEFUL_PREFIX


def view_update(update: Buffer, shape: MatrixShape) -> UpdateView:
    """Validate an update, which may be empty."""
    average_weight, decay_fraction, matrix, state = 1.0, 0.0, memoryview(update), memoryview(b"")
    if matrix[: _HEADER.size] == _REPLACEMENT_PREFIX:
        return _view_replacement(update, shape)
    if len(update) > _UPDATE_HEADER.size and matrix[: _HEADER.size] == _UPDATE_PREFIX:
        _, average_weight, decay_fraction = _UPDATE_HEADER.unpack_from(update)
        matrix = matrix[_UPDATE_HEADER.size :]
    elif _has_stateful_header(update):
        _, average_weight, decay_fraction, _ = _STATEFUL_HEADER.unpack_from(update)
        state_offset = get_state_offset(update)
        matrix, state = matrix[_STATEFUL_HEADER.size : state_offset], matrix[state_offset:]
    if not (0 <= average_weight <= 1 and 0 <= decay_fraction <= 1):
        raise InvalidInputError(f"{average_weight=} and {decay_fraction=} must be from 0 to 1")
    view = view_matrices(matrix, shape, 1)[0] if len(matrix) else ABSENT_MATRIX
    if compression.get_format(view.element_type).rank:
        raise InvalidInputError(f"an update cannot have the encoding {view.element_type.name}")
    return UpdateView(view, average_weight, decay_fraction, update, state)


def _view_replacement(update: Buffer, shape: MatrixShape) -> UpdateView:
    content = memoryview(update)[_HEADER.size :]
    has_average = len(content) > _get_layout(shape, ElementType.FLOAT32)[-1]
    matrices = view_matrices(content, shape, 1 + has_average)
    if any(matrix.element_type != ElementType.FLOAT32 for matrix in matrices):
        raise InvalidInputError("a replacement must have the encoding FLOAT32")
    return UpdateView(matrices[0], 1.0, REPLACING_DECAY, update, b"", *matrices[1:])


@functools.cache
def _get_layout(shape: MatrixShape, element_type: ElementType) -> tuple[int, int, int]:
    """Return the offset of the values in one encoded matrix, their row stride, and its size in bytes."""
    prefix_bytes, row_stride = 0, shape[1] * get_element_size(element_type)
    if compression.is_compressed(element_type):
        prefix_bytes = compression.get_prefix_size(*shape, element_type)
        row_stride = compression.get_row_size(shape[1], element_type)
    elif element_type == ElementType.INT4:
        prefix_bytes, row_stride = shape[0] * FLOAT32_BYTES, round_up(shape[1], INT4_GROUP_SIZE) // 2
    elif element_type == ElementType.INT8:
        prefix_bytes = shape[0] * FLOAT32_BYTES
    values_offset = _HEADER.size + prefix_bytes
    return values_offset, row_stride, round_up(values_offset + shape[0] * row_stride, 4)
