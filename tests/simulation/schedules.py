"""Random fault schedules. Usage: python -m tests.simulation.schedules FIRST_SEED COUNT [--workers N].

With --steering, an operator also changes a setting and reverts throughout each schedule.
"""

import argparse
import asyncio
import logging
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from itertools import combinations, permutations, product
from unittest import mock

from splittune.protocol.durability import get_attainable_policy, is_durable
from splittune.replication.cluster import heartbeats
from splittune.replication.exchange import plan as exchange_plan
from splittune.replication.state.statistics import TrainingStatistics
from tests.simulation.harness import Simulation
from tests.simulation.ports import CRASH_POINTS
from tests.simulation.rollbacks import abandon_history, return_abandoned_server
from tests.simulation.steering import Operator
from tests.support.history import use_small_segments

_PROGRESS_INTERVAL_COUNT = 250


def draw_duration(simulation):
    return simulation.rng.choice([0.3, 1.5, 7.0]) * simulation.rng.random()


def draw_servers(simulation):
    names = simulation.names
    return simulation.rng.sample(names, min(len(names), simulation.rng.choice([1, 1, 1, 2, 3, len(names)])))


def set_temporarily(simulation, target, attribute, value, normal_value):
    setattr(target, attribute, value)
    simulation.schedule_action(draw_duration(simulation), setattr, target, attribute, normal_value)


def cut_temporarily(simulation, links):
    links = Counter(links)
    simulation.cut_links += links
    simulation.schedule_action(draw_duration(simulation), simulation.cut_links.__isub__, links)


def restart_later(simulation, names):
    for name in names:
        simulation.schedule_action(draw_duration(simulation), simulation.start_server, name)


def kill_processes(simulation):
    names = draw_servers(simulation)
    for name in names:
        simulation.kill_process(name)
    restart_later(simulation, names)


def cut_power_at_crash_point(simulation):
    def cut_power(name):
        names = simulation.rng.choice([[name], [name], simulation.names])
        simulation.cut_power(names)
        restart_later(simulation, names)

    simulation.crash_triggers[simulation.rng.choice(CRASH_POINTS)] = cut_power


def kill_process_at_crash_point(simulation):
    def kill_process(name):
        simulation.kill_process(name)
        restart_later(simulation, [name])

    simulation.crash_triggers[simulation.rng.choice(CRASH_POINTS)] = kill_process


def refuse_connections(simulation):
    """Report live servers as failed, as a firewall or a late report about their previous process does."""
    for name in draw_servers(simulation):
        for observer in draw_servers(simulation):
            simulation.report_failure(observer, name)


def pause_processes(simulation):
    for name in draw_servers(simulation):
        process = simulation.processes[name]
        process.is_paused = process.is_alive
        simulation.schedule_action(draw_duration(simulation), process.resume)


def partition_servers(simulation):
    side = draw_servers(simulation)
    others = [name for name in simulation.names if name not in side]
    outbound, inbound = list(product(side, others)), list(product(others, side))
    isolated = outbound + inbound + list(product(side, ["metadata"]))
    cut_temporarily(simulation, simulation.rng.choice([outbound, inbound, outbound + inbound, isolated]))


def cut_random_links(simulation):
    cut_temporarily(
        simulation, [link for link in permutations(simulation.names, 2) if simulation.rng.random() < 0.2]
    )


def cut_metadata_links(simulation):
    cut_temporarily(simulation, product(draw_servers(simulation), ["metadata"]))


def delay_commits(simulation):
    set_temporarily(simulation, simulation, "swap_delay_rate", 0.5, 0.0)


def lose_messages(simulation):
    set_temporarily(simulation, simulation, "loss_rate", 0.05, 0.0)


def delay_messages(simulation):
    set_temporarily(simulation, simulation, "delay_rate", 0.05, 0.0)


def send_non_finite_steps(simulation):
    set_temporarily(simulation, simulation, "non_finite_rate", 0.2, 0.0)


