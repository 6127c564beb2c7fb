"""A planned stop hands over the step history, unless the whole pool stops."""

import asyncio
from collections import Counter

import pytest

from splittune.protocol.control import SetPaused
from splittune.replication.cluster.peers import Peers
from splittune.replication.formats.history_files import HistoryFiles
from splittune.replication.formats.peer_messages import FetchHistory
from splittune.replication.membership import history_handover
from splittune.replication.recovery.history_repair import HistoryRepair
from tests.simulation.harness import DiskImage, Simulation
from tests.simulation.history.test_history_shares import (
    SEGMENT_RECORD_COUNT,
    count_sealed_segments,
    destroy_server,
    list_holders,
    small_segments,  # noqa: F401
    wait_for_three_copies,
)
from tests.simulation.test_scenarios import run_after_warm_up


async def fill_segments(simulation, monkeypatch, ack_count):
    """Seal segments and pause the pool. Each later copy of half a segment takes 2 s."""
    await simulation.wait_for_acks(ack_count)
    await simulation.processes["s0"].member.execute_command(SetPaused(True))
    await wait_for_three_copies(simulation)
    await asyncio.sleep(1)
    send_request = Peers.send_request

    async def send_slowly(peers, peer, query):
        if isinstance(query, FetchHistory) and query.count > 1:
            await asyncio.sleep(2.0)
        return await send_request(peers, peer, query)

    monkeypatch.setattr(Peers, "send_request", send_slowly)
    monkeypatch.setattr(history_handover, "_POOL_STOP_TIMEOUT_SECONDS", 2.0)


def prevent_copies(monkeypatch):
    monkeypatch.setattr(HistoryRepair, "_copy_chunk", lambda *_, **__: asyncio.sleep(0, False))


async def stop_servers(simulation, names):
    """Return the virtual time until all have exited."""
    start_time = simulation.loop.time()
    for name in names:
        simulation.processes[name].member.leave()
    await simulation.wait_until(lambda: not any(simulation.processes[n].is_alive for n in names), 1000)
    for name in names:
        simulation.kill_process(name)
    return simulation.loop.time() - start_time


async def resume_pool(simulation, monkeypatch):
    monkeypatch.undo()
    for name in simulation.names:
        simulation.start_server(name)
    await simulation.wait_for_full_pool()
    await simulation.processes[simulation.names[0]].member.execute_command(SetPaused(False))


def list_history_files(simulation):
    """Return the server's name, the segment and the contents of each file."""
    return {
        (name, int(file_name.removeprefix("history-")), content)
        for name, disk in simulation.disks.items()
        for file_name, content in disk.files.items()
        if file_name.startswith("history-0")
    }


@pytest.mark.parametrize("is_simultaneous", [False, True])
@pytest.mark.parametrize(("server_count", "stopped_count"), [(6, 3), (10, 5)])
def test_erasing_stopped_servers_loses_no_history(monkeypatch, server_count, stopped_count, is_simultaneous):
    simulation = Simulation(80, server_count=server_count)

    @run_after_warm_up(simulation)
    async def stop_and_erase():
        await fill_segments(simulation, monkeypatch, 15)
        holders = list_holders(simulation, 0)
        names = [*(name for name in simulation.names if name not in holders)][: stopped_count - 3] + holders
        for group in [names] if is_simultaneous else [[name] for name in names]:
            await stop_servers(simulation, group)
        for name in names:
            destroy_server(simulation, name)
        copy_counts = [len(list_holders(simulation, i)) for i in range(count_sealed_segments(simulation))]
        assert min(copy_counts) >= (2 if stopped_count == 3 else 1)
        await resume_pool(simulation, monkeypatch)


@pytest.mark.parametrize("is_simultaneous", [False, True])
def test_stop_of_most_servers_reports_the_history_that_only_their_disks_hold(
    monkeypatch, caplog, is_simultaneous
):
    simulation = Simulation(85, server_count=10, device_count=16)

    @run_after_warm_up(simulation)
    async def stop_most_servers():
        await fill_segments(simulation, monkeypatch, 20)
        prevent_copies(monkeypatch)
        staying_names, names = simulation.names[:3], simulation.names[3:]
        for group in [names] if is_simultaneous else [names[:-1], names[-1:]]:
            await stop_servers(simulation, group)
        await asyncio.sleep(1)
        holder_lists = [list_holders(simulation, i) for i in range(count_sealed_segments(simulation))]
        stopped_lists = [holders for holders in holder_lists if set(holders).isdisjoint(staying_names)]
        assert stopped_lists
        for holders in stopped_lists:
            assert any(f"`splittune check-removal {name}`" in caplog.text for name in holders)
        for name in staying_names:  # `check-removal` fails if this count is positive.
            missing_count = simulation.processes[name].member.history_repair.missing_step_count
            assert missing_count >= SEGMENT_RECORD_COUNT * len(stopped_lists)
        await resume_pool(simulation, monkeypatch)


