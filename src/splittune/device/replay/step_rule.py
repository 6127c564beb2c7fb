"""The step rule: the coefficient by which a step's direction is added to the weights.

Nearly all of an update is a random walk, which at a constant step size eventually erases the pretrained
weights. The rule therefore also decays the weights toward the base, at the rate that cancels the variance
that its updates add (journal/0032).

Uses only exactly rounded float64 operations (+, -, *, /, sqrt), so every platform gets the same bits.
"""

import math

from splittune.job.device_settings import DeviceSettings

# Coefficients are multiples of the spacing of float32 values in [0.5, 1). Adding them to most weights is
# then exact, and `device.replay.updates` can sum many updates in any order (journal/0035).
COEFFICIENT_QUANTUM = 2.0**-24
# Weight decay follows each step whose sequence is a multiple of this.
DECAY_INTERVAL_STEPS = 512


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
        schedule_factor = math.sqrt(settings.decay_start_steps / self._get_horizon_steps())
        step_size = settings.step_ratio * settings.epsilon * schedule_factor
        coefficient = -step_size * (scalar / math.sqrt(self._mean_square))
        return round(coefficient / COEFFICIENT_QUANTUM) * COEFFICIENT_QUANTUM  # Ties round to even.

    def compute_decay_fraction(self) -> float:
        """Return the fraction of (weights - base weights) to subtract after the latest step; mostly 0."""
        if self.step_count % DECAY_INTERVAL_STEPS or self.step_count <= self._settings.decay_start_steps:
            return 0.0
        horizon_steps = self._get_horizon_steps()
        return 1 - math.sqrt(horizon_steps / (horizon_steps + DECAY_INTERVAL_STEPS))

    def _get_horizon_steps(self) -> int:
        return min(max(self.step_count, self._settings.decay_start_steps), self._settings.decay_end_steps)
