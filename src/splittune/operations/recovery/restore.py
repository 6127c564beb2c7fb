"""Creates a new pool from a backup.

The backup becomes one server's data directory: a snapshot, followed by one committed round without
steps. The other servers start empty and copy it, as after any restart of a whole pool.
"""

import contextlib
import io
import secrets
import shutil
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np

from splittune.common.buffers import Buffer
from splittune.common.errors import InvalidInputError
from splittune.common.staging import check_directory_is_empty, stage_directory
from splittune.engine.codecs import build_state_update
from splittune.job.settings import JobDirectory
from splittune.operations.recovery.backup import (
    HISTORY_NAMES,
    JOB_NAME,
    MANIFEST_NAME,
    STATE_NAME,
    BackupManifest,
    get_checkpoint_name,
    verify_backup,
)
from splittune.protocol.control import Command, DeleteCheckpoint, RecordRollback
from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.protocol.stored_steps import EXTENSION_DTYPE, NOTE_KEY_DTYPE, StoredSteps
from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.adapters.metadata.previous_pools import (
    PreviousPool,
    check_pools_stopped,
    retire_pools,
)
from splittune.replication.formats.ancestry import BRANCH_ID_BYTES, Ancestry
from splittune.replication.formats.blob_file import compute_checksum
from splittune.replication.formats.history_coverage import HistoryCoverage
from splittune.replication.formats.history_files import HistoryFiles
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
from splittune.replication.formats.start_files import StartFiles
from splittune.replication.lineage.lost_commits import read_manifest
from splittune.replication.ports import MetadataStore
from splittune.replication.recovery.state_export import StateHeader, read_state
from splittune.replication.state.ledger import LedgerUpdate
from splittune.server.monitoring.curves import save_heldout_points
from splittune.server.services import CHECKPOINT_DIRECTORY_NAME
from splittune.server.shared_settings import encode_shared_settings, store_shared_settings

_EPOCH = 1
_HISTORY_CHUNK_STEP_COUNT = 1 << 16


async def restore_backup(
    backup_directory: Path,
    data_directory: Path,
    member_id: str,
    metadata: MetadataStore,
    previous_pools: Sequence[PreviousPool] = (),
) -> BackupManifest:
    """Fill data_directory, retire previous_pools, and store the new pool's record. Overwrites no data.

    After a failure of the metadata store, the same call completes the restore.
    """
    backup = verify_backup(backup_directory)
    with (backup_directory / STATE_NAME).open("rb") as file:
        header, _ = read_state(file)
    if (backup.job_id, backup.version, backup.step_count) != (
        header.job_id,
        header.version,
        header.step_count,
    ):
        raise InvalidInputError(f"{backup_directory / MANIFEST_NAME} is damaged: it contradicts {STATE_NAME}")
    record = await _read_restored_record(data_directory, header, member_id)
    if record is None:
        check_directory_is_empty("data_directory", data_directory)
    if await _check_store_is_empty(metadata, record):
        return backup
    settings = header.shared_settings
    if not settings and (backup_directory / JOB_NAME).exists():  # A backup of a release before 0.3.1.
        settings = encode_shared_settings(JobDirectory(backup_directory / JOB_NAME).load_settings())
    await check_pools_stopped(previous_pools)
    record = record or await _fill_directory(backup_directory, data_directory, member_id, backup, header)
    await retire_pools(previous_pools, record.lineage_id)
    await store_shared_settings(record.job_id, settings or b"{}", metadata)
    while not await metadata.compare_and_swap(POOL_KEY, None, encode_record(record)):
        if await _check_store_is_empty(metadata, record):
            break
    return backup


def _get_first_entry(header: StateHeader) -> LogEntry:
    return LogEntry(EntryKind.ROUND, _EPOCH, header.version + 1)


def _build_record(pool_id: str, header: StateHeader, manifest: Manifest) -> PoolRecord:
    record = PoolRecord(pool_id=pool_id, job_id=header.job_id, base_digest=header.base_digest, epoch=_EPOCH)
    return record.commit_round(manifest)


