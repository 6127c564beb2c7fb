"""Lets a caller drop the microbatches of a round that have not reached their backward pass (journal/0200)."""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.compilation import compile_inline
from splittune.engine.kernels.synchronization import get_element_address, load_atomic

_REQUIRED_COUNT, _KEPT_COUNT, _IS_FINAL = range(3)  # Indexes of `Truncation.state`.


class Truncation(NamedTuple):
    """Which leading microbatches of one chunk count. Threads update state under one mutex."""

    request_flag: npt.NDArray[np.int64]  # The caller sets its one element.
    valid_counts: npt.NDArray[np.int64]  # The numbers of microbatches that may remain, ascending to all.
    state: npt.NDArray[np.int64]


def create_truncation(request_flag: npt.NDArray[np.int64], valid_counts: npt.NDArray[np.int64]) -> Truncation:
    return Truncation(request_flag, valid_counts, np.array([0, valid_counts[-1], 0], np.int64))


@compile_inline
def get_kept_count(truncation: Truncation) -> int:
    """Return the number of microbatches that are not dropped so far."""
    return int(truncation.state[_KEPT_COUNT])


@compile_inline
def update_truncation(truncation: Truncation, required_count: int) -> bool:
    """Keep required_count microbatches unless they are already dropped, and carry out a request.

    Returns True for the one call that makes the kept count final.
    """
    state = truncation.state
    if state[_IS_FINAL]:
        return False
    state[_REQUIRED_COUNT] = max(state[_REQUIRED_COUNT], required_count)
    index = 0
    while truncation.valid_counts[index] < state[_REQUIRED_COUNT]:
        index += 1
    is_requested = load_atomic(get_element_address(truncation.request_flag, 0)) != 0
    if is_requested or (state[_REQUIRED_COUNT] > 0 and index == len(truncation.valid_counts) - 1):
        state[_KEPT_COUNT], state[_IS_FINAL] = truncation.valid_counts[index], 1
    return bool(state[_IS_FINAL])
