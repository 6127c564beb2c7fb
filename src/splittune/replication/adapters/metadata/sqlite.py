"""The embedded metadata store: one SQLite file, shared by the server processes of one machine.

Every operation is a single statement, and so a transaction that is durable before it returns.
"""

import asyncio
import contextlib
import pickle
import sqlite3
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

from splittune.common.errors import InvalidInputError
from splittune.replication.adapters.metadata import sqlite_worker
from splittune.replication.adapters.metadata.sqlite_worker import StatementResult
from splittune.replication.ports import MetadataUnavailableError


class SqliteMetadataStore:
    """Implements `ports.MetadataStore`. The first operation opens or creates the file."""

    def __init__(self, path: Path, *, timeout_seconds: float = 5.0) -> None:
        self._path = path
        self._timeout_seconds = timeout_seconds
        self._executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="sqlite")
        self._worker: subprocess.Popen[bytes] | None = None  # Used only on the executor's thread.
        self._is_closed = False

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            closing = self._executor.submit(self._stop_worker)
            self._executor.shutdown(wait=False)
            await asyncio.wrap_future(closing)

    async def get(self, key: str) -> bytes | None:
        return (await self._select_entries("key = ?1", key)).get(key)

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        return await self._select_entries("substr(key, 1, length(?1)) = ?1", prefix)

    async def put(self, key: str, value: bytes) -> None:
        await self._change_rows("INSERT OR REPLACE INTO entries VALUES (?, ?)", key, value)

    async def delete(self, key: str) -> None:
        await self._change_rows("DELETE FROM entries WHERE key = ?", key)

    async def compare_and_swap(self, key: str, expected: bytes | None, value: bytes) -> bool:
        if expected is None:
            return await self._change_rows("INSERT OR IGNORE INTO entries VALUES (?, ?)", key, value) == 1
        statement = "UPDATE entries SET value = ? WHERE key = ? AND value = ?"
        return await self._change_rows(statement, value, key, expected) == 1

    async def _select_entries(self, condition: str, parameter: str) -> dict[str, bytes]:
        statement = f"SELECT key, value FROM entries WHERE {condition}"
        entries, _ = await self._run_operation(statement, [parameter])
        return entries

    async def _change_rows(self, statement: str, *parameters: str | bytes) -> int:
        """Execute statement and return the number of changed rows."""
        _, row_count = await self._run_operation(statement, parameters)
        return row_count

    async def _run_operation(self, statement: str, parameters: Sequence[str | bytes]) -> StatementResult:
        request = statement, parameters, time.monotonic() + self._timeout_seconds
        future = self._executor.submit(self._call_worker, pickle.dumps(request))
        try:
            async with asyncio.timeout(self._timeout_seconds):
                return await asyncio.wrap_future(future)
        except (TimeoutError, ChildProcessError, sqlite3.OperationalError) as error:
            cause = str(error) or f"no answer within timeout_seconds={self._timeout_seconds}"
            raise MetadataUnavailableError(f"metadata file {self._path} is unavailable: {cause}") from error
        except sqlite3.DatabaseError as error:
            raise InvalidInputError(f"cannot use {self._path} as a metadata file: {error}") from error

    def _call_worker(self, request: bytes) -> StatementResult:
        if self._worker is None:
            self._worker = subprocess.Popen(
                [sys.executable, "-I", "-S", sqlite_worker.__file__, self._path],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                process_group=0,
            )
        assert self._worker.stdin and self._worker.stdout
        try:
            self._worker.stdin.write(request)
            self._worker.stdin.flush()
            reply: StatementResult | Exception = pickle.load(self._worker.stdout)
        except (EOFError, pickle.UnpicklingError, BrokenPipeError) as error:
            self._stop_worker()
            raise ChildProcessError("its worker process has ended") from error
        if isinstance(reply, Exception):
            raise reply
        return reply

    def _stop_worker(self) -> None:
        worker, self._worker = self._worker, None
        if worker is not None:
            with contextlib.suppress(BrokenPipeError), worker:
                worker.communicate(pickle.dumps(None))
