"""The encodings of a step's two passes. All values are little-endian.

float16: a row holds hidden_size values.

An argument's encoding must be in SUPPORTED_ENCODINGS.
"""

from collections.abc import Collection

import numpy as np
import numpy.typing as npt

from splittune.protocol.messages import Encoding, StepPayload

_ELEMENT_TYPES = {Encoding.FLOAT16: np.dtype("<f2")}
SUPPORTED_ENCODINGS = tuple(_ELEMENT_TYPES)  # In the order of a device's preference.


def select_encoding(granted_names: Collection[str]) -> Encoding:
    """Return the preferred encoding among those that a grant lists. Every pool accepts float16."""
    return next((encoding for encoding in SUPPORTED_ENCODINGS if encoding in granted_names), Encoding.FLOAT16)


def get_row_size(encoding: Encoding, hidden_size: int) -> int:
    """Return the size in bytes of one token in one pass."""
    return hidden_size * _ELEMENT_TYPES[encoding].itemsize


def encode_passes(passes: npt.NDArray[np.float32], encoding: Encoding) -> tuple[bytes, bytes]:
    """Return the fields `plus` and `minus` for passes [2, token_count, hidden_size].

    A value out of range gives a field that the pool rejects, with a message that names the cause.
    """
    with np.errstate(over="ignore", invalid="ignore"):
        plus, minus = passes.astype(_ELEMENT_TYPES[encoding])
    return plus.tobytes(), minus.tobytes()


def decode_passes(payload: StepPayload, hidden_size: int) -> npt.NDArray[np.float32]:
    """Return the plus and minus inputs of the back, [2, token_count, hidden_size]."""
    values = np.frombuffer(payload.plus + payload.minus, _ELEMENT_TYPES[payload.encoding])
    return values.reshape(2, -1, hidden_size).astype(np.float32)
