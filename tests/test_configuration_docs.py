"""docs/configuration.md lists exactly the settings that exist, with their current defaults."""

import re
import tomllib
from pathlib import Path

import msgspec
import pytest

from splittune.job.settings import JobSettings, TunableSettings

PAGE_PATH = Path(__file__).parents[1] / "docs" / "configuration.md"
SECTION_TYPES = {
    field.name: field.type
    for field in msgspec.structs.fields(JobSettings)
    if hasattr(field.type, "__struct_fields__")
}


def read_table(heading):
    """Return the second column of the table under heading, by setting name."""
    section = PAGE_PATH.read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    rows = [line.split("|") for line in section.splitlines() if line.startswith("| `")]
    return {name: row[2].strip() for row in rows for name in re.findall(r"`(\w+)`", row[1])}


def test_every_top_level_setting_is_listed():
    assert set(read_table("Top level")) == set(JobSettings.__struct_fields__) - set(SECTION_TYPES)


@pytest.mark.parametrize("section", SECTION_TYPES)
def test_every_setting_of_a_section_is_listed(section):
    assert set(read_table(f"`[{section}]`")) == set(SECTION_TYPES[section].__struct_fields__)


@pytest.mark.parametrize("section", TunableSettings.__struct_fields__)
def test_listed_defaults_are_current(section):
    cells = read_table(f"`[{section}]`")
    lines = [f"{name} = {cell.strip('`')}" for name, cell in cells.items() if cell.startswith("`")]

    assert tomllib.loads("\n".join(lines)) == msgspec.to_builtins(TunableSettings())[section]
