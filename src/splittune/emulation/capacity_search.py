"""Finds the highest offered rate that meets the latency target, in a few trials."""

import math
from collections.abc import Callable

_MAX_TRIAL_COUNT = 7
_TOLERANCE = 1.04
_GROWTH_FACTOR = 1.25
_GOODPUT_FRACTION = 0.93


def search_capacity(try_rate: Callable[[float], tuple[bool, float]], initial_rate: float) -> float:
    """Return the highest rate that passed, or 0. try_rate returns (whether it passed, acked steps/s)."""
    passed_rate, upper_bound = 0.0, math.inf
    rate = initial_rate
    for trial_index in range(_MAX_TRIAL_COUNT):
        is_passed, goodput = try_rate(rate)
        if is_passed:
            passed_rate = rate
        else:
            # An overloaded pool's goodput is close to its capacity, which narrows the interval at once.
            upper_bound = min(rate, max(goodput / _GOODPUT_FRACTION, rate / 4))
        if upper_bound <= _TOLERANCE * passed_rate:
            break
        if upper_bound == math.inf:
            rate *= _GROWTH_FACTOR
        elif passed_rate:
            rate = (passed_rate + upper_bound) / 2
        else:
            rate = upper_bound * _GOODPUT_FRACTION ** (2 + trial_index)
    return passed_rate
