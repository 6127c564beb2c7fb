"""Checks that a starting server, its disk and the metadata store belong to the same pool."""

import asyncio
import dataclasses
import logging
import time
from contextlib import suppress

import msgspec

from splittune.replication.cluster.pool_view import POLL_INTERVAL_SECONDS, decode_registration
from splittune.replication.formats.ancestry import Ancestry
from splittune.replication.formats.blob_file import compute_checksum
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.pool_record import (
    POOL_KEY,
    PROBE_PREFIX,
    REGISTRY_PREFIX,
    DamagedRecordError,
    DivergedStepsError,
    LostCommitError,
    PoolRecord,
    correct_flipped_bit,
    decode_intact_record,
    decode_record,
    encode_record,
)
from splittune.replication.formats.round_log import RoundLog
from splittune.replication.interface import MemberInfo, PoolMismatchError
from splittune.replication.lineage.lost_commits import (
    CommitEvidence,
    Relation,
    read_commit_evidence,
    read_manifest,
)
from splittune.replication.ports import MetadataStore

_PROBE_POLL_COUNT = 6  # Each reads the store, so a slow store extends the wait as it delays the answer.
_logger = logging.getLogger(__name__)


async def repair_record(metadata: MetadataStore) -> None:
    """Correct one flipped bit of the stored record. Decoding the record reports any other damage."""
    value = await metadata.get(POOL_KEY)
    if value and not decode_intact_record(value) and (repaired := await correct_flipped_bit(value)):
        _logger.warning("correcting a flipped bit of the pool record; check the metadata store's disk")
        await metadata.compare_and_swap(POOL_KEY, value, repaired)


async def open_pool(
    job_id: str, base_digest: bytes, metadata: MetadataStore, log: RoundLog, history_files: HistoryFiles
) -> PoolRecord:
    """Return the pool's record. Never creates one: an empty store and disk do not show that a job is new.

    Raises PoolMismatchError instead of continuing from a state that would lose acked steps.
    """
    disk_pool_id = await log.read_pool_id()
    entries = await log.list_entries()
    if (value := await metadata.get(POOL_KEY)) is None:
        if disk_pool_id or entries or await history_files.get_last_step_number():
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
        raise LostCommitError(
            f"the metadata store names another pool: pool_id={record.pool_id}, but the data directory "
            f"belongs to pool_id={disk_pool_id}"
        )
    if not record.has_checksum:
        await _check_last_manifest(record, log)
    evidence = await read_commit_evidence(log, history_files, record)
    if (relation := evidence.compare_with(record)) is not Relation.CONTAINED:
        relation = evidence.compare_with(decode_record(await metadata.get(POOL_KEY) or value))
    if relation is Relation.AHEAD:
        raise LostCommitError(
            f"the metadata store is behind this server's log: it has epoch={record.epoch}, "
            f"version={record.version} and step_count={record.step_count}, as in an old backup"
        )
    record.check_not_fenced()
    if relation is not Relation.CONTAINED:
        raise LostCommitError(
            "this server's log differs from the pool's: the pool continued from an earlier state, as after "
            "a restore of its metadata store. Keep this data directory while `splittune status` warns of a "
            "rollback; to join, use an empty one"
        )
    if not record.base_digest:  # The first server of a new pool records it, before any epoch starts.
        record = msgspec.structs.replace(record, base_digest=base_digest)
        if not await metadata.compare_and_swap(POOL_KEY, value, encode_record(record)):
            return await open_pool(job_id, base_digest, metadata, log, history_files)
    if disk_pool_id is None:
        await log.write_pool_id(record.pool_id, job_id, base_digest)
    elif not await log.has_current_identity():
        log.needs_identity_write = True  # `Member` makes up for a deferred or failed write.
        if record.has_current_format:  # Until then, this server may return to the pool's release.
            with suppress(OSError):  # A full disk must still be read.
                await log.write_pool_id(record.pool_id, job_id, base_digest)
    elif not entries:  # The previous process may have ended between its write and its sync.
        await log.sync_pool_id()
    return record


