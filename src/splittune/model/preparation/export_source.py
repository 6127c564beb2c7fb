"""The file of an export that says which weights it holds."""

from pathlib import Path
from typing import Self

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion
from splittune.protocol.steering import SettingValues, get_setting_values

_FILE_NAME = "splittune.json"


class ExportSource(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    version: int
    weights: WeightKind
    extended_token_budget: int | msgspec.UnsetType = msgspec.UNSET  # Absent if the budget never changed.
    setting_values: SettingValues | msgspec.UnsetType = msgspec.UNSET  # Those that `set` had changed.

    @classmethod
    def from_version(cls, pool_version: PoolVersion, weights: WeightKind) -> Self:
        _, token_budget = pool_version.budget_changes[-1]
        is_extended = len(pool_version.budget_changes) > 1
        return cls(
            version=pool_version.version,
            weights=weights,
            extended_token_budget=token_budget if is_extended else msgspec.UNSET,
            setting_values=get_setting_values(pool_version.setting_changes, pool_version.version)
            or msgspec.UNSET,
        )

    def describe(self) -> str:
        return f"the {self.weights} weights of version {self.version}"


def write_export_source(directory: Path, source: ExportSource) -> None:
    (directory / _FILE_NAME).write_bytes(msgspec.json.encode(source) + b"\n")


def read_export_source(directory: Path) -> ExportSource | None:
    """Return None for any other model, and for an export of release 0.2.0 or earlier."""
    if not (path := directory / _FILE_NAME).is_file():
        return None
    try:
        return msgspec.json.decode(path.read_bytes(), type=ExportSource)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
