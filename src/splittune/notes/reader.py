"""Reads UTF-8 notes files. The file extension selects the format.

| Extension                    | Format                                                                  |
|------------------------------|-------------------------------------------------------------------------|
| `.jsonl`, `.ndjson`, `.json` | One object per line, with `text` and optional `device_id` and `site`    |
| `.csv`, `.tsv`               | A header with the same names; comma, semicolon, tab or `|` as delimiter |
| any other                    | One note per line                                                       |

Field names ignore case and surrounding whitespace. Values are stripped, and empty notes are skipped.
"""

import csv
import io
import re
from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec

from splittune.protocol.errors import InvalidInputError

_CSV_DELIMITERS = ",;\t|"
_UNUSED_DELIMITER = "\x1f"
_MAX_HEADER_LINE_NUMBER = 20


class Note(msgspec.Struct, frozen=True):
    text: str
    device_id: str | None = None
    site: str | None = None


class _LineError(Exception):
    def __init__(self, line_number: int, cause: str) -> None:
        super().__init__(f"line {line_number}: {cause}")


def read_notes(path: Path) -> list[Note]:
    """Return the notes in path. Raises InvalidInputError with the file, line and cause."""
    return parse_notes(path.read_bytes(), path)


def parse_notes(content: bytes, path: Path) -> list[Note]:
    """Return the notes in content, which was read from path."""
    try:
        lines = _decode_lines(content)
        match path.suffix.lower():
            case ".jsonl" | ".ndjson" | ".json":
                notes = _parse_json_lines(lines)
            case ".csv" | ".tsv":
                notes = _parse_csv(lines)
            case _:
                notes = (Note(line.strip()) for line in lines)
        return [note for note in notes if note.text]
    except _LineError as error:
        raise InvalidInputError(f"{path}, {error}") from error


def _decode_lines(content: bytes) -> list[str]:
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        cause = f"byte 0x{error.object[error.start]:02x} is not valid UTF-8; save the file as UTF-8"
        raise _LineError(line_number, cause) from error
    if (offset := text.find("\0")) >= 0:
        raise _LineError(text.count("\n", 0, offset) + 1, "contains a NUL byte; save the file as UTF-8 text")
    return io.StringIO(text, newline=None).readlines()


def _normalize_field_name(name: str) -> str:
    return re.sub(r"[\s-]+", "_", name.strip().lower())


def _build_note(fields: Mapping[str, object], line_number: int) -> Note:
    def get_value(name: str) -> str:
        value = fields.get(name)
        if value is None:
            return ""
        if type(value) not in (str, int):
            raise _LineError(line_number, f"{name}={value!r:.60} must be a string")
        return str(value).strip()

    if "text" not in fields:
        raise _LineError(line_number, f"the field 'text' is missing; found {list(fields)}")
    return Note(get_value("text"), get_value("device_id") or None, get_value("site") or None)


def _parse_json_lines(lines: list[str]) -> Iterator[Note]:
    decoder = msgspec.json.Decoder(dict[str, object])
    for line_number, line in enumerate(lines, 1):
        if not line.strip():
            continue
        try:
            row = decoder.decode(line)
        except (msgspec.DecodeError, RecursionError) as error:
            raise _LineError(line_number, f"expected one JSON object per line ({error})") from error
        yield _build_note({_normalize_field_name(name): value for name, value in row.items()}, line_number)


def _find_csv_header(lines: list[str]) -> tuple[int, str, list[str]]:
    """Return the line number, delimiter and field names of the first row with a `text` column."""
    for line_number, line in enumerate(lines[:_MAX_HEADER_LINE_NUMBER], 1):
        for delimiter in _CSV_DELIMITERS:
            reader = csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True)
            names = [_normalize_field_name(name) for name in next(reader)]
            if names.count("text") > 1:
                raise _LineError(line_number, "the header has more than one 'text' column")
            if "text" in names:
                # A file with one column has no delimiter, so its commas are part of the notes.
                return line_number, delimiter if len(names) > 1 else _UNUSED_DELIMITER, names
    raise _LineError(1, f"expected a header with a 'text' column; found {lines[0].strip()!r:.80}")


def _parse_csv(lines: list[str]) -> Iterator[Note]:
    if not any(line.strip() for line in lines):
        return
    header_line_number, delimiter, names = _find_csv_header(lines)
    reader = csv.reader(lines[header_line_number:], delimiter=delimiter, skipinitialspace=True, strict=True)
    line_number = header_line_number + 1
    try:
        for row in reader:
            if any(value.strip() for value in row[len(names) :]):
                cause = f"the row has {len(row)} fields but the header has {len(names)}"
                raise _LineError(line_number, f"{cause}; quote values that contain {delimiter!r}")
            if any(value.strip() for value in row):
                yield _build_note(dict(zip(names, row, strict=False)), line_number)
            line_number = header_line_number + reader.line_num + 1
    except csv.Error as error:
        raise _LineError(line_number, f"invalid CSV ({error})") from error
