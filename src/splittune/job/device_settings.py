"""The job settings that devices receive in their bundle."""

import math

import msgspec

from splittune.common.errors import InvalidInputError

_MAX_NOTE_LENGTH = 2**16 - 1  # StepPayload.note_lengths is uint16.
_MAX_STEP_COUNT = 2**52  # The step rule converts step counts to float64, which must be exact.


class DeviceSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The `[device]` section of job.toml. Replay depends on it, so it is fixed for the life of a job."""

    # Each pass perturbs every trainable weight by +epsilon or -epsilon. A larger value gives outliers
    # where the loss is steep; a smaller one amplifies rounding errors (journal/0012).
    epsilon: float = 4e-4
    # RMS of a device's first updates, as a fraction of epsilon. 0 freezes the fronts.
    step_ratio: float = 0.25
    # After this many steps, updates decay as 1 / sqrt(step count) and weights decay toward the base. Their
    # RMS distance from the base stays near step_ratio * epsilon * sqrt(decay_start_steps) (journal/0032).
    decay_start_steps: int = 2560
    # After this many steps, the update size and the weight decay stay constant, so a front keeps adapting.
    decay_end_steps: int = 32768
    # Fraction of steps that run on the base front. Without them the back learns to identify each device by
    # its front, and serves a newly enrolled device badly (journal/0028).
    base_front_fraction: float = 0.125
    # Number of recent steps over which the scalar's mean square is averaged.
    scalar_window_steps: int = 100
    # Token counts of steps are log-normal with this mean and sigma, and at most max_step_tokens.
    mean_step_tokens: int = 32
    step_tokens_sigma: float = 0.6
    max_step_tokens: int = 256
    # A device trains on each note this many times, then idles until notes are appended.
    max_passes_per_note: int = 4

    def __post_init__(self) -> None:
        limits = {
            "epsilon": (1e-8, 1),
            "step_ratio": (0, 10),
            "decay_start_steps": (1, _MAX_STEP_COUNT),
            "decay_end_steps": (self.decay_start_steps, _MAX_STEP_COUNT),
            "base_front_fraction": (0, 1),
            "scalar_window_steps": (1, math.inf),
            "max_step_tokens": (1, _MAX_NOTE_LENGTH),
            "mean_step_tokens": (1, self.max_step_tokens),
            "step_tokens_sigma": (0, 10),
            "max_passes_per_note": (1, math.inf),
        }
        for name, (minimum, maximum) in limits.items():
            value = getattr(self, name)
            if not minimum <= value <= maximum:
                raise InvalidInputError(f"device.{name}={value} must be between {minimum} and {maximum}")
