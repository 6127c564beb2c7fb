"""Disks that fail, hang, or lose or change their contents, also under a running and idle server."""

import asyncio

import pytest
from msgspec.structs import replace

from splittune.replication.formats.pool_record import decode_record, encode_record
from splittune.replication.state.replica import is_replay_cheaper
from tests.simulation.copy_checks import count_real_copies
from tests.simulation.harness import Simulation
from tests.simulation.history.test_history_handover import prevent_copies
from tests.simulation.history.test_history_shares import (
    SEGMENT_RECORD_COUNT,
    add_server,
    count_sealed_segments,
    list_holders,
    wait_for_three_copies,
)
from tests.simulation.ports import SimulatedDisk
from tests.simulation.storage.test_copies import get_copy_counts
from tests.simulation.storage.test_damaged_log import corrupt_log
from tests.simulation.storage.test_durability import HISTORY_NAME
from tests.simulation.test_scenarios import get_member_ids, restart_pool, run_after_warm_up
from tests.support.history import use_small_segments


def break_disk(simulation, name, fault):
    disk = simulation.disks[name]
    simulation.damaged_names.add(name)
    disk.is_failed, disk.is_hung = fault == "fail", fault == "hang"
    if fault == "empty":
        disk.replace_files()
    elif fault == "delete snapshots":
        disk.replace_files([item for item in disk.files.items() if not item[0].startswith("snapshot")])
    elif fault == "flip bits":
        corrupt_log(simulation, name)


def restart_without_disks(simulation, names):
    for name in names:
        simulation.replace_disk(name)
    restart_pool(simulation)
    simulation.is_idle = False


async def become_idle(simulation):
    simulation.is_idle = True
    await asyncio.sleep(4)


@pytest.mark.parametrize("fault", ["fail", "hang", "empty", "delete snapshots", "flip bits"])
def test_idle_pool_replaces_each_lost_copy_before_the_next(fault):
    simulation, names = Simulation(1, server_count=8, device_count=2), ["s0", "s2", "s4", "s6"]

    @run_after_warm_up(simulation)
    async def break_holders_in_turn():
        await become_idle(simulation)
        for name in names:
            break_disk(simulation, name, fault)
            await asyncio.sleep({"hang": 22, "flip bits": 22}.get(fault, 5))
            assert get_copy_counts(simulation) == {3} and count_real_copies(simulation) >= 3
        restart_without_disks(simulation, names if fault in ("fail", "hang") else names[:2])


@pytest.mark.parametrize("is_idle", [False, True])
@pytest.mark.parametrize(("fault", "detection_seconds"), [("fail", 2), ("hang", 20)])
def test_survivor_writes_the_version_while_the_servers_of_all_lost_disks_run(
    fault, detection_seconds, is_idle
):
    simulation, names = Simulation(2, server_count=5), ["s0", "s1", "s2", "s3"]

    @run_after_warm_up(simulation)
    async def break_holders_together():
        if is_idle:
            await become_idle(simulation)
        for name in names:
            break_disk(simulation, name, fault)
        await asyncio.sleep(detection_seconds + 1)
        assert get_copy_counts(simulation) == {1}
        restart_without_disks(simulation, names)


@pytest.mark.parametrize("fault", ["fail", "hang"])
def test_pool_continues_from_its_logs_once_all_disks_work_again(fault):
    simulation = Simulation(3)

    @run_after_warm_up(simulation)
    async def interrupt_disks():
        await become_idle(simulation)
        for name in simulation.names:
            break_disk(simulation, name, fault)
        await simulation.wait_until(lambda: get_copy_counts(simulation) == {0}, 20)
        for disk in simulation.disks.values():
            disk.is_failed = disk.is_hung = False
        await simulation.wait_until(lambda: get_copy_counts(simulation) == {3}, 3)
        simulation.is_idle = False


@pytest.mark.parametrize("is_young", [False, True])
@pytest.mark.parametrize("is_readable", [False, True])
def test_new_servers_join_with_the_history_of_failed_disks_that_are_readable(is_readable, is_young):
    simulation = Simulation(12, min_copies=2)

    async def replace_all_servers():
        await simulation.wait_for_full_pool()
        if is_young:
            await simulation.wait_until(lambda: simulation.record.step_count >= 8)
        else:
            await simulation.wait_for_acks(4)
            await simulation.wait_until(lambda: not is_replay_cheaper(0, simulation.record.version))
        await become_idle(simulation)
        # In a young pool, a new server replays the whole history from the memory of the others.
        assert is_replay_cheaper(0, simulation.record.version) == is_young
        for name in list(simulation.names):
            simulation.disks[name].is_read_only = True
            simulation.disks[name].is_failed = not is_readable
        await simulation.wait_until(lambda: get_copy_counts(simulation) == {0}, 3)
        for name in ("t0", "t1"):
            add_server(simulation, name, "zone0")
        await simulation.wait_until(lambda: get_member_ids(simulation) == ["t0", "t1"], 20)
        content = simulation.disks["s0"].files[HISTORY_NAME]
        assert (simulation.disks["t0"].synced_files[HISTORY_NAME] == content) == (is_readable or is_young)

    simulation.run(replace_all_servers)


def test_pause_of_the_process_is_no_disk_failure(caplog):
    simulation = Simulation(4, server_count=1)

    @run_after_warm_up(simulation)
    async def pause_during_a_write():
        process = simulation.processes["s0"]
        simulation.crash_triggers["write round"] = lambda _: setattr(process, "is_paused", True)
        await asyncio.sleep(60)
        assert process.is_paused
        process.resume()

    assert "the disk failed" not in caplog.text


