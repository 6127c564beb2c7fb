"""Which member reduces each tile. Every member has every optimizer state, so any member can."""

from functools import lru_cache

from splittune.protocol.arithmetic import Arithmetic
from splittune.replication.formats.placement import assign_default_owners


@lru_cache(8)
def assign_owners(
    tile_sizes: tuple[int, ...],
    arithmetics: tuple[Arithmetic, ...],
    ready_ranks: frozenset[int],
    demoted_ranks: frozenset[int],
) -> tuple[int, ...]:
    """Return each tile's owner among ready_ranks, which must include a member of each arithmetic."""
    owners = assign_default_owners(tile_sizes, len(arithmetics))
    kinds = [arithmetics.index(arithmetic) for arithmetic in arithmetics]
    loads = [0] * len(arithmetics)
    for owner, size in zip(owners, tile_sizes, strict=True):
        loads[owner] += size
    for index, owner in enumerate(owners):
        if owner not in ready_ranks or owner in demoted_ranks:
            ranks = (rank for rank in ready_ranks if kinds[rank] == kinds[owner])
            owners[index] = min(ranks, key=lambda rank: (rank in demoted_ranks, loads[rank], -rank))
            loads[owners[index]] += tile_sizes[index]
    return tuple(owners)
