"""Sends a member's heartbeats and carries out the decisions of `membership`."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from splittune.common.concurrency import get_time
from splittune.protocol.durability import is_durable
from splittune.replication.cluster.heartbeats import OVERDUE_FRACTION
from splittune.replication.cluster.pool_view import Connectivity
from splittune.replication.context import MemberContext
from splittune.replication.formats.log_coverage import LogCoverage
from splittune.replication.formats.peer_messages import Heartbeat
from splittune.replication.membership.checkpoint_copies import CheckpointCopies
from splittune.replication.membership.decision import MembershipChange, Observation, decide_membership
from splittune.replication.membership.lifecycle import Lifecycle, Phase
from splittune.replication.membership.planned_changes import PlannedChangeTimer
from splittune.replication.membership.policy import describe_unmet_policy
from splittune.replication.ports import MetadataUnavailableError
from splittune.replication.recovery.catch_up import StateTransfer
from splittune.replication.recovery.history_repair import HistoryRepair
from splittune.replication.rounds.runner import EpochRunner

_HEARTBEATS_PER_TIMEOUT = 5
_MIN_INTERVAL_SECONDS = 0.005
_MIN_INTERVAL_SECONDS_PER_PEER = 0.001
_DECISION_SECONDS_PER_MEMBER = 0.004  # Between periodic decisions, whose cost grows with the pool.
_MAX_TIMEOUT_FACTOR = 8
_CONCURRENT_PROPOSER_COUNT = 8
_DIAGNOSIS_FRACTION = 0.25  # Of the lag timeout. After waiting that long, a member looks for the cause.
_logger = logging.getLogger(__name__)


class Supervisor:
    def __init__(
        self, context: MemberContext, runner: EpochRunner, transfer: StateTransfer, lifecycle: Lifecycle
    ) -> None:
        self.unavailable_reason = "starting"  # Empty while this member may accept steps.
        self.is_copying_history = False  # Only that keeps this member from joining.
        self.list_checkpoint_versions: Callable[[], frozenset[int]] = frozenset
        self.has_checkpoint_space = True
        self.history_repair = HistoryRepair(context, self._can_survey_history)
        self._context = context
        self._timer = PlannedChangeTimer()
        self._runner = runner
        self._transfer = transfer
        self._lifecycle = lifecycle
        self._interval_seconds = context.settings.peer_timeout_seconds / _HEARTBEATS_PER_TIMEOUT
        self._last_record = self._previous_epoch_record = context.view.record  # As last observed.
        self._aborts: set[tuple[str, int | None]] = set()  # Of the last two epochs: (member id, epoch).
        self._decision: tuple[Observation, MembershipChange | None] | None = None  # An idle pool repeats it.

    def update_availability(self, reason: str = "") -> None:
        """reason is a cause of unavailability that only the caller knows."""
        self.is_copying_history = (
            self._is_joining() and self._is_ready() and self.build_heartbeat().must_copy_history
        )
        if self._is_ready() and not self.is_copying_history:
            self.history_repair.is_replacement = False
        self.unavailable_reason = reason or self._find_unavailable_reason()
        if self.unavailable_reason:
            self._runner.refuse_pending_work()

    def get_connectivity(self) -> Connectivity:
        context = self._context
        record, own_id = context.view.record, context.info.member_id
        heartbeats = context.peers.get_heartbeats()
        expected_ids = context.view.get_live_member_ids() | {member.member_id for member in record.members}
        connected_ids = {key for key, peer in heartbeats.items() if own_id in peer.reachable_member_ids}
        return Connectivity(
            reachable_member_ids=frozenset(heartbeats),
            is_healthy=expected_ids <= connected_ids | {own_id}
            and record.commit_epoch == record.epoch
            and self._lifecycle.state.failed_epoch != record.epoch
            and all(peer.failed_epoch != record.epoch for peer in heartbeats.values()),
        )

    def describe_unmet_policy(self) -> str:
        """Return why the pool has too few servers or zones to ack, or an empty string."""
        return describe_unmet_policy(self._context) if self._is_eligible() else ""

    def decide_change(self) -> MembershipChange | None:
        """Return the change that is needed, unless it is a planned one that should wait for others."""
        if self._context.peers.is_pool_replaced:  # An epoch without those members would serve again.
            return None
        observation = self._build_observation()
        if self._timer.is_still_connecting(observation, get_time()):
            return None
        if self._decision is None or self._decision[0] != observation:
            self._decision = observation, decide_membership(observation)
        change = self._decision[1]
        return None if self._timer.is_delayed(observation, change, get_time()) else change

    def _build_observation(self) -> Observation:
        context = self._context
        record = context.view.record
        if record.epoch != self._last_record.epoch:
            self._previous_epoch_record = self._last_record
            if record.members == self._last_record.members:
                context.peers.links.repeat_probes()
        self._last_record, previous = record, self._previous_epoch_record
        heartbeats = context.peers.get_heartbeats()
        own_heartbeat = self.build_heartbeat()
        self._aborts.update(
            (peer.info.member_id, peer.failed_epoch) for peer in (own_heartbeat, *heartbeats.values())
        )
        self._aborts = {abort for abort in self._aborts if abort[1] in (record.epoch - 1, record.epoch)}
        # Each epoch without a commit extends the timeout, so that a slow pool still finishes a round.
        timeout_factor = min(max(1, record.epoch - record.commit_epoch), _MAX_TIMEOUT_FACTOR)
        return Observation(
            member_id=context.info.member_id,
            record=record,
            heartbeats=heartbeats | {context.info.member_id: own_heartbeat},
            overdue_ids=frozenset(heartbeats.keys() - context.peers.get_heartbeats(OVERDUE_FRACTION).keys()),
            live_ids=context.view.get_live_member_ids(),
            policy=record.get_required_policy(context.settings),
            lag_timeout_seconds=context.settings.lag_timeout_seconds * timeout_factor,
            is_retry=(previous.members, previous.step_count) == (record.members, record.step_count),
            has_repeated_probes=previous.members == record.members,
            previous_aborting_ids=frozenset(key for key, epoch in self._aborts if epoch == record.epoch - 1),
        )

    async def send_heartbeats_forever(self) -> None:
        """Send periodically, and at once if this member aborts a round, leaves, or hears other peers."""
        peers = self._context.peers
        while True:
            previous = self._send_heartbeat()
            self.update_availability()
            send_time = get_time()
            while not (is_changed := self._has_urgent_change(previous)) and get_time() < (
                deadline := send_time + self._get_heartbeat_interval_seconds()
            ):
                timeout_seconds = min(deadline, peers.heartbeats.get_next_expiry_time()) - get_time()
                await peers.membership_signal.wait(max(timeout_seconds, _MIN_INTERVAL_SECONDS))
            if is_changed:
                peers.membership_signal.notify()
                await self._limit_rate(send_time)

    def _has_urgent_change(self, previous: Heartbeat) -> bool:
        peers, state = self._context.peers, self._lifecycle.state
        return (
            previous.failed_epoch != state.failed_epoch
            or previous.is_leaving != state.is_leaving
            or previous.reachable_member_ids != {previous.info.member_id, *peers.get_heartbeats()}
            or peers.heartbeats.is_send_due
        )

    async def run_reconfiguration_loop(self) -> None:
        context, runner = self._context, self._runner
        failure_epoch, failure_time = None, 0.0
        while True:
            record, decision_time = context.view.record, get_time()
            change = self.decide_change() if context.view.has_grace_period_elapsed else None
            # Only the coordinator makes planned changes, and only once the copy count is restored.
            is_boundary_needed = (
                change is not None
                and change.is_planned
                and record.commit_epoch == record.epoch
                and context.info in record.members
                and record.members.index(context.info) == runner.coordinator_rank
            )
            runner.set_suspended(is_boundary_needed or self._is_pool_stopping())
            if change is None or change.is_planned:
                failure_epoch = None
                is_due = is_boundary_needed and runner.is_between_rounds
            else:
                if failure_epoch != record.epoch:
                    failure_epoch, failure_time = record.epoch, get_time()
                is_due = get_time() - failure_time >= self._get_delay_seconds(change)
            if change is not None and is_due:
                with suppress(MetadataUnavailableError):
                    if await context.view.swap_record(record, record.raise_epoch(change.members)):
                        _logger.info("raised the epoch to %d (%s)", record.epoch + 1, change.reason)
                        runner.set_suspended(False)
                        context.activity.record_progress()  # The last epoch's wait is no stall of this one.
                        self._send_heartbeat(is_direct=True)
            if is_boundary_needed and not is_due:
                await context.signal.wait_until(lambda: runner.is_between_rounds, self._interval_seconds)
            else:
                quiet_seconds = 0.0 if change else _DECISION_SECONDS_PER_MEMBER * len(record.members)
                await context.peers.membership_signal.wait(max(self._interval_seconds * 0.6, quiet_seconds))
                await self._limit_rate(decision_time)

    async def _limit_rate(self, start_time: float) -> None:
        """Combine the reactions to a burst of failure reports. Each costs more in a larger pool."""
        interval_seconds = _MIN_INTERVAL_SECONDS_PER_PEER * len(self._context.peers.get_heartbeats())
        end_time = start_time + min(interval_seconds, self._interval_seconds)
        await asyncio.sleep(max(_MIN_INTERVAL_SECONDS, end_time - get_time()))

    def build_heartbeat(self) -> Heartbeat:
        context, state = self._context, self._lifecycle.state
        holds_copies = context.disk.holds_copies
        heartbeats, linked = context.peers.get_heartbeats(), context.peers.links.get_confirmed_peers()
        heartbeat = Heartbeat(
            info=context.info,
            epoch=context.view.record.epoch,
            state_version=context.replica.version,
            reachable_member_ids=frozenset([context.info.member_id, *heartbeats]),
            is_eligible=self._is_eligible(),
            is_backing_off=get_time() < state.join_time or bool(self._describe_unanswered_call()),
            is_leaving=state.is_leaving,
            failed_epoch=state.failed_epoch,
            busy_seconds=context.activity.busy_seconds,
            waiting_seconds=None if self._runner.is_between_rounds else context.activity.idle_seconds,
            missing_data=self._transfer.missing_data,
            logged_epoch=0 if state.disk_error else self._runner.logged_epoch,
            must_copy_history=self.history_repair.must_copy,
            checkpoint_versions=self.list_checkpoint_versions() if holds_copies else frozenset(),
            log_coverage=context.committed_log.get_coverage(context.view.record)
            if holds_copies
            else LogCoverage(),
            has_intact_log=holds_copies and not context.committed_log.is_damaged,
            peer_timeout_seconds=context.settings.peer_timeout_seconds,
            unconfirmed_link_ids=frozenset(
                [key for key, peer in heartbeats.items() if peer.info not in linked]
            ),
            awaited_member_ids=self._runner.list_awaited_member_ids() if self._is_waiting() else frozenset(),
        )
        # The joiner decides, since only its own view of the copies makes it copy (journal/bugs/1486).
        if self._is_joining() and self.has_checkpoint_space and not heartbeat.must_copy_history:
            copies = CheckpointCopies([*heartbeats.values(), heartbeat], context.info.member_id)
            return replace(heartbeat, must_copy_history=copies.is_copy_needed_to_join())
        return heartbeat

    def _get_heartbeat_interval_seconds(self) -> float:
        """A peer has a shorter timeout while a rolling restart changes that."""
        timeouts = [peer.peer_timeout_seconds for peer in self._context.peers.get_heartbeats().values()]
        timeout_seconds = min([self._context.settings.peer_timeout_seconds, *timeouts])
        return max(_MIN_INTERVAL_SECONDS, timeout_seconds / _HEARTBEATS_PER_TIMEOUT)

    def _is_waiting(self) -> bool:
        context = self._context
        max_idle_seconds = _DIAGNOSIS_FRACTION * context.settings.lag_timeout_seconds
        return not self._runner.is_between_rounds and context.activity.idle_seconds > max_idle_seconds

    def _describe_unanswered_call(self) -> str:
        """Return why the disk or the store would block a round, although it does not count as failed yet."""
        context = self._context
        if context.disk.pending_seconds > context.settings.lag_timeout_seconds / 2:
            return f"the disk has not answered for {context.disk.pending_seconds:.0f} s"
        return "the metadata store has not answered a write" if context.view.has_failed_swap else ""

    def _can_survey_history(self) -> bool:
        context = self._context
        return self._lifecycle.state.is_caught_up and context.disk.holds_copies and context.view.is_connected

    def _is_eligible(self) -> bool:
        """`Heartbeat.must_copy_history` holds back only servers that are not members."""
        is_member = self._context.info in self._context.view.record.members
        return self._is_ready() and not (is_member and self.history_repair.is_replacement)

    def _is_ready(self) -> bool:
        state = self._lifecycle.state
        return state.is_caught_up and not state.disk_error and self._context.view.is_connected

    def _is_pool_stopping(self) -> bool:
        """Return whether members may exit at any moment, without which no round commits (journal/1642)."""
        context, record = self._context, self._context.view.record
        is_leaving = {peer.info: peer.is_leaving for peer in context.peers.get_heartbeats().values()}
        is_leaving[context.info] = self._lifecycle.state.is_leaving
        zones = [info.zone for info in is_leaving if not is_leaving[info]]
        policy = record.get_required_policy(context.settings)
        return any(map(is_leaving.get, record.members)) and not is_durable(zones, policy)

    def _get_delay_seconds(self, change: MembershipChange) -> float:
        """Return how long a failure must last before this member raises the epoch (journal/0147)."""
        context = self._context
        rank = change.members.index(context.info) if context.info in change.members else 0
        turn_seconds = rank // _CONCURRENT_PROPOSER_COUNT * self._interval_seconds
        if change.replaces_members:  # The joiners may still be connecting to them.
            return context.settings.lag_timeout_seconds + turn_seconds
        if change.keeps_blocker:
            return 8 * self._interval_seconds  # The other end of a failed link may reach a joining server.
        if change.members[0] != context.info:  # The lowest survivor acts first, and then a few at a time.
            return 4 * self._interval_seconds + turn_seconds
        if change.has_overdue_member:  # Machines that fail together expire later if the relays fail too.
            return 3 * self._interval_seconds
        # Without a commit in this epoch, the failure may recur at once, and must not cause a busy loop.
        if change.is_unanimous and context.view.record.commit_epoch == context.view.record.epoch:
            return 0.0
        return 0.5 * self._interval_seconds  # Lets the others' heartbeats confirm the failure.

    def _send_heartbeat(self, *, is_direct: bool = False) -> Heartbeat:
        context, state = self._context, self._lifecycle.state
        heartbeat = replace(self.build_heartbeat(), load_report=context.step_source.get_load_report())
        is_waiting = context.activity.idle_seconds > OVERDUE_FRACTION * context.settings.peer_timeout_seconds
        context.peers.heartbeats.send_heartbeat(
            heartbeat,
            self._runner.list_awaited_member_ids() if is_waiting else (),
            # `SnapshotWriter` must know when each peer was heard, and the peers when this member was.
            is_direct=is_direct or state.is_leaving or state.phase is Phase.STOPPED,
        )
        context.peers.probe_links(self._get_heartbeat_interval_seconds())
        return heartbeat

    def _is_joining(self) -> bool:
        return (
            self._context.info not in self._context.view.record.members or self.history_repair.is_replacement
        )

    def _describe_pending_join(self, min_count: int) -> str:
        """Return why this server, which is caught up, is not a member."""
        context = self._context
        if self.is_copying_history:
            return "copying the step history and any checkpoints, which have too few copies"
        observation, own_id = self._build_observation(), context.info.member_id
        member_ids = {member.member_id for member in context.view.record.members} - {own_id}
        live_ids = member_ids & (observation.live_ids | observation.heartbeats.keys())
        if len(live_ids) < min_count:
            return f"waiting to join a pool of at least {min_count} mutually connected members"
        if reason := self._describe_unanswered_call():
            return reason
        if (backoff_seconds := self._lifecycle.state.join_time - get_time()) > 0:
            return f"evicted as slow, silent or faulty; asks to join again in {math.ceil(backoff_seconds)} s"
        return "waiting for a round boundary to join the pool"

    def _describe_failed_links(self) -> str:
        """Name the live members with which this server, if it is not a member, cannot exchange tiles."""
        context, members = self._context, self._context.view.record.members
        if not members or context.info in members or not context.view.has_grace_period_elapsed:
            return ""
        observation, own_id = self._build_observation(), context.info.member_id
        live_ids = {m.member_id for m in members} & (observation.live_ids | observation.heartbeats.keys())
        names = ", ".join(
            sorted(key for key in live_ids if not observation.can_exchange_tiles(own_id, [key]))
        )
        return names and (
            "cannot join: no connection in both directions between "
            f"peer_address={context.info.peer_address} and {names}"
        )

    def _find_unavailable_reason(self) -> str:
        context = self._context
        members = context.view.record.members
        if not context.view.has_polled:
            if context.disk.error:
                return f"the disk failed: {context.disk.error}"
            return "waiting for the first answer of the metadata store"
        if not context.view.is_connected:
            cause = "is unreachable" + (", or loses large writes" if context.view.has_failed_swap else "")
            return context.view.full_store_error or f"the metadata store {cause}"
        if (
            reason := self._lifecycle.state.disk_error
            or self._describe_failed_links()
            or self._transfer.missing_data
        ):
            return reason
        if not self._lifecycle.state.is_caught_up:
            return "copying the committed state"
        if not self.is_copying_history and (reason := self.describe_unmet_policy()):
            return reason
        policy = context.view.record.get_required_policy(context.settings)
        if context.info not in members or self.is_copying_history:
            return self._describe_pending_join(policy.min_copy_count)
        heartbeats = context.peers.get_heartbeats()
        peers = [
            heartbeat
            for member in members
            if (heartbeat := heartbeats.get(member.member_id))
            and context.info.member_id in heartbeat.reachable_member_ids
        ]
        zones = [context.info.zone, *(peer.info.zone for peer in peers)]
        if 2 * len(zones) < len(members) or not is_durable(zones, policy):
            return f"connected to only {len(peers)} of the other {len(members) - 1} members"
        return next((peer.missing_data for peer in peers if peer.missing_data and peer.info in members), "")
