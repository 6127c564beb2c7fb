"""Opens a member's data directory, and keeps its files in order while the member runs."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from functools import partial

from splittune.common.concurrency import run_until_first
from splittune.replication.cluster.pool_view import POLL_INTERVAL_SECONDS
from splittune.replication.context import MemberContext
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.pool_record import LostCommitError
from splittune.replication.formats.round_log import RoundLog
from splittune.replication.formats.start_files import START_FILE_NAMES, StartFiles
from splittune.replication.lineage.lost_commits import has_ancestor_round, may_contain_last_step
from splittune.replication.lineage.report_checks import wait_until_reports_checked
from splittune.replication.migrations.spilled_tiles import delete_spilled_tiles
from splittune.replication.ports import (
    Disk,
    MetadataFullError,
    MetadataStore,
    MetadataUnavailableError,
)
from splittune.replication.recovery.history_repair import HistoryRepair
from splittune.replication.recovery.roll_forward import roll_record_forward
from splittune.replication.recovery.startup import (
    check_member_id_unused,
    fence_restored_store,
    open_pool,
    repair_record,
)
from splittune.replication.storage.log_scrub import scrub_log_forever
from splittune.replication.storage.monitored_disk import MARKER_NAME

SettingsCheck = Callable[[], Awaitable[bytes]]
_logger = logging.getLogger(__name__)


class DataDirectory:
    def __init__(
        self, context: MemberContext, metadata: MetadataStore, history_repair: HistoryRepair
    ) -> None:
        self.replacement_observers: list[Callable[[], None]] = []  # Called for each new data directory.
        self.shared_settings = b""  # Those that disks and backups keep.
        self._context = context
        self._metadata = metadata
        self._history_repair = history_repair
        self._history_files = context.history.store.files
        self._start_files = StartFiles(context.disk)
        self._is_start_recorded = False

    async def open(self, check_settings: SettingsCheck | None, report_wait: Callable[[str], None]) -> None:
        """Return once the directory belongs to the pool. report_wait receives a delay's cause, if known."""
        context = self._context
        base_digest = await context.replica.trainer.compute_digest()
        while True:
            try:
                context.view.predecessor = await check_member_id_unused(context.info, self._metadata)
                await repair_record(self._metadata)
                async with context.disk.open_directory():
                    await self._load_directory(base_digest, check_settings, report_wait)
                return
            except PermissionError:  # A wrong owner or mode is no failure of the disk.
                raise
            except (MetadataUnavailableError, OSError) as error:
                _logger.warning("cannot start yet: %s", error)
                if isinstance(error, OSError):
                    self._notify_replacement_observers()
                report_wait(str(error) if isinstance(error, MetadataFullError) else "")
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def maintain_files(self, is_caught_up: Callable[[], bool]) -> None:
        """Run until cancelled."""
        context = self._context
        await run_until_first(
            self._flush_history_forever(),
            self._truncate_log_forever(is_caught_up),
            self._restore_start_files_forever(),
            scrub_log_forever(context.log, context.committed_log, lambda: context.view.record),
            self._monitor_disk(),
        )

    async def report_lost_commit(self, error: LostCommitError) -> None:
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

    async def _load_directory(
        self, base_digest: bytes, check_settings: SettingsCheck | None, report_wait: Callable[[str], None]
    ) -> None:
        context, member_id = self._context, self._context.info.member_id
        stores = self._metadata, context.log, self._history_files
        read_checked_record = partial(open_pool, context.settings.job_id, base_digest, *stores)

        async def check_server() -> None:
            await read_checked_record()
            if check_settings:
                await check_settings()

        await wait_until_reports_checked(member_id, *stores, check_server, report_wait)
        await roll_record_forward(member_id, *stores, context.replica.trainer.tile_sizes)
        record = await read_checked_record()
        await context.disk.accept_directory()
        if not await context.log.has_pool_id():  # The directory was emptied after its check.
            record = await read_checked_record()
        context.view.record = record
        self.shared_settings = await check_settings() if check_settings else b""
        await self._record_start()
        await self._context.history.store.load_coverage()

    def _is_identity_write_due(self) -> bool:
        return self._context.log.needs_identity_write and self._context.view.record.has_current_format

    async def _record_start(self) -> None:
        self._is_start_recorded, log, record = True, self._context.log, self._context.view.record
        try:
            if self._is_identity_write_due():
                await log.write_pool_id(record.pool_id, record.job_id, record.base_digest)
            await self._start_files.record_start(self._context.info.incarnation, self.shared_settings)
        except OSError:  # A full disk must still be read.
            self._is_start_recorded = False

    async def _restore_start_files_forever(self) -> None:
        """The files tell a recovery that this disk knows its member's last round, so they wait for that."""
        context = self._context
        while True:
            await context.signal.wait_until(
                lambda: (
                    (not self._is_start_recorded or self._is_identity_write_due())
                    and context.disk.holds_copies
                    and context.committed_log.has_last_manifest(context.view.record)
                )
            )
            await self._record_start()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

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
                await self._context.history.compare_last_records(
                    files, partial(may_contain_last_step, record, log, files)
                )
                or await has_ancestor_round(log, record, await files.get_last_step_number())
            ):
                raise OSError(
                    "no peer can confirm the step history in the new data directory; use an empty one"
                )

        def update_files(lost_names: Collection[str], found_names: Collection[str]) -> None:
            context.committed_log.update_files(lost_names, found_names)
            self._history_repair.update_files(lost_names, found_names)
            if MARKER_NAME in lost_names:
                self._history_repair.start_replacement()
                self._notify_replacement_observers()
            if not START_FILE_NAMES.isdisjoint(lost_names):
                self._is_start_recorded = False
                context.signal.notify()

        await context.disk.monitor_forever(check_directory, update_files)

    def _notify_replacement_observers(self) -> None:
        for observer in self.replacement_observers:
            observer()

    async def _flush_history_forever(self) -> None:
        """Write each round's records without waiting for the next round, which an idle pool never starts."""
        while True:
            await self._context.signal.wait_until(lambda: not self._context.history.is_flushed)
            try:
                await self._context.history.flush_records()
            except OSError:  # The next round repeats the write and reports the failure.
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _truncate_log_forever(self, is_caught_up: Callable[[], bool]) -> None:
        await (
            self._context.history.is_verified.wait()
        )  # Otherwise the log may be the only copy of acked rounds.
        # If every copy of the last version is lost, an obsolete log is the best that a recovery can use.
        await self._context.signal.wait_until(is_caught_up)
        truncated_at = None
        while True:
            record = self._context.view.record
            if not record.lacks_copies and truncated_at != (record.epoch, record.snapshot_version):
                truncated_at = (record.epoch, record.snapshot_version)
                await self._context.committed_log.delete_obsolete_entries(record)
                with suppress(OSError):
                    await delete_spilled_tiles(self._context.disk, record.version)
            await self._context.view.wait_for_change(record)
