"""A planned stop leaves as many copies and zones as there were, however its signals are spread."""

import asyncio
import contextlib
import re

import pytest

from splittune.common.errors import InvalidInputError
from splittune.operations.recovery.commit_record import recover_record, select_last_round
from splittune.protocol.control import SetPaused
from splittune.protocol.operator import ShrinkRequest
from splittune.replication.formats.pool_record import POOL_KEY, encode_record
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.lineage.read_quorum import select_survivor_reads
from tests.operations.recovery.test_simulated_recovery import TILE_SIZES, build_reports, build_store
from tests.simulation.harness import Simulation
from tests.simulation.history.test_history_handover import stop_servers
from tests.simulation.history.test_history_shares import add_server
from tests.simulation.storage.test_disk_monitoring import become_idle, break_disk, restart_without_disks
from tests.simulation.test_scenarios import run_after_warm_up


def create_pool(server_count, has_zones, seed=None):
    """Return a simulation, and the names of the two halves of its servers."""
    simulation = Simulation(seed or server_count, server_count=server_count, device_count=2)
    halves = simulation.names[: server_count // 2], simulation.names[server_count // 2 :]
    if has_zones:
        simulation.zones |= dict.fromkeys(halves[1], "late")
    return simulation, *halves


@pytest.mark.parametrize(("server_count", "has_zones"), [(3, False), (4, False), (6, True), (10, True)])
@pytest.mark.parametrize(("skew_seconds", "is_idle"), [(0.5, True), (2.0, False), (20.0, True)])
def test_stopped_pool_survives_the_loss_of_the_disks_that_stopped_last(
    server_count, has_zones, skew_seconds, is_idle
):
    simulation, early_names, late_names = create_pool(server_count, has_zones)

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
    simulation, early_names, late_names = create_pool(server_count, has_zones)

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
    simulation, early_names, late_names = create_pool(4, has_zones=True)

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
        for name in early_names:
            simulation.processes[name].member.leave()
        while not simulation.record.stopped_zone_member_ids:
            await asyncio.sleep(0.001)
        content_id = simulation.record.get_content_id()
        await stop_servers(simulation, early_names)
        await asyncio.gather(*tasks)
        assert simulation.record.get_content_id() == content_id
        restart_without_disks(simulation, late_names)


@pytest.mark.parametrize("delay_seconds", [0, 0.05, 0.2, 0.4])
def test_stopped_zone_keeps_a_copy_if_the_other_one_changes_before_its_exit(delay_seconds):
    simulation, early_names, late_names = create_pool(8, has_zones=True)

    @run_after_warm_up(simulation)
    async def stop_zone_and_one_more_server():
        for name in early_names:
            simulation.processes[name].member.leave()
        await simulation.wait_until(lambda: simulation.record.stopped_zone_member_ids)
        await asyncio.sleep(delay_seconds)
        await stop_servers(simulation, [*early_names, late_names[-1]])
        restart_without_disks(simulation, late_names)


@pytest.mark.parametrize("remedy", ["restart", "new server", "same zone", "shrink"])
def test_pool_acks_nothing_after_the_stop_of_its_second_zone_until_a_remedy(remedy):
    simulation, early_names, late_names = create_pool(6, has_zones=True)

    @run_after_warm_up(simulation)
    async def stop_zone():
        await stop_servers(simulation, early_names)
        step_count, member = simulation.record.step_count, simulation.processes[late_names[0]].member
        simulation.kill_process(late_names[-1])
        simulation.start_server(late_names[-1])
        await asyncio.sleep(8)
        assert await member.wait_until_current() and simulation.record.step_count == step_count
        with pytest.raises(PoolUnavailableError, match=r"stop of s.* zone='late'.*shrink --server-count 3"):
            await member.execute_command(SetPaused(True))
        if remedy == "shrink":
            await member.shrink_pool(ShrinkRequest(server_count=3, epoch=simulation.record.epoch))
        elif remedy == "new server":
            add_server(simulation, "t0", "new")
        else:
            name = simulation.record.stopped_zone_member_ids[0]
            simulation.zones[name] = "late" if remedy == "same zone" else simulation.zones[name]
            simulation.start_server(name)


@pytest.mark.parametrize(("zone_count", "is_planned"), [(2, False), (3, True)])
def test_pool_continues_after_the_failure_of_a_zone_or_the_stop_of_a_third_one(zone_count, is_planned):
    simulation = Simulation(1, server_count=6, device_count=2, zone_count=zone_count)

    @run_after_warm_up(simulation)
    async def end_zone():
        if is_planned:
            await stop_servers(simulation, simulation.names[::zone_count])
        simulation.cut_power(simulation.names[::zone_count])


@pytest.mark.parametrize("restarts_rest", [False, True])
@pytest.mark.parametrize("remedy", ["restart", "same zone", "shrink"])
@pytest.mark.parametrize("server_count", [3, 5])
def test_new_server_does_not_resume_a_zone_that_a_planned_stop_left_below_the_minimum(
    server_count, remedy, restarts_rest
):
    simulation, early_names, late_names = create_pool(server_count, has_zones=True)

    @run_after_warm_up(simulation)
    async def stop_larger_zone():
        await stop_servers(simulation, late_names)
        await asyncio.sleep(2)
        step_count = simulation.record.step_count
        for name in early_names if restarts_rest else ():
            simulation.kill_process(name)
            simulation.start_server(name)
        add_server(simulation, "t0", "zone0")
        await asyncio.sleep(30)
        member = simulation.processes["t0"].member
        with select_survivor_reads(True):
            assert await member.wait_until_current() == simulation.record.version
        assert simulation.record.step_count == step_count and "zone='zone0'" in member.stopped_zone_warning
        if remedy == "shrink":
            advised_count = int(re.search(r"--server-count (\d+)", member.stopped_zone_warning)[1])
            assert advised_count == len(early_names) + 1
            request = ShrinkRequest(server_count=advised_count, epoch=simulation.record.epoch)
            await member.shrink_pool(request)
        elif remedy == "same zone":
            simulation.zones[name := simulation.record.stopped_zone_member_ids[0]] = "zone0"
            simulation.start_server(name)
        else:
            restart_without_disks(simulation, [*early_names, "t0"])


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


def test_warning_names_the_running_zone_if_a_failure_has_completed_the_stop_of_another():
    simulation = Simulation(2, min_member_count=3)
    simulation.zones["s2"] = "late"

    @run_after_warm_up(simulation)
    async def stop_one_and_kill_one():
        await stop_servers(simulation, ["s1"])
        simulation.kill_process("s0")
        await asyncio.sleep(2)
        assert re.search("zone='late'.*count 1`", simulation.processes["s2"].member.stopped_zone_warning)
        restart_without_disks(simulation, [])


def test_shrink_resumes_a_zone_that_a_planned_stop_left_below_the_minimum():
    simulation, early_names, late_names = create_pool(5, has_zones=True)

    @run_after_warm_up(simulation)
    async def stop_larger_zone():
        await stop_servers(simulation, late_names)
        await asyncio.sleep(2)
        member = simulation.processes[early_names[0]].member
        assert "zone='zone0'" in member.stopped_zone_warning and "count 2`" in member.stopped_zone_warning
        await member.shrink_pool(ShrinkRequest(server_count=2, epoch=simulation.record.epoch))
        simulation.peak_member_count = 2


@pytest.mark.parametrize("server_count", [3, 5, 6])
def test_advised_shrink_succeeds_while_the_stopped_zone_is_still_exiting(server_count):
    simulation, early_names, late_names = create_pool(server_count, has_zones=True)

    @run_after_warm_up(simulation)
    async def shrink_during_stop():
        member, processes = simulation.processes[late_names[0]].member, simulation.processes
        for name in early_names:
            processes[name].member.leave()
        while not member.stopped_zone_warning:
            await asyncio.sleep(0.001)
        assert any(processes[name].is_alive for name in early_names)
        assert f"--server-count {len(late_names)}`" in member.stopped_zone_warning
        await member.shrink_pool(ShrinkRequest(server_count=len(late_names), epoch=simulation.record.epoch))
        simulation.peak_member_count = len(late_names)
        await simulation.wait_until(lambda: not any(processes[name].is_alive for name in early_names))
        await simulation.wait_for_acks()
        assert simulation.record.get_peak_member_count() == len(late_names)


@pytest.mark.parametrize(("server_count", "stops_larger_half"), [(4, False), (5, False), (5, True)])
def test_first_shrink_that_succeeds_during_the_stop_of_a_zone_is_not_undone(server_count, stops_larger_half):
    simulation, *halves = create_pool(server_count, has_zones=True)
    staying_names, leaving_names = halves if stops_larger_half else reversed(halves)

    @run_after_warm_up(simulation)
    async def repeat_shrink():
        member = simulation.processes[staying_names[0]].member
        stop = asyncio.create_task(stop_servers(simulation, leaving_names))
        while simulation.record.get_peak_member_count() > len(staying_names):
            await asyncio.sleep(0.05)
            request = ShrinkRequest(server_count=len(staying_names), epoch=simulation.record.epoch)
            with contextlib.suppress(InvalidInputError):
                await member.shrink_pool(request)
        simulation.peak_member_count = len(staying_names)
        await stop
        await asyncio.sleep(5)
        assert not member.stopped_zone_warning
