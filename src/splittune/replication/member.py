"""One server's part in the replicated state machine."""

import asyncio
import random
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager

from splittune.common.buffers import Buffer
from splittune.common.concurrency import ChangeSignal, cancel_tasks, run_until_first
from splittune.engine.interface import Trainer
from splittune.job.pool_settings import get_max_logged_round_count
from splittune.protocol.control import Command
from splittune.protocol.durability import DurabilityPolicy, get_attainable_policy
from splittune.protocol.operator import PolicyRequest, PoolSize, ShrinkRequest
from splittune.replication.cluster.activity import ActivityMonitor
from splittune.replication.cluster.peers import Peers
from splittune.replication.cluster.pool_view import PoolView
from splittune.replication.context import MemberContext
from splittune.replication.exchange.timeline import RoundTracer
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.pool_record import LEDGER_PART, LostCommitError, get_part_blob_name
from splittune.replication.formats.round_log import RoundLog
from splittune.replication.history.step_history import StepHistory
from splittune.replication.interface import (
    MemberInfo,
    MemberSettings,
    PoolMismatchError,
    PoolUnavailableError,
    StepSource,
)
from splittune.replication.membership.current_reads import CurrentReads
from splittune.replication.membership.departure import Departure
from splittune.replication.membership.lifecycle import Lifecycle
from splittune.replication.membership.log_handover import complete_handovers_forever
from splittune.replication.membership.policy import set_policy, shrink_pool
from splittune.replication.membership.pool_report import PoolReport
from splittune.replication.membership.rollbacks import Rollbacks
from splittune.replication.membership.supervisor import Supervisor
from splittune.replication.ports import Disk, MetadataStore, Network
from splittune.replication.recovery.catch_up import StateTransfer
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
    """Connects the parts, and runs their tasks. All methods run on the event loop that awaits `run`."""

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
        self.history = StepHistory(
            HistoryFiles(disk),
            self.ledger,
            peers,
            info,
            disk,
            lambda: view.record.has_all_copies(self.ledger.version),
        )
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
        self._transfer = StateTransfer(self._context)
        self._runner = EpochRunner(self._context, self._transfer)
        self._lifecycle = Lifecycle(self._context, self._runner, self._transfer, rng)
        self._supervisor = Supervisor(self._context, self._runner, self._transfer, self._lifecycle)
        self.history_repair = self._supervisor.history_repair
        self._directory = DataDirectory(self._context, metadata, self.history_repair)
        self.replacement_observers = self._directory.replacement_observers
        report = PoolReport(self._context, self._runner, self._lifecycle, self._supervisor)
        self._snapshot_writer = SnapshotWriter(self._context, report.count_copies)
        self._reads = CurrentReads(self._context, self._lifecycle, self._supervisor)
        self._rollbacks = Rollbacks(self._context)
        self._departure = Departure(
            self._context, self._runner, self._lifecycle, self._supervisor, self._snapshot_writer
        )

        # The calls that one part answers alone.
        self.get_status = report.get_status
        self.count_copies_on = report.count_copies_on
        self.get_checkpoint_copies = report.get_checkpoint_copies
        self.get_member_urls = report.get_member_urls
        self.get_peer_loads = report.get_peer_loads
        self.list_unavailable_servers = report.list_unavailable_servers
        self.has_pool_stopped = report.has_pool_stopped
        self.check_sequence = self._reads.check_sequence
        self.hold_version = self._reads.hold_version
        self.get_rollback_evidence = self._rollbacks.get_rollback_evidence
        self.get_ticket_limit = self._rollbacks.get_ticket_limit
        self.get_pending_rollback = self._rollbacks.get_pending_rollback
        self.describe_unmet_policy = self._supervisor.describe_unmet_policy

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

    async def prepare_log_entry(self, key: str, updates: Sequence[Buffer]) -> None:
        """See `RoundLog.prepare_blobs`. Of each tile's update, it writes those that this member holds."""
        context = self._context
        parts = context.view.record.list_held_parts(
            context.info.member_id, context.replica.trainer.tile_sizes
        )
        if blobs := {get_part_blob_name(part): updates[part] for part in parts if part != LEDGER_PART}:
            await context.log.prepare_blobs(key, blobs)

    async def delete_prepared_entry(self, key: str) -> None:
        await self._context.log.delete_prepared_blobs(key)

    def set_checkpoint_probe(self, list_versions: Callable[[], frozenset[int]]) -> None:
        """Register a fast call for the checkpoints with a durable local copy. Joining can depend on them."""
        self._supervisor.list_checkpoint_versions = list_versions

    def set_checkpoint_space(self, has_space: bool) -> None:
        """Without the disk space for its copies of the checkpoints, this member joins without them."""
        self._supervisor.has_checkpoint_space = has_space

    def trace_rounds(self, tracer: RoundTracer) -> None:
        self._runner.tracer = tracer

    def leave(self) -> None:
        """Leave at a round boundary. `run` returns once the others hold this member's copies."""
        self.history.is_leaving = True
        self._lifecycle.request_leave()

    async def wait_until_current(self) -> int:
        """See `CurrentReads.wait_until_current`."""
        return await self._reads.wait_until_current()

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
            self._rollbacks.commit_rollbacks_forever(self.execute_command),
            self._context.log_writer.write_forever(),
            self._snapshot_writer.watch_copies_forever(),
            self._lifecycle.follow_pool(self._supervisor.update_availability),
        )
