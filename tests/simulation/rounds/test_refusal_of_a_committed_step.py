"""A step whose round a server aborts although the pool commits it returns to that server's queue."""

import asyncio
import dataclasses
from unittest.mock import MagicMock

import pytest

from splittune.common.signing import Ticket
from splittune.job.pool_settings import PoolSettings
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, hash_payload
from splittune.protocol.messages import RefusalCause, StepPayload
from splittune.server.admission.steps import StepService
from splittune.server.interface import Upload, build_refusal
from tests.simulation.harness import Simulation
from tests.simulation.rounds.test_admission import CALLER


@pytest.mark.parametrize("cause", [RefusalCause.STALE, RefusalCause.OVERLOADED])
def test_queue_does_not_refuse_a_step_that_the_ledger_contains(cause):
    simulation = Simulation(0)
    payload = StepPayload(note_lengths=b"", labels=bytes(4), plus=bytes(8), minus=b"")

    async def submit_step():
        await simulation.wait_for_full_pool()
        member, scheduler = simulation.processes["s0"].member, MagicMock()
        scheduler.reserve_slot.return_value = build_refusal(RefusalCause.OVERLOADED, 1.0)
        service = StepService(PoolSettings(), member, scheduler, MagicMock())
        ticket = MagicMock(
            Ticket, sequence=1, chain_hash=EMPTY_CHAIN_HASH, version=member.ledger.version, timeline=0
        )
        ticket.issued_at_seconds = 0.0
        upload = MagicMock(Upload, ticket=ticket, payload=payload, payload_hash=hash_payload(payload))
        upload.rejection, upload.requests_next_grant = None, False
        request = asyncio.create_task(service.submit_step(CALLER, upload))
        await asyncio.sleep(0.001)
        _, step = scheduler.enqueue_step.call_args.args
        committed_step = dataclasses.replace(step, outcome=simulation.loop.create_future())
        simulation.processes["s1"].queue.return_steps([committed_step])
        ack = await committed_step.outcome
        await member.wait_until_current()

        step.set_outcome(cause)

        assert (await request).ack == ack

    simulation.run(submit_step)
