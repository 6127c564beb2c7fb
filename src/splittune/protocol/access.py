"""Revocations and site limits, as a successor job inherits them together with the credentials."""

from pathlib import Path
from typing import Literal

import msgspec

from splittune.common.credentials import write_private_file
from splittune.common.errors import InvalidInputError

ACCESS_RULES_FILE_NAME = "access.json"


class AccessRules(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: Literal[1, 2] = 2  # Version 1 lacks is_confirmed.
    source_job_id: str | None = None  # The job in which these rules were in effect.
    revoked_device_ids: frozenset[str] = frozenset()
    site_steps_per_second: dict[str, float] = msgspec.field(default_factory=dict)
    is_confirmed: bool = True  # False: the rules may be incomplete, so the pool serves no device.


def write_access_rules(directory: Path, rules: AccessRules) -> None:
    content = msgspec.json.encode(rules, order="deterministic")
    write_private_file(directory / ACCESS_RULES_FILE_NAME, content, is_durable=True)


def read_access_rules(directory: Path) -> AccessRules:
    """Return the rules in directory; empty rules if it has none."""
    path = directory / ACCESS_RULES_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=AccessRules) if path.is_file() else AccessRules()
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{path} does not hold access rules: {error}") from error
