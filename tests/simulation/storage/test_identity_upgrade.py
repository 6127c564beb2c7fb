"""The first start of this release replaces the identity file of an earlier one."""

import asyncio
import errno

import pytest

from splittune.replication.formats.blob_file import BlobFile, write_blob_file
from splittune.replication.formats.round_log import RoundLog
from tests.simulation.harness import Simulation
from tests.simulation.ports import SimulatedDisk
from tests.simulation.storage.test_disk_monitoring import become_idle
from tests.simulation.test_scenarios import run_after_warm_up


def open_disk(simulation, name):
    return SimulatedDisk(simulation.processes["s0"], simulation.disks[name])


async def stop_with_released_identity(simulation, name):
    """Leave the identity file that release 0.3.0 wrote."""
    await become_idle(simulation)
    simulation.cut_power([name])
    del simulation.disks[name].files["identity"]
    await write_blob_file(open_disk(simulation, name), "identity", {"pool_id": b"simulated-pool"})


def test_server_with_a_full_disk_starts_and_replaces_the_file_once_it_has_space():
    simulation = Simulation(1)

    @run_after_warm_up(simulation)
    async def start_with_full_disk():
        await stop_with_released_identity(simulation, "s1")
        simulation.disks["s1"].is_full = True
        simulation.start_server("s1")
        process, log = simulation.processes["s1"], RoundLog(open_disk(simulation, "s1"))
        await simulation.wait_until(lambda: process.replica_version == simulation.record.version, 20)
        simulation.disks["s1"].is_full = simulation.is_idle = False
        await simulation.wait_for_full_pool()
        assert await log.has_current_identity()


@pytest.mark.parametrize("fault", ["failed sync", "torn write"])
def test_interrupted_replacement_keeps_the_pool_id(monkeypatch, fault):
    simulation = Simulation(2)
    sync_file, disk, failed_names = SimulatedDisk.sync, simulation.disks["s1"], []

    async def fail_sync(self, name):
        if self.image is not disk or "identity" not in name:
            return await sync_file(self, name)
        failed_names.append(name)
        if fault == "torn write":
            disk.files[name] = disk.synced_files[name] = disk.files[name][:40]
            simulation.cut_power(["s1"])
        raise OSError(errno.ENOSPC, "No space left on device")

    @run_after_warm_up(simulation)
    async def interrupt_replacement():
        await stop_with_released_identity(simulation, "s1")
        monkeypatch.setattr(SimulatedDisk, "sync", fail_sync)
        simulation.start_server("s1")
        await simulation.wait_until(lambda: failed_names)
        await asyncio.sleep(0.1)
        simulation.cut_power(["s1"])
        monkeypatch.undo()
        file = await BlobFile.open(open_disk(simulation, "s1"), "identity")
        assert await file.read_blob("pool_id") == b"simulated-pool"

        simulation.is_idle = False
        simulation.start_server("s1")
        await simulation.wait_for_full_pool()
        assert await RoundLog(open_disk(simulation, "s1")).has_current_identity()
