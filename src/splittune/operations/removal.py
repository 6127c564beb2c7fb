"""Decides whether the pool still needs the disks of servers that an operator wants to remove."""

from collections.abc import Collection

from splittune.protocol.durability import DurabilityPolicy, get_attainable_policy, is_durable
from splittune.protocol.operator import HistoryHolders
from splittune.protocol.status import JobState, PoolStatus, WarningKind
from splittune.replication.interface import MemberState


def list_removal_blockers(
    status: PoolStatus,
    history_holders: HistoryHolders | None,
    member_ids: Collection[str],
    *,
    accepts_missing_steps: bool = False,
) -> list[str]:
    """Return the reasons to keep the data directories of member_ids; none if they may be deleted."""
    if status.state is JobState.UNAVAILABLE or status.copy_count is None or history_holders is None:
        return ["the pool is not serving, so it may need their data"]
    if history_holders.has_unconfirmed_rollback:
        return ["the pool has lost acked steps in a rollback, and they may hold those"]
    running_ids = {s.member_id for s in status.servers if s.figures} | {*history_holders.answering_member_ids}
    blockers = [f"{member_id} is still running" for member_id in sorted(running_ids & {*member_ids})]
    others = [server for server in status.servers if server.member_id not in member_ids and server.figures]
    policy = get_attainable_policy(server.zone for server in others).raise_to(_get_policy(status))
    members = [(s.zone, s.figures) for s in others if s.figures and s.state == MemberState.SERVING]
    missing_counts = [f.missing_step_count for _, f in members if f.missing_step_count is not None]
    groups = ([s.zone for s in others if s.member_id in group] for group in history_holders.groups)
    holder_zones = [("step history", zones) for zones in groups]
    for entry in status.checkpoints:
        zones = [s.zone for s in others if s.member_id in entry.holder_ids and s.state == MemberState.SERVING]
        name = "pinned checkpoint" if entry.is_pinned else f"checkpoint of version={entry.version}"
        holder_zones.append((name, zones))
    # The status also counts the servers that have been silent for less than the peer timeout.
    copy_count = min(status.copy_count, history_holders.copy_count)
    if copy_count < policy.min_copy_count:
        blockers.append(f"the last round has {copy_count=}; expected {policy.min_copy_count}")
    holder_zones.sort(key=lambda item: -len(item[1]))  # So the dict keeps the fewest copies of each.
    for name, zones in {name: zones for name, zones in holder_zones if not is_durable(zones, policy)}.items():
        if len(zones) < policy.min_copy_count:
            blockers.append(f"the {name} has copy_count={len(zones)}; expected {policy.min_copy_count}")
        else:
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
        # A server that started on an empty directory, as with an unmounted volume, confirms the gap too.
        if not accepts_missing_steps:
            blockers.append(
                f"the pool's history lacks {missing_count} steps, which any stopped disk may hold; pass "
                "--accept-missing-steps to give them up"
            )
    return blockers


def list_removal_warnings(status: PoolStatus, member_ids: Collection[str]) -> list[str]:
    """Return a warning if the stop of member_ids will suspend training, or else those about copies."""
    running_zones = {server.member_id: server.zone for server in status.servers if server.figures}
    zones = [zone for member_id, zone in running_zones.items() if member_id not in member_ids]
    policy = _get_policy(status)
    if 0 < len(zones) < len(running_zones) and not is_durable(zones, policy):
        return [
            f"the pool acks only with {policy.describe_counts()}, and their stop leaves "
            f"{get_attainable_policy(zones).describe_counts()}; it then refuses steps until servers join, or "
            f"`splittune shrink --server-count {len(zones)}` accepts that"
        ]
    kinds = WarningKind.POLICY_UNMET, WarningKind.LOW_COPY_COUNT, WarningKind.MISSING_HISTORY
    return [warning.message for warning in status.warnings if warning.kind in kinds]


def _get_policy(status: PoolStatus) -> DurabilityPolicy:
    return DurabilityPolicy(status.min_copy_count or 1, status.min_zone_count or 1)
