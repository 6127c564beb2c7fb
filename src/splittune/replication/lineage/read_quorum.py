"""A read needs half of the record's members, since a store cannot know that it is outdated (journal/1361).

A server whose store no restore or recovery has reached sees the same as the pool's last survivor. Only an
operator can tell them apart.
"""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar

from splittune.common.concurrency import get_time
from splittune.replication.context import MemberContext
from splittune.replication.interface import MemberInfo, PoolUnavailableError

_PING_ATTEMPT_COUNT = 4
_is_from_survivor = ContextVar("is_from_survivor", default=False)


@contextlib.contextmanager
def select_survivor_reads(is_from_survivor: bool) -> Iterator[None]:
    """If is_from_survivor, exempt the block's reads, and those of its tasks, from the quorum."""
    token = _is_from_survivor.set(is_from_survivor)
    try:
        yield
    finally:
        _is_from_survivor.reset(token)


async def wait_for_read_quorum(context: MemberContext) -> None:
    """Raise PoolUnavailableError unless half of the members answer a new ping within the peer timeout."""
    if context.peers.is_pool_replaced:
        raise PoolUnavailableError(
            f"most members of history_id={context.view.record.lineage_id} now run another history, as after "
            "a restore or a recovery; stop this server"
        )
    peers, timeout_seconds = context.peers, context.settings.peer_timeout_seconds
    min_number, deadline = peers.pings.ping_count + 1, get_time() + timeout_seconds
    while not _is_from_survivor.get():
        record = context.view.record
        answering_ids = {context.info.member_id, *peers.pings.get_answering_ids(min_number)}
        member_ids = {member.member_id for member in record.members}  # None after a restore or a recovery.
        holder_ids = {holder.member_id for holder in record.holders}
        if member_ids and member_ids <= answering_ids:
            return
        # A survivor can start an epoch with a dead peer, so the members of the last commit count too.
        unreached_groups = [
            ids for ids in (holder_ids, member_ids) if 2 * len(ids & answering_ids) < len(ids)
        ]
        if not unreached_groups:
            return
        if get_time() >= deadline:
            reachable_count, member_count = len(unreached_groups[0] & answering_ids), len(unreached_groups[0])
            raise PoolUnavailableError(
                f"this server reaches {reachable_count} of {member_count=}, and a read needs "
                "half. If the others are down and no restore or recovery has replaced this pool, `backup`, "
                "`export`, `verify` and `status --device` can read with --from-survivor"
            )
        await peers.pings.wait_for_answer(
            _iterate_heard_peers(context, member_ids | holder_ids),
            min_number,
            timeout_seconds / _PING_ATTEMPT_COUNT,
        )


def _iterate_heard_peers(context: MemberContext, member_ids: set[str]) -> Iterator[MemberInfo]:
    yield from (peer.info for key, peer in context.peers.get_heartbeats().items() if key in member_ids)
