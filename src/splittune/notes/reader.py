"""Reads UTF-8 notes files. The file extension selects the format.

| Extension                    | Format                                                                  |
|------------------------------|-------------------------------------------------------------------------|
| `.jsonl`, `.ndjson`, `.json` | One object per line, with `text` and optional `device_id` and `site`    |
| `.csv`, `.tsv`               | A header with the same names; comma, semicolon, tab or `|` as delimiter |
| any other                    | One note per line                                                       |

Field names ignore case and surrounding whitespace. Values are stripped, and empty notes are skipped.
"""

from collections.abc import Iterator, Mapping
from pathlib import Path

import msgspec

from splittune.notes.tables import build_line_error, decode_lines, normalize_field_name, parse_csv_rows


class Note(msgspec.Struct, frozen=True):
    text: str
    device_id: str | None = None
    site: str | None = None


def read_notes(path: Path) -> list[Note]:
    """Return the notes in path. Raises InvalidInputError with the file, line and cause."""
    return parse_notes(path.read_bytes(), path)


def parse_notes(content: bytes, path: Path) -> list[Note]:
    """Return the notes in content, which was read from path."""
    lines = decode_lines(content, path)
    rows: Iterator[tuple[int, Mapping[str, object]]]
    match path.suffix.lower():
        case ".jsonl" | ".ndjson" | ".json":
            rows = _parse_json_lines(lines, path)
        case ".csv" | ".tsv":
            rows = parse_csv_rows(lines, path, required_column="text")
        case _:
            rows = enumerate(({"text": line} for line in lines), 1)
    notes = (_build_note(fields, path, line_number) for line_number, fields in rows)
    return [note for note in notes if note.text]


def _build_note(fields: Mapping[str, object], path: Path, line_number: int) -> Note:
    def get_value(name: str) -> str:
        value = fields.get(name)
        if value is None:
            return ""
        if type(value) not in (str, int):
            raise build_line_error(path, line_number, f"{name}={value!r:.60} must be a string")
        return str(value).strip()

    if "text" not in fields:
        raise build_line_error(path, line_number, f"the field 'text' is missing; found {list(fields)}")
    return Note(get_value("text"), get_value("device_id") or None, get_value("site") or None)


def _parse_json_lines(lines: list[str], path: Path) -> Iterator[tuple[int, dict[str, object]]]:
    decoder = msgspec.json.Decoder(dict[str, object])
    for line_number, line in enumerate(lines, 1):
        if not line.strip():
            continue
        try:
            row = decoder.decode(line)
        except (msgspec.DecodeError, RecursionError) as error:
            raise build_line_error(
                path, line_number, f"expected one JSON object per line ({error})"
            ) from error
        yield line_number, {normalize_field_name(name): value for name, value in row.items()}
