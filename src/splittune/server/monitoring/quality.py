"""Turns the ledger's training statistics and the curves into the quality figures of the status."""

from typing import Any

import numpy as np
import numpy.typing as npt

from splittune.engine.progress import build_round_progress
from splittune.engine.schedule import compute_learning_rate_factor
from splittune.job.training_settings import TrainingSettings
from splittune.protocol.status import (
    FirstPassMetrics,
    HeldoutPoint,
    LossPoint,
    OutlyingDevice,
    TrainingHealth,
)
from splittune.replication.state.ledger import Ledger
from splittune.replication.state.outliers import WARNING_SCORE_THRESHOLD
from splittune.replication.state.statistics import (
    POOL_INDEX,
    SITE_WARNING_SCORE_THRESHOLD,
    compute_trimmed_losses,
)

_MAX_LISTED_DEVICE_COUNT = 100
_MIN_AGREEMENT_SAMPLE_COUNT = 24
_MAX_SAMPLES_PER_DEVICE = 64


def build_health(
    ledger: Ledger,
    settings: TrainingSettings,
    loss_curve: list[LossPoint],
    heldout_curve: list[HeldoutPoint],
    unix_time: float,
) -> TrainingHealth:
    [pool_fields] = build_site_fields(ledger.statistics.sites[[POOL_INDEX]], ledger.version, unix_time)
    last_point, heldout = loss_curve[-1] if loss_curve else None, heldout_curve[-1] if heldout_curve else None
    devices = _list_outlying_devices(ledger, unix_time)
    return TrainingHealth(
        loss=last_point.loss if last_point else None,
        loss_age_seconds=pool_fields["loss_age_seconds"],
        first_pass=pool_fields["first_pass"],
        heldout_loss=heldout.loss if heldout else None,
        heldout_accuracy=heldout.accuracy if heldout else None,
        heldout_age_seconds=_compute_age(heldout.unix_time, unix_time) if heldout else None,
        heldout_age_versions=max(0, ledger.version - heldout.version) if heldout else None,
        learning_rate=_compute_learning_rate(ledger, settings),
        scalar_rms=last_point.scalar_rms if last_point else None,
        scalar_agreement=compute_agreement(ledger.statistics.scalar_samples),
        outlying_device_count=len(devices),
        outlying_devices=devices[:_MAX_LISTED_DEVICE_COUNT],
        loss_curve=loss_curve,
        heldout_curve=heldout_curve,
    )


def build_site_fields(sites: npt.NDArray[np.void], version: int, unix_time: float) -> list[dict[str, Any]]:
    """Return the fields of `SiteStatus` that come from each row of `TrainingStatistics.sites`."""
    columns = {
        "acked_step_count": sites["step_count"].tolist(),
        "acked_token_count": sites["token_count"].tolist(),
        "recent_loss": _list_means(sites["training"]),
        "loss_age_seconds": [
            _compute_age(time, unix_time) for time in sites["training"]["unix_time"].tolist()
        ],
        "initial_loss": [loss or None for loss in sites["initial_loss"].tolist()],
        "first_pass": _build_first_passes(sites, version, unix_time),
        "is_outlying": (sites["outlier_score"] >= SITE_WARNING_SCORE_THRESHOLD).tolist(),
    }
    return [dict(zip(columns, values, strict=True)) for values in zip(*columns.values(), strict=True)]


def compute_agreement(samples: npt.NDArray[np.void]) -> float | None:
    """Return the rank correlation of scalars with their linearizations, or None if it is undefined.

    Ranks ignore the heavy tails of healthy scalars. Of several devices, the worst is left out.
    """
    _, device_indexes = np.unique(samples["device_key"], return_inverse=True)
    order = np.argsort(device_indexes, kind="stable")
    later_counts = np.bincount(device_indexes).cumsum()[device_indexes[order]] - np.arange(len(order))
    indexes = order[later_counts <= _MAX_SAMPLES_PER_DEVICE]
    samples, device_indexes = samples[indexes], device_indexes[indexes]
    if device_indexes.any():
        errors = np.bincount(device_indexes, np.square(np.subtract(*_rank_samples(samples))))
        samples = samples[device_indexes != errors.argmax()]
    if len(samples) < _MIN_AGREEMENT_SAMPLE_COUNT:
        return None
    with np.errstate(all="ignore"):
        correlation = np.asarray(np.corrcoef(_rank_samples(samples)))[0, 1]
    return float(correlation) if np.isfinite(correlation) else None


def _rank_samples(samples: npt.NDArray[np.void]) -> list[npt.NDArray[np.intp]]:
    return [np.sort(samples[name]).searchsorted(samples[name]) for name in ("scalar", "linearized_scalar")]


def _build_first_passes(
    sites: npt.NDArray[np.void], version: int, unix_time: float
) -> list[FirstPassMetrics | None]:
    columns = (sites["unseen"], sites["best_unseen_loss"], *compute_trimmed_losses(sites))
    rows = zip(*(column.tolist() for column in columns), _list_means(sites["repeated"]), strict=True)
    results: list[FirstPassMetrics | None] = []
    for unseen, best_loss, trimmed_loss, trimmed_best_loss, repeated_loss in rows:
        token_count, weight, loss_sum, correct_sum, scored_version, scored_time = unseen
        results.append(
            FirstPassMetrics(
                loss=loss_sum / weight,
                accuracy=100 * correct_sum / weight,
                token_count=int(token_count),
                trimmed_loss=trimmed_loss if trimmed_best_loss else None,
                trimmed_best_loss=trimmed_best_loss or None,
                best_loss=best_loss or None,
                repeated_loss=repeated_loss,
                age_seconds=_compute_age(scored_time, unix_time) or 0.0,
                age_versions=version - 1 - scored_version,
            )
            if token_count
            else None
        )
    return results


def _list_outlying_devices(ledger: Ledger, unix_time: float) -> list[OutlyingDevice]:
    """Return the devices that are not revoked, with the most outlying steps first."""
    outliers, sites = ledger.statistics.outliers, list(ledger.statistics.site_indexes)
    is_reported = outliers.rows["score"] >= WARNING_SCORE_THRESHOLD
    devices = [
        OutlyingDevice(
            device_id=device_id,
            site=sites[row["site_index"] - 1],
            step_count=int(row["step_count"]),
            loss=float(row["loss_sum"] / row["step_count"]),
            age_seconds=_compute_age(row["unix_time"], unix_time) or 0.0,
        )
        for row, device_id in zip(outliers.rows[is_reported], outliers.device_ids[is_reported], strict=True)
        if int(row["device_key"]) not in ledger.revoked_device_keys
    ]
    return sorted(devices, key=lambda device: (-device.step_count, device.device_id))


def _compute_learning_rate(ledger: Ledger, settings: TrainingSettings) -> float | None:
    records = ledger.last_records
    if not len(records):
        return None
    token_count, previous_steps = int(records["token_count"].sum()), records["previous_step_number"].tolist()
    progress = build_round_progress(
        settings.schedule, ledger, ledger.control.token_budget, token_count, previous_steps
    )
    return settings.learning_rate * compute_learning_rate_factor(progress, settings)


def _list_means(means: npt.NDArray[np.void]) -> list[float | None]:
    rows = means[["token_count", "weight", "loss_sum"]].tolist()
    return [loss_sum / weight if token_count else None for token_count, weight, loss_sum in rows]


def _compute_age(event_time: float, unix_time: float) -> float | None:
    """An event_time of 0 is unknown. It may come from a server whose clock is ahead."""
    return max(0.0, unix_time - float(event_time)) if event_time else None
