"""Revocations, site limits and enrollments, as a successor job inherits them with the credentials."""

import hashlib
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
    # The predecessors of source_job_id, oldest first. Only the rules that a job starts with have them.
    earlier_job_ids: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    enrollments: bytes | msgspec.UnsetType = msgspec.UNSET  # See `Enrollments.export_state`.

    @property
    def predecessor_ids(self) -> tuple[str, ...]:
        """The known predecessors of the job that starts with these rules, oldest first."""
        return (*(self.earlier_job_ids or ()), self.source_job_id) if self.source_job_id else ()


class _AccessFile(msgspec.Struct, frozen=True, kw_only=True):
    """Releases before 0.4.0 stored the rules alone."""

    format_version: Literal[3]
    sha256: str  # Of the deterministic JSON encoding of rules, so white space does not matter.
    rules: AccessRules


def write_access_rules(directory: Path, rules: AccessRules) -> None:
    file = _AccessFile(format_version=3, sha256=_hash_rules(rules), rules=rules)
    content = msgspec.json.encode(file, order="deterministic")
    write_private_file(directory / ACCESS_RULES_FILE_NAME, content, is_durable=True)


def read_access_rules(directory: Path, *, requires_checksum: bool = False) -> AccessRules:
    """Return the rules in directory; empty rules if it has none. Raises InvalidInputError if damaged.

    With requires_checksum, a file from before release 0.4.0 counts as absent.
    """
    path = directory / ACCESS_RULES_FILE_NAME
    try:
        fields = msgspec.json.decode(path.read_bytes(), type=dict) if path.is_file() else {}
        if "rules" not in fields:
            return AccessRules() if requires_checksum else msgspec.convert(fields, AccessRules)
        file = msgspec.convert(fields, _AccessFile)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{path} does not hold access rules: {error}") from error
    if _hash_rules(file.rules) != file.sha256:
        raise InvalidInputError(f"{path} is damaged: its rules lack sha256={file.sha256}")
    return file.rules


def _hash_rules(rules: AccessRules) -> str:
    return hashlib.sha256(msgspec.json.encode(rules, order="deterministic")).hexdigest()
