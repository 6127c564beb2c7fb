"""A member whose weights are wrong neither judges uploads nor passes its weights on."""

import asyncio

import pytest

from splittune.engine.interface import NonFiniteStepsError
from splittune.protocol.control import SetPaused
from splittune.protocol.messages import Rejection, RejectionCause
from splittune.replication.interface import PendingStep
from tests.simulation.harness import Simulation
from tests.simulation.ports import NON_FINITE_ACTIVATIONS, SimulatedTrainer
from tests.simulation.test_scenarios import run_after_warm_up

HUGE_WEIGHT = 1 << 60


@pytest.fixture(autouse=True)
def hash_weights_when_written(monkeypatch):
    """Like the engine, whose digest misses a bit that flips after a tile's last write."""

    def wrap_write(write):
        async def write_and_hash(trainer, *arguments):
            await write(trainer, *arguments)
            trainer.digest = await compute_digest(trainer)

        return write_and_hash

    async def get_digest(trainer):
        return getattr(trainer, "digest", None) or await compute_digest(trainer)

    compute_digest = SimulatedTrainer.compute_digest
    monkeypatch.setattr(SimulatedTrainer, "compute_digest", get_digest)
    for name in ("commit_version", "advance_tiles"):
        monkeypatch.setattr(SimulatedTrainer, name, wrap_write(getattr(SimulatedTrainer, name)))


@pytest.fixture
def rejected_uploads(monkeypatch):
    uploads, set_outcome = [], PendingStep.set_outcome

    def record_outcome(step, outcome):
        if isinstance(outcome, Rejection) and outcome.cause == RejectionCause.INVALID_PAYLOAD:
            uploads.append(step.payload.plus)
        set_outcome(step, outcome)

    monkeypatch.setattr(PendingStep, "set_outcome", record_outcome)
    return uploads


async def corrupt_weight(simulation, name, value):
    """Change a weight between two rounds, and return once the pool has repaired it."""
    process = simulation.processes[name]
    await process.member.execute_command(SetPaused(True))
    await asyncio.sleep(1)
    command = process.create_task(process.member._runner.commit_commands([SetPaused(False)]))
    await command
    async with process.member.hold_version():
        process.trainer.weights[1] = (process.trainer.weights[1][0], value)
    epoch = simulation.record.epoch
    await simulation.wait_until(lambda: simulation.record.commit_epoch > epoch)
    await simulation.wait_for_acks()
    await simulation.wait_for_full_pool()
    simulation.checkpoints.clear()  # No digest covers a read between the change and the next write.


@pytest.mark.parametrize(("server_count", "name"), [(1, "s0"), (2, "s0"), (3, "s0"), (3, "s2"), (6, "s4")])
def test_member_with_a_huge_weight_rejects_no_upload(monkeypatch, rejected_uploads, server_count, name):
    simulation = Simulation(1, server_count=server_count, device_count=60, snapshot_interval_versions=1000)
    compute_steps = SimulatedTrainer.compute_steps

    async def compute_with_overflow(trainer, version, payloads, *arguments):
        if trainer.weights[1][1] >= HUGE_WEIGHT:
            simulation.fault_counts["overflows"] += 1
            raise NonFiniteStepsError(range(len(payloads)))
        return await compute_steps(trainer, version, payloads, *arguments)

    monkeypatch.setattr(SimulatedTrainer, "compute_steps", compute_with_overflow)

    @run_after_warm_up(simulation)
    async def corrupt_member():
        await corrupt_weight(simulation, name, HUGE_WEIGHT)

    assert not rejected_uploads
    assert 1 <= simulation.fault_counts["overflows"] <= 3  # The open rounds of one epoch.


@pytest.mark.parametrize(("server_count", "device_count"), [(1, 1), (3, 1), (3, 8)])
def test_upload_that_is_non_finite_on_confirmed_weights_is_rejected(
    rejected_uploads, server_count, device_count
):
    simulation = Simulation(
        2, server_count=server_count, device_count=device_count, max_staleness_versions=50
    )

    @run_after_warm_up(simulation)
    async def send_uploads():
        simulation.non_finite_rate, member_counts = 1.0, set()
        await simulation.wait_until(
            lambda: (
                member_counts.add(len(simulation.record.members)) or len(rejected_uploads) > 3 * device_count
            )
        )
        simulation.non_finite_rate = 0.0
        assert member_counts == {server_count}

    assert set(rejected_uploads) == {NON_FINITE_ACTIVATIONS}


@pytest.mark.parametrize("seed", range(8))  # They differ in the age of the last snapshot, among other things.
@pytest.mark.parametrize("name", ["s0", "s1"])
def test_committed_data_decides_a_tie_of_digests(monkeypatch, name, seed):
    simulation, add_updates = Simulation(seed, server_count=2), SimulatedTrainer._add_updates

    async def add_wrong_updates(trainer, updates):
        await add_updates(trainer, updates)
        if trainer.process.name == name:
            monkeypatch.setattr(SimulatedTrainer, "_add_updates", add_updates)
            trainer.weights[1] = (1, 2)

    @run_after_warm_up(simulation)
    async def corrupt_commit():
        epoch = simulation.record.epoch
        monkeypatch.setattr(SimulatedTrainer, "_add_updates", add_wrong_updates)
        # The wrong member learns of the tie last, so it still offers its weights to the other.
        simulation.processes["s1" if name == "s0" else "s0"].send_delay_seconds = 0.1 * (seed % 2)
        await simulation.wait_until(lambda: simulation.record.commit_epoch > epoch, 30)
        simulation.checkpoints.clear()
