"""Arguments that describe the notes files of a command."""

import argparse
from typing import get_args

from splittune.notes.formats import DEFAULT_NOTES_FORMAT, FileFormat, NotesFormat


def add_encoding_argument(parser: argparse._ActionsContainer) -> None:
    parser.add_argument(
        "--encoding",
        default=DEFAULT_NOTES_FORMAT.encoding,
        help="encoding of files without a byte-order mark, such as cp1252",
    )


def add_notes_arguments(
    parser: argparse.ArgumentParser, *, uses_devices: bool = False, uses_sites: bool = False
) -> None:
    group, defaults = parser.add_argument_group("notes files"), DEFAULT_NOTES_FORMAT
    add = group.add_argument
    add("--notes-format", choices=get_args(FileFormat), help="(default: by the file's extension)")
    add_encoding_argument(group)
    parser.set_defaults(device_column=defaults.device_column, site_column=defaults.site_column)
    add("--text-column", default=defaults.text_column, metavar="NAME", help="column or field of the notes")
    if uses_devices:
        add("--device-column", metavar="NAME", help="column or field of the device ids")
    if uses_sites:
        add("--site-column", metavar="NAME", help="column or field of the sites")


def format_notes_arguments(notes_format: NotesFormat) -> list[str]:
    """Return the arguments that pass notes_format to a command that uses only the notes' text."""
    arguments = [f"--encoding={notes_format.encoding}", f"--text-column={notes_format.text_column}"]
    return arguments + ([f"--notes-format={notes_format.file_format}"] if notes_format.file_format else [])


def get_notes_format(arguments: argparse.Namespace) -> NotesFormat:
    return NotesFormat(
        file_format=arguments.notes_format,
        encoding=arguments.encoding,
        text_column=arguments.text_column,
        device_column=arguments.device_column,
        site_column=arguments.site_column,
    )
