"""Which members store each tile, and which of them must have a log entry for it to count as durable."""

import functools
import heapq
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from splittune.protocol.durability import COPY_COUNT, get_attainable_policy, is_durable

HOLDER_COUNT = COPY_COUNT + 1  # So a commit never waits for the slowest holder.


@dataclass(frozen=True)
class Placement:
    """Members are identified by their ranks. Every member also stores the ledger."""

    zones: tuple[str, ...]  # By rank.
    tile_holders: tuple[tuple[int, ...], ...]  # By tile index.
    holder_sets: tuple[frozenset[int], ...]  # The distinct elements of tile_holders.
    held_tiles: tuple[tuple[int, ...], ...]  # By rank.

    def is_quorum(self, ranks: Collection[int]) -> bool:
        """Return whether ranks include enough holders of every tile, for the strictest attainable policy."""
        return all(
            is_durable(
                (self.zones[rank] for rank in holders.intersection(ranks)),
                get_attainable_policy(self.zones[rank] for rank in holders),
            )
            for holders in self.holder_sets
        )


@functools.lru_cache(maxsize=8)
def build_placement(tile_sizes: tuple[int, ...], zones: tuple[str, ...], holder_count: int) -> Placement:
    """The result is a stored format: it says where a log's tiles are."""
    tile_holders = tuple(place_tiles(tile_sizes, zones, holder_count))
    held_tiles: list[list[int]] = [[] for _ in zones]
    for index, holders in enumerate(tile_holders):
        for rank in holders:
            held_tiles[rank].append(index)
    holder_sets = tuple(dict.fromkeys(map(frozenset, tile_holders)))
    return Placement(zones, tile_holders, holder_sets, tuple(map(tuple, held_tiles)))


def assign_default_owners(tile_sizes: Sequence[int], member_count: int) -> list[int]:
    """Return each tile's rank when all members take part, which is also its first holder.

    The result is a stored format: it locates a log's tiles, and deep verification assumes its arithmetic.
    """
    loads, owners = [(0, rank) for rank in range(member_count)], []
    for size in tile_sizes:
        load, rank = loads[0]
        heapq.heapreplace(loads, (load + size, rank))
        owners.append(rank)
    return owners


def place_tiles(
    tile_sizes: Sequence[int], zones: Sequence[str], holder_count: int = HOLDER_COUNT
) -> list[tuple[int, ...]]:
    """Return the ranks that hold each tile. zones holds each rank's zone."""
    holders_by_first = [_select_holders(rank, zones, holder_count) for rank in range(len(zones))]
    return [holders_by_first[rank] for rank in assign_default_owners(tile_sizes, len(zones))]


def _select_holders(first: int, zones: Sequence[str], holder_count: int) -> tuple[int, ...]:
    # Disjoint groups minimize the number of failures that lose data or delay a commit. Striding through
    # the ranks in zone order spreads each group over the zones.
    ranks = sorted(range(len(zones)), key=lambda rank: zones[rank])
    group_count = max(1, len(ranks) // holder_count)
    group = ranks[ranks.index(first) % group_count :: group_count]
    first_index = group.index(first)
    candidates = group[first_index + 1 :] + group[:first_index]
    other_zone_ranks = [rank for rank in ranks if zones[rank] != zones[first]]
    if other_zone_ranks and not set(other_zone_ranks) & set(group):
        candidates.append(other_zone_ranks[first % len(other_zone_ranks)])
    holders = [first]
    while candidates and len(holders) < holder_count:
        holders.append(min(candidates, key=lambda rank: sum(zones[rank] == zones[h] for h in holders)))
        candidates.remove(holders[-1])
    return tuple(holders)
