"""Completes the handover of the log to an epoch's members (see `holders`), even in an idle pool."""

import asyncio

from splittune.replication.context import MemberContext
from splittune.replication.rounds.runner import EpochRunner
from splittune.replication.storage.holders import has_next_parts, is_handover_ready, is_in_handover

_POLL_INTERVAL_SECONDS = 0.1


async def complete_handovers_forever(context: MemberContext, runner: EpochRunner) -> None:
    """Request a round whenever only a round can advance the handover."""
    tile_sizes = context.replica.trainer.tile_sizes
    while True:
        await context.signal.wait_until(lambda: is_in_handover(context.view.record))
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        record = context.view.record
        if not (is_in_handover(record) and runner.policy and runner.is_between_rounds):
            continue
        coverages, is_writing = context.get_coverages(), context.log_writer.is_writing_snapshot
        needs_snapshot = not (is_writing or has_next_parts(record, coverages[context.info.member_id]))
        is_coordinator = record.members[runner.coordinator_rank :][:1] == (context.info,)
        is_ready = record.is_handover_ready or is_handover_ready(record, coverages, tile_sizes)
        if needs_snapshot or (is_coordinator and is_ready):
            await runner.commit_commands([])
