"""Arguments that describe a command's notes files or device list."""

import argparse
from typing import get_args

import msgspec

from splittune.notes.formats import DEFAULT_NOTES_FORMAT, FileFormat, NotesFormat
from splittune.notes.tables import CsvDialect


def add_notes_arguments(
    parser: argparse.ArgumentParser,
    *,
    uses_devices: bool = False,
    uses_sites: bool = False,
    uses_ids: bool = False,
) -> None:
    group = parser.add_argument_group("notes files")
    add = group.add_argument
    add("--notes-format", choices=get_args(FileFormat), help="(default: by the file's extension)")
    add("--text-column", metavar="NAME", help="column or field of the notes")
    if uses_ids:
        add(
            "--id-column", metavar="NAME", help="column or field that identifies each note in the pass counts"
        )
    _add_table_arguments(group, uses_devices=uses_devices, uses_sites=uses_sites)


def add_device_list_arguments(parser: argparse.ArgumentParser, *, uses_sites: bool) -> None:
    _add_table_arguments(parser.add_argument_group("--csv file"), uses_devices=True, uses_sites=uses_sites)


def _add_table_arguments(group: argparse._ArgumentGroup, *, uses_devices: bool, uses_sites: bool) -> None:
    add = group.add_argument
    if uses_devices:
        add("--device-column", metavar="NAME", help="column or field of the device ids")
    if uses_sites:
        add("--site-column", metavar="NAME", help="column or field of the sites")
    add("--encoding", help="encoding of files without a byte-order mark, such as cp1252")
    add("--csv-dialect", choices=get_args(CsvDialect), help="how values are quoted and escaped")
    defaults = msgspec.structs.asdict(DEFAULT_NOTES_FORMAT)
    group.set_defaults(notes_format=defaults.pop("file_format"), **defaults)


def format_notes_arguments(notes_format: NotesFormat) -> list[str]:
    """Return the arguments that pass notes_format to a command that uses only the notes' text."""
    values = {
        "notes-format": notes_format.file_format,
        "encoding": notes_format.encoding,
        "csv-dialect": notes_format.csv_dialect,
        "text-column": notes_format.text_column,
    }
    return [f"--{name}={value}" for name, value in values.items() if value]


def get_notes_format(arguments: argparse.Namespace) -> NotesFormat:
    return NotesFormat(
        file_format=arguments.notes_format,
        encoding=arguments.encoding,
        csv_dialect=arguments.csv_dialect,
        text_column=arguments.text_column,
        device_column=arguments.device_column,
        site_column=arguments.site_column,
        id_column=arguments.id_column,
    )
