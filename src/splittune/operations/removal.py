"""Decides whether the pool still needs the disks of servers that an operator wants to remove."""

from collections.abc import Collection

from splittune.protocol.operator import HistoryHolders
from splittune.protocol.status import JobState, PoolStatus, WarningKind
from splittune.replication.formats.placement import COPY_COUNT, can_lose_any_zone
from splittune.replication.interface import MemberState
from splittune.replication.membership.copies import describe_zone_remedy


def list_removal_blockers(
    status: PoolStatus, history_holders: HistoryHolders | None, member_ids: Collection[str]
) -> list[str]:
    """Return the reasons to keep the data directories of member_ids; none if they may be deleted."""
    if status.state is JobState.UNAVAILABLE or status.copy_count is None or history_holders is None:
        return ["the pool is not serving, so it may need their data"]
    if history_holders.has_unconfirmed_rollback:
        return ["the pool has lost acked steps in a rollback, and they may hold those"]
    running_ids = {s.member_id for s in status.servers if s.figures} | {*history_holders.answering_member_ids}
    blockers = [f"{member_id} is still running" for member_id in sorted(running_ids & {*member_ids})]
    others = [server for server in status.servers if server.member_id not in member_ids and server.figures]
    expected_count = max(1, min(COPY_COUNT, len(others)))
    members = [(s.zone, s.figures) for s in others if s.figures and s.state == MemberState.SERVING]
    missing_counts = [f.missing_step_count for _, f in members if f.missing_step_count is not None]
    holder_zones = {}
    if groups := [[s.zone for s in others if s.member_id in group] for group in history_holders.groups]:
        holder_zones["step history"] = min(
            groups, key=lambda zones: (min(len(zones), expected_count), len(set(zones)))
        )
    if status.pinned_checkpoint:
        holder_zones["pinned checkpoint"] = [zone for zone, f in members if f.has_pinned_checkpoint]
    # The status also counts the servers that have been silent for less than the peer timeout.
    copy_count = min(status.copy_count, history_holders.copy_count)
    if copy_count < expected_count:
        blockers.append(f"the last round has {copy_count=}; expected {expected_count}")
    for name, zones in holder_zones.items():
        if len(zones) < expected_count:
            blockers.append(f"the {name} has copy_count={len(zones)}; expected {expected_count}")
        elif not can_lose_any_zone(zones, (server.zone for server in others)):
            blockers.append(f"the {name} is only in zone={zones[0]!r}")
    if not missing_counts:
        blockers.append("no server has checked the whole step history yet")
    elif history_holders.missing_step_count > min(missing_counts):  # The status has earlier surveys.
        blockers.append(
            f"no reachable server holds {history_holders.missing_step_count} steps of the history"
        )
    elif missing_count := max(missing_counts):
        blockers += [
            f"{member_id} may hold some of the {missing_count} steps that the pool's history lacks, so start "
            "it once more"
            for member_id in member_ids
            if member_id not in status.gap_confirming_member_ids
        ]
    return blockers


def list_removal_warnings(status: PoolStatus, member_ids: Collection[str]) -> list[str]:
    """Return a warning if the stop of member_ids will suspend training, or else those about copies."""
    servers = [server for server in status.servers if server.figures]
    zones = [server.zone for server in servers if server.member_id not in member_ids]
    if zones and not can_lose_any_zone(zones, (server.zone for server in servers)):
        return [f"their stop leaves only zone={zones[0]!r}, so {describe_zone_remedy(len(zones))}"]
    kinds = WarningKind.LOW_COPY_COUNT, WarningKind.MISSING_HISTORY
    return [warning.message for warning in status.warnings if warning.kind in kinds]
