"""Members that are slow but alive, in virtual time."""

import asyncio
import dataclasses

import pytest

from splittune.job.server_cost import MAX_OPEN_ROUND_COUNT
from splittune.protocol.arithmetic import Arithmetic
from splittune.protocol.control import SetPaused
from splittune.replication.rounds import stragglers
from splittune.replication.rounds.plan import StepSelection
from splittune.replication.rounds.stragglers import Demotion
from tests.simulation.copy_checks import count_real_copies
from tests.simulation.harness import Simulation
from tests.simulation.ports import SimulatedTrainer
from tests.simulation.test_scenarios import run_after_warm_up


@pytest.fixture(autouse=True)
def shorten_demotions(monkeypatch):
    monkeypatch.setattr(stragglers, "_HOLD_ROUND_COUNT", 32)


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


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("server_count", [3, 4])  # A pool of 3 leaves no member out.
def test_every_plan_limits_a_slow_members_steps_and_the_rest_commit_later(monkeypatch, server_count, seed):
    simulation, close_selection = create_busy_pool(seed, server_count, device_count=60), StepSelection.close
    step_counts = []  # The slow member's (admitted, planned) steps in each round.

    def record_step_counts(selection, planned_counts, earlier):
        admitted_count = len(selection._steps[2].device_keys) if 2 in selection._steps else 0
        step_counts.append((admitted_count, planned_counts.get(2, 0)))
        return close_selection(selection, planned_counts, earlier)

    @run_after_warm_up(simulation)
    async def slow_down_member():
        simulation.processes["s2"].step_seconds = 0.1  # Its 15 steps would take 1.5 s.
        epoch = simulation.record.epoch
        await measure_period(simulation, MAX_OPEN_ROUND_COUNT)  # These rounds may have been computed before.
        monkeypatch.setattr(StepSelection, "close", record_step_counts)
        assert await measure_period(simulation, 20) < 0.3
        assert sum(admitted_count > planned_count for admitted_count, planned_count in step_counts) >= 5
        await simulation.wait_for_acks()
        # The first step takes no time, and the truncation after 0.14 s arrives during the third.
        assert max(planned_count for _, planned_count in step_counts) <= 3
        assert simulation.record.epoch == epoch
        simulation.processes["s2"].step_seconds = 0.0


def test_computation_that_ignores_the_truncation_is_left_out_and_demoted(monkeypatch):
    simulation, compute_steps = create_busy_pool(2, 8, device_count=200), SimulatedTrainer.compute_steps

    async def compute_slowly(trainer, *arguments):
        await asyncio.sleep(1.0 if trainer.process.name == "s2" else 0.0)
        return await compute_steps(trainer, *arguments)

    @run_after_warm_up(simulation)
    async def slow_down_member():
        epoch = simulation.record.epoch
        with monkeypatch.context() as patch:
            patch.setattr(SimulatedTrainer, "compute_steps", compute_slowly)
            assert await measure_period(simulation) < 0.25
            assert simulation.processes["s2"].demotion is Demotion.NO_STEPS
            await simulation.wait_for_acks(2)
        assert simulation.record.epoch == epoch


def test_only_member_with_steps_is_awaited_however_slow_it_is():
    simulation = create_busy_pool(1, 5)

    @run_after_warm_up(simulation)
    async def send_all_steps_to_one_member():
        loaded_process = simulation.processes["s1"]
        for process in simulation.processes.values():
            process.queue.return_steps = loaded_process.queue.return_steps
        await simulation.wait_for_acks(2)
        loaded_process.step_seconds = 0.3
        simulation.fault_counts.clear()
        step_count = simulation.record.step_count
        await simulation.wait_until(lambda: simulation.record.step_count > step_count + 30, 10)
        assert simulation.fault_counts["plans without a member"] == 0
        loaded_process.step_seconds = 0.0


