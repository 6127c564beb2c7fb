"""The pure function that decides whether a member should raise the epoch, and with whom.

No change has members that fail the durability policy. The other rules provide liveness only: safety comes
from the compare-and-swap on the pool record, which fences the open round whoever makes it.

After an abort or a stall, the same members try again. If that fails too, the next epoch omits those that
block the round (journal/0602). A stall with a link that has already failed its probe gets no such retry.
"""

from collections import Counter
from collections.abc import Callable, Collection, Mapping, Set
from dataclasses import dataclass
from functools import cached_property
from statistics import median_low

from splittune.engine.interface import MAX_STAGED_VERSION_COUNT
from splittune.protocol.durability import DurabilityPolicy, get_attainable_policy, is_durable
from splittune.replication.formats.peer_messages import Heartbeat
from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.interface import MemberInfo


@dataclass(frozen=True, kw_only=True)
class Observation:
    """What one member knows about the pool."""

    member_id: str
    record: PoolRecord
    heartbeats: Mapping[str, Heartbeat]  # Within the peer timeout; includes this member's own.
    overdue_ids: frozenset[str]  # Peers whose last heartbeat is close to the timeout.
    live_ids: frozenset[str]  # Servers with an unexpired heartbeat in the metadata store.
    policy: DurabilityPolicy
    lag_timeout_seconds: float
    is_retry: bool = False  # The previous epoch had the same members, and no step has committed since.
    has_repeated_probes: bool = False  # The previous epoch had the same members.
    previous_aborting_ids: frozenset[str] = frozenset()  # Members that aborted a round in the previous epoch.

    def are_connected(self, first_id: str, second_id: str) -> bool:
        first, second = self.heartbeats.get(first_id), self.heartbeats.get(second_id)
        if first is None or second is None:
            return False
        return first is second or (
            second_id in first.reachable_member_ids and first_id in second.reachable_member_ids
        )

    @cached_property
    def _linked_ids(self) -> dict[str, frozenset[str]]:
        return {key: p.reachable_member_ids - p.unconfirmed_link_ids for key, p in self.heartbeats.items()}

    def can_exchange_tiles(self, member_id: str, other_ids: Collection[str]) -> bool:
        linked_ids = self._linked_ids
        return linked_ids[member_id].issuperset(other_ids) and all(
            member_id in linked_ids.get(key, ()) for key in other_ids
        )

    def meets_policy(self, member_ids: Collection[str]) -> bool:
        return is_durable((self.heartbeats[key].info.zone for key in member_ids), self.policy)


@dataclass(frozen=True, kw_only=True)
class MembershipChange:
    members: tuple[MemberInfo, ...]
    is_planned: bool  # The open round can still commit, so the change waits for a round boundary.
    reason: str
    # Set if the removed members are silent to all the others, so that waiting cannot select better ones.
    is_unanimous: bool = False
    has_overdue_member: bool = False  # One of members is about to count as failed too.
    keeps_blocker: bool = False  # Too few servers would remain with the observer.
    replaces_members: bool = False  # Working members make way for more joiners, which cannot reach them.


def decide_membership(observation: Observation) -> MembershipChange | None:
    """Return the change that the observing member may make now, if one is needed."""
    record, heartbeats, own_id = observation.record, observation.heartbeats, observation.member_id
    eligible_ids = [key for key in sorted(heartbeats) if heartbeats[key].is_eligible]
    epoch_members = set(record.members)
    incumbent_ids = [key for key in eligible_ids if heartbeats[key].info in epoch_members]
    joiner_ids = [
        key
        for key in eligible_ids
        if (heartbeat := heartbeats[key]).info not in epoch_members
        and heartbeat.epoch == record.epoch
        and not (heartbeat.is_leaving or heartbeat.must_copy_history)
    ]
    if not _has_quorum(observation):
        return None
    connected_ids = _select_connected(observation, incumbent_ids, lambda peer: peer.reachable_member_ids)
    # A member outside the epoch only asks to join, unless nobody is left to admit it.
    can_decide = not incumbent_ids or own_id in incumbent_ids
    change = _decide_change(observation, connected_ids, joiner_ids) if can_decide else None
    return change or _replace_unreachable_members(observation, connected_ids, joiner_ids)


