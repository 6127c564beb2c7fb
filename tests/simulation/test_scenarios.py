"""Scripted failures, in virtual time."""

import asyncio
from collections import Counter
from itertools import product

import pytest

from splittune.common.errors import InvalidInputError
from splittune.protocol.control import SetPaused, SetRevoked, SetTokenBudget
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.membership.departure import Departure
from tests.simulation.harness import Simulation
from tests.simulation.ports import CRASH_POINTS, TILE_COUNT, SimulatedTrainer
from tests.simulation.schedules import use_small_groups


def run_after_warm_up(simulation):
    """Decorate a scenario to run it between a warm-up and the check of all promises."""

    def run_scenario(scenario):
        async def run_phases():
            await simulation.wait_for_full_pool()
            await simulation.wait_for_acks(4)
            await scenario()
            await simulation.check_promises()

        simulation.run(run_phases)

    return run_scenario


def get_member_ids(simulation):
    return [member.member_id for member in simulation.record.members]


def restart_pool(simulation):
    simulation.cut_power(simulation.names)
    for name in simulation.names:
        simulation.start_server(name)


async def measure_commit_gap(simulation, duration_seconds):
    """Return the longest virtual time without a commit."""
    longest_gap, deadline = 0.0, simulation.loop.time() + duration_seconds
    while simulation.loop.time() < deadline:
        start_time, version = simulation.loop.time(), simulation.record.version
        await simulation.wait_until(lambda version=version: simulation.record.version > version)
        longest_gap = max(longest_gap, simulation.loop.time() - start_time)
    return longest_gap


@pytest.mark.parametrize("is_pool_wide", [False, True])
@pytest.mark.parametrize("point", CRASH_POINTS)
@use_small_groups(2)  # From five servers on.
def test_power_loss_at_each_protocol_point(point, is_pool_wide):
    period = {"min_round_seconds": 0.02} if point.startswith(("overlapped", "discard")) else {}
    period |= {"target_round_seconds": 0.01} if point == "send TRUNCATE" else {}
    needs_large_pool = point in ("send GRADIENT_SUM", "send OPTIMIZER_STATE")
    simulation = Simulation(1, server_count=6 if needs_large_pool else 4, **period)

    @run_after_warm_up(simulation)
    async def cut_power():
        def restart_servers(name):
            simulation.cut_power(simulation.names if is_pool_wide else [name])
            for other in simulation.names:
                simulation.schedule_action(0.5, simulation.start_server, other)

        def restart_server(name):
            simulation.cut_power([name])
            simulation.schedule_action(0.5, simulation.start_server, name)

        simulation.crash_triggers[point] = restart_servers
        while simulation.crash_triggers:
            if point in ("read round", "import"):  # Only recovery reaches these.
                restart_pool(simulation)
            if point == "discard":  # Only an aborted round reaches it.
                simulation.crash_triggers["send DURABLE"] = restart_server
            await simulation.wait_for_acks()
            if point == "discard":
                simulation.crash_triggers.pop("send DURABLE", None)

    assert simulation.fault_counts[f"crash at {point}"] == 1


@pytest.mark.parametrize("name", ["s0", "s5"])
@pytest.mark.parametrize("is_pause", [False, True])
def test_one_epoch_change_removes_a_dead_or_paused_member(name, is_pause):
    simulation = Simulation(2, server_count=12, device_count=12)

    @run_after_warm_up(simulation)
    async def stop_member():
        process, epoch = simulation.processes[name], simulation.record.epoch
        if is_pause:
            process.is_paused = True
        else:
            process.kill()
        assert await measure_commit_gap(simulation, 4) < 2
        assert simulation.record.epoch == epoch + 1
        assert set(simulation.names) - set(get_member_ids(simulation)) == {name}
        process.resume()


@pytest.mark.parametrize("name", ["s0", "s2"])
def test_planned_stop_and_join_happen_at_round_boundaries(name):
    simulation = Simulation(3, server_count=4, device_count=12)

    @run_after_warm_up(simulation)
    async def restart_member():
        simulation.processes[name].member.leave()
        assert await measure_commit_gap(simulation, 3) < 0.6
        assert not simulation.processes[name].is_alive
        assert len(simulation.processes["s1"].member.get_status().registered_members) == 3
        simulation.start_server(name)
        assert await measure_commit_gap(simulation, 4) < 0.6
        assert name in get_member_ids(simulation)