async def _check_last_manifest(record: PoolRecord, log: RoundLog) -> None:
    """Raise DamagedRecordError if record contradicts the manifest whose hash it has."""
    manifest = await read_manifest(log, record.get_round_entry(record.version))
    if manifest and manifest.compute_hash() == record.manifest_hash:
        for name in ("snapshot_version", "step_count", "holders", "holder_count", "earlier_epochs"):
            if (value := getattr(record, name)) != (expected := getattr(manifest, name)):
                raise DamagedRecordError(f"it has {name}={value}; expected {expected}")


async def fence_restored_store(
    member_id: str,
    metadata: MetadataStore,
    log: RoundLog,
    history_files: HistoryFiles,
    known_record: PoolRecord,
    error: LostCommitError,
) -> None:
    """Stop the pool if it has lost a commit that this server knows, unless an operator has given that up.

    Other servers may have no such proof. If the pool has committed nothing since, they exit, and a recovery
    loses nothing. Otherwise they record a rollback, and an operator must choose between the histories.
    """
    while (value := await metadata.get(POOL_KEY)) is not None:
        record = decode_record(value)
        if record.replaced_by:
            return
        evidence = await read_commit_evidence(log, history_files, record)
        if isinstance(error, DivergedStepsError):
            evidence = dataclasses.replace(evidence, has_other_steps=True)
        elif known_record.pool_id and not known_record.lacks_copies:
            evidence = dataclasses.replace(evidence, known_record=known_record)
        if record.pool_id == await log.read_pool_id():
            relation = evidence.compare_with(record)
        elif (record.job_id, record.base_digest) == await log.read_job() and _are_both_first_pools(
            record, evidence
        ):
            relation = Relation.DIVERGED
        else:
            return
        if relation is Relation.AHEAD:
            version = evidence.find_proven_version(record)
            if record.fenced_by and version <= (record.fenced_version or 0):
                return
            record = msgspec.structs.replace(record, fenced_by=member_id, fenced_version=version)
            await metadata.compare_and_swap(POOL_KEY, value, encode_record(record))
        else:
            if relation is Relation.DIVERGED and not record.fenced_by:
                await _request_stop(metadata, f"the disk of {member_id=} proves a commit that the pool lacks")
            return


async def _request_stop(metadata: MetadataStore, evidence: str) -> None:
    """Has no effect during another such stop."""
    while (value := await metadata.get(POOL_KEY)) is not None:
        if (record := decode_record(value)).has_unconfirmed_rollback:
            return
        record = record.request_rollback(evidence, time.time_ns())
        if await metadata.compare_and_swap(POOL_KEY, value, encode_record(record)):
            return


def _are_both_first_pools(record: PoolRecord, evidence: CommitEvidence) -> bool:
    """Return whether `create-pool` has founded the pool of record, and another one with acked steps."""
    origin, manifest = Ancestry(b"", 0), evidence.last_manifest
    return (
        manifest is not None
        and evidence.last_step_number > 0
        and not (record.recovery and record.recovery.is_operator_approved)
        and not (record.ancestry.has_abandoned(origin) or manifest.ancestry.has_abandoned(origin))
    )


async def check_member_id_unused(info: MemberInfo, metadata: MetadataStore) -> MemberInfo | None:
    """Return the process that last registered info.member_id. Raises PoolMismatchError if it answers."""
    value = await metadata.get(REGISTRY_PREFIX + info.member_id)
    if value is None or (registration := decode_registration(value)) is None:
        return None
    predecessor = registration.info
    if predecessor.peer_address != info.peer_address and await probe_member(info.member_id, metadata):
        raise PoolMismatchError(
            f"member_id={info.member_id} is in use by the server at {predecessor.peer_address}"
        )
    return predecessor


async def probe_member(member_id: str, metadata: MetadataStore) -> bool:
    """Return whether a running process renews the registration of member_id on request."""
    key, probe = REGISTRY_PREFIX + member_id, await metadata.get(PROBE_PREFIX + member_id) or b""
    value = await metadata.get(key)
    # One change may be a delayed write of a process that has ended.
    for _ in range(2):
        previous_value, probe = value, compute_checksum(probe).hex().encode()
        await metadata.put(PROBE_PREFIX + member_id, probe)
        for _ in range(_PROBE_POLL_COUNT):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if (value := await metadata.get(key)) != previous_value:
                break
        if value in (None, previous_value):
            return False
    return True
