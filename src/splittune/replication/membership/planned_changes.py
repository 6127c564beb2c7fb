"""Delays a pool's first epoch and planned changes, so that servers which start or stop together share one."""

import math

from splittune.protocol.durability import get_attainable_policy, is_durable
from splittune.replication.interface import MemberInfo
from splittune.replication.membership.decision import MembershipChange, Observation

# A leave that reduces the copies may be the start of a stop of the whole pool, which needs no new epoch.
STOP_SIGNAL_SKEW_SECONDS = 3.0
_LEAVE_DELAY_SECONDS = 0.05  # For the heartbeats of the servers that got the same signal.
_ARRIVAL_SECONDS = 10.0  # For so long after it appears, a server is expected to become ready to join.
_MAX_JOIN_DELAY_SECONDS = 30.0
# The more servers are waiting to join, the longer they wait for the next one to appear.
_QUIET_SECONDS_PER_ARRIVAL = 0.5
_MAX_QUIET_SECONDS = 5.0
_MIN_JOIN_INTERVAL_SECONDS = 2.0


class PlannedChangeTimer:
    """No I/O. Call `is_delayed` with every decision."""

    def __init__(self) -> None:
        self._arrival_times: dict[MemberInfo, float] = {}  # Of the servers that are not members.
        self._last_join_time = -math.inf
        self._reduction_time: float | None = None
        self._leave_time: float | None = None
        self._join_time: float | None = None

    def is_delayed(self, observation: Observation, change: MembershipChange | None, now: float) -> bool:
        members = set(observation.record.members)
        if not members.isdisjoint(self._arrival_times):
            self._last_join_time = now
        infos = {peer.info for peer in observation.heartbeats.values() if not peer.is_leaving} - members
        self._arrival_times = {info: self._arrival_times.get(info, now) for info in infos}
        if change is None or (members and not change.is_planned):
            self._reduction_time = self._leave_time = self._join_time = None
            return False
        policy = get_attainable_policy(member.zone for member in members)
        if not is_durable((member.zone for member in change.members), policy):
            self._reduction_time = self._reduction_time or now + STOP_SIGNAL_SKEW_SECONDS
            return now < self._reduction_time
        self._reduction_time = None
        if not members.issubset(change.members):
            self._leave_time = self._leave_time or now + _LEAVE_DELAY_SECONDS
            return now < self._leave_time
        self._join_time = self._join_time or now + _MAX_JOIN_DELAY_SECONDS
        quiet_seconds = min(_MAX_QUIET_SECONDS, _QUIET_SECONDS_PER_ARRIVAL * (len(infos) - 1))
        end_times = [time + quiet_seconds for time in self._arrival_times.values()]
        end_times += [self._arrival_times[info] + _ARRIVAL_SECONDS for info in infos - set(change.members)]
        return now < min(
            self._join_time, max([self._last_join_time + _MIN_JOIN_INTERVAL_SECONDS, *end_times])
        )
