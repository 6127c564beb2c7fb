"""Reads notes files as a stream: text, CSV, JSON Lines or a JSON array. docs/notes.md has the formats.

Field names ignore case and surrounding whitespace. Values are stripped, and empty notes are skipped.
"""

import itertools
import math
import re
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import BinaryIO

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.notes.formats import DEFAULT_NOTES_FORMAT, NotesFormat
from splittune.notes.json_rows import parse_json_array, parse_json_lines
from splittune.notes.tables import (
    CSV_DELIMITERS,
    MAX_HEADER_LINE_NUMBER,
    NULL_VALUES,
    CsvParser,
    decode_escapes,
    normalize_field_name,
    split_field_names,
)
from splittune.notes.text_files import Line, TextReader, build_line_error, open_input_file

MAX_NOTE_BYTES = 2**17  # As UTF-8. The tokenizer needs about 160 bytes of memory for each.

_JSON_START = re.compile(r'\{\s*"[^"]*"\s*:|\[\s*\{\s*"|\[\s*".*"\s*\]$|\[\s*\{?$|\{$')
_DOCUMENT_START = re.compile(r"\{\\rtf|%pdf-|<\?xml|<!doctype html|<html", re.IGNORECASE)
_QUOTED_CELL = re.compile(r'"[^"]*+(?:""[^"]*+)++"')  # Has a doubled quote.
_COLUMN_HINT = "; pass --text-column to name the notes' column"
_MAX_EXACT_FLOAT = 2**53


class Note(msgspec.Struct, frozen=True, gc=False):
    text: str
    device_id: str | None = None
    site: str | None = None
    note_id: str | None = None


def read_notes(path: Path, notes_format: NotesFormat = DEFAULT_NOTES_FORMAT) -> list[Note]:
    """Return the notes in path. Raises InvalidInputError with the file, line and cause."""
    with open_input_file(path) as file:
        reader = NotesReader(path, notes_format)
        notes = list(reader.read_notes(file, is_complete=True))
    if notes and reader.file_format != "text":
        for option, field in (("device_column", "device_id"), ("site_column", "site")):
            column = getattr(notes_format, option)
            if column != field and not any(getattr(note, field) for note in notes):
                raise InvalidInputError(f"{path}: no note has a value in {option}={column!r}")
    return notes


def validate_note_text(text: str) -> None:
    """Raise InvalidInputError unless text can be encoded in at most MAX_NOTE_BYTES of UTF-8."""
    try:
        size_bytes = len(text.encode())
    except UnicodeEncodeError as error:
        raise InvalidInputError(f"text={text!r:.60} is not valid Unicode: {error.reason}") from error
    if size_bytes > MAX_NOTE_BYTES:
        raise InvalidInputError(f"the note has {size_bytes:,} bytes; the limit is {MAX_NOTE_BYTES:,}")


def _is_null(value: object) -> bool:
    return value is None or (isinstance(value, float) and math.isnan(value))


