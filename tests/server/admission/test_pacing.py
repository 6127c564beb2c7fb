import numpy as np
import pytest

from splittune.job.pool_settings import PoolSettings
from tests.support.scheduling import Conditions, SchedulingSimulation


def test_closed_loop_devices_do_not_alternate_between_full_and_empty_rounds():
    conditions = Conditions(
        device_seconds=(1.0, 1.2),
        fixed_cost_tokens=300,
        deadline_seconds=30,
        commit_seconds=7,
        stall_seconds=5,
    )
    simulation = SchedulingSimulation([12.0], conditions, settings=PoolSettings(target_round_seconds=24))
    simulation.servers["0"].scheduler.capacity.set_initial_speed(4_000, 10)
    simulation.add_devices(48, interval_seconds=1e-3)
    simulation.run_for(100)

    assert min(filter(None, simulation.run_for(300).round_step_counts)) == 48


@pytest.mark.parametrize(("device_count", "interval_seconds"), [(1_200, 1e6), (4, 4)])
def test_first_uploads_and_rare_steps_are_paced(device_count, interval_seconds):
    simulation = SchedulingSimulation([200.0] * 3)
    simulation.add_devices(device_count, interval_seconds=interval_seconds, start_seconds=60)
    simulation.run_for(2)

    start_times = set()
    for _ in range(6_000):
        simulation.run_for(0.01)
        start_times.add(simulation._start_time)

    assert len(start_times) > 10
    assert min(np.diff(sorted(start_times))) > 0.62
