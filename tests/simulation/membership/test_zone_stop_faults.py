"""A fault during the planned stop of a zone. That zone must keep a copy, so the other's disks may be lost."""

import asyncio
from itertools import product

import pytest

from splittune.replication.formats.pool_record import POOL_KEY, decode_record, encode_record
from splittune.replication.formats.round_log import parse_entry_names
from splittune.replication.ports import MetadataUnavailableError
from splittune.replication.recovery.rescue import SnapshotWriter
from tests.simulation.history.test_history_handover import stop_servers
from tests.simulation.membership.test_planned_stops import create_pool
from tests.simulation.ports import SimulatedMetadata
from tests.simulation.storage.test_disk_monitoring import restart_without_disks
from tests.simulation.test_scenarios import run_after_warm_up


async def pause_store(simulation, monkeypatch, is_trigger, should_resume):
    """Pause at the first swap for whose record is_trigger holds. That swap takes effect after the pause."""
    compare_and_swap, swaps = SimulatedMetadata.compare_and_swap, []

    async def delay_swap(metadata, key, expected, value):
        if swaps or key != POOL_KEY or not is_trigger(decode_record(value)):
            return await compare_and_swap(metadata, key, expected, value)
        swaps.append((expected, value))
        simulation.cut_links.update((name, "metadata") for name in simulation.names)
        await asyncio.sleep(metadata.TIMEOUT_SECONDS)
        raise MetadataUnavailableError("simulated timeout")

    with monkeypatch.context() as patch:
        patch.setattr(SimulatedMetadata, "compare_and_swap", delay_swap)
        await simulation.wait_until(lambda: swaps and should_resume())
    [(expected, value)] = swaps
    if simulation.metadata_values[POOL_KEY] == expected:
        simulation.metadata_values[POOL_KEY] = value
        simulation.check_record_change()
    simulation.cut_links.clear()


async def lose_staying_zone(simulation, stop, staying_names):
    await stop
    await asyncio.sleep(15)
    assert simulation.processes[staying_names[0]].member.describe_unmet_policy()
    restart_without_disks(simulation, staying_names)


@pytest.mark.parametrize("server_count", [4, 5, 6])
def test_stopped_zone_keeps_a_copy_if_a_server_restarts_meanwhile(server_count):
    simulation, early_names, late_names = create_pool(server_count, has_zones=True)

    @run_after_warm_up(simulation)
    async def restart_server():
        stop = asyncio.create_task(stop_servers(simulation, early_names))
        await asyncio.sleep(0.1)
        simulation.kill_process(late_names[-1])
        await stop
        simulation.start_server(late_names[-1])
        await lose_staying_zone(simulation, stop, late_names)


@pytest.mark.parametrize("server_count", [4, 5, 6])
def test_stop_of_a_zone_counts_if_an_epoch_with_its_members_starts_after_its_exit(server_count):
    simulation, early_names, late_names = create_pool(server_count, has_zones=True)

    @run_after_warm_up(simulation)
    async def delay_epoch():
        simulation.cut_links.update((name, "metadata") for name in simulation.names)
        await (stop := asyncio.create_task(stop_servers(simulation, early_names)))
        record = simulation.record  # A member that aborted its round has requested the next epoch.
        simulation.metadata_values[POOL_KEY] = encode_record(record.raise_epoch(record.members))
        simulation.cut_links.clear()
        await lose_staying_zone(simulation, stop, late_names)


@pytest.mark.parametrize("server_count", [4, 5, 6])
def test_stopped_zone_keeps_a_copy_if_steps_commit_while_it_writes_their_parent(monkeypatch, server_count):
    simulation, early_names, late_names = create_pool(server_count, has_zones=True)
    persist_version, exiting_names = SnapshotWriter.persist_version, set()

    async def persist_version_slowly(rescue):
        exiting_names.add(rescue._context.info.member_id)
        await persist_version(rescue)
        await asyncio.sleep(10)  # The write of a large model.

    async def stop_during_pause():
        await simulation.wait_until(lambda: simulation.cut_links)
        await stop_servers(simulation, early_names)

    @run_after_warm_up(simulation)
    async def delay_commit():
        with monkeypatch.context() as patch:
            patch.setattr(SnapshotWriter, "persist_version", persist_version_slowly)
            stop = asyncio.create_task(stop_during_pause())
            await pause_store(
                simulation,
                monkeypatch,
                lambda record: record.step_count > simulation.record.step_count,
                lambda: exiting_names == set(early_names),
            )
            await lose_staying_zone(simulation, stop, late_names)


@pytest.mark.parametrize(
    ("server_count", "store_outage_seconds"),
    [
        *product((3, 4, 6), (0, 8)),  # The second value exceeds an election of etcd's leader.
        (4, 60),
    ],
)
def test_stop_of_a_zone_counts_if_the_other_one_loses_power_meanwhile(server_count, store_outage_seconds):
    simulation, early_names, late_names = create_pool(server_count, has_zones=True)

    @run_after_warm_up(simulation)
    async def cut_power():
        stop = asyncio.create_task(stop_servers(simulation, early_names))
        await asyncio.sleep(1)
        simulation.cut_power(late_names)
        simulation.cut_links.update((name, "metadata") for name in simulation.names)
        simulation.schedule_action(store_outage_seconds, simulation.cut_links.clear)
        await asyncio.sleep(6)
        for name in late_names:
            simulation.start_server(name)
        await simulation.wait_until(lambda: not simulation.cut_links)
        await lose_staying_zone(simulation, stop, late_names)


def test_stop_of_a_zone_counts_if_the_other_one_loses_power_just_before_its_exit():
    simulation, staying_names, leaving_names = create_pool(5, has_zones=True)

    @run_after_warm_up(simulation)
    async def cut_power():
        stop = asyncio.create_task(stop_servers(simulation, leaving_names))
        while any(simulation.processes[name].is_alive for name in leaving_names):
            await asyncio.sleep(0.01)
        simulation.cut_power(staying_names)
        await stop
        for name in staying_names:
            simulation.start_server(name)
        await lose_staying_zone(simulation, stop, staying_names)


def test_stop_of_all_servers_within_two_seconds_needs_no_operator_at_the_next_start():
    simulation, late_names, early_names = create_pool(5, has_zones=True)

    @run_after_warm_up(simulation)
    async def stop_pool():
        stop = asyncio.create_task(stop_servers(simulation, early_names))
        await asyncio.sleep(2)
        await asyncio.gather(stop, stop_servers(simulation, late_names))
        restart_without_disks(simulation, [])


def test_servers_keep_their_outdated_logs_while_no_disk_has_the_last_version():
    simulation, early_names, late_names = create_pool(6, has_zones=True, min_zones=1)

    def list_log_files():
        return [parse_entry_names(simulation.disks[name].files) for name in early_names]

    async def lose_both_zones_in_turn():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks(4)
        simulation.cut_power(early_names)
        await simulation.wait_for_acks(4)
        log_files = list_log_files()
        restart_without_disks(simulation, late_names)
        await asyncio.sleep(30)
        assert all(log_files) and list_log_files() == log_files

    simulation.run(lose_both_zones_in_turn)
