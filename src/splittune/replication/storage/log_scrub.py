"""Rereads the log of an idle pool from the medium. Under load, new snapshots keep replacing its entries."""

import asyncio
import logging
from collections.abc import Callable
from itertools import islice

from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.formats.round_log import LogEntry, RoundLog
from splittune.replication.ports import is_damage_error
from splittune.replication.storage.committed_log import CommittedLog

IDLE_SECONDS = 10.0  # Without a commit, before each pass and before a pass continues.
_POLL_INTERVAL_SECONDS = 1.0
_BYTES_PER_SECOND = 16 << 20
_BATCH_BLOB_COUNT = 8
_logger = logging.getLogger(__name__)


async def scrub_log_forever(
    log: RoundLog, committed_log: CommittedLog, get_record: Callable[[], PoolRecord]
) -> None:
    idle_version = 0

    async def wait_until_idle() -> None:
        nonlocal idle_version
        idle_version, idle_seconds = get_record().version, 0.0
        while idle_seconds < IDLE_SECONDS:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            idle_seconds += _POLL_INTERVAL_SECONDS
            if get_record().version != idle_version:
                idle_version, idle_seconds = get_record().version, 0.0

    async def find_damage(entry: LogEntry) -> bool:
        """A commit suspends the read, which keeps its position."""
        file, index = None, 0
        while file is None or index < len(file.blob_names):
            if get_record().version != idle_version:
                await wait_until_idle()
                file = None  # It may have been rewritten or cached meanwhile.
            file = file or await log.open_uncached_entry(entry)
            batch = list(islice(file.blob_names, index, index := index + _BATCH_BLOB_COUNT))
            if not await file.verify_blobs(batch):
                return True
            await asyncio.sleep(sum(map(file.get_size_bytes, batch)) / _BYTES_PER_SECOND)
        return not file.blob_names

    while True:
        await wait_until_idle()
        for entry in committed_log.list_trusted_entries(get_record()):
            try:
                is_damaged = await find_damage(entry)
            except OSError as error:
                if not (is_damaged := is_damage_error(error)):
                    _logger.warning("cannot scrub the round log: %s", error)
                    break
            if is_damaged:
                committed_log.report_failed_read(entry)
                break
