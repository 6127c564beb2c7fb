"""Decodes the formats of `engine/codecs.py` and `engine/kernels/updates/compression.py`."""

import math

import numpy as np
import torch
from torch import Tensor

_COMPRESSED_FORMATS = {
    4: (0, 4, 4),
    5: (16, 4, 4),
    6: (16, 6, 3),
    7: (16, 16, 2),
}  # Rank, levels, values a byte.
_LEVEL_DISTANCES = {4: 0.996, 6: 0.733, 16: 0.335}  # In standard deviations, by the number of levels.


def is_compressed(buffer: bytes) -> bool:
    return bool(buffer) and buffer[2] in _COMPRESSED_FORMATS


def decompress_matrix(buffer: bytes, shape: tuple[int, int]) -> tuple[Tensor, Tensor, Tensor]:
    """Return the centered levels, each element's distance between two levels, and the low-rank product."""
    (rank, level_count, values_per_byte), (row_count, column_count) = _COMPRESSED_FORMATS[buffer[2]], shape
    prefix = torch.frombuffer(
        bytearray(buffer), dtype=torch.bfloat16, count=(1 + rank) * sum(shape), offset=4
    )
    left, right = (
        part.view(1 + rank, -1).float() for part in prefix.split([(1 + rank) * side for side in shape])
    )
    group_count = math.ceil(column_count / (16 * values_per_byte))
    codes = (
        np.frombuffer(buffer, "u1", row_count * group_count * 16, 4 + prefix.nbytes).reshape(-1, 1, 16) ^ 128
    )
    digits = np.hstack([codes // level_count**index % level_count for index in range(values_per_byte)])
    levels = torch.from_numpy(digits.reshape(row_count, -1)[:, :column_count]) - (level_count - 1) / 2
    return levels, torch.outer(left[0], right[0]), left[1:].T @ right[1:]


def measure_compression_errors(
    buffer: bytes, expected: Tensor, min_fraction: float = 0.0
) -> dict[str, float]:
    """Return how far buffer is from an encoding of expected, in distances between two levels.

    Each error is a root mean square: "values" of the decoded values, "levels" from the expected values to
    their levels' intervals, and "scales" of the distances themselves. Only the first includes the rounding.
    For the first and the last, the distances count as at least min_fraction of the norm of expected.
    """
    levels, step_sizes, product = decompress_matrix(buffer, expected.shape)
    level_count, residual = _COMPRESSED_FORMATS[buffer[2]][1], expected - product
    limits = step_sizes * (level_count - 1) / 2
    excess = ((residual.clamp(-limits, limits) - levels * step_sizes).abs() - step_sizes / 2).relu()
    column_scales = residual.square().mean(0).sqrt()
    row_scales = (residual / column_scales).nan_to_num().square().mean(1).sqrt()
    expected_sizes = torch.outer(row_scales * _LEVEL_DISTANCES[level_count], column_scales)
    size_norm, min_size_norm = float(expected_sizes.norm()), min_fraction * float(expected.norm())
    return {
        "values": float((levels * step_sizes - residual).norm())
        / max(float(step_sizes.norm()), min_size_norm),
        "levels": float(excess.norm()) / size_norm,
        "scales": float((step_sizes - expected_sizes).norm()) / max(size_norm, min_size_norm),
    }


def decode_matrices(buffer: bytes, shape: tuple[int, int]) -> list[Tensor]:
    if is_compressed(buffer):
        levels, step_sizes, product = decompress_matrix(buffer, shape)
        return [levels * step_sizes + product]
    (row_count, column_count), offset, matrices = shape, 0, []
    while offset < len(buffer):
        encoding = ("int8", "bfloat16", "float32", "int4")[buffer[offset + 2]]
        scales = np.frombuffer(buffer, "<f4", row_count if "int" in encoding else 0, offset + 4)
        offset += 4 + scales.nbytes
        count = row_count * (math.ceil(column_count / 32) * 16 if encoding == "int4" else column_count)
        raw = np.frombuffer(buffer, {"bfloat16": "<u2", "float32": "<f4"}.get(encoding, "i1"), count, offset)
        offset += math.ceil(raw.nbytes / 4) * 4
        values = (raw.astype("<u4") << 16).view("<f4") if encoding == "bfloat16" else raw.astype("<f4")
        if encoding == "int4":
            pairs = values.reshape(-1, 16)
            high = np.rint(pairs / 16)
            values = np.hstack([pairs - 16 * high, high])
        values = values.reshape(row_count, -1)[:, :column_count]
        matrices.append(torch.from_numpy(values * scales[:, None] if len(scales) else values))
    return matrices


def split_update(update: bytes) -> tuple[bytes, bytes]:
    """Return an update's encoded matrix and optimizer state."""
    if update[:1] == b"\3":
        state_offset = 16 + int.from_bytes(update[12:16], "little")
        return update[16:state_offset], update[state_offset:]
    return update[12:] if update[:1] == b"\2" else update, b""
