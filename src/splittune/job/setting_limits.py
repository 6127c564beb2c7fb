"""The ranges of newly chosen settings. They are narrower than those that a stored job may have."""

import math

from msgspec import UNSET

from splittune.common.errors import InvalidInputError
from splittune.job.settings import TunableSettings
from splittune.job.training_settings import UNLIMITED_TOKEN_BUDGET

_MAX_COUNT = UNLIMITED_TOKEN_BUDGET
_MAX_SECONDS = 86_400
_MAX_LEARNING_RATE = 0.1  # Several times the size of a pretrained weight.
_MAX_MOMENTUM = 0.99  # The optimizer state has at most 8 significant bits, so a slower decay is lost.
# The RMS of a front's update, and of its final distance from the base: five times those of the defaults.
_MAX_FRONT_UPDATE, _MAX_FRONT_DISTANCE = 5e-4, 0.026

SETTING_LIMITS: dict[str, dict[str, tuple[float, float]]] = {
    "training": {
        "token_budget": (1, _MAX_COUNT),
        "min_round_count": (1, _MAX_COUNT),
        "average_power": (0, 1000),
        "average_window_tokens": (1, _MAX_COUNT),
        "horizon_tokens": (1, _MAX_COUNT),
        "rehearsal_ratio": (0, 1),  # Generated steps take at most half of a round.
        "learning_rate": (0, _MAX_LEARNING_RATE),
        "head_learning_rate": (0, _MAX_LEARNING_RATE),
        "vector_learning_rate": (0, _MAX_LEARNING_RATE),
        "reference_round_tokens": (1, _MAX_COUNT),
        "peak_round_tokens": (1, _MAX_COUNT),
        "linear_round_tokens": (1, _MAX_COUNT),
        "key_learning_rate_fraction": (0, 1),
        "momentum": (0, _MAX_MOMENTUM),
        "matrix_momentum": (0, _MAX_MOMENTUM),
        "muon_iteration_count": (1, 20),
        "muon_block_rows": (1, _MAX_COUNT),
    },
    "device": {
        # A smaller difference is lost in the uploads' rounding, and a larger one is no derivative.
        "epsilon": (1e-4, 2e-3),
        "scalar_window_steps": (1, 2**31 - 1),
        "max_passes_per_note": (1, 2**31 - 1),
    },
    "pool": {
        "target_round_seconds": (0.01, _MAX_SECONDS),
        "min_round_seconds": (1e-6, _MAX_SECONDS),
        "max_upload_seconds": (1e-3, _MAX_SECONDS),
        "peer_timeout_seconds": (0, _MAX_SECONDS),
        "lag_timeout_seconds": (0, _MAX_SECONDS),
        "snapshot_interval_versions": (1, 2**31 - 1),
        "automatic_pin_seconds": (0, 3650 * _MAX_SECONDS),
    },
}


def check_setting_limit(section_name: str, name: str, value: float) -> None:
    """Raise InvalidInputError if value is outside SETTING_LIMITS."""
    minimum, maximum = SETTING_LIMITS[section_name].get(name, (-math.inf, math.inf))
    if not minimum <= value <= maximum:
        raise InvalidInputError(f"{section_name}.{name}={value} must be between {minimum} and {maximum}")


def check_setting_limits(settings: TunableSettings) -> None:
    """Raise InvalidInputError for a value outside SETTING_LIMITS, or for updates that would ruin a front."""
    for section_name, limits in SETTING_LIMITS.items():
        for name in limits:
            if (value := getattr(getattr(settings, section_name), name)) is not UNSET:
                check_setting_limit(section_name, name, value)
    device = settings.device
    max_update = min(_MAX_FRONT_UPDATE, _MAX_FRONT_DISTANCE / math.sqrt(device.decay_start_steps))
    max_step_ratio = max_update / device.epsilon
    if device.step_ratio > max_step_ratio:
        raise InvalidInputError(
            f"device.step_ratio={device.step_ratio} must be at most {max_step_ratio} with "
            f"device.epsilon={device.epsilon} and device.decay_start_steps={device.decay_start_steps}"
        )
