"""Ends a member's computation early once most of the round is computed, and finalizes the plan.

A late member computes only its leading steps, and the others return to its queue. Time decides only how many
it keeps: every member derives the same plan from the announced counts (journal/0200).
"""

import asyncio

import msgspec
import numpy as np

from splittune.common.concurrency import get_time
from splittune.replication.formats.peer_messages import Topic
from splittune.replication.rounds.computation import Computation
from splittune.replication.rounds.plan import RoundPlan, Verdict

# Of target_round_seconds: about when a full round's last backward pass starts. An earlier truncation would
# limit the rate of a member that has more devices than the others.
_MIN_COMPUTE_FRACTION = 0.6
# Of the round's tokens, on members whose step count is not final: all of them, and those other than this one.
_MAX_PENDING_FRACTION, _MAX_OTHER_PENDING_FRACTION = 0.5, 0.22


async def announce_step_count(
    computation: Computation, plan: RoundPlan, admitted_count: int, target_round_seconds: float
) -> int:
    """Return how many of its admitted_count steps this member computes. The plan must be confirmed."""
    channel, report = computation.channel, computation.report
    truncation = asyncio.create_task(_request_truncation(computation, plan, target_round_seconds))
    try:
        await report.is_step_count_final.wait()
    finally:
        truncation.cancel()
    step_count = admitted_count - report.dropped_step_count
    channel.send_message(channel.ranks, Topic.STEP_COUNT, value=msgspec.msgpack.encode(step_count))
    return step_count


async def receive_final_plan(computation: Computation, plan: RoundPlan) -> RoundPlan:
    ranks = plan.get_ranks_with(Verdict.ADMITTED)
    values = await computation.channel.receive_values(Topic.STEP_COUNT, ranks)
    step_counts = [msgspec.msgpack.decode(value, type=int) for value in values]
    return plan.truncate_steps(dict(zip(ranks, step_counts, strict=True)))


async def _request_truncation(computation: Computation, plan: RoundPlan, target_round_seconds: float) -> None:
    await asyncio.sleep(computation.take_time + _MIN_COMPUTE_FRACTION * target_round_seconds - get_time())
    token_counts = np.bincount(plan.get_admitted_ranks(), plan.admitted["token_count"])
    pending_counts = {
        computation.channel.mailbox[Topic.STEP_COUNT, rank, 0]: token_counts[rank]
        for rank in plan.get_ranks_with(Verdict.ADMITTED)
    }
    max_pending_count = min(
        _MAX_PENDING_FRACTION * plan.token_count,
        _MAX_OTHER_PENDING_FRACTION * plan.token_count + token_counts[computation.channel.rank],
    )
    while sum(pending_counts.values()) > max_pending_count:
        await asyncio.wait(pending_counts, return_when=asyncio.FIRST_COMPLETED)
        pending_counts = {slot: count for slot, count in pending_counts.items() if not slot.done()}
    computation.report.truncation_flag[0] = 1
