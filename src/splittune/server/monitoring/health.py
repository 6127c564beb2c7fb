"""Derives warnings from a status document."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from splittune.protocol.control import LOST_OPTIMIZER_STATE
from splittune.protocol.durability import COPY_COUNT
from splittune.protocol.messages import RefusalCause
from splittune.protocol.status import JobState, PoolStatus, PoolWarning, WarningKind, count_missing_steps
from splittune.protocol.step_records import REHEARSAL_SITE
from splittune.replication.interface import MemberState
from splittune.server.monitoring.training_warnings import find_training_warnings, join_names

_MIN_CONFLICT_COUNT = 8
_MIN_REFUSAL_COUNT = 20
_MIN_SAVE_FAILURE_COUNT = 3
_MAX_REFUSED_FRACTION = 1 / 3
_ISOLATION_NOTE = "as far as this server can tell: it reaches neither etcd nor most members"
_MISSING_DATA_KINDS = WarningKind.MISSING_HISTORY, WarningKind.MISSING_CHECKPOINT


def find_warnings(
    status: PoolStatus,
    *,
    stalled_seconds: float,
    stall_timeout_seconds: float,
    size_limited_fraction: float,
    recent_refusal_counts: Mapping[str, int],
    conflict_counts: Mapping[str, int] | None = None,
    is_access_confirmed: bool = True,
    rollback_evidence: str = "",
    save_failure_count: int = 0,
    unmet_policy: str = "",
    is_isolated: bool = False,
) -> Iterator[PoolWarning]:
    if rollback_evidence:
        yield PoolWarning(WarningKind.ROLLBACK, describe_rollback(rollback_evidence))
    elif not is_access_confirmed:
        message = (
            "no device is served: repeat the revocations and site limits made after the backup or after "
            "this job was prepared, then run `splittune confirm-access`"
        )
        yield PoolWarning(WarningKind.ACCESS_UNCONFIRMED, message)
    if unmet_policy:
        yield PoolWarning(WarningKind.POLICY_UNMET, unmet_policy)
    expects_steps = status.state in (JobState.TRAINING, JobState.UNAVAILABLE)
    if stalled_seconds > stall_timeout_seconds and expects_steps:
        message = f"devices are requesting steps, but none has committed for {stalled_seconds:.0f} s"
        if is_isolated:
            message += f", {_ISOLATION_NOTE}"
        yield PoolWarning(WarningKind.STALL, message)
    yield from find_training_warnings(status)
    yield from _find_shared_credentials(conflict_counts or {})
    yield from _find_refused_devices(status, recent_refusal_counts)
    if size_limited_fraction > 0.5:
        message = (
            f"training.min_round_count limited the size of {size_limited_fraction:.0%} of recent rounds; "
            f"raise token_budget={status.token_budget} for more throughput"
        )
        yield PoolWarning(WarningKind.ROUND_SIZE_LIMITED, message)
    if save_failure_count >= _MIN_SAVE_FAILURE_COUNT:
        message = (
            f"the last {save_failure_count} attempts to save a generation of the checkpoints have failed; "
            "the servers' logs name the cause, which is usually a lack of disk space"
        )
        yield PoolWarning(WarningKind.OVERDUE_CHECKPOINT, message)
    missing_data = list(_find_missing_data(status))
    yield from _find_down_servers(status, missing_data)
    expected_copy_count = min(COPY_COUNT, len(status.servers))
    if status.step_count and status.copy_count is not None and status.copy_count < expected_copy_count:
        message = f"the last round has copy_count={status.copy_count}; expected {expected_copy_count}"
        yield PoolWarning(WarningKind.LOW_COPY_COUNT, message)
    for warning in missing_data:
        yield PoolWarning(warning.kind, f"{warning.message} ({_ISOLATION_NOTE})") if is_isolated else warning


def replace_server_warnings(status: PoolStatus) -> list[PoolWarning]:
    """Return the warnings of a status whose servers have changed since `find_warnings`."""
    others = [warning for warning in status.warnings if warning.kind is not WarningKind.SERVER_DOWN]
    return [*others, *_find_down_servers(status, others)]


def describe_rollback(evidence: str) -> str:
    if evidence == LOST_OPTIMIZER_STATE:
        return (
            f"the pool has stopped because {evidence}. It held part of the last steps' updates. Restore "
            "the backup of the paused pool, or run `splittune confirm-access` to continue without that state"
        )
    return (
        "the pool has stopped because it was rolled back and has lost acked steps. Put its later disks "
        "back, or repeat the lost revocations and site limits and run `splittune confirm-access`. "
        f"The evidence: {evidence}"
    )


def _find_shared_credentials(conflict_counts: Mapping[str, int]) -> Iterator[PoolWarning]:
    if names := sorted(repr(name) for name, count in conflict_counts.items() if count >= _MIN_CONFLICT_COUNT):
        message = (
            f"several processes use the credential of device {join_names(names)} and train one front on "
            "different notes; enroll each under its own id, or run `splittune revoke` if it was stolen"
        )
        yield PoolWarning(WarningKind.SHARED_CREDENTIAL, message)


def _find_refused_devices(status: PoolStatus, refusal_counts: Mapping[str, int]) -> Iterator[PoolWarning]:
    # The job's state or the next warning explains these two causes.
    counts = {
        cause: count
        for cause, count in refusal_counts.items()
        if cause not in (RefusalCause.PAUSED, RefusalCause.FINISHED)
    }
    refusal_count = sum(counts.values())
    fraction = refusal_count / max(1, refusal_count + status.recent.ack_seconds.count)
    if refusal_count >= _MIN_REFUSAL_COUNT and fraction > _MAX_REFUSED_FRACTION:
        causes = ", ".join(f"{cause} {count:,}" for cause, count in sorted(counts.items()))
        message = f"{fraction:.0%} of recent attempts at a step were refused: {causes}"
        yield PoolWarning(WarningKind.MANY_REFUSALS, message)
    sites = [site for site in status.sites if site.site != REHEARSAL_SITE]
    if names := [repr(site.site) for site in sites if site.limit_steps_per_second == 0]:
        subject = "every site is" if len(names) == len(sites) else f"{len(names)} of {len(sites)} sites"
        message = f"{subject} paused: {join_names(names)}; `splittune limit-site` resumes a site"
        yield PoolWarning(WarningKind.SITE_PAUSED, message)


def _find_down_servers(status: PoolStatus, other_warnings: Sequence[PoolWarning]) -> Iterator[PoolWarning]:
    """Yield one warning for all servers with the same state and cause."""
    running_count = sum(server.figures is not None for server in status.servers)
    remedy = (
        f"restart or replace, or accept a smaller pool: `splittune shrink --server-count {running_count}`"
    )
    # If shrinking would end an outage, the running servers' own warning says so.
    if not status.serving_server_count or any(other.kind in _MISSING_DATA_KINDS for other in other_warnings):
        remedy = "start each again with its data directory, or replace it if that is lost"
    member_ids = defaultdict(list)
    for server in status.servers:
        if server.state not in (MemberState.SERVING, "draining"):
            member_ids[server.state, server.detail if server.figures else remedy].append(server.member_id)
    for (state, detail), ids in member_ids.items():
        message = f"{', '.join(ids)} {'is' if len(ids) == 1 else 'are'} {state}" + (detail and f": {detail}")
        yield PoolWarning(WarningKind.SERVER_DOWN, message)


def _find_missing_data(status: PoolStatus) -> Iterator[PoolWarning]:
    figures = [server.figures for server in status.servers if server.figures]
    if missing_count := count_missing_steps(status):
        message = (
            f"no running server holds the records of {missing_count} steps, so their devices cannot be "
            "restored; start a server whose data directory has them"
        )
        yield PoolWarning(WarningKind.MISSING_HISTORY, message)
    copy_counts = [entry.history_copy_count for entry in figures if entry.history_copy_count is not None]
    expected_count = min(COPY_COUNT, status.serving_server_count)
    if (copy_count := max(copy_counts, default=expected_count)) < expected_count:
        message = (
            f"some of the step history has {copy_count=}; keep every data directory until the servers have "
            f"restored {expected_count} copies"
        )
        yield PoolWarning(WarningKind.LOW_HISTORY_COPY_COUNT, message)
    if versions := [str(e.version) for e in status.checkpoints if 0 < len(e.holder_ids) < expected_count]:
        message = (
            f"the checkpoint of version {', '.join(versions)} has fewer than {expected_count} copies; keep "
            "every data directory until they are restored, which needs free disk space"
        )
        yield PoolWarning(WarningKind.LOW_CHECKPOINT_COPY_COUNT, message)
    if versions := [str(entry.version) for entry in status.checkpoints if not entry.holder_ids]:
        message = (
            f"no running server holds the checkpoint of version {', '.join(versions)}; start a server whose "
            "data directory has it, or give it up with `splittune checkpoints --delete`, after "
            "`splittune pin --clear` if it is pinned"
        )
        yield PoolWarning(WarningKind.MISSING_CHECKPOINT, message)
