"""A summary of the intact data in a stopped server's data directory."""

from datetime import UTC, datetime
from typing import Annotated, Literal

import msgspec
import numpy as np

from splittune.common.errors import InvalidInputError
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, hash_steps
from splittune.protocol.step_records import build_ack
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.pool_record import (
    LEDGER_PART,
    MANIFEST_BLOB,
    Manifest,
    get_part_blob_name,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog, list_snapshot_parts
from splittune.replication.formats.start_files import StartFiles
from splittune.replication.migrations.spilled_tiles import read_spilled_tile
from splittune.replication.ports import Disk
from splittune.replication.state.ledger import Ledger, LedgerUpdate
from splittune.replication.state.session_table import SESSION_DTYPE, Sessions


class EntryReport(msgspec.Struct, frozen=True):
    entry: LogEntry
    manifest: Manifest | None  # None for a snapshot, and for a torn or damaged manifest.
    blob_names: frozenset[str]  # Of the intact parts.
    spilled_blob_names: frozenset[str] = frozenset()  # Of the tiles whose state after this round is intact.
    part_versions: dict[str, int] = {}  # Of a snapshot's parts, if later than entry.version - 1.


class LogReport(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[3] = 3
    member_id: str
    pool_id: str
    job_id: str
    last_step_number: int  # The history holds only committed steps.
    entries: list[EntryReport]
    created_at: Annotated[datetime, msgspec.Meta(tz=True)] = msgspec.field(
        default_factory=lambda: datetime.now(UTC)
    )
    is_job_verified: bool = True  # Whether the disk shows that it belongs to job_id.
    base_digest: bytes = b""  # Releases before 0.3.1 wrote none of these three to their disks.
    start_ids: frozenset[bytes] = frozenset()
    shared_settings: bytes = b""

    def find_last_manifest(self) -> Manifest | None:
        manifests = (item.manifest for item in self.entries if item.manifest)
        return max(manifests, key=lambda manifest: (manifest.epoch, manifest.version), default=None)


async def build_log_report(disk: Disk, member_id: str, job_id: str, tile_count: int) -> LogReport:
    """Read and verify the whole log, changing nothing."""
    log, history = RoundLog(disk), HistoryFiles(disk)
    if (pool_id := await log.read_pool_id()) is None:
        raise InvalidInputError(
            f"the data directory of member_id={member_id} belongs to no pool; if its disk was replaced, "
            "name it with `splittune recover-metadata --lost-member`"
        )
    disk_job_id, base_digest = await log.read_job() or (None, b"")
    if disk_job_id not in (None, job_id):
        raise InvalidInputError(
            f"the data directory does not belong to job_id={job_id}, but to job_id={disk_job_id}"
        )
    names = [get_part_blob_name(part) for part in range(LEDGER_PART, tile_count)]
    entries, logged_sessions = [], []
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
        if (name := get_part_blob_name(LEDGER_PART)) in blob_names:
            content = await file.read_blob(parts[name][1]) or b""
            if entry.kind is EntryKind.SNAPSHOT:
                ledger.import_state(content)
            else:
                logged_sessions.append(msgspec.msgpack.decode(content, type=LedgerUpdate).sessions)
    sessions, start_files = np.frombuffer(b"".join(logged_sessions), SESSION_DTYPE), StartFiles(disk)
    return LogReport(
        member_id=member_id,
        pool_id=pool_id,
        job_id=job_id,
        last_step_number=await history.get_last_step_number(),
        entries=entries,
        is_job_verified=disk_job_id is not None or await _check_job_id(ledger, sessions, history),
        base_digest=base_digest,
        start_ids=await start_files.read_start_ids(),
        shared_settings=await start_files.read_shared_settings(),
    )


async def _list_spilled_names(disk: Disk, manifest: Manifest, tile_count: int) -> frozenset[str]:
    version, manifest_hash = manifest.version, manifest.compute_hash()
    indexes = [i for i in range(tile_count) if await read_spilled_tile(disk, version, manifest_hash, i)]
    return frozenset(map(get_part_blob_name, indexes))


async def _check_job_id(ledger: Ledger, sessions: Sessions, history: HistoryFiles) -> bool:
    """Return False if the disk has too few steps for the check.

    Before release 0.3.1, a disk did not name its job. But a chain hash covers seeds derived from the job_id.
    ledger is that of a snapshot, and sessions are those of the logged rounds.
    """
    previous = ledger.get_sessions(sessions["record"]["device_key"])
    if len(indexes := np.flatnonzero(sessions["record"]["sequence"] == previous["record"]["sequence"] + 1)):
        session, chain_hash = sessions[indexes[0]], previous["chain_hash"][indexes[0]].tobytes()
        records = [session["record"]]
    elif len(ledger.last_records):  # No step follows the snapshot, so a device's whole list is needed.
        records, chain_hash = (
            [ledger.last_records[ledger.last_records["sequence"].argmin()]],
            EMPTY_CHAIN_HASH,
        )
        [session] = ledger.get_sessions(np.array([records[0]["device_key"]]))
        while step_number := int(records[-1]["previous_step_number"]):
            if not len(earlier_records := await history.read_records(step_number, 1)):
                return False  # Other servers hold that segment.
            records.append(earlier_records[0])
    else:
        return False
    acks = [build_ack(ledger.job_id, record) for record in reversed(records)]
    if hash_steps(chain_hash, ((ack.seed, ack.scalar) for ack in acks)) != session["chain_hash"].tobytes():
        raise InvalidInputError(f"the data directory does not belong to job_id={ledger.job_id}")
    return True
