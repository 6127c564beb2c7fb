"""The options that describe a notes file."""

import re
from pathlib import Path
from typing import Literal, get_args

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.notes.tables import normalize_field_name
from splittune.notes.text_files import validate_encoding

FileFormat = Literal["text", "csv", "json"]

_EXTENSION = re.compile(r"\.(jsonl|ndjson|json|csv|tsv|txt)(?![a-z])")
_EXTENSION_FORMATS: dict[str, FileFormat] = {"csv": "csv", "tsv": "csv", "txt": "text"}


class NotesFormat(msgspec.Struct, frozen=True, kw_only=True):
    file_format: FileFormat | None = None  # None: selected by the file's name.
    encoding: str = "utf-8"  # Of a file without a byte-order mark.
    # CSV columns or JSON fields. A device_column or site_column other than the default must exist.
    text_column: str = "text"
    device_column: str = "device_id"
    site_column: str = "site"

    def __post_init__(self) -> None:
        validate_encoding(self.encoding)
        if self.file_format not in (None, *get_args(FileFormat)):
            raise InvalidInputError(f"file_format={self.file_format!r} must be one of {get_args(FileFormat)}")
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
