"""How soon the pool continues after a failure, and what detecting failures costs, in virtual time."""

import asyncio
from itertools import product

import pytest
from msgspec.structs import replace

from splittune.replication.formats.pool_record import POOL_KEY, encode_record
from splittune.replication.interface import PoolMismatchError
from splittune.replication.recovery.startup import check_member_id_unused
from tests.simulation.harness import Simulation
from tests.simulation.ports import SimulatedMetadata
from tests.simulation.test_scenarios import get_member_ids, restart_pool, run_after_warm_up


async def measure_regrouping(simulation):
    """Return the time until the next epoch's first commit."""
    start_time, epoch = simulation.loop.time(), simulation.record.epoch
    await simulation.wait_until(lambda: simulation.record.commit_epoch > epoch)
    assert simulation.record.epoch == epoch + 1
    return simulation.loop.time() - start_time


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("name", ["s0", "s5"])
def test_killed_member_is_removed_without_a_timeout(name, seed):
    simulation = Simulation(seed, server_count=8, device_count=8)

    @run_after_warm_up(simulation)
    async def kill_member():
        simulation.kill_process(name)
        assert await measure_regrouping(simulation) < 0.35
        assert set(simulation.names) - set(get_member_ids(simulation)) == {name}


@pytest.mark.parametrize("seed", range(3))
def test_one_epoch_change_removes_a_silent_zone(seed):
    simulation = Simulation(seed, server_count=9, zone_count=3)

    @run_after_warm_up(simulation)
    async def cut_power():
        simulation.cut_power(["s0", "s3", "s6"])
        assert await measure_regrouping(simulation) < simulation.settings.peer_timeout_seconds + 0.35
        assert len(simulation.record.members) == 6


def test_one_refused_connection_removes_at_most_one_member():
    simulation = Simulation(30, server_count=5)

    @run_after_warm_up(simulation)
    async def report_failures():
        for observer, name in [("s0", "s3"), ("s2", "s0"), ("s4", "s1")]:
            simulation.report_failure(observer, name)
            for _ in range(20):
                await asyncio.sleep(0.05)
                assert len(simulation.record.members) >= 4
            await simulation.wait_for_full_pool()


def test_member_that_misses_the_heartbeats_of_one_peer_after_another_evicts_none_of_them():
    simulation = Simulation(35, server_count=8)

    @run_after_warm_up(simulation)
    async def cut_incoming_links():
        for name in ("s2", "s4", "s5"):
            simulation.cut_links.clear()
            simulation.cut_links.update([(name, "s1")])
            for _ in range(40):
                await asyncio.sleep(0.05)
                assert set(simulation.names) - set(get_member_ids(simulation)) <= {"s1"}
        assert "s1" not in get_member_ids(simulation)
        simulation.cut_links.clear()


def test_idle_pool_rarely_writes_to_the_metadata_store():
    simulation = Simulation(31)

    async def wait_idly():
        await simulation.wait_for_full_pool()
        simulation.stop_clients()
        await asyncio.sleep(5)
        simulation.metadata_write_count = 0
        await asyncio.sleep(120)
        assert 0 < simulation.metadata_write_count <= 2 * len(simulation.names)
        assert all(process.member.is_serving for process in simulation.processes.values())

    simulation.run(wait_idly)


def test_member_id_of_a_quiet_server_is_in_use():
    simulation = Simulation(32)

    @run_after_warm_up(simulation)
    async def reuse_member_id():
        process = simulation.processes["s1"]
        info = replace(process.info, incarnation="other", peer_address="other")
        with pytest.raises(PoolMismatchError, match="member_id=s1 is in use"):
            await check_member_id_unused(info, SimulatedMetadata(process, simulation))


def test_minority_does_not_evict_a_majority_that_only_the_store_hears():
    simulation = Simulation(33, server_count=5, peer_timeout_seconds=4.0)

    @run_after_warm_up(simulation)
    async def cut_links():
        simulation.cut_links.update(product(["s2", "s3", "s4"], ["s0", "s1"]))
        await measure_regrouping(simulation)
        await asyncio.sleep(10)
        assert get_member_ids(simulation) == ["s2", "s3", "s4"]
        simulation.cut_links.clear()


def test_first_epoch_after_an_upgrade_excludes_released_servers():
    simulation = Simulation(34)

    @run_after_warm_up(simulation)
    async def upgrade_pool():
        restart_pool(simulation)
        simulation.metadata_values[POOL_KEY] = encode_record(replace(simulation.record, format_version=1))
        await simulation.wait_for_acks()
        assert simulation.record.format_version == 5
