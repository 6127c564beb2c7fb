"""Reads committed rounds from a member's own log, and deletes the entries that no recovery needs."""

import asyncio
import logging

import msgspec

from splittune.replication.formats.blob_file import BlobFile
from splittune.replication.formats.peer_messages import PartDelta
from splittune.replication.formats.pool_record import (
    MANIFEST_BLOB,
    Manifest,
    PoolRecord,
    get_part_blob_name,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog

_MAX_DELTA_SIZE_BYTES = 4 << 20
_logger = logging.getLogger(__name__)


class CommittedLog:
    def __init__(self, log: RoundLog) -> None:
        self._log = log
        self._lock = asyncio.Lock()
        self._chain_hash = b""
        self._chain: dict[LogEntry, BlobFile] = {}

    async def read_delta(self, record: PoolRecord, part: int, held_version: int | None) -> PartDelta | None:
        """Return intact committed data that advances part from held_version, if this disk has any."""
        chain = await self._open_chain(record)

        async def read_blob(kind: EntryKind, version: int) -> memoryview | None:
            file = chain.get(LogEntry(kind, record.commit_epoch, version))
            blob = await file.read_blob(get_part_blob_name(part)) if file else None
            return None if blob is None else memoryview(blob)

        state = None
        if held_version is None or held_version < record.snapshot_version - 1:
            held_version = record.snapshot_version - 1
            state = await read_blob(EntryKind.SNAPSHOT, record.snapshot_version)
            if state is None:
                return None
        updates: list[memoryview] = []
        while sum(map(len, updates)) < _MAX_DELTA_SIZE_BYTES:
            update = await read_blob(EntryKind.ROUND, held_version + len(updates) + 1)
            if update is None:
                break
            updates.append(update)
        return PartDelta(held_version, state, updates) if updates or state is not None else None

    async def has_last_manifest(self, record: PoolRecord) -> bool:
        """Return whether this disk logged the round that record commits."""
        file = await self._log.open_entry(LogEntry(EntryKind.ROUND, record.commit_epoch, record.version))
        if (encoded_manifest := await file.read_blob(MANIFEST_BLOB)) is None:
            return False
        return msgspec.msgpack.decode(encoded_manifest, type=Manifest).compute_hash() == record.manifest_hash

    async def has_committed_rounds(self, record: PoolRecord) -> bool:
        """Return whether this disk has the snapshot and all rounds that lead to record.version."""
        try:
            chain, entries = await self._open_chain(record), await self._log.list_entries()
        except OSError:
            return False
        return len(chain) == record.version - record.snapshot_version + 2 and chain.keys() <= set(entries)

    async def delete_obsolete_entries(self, record: PoolRecord) -> None:
        try:
            for entry in filter(record.is_entry_obsolete, await self._log.list_entries()):
                await self._log.delete_entry(entry)
        except OSError as error:
            _logger.warning("cannot truncate the round log: %s", error)

    async def _open_chain(self, record: PoolRecord) -> dict[LogEntry, BlobFile]:
        """Open the entries on the hash chain that ends at record.manifest_hash."""
        async with self._lock:
            if self._chain_hash == record.manifest_hash:
                return self._chain
            chain = {}
            expected_hash: bytes | None = record.manifest_hash
            for version in range(record.version, record.snapshot_version - 1, -1):
                entry = LogEntry(EntryKind.ROUND, record.commit_epoch, version)
                file = await self._log.open_entry(entry)
                encoded_manifest = await file.read_blob(MANIFEST_BLOB)
                if encoded_manifest is None:
                    # The entries before a damaged one are still identified by (epoch, version).
                    expected_hash = None
                    continue
                manifest = msgspec.msgpack.decode(encoded_manifest, type=Manifest)
                if expected_hash not in (None, manifest.compute_hash()):
                    _logger.error("%s is not on the committed chain", entry.file_name)
                    break
                chain[entry], expected_hash = file, manifest.parent_hash
            else:
                entry = LogEntry(EntryKind.SNAPSHOT, record.commit_epoch, record.snapshot_version)
                chain[entry] = await self._log.open_entry(entry)
            self._chain_hash, self._chain = record.manifest_hash, chain
            return chain
