"""Copies of the step history while servers are replaced, and gaps in it, in virtual time."""

import asyncio

import pytest

from splittune.protocol.step_records import STEP_RECORD_DTYPE
from splittune.replication.cluster.peers import Peers
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.peer_messages import FetchHistory
from splittune.replication.history import store as history_store
from splittune.replication.recovery import history_repair
from splittune.replication.state.replica import is_replay_cheaper
from tests.simulation.harness import Simulation
from tests.simulation.storage.test_durability import HISTORY_NAME
from tests.simulation.test_scenarios import get_member_ids, restart_pool, run_after_warm_up

ROW_SIZE_BYTES = STEP_RECORD_DTYPE.itemsize + 8


@pytest.fixture
def blocked_ids(monkeypatch):
    """The servers whose requests for the first step wait."""
    member_ids, send_request = set(), Peers.send_request

    async def send_unless_blocked(peers, peer, query):
        is_first_step = isinstance(query, FetchHistory) and query.first_step_number == 1
        while is_first_step and peers._info.member_id in member_ids:
            await asyncio.sleep(0.1)
        return await send_request(peers, peer, query)

    monkeypatch.setattr(Peers, "send_request", send_unless_blocked)
    return member_ids


def replace_server(simulation, name):
    simulation.replace_disk(name)
    simulation.start_server(name)


async def wait_until_replay_ends(simulation):
    """Until then, an empty server replays every round, and needs no copy of the history."""
    await simulation.wait_until(lambda: not is_replay_cheaper(1, simulation.record.version))


def get_state(simulation, name):
    return simulation.processes[name].member.get_status().state


def erase_step(simulation, name, step_number):
    disk, offset = simulation.disks[name], (step_number - 1) * ROW_SIZE_BYTES
    for files in (disk.files, disk.synced_files):
        content = files[HISTORY_NAME]
        files[HISTORY_NAME] = content[:offset] + bytes(ROW_SIZE_BYTES) + content[offset + ROW_SIZE_BYTES :]


@pytest.mark.parametrize(("server_count", "zone_count"), [(3, 1), (5, 1), (6, 3)])
def test_replacing_each_server_as_soon_as_the_last_one_serves_loses_no_history(
    blocked_ids, server_count, zone_count
):
    simulation = Simulation(40, server_count=server_count, zone_count=zone_count)

    @run_after_warm_up(simulation)
    async def replace_servers():
        blocked_ids.update(simulation.names)
        simulation.schedule_action(60, blocked_ids.clear)
        for name in simulation.names:
            replace_server(simulation, name)
            await simulation.wait_until(lambda name=name: get_state(simulation, name) == "serving")


@pytest.mark.parametrize(
    ("server_count", "zone_count", "joining_names", "waiting_name"),
    [(3, 1, [], "s0"), (5, 1, ["s0", "s1"], "s2"), (8, 2, ["s0", "s2", "s4"], "s6")],
)
def test_server_joins_without_the_history_only_if_three_members_in_two_zones_hold_it(
    blocked_ids, server_count, zone_count, joining_names, waiting_name
):
    simulation = Simulation(41, server_count=server_count, zone_count=zone_count, min_copies=2)

    @run_after_warm_up(simulation)
    async def replace_servers():
        await wait_until_replay_ends(simulation)
        blocked_ids.update(simulation.names)
        for name in [*joining_names, waiting_name]:
            replace_server(simulation, name)
            await asyncio.sleep(6)
        await simulation.wait_for_acks()
        assert set(get_member_ids(simulation)) == set(simulation.names) - {waiting_name}
        assert get_state(simulation, waiting_name) == "copying_history"
        blocked_ids.clear()


def test_permanent_gap_neither_blocks_a_join_nor_repeats_the_copy(monkeypatch):
    monkeypatch.setattr(history_store, "CHUNK_RECORD_COUNT", 8)
    simulation = Simulation(42)
    written_numbers, write_steps = [], HistoryFiles.write_steps

    async def record_write(files, steps):
        written_numbers.extend(steps.step_numbers.tolist())
        await write_steps(files, steps)

    def have_gap():
        return all(
            process.member.history_repair.gaps == ((2, 2),) for process in simulation.processes.values()
        )

    @run_after_warm_up(simulation)
    async def lose_step():
        intact_files = dict(simulation.disks["s2"].files)
        for name in simulation.names:
            erase_step(simulation, name, 2)
        await simulation.wait_until(have_gap)
        replace_server(simulation, "s0")
        await simulation.wait_until(lambda: get_state(simulation, "s0") == "serving" and have_gap(), 10)
        await simulation.wait_for_acks(10)

        monkeypatch.setattr(HistoryFiles, "write_steps", record_write)
        restart_pool(simulation)
        await simulation.wait_for_acks()
        assert have_gap() and min(written_numbers) > 16

        simulation.replace_disk("s2", intact_files)
        simulation.start_server("s2")


def test_member_whose_only_copy_is_damaged_does_not_block_a_join(monkeypatch):
    monkeypatch.setattr(history_repair, "_SCRUB_INTERVAL_SECONDS", 1000.0)
    simulation = Simulation(43, server_count=2)

    async def lose_step():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        await wait_until_replay_ends(simulation)
        erase_step(simulation, "s0", 2)
        replace_server(simulation, "s1")
        await simulation.wait_until(lambda: get_state(simulation, "s1") == "serving", 10)
        assert simulation.processes["s0"].member.history_repair.gaps == ((2, 2),)

    simulation.run(lose_step)
