"""Two histories of one job, and damage to the record that names the current one, in virtual time."""

import asyncio
import re
from datetime import timedelta
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from splittune.common.errors import InvalidInputError
from splittune.common.signing import Ticket
from splittune.operations.recovery.commit_record import (
    InsufficientEvidenceError,
    recover_record,
    select_last_round,
)
from splittune.operations.recovery.log_report import build_log_report
from splittune.protocol.control import RecordRollback, SetAccessConfirmed, SetPaused, SetRevoked
from splittune.protocol.identifiers import EMPTY_CHAIN_HASH, hash_steps
from splittune.replication.formats.peer_messages import FetchManifest
from splittune.replication.formats.pool_record import POOL_KEY, PoolRecord, encode_record
from splittune.replication.interface import PoolMismatchError, PoolUnavailableError
from splittune.replication.recovery.startup import check_member_id_unused
from splittune.server.admission.rollback import RollbackDetector
from tests.operations.recovery.test_simulated_recovery import TILE_SIZES, build_reports
from tests.simulation.copy_checks import list_real_copies
from tests.simulation.harness import JOB_ID, Simulation
from tests.simulation.history.test_history_handover import stop_servers
from tests.simulation.ports import SimulatedDisk, SimulatedMetadata
from tests.simulation.rollbacks import (
    abandon_history,
    execute_command,
    replace_clients,
    return_abandoned_server,
    roll_back,
    start_servers,
    take_snapshots,
)
from tests.simulation.storage.test_durability import (
    restore_store_one_commit_back,
    stop_the_only_holder_of_a_rolled_forward_round,
)
from tests.simulation.test_scenarios import run_after_warm_up


async def recover_store(simulation, lost_names=(), *, reports=None, is_erased=True, allows_loss=False):
    """Stop every server, and do what `recover-metadata` does."""
    simulation.cut_power(simulation.names)
    stored, reports = simulation.record, reports or await build_reports(simulation, lost_names)
    options = {} if is_erased else {"stored": stored}
    manifest = select_last_round(reports, TILE_SIZES, lost_names, allows_loss=allows_loss, **options)
    if is_erased:
        simulation.metadata_values.clear()
    simulation.damaged_names.update(simulation.disks)  # Not every member has logged an adopted round.
    operator = SimpleNamespace(name="", rng=simulation.rng, sleep=asyncio.sleep, reach_point=lambda _: None)
    store = SimulatedMetadata(operator, simulation)
    options = {"allows_loss": True} if allows_loss else {}
    await recover_record(store, reports, manifest, stored.base_digest, TILE_SIZES, **options)


async def take_idle_snapshots(simulation):
    simulation.is_idle = True
    await asyncio.sleep(5)
    simulation.is_idle = False
    return take_snapshots(simulation)


def pop_mismatch_errors(simulation):
    errors, simulation.errors = simulation.errors, []
    assert all(isinstance(error, PoolMismatchError) for error in errors), errors
    return list(map(str, errors))


def get_rollback_evidence(simulation):
    return simulation.processes["s0"].member.ledger.control.rollback_evidence


def list_log_files(simulation):
    disks = simulation.disks.items()
    return {(name, file) for name, disk in disks for file in disk.files if file.startswith(("round", "snap"))}


def raise_watermark(simulation, digit):
    value = simulation.metadata_values[POOL_KEY]
    assert b'"snapshot_version":1,' in value
    simulation.metadata_values[POOL_KEY] = value.replace(
        b'"snapshot_version":1', b'"snapshot_version":' + digit
    )


def test_flipped_bit_of_the_record_is_corrected():
    simulation = Simulation(70, snapshot_interval_versions=1000)

    @run_after_warm_up(simulation)
    async def flip_bit():
        simulation.cut_power(simulation.names)
        raise_watermark(simulation, b"3")
        start_servers(simulation, simulation.names)


