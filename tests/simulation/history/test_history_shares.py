"""Three copies of each sealed segment of the step history, under faults, in virtual time."""

import asyncio
from collections import Counter
from itertools import product
from types import SimpleNamespace

import numpy as np
import pytest

from splittune.common.errors import InvalidInputError
from splittune.operations.recovery.commit_record import select_last_round
from splittune.operations.recovery.log_report import build_log_report
from splittune.protocol.control import SetPaused
from splittune.protocol.step_records import build_ack
from splittune.replication.cluster.peers import Peers
from splittune.replication.formats.history_placement import SLOT_COUNT
from splittune.replication.formats.peer_messages import FetchHistory
from splittune.replication.history.step_history import StepHistory
from splittune.replication.recovery import history_repair
from tests.simulation.harness import JOB_ID, Simulation
from tests.simulation.history.test_history import ROW_SIZE_BYTES, get_state, replace_server
from tests.simulation.ports import TILE_COUNT, DiskImage, SimulatedDisk, SimulatedTrainer
from tests.simulation.test_scenarios import get_member_ids, restart_pool, run_after_warm_up
from tests.support.history import use_small_segments

SEGMENT_RECORD_COUNT = 8


@pytest.fixture(autouse=True)
def small_segments():
    with use_small_segments(SEGMENT_RECORD_COUNT):
        yield


def list_holders(simulation, segment):
    file_name = f"history-{segment:08d}"
    return [name for name in simulation.names if file_name in simulation.disks[name].files]


def count_sealed_segments(simulation):
    return (simulation.record.step_count - len(simulation.acks) - 1) // SEGMENT_RECORD_COUNT


async def wait_for_three_copies(simulation):
    segments = range(count_sealed_segments(simulation))
    assert segments
    await simulation.wait_until(lambda: all(len(list_holders(simulation, i)) == 3 for i in segments))
    for segment in segments:
        zones = {simulation.zones[name] for name in list_holders(simulation, segment)}
        assert len(zones) >= min(2, len(set(simulation.zones.values())))


async def check_device_histories(simulation):
    for name, (key, acks) in product(simulation.names, simulation.acks.items()):
        expected_acks, pages, cursor = list(acks), [], None
        member = simulation.processes[name].member
        await member.wait_until_current()
        while not pages or cursor:
            page, cursor = await member.history.read_device_steps(key, 0, cursor, 7)
            pages.insert(0, page.records)
        assert [build_ack(JOB_ID, record) for record in np.concatenate(pages)][
            : len(expected_acks)
        ] == expected_acks


def destroy_server(simulation, name):
    simulation.kill_process(name)
    simulation.replace_disk(name)
    simulation.names.remove(name)


def add_server(simulation, name, zone):
    simulation.names.append(name)
    simulation.zones[name], simulation.disks[name] = zone, DiskImage()
    simulation.start_server(name)


@pytest.fixture
def slow_copies(monkeypatch):
    """Makes the copying of a share take far longer than joining the pool."""
    send_request = Peers.send_request

    async def send_slowly(peers, peer, query):
        await asyncio.sleep(1.0 * (isinstance(query, FetchHistory) and query.first_step_number < 60))
        return await send_request(peers, peer, query)

    monkeypatch.setattr(Peers, "send_request", send_slowly)


@pytest.mark.parametrize(("server_count", "zone_count"), [(4, 1), (7, 2), (9, 3)])
def test_sealed_segments_shrink_to_three_copies_and_every_server_reads_them(server_count, zone_count):
    simulation = Simulation(70, server_count=server_count, zone_count=zone_count)

    @run_after_warm_up(simulation)
    async def seal_segments():
        await simulation.wait_for_acks(20)
        await wait_for_three_copies(simulation)
        await check_device_histories(simulation)
        restart_pool(simulation)
        await simulation.wait_for_full_pool()
        await wait_for_three_copies(simulation)
        await check_device_histories(simulation)


@pytest.mark.parametrize("keeps_ids", [True, False])
@pytest.mark.parametrize(("server_count", "zone_count"), [(3, 1), (6, 3)])
def test_replacing_each_server_as_soon_as_the_last_one_serves(
    slow_copies, server_count, zone_count, keeps_ids
):
    simulation = Simulation(71, server_count=server_count, zone_count=zone_count)

    @run_after_warm_up(simulation)
    async def replace_servers():
        await simulation.wait_for_acks(15)
        await wait_for_three_copies(simulation)
        for name in list(simulation.names):
            new_name = name if keeps_ids else f"new-{name}"
            destroy_server(simulation, name)
            add_server(simulation, new_name, simulation.zones[name])
            await simulation.wait_until(lambda name=new_name: get_state(simulation, name) == "serving")
            assert all(len(list_holders(simulation, segment)) >= 3 for segment in range(7))
        await check_device_histories(simulation)


@pytest.mark.parametrize("lost_names", [["s0", "s1"], ["s0", "s3", "s6"]])
def test_copies_are_restored_after_the_loss_of_two_disks_or_a_zone(lost_names):
    simulation = Simulation(72, server_count=9, zone_count=3)

    @run_after_warm_up(simulation)
    async def lose_disks():
        await simulation.wait_for_acks(20)
        await wait_for_three_copies(simulation)
        for name in lost_names:
            destroy_server(simulation, name)
        await wait_for_three_copies(simulation)


