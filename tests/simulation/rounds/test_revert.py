"""The round of a revert. `check_promises` compares every version with a replay that includes the reverts."""

import asyncio
from collections import Counter
from contextlib import suppress
from itertools import chain, islice

import pytest

from splittune.protocol.control import DeleteCheckpoint, PinCheckpoint
from splittune.protocol.step_records import get_parent_versions
from splittune.replication.exchange.broadcast import UpdateBroadcast
from splittune.replication.interface import PoolUnavailableError
from tests.simulation.harness import Simulation
from tests.simulation.steering import Operator

# Each one that a round without steps reaches.
CRASH_POINTS = [
    *(f"send {topic}" for topic in ("OPEN", "PROPOSAL", "PLAN", "SCORES", "DURABLE", "COMMITTED")),
    *("stage", "write round", "sync round", "before swap", "after swap", "apply"),
]


async def train_past_checkpoint(simulation, operator):
    await simulation.wait_for_full_pool()
    await simulation.wait_for_acks()
    checkpoint = await operator.pin_checkpoint()
    await simulation.wait_for_acks()
    return checkpoint


def run_crashed_revert(seed, crash_point, is_whole_pool):
    """Return [whether the only attempt has committed], or [] if no server has crashed."""
    simulation, outcomes = Simulation(seed, server_count=3 + seed % 3), []
    operator = Operator(simulation)

    def cut_power(name):
        simulation.cut_power(simulation.names if is_whole_pool else [name])

    @simulation.run
    async def run_scenario():
        checkpoint = await train_past_checkpoint(simulation, operator)
        simulation.is_idle = True  # The next round is then the revert's.
        await asyncio.sleep(3)
        process = simulation.processes[simulation.rng.choice(simulation.names)]
        simulation.crash_triggers[crash_point] = cut_power
        attempt = operator.attempt_revert(process.member, checkpoint.version, simulation.record.version)
        await asyncio.wait([task := process.create_task(attempt)], timeout=5)
        is_acked = task.done() and not task.cancelled() and task.exception() is None
        task.cancel()
        simulation.crash_triggers.clear()
        simulation.is_idle = False
        for name in simulation.names:
            simulation.start_server(name)
        await simulation.check_promises()
        revert_count = len(simulation.processes["s0"].member.ledger.reverts)
        assert is_acked <= revert_count <= 1
        outcomes.extend([bool(revert_count)] * simulation.fault_counts[f"crash at {crash_point}"])

    return outcomes


@pytest.mark.parametrize("is_whole_pool", [False, True])
def test_crash_at_any_point_leaves_one_of_the_two_states(is_whole_pool):
    outcomes = Counter()
    for crash_point in CRASH_POINTS:
        runs = (run_crashed_revert(seed, crash_point, is_whole_pool) for seed in range(20))
        results = list(islice(chain.from_iterable(runs), 2))
        assert len(results) == 2, f"no crash at {crash_point}"
        outcomes.update(results)

    assert outcomes[True] and outcomes[False]


@pytest.mark.parametrize("seed", range(4))
def test_revert_under_load_aborts_no_round_and_admits_no_step_of_the_old_weights(seed, monkeypatch):
    async def stage_slowly(broadcast, *arguments):  # The next round then admits steps before it has ended.
        if broadcast.local_updates[0] and broadcast._channel.rank == 2:
            await asyncio.sleep(0.3)
        await stage_updates(broadcast, *arguments)

    stage_updates = UpdateBroadcast.stage_updates
    monkeypatch.setattr(UpdateBroadcast, "stage_updates", stage_slowly)
    simulation = Simulation(seed, server_count=4, device_count=32, min_round_seconds=0.02)
    operator = Operator(simulation)

    @simulation.run
    async def run_scenario():
        checkpoint, epoch = await train_past_checkpoint(simulation, operator), simulation.record.epoch
        simulation.processes["s3"].send_delay_seconds = 0.1 * (seed % 2)
        reverts = [await operator.revert_weights(checkpoint.version) for _ in range(5)]
        await simulation.check_promises()

        member = simulation.processes["s0"].member
        records = (await member.history.read_stored_steps(1, member.ledger.step_count)).records
        assert simulation.record.epoch == epoch and list(member.ledger.reverts) == reverts
        assert simulation.fault_counts["stale steps"]
        for revert in reverts:
            assert (records["scored_version"] != revert.version - 1).all()
            assert (get_parent_versions(records) < revert.version).sum() == revert.step_count


def test_next_rounds_compute_while_a_revert_is_logged_and_drop_its_duplicates():
    simulation = Simulation(0, device_count=16, min_round_seconds=0.02)
    operator = Operator(simulation)

    @simulation.run
    async def run_scenario():
        checkpoint = await train_past_checkpoint(simulation, operator)
        process, after_version = simulation.processes["s0"], simulation.record.version
        member = process.member
        for disk in simulation.disks.values():
            disk.latency_seconds = 0.5
        attempt = asyncio.create_task(operator.attempt_revert(member, checkpoint.version, after_version))
        while not (first := next((a for a in process.attempts if a.events.is_revert), None)):
            await asyncio.sleep(0.001)
        member.replacements[checkpoint.sha256] = first._broadcast.local_updates
        duplicate = asyncio.create_task(member.execute_command(first.plan.get_revert()))
        await simulation.wait_until(lambda: process.attempts[-1].channel.version > first.channel.version + 1)

        assert simulation.record.version < first.channel.version
        epoch, revert = simulation.record.epoch, await attempt
        assert await duplicate <= revert.version + 2
        await simulation.check_promises()
        assert member.ledger.reverts == (revert,) and simulation.record.epoch == epoch


def test_member_without_the_checkpoint_cannot_block_the_pool_or_keep_other_weights():
    simulation = Simulation(0, server_count=5)
    operator = Operator(simulation)

    @simulation.run
    async def run_scenario():
        checkpoint, epoch = await train_past_checkpoint(simulation, operator), simulation.record.epoch
        operator.omission_rate = 1.0
        for _ in range(4):
            with suppress(PoolUnavailableError):
                member = simulation.processes["s1"].member
                await operator.attempt_revert(member, checkpoint.version, member.ledger.version)
            await simulation.wait_for_acks()

        assert simulation.record.epoch > epoch
        await simulation.check_promises()


def test_log_repeats_a_revert_whose_checkpoint_is_deleted():
    simulation = Simulation(0, snapshot_interval_versions=1000)
    operator = Operator(simulation)

    @simulation.run
    async def run_scenario():
        revert = await operator.revert_weights((await train_past_checkpoint(simulation, operator)).version)
        member = simulation.processes["s0"].member
        for command in (PinCheckpoint(None), DeleteCheckpoint(revert.undo_version)):
            await member.execute_command(command)
        assert member.ledger.control.checkpoint_catalog.checkpoints == ()
        assert simulation.record.snapshot_version < revert.checkpoint_version

        simulation.cut_power(simulation.names)
        simulation.replace_disk("s0")
        for name in simulation.names:
            simulation.start_server(name)
        await simulation.check_promises()
        assert simulation.processes["s0"].member.ledger.reverts == (revert,)
