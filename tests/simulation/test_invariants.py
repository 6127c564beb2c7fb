"""Removes each safety mechanism in turn, and checks that the schedules of the test suite detect it."""

import asyncio
import contextlib
import copy
import dataclasses
from itertools import product

import pytest
from msgspec.structs import replace

from splittune.protocol.control import SetPaused, SetRevoked
from splittune.protocol.durability import DurabilityPolicy, is_durable
from splittune.replication.cluster.peers import Peers
from splittune.replication.formats import placement
from splittune.replication.formats.log_coverage import LogCoverage
from splittune.replication.formats.pool_record import (
    LEDGER_PART,
    POOL_KEY,
    LostCommitError,
    PoolRecord,
    encode_record,
)
from splittune.replication.formats.round_log import EntryKind, LogEntry
from splittune.replication.history.step_history import StepHistory
from splittune.replication.interface import PoolMismatchError
from splittune.replication.member import Member
from splittune.replication.membership import decision as membership
from splittune.replication.rounds import commit as commit_module
from splittune.replication.rounds.attempt import RoundAttempt
from splittune.replication.rounds.commit import RoundCommit
from splittune.replication.rounds.plan import StepSelection
from splittune.replication.rounds.runner import EpochRunner
from splittune.replication.state.replica import Replica
from splittune.replication.state.session_table import SessionTable
from splittune.replication.storage import log_writer
from tests.simulation.harness import Simulation
from tests.simulation.ports import SimulatedDisk
from tests.simulation.schedules import run_schedule


def wrap_method(monkeypatch, owner, name, wrapper):
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: wrapper(original, *arguments))


def identify_round_by_version(monkeypatch):
    def resolve_rounds(original, runner, record):
        commit = runner._rounds[0].commit if runner._rounds else None
        if commit and commit.manifest_hash and record.version >= runner._rounds[0].attempt.channel.version:
            record = replace(record, manifest_hash=commit.manifest_hash)
        return original(runner, record)

    wrap_method(monkeypatch, EpochRunner, "resolve_rounds", resolve_rounds)
    # Otherwise the member finds its wrong history and exits, before the harness compares it.
    monkeypatch.setattr(StepHistory, "compare_last_records", lambda *_, **__: asyncio.sleep(0, True))


def share_mailboxes_between_epochs(monkeypatch):
    def store_message(original, peers, message, body):
        original(peers, replace(message, epoch=max(message.epoch, peers._view.record.epoch)), body)

    wrap_method(monkeypatch, Peers, "_store_round_message", store_message)


def omit_sessions_from_snapshot(monkeypatch):
    monkeypatch.setattr(SessionTable, "get_bytes", lambda _: b"")


def truncate_above_watermark(monkeypatch):
    def is_entry_obsolete(record, entry):
        return entry.kind == EntryKind.ROUND and entry.version < record.version

    monkeypatch.setattr(PoolRecord, "is_entry_obsolete", is_entry_obsolete)


def skip_sync(monkeypatch, prefix):
    async def sync_file(original, disk, name):
        if not name.startswith(prefix):
            await original(disk, name)

    wrap_method(monkeypatch, SimulatedDisk, "sync", sync_file)


def truncate_before_history_is_durable(monkeypatch):
    skip_sync(monkeypatch, "history")


def vote_before_round_is_durable(monkeypatch):
    skip_sync(monkeypatch, "round")


def skip_snapshot_after_regrouping(monkeypatch):
    def plan_storage(original, record, tile_sizes):
        storage = original(record, tile_sizes)
        return (
            dataclasses.replace(storage, watermark=record.get_next_watermark(), continues_log=True)
            if record.version
            else storage
        )

    wrap_method(monkeypatch, commit_module, "plan_storage", plan_storage)
    monkeypatch.setattr(LogCoverage, "has_all_pieces", lambda *_, **__: True)


def vote_before_snapshot_is_durable(monkeypatch):
    skip_sync(monkeypatch, "snapshot")


def commit_with_two_copies(monkeypatch):
    monkeypatch.setattr(
        placement,
        "is_durable",
        lambda zones, policy: is_durable(zones, policy.lower_to(DurabilityPolicy(2, 2))),
    )


def commit_within_one_zone(monkeypatch):
    monkeypatch.setattr(
        placement,
        "is_durable",
        lambda zones, policy: is_durable(zones, policy.lower_to(DurabilityPolicy(3, 1))),
    )


def form_epoch_with_two_members(monkeypatch):
    monkeypatch.setattr(
        PoolRecord,
        "get_required_policy",
        lambda record, settings: DurabilityPolicy(
            settings.min_member_count, record.get_policy().current.min_zone_count
        ),
    )


def form_epoch_in_one_zone(monkeypatch):
    wrap_method(
        monkeypatch,
        PoolRecord,
        "get_required_policy",
        lambda original, *arguments: original(*arguments).lower_to(DurabilityPolicy(3, 1)),
    )


def move_watermark_without_a_quorum(monkeypatch):
    async def collect_votes(original, commit, manifest_hash):
        own_version = commit._context.committed_log.get_coverage(commit._record).snapshot_version
        return max(own_version, await original(commit, manifest_hash))

    wrap_method(monkeypatch, RoundCommit, "_collect_votes", collect_votes)


def ignore_versions_of_snapshot_parts(monkeypatch):
    monkeypatch.setattr(log_writer, "get_snapshot_blob_name", lambda name, _: name)


def keep_staged_weights_after_abort(monkeypatch):
    monkeypatch.setattr(Replica, "discard_staged", lambda _: asyncio.sleep(0))


def admit_devices_of_open_rounds(monkeypatch):
    def close_selection(original, selection, *arguments):
        progress = original(selection, *arguments)
        selection._device_keys.clear()
        return progress

    wrap_method(monkeypatch, StepSelection, "close", close_selection)


