"""One server's part in the replicated state machine."""

import asyncio
import random
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from contextlib import asynccontextmanager, suppress

from msgspec.structs import replace

from splittune.common.concurrency import ChangeSignal, cancel_tasks, run_until_first
from splittune.engine.interface import Trainer
from splittune.job.pool_settings import get_max_logged_round_count
from splittune.protocol.control import Command, RecordRollback
from splittune.protocol.durability import DurabilityPolicy, get_attainable_policy
from splittune.protocol.messages import Ack, Rejection
from splittune.protocol.operator import PolicyRequest, PoolSize, ShrinkRequest
from splittune.replication.cluster.activity import ActivityMonitor
from splittune.replication.cluster.peers import Peers
from splittune.replication.cluster.pool_view import PoolView
from splittune.replication.context import MemberContext
from splittune.replication.exchange.timeline import RoundTracer
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.peer_messages import Heartbeat
from splittune.replication.formats.pool_record import LostCommitError, TicketLimit
from splittune.replication.formats.round_log import RoundLog
from splittune.replication.history.step_history import StepHistory
from splittune.replication.interface import (
    MemberInfo,
    MemberSettings,
    MemberState,
    MemberStatus,
    PoolMismatchError,
    PoolUnavailableError,
    StepSource,
)
from splittune.replication.lineage.read_quorum import wait_for_read_quorum
from splittune.replication.membership.checkpoint_copies import CheckpointCopies
from splittune.replication.membership.copies import count_copies
from splittune.replication.membership.departure import Departure
from splittune.replication.membership.lifecycle import Lifecycle, Phase
from splittune.replication.membership.log_handover import complete_handovers_forever
from splittune.replication.membership.policy import set_policy, shrink_pool
from splittune.replication.membership.supervisor import Supervisor
from splittune.replication.ports import (
    Disk,
    MetadataStore,
    MetadataUnavailableError,
    Network,
)
from splittune.replication.recovery.catch_up import RETRY_INTERVAL_SECONDS, StateTransfer
from splittune.replication.recovery.data_directory import DataDirectory, SettingsCheck
from splittune.replication.recovery.rescue import SnapshotWriter
from splittune.replication.recovery.state_export import HeldState, hold_state
from splittune.replication.rounds.runner import EpochRunner
from splittune.replication.state.ledger import Ledger
from splittune.replication.state.replica import Replica
from splittune.replication.storage.committed_log import CommittedLog
from splittune.replication.storage.log_writer import LogWriter
from splittune.replication.storage.monitored_disk import MonitoredDisk

_WRITE_TIMEOUT_FACTOR = 4  # Of the lag timeout. Commits do not wait for a slow disk, but its reads hang too.


