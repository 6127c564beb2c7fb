import asyncio
import logging
from types import SimpleNamespace

import pytest

from splittune.common.concurrency import ChangeSignal, cancel_tasks
from splittune.replication.cluster.pool_view import Connectivity, PoolView
from splittune.replication.formats.pool_record import POOL_KEY, PoolRecord, encode_record
from splittune.replication.interface import MemberInfo
from splittune.replication.ports import MetadataUnavailableError
from tests.simulation.event_loop import VirtualTimeLoop

RECORD = PoolRecord(pool_id="pool", job_id="job", base_digest=b"digest", epoch=1)


def sample_connection(round_seconds, second_write):
    """Return is_connected at each of 20 seconds. The second write to the store runs second_write."""
    values, writes = {POOL_KEY: encode_record(RECORD)}, [second_write, lambda: asyncio.sleep(0)]

    async def get_prefix(prefix):
        return {key: value for key, value in values.items() if key.startswith(prefix)}

    async def put(key, expected, value):
        await (writes.pop()() if writes else asyncio.sleep(0))
        values[key] = value
        return True

    async def poll_store():
        info = MemberInfo(member_id="server", incarnation="", peer_address="", url="", zone="")
        view = PoolView(
            SimpleNamespace(get_prefix=get_prefix, compare_and_swap=put), info, ChangeSignal(), round_seconds
        )
        view.record, connectivity = RECORD, Connectivity(reachable_member_ids=frozenset(), is_healthy=False)
        task = asyncio.create_task(view.poll_forever(lambda: connectivity))
        samples = []
        for _ in range(20):
            await asyncio.sleep(1)
            samples.append(view.is_connected)
        await cancel_tasks([task])
        return samples

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(poll_store())


@pytest.mark.parametrize(("round_seconds", "stays_connected"), [(0.7, False), (24, True)])
def test_write_behind_a_busy_disk_disconnects_only_if_rounds_are_shorter(
    round_seconds, stays_connected, caplog
):
    assert all(sample_connection(round_seconds, lambda: asyncio.sleep(4.5))) == stays_connected
    assert ("answers again" in caplog.text) != stays_connected


def test_timeout_that_outlasts_the_connection_is_logged(caplog):
    async def time_out():
        await asyncio.sleep(5)
        raise MetadataUnavailableError("no answer")

    with caplog.at_level(logging.WARNING):
        assert not all(sample_connection(0.7, time_out))
    assert "no answer" in caplog.text