def test_emptied_disk_of_a_running_server_gets_all_its_data_again():
    simulation = Simulation(5, server_count=2, snapshot_interval_versions=1000)

    @run_after_warm_up(simulation)
    async def return_empty_disk():
        break_disk(simulation, "s1", "fail")
        await asyncio.sleep(3)
        break_disk(simulation, "s1", "empty")
        await simulation.wait_for_acks()
        await simulation.wait_for_full_pool()
        assert "identity" in simulation.disks["s1"].synced_files
        restart_without_disks(simulation, ["s0"])


@pytest.mark.parametrize("blocked_copy", ["history", "checkpoint"])
def test_member_that_cannot_be_evicted_copies_to_its_new_disk_before_it_serves(monkeypatch, blocked_copy):
    simulation, holder_names = Simulation(13, server_count=2), {"s0", "s1"}

    @run_after_warm_up(simulation)
    async def empty_disk():
        for name, process in simulation.processes.items():
            process.member.set_checkpoint_probe(lambda name=name: frozenset([1] * (name in holder_names)))
        if blocked_copy == "history":
            prevent_copies(monkeypatch)
        else:
            holder_names.remove("s1")
        break_disk(simulation, "s1", "empty")
        await asyncio.sleep(15)
        member = simulation.processes["s1"].member
        assert member.get_status().state == "copying_history" and not member.is_serving
        monkeypatch.undo()
        holder_names.add("s1")


def test_running_server_accepts_the_replacement_of_its_hung_disk():
    simulation = Simulation(14)

    @run_after_warm_up(simulation)
    async def replace_hung_disk():
        member, replacements = simulation.processes["s1"].member, []
        member.replacement_observers.append(lambda: replacements.append(simulation.loop.time()))
        break_disk(simulation, "s1", "hang")
        await simulation.wait_until(lambda: not member.holds_copies)
        break_disk(simulation, "s1", "empty")
        simulation.disks["s1"].directory_id += 1
        await simulation.wait_until(lambda: member.holds_copies, 10)
        assert len(replacements) == 1


def test_running_server_does_not_touch_a_directory_of_another_pool():
    other, simulation = Simulation(6), Simulation(6, min_copies=2)
    other.metadata_values = {key: change_pool_id(value) for key, value in other.metadata_values.items()}
    other.run(other.wait_for_acks)

    @run_after_warm_up(simulation)
    async def attach_wrong_disk():
        await become_idle(simulation)
        simulation.damaged_names.add("s2")
        simulation.disks["s2"].replace_files(other.disks["s2"].files)
        simulation.disks["s2"].directory_id += 1
        await asyncio.sleep(10)
        assert "another pool" in simulation.processes["s2"].member.get_status().detail
        assert get_member_ids(simulation) == ["s0", "s1"]
        assert simulation.disks["s2"].files == other.disks["s2"].files
        simulation.disks["s2"].replace_files()
        simulation.is_idle = False


def change_pool_id(encoded_record):
    return encode_record(replace(decode_record(encoded_record), pool_id="other-pool"))


def test_log_of_another_member_is_no_copy_of_the_own_tiles():
    simulation = Simulation(7, server_count=8, snapshot_interval_versions=1000)

    @run_after_warm_up(simulation)
    async def copy_logs():
        await become_idle(simulation)
        simulation.cut_power(simulation.names)
        for name in ("s0", "s2"):
            identity = {"identity": simulation.disks[name].files["identity"]}
            simulation.replace_disk(name, simulation.disks["s1"].files | identity)
        restart_without_disks(simulation, [])
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        restart_without_disks(simulation, ["s4", "s6"])


def test_unreadable_file_hides_no_other():
    simulation = Simulation(8, snapshot_interval_versions=1000)

    @run_after_warm_up(simulation)
    async def damage_sectors():
        simulation.cut_power(simulation.names)
        for index, disk in enumerate(simulation.disks.values()):
            disk.unreadable_names = {simulation.record.get_round_entry(index + 2).file_name}
        simulation.disks["s0"].unreadable_names |= {"identity", "marker"}
        restart_pool(simulation)


def test_history_scrub_bypasses_the_page_cache(monkeypatch):
    simulation = Simulation(9)

    async def evict_pages(disk, name):
        if simulation.is_idle and name == HISTORY_NAME and disk.process.member.history.is_flushed:
            disk.image.files[name] = disk.image.synced_files[name]

    monkeypatch.setattr(SimulatedDisk, "evict_cached_pages", evict_pages)

    @run_after_warm_up(simulation)
    async def damage_medium():
        await become_idle(simulation)
        files = simulation.disks["s0"].synced_files
        content = files[HISTORY_NAME]
        files[HISTORY_NAME] = bytes(8) + content[8:]
        await simulation.wait_until(lambda: files[HISTORY_NAME] == content, 10)
        simulation.is_idle = False


def test_zero_filled_tail_of_the_history_proves_no_commit():
    simulation = Simulation(10)

    @run_after_warm_up(simulation)
    async def pad_history():
        simulation.cut_power(simulation.names)
        files = simulation.disks["s0"].files
        simulation.replace_disk("s0", files | {HISTORY_NAME: files[HISTORY_NAME] + bytes(100_000)})
        restart_pool(simulation)


def test_idle_pool_moves_the_history_share_of_a_hung_disk():
    simulation = Simulation(11, server_count=5)

    with use_small_segments(SEGMENT_RECORD_COUNT):

        @run_after_warm_up(simulation)
        async def hang_holder():
            await simulation.wait_for_acks(10)
            await become_idle(simulation)
            await wait_for_three_copies(simulation)
            name = list_holders(simulation, 0)[0]
            simulation.disks[name].is_hung = True
            await asyncio.sleep(30)
            for index in range(count_sealed_segments(simulation)):
                assert len(set(list_holders(simulation, index)) - {name}) >= 3
            simulation.disks[name].is_hung = simulation.is_idle = False
