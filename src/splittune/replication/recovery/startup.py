"""Checks that a starting server, its disk and the metadata store belong to the same pool."""

import asyncio

import msgspec

from splittune.replication.cluster.pool_view import POLL_INTERVAL_SECONDS, Registration
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.pool_record import (
    POOL_KEY,
    PROBE_PREFIX,
    REGISTRY_PREFIX,
    PoolRecord,
    decode_record,
    encode_record,
)
from splittune.replication.formats.round_log import LogEntry, RoundLog
from splittune.replication.interface import MemberInfo, PoolMismatchError
from splittune.replication.ports import MetadataStore


async def open_pool(
    job_id: str, base_digest: bytes, metadata: MetadataStore, log: RoundLog, history_files: HistoryFiles
) -> PoolRecord:
    """Return the pool's record. Never creates one: an empty store and disk do not show that a job is new.

    Raises PoolMismatchError instead of continuing from a state that would lose acked steps.
    """
    disk_pool_id = await log.read_pool_id()
    entries = await log.list_entries()
    last_step_number = await history_files.get_last_step_number()
    if (value := await metadata.get(POOL_KEY)) is None:
        if disk_pool_id or entries or last_step_number:
            raise PoolMismatchError(
                f"the metadata store is behind this server: it is empty, but the data directory belongs to "
                f"pool_id={disk_pool_id}"
            )
        raise PoolMismatchError(
            f"the metadata store has no pool for job_id={job_id}; check --etcd, --etcd-prefix or "
            "--metadata-file. If the job has never run, use `splittune create-pool`; if the store's data "
            "is lost, `splittune recover-metadata`"
        )
    record = decode_record(value)
    if record.job_id != job_id:
        raise PoolMismatchError(f"the pool runs job_id={record.job_id}, not job_id={job_id}")
    if record.base_digest not in (b"", base_digest):
        raise PoolMismatchError(f"this server's base weights differ from those of job_id={record.job_id}")
    if disk_pool_id not in (None, record.pool_id):
        raise PoolMismatchError(
            f"the metadata store names another pool: pool_id={record.pool_id}, but the data directory "
            f"belongs to pool_id={disk_pool_id}"
        )
    if last_step_number > record.step_count or any(is_entry_ahead(entry, record) for entry in entries):
        raise PoolMismatchError(
            f"the metadata store is behind this server's log: it has epoch={record.epoch}, "
            f"version={record.version} and step_count={record.step_count}, as in an old backup"
        )
    record.check_not_fenced()
    if not record.base_digest:  # The first server of a new pool records it, before any epoch starts.
        record = msgspec.structs.replace(record, base_digest=base_digest)
        if not await metadata.compare_and_swap(POOL_KEY, value, encode_record(record)):
            return await open_pool(job_id, base_digest, metadata, log, history_files)
    if disk_pool_id is None:
        await log.write_pool_id(record.pool_id)
    elif not entries:  # The previous process may have ended between its write and its sync.
        await log.sync_pool_id()
    return record


async def fence_restored_store(member_id: str, metadata: MetadataStore, log: RoundLog) -> None:
    """Stop every server from using the pool's record, if log proves that it lacks a later epoch.

    The servers that this epoch excluded have no such proof, and would continue without its acked steps.
    """
    pool_id, entries = await log.read_pool_id(), await log.list_entries()
    while (value := await metadata.get(POOL_KEY)) is not None:
        record = decode_record(value)
        if record.pool_id != pool_id or record.fenced_by is not msgspec.UNSET:
            return
        if not any(entry.epoch > record.commit_epoch and is_entry_ahead(entry, record) for entry in entries):
            return
        fenced_record = msgspec.structs.replace(record, fenced_by=member_id)
        await metadata.compare_and_swap(POOL_KEY, value, encode_record(fenced_record))


def is_entry_ahead(entry: LogEntry, record: PoolRecord) -> bool:
    # An entry for version v + 1 proves that version v was committed.
    return entry.epoch > record.epoch or entry.version > record.version + 1


async def check_member_id_unused(info: MemberInfo, metadata: MetadataStore) -> MemberInfo | None:
    """Return the process that last registered info.member_id. Raises PoolMismatchError if it answers."""
    key = REGISTRY_PREFIX + info.member_id
    value = await metadata.get(key)
    if value is None:
        return None
    predecessor = msgspec.json.decode(value, type=Registration).info
    if predecessor.peer_address == info.peer_address:
        return predecessor
    # One change may be a delayed write of a process that has ended.
    for index in range(2):
        await metadata.put(PROBE_PREFIX + info.member_id, f"{info.incarnation}/{index}".encode())
        await asyncio.sleep(2 * POLL_INTERVAL_SECONDS)
        previous_value, value = value, await metadata.get(key)
        if value in (None, previous_value):
            return predecessor
    raise PoolMismatchError(
        f"member_id={info.member_id} is in use by the server at {predecessor.peer_address}"
    )