def _decide_change(
    observation: Observation, connected_ids: list[str], joiner_ids: list[str]
) -> MembershipChange | None:
    record, heartbeats, own_id = observation.record, observation.heartbeats, observation.member_id
    lagging_ids = _find_lagging(observation, connected_ids)
    healthy_ids = [key for key in connected_ids if key not in lagging_ids]
    member_ids = _add_joiners(observation, healthy_ids, joiner_ids)
    cause = "lagging" if lagging_ids else "failed or unreachable"
    keeps_blocker = False
    if len(healthy_ids) == len(record.members) and (
        observation.is_retry or _is_stalled_by_link(observation, healthy_ids)
    ):
        unblocked_ids = _remove_blockers(observation, healthy_ids)
        remaining_ids = _add_joiners(observation, unblocked_ids, joiner_ids)
        keeps_blocker = not observation.meets_policy(remaining_ids)
        if not keeps_blocker:
            healthy_ids, member_ids, cause = unblocked_ids, remaining_ids, "blocking the rounds"
    if not observation.meets_policy(member_ids) or own_id not in (*healthy_ids, *member_ids):
        return None

    members = tuple(heartbeats[key].info for key in sorted(member_ids))
    if failed_ids := [member.member_id for member in record.members if member.member_id not in healthy_ids]:
        reason = f"{cause}: {', '.join(failed_ids)}"
    elif not record.members:
        reason = "first epoch"
    elif any(heartbeats[key].failed_epoch == record.epoch for key in healthy_ids):
        reason = "a member aborted the round"
    elif _is_stalled(observation, healthy_ids):
        reason = "the round made no progress"
    elif members != record.members:
        return MembershipChange(members=members, is_planned=True, reason="a member joins or leaves")
    else:
        return None
    return MembershipChange(
        members=members,
        is_planned=False,
        reason=reason,
        is_unanimous=all(heartbeats[key].reachable_member_ids.isdisjoint(failed_ids) for key in member_ids),
        has_overdue_member=not observation.overdue_ids.isdisjoint(member_ids),
        keeps_blocker=keeps_blocker,
    )


def _replace_unreachable_members(
    observation: Observation, connected_ids: list[str], joiner_ids: list[str]
) -> MembershipChange | None:
    """Omit the members that some joiner cannot reach, if that gives a larger or the only epoch."""
    if not joiner_ids:
        return None
    own_id, current_ids = observation.member_id, _add_joiners(observation, connected_ids, joiner_ids)
    member_count = len(current_ids) if observation.meets_policy(current_ids) else 0
    subsets = {
        tuple(key for key in connected_ids if observation.can_exchange_tiles(joiner_id, [key]))
        for joiner_id in joiner_ids
    }
    candidates = (
        _add_joiners(observation, list(kept_ids), joiner_ids)
        for kept_ids in sorted(subsets)
        if not member_count or (own_id in kept_ids and 2 * len(kept_ids) > len(connected_ids))
    )
    member_ids = max(filter(observation.meets_policy, candidates), key=len, default=[])
    if own_id not in member_ids or len(member_ids) <= member_count:
        return None
    return MembershipChange(
        members=tuple(observation.heartbeats[key].info for key in sorted(member_ids)),
        is_planned=False,
        reason=f"unreachable for joiners: {', '.join(key for key in connected_ids if key not in member_ids)}",
        replaces_members=True,
    )


def _has_quorum(observation: Observation) -> bool:
    """Return whether the observer reaches a majority of the epoch's members that have not expired."""
    votes = [
        # The other side of a partition expires peer by peer, and its last one must not complete a majority.
        is_connected and member.member_id not in observation.overdue_ids
        for member in observation.record.members
        if (is_connected := observation.are_connected(observation.member_id, member.member_id))
        or member.member_id in observation.live_ids
    ]
    # The lowest rank breaks a tie between two halves. Of two members, either may continue: it needs a
    # joining server for that, which the lowest rank may be unable to reach.
    return not votes or 2 * sum(votes) + (votes[0] or len(votes) == 2) > len(votes)


def _add_joiners(observation: Observation, healthy_ids: list[str], joiner_ids: list[str]) -> list[str]:
    """Return those of healthy_ids that stay, followed by those of joiner_ids that can work with them."""
    heartbeats, own_id = observation.heartbeats, observation.member_id
    member_ids = [key for key in healthy_ids if not heartbeats[key].is_leaving]
    # Trying the observer first guarantees that a pool formed from joiners alone contains it.
    for key in sorted(joiner_ids, key=lambda key: (key != own_id, heartbeats[key].is_backing_off)):
        if observation.can_exchange_tiles(key, member_ids) and not (
            heartbeats[key].is_backing_off and _can_run_without(observation, member_ids, key)
        ):
            member_ids.append(key)
    return member_ids