@pytest.mark.parametrize("name", ["s0", "s2"])  # The first is the coordinator.
def test_late_member_of_three_loses_its_tiles_and_regains_them_within_one_epoch(name):
    simulation = create_busy_pool(2, 3)

    @run_after_warm_up(simulation)
    async def delay_member():
        process, epoch = simulation.processes[name], simulation.record.epoch
        process.send_delay_seconds = 0.2
        await simulation.wait_until(lambda: process.demotion is Demotion.NO_TILES, 5)
        await measure_period(simulation, 2)
        # With tiles, a round waits for its proposal, its step count, its gradients and its updates in turn.
        assert await measure_period(simulation) < 3.5 * process.send_delay_seconds
        assert await collect_demoted_names(simulation, 5) == {name}
        assert not process.queue.last_report.is_demoted  # So small a pool needs its steps.
        assert process.member.get_status().copy_count == 3
        assert process.member.get_status().coordinator_rank == (1 if name == "s0" else 0)
        process.send_delay_seconds = 0.0
        await asyncio.sleep(6)
        assert not await collect_demoted_names(simulation, 2)
        assert simulation.record.epoch == epoch


@pytest.mark.parametrize("names", [["s0"], ["s5"], ["s2", "s5"]])
def test_late_members_of_a_large_pool_stay_but_delay_no_round(names):
    simulation = create_busy_pool(3, 8)

    @run_after_warm_up(simulation)
    async def delay_members():
        epoch, normal_period = simulation.record.epoch, await measure_period(simulation, 30)
        processes = [simulation.processes[name] for name in names]
        for process in processes:
            process.send_delay_seconds = 0.3
        await simulation.wait_until(lambda: all(p.queue.last_report.is_demoted for p in processes), 8)
        assert sum(p.queue.last_report.is_demoted for p in simulation.processes.values()) == len(names)
        assert await measure_period(simulation, 100) < 1.25 * normal_period
        await simulation.processes["s3"].member.execute_command(SetPaused(False))
        for process in processes:
            process.send_delay_seconds = 0.0
        await simulation.wait_until(lambda: not any(p.demotion for p in processes), 15)
        assert simulation.record.epoch == epoch


@pytest.mark.parametrize("machines", ["aaaab", "abcde"])
def test_slow_member_with_its_own_arithmetic_delays_no_round(monkeypatch, machines):
    simulation = create_busy_pool(3, 5)
    arithmetics = {name: Arithmetic(machine=machines[rank]) for rank, name in enumerate(simulation.names)}
    monkeypatch.setattr(SimulatedTrainer, "arithmetic", property(lambda self: arithmetics[self.process.name]))

    @run_after_warm_up(simulation)
    async def delay_member():
        process = simulation.processes["s4"]
        process.send_delay_seconds = 1.0
        assert await measure_period(simulation, 20) < process.send_delay_seconds / 2
        assert process.demotion is Demotion.NO_STEPS
        process.send_delay_seconds = 0.0


def test_members_with_different_round_times_agree_on_the_coordinator(monkeypatch):
    monkeypatch.setattr(stragglers, "_MAX_HOLD_SECONDS", 4.0)
    simulation = create_busy_pool(4, 3)

    @run_after_warm_up(simulation)
    async def change_round_time():
        simulation.settings = dataclasses.replace(simulation.settings, target_round_seconds=0.4)
        simulation.kill_process("s2")
        simulation.start_server("s2")
        await simulation.wait_for_full_pool()
        process, epoch = simulation.processes["s0"], simulation.record.epoch
        process.send_delay_seconds = 0.3
        await simulation.wait_until(lambda: process.demotion)
        process.send_delay_seconds = 0.0
        await measure_period(simulation, 60)
        assert (simulation.record.epoch, process.demotion) == (epoch, Demotion.NONE)


def delay_tiles(patch, simulation, name, delay_seconds):
    """Delay only the tiles that one server sends, as a slow uplink does."""
    network, send = simulation.processes[name].network, simulation.processes[name].network.send

    def send_later(address, header, body=b"", priority=0):
        simulation.loop.call_later(delay_seconds if body else 0, send, address, header, body)

    patch.setattr(network, "send", send_later)