@pytest.mark.parametrize("is_simultaneous", [False, True])
def test_erasing_most_of_the_stopped_pool_loses_no_history(monkeypatch, is_simultaneous):
    simulation, timeout_seconds = Simulation(86, server_count=8, device_count=16), 8.0

    @run_after_warm_up(simulation)
    async def stop_and_erase():
        await fill_segments(simulation, monkeypatch, 12)
        monkeypatch.setattr(
            history_handover, "_POOL_STOP_TIMEOUT_SECONDS", timeout_seconds
        )  # Above one copy.
        names = simulation.names[1:]
        groups = [names] if is_simultaneous else [[name] for name in names]
        assert max([await stop_servers(simulation, group) for group in groups]) > 2 * timeout_seconds
        assert all("s0" in list_holders(simulation, i) for i in range(count_sealed_segments(simulation)))
        for name in names:
            simulation.replace_disk(name)
        await resume_pool(simulation, monkeypatch)


@pytest.mark.parametrize(("stopped_count", "has_last_copy"), [(2, False), (3, True)])
def test_holders_of_a_segment_that_nobody_can_copy_exit_unless_they_have_the_last_copy(
    monkeypatch, caplog, stopped_count, has_last_copy
):
    simulation = Simulation(87, server_count=6)

    @run_after_warm_up(simulation)
    async def stop_while_nobody_copies():
        await fill_segments(simulation, monkeypatch, 8)
        monkeypatch.setattr(history_handover, "SPARE_COPY_TIMEOUT_SECONDS", 5.0)
        prevent_copies(monkeypatch)
        names = list_holders(simulation, 0)[:stopped_count]
        processes = [simulation.processes[name] for name in names]
        for process in processes:
            process.member.leave()
        await asyncio.sleep(4.5)
        assert all(process.is_alive for process in processes)
        await asyncio.sleep(10.5)
        assert [process.is_alive for process in processes] == [has_last_copy] * stopped_count
        if has_last_copy:
            monkeypatch.undo()
            await stop_servers(simulation, names)
            assert set(list_holders(simulation, 0)) - set(names)
        else:
            assert all(f"`splittune check-removal {name}`" in caplog.text for name in names)
        await resume_pool(simulation, monkeypatch)


@pytest.mark.parametrize("stopped_count", [3, 4])  # The latter leaves a minority.
def test_servers_that_stop_together_do_not_count_each_others_pinned_checkpoint(monkeypatch, stopped_count):
    simulation = Simulation(88, server_count=7)
    monkeypatch.setattr(history_handover, "SPARE_COPY_TIMEOUT_SECONDS", 5.0)
    monkeypatch.setattr(history_handover, "_POOL_STOP_TIMEOUT_SECONDS", 5.0)

    @run_after_warm_up(simulation)
    async def stop_all_holders():
        holder_names, processes = simulation.names[:stopped_count], list(simulation.processes.values())
        for process in processes:
            process.member.set_checkpoint_probe(
                lambda name=process.name: frozenset([1] * (name in holder_names))
            )
        for process in processes[:stopped_count]:
            process.member.leave()
        await asyncio.sleep(15)
        assert all(process.is_alive for process in processes[:stopped_count])
        holder_names += simulation.names[stopped_count:]
        assert await stop_servers(simulation, simulation.names[:stopped_count]) < 3


def test_joiner_waits_for_no_checkpoint_copy_in_a_zone_that_it_cannot_reach():
    simulation = Simulation(92, server_count=3)

    @run_after_warm_up(simulation)
    async def add_servers():
        for process in simulation.processes.values():
            process.member.set_checkpoint_probe(lambda: frozenset([1]))
        simulation.cut_links.update([("s3", "s4"), ("s4", "s3")])
        simulation.zones |= {"s3": "zone1", "s4": "zone0"}
        for name in ("s3", "s4"):
            simulation.disks[name] = DiskImage()
            simulation.start_server(name)
        await simulation.wait_until(lambda: simulation.processes["s4"].member.is_serving, 20)
        assert simulation.processes["s3"].member.get_status().state == "copying_history"
        simulation.kill_process("s3")


