"""The write of a version from memory, and the deletions that make space for snapshots."""

import asyncio
import errno
from contextlib import nullcontext

import msgspec
import pytest

from splittune.replication.formats.peer_messages import Envelope, RoundMessage, Topic
from splittune.replication.formats.round_log import EntryKind, LogEntry, parse_entry_names
from splittune.replication.storage import log_writer
from tests.simulation.copy_checks import count_real_copies, list_real_copies
from tests.simulation.harness import Simulation
from tests.simulation.history.test_history_shares import add_server
from tests.simulation.membership.test_planned_stops import recover_without_disks
from tests.simulation.ports import TILE_COUNT, SimulatedDisk
from tests.simulation.storage.test_copies import use_large_tiles
from tests.simulation.storage.test_disk_monitoring import become_idle, break_disk, restart_without_disks
from tests.simulation.test_scenarios import measure_commit_gap, restart_pool, run_after_warm_up


def test_write_starts_within_two_seconds_with_the_round_time_of_a_large_model():
    simulation = Simulation(1, server_count=5, target_round_seconds=23.5)

    @run_after_warm_up(simulation)
    async def lose_two_copies():
        await become_idle(simulation)
        simulation.cut_links.update((name, "metadata") for name in simulation.names)
        for name in ("s2", "s3"):
            simulation.kill_process(name)
            simulation.replace_disk(name)
        assert count_real_copies(simulation) == 2
        await simulation.wait_until(lambda: count_real_copies(simulation) == 3, 2.1)
        simulation.cut_links.clear()
        restart_without_disks(simulation, [])


def test_idle_pool_restores_the_copy_in_a_second_zone():
    simulation = Simulation(2, server_count=4)
    simulation.zones["s3"] = "small"

    @run_after_warm_up(simulation)
    async def lose_snapshots_then_zone():
        await become_idle(simulation)
        break_disk(simulation, "s3", "delete snapshots")
        await simulation.wait_until(lambda: all("s3" in names for names in list_real_copies(simulation)), 4)
        restart_without_disks(simulation, ["s0", "s1", "s2"])


@pytest.mark.parametrize("has_space", [False, True])
def test_power_loss_during_the_rewrite_of_a_suspect_snapshot_keeps_the_last_copy(monkeypatch, has_space):
    simulation, write_file = Simulation(7, server_count=1), SimulatedDisk.write

    async def write_and_cut_power(disk, name, offset, buffers):
        await write_file(disk, name, offset, buffers)
        if "snapshot" in name:
            disk.image.synced_files = dict(disk.image.files)
            simulation.cut_power(["s0"])

    @run_after_warm_up(simulation)
    async def interrupt_rewrite():
        await become_idle(simulation)
        process, disk = simulation.processes["s0"], simulation.disks["s0"]
        break_disk(simulation, "s0", "delete snapshots")
        await asyncio.sleep(3)
        assert count_real_copies(simulation) == 1
        monkeypatch.setattr(SimulatedDisk, "write", write_and_cut_power)
        process.member._context.committed_log.report_damage()
        if not has_space:
            simulation.free_bytes["s0"] = 0
            process.member.leave()
        await simulation.wait_until(lambda: not process.is_alive)
        assert count_real_copies(simulation) == 1
        assert any(name.startswith("partial") for name in disk.files)
        monkeypatch.undo()
        restart_without_disks(simulation, [])
        await simulation.wait_for_acks()
        assert not any(name.startswith("partial") for name in disk.files)


def test_damaged_last_copy_is_replaced_although_a_second_file_does_not_fit(monkeypatch):
    simulation, write_file = Simulation(7, server_count=1), SimulatedDisk.write

    async def write_within_quota(disk, name, offset, buffers):
        if name.startswith("partial"):
            raise OSError(errno.EDQUOT, "Disk quota exceeded")
        await write_file(disk, name, offset, buffers)

    @run_after_warm_up(simulation)
    async def damage_last_copy():
        await become_idle(simulation)
        break_disk(simulation, "s0", "delete snapshots")
        await asyncio.sleep(3)
        monkeypatch.setattr(SimulatedDisk, "write", write_within_quota)
        files = simulation.disks["s0"].files
        [name] = [name for name in files if name.startswith("snapshot")]
        files[name] = simulation.disks["s0"].synced_files[name] = files[name][:64] + b"bad" + files[name][67:]
        await asyncio.sleep(25)
        restart_without_disks(simulation, [])


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_snapshot_is_still_served_after_its_rewrite_has_failed(is_abandoned):
    simulation = Simulation(7, server_count=1)

    @run_after_warm_up(simulation)
    async def fail_rewrite():
        await become_idle(simulation)
        break_disk(simulation, "s0", "delete snapshots")
        await asyncio.sleep(3)
        context, disk = simulation.processes["s0"].member._context, simulation.disks["s0"]
        record, parts = context.view.record, list(context.replica.part_versions)
        entry = context.committed_log.find_whole_snapshot(record, record.version + 1)
        context.committed_log.report_damage()
        disk.is_full = not is_abandoned

        with nullcontext() if is_abandoned else pytest.raises(OSError, match="No space"):
            assert not await context.log_writer.write_snapshot(entry, parts, lambda: not is_abandoned)

        assert not context.committed_log.is_intact(entry, simulation.record)
        for part in parts:
            delta = await context.committed_log.read_delta(record, part, None)
            assert delta and delta.state == await context.replica.export_part(part)
        disk.is_full = simulation.is_idle = False


