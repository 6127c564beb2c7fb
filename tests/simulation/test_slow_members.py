"""Members that are slow but alive, in virtual time."""

import asyncio

import pytest

from splittune.replication.membership import lifecycle
from splittune.replication.rounds import stragglers as demotion
from splittune.replication.rounds.stragglers import Demotion
from tests.simulation.harness import Simulation
from tests.simulation.test_scenarios import get_member_ids, run_after_warm_up


@pytest.fixture(autouse=True)
def shorten_demotions(monkeypatch):
    monkeypatch.setattr(demotion, "_MIN_HOLD_ROUND_COUNT", 32)
    monkeypatch.setattr(lifecycle, "_SLOW_JOIN_BACKOFF_ROUNDS", 40)


def create_busy_pool(seed, server_count, device_count=24):
    return Simulation(
        seed,
        server_count=server_count,
        device_count=device_count,
        min_round_seconds=0.02,
        max_staleness_versions=50,
        target_round_seconds=0.2,
    )


async def measure_period(simulation, round_count=10):
    start_time, version = simulation.loop.time(), simulation.record.version
    await simulation.wait_until(lambda: simulation.record.version >= version + round_count)
    return (simulation.loop.time() - start_time) / round_count


async def collect_demoted_names(simulation, duration_seconds):
    names, deadline = set(), simulation.loop.time() + duration_seconds
    while simulation.loop.time() < deadline:
        names |= {name for name, process in simulation.processes.items() if process.demotion}
        await asyncio.sleep(0.02)
    return names


def test_slow_computation_is_truncated_and_its_steps_commit_later():
    simulation = create_busy_pool(0, 4, device_count=60)

    @run_after_warm_up(simulation)
    async def slow_down_member():
        simulation.processes["s2"].step_seconds = 0.1  # Its 15 steps would take 1.5 s.
        assert await measure_period(simulation) < 0.5
        assert simulation.fault_counts["truncated computations"] >= 5
        simulation.processes["s2"].step_seconds = 0.0


def test_member_with_most_steps_is_not_truncated():
    simulation = create_busy_pool(1, 3)

    @run_after_warm_up(simulation)
    async def send_all_steps_to_one_member():
        loaded_process = simulation.processes["s1"]
        loaded_process.step_seconds = 0.02
        for process in simulation.processes.values():
            process.queue.return_steps = loaded_process.queue.return_steps
        await simulation.wait_for_acks(2)
        simulation.fault_counts.clear()
        await simulation.wait_for_acks(5)
        assert simulation.fault_counts["truncated computations"] == 0


@pytest.mark.parametrize("name", ["s0", "s2"])  # The first is the coordinator.
def test_late_member_loses_its_tiles_and_regains_them_within_one_epoch(name):
    simulation = create_busy_pool(2, 4)

    @run_after_warm_up(simulation)
    async def delay_member():
        process, epoch = simulation.processes[name], simulation.record.epoch
        process.send_delay_seconds = 0.2
        await simulation.wait_until(lambda: process.demotion is Demotion.NO_TILES, 5)
        # With tiles, a round waits for its gradients, its updates, its log and its next proposal in turn.
        assert await measure_period(simulation) < 3 * process.send_delay_seconds
        assert await collect_demoted_names(simulation, 5) == {name}
        assert not process.queue.last_report.is_demoted  # So small a pool needs its steps.
        assert process.member.get_status().copy_count == 3
        process.send_delay_seconds = 0.0
        await asyncio.sleep(6)
        assert not await collect_demoted_names(simulation, 2)
        assert simulation.record.epoch == epoch


def test_late_member_of_a_large_pool_also_loses_its_steps():
    simulation = create_busy_pool(3, 8)

    @run_after_warm_up(simulation)
    async def delay_member():
        simulation.processes["s5"].send_delay_seconds = 0.15
        await simulation.wait_until(lambda: simulation.processes["s5"].queue.last_report.is_demoted, 6)
        assert sum(process.queue.last_report.is_demoted for process in simulation.processes.values()) == 1
        simulation.processes["s5"].send_delay_seconds = 0.0


@pytest.mark.parametrize("name", ["s0", "s5"])
def test_member_that_is_late_without_duties_leaves_and_joins_again_later(name):
    simulation = create_busy_pool(6, 8, device_count=4)

    @run_after_warm_up(simulation)
    async def delay_member():
        epoch, process = simulation.record.epoch, simulation.processes[name]
        process.send_delay_seconds = 0.3
        await simulation.wait_until(lambda: name not in get_member_ids(simulation), 15)
        process.send_delay_seconds = 0.0
        await simulation.wait_for_acks(1)
        assert simulation.processes["s1"].member.get_status().copy_count == 3
        await asyncio.sleep(6)
        assert simulation.record.epoch == epoch + 1


def test_second_slow_member_of_eight_stays():
    simulation = create_busy_pool(7, 8, device_count=4)

    @run_after_warm_up(simulation)
    async def delay_members():
        for name in ("s2", "s5"):
            simulation.processes[name].send_delay_seconds = 0.3
        await asyncio.sleep(30)
        assert len(simulation.record.members) == 7
        for name in ("s2", "s5"):
            simulation.processes[name].send_delay_seconds = 0.0


def test_evicted_member_stays_if_the_others_cannot_continue_without_it():
    simulation = create_busy_pool(8, 8, device_count=4)

    async def kill_others():
        await simulation.wait_for_full_pool()
        process = simulation.processes["s0"]
        process.send_delay_seconds = 0.3
        await simulation.wait_until(lambda: process.member._runner.is_evicted_as_slow)
        process.send_delay_seconds = 0.0
        for name in simulation.names[3:]:
            simulation.kill_process(name)
        await simulation.wait_until(lambda: get_member_ids(simulation) == ["s0", "s1", "s2"], 20)
        await simulation.check_promises()

    simulation.run(kill_others)


def test_pool_in_which_every_member_is_slow_demotes_none():
    simulation = create_busy_pool(4, 8)

    @run_after_warm_up(simulation)
    async def delay_members():
        for process in simulation.processes.values():
            process.send_delay_seconds = 0.15
        assert not await collect_demoted_names(simulation, 15)


@pytest.mark.parametrize("killed_names", [["s1"], ["s0", "s2"]])
def test_optimizer_state_of_a_moved_tile_survives_its_holders(killed_names):
    simulation = create_busy_pool(5, 4)

    async def kill_holders():
        await simulation.wait_for_full_pool()
        process = simulation.processes["s1"]
        process.send_delay_seconds = 0.2
        await simulation.wait_until(lambda: process.demotion is Demotion.NO_TILES)
        await measure_period(simulation, 3)
        for name in killed_names:
            simulation.kill_process(name)
        process.send_delay_seconds = 0.0
        await asyncio.sleep(1)
        for name in killed_names:
            simulation.start_server(name)
        await simulation.check_promises()

    simulation.run(kill_holders)
