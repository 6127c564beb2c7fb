"""A metadata store restored to a version at which some servers stopped, in virtual time."""

import asyncio

import pytest

from splittune.operations.recovery.commit_record import recover_record, select_last_round
from splittune.protocol.control import SetAccessConfirmed
from splittune.replication.formats.pool_record import POOL_KEY, LostCommitError, encode_record
from splittune.replication.interface import PoolMismatchError
from tests.operations.recovery.test_simulated_recovery import (
    build_reports,
    build_store,
    register_adopted_round,
)
from tests.simulation.harness import Simulation
from tests.simulation.ports import SimulatedTrainer
from tests.simulation.test_scenarios import get_member_ids, run_after_warm_up

STALE_NAMES, CURRENT_NAMES = ["s0", "s1"], ["s2", "s3"]


async def back_up_store_and_continue_without_two_servers(simulation):
    backup = {}

    def stop_stale_servers(_):
        backup.update(simulation.metadata_values)
        simulation.cut_power(STALE_NAMES)

    simulation.crash_triggers["after swap"] = stop_stale_servers
    await simulation.wait_until(lambda: get_member_ids(simulation) == CURRENT_NAMES)
    await simulation.wait_for_acks(3)
    return backup


def restore_store(simulation, backup):
    simulation.damaged_names.update(CURRENT_NAMES)  # They have truncated the rounds that backup names.
    simulation.metadata_values.clear()
    simulation.metadata_values.update(backup)


async def start_servers(simulation, names):
    for name in names:
        simulation.start_server(name)
    await asyncio.sleep(0.5)


@pytest.mark.parametrize("order", ["others running", "others first", "stale first"])
def test_stale_servers_do_not_continue_from_a_store_that_another_server_proved_outdated(order):
    simulation = Simulation(50, server_count=4, min_copies=2)

    @run_after_warm_up(simulation)
    async def restart_with_restored_store():
        backup = await back_up_store_and_continue_without_two_servers(simulation)
        if order != "others running":
            simulation.cut_power(CURRENT_NAMES)
        original = simulation.record
        restore_store(simulation, backup)
        version = simulation.record.version
        await start_servers(simulation, STALE_NAMES if order == "stale first" else CURRENT_NAMES)
        await start_servers(simulation, CURRENT_NAMES if order == "stale first" else STALE_NAMES)
        await asyncio.sleep(40)
        assert simulation.record.version == version
        assert [type(e) in (PoolMismatchError, LostCommitError) for e in simulation.errors] == [True] * 4

        simulation.errors.clear()
        reports = await build_reports(simulation, [])
        manifest = select_last_round(reports, SimulatedTrainer.tile_sizes)
        store = build_store(simulation.metadata_values[POOL_KEY])
        record = await recover_record(
            store, reports, manifest, simulation.record.base_digest, SimulatedTrainer.tile_sizes
        )
        simulation.metadata_values[POOL_KEY] = encode_record(record)
        register_adopted_round(simulation, record, original)
        await start_servers(simulation, simulation.names)


def test_server_with_lost_steps_does_not_join_a_pool_that_has_passed_its_version():
    simulation = Simulation(51, server_count=4, min_copies=2)

    async def continue_from_restored_store():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        backup = await back_up_store_and_continue_without_two_servers(simulation)
        lost_record = simulation.record
        simulation.cut_power(CURRENT_NAMES)
        simulation.stop_clients()
        restore_store(simulation, backup)
        # The earlier devices would be rejected as diverged.
        simulation.acks = {key + 100: [] for key in simulation.acks}
        devices = [asyncio.create_task(simulation._run_device(key)) for key in simulation.acks]
        await start_servers(simulation, STALE_NAMES)
        await simulation.wait_until(lambda: simulation.record.step_count > lost_record.step_count + 20)
        await simulation.wait_until(lambda: simulation.record.version > lost_record.version + 5)
        while simulation.record.commit_epoch < lost_record.epoch:
            simulation.kill_process("s1")
            simulation.start_server("s1")
            await asyncio.sleep(5)

        files = dict(simulation.disks["s2"].files)
        simulation.start_server("s2")
        await asyncio.sleep(10)
        [error] = simulation.errors
        assert isinstance(error, PoolMismatchError) and "differs from the pool's" in str(error)
        assert simulation.disks["s2"].files | {"marker": b""} == files | {"marker": b""}  # The disk probe.
        simulation.errors.clear()
        member = simulation.processes["s0"].member
        assert "member_id='s2'" in member.ledger.control.rollback_evidence
        await member.execute_command(SetAccessConfirmed())
        await simulation.wait_for_acks()
        assert not any(device.done() for device in devices)

    simulation.run(continue_from_restored_store)
