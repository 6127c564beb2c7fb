"""A server that lags behind a ticket must not report a rollback."""

import asyncio
import contextlib

import pytest

from splittune.common.signing import Ticket
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, hash_steps
from splittune.replication.interface import PoolUnavailableError
from splittune.server.admission.rollback import RollbackDetector
from tests.simulation.harness import JOB_ID, Simulation
from tests.simulation.test_scenarios import run_after_warm_up


@pytest.mark.parametrize("cut_names", [[], ["s1", "s2"], ["metadata"], ["s1", "s2", "metadata"]])
def test_lagging_server_reports_no_rollback(cut_names):
    simulation = Simulation(61)
    lagging_count = 0

    async def check_ticket(process, detector):
        nonlocal lagging_count
        acks = simulation.acks[1]
        ticket = Ticket(
            job_id=JOB_ID,
            device_key=1,
            sequence=len(acks) + 1,
            chain_hash=hash_steps(EMPTY_CHAIN_HASH, ((ack.seed, ack.scalar) for ack in acks)),
            version=simulation.committed_version,
            issued_at_seconds=0.0,
        )
        lagging_count += process.member.ledger.version < ticket.version
        with contextlib.suppress(PoolUnavailableError):
            await detector.check_ticket("device", ticket, is_diverged=True)

    @run_after_warm_up(simulation)
    async def send_tickets():
        process = simulation.processes["s0"]
        detector = RollbackDetector(process.member, process.member.wait_until_current)
        simulation.cut_links.update(link for name in cut_names for link in (("s0", name), (name, "s0")))
        simulation.schedule_action(6, simulation.cut_links.clear)
        checks = []
        for _ in range(500):
            checks.append(process.create_task(check_ticket(process, detector)))
            await asyncio.sleep(0.02)
        await asyncio.gather(*checks)
        assert lagging_count and not detector.has_uncommitted_evidence
