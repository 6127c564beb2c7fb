"""Commits, at startup, a round that its members have logged and the metadata store lacks.

The disks cannot tell a crash just before a commit from a store that was restored to just before it. In
the second case the round's steps were acked. Committing the round is correct in both if every tile is on
a disk with the same manifest. Unless a quorum holds it, the record says `lacks_copies`, and nothing of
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
from splittune.replication.formats.pool_record import (
    POOL_KEY,
    REGISTRY_PREFIX,
    VOTE_PREFIX,
    LostCommitError,
    Manifest,
    PoolRecord,
    decode_record,
    encode_record,
    get_part_blob_name,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog
from splittune.replication.interface import PoolMismatchError
from splittune.replication.lineage.lost_commits import (
    Relation,
    is_entry_ahead,
    read_commit_evidence,
    read_manifest,
)
from splittune.replication.ports import MetadataStore

_VOTE_TIMEOUT_SECONDS = 20.0  # Restarts with each new vote.
_logger = logging.getLogger(__name__)


class _Vote(msgspec.Struct, frozen=True):
    record_hash: bytes  # Of the record that the voter read.
    manifest: Manifest | None  # Of the next round, if that is intact and durable on the voter's disk.
    is_disk_lost: bool = False  # So the voter may have logged the round.
    is_store_behind: bool = False  # The voter's disk proves a commit that the store lacks.


async def roll_record_forward(
    member_id: str,
    metadata: MetadataStore,
    log: RoundLog,
    history_files: HistoryFiles,
    tile_sizes: Sequence[int],
) -> None:
    """Return once the record commits the open round of this server's last epoch, or that may be aborted.

    Call it before this server registers. Raises PoolMismatchError if the round cannot be committed and
    one of its members proves that the store lost a commit.
    """
    if (value := await metadata.get(POOL_KEY)) is None:
        return
    record = decode_record(value)
    record.check_not_fenced()
    pool_id = await log.read_pool_id()
    if pool_id not in (None, record.pool_id) or all(m.member_id != member_id for m in record.members):
        return
    evidence = await read_commit_evidence(log, history_files, record)
    if (relation := evidence.compare_with(record)) not in (Relation.CONTAINED, Relation.AHEAD):
        return
    manifest, is_foreign = await _sync_open_round(member_id, record, log, tile_sizes)
    is_disk_lost = pool_id is None or is_foreign
    vote = _Vote(hashlib.sha256(value).digest(), manifest, is_disk_lost, relation is Relation.AHEAD)
    await metadata.put(VOTE_PREFIX + member_id, msgspec.json.encode(vote))
    if any(is_entry_ahead(entry, record) for entry in evidence.entries):
        return  # The store may lack several commits, and `open_pool` refuses it.
    # A server whose disk was too slow for the round must not abort it while others wait to commit it.
    if manifest := manifest or await _find_voted_manifest(metadata, value, vote):
        _logger.info("waiting for the other members of the uncommitted version %d", manifest.version)
        await _collect_votes(metadata, value, manifest, tile_sizes)


async def _find_voted_manifest(
    metadata: MetadataStore, encoded_record: bytes, own_vote: _Vote
) -> Manifest | None:
    """Return another voter's manifest. Wait for one if a voter proves that the round was committed."""
    deadline = get_time() + _VOTE_TIMEOUT_SECONDS
    while True:
        values = (await metadata.get_prefix(VOTE_PREFIX)).values()
        votes = [own_vote, *filter(None, (_decode_vote(value, encoded_record) for value in values))]
        manifest = next((vote.manifest for vote in votes if vote.manifest), None)
        if manifest or not any(vote.is_store_behind for vote in votes):
            return manifest
        if await metadata.get(POOL_KEY) != encoded_record:
            return None
        if get_time() >= deadline:
            raise LostCommitError(
                "the metadata store is behind a server's disk, and no member has confirmed the next round; "
                "run `splittune recover-metadata`"
            )
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


def _decode_vote(value: bytes | None, encoded_record: bytes) -> _Vote | None:
    try:
        vote = msgspec.json.decode(value or b"", type=_Vote)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    return vote if vote.record_hash == hashlib.sha256(encoded_record).digest() else None


async def _sync_open_round(
    member_id: str, record: PoolRecord, log: RoundLog, tile_sizes: Sequence[int]
) -> tuple[Manifest | None, bool]:
    """Return the manifest of the round after record.version, if its entry is intact and durable.

    The second result says whether the entry is another member's instead, as in a copied data directory.
    """
    entry = LogEntry(EntryKind.ROUND, record.epoch, record.version + 1)
    manifest = await read_manifest(log, entry)
    if manifest is None or manifest.parent_hash != record.manifest_hash:
        return None, False
    file, holder_ids = await log.open_entry(entry), [holder.member_id for holder in manifest.holders]
    held_tiles = dict(zip(holder_ids, manifest.get_placement(tile_sizes).held_tiles, strict=True))
    if any(get_part_blob_name(index) not in file.blob_names for index in held_tiles.get(member_id, ())):
        return None, True
    await log.sync_entry(entry)  # The previous process may have ended between its write and its sync.
    return manifest if await file.verify_blobs() else None, False


async def _collect_votes(
    metadata: MetadataStore, encoded_record: bytes, manifest: Manifest, tile_sizes: Sequence[int]
) -> None:
    """Commit manifest, unless the record changes, no quorum can have logged it or no voter has some tile."""
    record, placement = decode_record(encoded_record), manifest.get_placement(tile_sizes)
    member_ids = [holder.member_id for holder in manifest.holders]
    votes: dict[int, _Vote] = {}  # By rank.
    registrations: dict[str, bytes | None] = {}
    # Those that may have logged the round.
    possible_ranks = {rank for rank, key in enumerate(manifest.holders) if key in record.member_holders}
    deadline = get_time() + _VOTE_TIMEOUT_SECONDS
    while True:
        for rank, member_id in enumerate(member_ids):
            if rank in votes:
                continue
            # Read in this order, a registration is never newer than the vote or the record.
            registration = await metadata.get(REGISTRY_PREFIX + member_id)
            if vote := _decode_vote(await metadata.get(VOTE_PREFIX + member_id), encoded_record):
                votes[rank], deadline = vote, get_time() + _VOTE_TIMEOUT_SECONDS
                if vote.manifest != manifest and not vote.is_disk_lost:
                    possible_ranks.discard(rank)
            elif registrations.setdefault(member_id, registration) != registration:
                possible_ranks.discard(rank)  # It never stopped, and would know of a commit.
        if await metadata.get(POOL_KEY) != encoded_record:
            return
        ranks = {rank for rank, vote in votes.items() if vote.manifest == manifest}
        is_store_behind = any(vote.is_store_behind for vote in votes.values())
        may_be_acked = is_store_behind or placement.is_quorum(possible_ranks)
        if (
            placement.is_quorum(ranks)
            or not may_be_acked
            or possible_ranks <= votes.keys()
            or get_time() >= deadline
        ):
            break
        await asyncio.sleep(POLL_INTERVAL_SECONDS)

    missing_ids = [member_id for rank, member_id in enumerate(member_ids) if rank not in ranks]
    if may_be_acked and all(holders & ranks for holders in placement.holder_sets):
        record = record.commit_round(manifest)
        if not placement.is_quorum(ranks):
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
