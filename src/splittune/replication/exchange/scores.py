"""Gives every member the scores of a round's steps, and the state digests of the members that affected it."""

import msgspec

from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.formats.peer_messages import MemberScores, RoundPlan, Topic


def list_scoring_ranks(channel: RoundChannel, plan: RoundPlan) -> list[int]:
    """Return the members whose state has affected the round, or all instead of a single one."""
    ranks = {channel.coordinator_rank, *plan.owners, *plan.list_computing_ranks()}
    return sorted(ranks if len(ranks) > 1 else channel.ranks)


async def exchange_scores(
    channel: RoundChannel, plan: RoundPlan, own_scores: MemberScores | None
) -> list[MemberScores]:
    """Return the scores of each of `list_scoring_ranks`. Only those members pass own_scores."""
    if own_scores:
        channel.send_message(channel.ranks, Topic.SCORES, value=msgspec.msgpack.encode(own_scores))
    values = await channel.receive_values(Topic.SCORES, list_scoring_ranks(channel, plan))
    channel.timeline.record_event("scores")
    return [msgspec.msgpack.decode(value, type=MemberScores) for value in values]