def test_restart_without_one_disk_does_not_wait_for_the_repair(slow_copies):
    simulation = Simulation(73, server_count=6)

    @run_after_warm_up(simulation)
    async def lose_power():
        await simulation.wait_for_acks(30)
        await wait_for_three_copies(simulation)
        destroy_server(simulation, list_holders(simulation, 0)[0])
        for disk in simulation.disks.values():  # Otherwise the power loss brings deleted copies back.
            disk.synced_files = {name: data for name, data in disk.synced_files.items() if name in disk.files}
        restart_pool(simulation)
        epoch = simulation.record.epoch
        await simulation.wait_until(lambda: simulation.record.commit_epoch > epoch)
        assert len(get_member_ids(simulation)) == 5
        members = [simulation.processes[name].member for name in simulation.names]
        assert (await members[0].history.survey_copies()).copy_count == 2


def run_with_conflicting_placements(monkeypatch, seed):
    """Run a pool in which each server considers the three others the holders of every segment."""

    def name_other_servers(repair, servers):
        return [[info.member_id for info in servers[1:4]]] * SLOT_COUNT

    monkeypatch.setattr(history_repair.HistoryRepair, "_place_slots", name_other_servers)
    simulation = Simulation(seed, server_count=4)

    @run_after_warm_up(simulation)
    async def count_copies():
        await simulation.wait_for_acks(60)
        counts = Counter(len(list_holders(simulation, i)) for i in range(count_sealed_segments(simulation)))
        assert min(counts) == 3, f"too few copies: {counts}"


@pytest.mark.parametrize("seed", range(4))
def test_servers_that_disagree_on_the_holders_keep_three_copies(monkeypatch, seed):
    run_with_conflicting_placements(monkeypatch, seed)


def test_deleting_without_a_withdrawal_is_detected(monkeypatch):
    monkeypatch.setattr(
        StepHistory, "withdrawn_segments", property(lambda _: (), lambda *_: None), raising=False
    )
    with pytest.raises(AssertionError, match="too few copies"):
        for seed in range(4):
            run_with_conflicting_placements(monkeypatch, seed)


def test_full_history_shrinks_only_after_the_holders_have_repaired_their_damage(monkeypatch):
    monkeypatch.setattr(history_repair, "_SCRUB_INTERVAL_SECONDS", 1000.0)
    simulation = Simulation(74, server_count=6)

    async def shrink_history():
        with monkeypatch.context() as patch:  # As in release 0.2.0, nothing is deleted.
            build_inventory = StepHistory.build_inventory
            patch.setattr(StepHistory, "build_inventory", lambda history, _: build_inventory(history, ()))
            await simulation.wait_for_full_pool()
            await simulation.wait_for_acks(15)
            await simulation.processes["s0"].member.execute_command(SetPaused(True))
            assert len(list_holders(simulation, 1)) == 6
            holders = history_repair.place_slots(simulation.zones)[1]
            for name in holders:
                disk = simulation.disks[name]
                content = bytes(ROW_SIZE_BYTES) + disk.files["history-00000001"][ROW_SIZE_BYTES:]
                disk.files["history-00000001"] = disk.synced_files["history-00000001"] = content
        await wait_for_three_copies(simulation)
        assert set(list_holders(simulation, 1)) == set(holders)
        await simulation.processes["s0"].member.execute_command(SetPaused(False))
        await simulation.check_promises()

    simulation.run(shrink_history)


def test_lost_segment_is_reported_and_returns_with_one_of_its_disks():
    simulation = Simulation(75, server_count=7)

    @run_after_warm_up(simulation)
    async def lose_segment():
        await simulation.wait_for_acks(15)
        await wait_for_three_copies(simulation)
        holders = list_holders(simulation, 0)
        observer = simulation.processes[min(set(simulation.names) - set(holders))].member
        for name in holders:
            simulation.kill_process(name)
        await simulation.wait_until(lambda: (gaps := observer.history_repair.gaps) and gaps[0][0] == 1)
        for name in holders[1:]:
            replace_server(simulation, name)
            await simulation.wait_until(lambda name=name: get_state(simulation, name) == "serving")
        simulation.start_server(holders[0])
        await wait_for_three_copies(simulation)


def test_logs_of_servers_with_a_share_identify_the_job_and_the_last_round():
    simulation = Simulation(76, server_count=7, snapshot_interval_versions=32)
    reader = SimpleNamespace(rng=simulation.rng, sleep=asyncio.sleep, reach_point=lambda _: None)

    async def inspect_logs():
        await simulation.wait_for_acks(40)
        await wait_for_three_copies(simulation)
        await simulation.wait_until(
            lambda: simulation.record.version > simulation.record.snapshot_version + 4
        )
        simulation.cut_power(simulation.names)
        reports = []
        for name in simulation.names:
            disk = SimulatedDisk(reader, simulation.disks[name])
            reports.append(await build_log_report(disk, name, JOB_ID, TILE_COUNT))
            with pytest.raises(InvalidInputError, match="does not belong to job_id=other"):
                await build_log_report(disk, name, "other", TILE_COUNT)
        assert select_last_round(reports, SimulatedTrainer.tile_sizes).version >= simulation.acked_version

    simulation.run(inspect_logs)
