"""The minimum copy count, and the loss of every disk that holds a tile."""

import asyncio
import struct
from contextlib import suppress

import pytest

from splittune.common.errors import InvalidInputError
from splittune.protocol.control import SetPaused
from splittune.protocol.operator import ShrinkRequest
from splittune.replication.interface import PoolMismatchError, PoolUnavailableError
from splittune.replication.lineage.read_quorum import select_survivor_reads
from tests.simulation.harness import Simulation
from tests.simulation.ports import TILE_COUNT, SimulatedTrainer
from tests.simulation.test_scenarios import get_member_ids, restart_pool, run_after_warm_up


async def assert_no_commit(simulation, duration_seconds):
    await asyncio.sleep(1)
    version = simulation.record.version
    await asyncio.sleep(duration_seconds)
    assert simulation.record.version == version


async def kill_in_turn(simulation, names):
    for name in names:
        await simulation.wait_for_acks()
        simulation.cut_power([name])


def get_copy_counts(simulation):
    return {p.member.get_status().copy_count for p in simulation.processes.values() if p.is_alive}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_large_pool_never_acks_with_two_copies(is_restarted):
    simulation = Simulation(20, server_count=5)

    @run_after_warm_up(simulation)
    async def lose_last_two_disks():
        await kill_in_turn(simulation, ["s0", "s1", "s2"])
        if is_restarted:
            simulation.cut_power(["s3", "s4"])
            simulation.start_server("s3")
            simulation.start_server("s4")
        await assert_no_commit(simulation, 60)
        assert "acks only with 3 copies" in simulation.processes["s3"].member.get_status().detail
        simulation.replace_disk("s3")
        simulation.replace_disk("s4")
        restart_pool(simulation)


def test_pool_of_four_continues_with_two_copies():
    simulation = Simulation(21, server_count=4, min_copies=2)

    @run_after_warm_up(simulation)
    async def kill_two_members():
        await kill_in_turn(simulation, ["s0", "s1"])
        await simulation.wait_for_acks(3)
        assert get_copy_counts(simulation) == {2}


def test_shrunk_pool_acks_with_two_copies_until_it_grows_again():
    simulation = Simulation(22, server_count=5)

    @run_after_warm_up(simulation)
    async def shrink_pool():
        member = simulation.processes["s4"].member
        with pytest.raises(InvalidInputError, match="5 running servers"):
            await member.shrink_pool(ShrinkRequest(server_count=2, epoch=simulation.record.epoch))
        simulation.cut_power(["s0", "s1", "s3"])
        await assert_no_commit(simulation, 10)
        request = ShrinkRequest(server_count=2, epoch=simulation.record.epoch)
        size = await member.shrink_pool(request)
        assert (size.server_count, size.min_member_count) == (2, 2)
        simulation.min_copy_count = 2
        assert await member.shrink_pool(request) == size
        await simulation.wait_for_acks()
        assert get_member_ids(simulation) == ["s2", "s4"]

        for name in simulation.names:
            simulation.start_server(name)
        await simulation.wait_for_full_pool()
        await kill_in_turn(simulation, ["s0", "s1", "s2"])
        await assert_no_commit(simulation, 10)
        with pytest.raises(InvalidInputError, match="epoch"):
            await member.shrink_pool(request)  # A delayed duplicate.
        simulation.start_server("s0")


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    ("server_count", "lost_names", "is_replaced"),
    [
        (6, ["s0", "s1", "s2", "s3"], True),
        (8, ["s0", "s2", "s4", "s6"], False),
        (8, ["s1", "s3", "s5", "s7"], True),
    ],
)
def test_pool_restores_the_copies_of_tiles_without_a_holder(server_count, lost_names, is_replaced, seed):
    simulation = Simulation(seed, server_count=server_count)

    async def lose_disks():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks(4)
        for name in lost_names:
            simulation.replace_disk(name)
        await simulation.wait_until(lambda: get_copy_counts(simulation) == {0}, 1)
        version = simulation.record.version
        survivor = simulation.processes[min(set(simulation.names) - set(lost_names))].member
        if server_count == 6:  # The two survivors cannot commit.
            with select_survivor_reads(True):
                async with survivor.hold_state() as state:
                    assert state.header.version == version
        for name in lost_names if is_replaced else ():
            simulation.start_server(name)

        await simulation.wait_until(lambda: simulation.record.version > version, 5)
        await simulation.wait_for_acks()
        assert get_copy_counts(simulation) == {3}
        restart_pool(simulation)
        await simulation.check_promises()

    simulation.run(lose_disks)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("server_count", [1, 3, 7])
@pytest.mark.parametrize("is_planned", [False, True])
def test_optimizer_state_survives_any_stop_of_the_pool(is_planned, server_count, seed):
    simulation = Simulation(seed, server_count=server_count)

    async def restart_servers():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks(4)
        if is_planned:
            for process in simulation.processes.values():
                process.member.leave()
            await simulation.wait_until(lambda: not any(p.is_alive for p in simulation.processes.values()))
        version = simulation.record.version
        restart_pool(simulation)
        await simulation.wait_until(lambda: simulation.record.version > version + 1, 6)
        await simulation.check_promises()

    simulation.run(restart_servers)


def test_state_export_outlasts_commits():
    simulation = Simulation(25, server_count=7, min_round_seconds=0.02)

    @run_after_warm_up(simulation)
    async def export_states():
        states = []
        for _ in range(20):
            with suppress(PoolUnavailableError):
                async with simulation.processes["s3"].member.hold_state() as state:
                    states.append(state)
            await asyncio.sleep(0.1)
        assert len(states) >= 10
        assert len({state.header.version for state in states}) > 5
        for state in states:  # `check_promises` compares each with the reference weights of its version.
            tiles = [struct.unpack("<qq", tile) for tile in state.tiles.consume_tiles()]
            simulation.checkpoints.append((state.header.version, tiles))


