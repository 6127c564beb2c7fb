"""Counts the durable copies of the last committed round, and lowers the number that a commit needs."""

import asyncio
import logging
from collections.abc import Mapping, Sequence
from statistics import mode

from splittune.common.concurrency import get_time
from splittune.common.errors import InvalidInputError
from splittune.protocol.operator import PoolSize, ShrinkRequest
from splittune.replication.cluster.pool_view import POLL_INTERVAL_SECONDS
from splittune.replication.context import MemberContext
from splittune.replication.formats.log_coverage import get_all_pieces
from splittune.replication.formats.peer_messages import Heartbeat
from splittune.replication.formats.placement import COPY_COUNT, can_lose_any_zone
from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.interface import MemberInfo, PoolUnavailableError
from splittune.replication.ports import MetadataUnavailableError

_logger = logging.getLogger(__name__)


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
    coverages = {member_id: heartbeat.log_coverage for member_id, heartbeat in heartbeats.items()}
    if len(writer_ranks) == len(record.holders):
        return max_count
    # A later epoch means that record is outdated, and that a commit has restored the copies.
    if any(coverage.epoch > record.commit_epoch for coverage in coverages.values()):
        return min(max_count, sum(heartbeat.has_intact_log for heartbeat in heartbeats.values()))

    def count_set_copies(ranks: frozenset[int]) -> int:
        holder_ids = {record.holders[rank].member_id for rank in ranks}
        versions = record.snapshot_version, record.version
        pieces_by_count = [get_all_pieces(*versions)] + [0] * max_count  # Those with at least so many copies.
        for member_id, coverage in coverages.items():
            if coverage.epoch == record.commit_epoch:
                pieces = coverage.get_pieces(*versions, is_holder=member_id in holder_ids)
                for count in range(max_count, 0, -1):
                    pieces_by_count[count] |= pieces_by_count[count - 1] & pieces
        # A heartbeat may precede its sender's last write. A quorum has max_count holders, in 2 zones.
        zones = {record.holders[rank].zone for rank in ranks}
        absent_zones = {record.holders[rank].zone for rank in ranks - writer_ranks}
        min_count = max(max_count - len(ranks - writer_ranks), int(len(absent_zones) == 1 < len(zones)))
        return max(pieces_by_count.count(pieces_by_count[0]) - 1, min_count)

    return min(map(count_set_copies, record.get_placement(tile_sizes).holder_sets))


def reduces_copies(record: PoolRecord, members: Sequence[MemberInfo]) -> bool:
    """Return whether members would store the state on fewer disks than record's, or newly in one zone."""
    return len(members) < min(COPY_COUNT, len(record.members)) or not can_lose_any_zone(
        (member.zone for member in members), (member.zone for member in record.members)
    )


def list_unrecorded_stops(context: MemberContext) -> tuple[str, ...]:
    """Return the members whose planned stop has left only this member's zone, unless the record says so."""
    record, zone = context.view.record, context.info.zone
    has_other_zone = any(
        peer.info.zone != zone and peer.info in record.members and (peer.is_eligible or peer.is_leaving)
        for peer in context.peers.get_heartbeats().values()
    )
    if has_other_zone or record.stopped_zone_member_ids or context.info not in record.members:
        return ()
    # Earlier stops were recorded, and `shrink` has accepted them. A delayed swap can follow an exit.
    heartbeats = context.peers.get_leaving_heartbeats().values()
    infos = {peer.info for peer in heartbeats if peer.epoch > context.view.stopped_zone_epoch}
    return tuple(member.member_id for member in record.members if member.zone != zone and member in infos)


def is_last_of_zone(context: MemberContext) -> bool:
    """Return whether this holder is leaving no working member in its zone, unless the whole pool stops."""
    record, info = context.view.record, context.info
    return (
        context.history.is_leaving
        and record.has_holder(info.member_id)
        and any(holder.zone != info.zone for holder in record.holders)
        and bool(_find_staying_members(context) or info.member_id in (record.stopped_zone_member_ids or ()))
        and not any(
            peer.info.zone == info.zone and peer.is_eligible for peer in _list_staying_heartbeats(context)
        )
    )


