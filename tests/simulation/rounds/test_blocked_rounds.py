"""Servers that send heartbeats but cannot do their part. The pool must ack while each fault lasts."""

import asyncio
import dataclasses
from collections import Counter
from functools import partial
from itertools import pairwise, permutations, product

import msgspec
import pytest

from splittune.replication.formats.peer_messages import (
    Envelope,
    FetchPart,
    LinkProbe,
    Reply,
    RoundMessage,
    Topic,
)
from splittune.replication.formats.pool_record import POOL_KEY
from splittune.replication.ports import MetadataUnavailableError
from splittune.replication.rounds.runner import EpochRunner
from tests.simulation.harness import Simulation
from tests.simulation.ports import SimulatedMetadata, SimulatedNetwork, SimulatedTrainer
from tests.simulation.test_scenarios import get_member_ids, run_after_warm_up

MAX_GAP_SECONDS = 30


def create_simulation(seed, server_count):
    """A pool of five or more has the default policy."""
    return Simulation(seed, server_count=server_count, min_copies=2 if server_count < 5 else None)


async def measure_step_gaps(simulation, duration_seconds):
    """Return the intervals between the commits of steps."""
    times, step_count = [simulation.loop.time()], simulation.record.step_count
    while simulation.loop.time() < times[0] + duration_seconds:
        await asyncio.sleep(0.1)
        if simulation.record.step_count > step_count:
            times.append(simulation.loop.time())
            step_count = simulation.record.step_count
    return [end - start for start, end in pairwise([*times, simulation.loop.time()])]


async def check_pool_continues_without(simulation, names):
    """The pool evicts names, does not try them again, and acks every device."""
    expected_ids = [name for name in simulation.names if name not in names]

    def has_committed_without_names():
        record = simulation.record
        return get_member_ids(simulation) == expected_ids and record.commit_epoch == record.epoch

    await simulation.wait_until(has_committed_without_names, MAX_GAP_SECONDS)
    epoch = simulation.record.epoch
    assert max(await measure_step_gaps(simulation, 25)) < 4
    await simulation.wait_for_acks()
    assert simulation.record.epoch == epoch


def drop_messages(patch, is_dropped):
    send = SimulatedNetwork.send

    def send_unless_dropped(network, address, header, body=b"", priority=0):
        message = msgspec.msgpack.decode(header, type=Envelope).message
        if not is_dropped(network.process.name, address, message, body):
            send(network, address, header, body, priority)

    patch.setattr(SimulatedNetwork, "send", send_unless_dropped)


@pytest.mark.parametrize("direction", ["inbound", "outbound"])
@pytest.mark.parametrize(("server_count", "names"), [(3, ["s0"]), (4, ["s3"]), (6, ["s0", "s2"])])
def test_pool_continues_without_servers_whose_bulk_connections_fail(server_count, names, direction):
    simulation = create_simulation(server_count, server_count)
    sides = (simulation.names, names) if direction == "inbound" else (names, simulation.names)

    @run_after_warm_up(simulation)
    async def fail_connections():
        simulation.failed_bulk_links.update(product(*sides))
        await check_pool_continues_without(simulation, names)
        assert "no connection in both directions" in simulation.processes[names[0]].member.get_status().detail
        simulation.failed_bulk_links.clear()


def test_failed_link_that_few_rounds_use_stalls_at_most_two_of_them(monkeypatch):
    simulation, stalled_epochs = create_simulation(6, 6), {}  # By version.

    def is_dropped(sender, address, message, body):
        if (sender, address) != ("s4", "s1") or not body:
            return False
        if isinstance(message, RoundMessage) and message.version % 20 == 0:
            return stalled_epochs.setdefault(message.version, message.epoch) == message.epoch
        return isinstance(message, LinkProbe)

    @run_after_warm_up(simulation)
    async def fail_link():
        with monkeypatch.context() as patch:
            drop_messages(patch, is_dropped)
            await asyncio.sleep(60)
            assert 1 <= len(stalled_epochs) <= 2
            assert set(simulation.names) - set(get_member_ids(simulation)) in ({"s1"}, {"s4"})


@pytest.mark.parametrize(("name", "restarted_name"), list(permutations(["s0", "s1", "s2"], 2)))
def test_blocker_in_an_epoch_of_two_is_replaced_by_a_joining_server(name, restarted_name):
    simulation = Simulation(7, min_copies=2)

    @run_after_warm_up(simulation)
    async def fail_connections():
        simulation.kill_process(restarted_name)
        await simulation.wait_for_acks()
        simulation.failed_bulk_links.update(product(simulation.names, [name]))
        simulation.start_server(restarted_name)
        await check_pool_continues_without(simulation, [name])
        simulation.failed_bulk_links.clear()


