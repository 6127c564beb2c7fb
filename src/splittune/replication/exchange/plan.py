"""Who sends each tile's gradients and update to whom. No I/O.

Up to a size, every member sends a tile's gradient to its owner, and gets the update from there. A larger pool
forms groups, in which a *relay* for each tile takes the owner's place: it sends the owner the sum of its
group's gradients, and forwards the update to one group. A member's messages then no longer grow with the pool
(journal/1641).
"""

from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

from splittune.protocol.arithmetic import Arithmetic
from splittune.replication.formats.peer_messages import RoundPlan
from splittune.replication.formats.placement import HOLDER_COUNT, build_placement

# Sums are rounded, so deep verification depends on both.
_MAX_UNGROUPED_MEMBER_COUNT = 64
_GROUP_SIZE = 16


def count_groups(computing_ranks: Collection[int], tile_count: int) -> int:
    """A rank's group is its remainder by the result, which deep verification derives from step records."""
    rank_count = max(computing_ranks, default=0) + 1
    return rank_count // _GROUP_SIZE if rank_count > max(_MAX_UNGROUPED_MEMBER_COUNT, tile_count) else 1


@lru_cache(8)
def assign_relays(
    owners: tuple[int, ...],
    arithmetics: tuple[Arithmetic, ...],
    ready_ranks: frozenset[int],
    demoted_ranks: frozenset[int],
    group_count: int,
) -> tuple[tuple[int, ...], ...]:
    """Return `RoundPlan.relays`. A relay has its owner's arithmetic, and is in its group if possible."""
    if group_count == 1:
        return ()
    loads = Counter(owners)  # An owner has about half of a relay's traffic.

    @lru_cache(None)
    def list_candidates(arithmetic: Arithmetic, group: int) -> list[int]:
        ranks = [rank for rank in sorted(ready_ranks) if arithmetics[rank] == arithmetic]
        ranks = [rank for rank in ranks if rank not in demoted_ranks] or ranks
        return [rank for rank in ranks if rank % group_count == group] or ranks

    def select_relay(owner: int, group: int) -> int:
        rank = min(list_candidates(arithmetics[owner], group), key=loads.__getitem__)
        loads[rank] += 2
        return rank

    return tuple(tuple(select_relay(owner, group) for group in range(group_count)) for owner in owners)


class UpdateReceivers(NamedTuple):
    with_state: list[int]
    without_state: list[int]  # They get the optimizer state later.


@dataclass(frozen=True)
class ExchangePlan:
    member_count: int
    computing_ranks: Sequence[int]  # Ascending.
    owners: Sequence[int]  # By tile, like the next two.
    relays: Sequence[Sequence[int]]  # Then by group. That of a single group is the owner.
    holders: Sequence[Sequence[int]]  # They log the update, so they get its optimizer state at once.

    @property
    def group_count(self) -> int:
        return len(self.relays[0])

    def list_group_senders(self, group: int) -> list[int]:
        return [rank for rank in self.computing_ranks if rank % self.group_count == group]

    def list_gradient_receivers(self, rank: int) -> list[int]:
        """Return the relay of each tile for rank."""
        return [relays[rank % len(relays)] for relays in self.relays]

    def get_update_sender(self, tile_index: int, rank: int) -> int:
        owner, relays = self.owners[tile_index], self.relays[tile_index]
        if rank == owner or rank in relays or rank in self.holders[tile_index]:
            return owner
        # A relay's tiles go to different groups. If a slow one delayed only a minority, the next plan would
        # leave that out, and count it as late.
        return relays[(rank + tile_index // _GROUP_SIZE) % len(relays)]

    def list_update_receivers(self, tile_index: int, rank: int) -> UpdateReceivers:
        """Return the members to which rank passes a tile's update."""
        owner, relays = self.owners[tile_index], self.relays[tile_index]
        receivers = UpdateReceivers([], [])
        if rank == owner or rank in relays:
            # Starting after the own rank keeps all senders from sending to the same member at once.
            for other in (*range(rank + 1, self.member_count), *range(rank)):
                if other != owner and self.get_update_sender(tile_index, other) == rank:
                    needs_state = other in relays or other in self.holders[tile_index]
                    (receivers.with_state if needs_state else receivers.without_state).append(other)
        return receivers


def build_exchange_plan(plan: RoundPlan, tile_sizes: Sequence[int], zones: tuple[str, ...]) -> ExchangePlan:
    """zones holds each rank's zone."""
    return ExchangePlan(
        member_count=len(zones),
        computing_ranks=plan.list_computing_ranks(),
        owners=plan.owners,
        relays=plan.relays or [(owner,) for owner in plan.owners],
        holders=build_placement(tuple(tile_sizes), zones, HOLDER_COUNT).tile_holders,
    )
