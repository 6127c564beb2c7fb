"""Moves devices until each server's work is proportional to its speed. No I/O.

A device stays where it was sent. After each round, a server compares its part of the round's tokens with its
share, and redirects the excess, mostly on that round's acks. So it sheds an excess exactly once, although the
effect appears only at the devices' next steps, and a burst on all servers moves nothing (journal/1680).

A step that cannot wait for that *overflows* to a peer at once.
"""

import itertools
import math
import random
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass

from splittune.replication.interface import MemberInfo
from splittune.server.admission.load import DecayingCount, LoadReport

# Durations, as multiples of target_round_seconds.
_DEMAND_ROUNDS = 3.0  # Time constant of the demand, and time until a peer's report confirms a redirect.
_PROBE_INTERVAL_ROUNDS = 15.0
_EXCESS_ROUNDS = 6.0  # Time constant of the excess.
_QUEUE_MARGIN_ROUNDS = 0.4  # A queue that exceeds the peers' by more overflows.
_SATURATED_QUEUE_ROUNDS = 0.15  # Such an excess shows that a small excess of work is no noise.
_OVERLOAD_ROUNDS = 0.1  # A peer that has refused more work gets no further step with a grant.
_WAIT_MARGIN_ROUNDS = 2.0

_MAX_WAIT_RATIO = 1.1
_RAMP_FRACTION = 0.5  # A server's share exceeds its recent work by at most this fraction of its full share.
_COMPARED_REPORT_COUNT = 4
_MARGIN_STEP_COUNT = 16  # About one closed-loop device's excess. Moving it would only move the excess.
_MARGIN_DEVIATIONS = 3.0  # Of the number of steps in a round.
_LARGE_DEFICIT_FRACTION = 0.12


@dataclass(slots=True)
class _Peer:
    load: LoadReport
    # Time of the first redirect since the peer last received an upload. Devices may be unable to reach
    # a peer that exchanges heartbeats.
    unconfirmed_since: float = math.inf
    last_redirect_time: float = -math.inf


class _Targets:
    """Peers with weights, from which a draw takes logarithmic time."""

    def __init__(self, weights: Mapping[MemberInfo, float]) -> None:
        self._infos = [info for info, weight in weights.items() if weight > 0]
        self._sums = list(itertools.accumulate(weight for weight in weights.values() if weight > 0))

    def draw_peer(self, rng: random.Random) -> MemberInfo | None:
        return rng.choices(self._infos, cum_weights=self._sums)[0] if self._infos else None


