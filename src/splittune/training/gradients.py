"""The wire format of a tile's gradient: its row-major values, as bfloat16 or float32."""

from collections.abc import Sequence

import numpy as np
import torch

from splittune.protocol.errors import InvalidInputError
from splittune.protocol.ports import Buffer

# Larger values count as non-finite, because the squared norm of a sum of such tiles could overflow.
MAX_GRADIENT_MAGNITUDE = 2.0**40


def encode_gradient(gradient: torch.Tensor, dtype: torch.dtype) -> Buffer:
    """Return the bytes of a copy of gradient, rounded to dtype."""
    return torch.empty(gradient.shape, dtype=dtype).copy_(gradient).view(-1).view(torch.uint8).numpy().data


def sum_gradients(gradients: Sequence[Buffer], shape: tuple[int, int]) -> torch.Tensor:
    """Decode gradients, whose lengths determine their types, and add them in order in float32."""
    total = np.zeros(shape[0] * shape[1], np.float32)
    for gradient in gradients:
        if len(gradient) == total.nbytes:
            total += np.frombuffer(gradient, np.float32)
        elif 2 * len(gradient) == total.nbytes:
            total += (np.frombuffer(gradient, np.uint16).astype(np.uint32) << 16).view(np.float32)
        else:
            raise InvalidInputError(f"gradient of {len(gradient)} bytes does not match shape={shape}")
    return torch.from_numpy(total).view(shape)
