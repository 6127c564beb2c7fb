"""The notes of `Device.add_notes`, in an SQLite database. A change is durable when its method returns."""

import contextlib
import hashlib
import sqlite3
import threading
from collections import Counter
from collections.abc import Generator, Iterator, Sequence
from pathlib import Path

from splittune.common.durability import sync_path
from splittune.common.errors import SplittuneError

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
    PRAGMA user_version = {NOTE_STORE_FORMAT_VERSION};
"""


class NoteStore:
    """Thread-safe. The file exists once a note was added. Methods raise SplittuneError if it is unusable."""

    def __init__(self, path: Path, *, sync_writes: bool) -> None:
        self._path = path
        self._sync_writes = sync_writes
        self._lock = threading.Lock()
        # The nth addition of a text to this object is the nth such note in the file. So a program that adds
        # the same notes at each start adds no note.
        self._addition_counts = Counter[str]()  # By the hash of the text.
        self.change_count = 0
        self.deletion_count = 0  # Of the changes that deleted a row. It rises before change_count.

    def add_notes(self, texts: Sequence[str], note_ids: Sequence[str] | None) -> list[str]:
        """Add all texts or none, and return their ids. A text replaces another with the same explicit id."""
        with self._lock:
            has_explicit_id, counts = note_ids is not None, Counter[str]()
            if note_ids is None:
                note_ids = []
                for text in texts:
                    counts[text_hash := hashlib.blake2b(text.encode(), digest_size=8).hexdigest()] += 1
                    note_ids.append(f"{text_hash}-{self._addition_counts[text_hash] + counts[text_hash]}")
            if rows := dict(zip(note_ids, texts, strict=True)).items():
                with self._open_transaction() as connection:
                    cursor = connection.executemany("DELETE FROM notes WHERE id = ? AND text != ?", rows)
                    self.deletion_count += cursor.rowcount > 0
                    self.change_count += 1
                    connection.executemany(
                        "INSERT OR IGNORE INTO notes (id, text, has_explicit_id) VALUES (?, ?, ?)",
                        ((note_id, text, has_explicit_id) for note_id, text in rows if text),
                    )
            self._addition_counts.update(counts)
            return list(note_ids)

    def remove_notes(self, note_ids: Sequence[str]) -> int:
        """Return the number of notes that were removed."""
        with self._lock:
            if not self._path.exists():
                return 0
            with self._open_transaction() as connection:
                count = connection.executemany("DELETE FROM notes WHERE id = ?", zip(note_ids)).rowcount
                self.deletion_count += count > 0
                self.change_count += 1
            for note_id in note_ids:
                text_hash = note_id.partition("-")[0]
                if note_id == f"{text_hash}-1" and self._addition_counts[text_hash] == 1:
                    del self._addition_counts[text_hash]
            return count

    def read_notes(self, after_position: int = 0) -> Generator[tuple[int, str, str, bool], None, None]:
        """Yield each later note's position, id, text and whether the id is explicit. Blocks all changes."""
        with self._lock:
            if self._path.exists():
                with self._open_transaction() as connection:
                    query = "SELECT * FROM notes WHERE position > ? ORDER BY position"
                    yield from connection.execute(query, [after_position])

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