def _can_run_without(observation: Observation, member_ids: list[str], joiner_id: str) -> bool:
    """Return whether joiner_id would bring member_ids no closer to the policy."""
    zones = [observation.heartbeats[key].info.zone for key in (*member_ids, joiner_id)]
    return is_durable(zones[:-1], observation.policy.lower_to(get_attainable_policy(zones))) and (
        len(member_ids) >= observation.policy.min_copy_count
    )


def _remove_blockers(observation: Observation, member_ids: list[str]) -> list[str]:
    """Return member_ids without those that have caused an abort or a stall of this epoch."""
    record, heartbeats = observation.record, observation.heartbeats
    if aborting_ids := [key for key in member_ids if heartbeats[key].failed_epoch == record.epoch]:
        is_blocked = record.commit_epoch < record.epoch and 2 * len(aborting_ids) <= len(member_ids)
        blocker_ids = observation.previous_aborting_ids.intersection(aborting_ids if is_blocked else ())
        return [key for key in member_ids if key not in blocker_ids]
    if not _is_stalled(observation, member_ids):
        return member_ids
    linked_ids = _select_connected(
        observation, member_ids, lambda peer: peer.reachable_member_ids - peer.unconfirmed_link_ids
    )
    if linked_ids != member_ids:
        return linked_ids
    # Follow the waits to a member that waits for nobody, or else to the most awaited member of their cycle.
    waits = {key: heartbeats[key].awaited_member_ids.intersection(member_ids) for key in member_ids}
    awaited_ids = frozenset().union(*waits.values())
    counts = Counter(other for key in awaited_ids for other in waits[key])
    blocker_id = max(awaited_ids, key=lambda key: (not waits[key], counts[key], key), default=None)
    return [key for key in member_ids if key != blocker_id]


def _select_connected(
    observation: Observation, member_ids: list[str], get_reachable_ids: Callable[[Heartbeat], Set[str]]
) -> list[str]:
    """Remove the worst-connected members until all remaining pairs reach each other."""
    selected_ids = set(member_ids)
    while True:
        broken_counts, reporter_ids = dict.fromkeys(selected_ids, 0), set[str]()
        for key in selected_ids:
            for unreachable_id in selected_ids - get_reachable_ids(observation.heartbeats[key]) - {key}:
                reporter_ids.add(key)
                broken_counts[key] += 1
                broken_counts[unreachable_id] += 1
        suspects = [
            (
                key in observation.overdue_ids,
                count,
                observation.meets_policy(selected_ids - {key}),  # A zone's only member stays.
                key in reporter_ids,  # A starved member misses one peer after another (journal/bugs/2081).
                key != observation.member_id,
                key,
            )
            for key, count in broken_counts.items()
            if count
        ]
        if not suspects:
            return sorted(selected_ids)
        selected_ids.remove(max(suspects)[-1])


def _find_lagging(observation: Observation, member_ids: list[str]) -> list[str]:
    """Return members with an operation past the timeout, unless most others are as slow.

    Either most others have waited for half of that time, or they commit further rounds without the member,
    which would buffer all their updates.
    """
    heartbeats = observation.heartbeats
    lagging_ids = []
    for key in member_ids:
        busy_seconds, version = heartbeats[key].busy_seconds, heartbeats[key].state_version
        if busy_seconds > observation.lag_timeout_seconds:
            waits = [heartbeats[other].waiting_seconds or 0.0 for other in member_ids if other != key]
            is_behind = (
                version is not None and version + MAX_STAGED_VERSION_COUNT < observation.record.version
            )
            if is_behind or (waits and median_low(waits) > busy_seconds / 2):
                lagging_ids.append(key)
    return lagging_ids


def _is_stalled_by_link(observation: Observation, member_ids: list[str]) -> bool:
    """A failed link that few rounds use would otherwise stall each of them (journal/bugs/2083)."""
    if not (observation.has_repeated_probes and _is_stalled(observation, member_ids)):
        return False
    failed_ids = {key: observation.heartbeats[key].unconfirmed_link_ids for key in member_ids}
    return any(key in failed_ids.get(other_id, ()) for key in member_ids for other_id in failed_ids[key])


def _is_stalled(observation: Observation, member_ids: list[str]) -> bool:
    """Return whether a round is open and no member works on it, as after a lost message."""
    peers, epoch = (observation.heartbeats[key] for key in member_ids), observation.record.epoch
    waits = [
        peer.waiting_seconds for peer in peers if peer.epoch == epoch and peer.waiting_seconds is not None
    ]
    return bool(waits) and min(waits) > observation.lag_timeout_seconds / 2