@pytest.mark.parametrize("format_version", [3, 4])
def test_damaged_record_deletes_nothing_and_is_recovered(format_version):
    simulation = Simulation(71, snapshot_interval_versions=1000)

    @run_after_warm_up(simulation)
    async def damage_record():
        await take_idle_snapshots(simulation)
        simulation.cut_power(simulation.names)
        replace_clients(simulation)
        files, record = list_log_files(simulation), simulation.record
        simulation.metadata_values[POOL_KEY] = encode_record(replace(record, format_version=format_version))
        raise_watermark(simulation, b"2")
        start_servers(simulation, simulation.names)
        await asyncio.sleep(10)

        assert list_log_files(simulation) == files
        assert ["is damaged" in error for error in pop_mismatch_errors(simulation)] == [True] * 3
        simulation.metadata_values[POOL_KEY] = encode_record(record)
        await recover_store(simulation)
        start_servers(simulation, simulation.names)


@pytest.mark.parametrize("is_running", [False, True])
def test_server_that_proves_a_restore_within_one_epoch_stops_the_others(is_running):
    simulation = Simulation(72)

    @run_after_warm_up(simulation)
    async def restore_two_disks_and_the_store():
        snapshots, epoch = await take_idle_snapshots(simulation), simulation.record.epoch
        await simulation.wait_for_acks(12)
        assert simulation.record.epoch == epoch
        await take_idle_snapshots(simulation)
        simulation.cut_power([] if is_running else ["s2"])
        roll_back(simulation, snapshots, ["s0", "s1"])
        for names in (["s2"], ["s0", "s1"]):
            start_servers(simulation, names)
            await asyncio.sleep(30)

        assert ["is behind" in error for error in pop_mismatch_errors(simulation)] == [True] * 3
        with pytest.raises(InsufficientEvidenceError, match="member_id=s2 has proven"):
            await recover_store(simulation, ["s2"], is_erased=False)
        await recover_store(simulation, is_erased=False)
        start_servers(simulation, simulation.names)


def test_step_record_alone_stops_the_servers_that_lack_its_round():
    simulation = Simulation(73, device_count=1)

    async def restore_one_commit_back():
        await simulation.wait_for_acks()
        snapshots, record = await take_idle_snapshots(simulation), simulation.record
        await simulation.wait_for_acks()
        history = {"history-00000000": simulation.disks["s2"].files["history-00000000"]}
        roll_back(simulation, snapshots, simulation.names)
        simulation.replace_disk("s2", snapshots.files_by_name["s2"] | history)
        for names in (["s2"], ["s0", "s1"]):
            start_servers(simulation, names)
            await asyncio.sleep(15)

        assert len(pop_mismatch_errors(simulation)) == 3 and simulation.record.version == record.version

    simulation.run(restore_one_commit_back)


@pytest.mark.parametrize("is_released_record", [False, True])
def test_server_that_logged_a_lost_revocation_stops_the_pool(is_released_record, monkeypatch):
    simulation = Simulation(74, server_count=4, min_copies=2)
    if is_released_record:
        monkeypatch.setattr(PoolRecord, "build_next_branches", lambda *_, **__: b"")

    async def lose_revocation():
        await simulation.wait_for_acks()
        for command in (RecordRollback(previous_timeline=0, timeline=1), SetAccessConfirmed()):  # A restore.
            await execute_command(simulation, command)
        snapshots = await take_idle_snapshots(simulation)
        monkeypatch.undo()
        simulation.stop_clients()
        await execute_command(simulation, SetRevoked(["stolen"]))
        await asyncio.sleep(1)
        simulation.cut_power(simulation.names)
        roll_back(simulation, snapshots, ["s0", "s1"])
        replace_clients(simulation)
        start_servers(simulation, ["s0", "s1"])
        await simulation.wait_for_acks(8)
        files = dict(simulation.disks["s2"].files)
        simulation.start_server("s2")
        member = simulation.processes["s0"].member
        async with asyncio.timeout(10):
            await member._context.signal.wait_until(member.get_pending_rollback)
        assert member.get_rollback_evidence()  # So it exports no checkpoint before the stop has committed.
        await asyncio.sleep(10)

        assert "member_id='s2'" in get_rollback_evidence(simulation)
        assert len(pop_mismatch_errors(simulation)) == 1 and simulation.disks["s2"].files == files
        with pytest.raises(InsufficientEvidenceError, match=r"different histories.*s0.*s1.*lacks.*s2.*s3"):
            await recover_store(simulation)

    simulation.run(lose_revocation)


