"""Which member reduces each tile. Every member has every optimizer state, so any member can."""

from collections.abc import Sequence, Set
from functools import lru_cache

from splittune.protocol.arithmetic import Arithmetic
from splittune.replication.formats.placement import assign_default_owners


def select_tile_arithmetics(
    tile_sizes: Sequence[int], by_rank: Sequence[Arithmetic], step_arithmetics: Set[Arithmetic]
) -> list[Arithmetic]:
    """Return the arithmetic that reduces each tile in a round whose steps have step_arithmetics.

    It is that of the default owner, unless the round may lack every member with that arithmetic. Deep
    verification derives it from the step records (journal/0607).
    """
    is_present = [item in step_arithmetics or 2 * by_rank.count(item) >= len(by_rank) for item in by_rank]
    substitutes = [item for rank, item in enumerate(by_rank) if is_present[rank]]
    return [
        by_rank[owner] if is_present[owner] else substitutes[index % len(substitutes)]
        for index, owner in enumerate(assign_default_owners(tile_sizes, len(by_rank)))
    ]


@lru_cache(8)
def assign_owners(
    tile_sizes: tuple[int, ...],
    arithmetics: tuple[Arithmetic, ...],
    ready_ranks: frozenset[int],
    demoted_ranks: frozenset[int],
    step_arithmetics: frozenset[Arithmetic],
) -> tuple[int, ...]:
    """Return each tile's owner among ready_ranks, which are a majority and have all of step_arithmetics."""
    owners = assign_default_owners(tile_sizes, len(arithmetics))
    kind_indexes = {arithmetic: index for index, arithmetic in enumerate(arithmetics)}
    kinds = [kind_indexes[arithmetic] for arithmetic in arithmetics]
    loads = [0] * len(arithmetics)
    for owner, size in zip(owners, tile_sizes, strict=True):
        loads[owner] += size
    for index, arithmetic in enumerate(select_tile_arithmetics(tile_sizes, arithmetics, step_arithmetics)):
        owner, kind = owners[index], kind_indexes[arithmetic]
        if owner not in ready_ranks or owner in demoted_ranks or kinds[owner] != kind:
            ranks = (rank for rank in ready_ranks if kinds[rank] == kind)
            owners[index] = min(ranks, key=lambda rank: (rank in demoted_ranks, loads[rank], -rank))
            loads[owners[index]] += tile_sizes[index]
    return tuple(owners)
