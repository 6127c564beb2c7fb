"""A member's planned stop: it stays until the pool no longer depends on its disk or its memory."""

from contextlib import suppress

from splittune.common.concurrency import get_time, run_until_first
from splittune.protocol.durability import is_durable
from splittune.replication.context import MemberContext
from splittune.replication.membership.history_handover import hand_over_history, wait_until_history_checked
from splittune.replication.membership.lifecycle import Lifecycle
from splittune.replication.membership.planned_changes import STOP_SIGNAL_SKEW_SECONDS
from splittune.replication.membership.supervisor import Supervisor
from splittune.replication.ports import (
    MetadataUnavailableError,
)
from splittune.replication.recovery.catch_up import RETRY_INTERVAL_SECONDS
from splittune.replication.recovery.rescue import SnapshotWriter
from splittune.replication.rounds.runner import EpochRunner

_LEAVE_TIMEOUT_FACTOR = 3  # Of the lag timeout: for catching up, and again for the epoch without this member.


class Departure:
    def __init__(
        self,
        context: MemberContext,
        runner: EpochRunner,
        lifecycle: Lifecycle,
        supervisor: Supervisor,
        snapshot_writer: SnapshotWriter,
    ) -> None:
        self._context = context
        self._runner = runner
        self._lifecycle = lifecycle
        self._supervisor = supervisor
        self._snapshot_writer = snapshot_writer

    async def hand_over_copies(self) -> None:
        """Return once this member is leaving, and may exit."""
        context = self._context
        timeout_seconds = _LEAVE_TIMEOUT_FACTOR * context.settings.lag_timeout_seconds
        await context.signal.wait_until(lambda: self._lifecycle.state.is_leaving)
        pool_stop_time = get_time() - STOP_SIGNAL_SKEW_SECONDS
        await wait_until_history_checked(context, timeout_seconds)
        await self._wait_until_released(timeout_seconds + STOP_SIGNAL_SKEW_SECONDS)
        # A server that starts during this wait then receives the history too.
        await self._snapshot_writer.wait_for_durable_copy(pool_stop_time)
        await hand_over_history(
            context,
            self._supervisor.history_repair.settled_server_count,
            lambda: self._supervisor.list_checkpoint_versions() if context.disk.is_readable else frozenset(),
        )
        if (
            context.replica.ledger.version
        ):  # `SnapshotWriter` needs the version that was committed without this member.
            await context.signal.wait_until(
                lambda: context.replica.version == context.view.record.version,
                context.settings.peer_timeout_seconds,
            )
        await self._snapshot_writer.wait_for_durable_copy(pool_stop_time)

    async def persist_version(self) -> None:
        """Heartbeats continue meanwhile, so that servers which stop together confirm each other's copies."""
        self._lifecycle.stop()
        await run_until_first(
            self._snapshot_writer.persist_version(), self._supervisor.send_heartbeats_forever()
        )

    async def deregister_member(self) -> None:
        """The registration of a holder stays, since the pool still needs its disk."""
        if not self._is_holder():
            with suppress(MetadataUnavailableError):
                await self._context.view.deregister_member()

    def _is_holder(self) -> bool:
        return self._context.view.record.has_holder(self._context.info.member_id)

    async def _wait_until_released(self, timeout_seconds: float) -> None:
        """Return once the pool no longer needs this member, or cannot continue without it."""
        context, deadline = self._context, get_time() + timeout_seconds
        while get_time() < deadline and (context.info in context.view.record.members or self._is_holder()):
            record, heartbeats = context.view.record, context.peers.get_heartbeats().values()
            successor_zones = [
                peer.info.zone for peer in heartbeats if peer.is_eligible and not peer.is_leaving
            ]
            running_infos = {context.info, *(peer.info for peer in heartbeats if peer.is_eligible)}
            has_live_round = not self._runner.is_between_rounds and running_infos.issuperset(record.members)
            if not (
                has_live_round or is_durable(successor_zones, record.get_required_policy(context.settings))
            ):
                return
            await context.view.wait_for_change(record, RETRY_INTERVAL_SECONDS / 4)
