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
    pool_row = ledger.statistics.sites[POOL_INDEX]
    last_point, heldout = loss_curve[-1] if loss_curve else None, heldout_curve[-1] if heldout_curve else None
    devices = _list_outlying_devices(ledger, unix_time)
    return TrainingHealth(
        loss=last_point.loss if last_point else None,
        loss_age_seconds=_compute_age(pool_row["training"]["unix_time"], unix_time),
        first_pass=_build_first_pass(pool_row, ledger.version, unix_time),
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


def build_site_fields(row: np.void, version: int, unix_time: float) -> dict[str, Any]:
    """Return the fields of `SiteStatus` that come from a row of `TrainingStatistics.sites`."""
    return {
        "acked_step_count": int(row["step_count"]),
        "acked_token_count": int(row["token_count"]),
        "recent_loss": _compute_mean(row["training"]),
        "loss_age_seconds": _compute_age(row["training"]["unix_time"], unix_time),
        "initial_loss": float(row["initial_loss"]) or None,
        "first_pass": _build_first_pass(row, version, unix_time),
        "is_outlying": bool(row["outlier_score"] >= SITE_WARNING_SCORE_THRESHOLD),
    }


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


def _build_first_pass(row: np.void, version: int, unix_time: float) -> FirstPassMetrics | None:
    unseen = row["unseen"]
    if not unseen["token_count"]:
        return None
    trimmed_loss, trimmed_best_loss = compute_trimmed_losses(row) or (None, None)
    return FirstPassMetrics(
        loss=float(unseen["loss_sum"] / unseen["weight"]),
        accuracy=float(100 * unseen["correct_sum"] / unseen["weight"]),
        token_count=int(unseen["token_count"]),
        trimmed_loss=trimmed_loss,
        trimmed_best_loss=trimmed_best_loss,
        best_loss=float(row["best_unseen_loss"]) or None,
        repeated_loss=_compute_mean(row["repeated"]),
        age_seconds=_compute_age(unseen["unix_time"], unix_time) or 0.0,
        age_versions=version - 1 - int(unseen["version"]),
    )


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


def _compute_mean(mean: np.void) -> float | None:
    return float(mean["loss_sum"] / mean["weight"]) if mean["token_count"] else None


def _compute_age(event_time: float, unix_time: float) -> float | None:
    """An event_time of 0 is unknown. It may come from a server whose clock is ahead."""
    return max(0.0, unix_time - float(event_time)) if event_time else None