def keep_computation_on_uncommitted_weights(monkeypatch):
    def pop_computation(original, runner, scored_version):
        if runner._computation:
            runner._computation.scored_version = scored_version
        return original(runner, scored_version)

    async def resolve_rounds(original, runner, record):
        computations = [open_round.attempt.computation for open_round in runner._rounds]
        await original(runner, record)
        runner._computation = next(filter(None, computations[1:]), runner._computation)

    wrap_method(monkeypatch, EpochRunner, "_pop_computation", pop_computation)
    wrap_method(monkeypatch, EpochRunner, "resolve_rounds", resolve_rounds)


def ack_before_commit(monkeypatch):
    async def collect_result(original, attempt, branch_tag):
        result = await original(attempt, branch_tag)
        ledger = copy.deepcopy(attempt._state.ledger)
        ledger.apply_update(result.updates[LEDGER_PART])
        for step in attempt.computation.steps if attempt.computation else ():
            step.set_outcome(ledger.check_sequence(step.device_key, step.sequence, step.chain_hash))
        return result

    wrap_method(monkeypatch, RoundAttempt, "collect_result", collect_result)


def write_next_snapshot_before_commit(monkeypatch):
    async def run_commit(original, commit, result):
        entry = LogEntry(EntryKind.SNAPSHOT, commit._record.epoch, commit._record.version + 2)
        await commit._context.log.write_entry(entry, {})
        return await original(commit, result)

    wrap_method(monkeypatch, RoundCommit, "run", run_commit)


def read_without_the_metadata_store(monkeypatch):
    monkeypatch.setattr(Member, "wait_until_current", lambda _: asyncio.sleep(0))


@pytest.mark.parametrize(
    "remove_mechanism",
    [
        identify_round_by_version,
        share_mailboxes_between_epochs,
        omit_sessions_from_snapshot,
        truncate_above_watermark,
        truncate_before_history_is_durable,
        vote_before_round_is_durable,
        skip_snapshot_after_regrouping,
        vote_before_snapshot_is_durable,
        commit_with_two_copies,
        commit_within_one_zone,
        form_epoch_with_two_members,
        form_epoch_in_one_zone,
        move_watermark_without_a_quorum,
        ignore_versions_of_snapshot_parts,
        keep_staged_weights_after_abort,
        admit_devices_of_open_rounds,
        keep_computation_on_uncommitted_weights,
        ack_before_commit,
        write_next_snapshot_before_commit,
        read_without_the_metadata_store,
    ],
)
def test_schedules_fail_without_the_mechanism(remove_mechanism, monkeypatch):
    remove_mechanism(monkeypatch)

    with pytest.raises((AssertionError, ValueError)):
        for seed in range(400):
            # These errors stop a server before the harness can detect a violation.
            with contextlib.suppress(LookupError, OverflowError, PoolMismatchError):
                run_schedule(seed)

    monkeypatch.undo()
    run_schedule(seed)  # The removal caused the failure.


def collect_memberships_during_partition(seed, server_count=7):
    simulation = Simulation(seed, server_count=server_count)
    memberships = set()

    async def partition_pool():
        await simulation.wait_for_full_pool()
        epoch = simulation.record.epoch
        for link in product(simulation.names[: server_count // 2], simulation.names[server_count // 2 :]):
            simulation.cut_links.update([link, link[::-1]])
        for _ in range(500):
            await asyncio.sleep(0.02)
            if simulation.record.epoch > epoch:
                memberships.add(tuple(member.member_id for member in simulation.record.members))

    simulation.run(partition_pool)
    return memberships


def test_only_a_majority_evicts_live_members(monkeypatch):
    # Without the rule the two sides race, so one seed may not show it.
    assert all(collect_memberships_during_partition(seed) == {("s3", "s4", "s5", "s6")} for seed in range(10))
    assert all(collect_memberships_during_partition(seed, 5) == {("s2", "s3", "s4")} for seed in range(10))

    monkeypatch.setattr(membership, "_has_quorum", lambda _: True)
    assert any(("s0", "s1", "s2") in collect_memberships_during_partition(seed) for seed in range(10))


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("change", ["old backup", "empty", "another pool"])
def test_pool_refuses_a_metadata_store_that_is_behind_or_foreign(change, is_restarted):
    simulation = Simulation(1)

    async def replace_metadata():
        await simulation.wait_for_acks()
        backup = simulation.record
        await simulation.wait_for_acks(3)
        if is_restarted:
            simulation.cut_power(simulation.names)
        record = backup if change == "old backup" else replace(simulation.record, pool_id="other")
        simulation.metadata_values.clear()
        if change != "empty":
            simulation.metadata_values[POOL_KEY] = encode_record(record)
        for name in simulation.names:
            simulation.start_server(name)
        await asyncio.sleep(5)

    with pytest.raises(PoolMismatchError):
        simulation.run(replace_metadata)
    assert [type(e) in (PoolMismatchError, LostCommitError) for e in simulation.errors] == [True] * 3


def test_pool_refuses_a_backup_that_lacks_only_a_confirmed_command():
    simulation = Simulation(2)

    async def restore_metadata():
        await simulation.wait_for_full_pool()
        member = simulation.processes["s0"].member
        await member.execute_command(SetPaused(True))
        simulation.stop_clients()
        await asyncio.sleep(5)
        backup = simulation.metadata_values[POOL_KEY]
        await member.execute_command(SetRevoked(["lost"]))
        simulation.cut_power(simulation.names)
        simulation.metadata_values[POOL_KEY] = backup
        simulation.start_server("s1")
        await asyncio.sleep(5)

    with pytest.raises(PoolMismatchError, match="behind this server's log"):
        simulation.run(restore_metadata)
