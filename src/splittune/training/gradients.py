"""The wire format of a tile's gradient: its row-major values, as bfloat16 or float32."""

import numpy as np

from splittune.model.kernels.matrices import BFLOAT16_BYTES, FLOAT32_BYTES, Matrix, view_array
from splittune.protocol.errors import InvalidInputError
from splittune.protocol.ports import Buffer

# A larger gradient counts as non-finite, because the squared norm of the members' sum could overflow.
MAX_SQUARED_NORM = 2.0**100


def view_gradient(gradient: Buffer, shape: tuple[int, int]) -> Matrix:
    """Return a view of gradient, whose length determines its type."""
    item_size, remainder = divmod(len(gradient), shape[0] * shape[1])
    if remainder or item_size not in (BFLOAT16_BYTES, FLOAT32_BYTES):
        raise InvalidInputError(f"gradient of {len(gradient)} bytes does not match shape={shape}")
    return view_array(np.frombuffer(gradient, f"u{item_size}").reshape(shape))
