"""A ledger of many devices is exported and imported in pieces, between which other tasks run."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
import pytest

from splittune.common.concurrency import ChangeSignal
from splittune.replication.formats.pool_record import LEDGER_PART
from splittune.replication.state.ledger import Ledger, LedgerUpdate
from splittune.replication.state.replica import Replica
from splittune.replication.state.session_table import SESSION_DTYPE


def build_ledger(device_count):
    ledger, rng = Ledger("job", 10**12), np.random.default_rng(0)
    for start in range(0, device_count, 30_000):
        sessions = np.zeros(min(30_000, device_count - start), SESSION_DTYPE)
        sessions["record"]["device_key"] = rng.integers(2**63, size=len(sessions))
        sessions["record"]["sequence"] = 1
        ledger.apply_update(msgspec.msgpack.encode(LedgerUpdate(sessions.tobytes(), [])))
    return ledger


@pytest.mark.parametrize("device_count", [0, 819, 820, 70_000])
def test_exported_state_is_canonical_messagepack_and_restores_every_session(device_count):
    ledger, copy = build_ledger(device_count), Ledger("job", 1)
    state = ledger.export_state()
    copy.import_state(state)

    assert msgspec.msgpack.encode(msgspec.msgpack.decode(state)) == state
    assert (copy.device_count, copy.export_state()) == (device_count, state)
    assert copy.compute_digest() == ledger.compute_digest()


def test_other_tasks_run_during_a_copy_and_see_no_partial_table():
    async def observe_counts(coroutine):
        task, device_counts = asyncio.create_task(coroutine), []
        while not task.done():
            await asyncio.sleep(0)
            device_counts.append(target.ledger.device_count)
        return task.result(), device_counts

    async def copy_ledger():
        delta, device_counts = await observe_counts(source.read_delta(LEDGER_PART, None))
        assert len(device_counts) > 3
        _, device_counts = await observe_counts(target.apply_delta(LEDGER_PART, delta))
        assert device_counts.count(0) > 5
        assert set(device_counts) == {0, 120_000}

    trainer = SimpleNamespace(tile_sizes=[], discard_staged=mock.AsyncMock())
    source, target = (Replica(trainer, build_ledger(count), ChangeSignal()) for count in (120_000, 0))
    asyncio.run(copy_ledger())
    assert target.ledger.export_state() == source.ledger.export_state()
