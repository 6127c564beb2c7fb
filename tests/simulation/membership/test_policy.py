"""The pool acks nothing while its members cannot meet the durability policy, and resumes by itself."""

import asyncio

import pytest

from splittune.common.errors import InvalidInputError
from splittune.protocol.control import SetPaused
from splittune.protocol.durability import DurabilityPolicy
from splittune.protocol.operator import PolicyRequest
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.lineage.read_quorum import select_survivor_reads
from tests.simulation.harness import Simulation
from tests.simulation.history.test_history_handover import stop_servers
from tests.simulation.history.test_history_shares import add_server
from tests.simulation.lineage.test_histories import recover_store
from tests.simulation.membership.test_planned_stops import create_pool
from tests.simulation.rollbacks import start_servers
from tests.simulation.storage.test_copies import assert_no_commit
from tests.simulation.storage.test_disk_monitoring import become_idle, break_disk, restart_without_disks
from tests.simulation.test_scenarios import get_member_ids, run_after_warm_up


async def assert_refusal(simulation, name, pattern):
    """Check that the server refuses steps and commands with a cause, and still answers reads."""
    await asyncio.sleep(5)
    await assert_no_commit(simulation, 10)
    member = simulation.processes[name].member
    assert not member.is_serving
    with pytest.raises(PoolUnavailableError, match=pattern):
        await member.execute_command(SetPaused(True))
    with select_survivor_reads(True):
        assert await member.wait_until_current() == simulation.record.version


async def end_servers(simulation, names, is_planned):
    if is_planned:
        await stop_servers(simulation, names)
    simulation.cut_power(names)


async def set_policy(simulation, name, min_copies=None, min_zones=None):
    request = PolicyRequest(
        min_copy_count=min_copies, min_zone_count=min_zones, epoch=simulation.record.epoch
    )
    await simulation.processes[name].member.set_policy(request)
    simulation.policy = simulation.policy.configure_counts(min_copies, min_zones)
    simulation.min_copy_count = min_copies or simulation.min_copy_count
    simulation.min_zone_count = min_zones or simulation.min_zone_count


@pytest.mark.parametrize("fault", ["stop", "power loss", "failed disk"])
def test_pool_of_three_waits_for_its_third_server(fault):
    simulation = Simulation(1)

    @run_after_warm_up(simulation)
    async def lose_one_server():
        if fault == "failed disk":
            break_disk(simulation, "s2", "fail")
        else:
            await end_servers(simulation, ["s2"], fault == "stop")
        await assert_refusal(simulation, "s0", "3 copies in 1 zone.*2 copies.*shrink --server-count 2")
        simulation.disks["s2"].is_failed = False
        simulation.start_server("s2")


def test_new_pool_waits_for_its_third_server():
    simulation = Simulation(2)

    async def start_two_servers():
        simulation.cut_power(["s2"])
        await asyncio.sleep(20)
        assert not simulation.record.members
        assert "acks only with 3 copies" in simulation.processes["s0"].member.get_status().detail
        simulation.start_server("s2")
        await simulation.check_promises()

    simulation.run(start_two_servers)


@pytest.mark.parametrize("is_planned", [False, True])
@pytest.mark.parametrize("remedy", ["restart", "new zone", "shrink", "set-durability"])
def test_pool_acks_nothing_without_its_second_zone_until_a_remedy(remedy, is_planned):
    simulation, early_names, late_names = create_pool(6, has_zones=True)

    @run_after_warm_up(simulation)
    async def end_zone():
        await end_servers(simulation, early_names, is_planned)
        simulation.kill_process(late_names[-1])
        simulation.start_server(late_names[-1])
        add_server(simulation, "t0", "late")
        await assert_refusal(simulation, "t0", "in 2 zones.*in 1 zone.*shrink --server-count 4")
        if remedy == "shrink":
            await simulation.shrink_pool("t0", 4)
        elif remedy == "set-durability":
            await set_policy(simulation, "t0", min_zones=1)
        elif remedy == "new zone":
            add_server(simulation, "t1", "new")
        else:
            simulation.start_server(early_names[0])
        await simulation.wait_for_full_pool()
        simulation.start_server(early_names[0])
        await simulation.wait_for_full_pool()
        assert simulation.record.policy.current.min_zone_count == (1 if remedy == "set-durability" else 2)


def test_failed_zone_has_every_acked_step():
    simulation, early_names, late_names = create_pool(6, has_zones=True)

    @run_after_warm_up(simulation)
    async def lose_zones_in_turn():
        simulation.cut_power(early_names)
        await asyncio.sleep(10)
        restart_without_disks(simulation, late_names)


