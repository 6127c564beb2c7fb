"""One rule: a member that cannot confirm COPY_COUNT durable copies of its version writes it (journal/0252).

It writes an ordinary snapshot of all parts, while the pool waits and before its process exits. That needs
neither the metadata store nor another member.
"""

import asyncio
import logging
from collections.abc import Callable, Mapping

from splittune.common.concurrency import get_time
from splittune.replication.cluster.context import MemberContext
from splittune.replication.formats.peer_messages import Heartbeat
from splittune.replication.formats.placement import COPY_COUNT
from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.formats.round_log import EntryKind, LogEntry

_POLL_INTERVAL_SECONDS = 0.25
# The next commit restores the copies at less cost, so each remaining copy gives it the time of a round.
_MIN_DELAY_PER_COPY_SECONDS = 0.75
_CONFIRMATION_TIMEOUT_FRACTION = 0.4  # Of the peer timeout: two heartbeat intervals.
_logger = logging.getLogger(__name__)


class VersionRescue:
    def __init__(
        self, context: MemberContext, count_copies: Callable[[Mapping[str, Heartbeat]], int]
    ) -> None:
        """count_copies returns the copy count of `context.view.record`, given the peers' heartbeats."""
        self._context = context
        self._count_copies = count_copies
        self._lock = asyncio.Lock()
        self._written_version: int | None = None

    async def watch_copies_forever(self) -> None:
        context = self._context
        delay_per_copy_seconds = max(_MIN_DELAY_PER_COPY_SECONDS, context.settings.target_round_seconds)
        exposure: tuple[int, float] | None = None  # A version that lacks copies, and since when it does.
        while True:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            record = context.view.record
            copy_count = self._count_copies(context.peers.get_heartbeats())
            if not self._must_write(record, copy_count):
                exposure = None
            elif exposure is None or exposure[0] != record.version:
                # After a pause of this process, one poll may precede the peers' heartbeats.
                exposure = record.version, get_time()
            elif get_time() - exposure[1] >= copy_count * delay_per_copy_seconds:
                if not (has_space := await self._make_space(copy_count)):
                    _logger.warning("the disk has no space to write version=%d from memory", record.version)
                if not (has_space and await self._write_version(record, copy_count)):
                    await asyncio.sleep(context.settings.lag_timeout_seconds)
                exposure = None

    async def secure_version(self) -> None:
        """Apply the rule before an exit. Only heartbeats that arrive after the call confirm a copy."""
        context = self._context
        # A peer that is leaving too needs this member's heartbeats, even if this member has nothing to write.
        has_leaving_peer = any(peer.is_leaving for peer in context.peers.get_heartbeats().values())
        if has_leaving_peer or self._must_write(context.view.record, 0):
            await asyncio.sleep(_CONFIRMATION_TIMEOUT_FRACTION * context.settings.peer_timeout_seconds)
            heartbeats = context.peers.get_heartbeats(_CONFIRMATION_TIMEOUT_FRACTION)
            await self._write_version(context.view.record, self._count_copies(heartbeats))

    async def _make_space(self, copy_count: int) -> bool:
        """Return whether the disk can afford the snapshot.

        A full disk would fail the commit that restores the copies. Only the last copy justifies that risk.
        """
        log_writer = self._context.log_writer
        return await log_writer.reclaim_space() or (copy_count == 0 and await log_writer.has_snapshot_space())

    def _must_write(self, record: PoolRecord, copy_count: int) -> bool:
        context = self._context
        if copy_count >= min(COPY_COUNT, len(record.holders)):
            return False
        if record.version != context.replica.version or record.version == self._written_version:
            return False
        tile_sizes, member_ids = context.replica.trainer.tile_sizes, [h.member_id for h in record.holders]
        holds_all_tiles = context.info.member_id in member_ids and len(tile_sizes) == len(
            record.get_placement(tile_sizes).held_tiles[member_ids.index(context.info.member_id)]
        )
        coverage = context.committed_log.get_coverage(record)
        return not coverage.has_all_pieces(record.snapshot_version, record.version, is_holder=holds_all_tiles)

    async def _write_version(self, record: PoolRecord, copy_count: int) -> bool:
        """Return False if the disk failed."""
        context = self._context
        entry = LogEntry(EntryKind.SNAPSHOT, record.commit_epoch, record.version + 1)
        parts = list(context.replica.part_versions)
        async with self._lock:
            try:
                if self._must_write(record, copy_count) and await context.log_writer.write_snapshot(
                    entry, parts, lambda: context.view.record.version == record.version
                ):
                    self._written_version = record.version
                    _logger.warning(
                        "version=%d had copy_count=%d; wrote it from memory", record.version, copy_count
                    )
            except OSError as error:
                _logger.warning("cannot write version=%d from memory: %s", record.version, error)
                return False
        return True
