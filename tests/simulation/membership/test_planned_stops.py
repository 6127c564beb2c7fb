"""A planned stop leaves as many copies and zones as there were, however its signals are spread."""

import asyncio
import contextlib

import pytest

from splittune.common.errors import InvalidInputError
from splittune.operations.recovery.commit_record import recover_record, select_last_round
from splittune.protocol.control import SetPaused
from splittune.replication.formats.pool_record import POOL_KEY, encode_record
from splittune.replication.interface import PoolUnavailableError
from tests.operations.recovery.test_simulated_recovery import TILE_SIZES, build_reports, build_store
from tests.simulation.harness import Simulation
from tests.simulation.history.test_history_handover import stop_servers
from tests.simulation.storage.test_disk_monitoring import become_idle, break_disk, restart_without_disks
from tests.simulation.test_scenarios import run_after_warm_up


def create_pool(server_count, has_zones, seed=None, **options):
    """Return a simulation, and the names of the two halves of its servers."""
    simulation = Simulation(seed or server_count, server_count=server_count, device_count=2, **options)
    halves = simulation.names[: server_count // 2], simulation.names[server_count // 2 :]
    if has_zones:
        simulation.zones |= dict.fromkeys(halves[1], "late")
    return simulation, *halves


@pytest.mark.parametrize(("server_count", "has_zones"), [(3, False), (4, False), (6, True), (10, True)])
@pytest.mark.parametrize(("skew_seconds", "is_idle"), [(0.5, True), (2.0, False), (20.0, True)])
def test_stopped_pool_survives_the_loss_of_the_disks_that_stopped_last(
    server_count, has_zones, skew_seconds, is_idle
):
    simulation, early_names, late_names = create_pool(server_count, has_zones, min_copies=2)

    @run_after_warm_up(simulation)
    async def stop_in_two_groups():
        if is_idle:
            await become_idle(simulation)
        for name in early_names:
            simulation.processes[name].member.leave()
        await asyncio.sleep(skew_seconds)
        await stop_servers(simulation, simulation.names)
        restart_without_disks(simulation, late_names)


@pytest.mark.parametrize(("server_count", "has_zones"), [(4, False), (10, True)])
def test_snapshot_of_a_stopped_server_outlasts_later_empty_rounds(server_count, has_zones):
    simulation, early_names, late_names = create_pool(server_count, has_zones, min_copies=2, min_zones=1)

    @run_after_warm_up(simulation)
    async def stop_in_turn():
        await become_idle(simulation)
        for name in simulation.names:
            await stop_servers(simulation, [name])
        file_names = {name for name in simulation.disks[early_names[-1]].files if name.startswith("snapshot")}
        restart_without_disks(simulation, late_names)
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks(8)
        assert file_names and file_names.isdisjoint(simulation.disks[early_names[-1]].files)


async def recover_without_disks(simulation, lost_names):
    reports, base_digest = await build_reports(simulation, lost_names), simulation.record.base_digest
    manifest = select_last_round(reports, TILE_SIZES, lost_names, allows_loss=True)
    record = await recover_record(
        build_store(None), reports, manifest, base_digest, TILE_SIZES, allows_loss=True
    )
    simulation.metadata_values.clear()
    simulation.metadata_values[POOL_KEY] = encode_record(record)
    restart_without_disks(simulation, lost_names)


@pytest.mark.parametrize(("server_count", "seed"), [(4, 4), (8, 8), (8, 1053), (8, 1067)])
def test_snapshot_of_a_stopped_server_suffices_to_recover_the_metadata(server_count, seed):
    simulation, _, late_names = create_pool(server_count, has_zones=True, seed=seed)

    @run_after_warm_up(simulation)
    async def lose_zone_and_store():
        await become_idle(simulation)
        for name in simulation.names:
            await stop_servers(simulation, [name])
        step_count = simulation.record.step_count
        await recover_without_disks(simulation, late_names)

        # The lost servers may have committed further rounds, whose version numbers the pool now reuses.
        # Those rounds must be empty, so a read of one must have the weights of the recovered version.
        record = simulation.record
        assert record.step_count == step_count
        simulation.checkpoints = [(min(v, record.version), weights) for v, weights in simulation.checkpoints]


@pytest.mark.parametrize("answering_name", ["s2", "s3"])
def test_stopping_server_gets_the_manifest_although_a_peer_does_not_answer(answering_name):
    simulation, early_names, late_names = create_pool(4, has_zones=True, min_copies=2, min_zones=1)

    @run_after_warm_up(simulation)
    async def stop_first_zone():
        await become_idle(simulation)
        for name in set(late_names) - {answering_name}:
            simulation.processes[name].member._context.committed_log.read_manifest = lambda *_: asyncio.sleep(
                60
            )
        for name in early_names:
            await stop_servers(simulation, [name])

        [report] = await build_reports(simulation, [early_names[0], *late_names])
        assert report.find_last_manifest().compute_hash() == simulation.record.manifest_hash
        simulation.cut_power(late_names)
        restart_without_disks(simulation, [])


@pytest.mark.parametrize("server_count", [4, 6, 10])
def test_stopped_zone_keeps_a_copy_while_devices_send_steps_to_the_other_one(server_count):
    simulation, early_names, late_names = create_pool(server_count, has_zones=True)

    @run_after_warm_up(simulation)
    async def stop_zone():
        await stop_servers(simulation, early_names)
        await asyncio.sleep(10)
        await stop_servers(simulation, simulation.names)
        restart_without_disks(simulation, late_names)


@pytest.mark.parametrize("server_count", [3, 4, 6])
def test_commands_that_are_queued_at_the_stop_of_a_zone_do_not_outdate_its_copy(server_count):
    simulation, early_names, late_names = create_pool(server_count, has_zones=True)

    @run_after_warm_up(simulation)
    async def stop_zone():
        member = simulation.processes[late_names[0]].member

        async def send_commands():
            with pytest.raises(PoolUnavailableError):
                while True:
                    await member.execute_command(SetPaused(False))

        # Several times as many as one round takes.
        tasks = [asyncio.create_task(send_commands()) for _ in range(2000)]
        await stop_servers(simulation, early_names)
        await asyncio.gather(*tasks)
        restart_without_disks(simulation, late_names)


@pytest.mark.parametrize("delay_seconds", [0, 0.05, 0.2, 0.4, 3.2])
def test_stopped_zone_keeps_a_copy_if_the_other_one_changes_before_its_exit(delay_seconds):
    simulation, early_names, late_names = create_pool(8, has_zones=True)

    @run_after_warm_up(simulation)
    async def stop_zone_and_one_more_server():
        for name in early_names:
            simulation.processes[name].member.leave()
        await asyncio.sleep(delay_seconds)
        await stop_servers(simulation, [*early_names, late_names[-1]])
        restart_without_disks(simulation, late_names)


@pytest.mark.parametrize("obstacle", ["restart", "restart and failed disk", "store outage"])
def test_stop_of_a_zone_counts_although_the_other_one_cannot_form_an_epoch_meanwhile(obstacle):
    simulation, early_names, late_names = create_pool(6, has_zones=True)

    @run_after_warm_up(simulation)
    async def stop_zone():
        if obstacle == "restart and failed disk":  # That server keeps running outside the epoch.
            break_disk(simulation, early_names.pop(), "fail")
            await simulation.wait_until(lambda: len(simulation.record.holders) == 5)
        if obstacle.startswith("restart"):
            await stop_servers(simulation, late_names[-1:])
        else:
            simulation.cut_links.update((name, "metadata") for name in simulation.names)
            await asyncio.sleep(6)
        await stop_servers(simulation, early_names)
        step_count = simulation.record.step_count
        simulation.cut_links.clear()
        simulation.start_server(late_names[-1])
        await asyncio.sleep(30)
        assert simulation.record.step_count == step_count
        restart_without_disks(simulation, [name for name in simulation.names if name not in early_names])


@pytest.mark.parametrize(
    ("server_count", "stops_larger_half"), [(4, False), (5, False), (5, True), (6, False)]
)
def test_shrink_during_the_stop_of_a_zone_is_not_undone(server_count, stops_larger_half):
    simulation, *halves = create_pool(server_count, has_zones=True)
    staying_names, leaving_names = halves if stops_larger_half else reversed(halves)

    @run_after_warm_up(simulation)
    async def repeat_shrink():
        stop = asyncio.create_task(stop_servers(simulation, leaving_names))
        while simulation.record.get_peak_member_count() > len(staying_names):
            await asyncio.sleep(0.05)
            with contextlib.suppress(InvalidInputError):
                await simulation.shrink_pool(staying_names[0], len(staying_names))
        await stop
        await simulation.wait_for_acks()
        assert simulation.record.get_peak_member_count() == len(staying_names)
