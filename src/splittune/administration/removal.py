"""Decides whether the pool still needs the disks of servers that an operator wants to remove."""

from collections.abc import Collection

from splittune.protocol.status import JobState, PoolStatus
from splittune.rounds.interface import MemberState
from splittune.rounds.placement import COPY_COUNT


def list_removal_blockers(status: PoolStatus, member_ids: Collection[str]) -> list[str]:
    """Return the reasons to keep the data directories of member_ids; none if they may be deleted."""
    if status.state is JobState.UNAVAILABLE:
        return ["the pool is not serving, so it may need their data"]
    blockers = [
        f"{server.member_id} is still running"
        for server in status.servers
        if server.member_id in member_ids and server.figures
    ]
    others = [server for server in status.servers if server.member_id not in member_ids and server.figures]
    expected_count = max(1, min(COPY_COUNT, len(others)))
    history_count = sum(
        server.figures.has_full_history
        for server in others
        if server.figures and server.state == MemberState.SERVING
    )
    for name, count in (("last round", status.copy_count), ("step history", history_count)):
        if count < expected_count:
            blockers.append(f"the {name} has copy_count={count}; expected {expected_count}")
    return blockers
