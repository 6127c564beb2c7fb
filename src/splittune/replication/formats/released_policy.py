"""The durability policy of a pool whose record precedes release 0.4.0, and so stores none."""

from collections.abc import Set

from splittune.protocol.durability import DEFAULT_POOL_POLICY, ZONE_COUNT, DurabilityPolicy, PoolPolicy

_LARGE_POOL_MEMBER_COUNT = 5  # Smaller pools continued with two members (journal/0112).


def derive_policy(peak_member_count: int, zones: Set[str], *, has_stopped_zone: bool) -> PoolPolicy:
    """has_stopped_zone says that the pool waits for its second zone, which zones may lack."""
    zone_count = ZONE_COUNT if has_stopped_zone or len(zones) >= ZONE_COUNT else 1
    copy_count = 3 if peak_member_count >= _LARGE_POOL_MEMBER_COUNT else min(2, max(1, peak_member_count))
    return PoolPolicy(DurabilityPolicy(copy_count, zone_count), DEFAULT_POOL_POLICY.configured)