def test_pool_continues_after_losing_a_zone():
    simulation = Simulation(4, server_count=9, zone_count=3)

    @run_after_warm_up(simulation)
    async def lose_zone():
        for name in ("s0", "s3", "s6"):
            simulation.replace_disk(name)


def test_one_remaining_disk_restores_the_pool():
    simulation = Simulation(5)

    @run_after_warm_up(simulation)
    async def lose_two_disks():
        simulation.replace_disk("s0")
        simulation.replace_disk("s2")
        restart_pool(simulation)


# With a logged but uncommitted round, the servers first wait 20 s for votes on it.
@pytest.mark.parametrize(("point", "timeout_seconds"), [("after swap", 15), ("before swap", 35)])
def test_pool_names_the_members_that_hold_unreachable_data(point, timeout_seconds):
    simulation = Simulation(6, server_count=8)

    @run_after_warm_up(simulation)
    async def restart_without_one_group():
        simulation.crash_triggers[point] = lambda _: simulation.cut_power(simulation.names)
        await simulation.wait_until(lambda: not simulation.crash_triggers)
        version = simulation.record.version
        for name in ("s1", "s3", "s5", "s7"):
            simulation.start_server(name)
        await asyncio.sleep(timeout_seconds)
        member = simulation.processes["s1"].member
        assert not member.is_serving
        assert "one of [s0, s2, s4, s6]" in member.get_status().detail
        assert simulation.record.version == version
        with pytest.raises(PoolUnavailableError):
            await member.wait_until_current()
        simulation.start_server("s2")
        simulation.start_server("s4")


def test_member_with_corrupted_weights_copies_the_state_again():
    simulation = Simulation(7)

    @run_after_warm_up(simulation)
    async def corrupt_weights():
        process = simulation.processes["s0"]
        await process.member.execute_command(SetPaused(True))
        await asyncio.sleep(1)
        epoch = simulation.record.epoch
        process.trainer.weights[1] = (1, 2)
        await simulation.wait_until(lambda: simulation.record.epoch > epoch)
        simulation.checkpoints.clear()
        await simulation.processes["s1"].member.execute_command(SetPaused(False))


@pytest.mark.parametrize(("attribute", "value"), [("latency_seconds", 60.0), ("is_full", True)])
def test_member_with_a_slow_or_full_disk_is_evicted_and_returns(attribute, value):
    simulation = Simulation(8, min_copies=2)

    @run_after_warm_up(simulation)
    async def degrade_disk():
        disk = simulation.disks["s0"]
        normal_value = getattr(disk, attribute)
        setattr(disk, attribute, value)
        await simulation.wait_until(lambda: get_member_ids(simulation) == ["s1", "s2"], 10)
        await simulation.wait_for_acks()
        setattr(disk, attribute, normal_value)


def test_member_cut_off_from_the_metadata_store_is_evicted():
    simulation = Simulation(9, min_copies=2)

    @run_after_warm_up(simulation)
    async def cut_link():
        simulation.cut_links["s0", "metadata"] = 1
        await simulation.wait_until(lambda: get_member_ids(simulation) == ["s1", "s2"], 6)
        await simulation.wait_for_acks()
        assert not simulation.processes["s0"].member.is_serving
        simulation.cut_links.clear()


def test_one_broken_link_causes_one_epoch_change():
    simulation = Simulation(10, server_count=5)

    @run_after_warm_up(simulation)
    async def cut_link():
        epoch = simulation.record.epoch
        simulation.cut_links["s1", "s3"] = 1
        await asyncio.sleep(20)
        assert (simulation.record.epoch, len(simulation.record.members)) == (epoch + 1, 4)
        simulation.cut_links.clear()


def test_minority_continues_once_the_majority_has_expired():
    simulation = Simulation(11, server_count=7)

    @run_after_warm_up(simulation)
    async def isolate_majority():
        majority = ["s0", "s2", "s3", "s5"]
        simulation.cut_links.update(product(majority, [*simulation.names, "metadata"]))
        await simulation.wait_for_acks(3)
        assert get_member_ids(simulation) == ["s1", "s4", "s6"]
        simulation.cut_links.clear()


