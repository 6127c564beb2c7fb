"""Processes that share a member id, ids that come and go, and the reasons that a joiner gives."""

import asyncio
from itertools import product

import pytest
from msgspec.structs import replace

from splittune.replication.interface import MemberInfo
from tests.simulation import harness
from tests.simulation.harness import Simulation
from tests.simulation.ports import DiskImage
from tests.simulation.test_scenarios import get_member_ids, run_after_warm_up


@pytest.fixture
def start_twin(monkeypatch):
    """Starts a server with the member id s0 at a new address."""

    def build_info(**fields):
        return MemberInfo(**fields | {"member_id": fields["member_id"].removesuffix("-twin")})

    def start_twin(simulation):
        simulation.disks["s0-twin"], simulation.zones["s0-twin"] = DiskImage(), simulation.zones["s0"]
        simulation.damaged_names.add("s0")
        simulation.start_server("s0-twin")
        return simulation.processes["s0-twin"]

    monkeypatch.setattr(harness, "MemberInfo", build_info)
    return start_twin


async def pause_and_replace_server(simulation, start_twin):
    original = simulation.processes["s0"]
    original.is_paused = True
    twin = start_twin(simulation)
    await simulation.wait_until(lambda: twin.member.get_status().state == "serving")
    return original, twin


@pytest.mark.parametrize("outage_seconds", [0, 20])
@pytest.mark.parametrize("seed", range(3))
def test_replaced_process_exits_and_does_not_disturb_the_pool(start_twin, seed, outage_seconds):
    simulation = Simulation(seed, server_count=4)

    @run_after_warm_up(simulation)
    async def replace_paused_server():
        original, twin = await pause_and_replace_server(simulation, start_twin)
        epoch = simulation.record.epoch
        simulation.cut_links["s0", "metadata"] += 1
        original.resume()
        await asyncio.sleep(outage_seconds)
        simulation.cut_links.clear()
        await asyncio.sleep(3)

        assert not original.is_alive and "has replaced this process" in str(simulation.errors.pop())
        assert simulation.record.epoch == epoch and twin.info in simulation.record.members


@pytest.mark.parametrize("is_successor_alive", [True, False])
def test_replaced_process_exits_without_the_metadata_store(start_twin, is_successor_alive):
    simulation = Simulation(3, server_count=4)

    @run_after_warm_up(simulation)
    async def replace_paused_server():
        original, twin = await pause_and_replace_server(simulation, start_twin)
        if not is_successor_alive:
            twin.kill()
        simulation.cut_links["s0", "metadata"] += 1
        original.resume()
        await asyncio.sleep(8)

        assert not original.is_alive and "has replaced this process" in str(simulation.errors.pop())


def test_starting_process_ignores_a_report_about_an_earlier_one():
    simulation = Simulation(4)

    @run_after_warm_up(simulation)
    async def restart_server():
        earlier_info = replace(simulation.processes["s0"].info, peer_address="earlier")
        simulation.kill_process("s0")
        simulation.start_server("s0")
        for _ in range(1000):
            simulation.processes["s0"].member._context.view.observe_successor(earlier_info)
            await asyncio.sleep(0.001)


def test_heartbeats_of_departed_servers_are_forgotten():
    simulation = Simulation(36)

    @run_after_warm_up(simulation)
    async def add_servers():
        peers = simulation.processes["s0"].member._context.peers
        heartbeat = peers.get_heartbeats()["s1"]
        for index in range(20):
            info = replace(heartbeat.info, member_id=f"departed-{index}")
            peers.heartbeats.receive_heartbeat(replace(heartbeat, info=info, is_eligible=False))
            await asyncio.sleep(1)
        assert len(peers.heartbeats._peers) == 2


def test_server_outside_a_working_pool_names_the_cause():
    simulation = Simulation(37, server_count=7)

    @run_after_warm_up(simulation)
    async def evict_server():
        member, details = simulation.processes["s6"].member, set()
        simulation.cut_links.update(product(["s6"], ["s0", "s1"]))
        simulation.schedule_action(5, simulation.cut_links.clear)
        await simulation.wait_until(lambda: "s6" not in get_member_ids(simulation))
        await simulation.wait_until(
            lambda: details.add(member.get_status().detail) or "s6" in get_member_ids(simulation)
        )
        assert any(detail.endswith("between peer_address=s6 and s0, s1") for detail in details), details

        for _ in range(3):  # Each eviction doubles the delay of the next join.
            simulation.processes["s6"].is_paused = True
            await simulation.wait_until(lambda: "s6" not in get_member_ids(simulation))
            simulation.processes["s6"].resume()
            await simulation.wait_until(
                lambda: details.add(member.get_status().detail) or "s6" in get_member_ids(simulation)
            )
        assert any(detail.startswith("evicted as slow") for detail in details), details
        assert not any("shrink" in detail for detail in details), details