def fill_disk(simulation):
    set_temporarily(
        simulation, simulation.disks[simulation.rng.choice(simulation.names)], "is_full", True, False
    )


def slow_down_disk(simulation):
    disk = simulation.disks[simulation.rng.choice(simulation.names)]
    set_temporarily(simulation, disk, "latency_seconds", 8.0, 0.01)


def throttle_disks(simulation):
    """Make disks slower than the rounds, but not than any timeout, so that their logs get holes."""
    for name in draw_servers(simulation):
        disk = simulation.disks[name]
        disk.latency_seconds = simulation.rng.choice([0.1, 0.5, 1.5])
        simulation.schedule_action(3 + draw_duration(simulation), setattr, disk, "latency_seconds", 0.01)


def slow_down_computation(simulation):
    for name in draw_servers(simulation):
        step_seconds = simulation.rng.choice([0.05, 0.3, 1.0])
        set_temporarily(
            simulation, simulation.processes[name], "step_seconds", step_seconds, simulation.step_seconds
        )


def slow_down_member(simulation):
    process = simulation.processes[simulation.rng.choice(simulation.names)]
    process.send_delay_seconds = simulation.rng.choice([0.03, 0.4])
    simulation.schedule_action(3 + draw_duration(simulation), setattr, process, "send_delay_seconds", 0.0)


def stop_server(simulation, name):
    process = simulation.processes[name]
    process.member.leave()
    process.task.add_done_callback(lambda _: restart_later(simulation, [name]))


def stop_servers(simulation):
    for name in draw_servers(simulation):
        stop_server(simulation, name)


def damage_disk(simulation):
    """Empty, roll back or corrupt one disk. A pool that has shrunk to two members tolerates only one."""
    if len(simulation.names) < 2:
        return
    name = min(simulation.damaged_names, default=simulation.rng.choice(simulation.names))
    simulation.damaged_names.add(name)
    old_files = dict(simulation.disks[name].synced_files)

    def apply_damage():
        disk = simulation.disks[name]
        for file_name in disk.files:
            if disk.files[file_name] and simulation.rng.random() < 0.5:
                disk.flip_bit(file_name, simulation.rng)
        simulation.replace_disk(name, simulation.rng.choice([{}, old_files, disk.files]))
        names = simulation.rng.choice([[name], simulation.names])
        simulation.cut_power(names)
        restart_later(simulation, names)

    simulation.schedule_action(simulation.rng.random() * 2, apply_damage)


def fail_disks(simulation):
    for name in draw_servers(simulation):
        disk = simulation.disks[name]
        disk.is_failed = True
        simulation.schedule_action(3 * draw_duration(simulation), setattr, disk, "is_failed", False)


def hang_disks(simulation):
    for name in draw_servers(simulation):
        disk = simulation.disks[name]
        disk.is_hung = True
        simulation.schedule_action(simulation.rng.choice([2, 8, 22]), setattr, disk, "is_hung", False)


def replace_running_disk(simulation):
    """Give one disk no files, its old ones or another member's, and keep its process running."""
    if len(simulation.names) < 2:
        return
    name = min(simulation.damaged_names, default=simulation.rng.choice(simulation.names))
    simulation.damaged_names.add(name)
    source_name = simulation.rng.choice([name, simulation.rng.choice(simulation.names)])
    files = {
        key: value for key, value in simulation.disks[source_name].synced_files.items() if key != "identity"
    }
    files = simulation.rng.choice([{}, files])
    simulation.schedule_action(
        simulation.rng.random() * 4, lambda: simulation.disks[name].replace_files(files)
    )


def idle_devices(simulation):
    simulation.is_idle = True
    simulation.schedule_action(5 + 3 * draw_duration(simulation), setattr, simulation, "is_idle", False)


def stop_servers_in_turn(simulation):
    interval_seconds = simulation.rng.choice([0.1, 0.5, 2.0])
    for index, name in enumerate(simulation.rng.sample(simulation.names, len(simulation.names))):
        simulation.schedule_action(index * interval_seconds, stop_server, simulation, name)


