"""Knows which entries a member's own log has, reads committed data from them, and deletes obsolete ones.

The log may have holes, because a commit does not wait for every holder.
"""

import asyncio
import logging
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from enum import Flag, auto
from typing import NamedTuple

import msgspec

from splittune.replication.formats.blob_file import BlobFile
from splittune.replication.formats.log_coverage import LogCoverage
from splittune.replication.formats.peer_messages import PartDelta
from splittune.replication.formats.pool_record import (
    LEDGER_PART,
    MANIFEST_BLOB,
    Manifest,
    PoolRecord,
    get_part_blob_name,
    parse_part_blob_name,
)
from splittune.replication.formats.round_log import (
    EntryKind,
    LogEntry,
    RoundLog,
    list_snapshot_parts,
    parse_entry_names,
)
from splittune.replication.state.ledger import LedgerUpdate
from splittune.replication.state.replica import is_replay_cheaper

# With `PoolRecord.get_content_id`, the name of an empty blob in a snapshot that has one whole version.
CONTENT_BLOB_PREFIX = "content/"
EMPTY_LEDGER_UPDATE = msgspec.msgpack.encode(LedgerUpdate(b"", []))  # Of a round without steps or commands.
_MAX_DELTA_SIZE_BYTES = 4 << 20
_logger = logging.getLogger(__name__)


def build_empty_updates(part: int, round_count: int) -> list[memoryview]:
    return [memoryview(EMPTY_LEDGER_UPDATE if part == LEDGER_PART else b"")] * round_count


class DeletionScope(Flag):
    OBSOLETE = 0  # Entries below the watermark, and those of aborted rounds.
    SUPERSEDED = auto()  # Torn files, and what the latest snapshot with a confirmed digest stands for.
    UNCONFIRMED = auto()  # Later snapshots, which no vote has named, unless they were written as a last copy.
    BEFORE_LAST_COPY = auto()  # What such a last copy stands for, although its digest is not confirmed.


@dataclass
class _Item:
    part_bits: int  # See `_get_part_bits`.
    manifest_hash: bytes = b""  # Of a round.
    last_part_version: int = 0  # Of a snapshot, like the next one.
    content_id: bytes = b""  # See CONTENT_BLOB_PREFIX.
    file: BlobFile | None = None  # Opened by the first read.
    snapshot_parts: dict[str, tuple[int, str]] | None = None
    # Concurrent reads would each decode the index, which takes milliseconds with thousands of tiles.
    opening_lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class _Selection(NamedTuple):
    record: PoolRecord
    items: dict[LogEntry, _Item]
    own_part_bits: int


def _get_part_bits(parts: Iterable[int]) -> int:
    return sum(1 << (part - LEDGER_PART) for part in set(parts))


