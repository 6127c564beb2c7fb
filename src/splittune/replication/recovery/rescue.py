"""One rule: a member that cannot confirm COPY_COUNT durable copies of its version writes it (journal/0252).

So does one that finds them all in one other zone. It writes an ordinary snapshot of all parts, while the pool
waits and before its process exits. That needs neither the metadata store nor another member.
"""

import asyncio
import logging
from collections.abc import Callable, Mapping
from contextlib import suppress

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.concurrency import cancel_tasks, get_time
from splittune.protocol.durability import COPY_COUNT
from splittune.replication.context import MemberContext
from splittune.replication.formats.peer_messages import FetchManifest, Heartbeat
from splittune.replication.formats.pool_record import Manifest, PoolRecord
from splittune.replication.formats.round_log import EntryKind, LogEntry

_POLL_INTERVAL_SECONDS = 0.25
# The next commit restores the copies at less cost, so each remaining copy gives it some time.
_DELAY_PER_COPY_SECONDS = 0.75
_RETRY_INTERVAL_SECONDS = 4.0
_LOG_INTERVAL_SECONDS = 30.0
_CONFIRMATION_TIMEOUT_FRACTION = 0.4  # Of the peer timeout: two heartbeat intervals.
_logger = logging.getLogger(__name__)


class SnapshotWriter:
    def __init__(
        self, context: MemberContext, count_copies: Callable[[Mapping[str, Heartbeat]], int]
    ) -> None:
        """count_copies returns the copy count of `context.view.record`, given the peers' heartbeats."""
        self._context = context
        self._count_copies = count_copies
        self._lock = asyncio.Lock()

    async def watch_copies_forever(self) -> None:
        context = self._context
        exposure: tuple[LogEntry, float] | None = None  # The snapshot that is needed, and since when.
        while True:
            previous_version = context.view.record.version
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            if context.disk.error and self._has_current_content():
                await self._cache_manifest(context.view.record)
            record, heartbeats = context.view.record, context.peers.get_heartbeats()
            copy_count = self._count_copies(heartbeats)
            lacks_copies = copy_count < min(COPY_COUNT, len(record.holders)) or (
                record.version == previous_version
                and len({holder.zone for holder in record.holders}) > 1
                and self._depends_on_other_zone(heartbeats)
            )
            if not lacks_copies or (entry := self._select_entry(record, copy_count)) is None:
                exposure = None
            elif exposure is None or exposure[0] != entry:
                # After a pause of this process, one poll may precede the peers' heartbeats.
                exposure = entry, get_time()
            elif get_time() - exposure[1] >= min(copy_count, COPY_COUNT - 1) * _DELAY_PER_COPY_SECONDS:
                if not (has_space := await self._make_space(copy_count)):
                    _logger.warning(
                        "copy_count=%d, but the disk has no space to write version=%d from memory",
                        copy_count,
                        record.version,
                    )
                if not (has_space and await self._write_version(record, copy_count)):
                    await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
                exposure = None

    async def wait_for_durable_copy(self, pool_stop_time: float) -> None:
        """Delay a planned stop while this member's memory may have the last copy of the committed version.

        Servers that have stopped as planned after pool_stop_time count with their last heartbeats.
        """
        context = self._context
        if not context.disk.holds_copies:  # The heartbeats of peers that have just failed must expire first.
            await asyncio.sleep(context.settings.peer_timeout_seconds)
        next_log_time = get_time() + context.settings.lag_timeout_seconds
        while self._has_current_content():
            record, heartbeats = (
                context.view.record,
                context.peers.heartbeats.get_leaving_heartbeats(pool_stop_time),
            )
            # A holder's disk outlasts a planned stop: `check-removal` refuses until a commit replaces it.
            heartbeats = {key: peer for key, peer in heartbeats.items() if record.has_holder(key)}
            if self._count_copies(heartbeats | context.peers.get_heartbeats()):
                return
            if get_time() >= next_log_time:
                next_log_time = get_time() + _LOG_INTERVAL_SECONDS
                _logger.warning(
                    "delaying the stop, because no disk has confirmed a copy of version=%d; give this server "
                    "a working data directory with free space, start another server, or run "
                    "`splittune backup --from-survivor` before you kill this process",
                    record.version,
                )
            has_failed = not await self._write_version(record, 0)  # Whatever the estimate of the free space.
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS if has_failed else _POLL_INTERVAL_SECONDS)

    async def persist_version(self) -> None:
        """Apply the rule before an exit. Only heartbeats that arrive after the call confirm a copy.

        It also applies if the remaining holders are fewer or in one zone, since they may be about to stop.
        """
        context = self._context
        # Even with nothing to write, a leaving peer needs these heartbeats, and any peer those of a holder.
        is_holder = context.view.record.has_holder(context.info.member_id)
        is_awaited = any(is_holder or peer.is_leaving for peer in context.peers.get_heartbeats().values())
        if is_awaited or self._select_entry(self._find_last_record(), 0):
            await asyncio.sleep(_CONFIRMATION_TIMEOUT_FRACTION * context.settings.peer_timeout_seconds)
            heartbeats = context.peers.get_heartbeats(_CONFIRMATION_TIMEOUT_FRACTION)
            copy_count = self._count_copies(heartbeats)
            if copy_count < COPY_COUNT or self._depends_on_other_zone(heartbeats):
                await self._write_version(self._find_last_record(), copy_count)

    def _has_current_content(self) -> bool:
        replica = self._context.replica
        version = replica.readable_version or min(version or 0 for version in replica.part_versions.values())
        return version > 0 and self._context.view.is_version_current(version)

    def _find_last_record(self) -> PoolRecord:
        """Return the current record, or an equivalent one of the version that a former holder has reached."""
        view, version = self._context.view, self._context.replica.version
        records = () if view.record.has_holder(self._context.info.member_id) else view.equivalent_records
        return next((record for record in records if record.version == version), view.record)

    async def _cache_manifest(self, record: PoolRecord) -> None:
        """A member with a failed disk logs no empty round, and the peers that did may be lost next."""
        if manifest := await self._fetch_manifest(record):
            self._context.committed_log.cache_manifest(record.get_round_entry(record.version), manifest)

    async def _fetch_manifest(self, record: PoolRecord) -> bytes:
        """Return record's manifest from memory, or if a peer sends it soon. `recover-metadata` needs it."""
        context, entry = self._context, record.get_round_entry(record.version)

        def is_committed(manifest: Buffer) -> bool:
            return msgspec.msgpack.decode(manifest, type=Manifest).compute_hash() == record.manifest_hash

        if (manifest := context.committed_log.get_cached_manifest(entry)) and is_committed(manifest):
            return manifest
        if context.committed_log.is_intact(entry, record):
            return b""
        query, peers = FetchManifest(entry.epoch, entry.version), context.peers.get_heartbeats().values()
        requests = [asyncio.create_task(context.peers.send_request(peer.info, query)) for peer in peers]
        try:
            with suppress(TimeoutError):
                for request in asyncio.as_completed(requests, timeout=context.settings.peer_timeout_seconds):
                    if (answer := await request) and is_committed(answer):
                        return bytes(answer)
        finally:
            await cancel_tasks(requests)
        return b""

    def _depends_on_other_zone(self, heartbeats: Mapping[str, Heartbeat]) -> bool:
        """Return whether the loss of one zone, which this member is not in, would leave no copy."""
        return any(
            not self._count_copies({key: peer for key, peer in heartbeats.items() if peer.info.zone != zone})
            for zone in {peer.info.zone for peer in heartbeats.values()} - {self._context.info.zone}
        )

    async def _make_space(self, copy_count: int) -> bool:
        """Return whether the disk can afford the snapshot.

        A full disk would fail the commit that restores the copies. Only the last copy justifies that risk.
        """
        log_writer = self._context.log_writer
        return await log_writer.reclaim_space() or (copy_count == 0 and await log_writer.has_snapshot_space())

    def _select_entry(self, record: PoolRecord, copy_count: int) -> LogEntry | None:
        """Return the snapshot with which this member can add a copy, if there is one."""
        context = self._context
        version = min(part_version or 0 for part_version in context.replica.part_versions.values())
        # Without any copy, an earlier version is the base for the rounds that other disks may still have.
        if (
            context.disk.error
            or not 0 < version <= record.version
            or (version < record.version and copy_count)
        ):
            return None
        entry = record.get_round_entry(version + 1)._replace(kind=EntryKind.SNAPSHOT)
        if not record.is_entry_needed(entry) or context.committed_log.is_intact(entry, record):
            return None
        tile_sizes, current = context.replica.trainer.tile_sizes, context.view.record
        holds_all_tiles = len(current.list_held_parts(context.info.member_id, tile_sizes)) > len(tile_sizes)
        coverage = context.committed_log.get_coverage(record)
        has_copy = coverage.has_all_pieces(record.snapshot_version, version, is_holder=holds_all_tiles)
        return None if has_copy else entry

    async def _write_version(self, record: PoolRecord, copy_count: int) -> bool:
        """Return False if the disk failed."""
        context = self._context
        parts = list(context.replica.part_versions)

        def is_needed() -> bool:
            return (
                record.version == context.view.record.version
                or content_id == context.view.record.get_content_id()
            )

        async with self._lock:
            if (entry := self._select_entry(record, copy_count)) is None:
                return True
            version = entry.version - 1
            content_id = record.get_content_id() if context.replica.version == record.version else b""
            manifest = await self._fetch_manifest(record) if content_id else b""
            try:
                if await context.log_writer.write_snapshot(entry, parts, is_needed, content_id, manifest):
                    _logger.warning("version=%d had copy_count=%d; wrote it from memory", version, copy_count)
            except OSError as error:
                _logger.warning("cannot write version=%d from memory: %s", version, error)
                return False
        return True
