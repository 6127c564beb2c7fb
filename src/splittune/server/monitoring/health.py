"""Derives warnings from a status document."""

from collections.abc import Iterator, Sequence

import numpy as np

from splittune.protocol.status import JobState, PoolStatus, PoolWarning, WarningKind
from splittune.replication.interface import MemberState
from splittune.replication.placement import COPY_COUNT

_MIN_AGREEMENT_SAMPLE_COUNT = 32
_MIN_SCALAR_AGREEMENT = 0.7
_DIVERGENCE_RATIO = 1.2
_DIVERGENCE_MARGIN_NATS = 0.1
_SMOOTHING_POINT_COUNT = 4
_RESET_WARNING_VERSION_COUNT = 1000


def compute_agreement(samples: Sequence[tuple[float, float]]) -> float | None:
    """Return the correlation of (scalar, directional derivative) pairs, or None if it is undefined."""
    if len(samples) < _MIN_AGREEMENT_SAMPLE_COUNT:
        return None
    with np.errstate(all="ignore"):
        correlation = np.corrcoef(np.array(samples).T)[0, 1]
    return float(correlation) if np.isfinite(correlation) else None


def find_warnings(
    status: PoolStatus,
    *,
    stalled_seconds: float,
    stall_timeout_seconds: float,
    size_limited_fraction: float,
    is_access_confirmed: bool = True,
) -> Iterator[PoolWarning]:
    health = status.health
    if not is_access_confirmed:
        message = (
            "no device is served: repeat the revocations and site limits made after the backup or after "
            "this job was prepared, then run `splittune confirm-access`"
        )
        yield PoolWarning(WarningKind.ACCESS_UNCONFIRMED, message)
    if stalled_seconds > stall_timeout_seconds and status.state in (JobState.TRAINING, JobState.UNAVAILABLE):
        message = f"devices are requesting steps, but none has committed for {stalled_seconds:.0f} s"
        yield PoolWarning(WarningKind.STALL, message)
    curves = {
        "training": _smooth_losses([point.loss for point in health.loss_curve]),
        "held-out": [point.loss for point in health.heldout_curve],
    }
    for name, losses in curves.items():
        if losses and not losses[-1] <= _DIVERGENCE_RATIO * min(losses) + _DIVERGENCE_MARGIN_NATS:
            message = f"{name} loss rose from a minimum of {min(losses):.3f} to {losses[-1]:.3f}"
            yield PoolWarning(WarningKind.DIVERGENCE, message)
    if health.scalar_agreement is not None and health.scalar_agreement < _MIN_SCALAR_AGREEMENT:
        message = (
            f"scalar_agreement={health.scalar_agreement:.2f} is below {_MIN_SCALAR_AGREEMENT}; "
            "check device.epsilon and pool.precision"
        )
        yield PoolWarning(WarningKind.NOISY_SCALARS, message)
    if health.scalar_rms == 0:
        message = "scalar_rms=0: recent steps have equal plus and minus losses, so fronts do not train"
        yield PoolWarning(WarningKind.NOISY_SCALARS, message)
    if size_limited_fraction > 0.5:
        message = (
            f"training.min_round_count limited the size of {size_limited_fraction:.0%} of recent rounds; "
            f"raise token_budget={status.token_budget} for more throughput"
        )
        yield PoolWarning(WarningKind.ROUND_SIZE_LIMITED, message)
    for server in status.servers:
        if server.state not in (MemberState.SERVING, "draining"):
            detail = f": {server.detail}" if server.detail else ""
            yield PoolWarning(WarningKind.SERVER_DOWN, f"{server.member_id} is {server.state}{detail}")
    expected_copy_count = min(COPY_COUNT, len(status.servers))
    if status.step_count and status.copy_count < expected_copy_count:
        message = f"the last round has copy_count={status.copy_count}; expected {expected_copy_count}"
        yield PoolWarning(WarningKind.LOW_COPY_COUNT, message)
    for reset in status.optimizer_resets[-1:]:
        if status.version - reset.version <= _RESET_WARNING_VERSION_COUNT:
            message = (
                f"{len(reset.tile_indexes)} tiles lost all copies of their optimizer state at "
                f"version={reset.version}, and continue with a fresh one; no acked step is lost"
            )
            yield PoolWarning(WarningKind.OPTIMIZER_RESET, message)
    yield from _find_missing_data(status)


def _find_missing_data(status: PoolStatus) -> Iterator[PoolWarning]:
    figures = [server.figures for server in status.servers if server.figures]
    missing_counts = [entry.missing_step_count for entry in figures if entry.missing_step_count is not None]
    if missing_count := min(missing_counts, default=0):
        message = (
            f"no running server holds the records of {missing_count} steps, so their devices cannot be "
            "restored; start a server whose data directory has them"
        )
        yield PoolWarning(WarningKind.MISSING_HISTORY, message)
    if (pinned := status.pinned_checkpoint) and not any(entry.has_pinned_checkpoint for entry in figures):
        message = (
            f"no running server holds the pinned checkpoint of version={pinned.version}; start a server "
            "whose data directory has it, or run `splittune pin` or `splittune pin --clear`"
        )
        yield PoolWarning(WarningKind.MISSING_CHECKPOINT, message)


def _smooth_losses(losses: Sequence[float]) -> list[float]:
    count = _SMOOTHING_POINT_COUNT
    return [sum(losses[end - count : end]) / count for end in range(count, len(losses) + 1)]
