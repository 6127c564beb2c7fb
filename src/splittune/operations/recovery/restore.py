"""Creates a new pool from a backup.

The backup becomes one server's data directory: a snapshot, followed by one committed round without
steps. The other servers start empty and copy it, as after any restart of a whole pool.
"""

import contextlib
import secrets
import shutil
import time
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
import numpy as np

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.common.staging import check_directory_is_empty, stage_directory
from splittune.engine.codecs import build_state_update
from splittune.operations.recovery.backup import (
    HISTORY_NAME,
    PINNED_NAME,
    STATE_NAME,
    BackupManifest,
    verify_backup,
)
from splittune.protocol.control import RecordRollback
from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.formats.blob_file import compute_checksum
from splittune.replication.formats.history_coverage import HistoryCoverage
from splittune.replication.formats.history_files import SEGMENT_RECORD_COUNT, HistoryFiles
from splittune.replication.formats.placement import HOLDER_COUNT
from splittune.replication.formats.pool_record import (
    LEDGER_PART,
    MANIFEST_BLOB,
    POOL_KEY,
    Holder,
    Manifest,
    PoolRecord,
    decode_record,
    encode_record,
    get_part_blob_name,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry, RoundLog
from splittune.replication.ports import MetadataStore
from splittune.replication.recovery.state_export import read_state
from splittune.replication.state.ledger import LedgerUpdate
from splittune.server.monitoring.curves import save_heldout_points
from splittune.server.services import CHECKPOINT_DIRECTORY_NAME

_EPOCH = 1


async def restore_backup(
    backup_directory: Path, data_directory: Path, member_id: str, metadata: MetadataStore
) -> BackupManifest:
    """Fill data_directory and store the new pool's record. Never replaces an existing pool or its data."""
    check_directory_is_empty("data_directory", data_directory)
    await _check_store_is_empty(metadata)
    backup = verify_backup(backup_directory)
    with (backup_directory / STATE_NAME).open("rb") as file:
        header, _ = read_state(file)
    record = PoolRecord(
        pool_id=secrets.token_hex(8), job_id=header.job_id, base_digest=header.base_digest, epoch=_EPOCH
    )
    entry = LogEntry(EntryKind.ROUND, _EPOCH, header.version + 1)
    with (
        contextlib.closing(DirectoryDisk(data_directory)),  # Excludes a server.
        stage_directory(data_directory, entry.file_name) as directory,
        contextlib.closing(DirectoryDisk(directory)) as disk,
    ):
        await RoundLog(disk).write_pool_id(record.pool_id)
        manifest = await _write_entries(RoundLog(disk), entry, backup_directory / STATE_NAME, member_id)
        await _write_history(HistoryFiles(disk), backup_directory / HISTORY_NAME, backup)
        save_heldout_points(directory, backup.heldout_curve)
        if (pinned := header.pinned_checkpoint) and not backup.is_pinned_checkpoint_missing:
            path = directory / CHECKPOINT_DIRECTORY_NAME / f"{pinned.sha256}.safetensors"
            path.parent.mkdir()
            shutil.copyfile(backup_directory / PINNED_NAME, path)
    while not await metadata.compare_and_swap(POOL_KEY, None, encode_record(record.commit_round(manifest))):
        await _check_store_is_empty(metadata)
    return backup


async def _check_store_is_empty(metadata: MetadataStore) -> None:
    if (value := await metadata.get(POOL_KEY)) is not None:
        record = decode_record(value)
        raise InvalidInputError(
            f"the metadata store already holds pool_id={record.pool_id} with step_count={record.step_count}; "
            "restore with a new --etcd-prefix or --metadata-file before starting any server with it"
        )


async def _write_entries(log: RoundLog, entry: LogEntry, state_path: Path, member_id: str) -> Manifest:
    blobs: dict[str, Buffer] = {}

    async def iterate_snapshot_blobs() -> AsyncIterator[tuple[str, Buffer]]:
        for part, content, optimizer_state in parts:
            if part != LEDGER_PART:
                blobs[get_part_blob_name(part)] = build_state_update(optimizer_state)
            yield get_part_blob_name(part), content

    with state_path.open("rb") as file:
        header, parts = read_state(file)
        await log.stream_entry(entry._replace(kind=EntryKind.SNAPSHOT), iterate_snapshot_blobs())
    # The backup lacks the revocations made after it, and devices hold tickets of later versions.
    command = RecordRollback(previous_timeline=None, timeline=time.time_ns())
    ledger_update = msgspec.msgpack.encode(LedgerUpdate(b"", [command]))
    manifest = Manifest(
        parent_hash=b"",
        epoch=entry.epoch,
        version=entry.version,
        snapshot_version=entry.version,
        step_count=header.step_count,
        parent_state_digest=header.state_digest,
        holders=(Holder(member_id, ""),),
        ledger_checksum=compute_checksum(ledger_update),
        tiles_checksum=compute_checksum(b"".join(map(compute_checksum, blobs.values()))),
        holder_count=HOLDER_COUNT,
    )
    blobs |= {MANIFEST_BLOB: msgspec.msgpack.encode(manifest), get_part_blob_name(LEDGER_PART): ledger_update}
    await log.write_entry(entry, blobs)
    return manifest


async def _write_history(files: HistoryFiles, path: Path, backup: BackupManifest) -> None:
    with path.open("rb") as file:
        while chunk := file.read(SEGMENT_RECORD_COUNT * STEP_RECORD_DTYPE.itemsize):
            await files.write_records(np.frombuffer(chunk, STEP_RECORD_DTYPE))
    await files.write_coverage(
        HistoryCoverage(backup.step_count).add_gaps(backup.missing_step_ranges), backup.step_count
    )
