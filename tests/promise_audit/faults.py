"""Failures of processes, disks and links. Each ends with all servers started and all links restored."""

import asyncio
import shutil
import signal

import psutil

from tests.promise_audit.deployment import ETCD_ADDRESS
from tests.promise_audit.workload import Workload


async def find_coordinator(workload: Workload) -> int:
    while True:
        for server in (await workload.call_operator("status"))["servers"]:
            if server["is_coordinator"]:
                return workload.deployment.urls.index(server["url"])
        await asyncio.sleep(0.2)


async def _pause_process(workload: Workload, name: str, duration_seconds: float) -> None:
    workload.deployment.processes[name].send_signal(signal.SIGSTOP)
    await asyncio.sleep(duration_seconds)
    workload.deployment.processes[name].send_signal(signal.SIGCONT)


async def _hold_partition(workload: Workload) -> None:
    """Require acks while the links are blocked, then restore the links."""
    await asyncio.sleep(2)
    await workload.wait_for_steps()
    workload.deployment.unblock_links()


async def kill_coordinator(workload: Workload, delay_seconds: float = 0.0) -> None:
    index = await find_coordinator(workload)
    await asyncio.sleep(delay_seconds)
    await workload.deployment.stop_servers([index])
    await workload.wait_for_steps()
    workload.deployment.start_servers([index])


async def pause_coordinator(workload: Workload) -> None:
    await _pause_process(workload, f"server-{await find_coordinator(workload)}", 4)


def _find_front_end(workload: Workload, index: int) -> psutil.Process:
    children = psutil.Process(workload.deployment.processes[f"server-{index}"].pid).children()
    [front_end] = [child for child in children if "splittune.server.frontend" in child.cmdline()]
    return front_end


async def kill_front_ends(workload: Workload) -> None:
    for index in workload.deployment.indexes:
        _find_front_end(workload, index).kill()
        await asyncio.sleep(0.3)


async def pause_front_end(workload: Workload) -> None:
    """It delivers its old uploads and acks afterwards."""
    front_end = _find_front_end(workload, await find_coordinator(workload))
    front_end.suspend()
    await asyncio.sleep(4)
    front_end.resume()


async def kill_all_and_delete_two_disks(workload: Workload) -> None:
    deployment = workload.deployment
    await deployment.kill_servers_and_etcd()
    deployment.delete_disks(workload.rng.sample(deployment.indexes, 2))
    deployment.start_etcd()
    deployment.start_servers(deployment.indexes)


async def stop_server_and_copy_disk(workload: Workload) -> None:
    deployment = workload.deployment
    await deployment.stop_servers([0], signal.SIGTERM)
    shutil.copytree(deployment.get_data_directory(0), workload.directory / "old-disk")
    deployment.start_servers([0])


async def copy_all_disks(workload: Workload) -> None:
    """Keep a copy of every server's and etcd's directory, for `operations.roll_back_all_disks`."""
    deployment = workload.deployment
    await deployment.kill_servers_and_etcd()
    for path in deployment.list_data_directories():
        shutil.copytree(path, workload.directory / "all-disks" / path.name)
    deployment.start_etcd()
    deployment.start_servers(deployment.indexes)


async def restart_with_old_and_empty_disks(workload: Workload) -> None:
    deployment = workload.deployment
    await deployment.stop_servers([0, 1])
    deployment.delete_disks([0, 1])
    shutil.copytree(workload.directory / "old-disk", deployment.get_data_directory(0))
    deployment.start_servers([0, 1])


async def restart_all_with_old_and_corrupt_disks(workload: Workload) -> None:
    deployment = workload.deployment
    await deployment.stop_servers(deployment.indexes)
    deployment.delete_disks([0])
    shutil.copytree(workload.directory / "old-disk", deployment.get_data_directory(0))
    for path in deployment.get_data_directory(2).rglob("*"):
        if path.is_file() and (content := bytearray(path.read_bytes())):
            content[workload.rng.randrange(len(content))] ^= 4
            path.write_bytes(content)
    deployment.start_servers(deployment.indexes)


