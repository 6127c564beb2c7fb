"""Decides whether the pool still needs the disks of servers that an operator wants to remove."""

from collections.abc import Collection

from splittune.protocol.status import JobState, PoolStatus, WarningKind
from splittune.replication.interface import MemberState
from splittune.replication.placement import COPY_COUNT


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
    figures = [server.figures for server in others if server.figures and server.state == MemberState.SERVING]
    copy_counts = {
        "last round": status.copy_count,
        "step history": sum(entry.has_full_history for entry in figures),
    }
    if status.pinned_checkpoint:
        copy_counts["pinned checkpoint"] = sum(entry.has_pinned_checkpoint for entry in figures)
    for name, count in copy_counts.items():
        if count < expected_count:
            blockers.append(f"the {name} has copy_count={count}; expected {expected_count}")
    blockers += [
        warning.message for warning in status.warnings if warning.kind is WarningKind.MISSING_HISTORY
    ]
    return blockers
