from pathlib import Path
from typing import NamedTuple

from splittune.replication.recovery.state_export import StateHeader, read_state


class ExportedState(NamedTuple):
    header: StateHeader
    parts: dict[int, bytes]
    optimizer_states: dict[int, bytes]  # Only in format version 1.


def load_state(backup_directory: Path) -> ExportedState:
    with (backup_directory / "state.bin").open("rb") as file:
        header, iterator = read_state(file)
        parts = list(iterator)
    optimizer_states = {tile.part: tile.optimizer_state for tile in parts[1:] if header.format_version == 1}
    return ExportedState(header, {part.part: part.content for part in parts}, optimizer_states)
