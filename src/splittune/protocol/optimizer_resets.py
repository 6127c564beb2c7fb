"""The committed record of tiles whose optimizer state was lost and restarted from the initial one."""

import msgspec


class OptimizerReset(msgspec.Struct, frozen=True, kw_only=True):
    version: int  # The version whose optimizer state was lost.
    update_count: int  # Rounds with steps up to version.
    tile_indexes: list[int]
