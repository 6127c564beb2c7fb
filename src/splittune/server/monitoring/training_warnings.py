"""Derives the warnings about the model from a status document."""

import math
from collections.abc import Iterator, Sequence

from splittune.protocol.status import PoolStatus, PoolWarning, SiteStatus, TrainingHealth, WarningKind
from splittune.replication.state.statistics import MAX_LOSS_NATS, OTHER_SITES
from splittune.server.monitoring.curves import compute_stride_steps, has_first_point

_MIN_SCALAR_AGREEMENT = 0.7
# A loss has risen if it exceeds ratio * baseline + margin in nats (journal/0176).
_DIVERGENCE_LIMIT = 1.1, 0.1
_REGRESSION_LIMIT = 1.2, 0.2
_OVERFITTING_LIMIT = 1.05, 0.1
_SITE_OVERFITTING_LIMIT = 1.1, 0.15
_MAX_MEMORIZED_LOSS_RATIO = 0.8
_MAX_GAP_LOSS_RATIO = 0.25
_MIN_MEDIAN_DEVICE_COUNT = 3
_MIN_CONCLUSIVE_DEVICE_COUNT = 16  # With fewer devices in the last point, the earlier points must agree.
_DIVERGENCE_POINT_COUNT = 4
_MAX_NAME_COUNT = 5


def find_training_warnings(status: PoolStatus) -> Iterator[PoolWarning]:
    health = status.health
    sites = [site for site in status.sites if site.site != OTHER_SITES]
    if message := _describe_divergence(health, sites):
        # Every device and site of a diverged model is outlying or regressed.
        yield PoolWarning(WarningKind.DIVERGENCE, message)
    else:
        yield from _check_heldout_loss(health)
        yield from _check_first_pass_losses(sites)
        yield from _name_outliers(health, sites)
    if health.scalar_agreement is not None and health.scalar_agreement < _MIN_SCALAR_AGREEMENT:
        message = (
            f"scalar_agreement={health.scalar_agreement:.2f} is below {_MIN_SCALAR_AGREEMENT}; "
            "check device.epsilon and pool.precision"
        )
        yield PoolWarning(WarningKind.NOISY_SCALARS, message)
    if health.scalar_rms == 0 and health.loss_curve[-1].device_count >= min(2, status.device_count or 0):
        message = "scalar_rms=0: recent steps have equal plus and minus losses, so fronts do not train"
        yield PoolWarning(WarningKind.NOISY_SCALARS, message)


def join_names(names: Sequence[str], total_count: int | None = None) -> str:
    """Return the first few of names, and how many of total_count they omit."""
    omitted_count = (total_count or len(names)) - _MAX_NAME_COUNT
    return ", ".join(names[:_MAX_NAME_COUNT]) + (f" and {omitted_count:,} more" if omitted_count > 0 else "")


def has_regressed(loss: float, baseline: float) -> bool:
    return _has_risen(loss, baseline, _REGRESSION_LIMIT)


def _has_risen(loss: float, baseline: float, limit: tuple[float, float]) -> bool:
    return not loss <= limit[0] * baseline + limit[1]  # Also true of NaN.


def _describe_divergence(health: TrainingHealth, sites: Sequence[SiteStatus]) -> str | None:
    """A model has diverged if it is worse than at the start. New notes and sites alone do not make it so."""
    if not health.loss_curve:
        return None
    if health.heldout_loss is not None and not math.isfinite(health.heldout_loss):
        return f"held-out loss is {health.heldout_loss}"
    initial_losses = [site.initial_loss or site.recent_loss or 0.0 for site in sites if not site.is_outlying]
    if has_first_point(health.loss_curve) or not any(initial_losses):
        initial_losses.append(health.loss_curve[0].median_loss)
    baseline = min(max(initial_losses), MAX_LOSS_NATS)  # The first point may already cover diverged rounds.
    last_point = health.loss_curve[-1]
    point_count = 1 if last_point.device_count >= _MIN_CONCLUSIVE_DEVICE_COUNT else _DIVERGENCE_POINT_COUNT
    stride = compute_stride_steps(last_point.step_number)
    if all(
        point.device_count >= _MIN_MEDIAN_DEVICE_COUNT
        and _has_risen(point.median_loss, baseline, _DIVERGENCE_LIMIT)
        for point in health.loss_curve[-point_count:]
        if point.step_number >= last_point.step_number - (point_count - 1) * stride  # Else a gap follows it.
    ):
        return f"the median device's loss is {last_point.median_loss:.3f}, above the initial {baseline:.3f}"
    losses = [point.loss for point in health.heldout_curve]
    if losses and _has_risen(losses[-1], max(losses[0], baseline), _DIVERGENCE_LIMIT):
        return f"held-out loss is {losses[-1]:.3f}, above the initial {losses[0]:.3f}"
    return None


