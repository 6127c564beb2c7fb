"""What a server tells `check-removal` just after other servers have fallen silent."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from splittune.operations.removal import list_removal_blockers
from splittune.protocol.operator import HistoryHolders
from splittune.replication.interface import PoolUnavailableError
from splittune.replication.lineage.read_quorum import select_survivor_reads
from splittune.server.api.operator_api import OperatorApi
from tests.operations.recovery.test_simulated_recovery import TILE_SIZES
from tests.operations.test_removal import build_status
from tests.simulation.harness import Simulation
from tests.simulation.storage.test_disk_monitoring import become_idle


async def list_blockers(member, status, removed_names):
    response = await OperatorApi(SimpleNamespace(member=member))._get_history_holders(None)
    holders = msgspec.json.decode(response.body, type=HistoryHolders)
    return list_removal_blockers(status, holders, removed_names)


def build_cached_status(simulation, silent_names):
    """The servers' reports have timed out, but their heartbeats have not."""
    status = build_status("a" * len(simulation.names))
    for name, server in zip(simulation.names, status.servers, strict=True):
        server.member_id, server.figures = name, None if name in silent_names else server.figures
    return status


def test_heartbeats_of_silent_servers_do_not_permit_their_removal():
    simulation = Simulation(1, server_count=7, device_count=2, peer_timeout_seconds=10.0)

    async def cut_power():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        await become_idle(simulation)
        [ranks, *_] = simulation.record.get_placement(TILE_SIZES).tile_holders
        names = [simulation.record.holders[rank].member_id for rank in ranks]
        member = simulation.processes[min(set(simulation.names) - set(names))].member
        status = build_cached_status(simulation, names)
        simulation.cut_power(names)
        assert member.get_status().copy_count >= status.copy_count

        ordinary_read = asyncio.create_task(list_blockers(member, status, names))
        with select_survivor_reads(True):  # The holders' silence must block the removal by itself.
            assert "the last round has copy_count=0; expected 3" in await list_blockers(member, status, names)
        with pytest.raises(PoolUnavailableError, match="a read needs half"):
            await ordinary_read

    simulation.run(cut_power)


def test_server_that_answers_its_peers_is_still_running_although_its_report_is_missing():
    simulation = Simulation(2, server_count=4)

    async def omit_report():
        await simulation.wait_for_full_pool()
        await simulation.wait_for_acks()
        member, status = simulation.processes["s0"].member, build_cached_status(simulation, ["s3"])

        assert "s3 is still running" in await list_blockers(member, status, ["s3"])

    simulation.run(omit_report)