class UploadRouter:
    def __init__(self, target_round_seconds: float, own_url: str, rng: random.Random) -> None:
        self.demand = DecayingCount(_DEMAND_ROUNDS * target_round_seconds)
        self.pool_steps_per_second = 0.0  # The demand on all servers.
        self.has_other_url = False  # Behind a load balancer, all servers have the same URL.
        self._round_seconds = target_round_seconds
        self._overload_seconds = _OVERLOAD_ROUNDS * target_round_seconds
        self._own_url = own_url
        self._rng = rng
        self._peers: dict[MemberInfo, _Peer] = {}
        self._probed_infos: list[MemberInfo] = []  # The unreachable peers that may get a device again.
        self._share, self._is_unbalanced = 1.0, False
        self._excess = DecayingCount(_EXCESS_ROUNDS * target_round_seconds)  # In steps; negative if less.
        self._margin_step_count: float = _MARGIN_STEP_COUNT
        self._early_redirect_count = 0  # Of the steps that the next round lacks because of a redirect.
        self._overflows = DecayingCount(self.demand.time_constant_seconds)
        self._max_overflow_count = 0.0
        # They span the age of the peers' reports, so a burst on all servers exceeds no limit.
        self._own_queue_seconds = deque([0.0], _COMPARED_REPORT_COUNT)
        self._deficits = self._free_counts = _Targets({})
        self._max_queue_seconds = self._max_wait_seconds = math.inf

    def update_loads(self, own_load: LoadReport, loads: Mapping[MemberInfo, LoadReport], now: float) -> None:
        """Recompute the shares from the last report that each server sent."""
        self._peers = {info: self._peers.get(info) or _Peer(load) for info, load in loads.items()}
        for peer, load in zip(self._peers.values(), loads.values(), strict=True):
            if load.upload_count != peer.load.upload_count:
                peer.unconfirmed_since = math.inf
            peer.load = load
        self.has_other_url = any(info.url != self._own_url for info in loads)
        total_demand = own_load.demand + sum(load.demand for load in loads.values())
        self.pool_steps_per_second = total_demand / self.demand.time_constant_seconds

        probe_time = now - _PROBE_INTERVAL_ROUNDS * self._round_seconds
        loads = {info: load for info, load in loads.items() if self._is_reachable(info, now)}
        self._probed_infos = [
            info
            for info, peer in self._peers.items()
            if info not in loads and peer.load.weight and peer.last_redirect_time < probe_time
        ]
        self._update_shares(own_load, loads)
        self._update_limits(own_load, loads)

    def record_round(self, local_step_count: float, step_count: float, now: float) -> None:
        """Observe a committed round. The counts are in steps of the mean length."""
        local_step_count += self._early_redirect_count
        self._early_redirect_count, share_count = 0, self._share * step_count
        deviation_count = 0 if self._is_unbalanced else _MARGIN_DEVIATIONS
        margin = self._margin_step_count = _MARGIN_STEP_COUNT + deviation_count * math.sqrt(share_count)
        # An excess that no redirect has removed is counted again by the devices' next steps.
        excess = min(self._excess.get_count(now), margin + local_step_count)
        self._excess.set_count(max(-margin, excess + local_step_count - share_count), now)

    def select_peer(self, now: float, *, is_begin: bool) -> str | None:
        """Return the URL to which a grant sends its device, or None unless this server has an excess."""
        if self._probed_infos:
            return self._redirect_step(self._probed_infos.pop(), now)
        if self._excess.get_count(now) <= self._margin_step_count:
            return None
        if (url := self._redirect_step(self._deficits.draw_peer(self._rng), now)) is not None:
            self._excess.add_count(-1, now)
            self._early_redirect_count += is_begin
        return url

    def select_overflow_peer(self, now: float, *, is_closed: bool = False) -> str | None:
        """Return the URL of a peer that has capacity for a step now, or None."""
        if not is_closed and self._overflows.get_count(now) >= self._max_overflow_count:
            return None
        if (url := self._redirect_step(self._free_counts.draw_peer(self._rng), now)) is not None:
            self._overflows.add_count(1, now)
        return url

    def is_queue_excessive(self, queue_seconds: float) -> bool:
        """Return whether a step would be computed sooner on a random peer, although it has to move."""
        return queue_seconds > self._max_queue_seconds

    def is_wait_excessive(self, wait_seconds: float) -> bool:
        """Return whether a refused device would get its turn far sooner on a random peer."""
        return wait_seconds > self._max_wait_seconds

    def _update_shares(self, own_load: LoadReport, loads: Mapping[MemberInfo, LoadReport]) -> None:
        all_loads = [own_load, *loads.values()]
        total_demand = sum(load.demand for load in all_loads)
        # A server with too low an assumed speed would never get the steps that correct it (journal/1683).
        measured_weight = min(
            (load.weight for load in all_loads if load.weight and not load.is_weight_assumed), default=0.0
        )
        speeds = [max(load.weight, measured_weight * load.is_weight_assumed) for load in all_loads]
        weight_per_demand = sum(speeds) / (total_demand or 1.0)
        own_weight, *weights = (
            min(speed, load.demand * weight_per_demand + _RAMP_FRACTION * speed)
            for load, speed in zip(all_loads, speeds, strict=True)
        )
        total_weight = own_weight + sum(weights) or 1.0
        self._share = own_weight / total_weight
        shares = dict(zip(loads, (total_demand * weight / total_weight for weight in weights), strict=True))
        deficits = {
            info: shares[info] - load.demand
            for info, load in loads.items()
            if info.url != self._own_url and load.refused_seconds < self._overload_seconds
        }
        self._deficits = _Targets(deficits)
        # Otherwise the margins of many servers would add up to a large deficit of one.
        self._is_unbalanced = any(
            deficit > _LARGE_DEFICIT_FRACTION * shares[info] + 2 * _MARGIN_STEP_COUNT
            for info, deficit in deficits.items()
        )

    def _update_limits(self, own_load: LoadReport, loads: Mapping[MemberInfo, LoadReport]) -> None:
        free_counts = {
            info: load.free_step_count for info, load in loads.items() if info.url != self._own_url
        }
        self._free_counts = _Targets(free_counts)
        # Each saturated server uses only its part of the free steps, so together they oversubscribe no peer.
        saturated_count = 1 + sum(not load.free_step_count for load in loads.values())
        self._max_overflow_count = sum(free_counts.values()) / saturated_count

        self._own_queue_seconds.append(own_load.queue_seconds)
        self._max_queue_seconds = self._max_wait_seconds = math.inf
        if not (weight := sum(load.weight for load in loads.values())):
            return
        queue_seconds = sum(load.weight * load.queue_seconds for load in loads.values()) / weight
        refused_seconds = sum(load.weight * load.refused_seconds for load in loads.values()) / weight
        excess_seconds = min(self._own_queue_seconds) - queue_seconds
        self._is_unbalanced |= excess_seconds > _SATURATED_QUEUE_ROUNDS * self._round_seconds
        max_seconds = queue_seconds + _QUEUE_MARGIN_ROUNDS * self._round_seconds
        if min(self._own_queue_seconds) > max_seconds and refused_seconds < self._overload_seconds:
            self._max_queue_seconds = max_seconds
        max_seconds = _MAX_WAIT_RATIO * refused_seconds + _WAIT_MARGIN_ROUNDS * self._round_seconds
        if own_load.refused_seconds > max_seconds:
            self._max_wait_seconds = max_seconds

    def _is_reachable(self, info: MemberInfo, now: float) -> bool:
        return now - self._peers[info].unconfirmed_since < self.demand.time_constant_seconds

    def _redirect_step(self, info: MemberInfo | None, now: float) -> str | None:
        if info is None:
            return None
        peer = self._peers[info]
        peer.unconfirmed_since = min(peer.unconfirmed_since, now)
        peer.last_redirect_time = now
        return info.url
