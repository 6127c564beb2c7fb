"""One server's part in the replicated state machine."""

import asyncio
import logging
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping
from contextlib import asynccontextmanager, suppress
from functools import partial

from msgspec.structs import replace

from splittune.common.concurrency import ChangeSignal, cancel_tasks, get_time, run_until_first
from splittune.engine.interface import Trainer
from splittune.job.pool_settings import get_max_logged_round_count
from splittune.protocol.control import Command, RecordRollback
from splittune.protocol.durability import DurabilityPolicy, get_attainable_policy, is_durable
from splittune.protocol.messages import Ack, Rejection
from splittune.protocol.operator import PolicyRequest, PoolSize, ShrinkRequest
from splittune.replication.cluster.activity import ActivityMonitor
from splittune.replication.cluster.peers import Peers
from splittune.replication.cluster.pool_view import POLL_INTERVAL_SECONDS, PoolView
from splittune.replication.context import MemberContext
from splittune.replication.exchange.timeline import RoundTracer
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.peer_messages import Heartbeat
from splittune.replication.formats.pool_record import LostCommitError, PoolRecord, TicketLimit
from splittune.replication.formats.round_log import RoundLog
from splittune.replication.formats.start_files import START_FILE_NAMES, StartFiles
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
from splittune.replication.lineage.lost_commits import has_ancestor_round, may_contain_last_step
from splittune.replication.lineage.read_quorum import wait_for_read_quorum
from splittune.replication.lineage.report_checks import wait_until_reports_checked
from splittune.replication.membership.checkpoint_copies import CheckpointCopies
from splittune.replication.membership.copies import count_copies
from splittune.replication.membership.history_handover import hand_over_history, wait_until_history_checked
from splittune.replication.membership.lifecycle import Lifecycle, Phase
from splittune.replication.membership.policy import set_policy, shrink_pool
from splittune.replication.membership.supervisor import STOP_SIGNAL_SKEW_SECONDS, Supervisor
from splittune.replication.migrations.spilled_tiles import delete_spilled_tiles
from splittune.replication.ports import (
    Disk,
    MetadataFullError,
    MetadataStore,
    MetadataUnavailableError,
    Network,
)
from splittune.replication.recovery.catch_up import RETRY_INTERVAL_SECONDS, StateTransfer
from splittune.replication.recovery.rescue import SnapshotWriter
from splittune.replication.recovery.roll_forward import roll_record_forward
from splittune.replication.recovery.startup import (
    check_member_id_unused,
    fence_restored_store,
    open_pool,
    repair_record,
)
from splittune.replication.recovery.state_export import HeldState, hold_state
from splittune.replication.rounds.runner import EpochRunner
from splittune.replication.state.ledger import Ledger
from splittune.replication.state.replica import Replica
from splittune.replication.storage.committed_log import CommittedLog
from splittune.replication.storage.log_scrub import scrub_log_forever
from splittune.replication.storage.log_writer import LogWriter
from splittune.replication.storage.monitored_disk import MARKER_NAME, MonitoredDisk

