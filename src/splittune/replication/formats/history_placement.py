"""Which servers keep each sealed segment of the step history.

Rendezvous hashing moves few segments when a server comes or goes, and a limit on each server's load keeps
the shares even (journal/0321). Servers may disagree on the result, since no deletion relies on it.
"""

import hashlib
from collections.abc import Mapping

import numpy as np

from splittune.protocol.durability import get_attainable_policy, is_durable

SLOT_COUNT = 256  # A segment's slot is its index modulo this. At 3,000 steps/s, the slots cycle about daily.


def place_slots(zones_by_id: Mapping[str, str]) -> list[list[str]]:
    """Return the member ids that hold each slot: up to COPY_COUNT, in two zones if there are several."""
    member_ids = sorted(zones_by_id)
    policy = get_attainable_policy(zones_by_id.values())
    copy_count = policy.min_copy_count
    max_load = -(-SLOT_COUNT * copy_count // len(member_ids))
    holders: list[list[str]] = [[] for _ in range(SLOT_COUNT)]
    loads = dict.fromkeys(member_ids, 0)

    def can_add(slot: int, member_id: str) -> bool:
        if len(holders[slot]) == copy_count or member_id in holders[slot]:
            return False
        holder_zones = (zones_by_id[key] for key in (*holders[slot], member_id))
        return len(holders[slot]) < copy_count - 1 or is_durable(holder_zones, policy)

    def add_holder(slot: int, member_id: str) -> None:
        holders[slot].append(member_id)
        loads[member_id] += 1

    scores = np.stack([_hash_slots(member_id) for member_id in member_ids], axis=1)
    for position in np.argsort(scores, axis=None, kind="stable").tolist():
        slot, member_id = position // len(member_ids), member_ids[position % len(member_ids)]
        if loads[member_id] < max_load and can_add(slot, member_id):
            add_holder(slot, member_id)
    # The last slots may find only servers at the limit, and a small zone may have to exceed it.
    for slot in range(SLOT_COUNT):
        while len(holders[slot]) < copy_count:
            add_holder(slot, min((key for key in member_ids if can_add(slot, key)), key=loads.__getitem__))
    return holders


def _hash_slots(member_id: str) -> np.ndarray:
    return np.frombuffer(hashlib.shake_128(member_id.encode()).digest(8 * SLOT_COUNT), "<u8")
