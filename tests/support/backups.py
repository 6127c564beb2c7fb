from pathlib import Path
from typing import NamedTuple

import numpy as np

from splittune.engine.codecs import build_state_update
from splittune.engine.tile_state import split_exported_tile
from splittune.engine.tiles import build_job_tiles
from splittune.job.settings import JobDirectory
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


def load_tiles(backup_directory: Path) -> tuple[np.ndarray, np.ndarray, list[bytes]]:
    """Return the flattened weights, their average, and each tile's optimizer state, from any format."""
    state, settings = load_state(backup_directory), JobDirectory(backup_directory / "job").load_settings()
    weights, averages, optimizer_states = [], [], []
    for index, tile in enumerate(build_job_tiles(settings)):
        matrices, last_update = split_exported_tile(state.parts[index], tile)
        weights.append(matrices[0].ravel())
        averages.append(matrices[-1].ravel())
        optimizer_states.append(
            bytes(last_update) or build_state_update(state.optimizer_states.get(index, b""))
        )
    return np.concatenate(weights), np.concatenate(averages), optimizer_states