@pytest.mark.parametrize("epoch_count", [1, 3])
def test_server_of_an_abandoned_history_exits_alone_and_no_recovery_selects_it(epoch_count):
    simulation = Simulation(75)

    @run_after_warm_up(simulation)
    async def return_and_recover():
        await abandon_history(simulation, epoch_count)
        await simulation.wait_for_acks()
        await return_abandoned_server(simulation)
        await recover_store(simulation)
        start_servers(simulation, simulation.names)
        await return_abandoned_server(simulation)


def test_server_that_was_abandoned_before_the_upgrade_exits_alone(monkeypatch):
    simulation = Simulation(89)
    monkeypatch.setattr(PoolRecord, "build_next_branches", lambda *_, **__: b"")

    @run_after_warm_up(simulation)
    async def upgrade_and_return():
        await abandon_history(simulation, 3)
        monkeypatch.undo()
        await simulation.wait_for_acks()
        await return_abandoned_server(simulation)
        assert not simulation.record.is_rolled_back


def test_lost_members_that_return_after_an_accepted_loss_exit_alone():
    simulation = Simulation(76, server_count=4, min_copies=2)

    @run_after_warm_up(simulation)
    async def give_up_two_members():
        simulation.cut_power(["s0", "s1"])
        await simulation.wait_for_acks(4)
        await recover_store(simulation, ["s2", "s3"], allows_loss=True)
        replace_clients(simulation)
        for _ in range(2):  # Before the first commit, and after it.
            start_servers(simulation, simulation.names)
            await asyncio.sleep(10)
            assert len(pop_mismatch_errors(simulation)) == 2 and not get_rollback_evidence(simulation)


def test_running_server_of_another_history_supplies_no_data():
    simulation = Simulation(77, server_count=4)

    @run_after_warm_up(simulation)
    async def catch_up_beside_it():
        snapshots = await take_idle_snapshots(simulation)
        await simulation.wait_for_acks(4)
        simulation.cut_links["s3", "metadata"] += 1
        roll_back(simulation, snapshots, ["s0", "s1", "s2"])
        simulation.replace_disk("s2")
        replace_clients(simulation)
        start_servers(simulation, ["s0", "s1", "s2"])
        await simulation.wait_for_acks(8)
        simulation.cut_power(["s3"])


def test_server_that_cannot_confirm_its_peers_commits_completes_a_planned_stop():
    simulation = Simulation(87, server_count=4)

    @run_after_warm_up(simulation)
    async def stop_without_the_store():
        simulation.cut_links["s3", "metadata"] += 1
        await asyncio.sleep(10)
        simulation.processes["s3"].member.leave()
        await simulation.wait_until(lambda: not simulation.processes["s3"].is_alive, 60)


def test_server_without_the_store_gets_a_manifest_from_a_later_peer():
    simulation = Simulation(94, server_count=4, snapshot_interval_versions=1000)

    @run_after_warm_up(simulation)
    async def fetch_manifest():
        simulation.cut_links["s3", "metadata"] += 1
        await asyncio.sleep(10)
        process, peer = simulation.processes["s3"], simulation.processes["s0"].info
        context = process.member._context
        query = FetchManifest(simulation.record.commit_epoch, simulation.record.version)
        assert query.version > context.view.record.version
        assert await process.create_task(context.peers.send_request(peer, query))
        simulation.cut_links.clear()


def test_running_server_does_not_follow_a_recovered_record():
    simulation = Simulation(78, server_count=4)

    @run_after_warm_up(simulation)
    async def recover_without_a_paused_server():
        paused = simulation.processes["s3"]
        paused.is_paused = True
        simulation.names.remove("s3")
        await recover_store(simulation, ["s3"])
        start_servers(simulation, simulation.names)
        await simulation.wait_for_acks()
        paused.resume()
        await asyncio.sleep(5)
        assert pop_mismatch_errors(simulation) == [
            "a recovery has replaced the pool record; start this server again"
        ]
        simulation.start_server("s3")


