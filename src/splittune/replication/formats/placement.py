"""Which member reduces each tile, and which members store it."""

from collections.abc import Iterable, Sequence

COPY_COUNT = 3


def place_tiles(tile_sizes: Sequence[int], zones: Sequence[str]) -> list[tuple[int, ...]]:
    """Return the ranks that hold each tile, owner first. zones holds each rank's zone."""
    holders_by_owner = [_select_holders(rank, zones) for rank in range(len(zones))]
    loads = [0] * len(zones)
    placement = []
    for size in tile_sizes:
        owner = loads.index(min(loads))
        loads[owner] += size
        placement.append(holders_by_owner[owner])
    return placement


def can_lose_any_zone(holder_zones: Iterable[str], server_zones: Iterable[str]) -> bool:
    """Return whether the holders are in 2 zones, or all servers are in their one zone."""
    return len(set(holder_zones)) >= min(2, len(set(server_zones)))


def _select_holders(owner: int, zones: Sequence[str]) -> tuple[int, ...]:
    # Disjoint groups minimize the number of three-member failures that lose data. Striding through
    # the ranks in zone order spreads each group over the zones.
    ranks = sorted(range(len(zones)), key=lambda rank: zones[rank])
    group_count = max(1, len(ranks) // COPY_COUNT)
    group = ranks[ranks.index(owner) % group_count :: group_count]
    owner_index = group.index(owner)
    candidates = group[owner_index + 1 :] + group[:owner_index]
    other_zone_ranks = [rank for rank in ranks if zones[rank] != zones[owner]]
    if other_zone_ranks and not set(other_zone_ranks) & set(group):
        candidates.append(other_zone_ranks[owner % len(other_zone_ranks)])
    holders = [owner]
    while candidates and len(holders) < COPY_COUNT:
        holders.append(min(candidates, key=lambda rank: sum(zones[rank] == zones[h] for h in holders)))
        candidates.remove(holders[-1])
    return tuple(holders)
