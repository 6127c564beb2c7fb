"""Which tickets prove a rollback: before a stop, during it and after its remedy."""

import asyncio
import contextlib

import pytest

from splittune.common.signing import Ticket
from splittune.protocol.control import RecordRollback, SetAccessConfirmed
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, hash_steps
from splittune.replication.formats.ticket_evidence import read_ticket_position
from splittune.replication.interface import PoolUnavailableError
from splittune.server.admission.rollback import RollbackDetector
from tests.simulation.harness import JOB_ID, Simulation
from tests.simulation.lineage.test_histories import recover_store, take_idle_snapshots
from tests.simulation.rollbacks import execute_command, replace_clients, roll_back, start_servers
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
        await execute_command(simulation, SetAccessConfirmed())


async def show_ticket(simulation, timeline, version):
    """Return whether the pool is stopped afterwards, and the position that a remedy must reach."""
    await simulation.wait_for_full_pool()
    process = simulation.processes["s0"]
    member, metadata = process.member, process.member._metadata
    detector = RollbackDetector(member, member.wait_until_current)
    process.create_task(detector.commit_evidence_forever(metadata))
    fields = {"job_id": JOB_ID, "device_key": 99, "sequence": 1, "chain_hash": EMPTY_CHAIN_HASH}
    ticket = Ticket(**fields, version=version, timeline=timeline, issued_at_seconds=0.0)
    await process.create_task(detector.check_ticket("device", ticket, is_diverged=True))
    await asyncio.sleep(5)
    return bool(member.get_rollback_evidence()), await process.create_task(read_ticket_position(metadata))


@pytest.mark.xfail(reason="it equals a ticket of a real restore (journal/0853)", strict=True)
def test_ticket_of_a_test_restore_does_not_stop_the_original_pool():
    simulation = Simulation(66)

    async def return_device():
        await simulation.wait_for_acks()
        timeline = simulation.record.timeline + 1  # Every restore starts a later one.
        is_stopped, _ = await show_ticket(simulation, timeline, simulation.record.version)
        assert not is_stopped

    simulation.run(return_device)


async def remedy_with_outdated_disks(simulation):
    """Return the (timeline, version) of the last commit, which stays lost."""
    snapshots, positions = [], []
    for _ in range(3):
        await simulation.wait_for_acks(8)
        snapshots.append(await take_idle_snapshots(simulation))
        positions.append((simulation.record.timeline, simulation.record.version))
    simulation.stop_clients()
    roll_back(simulation, snapshots[0], simulation.names)
    start_servers(simulation, simulation.names)
    assert await show_ticket(simulation, *positions[1]) == (True, positions[1])
    roll_back(
        simulation, snapshots[1]._replace(metadata_values={**simulation.metadata_values}), simulation.names
    )
    await recover_store(simulation, is_erased=False)
    replace_clients(simulation)
    start_servers(simulation, simulation.names)
    await simulation.wait_for_acks()
    return positions[2]


@pytest.mark.parametrize("next_event", ["erased store", "second rollback"])
def test_ticket_reveals_outdated_disks_after_a_further_recovery(next_event):
    simulation = Simulation(63)

    async def recover_twice():
        timeline, version = await remedy_with_outdated_disks(simulation)
        await simulation.wait_until(lambda: simulation.record.version > version + 1)
        if next_event == "second rollback":
            await remedy_with_outdated_disks(simulation)
        else:
            await recover_store(simulation)
            start_servers(simulation, simulation.names)

        assert not (await show_ticket(simulation, timeline, 1))[0]
        assert (await show_ticket(simulation, timeline, version))[0]
        assert (await show_ticket(simulation, timeline, version + 1))[1] >= (timeline, version + 1)

    simulation.run(recover_twice)


def test_ticket_of_a_second_rollback_to_the_same_snapshots_stops_no_remedied_pool():
    simulation = Simulation(65)

    async def remedy_twice():
        await simulation.wait_for_acks()
        first_snapshots = await take_idle_snapshots(simulation)
        _, lost_version = await remedy_with_outdated_disks(simulation)
        await simulation.wait_until(lambda: simulation.record.version > 2 * lost_version)
        last_snapshots, last_record = await take_idle_snapshots(simulation), simulation.record
        roll_back(simulation, first_snapshots, simulation.names)
        replace_clients(simulation)
        start_servers(simulation, simulation.names)
        await simulation.wait_until(lambda: simulation.record.version > lost_version)
        simulation.stop_clients()
        assert (await show_ticket(simulation, last_record.timeline, last_record.version))[0]
        values = dict(simulation.metadata_values)
        roll_back(simulation, last_snapshots._replace(metadata_values=values), simulation.names)
        for _ in range(2):
            await recover_store(simulation, is_erased=False)
        start_servers(simulation, simulation.names)
        await asyncio.sleep(10)

        assert not (await show_ticket(simulation, 0, lost_version))[0]

    simulation.run(remedy_twice)


def test_ticket_of_the_stopped_history_is_not_stored():
    simulation = Simulation(64)

    async def stop_without_a_ticket():
        await simulation.wait_for_acks()
        command = RecordRollback(previous_timeline=0, timeline=1, evidence="a disk")
        version = await execute_command(simulation, command)
        assert await show_ticket(simulation, 0, version - 1) == (True, (0, 0))
        assert await show_ticket(simulation, 0, version) == (True, (0, version))

    simulation.run(stop_without_a_ticket)
