"""Failed syncs, lost history and a restored metadata store, in virtual time."""

import asyncio
import errno

import pytest

from splittune.protocol.control import SetPaused
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, hash_steps
from splittune.protocol.messages import Ack
from splittune.replication.formats.blob_file import BlobFile, write_blob_file
from splittune.replication.formats.placement import place_tiles
from splittune.replication.formats.pool_record import POOL_KEY, encode_record
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.interface import PoolMismatchError, PoolUnavailableError
from splittune.replication.lineage.read_quorum import select_survivor_reads
from splittune.replication.rounds.runner import EpochRunner
from tests.simulation.harness import Simulation
from tests.simulation.ports import SimulatedDisk
from tests.simulation.test_scenarios import run_after_warm_up

HISTORY_NAME = "history-00000000"


class WriteBackFaults:
    """Syncs as Linux does: a failure leaves the written ranges readable, and no later sync stores them."""

    def __init__(self, monkeypatch, should_fail):
        self.failure_count = 0
        dirty_ranges = {}
        write = SimulatedDisk.write

        async def record_write(disk, name, offset, buffers):
            await write(disk, name, offset, buffers)
            dirty_ranges.setdefault((disk.image, name), []).append((offset, offset + sum(map(len, buffers))))

        async def sync_ranges(disk, name):
            await disk.process.sleep(0.01)
            ranges = dirty_ranges.pop((disk.image, name), [])
            if should_fail(disk.process.name, name, ranges):
                self.failure_count += 1
                raise OSError(errno.EIO, "Input/output error")
            content = disk.image.files[name]
            synced = bytearray(disk.image.synced_files.get(name, b"").ljust(len(content), b"\0"))
            for start, end in ranges:
                synced[start:end] = content[start:end]
            disk.image.synced_files[name] = bytes(synced)

        monkeypatch.setattr(SimulatedDisk, "write", record_write)
        monkeypatch.setattr(SimulatedDisk, "sync", sync_ranges)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_copied_history_counts_only_after_a_successful_sync(monkeypatch, is_restarted):
    simulation = Simulation(20)
    failing_ids = set()
    faults = WriteBackFaults(
        monkeypatch,
        lambda member_id, name, ranges: (
            member_id in failing_ids and name == HISTORY_NAME and any(start == 0 for start, _ in ranges)
        ),
    )

    @run_after_warm_up(simulation)
    async def fail_backfill():
        await simulation.processes["s0"].member.execute_command(SetPaused(True))
        failing_ids.add("s1")
        simulation.replace_disk("s1")
        simulation.start_server("s1")
        await simulation.wait_until(lambda: faults.failure_count)
        if is_restarted:
            simulation.processes["s1"].kill()
            simulation.start_server("s1")
        await asyncio.sleep(10)
        assert not simulation.processes["s1"].member.get_status().has_full_history
        failing_ids.clear()
        await simulation.wait_for_full_pool()
        assert simulation.disks["s1"].synced_files[HISTORY_NAME] == simulation.disks["s0"].files[HISTORY_NAME]
        await simulation.processes["s0"].member.execute_command(SetPaused(False))


def test_blob_file_is_unreadable_after_a_failed_sync(monkeypatch):
    simulation = Simulation(21)
    WriteBackFaults(monkeypatch, lambda _, name, __: name == "example")

    @run_after_warm_up(simulation)
    async def write_file():
        disk = SimulatedDisk(simulation.processes["s0"], simulation.disks["s0"])
        with pytest.raises(OSError, match="Input/output error"):
            await write_blob_file(disk, "example", {"blob": b"content"})
        assert await (await BlobFile.open(disk, "example")).read_blob("blob") is None


async def restore_store_one_commit_back(simulation, history_holders=()):
    """Cut the power just after an ack, and undo its commit. Only history_holders synced its records."""
    acked_version = simulation.acked_version
    states = {}
    while simulation.acked_version <= acked_version + 1:
        record = simulation.record
        histories = {name: disk.synced_files[HISTORY_NAME] for name, disk in simulation.disks.items()}
        states[record.version] = record, histories
        await asyncio.sleep(0.001)
    await asyncio.sleep(0.03)
    assert simulation.record.version == simulation.acked_version
    simulation.cut_power(simulation.names)
    record, histories = states[simulation.acked_version - 1]
    simulation.metadata_values[POOL_KEY] = encode_record(record)
    for name, disk in simulation.disks.items():
        if name in history_holders:
            assert len(disk.files[HISTORY_NAME]) > len(histories[name])
        else:
            disk.files[HISTORY_NAME] = disk.synced_files[HISTORY_NAME] = histories[name]


