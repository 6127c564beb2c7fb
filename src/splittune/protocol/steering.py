"""The committed record of the operators' changes to the training, which deep verification replays."""

import math
from collections.abc import Iterable, Sequence

import msgspec

SettingValues = dict[str, int | float]  # By full name, such as "training.learning_rate".
TOKEN_BUDGET_NAME = "training.token_budget"
# Every round's digest and every `PoolVersion` contain the whole record.
MAX_SETTING_CHANGE_COUNT = 10_000


class SettingChange(msgspec.Struct, frozen=True):
    version: int  # That contains the command. The value applies from the round that updates this version.
    name: str
    value: int | float


def get_setting_values(changes: Iterable[SettingChange], version: int) -> SettingValues:
    """Return the changed settings that apply to the round that updates version."""
    return {change.name: change.value for change in changes if change.version <= version}


class Revert(msgspec.Struct, frozen=True, kw_only=True):
    version: int  # The first with the checkpoint's weights. Its round has no steps.
    step_count: int  # Of that version.
    checkpoint_version: int
    undo_version: int  # Of the checkpoint that was saved just before.


def is_version_undone(reverts: Sequence[Revert], version: int) -> bool:
    """Return whether the weights after the last of reverts do not descend from those of version."""
    last_version: float = math.inf  # Of the ancestors that remain to be examined.
    for revert in reversed(reverts):
        if version < revert.version <= last_version:
            last_version = revert.checkpoint_version
    return version > last_version