FAULTS = [
    *[cut_power_at_crash_point] * 4,
    *[partition_servers] * 2,
    *(kill_process_at_crash_point, refuse_connections),
    *(kill_processes, pause_processes, stop_servers, cut_random_links, cut_metadata_links, delay_commits),
    *(lose_messages, delay_messages, send_non_finite_steps, fill_disk, slow_down_disk, damage_disk),
]
SLOWDOWNS = [slow_down_computation, slow_down_member]  # In addition, so that they displace none of FAULTS.
# In addition, in every second block of 400 seeds.
STORAGE_FAULTS = [fail_disks, hang_disks, replace_running_disk, idle_devices, stop_servers_in_turn]


def fail_bulk_links(simulation, name):
    others = simulation.rng.choice([simulation.names, draw_servers(simulation)])
    outbound, inbound = list(product([name], others)), list(product(others, [name]))
    simulation.failed_bulk_links.update(simulation.rng.choice([outbound, inbound, outbound + inbound]))
    return simulation.failed_bulk_links.clear


def lose_large_swaps(simulation, name):
    simulation.max_swap_bytes[name] = 400
    return simulation.max_swap_bytes.clear


def hang_disk(simulation, name):
    simulation.disks[name].is_hung = True
    return lambda: setattr(simulation.disks[name], "is_hung", False)


# Each affects one server, whose heartbeats continue, and returns the function that ends it.
LASTING_FAULTS = [fail_bulk_links, fail_bulk_links, lose_large_swaps, hang_disk]


def can_lose_any_server(simulation):
    zones = [simulation.zones[name] for name in simulation.names]
    policy = simulation.policy.grow_to(get_attainable_policy(zones)).current
    return all(is_durable(others, policy) for others in combinations(zones, len(zones) - 1))


async def check_progress_during_fault(simulation):
    """Check that acks resume within 30 s of a fault, and then continue while it lasts."""
    await simulation.wait_for_full_pool()
    fault, name = simulation.rng.choice(LASTING_FAULTS), simulation.rng.choice(["s0", *simulation.names])
    simulation.fault_counts[fault.__name__] += 1
    end_fault = fault(simulation, name)
    await asyncio.sleep(25)
    for _ in range(2):
        step_count = simulation.record.step_count
        await asyncio.sleep(5)
        assert simulation.record.step_count > step_count, f"no progress during {fault.__name__} of {name}"
    end_fault()


def use_small_groups(group_size):
    """Make a pool with more members than tiles exchange them through relays."""
    return mock.patch.multiple(exchange_plan, _MAX_UNGROUPED_MEMBER_COUNT=0, _GROUP_SIZE=group_size)