@pytest.mark.parametrize("fault", ["earlier reports", "replaced disks"])
def test_recovery_refuses_reports_that_do_not_cover_the_last_round(fault):
    simulation = Simulation(79, server_count=4, min_copies=2)

    async def recover_twice():
        await simulation.wait_for_acks()
        simulation.cut_power(simulation.names)
        earlier_reports = await build_reports(simulation, [])
        await recover_store(simulation)
        start_servers(simulation, simulation.names)
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        simulation.cut_power(["s0", "s1"])
        await simulation.wait_for_acks(4)
        for name in ("s2", "s3"):
            simulation.replace_disk(name, {"identity": simulation.disks[name].files["identity"]})
        reports = await build_reports(simulation, [])
        if fault == "earlier reports":
            reports[2:] = earlier_reports[2:]

        with pytest.raises(InsufficientEvidenceError, match=re.escape("reports of ['s2', 's3'] are older")):
            await recover_store(simulation, reports=reports)
        reports = [replace(r, created_at=r.created_at - timedelta(days=2)) for r in earlier_reports]
        with pytest.raises(InsufficientEvidenceError, match="more than a day ago"):
            await recover_store(simulation, reports=reports)

    simulation.run(recover_twice)


def test_recovery_accepts_disks_that_were_emptied_and_filled_under_their_servers():
    simulation = Simulation(86)

    @run_after_warm_up(simulation)
    async def empty_disks_in_turn():
        simulation.damaged_names.update(simulation.names)
        for disk in simulation.disks.values():
            disk.replace_files({})
            await asyncio.sleep(15)
            await simulation.wait_for_full_pool()
        await recover_store(simulation)
        start_servers(simulation, simulation.names)


@pytest.mark.parametrize("crash_point", ["before swap", "write snapshot"])
def test_recovery_drops_an_unacked_round_whose_ledger_the_others_have_copied(crash_point):
    simulation = Simulation(28, snapshot_interval_versions=100)

    @run_after_warm_up(simulation)
    async def lose_its_only_copy():
        acked = await stop_the_only_holder_of_a_rolled_forward_round(simulation)
        assert simulation.record.step_count > acked.step_count
        simulation.start_server("s0")
        for process in simulation.processes.values():
            process.reach_point = lambda point: (
                point == crash_point and simulation.cut_power(simulation.names)
            )
        await simulation.wait_until(lambda: not simulation.processes["s0"].is_alive)
        simulation.replace_disk("s0")
        for name in ("s1", "s2"):  # Their snapshots of the round are torn.
            files = simulation.disks[name].files
            torn_names = [key for key in files if key.endswith(f"-{acked.version + 2:012d}")]
            if crash_point == "write snapshot":
                torn_names.append(f"snapshot-{simulation.record.epoch:08d}-{acked.version + 2:012d}")
            simulation.replace_disk(name, files | dict.fromkeys(torn_names, b"\0"))

        await recover_store(simulation, ["s0"], is_erased=False)
        assert simulation.record.manifest_hash == acked.manifest_hash
        start_servers(simulation, simulation.names)


def test_servers_that_have_only_snapshots_of_the_last_version_restart():
    simulation = Simulation(80, server_count=5)

    @run_after_warm_up(simulation)
    async def lose_the_last_manifest():
        await execute_command(simulation, SetPaused(True))
        simulation.cut_links.update((name, "metadata") for name in simulation.names)
        await asyncio.sleep(5)
        for disk in simulation.disks.values():
            disk.replace_files({k: v for k, v in disk.files.items() if not k.startswith(("round", "snap"))})
        await asyncio.sleep(15)
        simulation.cut_power(simulation.names)
        assert {file.partition("-")[0] for _, file in list_log_files(simulation)} == {"snapshot"}
        simulation.damaged_names.update(simulation.names)
        simulation.cut_links.clear()
        start_servers(simulation, simulation.names)
        await execute_command(simulation, SetPaused(False))


def test_recovery_does_not_drop_a_rolled_forward_round_that_may_have_been_acked():
    simulation = Simulation(83)

    async def lose_all_its_copies():
        await simulation.wait_for_acks(4)
        await restore_store_one_commit_back(simulation)
        simulation.start_server("s0")
        await simulation.wait_until(lambda: simulation.record.lacks_copies, 40)
        file_name = simulation.record.get_round_entry(simulation.acked_version).file_name
        for name in ("s1", "s2"):
            simulation.replace_disk(name, simulation.disks[name].files | {file_name: b"\0"})

        with pytest.raises(InsufficientEvidenceError, match="old or incomplete"):
            await recover_store(simulation, ["s0"], is_erased=False)

    simulation.run(lose_all_its_copies)


