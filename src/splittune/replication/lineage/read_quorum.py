"""A read needs half of the record's members, since a store cannot know that it is outdated (journal/1361).

A server whose store no restore or recovery has reached sees the same as the pool's last survivor. Only an
operator can tell them apart.
"""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar

from splittune.replication.context import MemberContext
from splittune.replication.interface import PoolUnavailableError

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
    """Raise PoolUnavailableError unless this server hears half of the members within the peer timeout."""

    def count_members() -> tuple[int, int]:
        record = context.view.record  # A restored or recovered one has only holders.
        member_ids = {server.member_id for server in record.members or record.holders}
        return len(member_ids & {context.info.member_id, *context.peers.get_heartbeats()}), len(member_ids)

    def has_quorum() -> bool:
        reachable_count, member_count = count_members()
        return 2 * reachable_count >= member_count

    if context.peers.is_pool_replaced:
        raise PoolUnavailableError(
            f"most members of history_id={context.view.record.lineage_id} now run another history, as after "
            "a restore or a recovery; stop this server"
        )
    if _is_from_survivor.get() or has_quorum():
        return
    if not await context.peers.membership_signal.wait_until(
        has_quorum, context.settings.peer_timeout_seconds
    ):
        reachable_count, member_count = count_members()
        raise PoolUnavailableError(
            f"this server reaches {reachable_count} of {member_count=}, and a read needs half. If the others "
            "are down and no restore or recovery has replaced this pool, `backup`, `export`, `verify` and "
            "`status --device` can read with --from-survivor"
        )
