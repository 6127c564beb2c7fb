"""Lets a caller drop the microbatches of a round that have hardly started (journal/0200, 0242)."""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from splittune.engine.kernels.codegen.compilation import compile_inline
from splittune.engine.kernels.codegen.synchronization import get_element_address, load_atomic

_BACKWARD_COUNT, _KEPT_COUNT, _IS_FINAL = range(3)  # Indexes of `Truncation.state`.


class Truncation(NamedTuple):
    """Which leading microbatches of one chunk count. Threads update state under one mutex."""

    request_flag: npt.NDArray[np.int64]  # The caller sets its one element.
    valid_counts: npt.NDArray[np.int64]  # The numbers of microbatches that may remain, ascending to all.
    lookahead_count: int  # So many microbatches after the last one in its backward pass are partly computed.
    state: npt.NDArray[np.int64]


def create_truncation(
    request_flag: npt.NDArray[np.int64], valid_counts: npt.NDArray[np.int64], lookahead_count: int
) -> Truncation:
    state = np.array([0, valid_counts[-1], 0], np.int64)
    return Truncation(request_flag, valid_counts, lookahead_count, state)


@compile_inline
def get_kept_count(truncation: Truncation) -> int:
    """Return the number of microbatches that are not dropped so far."""
    return int(truncation.state[_KEPT_COUNT])


@compile_inline
def update_truncation(truncation: Truncation, backward_count: int) -> bool:
    """Record that backward_count microbatches have reached their backward pass, and carry out a request.

    Returns True for the one call that makes the kept count final. That needs a backward pass, so it shows
    that the round has all its weights.
    """
    state, valid_counts = truncation.state, truncation.valid_counts
    state[_BACKWARD_COUNT] = max(state[_BACKWARD_COUNT], backward_count)
    if state[_IS_FINAL] or not state[_BACKWARD_COUNT]:
        return False
    index, min_count = 0, state[_BACKWARD_COUNT] + truncation.lookahead_count
    while index < len(valid_counts) - 1 and valid_counts[index] < min_count:
        index += 1
    if index == len(valid_counts) - 1 or load_atomic(get_element_address(truncation.request_flag, 0)) != 0:
        state[_KEPT_COUNT], state[_IS_FINAL] = valid_counts[index], 1
    return bool(state[_IS_FINAL])