def test_snapshot_of_the_own_tiles_does_not_replace_the_whole_version():
    simulation, names = Simulation(8, server_count=8, device_count=2), ["s0", "s2", "s4", "s6"]

    @run_after_warm_up(simulation)
    async def submit_snapshots():
        await become_idle(simulation)
        for name in names:
            break_disk(simulation, name, "delete snapshots")
        await asyncio.sleep(5)
        record, copies = simulation.record, list_real_copies(simulation)
        for process in simulation.processes.values():
            entry = LogEntry(EntryKind.SNAPSHOT, record.epoch, record.version + 1)
            context = process.member._context
            context.log_writer.submit_snapshot(
                entry, record.list_held_parts(process.name, process.trainer.tile_sizes)
            )
        await asyncio.sleep(0.2)
        assert all(map(set.issubset, copies, list_real_copies(simulation)))
        simulation.is_idle = False


@pytest.mark.parametrize("server_count", [1, 3])
def test_version_from_memory_suffices_to_recover_the_metadata(server_count):
    simulation = Simulation(9, server_count=server_count)

    @run_after_warm_up(simulation)
    async def lose_logs_then_power_and_store():
        await become_idle(simulation)
        simulation.damaged_names.update(simulation.names)
        for disk in simulation.disks.values():
            disk.replace_files([item for item in disk.files.items() if not parse_entry_names(item[:1])])
        await asyncio.sleep(4)
        assert count_real_copies(simulation) == server_count
        simulation.cut_power(simulation.names)
        await recover_without_disks(simulation, simulation.names[1:])


def test_version_from_the_memory_of_a_joining_server_suffices_to_recover_the_metadata():
    simulation = Simulation(10)
    lost_names = list(simulation.names)

    @run_after_warm_up(simulation)
    async def lose_members_then_power_and_store():
        await become_idle(simulation)
        simulation.max_swap_bytes |= dict.fromkeys([*lost_names, "t0"], 400)  # So no epoch starts.
        simulation.kill_process("s2")
        add_server(simulation, "t0", "zone0")
        await simulation.wait_until(lambda: all("t0" in names for names in list_real_copies(simulation)))
        await asyncio.sleep(3)
        simulation.cut_power(simulation.names)
        simulation.max_swap_bytes.clear()
        await recover_without_disks(simulation, lost_names)


def test_survivor_that_is_behind_writes_its_version_if_no_copy_is_left():
    simulation = Simulation(3, server_count=5)
    names = ["s0", "s1", "s2", "s3"]

    @run_after_warm_up(simulation)
    async def lose_snapshots():
        survivor = simulation.processes["s4"]
        receive, version = survivor.network.receive, simulation.record.version + 3

        def drop_later_scores(header, body):
            message = msgspec.msgpack.decode(header, type=Envelope).message
            if not (
                isinstance(message, RoundMessage)
                and message.topic is Topic.SCORES
                and message.version > version
            ):
                receive(header, body)

        survivor.network.receive = drop_later_scores
        await simulation.wait_until(lambda: survivor.member.get_status().committed_version > version, 3)
        simulation.cut_power(names)
        for name in names:
            break_disk(simulation, name, "delete snapshots")
        await asyncio.sleep(3)
        assert survivor.member.ledger.version == version
        restart_pool(simulation)


@pytest.mark.parametrize("free_bytes_per_weight", [9.2, 11])
def test_pool_commits_after_the_last_copy_has_filled_the_disks(monkeypatch, free_bytes_per_weight):
    simulation, tile_size = Simulation(4, server_count=8, snapshot_interval_versions=1000), 100_000
    use_large_tiles(monkeypatch, tile_size)

    @run_after_warm_up(simulation)
    async def lose_holders():
        await become_idle(simulation)
        simulation.cut_links.update((name, "metadata") for name in simulation.names)
        for disk in simulation.disks.values():
            disk.latency_seconds = 1.0  # So each survivor starts to write before another has finished.
            disk.capacity_bytes = disk.get_used_bytes() + int(free_bytes_per_weight * tile_size * TILE_COUNT)
        for name in ("s0", "s2", "s4", "s6"):
            simulation.replace_disk(name)
        await asyncio.sleep(5)
        assert count_real_copies(simulation)
        for disk in simulation.disks.values():
            disk.latency_seconds = 0.01
        simulation.cut_links.clear()
        simulation.is_idle = False
        version = simulation.record.version
        await simulation.wait_until(lambda: simulation.record.version > version + 2, 20)


