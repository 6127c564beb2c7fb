"""The embedded metadata store: one SQLite file, shared by the server processes of one machine.

Every operation is a single statement, and so a transaction that is durable before it returns.

Up to 3.51.2, SQLite can lose a commit that coincides with another connection's checkpoint
(https://sqlite.org/wal.html#walresetbug). An automatic checkpoint runs inside the statement that triggers
it, after SQLite has released its write lock, so every writing statement also holds a lock file. The
checkpoint of a closing connection runs only if no other connection is open.
"""

import asyncio
import contextlib
import fcntl
import sqlite3
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self, TypeVar

from splittune.common.errors import InvalidInputError
from splittune.replication.ports import MetadataUnavailableError

_FORMAT_VERSION = 1
_LOCK_RETRY_SECONDS = 0.001
_Result = TypeVar("_Result")


class SqliteMetadataStore:
    """Implements `ports.MetadataStore`. The first operation opens or creates the file."""

    def __init__(self, path: Path, *, timeout_seconds: float = 5.0) -> None:
        self._path = path
        self._timeout_seconds = timeout_seconds
        self._executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="sqlite")
        self._connection: sqlite3.Connection | None = None  # Used only on the executor's thread.
        self._is_closed = False

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            closing = self._executor.submit(self._close_connection)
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
        return await self._run_operation(lambda connection: dict(connection.execute(statement, (parameter,))))

    async def _change_rows(self, statement: str, *parameters: str | bytes) -> int:
        """Execute statement and return the number of changed rows."""

        def execute_statement(connection: sqlite3.Connection) -> int:
            with self._exclude_other_writers():
                return connection.execute(statement, parameters).rowcount

        return await self._run_operation(execute_statement)

    @contextlib.contextmanager
    def _exclude_other_writers(self) -> Iterator[None]:
        """Raises BlockingIOError if another connection is writing."""
        # Closing a second descriptor of the database file would release SQLite's own POSIX locks.
        with open(f"{self._path.resolve()}-lock", "ab") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield

    async def _run_operation(self, operation: Callable[[sqlite3.Connection], _Result]) -> _Result:
        deadline = time.monotonic() + self._timeout_seconds
        future = self._executor.submit(self._retry_while_locked, operation, deadline)
        try:
            async with asyncio.timeout(self._timeout_seconds):
                return await asyncio.wrap_future(future)
        except (TimeoutError, sqlite3.OperationalError) as error:
            cause = str(error) or f"no answer within timeout_seconds={self._timeout_seconds}"
            raise MetadataUnavailableError(f"metadata file {self._path} is unavailable: {cause}") from error
        except sqlite3.DatabaseError as error:
            raise InvalidInputError(f"cannot use {self._path} as a metadata file: {error}") from error

    def _retry_while_locked(
        self, operation: Callable[[sqlite3.Connection], _Result], deadline: float
    ) -> _Result:
        # SQLite's own busy handler backs off to 100 ms, and does not cover the switch to WAL mode.
        while True:
            try:
                if self._connection is None:
                    self._connection = self._open_connection()
                return operation(self._connection)
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_BUSY or time.monotonic() > deadline:
                    raise
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise TimeoutError from None
            time.sleep(_LOCK_RETRY_SECONDS)

    def _open_connection(self) -> sqlite3.Connection:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        connection = sqlite3.connect(self._path, timeout=0, isolation_level=None)
        try:
            (format_version,) = connection.execute("PRAGMA user_version").fetchone()
            if format_version not in (0, _FORMAT_VERSION):
                raise InvalidInputError(f"{self._path} has {format_version=}; expected {_FORMAT_VERSION}")
            connection.executescript("PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL")
            if format_version == 0:
                with self._exclude_other_writers():
                    connection.executescript(
                        "BEGIN IMMEDIATE;"
                        "CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL);"
                        f"PRAGMA user_version = {_FORMAT_VERSION};"
                        "COMMIT"
                    )
        except BaseException:
            connection.close()
            raise
        return connection

    def _close_connection(self) -> None:
        if self._connection is not None:
            self._connection.close()
