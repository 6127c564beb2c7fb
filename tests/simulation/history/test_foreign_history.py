"""Files of a rolled-back history reach the data directory of a running server."""

import asyncio

import pytest

from splittune.replication.formats import ancestry
from splittune.replication.formats.round_log import parse_entry_names
from tests.simulation.harness import Simulation
from tests.simulation.lineage.test_histories import take_idle_snapshots
from tests.simulation.rollbacks import replace_clients, roll_back, start_servers
from tests.simulation.storage.test_disk_monitoring import become_idle

SEGMENT_NAME = "history-00000000"


async def roll_back_and_continue(simulation):
    """Return the files of s2 from before the rollback. The pool has more steps than they do afterwards."""
    await simulation.wait_for_acks()
    snapshots = await take_idle_snapshots(simulation)
    await simulation.wait_for_acks()
    files = (await take_idle_snapshots(simulation)).files_by_name["s2"]
    roll_back(simulation, snapshots, simulation.names)
    replace_clients(simulation)
    start_servers(simulation, simulation.names)
    await simulation.wait_for_acks(12)
    await simulation.wait_for_full_pool()
    return files


@pytest.mark.parametrize("has_failed_peers", [False, True])
def test_running_server_refuses_a_directory_with_other_step_records(has_failed_peers):
    simulation = Simulation(1)

    async def attach_disk():
        files = await roll_back_and_continue(simulation)
        files = {name: content for name, content in files.items() if not parse_entry_names([name])}
        await become_idle(simulation)
        member, step_count = simulation.processes["s2"].member, simulation.record.step_count
        expected = {record.tobytes() for record in await member.history.read_steps(1, step_count)}
        for name in ("s0", "s1"):
            simulation.disks[name].is_failed = has_failed_peers

        simulation.disks["s2"].replace_files(files)
        simulation.disks["s2"].directory_id += 1
        await asyncio.sleep(10)

        records = await member.history.read_available_steps(1, step_count)
        assert {record.tobytes() for record in records} <= expected
        assert simulation.disks["s2"].files == files
        simulation.disks["s2"].replace_files()
        await simulation.wait_until(lambda: member.holds_copies)

    simulation.run(attach_disk)


@pytest.mark.parametrize("has_forgotten_branches", [False, True])
def test_server_serves_no_step_of_a_segment_that_is_copied_into_its_directory(
    has_forgotten_branches, monkeypatch
):
    if has_forgotten_branches:
        monkeypatch.setattr(ancestry, "MAX_RECENT_BRANCH_COUNT", 1)
    simulation = Simulation(2, min_copies=2)

    async def copy_segment():
        segment = (await roll_back_and_continue(simulation))[SEGMENT_NAME]
        if has_forgotten_branches:
            simulation.kill_process("s0")
            await simulation.wait_for_acks()
            simulation.start_server("s0")
            await simulation.wait_for_full_pool()
        disk, step_count = simulation.disks["s2"], simulation.record.step_count
        own_rows = disk.files[SEGMENT_NAME][: len(segment)]
        assert own_rows != segment
        disk.files[SEGMENT_NAME] = segment
        await simulation.wait_for_acks()

        histories = [await p.member.history.read_steps(1, step_count) for p in simulation.processes.values()]
        assert len({history.tobytes() for history in histories}) == 1
        assert disk.files[SEGMENT_NAME].startswith(own_rows)

    simulation.run(copy_segment)


def test_device_receives_no_step_of_a_segment_that_is_copied_into_a_directory():
    simulation = Simulation(2)

    async def copy_segment():
        segment = (await roll_back_and_continue(simulation))[SEGMENT_NAME]
        await become_idle(simulation)
        history, disk = simulation.processes["s2"].member.history, simulation.disks["s2"]
        records = await history.read_steps(1, simulation.record.step_count)
        own_segment = disk.files[SEGMENT_NAME]

        for key in set(records["device_key"].tolist()):
            disk.files[SEGMENT_NAME] = segment + own_segment[len(segment) :]
            steps, _ = await history.read_device_steps(key, 0, None, len(records))
            assert steps.records.tobytes() == records[records["device_key"] == key].tobytes()

    simulation.run(copy_segment)
