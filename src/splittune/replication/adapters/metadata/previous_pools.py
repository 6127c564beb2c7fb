"""Finds and retires a job's records under other etcd prefixes, so that no server with old options runs."""

import contextlib
import dataclasses
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from splittune.common.concurrency import run_all
from splittune.common.errors import InvalidInputError
from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore, EtcdSettings
from splittune.replication.formats.pool_record import (
    FORMAT_VERSION,
    POOL_KEY,
    PoolRecord,
    decode_intact_record,
    encode_record,
)
from splittune.replication.ports import MetadataStore
from splittune.replication.recovery.startup import probe_member, repair_record

# A line for each predecessor of the job, oldest first. Its servers write it as soon as they serve.
_PREDECESSOR_KEY = "predecessor/job-id"
CONFIRMED_KEY = (
    "predecessor/retired"  # They have retired the last one. An operator may restore it afterwards.
)


class PreviousPool(NamedTuple):
    prefix: str
    metadata: MetadataStore
    record: PoolRecord

    @property
    def is_retired(self) -> bool:
        """An incomplete record may be the only one that shows what its recovery has given up."""
        return bool(self.record.replaced_by) and not self.record.is_incomplete


async def store_predecessor_ids(metadata: MetadataStore, job_ids: Sequence[str]) -> None:
    await metadata.put(_PREDECESSOR_KEY, "\n".join(job_ids).encode())


async def read_predecessor_ids(metadata: MetadataStore) -> list[str]:
    """Release 0.3.1 stored only the last one."""
    return (await metadata.get(_PREDECESSOR_KEY) or b"").decode(errors="replace").splitlines()


@contextlib.asynccontextmanager
async def open_previous_pools(
    settings: EtcdSettings | Path,
    job_id: str,
    *,
    includes_successors: bool = False,
    includes_unconfirmed: bool = False,
    includes_retired: bool = False,
) -> AsyncIterator[list[PreviousPool]]:
    """Yield the job's records in the same etcd, except the one of settings, and by default retired ones.

    includes_successors adds those of each job that has retired one of them or is its confirmed successor,
    also through further jobs. includes_unconfirmed extends that to the unconfirmed successors.
    """
    pools, job_ids = [], {job_id}
    async with contextlib.AsyncExitStack() as stack:
        if isinstance(settings, EtcdSettings):
            async with EtcdMetadataStore(settings) as metadata:
                prefixes = await metadata.list_prefixes(POOL_KEY)
            for prefix in sorted(prefixes):
                store = EtcdMetadataStore(dataclasses.replace(settings, prefix=prefix))
                stack.push_async_callback(store.close)
                await repair_record(store)  # Otherwise a starting server would, after the retirement.
                if record := decode_intact_record(await store.get(POOL_KEY)):
                    pools.append(PreviousPool(prefix, store, record))
            if includes_successors:
                successions = await _read_successions(pools, includes_unconfirmed=includes_unconfirmed)
                job_ids = _add_successor_ids(job_ids, successions)
            pools = [pool for pool in pools if pool.prefix != settings.prefix]
        yield [p for p in pools if p.record.job_id in job_ids and (includes_retired or not p.is_retired)]


async def _read_successions(
    pools: Sequence[PreviousPool], *, includes_unconfirmed: bool
) -> set[tuple[str, str]]:
    """Return each (predecessor's job_id, successor's job_id)."""
    job_ids = {pool.record.pool_id: pool.record.job_id for pool in pools}
    successions = set()
    for _, metadata, record in pools:
        if (pool_id := get_replacing_pool_id(record)) in job_ids:
            successions.add((record.job_id, job_ids[pool_id]))
        if includes_unconfirmed or await metadata.get(CONFIRMED_KEY):
            successions |= {(job_id, record.job_id) for job_id in await read_predecessor_ids(metadata)}
    return successions


def _add_successor_ids(job_ids: set[str], successions: set[tuple[str, str]]) -> set[str]:
    new_ids = {successor_id for job_id, successor_id in successions if job_id in job_ids} - job_ids
    return _add_successor_ids(job_ids | new_ids, successions) if new_ids else job_ids


def get_replacing_pool_id(record: PoolRecord) -> str | None:
    """Return the pool_id in record.replaced_by. Unlike that lineage_id, no recovery changes it."""
    return record.replaced_by.partition("-")[0] if record.replaced_by else None


async def check_pools_stopped(pools: Sequence[PreviousPool]) -> None:
    """Raise InvalidInputError if one of pools may be training. A lone server of several cannot."""
    for prefix, metadata, record in pools:
        member_ids = [member.member_id for member in record.members]
        answers = await run_all(probe_member(member_id, metadata) for member_id in member_ids)
        running_ids = [key for key, is_running in zip(member_ids, answers, strict=True) if is_running]
        if running_ids and len(running_ids) >= min(2, len(member_ids)):
            raise InvalidInputError(
                f"the servers {running_ids} still run job_id={record.job_id} with --etcd-prefix {prefix}, "
                "and a job has one pool; stop them first"
            )


async def retire_pools(pools: Sequence[PreviousPool], lineage_id: str) -> None:
    for prefix, metadata, record in pools:
        retired = msgspec.structs.replace(
            record, format_version=FORMAT_VERSION, replaced_by=lineage_id, is_incomplete=msgspec.UNSET
        )
        if not await metadata.compare_and_swap(POOL_KEY, encode_record(record), encode_record(retired)):
            raise InvalidInputError(
                f"the pool with --etcd-prefix {prefix} has changed during the command; stop its servers first"
            )
