"""Rolls the metadata store and disks back, and lets servers return from the abandoned history."""

import asyncio
import contextlib
from typing import NamedTuple

from splittune.protocol.control import RecordRollback, SetAccessConfirmed
from splittune.replication.interface import PoolMismatchError, PoolUnavailableError
from tests.simulation.ports import DiskImage


class MachineSnapshots(NamedTuple):
    metadata_values: dict
    files_by_name: dict
    policy_counts: tuple  # (min_copy_count, min_zone_count), as the simulation has tracked them.


def take_snapshots(simulation):
    files_by_name = {name: dict(disk.synced_files) for name, disk in simulation.disks.items()}
    policy_counts = simulation.min_copy_count, simulation.min_zone_count
    return MachineSnapshots(dict(simulation.metadata_values), files_by_name, policy_counts)


def roll_back(simulation, snapshots, names):
    """Put back the store and the disks of names, whose servers stay down."""
    for name in names:
        simulation.replace_disk(name, snapshots.files_by_name[name])
    simulation.damaged_names.update(simulation.disks)
    simulation.metadata_values.clear()
    simulation.metadata_values.update(snapshots.metadata_values)
    simulation.min_copy_count, simulation.min_zone_count = snapshots.policy_counts


def start_servers(simulation, names):
    for name in names:
        simulation.start_server(name)


def replace_clients(simulation):
    """Start devices and a reader that know nothing of the lost history."""
    simulation.stop_clients()
    simulation.acks = {key + 100: [] for key in simulation.acks}
    simulation.checkpoints, simulation.acked_version = [], 0
    clients = [simulation._read_checkpoints(), *map(simulation._run_device, simulation.acks)]
    simulation._client_tasks = [asyncio.create_task(client) for client in clients]


async def execute_command(simulation, command, name="s0"):
    async with asyncio.timeout(150):
        while True:
            with contextlib.suppress(PoolUnavailableError):
                return await simulation.processes[name].member.execute_command(command)
            await asyncio.sleep(0.2)


async def abandon_history(simulation, epoch_count):
    """Let a further server take part in some epochs, roll all others back, and confirm that rollback."""
    await simulation.wait_for_acks(1)
    snapshots = take_snapshots(simulation)
    simulation.disks["abandoned"] = DiskImage()
    for _ in range(epoch_count):
        simulation.start_server("abandoned")
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        simulation.cut_power(["abandoned"])
    roll_back(simulation, snapshots, simulation.names)
    simulation.damaged_names.clear()  # The disks are consistent with the store again.
    replace_clients(simulation)
    start_servers(simulation, simulation.names)
    await execute_command(simulation, RecordRollback(previous_timeline=0, timeline=1, evidence="a ticket"))
    await execute_command(simulation, SetAccessConfirmed())


async def return_abandoned_server(simulation, delay_seconds=0):
    """Start the server of `abandon_history`, and check that it exits alone and keeps its data."""
    await asyncio.sleep(delay_seconds)
    files = dict(simulation.disks["abandoned"].files)
    simulation.start_server("abandoned")
    async with asyncio.timeout(150):
        while not simulation.errors:  # A crash point may restart the server first.
            await asyncio.sleep(0.01)
    error = simulation.errors.pop()
    assert isinstance(error, PoolMismatchError) and "differs from the pool's" in str(error), error
    assert simulation.disks["abandoned"].files == files
    assert not (simulation.record.fenced_by or simulation.record.pending_rollback)
