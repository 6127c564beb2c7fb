"""Writes a member's log in the background, so that a commit waits only for the fastest disks (journal/0251).

One round and one snapshot are written at a time. A disk that falls behind skips to the latest round.

A log has spare space while a copy of the whole state fits on the disk, and beside the log in SPARE_LOG_BYTES.
Without that, it has at most two snapshots, including a partial one, and one round more than max_round_count.
Only `SnapshotWriter` and the replacement of damaged entries add to that (journal/0360, 0450). If a snapshot
is too slow for that, each round waits for its share of it, so that none waits for all (journal/1663).
"""

import errno
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

import msgspec

from splittune.common.buffers import Buffer
from splittune.common.concurrency import ChangeSignal, get_time, run_all, run_until_first
from splittune.job.server_cost import EXPORT_BYTES_PER_WEIGHT, SPARE_LOG_BYTES
from splittune.replication.formats.pool_record import MANIFEST_BLOB, Manifest, PoolRecord, get_part_blob_name
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog, get_snapshot_blob_name
from splittune.replication.state.replica import Replica
from splittune.replication.storage.committed_log import CONTENT_BLOB_PREFIX, CommittedLog, DeletionScope

_EXPORTED_PART_COUNT = 4  # At a time. A commit waits for these copies before it changes the weights.
_ROUND_BYTES_PER_WEIGHT = 1


class _Round(NamedTuple):
    entry: LogEntry
    manifest_hash: bytes
    manifest: bytes
    updates: Mapping[int, Buffer]  # By part.
    follows_snapshot: bool


class _Snapshot(NamedTuple):
    entry: LogEntry
    parts: Sequence[int]


class _SnapshotAbandonedError(Exception):
    pass


