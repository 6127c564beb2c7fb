"""A write of the checkpoint store hangs, and the member then reports its disk as failed."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace

import pytest

from splittune.protocol.checkpoint_catalog import PinnedCheckpoint
from splittune.protocol.control import JobControl
from splittune.protocol.messages import WeightKind
from splittune.server.checkpoints import store as checkpoints

PIN = PinnedCheckpoint(1, "0" * 64)


class HungServer:
    """Stands for the member and the reader. Its disk has failed from the start of a `hang` call."""

    weight_bytes, is_held, is_replaced = 4, False, False

    def __init__(self, directory):
        self.has_hung, self.is_thawed = threading.Event(), threading.Event()
        self.ledger = SimpleNamespace(control=JobControl(token_budget=1, pinned_checkpoint=PIN))
        self.store = checkpoints.CheckpointStore(directory, self, self, None, 1.0, None)

    def set_checkpoint_probe(self, probe):
        self.list_durable_versions = probe

    def hang(self, *arguments):
        self.has_hung.set()
        self.is_thawed.wait()

    async def check_directory(self):
        if self.has_hung.is_set() and not self.is_replaced:
            raise OSError("the disk hangs")

    @contextlib.asynccontextmanager
    async def hold_state(self):
        self.is_held = True
        try:
            yield SimpleNamespace(write_file=self.hang, shapes={}, get_weights=lambda _: {})
        finally:
            self.is_held = False

    @contextlib.asynccontextmanager
    async def hold_latest(self):
        async with self.hold_state() as held:
            yield None, held

    def run_scenario(self, coroutine):
        async def run_and_thaw():
            try:
                await asyncio.wait_for(coroutine, 30)
            finally:
                self.is_thawed.set()

        asyncio.run(run_and_thaw())


@pytest.fixture
def server(tmp_path, monkeypatch):
    server = HungServer(tmp_path)
    monkeypatch.setattr(checkpoints, "write_checkpoint", server.hang)
    monkeypatch.setattr(checkpoints, "commit_file", server.hang)
    monkeypatch.setattr(checkpoints, "hash_file", lambda path: PIN.sha256)
    server.store.get_path(PIN.sha256).touch()
    return server


@pytest.mark.parametrize("is_state", [False, True])
def test_hung_export_releases_its_version(server, is_state):
    async def export_file():
        export = server.store.export_state() if is_state else server.store.export_latest(WeightKind)
        with pytest.raises(OSError, match="the disk hangs"):
            await export.__aenter__()
        assert not server.is_held

    server.run_scenario(export_file())


def test_pin_is_copied_to_the_disk_that_replaces_a_hung_one(server, monkeypatch):
    async def fetch_twice():
        with pytest.raises(OSError, match="the disk hangs"):
            await server.store.fetch_verified_file(PIN.sha256)
        server.is_replaced = True
        monkeypatch.setattr(checkpoints, "commit_file", lambda *_: None)
        await server.store.fetch_verified_file(PIN.sha256)

    server.run_scenario(fetch_twice())

    assert server.list_durable_versions()


def test_sync_that_ends_after_a_replacement_is_no_copy(server):
    async def replace_during_sync():
        server.is_replaced = True
        fetch = asyncio.create_task(server.store.fetch_verified_file(PIN.sha256))
        await asyncio.to_thread(server.has_hung.wait, 30)
        server.store.forget_files()
        server.is_thawed.set()
        with pytest.raises(OSError, match="was replaced"):
            await fetch

    server.run_scenario(replace_during_sync())

    assert not server.list_durable_versions()
