"""The settings that `splittune set` changes in a running pool, and why it refuses the others (journal/1820).

A live setting is only an argument of a round's plan or optimizer step, or of the rehearsal planner. No stored
format, buffer or device depends on it. job.toml keeps the value with which the pool started.
"""

import difflib
from collections.abc import Mapping
from typing import Any

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.job.setting_limits import check_setting_limit
from splittune.job.settings import JobSettings, TunableSettings, apply_overrides
from splittune.job.training_settings import Schedule, TrainingSettings
from splittune.protocol.steering import SettingValues

_PREFIX = "training."
_LINEAR_NAMES = "warmup_fraction", "final_learning_rate_fraction"
_OPEN_ENDED_NAMES = "average_power", "average_window_tokens", "horizon_tokens", "rehearsal_ratio"
# A setting that is absent here is refused, so a new one is not live by accident.
LIVE_NAMES = tuple(
    _PREFIX + name
    for name in (
        *("token_budget", "min_round_count"),
        *("learning_rate", "head_learning_rate", "vector_learning_rate", "key_learning_rate_fraction"),
        *("reference_round_tokens", "peak_round_tokens", "linear_round_tokens"),
        *("momentum", "matrix_momentum", "muon_iteration_count", "muon_block_rows"),
        *_LINEAR_NAMES,
        *_OPEN_ENDED_NAMES,
    )
)

_NEW_JOB = "prepare a new job to change it"
_RESTART = "each server reads it from its own job.toml; edit that, and restart the servers one at a time"
_ENCODING = f"the servers' buffers, memory and disks are sized for it; {_NEW_JOB}"
# By name, or else by section. The empty section is the top level.
_REFUSAL_REASONS = {
    "training.adapter_rank": f"it defines the shapes of the stored weights; {_NEW_JOB}",
    "training.schedule": f"it decides whether the pool keeps an average of the weights; {_NEW_JOB}",
    "training.matrix_optimizer": f"it defines the format of the stored optimizer state; {_NEW_JOB}",
    "training.gradient_encoding": _ENCODING,
    "training.update_encoding": _ENCODING,
    "training.state_encoding": _ENCODING,
    "training": f"the servers read it only at their start; {_NEW_JOB}",
    "pool.precision": f"the servers pack the weights for it at their start; {_NEW_JOB}",
    "pool.max_staleness_versions": f"issued tickets and `verify` rely on one staleness bound; {_NEW_JOB}",
    "pool": _RESTART,
    "max_activation": _RESTART,
    "device": f"it is in the bundle from which each device trains and replays its front; {_NEW_JOB}",
    "architecture": "it describes the model's weights",
    "": "it describes the model's weights and the device bundle",
}


def validate_live_values(settings: JobSettings, values: Mapping[str, Any]) -> SettingValues:
    """Return values, such as {"training.momentum": 0}, in the settings' types. Raises InvalidInputError."""
    if not values:
        raise InvalidInputError("values must contain at least one setting")
    is_linear = settings.training.schedule is Schedule.LINEAR
    for name in values:
        if name not in LIVE_NAMES:
            raise InvalidInputError(_describe_refusal(settings, name))
        if name.removeprefix(_PREFIX) in (_OPEN_ENDED_NAMES if is_linear else _LINEAR_NAMES):
            raise InvalidInputError(
                f"{name} has no effect with training.schedule={settings.training.schedule}"
            )
    section = select_training_values(values)
    training = apply_overrides(TunableSettings(), {"training": section}).training
    for name in section:
        check_setting_limit("training", name, getattr(training, name))
    return {_PREFIX + name: getattr(training, name) for name in sorted(section)}


def select_training_values(values: Mapping[str, Any]) -> dict[str, Any]:
    """Return values by their names within `[training]`."""
    return {name.removeprefix(_PREFIX): value for name, value in values.items()}


def apply_live_values(training: TrainingSettings, values: SettingValues) -> TrainingSettings:
    """Return the settings in effect. values must have passed `validate_live_values`."""
    return msgspec.structs.replace(training, **select_training_values(values)) if values else training


def _describe_refusal(settings: JobSettings, name: str) -> str:
    known_names = []
    for key, value in msgspec.structs.asdict(settings).items():
        is_section = isinstance(value, msgspec.Struct)
        known_names += [f"{key}.{field}" for field in value.__struct_fields__] if is_section else [key]
    if name not in known_names:
        hints = [
            f"; the closest is {match}" for match in difflib.get_close_matches(name[:100], known_names, 1)
        ]
        return f"no setting has the name {name!r:.100}{''.join(hints)}"
    reason = _REFUSAL_REASONS.get(name) or _REFUSAL_REASONS[name.rpartition(".")[0]]
    return f"{name} cannot change while the pool runs: {reason}"
