"""A device's notes: a file that another program appends to, and texts passed through the API."""

import logging
import os
import time
from collections.abc import Iterable
from pathlib import Path

from splittune.notes.reader import parse_notes
from splittune.protocol.errors import InvalidInputError

# A last line with no newline may be half written. It is read once the file is unchanged for this long.
UNTERMINATED_LINE_DELAY_SECONDS = 2.0

logger = logging.getLogger(__name__)


class NoteSource:
    def __init__(self, notes: str | os.PathLike[str] | Iterable[str]) -> None:
        """notes is a path or the texts. Raises InvalidInputError or OSError if the file is unreadable."""
        self._path: Path | None = None
        self._file_texts: list[str] = []
        self._added_texts: list[str] = []
        self._texts: list[str] = []
        if isinstance(notes, str | os.PathLike):
            self._path = Path(notes)
            self._file_state = _get_file_state(self._path)
            self._reload_time: float | None = None
            self._set_file_content(self._path, self._path.read_bytes())
            if not self._file_texts:
                logger.warning("%s has no notes yet", self._path)
        else:
            self.add_texts(notes)

    def add_texts(self, texts: Iterable[str]) -> None:
        """Add notes that are not in the file. Thread-safe."""
        if isinstance(texts, str):
            raise InvalidInputError("texts must be a list of notes, not one string")
        texts = list(texts)
        for text in texts:
            validate_text(text)
        self._added_texts.extend([text.strip() for text in texts if text.strip()])

    def get_texts(self) -> list[str]:
        """Return the current notes: the same list object for as long as they are unchanged."""
        if self._path is not None:
            try:
                self._reload_file(self._path)
            except FileNotFoundError:
                pass  # The writer is rotating the file.
            except (InvalidInputError, OSError) as error:
                logger.error("Keeping the notes read earlier until the file is corrected: %s", error)
        if len(self._texts) != len(self._file_texts) + len(self._added_texts):
            self._texts = self._file_texts + self._added_texts
        return self._texts

    def _reload_file(self, path: Path) -> None:
        if (file_state := _get_file_state(path)) != self._file_state:
            self._file_state = file_state
            complete_lines, newline, last_line = path.read_bytes().rpartition(b"\n")
            self._reload_time = time.monotonic() + UNTERMINATED_LINE_DELAY_SECONDS if last_line else None
            self._set_file_content(path, complete_lines + newline)
        elif self._reload_time is not None and time.monotonic() >= self._reload_time:
            self._reload_time = None
            self._set_file_content(path, path.read_bytes())

    def _set_file_content(self, path: Path, content: bytes) -> None:
        self._file_texts = [note.text for note in parse_notes(content, path)]
        self._texts = self._file_texts + self._added_texts


def validate_text(text: object) -> None:
    """Raise InvalidInputError unless text is a string that can be encoded as UTF-8."""
    if not isinstance(text, str):
        raise InvalidInputError(f"text={text!r:.60} must be a string")
    try:
        text.encode()
    except UnicodeEncodeError as error:
        raise InvalidInputError(f"text={text!r:.60} is not valid Unicode: {error.reason}") from error


def _get_file_state(path: Path) -> tuple[int, int, int]:
    status = path.stat()
    return status.st_ino, status.st_size, status.st_mtime_ns
