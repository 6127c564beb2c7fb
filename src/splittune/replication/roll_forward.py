"""Commits, at startup, a round that all of its members have logged and the metadata store lacks.

The disks cannot tell a crash just before a commit from a store that was restored to just before it. In
the second case the round's steps were acked. Committing the round is correct in both, under the
coordinator's own condition: every member holds the same manifest durably (journal/0114).
"""

import asyncio
import logging

import msgspec

from splittune.replication.interface import PoolMismatchError
from splittune.replication.pool_view import POLL_INTERVAL_SECONDS
from splittune.replication.ports import MetadataStore
from splittune.replication.records import (
    MANIFEST_BLOB,
    POOL_KEY,
    REGISTRY_PREFIX,
    Manifest,
    PoolRecord,
    decode_record,
    encode_record,
)
from splittune.replication.storage.history_files import HistoryFiles
from splittune.replication.storage.round_log import EntryKind, LogEntry, RoundLog
from splittune.replication.waiting import get_time

_VOTE_PREFIX = "pool/votes/1/"  # Includes the format version of _Vote.
_VOTE_TIMEOUT_SECONDS = 20.0  # Restarts with each new vote.
_logger = logging.getLogger(__name__)


class _Vote(msgspec.Struct, frozen=True):
    manifest_hash: bytes  # Of a round that is intact and durable on the voter's disk.
    is_store_behind: bool  # The voter's disk proves a commit that the store lacks.


async def roll_record_forward(
    member_id: str, metadata: MetadataStore, log: RoundLog, history_files: HistoryFiles
) -> None:
    """Return once the record commits this disk's open round, or the round may be aborted.

    Call it before this server registers. Raises PoolMismatchError if the round cannot be committed and
    one of its members proves that the store lost a commit.
    """
    if (value := await metadata.get(POOL_KEY)) is None:
        return
    record = decode_record(value)
    if record.pool_id != await log.read_pool_id() or not (manifest := await _sync_open_round(record, log)):
        return
    has_later_entry = any(
        entry.epoch > manifest.epoch or entry.version > manifest.version for entry in await log.list_entries()
    )
    has_later_step = await history_files.get_last_step_number() > record.step_count
    vote = _Vote(manifest.compute_hash(), is_store_behind=has_later_entry or has_later_step)
    await metadata.put(_VOTE_PREFIX + member_id, msgspec.json.encode(vote))
    if not has_later_entry:  # Otherwise the store may lack several commits, and `open_pool` refuses it.
        _logger.info("waiting for the other members of the uncommitted version %d", manifest.version)
        await _collect_votes(metadata, value, manifest)


async def _sync_open_round(record: PoolRecord, log: RoundLog) -> Manifest | None:
    """Return the manifest of the round after record.version, if its entry is intact and durable."""
    entry = LogEntry(EntryKind.ROUND, record.epoch, record.version + 1)
    file = await log.open_entry(entry)
    encoded_manifest = await file.read_blob(MANIFEST_BLOB)
    if encoded_manifest is None:
        return None
    manifest = msgspec.msgpack.decode(encoded_manifest, type=Manifest)
    if manifest.parent_hash != record.manifest_hash:
        return None
    await log.sync_entry(entry)  # The previous process may have ended between its write and its sync.
    return manifest if await file.verify_blobs() else None


async def _collect_votes(metadata: MetadataStore, encoded_record: bytes, manifest: Manifest) -> None:
    """Commit manifest once all its holders have voted, unless the record changes or one will not vote."""
    missing_ids = [holder.member_id for holder in manifest.holders]
    manifest_hash = manifest.compute_hash()
    registrations: dict[str, bytes | None] = {}
    is_store_behind = False
    deadline = get_time() + _VOTE_TIMEOUT_SECONDS
    while True:
        has_abstention = False
        for member_id in list(missing_ids):
            # Read in this order, a registration is never newer than the vote or the record.
            registration = await metadata.get(REGISTRY_PREFIX + member_id)
            value = await metadata.get(_VOTE_PREFIX + member_id)
            if value and (vote := msgspec.json.decode(value, type=_Vote)).manifest_hash == manifest_hash:
                missing_ids.remove(member_id)
                is_store_behind |= vote.is_store_behind
                deadline = get_time() + _VOTE_TIMEOUT_SECONDS
            elif registrations.setdefault(member_id, registration) != registration:
                has_abstention = True  # It lacks the round, or never stopped and would know its commit.
        if await metadata.get(POOL_KEY) != encoded_record:
            return
        if not missing_ids:
            record = decode_record(encoded_record).commit_round(manifest)
            if await metadata.compare_and_swap(POOL_KEY, encoded_record, encode_record(record)):
                _logger.info("committed version %d, which all of its members had logged", record.version)
            return
        if has_abstention or get_time() >= deadline:
            if is_store_behind:
                raise PoolMismatchError(
                    f"the metadata store is behind the servers' logs: it lacks version={manifest.version}, "
                    f"and the members {missing_ids} did not confirm that round"
                )
            _logger.info("version %d is not confirmed by %s", manifest.version, ", ".join(missing_ids))
            return
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
