"""The round log stays within the size that `job.server_cost` states."""

import asyncio
import math
from collections import Counter

import pytest

from splittune.job.pool_settings import get_max_logged_round_count
from splittune.replication.formats import blob_file
from splittune.replication.formats.pool_record import PoolRecord
from splittune.replication.formats.round_log import RoundLog
from splittune.replication.storage import log_writer
from tests.simulation.harness import Simulation
from tests.simulation.ports import SimulatedDisk
from tests.simulation.schedules import run_schedule
from tests.simulation.test_scenarios import measure_commit_gap, restart_pool, run_after_warm_up


@pytest.fixture
def no_spare_space(monkeypatch):
    monkeypatch.setattr(SimulatedDisk, "get_free_bytes", lambda _: asyncio.sleep(0, 0))


@pytest.fixture(params=["full disk", "large model"])
def full_disk_or_large_model(request, monkeypatch):
    """The state of a large model exceeds SPARE_LOG_BYTES, so free space does not extend its log."""
    if request.param == "full disk":
        request.getfixturevalue("no_spare_space")
    else:
        monkeypatch.setattr(log_writer, "SPARE_LOG_BYTES", 1)


@pytest.fixture
def peak_counts(monkeypatch):
    """The largest number of files of each kind on any disk. A snapshot's sync takes several rounds."""
    counts, write_file, sync_file = Counter(), SimulatedDisk.write, SimulatedDisk.sync

    async def write_and_count(disk, name, offset, buffers):
        await write_file(disk, name, offset, buffers)
        for deleted_name in disk.image.synced_files.keys() - disk.image.files.keys():
            del disk.image.synced_files[
                deleted_name
            ]  # A file system cannot restore space that it has reused.
        counts.__ior__(Counter(file_name.partition("-")[0] for file_name in disk.image.files))

    async def sync_slowly(disk, name):
        if name.startswith("snapshot"):
            await disk.process.sleep(0.8)
        await sync_file(disk, name)

    monkeypatch.setattr(SimulatedDisk, "write", write_and_count)
    monkeypatch.setattr(SimulatedDisk, "sync", sync_slowly)
    return counts


def check_bound(simulation, peak_counts):
    assert peak_counts["snapshot"] == 2
    max_round_count = get_max_logged_round_count(simulation.settings.snapshot_interval_versions)
    assert peak_counts["round"] <= max_round_count + 1


@pytest.mark.parametrize("seed", range(2))
def test_log_is_bounded_while_members_leave_and_join(seed, peak_counts, no_spare_space):
    simulation = Simulation(seed, server_count=9, zone_count=3)

    @run_after_warm_up(simulation)
    async def change_members():
        rng, first_epoch = simulation.rng, simulation.record.epoch
        for _ in range(12):
            name = rng.choice(simulation.names)
            simulation.cut_power([name])
            await asyncio.sleep(2 * rng.random())
            simulation.start_server(name)
            await asyncio.sleep(4 * rng.random())
        assert simulation.record.epoch >= first_epoch + 12

    check_bound(simulation, peak_counts)


def test_log_is_bounded_while_snapshots_are_slower_than_rounds(peak_counts, full_disk_or_large_model):
    simulation = Simulation(5, server_count=4, min_round_seconds=0.02)

    @run_after_warm_up(simulation)
    async def commit_rounds():
        await simulation.wait_until(lambda: simulation.record.version > 100)

    check_bound(simulation, peak_counts)


def test_slow_snapshot_delays_several_rounds_a_little_instead_of_one_for_long(no_spare_space, monkeypatch):
    simulation, write_file = Simulation(5, server_count=1, min_round_seconds=0.1), SimulatedDisk.write

    async def write_slowly(disk, name, offset, buffers):
        await asyncio.sleep(0.5 * (name.startswith("snapshot") and offset > 0))
        await write_file(disk, name, offset, buffers)

    @run_after_warm_up(simulation)
    async def commit_rounds():
        monkeypatch.setattr(SimulatedDisk, "write", write_slowly)
        monkeypatch.setattr(blob_file, "_WRITE_SIZE_BYTES", 1)
        monkeypatch.setattr(log_writer, "_EXPORTED_PART_COUNT", 1)
        assert await measure_commit_gap(simulation, 15) < 1.3  # A snapshot takes 3.5 s.


def test_log_is_bounded_if_a_new_epoch_abandons_the_awaited_snapshot(
    peak_counts, no_spare_space, monkeypatch
):
    simulation, sync_file = Simulation(7, server_count=4), SimulatedDisk.sync

    async def sync_after_epoch_change(disk, name):
        if not name.startswith("snapshot"):
            return await sync_file(disk, name)
        writer = disk.process.member._context.log_writer
        is_blocked = disk.process.name == "s3"
        while is_blocked and writer._snapshot and writer._snapshot.entry.epoch in blocked_epochs:
            await asyncio.sleep(0.002)
        disk.image.synced_files[name] = disk.image.files[name]

    blocked_epochs = []
    monkeypatch.setattr(SimulatedDisk, "sync", sync_after_epoch_change)
    monkeypatch.setattr(blob_file, "_WRITE_SIZE_BYTES", 1)  # So a snapshot has a sync before its last part.
    monkeypatch.setattr(blob_file, "_SYNC_INTERVAL_BYTES", 1)

    @run_after_warm_up(simulation)
    async def change_holders():
        blocked_epochs.append(simulation.record.epoch)
        monkeypatch.setattr(PoolRecord, "add_snapshot", lambda record, _: record)  # The watermark stays.
        await asyncio.sleep(4)
        simulation.processes["s1"].send_delay_seconds = 0.1  # The new snapshot ends before its round.
        simulation.kill_process("s0")

    check_bound(simulation, peak_counts)


def test_log_with_free_space_exceeds_its_bound_by_at_most_the_spare_bytes(peak_counts, monkeypatch):
    def measure_peak_bytes(spare_bytes):
        simulation, peak_bytes = Simulation(5, server_count=1, min_round_seconds=0.01), 0
        monkeypatch.setattr(log_writer, "SPARE_LOG_BYTES", spare_bytes)

        async def measure_and_write(disk, name, offset, buffers):
            nonlocal peak_bytes
            await write_file(disk, name, offset, buffers)
            peak_bytes = max(peak_bytes, await RoundLog(disk).get_size_bytes())

        monkeypatch.setattr(SimulatedDisk, "write", measure_and_write)

        @run_after_warm_up(simulation)
        async def commit_rounds():
            await simulation.wait_until(lambda: simulation.record.version > 100)

        return peak_bytes

    write_file = SimulatedDisk.write
    bound_bytes = measure_peak_bytes(0)
    assert bound_bytes < measure_peak_bytes(bound_bytes * 5 // 4) <= bound_bytes * 9 // 4
    assert measure_peak_bytes(math.inf) > bound_bytes * 9 // 4


def test_log_is_bounded_if_every_epoch_has_one_round(peak_counts, full_disk_or_large_model):
    simulation = Simulation(6, server_count=1, min_round_seconds=5.0)

    async def restart_repeatedly():
        for _ in range(20):
            version = simulation.record.version
            await simulation.wait_until(lambda version=version: simulation.record.version > version)
            await asyncio.sleep(simulation.rng.choice([0.3, 3.0]))  # The former tears a snapshot.
            restart_pool(simulation)

    simulation.run(restart_repeatedly)
    check_bound(simulation, peak_counts)


@pytest.mark.parametrize("seed", range(10))
def test_promises_hold_while_disks_delete_what_their_snapshots_replace(seed, no_spare_space):
    run_schedule(seed)
