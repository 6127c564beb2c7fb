"""Counts the durable copies of the last committed round."""

from collections.abc import Mapping, Sequence

from splittune.protocol.durability import COPY_COUNT
from splittune.replication.formats.log_coverage import get_all_pieces
from splittune.replication.formats.peer_messages import Heartbeat
from splittune.replication.formats.pool_record import PoolRecord


def count_copies(record: PoolRecord, heartbeats: Mapping[str, Heartbeat], tile_sizes: Sequence[int]) -> int:
    """Return how many disks in heartbeats have the scarcest piece of record's version, up to COPY_COUNT.

    A piece is one tile's snapshot, or its update in one round. The result is a lower bound.
    """
    max_count = min(COPY_COUNT, len(record.holders))
    # The processes that ran the epoch and have lost nothing. max_count holders have synced each piece.
    members = set(record.members) if record.commit_epoch == record.epoch else set()
    writer_ranks = {
        rank
        for rank, holder in enumerate(record.holders)
        if (heartbeat := heartbeats.get(holder.member_id))
        and (heartbeat.logged_epoch == record.commit_epoch or heartbeat.info in members)
        and heartbeat.has_intact_log
        and not record.lacks_copies
    }
    if members:  # No commit of the epoch has counted a holder that is not a member.
        member_holders = set(record.member_holders)
        writer_ranks.update(rank for rank, key in enumerate(record.holders) if key not in member_holders)
    coverages = {member_id: heartbeat.log_coverage for member_id, heartbeat in heartbeats.items()}
    if len(writer_ranks) == len(record.holders):
        return max_count
    # A later epoch means that record is outdated, and that a commit has restored the copies.
    if any(coverage.epoch > record.commit_epoch for coverage in coverages.values()):
        return min(max_count, sum(heartbeat.has_intact_log for heartbeat in heartbeats.values()))

    versions = record.snapshot_version, record.version
    coverages = {
        key: coverage for key, coverage in coverages.items() if coverage.epoch == record.commit_epoch
    }
    held_pieces = {key: coverage.get_pieces(*versions, is_holder=True) for key, coverage in coverages.items()}
    # Few disks have a snapshot of all parts, so the work for a set of holders hardly grows with the pool.
    other_pieces = {
        key: pieces
        for key, coverage in coverages.items()
        if (pieces := coverage.get_pieces(*versions, is_holder=False))
    }

    def count_set_copies(ranks: frozenset[int]) -> int:
        holder_ids = [record.holders[rank].member_id for rank in ranks]
        pieces_by_count = [get_all_pieces(*versions)] + [0] * max_count  # Those with at least so many copies.
        for pieces in (other_pieces | {key: held_pieces.get(key, 0) for key in holder_ids}).values():
            for count in range(max_count, 0, -1):
                pieces_by_count[count] |= pieces_by_count[count - 1] & pieces
        # A heartbeat may precede its sender's last write. A quorum has max_count holders, in 2 zones.
        zones = {record.holders[rank].zone for rank in ranks}
        absent_zones = {record.holders[rank].zone for rank in ranks - writer_ranks}
        min_count = max(max_count - len(ranks - writer_ranks), int(len(absent_zones) == 1 < len(zones)))
        return max(pieces_by_count.count(pieces_by_count[0]) - 1, min_count)

    return min(map(count_set_copies, record.get_placement(tile_sizes).holder_sets))
