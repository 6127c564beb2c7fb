"""The disks of all members fail while their processes keep the model in memory."""

import asyncio

import pytest

from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, extend_chain_hash
from splittune.protocol.step_records import build_ack
from splittune.replication.formats.round_log import parse_entry_names
from tests.simulation.copy_checks import list_real_copies
from tests.simulation.harness import JOB_ID, Simulation
from tests.simulation.history.test_history_handover import stop_servers
from tests.simulation.lineage.test_histories import pop_mismatch_errors
from tests.simulation.rollbacks import replace_clients, roll_back, start_servers, take_snapshots
from tests.simulation.storage.test_disk_monitoring import become_idle, break_disk
from tests.simulation.test_scenarios import restart_pool, run_after_warm_up


@pytest.mark.parametrize("server_count", [3, 4])
def test_server_with_an_old_disk_writes_the_version_from_their_memory(server_count):
    simulation = Simulation(1, server_count=server_count, min_copies=2)
    *member_names, survivor_name = simulation.names

    @run_after_warm_up(simulation)
    async def fail_all_member_disks():
        simulation.kill_process(survivor_name)
        await simulation.wait_for_acks(10)
        await become_idle(simulation)
        for name in member_names:
            break_disk(simulation, name, "fail")
        await asyncio.sleep(5)
        simulation.start_server(survivor_name)

        await simulation.wait_until(
            lambda: all(survivor_name in names for names in list_real_copies(simulation)), 20
        )

        assert not any(
            simulation.processes[name].member.get_status().has_full_history for name in member_names
        )
        for name in member_names:
            simulation.disks[name].is_failed = False
        restart_pool(simulation)
        simulation.is_idle = False


@pytest.mark.parametrize("failed_count", [1, 3])
def test_failed_disk_neither_refuses_available_steps_nor_hides_missing_ones(failed_count):
    simulation = Simulation(2)
    names = simulation.names[:failed_count]

    @run_after_warm_up(simulation)
    async def fail_disks():
        await simulation.wait_for_acks(10)
        await become_idle(simulation)
        for name in names:
            break_disk(simulation, name, "fail")
        await asyncio.sleep(8)
        member, step_count = simulation.processes["s0"].member, simulation.record.step_count

        records = await member.history.read_available_steps(1, step_count)

        assert (len(records) < step_count) == (failed_count == 3)
        assert (member.history_repair.missing_step_count or 0) == step_count - len(records)
        for name in names:
            simulation.disks[name].is_failed = False
        restart_pool(simulation)
        simulation.is_idle = False


async def fail_disks_after_a_rollback(simulation, has_log, later_step_count=0, has_left=False):
    """Only the last server's disk keeps a step of device 50, which the others have lost. Return its ack.

    That device takes later_step_count steps after the rollback. With has_left, that server has stopped as
    planned before it, and so has deleted the step's log entry.
    """
    *member_names, old_name = simulation.names
    await simulation.wait_for_full_pool()
    await simulation.wait_for_acks()
    await become_idle(simulation)
    simulation.stop_clients()
    snapshots, version = take_snapshots(simulation), simulation.record.version
    # No round follows, so its log entry proves no commit. A delayed duplicate would start one.
    lost_ack = await simulation._submit_step(50, 1, EMPTY_CHAIN_HASH, version, duplicate_rate=0)
    await asyncio.sleep(4)
    assert simulation.record.version == version + 1
    if has_left:
        await stop_servers(simulation, [old_name])
        assert all(e.version != version + 1 for e in parse_entry_names(simulation.disks[old_name].files))
    files = simulation.disks[old_name].files.items()
    simulation.replace_disk(old_name, [i for i in files if has_log or not parse_entry_names(i[:1])])
    roll_back(simulation, snapshots, member_names)
    simulation.is_idle = False
    replace_clients(simulation)
    start_servers(simulation, member_names)
    await simulation.wait_for_acks()
    await become_idle(simulation)
    chain_hash = EMPTY_CHAIN_HASH
    for sequence in range(1, later_step_count + 1):
        while not (ack := await simulation._submit_step(50, sequence, chain_hash, simulation.record.version)):
            pass  # The upload went to the stopped server.
        chain_hash = extend_chain_hash(chain_hash, ack.seed, ack.scalar)
    for name in member_names:
        break_disk(simulation, name, "fail")
    await asyncio.sleep(5)
    return lost_ack


@pytest.mark.parametrize("has_log", [False, True])
def test_disk_of_another_history_supplies_no_step_while_no_peer_can_compare_it(has_log):
    simulation = Simulation(3, server_count=4, device_count=1, snapshot_interval_versions=1000)
    old_name = simulation.names[-1]

    async def return_old_disk():
        await fail_disks_after_a_rollback(simulation, has_log)

        simulation.start_server(old_name)
        await asyncio.sleep(20)

        member = simulation.processes["s0"].member
        records = await member.history.read_available_steps(1, simulation.record.step_count)
        assert 50 not in records["device_key"]
        assert not member.history_repair.has_starting_peer  # That would prevent a backup.
        simulation.replace_disk(old_name)
        simulation.start_server(old_name)
        await simulation.wait_until(lambda: all(old_name in names for names in list_real_copies(simulation)))

    simulation.run(return_old_disk)


@pytest.mark.parametrize(
    ("has_log", "later_step_count", "has_left"),
    [
        (True, 3, False),
        (True, 3, True),
        (False, 0, False),
        (False, 1, False),
        (False, 2, False),
        (False, 3, False),
    ],
)
def test_disk_of_another_history_fills_no_gap_of_the_pool(has_log, later_step_count, has_left):
    simulation = Simulation(3, server_count=4, device_count=1, snapshot_interval_versions=1000)
    *member_names, old_name = simulation.names

    async def return_old_disk():
        lost_ack = await fail_disks_after_a_rollback(simulation, has_log, later_step_count, has_left)
        for name in member_names:
            break_disk(simulation, name, "empty")
        await asyncio.sleep(20)
        assert all(simulation.processes[name].member.is_serving for name in member_names)

        simulation.start_server(old_name)
        await asyncio.sleep(20)

        records = await simulation.processes["s0"].member.history.read_available_steps(
            lost_ack.step_number, 1
        )
        assert lost_ack not in [build_ack(JOB_ID, record) for record in records]
        assert ["differs" in error for error in pop_mismatch_errors(simulation)] == [True] * (
            has_left or not has_log
        )

    simulation.run(return_old_disk)


def test_running_server_refuses_a_disk_of_another_history_that_would_fill_a_gap():
    simulation = Simulation(3, server_count=4, device_count=1, snapshot_interval_versions=1000)

    async def attach_old_disk():
        await fail_disks_after_a_rollback(simulation, has_log=True)
        files = dict(simulation.disks["s3"].files)
        for name in simulation.names:
            break_disk(simulation, name, "empty")
        simulation.start_server("s3")
        await asyncio.sleep(20)

        simulation.disks["s3"].replace_files(files)
        await asyncio.sleep(20)

        assert "no peer can confirm" in simulation.processes["s3"].member.get_status().detail
        assert simulation.disks["s3"].files == files

    simulation.run(attach_old_disk)


def test_ledger_contradicts_no_record_of_its_own_history():
    simulation = Simulation(4, device_count=5)

    @run_after_warm_up(simulation)
    async def compare_records():
        member = simulation.processes["s0"].member
        for _ in range(10):
            await simulation.wait_for_acks(1)
            steps = await member.history.read_stored_steps(1, member.ledger.step_count)
            assert len(steps) and not len(member.ledger.find_foreign_steps(steps))
