"""Rounds whose computation starts before the previous round has committed, in virtual time."""

import asyncio
import gc
from collections import Counter

import pytest

from splittune.job import server_cost
from splittune.job.training_settings import UNLIMITED_TOKEN_BUDGET
from splittune.protocol.control import SetPaused
from splittune.protocol.messages import Ack, RefusalCause
from splittune.replication.exchange.channel import RoundChannel
from splittune.replication.rounds.attempt import RoundAttempt
from splittune.replication.rounds.computation import Computation
from tests.simulation.harness import Simulation, StepQueue
from tests.simulation.test_scenarios import run_after_warm_up


def create_busy_pool(seed, **settings):
    return Simulation(seed, device_count=24, min_round_seconds=0.02, max_staleness_versions=20, **settings)


def test_most_rounds_are_computed_on_staged_weights():
    simulation = create_busy_pool(40)

    @run_after_warm_up(simulation)
    async def count_overlaps():
        version = simulation.record.version
        simulation.fault_counts.clear()
        await simulation.wait_until(lambda: simulation.record.version >= version + 50)
        overlapped_count = simulation.fault_counts["overlapped computations"]
        assert overlapped_count > 50 * len(simulation.names) * 2 / 3  # Some members have no step in a round.
        assert overlapped_count > 0.95 * simulation.fault_counts["computations"]


def test_computation_starts_within_a_round_trip_of_its_proposal(monkeypatch):
    simulation, reports = create_busy_pool(42, token_budget=UNLIMITED_TOKEN_BUDGET), []

    @run_after_warm_up(simulation)
    async def collect_reports():
        monkeypatch.setattr(StepQueue, "record_round", lambda _, report: reports.append(report))
        await simulation.wait_for_acks(20)

    # A message takes up to 10 ms.
    assert 0 < max(report.phase_seconds["propose"] for report in reports) < 0.02


@pytest.mark.parametrize(("is_large_back", "expected_round_count"), [(False, 3), (True, 2)])
def test_slow_commits_do_not_delay_the_exchange(monkeypatch, is_large_back, expected_round_count):
    if is_large_back:
        monkeypatch.setattr(server_cost, "LARGE_BACK_WEIGHT_COUNT", 0)
    simulation = create_busy_pool(42)

    @run_after_warm_up(simulation)
    async def block_commits():
        for disk in simulation.disks.values():
            disk.latency_seconds = 3.0
        await asyncio.sleep(1)
        for process in simulation.processes.values():
            assert len(process.attempts) == expected_round_count
            assert all(attempt.events.is_staged.is_set() for attempt in process.attempts)
        for disk in simulation.disks.values():
            disk.latency_seconds = 0.01


@pytest.mark.parametrize("seed", range(4))
def test_abort_returns_the_steps_of_all_rounds_and_keeps_the_oldest_computation(seed):
    simulation = create_busy_pool(seed, min_copies=2)

    @run_after_warm_up(simulation)
    async def abort_open_round():
        # Some rounds of this pool have no step on either survivor.
        while not (
            (attempts := simulation.processes["s0"].attempts)
            and attempts[0].computation
            and not attempts[0].updates
        ):
            await asyncio.sleep(0.001)
        simulation.disks["s2"].latency_seconds = 1000.0
        survivors = [simulation.processes[name] for name in ("s0", "s1")]
        await asyncio.sleep(0.5)
        assert all(process.queue.scored_version > simulation.record.version for process in survivors)
        steps = [
            step
            for process in survivors
            for attempt in process.attempts
            for step in attempt.proposer.admission_results
        ]
        computations = [process.attempts[0].computation for process in survivors]
        assert steps and any(computations)
        version = simulation.record.version
        simulation.kill_process("s2")
        simulation.disks["s2"].latency_seconds = 0.01
        while not all(
            process.attempts and process.member.get_status().aborted_round_count for process in survivors
        ):
            await asyncio.sleep(0.001)
        assert [process.attempts[0].computation for process in survivors] == computations
        await simulation.wait_until(lambda: all(step.outcome.done() for step in steps), 0.55)
        assert all(process.member.get_status().aborted_round_count == 1 for process in survivors)
        outcomes = [step.outcome.result() for step in steps]  # Delayed duplicates are rejected.
        min_ticket_version = version + 1 - simulation.settings.max_staleness_versions
        for step, outcome in zip(steps, outcomes, strict=True):  # A delayed upload may be stale on arrival.
            if isinstance(outcome, RefusalCause):
                assert outcome is RefusalCause.STALE and step.ticket_version < min_ticket_version
        assert max(ack.scored_version for ack in outcomes if isinstance(ack, Ack)) <= version + 1
        for computation in filter(None, computations):
            acked_versions = [step.outcome.result().scored_version for step in computation.steps]
            assert acked_versions == [version - score.version_lag for score in await computation.get_scores()]


def test_no_step_commits_after_a_pause_that_an_open_round_contains():
    simulation = create_busy_pool(41)

    @run_after_warm_up(simulation)
    async def pause_job():
        member = simulation.processes["s1"].member
        for _ in range(5):
            version = await member.execute_command(SetPaused(True))
            await asyncio.sleep(0.5)
            assert member.ledger.last_records["scored_version"].max() < version
            await member.execute_command(SetPaused(False))
            await simulation.wait_for_acks(1)


@pytest.mark.parametrize("step_seconds", [0.0, 0.2])  # The latter truncates rounds.
def test_finished_rounds_are_freed_without_the_garbage_collector(step_seconds):
    simulation = create_busy_pool(43)

    def count_finished_rounds():
        """Return the number of objects of each type that belong to no open round."""
        attempts = [attempt for process in simulation.processes.values() for attempt in process.attempts]
        open_ids = {id(item) for a in attempts for item in (a, a.computation, a.channel)}
        types = Computation, RoundAttempt, RoundChannel
        return Counter(type(x) for x in gc.get_objects() if type(x) in types and id(x) not in open_ids)

    @run_after_warm_up(simulation)
    async def run_rounds():
        simulation.processes["s2"].step_seconds = step_seconds
        gc.collect()
        gc.disable()
        try:
            initial_counts = count_finished_rounds()
            await simulation.wait_for_acks(20)
            # Each holds megabytes of uploads or tiles. A member may also have its next round's channel.
            assert count_finished_rounds() <= initial_counts + Counter({RoundChannel: len(simulation.names)})
            assert bool(simulation.fault_counts["truncated computations"]) == bool(step_seconds)
        finally:
            gc.enable()
