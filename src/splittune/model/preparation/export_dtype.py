"""The rounding of an export's weights."""

import torch
from torch import Tensor

from splittune.common.errors import InvalidInputError


def round_tensor(name: str, tensor: Tensor, dtype: torch.dtype) -> Tensor:
    """Return tensor in dtype. Raises InvalidInputError if a value would become infinite."""
    if dtype != tensor.dtype and (magnitude := max(map(abs, tensor.aminmax()))) > torch.finfo(dtype).max:
        raise InvalidInputError(
            f"{name} has a value of magnitude {magnitude:.3g}, which dtype={get_dtype_name(dtype)} cannot "
            "hold; use float32"
        )
    return tensor.to(dtype)


def get_dtype_name(dtype: torch.dtype) -> str:
    return str(dtype).removeprefix("torch.")
