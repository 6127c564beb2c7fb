"""What admission learns from a member, and what it answers from a ledger that is outdated."""

import asyncio
from unittest.mock import MagicMock

import pytest

from splittune.job.pool_settings import PoolSettings
from splittune.protocol.control import SetAccessConfirmed, SetRevoked, SetTokenBudget
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, derive_device_key
from splittune.replication.rounds.plan import AdmissionResult
from splittune.server.admission.steps import StepService
from splittune.server.interface import Caller
from splittune.server.replies import REQUEST_ERRORS, convert_error
from tests.simulation.harness import Simulation
from tests.simulation.test_scenarios import run_after_warm_up

CALLER = Caller(device_id="device", device_key=derive_device_key("device"), site="")
COMMAND_PAIRS = {  # By the answer that the first command causes and the second ends.
    "revoked": (SetRevoked(["device"]), SetRevoked(["device"], is_revoked=False)),
    "finished": (SetTokenBudget(1), SetTokenBudget(10**9)),
    "paused": (SetAccessConfirmed(False), SetAccessConfirmed()),
}


async def request_grant(process):
    """Return the cause of the refusal or rejection, or "granted"."""
    service = StepService(PoolSettings(), process.member, MagicMock(), MagicMock())
    try:
        await service.begin_step(CALLER, 1, EMPTY_CHAIN_HASH, None)
    except REQUEST_ERRORS as error:
        return convert_error(error).cause
    return "granted"


@pytest.mark.parametrize("fault", ["pause", "partition"])
@pytest.mark.parametrize("cause", COMMAND_PAIRS)
def test_outdated_ledger_does_not_stop_a_device(cause, fault):
    simulation = Simulation(0, min_copies=2)

    @run_after_warm_up(simulation)
    async def run_scenario():
        member, outdated = simulation.processes["s0"].member, simulation.processes["s2"]
        first_command, second_command = COMMAND_PAIRS[cause]
        await member.execute_command(first_command)
        await outdated.member.wait_until_current()
        assert await request_grant(outdated) == cause

        if fault == "pause":
            outdated.is_paused = True
        else:
            for name in ("s0", "s1", "metadata"):
                simulation.cut_links.update([("s2", name), (name, "s2")])
        await simulation.wait_until(lambda: len(simulation.record.members) == 2)
        await asyncio.sleep(5)
        version = await member.execute_command(second_command)

        assert outdated.member.ledger.version < version
        assert await request_grant(outdated) == "unavailable"
        outdated.resume()
        simulation.cut_links.clear()
        await asyncio.sleep(5)
        await simulation.wait_for_full_pool()
        assert await request_grant(outdated) == "granted"


def test_deferred_steps_return_to_the_queue_before_the_commit():
    simulation = Simulation(0, device_count=16, min_round_count=2 * 10**8)

    @run_after_warm_up(simulation)
    async def run_scenario():
        limited_round_count = 0
        for _ in range(500):
            await asyncio.sleep(0.01)
            for process in simulation.processes.values():
                limited_round_count += process.queue.last_report.is_size_limited
                assert not any(
                    AdmissionResult.DEFERRED in attempt.proposer.admission_results.values()
                    for attempt in process.attempts
                )
        assert limited_round_count


def test_step_source_observes_every_abort():
    simulation = Simulation(0, min_copies=2)

    @run_after_warm_up(simulation)
    async def run_scenario():
        survivor = simulation.processes["s0"]
        survivor.queue.record_abort = MagicMock()
        previous_count = survivor.member.get_status().aborted_round_count
        simulation.cut_power(["s2"])
        await simulation.wait_for_acks(4)
        abort_count = survivor.member.get_status().aborted_round_count - previous_count
        assert survivor.queue.record_abort.call_count == abort_count > 0
