"""Commits on the fastest disks, logs with holes, and snapshots that run beside the rounds."""

import asyncio
import os
from itertools import combinations

import pytest

from splittune.protocol.control import SetPaused
from splittune.replication.formats.round_log import EntryKind
from splittune.replication.rounds.commit import RoundCommit
from tests.simulation.harness import Simulation
from tests.simulation.ports import SimulatedDisk
from tests.simulation.storage.test_copies import get_copy_counts
from tests.simulation.test_scenarios import (
    get_member_ids,
    measure_commit_gap,
    restart_pool,
    run_after_warm_up,
)


def list_holes(simulation, name):
    record, files = simulation.record, simulation.disks[name].synced_files
    versions = range(record.snapshot_version, record.version + 1)
    return [v for v in versions if record.get_round_entry(v).file_name not in files]


async def make_holes(simulation, names):
    """Let each of names in turn miss some rounds."""
    for name in names:
        simulation.disks[name].latency_seconds = 3.0
        await simulation.wait_until(lambda name=name: len(list_holes(simulation, name)) > 3)
        simulation.disks[name].latency_seconds = 0.01
        await asyncio.sleep(4)
    assert all(list_holes(simulation, name) for name in names)


@pytest.mark.parametrize("name", ["s0", "s5"], ids=["coordinator", "other"])
def test_slow_disk_delays_no_round_and_is_not_evicted(name):
    simulation = Simulation(60, server_count=8, device_count=12, zone_count=2, min_round_seconds=0.1)

    @run_after_warm_up(simulation)
    async def slow_down_disk():
        epoch, watermark = simulation.record.epoch, simulation.record.snapshot_version
        simulation.disks[name].latency_seconds = 1.0  # The mean is 0.5 s.
        assert await measure_commit_gap(simulation, 10) <= 0.3
        assert simulation.record.epoch == epoch
        assert simulation.record.snapshot_version > watermark + 30
        assert list_holes(simulation, name)
        assert get_copy_counts(simulation) == {3}
        simulation.disks[name].latency_seconds = 0.01


def test_commit_waits_for_a_copy_in_a_second_zone():
    simulation = Simulation(61, server_count=4)
    simulation.zones["s3"] = "other"

    @run_after_warm_up(simulation)
    async def slow_down_disk():
        simulation.disks["s3"].latency_seconds = 1.0
        assert await measure_commit_gap(simulation, 5) > 0.6
        simulation.disks["s3"].latency_seconds = 0.01


def test_member_whose_disk_hangs_is_evicted_although_no_round_waits():
    simulation = Simulation(62, server_count=5, min_round_seconds=0.7)

    @run_after_warm_up(simulation)
    async def hang_disk():
        simulation.disks["s2"].latency_seconds = 1e6
        assert await measure_commit_gap(simulation, 15) < 1
        await simulation.wait_until(lambda: "s2" not in get_member_ids(simulation), 5)
        simulation.kill_process("s2")
        simulation.disks["s2"].latency_seconds = 0.01


@pytest.mark.parametrize("lost_names", list(combinations(["s0", "s1", "s2", "s3"], 2)))
def test_any_two_logs_with_holes_restore_the_pool(lost_names):
    simulation = Simulation(63, server_count=4, snapshot_interval_versions=1000, min_round_seconds=0.4)

    @run_after_warm_up(simulation)
    async def lose_disks_and_power():
        await make_holes(simulation, simulation.names)
        for name in lost_names:
            simulation.replace_disk(name)
        restart_pool(simulation)


@pytest.mark.parametrize(("stopped_name", "expected_count"), [("s0", 3), ("s1", 2)])
def test_copy_count_is_that_of_the_scarcest_round(stopped_name, expected_count):
    simulation = Simulation(64, server_count=4, snapshot_interval_versions=1000, min_member_count=4)

    @run_after_warm_up(simulation)
    async def stop_server():
        await make_holes(simulation, ["s0"])
        await simulation.processes["s0"].member.execute_command(SetPaused(True))
        await asyncio.sleep(2)
        simulation.kill_process(stopped_name)
        await asyncio.sleep(0.5)
        assert get_copy_counts(simulation) == {expected_count}
        await asyncio.sleep(3)  # A member that lacks a piece writes the version.
        assert get_copy_counts(simulation) == {3}
        simulation.start_server(stopped_name)
        await simulation.wait_for_full_pool()
        await simulation.processes["s0"].member.execute_command(SetPaused(False))