async def withhold_all_copies(workload: Workload) -> None:
    """A pool that lacks committed data must wait for it instead of rolling back."""
    deployment = workload.deployment
    await deployment.stop_servers(deployment.indexes)
    indexes = deployment.indexes[:-1]
    for path in map(deployment.get_data_directory, indexes):
        path.rename(path.with_suffix(".withheld"))
    deployment.start_servers(deployment.indexes)
    for url in deployment.urls:
        while "needs intact data" not in str(await workload.call_operator("status", url=url)):
            await asyncio.sleep(0.3)
    await asyncio.sleep(3)
    await deployment.stop_servers(indexes)
    deployment.delete_disks(indexes)
    for path in map(deployment.get_data_directory, indexes):
        path.with_suffix(".withheld").rename(path)
    deployment.start_servers(indexes)


async def replace_every_server(workload: Workload) -> None:
    deployment = workload.deployment
    for index in deployment.indexes:
        await deployment.stop_servers([index], signal.SIGTERM)
        deployment.delete_disks([index])
        deployment.start_servers([index])
        await workload.wait_for_all_servers()


async def destroy_zone(workload: Workload) -> None:
    deployment = workload.deployment
    indexes = deployment.get_zone_indexes(await find_coordinator(workload) % 3)
    await deployment.stop_servers(indexes)
    deployment.delete_disks(indexes)
    await workload.wait_for_steps()
    deployment.start_servers(indexes)


async def replace_zones_during_slow_history_copies(workload: Workload) -> None:
    """Destroy each zone as soon as the replacements of the previous one report `serving`.

    No copy of the history proceeds until a server has waited for one to join.
    """
    deployment = workload.deployment
    trigger_path = deployment.observed_directory / "delay-history"
    for indexes in map(deployment.get_zone_indexes, range(3)):
        trigger_path.touch()
        await deployment.stop_servers(indexes)
        deployment.delete_disks(indexes)
        deployment.start_servers(indexes)
        for index in indexes:
            await workload.wait_for_state(index, "serving", "copying_history")
        await asyncio.sleep(2)  # A server is also in that state until it has counted the copies.
        states = [await workload.wait_for_state(index, "serving", "copying_history") for index in indexes]
        assert "serving" not in states, "a server joined while the step history lacked copies"
        trigger_path.unlink()
        for index in indexes:
            await workload.wait_for_state(index, "serving")


async def isolate_coordinator(workload: Workload) -> None:
    """Clients still reach the coordinator, so it can return an old read."""
    deployment = workload.deployment
    deployment.block_links([await find_coordinator(workload)], [*deployment.addresses, ETCD_ADDRESS])
    await _hold_partition(workload)


async def partition_minority(workload: Workload) -> None:
    """Both sides reach etcd and the clients."""
    deployment = workload.deployment
    deployment.block_links(deployment.indexes[:2], deployment.addresses[2:])
    deployment.block_links(deployment.indexes[2:], deployment.addresses[:2])
    await _hold_partition(workload)


async def block_one_link(workload: Workload) -> None:
    source, destination = workload.rng.sample(workload.deployment.indexes, 2)
    workload.deployment.block_links([source], [workload.deployment.addresses[destination]])
    await _hold_partition(workload)


async def block_coordinator_from_etcd(workload: Workload) -> None:
    workload.deployment.block_links([await find_coordinator(workload)], [ETCD_ADDRESS])
    await _hold_partition(workload)


async def kill_etcd_quorum(workload: Workload) -> None:
    await workload.deployment.stop_processes(["etcd-0", "etcd-1"])
    await asyncio.sleep(4)
    workload.deployment.start_etcd([0, 1])


async def pause_etcd(workload: Workload) -> None:
    """A commit times out, and etcd may execute it afterwards."""
    await asyncio.gather(*(_pause_process(workload, f"etcd-{index}", 6) for index in range(3)))


async def inject_overlapping_faults(workload: Workload) -> None:
    """Pause processes and block links for about the peer timeout, so that faults hit regrouping."""
    deployment, rng = workload.deployment, workload.rng
    names = [name for name in deployment.processes if name.startswith(("server", "etcd"))]
    for _ in range(12):
        deployment.block_links(
            [rng.choice(deployment.indexes)], rng.sample([*deployment.addresses, ETCD_ADDRESS], 2)
        )
        if rng.random() < 0.15:
            index = rng.choice(deployment.indexes)
            await deployment.stop_servers([index])
            deployment.start_servers([index])
        await _pause_process(workload, rng.choice(names), rng.uniform(0.2, 1.4))
        deployment.unblock_links()
        await asyncio.sleep(rng.uniform(0, 1))
