"""The byte format of tile updates and optimizer state.

A buffer is a sequence of matrices of known shapes. Each has a 4-byte header (format version, encoding),
for int8 one float32 scale per row, then the row-major values, padded to a multiple of 4 bytes.
"""

import struct
from collections.abc import Sequence

import torch

from splittune.protocol.errors import InvalidInputError
from splittune.protocol.ports import Buffer
from splittune.protocol.training_settings import TensorEncoding

FORMAT_VERSION = 1

MatrixShape = tuple[int, int]

_HEADER = struct.Struct("<HH")
_DTYPES = {
    TensorEncoding.INT8: torch.int8,
    TensorEncoding.BFLOAT16: torch.bfloat16,
    TensorEncoding.FLOAT32: torch.float32,
}
_ENCODINGS = tuple(_DTYPES)  # The header stores an index into this tuple.
_MIN_SCALE = 2.0**-100  # Keeps products normal, so that flush-to-zero modes do not change them.


def encode_matrix(matrix: torch.Tensor, encoding: TensorEncoding) -> bytes:
    """Serialize a finite float32 matrix."""
    parts: list[Buffer] = [_HEADER.pack(FORMAT_VERSION, _ENCODINGS.index(encoding))]
    if encoding is TensorEncoding.INT8:
        # A scale with 8 significant bits makes scale * value exact in float32.
        scales = (matrix.abs().amax(1, keepdim=True) / 126.5).clamp_(min=_MIN_SCALE).bfloat16().float()
        matrix = (matrix / scales).round_()
        parts.append(_view_bytes(scales))
    values = _view_bytes(matrix.to(_DTYPES[encoding]))
    return b"".join([*parts, values, bytes(-len(values) % 4)])


def decode_matrices(buffer: Buffer, shapes: Sequence[MatrixShape]) -> list[torch.Tensor]:
    """Return new float32 matrices from concatenated results of encode_matrix."""
    return [
        values.to(torch.float32, copy=True) if scales is None else values.float().mul_(scales)
        for values, scales in _parse_matrices(buffer, shapes)
    ]


def apply_update(weights: torch.Tensor, update: Buffer) -> None:
    """Add an encoded update in place to a float32 vector or matrix, which may be a strided view.

    Decoding is exact, so each weight gets one rounding with or without fused multiply-add: the result
    has the same bits on every CPU.
    """
    matrix = weights if weights.ndim == 2 else weights[None]
    [(values, scales)] = _parse_matrices(update, [(matrix.shape[0], matrix.shape[1])])
    if scales is None:
        matrix.add_(values.float())
    else:
        matrix.addcmul_(values.float(), scales)


def _view_bytes(tensor: torch.Tensor) -> memoryview:
    return tensor.contiguous().view(-1).view(torch.uint8).numpy().data


def _parse_matrices(
    buffer: Buffer, shapes: Sequence[MatrixShape]
) -> list[tuple[torch.Tensor, torch.Tensor | None]]:
    """Return (values, row scales or None) for each matrix. Callers must not write to them."""
    view = memoryview(buffer)
    if view.readonly:
        view = memoryview(bytearray(view))  # PyTorch has no read-only tensors.
    matrices: list[tuple[torch.Tensor, torch.Tensor | None]] = []
    offset = 0

    def read_bytes(size_bytes: int) -> memoryview:
        nonlocal offset
        start, offset = offset, offset + size_bytes + -size_bytes % 4
        if offset > len(view):
            raise InvalidInputError(f"buffer of {len(view)} bytes is too short for shapes={list(shapes)}")
        return view[start : start + size_bytes]

    def read_matrix(row_count: int, column_count: int, dtype: torch.dtype) -> torch.Tensor:
        data = read_bytes(row_count * column_count * dtype.itemsize)
        return torch.frombuffer(data, dtype=dtype).view(row_count, column_count)

    for row_count, column_count in shapes:
        format_version, encoding_index = _HEADER.unpack(read_bytes(_HEADER.size))
        if format_version != FORMAT_VERSION or encoding_index >= len(_ENCODINGS):
            raise InvalidInputError(f"unsupported tensor {format_version=}, {encoding_index=}")
        encoding = _ENCODINGS[encoding_index]
        scales = read_matrix(row_count, 1, torch.float32) if encoding is TensorEncoding.INT8 else None
        matrices.append((read_matrix(row_count, column_count, _DTYPES[encoding]), scales))
    if offset != len(view):
        raise InvalidInputError(f"buffer of {len(view)} bytes is too long for shapes={list(shapes)}")
    return matrices