class NotesReader:
    """Each call continues where the previous one reached the end of the file. An error ends its use."""

    def __init__(self, path: Path, notes_format: NotesFormat, *, reads_only_text: bool = False) -> None:
        self._path = path
        self.file_format = notes_format.select_file_format(path)
        self._is_format_explicit = notes_format.file_format is not None
        self._dialect = notes_format.csv_dialect
        self._columns = notes_format.get_columns()
        self._used_columns = self._columns[:1] if reads_only_text else self._columns[:]
        self._id_column = normalize_field_name(notes_format.id_column or "")
        if self._id_column:
            self._used_columns.append(self._id_column)
        self._text_reader = TextReader(path, notes_format.encoding)
        self._csv_parser = CsvParser(path, self._used_columns, notes_format.csv_dialect, _COLUMN_HINT)
        self._has_content = False
        self.is_appendable = True  # False for a JSON array, which only a rewrite can extend.
        self.is_format_final = True  # False if the text decodes and an appended header can still select CSV.

    @property
    def checksum(self) -> int:
        """The CRC-32 of the bytes that were read."""
        return self._text_reader.checksum

    @property
    def has_unterminated_line(self) -> bool:
        """Whether the last line that was used has no line ending."""
        return self._text_reader.has_unterminated_line

    @property
    def has_held_line(self) -> bool:
        """Whether a last line without a line ending was held back."""
        return self._text_reader.has_held_line

    def read_notes(self, file: BinaryIO, *, is_complete: bool) -> Iterator[Note]:
        """Yield the notes after file's position. Unless is_complete, an unfinished row is held back."""
        chunks = self._text_reader.read_chunks(file, is_complete=is_complete)
        if self.file_format == "json" and not self._has_content:
            chunks = self._detect_json_array(chunks)
        lines = self._text_reader.split_lines(chunks, is_complete=is_complete)
        if self.file_format == "text" and not self._is_format_explicit and not self._has_content:
            lines = self._detect_table(lines)
        if self.file_format == "text":
            notes = self._parse_text_lines(lines)
        elif self.file_format == "csv":
            notes = itertools.starmap(
                self._build_note, self._csv_parser.parse_rows(lines, is_complete=is_complete)
            )
        else:
            rows = (
                parse_json_lines(lines, self._path)
                if self.is_appendable
                else parse_json_array(chunks, self._path)
            )
            notes = itertools.starmap(self._build_json_note, rows)
        return (note for note in notes if note.text)

    def _detect_json_array(self, chunks: Iterator[str]) -> Iterator[str]:
        first_chunk = next(chunks, "")
        self._has_content = bool(first_chunk.strip())
        self.is_appendable = not first_chunk.lstrip().startswith("[")
        return itertools.chain([first_chunk] if first_chunk else [], chunks)

    def _detect_table(self, lines: Iterator[Line]) -> Iterator[Line]:
        """Select CSV if a file whose name selected plain text has a header, as in Excel's text formats."""
        first_lines = list(itertools.islice(lines, MAX_HEADER_LINE_NUMBER))
        for index, line in enumerate(line for _, line in first_lines if line.strip()):
            for delimiter in CSV_DELIMITERS:
                names = split_field_names(line, delimiter)
                is_tab_separated = delimiter == "\t" and (index == 0 or len(names) > 1)
                if self._columns[0] in names and (is_tab_separated or len({*names} & {*self._columns}) > 1):
                    self.file_format = "csv"
        self.is_format_final = self.file_format == "csv" or len(first_lines) == MAX_HEADER_LINE_NUMBER
        return itertools.chain(first_lines, lines)

    def _parse_text_lines(self, lines: Iterator[Line]) -> Iterator[Note]:
        for line_number, line in lines:
            if (text := line.strip()) and text not in NULL_VALUES:
                if not self._is_format_explicit and (cause := self._describe_other_format(line_number, text)):
                    hint = "or pass --notes-format text if each whole line is a note"
                    raise build_line_error(
                        self._path, line_number, f"{text!r:.80} looks like {cause}, {hint}"
                    )
                self._has_content = True
                if self._dialect in ("backslash", "unquoted-backslash"):
                    text = self._decode_exported_line(line_number, text)
                yield Note(
                    self._validate_text(line_number, text), note_id=self._get_id(line_number, {}, text)
                )

    def _decode_exported_line(self, line_number: int, line: str) -> str:
        if self._dialect == "backslash" or (len(line) - len(line.rstrip("\\"))) % 2:
            cause = "an export with quotes, or with a backslash at the end of a line, needs a header row"
            raise build_line_error(self._path, line_number, f"{cause} and --notes-format csv")
        return decode_escapes(line).strip()

    def _describe_other_format(self, line_number: int, line: str) -> str | None:
        """Return the format and its remedy if a file whose name selected plain text has another one."""
        is_first = not self._has_content
        if is_first and _JSON_START.match(line):
            return "JSON; pass --notes-format json"
        if is_first and _DOCUMENT_START.match(line):
            return "an RTF, PDF, XML or HTML document; save it as plain text"
        if _QUOTED_CELL.fullmatch(line):
            return f"a quoted cell; add the header {self._columns[0]!r} as the first line"
        for delimiter in CSV_DELIMITERS if is_first or line_number <= MAX_HEADER_LINE_NUMBER else ():
            names = {*split_field_names(line, delimiter)}
            evidence = [is_first, "\t" in line, bool(names & {*self._columns[:2]})]
            if sum(evidence) > 1 or len(names & {*self._columns}) > 1:
                return "a row of a table; pass --notes-format csv"
        return None

    def _build_json_note(self, line_number: int, row: object) -> Note:
        if _is_null(row):
            return Note("")
        if isinstance(row, str):
            return self._build_note(line_number, {self._columns[0]: row})
        if not isinstance(row, dict):
            raise build_line_error(self._path, line_number, f"expected a JSON object; found {row!r:.60}")
        fields: dict[str, object] = {}
        for field, value in row.items():
            if (name := normalize_field_name(field)) in fields and name in self._used_columns:
                raise build_line_error(self._path, line_number, f"the object repeats the field {name!r}")
            fields[name] = value
        if self._columns[0] not in fields:
            cause = f"the field {self._columns[0]!r} is missing; found {list(fields)!r:.200}"
            raise build_line_error(self._path, line_number, cause + _COLUMN_HINT)
        return self._build_note(line_number, fields)

    def _build_note(self, line_number: int, fields: Mapping[str, object]) -> Note:
        text, device_id, site = [self._get_value(line_number, fields, name) for name in self._columns]
        note_id = self._get_id(line_number, fields, text)
        return Note(self._validate_text(line_number, text), device_id or None, site or None, note_id)

    def _get_id(self, line_number: int, fields: Mapping[str, object], text: str) -> str | None:
        if not self._id_column or not text:
            return None
        if not (note_id := self._get_value(line_number, fields, self._id_column)):
            cause = f"the note has no value in id_column={self._id_column!r}"
            raise build_line_error(self._path, line_number, cause)
        return self._validate_text(line_number, note_id)

    def _get_value(self, line_number: int, fields: Mapping[str, object], name: str) -> str:
        value = fields.get(name) if name in self._used_columns else None
        if isinstance(value, str):
            return value.strip()
        if _is_null(value):
            return ""
        # pandas writes the integers of a column with gaps as floats.
        if isinstance(value, float) and value.is_integer() and abs(value) < _MAX_EXACT_FLOAT:
            value = int(value)
        if type(value) is not int:
            raise build_line_error(self._path, line_number, f"{name}={value!r:.60} must be a string")
        return str(value)

    def _validate_text(self, line_number: int, text: str) -> str:
        try:
            validate_note_text(text)
        except InvalidInputError as error:
            raise build_line_error(self._path, line_number, str(error)) from error
        return text