def _check_heldout_loss(health: TrainingHealth) -> Iterator[PoolWarning]:
    if not health.heldout_curve or not health.loss_curve:
        return
    best, last = min(health.heldout_curve, key=lambda point: point.loss), health.heldout_curve[-1]
    rise = f"held-out loss rose from {best.loss:.3f} at version={best.version} to {last.loss:.3f}"
    loss = health.loss_curve[-1].median_loss
    # Overfitting on very few notes can leave no low point on the curve.
    has_gap = (last.loss > best.loss and loss < _MAX_GAP_LOSS_RATIO * best.loss) or (
        _has_risen(last.loss, best.loss, _OVERFITTING_LIMIT) and loss < _MAX_MEMORIZED_LOSS_RATIO * best.loss
    )
    unseen_loss = health.first_pass.loss if health.first_pass else math.inf
    # The pool sees no text, so it cannot distinguish other notes from notes that several devices hold.
    if has_gap and unseen_loss < _MAX_MEMORIZED_LOSS_RATIO * best.loss:
        message = (
            f"{rise}, while first-pass loss is {unseen_loss:.3f}; either --heldout is not a sample of the "
            "devices' notes, or many devices hold the same notes and the model overfits them"
        )
        yield PoolWarning(WarningKind.REGRESSION, message)
    elif has_gap:
        message = f"{rise}, while training loss is {loss:.3f}; add notes, or pause the job"
        yield PoolWarning(WarningKind.OVERFITTING, message)
    elif has_regressed(last.loss, best.loss):
        yield PoolWarning(WarningKind.REGRESSION, f"{rise}; recent notes may differ from the held-out ones")


def _check_first_pass_losses(sites: Sequence[SiteStatus]) -> Iterator[PoolWarning]:
    overfitted, regressed = [], []
    for site in sites:
        if (figures := site.first_pass) is None or figures.best_loss is None or site.is_outlying:
            continue
        name = f"site {site.site!r} ({figures.best_loss:.2f} to {figures.loss:.2f})"
        is_memorized = (figures.repeated_loss or math.inf) < _MAX_MEMORIZED_LOSS_RATIO * figures.best_loss
        losses = [(figures.loss, figures.best_loss)]
        # A rise at only one device shows other text, and no change of the model.
        if figures.trimmed_loss is not None and figures.trimmed_best_loss is not None:
            losses.append((figures.trimmed_loss, figures.trimmed_best_loss))
        if is_memorized and all(_has_risen(*pair, _SITE_OVERFITTING_LIMIT) for pair in losses):
            overfitted.append(name)
        elif all(has_regressed(*pair) for pair in losses):
            regressed.append(name)
    if overfitted:
        message = f"first-pass loss rose at {join_names(overfitted)}, while repeated notes score far better"
        yield PoolWarning(WarningKind.OVERFITTING, message)
    if regressed:
        message = (
            f"first-pass loss rose at {join_names(regressed)}: the notes changed, or the model forgot them"
        )
        yield PoolWarning(WarningKind.REGRESSION, message)


def _name_outliers(health: TrainingHealth, sites: Sequence[SiteStatus]) -> Iterator[PoolWarning]:
    if devices := health.outlying_devices:
        names = join_names([repr(device.device_id) for device in devices], health.outlying_device_count)
        message = (
            f"the steps of device {names} score worse than a uniform guess, unlike the rest of the site; "
            "check the notes, or run `splittune revoke`"
        )
        yield PoolWarning(WarningKind.OUTLYING_DEVICE, message)
    if site_names := [
        repr(site.site) for site in sites if site.is_outlying and site.limit_steps_per_second != 0
    ]:
        message = (
            f"most steps of site {join_names(site_names)} keep scoring worse than a uniform guess; "
            "check the notes, or pause the site with `splittune limit-site`"
        )
        yield PoolWarning(WarningKind.OUTLYING_SITE, message)