@pytest.mark.parametrize("history_holders", [(), ("s0",)])
@pytest.mark.parametrize("server_count", [1, 3, 6])
def test_store_restored_one_commit_back_loses_no_acked_step(server_count, history_holders):
    simulation = Simulation(22, server_count=server_count)

    @run_after_warm_up(simulation)
    async def restore_store():
        await restore_store_one_commit_back(simulation, history_holders)
        for name in simulation.names:
            simulation.start_server(name)
            await asyncio.sleep(10)  # The first servers could form a pool without the last.


@pytest.mark.parametrize("history_holders", [(), ("s0",)])
@pytest.mark.parametrize("has_empty_disk", [False, True])
def test_store_restored_one_commit_back_loses_no_acked_step_without_a_member(history_holders, has_empty_disk):
    simulation = Simulation(25, server_count=4)

    @run_after_warm_up(simulation)
    async def restore_store():
        await restore_store_one_commit_back(simulation, history_holders)
        version = simulation.acked_version
        simulation.replace_disk("s3")
        for name in ("s0", "s1", "s2"):
            simulation.start_server(name)
        await asyncio.sleep(2)
        if has_empty_disk:
            simulation.start_server("s3")
        await simulation.wait_until(lambda: simulation.record.version > version, 40)
        assert not simulation.record.lacks_copies


def test_round_that_lacks_copies_is_neither_acked_nor_read():
    simulation = Simulation(26, server_count=3)

    @run_after_warm_up(simulation)
    async def restore_store():
        await restore_store_one_commit_back(simulation)
        simulation.start_server("s0")  # It holds every tile, but cannot commit alone.
        member = simulation.processes["s0"].member
        await simulation.wait_until(lambda: member.get_status().state == "joining", 40)
        assert member.ledger.version == simulation.acked_version
        assert simulation.record.lacks_copies
        record = member.ledger.last_records[0]
        device_key, sequence = int(record["device_key"]), int(record["sequence"])
        steps = [(ack.seed, ack.scalar) for ack in simulation.acks[device_key][: sequence - 1]]
        retry = device_key, sequence, hash_steps(EMPTY_CHAIN_HASH, steps)
        assert isinstance(member.ledger.check_sequence(*retry), Ack)
        assert member.check_sequence(*retry) is None
        with select_survivor_reads(True), pytest.raises(PoolUnavailableError, match="restoring the copies"):
            await member.wait_until_current()
        simulation.start_server("s1")
        simulation.start_server("s2")


def test_proof_on_one_disk_stops_every_server_if_all_holders_of_a_tile_are_absent():
    simulation = Simulation(23, server_count=8)

    async def restore_store():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        await restore_store_one_commit_back(simulation, ["s0"])
        record = simulation.record
        for rank in place_tiles([1], [member.zone for member in record.members])[0]:
            simulation.start_server(record.members[rank].member_id)
        await asyncio.sleep(40)
        assert [type(error) for error in simulation.errors] == [PoolMismatchError] * 4
        assert simulation.record == record
        simulation.errors.clear()

    simulation.run(restore_store)


def test_pool_restarts_without_an_absent_member_of_the_open_round():
    simulation = Simulation(24, min_copies=2)

    @run_after_warm_up(simulation)
    async def cut_power_before_commit():
        simulation.crash_triggers["before swap"] = lambda _: simulation.cut_power(simulation.names)
        await simulation.wait_until(lambda: not simulation.crash_triggers)
        simulation.start_server("s1")
        simulation.start_server("s2")
        await simulation.wait_until(lambda: len(simulation.record.members) == 2, 30)


def test_resumed_member_withholds_the_acks_of_a_round_that_lacks_copies(monkeypatch):
    # A suspended machine's clock stops, so no timeout makes it refuse its steps.
    monkeypatch.setattr(EpochRunner, "refuse_pending_work", lambda _: None)
    simulation = Simulation(27)

    @run_after_warm_up(simulation)
    async def restart_during_a_pause():
        others = [simulation.processes[name] for name in ("s1", "s2")]

        def interrupt_round(_):
            if not any(process.attempts[0].computation for process in others):
                simulation.crash_triggers["before swap"] = interrupt_round
                return
            simulation.cut_power(["s0"])
            for process in others:
                process.is_paused = True

        simulation.crash_triggers["before swap"] = interrupt_round
        await simulation.wait_until(lambda: not simulation.crash_triggers)
        simulation.start_server("s0")
        await simulation.wait_until(lambda: simulation.record.lacks_copies, 30)
        simulation.cut_power(["s0"])
        process = next(process for process in others if process.attempts[0].computation)
        computations = [attempt.computation for attempt in process.attempts if attempt.computation]
        steps = [
            step for computation in computations for step in computation.steps if not step.outcome.done()
        ]
        process.resume()
        await simulation.wait_until(lambda: process.replica_version == simulation.record.version, 10)
        assert steps and simulation.record.lacks_copies
        assert not any(step.outcome.done() and isinstance(step.outcome.result(), Ack) for step in steps)
        for process in others:
            process.resume()
        simulation.start_server("s0")


