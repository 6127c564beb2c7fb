"""The child process that executes one `SqliteMetadataStore`'s statements. It uses only the standard library.

Nothing can take a lock from a paused process. So this one holds them, and a pause of its server, which has
another process group, blocks no other server. If this one is paused too, a waiting worker kills it, and its
server starts another when it resumes (journal/0512).

Up to 3.51.2, SQLite can lose a commit that coincides with another connection's checkpoint
(https://sqlite.org/wal.html#walresetbug). An automatic checkpoint runs inside the statement that triggers
it, after SQLite has released its write lock, so every writing statement also holds a lock file. The
checkpoint of a closing connection runs only if no other connection is open.
"""

import contextlib
import fcntl
import os
import pickle
import signal
import sqlite3
import struct
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

_FORMAT_VERSION = 1
_LOCK_RETRY_SECONDS = 0.001
_MAX_PAUSE_SECONDS = 0.25
_POSIX_LOCK = struct.Struct("hhqqi0q")  # `struct flock` of 64-bit Linux.

StatementResult = tuple[dict[str, bytes], int]  # The selected entries, and the number of changed rows.


class Database:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        self._paused_writer: tuple[tuple[int, bytes], float] | None = None  # With its first observation time.

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()

    def execute_statement(
        self, statement: str, parameters: Sequence[str | bytes], deadline: float
    ) -> StatementResult:
        """Raises sqlite3.DatabaseError or OSError, such as TimeoutError at the monotonic time deadline."""
        # SQLite's own busy handler backs off to 100 ms, and does not cover the switch to WAL mode.
        while True:
            try:
                if self._connection is None:
                    self._connection = self._open_connection()
                if statement.startswith("SELECT"):
                    return dict(self._connection.execute(statement, parameters)), 0
                with self._exclude_other_writers():
                    return {}, self._connection.execute(statement, parameters).rowcount
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_BUSY or time.monotonic() > deadline:
                    raise
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise TimeoutError from None
            time.sleep(_LOCK_RETRY_SECONDS)

    @contextlib.contextmanager
    def _exclude_other_writers(self) -> Iterator[None]:
        """Raises BlockingIOError if another connection is writing."""
        # Closing a second descriptor of the database file would release SQLite's own POSIX locks.
        with open(f"{self._path.resolve()}-lock", "ab") as lock_file:
            try:
                fcntl.lockf(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)  # Unlike flock, it names its process.
            except BlockingIOError:
                with contextlib.suppress(OSError):
                    self._kill_paused_writer(lock_file)
                raise
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield

    def _kill_paused_writer(self, lock_file: BinaryIO) -> None:
        """Kill the worker that holds lock_file if it is paused. SQLite treats that as any other crash."""
        query = _POSIX_LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        *_, process_id = _POSIX_LOCK.unpack(fcntl.fcntl(lock_file, fcntl.F_GETLK, query))
        if process_id <= 0:  # The lock is free, or its holder is in another PID namespace.
            return
        lines = Path(f"/proc/{process_id}/status").read_bytes().splitlines()
        status = {name: value.strip() for name, _, value in (line.partition(b":") for line in lines)}
        writer = process_id, status.get(b"voluntary_ctxt_switches", b"")
        # A frozen process is in state S. One that waits for a CPU or for its disk is in state R or D.
        if status[b"State"][:1] not in b"STt":
            self._paused_writer = None
        elif self._paused_writer is None or self._paused_writer[0] != writer:
            self._paused_writer = writer, time.monotonic()
        elif time.monotonic() > self._paused_writer[1] + _MAX_PAUSE_SECONDS:
            os.kill(process_id, signal.SIGKILL)

    def _open_connection(self) -> sqlite3.Connection:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        connection = sqlite3.connect(self._path, timeout=0, isolation_level=None)
        try:
            (format_version,) = connection.execute("PRAGMA user_version").fetchone()
            if format_version not in (0, _FORMAT_VERSION):
                raise sqlite3.DatabaseError(f"it has {format_version=}; expected {_FORMAT_VERSION}")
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


def _serve_requests(database: Database) -> None:
    """Answer pickled arguments of `execute_statement` with its result or error, until None arrives."""
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # A draining server still needs its store.
        signal.signal(signal_number, signal.SIG_IGN)
    try:
        while request := pickle.load(sys.stdin.buffer):
            try:
                reply = pickle.dumps(database.execute_statement(*request))
            except (sqlite3.DatabaseError, OSError) as error:
                reply = pickle.dumps(error)
            sys.stdout.buffer.write(reply)
            sys.stdout.buffer.flush()
    except (EOFError, pickle.UnpicklingError, BrokenPipeError):
        os._exit(0)  # The server was killed. A closing checkpoint would change its files after its end.
    database.close()


if __name__ == "__main__":
    _serve_requests(Database(Path(sys.argv[1])))
