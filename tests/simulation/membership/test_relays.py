"""Pools that are large enough to exchange their heartbeats through relays."""

import asyncio
from collections import Counter
from itertools import product

import pytest

from splittune.replication.cluster.heartbeats import MAX_REQUEST_COUNT
from tests.simulation.harness import Simulation
from tests.simulation.membership.test_failure_detection import measure_regrouping
from tests.simulation.ports import SimulatedNetwork
from tests.simulation.storage.test_disk_monitoring import become_idle
from tests.simulation.test_scenarios import get_member_ids, run_after_warm_up


@pytest.fixture
def traffic(monkeypatch):
    """Counts the sent bytes by (sender, "bytes"), and the messages by (sender, time)."""
    counts, send = Counter(), SimulatedNetwork.send

    def count_and_send(network, address, header, *arguments):
        name = network.process.name
        counts.update({(name, network.simulation.loop.time()): 1, (name, "bytes"): len(header)})
        send(network, address, header, *arguments)

    monkeypatch.setattr(SimulatedNetwork, "send", count_and_send)
    return counts


def test_idle_traffic_of_a_server_is_independent_of_the_pool_size(traffic):
    def measure_mean_bytes(server_count):
        simulation = Simulation(1, server_count=server_count, device_count=0)

        async def wait_idly():
            await simulation.wait_for_full_pool()
            await asyncio.sleep(2)
            traffic.clear()
            await asyncio.sleep(2)

        simulation.run(wait_idly)
        return sum(traffic[name, "bytes"] for name in simulation.names) / server_count

    assert measure_mean_bytes(30) < 1.3 * measure_mean_bytes(10)


def test_server_without_relays_asks_few_peers_at_a_time_and_none_expires(traffic):
    simulation = Simulation(2, server_count=30, device_count=0)

    async def cut_power_of_relays():
        await simulation.wait_for_full_pool()
        await asyncio.sleep(2)
        epoch = simulation.record.epoch
        simulation.cut_power(["s8", "s9"])  # The highest member ids.
        traffic.clear()
        await asyncio.sleep(0.7)
        burst_size = max(count for (name, key), count in traffic.items() if name == "s3" and key != "bytes")
        assert MAX_REQUEST_COUNT <= burst_size <= MAX_REQUEST_COUNT + 4  # Relays and link probes.
        await asyncio.sleep(1.5)
        assert set(simulation.names) - set(get_member_ids(simulation)) == {"s8", "s9"}
        assert simulation.record.commit_epoch == epoch + 1

    simulation.run(cut_power_of_relays)


@pytest.mark.parametrize("names", [["s3"], ["s9"], ["s0", "s3", "s6", "s9"]])
def test_one_epoch_removes_silent_servers_whether_or_not_they_are_relays(names):
    simulation = Simulation(3, server_count=12, zone_count=3)

    @run_after_warm_up(simulation)
    async def cut_power():
        simulation.cut_power(names)
        assert await measure_regrouping(simulation) < simulation.settings.peer_timeout_seconds + 0.35
        assert set(simulation.names) - set(get_member_ids(simulation)) == set(names)


@pytest.mark.parametrize("link", [("s0", "s2"), ("s2", "s0"), ("s2", "s9"), ("s9", "s2")])
def test_failed_link_removes_one_of_its_ends_until_it_works_again(link):
    simulation = Simulation(4, server_count=10, device_count=8)

    @run_after_warm_up(simulation)
    async def cut_link():
        simulation.cut_links[link] += 1
        await simulation.wait_until(lambda: len(simulation.record.members) < 10, 3)
        epoch = simulation.record.epoch
        await asyncio.sleep(4)
        assert simulation.record.commit_epoch == epoch
        assert set(simulation.names) - set(get_member_ids(simulation)) in ({link[0]}, {link[1]})
        simulation.cut_links.clear()


@pytest.mark.parametrize("minority", [["s0", "s1", "s2", "s3"], ["s6", "s7", "s8", "s9"]])
def test_majority_continues_on_either_side_of_the_relays(minority):
    simulation = Simulation(5, server_count=10)
    majority = sorted(set(simulation.names) - set(minority))

    @run_after_warm_up(simulation)
    async def partition_pool():
        await become_idle(simulation)
        simulation.cut_links.update([*product(minority, majority), *product(majority, minority)])
        await measure_regrouping(simulation)
        await asyncio.sleep(4)
        assert get_member_ids(simulation) == majority
        simulation.cut_links.clear()
        simulation.is_idle = False
        epoch = simulation.record.epoch
        await simulation.wait_for_full_pool()
        assert simulation.record.epoch == epoch + 1


def test_servers_that_start_one_after_another_join_together():
    simulation = Simulation(6, server_count=16)

    async def start_servers():
        for name in simulation.names[3:]:
            simulation.processes[name].kill()
        await simulation.wait_for_acks()
        epoch = simulation.record.epoch
        for name in simulation.names[3:]:
            simulation.start_server(name)
            await asyncio.sleep(0.7)
        await simulation.wait_for_full_pool()
        assert simulation.record.epoch <= epoch + 2

    simulation.run(start_servers)


def test_large_group_waits_for_a_server_that_connects_slowly():
    simulation = Simulation(7, server_count=20, device_count=0)

    async def delay_connections():
        simulation.cut_links.update(product(["s5"], simulation.names))
        simulation.schedule_action(9, simulation.cut_links.clear)
        await simulation.wait_for_full_pool()
        assert simulation.record.epoch == 1

    simulation.run(delay_connections)
