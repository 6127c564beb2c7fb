"""The encodings of a step's two passes. All values are little-endian.

float16: a row holds hidden_size values.
int8: a row holds one float32 scale per group of 64 values (the last group may be shorter), then hidden_size
int8 values. `minus` holds minus - plus, so the small difference is rounded relative to its own size, and the
rounding error of the plus pass is common to both losses.
"""

import functools
import math
from collections.abc import Collection

import numpy as np
import numpy.typing as npt

from splittune.protocol.messages import Encoding, StepPayload

SUPPORTED_ENCODINGS = (Encoding.FLOAT16,)  # In the order of a device's preference.
GROUP_SIZE = 64
MIN_SCALE = 2.0**-40  # Keeps subnormal numbers, which are slow, out of the pool's arithmetic.
_MAX_INT8_VALUE = np.float32(127)


def select_encoding(granted_names: Collection[str]) -> Encoding:
    """Return the preferred encoding among those that a grant lists. Every pool accepts float16."""
    return next((encoding for encoding in SUPPORTED_ENCODINGS if encoding in granted_names), Encoding.FLOAT16)


def get_row_size(encoding: Encoding, hidden_size: int) -> int:
    """Return the size in bytes of one token in one pass."""
    return _get_int8_row_type(hidden_size).itemsize if encoding == Encoding.INT8 else 2 * hidden_size


def encode_passes(passes: npt.NDArray[np.float32], encoding: Encoding) -> tuple[bytes, bytes]:
    """Return the fields `plus` and `minus` for passes [2, token_count, hidden_size].

    A value out of range gives a field that the pool rejects, with a message that names the cause.
    """
    with np.errstate(over="ignore", invalid="ignore"):
        plus, minus = _encode_int8(passes) if encoding == Encoding.INT8 else passes.astype("<f2")
    return plus.tobytes(), minus.tobytes()


def decode_passes(payload: StepPayload, hidden_size: int) -> npt.NDArray[np.float32]:
    """Return the plus and minus inputs of the back, [2, token_count, hidden_size]."""
    data = payload.plus + payload.minus
    if payload.encoding == Encoding.FLOAT16:
        return np.frombuffer(data, "<f2").reshape(2, -1, hidden_size).astype(np.float32)
    rows = view_int8_rows(data, hidden_size).reshape(2, -1)
    passes: npt.NDArray[np.float32] = rows["values"] * rows["scales"].repeat(GROUP_SIZE, 2)[..., :hidden_size]
    passes[1] += passes[0]
    return passes


def view_int8_rows(data: bytes, hidden_size: int) -> npt.NDArray[np.void]:
    """Return one record per token, with the fields `scales` and `values`."""
    return np.frombuffer(data, _get_int8_row_type(hidden_size))


@functools.cache
def _get_int8_row_type(hidden_size: int) -> np.dtype[np.void]:
    group_count = math.ceil(hidden_size / GROUP_SIZE)
    return np.dtype([("scales", "<f4", (group_count,)), ("values", "i1", (hidden_size,))])


def _encode_int8(passes: npt.NDArray[np.float32]) -> npt.NDArray[np.void]:
    _, token_count, hidden_size = passes.shape
    rows = np.empty((2, token_count), _get_int8_row_type(hidden_size))
    groups = np.zeros((*rows["scales"].shape, GROUP_SIZE), np.float32)
    values = groups.reshape(2, token_count, -1)[..., :hidden_size]
    values[0] = passes[0]
    np.subtract(passes[1], passes[0], out=values[1])
    scales = np.maximum(np.abs(groups).max(axis=3) / _MAX_INT8_VALUE, np.float32(MIN_SCALE))
    groups /= scales[..., None]
    rows["scales"] = scales
    rows["values"] = np.rint(values, out=values)
    return rows
