"""Decides whether the pool still needs the disks of servers that an operator wants to remove."""

from collections.abc import Collection

from splittune.protocol.status import JobState, PoolStatus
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
    missing_counts = [entry.missing_step_count for entry in figures if entry.missing_step_count is not None]
    missing_count = min(missing_counts, default=0)
    copy_counts = {
        "last round": status.copy_count,
        "step history": missing_counts.count(missing_count),
    }
    if status.pinned_checkpoint:
        copy_counts["pinned checkpoint"] = sum(entry.has_pinned_checkpoint for entry in figures)
    for name, count in copy_counts.items():
        if count < expected_count:
            blockers.append(f"the {name} has copy_count={count}; expected {expected_count}")
    if missing_count:
        blockers += [
            f"{member_id} may hold some of the {missing_count} steps that the pool's history lacks, so start "
            "it once more"
            for member_id in member_ids
            if member_id not in status.gap_confirming_member_ids
        ]
    return blockers
