"""A server that lags behind a ticket must not report a rollback."""

import asyncio
import contextlib

import pytest

from splittune.common.signing import Ticket
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, hash_steps
from splittune.replication.formats.ticket_evidence import read_ticket_position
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


@pytest.mark.xfail(strict=True, reason="only the first ticket of a stop is stored (journal/0538)")
def test_later_ticket_that_is_shown_during_a_stop_is_stored():
    simulation = Simulation(62)

    @run_after_warm_up(simulation)
    async def send_tickets():
        process = simulation.processes["s0"]
        member, metadata = process.member, process.member._metadata
        detector = RollbackDetector(member, member.wait_until_current)
        process.create_task(detector.commit_evidence_forever(metadata))
        fields = {"job_id": JOB_ID, "device_key": 1, "sequence": 1, "chain_hash": EMPTY_CHAIN_HASH}
        for version in (10_000, 20_000):
            ticket = Ticket(**fields, version=version, issued_at_seconds=0.0)
            await process.create_task(detector.check_ticket("device", ticket, is_diverged=False))
            await asyncio.sleep(5)
        assert await process.create_task(read_ticket_position(metadata)) == (0, 20_000)