class CommittedLog:
    def __init__(self, log: RoundLog, member_id: str, tile_sizes: Sequence[int]) -> None:
        self.is_damaged = False  # From `report_damage` until a new snapshot is durable.
        self.open_entries: set[LogEntry] = set()  # Those that `LogWriter` is writing.
        self._log = log
        self._member_id = member_id
        self._tile_sizes = tile_sizes
        self._part_count = len(tile_sizes) + 1
        self._items: dict[LogEntry, _Item] = {}  # The durable entries, including uncommitted ones.
        self._unread_entries: set[LogEntry] | None = None  # Of earlier processes.
        self._suspect_entries: set[LogEntry] = set()  # See `report_damage`.
        self._recent_manifests: dict[LogEntry, bytes] = {}  # They outlast a loss of the disk.
        self._selection: _Selection | None = None

    def __contains__(self, entry: LogEntry) -> bool:
        return entry in self._items

    def add_entry(
        self,
        entry: LogEntry,
        parts: Iterable[int],
        *,
        manifest_hash: bytes = b"",
        last_part_version: int = 0,
        content_id: bytes = b"",
    ) -> None:
        """Register a durable round with its manifest_hash, or a durable snapshot with the other arguments."""
        self._items[entry] = _Item(_get_part_bits(parts), manifest_hash, last_part_version, content_id)
        self._selection = None
        if entry.kind is EntryKind.SNAPSHOT and entry not in self._suspect_entries:
            self.is_damaged = False

    def remove_entry(self, entry: LogEntry) -> None:
        self._items.pop(entry, None)
        self._selection = None
        self._suspect_entries.discard(entry)
        if self._unread_entries:
            self._unread_entries.discard(entry)

    def report_damage(self) -> None:
        """Exclude all current entries from the coverage, so that the next round starts a snapshot.

        They can still be read, since they may hold the last intact copy of some part.
        """
        self._suspect_entries = {*self._items, *self.open_entries, *(self._unread_entries or ())}
        self.is_damaged = True

    def update_files(self, lost_names: Collection[str], found_names: Collection[str]) -> None:
        """Report lost entries as damage. What remains of them, and of found ones, is readable but suspect."""
        lost_entries = self._items.keys() & parse_entry_names(lost_names)
        for entry in sorted(lost_entries):
            self.report_failed_read(entry)
            self.remove_entry(entry)
        if self._unread_entries is not None:
            entries = (
                lost_entries.union(parse_entry_names(found_names)) - self._items.keys() - self.open_entries
            )
            self._unread_entries |= entries
            self._suspect_entries |= entries

    def is_intact(self, entry: LogEntry, record: PoolRecord) -> bool:
        """An entry lacks some of this member's parts if it precedes a handover, or is another disk's copy."""
        bits, item = self._get_selection(record).own_part_bits, self._items.get(entry)
        return item is not None and item.part_bits & bits == bits and entry not in self._suspect_entries

    def list_trusted_entries(self, record: PoolRecord) -> list[LogEntry]:
        """Return the entries that the coverage consists of."""
        return [entry for entry in self._select_items(record) if self.is_intact(entry, record)]

    async def load_entries(self, record: PoolRecord) -> None:
        """Register the readable entries that earlier processes wrote and that record needs."""
        if self._unread_entries is None:
            try:
                entries = await self._log.list_entries()
            except OSError as error:
                _logger.warning("cannot read the round log: %s", error)
                return
            self._unread_entries = set(entries) - self._items.keys() - self.open_entries
        is_holder = record.has_holder(self._member_id)
        entries = [
            entry
            for entry in sorted(self._unread_entries)
            if record.is_entry_needed(entry)
            or (not is_holder and entry.kind is EntryKind.SNAPSHOT and record.is_entry_obsolete(entry))
        ]
        last_entries = {entry.kind: entry for entry in entries}
        errors = []
        for entry in entries:
            try:
                item = await self._read_item(entry, is_last=entry == last_entries[entry.kind])
            except OSError as error:  # The next call tries it again.
                errors.append(error)
                continue
            if item and entry in self._unread_entries:
                self._items[entry], self._selection = item, None
            self._unread_entries.discard(entry)
        if errors:
            _logger.warning("cannot read %d entries of the round log: %s", len(errors), errors[0])

    def get_coverage(self, record: PoolRecord) -> LogCoverage:
        rounds = snapshot_version = full_snapshot_version = 0
        for entry in self.list_trusted_entries(record):
            if entry.kind is EntryKind.ROUND:
                rounds |= 1 << (entry.version - record.snapshot_version)
            else:
                version = record.version + 1 if self._is_retained(record, entry) else entry.version
                snapshot_version = max(snapshot_version, version)
                if self._items[entry].part_bits.bit_count() == self._part_count:
                    full_snapshot_version = max(full_snapshot_version, version)
        bits = rounds.to_bytes((rounds.bit_length() + 7) // 8, "little")
        return LogCoverage(
            record.commit_epoch, record.snapshot_version, bits, snapshot_version, full_snapshot_version
        )

    def has_last_manifest(self, record: PoolRecord) -> bool:
        """Return whether this disk logged the round that record commits, or a snapshot that names it."""
        items, content_id = self._select_items(record), record.get_content_id()
        return record.get_round_entry(record.version) in items or any(
            item.content_id == content_id for item in items.values() if item.content_id
        )

    def cache_manifest(self, entry: LogEntry, manifest: bytes) -> None:
        """Keep the encoded manifests of entry's round and of its parent in memory."""
        self._recent_manifests = {
            parent: value
            for parent, value in self._recent_manifests.items()
            if parent.version == entry.version - 1
        } | {entry: manifest}

    def get_cached_manifest(self, entry: LogEntry) -> bytes | None:
        return self._recent_manifests.get(entry)

    async def read_manifest(self, epoch: int, version: int) -> bytes | None:
        """Return a logged round's encoded manifest, which may be uncommitted."""
        entry = LogEntry(EntryKind.ROUND, epoch, version)
        return self.get_cached_manifest(entry) or await (await self._log.open_entry(entry)).read_blob(
            MANIFEST_BLOB
        )

    async def read_delta(self, record: PoolRecord, part: int, held_version: int | None) -> PartDelta | None:
        """Return intact committed data that advances part from held_version, if this disk has any."""
        items, name = self._select_items(record), get_part_blob_name(part)

        async def read_updates(base_version: int) -> list[memoryview]:
            files, size_bytes, updates = dict[LogEntry, BlobFile](), 0, []
            while size_bytes < _MAX_DELTA_SIZE_BYTES:
                entry = record.get_round_entry(base_version + len(files) + 1)
                file = await self._open_file(entry, items[entry]) if entry in items else None
                if file is None or name not in file.blob_names:
                    break
                files[entry], size_bytes = file, size_bytes + file.get_size_bytes(name)
            blobs = await BlobFile.read_blobs([(file, name) for file in files.values()])
            for entry, blob in zip(files, blobs, strict=True):
                if blob is None:
                    self.report_failed_read(entry)
                    break
                updates.append(memoryview(blob))
            return updates

        async def read_snapshot(is_useful: Callable[[int], bool]) -> PartDelta | None:
            for entry in sorted((e for e in items if e.kind is EntryKind.SNAPSHOT), reverse=True):
                file, item = await self._open_file(entry, items[entry]), items[entry]
                item.snapshot_parts = item.snapshot_parts or list_snapshot_parts(file, entry)
                version, blob_name = item.snapshot_parts.get(name, (-1, ""))
                is_retained = self._is_retained(record, entry)
                if (
                    0 <= version <= record.version
                    and is_useful(record.version if is_retained else version)
                    and (state := await self._read_blob(entry, file, blob_name))
                ):
                    if is_retained:
                        updates = build_empty_updates(part, record.version - version)
                        return PartDelta(version, memoryview(state), updates)
                    return PartDelta(version, memoryview(state), await read_updates(version))
            return None

        if held_version is None:
            return await read_snapshot(lambda _: True)
        if delta := await read_snapshot(lambda version: not is_replay_cheaper(held_version, version)):
            return delta
        if updates := await read_updates(held_version):
            return PartDelta(held_version, None, updates)
        return await read_snapshot(lambda version: version > held_version)

    def count_rounds(self) -> int:
        return sum(entry.kind is EntryKind.ROUND for entry in self._items)

    def find_whole_snapshot(self, record: PoolRecord, version: int) -> LogEntry | None:
        """Return an entry of version that has every part as it was before that round."""
        entries = self.list_trusted_entries(record)
        return next((e for e in entries if e.version == version and self._items[e].content_id), None)

    def has_unconfirmed_snapshot(self, record: PoolRecord) -> bool:
        """Return whether this disk's latest snapshot has a state whose digest the pool has not checked."""
        snapshots = self._list_snapshots(record)
        return bool(snapshots) and not self._is_confirmed(record, snapshots[-1])

    async def delete_obsolete_entries(
        self, record: PoolRecord, scope: DeletionScope = DeletionScope.OBSOLETE
    ) -> None:
        def is_deletable(entry: LogEntry) -> bool:
            # A round that lacks copies may be lost with one disk, and its parent is acked.
            if entry in self.open_entries or record.lacks_copies or self._is_retained(record, entry):
                return False
            if entry in (self._unread_entries or ()) and entry.kind is EntryKind.SNAPSHOT and not is_holder:
                return False  # It may have to be retained.
            return record.is_entry_obsolete(entry) or self._is_superseded(record, entry, scope)

        if not (is_holder := record.has_holder(self._member_id)):
            await self.load_entries(record)
        try:
            for entry in filter(is_deletable, await self._log.list_entries()):
                self.remove_entry(entry)
                await self._log.delete_entry(entry)
            await self._log.delete_partial_files(self.open_entries)
        except OSError as error:
            _logger.warning("cannot truncate the round log: %s", error)

    def _is_retained(self, record: PoolRecord, entry: LogEntry) -> bool:
        """Return whether entry is a former holder's snapshot that only empty rounds have followed."""
        content_id = self._items[entry].content_id if entry in self._items else b""
        return (
            bool(content_id)
            and content_id == record.get_content_id()
            and entry.version <= record.version + 1
            and not record.has_holder(self._member_id)
        )

    def _list_snapshots(self, record: PoolRecord) -> list[LogEntry]:
        return sorted(e for e in self.list_trusted_entries(record) if e.kind is EntryKind.SNAPSHOT)

    def _is_confirmed(self, record: PoolRecord, snapshot: LogEntry) -> bool:
        # A logged manifest has this member's digest of the round's parent, and the pool has committed it.
        return snapshot.version <= record.get_next_watermark() or any(
            entry.kind is EntryKind.ROUND and entry.version > self._items[snapshot].last_part_version
            for entry in reversed(self._select_items(record))
        )

    def _is_superseded(self, record: PoolRecord, entry: LogEntry, scope: DeletionScope) -> bool:
        if not (scope and record.is_entry_needed(entry)) or entry in (self._unread_entries or ()):
            return False
        snapshots = self._list_snapshots(record)
        whole_snapshots = [e for e in snapshots if self._items[e].content_id]
        confirmed = [
            e
            for e in snapshots
            if self._is_confirmed(record, e)
            or (DeletionScope.BEFORE_LAST_COPY in scope and e in whole_snapshots)
        ]
        is_spare = DeletionScope.UNCONFIRMED in scope and entry in snapshots and entry not in whole_snapshots
        if not confirmed:
            return is_spare and entry != snapshots[0]
        if entry.kind is not EntryKind.SNAPSHOT:
            return entry.version < min(confirmed[-1].version, record.version)
        if entry in self._items and entry > confirmed[-1]:
            return is_spare
        return entry != confirmed[-1]

    async def _read_item(self, entry: LogEntry, *, is_last: bool) -> _Item | None:
        file = await self._log.open_entry(entry)
        parts = (parse_part_blob_name(name.partition("@")[0]) for name in file.blob_names)
        item = _Item(_get_part_bits(part for part in parts if part is not None))
        if entry.kind is EntryKind.SNAPSHOT:
            for name, (version, _) in list_snapshot_parts(file, entry).items():
                if name.startswith(CONTENT_BLOB_PREFIX):
                    item.content_id = bytes.fromhex(name.removeprefix(CONTENT_BLOB_PREFIX))
                elif name != MANIFEST_BLOB:
                    item.last_part_version = max(item.last_part_version, version)
        elif encoded_manifest := await file.read_blob(MANIFEST_BLOB):
            item.manifest_hash = msgspec.msgpack.decode(encoded_manifest, type=Manifest).compute_hash()
        if not (item.part_bits if entry.kind is EntryKind.SNAPSHOT else item.manifest_hash):
            return None
        # The previous process may have ended between its write and its sync.
        if is_last and not (
            await self._log.try_sync_entry(entry)
            and (entry.kind is EntryKind.SNAPSHOT or await file.verify_blobs())
        ):
            self.report_damage()
        return item

    async def _read_blob(self, entry: LogEntry, file: BlobFile, name: str) -> bytes | None:
        if (blob := await file.read_blob(name)) is None and name in file.blob_names:
            self.report_failed_read(entry)
        return blob

    async def _open_file(self, entry: LogEntry, item: _Item) -> BlobFile:
        async with item.opening_lock:
            if not (item.file and item.file.blob_names):  # A failed disk may work again.
                item.file = await self._log.open_entry(entry)
        if not item.file.blob_names:
            self.report_failed_read(entry)
        return item.file

    def report_failed_read(self, entry: LogEntry) -> None:
        """Report damage, unless entry is already suspect or was deleted during the read."""
        if entry in self._items and entry not in self._suspect_entries:
            _logger.warning("the log entry %s is damaged or missing", entry.file_name)
            self.report_damage()

    def _select_items(self, record: PoolRecord) -> dict[LogEntry, _Item]:
        """Return the entries that record needs, from after any epoch in which this disk has a wrong round."""
        return self._get_selection(record).items

    def _get_selection(self, record: PoolRecord) -> _Selection:
        if not (self._selection and self._selection.record is record):
            items = {
                entry: item
                for entry, item in self._items.items()
                if record.is_entry_needed(entry) or self._is_retained(record, entry)
            }
            wrong_epochs = (
                entry.epoch
                for entry, item in items.items()
                if item.manifest_hash and not record.matches_round(entry.version, item.manifest_hash)
            )
            wrong_epoch = max(wrong_epochs, default=-1)
            self._selection = _Selection(
                record,
                {entry: item for entry, item in items.items() if entry.epoch > wrong_epoch},
                _get_part_bits(record.list_held_parts(self._member_id, self._tile_sizes)),
            )
        return self._selection
