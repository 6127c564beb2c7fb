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
# More servers than that need seconds to connect to each other, during which some are late or unreachable.
_MAX_SMALL_GROUP_SIZE = 16
_CONNECT_SECONDS_PER_SERVER = 0.6


class PlannedChangeTimer:
    """No I/O. Call `is_delayed` with every decision."""

    def __init__(self) -> None:
        self._arrival_times: dict[MemberInfo, float] = {}  # Of the servers that are not members.
        self._last_join_time = -math.inf
        self._group_time: float | None = None  # Since when a large group of servers has been waiting.
        self._reduction_time: float | None = None
        self._leave_time: float | None = None
        self._join_time: float | None = None

    def is_delayed(self, observation: Observation, change: MembershipChange | None, now: float) -> bool:
        members = set(observation.record.members)
        if not members.isdisjoint(self._arrival_times):
            self._last_join_time = now
        infos = {peer.info for peer in observation.heartbeats.values() if not peer.is_leaving} - members
        self._arrival_times = {info: self._arrival_times.get(info, now) for info in infos}
        if change and self._is_partial_join(observation, change, now):
            return True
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

    def is_still_connecting(self, observation: Observation, now: float) -> bool:
        """Return whether the observer is in a large group, and has yet to reach some of it."""
        group_ids, own = (
            self._get_connecting_ids(observation, now),
            observation.heartbeats[observation.member_id],
        )
        return observation.member_id in group_ids and not (
            group_ids <= own.reachable_member_ids - own.unconfirmed_link_ids
        )

    def _is_partial_join(self, observation: Observation, change: MembershipChange, now: float) -> bool:
        """Return whether change would admit only a part of a large group. Removing a failure never waits."""
        member_ids = {member.member_id for member in observation.record.members}
        group_ids, next_ids = (
            self._get_connecting_ids(observation, now),
            {m.member_id for m in change.members},
        )
        is_join = change.replaces_members or (change.is_planned and member_ids <= next_ids) or not member_ids
        return bool(group_ids) and is_join and not group_ids | member_ids <= next_ids

    def _get_connecting_ids(self, observation: Observation, now: float) -> frozenset[str]:
        """Return the servers outside the epoch, if they are a large group whose time to connect remains."""
        member_ids = (member.member_id for member in observation.record.members)
        group_ids = observation.live_ids.union(observation.heartbeats).difference(member_ids)
        self._group_time = (self._group_time or now) if len(group_ids) > _MAX_SMALL_GROUP_SIZE else None
        is_early = self._group_time and now < self._group_time + _CONNECT_SECONDS_PER_SERVER * len(group_ids)
        return group_ids if is_early else frozenset()
