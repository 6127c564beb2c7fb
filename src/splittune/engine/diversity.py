"""How evenly recent steps are spread over devices, as a function of committed step numbers."""

from collections.abc import Sequence

_MAX_WINDOW_STEPS = 32


def compute_device_diversity(
    previous_step_numbers: Sequence[int], step_count: int, device_count: int
) -> float:
    """Return a round's weight in (0, 1]: 1 if devices take turns, and about k / 32 if only k of many train.

    previous_step_numbers has, for each step of the round, its device's preceding step, or 0 for none.
    step_count and device_count cover the steps committed before the round.
    """
    if not previous_step_numbers:
        return 1.0
    window_steps = min(max(device_count, 1), _MAX_WINDOW_STEPS)
    last_step_number = step_count + len(previous_step_numbers)
    distances = [
        min(last_step_number - number, window_steps) if number else window_steps
        for number in previous_step_numbers
    ]
    return sum(distances) / (window_steps * len(distances))
