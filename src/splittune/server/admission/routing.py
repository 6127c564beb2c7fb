"""Selects the server for an upload so that each server's demand is proportional to its speed. No I/O.

A device stays with the server that it was sent to. A server redirects only the demand above its share
plus a margin for random arrivals, so in a balanced pool almost every device keeps its TLS connection.
"""

import math
import random
import statistics
from dataclasses import dataclass

from splittune.server.admission.load import CapacityEstimator, LoadReport

# Durations in target round times.
_DEMAND_TIME_CONSTANT = 6
_MIN_EXCESS_DURATION = 2
_UPLOAD_TIMEOUT = 3
_PROBE_INTERVAL = 15
_MARGIN_STANDARD_DEVIATIONS = 1.5


@dataclass(slots=True)
class _Peer:
    load: LoadReport
    deficit: float = 0.0  # The peer's share of the pool's demand minus its demand.
    # Time of the first redirect since the peer last received an upload. Devices may be unable to reach
    # a peer that exchanges heartbeats.
    unconfirmed_since: float = math.inf
    last_redirect_time: float = -math.inf


class Router:
    def __init__(self, capacity: CapacityEstimator, rng: random.Random) -> None:
        self._capacity = capacity
        self._rng = rng
        self._peers: dict[str, _Peer] = {}
        self._demand = 0.0
        self._demand_time = 0.0
        self._demand_limit = math.inf
        self._last_balanced_time = 0.0

    def get_demand(self, now: float) -> float:
        time_constant = _DEMAND_TIME_CONSTANT * self._capacity.target_round_seconds
        return self._demand * math.exp((self._demand_time - now) / time_constant)

    def add_demand(self, now: float) -> None:
        self._demand, self._demand_time = self.get_demand(now) + 1, now

    def has_excess_demand(self, now: float) -> bool:
        # The burst of requests after each commit looks like an excess until the peers report theirs.
        min_seconds = _MIN_EXCESS_DURATION * self._capacity.target_round_seconds
        return now - self._last_balanced_time > min_seconds and self.get_demand(now) > self._demand_limit

    def update_peers(self, loads: dict[str, LoadReport], now: float) -> None:
        """Recompute every server's share from the reports of the serving peers, keyed by URL."""
        self._peers = {
            url: self._peers.get(url) or _Peer(load) for url, load in loads.items() if not load.is_draining
        }
        for url, peer in self._peers.items():
            if loads[url].upload_count != peer.load.upload_count:
                peer.unconfirmed_since = math.inf
            peer.load = loads[url]
        peers = self._peers.values()
        speeds = [self._capacity.steps_per_second, *(peer.load.compute_steps_per_second for peer in peers)]
        median_speed = statistics.median([speed for speed in speeds if speed] or [1.0])
        # Small batches understate a server's speed. Without a floor it would lose all of its devices.
        weights = [max(speed or median_speed, median_speed / 2) for speed in speeds]
        demand_per_weight = (self.get_demand(now) + sum(peer.load.demand for peer in peers)) / sum(weights)
        for peer, weight in zip(peers, weights[1:], strict=True):
            peer.deficit = weight * demand_per_weight - peer.load.demand
        share = weights[0] * demand_per_weight
        # The constant term is about the demand of one device that steps in every round. Moving such a
        # device to correct a smaller excess would only move the excess.
        margin = max(_MARGIN_STANDARD_DEVIATIONS * math.sqrt(share), 7 * _DEMAND_TIME_CONSTANT)
        self._demand_limit = share + margin if peers else math.inf
        if self.get_demand(now) <= share:
            self._last_balanced_time = now

    def select_peer(self, priority: int, now: float, *, requires_deficit: bool) -> str | None:
        """Return the URL of a peer that would admit a request with priority, or None."""
        round_seconds = self._capacity.target_round_seconds
        weights = {
            url: peer.deficit if requires_deficit else peer.load.free_step_count
            for url, peer in self._peers.items()
            if peer.load.free_step_count > 0
            and priority >= peer.load.min_priority
            and (peer.deficit > 0 or not requires_deficit)
            and (
                now - peer.unconfirmed_since < _UPLOAD_TIMEOUT * round_seconds
                or now - peer.last_redirect_time > _PROBE_INTERVAL * round_seconds
            )
        }
        if not weights:
            return None
        [url] = self._rng.choices(list(weights), list(weights.values()))
        peer = self._peers[url]
        peer.load.free_step_count -= 1
        peer.unconfirmed_since = min(peer.unconfirmed_since, now)
        peer.last_redirect_time = now
        # Past excess is not repaid; otherwise this server would redirect until it had no devices left.
        self._demand, self._demand_time = min(self.get_demand(now), self._demand_limit + 1), now
        return url
