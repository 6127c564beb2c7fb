"""A planned stop does not discard a copy of the version that only memory has."""

import asyncio

import pytest

from splittune.protocol.control import SetPaused
from splittune.replication.lineage.read_quorum import select_survivor_reads
from tests.simulation.copy_checks import count_real_copies
from tests.simulation.harness import Simulation
from tests.simulation.history.test_history_handover import stop_servers
from tests.simulation.history.test_history_shares import add_server
from tests.simulation.membership.test_planned_stops import recover_without_disks
from tests.simulation.storage.test_disk_monitoring import become_idle, break_disk, restart_without_disks
from tests.simulation.test_scenarios import run_after_warm_up


@pytest.mark.parametrize("remedy", ["new disk", "new server"])
@pytest.mark.parametrize("fault", ["failed disks", "full disk"])
def test_stop_waits_while_only_memory_has_the_version(caplog, fault, remedy):
    simulation = Simulation(2)
    names = list(simulation.names)

    async def stop_without_copy():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks(4)
        await become_idle(simulation)
        for name in names:
            break_disk(simulation, name, "fail")
        if fault == "full disk":
            simulation.cut_power(names[1:])
            break_disk(simulation, "s0", "delete snapshots")
            simulation.disks["s0"].is_full = True
        await asyncio.sleep(3)
        for name in names:
            simulation.processes[name].member.leave()
        await asyncio.sleep(60)
        assert simulation.processes["s0"].is_alive and "no disk has confirmed a copy" in caplog.text
        if remedy == "new disk":
            break_disk(simulation, "s0", "empty")
            simulation.disks["s0"].is_full = False
        else:
            add_server(simulation, "t0", "zone0")
        await stop_servers(simulation, names)
        assert count_real_copies(simulation) == 1
        step_count = simulation.record.step_count
        restart_without_disks(simulation, names[remedy == "new disk" :])
        await simulation.wait_for_acks()
        assert simulation.record.step_count > step_count

    simulation.run(stop_without_copy)


@pytest.mark.parametrize("server_count", [3, 8])
@pytest.mark.parametrize("is_simultaneous", [False, True])
def test_server_with_a_failed_disk_exits_after_the_planned_stop_of_the_holders(server_count, is_simultaneous):
    simulation = Simulation(
        3, server_count=server_count, device_count=2, min_copies=2 if server_count < 5 else None
    )

    @run_after_warm_up(simulation)
    async def stop_pool():
        break_disk(simulation, "s0", "fail")
        await simulation.wait_for_acks()
        for names in [simulation.names[1:]] if is_simultaneous else [[n] for n in simulation.names[1:]]:
            await stop_servers(simulation, names)
        assert await stop_servers(simulation, ["s0"]) < 3
        restart_without_disks(simulation, ["s0"])


@pytest.mark.parametrize("server_count", [2, 3])  # In a pool of two, the stopped server remains a holder.
def test_stop_does_not_count_the_disk_of_a_server_that_stopped_earlier(server_count):
    simulation = Simulation(4, server_count=server_count)
    *names, stopped_name = simulation.names

    @run_after_warm_up(simulation)
    async def erase_then_fail_disks():
        await become_idle(simulation)
        await stop_servers(simulation, [stopped_name])
        simulation.replace_disk(stopped_name)
        for name in names:
            break_disk(simulation, name, "fail")
        await asyncio.sleep(4)
        for name in names:
            simulation.processes[name].member.leave()
        await asyncio.sleep(60)
        assert simulation.processes["s0"].is_alive
        simulation.disks["s0"].is_failed = False
        await stop_servers(simulation, names)
        restart_without_disks(simulation, names[1:])


@pytest.mark.parametrize("is_store_lost", [False, True])
@pytest.mark.parametrize("stop_delay_seconds", [None, 0, 5])
def test_server_with_a_failed_disk_saves_the_model_although_it_missed_an_empty_round(
    stop_delay_seconds, is_store_lost
):
    simulation = Simulation(7, min_copies=2)

    @run_after_warm_up(simulation)
    async def lose_other_servers():
        await become_idle(simulation)
        process, version = simulation.processes["s0"], simulation.record.version
        break_disk(simulation, "s0", "fail")
        await asyncio.sleep(5)
        assert process.member.ledger.version == version < simulation.record.version
        for name in ("s1", "s2"):
            simulation.replace_disk(name)
        if stop_delay_seconds is not None:
            await asyncio.sleep(stop_delay_seconds)
            process.member.leave()
        await asyncio.sleep(30)
        assert process.is_alive
        with select_survivor_reads(True):
            async with process.member.hold_state() as state:
                assert state.header.version == simulation.record.version
        simulation.disks["s0"].is_failed = False
        await simulation.wait_until(lambda: count_real_copies(simulation))
        await stop_servers(simulation, ["s0"])
        if is_store_lost:
            await recover_without_disks(simulation, ["s1", "s2"])
        else:
            restart_without_disks(simulation, [])


@pytest.mark.parametrize("is_empty", [False, True])
def test_only_an_empty_new_disk_takes_the_last_copy_without_the_metadata_store(is_empty):
    simulation = Simulation(8)

    @run_after_warm_up(simulation)
    async def replace_disks_during_outage():
        old_files = {
            name: content for name, content in simulation.disks["s0"].files.items() if name != "identity"
        }
        await simulation.wait_for_acks()
        simulation.cut_links.update((name, "metadata") for name in simulation.names)
        await asyncio.sleep(6)
        for name in simulation.names:
            break_disk(simulation, name, "fail")
        await asyncio.sleep(3)
        break_disk(simulation, "s0", "empty")
        simulation.disks["s0"].replace_files({} if is_empty else old_files)
        simulation.disks["s0"].directory_id += 1
        await asyncio.sleep(8)
        assert simulation.processes["s0"].member.holds_copies == is_empty
        assert count_real_copies(simulation) == is_empty
        simulation.cut_links.clear()
        for disk in simulation.disks.values():
            disk.is_failed = False


@pytest.mark.parametrize("is_paused", [True, False])
@pytest.mark.parametrize("server_count", [3, 4])
def test_small_pool_survives_the_loss_of_two_disks_after_planned_stops(server_count, is_paused):
    simulation = Simulation(6, server_count=server_count)

    async def stop_all_but_two():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks(4)
        await simulation.processes["s0"].member.execute_command(SetPaused(is_paused))
        await stop_servers(simulation, simulation.names[2:])
        await asyncio.sleep(5)
        restart_without_disks(simulation, simulation.names[:2])
        await simulation.wait_until(lambda: simulation.processes["s0"].member.is_serving, 20)

    simulation.run(stop_all_but_two)
