from types import SimpleNamespace

import pytest

from splittune.job.pool_settings import PoolSettings
from splittune.protocol.status import JobState, SiteStatus, TrainingHealth
from splittune.protocol.step_records import REHEARSAL_SITE
from splittune.server.monitoring.health import find_warnings
from splittune.server.statistics.counters import ServerStatistics, compute_stalled_seconds


def list_warning_kinds(
    state=JobState.TRAINING,
    refusal_counts=(),
    site_limits=(None, 5.0),
    stalled_seconds=0,
    size_limited_fraction=0,
    copy_count=3,
):
    health = TrainingHealth(
        loss=None, heldout_loss=None, scalar_rms=None, scalar_agreement=None, loss_curve=[], heldout_curve=[]
    )
    servers = [SimpleNamespace(state="serving", figures=None)] * 3
    sites = [
        SiteStatus(site=site, limit_steps_per_second=limit, refusal_count=0, recent=None)
        for site, limit in zip(("first", "second", REHEARSAL_SITE), site_limits, strict=False)
    ]
    status = SimpleNamespace(
        state=state,
        health=health,
        servers=servers,
        serving_server_count=len(servers),
        sites=sites,
        recent=SimpleNamespace(ack_seconds=SimpleNamespace(count=100)),
        checkpoints=[],
        step_count=1,
        token_budget=1,
        copy_count=copy_count,
        version=2000,
    )
    warnings = find_warnings(
        status,
        stalled_seconds=stalled_seconds,
        stall_timeout_seconds=20,
        recent_refusal_counts=dict(refusal_counts),
        size_limited_fraction=size_limited_fraction,
    )
    return [warning.kind for warning in warnings]


@pytest.mark.parametrize(
    ("changes", "expected_kinds"),
    [
        ({}, []),
        ({"stalled_seconds": 21}, ["stall"]),
        ({"stalled_seconds": 21, "state": JobState.PAUSED}, []),
        ({"refusal_counts": {"overloaded": 50, "rate_limited": 50}}, ["many_refusals"]),
        ({"refusal_counts": {"overloaded": 30, "finished": 500}}, []),
        ({"site_limits": (0, 0), "refusal_counts": {"paused": 500}}, ["site_paused"]),
        ({"site_limits": (None, None, 0)}, []),
        ({"size_limited_fraction": 0.9}, ["round_size_limited"]),
        ({"copy_count": 2}, ["low_copy_count"]),
    ],
)
def test_each_condition_gives_its_warning(changes, expected_kinds):
    assert list_warning_kinds(**changes) == expected_kinds


def test_stall_lasts_only_while_devices_request_steps():
    clock = SimpleNamespace(now=0)
    statistics = ServerStatistics(PoolSettings(), lambda: clock.now)
    for second in range(31):
        clock.now = second
        statistics.record_step_request()
    assert compute_stalled_seconds(statistics.list_request_periods(), 20) == 30
    for second in range(31, 60):
        clock.now = second
        statistics.record_event_loop_lag(0)
    assert compute_stalled_seconds(statistics.list_request_periods(), 20) == 0
