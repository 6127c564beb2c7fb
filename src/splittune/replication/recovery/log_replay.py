"""Restores a member's state after a tie of digests, in which neither side's memory can be trusted.

The last manifest holds the digest of the version before it, on which a quorum agreed. So a member replays its
own log to that version, compares the digest, and adds the last round (journal/0606).
"""

import asyncio
import logging

import msgspec

from splittune.common.concurrency import run_all
from splittune.replication.context import MemberContext
from splittune.replication.formats.peer_messages import PartDelta
from splittune.replication.formats.pool_record import MANIFEST_BLOB, Manifest, PoolRecord, get_part_blob_name
from splittune.replication.recovery.catch_up import RETRY_INTERVAL_SECONDS

_CONCURRENT_PART_COUNT = 32
_logger = logging.getLogger(__name__)


async def resolve_digest_tie(context: MemberContext, record: PoolRecord) -> None:
    """Take an invalidated replica to record.version, or else give a peer the time to do so."""
    try:
        if await _replay_log(context, record):
            return
    except OSError as error:
        _logger.warning("cannot read the local log: %s", error)
    context.replica.invalidate_state()
    await asyncio.sleep(context.settings.peer_timeout_seconds)  # Expires the heartbeats from before the tie.
    for _ in range(round(2 * context.settings.lag_timeout_seconds / RETRY_INTERVAL_SECONDS)):
        if any(peer.is_eligible for peer in context.peers.get_heartbeats().values()):
            return
        await asyncio.sleep(RETRY_INTERVAL_SECONDS)


async def _replay_log(context: MemberContext, record: PoolRecord) -> bool:
    """Return False if the log lacks a piece, or if its snapshot holds a wrong state."""
    replica, parent_version = context.replica, record.version - 1
    last_round = await context.log.open_entry(record.get_round_entry(record.version))
    if (encoded_manifest := await last_round.read_blob(MANIFEST_BLOB)) is None:
        return False
    manifest = msgspec.msgpack.decode(encoded_manifest, type=Manifest)
    parent = msgspec.structs.replace(
        record, version=parent_version, manifest_hash=manifest.parent_hash, round_checksums=msgspec.UNSET
    )

    async def load_parent(part: int) -> None:
        while replica.part_versions[part] != parent_version and (
            delta := await context.committed_log.read_delta(parent, part, replica.part_versions[part])
        ):
            await replica.apply_delta(part, delta)

    async def add_last_round(part: int) -> None:
        if (update := await last_round.read_blob(get_part_blob_name(part))) is not None:
            await replica.apply_delta(part, PartDelta(parent_version, None, [memoryview(update)]))

    parts = list(replica.part_versions)
    batches = [parts[i : i + _CONCURRENT_PART_COUNT] for i in range(0, len(parts), _CONCURRENT_PART_COUNT)]
    for batch in batches:
        await run_all(map(load_parent, batch))
    if not (
        manifest.compute_hash() == record.manifest_hash
        and replica.version == parent_version
        and await replica.compute_digest() == manifest.parent_state_digest
    ):
        return False
    for batch in batches:
        await run_all(map(add_last_round, batch))
    return replica.version == record.version