class Member:
    """All methods run on the event loop that awaits `run`."""

    def __init__(
        self,
        *,
        settings: MemberSettings,
        info: MemberInfo,
        trainer: Trainer,
        disk: Disk,
        network: Network,
        metadata: MetadataStore,
        step_source: StepSource,
        rng: random.Random,
    ) -> None:
        signal, activity = ChangeSignal(), ActivityMonitor()
        view = PoolView(metadata, info, signal, settings.target_round_seconds)
        peers = Peers(
            network=network, info=info, settings=settings, view=view, activity=activity, signal=signal
        )
        write_timeout_seconds = _WRITE_TIMEOUT_FACTOR * settings.lag_timeout_seconds
        disk = MonitoredDisk(disk, info.incarnation, write_timeout_seconds, signal)
        log = RoundLog(disk)
        self.ledger = Ledger(settings.job_id, settings.token_budget, settings.access_rules)
        self.history = StepHistory(HistoryFiles(disk), self.ledger, peers, info, disk, self._has_all_copies)
        replica = Replica(trainer, self.ledger, signal)
        self.replacements = replica.replacements
        committed_log = CommittedLog(log, info.member_id, trainer.tile_sizes)
        self._context = MemberContext(
            settings=settings,
            info=info,
            step_source=step_source,
            signal=signal,
            activity=activity,
            view=view,
            peers=peers,
            replica=replica,
            disk=disk,
            log=log,
            committed_log=committed_log,
            log_writer=LogWriter(
                log,
                committed_log,
                replica,
                self.history.flush_records,
                lambda: view.record,
                write_timeout_seconds,
                get_max_logged_round_count(settings.snapshot_interval_versions),
            ),
            history=self.history,
        )
        self._metadata = metadata
        self._snapshot_writer = SnapshotWriter(self._context, self._count_copies)
        self._transfer = StateTransfer(self._context)
        self._runner = EpochRunner(self._context, self._transfer)
        self._lifecycle = Lifecycle(self._context, self._runner, self._transfer, rng)
        self._supervisor = Supervisor(self._context, self._runner, self._transfer, self._lifecycle)
        self.history_repair = self._supervisor.history_repair
        self._directory = DataDirectory(self._context, metadata, self.history_repair)
        self.replacement_observers = self._directory.replacement_observers
        self._departure = Departure(
            self._context, self._runner, self._lifecycle, self._supervisor, self._snapshot_writer
        )

    @property
    def is_serving(self) -> bool:
        """Whether this member is in the pool and in contact with it, so that it may accept steps."""
        return not self._supervisor.unavailable_reason

    @property
    def holds_copies(self) -> bool:
        """See `MonitoredDisk.holds_copies`."""
        return self._context.disk.holds_copies

    @property
    def lineage_id(self) -> str:
        """See `PoolRecord.lineage_id`. Empty until this member has read the record."""
        return self._context.view.record.lineage_id

    @property
    def recovered_version(self) -> int | None:
        """The version that the last `recover-metadata` stored, or None if that has stored none."""
        recovery = self._context.view.record.recovery
        return (recovery.version or None) if recovery else None

    def get_durability_policy(self) -> DurabilityPolicy:
        """Return what new data must meet to count as durable. The epoch's members can meet it."""
        return get_attainable_policy(member.zone for member in self._context.view.record.members)

    def describe_unmet_policy(self) -> str:
        """Return why the pool has too few servers or zones to ack, or an empty string."""
        return self._supervisor.describe_unmet_policy()

    def get_rollback_evidence(self) -> str:
        """Return the evidence of an unconfirmed rollback, even before the members have committed it."""
        command = self.get_pending_rollback()
        return self.ledger.control.rollback_evidence or (command.evidence if command else "")

    def get_ticket_limit(self) -> TicketLimit | None:
        """Return None once an operator has confirmed a later rollback."""
        limit, control = self._context.view.record.ticket_limit, self.ledger.control
        return limit if limit and (limit.timeline == control.timeline or control.rollback_evidence) else None

    def get_pending_rollback(self) -> RecordRollback | None:
        """Return the command that the record requires before this member serves any device."""
        command = self._context.view.record.pending_rollback
        return command if command and command.timeline > self.ledger.control.timeline else None

    async def run(self, check_settings: SettingsCheck | None = None) -> None:
        """Take part in the pool until `leave` completes. Raises PoolMismatchError.

        check_settings runs once the pool is found. It returns the settings that disks and backups keep.
        """
        hang_detection = asyncio.create_task(self._context.disk.detect_hangs())
        try:
            await run_until_first(self._run_tasks(check_settings), self._departure.hand_over_copies())
            await self._departure.persist_version()
            await self._departure.deregister_member()
        except PoolMismatchError as error:
            if isinstance(error, LostCommitError):
                await self._directory.report_lost_commit(error)
            await self._departure.persist_version()
            raise
        finally:
            self._lifecycle.stop()
            self._supervisor.update_availability("stopped")
            await cancel_tasks([hang_detection])

    async def check_directory(self) -> None:
        """Raise OSError unless the data directory is one that this member has accepted."""
        await self._context.disk.check_marker()

    def set_checkpoint_probe(self, list_versions: Callable[[], frozenset[int]]) -> None:
        """Register a fast call for the checkpoints with a durable local copy. Joining can depend on them."""
        self._supervisor.list_checkpoint_versions = list_versions

    def set_checkpoint_space(self, has_space: bool) -> None:
        """Without the disk space for its copies of the checkpoints, this member joins without them."""
        self._supervisor.has_checkpoint_space = has_space

    def get_checkpoint_copies(self) -> CheckpointCopies:
        heartbeats = [*self._context.peers.get_heartbeats().values(), self._supervisor.build_heartbeat()]
        return CheckpointCopies(heartbeats, self._context.info.member_id)

    def trace_rounds(self, tracer: RoundTracer) -> None:
        self._runner.tracer = tracer

    def leave(self) -> None:
        """Leave at a round boundary. `run` returns once the others hold this member's copies."""
        self.history.is_leaving = True
        self._lifecycle.request_leave()

    def get_status(self) -> MemberStatus:
        context, runner = self._context, self._runner
        record = context.view.record
        if self._lifecycle.state.phase is Phase.STOPPED:
            state = MemberState.LEFT
        elif self._supervisor.is_copying_history:
            state = MemberState.COPYING_HISTORY
        elif context.info not in record.members:
            state = MemberState.JOINING if self._lifecycle.state.is_caught_up else MemberState.CATCHING_UP
        elif self.is_serving and record.commit_epoch == record.epoch:
            state = MemberState.SERVING
        else:
            state = MemberState.RECONFIGURING
        return MemberStatus(
            member_id=context.info.member_id,
            pool_id=record.pool_id,
            state=state,
            detail=self._supervisor.unavailable_reason,
            epoch=record.epoch,
            version=self.ledger.version,
            committed_version=record.version,
            committed_step_count=record.step_count,
            snapshot_version=record.snapshot_version,
            members=list(record.members),
            coordinator_rank=runner.coordinator_rank if runner.logged_epoch == record.epoch else 0,
            registered_members=context.view.get_registered_members(),
            copy_count=self._count_copies(context.peers.get_heartbeats()),
            policy=record.get_required_policy(context.settings),
            has_full_history=self._lifecycle.state.is_caught_up and self.history_repair.gaps == (),
            aborted_round_count=runner.aborted_round_count,
        )

    def count_copies_on(self, servers: Collection[MemberInfo]) -> int:
        """Return the copy count of the last round, on the disks of this member and of servers."""
        heartbeats = self._context.peers.get_heartbeats()
        return self._count_copies({key: peer for key, peer in heartbeats.items() if peer.info in servers})

    def get_member_urls(self) -> list[str]:
        """Return the distinct URLs of the epoch's members, in rank order."""
        return list(dict.fromkeys(info.url for info in self._context.view.record.members))

    def get_peer_loads(self) -> list[tuple[MemberInfo, bytes]]:
        """Return the load report of each other member that can take uploads."""
        members = set(self._context.view.record.members)
        return [
            (heartbeat.info, heartbeat.load_report)
            for heartbeat in self._context.peers.get_heartbeats().values()
            if heartbeat.info in members and heartbeat.is_eligible and not heartbeat.is_leaving
        ]

    def list_unavailable_servers(self) -> list[MemberInfo]:
        """Return the other servers that probably refuse steps: non-members, and `_list_stopped_members`."""
        view = self._context.view
        others = {*view.get_registered_members()} - {*view.record.members, self._context.info}
        return [*others, *self._list_stopped_members()]

    def has_pool_stopped(self) -> bool:
        """Return whether this server is in contact with most members, and they cannot serve either."""
        return 2 * (len(self._list_stopped_members()) + 1) > len(self._context.view.record.members)

    def _list_stopped_members(self) -> list[MemberInfo]:
        """Return the reachable members that cannot serve. In a minority, that is all of them."""
        members = self._context.view.record.members
        peers = [peer for peer in self._context.peers.get_heartbeats(0.5).values() if peer.info in members]
        is_minority = self._context.info in members and 2 * (len(peers) + 1) < len(members)
        return [peer.info for peer in peers if is_minority or not peer.is_eligible]

    async def wait_until_current(self) -> int:
        """Return this member's version once it includes every step acked before the call."""
        context = self._context

        def can_trust_store() -> bool:
            # A server that can prove a restore of the metadata store gets time to fence it.
            return context.info in context.view.record.members or context.view.has_grace_period_elapsed

        # A server can catch up from its own disk before its first poll of the store has ended.
        is_store_reachable = context.view.is_connected or not context.view.has_polled
        if self._lifecycle.state.is_caught_up and is_store_reachable and not can_trust_store():
            await context.signal.wait_until(can_trust_store, context.settings.lag_timeout_seconds)
        if not (self._lifecycle.state.is_caught_up and can_trust_store()):
            raise PoolUnavailableError(self._supervisor.unavailable_reason)
        await wait_for_read_quorum(context)
        try:
            version = (await context.view.read_record()).version
        except (MetadataUnavailableError, PoolMismatchError) as error:
            raise PoolUnavailableError(str(error)) from error
        if not await context.signal.wait_until(
            lambda: (own_version := context.replica.readable_version) is not None and own_version >= version,
            context.settings.lag_timeout_seconds,
        ):
            raise PoolUnavailableError(f"this server has not reached the committed version={version}")
        if not await context.signal.wait_until(self._has_all_copies, context.settings.lag_timeout_seconds):
            raise PoolUnavailableError(f"the pool is restoring the copies of version={self.ledger.version}")
        return self.ledger.version

    def check_sequence(self, device_key: int, sequence: int, chain_hash: bytes) -> Ack | Rejection | None:
        """See `Ledger.check_sequence`. Withholds an ack that lacks copies; a round then answers the retry."""
        result = self.ledger.check_sequence(device_key, sequence, chain_hash)
        return None if isinstance(result, Ack) and not self._has_all_copies() else result

    @asynccontextmanager
    async def hold_version(self) -> AsyncIterator[int]:
        """Keep the weights and the ledger unchanged. The whole pool waits meanwhile."""
        async with self._context.replica.lock:
            version = self._context.replica.version
            if version is None or not self._lifecycle.state.is_caught_up:
                raise PoolUnavailableError("this server is copying the committed state")
            yield version

    @asynccontextmanager
    async def hold_state(self) -> AsyncIterator[HeldState]:
        """See `state_export.hold_state`. The state includes every step acked before the call."""
        await self.wait_until_current()
        async with hold_state(self._context, self.hold_version(), self._directory.shared_settings) as state:
            yield state

    async def shrink_pool(self, request: ShrinkRequest) -> PoolSize:
        """See `policy.shrink_pool`."""
        return await shrink_pool(self._context, request)

    async def set_policy(self, request: PolicyRequest) -> PoolSize:
        return await set_policy(self._context, request)

    async def execute_command(self, command: Command) -> int:
        """Commit command and return the version that contains it."""
        version = await self._runner.execute_command(command) if self.is_serving else None
        if version is None:
            raise PoolUnavailableError(self._supervisor.unavailable_reason)
        return version

    async def _commit_rollbacks_forever(self) -> None:
        while True:
            await self._context.signal.wait_until(self.get_pending_rollback)
            if command := self.get_pending_rollback():
                with suppress(PoolUnavailableError):
                    await self.execute_command(
                        replace(command, previous_timeline=self.ledger.control.timeline)
                    )
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _run_tasks(self, check_settings: SettingsCheck | None) -> None:
        await self._directory.open(check_settings, self._supervisor.update_availability)
        await run_until_first(
            self._context.view.poll_forever(self._supervisor.get_connectivity),
            self._context.peers.serve_requests(self._transfer.handle_query),
            self._supervisor.send_heartbeats_forever(),
            self._supervisor.run_reconfiguration_loop(),
            complete_handovers_forever(self._context, self._runner),
            self.history_repair.repair_forever(),
            self._directory.maintain_files(lambda: self._lifecycle.state.is_caught_up),
            self._commit_rollbacks_forever(),
            self._context.log_writer.write_forever(),
            self._snapshot_writer.watch_copies_forever(),
            self._lifecycle.follow_pool(self._supervisor.update_availability),
        )

    def _count_copies(self, peer_heartbeats: Mapping[str, Heartbeat]) -> int:
        context = self._context
        heartbeats = {**peer_heartbeats, context.info.member_id: self._supervisor.build_heartbeat()}
        return count_copies(context.view.record, heartbeats, context.replica.trainer.tile_sizes)

    def _has_all_copies(self) -> bool:
        """Return whether the ledger's version is known to have been synced by a quorum."""
        record = self._context.view.record
        return self.ledger.version + (record.lacks_copies is True) <= record.version
