"""The notes of `Device.add_notes`, in an SQLite database. A change is durable when its method returns."""

import contextlib
import hashlib
import sqlite3
import threading
from collections import Counter, defaultdict
from collections.abc import Generator, Iterator, Sequence
from pathlib import Path

from splittune.common.durability import sync_path
from splittune.common.errors import SplittuneError
from splittune.device.passes.removals import DeferredRemovals

NOTE_STORE_FORMAT_VERSION = 1
# It leaves its transaction open, which saves the syncs of a commit.
_CREATE_SCHEMA = f"""
    PRAGMA auto_vacuum = FULL;
    BEGIN;
    CREATE TABLE notes (
        position INTEGER PRIMARY KEY AUTOINCREMENT,
        id TEXT NOT NULL UNIQUE,
        text TEXT NOT NULL,
        has_explicit_id INTEGER NOT NULL
    );
    CREATE TABLE deferred_removals (text_hash TEXT, note_count INTEGER, removed_count INTEGER);
    PRAGMA user_version = {NOTE_STORE_FORMAT_VERSION};
"""


class NoteStore:
    """Thread-safe. The file exists once a note was added. Methods raise SplittuneError if it is unusable."""

    def __init__(self, path: Path, *, sync_writes: bool) -> None:
        self._path = path
        self._sync_writes = sync_writes
        self._lock = threading.Lock()
        # The nth addition of a text to this object is the nth such note in the file. So a program that adds
        # the same notes at each start adds no note. Its id is the text's hash and a rising number.
        self._last_numbers: dict[str, int] = {}  # Of the last addition, by the hash of the text.
        self.may_have_deferred_removals = True
        self.change_count = 0
        self.deletion_count = 0  # Of the changes that deleted a row. It rises before change_count.

    def add_notes(self, texts: Sequence[str], note_ids: Sequence[str] | None) -> list[str]:
        """Add all texts or none, and return their ids. A text replaces another with the same explicit id."""
        with self._lock:
            has_explicit_id, last_numbers = note_ids is not None, dict[str, int]()
            if not texts:
                return []
            with self._open_transaction() as connection:
                if note_ids is None:
                    note_ids = self._assign_ids(connection, texts, last_numbers)
                rows = dict(zip(note_ids, texts, strict=True)).items()
                cursor = connection.executemany("DELETE FROM notes WHERE id = ? AND text != ?", rows)
                self.deletion_count += cursor.rowcount > 0
                self.change_count += 1
                connection.executemany(
                    "INSERT OR IGNORE INTO notes (id, text, has_explicit_id) VALUES (?, ?, ?)",
                    ((note_id, text, has_explicit_id) for note_id, text in rows if text),
                )
            self._last_numbers |= last_numbers
            return list(note_ids)

    def remove_notes(self, note_ids: Sequence[str], *, is_deferred: bool = False) -> int:
        """Return the number of notes that were removed. For is_deferred, see `take_deferred_removals`."""
        with self._lock:
            if not self._path.exists():
                return 0
            with self._open_transaction() as connection:
                if is_deferred:
                    self.may_have_deferred_removals = True
                    _defer_removals(connection, note_ids)
                count = connection.executemany("DELETE FROM notes WHERE id = ?", zip(note_ids)).rowcount
                self.deletion_count += count > 0
                self.change_count += 1
            for note_id in note_ids:
                text_hash = note_id.partition("-")[0]
                if note_id == f"{text_hash}-1" and self._last_numbers.get(text_hash) == 1:
                    del self._last_numbers[text_hash]
            return count

    @contextlib.contextmanager
    def take_deferred_removals(self) -> Iterator[list[DeferredRemovals]]:
        """Yield the deferred removals of notes without an id, and delete them unless the block raises."""
        with self._lock:
            if not self._path.exists():
                yield []
            else:
                with self._open_transaction() as connection:
                    removals = _read_deferred_removals(connection)
                    yield removals
                    if removals:
                        connection.execute("DELETE FROM deferred_removals")
            self.may_have_deferred_removals = False

    def read_notes(self, after_position: int = 0) -> Generator[tuple[int, str, str, bool], None, None]:
        """Yield each later note's position, id, text and whether the id is explicit. Blocks all changes."""
        with self._lock:
            if self._path.exists():
                with self._open_transaction() as connection:
                    query = "SELECT * FROM notes WHERE position > ? ORDER BY position"
                    yield from connection.execute(query, [after_position])

    def _assign_ids(
        self, connection: sqlite3.Connection, texts: Sequence[str], last_numbers: dict[str, int]
    ) -> list[str]:
        """Return the id of each of texts, and store the number of each text's last id in last_numbers."""
        note_ids, stored_numbers = [], dict[str, list[int]]()  # Those that no addition has matched yet.
        for text in texts:
            text_hash = hashlib.blake2b(text.encode(), digest_size=8).hexdigest()
            number = last_numbers.get(text_hash) or self._last_numbers.get(text_hash, 0)
            if text_hash not in last_numbers and (numbers := _list_numbers(connection, text_hash, number)):
                stored_numbers[text_hash] = sorted(numbers, reverse=True)
            last_numbers[text_hash] = (stored_numbers.get(text_hash) or [number + 1]).pop()
            note_ids.append(f"{text_hash}-{last_numbers[text_hash]}")
        return note_ids

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        """Each has its own connection, because one must not be carried across a fork."""
        if not self._path.exists():
            self._path.touch(mode=0o600)
            if self._sync_writes:  # SQLite syncs the file's own directory.
                sync_path(self._path.parent.parent)
        try:
            with contextlib.closing(sqlite3.connect(self._path)) as connection:
                connection.execute(f"PRAGMA synchronous = {'EXTRA' if self._sync_writes else 'OFF'}")
                (version,) = connection.execute("PRAGMA user_version").fetchone()
                if version == 0:
                    connection.executescript(_CREATE_SCHEMA)
                elif version != NOTE_STORE_FORMAT_VERSION:
                    raise SplittuneError(
                        f"{self._path} has format_version={version}; expected {NOTE_STORE_FORMAT_VERSION}"
                    )
                with connection:
                    yield connection
        except sqlite3.Error as error:
            raise SplittuneError(f"cannot use the added notes in {self._path}: {error}") from error


