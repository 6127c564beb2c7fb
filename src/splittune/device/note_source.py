"""A device's notes: a file that another program appends to, or a list, and those of a `NoteStore`."""

import codecs
import contextlib
import logging
import os
import threading
import time
import zlib
from array import array
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

from splittune.common.errors import InvalidInputError
from splittune.device.note_store import NoteStore
from splittune.device.passes.compact import TextList
from splittune.notes.formats import DEFAULT_NOTES_FORMAT, NotesFormat
from splittune.notes.reader import NotesReader, validate_note_text
from splittune.notes.text_files import LineExtendedError, open_input_file

# A last line with no newline may be half written. It is read once the file is unchanged for this long.
UNTERMINATED_LINE_DELAY_SECONDS = 2.0
_MAX_PENDING_DELAY_COUNT = 3  # A writer may leave an unterminated line after each of many appends.
_CHECKSUM_CHUNK_BYTES = 2**18

logger = logging.getLogger(__name__)


class _FileChangedError(Exception):
    """The file changed during a read, which may have joined two versions of it or used half a line."""


class NoteSource:
    def __init__(
        self,
        notes: str | os.PathLike[str] | Iterable[str],
        notes_format: NotesFormat = DEFAULT_NOTES_FORMAT,
        temporary_directory: Path | None = None,
        store: NoteStore | None = None,
    ) -> None:
        """notes is a path or the texts. Raises InvalidInputError or OSError if the file is unreadable."""
        self._lock = threading.Lock()  # Held while the texts change.
        self._notes_format = notes_format
        self._temporary_directory = temporary_directory
        self._path: Path | None = None
        self._texts = TextList(temporary_directory)
        self.store = store
        self._added_indexes = array("I")  # Of the store's notes in _texts.
        self._added_position = self._deletion_count = 0  # The store's last copied note, and its deletions.
        self._change_count: int | None = None  # The store's, if _texts has all its notes.
        self._has_list = True
        self._reader: NotesReader | None = None  # None after an error.
        self._offset = self._fingerprint = 0  # The size and fingerprint of the content that was read.
        self._is_content_invalid = False  # No append can correct it.
        self.is_read_discarded = False  # The last `get_texts` may lack notes that the file has.
        self._completion_time: float | None = None
        self._pending_deadline: float | None = None  # None until a caller waits for the held line.
        if isinstance(notes, str | os.PathLike):
            self._path = path = Path(notes)
            self._file_state = _get_file_state(path)
            self._read_first_notes(path)
            if not self._texts:
                logger.warning("%s has no notes yet", path)
        else:
            for text in filter(None, normalize_texts(notes)):
                self._texts.append_text(text)
            self._has_list = len(self._texts) > 0

    @property
    def listed_note_count(self) -> int | None:
        """The number of notes in the file or the list, or None if neither was given."""
        return len(self._texts) - len(self._added_indexes) if self._has_list else None

    @property
    def is_settled(self) -> bool:
        """Whether the texts are those of a list, or of a file that no writer has just changed."""
        if self._path is None:
            return True
        is_read = self._reader is not None and self._completion_time is None
        return is_read and time.time() - self._file_state[2] / 1e9 >= UNTERMINATED_LINE_DELAY_SECONDS

    def should_wait_for_last_line(self) -> bool:
        """Return whether the texts lack a last line that will probably follow.

        The first call starts a timeout, which is reset only by a read that holds back no line.
        """
        if self._reader is None or not self._reader.has_held_line:
            return False
        now = time.monotonic()
        if self._pending_deadline is None:
            self._pending_deadline = now + _MAX_PENDING_DELAY_COUNT * UNTERMINATED_LINE_DELAY_SECONDS
        return now < self._pending_deadline

    def get_texts(self) -> TextList:
        """Return the current notes: the same object for as long as notes are only appended."""
        with self._lock:
            return self._update_texts()

    @contextlib.contextmanager
    def hold_texts(self) -> Iterator[TextList]:
        """Yield the latest result of `get_texts`, and keep it unchanged. Any thread may call this."""
        with self._lock:
            yield self._texts

    def _update_texts(self) -> TextList:
        if self._path is not None:
            self.is_read_discarded = False
            try:
                self._follow_file(self._path)
            except FileNotFoundError:
                pass  # The writer is rotating the file.
            except _FileChangedError:
                self.is_read_discarded = True  # The next call reads it again.
            except (InvalidInputError, OSError) as error:
                logger.error("Keeping the notes read earlier until the file is corrected: %s", error)
                if isinstance(error, OSError):  # It may end without a change of the file.
                    self._schedule_reread()
            except BaseException:  # Such as KeyboardInterrupt, after which the application may continue.
                self._schedule_reread()
                raise
        if self.store is not None and self.store.change_count != self._change_count:
            self._copy_added_notes(self.store)
        return self._texts

    def _copy_added_notes(self, store: NoteStore) -> None:
        change_count, deletion_count = store.change_count, store.deletion_count
        if deletion_count != self._deletion_count:
            texts, added_indexes = TextList(self._temporary_directory), set(self._added_indexes)
            for index in range(len(self._texts)):
                if index not in added_indexes:
                    texts.append_blob(self._texts.get_blob(index))
            self._replace_texts(texts)
            self._deletion_count = deletion_count
        with contextlib.closing(store.read_notes(self._added_position)) as notes:
            for position, note_id, text, has_explicit_id in notes:
                self._texts.append_text(text, note_id if has_explicit_id else "")
                self._added_indexes.append(len(self._texts) - 1)
                self._added_position = position
        self._change_count = change_count

    def _replace_texts(self, texts: TextList) -> None:
        """texts has none of the store's notes."""
        self._texts, self._added_indexes, self._added_position, self._change_count = (
            texts,
            array("I"),
            0,
            None,
        )

    def _delay_completion(self) -> None:
        self._completion_time = time.monotonic() + UNTERMINATED_LINE_DELAY_SECONDS

    def _schedule_reread(self) -> None:
        self._delay_completion()
        self._reader, self._is_content_invalid = None, False

    def _read_first_notes(self, path: Path) -> None:
        """Read the file. If its end may be half written, wait to see whether it changes."""
        try:
            with open_input_file(path) as file:
                self._read_whole_file(path, file, is_complete=True)
            if not (self._reader and self._reader.has_unterminated_line and self._wait_for_change()):
                return
        except InvalidInputError:
            if not self._wait_for_change():
                raise
        except _FileChangedError:
            pass
        self._delay_completion()
        self._file_state = _get_file_state(path)
        with open_input_file(path) as file, contextlib.suppress(_FileChangedError):
            self._read_whole_file(path, file, is_complete=False)

    def _wait_for_change(self) -> bool:
        """Return whether the file changes before it is UNTERMINATED_LINE_DELAY_SECONDS old."""
        if self._path is None:
            return False
        age_seconds = max(time.time() - self._file_state[2] / 1e9, 0)
        time.sleep(max(UNTERMINATED_LINE_DELAY_SECONDS - age_seconds, 0))
        return _get_file_state(self._path) != self._file_state

    def _follow_file(self, path: Path) -> None:
        previous_state, self._file_state = self._file_state, _get_file_state(path)
        if self._file_state == previous_state:
            if self._completion_time is None or time.monotonic() < self._completion_time:
                return
            self._completion_time = None
            may_be_appended = True
        else:
            self._delay_completion()
            (inode, size_bytes, _), (previous_inode, previous_bytes, _) = self._file_state, previous_state
            may_be_appended = inode == previous_inode and size_bytes > previous_bytes
        is_complete = self._completion_time is None
        with open_input_file(path) as file:
            if may_be_appended and _compute_fingerprint(file, self._offset) == self._fingerprint:
                if self._is_content_invalid:
                    return
                if self._reader is not None and not self._reader.is_appendable and is_complete:
                    return  # A JSON array has no unfinished row to read.
                if self._reader is not None and self._reader.is_appendable:
                    try:
                        file.seek(self._offset)
                        self._read_notes(self._reader, file, self._texts, is_complete=is_complete)
                        return
                    except (LineExtendedError, InvalidInputError):  # A late header changes the format.
                        file.seek(0)
            self._read_whole_file(path, file, is_complete=is_complete)

    def _read_whole_file(self, path: Path, file: BinaryIO, *, is_complete: bool) -> None:
        texts = TextList(self._temporary_directory)
        reader = NotesReader(path, self._notes_format, reads_only_text=True)
        self._read_notes(reader, file, texts, is_complete=is_complete)
        self._replace_texts(texts)

    def _read_notes(self, reader: NotesReader, file: BinaryIO, texts: TextList, *, is_complete: bool) -> None:
        self._reader, self._is_content_invalid = None, False
        text_count = len(texts)
        try:
            for note in reader.read_notes(file, is_complete=is_complete):
                texts.append_text(note.text, note.note_id)
            self._verify_read(reader, file, texts, text_count)
            self._reader = reader
            if not reader.has_held_line:
                self._pending_deadline = None
        except InvalidInputError:
            self._verify_read(reader, file, texts, text_count)
            is_encoding_known = not file.seekable() or file.tell() >= len(codecs.BOM_UTF32)
            is_final = is_encoding_known and reader.is_format_final
            self._is_content_invalid = reader.is_appendable and not is_complete and is_final
            raise
        finally:
            if file.seekable():
                self._offset, self._fingerprint = file.tell(), reader.checksum
            else:
                self._path = None  # A pipe is read once.

    def _verify_read(self, reader: NotesReader, file: BinaryIO, texts: TextList, text_count: int) -> None:
        """Unless file still has the notes that were read, truncate texts to text_count and raise."""
        if not file.seekable() or _get_file_state(file.fileno()) == self._file_state:
            return
        if reader.has_unterminated_line or _compute_fingerprint(file, file.tell()) != reader.checksum:
            logger.warning("%s changed while it was read; reading it again", self._path)
            texts.truncate_blobs(text_count)
            raise _FileChangedError


