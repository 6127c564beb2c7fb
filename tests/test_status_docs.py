"""The documentation names every field of the status, every server state and every kind of warning."""

import re
from pathlib import Path

import msgspec

from splittune.protocol.status import JobState, PoolStatus, WarningKind
from splittune.replication.interface import MemberState

DOCS_DIRECTORY = Path(__file__).parents[1] / "docs"


def test_every_field_and_state_is_named():
    structs = msgspec.json.schema(PoolStatus)["$defs"].values()
    field_names = {name for struct in structs for name in struct.get("properties", ())}

    documented_names = set(re.findall(r"`(\w+)`", (DOCS_DIRECTORY / "status.md").read_text()))

    assert "max_event_loop_lag_seconds" in field_names
    assert {*field_names, *JobState, *MemberState} <= documented_names


def test_exactly_the_existing_warnings_are_listed():
    section = (DOCS_DIRECTORY / "monitoring.md").read_text().split("\n## Warnings\n")[1].split("\n## ")[0]

    assert set(re.findall(r"^\| `(\w+)`", section, re.MULTILINE)) == set(WarningKind)
