"""Retires the pool of the job that this one succeeds. Both accept the same credentials (journal/0517)."""

import asyncio
import logging
from pathlib import Path

from splittune.common.errors import InvalidInputError
from splittune.replication.adapters.metadata.etcd import EtcdSettings
from splittune.replication.adapters.metadata.previous_pools import open_previous_pools, retire_pools
from splittune.replication.adapters.metadata.stores import open_metadata_store
from splittune.replication.formats.pool_record import POOL_KEY, decode_intact_record
from splittune.replication.member import Member
from splittune.replication.ports import MetadataStore, MetadataUnavailableError

_POLL_INTERVAL_SECONDS = 0.2
_DONE_KEY = "predecessor/retired"  # An operator may restore that job afterwards.
_FIRST_FORMAT_VERSION_WITH_DONE_KEY = 4
_logger = logging.getLogger(__name__)


async def mark_upgraded_pool(metadata: MetadataStore) -> None:
    """Make a pool that an earlier release ran retire nothing. Call it before the member changes the record.

    The operator may since have returned to the predecessor, and that release stored no _DONE_KEY.
    """
    while True:
        try:
            record = decode_intact_record(await metadata.get(POOL_KEY))
            if record and record.version and record.format_version < _FIRST_FORMAT_VERSION_WITH_DONE_KEY:
                await metadata.put(_DONE_KEY, b"upgraded")
            return
        except MetadataUnavailableError:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)


async def retire_predecessor(job_id: str | None, member: Member, settings: EtcdSettings | Path) -> None:
    """Run until cancelled. Until the operator confirms access, the servers can still return to job_id."""
    while job_id and isinstance(settings, EtcdSettings):
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        if member.is_serving and not member.ledger.control.is_access_unconfirmed:
            try:
                async with open_metadata_store(settings) as metadata:
                    if await metadata.get(_DONE_KEY) is None:
                        async with open_previous_pools(settings, job_id) as pools:
                            await retire_pools(pools, member.history_id)
                        await metadata.put(_DONE_KEY, job_id.encode())
                break
            except (InvalidInputError, MetadataUnavailableError) as error:
                _logger.info("cannot retire job_id=%s yet: %s", job_id, error)
    await asyncio.Future()
