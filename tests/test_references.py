"""Relative links and journal numbers name existing files."""

import re
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).parents[1]
DIRECTORY_NAMES = ("benchmarks", "deploy", "docs", "examples", "experiments", "journal", "src", "tests")


def list_files(pattern):
    paths = [path for name in DIRECTORY_NAMES for path in (REPOSITORY_DIRECTORY / name).rglob(pattern)]
    return [
        *REPOSITORY_DIRECTORY.glob(pattern),
        *(path for path in paths if "node_modules" not in path.parts),
    ]


def test_relative_links_name_existing_files():
    links = [
        (path, target)
        for path in list_files("*.md")
        for target in re.findall(r"\]\(([\w./-]+)(?:#[\w-]*)?\)", path.read_text())
    ]

    assert links and [(path, target) for path, target in links if not (path.parent / target).exists()] == []


def list_anchors(path):
    """Return the anchors that GitHub derives from the headings of path."""
    headings = re.findall(r"^#+ (.*)", re.sub(r"```.*?```", "", path.read_text(), flags=re.S), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_name_existing_headings():
    links = [
        (path, path.parent / target if target else path, anchor)
        for path in list_files("*.md")
        if "journal" not in path.relative_to(REPOSITORY_DIRECTORY).parts  # Its entries are not updated.
        for target, anchor in re.findall(r"\]\(([\w./-]*)#([\w-]+)\)", path.read_text())
    ]

    assert links and [link for link in links if link[2] not in list_anchors(link[1])] == []


def test_each_journal_number_names_one_entry():
    numbers = [path.name[:4] for path in (REPOSITORY_DIRECTORY / "journal").rglob("[0-9]*.md")]
    references = [
        (path, number)
        for path in [*list_files("*.md"), *list_files("*.py")]
        for number in re.findall(r"[Jj]ournal(?:/bugs)?[/ ](\d{4})\b", path.read_text())
    ]

    assert references and [(path, number) for path, number in references if numbers.count(number) != 1] == []