@pytest.mark.parametrize("is_planned", [False, True])
@pytest.mark.parametrize(("zone_count", "min_zones"), [(2, 1), (3, None)])
def test_pool_continues_without_a_zone_that_its_policy_does_not_need(zone_count, min_zones, is_planned):
    simulation = Simulation(1, server_count=6, device_count=2, zone_count=zone_count, min_zones=min_zones)

    @run_after_warm_up(simulation)
    async def end_zone():
        await end_servers(simulation, simulation.names[::zone_count], is_planned)


@pytest.mark.parametrize("peer_name", ["s0", "s2"])
def test_failed_link_evicts_the_server_whose_zone_has_others(peer_name):
    simulation = Simulation(3, server_count=4)
    simulation.zones["s3"] = "small"

    @run_after_warm_up(simulation)
    async def cut_link():
        simulation.cut_links.update([(peer_name, "s3"), ("s3", peer_name)])
        await simulation.wait_for_acks(5)
        assert peer_name not in get_member_ids(simulation)
        simulation.cut_links.clear()


def test_shrink_that_counts_absent_servers_keeps_the_second_zone():
    simulation, early_names, late_names = create_pool(6, has_zones=True)

    @run_after_warm_up(simulation)
    async def shrink_during_outage():
        simulation.cut_power(early_names)
        await asyncio.sleep(3)
        size = await simulation.shrink_pool(late_names[0], 5, zone_count=2)
        assert (size.server_count, size.min_member_count, size.min_zone_count) == (5, 3, 2)
        await assert_no_commit(simulation, 10)
        simulation.start_server(early_names[0])


def test_operator_lowers_and_raises_the_copy_count():
    simulation = Simulation(4)

    @run_after_warm_up(simulation)
    async def change_policy():
        simulation.cut_power(["s2"])
        await asyncio.sleep(3)
        request = PolicyRequest(min_copy_count=2, epoch=simulation.record.epoch)
        await set_policy(simulation, "s0", min_copies=2)
        await simulation.wait_for_acks()
        with pytest.raises(InvalidInputError, match="allow only 2 copies in 1 zone"):
            await set_policy(simulation, "s0", min_copies=3)

        simulation.start_server("s2")
        await simulation.wait_for_full_pool()
        assert simulation.record.policy.current == DurabilityPolicy(2, 1)
        await set_policy(simulation, "s0", min_copies=3)
        with pytest.raises(InvalidInputError, match="epoch"):
            await simulation.processes["s1"].member.set_policy(request)  # A delayed duplicate.
        await simulation.wait_for_acks()
        simulation.cut_power(["s2"])
        await assert_refusal(simulation, "s0", "3 copies")
        simulation.start_server("s2")


@pytest.mark.parametrize("is_idle", [False, True])
def test_recovery_keeps_a_policy_that_only_the_record_has(is_idle):
    simulation = Simulation(6, min_copies=2)

    @run_after_warm_up(simulation)
    async def raise_policy_and_recover():
        if is_idle:
            await become_idle(simulation)
        simulation.cut_power(["s1", "s2"])  # So no manifest has the new policy.
        await set_policy(simulation, "s0", min_copies=3)
        await recover_store(simulation, is_erased=False)
        simulation.is_idle = False
        start_servers(simulation, simulation.names)
        await simulation.wait_for_full_pool()
        simulation.cut_power(["s2"])
        await assert_refusal(simulation, "s0", "3 copies")
        simulation.start_server("s2")


def test_pool_that_is_recovered_without_a_round_or_a_record_has_the_default_policy():
    simulation = Simulation(7)

    async def recover_new_pool():
        simulation.cut_power(["s2"])
        await asyncio.sleep(5)
        await recover_store(simulation, ["s2"], allows_loss=True)
        start_servers(simulation, ["s0", "s1"])
        await asyncio.sleep(20)
        assert not simulation.record.members
        simulation.start_server("s2")
        await simulation.check_promises()

    simulation.run(recover_new_pool)


def test_single_server_needs_each_copy_that_its_pool_has_had():
    simulation = Simulation(5, server_count=1, min_copies=3)

    @run_after_warm_up(simulation)
    async def grow_pool():
        assert simulation.record.policy.current == DurabilityPolicy(1, 1)
        add_server(simulation, "t0", "zone0")
        await simulation.wait_for_full_pool()
        simulation.cut_power(["t0"])
        await assert_refusal(simulation, "s0", "only with 2 copies")
        await simulation.shrink_pool("s0", 1)
