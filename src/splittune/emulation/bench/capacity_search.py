"""Finds the highest offered rate that meets the latency target, in a few trials."""

import math
from collections.abc import Callable

_MAX_TRIAL_COUNT = 7
_TOLERANCE = 1.04
_STEP_RATIO = 1.08


def search_capacity(try_rate: Callable[[float], tuple[bool, float]], initial_rate: float) -> float:
    """Return the highest rate that passed, or 0. try_rate returns (whether it passed, acked steps/s)."""
    passed_rate, failed_rate = 0.0, math.inf
    rate, growth_ratio = initial_rate, _STEP_RATIO
    for trial_count in range(1, _MAX_TRIAL_COUNT + 1):
        is_passed, goodput = try_rate(rate)
        if is_passed:
            passed_rate = rate
        else:
            failed_rate = rate
        if failed_rate <= _TOLERANCE * passed_rate:
            break
        if passed_rate:
            rate = min(passed_rate * growth_ratio, math.sqrt(passed_rate * failed_rate))
            growth_ratio **= 2
        else:
            # Goodput under overload is only a hint: a cold server's is below its capacity.
            rate = max(min(rate, goodput) / _STEP_RATIO**trial_count, rate / 16)
    return passed_rate
