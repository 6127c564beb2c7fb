"""Admission and routing, in simulated time."""

import numpy as np
import pytest

from tests.support.scheduling import SchedulingSimulation

SPEEDS = [200.0, 250.0, 300.0]
# Full rounds compute for 0.56 s and have a fixed cost of 0.3 s.
CAPACITY = sum(SPEEDS) * 0.56 / 0.86


def start_simulation(load_factor, **options):
    simulation = SchedulingSimulation(SPEEDS, load_factor * CAPACITY, **options)
    simulation.run_for(20)
    return simulation


@pytest.mark.parametrize("seed", range(3))
def test_load_below_capacity_is_balanced_from_one_entry_url_and_never_refused(seed):
    result = start_simulation(0.85, entry_server_count=1, seed=seed).run_for(30)
    assert result.refusal_count == 0
    assert np.quantile(result.latencies, 0.99) < 2
    assert max(result.busy_seconds.values()) < 1.15 * min(result.busy_seconds.values())
    assert result.redirect_count < 0.01 * len(result.latencies)


@pytest.mark.parametrize("upload_seconds", [0.02, 0.2, 3.0])
@pytest.mark.parametrize("load_factor", [2, 6])
def test_overload_keeps_goodput_and_serves_devices_equally(load_factor, upload_seconds):
    result = start_simulation(load_factor, upload_seconds=upload_seconds, interval_seconds=4).run_for(90)
    ack_counts = list(result.ack_counts.values())
    assert sum(ack_counts) / 90 >= 0.9 * CAPACITY
    assert len(ack_counts) == round(load_factor * CAPACITY * 4)
    assert min(ack_counts) >= np.mean(ack_counts) / 2
    assert result.refused_upload_count == 0


def test_devices_of_a_failed_server_spread_by_speed():
    simulation = start_simulation(0.5)
    simulation.remove_server("1")
    simulation.run_for(10)
    result = simulation.run_for(20)
    assert result.refusal_count == 0
    assert result.busy_seconds["0"] == pytest.approx(result.busy_seconds["2"], rel=0.15)


def test_server_that_devices_cannot_reach_is_only_probed():
    simulation = SchedulingSimulation(SPEEDS, 0.4 * CAPACITY, entry_server_count=2)
    simulation.unreachable_urls.add("2")
    simulation.run_for(10)
    assert 1 <= simulation.run_for(30).redirect_count <= 6
    simulation.unreachable_urls.clear()
    simulation.run_for(20)
    result = simulation.run_for(10)
    assert result.busy_seconds["2"] > 0.7 * result.busy_seconds["0"]


def test_unused_grants_hold_capacity_only_until_the_next_round():
    simulation = start_simulation(0.5)
    for scheduler in simulation.schedulers.values():
        routes = [scheduler.route_step(0) for _ in range(1_000)]
        assert routes[-1] == "overloaded"
    simulation.run_for(1)
    assert simulation.run_for(10).refusal_count == 0


def test_draining_server_redirects_without_refusing():
    simulation = start_simulation(0.4)
    simulation.schedulers["0"].is_draining = True
    assert simulation.run_for(2).refusal_count == 0
    assert simulation.run_for(5).busy_seconds["0"] == 0
