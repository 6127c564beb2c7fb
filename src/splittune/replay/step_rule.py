"""The step rule: the coefficient by which a step's direction is added to the weights.

Uses only exactly rounded float64 operations (+, -, *, /, sqrt), so every platform gets the same bits.
"""

import math

from splittune.protocol.device_settings import DeviceSettings

# Coefficients are multiples of the spacing of float32 values in [0.5, 1). Adding them to most weights is
# then exact, and `replay.updates` can sum many updates in any order (journal/0035).
COEFFICIENT_QUANTUM = 2.0**-24


class StepRule:
    """Normalizes each scalar by the running RMS of the device's scalars."""

    def __init__(self, settings: DeviceSettings) -> None:
        self._settings = settings
        self.step_count = 0
        self._mean_square = 0.0

    def compute_next_coefficient(self, scalar: float) -> float:
        """Advance by one acked scalar, a float32 value, and return its coefficient."""
        settings = self._settings
        self.step_count += 1
        window_steps = min(self.step_count, settings.scalar_window_steps)
        self._mean_square += (scalar * scalar - self._mean_square) / window_steps
        if self._mean_square <= 0:
            return 0.0
        coefficient = -(settings.step_ratio * settings.epsilon) * (scalar / math.sqrt(self._mean_square))
        return round(coefficient / COEFFICIENT_QUANTUM) * COEFFICIENT_QUANTUM  # Ties round to even.