class LogWriter:
    def __init__(
        self,
        log: RoundLog,
        committed_log: CommittedLog,
        replica: Replica,
        flush_history: Callable[[], Awaitable[None]],
        get_record: Callable[[], PoolRecord],
        timeout_seconds: float,
        max_round_count: int,
    ) -> None:
        """A disk counts as failed if one round's write takes longer than timeout_seconds.

        Without spare space, a round beyond max_round_count waits for the snapshot that replaces them.
        """
        self._log = log
        self._committed_log = committed_log
        self._replica = replica
        self._flush_history = flush_history
        self._get_record = get_record
        self._timeout_seconds = timeout_seconds
        self._max_round_count = max_round_count
        self._signal = ChangeSignal()
        self._next_round: _Round | None = None
        self._snapshot: _Snapshot | None = None  # The latest request, until it has ended.
        self._snapshot_progress = 0.0  # The share of its parts that the last snapshot has exported.
        self._free_round_count = 0  # At the start of `_snapshot`, if the log has no spare space.
        self._write_start_time: float | None = None  # Of the round that is being written.
        self._errors: dict[int, OSError] = {}  # The last one, by its entry's epoch.

    @property
    def is_writing_snapshot(self) -> bool:
        return self._snapshot is not None

    def submit_round(
        self, entry: LogEntry, manifest: Manifest, updates: Mapping[int, Buffer], *, follows_snapshot: bool
    ) -> None:
        """Write entry, unless a later one is submitted before the disk is free.

        It follows the history of its parent, and with follows_snapshot the snapshot of the same name. So an
        intact entry shows that its disk has all that a vote requires.
        """
        encoded_manifest = msgspec.msgpack.encode(manifest)
        self._committed_log.cache_manifest(entry, encoded_manifest)
        self._next_round = _Round(entry, manifest.compute_hash(), encoded_manifest, updates, follows_snapshot)
        self._signal.notify()

    def submit_snapshot(self, entry: LogEntry, parts: Sequence[int]) -> None:
        """Write a snapshot, and abandon any earlier one."""
        self._snapshot = _Snapshot(entry, parts)
        self._signal.notify()

    def check_disk(self, epoch: int) -> None:
        """Raise OSError if a write of epoch has failed, or if the disk hangs."""
        if error := self._errors.get(epoch):
            raise OSError(*error.args)
        if self._write_start_time is not None and get_time() > self._write_start_time + self._timeout_seconds:
            raise OSError(errno.EIO, f"a write has taken more than {self._timeout_seconds:g} s")

    async def wait_until_durable(self, entry: LogEntry) -> None:
        """Raises OSError."""
        await self._signal.wait_until(lambda: entry in self._committed_log or entry.epoch in self._errors)
        self.check_disk(entry.epoch)

    async def reclaim_space(
        self, max_log_bytes: float = math.inf, scope: DeletionScope = DeletionScope.SUPERSEDED
    ) -> bool:
        """Return True if a copy of the whole state fits on the disk, and with the log in max_log_bytes.

        Otherwise delete the entries of scope.
        """
        weight_count = sum(self._replica.trainer.tile_sizes)
        with suppress(OSError):  # The next write reports a failed disk.
            unused_bytes = max_log_bytes - await self._log.get_size_bytes()
            free_bytes = await self._log.get_free_bytes()
            if min(free_bytes, unused_bytes) >= EXPORT_BYTES_PER_WEIGHT * weight_count:
                return True
            if free_bytes < _ROUND_BYTES_PER_WEIGHT * weight_count:  # No round could confirm a digest.
                scope |= DeletionScope.BEFORE_LAST_COPY
        await self._committed_log.delete_obsolete_entries(self._get_record(), scope)
        return False

    async def has_snapshot_space(self) -> bool:
        """Return whether a snapshot of all parts fits, even if nothing else does afterwards."""
        size_bytes = await self._replica.estimate_state_bytes()
        with suppress(OSError):  # The write reports a failed disk.
            return await self._log.get_free_bytes() >= size_bytes
        return True

    async def write_forever(self) -> None:
        await run_until_first(self._write_rounds(), self._write_snapshots())

    async def write_snapshot(
        self,
        entry: LogEntry,
        parts: Sequence[int],
        is_needed: Callable[[], bool],
        content_id: bytes = b"",
        manifest: bytes = b"",
    ) -> bool:
        """Stream parts from the replica while rounds continue, and return False if that was abandoned.

        Each part is stored with the version at which it was copied. With a content_id, that must be the
        version before entry's. manifest is that version's, if available. Raises OSError.
        """
        versions = {entry.version - 1}

        def get_blob_name(part: int) -> str:
            version = self._replica.part_versions[part]
            if version is None or version < entry.version - 1 or (content_id and version >= entry.version):
                raise _SnapshotAbandonedError
            versions.add(version)
            return get_snapshot_blob_name(get_part_blob_name(part), version)

        async def export_parts() -> AsyncIterator[tuple[str, Buffer]]:
            replica = self._replica
            for start in range(0, len(parts), _EXPORTED_PART_COUNT):
                batch = parts[start : start + _EXPORTED_PART_COUNT]
                async with replica.lock:
                    if not is_needed():
                        raise _SnapshotAbandonedError
                    names = list(map(get_blob_name, batch))
                    states = await run_all(map(replica.export_part, batch))
                for name, state in zip(names, states, strict=True):
                    yield name, state
                self._snapshot_progress = (start + len(batch)) / len(parts)
                self._signal.notify()
            if content_id:
                yield CONTENT_BLOB_PREFIX + content_id.hex(), b""
                if manifest:
                    yield MANIFEST_BLOB, manifest

        if entry in self._committed_log.open_entries:
            return False
        is_rewrite = entry in self._committed_log
        with suppress(_SnapshotAbandonedError):
            async with self._open_entry(entry):
                if is_rewrite and not await self.has_snapshot_space():
                    await self._delete_if_damaged(entry)
                try:
                    await self._log.stream_entry(entry, export_parts())
                except OSError as error:
                    is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)  # Despite the estimate.
                    if not (is_full and await self._delete_if_damaged(entry)):
                        raise
                    await self._log.stream_entry(entry, export_parts())
            self._committed_log.add_entry(
                entry, parts, last_part_version=max(versions), content_id=content_id
            )
            return True
        return False

    async def _delete_if_damaged(self, entry: LogEntry) -> bool:
        if is_damaged := not await (await self._log.open_uncached_entry(entry)).verify_blobs():
            await self._log.delete_entry(entry)
        return is_damaged

    async def _write_snapshots(self) -> None:
        while True:
            await self._signal.wait_until(lambda: self._snapshot)
            await self._write_submitted_snapshot()
            self._signal.notify()

    async def _write_submitted_snapshot(self) -> None:
        snapshot = self._snapshot
        assert snapshot is not None
        try:
            scope = DeletionScope.SUPERSEDED | DeletionScope.UNCONFIRMED
            has_space = await self.reclaim_space(SPARE_LOG_BYTES, scope)
            self._snapshot_progress = 0.0
            self._free_round_count = 0 if has_space else self._count_free_rounds()
            if not await self._reuse_snapshot(snapshot.entry, allows_link=not has_space):
                await self.write_snapshot(
                    *snapshot, lambda: self._snapshot is snapshot and self._replica.version is not None
                )
        except OSError as error:
            self._errors = {snapshot.entry.epoch: error}
        self._free_round_count = 0
        if self._snapshot is snapshot:
            self._snapshot = None

    async def _reuse_snapshot(self, entry: LogEntry, *, allows_link: bool) -> bool:
        """Return whether a snapshot of `SnapshotWriter` now serves as entry, which then takes no space."""
        source = self._committed_log.find_whole_snapshot(self._get_record(), entry.version)
        if source is None or source == entry or not allows_link or entry in self._committed_log.open_entries:
            return source == entry
        async with self._open_entry(entry):
            try:
                await self._log.link_entry(source, entry)
            except OSError:  # Some file systems have no links.
                await self._log.delete_entry(entry)
                return False
        self._committed_log.add_entry(entry, self._replica.part_versions, last_part_version=entry.version - 1)
        return True

    async def _write_rounds(self) -> None:
        while True:
            await self._signal.wait_until(lambda: self._is_round_ready() and not self._is_snapshot_behind())
            if self._is_log_full() and not await self.reclaim_space(SPARE_LOG_BYTES) and self._is_log_full():
                await self._signal.wait_until(lambda: not self.is_writing_snapshot)
                if not await self.reclaim_space(SPARE_LOG_BYTES) and self._is_log_full():
                    self._skip_decided_round()
            if self._is_round_ready():  # A later round may have replaced it.
                await self._write_next_round()
            self._signal.notify()

    def _skip_decided_round(self) -> None:
        """Keep the space of the last round for one whose commit may need this disk."""
        pending, record = self._next_round, self._get_record()
        if pending and (pending.entry.epoch, pending.entry.version) <= record.position:
            self._next_round = None

    def _is_round_ready(self) -> bool:
        pending = self._next_round
        return pending is not None and (
            not pending.follows_snapshot
            or pending.entry._replace(kind=EntryKind.SNAPSHOT) in self._committed_log
        )

    def _count_free_rounds(self) -> int:
        return max(0, self._max_round_count - self._committed_log.count_rounds())

    def _is_log_full(self) -> bool:
        return not self._count_free_rounds()

    def _is_snapshot_behind(self) -> bool:
        """Return whether the log would be full before the snapshot ends, at their rates so far."""
        return self._count_free_rounds() < (1 - self._snapshot_progress) * self._free_round_count

    async def _write_next_round(self) -> None:
        pending, self._next_round, self._write_start_time = self._next_round, None, get_time()
        assert pending is not None
        entry = pending.entry
        try:
            if entry.epoch not in self._errors:
                # The commit may move the watermark past the only other durable copy of these records.
                await self._flush_history()
                blobs = {get_part_blob_name(part): update for part, update in pending.updates.items()}
                async with self._open_entry(entry):
                    await self._log.write_entry(entry, {MANIFEST_BLOB: pending.manifest, **blobs})
                self._committed_log.add_entry(entry, pending.updates, manifest_hash=pending.manifest_hash)
        except OSError as error:
            self._errors = {entry.epoch: error}
        finally:
            self._write_start_time = None

    @asynccontextmanager
    async def _open_entry(self, entry: LogEntry) -> AsyncIterator[None]:
        """After a failure, what remains of an existing entry is readable again, but suspect."""
        committed_log, is_rewrite = self._committed_log, entry in self._committed_log
        committed_log.remove_entry(entry)
        committed_log.open_entries.add(entry)
        try:
            try:
                yield
            finally:
                committed_log.open_entries.remove(entry)
        except (OSError, _SnapshotAbandonedError):
            if is_rewrite:
                committed_log.update_files((), [entry.file_name])
                await committed_log.load_entries(self._get_record())
            raise
