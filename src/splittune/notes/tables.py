"""Parses CSV as spreadsheets save it. Errors name the file, line and cause."""

import csv
import functools
import itertools
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

from splittune.common.errors import InvalidInputError
from splittune.notes.text_files import (
    MAX_LINE_CHARACTERS,
    Line,
    TextReader,
    build_line_error,
    open_input_file,
)

CSV_DELIMITERS = ",;\t|"
MAX_HEADER_LINE_NUMBER = 20
_UNUSED_DELIMITER = "\x1f"
# Lines around a table: Excel's delimiter, the type from PowerShell's Export-Csv, and a Markdown fence.
_DIRECTIVE = re.compile(r'"?sep=.?"?[,;\t]*$|#TYPE |```')
_TEXT_FORMULA = re.compile(r'="([^"]*)"')  # Makes a spreadsheet keep a number's leading zeros.

CsvRow = tuple[int, dict[str, str]]  # The line number, and the stripped value of each normalized header name.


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


def _clean_value(value: str) -> str:
    value = value.strip()
    return match[1].strip() if value.startswith("=") and (match := _TEXT_FORMULA.fullmatch(value)) else value


class CsvParser:
    """The header is the first row that names required_column. Only narrower title rows may precede it."""

    def __init__(
        self, path: Path, required_column: str, optional_columns: Sequence[str], header_hint: str
    ) -> None:
        self._path = path
        self._required_column = required_column
        self._optional_columns = optional_columns
        self._header_hint = header_hint
        self._title_lines: list[Line] = []
        self._directives: set[str] = set()
        self._names: list[str] = []
        self._delimiter = self._header_line = ""
        self._row_lines: list[Line] = []  # Of the row that is being parsed.
        self._has_data_row = False
        self._has_name_as_value = False  # Another column had the value required_column, as a type may.
        csv.field_size_limit(max(csv.field_size_limit(), MAX_LINE_CHARACTERS))  # The limit is process-wide.

    def read_rows(self, encoding: str) -> Iterator[CsvRow]:
        """Yield the nonempty rows of the whole file."""
        reader = TextReader(self._path, encoding)
        with open_input_file(self._path) as file:
            lines = reader.split_lines(reader.read_chunks(file, is_complete=True), is_complete=True)
            yield from self.parse_rows(lines, is_complete=True)

    def parse_rows(self, lines: Iterator[Line], *, is_complete: bool) -> Iterator[CsvRow]:
        """Yield nonempty rows. Unless is_complete, a row with an open quote continues in the next call."""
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
                yield line[1] + "\n"
            has_ended = True

        titles = {line for _, line in self._title_lines} | self._directives
        name_prefix = self._required_column.partition("_")[0]
        reader = csv.reader(record_lines(), delimiter=self._delimiter, skipinitialspace=True, strict=True)
        try:
            for row in reader:
                line_number, line = self._row_lines[0]
                self._reject_joined_rows(row)
                self._row_lines.clear()
                values = [_clean_value(value) for value in row]
                if not any(values) or line in titles:
                    continue
                if name_prefix in line.lower() and self._is_repeated_header(line_number, line):
                    self._set_header(line_number, line, split_field_names(line, self._delimiter))
                else:
                    self._has_data_row = True
                    yield line_number, self._build_row(line_number, line, values)
        except csv.Error as error:
            if is_complete or not has_ended:
                detail = str(error).replace(f"'{_UNUSED_DELIMITER}'", "end of line")
                cause = f'invalid CSV ({detail}); enclose a value in quotes and write its own quotes as ""'
                raise build_line_error(self._path, self._row_lines[0][0], cause) from error

    def _reject_joined_rows(self, values: list[str]) -> None:
        """Raise if each line of a multi-line row is a whole row too, as when a writer escapes no quotes."""
        if len(self._row_lines) == 1 or len(self._names) == 1:
            return
        # In prose, a space or a digit follows a comma or a semicolon.
        prose_delimiter = re.compile(rf"[{re.escape(self._delimiter)}](?<!\t)(\s|$|(?<=\d,)\d)")
        lines = [line for _, line in self._row_lines if line]
        text = "".join(value for value in values if "\n" in value)
        is_prose = self._delimiter != "\t" and f"{self._delimiter} " in text
        if is_prose:
            lines = [line.replace(f"{self._delimiter} ", " ") for line in lines]
        rows = [line.split(self._delimiter) for line in lines]
        has_field_delimiter = self._delimiter in prose_delimiter.sub("", text)
        if not has_field_delimiter or any(len(row) != len(self._names) for row in rows):
            return
        if not prose_delimiter.search(text) or self._fit_other_columns(rows, is_prose=is_prose):
            last_line_number = self._row_lines[-1][0]
            raise csv.Error(f"a quote joins the rows of this line to line {last_line_number} into one value")

    def _fit_other_columns(self, rows: list[list[str]], *, is_prose: bool) -> bool:
        """Each column but required_column has only numbers or none. If is_prose, it has no space either."""
        return all(
            len({field.strip('"').isdigit() for field in fields if field}) <= 1
            and not (is_prose and " " in "".join(fields))
            for name, *fields in zip(self._names, *rows, strict=True)
            if name != self._required_column
        )

    def _build_row(self, line_number: int, line: str, values: list[str]) -> dict[str, str]:
        names = self._names
        if len(values) != len(names):
            index = names.index(self._required_column)
            if (
                any(values[len(names) :])
                or len(values) <= index
                or self._is_split_wrongly(line, values, index)
            ):
                cause = f"the row has {len(values)} fields but the header has {len(names)}"
                hint = f"separate fields with {self._delimiter!r} and quote values that contain it"
                raise build_line_error(self._path, line_number, f"{cause}; {hint}")
            values += [""] * (len(names) - len(values))
        return dict(zip(names, values, strict=False))

    def _is_split_wrongly(self, line: str, values: list[str], index: int) -> bool:
        """Return whether a row of another width has more than omitted or added empty fields.

        index is that of required_column.
        """
        delimiter, names = self._delimiter, self._names
        if len(values) > self._header_line.count(delimiter) + 1:
            is_prose = delimiter != "\t" and f"{delimiter} " not in self._header_line
            is_continued = bool(values[index]) and any(values[index + 1 :])
            unquoted_text_pattern = rf"{re.escape(values[index])}\s*{re.escape(delimiter)} "
            if not (is_prose and is_continued and re.search(unquoted_text_pattern, line)):
                return False
            # The match may be inside a quoted field. Without skipinitialspace, fields keep leading spaces.
            fields = next(csv.reader([line], delimiter=delimiter))
            return any(
                field.strip() == values[index] and next_field.startswith(" ")
                for field, next_field in itertools.pairwise(fields)
            )
        return len(values) == 1 and any(
            f"{other} " not in line and len(next(csv.reader([line], delimiter=other))) == len(names)
            for other in CSV_DELIMITERS.replace(delimiter, "")
        )

    def _find_header(self, lines: Iterator[Line]) -> bool:
        for line_number, line in lines:
            if _DIRECTIVE.match(line):
                self._directives.add("```" if line.startswith("`") else line)
                continue
            # With another delimiter, the tab beside an unnamed column would pass for whitespace.
            for delimiter in sorted(CSV_DELIMITERS, key=line.__contains__, reverse=True):
                if self._required_column in (names := split_field_names(line, delimiter)):
                    self._reject_data_row(len(names), delimiter)
                    # A file with one column has no delimiter, so its commas are part of the values.
                    self._delimiter = delimiter if delimiter in line else _UNUSED_DELIMITER
                    self._set_header(line_number, line, names)
                    return True
            self._title_lines.append((line_number, line))
            if line_number >= MAX_HEADER_LINE_NUMBER:
                if any(title.strip() for _, title in self._title_lines):
                    raise self._build_header_error()
                self._title_lines.clear()
        return False

    def _reject_data_row(self, field_count: int, delimiter: str) -> None:
        """Raise if an earlier row is as wide as the candidate header, which is then a row of data."""
        widths = [len(split_field_names(line, delimiter)) for _, line in self._title_lines]
        is_separated_title = field_count == 1 and widths[-1:] == [0]
        if max(widths, default=0) >= field_count and not is_separated_title:
            raise self._build_header_error()

    def _is_repeated_header(self, line_number: int, line: str) -> bool:
        """Concatenated files repeat their header, possibly with reordered or other columns."""
        fields, column = split_field_names(line, self._delimiter), self._required_column
        names, header = set(fields) - {""}, set(self._names) - {""}
        if names == header or column not in names:
            return names == header
        is_moved = fields.index(column) != self._names.index(column)
        if names & header == {column}:
            has_only_names = all(map(str.isidentifier, names)) and not re.search(r"\w +\w", line)
            if self._has_name_as_value or not (is_moved and has_only_names and self._has_data_row):
                self._has_name_as_value |= is_moved
                return False
        elif names < header or names > header or not is_moved:
            return True
        cause = f"the row may be data, or a header that moves the {column!r} column"
        hint = "give all headers the same names, or rename the column that is also a value"
        raise build_line_error(self._path, line_number, f"{cause}; {hint}")

    def _set_header(self, line_number: int, line: str, names: list[str]) -> None:
        for column in (self._required_column, *self._optional_columns):
            if names.count(column) > 1:
                raise build_line_error(self._path, line_number, f"the header repeats the {column!r} column")
        self._names, self._header_line = names, line

    def _build_header_error(self) -> InvalidInputError:
        rows = [
            (line_number, split_field_names(line, delimiter))
            for line_number, line in self._title_lines
            for delimiter in CSV_DELIMITERS
        ]
        line_number, names = max(rows, key=lambda row: len(row[1]))
        cause = f"expected a header with a {self._required_column!r} column; found the columns {names!r:.200}"
        return build_line_error(self._path, line_number, cause + self._header_hint)