def run_schedule(seed, has_steering=False):
    """Inject overlapping faults, let them end, and check every promise and that training continues."""
    simulation = Simulation(
        seed,
        server_count=(3, 4, 3, 5, 2, 3, 6, 4, 1, 7 + (seed % 30 == 29))[seed % 10],  # 8 can evict a slow one.
        device_count=16 if seed % 13 > 9 else 4,  # A member needs several steps to drop any.
        zone_count=1 + seed % 3,
        min_copies=2 if seed % 23 < 10 else None,
        min_zones=1 if seed % 29 < 12 else None,
        min_round_seconds=0.2 if seed % 11 < 5 else 0.02,  # With the shorter period, most rounds overlap.
        target_round_seconds=0.7 if seed % 13 < 6 else 0.05,  # With the latter, small delays count as slow.
        min_round_count=1 if seed % 7 else 2 * 10**8,  # Some schedules limit a round to five tokens.
    )

    if seed % 30 in (7, 13):  # Every commit then needs the last server's disk.
        simulation.zones = dict.fromkeys(simulation.names[:-1], "large") | {simulation.names[-1]: "small"}
    if seed % 19 < 6:  # Every disk, or every second one, has no space for a copy of the whole state.
        simulation.free_bytes |= dict.fromkeys(simulation.names[:: 1 + seed % 19 % 2], 0)
        simulation.fault_counts["schedules with little free space"] += 1
    simulation.has_note_keys = seed % 23 < 16
    simulation.has_instant_pings = False
    simulation.step_seconds = 0.02 if len(simulation.acks) > 4 else 0.0

    async def inject_faults():
        rng = simulation.rng
        returning = None
        if seed // 800 % 2:  # A server of an abandoned history starts during the other faults.
            simulation.fault_counts["abandoned histories"] += 1
            await abandon_history(simulation, rng.randint(1, 3))
            returning = asyncio.create_task(return_abandoned_server(simulation, rng.random() * 10))
        operator = Operator(simulation)
        if has_steering:
            simulation.add_client(operator.steer_forever())
        await asyncio.sleep(rng.random() * 4)
        faults = rng.choices(FAULTS, k=rng.randint(2, 7)) + rng.choices(SLOWDOWNS, k=rng.randint(0, 2))
        faults += [throttle_disks] * rng.randint(0, 2)
        if seed // 400 % 2:
            faults += rng.choices(STORAGE_FAULTS, k=rng.randint(1, 4))
        rng.shuffle(faults)
        for fault in faults:
            simulation.fault_counts[fault.__name__] += 1
            fault(simulation)
            await asyncio.sleep(rng.expovariate(1 / 1.2))
        await asyncio.sleep(16 if seed // 400 % 2 else 2)  # Until the last delayed fault has started.
        if returning:
            await returning
            del simulation.processes["abandoned"], simulation.disks["abandoned"]
        simulation.crash_triggers.clear()
        for process in list(simulation.processes.values()):
            process.resume()
            simulation.start_server(process.name)
        simulation.cut_links.clear()
        simulation.loss_rate = simulation.delay_rate = 0.0
        for disk in simulation.disks.values():
            disk.is_full = False
        await simulation.wait_until(
            lambda: all(
                p.is_alive and not p.member._lifecycle.state.is_leaving for p in simulation.processes.values()
            )
        )
        if seed // 400 % 2 and can_lose_any_server(simulation) and rng.random() < 0.5:
            await check_progress_during_fault(simulation)
        await simulation.check_promises()
        if has_steering:
            operator.check_ledger(simulation.processes["s0"].member.ledger)

    # With small segments, the faults also hit the deletion and the repair of the step history's copies.
    # In every second block of 1,600 seeds, four servers are enough to use relays.
    with (
        use_small_segments(8) if seed % 17 < 8 else nullcontext(),
        mock.patch.object(heartbeats, "MAX_DIRECT_PEER_COUNT", 2) if seed // 1600 % 2 else nullcontext(),
        use_small_groups(2) if seed % 31 < 12 else nullcontext(),
    ):
        simulation.run(inject_faults)
    return simulation


def count_outcomes(seed, has_steering):
    try:
        # No round and no check reads the statistics, which take a tenth of the time.
        with mock.patch.object(TrainingStatistics, "add_round", lambda *_: None):
            simulation = run_schedule(seed, has_steering)
    except Exception as error:
        print(f"seed {seed}: {error!r}", flush=True)
        return Counter(failed_schedules=1)
    record = simulation.record
    return simulation.fault_counts + Counter(
        passed_schedules=1, epochs=record.epoch, versions=record.version, steps=record.step_count
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--steering", action="store_true")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    totals = Counter()
    with ProcessPoolExecutor(arguments.workers, initializer=logging.disable) as executor:
        run_seed = partial(count_outcomes, has_steering=arguments.steering)
        for count, outcomes in enumerate(executor.map(run_seed, seeds, chunksize=5), 1):
            totals += outcomes
            if count % _PROGRESS_INTERVAL_COUNT == 0:
                print(f"{count} schedules, {totals['failed_schedules']} failed", flush=True)
    print(dict(sorted(totals.items())))
    return 1 if totals["failed_schedules"] else 0


if __name__ == "__main__":
    sys.exit(main())