@pytest.mark.parametrize("last_copy", ["history", "checkpoint"])
def test_stop_with_a_last_copy_outlasts_an_outage_of_the_metadata_store(monkeypatch, last_copy):
    simulation = Simulation(91, server_count=6)

    @run_after_warm_up(simulation)
    async def stop_during_outage():
        await fill_segments(simulation, monkeypatch, 8)
        names = list_holders(simulation, 0)[:3]
        holder_names = list(names)
        if last_copy == "history":
            prevent_copies(monkeypatch)
        else:
            for name, process in simulation.processes.items():
                process.member.set_checkpoint_probe(lambda name=name: frozenset([1] * (name in holder_names)))
        for name in names:
            simulation.processes[name].member.leave()
        await asyncio.sleep(5)
        simulation.cut_links.update((name, "metadata") for name in simulation.names)
        await asyncio.sleep(30)
        assert all(simulation.processes[name].is_alive for name in names)
        simulation.cut_links.clear()
        holder_names += simulation.names
        monkeypatch.undo()
        await stop_servers(simulation, names)
        await resume_pool(simulation, monkeypatch)


def test_server_with_a_full_disk_deletes_its_redundant_segments(monkeypatch):
    simulation = Simulation(89, server_count=6)

    @run_after_warm_up(simulation)
    async def restart_others():
        simulation.cut_power(simulation.names[3:])
        await simulation.wait_for_acks(20)
        simulation.disks["s0"].is_full = True
        segments = range(count_sealed_segments(simulation))
        kept_count = sum("s0" in list_holders(simulation, index) for index in segments)
        for name in simulation.names:
            simulation.start_server(name)
        await simulation.wait_until(
            lambda: sum("s0" in list_holders(simulation, index) for index in segments) < kept_count, 20
        )
        simulation.disks["s0"].is_full = False


@pytest.mark.parametrize("server_count", [1, 7])
def test_stop_of_one_server_or_of_all_at_once_does_not_wait(monkeypatch, server_count):
    simulation = Simulation(81, server_count=7)

    @run_after_warm_up(simulation)
    async def stop_at_once():
        await fill_segments(simulation, monkeypatch, 15)
        initial_files = list_history_files(simulation)
        assert await stop_servers(simulation, simulation.names[:server_count]) < 2
        files = list_history_files(simulation)
        assert files <= initial_files
        # Only the surplus copies of a segment that was sealed last may have been deleted meanwhile.
        for _, segment, _ in initial_files - files:
            assert (
                segment >= count_sealed_segments(simulation) and len(list_holders(simulation, segment)) >= 3
            )
        await resume_pool(simulation, monkeypatch)


def test_stop_does_not_wait_for_a_round_that_cannot_commit():
    simulation = Simulation(83, server_count=5)

    @run_after_warm_up(simulation)
    async def stop_during_round():
        await simulation.wait_until(lambda: simulation.processes["s0"].attempts)
        for name in simulation.names[2:]:
            simulation.kill_process(name)
        assert await stop_servers(simulation, simulation.names[:2]) < 3
        for name in simulation.names:
            simulation.start_server(name)


def test_stop_of_all_servers_in_turn_ends_although_the_last_ones_cannot_copy(monkeypatch):
    simulation = Simulation(82, server_count=10, device_count=16)

    @run_after_warm_up(simulation)
    async def stop_in_turn():
        await fill_segments(simulation, monkeypatch, 20)
        prevent_copies(monkeypatch)
        groups = [simulation.names[:6], *([name] for name in simulation.names[6:])]
        assert max([await stop_servers(simulation, group) for group in groups]) < 5
        await resume_pool(simulation, monkeypatch)