def test_disk_without_a_step_is_not_reported_under_another_job():
    simulation = Simulation(84, device_count=0)

    async def inspect_log():
        await simulation.wait_for_full_pool()
        disk = SimulatedDisk(simulation.processes["s0"], simulation.disks["s0"])
        with pytest.raises(InvalidInputError, match="does not belong to job_id=other"):
            await build_log_report(disk, "s0", "other", len(TILE_SIZES))

    simulation.run(inspect_log)


def test_server_that_answers_after_two_seconds_keeps_its_member_id():
    simulation = Simulation(85)

    @run_after_warm_up(simulation)
    async def start_twin():
        process = simulation.processes["s0"]
        process.is_paused = True
        simulation.schedule_action(2, process.resume)
        store = SimulatedMetadata(simulation.processes["s1"], simulation)
        with pytest.raises(PoolMismatchError, match="is in use"):
            await check_member_id_unused(replace(process.info, peer_address="twin"), store)


async def create_second_pool(simulation):
    await simulation.wait_for_acks()
    simulation.cut_power(simulation.names)
    simulation.metadata_values.clear()
    simulation.metadata_values[POOL_KEY] = encode_record(
        PoolRecord(pool_id="second", job_id=JOB_ID, base_digest=b"", policy=simulation.policy)
    )
    for name in ("s0", "s1"):
        simulation.replace_disk(name)


async def roll_everything_back(simulation):
    await simulation.wait_for_acks()
    snapshots = await take_idle_snapshots(simulation)
    await simulation.wait_for_acks()
    roll_back(simulation, snapshots, simulation.names)


def test_server_of_the_first_pool_stops_a_second_one():
    simulation = Simulation(81, min_copies=2)

    async def start_old_server():
        await create_second_pool(simulation)
        replace_clients(simulation)
        start_servers(simulation, ["s0", "s1"])
        await simulation.wait_for_acks()
        simulation.start_server("s2")
        await asyncio.sleep(10)
        assert len(pop_mismatch_errors(simulation)) == 1 and "'s2'" in get_rollback_evidence(simulation)

    simulation.run(start_old_server)


def test_recovery_over_an_unused_second_pool_stops_no_device():
    simulation = Simulation(88)

    @run_after_warm_up(simulation)
    async def create_pool_by_mistake():
        simulation.cut_power(simulation.names)
        record = PoolRecord(pool_id="second", job_id=JOB_ID, base_digest=simulation.record.base_digest)
        simulation.metadata_values[POOL_KEY] = encode_record(record)
        start_servers(simulation, simulation.names)
        await asyncio.sleep(5)
        assert len(pop_mismatch_errors(simulation)) == 3
        await recover_store(simulation, is_erased=False)
        assert not simulation.record.pending_rollback
        start_servers(simulation, simulation.names)


def test_pool_that_is_rolled_back_with_its_store_reuses_step_numbers_until_a_ticket_stops_it():
    """That is a stated limit: the servers read the same bytes as after a power loss (journal/0370)."""
    simulation = Simulation(82, min_copies=2)

    def list_acked_numbers():
        return {ack.step_number for acks in simulation.acks.values() for ack in acks}

    async def serve_other_devices():
        await roll_everything_back(simulation)
        lost_numbers = {number for number in list_acked_numbers() if number > simulation.record.step_count}
        device_key, acks = max(simulation.acks.items(), key=lambda item: item[1][-1].step_number)
        ticket = Ticket(
            job_id=JOB_ID,
            device_key=device_key,
            sequence=len(acks) + 1,
            chain_hash=hash_steps(EMPTY_CHAIN_HASH, ((ack.seed, ack.scalar) for ack in acks)),
            version=acks[-1].scored_version + 1,
            issued_at_seconds=0.0,
        )
        replace_clients(simulation)
        start_servers(simulation, ["s0", "s1"])
        await asyncio.sleep(10)
        assert lost_numbers and lost_numbers <= list_acked_numbers() and not get_rollback_evidence(simulation)

        process = simulation.processes["s0"]
        detector = RollbackDetector(process.member, process.member.wait_until_current)
        process.create_task(detector.commit_evidence_forever(process.member._metadata))
        await detector.check_ticket("returning", ticket, is_diverged=True)
        await asyncio.sleep(2)
        assert "acks that the pool now lacks" in get_rollback_evidence(simulation)
        step_count = simulation.record.step_count
        await asyncio.sleep(5)
        assert simulation.record.step_count == step_count

    simulation.run(serve_other_devices)


