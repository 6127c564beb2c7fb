"""Derives the timeline of a log whose manifests store none."""

from splittune.protocol.control import get_access_version
from splittune.replication.formats.pool_record import LEDGER_PART, Manifest, PoolRecord, get_part_blob_name
from splittune.replication.formats.round_log import EntryKind, RoundLog, list_snapshot_parts
from splittune.replication.state.ledger import Ledger


async def read_released_timeline(log: RoundLog, manifest: Manifest) -> int | None:
    """Return the timeline that a log from before release 0.3.1 has after an upgrade, or None if it has gaps.

    Those releases wrote no ancestry, so only a later timeline shows that an operator gave the log up.
    """
    logged = PoolRecord(pool_id="", job_id="", base_digest=b"").commit_round(manifest)
    ledger, name = Ledger("", token_budget=1), get_part_blob_name(LEDGER_PART)
    for entry in reversed(await log.list_entries()):
        if entry.kind is EntryKind.SNAPSHOT and logged.is_entry_needed(entry):
            part = list_snapshot_parts(file := await log.open_entry(entry), entry).get(name)
            if part and (state := await file.read_blob(part[1])):
                ledger.import_state(state)
                break
    while ledger.version < manifest.version:
        file = await log.open_entry(logged.get_round_entry(ledger.version + 1))
        if (update := await file.read_blob(name)) is None:
            return None
        ledger.apply_update(update)
    return ledger.control.timeline or get_access_version(ledger.control)