def test_last_member_refuses_steps():
    simulation = Simulation(12, min_copies=2)

    @run_after_warm_up(simulation)
    async def kill_two_members():
        simulation.cut_power(["s1", "s2"])
        await asyncio.sleep(1)
        version = simulation.record.version
        await asyncio.sleep(10)
        assert not simulation.processes["s0"].member.is_serving
        assert simulation.record.version == version
        simulation.start_server("s2")


def test_job_control_survives_a_restart_and_a_finished_job_can_be_extended():
    simulation = Simulation(13, token_budget=150)

    @run_after_warm_up(simulation)
    async def extend_job():
        await simulation.processes["s1"].member.execute_command(SetRevoked(["lost"]))
        await simulation.wait_until(lambda: simulation.processes["s0"].member.ledger.is_finished)
        restart_pool(simulation)
        await simulation.wait_for_full_pool()
        await asyncio.sleep(3)
        member = simulation.processes["s2"].member
        assert 150 <= member.ledger.token_count < 154
        assert member.ledger.control.revoked_device_ids == {"lost"}
        version = await member.execute_command(SetTokenBudget(10_000))
        assert member.ledger.budget_changes == [(0, 150), (version, 10_000)]


def test_new_member_serves_device_history_in_pages():
    simulation = Simulation(14)

    @run_after_warm_up(simulation)
    async def read_pages():
        await simulation.wait_for_acks(6)
        simulation.replace_disk("s1")
        simulation.start_server("s1")
        member = simulation.processes["s1"].member
        await simulation.wait_until(lambda: member.is_serving)
        expected_numbers = [ack.step_number for ack in simulation.acks[1][2:]]
        await member.wait_until_current()
        steps, cursor = await member.history.read_device_steps(1, 2, None, 3)
        with pytest.raises(InvalidInputError, match="not a step of this device"):
            await member.history.read_device_steps(2, 0, cursor, 3)
        step_numbers = steps.step_numbers.tolist()
        while cursor is not None:
            steps, cursor = await member.history.read_device_steps(1, 2, cursor, 3)
            step_numbers[:0] = steps.step_numbers.tolist()
        assert step_numbers[: len(expected_numbers)] == expected_numbers


@pytest.mark.parametrize("seed", range(12, 16))
def test_log_stays_bounded(seed):
    simulation = Simulation(seed)

    def check_files(max_round_count):
        max_counts = Counter(round=max_round_count, snapshot=2, identity=1, marker=1, starts=1, history=1)
        for disk in simulation.disks.values():
            assert Counter(name.partition("-")[0] for name in disk.files) <= max_counts

    @run_after_warm_up(simulation)
    async def run_many_rounds():
        while simulation.record.version <= 100:
            check_files(8)  # Includes the round that moves the watermark.
            await asyncio.sleep(0.01)

    check_files(7)  # The interval's 4 rounds, and 3 more until the watermark moves.


@pytest.mark.parametrize("is_catching_up", [False, True])
def test_exit_during_a_write_of_the_weights_leaves_each_tile_at_its_stated_version(
    monkeypatch, is_catching_up
):
    simulation, exit_event = Simulation(90, server_count=4), asyncio.Event()
    add_updates = SimulatedTrainer._add_updates

    async def wait_for_exit(departure):
        await (exit_event if departure._context.info.member_id == "s0" else asyncio.Event()).wait()

    async def exit_during_write(trainer, updates):
        if updates and trainer.process.name == "s0":
            exit_event.set()
        await add_updates(trainer, updates)

    async def exit_member():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks(4)
        if is_catching_up:
            simulation.cut_links.update(product(simulation.names, ["s0"]))
            await simulation.wait_until(lambda: "s0" not in get_member_ids(simulation))
            await simulation.wait_for_acks(1)
            simulation.cut_links.clear()
        process = simulation.processes["s0"]
        monkeypatch.setattr(SimulatedTrainer, "_add_updates", exit_during_write)
        await simulation.wait_until(lambda: not process.is_alive)
        await simulation.check_promises()
        records = await simulation.processes["s1"].member.history.read_steps(1, simulation.record.step_count)
        expected_weights = simulation._replay_records(records, simulation.record.version)
        versions = process.member._context.replica.part_versions
        assert process.trainer.weights == [expected_weights[versions[i]][i] for i in range(TILE_COUNT)]

    monkeypatch.setattr(Departure, "hand_over_copies", wait_for_exit)
    simulation.run(exit_member)
