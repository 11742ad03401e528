"""The upgrade from 0.3.0 voids no audited update without the operator's decision."""

import asyncio
import contextlib
import shutil
import sqlite3

import pytest

from swarmpipe.ledger.unverified import list_review_ids
from swarmpipe.operations import log_upgrade
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, AuditsRecorded, LogUpgraded
from swarmpipe.runlog.migration import MigratedOutcomes, StoredOutcomes, StoredPass, StoredProgress
from swarmpipe.runlog.replica import load_state
from swarmpipe.runtime import signals
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.sqlite_log import SqliteLog
from tests.cli.commands import get_error, run_command
from tests.compatibility.archives import extract_archive


@pytest.fixture(autouse=True)
def started_processes(monkeypatch):
    processes = []
    monkeypatch.setattr(signals, "run_until_signal", processes.append)
    return processes


@pytest.fixture
def lab_directory(tmp_path):
    return extract_archive("run-ae0f47b", tmp_path) / "lab"


def read_state(lab_directory):
    with contextlib.closing(Archive(lab_directory / "coordinator-0/archive.sqlite", read_only=True)) as archive:
        return load_state(archive)


def list_open_audits(state):
    """Return the node id and the sequence of each saved update with an open audit."""
    balances = map(state.ledger.get_balance, sorted(state.ledger.audited_ids - state.flags.keys()))
    return [
        (check.opened.node_id, check.opened.sequence)
        for balance in balances
        for check in balance.open_checks.values()
        if check.opened.sequence <= balance.resolved_sequence
    ]


def apply_outcomes(state, **fields):
    state.apply_entry(AuditsRecorded(0, MigratedOutcomes(stored=StoredOutcomes(**fields)), False))


def truncate_archive(directory):
    """Leave only the entries before the first step, which have no audit."""
    with contextlib.closing(sqlite3.connect(directory / "archive.sqlite")) as connection, connection:
        connection.execute("DELETE FROM entries WHERE entry_index >= 2")


@pytest.mark.parametrize("is_lagging", [False, True])
def test_referee_starts_only_after_a_coordinator_has_accepted_the_upgrade(
    lab_directory, started_processes, monkeypatch, is_lagging
):
    if is_lagging:
        truncate_archive(lab_directory / "referee")
    path, replies = lab_directory / "referee/archive.sqlite", [True, False, False]
    expected_content = path.read_bytes()

    async def is_upgrade_accepted(lab):
        assert not started_processes and path.read_bytes() == expected_content
        return replies.pop()

    monkeypatch.setattr(log_upgrade, "is_upgrade_accepted", is_upgrade_accepted)
    monkeypatch.setattr(log_upgrade, "RETRY_DELAY_S", 0.0)
    run_command("referee", lab_directory / "referee")
    assert started_processes and not replies


@pytest.mark.parametrize("is_lagging", [False, True])
def test_upgrade_with_open_audits_is_refused_before_any_conversion(lab_directory, started_processes, is_lagging):
    command, name = "coordinator", "coordinator-0"
    if is_lagging:
        truncate_archive(lab_directory / name)
    expected_contents = {path: path.read_bytes() for path in (lab_directory / name).glob("*.sqlite")}
    assert "has open audits of" in get_error(command, lab_directory / name)
    assert {path: path.read_bytes() for path in expected_contents} == expected_contents != {}
    assert not started_processes
    run_command(command, lab_directory / name, "--void-open-audits")
    assert started_processes


def test_upgrade_after_the_audits_have_passed_voids_no_credit(lab_directory, started_processes, monkeypatch):
    state = read_state(lab_directory)
    apply_outcomes(state, passes=[StoredPass(*audit, REFEREE_ID, 1) for audit in list_open_audits(state)])
    expected = [state.ledger.get_credit(node_id).void for node_id in state.nodes]
    monkeypatch.setattr(log_upgrade, "load_state", lambda archive: state)
    run_command("coordinator", lab_directory / "coordinator-0")
    assert started_processes and not state.needs_upgrade
    assert [state.ledger.get_credit(node_id).void for node_id in state.nodes] == expected


def test_upgrade_from_0_4_0_is_not_refused(tmp_path, started_processes):
    run_command("coordinator", extract_archive("run-7d48098", tmp_path) / "lab/coordinator-0")
    assert started_processes


@pytest.mark.parametrize("was_delayed", [False, True])
def test_node_that_abandoned_an_audit_before_the_upgrade_needs_review(lab_directory, was_delayed):
    state = read_state(lab_directory)
    node_id, sequence = list_open_audits(state)[0]
    apply_outcomes(state, progress=[StoredProgress(node_id, sequence, 20_000.0, was_delayed)])
    state.apply_entry(LogUpgraded(LOG_FORMAT_VERSION))
    assert list_review_ids(state) == (set() if was_delayed else {node_id})


def test_single_coordinator_without_an_archive_is_refused_before_any_conversion(lab_directory, started_processes):
    directory = lab_directory / "coordinator-0"
    for path in directory.glob("archive.sqlite*"):
        path.unlink()
    expected_content = (directory / "log.sqlite").read_bytes()
    assert "Copy archive.sqlite*" in get_error("coordinator", directory)
    for path in lab_directory.glob("referee/archive.sqlite*"):
        shutil.copy(path, directory)
    assert "has open audits of" in get_error("coordinator", directory)
    assert (directory / "log.sqlite").read_bytes() == expected_content and not started_processes


def test_converted_log_without_an_archive_is_not_refused(lab_directory, started_processes):
    directory = lab_directory / "coordinator-0"
    for path in directory.glob("archive.sqlite*"):
        path.unlink()
    asyncio.run(SqliteLog(directory / "log.sqlite").close())
    run_command("coordinator", directory)
    assert started_processes