def normalize_texts(texts: Iterable[str]) -> list[str]:
    """Return texts without surrounding whitespace. Raises InvalidInputError unless each is a valid note."""
    if isinstance(texts, str):
        raise InvalidInputError("texts must be a list of notes, not one string")
    texts = list(texts)
    for text in texts:
        validate_text(text)
    return [text.strip() for text in texts]


def normalize_note_ids(note_ids: Iterable[str]) -> list[str]:
    """Return note_ids without surrounding whitespace. Raises InvalidInputError for an empty or invalid id."""
    if isinstance(note_ids, str):
        raise InvalidInputError("note_ids must be a list of ids, not one string")
    note_ids = list(note_ids)
    for note_id in note_ids:
        if not isinstance(note_id, str) or not note_id.strip():
            raise InvalidInputError(f"note_id={note_id!r:.60} must be a non-empty string")
    return normalize_texts(note_ids)


def validate_text(text: object) -> None:
    """Raise InvalidInputError unless text is a string that is valid as a note."""
    if not isinstance(text, str):
        raise InvalidInputError(f"text={text!r:.60} must be a string")
    validate_note_text(text)


def _get_file_state(path_or_descriptor: Path | int) -> tuple[int, int, int]:
    status = os.stat(path_or_descriptor)
    return status.st_ino, status.st_size, status.st_ctime_ns  # A writer can preserve st_mtime.


def _compute_fingerprint(file: BinaryIO, size_bytes: int) -> int:
    """Return the CRC-32 of the first size_bytes of file."""
    checksum = 0
    for offset in range(0, size_bytes, _CHECKSUM_CHUNK_BYTES):
        content = os.pread(file.fileno(), min(_CHECKSUM_CHUNK_BYTES, size_bytes - offset), offset)
        checksum = zlib.crc32(content, checksum)
    return checksum