def test_copy_count_includes_restarted_holders_only_if_their_disks_have_the_round():
    simulation = Simulation(24)

    @run_after_warm_up(simulation)
    async def restart_with_empty_disk():
        simulation.cut_power(simulation.names)
        simulation.replace_disk("s1")
        simulation.start_server("s0")
        simulation.start_server("s1")
        await simulation.wait_until(
            lambda: simulation.processes["s1"].replica_version == simulation.record.version
        )
        assert get_copy_counts(simulation) == {1}
        await asyncio.sleep(5)  # The second server writes the version that it has copied.
        assert get_copy_counts(simulation) == {2}
        simulation.start_server("s2")


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("event", ["wait", "wait without the store", "stop", "lose the store"])
def test_survivors_write_the_only_copy_before_they_lose_power(event, seed):
    simulation = Simulation(seed, server_count=6)
    survivors = ["s4", "s5"]

    @run_after_warm_up(simulation)
    async def lose_disks_then_power():
        if event == "wait without the store":
            simulation.cut_links.update((name, "metadata") for name in simulation.names)
            await asyncio.sleep(6)
        else:
            await simulation.processes["s0"].member.execute_command(SetPaused(True))
            await asyncio.sleep(0.5)
        values = dict(simulation.metadata_values)
        for name in ("s0", "s1", "s2", "s3"):
            simulation.replace_disk(name)
        if event.startswith("wait"):
            await asyncio.sleep(1.5)
        else:
            for name in survivors if event == "stop" else ():
                simulation.processes[name].member.leave()
            if event == "lose the store":
                simulation.metadata_values.clear()
            await asyncio.wait([simulation.processes[name].task for name in survivors])
            simulation.errors = [e for e in simulation.errors if not isinstance(e, PoolMismatchError)]
        simulation.metadata_values.update(values)
        simulation.cut_links.clear()
        restart_pool(simulation)
        await simulation.wait_for_full_pool()
        await simulation.processes["s0"].member.execute_command(SetPaused(False))


def use_large_tiles(monkeypatch, tile_size):
    export_tile, advance_tiles = SimulatedTrainer.export_tile, SimulatedTrainer.advance_tiles

    async def export_padded_tile(trainer, tile_index):
        return (await export_tile(trainer, tile_index)).ljust(9 * tile_size)

    async def advance_padded_tiles(trainer, deltas):
        await advance_tiles(
            trainer, {i: d._replace(state=d.state and d.state[:16]) for i, d in deltas.items()}
        )

    monkeypatch.setattr(SimulatedTrainer, "tile_sizes", (tile_size,) * TILE_COUNT)
    monkeypatch.setattr(SimulatedTrainer, "export_tile", export_padded_tile)
    monkeypatch.setattr(SimulatedTrainer, "advance_tiles", advance_padded_tiles)


@pytest.mark.parametrize(
    ("free_bytes_per_weight", "lost_count", "is_written"),
    [(10, 4, True), (8, 4, False), (10, 3, False), (12, 3, True)],
)
def test_only_the_last_copy_may_take_all_free_space(
    monkeypatch, caplog, free_bytes_per_weight, lost_count, is_written
):
    simulation, tile_size = Simulation(27, server_count=8), 10_000
    use_large_tiles(monkeypatch, tile_size)
    simulation.free_bytes = dict.fromkeys(simulation.names, free_bytes_per_weight * tile_size * TILE_COUNT)

    @run_after_warm_up(simulation)
    async def lose_disks():
        simulation.cut_links.update((name, "metadata") for name in simulation.names)  # Prevents a commit.
        await asyncio.sleep(6)
        for name in ["s0", "s2", "s4", "s6"][:lost_count]:  # The holders of one tile.
            simulation.replace_disk(name)
        await asyncio.sleep(3)
        assert (f"copy_count={4 - lost_count}; wrote it from memory" in caplog.text) == is_written
        assert ("no space to write" in caplog.text) != is_written
        simulation.cut_links.clear()
        if is_written:
            restart_pool(simulation)


@pytest.mark.parametrize("seed", range(6))
def test_planned_stop_of_one_member_writes_no_version_from_memory(seed, caplog):
    simulation = Simulation(seed, server_count=4)

    @run_after_warm_up(simulation)
    async def stop_member():
        simulation.processes["s0"].member.leave()
        await simulation.wait_until(lambda: not simulation.processes["s0"].is_alive)

    assert "from memory" not in caplog.text


@pytest.mark.parametrize("seed", range(3))
def test_paused_server_writes_no_version_from_memory(seed, caplog):
    simulation = Simulation(seed, server_count=7)

    @run_after_warm_up(simulation)
    async def disturb_server():
        await simulation.processes["s0"].member.execute_command(SetPaused(True))
        simulation.processes["s6"].is_paused = True
        await asyncio.sleep(1.5)
        simulation.processes["s6"].resume()
        await asyncio.sleep(5)
        await simulation.processes["s0"].member.execute_command(SetPaused(False))

    assert "from memory" not in caplog.text


@pytest.mark.parametrize("seed", range(12))
def test_servers_that_stop_together_confirm_each_others_copies(seed, caplog):
    simulation = Simulation(seed, server_count=8)

    @run_after_warm_up(simulation)
    async def stop_pool():
        for process in simulation.processes.values():
            process.member.leave()
        await asyncio.wait([process.task for process in simulation.processes.values()])
        assert "from memory" not in caplog.text
        restart_pool(simulation)