def test_rounds_continue_during_snapshots_whose_parts_have_different_versions(monkeypatch):
    simulation = Simulation(65, server_count=3, min_round_seconds=0.1)

    @run_after_warm_up(simulation)
    async def slow_down_snapshots():
        write = SimulatedDisk.write

        async def write_slowly(disk, name, offset, buffers):
            await write(disk, name, offset, buffers)
            if name.startswith("snapshot"):
                await asyncio.sleep(0.4)

        with monkeypatch.context() as patch:
            patch.setattr(SimulatedDisk, "write", write_slowly)
            patch.setattr("splittune.replication.formats.blob_file._WRITE_SIZE_BYTES", 1)
            watermark = simulation.record.snapshot_version
            assert await measure_commit_gap(simulation, 9) <= 0.3
            assert simulation.record.snapshot_version > watermark + 20
            log = simulation.processes["s0"].member._context.log
            entry = min(entry for entry in await log.list_entries() if entry.kind is EntryKind.SNAPSHOT)
            assert len({name.partition("@")[2] for name in (await log.open_entry(entry)).blob_names}) > 1
            restart_pool(simulation)


@pytest.mark.parametrize("loses_power", [False, True])
def test_member_with_another_manifest_repairs_itself_and_its_log_is_not_replayed(loses_power, monkeypatch):
    simulation = Simulation(66, server_count=4, snapshot_interval_versions=1000)
    build_manifest, corrupted_versions = RoundCommit._build_manifest, []

    async def corrupt_update(commit, result):
        if commit._context.info.member_id == "s3" and result.updates[0] and not corrupted_versions:
            corrupted_versions.append(commit._entry.version)
            result.updates[0] = bytes(len(result.updates[0]))
            if loses_power:
                simulation.cut_links["s0", "s3"] = simulation.cut_links["s3", "metadata"] = 1
        return await build_manifest(commit, result)

    @run_after_warm_up(simulation)
    async def corrupt_round():
        epoch = simulation.record.epoch
        monkeypatch.setattr(RoundCommit, "_build_manifest", corrupt_update)
        await simulation.wait_until(lambda: corrupted_versions)
        await simulation.wait_until(lambda: simulation.record.version >= corrupted_versions[0])
        simulation.damaged_names.add("s3")
        if loses_power:
            await asyncio.sleep(0.05)
            assert simulation.record.commit_epoch == epoch and not list_holes(simulation, "s3")[:-1]
            simulation.cut_links.clear()
            restart_pool(simulation)
        await simulation.wait_until(lambda: simulation.record.epoch > epoch)


@pytest.mark.parametrize("change", ["none", "empty disk", "flipped bit"])
def test_restart_with_the_same_holders_writes_a_snapshot_only_on_a_disk_that_lacks_data(change):
    simulation = Simulation(67, snapshot_interval_versions=1000)

    @run_after_warm_up(simulation)
    async def restart_twice():
        for _ in range(2):
            simulation.cut_power(simulation.names)
            if change == "empty disk":
                simulation.replace_disk("s1")
            elif change == "flipped bit":
                disk, name = (
                    simulation.disks["s1"],
                    simulation.record.get_round_entry(simulation.record.version),
                )
                content = disk.files[name.file_name]
                disk.files[name.file_name] = disk.synced_files[name.file_name] = content[:-1] + b"\xff"
            restart_pool(simulation)
            await simulation.wait_for_acks()
            prefix = f"snapshot-{simulation.record.epoch:08d}"
            writers = [
                name for name, disk in simulation.disks.items() if any(prefix in n for n in disk.files)
            ]
            assert writers == ([] if change == "none" else ["s1"])
        assert simulation.record.snapshot_version == 1
        if change != "none":  # That disk alone restores the pool.
            simulation.replace_disk("s0")
            simulation.replace_disk("s2")
        restart_pool(simulation)


@pytest.mark.parametrize("seed", range(int(os.environ.get("QUORUM_SCHEDULE_COUNT", "12"))))
def test_two_disks_or_a_zone_are_lost_in_a_power_loss_while_disks_are_slow(seed):
    simulation = Simulation(
        seed,
        server_count=(4, 5, 6, 8)[seed % 4],
        zone_count=1 + seed % 3,
        min_member_count=4,  # So the members are in several zones, if there are.
        snapshot_interval_versions=(4, 4, 4, 30, 30)[seed % 5],
    )
    rng = simulation.rng

    @run_after_warm_up(simulation)
    async def lose_disks_and_power():
        for _ in range(rng.randint(1, 4)):
            simulation.disks[rng.choice(simulation.names)].latency_seconds = rng.choice([0.01, 0.3, 1.0])
            await asyncio.sleep(2 * rng.random())
        point = rng.choice(["write round", "sync round", "sync snapshot", "delete round", "after swap"])
        simulation.crash_triggers[point] = lambda _: simulation.cut_power(simulation.names)
        await simulation.wait_until(lambda: not simulation.crash_triggers)
        zone_names = [name for name, zone in simulation.zones.items() if zone == "zone1"]
        for name in zone_names if zone_names and seed % 2 else rng.sample(simulation.names, 2):
            simulation.replace_disk(name)
        for disk in simulation.disks.values():
            disk.latency_seconds = 0.01
        restart_pool(simulation)
