"""Sends a member's heartbeats and carries out the decisions of `membership`."""

import asyncio
import logging
import random
from contextlib import suppress

from splittune.replication.catch_up import StateTransfer
from splittune.replication.context import MemberContext
from splittune.replication.epoch import EpochRunner
from splittune.replication.membership import MembershipChange, Observation, decide_membership
from splittune.replication.peer_messages import Heartbeat
from splittune.replication.ports import MetadataUnavailableError
from splittune.replication.waiting import get_time

_HEARTBEATS_PER_TIMEOUT = 5
_MAX_JOIN_BACKOFF_SECONDS = 60.0
_MAX_TIMEOUT_FACTOR = 8
_logger = logging.getLogger(__name__)


class Supervisor:
    def __init__(
        self, context: MemberContext, runner: EpochRunner, transfer: StateTransfer, rng: random.Random
    ) -> None:
        self.is_caught_up = False
        self.is_leaving = False
        self.failed_epoch: int | None = None
        self.disk_error = ""
        self.unavailable_reason = "starting"  # Empty while this member may accept steps.
        self._context = context
        self._runner = runner
        self._transfer = transfer
        self._rng = rng
        self._interval_seconds = context.settings.peer_timeout_seconds / _HEARTBEATS_PER_TIMEOUT
        self._join_time = 0.0
        self._join_backoff_seconds = 0.0

    def record_eviction(self) -> None:
        """Delay the next request to join, exponentially longer after each recent eviction."""
        if get_time() > self._join_time + _MAX_JOIN_BACKOFF_SECONDS:
            self._join_backoff_seconds = 0.0
        # A lagging member has stalled the pool, and may do so again. busy_seconds also counts a pause,
        # for most of which the pool did not wait.
        stall_seconds = min(self._context.activity.busy_seconds, self._context.settings.lag_timeout_seconds)
        backoff_seconds = max(2 * self._join_backoff_seconds, 2 * stall_seconds, 0.5)
        self._join_backoff_seconds = min(backoff_seconds, _MAX_JOIN_BACKOFF_SECONDS)
        self._join_time = get_time() + self._join_backoff_seconds * self._rng.uniform(0.75, 1.0)
        self.is_caught_up = False

    def update_availability(self) -> None:
        self.unavailable_reason = self._find_unavailable_reason()
        if self.unavailable_reason:
            self._runner.refuse_pending_work()

    def decide_change(self) -> MembershipChange | None:
        context = self._context
        record = context.view.record
        heartbeats = context.peers.get_heartbeats()
        # Each epoch without a commit extends the timeout, so that a slow pool still finishes a round.
        timeout_factor = min(max(1, record.epoch - record.commit_epoch), _MAX_TIMEOUT_FACTOR)
        return decide_membership(
            Observation(
                member_id=context.info.member_id,
                record=record,
                heartbeats=heartbeats | {context.info.member_id: self.build_heartbeat()},
                overdue_ids=frozenset(heartbeats.keys() - context.peers.get_heartbeats(0.5).keys()),
                live_ids=context.view.get_live_member_ids(),
                min_member_count=record.get_min_member_count(context.settings),
                lag_timeout_seconds=context.settings.lag_timeout_seconds * timeout_factor,
            )
        )

    async def send_heartbeats_forever(self) -> None:
        while True:
            self._send_heartbeat()
            self.update_availability()
            await asyncio.sleep(self._interval_seconds)

    async def regroup_forever(self) -> None:
        context, runner = self._context, self._runner
        failure_epoch, failure_time = None, 0.0
        while True:
            record = context.view.record
            change = self.decide_change() if context.view.is_settled else None
            # Only the coordinator makes planned changes, and only once the copy count is restored.
            is_boundary_needed = (
                change is not None
                and change.is_planned
                and record.members[0] == context.info
                and record.commit_epoch == record.epoch
            )
            runner.set_suspended(is_boundary_needed)
            if change is None or change.is_planned:
                failure_epoch = None
                is_due = is_boundary_needed and runner.is_between_rounds
            else:
                if failure_epoch != record.epoch:
                    failure_epoch, failure_time = record.epoch, get_time()
                # The lowest survivor acts first. The delay lets the others' heartbeats confirm the failure.
                delay_count = 0.5 if change.members[0] == context.info else 3
                is_due = get_time() - failure_time >= delay_count * self._interval_seconds
            if change is not None and is_due:
                with suppress(MetadataUnavailableError):
                    if await context.view.swap_record(record, record.raise_epoch(change.members)):
                        _logger.info("raised the epoch to %d (%s)", record.epoch + 1, change.reason)
                        runner.set_suspended(False)
                        self._send_heartbeat()
            if is_boundary_needed and not is_due:
                await context.signal.wait_until(lambda: runner.is_between_rounds, self._interval_seconds)
            else:
                await asyncio.sleep(self._interval_seconds * 0.6)

    def build_heartbeat(self) -> Heartbeat:
        context = self._context
        return Heartbeat(
            info=context.info,
            epoch=context.view.record.epoch,
            state_version=context.replica.version,
            heard_member_ids=frozenset(context.peers.get_heartbeats()),
            is_eligible=self.is_caught_up and not self.disk_error and context.view.is_connected,
            is_backing_off=get_time() < self._join_time,
            is_leaving=self.is_leaving,
            failed_epoch=self.failed_epoch,
            busy_seconds=context.activity.busy_seconds,
            waiting_seconds=None if self._runner.is_between_rounds else context.activity.idle_seconds,
            missing_data=self._transfer.missing_data,
            logged_epoch=0 if self.disk_error else self._runner.logged_epoch,
            load_report=context.step_source.get_load_report(),
        )

    def _send_heartbeat(self) -> None:
        context = self._context
        live_ids = context.view.get_live_member_ids()
        recipients = [info for info in context.view.get_registered_members() if info.member_id in live_ids]
        recipients += [heartbeat.info for heartbeat in context.peers.get_heartbeats().values()]
        addresses = sorted({info.peer_address for info in recipients})
        context.peers.send_message(addresses, self.build_heartbeat())

    def _find_unavailable_reason(self) -> str:
        context = self._context
        members = context.view.record.members
        if not context.view.is_connected:
            return context.view.full_store_error or "the metadata store is unreachable"
        if reason := self.disk_error or self._transfer.missing_data:
            return reason
        if not self.is_caught_up:
            return "copying the committed state"
        min_count = context.view.record.get_min_member_count(context.settings)
        remedy = ""
        if min_count > context.settings.min_member_count:
            remedy = f"; this pool acks only with {min_count} copies: add servers, or run `splittune shrink`"
        if context.info not in members:
            return f"waiting to join a pool of at least {min_count} mutually connected members{remedy}"
        heartbeats = context.peers.get_heartbeats()
        peers = [
            heartbeat
            for member in members
            if (heartbeat := heartbeats.get(member.member_id))
            and context.info.member_id in heartbeat.heard_member_ids
        ]
        if len(peers) + 1 < max(min_count, len(members) / 2):
            return f"connected to only {len(peers)} of the other {len(members) - 1} members" + (
                remedy if len(peers) + 1 < min_count else ""
            )
        return next((peer.missing_data for peer in peers if peer.missing_data and peer.info in members), "")