@pytest.mark.parametrize("unreachable_names", [[], ["s0", "s1"]])
def test_server_whose_store_no_recovery_has_reached_answers_no_read(unreachable_names):
    simulation = Simulation(90, min_copies=2)

    async def start_with_the_old_store():
        await simulation.wait_for_acks()
        old_store = (await take_idle_snapshots(simulation)).metadata_values
        await recover_store(simulation, ["s2"])
        start_servers(simulation, ["s0", "s1"])
        await simulation.wait_for_acks()
        simulation.stop_clients()
        simulation.start_server("s2")
        member = simulation.processes["s2"].member
        member._metadata.values = old_store
        simulation.cut_links.update((name, "s2") for name in unreachable_names)
        await asyncio.sleep(10)
        with pytest.raises(PoolUnavailableError):
            await member.wait_until_current()

    simulation.run(start_with_the_old_store)


def test_servers_whose_store_no_recovery_has_reached_form_no_epoch():
    simulation = Simulation(1, server_count=9)
    old_names, new_names = simulation.names[:4], simulation.names[4:]

    async def start_with_the_old_store():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        old_store = (await take_idle_snapshots(simulation)).metadata_values
        old_value = old_store[POOL_KEY]
        await recover_store(simulation, old_names, allows_loss=True)
        start_servers(simulation, new_names)
        await simulation.wait_for_acks()
        simulation.stop_clients()
        for name in old_names:
            simulation.start_server(name)
            simulation.processes[name].member._metadata.values = old_store
        await asyncio.sleep(20)

        assert old_store[POOL_KEY] == old_value
        for name in old_names:
            with pytest.raises(PoolUnavailableError, match="another history"):
                await simulation.processes[name].member.wait_until_current()

    simulation.run(start_with_the_old_store)


@pytest.mark.parametrize("later_disks", ["intact", "without step records", "replaced"])
def test_recovery_from_reports_that_are_all_outdated_answers_nothing(later_disks):
    simulation = Simulation(91, server_count=4, min_copies=2)

    @run_after_warm_up(simulation)
    async def reuse_reports():
        simulation.cut_power(simulation.names)
        reports = await build_reports(simulation, [])
        start_servers(simulation, ["s2", "s3"])
        await simulation.wait_for_acks()
        await recover_store(simulation, reports=reports)
        version, files = simulation.record.version, take_snapshots(simulation).files_by_name
        for name in ("s2", "s3"):
            removed_prefix = {"intact": (), "without step records": "history", "replaced": ""}[later_disks]
            simulation.replace_disk(
                name, {k: v for k, v in files[name].items() if not k.startswith(removed_prefix)}
            )

        for names in (["s0", "s1"], ["s2", "s3"]):  # The devices and the reader check every answer.
            start_servers(simulation, names)
            await asyncio.sleep(60)
            assert simulation.record.version == version

        errors = pop_mismatch_errors(simulation)
        assert ["is behind" in error for error in errors] == [True] * (0 if later_disks == "replaced" else 4)
        for name in ("s2", "s3"):
            simulation.replace_disk(name, files[name])
        await recover_store(simulation, is_erased=False)
        start_servers(simulation, simulation.names)


def test_recovery_from_reports_that_lack_only_the_last_round_is_refused_by_the_servers():
    simulation = Simulation(92)

    async def reuse_reports():
        await simulation.wait_for_acks()
        await take_idle_snapshots(simulation)
        simulation.stop_clients()
        reports, version = await build_reports(simulation, []), simulation.record.version
        command = asyncio.create_task(execute_command(simulation, SetRevoked(["stolen"])))
        while simulation.record.version == version:
            await asyncio.sleep(0.0001)
        command.cancel()
        await recover_store(simulation, reports=reports)
        start_servers(simulation, simulation.names)
        await asyncio.sleep(10)

        assert ["is behind" in error for error in pop_mismatch_errors(simulation)] == [True] * 3
        await recover_store(simulation, is_erased=False)
        assert simulation.record.version == version + 1

    simulation.run(reuse_reports)


