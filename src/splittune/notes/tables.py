"""Decodes UTF-8 files, and parses CSV as spreadsheets save it. Errors name the file, line and cause."""

import csv
import io
import re
from collections.abc import Iterator
from pathlib import Path

from splittune.protocol.errors import InvalidInputError

_CSV_DELIMITERS = ",;\t|"
_UNUSED_DELIMITER = "\x1f"
_MAX_HEADER_LINE_NUMBER = 20

CsvRow = tuple[int, dict[str, str]]  # The line number, and the stripped value of each normalized header name.


def build_line_error(path: Path, line_number: int, cause: str) -> InvalidInputError:
    return InvalidInputError(f"{path}, line {line_number}: {cause}")


def decode_lines(content: bytes, path: Path) -> list[str]:
    try:
        text = content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        cause = f"byte 0x{error.object[error.start]:02x} is not valid UTF-8; save the file as UTF-8"
        raise build_line_error(path, line_number, cause) from error
    if (offset := text.find("\0")) >= 0:
        line_number = text.count("\n", 0, offset) + 1
        raise build_line_error(path, line_number, "contains a NUL byte; save the file as UTF-8 text")
    return io.StringIO(text, newline=None).readlines()


def normalize_field_name(name: str) -> str:
    """Return name in lowercase with underscores, so that " Device ID" becomes "device_id"."""
    return re.sub(r"[\s-]+", "_", name.strip().lower())


def read_csv_rows(path: Path, required_column: str) -> list[CsvRow]:
    return list(parse_csv_rows(decode_lines(path.read_bytes(), path), path, required_column))


def parse_csv_rows(lines: list[str], path: Path, required_column: str) -> Iterator[CsvRow]:
    """Yield the nonempty rows after the header, which is the first row that names required_column."""
    if not any(line.strip() for line in lines):
        return
    header_line_number, delimiter, names = _find_header(lines, path, required_column)
    reader = csv.reader(lines[header_line_number:], delimiter=delimiter, skipinitialspace=True, strict=True)
    line_number = header_line_number + 1
    try:
        for row in reader:
            values = [value.strip() for value in row]
            if any(values):
                if any(values[len(names) :]) or len(values) <= names.index(required_column):
                    cause = f"the row has {len(row)} fields but the header has {len(names)}"
                    hint = f"separate fields with {delimiter!r} and quote values that contain it"
                    raise build_line_error(path, line_number, f"{cause}; {hint}")
                yield line_number, dict.fromkeys(names, "") | dict(zip(names, values, strict=False))
            line_number = header_line_number + reader.line_num + 1
    except csv.Error as error:
        raise build_line_error(path, line_number, f"invalid CSV ({error})") from error


def _find_header(lines: list[str], path: Path, required_column: str) -> tuple[int, str, list[str]]:
    """Return the header's line number, delimiter and normalized names."""
    for line_number, line in enumerate(lines[:_MAX_HEADER_LINE_NUMBER], 1):
        for delimiter in _CSV_DELIMITERS:
            reader = csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True)
            names = [normalize_field_name(name) for name in next(reader)]
            if names.count(required_column) > 1:
                raise build_line_error(
                    path, line_number, f"the header repeats the {required_column!r} column"
                )
            if required_column in names:
                # A file with one column has no delimiter, so its commas are part of the values.
                return line_number, delimiter if len(names) > 1 else _UNUSED_DELIMITER, names
    cause = f"expected a header with a {required_column!r} column; found {lines[0].strip()!r:.80}"
    raise build_line_error(path, 1, cause)
