"""The durability policy of a pool, and the one predicate that checks copies against it (journal/1310)."""

from collections.abc import Iterable
from typing import Annotated

import msgspec

COPY_COUNT = 3  # The pool keeps this many copies of everything, if it has as many servers.
ZONE_COUNT = 2  # Likewise, the copies are in this many zones.


class DurabilityPolicy(msgspec.Struct, frozen=True):
    min_copy_count: Annotated[int, msgspec.Meta(ge=0, le=COPY_COUNT)]
    min_zone_count: Annotated[int, msgspec.Meta(ge=0, le=ZONE_COUNT)]

    def describe_counts(self) -> str:
        copies = "1 copy" if self.min_copy_count == 1 else f"{self.min_copy_count} copies"
        return f"{copies} in {self.min_zone_count} zone{'' if self.min_zone_count == 1 else 's'}"

    def raise_to(self, other: "DurabilityPolicy") -> "DurabilityPolicy":
        return DurabilityPolicy(
            max(self.min_copy_count, other.min_copy_count), max(self.min_zone_count, other.min_zone_count)
        )

    def lower_to(self, other: "DurabilityPolicy") -> "DurabilityPolicy":
        return DurabilityPolicy(
            min(self.min_copy_count, other.min_copy_count), min(self.min_zone_count, other.min_zone_count)
        )


def is_durable(holder_zones: Iterable[str], policy: DurabilityPolicy) -> bool:
    """Return whether some copies meet policy. holder_zones has the zone of each copy, with repetitions."""
    zones = list(holder_zones)
    return len(zones) >= policy.min_copy_count and len(set(zones)) >= policy.min_zone_count


def get_attainable_policy(server_zones: Iterable[str]) -> DurabilityPolicy:
    """Return the strictest policy that some servers can meet. server_zones has the zone of each."""
    zones = list(server_zones)
    return DurabilityPolicy(min(COPY_COUNT, len(zones)), min(ZONE_COUNT, len(set(zones))))


class PoolPolicy(msgspec.Struct, frozen=True):
    """What a pool stores. current rises to configured as servers join, and only an operator lowers it."""

    current: DurabilityPolicy  # The members of every epoch meet it.
    configured: DurabilityPolicy

    def grow_to(self, limit: DurabilityPolicy) -> "PoolPolicy":
        return PoolPolicy(self.current.raise_to(self.configured.lower_to(limit)), self.configured)

    def shrink_to(self, limit: DurabilityPolicy) -> "PoolPolicy":
        return PoolPolicy(self.current.lower_to(limit), self.configured)

    def configure_counts(self, min_copy_count: int | None, min_zone_count: int | None) -> "PoolPolicy":
        """Each count applies at once. None leaves it unchanged."""
        current, configured = (
            DurabilityPolicy(min_copy_count or old.min_copy_count, min_zone_count or old.min_zone_count)
            for old in (self.current, self.configured)
        )
        return PoolPolicy(current, configured)


DEFAULT_POOL_POLICY = PoolPolicy(DurabilityPolicy(COPY_COUNT, 1), DurabilityPolicy(COPY_COUNT, ZONE_COUNT))
