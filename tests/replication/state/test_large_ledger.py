"""A ledger of many devices is exported and imported in pieces, between which other tasks run."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
import pytest

from splittune.common.concurrency import ChangeSignal
from splittune.protocol.enrollment import MoveDevices
from splittune.protocol.identifiers import derive_device_key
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


@pytest.mark.parametrize("device_count", [0, 3, 4, 819, 820, 70_000])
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
        assert len(device_counts) > 2
        _, device_counts = await observe_counts(target.apply_delta(LEDGER_PART, delta))
        assert device_counts.count(0) > 5
        assert set(device_counts) == {0, 120_000}

    trainer = SimpleNamespace(tile_sizes=[], discard_staged=mock.AsyncMock())
    source, target = (Replica(trainer, build_ledger(count), ChangeSignal()) for count in (120_000, 0))
    asyncio.run(copy_ledger())
    assert target.ledger.export_state() == source.ledger.export_state()


@pytest.mark.parametrize("device_count", [1, 4096, 10_000])
def test_enrollments_are_exported_without_a_copy_and_imported_with_pauses(device_count):
    def move_devices(replica, indexes, site):
        device_ids = [f"device-{index}" for index in indexes]
        command = MoveDevices(device_ids, site, after_version=replica.version)
        replica.apply_update(msgspec.msgpack.encode(LedgerUpdate(b"", [command])))

    ledger, copy = build_ledger(5), Ledger("job", 1)
    move_devices(ledger, range(device_count), "first")
    state = ledger.export_state()
    assert msgspec.msgpack.encode(msgspec.msgpack.decode(state)) == state
    assert sum(len(buffer) for buffer in ledger.list_state_buffers() if isinstance(buffer, bytes)) < 2_000
    assert [copy.version for _ in copy.iterate_import(state)] == [0] * ((device_count - 1) // 4096)
    for replica in (ledger, copy):
        move_devices(replica, [device_count - 1, device_count], "second")

    assert (copy.export_state(), copy.compute_digest()) == (ledger.export_state(), ledger.compute_digest())
    keys = [derive_device_key(f"device-{index}") for index in range(device_count + 2)]
    sites = [copy.enrollments.get_generation_and_site(key)[1] for key in keys]
    assert sites == [*["first"] * (device_count - 1), "second", "second", None]