async def stop_the_only_holder_of_a_rolled_forward_round(simulation):
    """Let s0 alone log and commit a round, then run only s1 and s2. Return the last acked record."""
    simulation.crash_triggers["before swap"] = lambda _: simulation.cut_power(simulation.names)
    await simulation.wait_until(lambda: not simulation.crash_triggers)
    record = simulation.record
    open_names = {LogEntry(kind, record.epoch, record.version + 1).file_name for kind in EntryKind}
    for name in ("s1", "s2"):
        files = simulation.disks[name].files
        simulation.replace_disk(name, {key: files[key] for key in sorted(files.keys() - open_names)})
    simulation.start_server("s0")
    await simulation.wait_until(lambda: simulation.record.lacks_copies, 30)
    simulation.cut_power(["s0"])
    for name in ("s1", "s2"):
        simulation.start_server(name)
    await asyncio.sleep(10)
    return record


def test_logs_keep_the_acked_version_until_its_successor_has_all_copies():
    simulation = Simulation(28, snapshot_interval_versions=1)

    @run_after_warm_up(simulation)
    async def interrupt_roll_forward():
        record = await stop_the_only_holder_of_a_rolled_forward_round(simulation)
        file_name = LogEntry(EntryKind.SNAPSHOT, record.epoch, record.snapshot_version).file_name
        assert all(file_name in simulation.disks[name].files for name in ("s1", "s2"))
        simulation.start_server("s0")
        await simulation.wait_for_acks()
        assert file_name not in simulation.disks["s1"].files


def test_server_syncs_a_pool_id_that_its_killed_predecessor_only_wrote():
    simulation = Simulation(31, server_count=3)

    @run_after_warm_up(simulation)
    async def restart_with_unsynced_pool_id():
        simulation.cut_power(["s1"])
        simulation.replace_disk("s1", {"identity": simulation.disks["s1"].files["identity"]})
        simulation.disks["s1"].synced_files.clear()
        simulation.start_server("s1")
        await simulation.wait_for_full_pool()
        assert "identity" in simulation.disks["s1"].synced_files


def test_failed_sync_at_startup_keeps_the_only_copy(monkeypatch):
    simulation = Simulation(32, server_count=1, snapshot_interval_versions=1000)

    @run_after_warm_up(simulation)
    async def restart_with_failing_syncs():
        simulation.crash_triggers["after swap"] = lambda name: simulation.cut_power([name])
        await simulation.wait_until(lambda: not simulation.crash_triggers)
        names = set(simulation.disks["s0"].files)
        faults = WriteBackFaults(monkeypatch, lambda _, name, ranges: name in names and not ranges)
        simulation.start_server("s0")
        await simulation.wait_until(lambda: faults.failure_count == 2)
        await simulation.wait_for_acks()


def test_servers_without_an_acked_round_do_not_abort_it_after_a_restore_of_the_store():
    # Each tile's fourth holder misses the round. Those four have every tile, and could form an epoch.
    simulation = Simulation(33, server_count=16, snapshot_interval_versions=1000)
    lacking_names = ["s0", "s1", "s10", "s11"]

    @run_after_warm_up(simulation)
    async def restore_store():
        await restore_store_one_commit_back(simulation)
        record = simulation.record
        file_name = LogEntry(EntryKind.ROUND, record.epoch, record.version + 1).file_name
        assert all(file_name in disk.synced_files for disk in simulation.disks.values())
        for name in lacking_names:
            del simulation.disks[name].files[file_name], simulation.disks[name].synced_files[file_name]
        for name in ["s2", *lacking_names]:
            simulation.start_server(name)
            await asyncio.sleep(0.5)
        await asyncio.sleep(10)
        assert simulation.record == record
        for name in simulation.names:
            simulation.start_server(name)