@pytest.mark.parametrize("stopped_count", [7, 10])
def test_each_stop_in_turn_takes_at_most_the_time_to_copy_its_segments(monkeypatch, stopped_count):
    simulation, segment_seconds = Simulation(82, server_count=10, device_count=16), 5.0

    @run_after_warm_up(simulation)
    async def stop_in_turn():
        await fill_segments(simulation, monkeypatch, 20)
        monkeypatch.setattr(history_handover, "_POOL_STOP_TIMEOUT_SECONDS", segment_seconds)
        segments = range(count_sealed_segments(simulation))
        for index, name in enumerate(simulation.names[:stopped_count]):
            held_count = sum(name in list_holders(simulation, i) for i in segments)
            assert await stop_servers(simulation, [name]) < 5 + held_count * segment_seconds
            remaining_names = set(simulation.names[index + 1 :] or [name])
            assert all(remaining_names.intersection(list_holders(simulation, i)) for i in segments)
        await resume_pool(simulation, monkeypatch)


def test_signal_to_the_remaining_servers_ends_a_stop_in_turn_without_moving_the_whole_history(monkeypatch):
    simulation = Simulation(82, server_count=10, device_count=16)

    @run_after_warm_up(simulation)
    async def stop_in_turn():
        await fill_segments(simulation, monkeypatch, 20)
        monkeypatch.setattr(history_handover, "_POOL_STOP_TIMEOUT_SECONDS", 100.0)
        for name in simulation.names[:5]:
            await stop_servers(simulation, [name])
        simulation.processes["s5"].member.leave()
        await asyncio.sleep(2)
        assert simulation.processes["s5"].is_alive
        assert await stop_servers(simulation, simulation.names[5:]) < 2
        segments = range(count_sealed_segments(simulation))
        moved_count = sum(not {"s8", "s9"}.isdisjoint(list_holders(simulation, i)) for i in segments)
        assert moved_count < len(segments)
        await resume_pool(simulation, monkeypatch)


def test_stop_in_turn_writes_no_step_twice_to_one_disk(monkeypatch):
    simulation = Simulation(82, server_count=10, device_count=16)
    write_counts, write_steps = Counter(), HistoryFiles.write_steps

    async def count_and_write(files, steps):
        write_counts.update((files, int(number)) for number in steps.step_numbers)
        await write_steps(files, steps)

    @run_after_warm_up(simulation)
    async def stop_in_turn():
        await fill_segments(simulation, monkeypatch, 20)
        monkeypatch.setattr(history_handover, "_POOL_STOP_TIMEOUT_SECONDS", 5.0)
        monkeypatch.setattr(HistoryFiles, "write_steps", count_and_write)
        for name in simulation.names:
            await stop_servers(simulation, [name])
        assert set(write_counts.values()) == {1}
        await resume_pool(simulation, monkeypatch)


async def restart_servers(simulation, names, uptime_seconds):
    for name in names:
        simulation.kill_process(name)
        simulation.start_server(name)
    await asyncio.sleep(uptime_seconds)


@pytest.mark.parametrize("uptime_seconds", [0.0, 0.1, 0.2, 0.4, 1.0])
@pytest.mark.parametrize("restarts_all", [False, True])
def test_erasing_servers_that_stopped_during_their_start_loses_no_history(
    monkeypatch, restarts_all, uptime_seconds
):
    simulation = Simulation(84, server_count=6)

    @run_after_warm_up(simulation)
    async def stop_during_start():
        await fill_segments(simulation, monkeypatch, 15)
        names = list_holders(simulation, 0)
        await restart_servers(simulation, simulation.names if restarts_all else names, uptime_seconds)
        await stop_servers(simulation, names)
        for name in names:
            destroy_server(simulation, name)
        assert min(len(list_holders(simulation, i)) for i in range(count_sealed_segments(simulation))) >= 2
        await resume_pool(simulation, monkeypatch)


@pytest.mark.parametrize("has_history", [False, True])
def test_server_that_cannot_catch_up_stops_and_warns_if_its_disk_is_needed(monkeypatch, caplog, has_history):
    simulation = Simulation(84, server_count=6)

    @run_after_warm_up(simulation)
    async def stop_without_store():
        await fill_segments(simulation, monkeypatch, 15)
        simulation.cut_links.update([("s0", "metadata")])
        if not has_history:
            simulation.replace_disk("s0")
        await restart_servers(simulation, ["s0"], 0.0)
        assert await stop_servers(simulation, ["s0"]) < (14 if has_history else 2)
        assert ("`splittune check-removal s0`" in caplog.text) == has_history
        simulation.cut_links.clear()
        await resume_pool(simulation, monkeypatch)
