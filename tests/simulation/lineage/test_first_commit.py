"""A pool that loses power before its first commit, in virtual time."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from splittune.operations.recovery.commit_record import InsufficientEvidenceError
from splittune.replication.formats.pool_record import POOL_KEY, encode_record
from splittune.server.api.operator_api import OperatorApi
from tests.operations.recovery.test_simulated_recovery import build_reports
from tests.simulation.harness import Simulation
from tests.simulation.lineage.test_histories import pop_mismatch_errors, recover_store
from tests.simulation.rollbacks import start_servers


async def cut_power_before_first_commit(simulation, logged_count=0):
    """Only logged_count disks keep their log entry of round 1."""
    check_record_change, records = simulation.check_record_change, []

    def undo_commit():
        if simulation.record.version:
            simulation.cut_power(simulation.names)
            simulation.metadata_values.update(records[-1])
        else:
            check_record_change()
            records.append(dict(simulation.metadata_values))

    simulation.check_record_change = undo_commit
    await simulation.wait_until(lambda: not simulation.processes["s0"].is_alive)
    simulation.check_record_change = check_record_change
    reports = sorted(await build_reports(simulation, []), key=lambda report: not report.find_last_manifest())
    for report in reports[logged_count:]:
        delete_files(simulation, report.member_id, "round")


def delete_files(simulation, name, prefixes):
    disk = simulation.disks[name]
    disk.replace_files({key: content for key, content in disk.files.items() if not key.startswith(prefixes)})


@pytest.mark.parametrize("is_erased", [False, True])
@pytest.mark.parametrize("has_incomplete_round", [False, True])
def test_pool_without_a_commit_is_recovered(is_erased, has_incomplete_round):
    simulation = Simulation(1, server_count=7, min_member_count=7)  # No member holds every tile.

    async def recover_pool():
        await cut_power_before_first_commit(simulation, int(has_incomplete_round))
        assert (
            any(r.find_last_manifest() for r in await build_reports(simulation, [])) == has_incomplete_round
        )
        if is_erased:
            with pytest.raises(InsufficientEvidenceError, match="--allow-possible-loss"):
                await recover_store(simulation)
        for _ in range(2):
            await recover_store(simulation, is_erased=is_erased, allows_loss=is_erased)

        assert simulation.record.version == 0
        start_servers(simulation, simulation.names)
        await simulation.check_promises()

    simulation.run(recover_pool)


def test_pool_without_any_log_entry_is_recovered_into_an_empty_store():
    simulation = Simulation(7, server_count=2)

    async def recover_pool():
        await simulation.wait_until(
            lambda: all("starts" in d.synced_files for d in simulation.disks.values())
        )
        assert not simulation.record.members

        await recover_store(simulation, allows_loss=True)

        start_servers(simulation, simulation.names)
        await asyncio.sleep(5)
        await simulation.shrink_pool("s0", 2)  # The policy was lost with the store.
        await simulation.check_promises()

    simulation.run(recover_pool)


@pytest.mark.parametrize("lost_names", [[], ["s1"]])
def test_recovery_without_a_round_needs_the_report_of_every_member(lost_names):
    simulation = Simulation(2, server_count=2)

    async def omit_report():
        await cut_power_before_first_commit(simulation)
        reports = await build_reports(simulation, ["s1"])

        with pytest.raises(InsufficientEvidenceError, match="no report contains an intact round"):
            await recover_store(simulation, lost_names, reports=reports, is_erased=False)

    simulation.run(omit_report)


def test_record_from_before_the_first_epoch_does_not_confirm_version_0():
    simulation = Simulation(6, server_count=2)

    async def restore_first_record():
        await cut_power_before_first_commit(simulation)
        simulation.metadata_values[POOL_KEY] = encode_record(replace(simulation.record, epoch=0, members=()))

        with pytest.raises(InsufficientEvidenceError, match="no report contains an intact round"):
            await recover_store(simulation, is_erased=False)

    simulation.run(restore_first_record)


def test_servers_refuse_a_recovery_from_reports_that_precede_the_first_commit():
    simulation = Simulation(3, server_count=2)

    async def reuse_reports():
        await cut_power_before_first_commit(simulation)
        reports, values = await build_reports(simulation, []), dict(simulation.metadata_values)
        start_servers(simulation, simulation.names)
        await simulation.wait_for_acks()
        with pytest.raises(InsufficientEvidenceError):
            await recover_store(simulation, reports=reports, is_erased=False, allows_loss=True)
        simulation.metadata_values.update(values)
        await recover_store(simulation, reports=reports, is_erased=False)
        start_servers(simulation, simulation.names)
        await asyncio.sleep(10)

        assert ["is behind" in error for error in pop_mismatch_errors(simulation)] == [True] * 2

    simulation.run(reuse_reports)


def test_lost_log_does_not_count_as_a_pool_without_a_commit():
    simulation = Simulation(4, server_count=2)

    async def delete_logs():
        await simulation.wait_for_acks()
        simulation.cut_power(simulation.names)
        for name in simulation.names:
            delete_files(simulation, name, ("round", "snapshot"))

        with pytest.raises(InsufficientEvidenceError, match="proves a commit"):
            await recover_store(simulation, allows_loss=True)

    simulation.run(delete_logs)


def test_server_is_not_ready_before_the_first_commit():
    simulation = Simulation(5, server_count=2)

    async def probe_readiness():
        member = simulation.processes["s0"].member
        api = OperatorApi(SimpleNamespace(member=member, scheduler=SimpleNamespace(is_draining=False)))
        while not member.is_serving:
            await asyncio.sleep(0.001)
        assert simulation.record.version == 0

        assert (await api._get_readiness(None)).status == 503
        await simulation.wait_for_acks(1)
        assert (await api._get_readiness(None)).status == 200

    simulation.run(probe_readiness)
