"""The committed record of tiles whose optimizer state was lost and restarted from the initial one."""

from collections.abc import Sequence

import msgspec

RECENT_RESET_COUNT = 256


class OptimizerReset(msgspec.Struct, frozen=True, kw_only=True):
    version: int  # The version whose optimizer state was lost.
    update_count: int  # Rounds with steps up to version.
    tile_indexes: list[int]
    reset_number: int = 0  # From 1.


def append_reset(resets: Sequence[OptimizerReset], reset: OptimizerReset) -> list[OptimizerReset]:
    """Return the RECENT_RESET_COUNT latest resets, and each tile's last one, which its optimizer reads."""
    kept = [msgspec.structs.replace(reset, reset_number=count_resets(resets) + 1)]
    later_tiles = set(reset.tile_indexes)
    for earlier in reversed(resets):
        if len(kept) < RECENT_RESET_COUNT or not later_tiles.issuperset(earlier.tile_indexes):
            kept.append(earlier)
            later_tiles.update(earlier.tile_indexes)
    return kept[::-1]


def count_resets(resets: Sequence[OptimizerReset]) -> int:
    """Return the number of resets so far, including those that `append_reset` has dropped."""
    return max(len(resets), resets[-1].reset_number) if resets else 0
