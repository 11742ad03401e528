"""The runs that earlier releases stored, with the exports that those releases wrote.

Their keys belong to no other run. Never regenerate an archive; add one for a later format instead.
"""

import csv
import io
import tarfile
from pathlib import Path

from tests.cli.commands import run_command

EXPORT_OPTIONS = {
    "ledger.csv": [],
    "hops.csv": ["--hops"],
    "period.csv": ["--accounts", "--from-step", 4, "--to-step", 8],
}


def extract_archive(name, directory):
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as file:
        file.extractall(directory, filter="data")
    return directory


def parse_rows(text):
    return list(csv.DictReader(io.StringIO(text)))


def assert_exports_unchanged(directory):
    """Later releases may only append columns."""
    paths = list(directory.glob("*.csv"))
    assert len(paths) >= 2
    for path in paths:
        expected_rows = parse_rows(path.read_text())
        rows = parse_rows(run_command("ledger", "export", directory, *EXPORT_OPTIONS[path.name]))
        assert [dict(list(row.items())[: len(expected_rows[0])]) for row in rows] == expected_rows
