"""A summary of the intact data in a stopped server's data directory."""

from typing import Literal

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, extend_chain_hash
from splittune.protocol.step_records import build_ack
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.pool_record import (
    LEDGER_PART,
    MANIFEST_BLOB,
    Manifest,
    get_part_blob_name,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog, list_snapshot_parts
from splittune.replication.formats.spilled_tiles import SpilledTiles
from splittune.replication.ports import Disk
from splittune.replication.state.ledger import Ledger


class EntryReport(msgspec.Struct, frozen=True):
    entry: LogEntry
    manifest: Manifest | None  # None for a snapshot, and for a torn or damaged manifest.
    blob_names: frozenset[str]  # Of the intact parts.
    spilled_blob_names: frozenset[str] = frozenset()  # Of the tiles whose state after this round is intact.
    part_versions: dict[str, int] = {}  # Of a snapshot's parts, if later than entry.version - 1.


class LogReport(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[2] = 2
    member_id: str
    pool_id: str
    job_id: str
    last_step_number: int  # The history holds only committed steps.
    entries: list[EntryReport]


async def build_log_report(disk: Disk, member_id: str, job_id: str, tile_count: int) -> LogReport:
    """Read and verify the whole log, changing nothing."""
    log, history = RoundLog(disk), HistoryFiles(disk)
    if (pool_id := await log.read_pool_id()) is None:
        raise InvalidInputError(
            f"the data directory of member_id={member_id} belongs to no pool; if its disk was replaced, "
            "name it with `splittune recover-metadata --lost-member`"
        )
    names = [get_part_blob_name(part) for part in range(LEDGER_PART, tile_count)]
    entries = []
    ledger = Ledger(job_id, token_budget=1)
    for entry in await log.list_entries():
        file = await log.open_entry(entry)
        encoded_manifest = await file.read_blob(MANIFEST_BLOB)
        manifest = msgspec.msgpack.decode(encoded_manifest, type=Manifest) if encoded_manifest else None
        parts = list_snapshot_parts(file, entry)
        blob_names = frozenset(
            [n for n in names if n in parts and await file.read_blob(parts[n][1]) is not None]
        )
        spilled_names = await _list_spilled_names(disk, manifest, tile_count) if manifest else frozenset()
        versions = {name: parts[name][0] for name in blob_names if parts[name][0] >= entry.version}
        entries.append(EntryReport(entry, manifest, blob_names, spilled_names, versions))
        if entry.kind is EntryKind.SNAPSHOT and (name := get_part_blob_name(LEDGER_PART)) in blob_names:
            ledger.import_state(await file.read_blob(parts[name][1]) or b"")
    await _check_job_id(ledger, history)
    return LogReport(
        member_id=member_id,
        pool_id=pool_id,
        job_id=job_id,
        last_step_number=await history.get_last_step_number(),
        entries=entries,
    )


async def _list_spilled_names(disk: Disk, manifest: Manifest, tile_count: int) -> frozenset[str]:
    tiles, manifest_hash = SpilledTiles(disk), manifest.compute_hash()
    indexes = [i for i in range(tile_count) if await tiles.read_tile(manifest.version, manifest_hash, i)]
    return frozenset(map(get_part_blob_name, indexes))


async def _check_job_id(ledger: Ledger, history: HistoryFiles) -> None:
    """A disk does not name its job, but each device's chain hash covers seeds derived from the job_id."""
    if not len(ledger.last_records):
        return
    record = ledger.last_records[ledger.last_records["sequence"].argmin()]
    acks = [build_ack(ledger.job_id, record)]
    while step_number := int(record["previous_step_number"]):
        records = await history.read_records(step_number, 1)
        if not len(records):
            return  # The reports of servers with the full history make this check.
        record = records[0]
        acks.append(build_ack(ledger.job_id, record))
    chain_hash = EMPTY_CHAIN_HASH
    for ack in reversed(acks):
        chain_hash = extend_chain_hash(chain_hash, ack.seed, ack.scalar)
    if ledger.check_sequence(int(record["device_key"]), len(acks) + 1, chain_hash) is not None:
        raise InvalidInputError(f"the data directory does not belong to job_id={ledger.job_id}")
