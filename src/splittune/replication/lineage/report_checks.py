"""Keeps a recovered record out of use until the servers' disks show that its reports were current.

`recover-metadata` cannot tell outdated reports from those of a pool that has not run since. A starting server
can, since a later round is in its log. Only a lost member may be absent (journal/0504).
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from splittune.replication.cluster.pool_view import POLL_INTERVAL_SECONDS
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.pool_record import POOL_KEY, decode_record, encode_record
from splittune.replication.formats.round_log import RoundLog
from splittune.replication.lineage.lost_commits import find_last_position, read_commit_evidence
from splittune.replication.ports import MetadataStore

_CHECK_PREFIX = "pool/report-checks/"  # By member id: the lineage_id whose report matched its disk.
_logger = logging.getLogger(__name__)


async def wait_until_reports_checked(
    member_id: str,
    metadata: MetadataStore,
    log: RoundLog,
    history_files: HistoryFiles,
    check_server: Callable[[], Awaitable[object]],
    report_wait: Callable[[str], None],
) -> None:
    """Fence the record and raise PoolMismatchError if log is later than the report of member_id.

    check_server raises if this server cannot use the record for another reason. report_wait receives the
    description of each wait.
    """
    logged_reason = ""
    while (value := await metadata.get(POOL_KEY)) and (record := decode_record(value)).unchecked_reports:
        record.check_not_fenced()
        reports, lineage_id = record.unchecked_reports, record.lineage_id.encode()
        position = find_last_position(entries := await log.list_entries())
        reported_position = reports.get(member_id) if await log.read_pool_id() == record.pool_id else None
        if (
            reported_position
            and position > reported_position
            and await metadata.get(_CHECK_PREFIX + member_id) == lineage_id
        ):  # After its check, this server may have written a snapshot of the recovered version.
            position = find_last_position(entry for entry in entries if not record.is_entry_needed(entry))
        if reported_position and position > reported_position:
            _logger.error("the report of member_id=%s was outdated; make new reports", member_id)
            version = (await read_commit_evidence(log, history_files, record)).find_proven_version(record)
            record = replace(record, fenced_by=member_id, fenced_version=version)
            await metadata.compare_and_swap(POOL_KEY, value, encode_record(record))
            continue
        await check_server()
        # A replaced disk proves nothing. A power loss may have removed a reported entry that was not synced.
        if reported_position and position >= min(reported_position, (record.commit_epoch, record.version)):
            await metadata.put(_CHECK_PREFIX + member_id, lineage_id)
        checks = await metadata.get_prefix(_CHECK_PREFIX)
        awaited_ids = [
            key for key in reports if reports[key] and checks.get(_CHECK_PREFIX + key) != lineage_id
        ]
        if not awaited_ids:
            return
        reason = (
            f"waiting for {awaited_ids} to start with the disks of their reports; if those are lost, run "
            "`splittune recover-metadata` again without their reports, and with --lost-member"
        )
        report_wait(reason)
        if reason != logged_reason:
            _logger.warning("%s", logged_reason := reason)
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
