"""Reads a CSV file with a `device_id` column and an optional `site` column."""

import re
from pathlib import Path

from splittune.notes.tables import read_csv_rows
from splittune.notes.text_files import build_line_error
from splittune.protocol.errors import InvalidInputError
from splittune.security.secrets import parse_name

# How a spreadsheet saves a long number, such as an IMEI, after dropping its last digits.
_ROUNDED_NUMBER = re.compile(r"\d([.,]\d+)?E\+\d+", re.IGNORECASE)


def read_device_ids(path: Path) -> list[str]:
    """Return the distinct device ids in path. Raises InvalidInputError with the file, line and cause."""
    return list(dict.fromkeys(device_id for _, device_id, _ in _read_devices(path)))


def read_device_sites(path: Path, default_site: str = "") -> dict[str, str]:
    """Return the site of each device id in path. Raises InvalidInputError with the file, line and cause."""
    device_sites: dict[str, str] = {}
    for line_number, device_id, row_site in _read_devices(path):
        site = _parse_name("site", row_site, path, line_number) if row_site else default_site
        if row_site is not None and not site:
            cause = f"{device_id=} has an empty site; fill it in, remove the row or pass --site"
            raise build_line_error(path, line_number, cause)
        if device_sites.setdefault(device_id, site) != site:
            cause = f"{device_id=} has {site=}, but an earlier row has site={device_sites[device_id]!r}"
            raise build_line_error(path, line_number, cause)
    return device_sites


def _read_devices(path: Path) -> list[tuple[int, str, str | None]]:
    """Return each row's line number, device id and site; the site is None if the column is absent."""
    devices = []
    for line_number, row in read_csv_rows(path, "device_id"):
        device_id = _parse_name("device_id", row["device_id"], path, line_number)
        if _ROUNDED_NUMBER.fullmatch(device_id):
            cause = f"{device_id=} is a number that a spreadsheet rounded; format the column as text"
            raise build_line_error(path, line_number, cause)
        devices.append((line_number, device_id, row.get("site")))
    if not devices:
        raise InvalidInputError(f"{path} lists no device")
    return devices


def _parse_name(column: str, value: str, path: Path, line_number: int) -> str:
    try:
        return parse_name(column, value)
    except InvalidInputError as error:
        raise build_line_error(path, line_number, str(error)) from error