# These devices ignore redirects, as they must behind a load balancer.
@pytest.mark.parametrize(
    ("server_count", "delay_seconds"), [(5, 1.5), (3, 1.5), (2, 1.5), (3, 0.3), (5, 0.3)]
)
def test_member_with_a_slow_uplink_is_rarely_tried_again(monkeypatch, server_count, delay_seconds):
    simulation = create_busy_pool(8, server_count)

    @run_after_warm_up(simulation)
    async def slow_down_uplink():
        normal_period = await measure_period(simulation, 20)
        with monkeypatch.context() as patch:
            delay_tiles(patch, simulation, simulation.names[:3][-1], delay_seconds)
            await measure_period(simulation, 20)
            version = simulation.record.version
            await asyncio.sleep(25)
            assert simulation.record.version - version > 0.7 * 25 / normal_period
            assert count_real_copies(simulation) >= min(3, server_count)


def collect_demotions_of_a_uniformly_slow_pool(seed):
    simulation, demoted_names = create_busy_pool(seed, 8), set()

    @run_after_warm_up(simulation)
    async def delay_members():
        for process in simulation.processes.values():
            process.send_delay_seconds = 0.15
        demoted_names.update(await collect_demoted_names(simulation, 15))

    return demoted_names


def test_pool_in_which_every_member_is_slow_demotes_none():
    assert [seed for seed in range(40) if collect_demotions_of_a_uniformly_slow_pool(seed)] == []


def test_member_that_cannot_keep_up_leaves_and_joins_again(monkeypatch):
    simulation, commit_version = create_busy_pool(5, 8), SimulatedTrainer.commit_version

    async def commit_slowly(trainer, version):
        await asyncio.sleep(0.5 if trainer.process.name == "s4" else 0.0)
        await commit_version(trainer, version)

    @run_after_warm_up(simulation)
    async def slow_down_member():
        process = simulation.processes["s4"]
        with monkeypatch.context() as patch:
            patch.setattr(SimulatedTrainer, "commit_version", commit_slowly)
            await simulation.wait_until(lambda: process.info not in simulation.record.members, 20)


@pytest.mark.parametrize("killed_names", [["s1"], ["s0", "s2"]])
def test_optimizer_state_of_a_moved_tile_survives_its_owners(killed_names):
    simulation = create_busy_pool(5, 4)

    async def kill_owners():
        await simulation.wait_for_full_pool()
        process = simulation.processes["s1"]
        process.send_delay_seconds = 0.2
        await simulation.wait_until(lambda: process.demotion)
        await measure_period(simulation, 3)
        for name in killed_names:
            simulation.kill_process(name)
        process.send_delay_seconds = 0.0
        await asyncio.sleep(1)
        for name in killed_names:
            simulation.start_server(name)
        await simulation.check_promises()

    simulation.run(kill_owners)


def test_demoted_member_whose_commit_hangs_is_evicted(monkeypatch):
    simulation, commit_version = create_busy_pool(6, 8), SimulatedTrainer.commit_version
    can_commit = asyncio.Event()

    async def commit_after_event(trainer, version):
        if trainer.process.name == "s4":
            await can_commit.wait()
        await commit_version(trainer, version)

    @run_after_warm_up(simulation)
    async def block_member():
        process = simulation.processes["s4"]
        process.send_delay_seconds = 0.3
        await simulation.wait_until(lambda: process.queue.last_report.is_demoted, 8)
        monkeypatch.setattr(SimulatedTrainer, "commit_version", commit_after_event)
        # No round waits for it, and as a member it would buffer the updates of all later rounds.
        await simulation.wait_until(lambda: process.info not in simulation.record.members, 10)
        process.send_delay_seconds = 0.0
        can_commit.set()


def test_long_step_commits_although_it_takes_longer_than_a_round(monkeypatch):
    simulation, compute_steps = create_busy_pool(7, 8, device_count=100), SimulatedTrainer.compute_steps
    simulation.token_counts[1] = 24

    async def compute_longest_step(trainer, version, payloads, *arguments):
        await asyncio.sleep(0.03 * max(payload.token_count for payload in payloads))  # On a single thread.
        return await compute_steps(trainer, version, payloads, *arguments)

    @run_after_warm_up(simulation)
    async def slow_down_pool():
        with monkeypatch.context() as patch:
            patch.setattr(SimulatedTrainer, "compute_steps", compute_longest_step)
            ack_count = len(simulation.acks[1])
            simulation.fault_counts.clear()
            await simulation.wait_until(lambda: len(simulation.acks[1]) >= ack_count + 3, 30)
            assert simulation.fault_counts["plans without a member"] == 0