_WRITE_TIMEOUT_FACTOR = 4  # Of the lag timeout. Commits do not wait for a slow disk, but its reads hang too.
_LEAVE_TIMEOUT_FACTOR = 3  # Of the lag timeout: for catching up, and again for the epoch without this member.
_logger = logging.getLogger(__name__)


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
        self._history_files = HistoryFiles(disk)
        self._start_files = StartFiles(disk)
        self.ledger = Ledger(settings.job_id, settings.token_budget, settings.access_rules)
        self.history = StepHistory(self._history_files, self.ledger, peers, info, disk, self._has_all_copies)
        replica = Replica(trainer, self.ledger, signal)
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
        self.replacement_observers: list[Callable[[], None]] = []  # Called for each new data directory.
        self._metadata = metadata
        self._shared_settings = b""
        self._is_start_recorded = False
        self._snapshot_writer = SnapshotWriter(self._context, self._count_copies)
        self._transfer = StateTransfer(self._context)
        self._runner = EpochRunner(self._context, self._transfer)
        self._lifecycle = Lifecycle(self._context, self._runner, self._transfer, rng)
        self._supervisor = Supervisor(self._context, self._runner, self._transfer, self._lifecycle)
        self.history_repair = self._supervisor.history_repair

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

    async def run(self, check_settings: Callable[[], Awaitable[bytes]] | None = None) -> None:
        """Take part in the pool until `leave` completes. Raises PoolMismatchError.

        check_settings runs once the pool is found. It returns the settings that disks and backups keep.
        """
        hang_detection = asyncio.create_task(self._context.disk.detect_hangs())
        try:
            await run_until_first(self._run_tasks(check_settings), self._hand_over_copies())
            await self._persist_version()
            if not self._is_holder():
                with suppress(MetadataUnavailableError):
                    await self._context.view.deregister_member()
        except PoolMismatchError as error:
            if isinstance(error, LostCommitError):
                await self._report_lost_commit(error)
            await self._persist_version()
            raise
        finally:
            self._lifecycle.stop()
            self._supervisor.unavailable_reason = "stopped"
            self._runner.refuse_pending_work()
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
        async with hold_state(self._context, self.hold_version(), self._shared_settings) as state:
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

    async def _report_lost_commit(self, error: LostCommitError) -> None:
        context = self._context
        with suppress(MetadataUnavailableError, OSError):
            await fence_restored_store(
                context.info.member_id,
                self._metadata,
                context.log,
                self._history_files,
                context.view.record,
                error,
            )

    async def _commit_rollbacks_forever(self) -> None:
        while True:
            await self._context.signal.wait_until(self.get_pending_rollback)
            if command := self.get_pending_rollback():
                with suppress(PoolUnavailableError):
                    await self.execute_command(
                        replace(command, previous_timeline=self.ledger.control.timeline)
                    )
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    def _is_identity_write_due(self) -> bool:
        return self._context.log.needs_identity_write and self._context.view.record.has_current_format

    async def _record_start(self) -> None:
        self._is_start_recorded, log, record = True, self._context.log, self._context.view.record
        try:
            if self._is_identity_write_due():
                await log.write_pool_id(record.pool_id, record.job_id, record.base_digest)
            await self._start_files.record_start(self._context.info.incarnation, self._shared_settings)
        except OSError:  # A full disk must still be read.
            self._is_start_recorded = False

    async def _restore_start_files_forever(self) -> None:
        """The files tell a recovery that this disk knows its member's last round, so they wait for that."""
        context = self._context
        while True:
            await context.signal.wait_until(
                lambda: (
                    (not self._is_start_recorded or self._is_identity_write_due())
                    and self.holds_copies
                    and context.committed_log.has_last_manifest(context.view.record)
                )
            )
            await self._record_start()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _run_tasks(self, check_settings: Callable[[], Awaitable[bytes]] | None) -> None:
        await self._open_pool(check_settings)
        await run_until_first(
            self._context.view.poll_forever(self._supervisor.get_connectivity),
            self._context.peers.serve_requests(self._transfer.handle_query),
            self._supervisor.send_heartbeats_forever(),
            self._supervisor.run_reconfiguration_loop(),
            self.history_repair.repair_forever(),
            self._flush_history_forever(),
            self._truncate_log_forever(),
            self._commit_rollbacks_forever(),
            self._restore_start_files_forever(),
            self._context.log_writer.write_forever(),
            scrub_log_forever(
                self._context.log, self._context.committed_log, lambda: self._context.view.record
            ),
            self._monitor_disk(),
            self._snapshot_writer.watch_copies_forever(),
            self._lifecycle.follow_pool(self._supervisor.update_availability),
        )

    async def _persist_version(self) -> None:
        """Heartbeats continue meanwhile, so that servers which stop together confirm each other's copies."""
        self._lifecycle.stop()
        await run_until_first(
            self._snapshot_writer.persist_version(), self._supervisor.send_heartbeats_forever()
        )

    async def _monitor_disk(self) -> None:
        context = self._context

        async def check_directory(disk: Disk) -> None:
            record, log, files = context.view.record, RoundLog(disk), HistoryFiles(disk)
            try:
                record = await open_pool(record.job_id, record.base_digest, self._metadata, log, files)
            except MetadataUnavailableError:  # The write from memory must not need the store.
                if await log.has_pool_id() or await log.list_entries() or await files.list_segments():
                    raise
                await log.write_pool_id(record.pool_id, record.job_id, record.base_digest)
            if not (
                await self.history.compare_last_records(
                    files, partial(may_contain_last_step, record, log, files)
                )
                or await has_ancestor_round(log, record, await files.get_last_step_number())
            ):
                raise OSError(
                    "no peer can confirm the step history in the new data directory; use an empty one"
                )

        def update_files(lost_names: Collection[str], found_names: Collection[str]) -> None:
            context.committed_log.update_files(lost_names, found_names)
            self.history_repair.update_files(lost_names, found_names)
            if MARKER_NAME in lost_names:
                self.history_repair.start_replacement()
                self._notify_replacement_observers()
            if not START_FILE_NAMES.isdisjoint(lost_names):
                self._is_start_recorded = False
                context.signal.notify()

        await context.disk.monitor_forever(check_directory, update_files)

    def _notify_replacement_observers(self) -> None:
        for observer in self.replacement_observers:
            observer()

    async def _open_pool(self, check_settings: Callable[[], Awaitable[bytes]] | None) -> None:
        context = self._context
        base_digest = await context.replica.trainer.compute_digest()
        while True:
            try:
                context.view.predecessor = await check_member_id_unused(context.info, self._metadata)
                await repair_record(self._metadata)
                async with context.disk.open_directory():
                    await self._load_directory(base_digest, check_settings)
                return
            except PermissionError:  # A wrong owner or mode is no failure of the disk.
                raise
            except (MetadataUnavailableError, OSError) as error:
                _logger.warning("cannot start yet: %s", error)
                if isinstance(error, OSError):
                    self._notify_replacement_observers()
                self._supervisor.update_availability()
                if isinstance(error, MetadataFullError):
                    self._supervisor.unavailable_reason = str(error)
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _load_directory(
        self, base_digest: bytes, check_settings: Callable[[], Awaitable[bytes]] | None
    ) -> None:
        context, member_id = self._context, self._context.info.member_id
        stores = self._metadata, context.log, self._history_files
        read_checked_record = partial(open_pool, context.settings.job_id, base_digest, *stores)

        async def check_server() -> None:
            await read_checked_record()
            if check_settings:
                await check_settings()

        def report_wait(reason: str) -> None:
            self._supervisor.unavailable_reason = reason

        await wait_until_reports_checked(member_id, *stores, check_server, report_wait)
        await roll_record_forward(member_id, *stores, context.replica.trainer.tile_sizes)
        record = await read_checked_record()
        await context.disk.accept_directory()
        if not await context.log.has_pool_id():  # The directory was emptied after its check.
            record = await read_checked_record()
        context.view.record = record
        self._shared_settings = await check_settings() if check_settings else b""
        await self._record_start()
        await self.history.store.load_coverage()

    async def _flush_history_forever(self) -> None:
        """Write each round's records without waiting for the next round, which an idle pool never starts."""
        while True:
            await self._context.signal.wait_until(lambda: not self.history.is_flushed)
            try:
                await self.history.flush_records()
            except OSError:  # The next round repeats the write and reports the failure.
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _truncate_log_forever(self) -> None:
        await self.history.is_verified.wait()  # Otherwise the log may be the only copy of acked rounds.
        # If every copy of the last version is lost, an obsolete log is the best that a recovery can use.
        await self._context.signal.wait_until(lambda: self._lifecycle.state.is_caught_up)
        truncated_at = None
        while True:
            record = self._context.view.record
            if not record.lacks_copies and truncated_at != (record.epoch, record.snapshot_version):
                truncated_at = (record.epoch, record.snapshot_version)
                await self._context.committed_log.delete_obsolete_entries(record)
                with suppress(OSError):
                    await delete_spilled_tiles(self._context.disk, record.version)
            await self._wait_for_record_change(record, None)

    async def _wait_for_record_change(self, record: PoolRecord, timeout_seconds: float | None) -> None:
        context = self._context
        await context.signal.wait_until(lambda: context.view.record is not record, timeout_seconds)

    def _count_copies(self, peer_heartbeats: Mapping[str, Heartbeat]) -> int:
        context = self._context
        heartbeats = {**peer_heartbeats, context.info.member_id: self._supervisor.build_heartbeat()}
        return count_copies(context.view.record, heartbeats, context.replica.trainer.tile_sizes)

    def _has_all_copies(self) -> bool:
        """Return whether the ledger's version is known to have been synced by a quorum."""
        record = self._context.view.record
        return self.ledger.version + (record.lacks_copies is True) <= record.version

    def _is_holder(self) -> bool:
        return self._context.view.record.has_holder(self._context.info.member_id)

    async def _hand_over_copies(self) -> None:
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
            self.history_repair.settled_server_count,
            lambda: self._supervisor.list_checkpoint_versions() if context.disk.is_readable else frozenset(),
        )
        if self.ledger.version:  # `SnapshotWriter` needs the version that was committed without this member.
            await context.signal.wait_until(
                lambda: context.replica.version == context.view.record.version,
                context.settings.peer_timeout_seconds,
            )
        await self._snapshot_writer.wait_for_durable_copy(pool_stop_time)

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
            await self._wait_for_record_change(record, RETRY_INTERVAL_SECONDS / 4)
