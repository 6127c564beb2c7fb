"""Retires the pool of the job that this one succeeds. Both accept the same credentials (journal/0517)."""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from splittune.common.errors import InvalidInputError
from splittune.protocol.control import JobControl, get_access_version
from splittune.replication.adapters.metadata.etcd import EtcdSettings
from splittune.replication.adapters.metadata.previous_pools import (
    CONFIRMED_KEY,
    PreviousPool,
    check_pools_stopped,
    open_previous_pools,
    read_predecessor_ids,
    retire_pools,
    store_predecessor_ids,
)
from splittune.replication.adapters.metadata.stores import open_metadata_store
from splittune.replication.formats.pool_record import POOL_KEY, decode_intact_record
from splittune.replication.member import Member
from splittune.replication.ports import MetadataStore, MetadataUnavailableError

_POLL_INTERVAL_SECONDS = 0.2
_UPGRADE_KEY = "predecessor/upgrade-version"  # The last version that an earlier release committed.
_FIRST_FORMAT_VERSION_WITH_CONFIRMED_KEY = 4
_logger = logging.getLogger(__name__)


async def mark_upgraded_pool(metadata: MetadataStore) -> None:
    """Make a pool that an earlier release ran retire nothing until access is confirmed again.

    The operator may since have returned to the predecessor, and that release stored no CONFIRMED_KEY.
    Call this before the member changes the record.
    """
    while True:
        try:
            record = decode_intact_record(await metadata.get(POOL_KEY))
            if record and record.version and record.format_version < _FIRST_FORMAT_VERSION_WITH_CONFIRMED_KEY:
                await metadata.put(_UPGRADE_KEY, str(record.version).encode())
            return
        except MetadataUnavailableError:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)


async def retire_predecessor(job_ids: Sequence[str], member: Member, settings: EtcdSettings | Path) -> None:
    """Run until cancelled. job_ids are the predecessors, oldest first.

    Until the operator confirms access, the servers can still return to the last one.
    """
    upgrade_version: int | None = None
    is_job_stored = False
    while job_ids and isinstance(settings, EtcdSettings):
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        if member.is_serving and not is_job_stored:
            with suppress(MetadataUnavailableError):
                async with open_metadata_store(settings) as metadata:
                    if await metadata.get(_UPGRADE_KEY) is None:
                        await store_predecessor_ids(metadata, job_ids)
                is_job_stored = True
        if member.is_serving and _is_confirmed_after(member.ledger.control, upgrade_version):
            try:
                async with open_metadata_store(settings) as metadata:
                    if await metadata.get(CONFIRMED_KEY) is None:
                        if value := await metadata.get(_UPGRADE_KEY):
                            # If value is damaged, only a later confirmation is known to be new.
                            fallback_version = upgrade_version or member.ledger.version
                            upgrade_version = int(value) if value.isdigit() else fallback_version
                        if not _is_confirmed_after(member.ledger.control, upgrade_version):
                            continue
                        await _retire_chain(
                            job_ids,
                            {member.ledger.job_id},
                            settings,
                            member,
                            spares_running=upgrade_version is not None,
                        )
                        await metadata.put(CONFIRMED_KEY, job_ids[-1].encode())
                break
            except (InvalidInputError, MetadataUnavailableError) as error:
                _logger.info("cannot retire job_id=%s yet: %s", job_ids[-1], error)
    await asyncio.Future()


async def _retire_chain(
    job_ids: Sequence[str],
    later_ids: set[str],
    settings: EtcdSettings,
    member: Member,
    *,
    spares_running: bool = False,
) -> None:
    """Retire the last of job_ids, and its predecessors unless its own confirmation has retired them.

    The predecessors are first, because a repetition cannot find them through a retired pool.
    later_ids are the jobs from its successor to that of member.
    """
    *earlier_ids, job_id = job_ids
    chain_ids = later_ids | {job_id}
    async with open_previous_pools(settings, job_id, includes_retired=True) as pools:
        if earlier_ids and not pools:  # Its record is lost, and an operator may have returned to one of them.
            await _retire_chain(earlier_ids, chain_ids, settings, member, spares_running=True)
        pools = [pool for pool in pools if not pool.is_retired]
        if not spares_running or await _are_pools_stopped(pools):
            for pool in pools:
                stored_ids = await read_predecessor_ids(pool.metadata)
                if stored_ids and await pool.metadata.get(CONFIRMED_KEY) is None:
                    await _retire_chain(stored_ids, chain_ids, settings, member)
            await retire_pools(pools, member.lineage_id)
    await _retire_other_successors(job_id, chain_ids, settings, member)


async def _retire_other_successors(
    job_id: str, chain_ids: set[str], settings: EtcdSettings, member: Member
) -> None:
    """Retire the stopped successors of job_id outside chain_ids. A running one may serve another fleet."""
    if not _is_confirmed_after(member.ledger.control, member.recovered_version):
        return  # CONFIRMED_KEY was lost, and they may have been running at that confirmation.
    async with open_previous_pools(
        settings, job_id, includes_successors=True, includes_unconfirmed=True
    ) as pools:
        for pool in pools:
            if pool.record.job_id not in chain_ids and await _are_pools_stopped([pool]):
                await retire_pools([pool], member.lineage_id)


def _is_confirmed_after(control: JobControl, version: int | None) -> bool:
    return not control.is_access_unconfirmed and (version is None or get_access_version(control) > version)


async def _are_pools_stopped(pools: list[PreviousPool]) -> bool:
    try:
        await check_pools_stopped(pools)
    except InvalidInputError as error:
        _logger.warning("not retiring the previous job: %s", error)
        return False
    return True
