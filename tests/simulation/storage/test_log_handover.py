"""A change of the members keeps the previous holders until the next ones have their snapshots."""

import asyncio

import pytest

from splittune.replication.storage.holders import is_in_handover
from tests.simulation.copy_checks import count_real_copies
from tests.simulation.harness import Simulation
from tests.simulation.storage.test_disk_monitoring import become_idle, restart_without_disks
from tests.simulation.storage.test_version_rescue import delay_snapshots
from tests.simulation.test_scenarios import measure_commit_gap, run_after_warm_up


async def wait_for_handover(simulation, member_count):
    def is_complete():
        record = simulation.record
        return len(record.members) == member_count and record.holders == record.member_holders

    await simulation.wait_until(is_complete, 30)
    assert count_real_copies(simulation) >= 3


@pytest.mark.parametrize("server_count", [4, 9])
def test_no_commit_waits_for_the_snapshots_of_a_failure_and_a_return(monkeypatch, server_count):
    simulation = Simulation(1, server_count=server_count, device_count=16, zone_count=3)

    @run_after_warm_up(simulation)
    async def replace_member():
        delay_snapshots(monkeypatch, simulation.names, 1)
        gap_seconds = asyncio.create_task(measure_commit_gap(simulation, 12))
        simulation.kill_process("s1")
        await wait_for_handover(simulation, server_count - 1)
        simulation.disks["s1"].replace_files()
        simulation.start_server("s1")
        await wait_for_handover(simulation, server_count)
        assert not gap_seconds.done()
        assert await gap_seconds < 1
        monkeypatch.undo()


def test_idle_pool_completes_a_handover_with_few_rounds(monkeypatch):
    simulation = Simulation(2, server_count=6)

    @run_after_warm_up(simulation)
    async def kill_member():
        await become_idle(simulation)
        delay_snapshots(monkeypatch, simulation.names, 3)
        version = simulation.record.version
        simulation.kill_process("s1")
        await wait_for_handover(simulation, 5)
        await asyncio.sleep(2)
        assert simulation.record.version <= version + 5
        monkeypatch.undo()
        simulation.is_idle = False


@pytest.mark.parametrize("lost_names", [["s0", "s1"], ["s2", "s3"], ["s4", "s5"]])
@pytest.mark.parametrize("phase", ["started", "ready", "complete"])
def test_each_phase_survives_a_power_loss_with_two_lost_disks(phase, lost_names):
    simulation = Simulation(3, server_count=7)
    has_reached_phase = {
        "started": is_in_handover,
        "ready": lambda record: record.is_handover_ready,
        "complete": lambda record: len(record.holders) == 6,
    }[phase]

    @run_after_warm_up(simulation)
    async def lose_disks():
        simulation.kill_process("s6")
        async with asyncio.timeout(10):
            while not has_reached_phase(simulation.record):
                await asyncio.sleep(0.005)
        simulation.names.remove("s6")
        restart_without_disks(simulation, lost_names)
