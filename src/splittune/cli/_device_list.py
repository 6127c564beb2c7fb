"""Reads a CSV file with a column of device ids and an optional column of sites."""

import re
from pathlib import Path

from splittune.common.errors import InvalidInputError
from splittune.common.secrets import parse_name
from splittune.notes.formats import DEFAULT_NOTES_FORMAT, NotesFormat
from splittune.notes.tables import CsvParser
from splittune.notes.text_files import build_line_error, read_lines

# How a spreadsheet saves a long number, such as an IMEI, after dropping its last digits.
_ROUNDED_NUMBER = re.compile(r"\d([.,]\d+)?E\+\d+", re.IGNORECASE)
_DECIMAL_NUMBER = re.compile(r"\d+[.,](\d+)")


def read_device_ids(path: Path, list_format: NotesFormat) -> list[str]:
    """Return the distinct device ids in path. Raises InvalidInputError with the file, line and cause."""
    return list(dict.fromkeys(device_id for _, device_id, _ in _read_devices(path, list_format)))


def read_device_sites(path: Path, list_format: NotesFormat, default_site: str = "") -> dict[str, str]:
    """Return the site of each device id in path. Raises InvalidInputError with the file, line and cause."""
    device_sites: dict[str, str] = {}
    devices = _read_devices(path, list_format)
    _reject_float_ids(path, devices)
    for line_number, device_id, row_site in devices:
        site = _parse_name("site", row_site, path, line_number) if row_site else default_site
        if row_site is not None and not site:
            cause = f"{device_id=} has an empty or NULL site; fill it in, remove the row or pass --site"
            raise build_line_error(path, line_number, cause)
        if device_sites.setdefault(device_id, site) != site:
            cause = f"{device_id=} has {site=}, but an earlier row has site={device_sites[device_id]!r}"
            raise build_line_error(path, line_number, cause)
    return device_sites


def _reject_float_ids(path: Path, devices: list[tuple[int, str, str | None]]) -> None:
    """pandas writes the integers of a column with gaps as 17.0. Beside 17.1, such an id is a name."""
    matches = [
        (line, match) for line, device_id, _ in devices if (match := _DECIMAL_NUMBER.fullmatch(device_id))
    ]
    if matches and not any(int(match[1]) for _, match in matches):
        line_number, match = matches[0]
        cause = (
            f"device_id={match[0]!r} is an integer that was saved as a decimal number; save the column as "
            "text, or pass --device-id if the id is right"
        )
        raise build_line_error(path, line_number, cause)


def _read_devices(path: Path, list_format: NotesFormat) -> list[tuple[int, str, str | None]]:
    """Return each row's line number, device id and site; the site is None if the column is absent."""
    devices = []
    _, device_column, site_column = list_format.get_columns()
    hint = "; pass --device-column to name the ids' column"
    parser = CsvParser(path, [device_column, site_column], list_format.csv_dialect, hint)
    for line_number, row in parser.parse_rows(read_lines(path, list_format.encoding), is_complete=True):
        if site_column not in row and site_column != DEFAULT_NOTES_FORMAT.site_column:
            raise build_line_error(path, line_number, f"{site_column=} is not among the columns")
        if not row[device_column]:
            raise build_line_error(path, line_number, "the device id is empty or NULL; remove the row")
        device_id = _parse_name("device_id", row[device_column], path, line_number)
        if _ROUNDED_NUMBER.fullmatch(device_id):
            cause = f"{device_id=} is a number that a spreadsheet rounded; format the column as text"
            raise build_line_error(path, line_number, cause)
        devices.append((line_number, device_id, row.get(site_column)))
    if not devices:
        raise InvalidInputError(f"{path} lists no device")
    return devices


def _parse_name(column: str, value: str, path: Path, line_number: int) -> str:
    try:
        return parse_name(column, value)
    except InvalidInputError as error:
        raise build_line_error(path, line_number, str(error)) from error