async def _read_restored_record(
    data_directory: Path, header: StateHeader, member_id: str
) -> PoolRecord | None:
    """Return the record for data_directory, if the same restore has filled it and no server has used it."""
    entry = _get_first_entry(header)
    if [path.name for path in data_directory.glob(f"{EntryKind.ROUND}-*")] != [entry.file_name]:
        return None
    with contextlib.closing(DirectoryDisk(data_directory)) as disk:
        pool_id, manifest = await RoundLog(disk).read_pool_id(), await read_manifest(RoundLog(disk), entry)
        if not (pool_id and manifest and manifest.branches) or await StartFiles(disk).read_start_ids():
            return None
    origin = manifest.parent_hash, manifest.parent_state_digest, manifest.holders
    is_same_restore = origin == (b"", header.state_digest, (Holder(member_id, ""),))
    return _build_record(pool_id, header, manifest) if is_same_restore else None


async def _fill_directory(
    backup_directory: Path, data_directory: Path, member_id: str, backup: BackupManifest, header: StateHeader
) -> PoolRecord:
    pool_id, entry = secrets.token_hex(8), _get_first_entry(header)
    with (
        contextlib.closing(DirectoryDisk(data_directory)),  # Excludes a server.
        stage_directory(data_directory, entry.file_name) as directory,
        contextlib.closing(DirectoryDisk(directory)) as disk,
    ):
        await RoundLog(disk).write_pool_id(pool_id, header.job_id, header.base_digest)
        manifest = await _write_entries(
            RoundLog(disk), entry, backup_directory / STATE_NAME, backup, member_id
        )
        await _write_history(HistoryFiles(disk), backup_directory, backup)
        save_heldout_points(directory, backup.heldout_curve)
        for checkpoint in header.list_checkpoints():
            if (name := get_checkpoint_name(header, checkpoint)) in backup.sha256_by_path:
                path = directory / CHECKPOINT_DIRECTORY_NAME / f"{checkpoint.sha256}.safetensors"
                path.parent.mkdir(exist_ok=True)
                shutil.copyfile(backup_directory / name, path)
    return _build_record(pool_id, header, manifest)


async def _check_store_is_empty(metadata: MetadataStore, own_record: PoolRecord | None) -> bool:
    """Return True if the store holds own_record instead, from an attempt whose outcome was unknown."""
    if (value := await metadata.get(POOL_KEY)) is not None and (record := decode_record(value)) != own_record:
        raise InvalidInputError(
            f"the metadata store already holds pool_id={record.pool_id} with step_count={record.step_count}; "
            "restore with a new --etcd-prefix or --metadata-file before starting any server with it"
        )
    return value is not None


async def _write_entries(
    log: RoundLog, entry: LogEntry, state_path: Path, backup: BackupManifest, member_id: str
) -> Manifest:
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
    deletions: list[Command] = [DeleteCheckpoint(version) for version in backup.missing_checkpoint_versions]
    ledger_update = msgspec.msgpack.encode(LedgerUpdate(b"", [command, *deletions]))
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
        policy=header.policy or msgspec.UNSET,
        branches=Ancestry(b"", header.version).start_branch(
            secrets.token_bytes(BRANCH_ID_BYTES), is_operator_approved=True
        ),
    )
    blobs |= {MANIFEST_BLOB: msgspec.msgpack.encode(manifest), get_part_blob_name(LEDGER_PART): ledger_update}
    await log.write_entry(entry, blobs)
    return manifest


def _read_history(directory: Path, backup: BackupManifest) -> Iterator[StoredSteps]:
    """A backup of a release before 0.4.0 has only the first of HISTORY_NAMES."""
    names = HISTORY_NAMES[:1] if backup.format_version == 1 else HISTORY_NAMES
    with contextlib.ExitStack() as stack:
        records_file, extensions_file, keys_file = (
            stack.enter_context((directory / name).open("rb") if name in names else io.BytesIO())
            for name in HISTORY_NAMES
        )
        while records := records_file.read(_HISTORY_CHUNK_STEP_COUNT * STEP_RECORD_DTYPE.itemsize):
            extensions = extensions_file.read(_HISTORY_CHUNK_STEP_COUNT * EXTENSION_DTYPE.itemsize)
            key_count = int(np.frombuffer(extensions, EXTENSION_DTYPE)["note_key_count"].sum())
            note_keys = keys_file.read(key_count * NOTE_KEY_DTYPE.itemsize)
            yield StoredSteps.from_bytes(records, extensions, note_keys)


async def _write_history(files: HistoryFiles, directory: Path, backup: BackupManifest) -> None:
    for steps in _read_history(directory, backup):
        await files.write_steps(steps)
    await files.write_coverage(
        HistoryCoverage(backup.step_count).add_gaps(backup.missing_step_ranges), backup.step_count
    )
