"""Parses CSV as spreadsheets and databases export it. Errors name the file, line and cause."""

import csv
import functools
import itertools
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal

from splittune.common.errors import InvalidInputError
from splittune.notes.text_files import MAX_LINE_CHARACTERS, Line, build_line_error

CsvDialect = Literal["standard", "backslash", "unquoted", "unquoted-backslash"]
CsvRow = tuple[int, dict[str, str]]  # The line number, and the value of each requested column.

CSV_DELIMITERS = ",;\t|"
MAX_HEADER_LINE_NUMBER = 20
NULL_VALUES = frozenset({"NULL", "\\N", "#N/A"})
_UNUSED_DELIMITER = "\x1f"
# Lines before a header: Excel's delimiter, the type from PowerShell's Export-Csv, and a Markdown fence.
_DIRECTIVE = re.compile(r'"?sep=.?"?[,;\t]*$|#TYPE |```')
# sqlcmd underlines the header. It and psql end a table with the row count.
_UNDERLINE = re.compile(r"[ |]*---?[-,;\t| ]*")
_ROW_COUNT = re.compile(r"\(\d+ rows?( affected)?\)")
_TEXT_FORMULA = re.compile(r'="([^"]*)"')  # Makes a spreadsheet keep a number's leading zeros.
_ESCAPE = re.compile(r"\\(r\\n|.)", re.DOTALL)
# MySQL escapes only the LF of a CR LF, so the CR arrives as a line break of its own.
_UNESCAPED_CARRIAGE_RETURN = r"\n(?=\\\n)"
_ESCAPE_OR_CARRIAGE_RETURN = re.compile(f"{_ESCAPE.pattern}|{_UNESCAPED_CARRIAGE_RETURN}", re.DOTALL)
_QUOTED_VALUE = re.compile(r'"[^"]*"?')
_SINGLE_LINE_COLUMNS = ("device_id", "site")
_ESCAPED_CHARACTERS = {
    "r\\n": "\n",
    "r": "\n",
    "n": "\n",
    "t": "\t",
    "b": "\b",
    "f": "\f",
    "v": "\v",
    "0": "",
}
_DIALECT_HINT = (
    'pass --csv-dialect backslash if the file writes a quote as \\", unquoted if it quotes no value, or '
    "unquoted-backslash for the tab-separated format of PostgreSQL and MySQL"
)


@functools.lru_cache(maxsize=64)
def normalize_field_name(name: str) -> str:
    """Return name in lowercase with underscores, so that " Device ID" becomes "device_id"."""
    return re.sub(r"[\s-]+", "_", name.strip().lower())


