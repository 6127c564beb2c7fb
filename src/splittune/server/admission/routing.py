"""Moves devices until each server's load is proportional to its capacity. No I/O.

A server's load is its recent demand plus its waiting steps. A device stays where it was sent, so a server
redirects only the fraction of its steps that exceeds its share, and a balanced pool redirects none.

Every server derives all excesses from the same reports. It uses only its own excess's fraction of a
peer's free steps, so the servers together do not oversubscribe the peer.
"""

import math
import random
from collections.abc import Mapping
from dataclasses import dataclass

from splittune.replication.interface import MemberInfo
from splittune.server.admission.load import LoadReport

# Durations, as multiples of target_round_seconds.
_DEMAND_ROUNDS = 3.0  # Time constant of the demand, and time until a peer's report confirms a redirect.
_PROBE_INTERVAL_ROUNDS = 15.0
_WAIT_MARGIN_ROUNDS = 5.0  # Redirected grants remove a smaller difference between two servers' waits.

_MAX_WAIT_RATIO = 1.1
_MARGIN_STEP_COUNT = 16  # About one closed-loop device's demand. Moving it would only move a smaller excess.


@dataclass(slots=True)
class DecayingCount:
    time_constant_seconds: float
    _count: float = 0.0
    _update_time: float = 0.0

    def get_count(self, now: float) -> float:
        return self._count * math.exp((self._update_time - now) / self.time_constant_seconds)

    def add_one(self, now: float) -> None:
        self._count, self._update_time = self.get_count(now) + 1, now


@dataclass(slots=True)
class _Peer:
    load: LoadReport
    redirects: DecayingCount
    deficit: float = 0.0  # Its share minus its load.
    # Time of the first redirect since the peer last received an upload. Devices may be unable to reach
    # a peer that exchanges heartbeats.
    unconfirmed_since: float = math.inf
    last_redirect_time: float = -math.inf


class UploadRouter:
    def __init__(self, target_round_seconds: float, own_url: str, rng: random.Random) -> None:
        self.demand = DecayingCount(_DEMAND_ROUNDS * target_round_seconds)
        self.pool_steps_per_second = 0.0  # The demand on all servers.
        self._round_seconds = target_round_seconds
        self._own_url = own_url
        self._rng = rng
        self._peers: dict[MemberInfo, _Peer] = {}
        self._redirect_probability = 0.0
        self._allowance_fraction = 0.0
        self._reported_wait_seconds = 0.0

    def update_loads(self, own_load: LoadReport, peer_loads: Mapping[MemberInfo, LoadReport]) -> None:
        """Recompute the shares from the last report that each server sent."""
        self._peers = {
            info: self._peers.get(info) or _Peer(load, DecayingCount(self.demand.time_constant_seconds))
            for info, load in peer_loads.items()
        }
        self._reported_wait_seconds = own_load.waiting_step_count / (own_load.steps_per_second or math.inf)
        loads = [own_load, *peer_loads.values()]
        total_demand = sum(load.demand for load in loads)
        self.pool_steps_per_second = total_demand / self.demand.time_constant_seconds
        total_load = total_demand + sum(load.waiting_step_count for load in loads)
        load_per_capacity = total_load / (sum(load.steps_per_second for load in loads) or 1.0)
        own_excess, *excesses = (
            load.demand + load.waiting_step_count - load.steps_per_second * load_per_capacity
            for load in loads
        )
        for (info, peer), excess in zip(self._peers.items(), excesses, strict=True):
            if peer_loads[info].upload_count != peer.load.upload_count:
                peer.unconfirmed_since = math.inf
            peer.load, peer.deficit = peer_loads[info], -excess
        own_excess = max(own_excess, 0.0)
        self._allowance_fraction = own_excess / (own_excess + sum(max(x, 0.0) for x in excesses) or 1.0)
        self._redirect_probability = (own_excess - _MARGIN_STEP_COUNT) / max(own_load.demand, 1.0)

    def select_peer(self, now: float, *, is_admissible: bool) -> str | None:
        """Return the URL to which a step should go, or None.

        A step that this server would refuse goes to any peer that would admit it.
        """
        if (
            is_admissible and self._redirect_probability <= self._rng.random()
        ) or not self._allowance_fraction:
            return None
        deficits = {
            info: peer.deficit
            for info, peer in self._peers.items()
            if peer.deficit > 0
            and (is_admissible or not peer.load.is_overloaded)
            and peer.redirects.get_count(now) < self._allowance_fraction * peer.load.free_step_count
            and self._is_reachable(info, now)
        }
        return self._redirect_step(deficits, now)

    def select_successor(self, now: float) -> str | None:
        """Return the URL of a peer with capacity for a step of this draining server, or None."""
        free_counts = {
            info: peer.load.free_step_count
            for info, peer in self._peers.items()
            if peer.load.free_step_count > 0 and self._is_reachable(info, now)
        }
        return self._redirect_step(free_counts, now)

    def is_wait_excessive(self, wait_seconds: float, now: float) -> bool:
        """Return whether the peers' mean wait is far shorter than wait_seconds."""
        wait_seconds = min(wait_seconds, self._reported_wait_seconds)  # The peers' reports are as old.
        if (excess_seconds := wait_seconds - _WAIT_MARGIN_ROUNDS * self._round_seconds) <= 0:
            return False
        loads = [peer.load for info, peer in self._peers.items() if self._is_reachable(info, now)]
        waiting_step_count = sum(load.waiting_step_count for load in loads)
        return (
            excess_seconds * sum(load.steps_per_second for load in loads)
            > _MAX_WAIT_RATIO * waiting_step_count
        )

    def has_other_url(self) -> bool:
        return any(info.url != self._own_url for info in self._peers)

    def _is_reachable(self, info: MemberInfo, now: float) -> bool:
        peer = self._peers[info]
        # Behind a load balancer, all servers have the same URL.
        return info.url != self._own_url and (
            now - peer.unconfirmed_since < self.demand.time_constant_seconds
            or now - peer.last_redirect_time > _PROBE_INTERVAL_ROUNDS * self._round_seconds
        )

    def _redirect_step(self, weights: dict[MemberInfo, float], now: float) -> str | None:
        if not weights:
            return None
        [info] = self._rng.choices(list(weights), list(weights.values()))
        peer = self._peers[info]
        peer.redirects.add_one(now)
        peer.unconfirmed_since = min(peer.unconfirmed_since, now)
        peer.last_redirect_time = now
        return info.url