@pytest.mark.parametrize("is_holder_lost", [False, True])
def test_outdated_reports_are_noticed_if_one_holder_continued_with_another_server(is_holder_lost):
    simulation = Simulation(95, server_count=4, min_copies=2)

    async def reuse_reports():
        await simulation.wait_for_full_pool()
        simulation.cut_power(["s3"])
        await simulation.wait_until(lambda: not simulation.record.has_holder("s3"))
        simulation.cut_power(simulation.names)
        reports = await build_reports(simulation, ["s2"] if is_holder_lost else [])
        start_servers(simulation, ["s2", "s3"])
        await simulation.wait_for_acks()
        await recover_store(simulation, ["s2"] if is_holder_lost else [], reports=reports)
        version = simulation.record.version
        start_servers(simulation, ["s0", "s1"])
        await asyncio.sleep(60)
        assert simulation.record.version == version

    simulation.run(reuse_reports)


def test_outdated_reports_are_noticed_if_only_former_members_continued():
    simulation = Simulation(96, server_count=4, min_copies=2)

    async def reuse_reports():
        await simulation.wait_for_full_pool()
        await take_idle_snapshots(simulation)
        simulation.is_idle = True
        for names in (["s2", "s3"], ["s0", "s1"]):
            await stop_servers(simulation, names)
        assert [holder.member_id for holder in simulation.record.holders] == ["s0", "s1"]
        reports, simulation.is_idle = await build_reports(simulation, []), False
        start_servers(simulation, ["s2", "s3"])
        await simulation.wait_for_acks()
        await recover_store(simulation, reports=reports)
        version = simulation.record.version
        for names in (["s0", "s1"], ["s2", "s3"]):
            start_servers(simulation, names)
            await asyncio.sleep(60)
            assert simulation.record.version == version

        assert ["is behind" in error for error in pop_mismatch_errors(simulation)] == [True] * 4
        await recover_store(simulation, is_erased=False)
        start_servers(simulation, simulation.names)
        await simulation.check_promises()

    simulation.run(reuse_reports)


def test_snapshot_that_follows_a_passed_check_does_not_make_the_report_outdated():
    simulation = Simulation(97, min_copies=2)

    @run_after_warm_up(simulation)
    async def restart_before_first_epoch():
        simulation.cut_power(["s2"])
        await simulation.wait_for_acks()
        await recover_store(simulation, ["s1"])
        simulation.max_swap_bytes |= dict.fromkeys(simulation.names, 400)  # So no epoch starts.
        start_servers(simulation, ["s0", "s2"])
        await simulation.wait_until(lambda: all("s2" in names for names in list_real_copies(simulation)))
        assert simulation.record.unchecked_reports
        simulation.cut_power(simulation.names)
        simulation.max_swap_bytes.clear()
        start_servers(simulation, simulation.names)


@pytest.mark.parametrize("remedy", ["restart", "shrink"])
def test_recovery_keeps_the_policy(remedy):
    simulation = Simulation(98, server_count=4, zone_count=2)

    @run_after_warm_up(simulation)
    async def recover_remaining_zone():
        await stop_servers(simulation, ["s1", "s3"])
        simulation.cut_power(simulation.names)
        await recover_store(simulation, allows_loss=True)
        step_count = simulation.record.step_count
        start_servers(simulation, ["s0", "s2"])
        await asyncio.sleep(20)

        assert "3 copies in 2 zones" in simulation.processes["s0"].member.get_status().detail
        assert simulation.record.step_count == step_count
        if remedy == "shrink":
            await simulation.shrink_pool("s0", 2)
        else:
            start_servers(simulation, simulation.names)


@pytest.mark.parametrize("allows_loss", [False, True])
def test_second_recovery_ends_the_wait_for_a_reported_server(allows_loss):
    simulation = Simulation(93, server_count=4)

    @run_after_warm_up(simulation)
    async def start_the_others():
        await recover_store(simulation)
        start_servers(simulation, simulation.names[1:])
        await asyncio.sleep(10)
        assert "waiting for ['s0']" in simulation.processes["s1"].member.get_status().detail
        await recover_store(
            simulation, [] if allows_loss else ["s0"], is_erased=False, allows_loss=allows_loss
        )
        start_servers(simulation, simulation.names[1:])
        await simulation.wait_for_acks()
        start_servers(simulation, simulation.names)
