"""The committed record of the operators' changes to the training, which deep verification replays."""

from collections.abc import Iterable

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
