"""A disk with known damage counts as a copy only once its new snapshot is durable."""

import asyncio

import pytest

from splittune.protocol.control import SetPaused
from tests.simulation.harness import Simulation
from tests.simulation.ports import SimulatedDisk
from tests.simulation.test_scenarios import restart_pool, run_after_warm_up

SNAPSHOT_BLOB_OFFSET = 64
SNAPSHOT_INDEX_OFFSET = -1


@pytest.fixture
def blocked_names(monkeypatch):
    """The servers whose writes of snapshots do not return."""
    names, write = set(), SimulatedDisk.write

    async def write_unless_blocked(disk, name, offset, buffers):
        while name.startswith("snapshot") and disk.process.name in names:
            await asyncio.sleep(0.05)
        await write(disk, name, offset, buffers)

    monkeypatch.setattr(SimulatedDisk, "write", write_unless_blocked)
    return names


def corrupt_log(simulation, name, snapshot_offset=SNAPSHOT_BLOB_OFFSET):
    """Flip a bit in each snapshot, and in the last blob of each round."""
    disk = simulation.disks[name]
    for file_name, content in disk.files.items():
        if file_name.startswith(("round", "snapshot")):
            content = bytearray(content)
            content[snapshot_offset if file_name.startswith("snapshot") else -1] ^= 1
            disk.files[file_name] = disk.synced_files[file_name] = bytes(content)


def test_damaged_snapshot_does_not_count_towards_the_watermark(blocked_names):
    simulation = Simulation(68, server_count=4, snapshot_interval_versions=40)

    def count_snapshots(name):
        return sum(file_name.startswith("snapshot") for file_name in simulation.disks[name].synced_files)

    @run_after_warm_up(simulation)
    async def lose_two_disks_during_the_repair():
        blocked_names.update(["s0", "s1"])
        await simulation.wait_until(lambda: count_snapshots("s2") == count_snapshots("s3") == 2)
        simulation.is_idle = True
        await asyncio.sleep(1)  # Without the last round, s0 would need a snapshot too.
        simulation.cut_power(simulation.names)
        simulation.is_idle = False
        corrupt_log(simulation, "s3")
        blocked_names.symmetric_difference_update(["s1", "s3"])
        restart_pool(simulation)
        await simulation.wait_for_acks(4)
        assert count_snapshots("s1") and len(simulation.record.members) == 4

        simulation.replace_disk("s1")
        simulation.replace_disk("s2")
        blocked_names.clear()
        restart_pool(simulation)


@pytest.mark.parametrize("snapshot_offset", [SNAPSHOT_BLOB_OFFSET, SNAPSHOT_INDEX_OFFSET])
def test_damaged_disk_is_no_copy_and_gets_a_snapshot_within_the_epoch(blocked_names, snapshot_offset):
    simulation = Simulation(69, server_count=4, snapshot_interval_versions=1000)

    @run_after_warm_up(simulation)
    async def read_damaged_snapshot():
        epoch, member = simulation.record.epoch, simulation.processes["s3"].member
        committed_log = member._context.committed_log
        corrupt_log(simulation, "s3", snapshot_offset)
        blocked_names.add("s3")
        for part in member._context.replica.part_versions:  # As for a peer that catches up.
            await committed_log.read_delta(simulation.record, part, None)
        await simulation.wait_for_acks()
        assert committed_log.get_coverage(simulation.record).snapshot_version == 0

        blocked_names.clear()
        await simulation.wait_for_acks()
        await member.execute_command(SetPaused(True))
        await asyncio.sleep(1)
        assert simulation.record.epoch == epoch
        for name in ("s0", "s1", "s2"):
            simulation.replace_disk(name)
        restart_pool(simulation)
        await simulation.wait_for_full_pool()
        await simulation.processes["s0"].member.execute_command(SetPaused(False))
