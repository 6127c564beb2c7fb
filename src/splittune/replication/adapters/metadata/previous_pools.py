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
from splittune.replication.recovery.startup import probe_member


class PreviousPool(NamedTuple):
    prefix: str
    metadata: MetadataStore
    record: PoolRecord


@contextlib.asynccontextmanager
async def open_previous_pools(
    settings: EtcdSettings | Path, job_id: str
) -> AsyncIterator[list[PreviousPool]]:
    """Yield the job's records in the same etcd that are not retired, except the one of settings."""
    pools = []
    async with contextlib.AsyncExitStack() as stack:
        if isinstance(settings, EtcdSettings):
            async with EtcdMetadataStore(settings) as metadata:
                prefixes = set(await metadata.list_prefixes(POOL_KEY)) - {settings.prefix}
            for prefix in sorted(prefixes):
                store = EtcdMetadataStore(dataclasses.replace(settings, prefix=prefix))
                stack.push_async_callback(store.close)
                record = decode_intact_record(await store.get(POOL_KEY))
                if record and record.job_id == job_id and not record.replaced_by:
                    pools.append(PreviousPool(prefix, store, record))
        yield pools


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


async def retire_pools(pools: Sequence[PreviousPool], history_id: str) -> None:
    for prefix, metadata, record in pools:
        retired = msgspec.structs.replace(record, format_version=FORMAT_VERSION, replaced_by=history_id)
        if not await metadata.compare_and_swap(POOL_KEY, encode_record(record), encode_record(retired)):
            raise InvalidInputError(
                f"the pool with --etcd-prefix {prefix} has changed during the command; stop its servers first"
            )
