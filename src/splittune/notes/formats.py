"""The options that describe a notes file."""

import re
from pathlib import Path
from typing import Literal, get_args

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.notes.tables import CsvDialect, normalize_field_name

FileFormat = Literal["text", "csv", "json"]

_EXTENSION = re.compile(r"\.(jsonl|ndjson|json|csv|tsv|txt)(?![a-z])")
_EXTENSION_FORMATS: dict[str, FileFormat] = {"csv": "csv", "tsv": "csv", "txt": "text"}


class NotesFormat(msgspec.Struct, frozen=True, kw_only=True):
    file_format: FileFormat | None = None  # None: selected by the file's name.
    encoding: str = "utf-8"  # Of a file without a byte-order mark.
    csv_dialect: CsvDialect | None = None  # None: standard, unless a value has the escapes of another one.
    # CSV columns or JSON fields. A device_column or site_column other than the default must exist.
    text_column: str = "text"
    device_column: str = "device_id"
    site_column: str = "site"
    id_column: str | None = None  # If set, every note needs an id there, by which a device identifies it.

    def __post_init__(self) -> None:
        try:
            "text".encode(self.encoding)
        except (LookupError, ValueError) as error:
            raise InvalidInputError(
                f"encoding={self.encoding!r} is not a text encoding, such as utf-8 or cp1252"
            ) from error
        for name, choices in (("file_format", get_args(FileFormat)), ("csv_dialect", get_args(CsvDialect))):
            if (value := getattr(self, name)) not in (None, *choices):
                raise InvalidInputError(f"{name}={value!r} must be one of {choices}")
        if self.id_column is not None and not normalize_field_name(self.id_column):
            raise InvalidInputError("id_column must not be empty")
        if not all(self.get_columns()):
            raise InvalidInputError("text_column, device_column and site_column must not be empty")

    def get_columns(self) -> list[str]:
        """Return the normalized names of the text, device and site columns."""
        return [*map(normalize_field_name, (self.text_column, self.device_column, self.site_column))]

    def select_file_format(self, path: Path) -> FileFormat:
        """Return file_format, or that of the last known extension, so `notes.csv.1` is CSV."""
        extension = ["txt", *_EXTENSION.findall(path.name.lower())][-1]
        return self.file_format or _EXTENSION_FORMATS.get(extension, "json")


DEFAULT_NOTES_FORMAT = NotesFormat()
