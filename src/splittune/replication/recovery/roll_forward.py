"""Commits, at startup, a round that its members have logged and the metadata store lacks.

The disks cannot tell a crash just before a commit from a store that was restored to just before it. In
the second case the round's steps were acked. Committing the round is correct in both if every tile is on
a disk with the same manifest. Unless all members hold it, the record says `lacks_copies`, and nothing of
the round is acked or read before the next commit (journal/0114).
"""

import asyncio
import hashlib
import logging
from collections.abc import Sequence

import msgspec

from splittune.common.concurrency import get_time
from splittune.replication.cluster.pool_view import POLL_INTERVAL_SECONDS
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.placement import place_tiles
from splittune.replication.formats.pool_record import (
    MANIFEST_BLOB,
    POOL_KEY,
    REGISTRY_PREFIX,
    VOTE_PREFIX,
    Manifest,
    PoolRecord,
    decode_record,
    encode_record,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog
from splittune.replication.interface import PoolMismatchError
from splittune.replication.ports import MetadataStore

_VOTE_TIMEOUT_SECONDS = 20.0  # Restarts with each new vote.
_logger = logging.getLogger(__name__)


class _Vote(msgspec.Struct, frozen=True):
    manifest_hash: bytes  # Of a round that is intact and durable on the voter's disk.
    is_store_behind: bool  # The voter's disk proves a commit that the store lacks.


async def roll_record_forward(
    member_id: str,
    metadata: MetadataStore,
    log: RoundLog,
    history_files: HistoryFiles,
    tile_sizes: Sequence[int],
) -> None:
    """Return once the record commits this disk's open round, or the round may be aborted.

    Call it before this server registers. Raises PoolMismatchError if the round cannot be committed and
    one of its members proves that the store lost a commit.
    """
    if (value := await metadata.get(POOL_KEY)) is None:
        return
    record = decode_record(value)
    record.check_not_fenced()
    pool_id = await log.read_pool_id()
    if pool_id is None and any(member.member_id == member_id for member in record.members):
        # Without this vote, its registration would look like proof that the round was never complete.
        vote = _Vote(_hash_empty_disk(record), is_store_behind=False)
        await metadata.put(VOTE_PREFIX + member_id, msgspec.json.encode(vote))
    if record.pool_id != pool_id or not (manifest := await _sync_open_round(record, log)):
        return
    has_later_entry = any(
        entry.epoch > manifest.epoch or entry.version > manifest.version for entry in await log.list_entries()
    )
    has_later_step = await history_files.get_last_step_number() > record.step_count
    vote = _Vote(manifest.compute_hash(), is_store_behind=has_later_entry or has_later_step)
    await metadata.put(VOTE_PREFIX + member_id, msgspec.json.encode(vote))
    if not has_later_entry:  # Otherwise the store may lack several commits, and `open_pool` refuses it.
        _logger.info("waiting for the other members of the uncommitted version %d", manifest.version)
        await _collect_votes(metadata, value, manifest, tile_sizes)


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


async def _collect_votes(
    metadata: MetadataStore, encoded_record: bytes, manifest: Manifest, tile_sizes: Sequence[int]
) -> None:
    """Commit manifest, unless the record changes, a member's disk lacks it or no voter holds some tile."""
    record = decode_record(encoded_record)
    member_ids = [holder.member_id for holder in manifest.holders]
    manifest_hash = manifest.compute_hash()
    votes: dict[str, _Vote] = {}
    registrations: dict[str, bytes | None] = {}
    has_abstention = False
    deadline = get_time() + _VOTE_TIMEOUT_SECONDS
    while True:
        for member_id in [member_id for member_id in member_ids if member_id not in votes]:
            # Read in this order, a registration is never newer than the vote or the record.
            registration = await metadata.get(REGISTRY_PREFIX + member_id)
            value = await metadata.get(VOTE_PREFIX + member_id)
            vote = msgspec.json.decode(value, type=_Vote) if value else None
            if vote and vote.manifest_hash in (manifest_hash, _hash_empty_disk(record)):
                votes[member_id] = vote
                deadline = get_time() + _VOTE_TIMEOUT_SECONDS
            elif registrations.setdefault(member_id, registration) != registration:
                has_abstention = True  # It lacks the round, or never stopped and would know its commit.
        if await metadata.get(POOL_KEY) != encoded_record:
            return
        if len(votes) == len(member_ids) or has_abstention or get_time() >= deadline:
            break
        await asyncio.sleep(POLL_INTERVAL_SECONDS)

    missing_ids = [key for key in member_ids if key not in votes or votes[key].manifest_hash != manifest_hash]
    placement = place_tiles(tile_sizes, [holder.zone for holder in manifest.holders])
    has_all_tiles = all(any(member_ids[rank] not in missing_ids for rank in ranks) for ranks in placement)
    is_store_behind = any(vote.is_store_behind for vote in votes.values())
    if has_all_tiles and (is_store_behind or not has_abstention):
        record = record.commit_round(manifest)
        if missing_ids:
            record = msgspec.structs.replace(record, lacks_copies=True)
        if await metadata.compare_and_swap(POOL_KEY, encoded_record, encode_record(record)):
            _logger.info(
                "committed the logged version %d; members without it: %s", record.version, missing_ids
            )
    elif is_store_behind:
        raise PoolMismatchError(
            f"the metadata store is behind the servers' logs: it lacks version={manifest.version}, "
            f"and the members {missing_ids} did not confirm that round"
        )
    else:
        _logger.info("version %d is not confirmed by %s", manifest.version, ", ".join(missing_ids))


def _hash_empty_disk(record: PoolRecord) -> bytes:
    """Return the manifest_hash with which a member votes if it has lost its disk since record was written."""
    return hashlib.sha256(encode_record(record)).digest()
