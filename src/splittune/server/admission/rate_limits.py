"""Rate limits for devices and sites. No I/O; callers pass the current time."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from statistics import fmean

_RECONCILIATION_SECONDS = 2.0  # A time constant. It is long compared with the age of a peer's report.


@dataclass(slots=True)
class TokenBucket:
    rate_per_second: float
    burst: float
    _used: float = field(default=0.0, init=False)
    _update_time: float = field(default=0.0, init=False)

    def get_delay_seconds(self, now: float) -> float:
        """Return the time until one unit is available; 0 if it is available now."""
        self.consume(0, now)
        return max(0.0, (self._used + 1 - self.burst) / self.rate_per_second)

    def get_used_count(self, now: float) -> float:
        """Return the units that have not been refilled yet. They may exceed burst."""
        self.consume(0, now)
        return self._used

    def consume(self, count: float, now: float) -> None:
        """Remove count units, even if that leaves a negative balance."""
        self._used = max(0.0, self._used - (now - self._update_time) * self.rate_per_second) + count
        self._update_time = now

    def try_consume(self, now: float) -> bool:
        is_available = self.get_delay_seconds(now) == 0
        self._used += is_available
        return is_available


class SiteLimiter:
    """Enforces pool-wide limits: each server debits a full-rate bucket with its own and its peers' grants."""

    def __init__(self) -> None:
        self.grant_counts: Counter[str] = Counter()
        self._buckets: dict[str, TokenBucket] = {}
        self._peer_grant_counts: Mapping[str, Mapping[str, int]] = {}
        self._reconciliation_time = 0.0

    def set_limits(self, steps_per_second: Mapping[str, float]) -> None:
        previous = self._buckets
        self._buckets = {
            site: previous[site]
            if site in previous and previous[site].rate_per_second == rate
            else TokenBucket(rate, burst=max(2.0, rate))
            for site, rate in steps_per_second.items()
            if rate > 0
        }
        self.grant_counts = Counter({site: self.grant_counts[site] for site in self._buckets})

    def has_limit(self, site: str) -> bool:
        return site in self._buckets

    def get_delay_seconds(self, site: str, now: float) -> float:
        return self._buckets[site].get_delay_seconds(now) if site in self._buckets else 0.0

    def record_grant(self, site: str, now: float) -> None:
        if site in self._buckets:
            self._buckets[site].consume(1, now)
            self.grant_counts[site] += 1

    def record_peer_grants(self, grant_counts: Mapping[str, Mapping[str, int]], now: float) -> None:
        """Debit the growth of each peer's cumulative grant counts since the previous call."""
        for peer, counts in grant_counts.items():
            previous = self._peer_grant_counts.get(peer, counts)
            for site in counts.keys() & self._buckets.keys():
                self._buckets[site].consume(max(0, counts[site] - previous.get(site, 0)), now)
        self._peer_grant_counts = grant_counts

    def get_used_counts(self, now: float) -> dict[str, float]:
        return {site: bucket.get_used_count(now) for site, bucket in self._buckets.items()}

    def reconcile_usage(self, peer_used_counts: Sequence[Mapping[str, float]], now: float) -> None:
        """Move each bucket towards the mean of all servers' `get_used_counts`.

        Equal debits preserve any difference, as after a restart, and the fullest bucket makes every grant.
        """
        weight = min(1.0, (now - self._reconciliation_time) / _RECONCILIATION_SECONDS)
        self._reconciliation_time = now
        for site, used_count in self.get_used_counts(now).items():
            mean_count = fmean([used_count, *(counts[site] for counts in peer_used_counts if site in counts)])
            self._buckets[site].consume(weight * (mean_count - used_count), now)
