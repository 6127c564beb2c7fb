"""Counts the durable copies of the last committed round, and lowers the number that a commit needs."""

import logging
from collections.abc import Mapping, Sequence

from splittune.common.errors import InvalidInputError
from splittune.protocol.operator import PoolSize, ShrinkRequest
from splittune.replication.cluster.context import MemberContext
from splittune.replication.formats.peer_messages import Heartbeat
from splittune.replication.formats.placement import COPY_COUNT, place_tiles
from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.interface import PoolUnavailableError

_logger = logging.getLogger(__name__)


def count_tile_copies(
    record: PoolRecord, heartbeats: Mapping[str, Heartbeat], tile_sizes: Sequence[int]
) -> list[int]:
    """Return, for each tile, the number of its holders in heartbeats that have it on disk."""
    # These processes synced the round, which their last heartbeat may not say yet.
    writers = set(record.members) if record.commit_epoch == record.epoch else set()
    # A later logged_epoch means that record is outdated, and that a commit has restored the copies.
    has_copy_by_rank = [
        (heartbeat := heartbeats.get(holder.member_id)) is not None
        and (heartbeat.logged_epoch >= record.commit_epoch or heartbeat.info in writers)
        for holder in record.holders
    ]
    if all(has_copy_by_rank):
        return [min(COPY_COUNT, len(record.holders))] * len(tile_sizes)
    placement = place_tiles(tile_sizes, [holder.zone for holder in record.holders])
    return [sum(has_copy_by_rank[rank] for rank in ranks) for ranks in placement]


async def shrink_pool(context: MemberContext, request: ShrinkRequest) -> PoolSize:
    """Lower peak_member_count to request.server_count. Needs no round, since the pool may be too small.

    Raises InvalidInputError, PoolUnavailableError or MetadataUnavailableError.
    """
    if not context.view.is_settled:  # Running peers may not have sent a heartbeat yet.
        raise PoolUnavailableError("this server has only just reached the metadata store")
    while (record := await context.view.read_record()).get_peak_member_count() > request.server_count:
        if record.epoch != request.epoch:
            raise InvalidInputError(
                f"the pool went from epoch={request.epoch} to epoch={record.epoch} during the request; "
                "check its status and repeat the command"
            )
        running_ids = {context.info.member_id, *context.peers.get_heartbeats()}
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