@pytest.mark.parametrize(("server_count", "restart_count"), [(5, 2), (5, 3), (5, 4), (3, 2)])
def test_member_that_restarted_servers_cannot_reach_is_replaced_by_them(server_count, restart_count):
    simulation = create_simulation(8, server_count)
    *other_names, name = simulation.names

    @run_after_warm_up(simulation)
    async def restart_servers():
        for other_name in other_names[:restart_count]:
            simulation.kill_process(other_name)
            simulation.cut_links[other_name, name] += 1
            await asyncio.sleep(1)
            simulation.start_server(other_name)
        await check_pool_continues_without(simulation, [name])
        simulation.cut_links.clear()


def test_slow_rounds_cause_no_probes_and_unanswered_ones_are_repeated_rarely(monkeypatch):
    simulation, probe_counts, reduce_tile = Simulation(9), Counter(), SimulatedTrainer.reduce_tile

    async def reduce_slowly(trainer, *arguments):
        await asyncio.sleep(1.8 if trainer.process.name != "s0" else 0)
        return await reduce_tile(trainer, *arguments)

    def count_probe(sender, receiver, message, body):
        probe_counts[sender, receiver] += isinstance(message, LinkProbe) and not message.is_reply

    @run_after_warm_up(simulation)
    async def count_probes():
        with monkeypatch.context() as patch:
            drop_messages(patch, count_probe)
            patch.setattr(SimulatedTrainer, "reduce_tile", reduce_slowly)
            await asyncio.sleep(10)
            assert probe_counts.total() == 0
            simulation.failed_bulk_links.add(("s0", "s1"))
            await asyncio.sleep(40)
            assert 0 < max(probe_counts.values()) <= 15
            simulation.failed_bulk_links.clear()


@pytest.mark.parametrize("server_count", [3, 5])
def test_pool_continues_without_a_coordinator_whose_large_writes_are_lost(server_count):
    simulation = create_simulation(1, server_count)

    @run_after_warm_up(simulation)
    async def lose_writes():
        simulation.max_swap_bytes["s0"] = 400
        await check_pool_continues_without(simulation, ["s0"])
        assert "loses large writes" in simulation.processes["s0"].member.get_status().detail
        simulation.max_swap_bytes.clear()


@pytest.mark.parametrize(
    ("zones", "names"),
    [("aaa", ["s2"]), ("aaaab", ["s4"]), ("abcabc", ["s4", "s5"]), ("abababa", ["s0", "s2", "s4", "s6"])],
)
def test_pool_continues_without_servers_whose_disks_hang(zones, names):
    simulation = Simulation(2, server_count=len(zones), min_copies=2, min_zones=1)
    simulation.zones = dict(zip(simulation.names, zones, strict=True))

    @run_after_warm_up(simulation)
    async def block_disks():
        for name in names:
            simulation.disks[name].is_hung = True
        await check_pool_continues_without(simulation, names)
        for name in names:
            simulation.disks[name].is_hung = False


def block_epochs(patch, name):
    run_epoch = EpochRunner.run_epoch

    async def run_unless_blocked(runner, record):
        if runner._context.info.member_id == name:
            await asyncio.Future()
        await run_epoch(runner, record)

    patch.setattr(EpochRunner, "run_epoch", run_unless_blocked)
    drop_messages(patch, lambda sender, _, message, body: sender == name and hasattr(message, "topic"))


def fail_commits(patch, name):
    compare_and_swap = SimulatedMetadata.compare_and_swap

    async def swap_unless_lost(metadata, key, expected, value):
        if metadata.process.name == name and key == POOL_KEY:
            await asyncio.sleep(metadata.TIMEOUT_SECONDS)
            raise MetadataUnavailableError("simulated timeout")
        return await compare_and_swap(metadata, key, expected, value)

    patch.setattr(SimulatedMetadata, "compare_and_swap", swap_unless_lost)


def drop_scores(patch, name):
    drop_messages(
        patch,
        lambda sender, _, message, body: sender == name and getattr(message, "topic", 0) == Topic.SCORES,
    )


