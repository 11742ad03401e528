"""The manual's links resolve, and its known issues correspond to the expected failures in tests/known_bugs."""

import importlib
import re
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[1]
PAGE_PATHS = [REPOSITORY / "README.md", REPOSITORY / "CHANGELOG.md", *sorted(REPOSITORY.glob("docs/**/*.md"))]


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(encoding="utf-8"), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_broken_links(path):
    broken_links = []
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path)):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def has_expected_failure(function):
    marks = list(getattr(function, "pytestmark", ()))
    cases = [case for mark in marks if mark.name == "parametrize" for case in mark.args[1]]
    return any(mark.name == "xfail" for mark in marks + [mark for case in cases for mark in getattr(case, "marks", ())])


@pytest.mark.parametrize("path", PAGE_PATHS, ids=lambda path: path.name)
def test_links_name_existing_files_and_headings(path):
    assert list_broken_links(path) == []


def test_known_issues_name_exactly_the_expected_failures():
    expected_names = set()
    for path in REPOSITORY.glob("tests/known_bugs/test_*.py"):
        members = vars(importlib.import_module(f"tests.known_bugs.{path.stem}"))
        expected_names |= {name for name in members if name.startswith("test_") and has_expected_failure(members[name])}
    section = read_prose(REPOSITORY / "README.md").partition("\n## Known issues\n")[2]
    rows = re.findall(r"^\| .*", section, re.MULTILINE)[1:]
    row_names = [re.findall(r"`(test_\w+)`", row) for row in rows]
    assert all(row_names), "a row names no test"
    assert {name for names in row_names for name in names} == expected_names