def split_field_names(line: str, delimiter: str) -> list[str]:
    """Return the normalized fields of one line, up to the last nonempty one."""
    reader = csv.reader([line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True)
    names = [normalize_field_name(name) for name in next(reader, [])]
    while names and not names[-1]:
        names.pop()
    return names


def decode_escapes(value: str) -> str:
    """Replace the backslash escapes of PostgreSQL and MySQL."""
    return _ESCAPE_OR_CARRIAGE_RETURN.sub(
        lambda match: _ESCAPED_CHARACTERS.get(match[1], match[1] or ""), value
    )


class CsvParser:
    """The header is the first row that names columns[0]. Only narrower title rows may precede it."""

    def __init__(
        self, path: Path, columns: Sequence[str], dialect: CsvDialect | None, column_hint: str
    ) -> None:
        """dialect=None reads the standard dialect, but refuses a value that has another one's escapes."""
        self._path = path
        self._columns = columns
        self._dialect = dialect
        self._has_escapes = dialect in ("backslash", "unquoted-backslash")
        self._column_hint = column_hint
        self._title_lines: list[Line] = []
        self._directives: set[str] = set()
        self._names: list[str] = []
        self._delimiter = ""
        self._max_field_count = 0  # Includes the header's trailing empty fields.
        self._header_line_number = 0
        self._previous_field_count = 0
        self._short_row: tuple[int, int] | None = None  # The last one's line number and field count.
        self._has_unquoted_prose = False
        self._is_rfc_4180 = True  # Databases write unquoted values and \n only in other formats.
        self._quoting_evidence: set[Literal["quoted", "unquoted"]] = set()
        self._row_lines: list[Line] = []  # Of the row that is being parsed.
        csv.field_size_limit(max(csv.field_size_limit(), MAX_LINE_CHARACTERS))  # The limit is process-wide.

    def parse_rows(self, lines: Iterator[Line], *, is_complete: bool) -> Iterator[CsvRow]:
        """Yield nonempty rows. Unless is_complete, an unfinished row continues in the next call."""
        if not self._names and not self._find_header(lines):
            if is_complete and any(line.strip() for _, line in self._title_lines):
                raise self._build_header_error()
            return
        held_lines, self._row_lines = self._row_lines, []
        has_ended = False

        def record_lines() -> Iterator[str]:
            nonlocal has_ended
            character_count = 0
            for line in itertools.chain(held_lines, lines):
                character_count = len(line[1]) + 1 + (character_count if self._row_lines else 0)
                self._row_lines.append(line)
                if character_count > MAX_LINE_CHARACTERS + 1:
                    raise csv.Error(f"the row exceeds the limit of {MAX_LINE_CHARACTERS:,} characters")
                # csv would read \n as "n". An escaped backslash keeps each sequence for _decode_value.
                text = line[1] + "\n"
                yield re.sub(r"(?s)\\.", r"\\\\\g<0>", text) if self._has_escapes else text
            has_ended = True
            if self._row_lines:
                raise csv.Error("the file ends inside a value")

        titles = {line for _, line in self._title_lines} | self._directives
        reader = csv.reader(
            record_lines(),
            delimiter=self._delimiter,
            quoting=csv.QUOTE_NONE
            if self._dialect in ("unquoted", "unquoted-backslash")
            else csv.QUOTE_MINIMAL,
            escapechar="\\" if self._has_escapes else None,
            skipinitialspace=True,
            strict=True,
        )
        try:
            for values in reader:
                line_number, line = self._row_lines[0]
                self._row_lines.clear()
                is_underline = line_number == self._header_line_number + 1 and _UNDERLINE.fullmatch(line)
                if (
                    not "".join(values).strip()
                    or is_underline
                    or line in titles
                    or _ROW_COUNT.fullmatch(line)
                ):
                    continue
                if self._is_repeated_header(line):
                    self._set_header(line_number, line)
                else:
                    yield line_number, self._build_row(line_number, line, values)
        except csv.Error as error:
            if is_complete or not has_ended:
                detail = str(error).replace(f"'{_UNUSED_DELIMITER}'", "end of line")
                cause = f'invalid CSV ({detail}); enclose a value in quotes and write its own quotes as ""'
                raise build_line_error(
                    self._path, self._row_lines[0][0], f"{cause}, or {_DIALECT_HINT}"
                ) from error

    def _build_row(self, line_number: int, line: str, values: list[str]) -> dict[str, str]:
        names = self._names
        self._check_field_count(line_number, line, values)
        fields = itertools.zip_longest(names, values, fillvalue="")
        row = {name: value for name, value in fields if name in self._columns}
        if self._dialect is None:
            for value in row.values():
                self._reject_other_dialect(line_number, value)
            if not self._is_rfc_4180:
                self._reject_literal_quotes(line_number, line, row[self._columns[0]])
        return {name: self._decode_value(value) for name, value in row.items()}

    def _check_field_count(self, line_number: int, line: str, values: list[str]) -> None:
        if len(values) != len(self._names) and not self._differs_only_in_empty_fields(line, values):
            raise self._build_width_error(line_number, len(values))
        self._previous_field_count = len(values)
        if len(values) < len(self._names):
            self._short_row = line_number, len(values)
        # If notes have unquoted delimiters, a fragment of a row can have any width.
        if (separator := f"{self._delimiter} ") in line and separator in _QUOTED_VALUE.sub("", line):
            self._has_unquoted_prose = True
        if self._short_row and self._has_unquoted_prose:
            raise self._build_width_error(*self._short_row)

    def _build_width_error(self, line_number: int, field_count: int) -> InvalidInputError:
        cause = f"the row has {field_count} fields but the header has {len(self._names)}"
        hint = f"write every field, and quote values that contain {self._delimiter!r} or a line break"
        return build_line_error(self._path, line_number, f"{cause}; {hint}, or {_DIALECT_HINT}")

    def _differs_only_in_empty_fields(self, line: str, values: list[str]) -> bool:
        """Return False if a footer, or an unquoted line break or delimiter, can explain the row's width."""
        names, previous_count = self._names, self._previous_field_count
        index = names.index(self._columns[0])
        if len(values) < len(names):
            completes_previous_row = (
                previous_count + len(values) - 1 == len(names)
                and names[previous_count - 1] not in _SINGLE_LINE_COLUMNS
            )
            return len(values) > max(index, 1) and not completes_previous_row
        if "".join(values[len(names) :]).strip():
            return False
        if len(values) <= self._max_field_count or not "".join(values[index + 1 :]).strip():
            return True
        separator = "," if self._delimiter == "," else f"{self._delimiter} "  # As in prose.
        return values[index] + separator not in line

    def _decode_value(self, value: str) -> str:
        if value.strip() in NULL_VALUES:
            return ""
        if self._has_escapes:
            value = decode_escapes(value)
        value = value.strip()
        return match[1].strip() if (match := _TEXT_FORMULA.fullmatch(value)) else value

    def _reject_other_dialect(self, line_number: int, value: str) -> None:
        """Raise if a database's export has the same bytes as value, with another meaning."""
        if "\\" not in value and "\n" not in value:
            return
        is_rfc_4180 = self._is_rfc_4180
        escapes = set(_ESCAPE.findall(value if is_rfc_4180 else value + "\n"))
        if escapes and escapes <= {"\\", "\n", *(() if is_rfc_4180 else ("n", "r", "t", "r\\n"))}:
            cause = "may contain backslash escapes"
        elif not is_rfc_4180 and "\n" in value and self._delimiter in value:
            cause = "may be several rows that a literal quote joins"
        else:
            return
        raise self._build_dialect_error(line_number, f"the value {value!r:.60} {cause}")

    def _reject_literal_quotes(self, line_number: int, line: str, value: str) -> None:
        """Raise once the file has needless quotes, and also a value that their writer would have quoted."""
        if f'"{value}"' in line:
            if value == value.strip() != "" and not {*value} & {*CSV_DELIMITERS, '"', "\n"}:
                self._quoting_evidence.add("quoted")
        elif (" " in value.strip() or '"' in value) and value in line and '""' not in line:
            self._quoting_evidence.add("unquoted")
        if len(self._quoting_evidence) > 1:
            cause = "only some values are in quotes, so the quotes may be part of those values"
            raise self._build_dialect_error(line_number, cause)

    def _build_dialect_error(self, line_number: int, cause: str) -> InvalidInputError:
        hint = f"{_DIALECT_HINT}, or standard if the value is right"
        return build_line_error(self._path, line_number, f"{cause}; {hint}")

    def _find_header(self, lines: Iterator[Line]) -> bool:
        for line_number, line in lines:
            if _DIRECTIVE.match(line):
                self._directives.add("```" if line.startswith("`") else line)
                continue
            # With another delimiter, the tab beside an unnamed column would pass for whitespace.
            for delimiter in sorted(CSV_DELIMITERS, key=line.__contains__, reverse=True):
                if self._columns[0] in (names := split_field_names(line, delimiter)):
                    widths = [len(split_field_names(title, delimiter)) for _, title in self._title_lines]
                    is_separated_title = len(names) == 1 and widths[-1:] == [0]
                    if max(widths, default=0) >= len(names) and not is_separated_title:
                        raise self._build_header_error()  # An earlier row is the header.
                    # A file with one column has no delimiter, so its commas are part of the values.
                    self._delimiter = delimiter if delimiter in line else _UNUSED_DELIMITER
                    self._is_rfc_4180 = self._delimiter in ",;" or (
                        delimiter not in line and ".csv" in self._path.name.lower()
                    )
                    self._set_header(line_number, line)
                    return True
            self._title_lines.append((line_number, line))
            if line_number >= MAX_HEADER_LINE_NUMBER:
                if any(title.strip() for _, title in self._title_lines):
                    raise self._build_header_error()
                self._title_lines.clear()
        return False

    def _is_repeated_header(self, line: str) -> bool:
        """In concatenated files, a header names columns[0] and another column of the previous header."""
        if self._columns[0].partition("_")[0] not in line.lower():
            return False
        names, previous_names = {*split_field_names(line, self._delimiter)} - {""}, {*self._names} - {""}
        return self._columns[0] in names and (names == previous_names or len(names & previous_names) > 1)

    def _set_header(self, line_number: int, line: str) -> None:
        self._names = split_field_names(line, self._delimiter)
        self._max_field_count = len(
            next(csv.reader([line], delimiter=self._delimiter, skipinitialspace=True))
        )
        self._header_line_number, self._previous_field_count = line_number, 0
        for column in self._columns:
            if self._names.count(column) > 1:
                raise build_line_error(self._path, line_number, f"the header repeats the {column!r} column")

    def _build_header_error(self) -> InvalidInputError:
        rows = [
            (line_number, split_field_names(line, delimiter))
            for line_number, line in self._title_lines
            for delimiter in CSV_DELIMITERS
        ]
        line_number, names = max(rows, key=lambda row: len(row[1]))
        cause = f"expected a header with a {self._columns[0]!r} column; found the columns {names!r:.200}"
        return build_line_error(self._path, line_number, cause + self._column_hint)