@pytest.mark.parametrize(
    ("inject_fault", "name"),
    [(block_epochs, "s0"), (block_epochs, "s1"), (fail_commits, "s0"), (drop_scores, "s1")],
)
def test_server_whose_fault_no_probe_detects_is_tried_ever_more_rarely(monkeypatch, inject_fault, name):
    simulation = Simulation(3, min_copies=2)

    @run_after_warm_up(simulation)
    async def block_rounds():
        with monkeypatch.context() as patch:
            inject_fault(patch, name)
            gaps = await measure_step_gaps(simulation, 150)
        assert 2 < max(gaps) < MAX_GAP_SECONDS
        assert sum(gap for gap in gaps if gap > 2) < 50


@pytest.mark.parametrize("name", ["s0", "s1"])
@pytest.mark.parametrize("server_count", [4, 6])
def test_server_whose_engine_hangs_between_epochs_stays_evicted_until_it_returns(server_count, name):
    simulation = create_simulation(10, server_count)

    @run_after_warm_up(simulation)
    async def block_engine():
        trainer, is_blocked, is_released = (
            simulation.processes[name].trainer,
            asyncio.Event(),
            asyncio.Event(),
        )

        async def call_after_release(function, *arguments):
            is_blocked.set()
            await is_released.wait()
            return await function(*arguments)

        # As in `EngineTrainer`, a discard waits for the thread of a cancelled computation.
        trainer.compute_steps = partial(call_after_release, trainer.compute_steps)
        trainer.discard_staged = partial(call_after_release, trainer.discard_staged)
        await is_blocked.wait()
        simulation.kill_process(killed_name := simulation.names[-1])
        await check_pool_continues_without(simulation, [name, killed_name])
        assert max(await measure_step_gaps(simulation, 70)) < 4  # Longer than any back-off.
        is_released.set()
        await simulation.wait_for_full_pool()


@pytest.mark.parametrize(("server_count", "device_count"), [(3, 4), (5, 4), (5, 30)])
def test_long_step_is_acked_and_evicts_nobody(monkeypatch, server_count, device_count):
    simulation = Simulation(
        4, server_count=server_count, device_count=device_count, max_staleness_versions=50
    )
    compute_steps = SimulatedTrainer.compute_steps

    async def compute_with_attention(trainer, version, payloads, *arguments):
        await asyncio.sleep(20 * (max(payload.token_count for payload in payloads) / 4096) ** 2)
        return await compute_steps(trainer, version, payloads, *arguments)

    @run_after_warm_up(simulation)
    async def send_long_step():
        epoch, ack_count = simulation.record.epoch, len(simulation.acks[1])
        with monkeypatch.context() as patch:
            patch.setattr(SimulatedTrainer, "compute_steps", compute_with_attention)
            simulation.token_counts = dict.fromkeys(simulation.acks, 256) | {1: 4096}
            await simulation.wait_until(lambda: len(simulation.acks[1]) >= ack_count + 2, 300)
            simulation.token_counts = {}
        assert simulation.record.epoch == epoch


@pytest.mark.parametrize(("old_seconds", "new_seconds"), [(0.8, 10.0), (10.0, 0.8)])
def test_rolling_change_of_the_peer_timeout_evicts_nobody(old_seconds, new_seconds):
    simulation = Simulation(5, peer_timeout_seconds=old_seconds)

    @run_after_warm_up(simulation)
    async def restart_servers():
        simulation.settings = dataclasses.replace(simulation.settings, peer_timeout_seconds=new_seconds)
        for name in simulation.names:
            simulation.kill_process(name)
            simulation.start_server(name)
            await simulation.wait_for_full_pool()
            epoch = simulation.record.epoch
            await asyncio.sleep(10)
            assert simulation.record.epoch == epoch


def test_replies_that_queue_on_a_slow_link_do_not_time_out(monkeypatch):
    simulation, send, send_times = Simulation(6), SimulatedNetwork.send, [0.0]

    def send_one_reply_a_second(network, address, header, body=b"", priority=0):
        if body and isinstance(msgspec.msgpack.decode(header, type=Envelope).message, Reply):
            send_times.append(max(send_times[-1], simulation.loop.time()) + 1)
            simulation.loop.call_at(send_times[-1], send, network, address, header, body)
        else:
            send(network, address, header, body)

    @run_after_warm_up(simulation)
    async def fetch_tiles():
        peers, source = simulation.processes["s0"].member._context.peers, simulation.processes["s1"]
        with monkeypatch.context() as patch:
            patch.setattr(source.network, "send", send_one_reply_a_second.__get__(source.network))
            requests = [peers.send_request(source.info, FetchPart(0, None, 1)) for _ in range(32)]
            assert all(await asyncio.gather(*requests))