def must_record_own_stop(context: MemberContext) -> bool:
    """Return whether this zone's stop leaves at most one zone, which may fail before it records that."""
    record = context.view.record
    is_unrecorded = context.info in record.members and not record.stopped_zone_member_ids
    staying_zones = {peer.info.zone for peer in _list_staying_heartbeats(context)}
    return is_unrecorded and is_last_of_zone(context) and len(staying_zones) <= 1


async def record_own_stop(context: MemberContext, timeout_seconds: float) -> None:
    """Retry until timeout_seconds, since etcd's leader may have failed too. Raises PoolMismatchError."""
    deadline = get_time() + timeout_seconds
    while must_record_own_stop(context):
        if get_time() >= deadline:
            _logger.warning(
                "cannot record the stop of zone=%r in the metadata store; start it with the other zones",
                context.info.zone,
            )
            return
        record = context.view.record
        try:
            await context.view.swap_record(record, record.mark_stopped_zone((context.info.member_id,)))
        except MetadataUnavailableError:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


def _find_staying_members(context: MemberContext) -> set[MemberInfo]:
    """Return the other members that have announced no planned stop, including those that have failed."""
    leaving_infos = {peer.info for peer in context.peers.get_leaving_heartbeats().values()}
    return set(context.view.record.members) - leaving_infos - {context.info}


def _list_staying_heartbeats(context: MemberContext) -> list[Heartbeat]:
    infos = _find_staying_members(context)
    return [peer for peer in context.peers.get_heartbeats().values() if peer.info in infos]


def _list_staying_servers(context: MemberContext) -> list[MemberInfo]:
    """Return the running servers that are not leaving, members or not; if there are none, this one."""
    infos = [peer.info for peer in context.peers.get_heartbeats().values() if not peer.is_leaving]
    return infos if infos and context.history.is_leaving else [context.info, *infos]


def describe_stopped_zone(context: MemberContext) -> str:
    """Return why the members commit no step and no command, or an empty string (journal/0881)."""
    if not (stopped_ids := context.view.record.stopped_zone_member_ids):
        return ""
    zones = [info.zone for info in _list_staying_servers(context)]
    return (
        f"the planned stop of {', '.join(stopped_ids)} has left only "
        f"zone={mode(zones)!r}, so {describe_zone_remedy(len(zones))}"
    )


def describe_zone_remedy(server_count: int) -> str:
    return (
        "the pool refuses steps and commands until a server of another zone joins, or "
        f"`splittune shrink --server-count {server_count}` accepts copies in one zone"
    )


async def shrink_pool(context: MemberContext, request: ShrinkRequest) -> PoolSize:
    """Lower peak_member_count to request.server_count. Needs no round, since the pool may be too small.

    Raises InvalidInputError, PoolUnavailableError or MetadataUnavailableError.
    """
    if not context.view.has_grace_period_elapsed:  # Running peers may not have sent a heartbeat yet.
        raise PoolUnavailableError("this server has only just reached the metadata store")
    while (record := await context.view.read_record()).get_peak_member_count() > request.server_count or (
        record.stopped_zone_member_ids
        and request.server_count in (record.get_peak_member_count(), len(_list_staying_servers(context)))
    ):
        if record.epoch != request.epoch:
            raise InvalidInputError(
                f"the pool went from epoch={request.epoch} to epoch={record.epoch} during the request; "
                "check its status and repeat the command"
            )
        running_ids = {info.member_id for info in _list_staying_servers(context)}
        if not record.stopped_zone_member_ids:  # A leaving server may yet cause a pause, after this shrink.
            running_ids |= {context.info.member_id, *context.peers.get_heartbeats()}
        if len(running_ids) > request.server_count:
            raise InvalidInputError(
                f"server_count={request.server_count} is less than the {len(running_ids)} running servers "
                f"({', '.join(sorted(running_ids))}); stop the others first"
            )
        if await context.view.swap_record(record, record.shrink_pool(request.server_count)):
            _logger.warning("an operator shrank the pool to server_count=%d", request.server_count)
    return PoolSize(
        server_count=record.get_peak_member_count(),
        min_member_count=record.get_min_member_count(context.settings),
    )
