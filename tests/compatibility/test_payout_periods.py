"""The weights and every payout period of a run that 0.4.0 stored must be the same, with and without its snapshot.

The archive holds two backups of one run of two stages at width=16, with that release's exports of each. `backup`
follows two flags, a new learning rate, a rollback and an overturn. `finished` continues it with a restore that lacked
the later log, a compensation, the finish, and then a second overturn and compensation.
"""

import contextlib
import json
import math
import sqlite3
from types import SimpleNamespace

import pytest

from swarmpipe.ledger import statements
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME
from swarmpipe.runlog.replica import Replay
from swarmpipe.storage.archive import Archive
from tests.cli.commands import run_command
from tests.cli.deployment import reserve_ports
from tests.compatibility.archives import extract_archive, parse_rows


def delete_snapshot(directory):
    with contextlib.closing(sqlite3.connect(directory / ARCHIVE_FILE_NAME)) as connection, connection:
        for table in ("snapshot", "table_rows", "index_rows"):
            connection.execute(f"DELETE FROM {table}")


def rewrite_snapshot(directory):
    with contextlib.closing(Archive(directory / ARCHIVE_FILE_NAME)) as archive:
        Replay(archive).save_snapshot()


def assert_same_rows(directory, exports):
    """exports has the text for each string of options. Later releases may only append columns."""
    assert len(exports) > 20
    for options, text in exports.items():
        expected_rows = parse_rows(text)
        rows = parse_rows(run_command("ledger", "export", directory, *options.split()))
        assert [dict(list(row.items())[: len(expected_rows[0])]) for row in rows] == expected_rows, options


@pytest.fixture(params=["backup", "finished"])
def directory(request, tmp_path):
    return extract_archive("run-7d48098", tmp_path) / request.param


@pytest.mark.parametrize("change_snapshot", [None, delete_snapshot, rewrite_snapshot])
def test_every_export_is_unchanged(directory, change_snapshot, monkeypatch):
    monkeypatch.setattr(statements, "time", SimpleNamespace(time=lambda: math.inf))  # The stored dates have passed.
    if change_snapshot:
        change_snapshot(directory)
    exports = json.loads(directory.with_name(f"{directory.name}-exports.json").read_text())
    assert_same_rows(directory, exports)


@pytest.mark.parametrize("has_snapshot", [True, False])
def test_weights_are_unchanged_and_promises_are_kept(directory, has_snapshot, tmp_path):
    if not has_snapshot:
        delete_snapshot(directory)
    run_command("export", directory, "--dataset", tmp_path / "dataset", "--output-directory", tmp_path / "model")
    expected_paths = list(directory.with_name(f"{directory.name}-model").glob("*.safetensors"))
    assert len(expected_paths) == 2
    for path in expected_paths:
        assert (tmp_path / "model" / path.name).read_bytes() == path.read_bytes()
    assert "VIOLATED" not in run_command("check", directory)


@pytest.mark.parametrize("has_log", [False, True])
def test_restore_of_the_backup_keeps_its_closed_periods(tmp_path, has_log):
    backup, path = extract_archive("run-7d48098", tmp_path) / "backup", tmp_path / "run.toml"
    with contextlib.ExitStack() as stack:
        port = reserve_ports(stack)  # The restore dials the stored address.
        description = json.loads((backup / "run.json").read_text())
        description["coordinators"][0][2] = port
        (backup / "run.json").write_text(json.dumps(description))
        (backup / "origin").write_text(str(tmp_path / "lost"))
        addresses = f'coordinators = ["127.0.0.1:{port}"]\nreferee = "127.0.0.1:{port + 4}"'
        path.write_text(f'[lab]\ndataset = "dataset"\n{addresses}\n[run]\nmodel = "tiny"\n')
        options = "--authority", tmp_path / "authority", "--output-directory", tmp_path / "lab"
        assert "stay valid" in run_command("admin", "restore", backup, path, *options, *["--log", backup] * has_log)
    exports = json.loads((tmp_path / "backup-exports.json").read_text())
    assert_same_rows(tmp_path / "lab/coordinator-0", {key: text for key, text in exports.items() if "--to-step" in key})
