"""Writes tiles from memory to disk while none of their holders is reachable (journal/0113).

The next commit restores their copies, but a pool that has too few members may wait long for it.
"""

import asyncio
import logging
from collections.abc import Callable

from splittune.replication.cluster.context import MemberContext
from splittune.replication.formats.pool_record import PoolRecord

_POLL_INTERVAL_SECONDS = 0.25
_logger = logging.getLogger(__name__)


async def spill_tiles_forever(context: MemberContext, count_copies: Callable[[], list[int]]) -> None:
    """count_copies returns each tile's copy count for `context.view.record`."""
    # The version whose files this disk may hold. An earlier process may have left some.
    spilled_version: int | None = context.view.record.version
    spilled_indexes: set[int] = set()
    unreachable_indexes: set[int] = set()
    while True:
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        record = context.view.record
        previous_indexes, unreachable_indexes = unreachable_indexes, set()
        try:
            if spilled_version is not None and spilled_version < record.version:
                spilled_indexes.clear()
                await context.spilled_tiles.delete_tiles_before(record.version)
                spilled_version = None
            elif record.holders and context.view.is_settled and context.replica.version == record.version:
                if not _is_pool_unheard(context, record):
                    unreachable_indexes = {index for index, count in enumerate(count_copies()) if not count}
                # After a pause of this process, one poll may precede the peers' heartbeats.
                indexes = (unreachable_indexes & previous_indexes) - spilled_indexes
                if indexes:
                    spilled_version = record.version
                    if await _write_tiles(context, record, sorted(indexes)):
                        spilled_indexes |= indexes
        except OSError as error:
            _logger.warning("cannot update the spilled tiles: %s", error)
            await asyncio.sleep(context.settings.lag_timeout_seconds)


def _is_pool_unheard(context: MemberContext, record: PoolRecord) -> bool:
    """Return whether this server is outside an epoch that still runs, and may just not hear its members."""
    live_ids = context.view.get_live_member_ids()
    return context.info not in record.members and {holder.member_id for holder in record.holders} <= live_ids


async def _write_tiles(context: MemberContext, record: PoolRecord, tile_indexes: list[int]) -> bool:
    """Return False if the replica left record.version meanwhile."""
    for index in tile_indexes:
        async with context.replica.lock:
            if context.replica.version != record.version:
                return False
            weights = await context.replica.export_part(index)
        await context.spilled_tiles.write_tile(record.version, record.manifest_hash, index, weights)
    _logger.warning(
        "no reachable disk held tiles %s of version=%d; wrote them from memory", tile_indexes, record.version
    )
    return True
