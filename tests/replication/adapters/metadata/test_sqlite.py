import asyncio
import functools
import os
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import psutil
import pytest

from splittune.common.errors import InvalidInputError
from splittune.replication.adapters.metadata.sqlite import SqliteMetadataStore
from splittune.replication.adapters.metadata.sqlite_worker import Database
from splittune.replication.ports import MetadataUnavailableError

INCREMENT_SCRIPT = """
import asyncio, pathlib, sys
from splittune.replication.adapters.metadata.sqlite import SqliteMetadataStore

async def increment_counter():
    async with SqliteMetadataStore(pathlib.Path(sys.argv[1]), timeout_seconds=120) as store:
        while True:
            value = await store.get("counter")
            count = int(value or 0) + 1
            if await store.compare_and_swap("counter", value, str(count).encode()):
                print(count, flush=True)

asyncio.run(increment_counter())
"""
RETRYING_WRITER_SCRIPT = """
import asyncio, contextlib, pathlib, sys
from splittune.replication.adapters.metadata.sqlite import MetadataUnavailableError, SqliteMetadataStore

async def write_forever():
    async with SqliteMetadataStore(pathlib.Path(sys.argv[1]), timeout_seconds=120) as store:
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                await store.put("counter", b"%d" % (int(await store.get("counter") or 0) + 1))
                print(flush=True)

asyncio.run(write_forever())
"""


async def read_value(path, key):
    async with SqliteMetadataStore(path, timeout_seconds=60) as store:
        return await store.get(key)


def test_swaps_of_concurrent_processes_are_unique_and_survive_a_kill(tmp_path):
    command = [sys.executable, "-c", INCREMENT_SCRIPT, tmp_path / "metadata.db"]
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(4)]
    try:
        counts = [int(process.stdout.readline()) for _ in range(30) for process in processes]
    finally:
        for process in processes:
            process.kill()
    for process in processes:
        with process:
            counts += map(int, process.stdout)

    assert len(set(counts)) == len(counts)
    stored_count = int(asyncio.run(read_value(tmp_path / "metadata.db", "counter")))
    assert max(counts) <= stored_count <= len(counts) + len(processes)


def test_swap_on_a_locked_file_raises(tmp_path):
    async def run_swap():
        async with SqliteMetadataStore(tmp_path / "metadata.db", timeout_seconds=0.2) as store:
            await store.compare_and_swap("key", None, b"1")

    with closing(sqlite3.connect(tmp_path / "metadata.db")) as connection:
        connection.execute("BEGIN IMMEDIATE")
        with pytest.raises(MetadataUnavailableError, match=r"metadata\.db"):
            asyncio.run(run_swap())


def test_file_of_another_kind_is_left_unchanged(tmp_path):
    (tmp_path / "notes.txt").write_text("not a database\n" * 20)

    with pytest.raises(InvalidInputError, match=r"notes\.txt"):
        asyncio.run(read_value(tmp_path / "notes.txt", "key"))

    assert (tmp_path / "notes.txt").read_text() == "not a database\n" * 20


def test_unknown_format_version_is_refused(tmp_path):
    with closing(sqlite3.connect(tmp_path / "metadata.db")) as connection:
        connection.execute("PRAGMA user_version = 2")

    with pytest.raises(InvalidInputError, match="format_version=2"):
        asyncio.run(read_value(tmp_path / "metadata.db", "key"))


def test_commits_and_checkpoints_exclude_other_writers(tmp_path, monkeypatch):
    """A writer is suspended outside SQLite's own write lock, as it is during an automatic checkpoint."""
    is_suspended, may_return = threading.Event(), threading.Event()

    class SuspendingConnection(sqlite3.Connection):
        def execute(self, statement, parameters=()):
            cursor = super().execute(statement, parameters)
            if "suspended" in parameters:
                is_suspended.set()
                may_return.wait(60)
            return cursor

    monkeypatch.setattr(sqlite3, "connect", functools.partial(sqlite3.connect, factory=SuspendingConnection))

    def execute_statement(statement, *parameters, timeout_seconds=60):
        with closing(Database(tmp_path / "metadata.db")) as database:
            return database.execute_statement(statement, parameters, time.monotonic() + timeout_seconds)[0]

    insertion = "INSERT INTO entries VALUES (?, ?)"
    with ThreadPoolExecutor() as executor:
        write = executor.submit(execute_statement, insertion, "suspended", b"1")
        try:
            assert is_suspended.wait(60)
            assert execute_statement("SELECT key, value FROM entries") == {"suspended": b"1"}
            with pytest.raises(TimeoutError):
                execute_statement(insertion, "key", b"1", timeout_seconds=1)
        finally:
            may_return.set()
        write.result()


def test_paused_writer_blocks_no_other(tmp_path):
    async def write_during_pauses(process):
        async with SqliteMetadataStore(tmp_path / "metadata.db", timeout_seconds=30) as store:
            for _ in range(50):
                process.stdout.readline()
                await asyncio.sleep(0.005)
                os.killpg(process.pid, signal.SIGSTOP)
                os.waitpid(process.pid, os.WUNTRACED)
                await store.put("key", b"1")
                os.killpg(process.pid, signal.SIGCONT)

    command = [sys.executable, "-c", INCREMENT_SCRIPT, tmp_path / "metadata.db"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, process_group=0) as process:
        try:
            asyncio.run(write_during_pauses(process))
        finally:
            process.kill()


async def find_running_worker(process):
    while True:
        assert process.poll() is None
        for worker in psutil.Process(process.pid).children():
            with suppress(psutil.NoSuchProcess):
                if worker.status() != psutil.STATUS_ZOMBIE and any(
                    file.path.endswith("-shm") for file in worker.open_files()
                ):
                    return worker
        await asyncio.sleep(0.005)


def test_paused_worker_blocks_no_other(tmp_path):
    """Freezing a server's cgroup also stops its worker."""

    async def write_during_pauses(process):
        async with SqliteMetadataStore(tmp_path / "metadata.db", timeout_seconds=2) as store:
            for _ in range(200):
                process.stdout.readline()
                await asyncio.sleep(0.005)
                worker = await find_running_worker(process)
                worker.suspend()
                try:
                    await store.put("key", b"1")
                finally:
                    with suppress(psutil.NoSuchProcess):
                        worker.resume()

    command = [sys.executable, "-c", RETRYING_WRITER_SCRIPT, tmp_path / "metadata.db"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            asyncio.run(write_during_pauses(process))
        finally:
            process.kill()


def test_killed_worker_is_replaced(tmp_path):
    async def run_scenario():
        async with SqliteMetadataStore(tmp_path / "metadata.db", timeout_seconds=60) as store:
            await store.put("key", b"1")
            store._worker.kill()
            with pytest.raises(MetadataUnavailableError, match="worker process"):
                await store.get("key")
            assert await store.get("key") == b"1"

    asyncio.run(run_scenario())
