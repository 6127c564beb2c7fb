"""The committed record of tiles whose optimizer state was lost and restarted from the initial one."""

from collections.abc import Sequence

import msgspec

from splittune.protocol.ports import RoundProgress


class OptimizerReset(msgspec.Struct, frozen=True, kw_only=True):
    version: int  # The version whose optimizer state was lost.
    update_count: int  # Rounds with steps up to version.
    tile_indexes: list[int]


def compute_tile_progress(
    progress: RoundProgress, resets: Sequence[OptimizerReset], tile_index: int
) -> RoundProgress:
    """Return progress with update_count counted from the tile's last reset, for Adam's bias correction."""
    reset_counts = [
        reset.update_count
        for reset in resets
        if reset.update_count <= progress.update_count and tile_index in reset.tile_indexes
    ]
    update_count = progress.update_count - max(reset_counts, default=0)
    return msgspec.structs.replace(progress, update_count=update_count)
