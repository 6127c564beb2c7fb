"""Collects one committed version of the whole replicated state from a running pool."""

import asyncio
import logging
from contextlib import AbstractAsyncContextManager

from splittune.common.buffers import Buffer
from splittune.common.concurrency import cancel_tasks, get_time, run_all
from splittune.replication.cluster.context import MemberContext
from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.recovery.catch_up import RETRY_INTERVAL_SECONDS, StateTransfer
from splittune.replication.recovery.state_export import ExportedState, StateHeader

_logger = logging.getLogger(__name__)


async def collect_state(
    context: MemberContext, transfer: StateTransfer, version_hold: AbstractAsyncContextManager[int]
) -> ExportedState:
    """Return the version that version_hold yields. Rounds wait only while the weights are copied in memory.

    Optimizer states that no server has are replaced with the initial one. Raises PoolUnavailableError, also
    if a commit coincides with the call; a retry then selects a later version.
    """
    replica = context.replica
    fetches = []
    try:
        async with version_hold as version:
            record = context.view.record
            if record.version != version:
                raise PoolUnavailableError(f"this server has not applied version={record.version}")
            # Holders keep a version beyond the next commit only if they are asked for it before.
            fetches.append(asyncio.create_task(_fetch_optimizer_states(context, transfer, record)))
            header = StateHeader(
                job_id=record.job_id,
                base_digest=record.base_digest,
                version=version,
                step_count=record.step_count,
                state_digest=await replica.compute_digest(),
                tile_count=len(replica.trainer.tile_sizes),
                pinned_checkpoint=replica.ledger.control.pinned_checkpoint,
            )
            contents = await run_all(map(replica.export_part, replica.part_versions))
        parts = dict(zip(replica.part_versions, contents, strict=True))
        state = ExportedState(header, parts, await fetches[0]).reset_missing_optimizer_states()
    finally:
        await cancel_tasks(fetches)
    if state.header.reset_tiles:
        _logger.warning("the backup lacks the optimizer state of tiles %s", state.header.reset_tiles)
    return state


async def _fetch_optimizer_states(
    context: MemberContext, transfer: StateTransfer, record: PoolRecord
) -> dict[int, Buffer]:
    tile_count = len(context.replica.trainer.tile_sizes)
    states: dict[int, Buffer] = {}
    deadline = get_time() + context.settings.lag_timeout_seconds
    while True:
        is_final = await transfer.fetch_optimizer_states(record, range(tile_count), states)
        if len(states) == tile_count:
            return states
        if (await context.view.read_record()).version != record.version:
            raise PoolUnavailableError(f"cannot read the optimizer state of version={record.version}")
        if is_final or get_time() >= deadline:
            return states
        await asyncio.sleep(RETRY_INTERVAL_SECONDS)
