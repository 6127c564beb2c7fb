from types import SimpleNamespace

import numpy as np
import pytest

from splittune.job.pool_settings import PoolSettings
from splittune.protocol.optimizer_resets import OptimizerReset
from splittune.protocol.status import HeldoutPoint, JobState, LossPoint, TrainingHealth
from splittune.server.monitoring.health import compute_agreement, find_warnings
from splittune.server.monitoring.statistics import ServerStatistics


def list_warning_kinds(
    state=JobState.TRAINING,
    losses=(5, 4, 3, 3.4, 2.9, 3.2),
    heldout_losses=(5, 3, 3.1),
    agreement=0.95,
    scalar_rms=1.0,
    stalled_seconds=0,
    size_limited_fraction=0,
    copy_count=3,
    reset_versions=(),
):
    health = TrainingHealth(
        loss=losses[-1],
        heldout_loss=heldout_losses[-1],
        scalar_rms=scalar_rms,
        scalar_agreement=agreement,
        loss_curve=[LossPoint(step_number=1, version=1, loss=loss, scalar_rms=1) for loss in losses],
        heldout_curve=[HeldoutPoint(step_number=1, version=1, loss=loss) for loss in heldout_losses],
    )
    servers = [SimpleNamespace(state="serving", figures=None)] * 3
    status = SimpleNamespace(
        state=state,
        health=health,
        servers=servers,
        pinned_checkpoint=None,
        step_count=1,
        token_budget=1,
        copy_count=copy_count,
        version=2000,
        optimizer_resets=[
            OptimizerReset(version=v, update_count=v, tile_indexes=[0]) for v in reset_versions
        ],
    )
    warnings = find_warnings(
        status,
        stalled_seconds=stalled_seconds,
        stall_timeout_seconds=20,
        size_limited_fraction=size_limited_fraction,
    )
    return [warning.kind for warning in warnings]


@pytest.mark.parametrize(
    ("changes", "expected_kinds"),
    [
        ({}, []),
        ({"stalled_seconds": 21}, ["stall"]),
        ({"stalled_seconds": 21, "state": JobState.PAUSED}, []),
        ({"losses": [3] * 4 + [4.5] * 4}, ["divergence"]),
        ({"heldout_losses": [3, float("nan")]}, ["divergence"]),
        ({"agreement": 0.25}, ["noisy_scalars"]),
        ({"scalar_rms": 0.0}, ["noisy_scalars"]),
        ({"size_limited_fraction": 0.9}, ["round_size_limited"]),
        ({"copy_count": 2}, ["low_copy_count"]),
        ({"reset_versions": (5, 1900)}, ["optimizer_reset"]),
        ({"reset_versions": (5,)}, []),
    ],
)
def test_each_condition_gives_its_warning(changes, expected_kinds):
    assert list_warning_kinds(**changes) == expected_kinds


def test_agreement_separates_accurate_scalars_from_noise():
    derivatives, noise = np.random.default_rng(0).standard_normal((2, 256))
    assert compute_agreement(list(zip(derivatives + 0.1 * noise, derivatives, strict=True))) > 0.95
    assert abs(compute_agreement(list(zip(noise, derivatives, strict=True)))) < 0.3
    assert compute_agreement([(0.0, 0.0)] * 256) is None


def test_stall_lasts_only_while_devices_request_steps():
    clock = SimpleNamespace(now=0)
    statistics = ServerStatistics(PoolSettings(), lambda: clock.now)
    for second in range(31):
        clock.now = second
        statistics.record_step_request()
    assert statistics.stalled_seconds == 30
    for second in range(31, 60):
        clock.now = second
        statistics.record_event_loop_lag(0)
    assert statistics.stalled_seconds == 0
