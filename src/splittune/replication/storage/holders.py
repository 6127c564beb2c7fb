"""Selects the holders of each round, so that a change of the members waits for no snapshot (journal/1663).

If the previous holders that are still members form a quorum, a new epoch keeps those holders. During this
*handover*, each member also logs the tiles that it will hold next, and writes a snapshot of them beside the
rounds. Once a quorum has done so, the record says that, and the next round makes the members the holders.

Safety does not depend on that preparation. In an epoch's first round and in one with other holders, a member
votes only once its disk has all pieces of its parts, and it writes a snapshot if it lacks any.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from splittune.protocol.durability import get_attainable_policy, is_durable
from splittune.replication.formats.log_coverage import LogCoverage
from splittune.replication.formats.placement import HOLDER_COUNT, Placement
from splittune.replication.formats.pool_record import PoolRecord


@dataclass(frozen=True)
class RoundStorage:
    """Where the round after some record is stored."""

    record: PoolRecord  # That record, but with the holders of the round.
    placement: Placement
    watermark: int
    continues_log: bool  # Otherwise the round starts with a snapshot on every disk.

    @property
    def is_handover(self) -> bool:
        return self.record.holders != self.record.member_holders

    def get_holder_ranks(self) -> dict[int, int]:
        """Map the rank of each member that is a holder to its rank among the holders."""
        ranks = {holder: rank for rank, holder in enumerate(self.record.holders)}
        return {rank: ranks[key] for rank, key in enumerate(self.record.member_holders) if key in ranks}


def plan_storage(record: PoolRecord, tile_sizes: Sequence[int]) -> RoundStorage:
    def build_storage(stored: PoolRecord, watermark: int, *, continues_log: bool = True) -> RoundStorage:
        return RoundStorage(stored, stored.get_placement(tile_sizes), watermark, continues_log)

    next_record = replace(record, holders=record.member_holders, holder_count=HOLDER_COUNT)
    if record.holder_count == HOLDER_COUNT:
        watermark = record.get_next_watermark()
        if record.holders == record.member_holders:
            return build_storage(record, watermark)
        if record.is_handover_ready and record.commit_epoch == record.epoch:
            return build_storage(next_record, max(watermark, get_first_version(record)))
        storage = build_storage(record, watermark)
        if record.step_count and record.has_checksum and not record.lacks_copies and _has_quorum(storage):
            return storage
    return build_storage(next_record, record.version + 1, continues_log=False)


def is_in_handover(record: PoolRecord) -> bool:
    """Return whether the epoch has committed a round, and its members are not yet the holders."""
    return record.commit_epoch == record.epoch and record.holders != record.member_holders


def get_first_version(record: PoolRecord) -> int:
    """Return the version of the epoch's first round, during a handover. Its snapshots have the next tiles."""
    return record.earlier_epochs[-1][1] + 1 if record.earlier_epochs else record.snapshot_version


def has_next_parts(record: PoolRecord, coverage: LogCoverage) -> bool:
    return coverage.epoch == record.epoch and coverage.snapshot_version >= get_first_version(record)


def is_handover_ready(
    record: PoolRecord, coverages: Mapping[str, LogCoverage], tile_sizes: Sequence[int]
) -> bool:
    """Return whether a quorum of the next holders have their snapshots. coverages is by member id."""
    ranks = [
        rank
        for rank, member in enumerate(record.members)
        if has_next_parts(record, coverages.get(member.member_id, LogCoverage()))
    ]
    return replace(record, holders=record.member_holders).get_placement(tile_sizes).is_quorum(ranks)


def _has_quorum(storage: RoundStorage) -> bool:
    """Return whether the holders that are members store each tile as durably as all members would."""
    placement, ranks = storage.placement, set(storage.get_holder_ranks().values())
    policy = get_attainable_policy(member.zone for member in storage.record.members)
    return placement.is_quorum(ranks) and all(
        is_durable((placement.zones[rank] for rank in holders.intersection(ranks)), policy)
        for holders in placement.holder_sets
    )