def test_log_keeps_its_entries_until_the_digest_of_the_next_snapshot_is_confirmed(monkeypatch):
    simulation = Simulation(5, min_round_seconds=0.02)
    monkeypatch.setattr(log_writer, "SPARE_LOG_BYTES", 1)  # As with a large model.

    @run_after_warm_up(simulation)
    async def snapshot_wrong_weights():
        await become_idle(simulation)
        process, record = simulation.processes["s2"], simulation.record
        writer = process.member._context.log_writer
        process.trainer.weights[0] = (1, 1)
        writer.submit_snapshot(
            LogEntry(EntryKind.SNAPSHOT, record.epoch, record.version + 1), range(-1, TILE_COUNT)
        )
        await simulation.wait_until(lambda: not writer.is_writing_snapshot)
        await process.create_task(writer.reclaim_space(1))
        files = simulation.disks["s2"].files
        wrong_name = max(name for name in files if name.startswith("snapshot"))
        simulation.replace_disk("s2", [item for item in files.items() if item[0] != wrong_name])
        simulation.checkpoints.clear()
        restart_without_disks(simulation, ["s0", "s1"])


def delay_snapshots(monkeypatch, names, delay_seconds):
    """Delay each sync of a snapshot on the disks in names, which may change later."""
    sync_file = SimulatedDisk.sync

    async def sync_slowly(disk, name):
        await asyncio.sleep(delay_seconds * (name.startswith("snapshot") and disk.process.name in names))
        await sync_file(disk, name)

    monkeypatch.setattr(SimulatedDisk, "sync", sync_slowly)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("has_same_holders", "waits_for_handover"), [(False, False), (False, True), (True, False)]
)
def test_first_commit_of_an_epoch_counts_no_snapshot_below_its_watermark(
    monkeypatch, has_same_holders, waits_for_handover, seed
):
    simulation, slow_names = Simulation(seed, server_count=4, min_member_count=3 + has_same_holders), {"s3"}

    def is_last_holder_behind():
        record, entries = simulation.record, parse_entry_names(simulation.disks["s3"].synced_files)
        version = max(entry.version for entry in entries if entry.kind is EntryKind.SNAPSHOT)
        return record.snapshot_version <= version < record.get_next_watermark()

    @run_after_warm_up(simulation)
    async def lose_one_disk_then_two():
        await simulation.wait_until(lambda: not is_last_holder_behind())
        delay_snapshots(monkeypatch, slow_names, 1.0)
        await simulation.wait_until(is_last_holder_behind)
        epoch = simulation.record.epoch
        slow_names.add("s0")
        restart_without_disks(simulation, ["s0"])
        if not has_same_holders:
            simulation.kill_process("s0")
        await simulation.wait_until(lambda: simulation.record.commit_epoch > epoch)
        if waits_for_handover:
            await simulation.wait_until(lambda: len(simulation.record.holders) == 3)
        await asyncio.sleep(0.2)  # For the truncation of the logs.
        assert len(simulation.record.members) == 3 + has_same_holders
        assert count_real_copies(simulation) >= 3
        monkeypatch.undo()
        restart_without_disks(simulation, ["s1", "s2"])


@pytest.mark.parametrize("server_count", [4, 6])
def test_commits_continue_while_new_holders_write_a_large_snapshot(monkeypatch, server_count):
    simulation = Simulation(6, server_count=server_count, lag_timeout_seconds=60)

    @run_after_warm_up(simulation)
    async def stop_member():
        delay_snapshots(monkeypatch, simulation.names, 5)
        simulation.processes["s3"].member.leave()
        assert await measure_commit_gap(simulation, 3) < 5


def test_two_servers_commit_nothing_after_a_power_loss_during_a_handover(monkeypatch):
    simulation = Simulation(6, server_count=5, lag_timeout_seconds=60)

    @run_after_warm_up(simulation)
    async def lose_power():
        simulation.kill_process("s0")
        await simulation.wait_until(lambda: len(simulation.record.holders) == 4)
        delay_snapshots(monkeypatch, simulation.names, 5)
        epoch = simulation.record.epoch
        simulation.kill_process("s1")
        await simulation.wait_until(lambda: simulation.record.commit_epoch > epoch)
        assert (len(simulation.record.members), len(simulation.record.holders)) == (3, 4)
        simulation.cut_power(["s2", "s3", "s4"])
        monkeypatch.undo()
        await asyncio.sleep(2)  # For a swap in flight.
        step_count = simulation.record.step_count
        for name in ("s3", "s4"):
            simulation.start_server(name)
        await asyncio.sleep(30)
        assert (simulation.record.step_count, len(simulation.record.members)) == (step_count, 3)
        assert simulation.processes["s3"].member.get_status().copy_count == 2
        for name in ("s0", "s1", "s2"):
            simulation.start_server(name)
