"""A read needs answers that half of the members have sent after it started."""

import asyncio

import pytest

from splittune.replication.interface import PoolUnavailableError
from tests.simulation.harness import Simulation


@pytest.mark.parametrize("pause_seconds", [0, 60])
def test_heartbeats_from_before_a_read_are_no_quorum(pause_seconds):
    simulation = Simulation(1)

    async def read_from_survivor():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        simulation.stop_clients()
        await asyncio.sleep(2)
        survivor = simulation.processes["s0"]
        survivor.is_paused = True  # It receives the last heartbeats when it resumes.
        await asyncio.sleep(simulation.settings.peer_timeout_seconds / 2)
        simulation.cut_power(["s1", "s2"])
        await asyncio.sleep(pause_seconds)
        survivor.resume()
        with pytest.raises(PoolUnavailableError, match="reaches 1 of member_count=3"):
            await survivor.create_task(survivor.member.wait_until_current())

    simulation.run(read_from_survivor)


def test_concurrent_reads_share_their_pings_and_need_no_paused_member():
    simulation = Simulation(2)

    async def read_concurrently():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        simulation.stop_clients()
        await asyncio.sleep(2)
        simulation.processes["s2"].is_paused = True
        reader = simulation.processes["s0"]
        pings = reader.member._context.peers.pings
        ping_count, start_time = pings.ping_count, simulation.loop.time()
        await asyncio.gather(*(reader.create_task(reader.member.wait_until_current()) for _ in range(100)))
        assert 1 <= pings.ping_count - ping_count <= 5
        assert simulation.loop.time() - start_time < simulation.settings.peer_timeout_seconds / 2

    simulation.run(read_concurrently)


def test_epoch_with_a_dead_member_does_not_lower_the_quorum():
    simulation = Simulation(3, min_copies=2)

    async def read_from_survivor():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        simulation.stop_clients()
        await asyncio.sleep(2)
        simulation.cut_power(["s2"])  # Its failure takes a peer timeout to show.
        simulation.kill_process("s1")
        await asyncio.sleep(10)
        assert [member.member_id for member in simulation.record.members] == ["s0", "s2"]
        survivor = simulation.processes["s0"]
        with pytest.raises(PoolUnavailableError, match="reaches 1 of member_count=3"):
            await survivor.create_task(survivor.member.wait_until_current())

    simulation.run(read_from_survivor)


def test_lost_ping_is_repeated():
    simulation = Simulation(4)

    async def read_during_a_short_partition():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        simulation.cut_links.update([("s0", "s1"), ("s0", "s2")])
        simulation.schedule_action(0.05, simulation.cut_links.clear)
        reader, start_time = simulation.processes["s0"], simulation.loop.time()
        await reader.create_task(reader.member.wait_until_current())
        assert simulation.loop.time() - start_time > 0.05

    simulation.run(read_during_a_short_partition)
