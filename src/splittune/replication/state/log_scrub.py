"""Rereads the log of an idle pool from the medium. Under load, new snapshots keep replacing its entries."""

import asyncio
import logging
from collections.abc import Callable

from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.formats.round_log import LogEntry, RoundLog
from splittune.replication.ports import is_damage_error
from splittune.replication.state.committed_log import CommittedLog

IDLE_SECONDS = 10.0  # Without a commit, before each pass.
_BYTES_PER_SECOND = 16 << 20
_BATCH_BLOB_COUNT = 8
_logger = logging.getLogger(__name__)


async def scrub_log_forever(
    log: RoundLog, committed_log: CommittedLog, get_record: Callable[[], PoolRecord]
) -> None:
    async def find_damage(entry: LogEntry, version: int) -> bool:
        """Stops reading once the pool has left version."""
        file = await log.open_uncached_entry(entry)
        names = list(file.blob_names)
        while names and get_record().version == version:
            batch, names = names[:_BATCH_BLOB_COUNT], names[_BATCH_BLOB_COUNT:]
            if not await file.verify_blobs(batch):
                return True
            await asyncio.sleep(sum(map(file.get_size_bytes, batch)) / _BYTES_PER_SECOND)
        return not file.blob_names

    while True:
        version = get_record().version
        await asyncio.sleep(IDLE_SECONDS)
        for entry in committed_log.list_trusted_entries(get_record()):
            try:
                is_damaged = get_record().version == version and await find_damage(entry, version)
            except OSError as error:
                if not (is_damaged := is_damage_error(error)):
                    _logger.warning("cannot scrub the round log: %s", error)
                    break
            if is_damaged:
                committed_log.report_failed_read(entry)
                break
