import asyncio
import random
from unittest.mock import MagicMock

import numpy as np
import pytest

from splittune.job.pool_settings import PoolSettings
from splittune.protocol.messages import Ack
from splittune.replication.state.ledger import Ledger
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.admission.steps import StepService
from splittune.server.interface import Caller, Upload
from tests.simulation.event_loop import VirtualTimeLoop
from tests.support.rounds import ScoredStep, commit_round
from tests.support.scheduling import PAYLOADS, Conditions, SchedulingSimulation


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


@pytest.mark.parametrize("server_count", [1, 3, 24])
@pytest.mark.parametrize(("pause_seconds", "is_paced"), [(0.02, False), (0.8, True)])
def test_device_behind_a_round_robin_balancer_is_paced_only_if_it_pauses(
    server_count, pause_seconds, is_paced
):
    async def measure_pacing_flags():
        loop, ledger, settings = asyncio.get_running_loop(), Ledger("job", 10**9), PoolSettings()
        schedulers = [
            StepScheduler(settings, 32, "", random.Random(0), loop.time) for _ in range(server_count)
        ]
        services = [StepService(settings, MagicMock(ledger=ledger), each, MagicMock()) for each in schedulers]
        caller, pacing_flags = Caller(device_id="device", device_key=1, site=""), []
        for index in range(200):
            service, scheduler = services[index % server_count], schedulers[index % server_count]
            ticket = MagicMock(sequence=index + 1, version=index, timeline=0, issued_at_seconds=0.0)
            upload = Upload(ticket=ticket, payload=PAYLOADS[32], payload_hash=b"")
            step = service._enqueue_step(service._devices.get_state(caller), upload)
            pacing_flags.append(
                scheduler._pacer._paced_fraction > 0.5 or scheduler.get_start_time() > loop.time()
            )
            await scheduler.wait_for_steps()
            for each in schedulers:
                each.take_steps(index)
            await asyncio.sleep(0.08)
            commit_round(ledger, [ScoredStep("device", "", 3.0, device_key=1)])
            for each in services:
                each._record_round(MagicMock())
                each._scheduler._pacer.has_training_started = True
            step.set_outcome(MagicMock(spec=Ack))
            await asyncio.sleep(pause_seconds)
        return pacing_flags

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        assert set(runner.run(measure_pacing_flags())[2:]) == {is_paced}