def _list_numbers(connection: sqlite3.Connection, text_hash: str, after_number: int = 0) -> list[int]:
    """Return the numbers above after_number in the assigned ids of the notes with text_hash."""
    query = """
        SELECT CAST(substr(id, length(:hash) + 2) AS INTEGER) AS number FROM notes
        WHERE id > :hash || '-' AND id < :hash || '.' AND number > :after_number AND NOT has_explicit_id
    """
    return [
        number for (number,) in connection.execute(query, {"hash": text_hash, "after_number": after_number})
    ]


def _defer_removals(connection: sqlite3.Connection, note_ids: Sequence[str]) -> None:
    query = "SELECT 1 FROM notes WHERE id = ? AND NOT has_explicit_id"
    found_ids = (note_id for note_id in set(note_ids) if connection.execute(query, [note_id]).fetchone())
    for text_hash, removed_count in Counter(note_id.partition("-")[0] for note_id in found_ids).items():
        row = text_hash, len(_list_numbers(connection, text_hash)), removed_count
        connection.execute("INSERT INTO deferred_removals VALUES (?, ?, ?)", row)


def _read_deferred_removals(connection: sqlite3.Connection) -> list[DeferredRemovals]:
    calls = defaultdict[str, list[tuple[int, int]]](list)
    for text_hash, *call in connection.execute("SELECT * FROM deferred_removals ORDER BY rowid"):
        calls[text_hash].append(tuple(call))
    return [
        DeferredRemovals(
            int.from_bytes(bytes.fromhex(key), "little"), len(_list_numbers(connection, key)), text_calls
        )
        for key, text_calls in calls.items()
    ]
