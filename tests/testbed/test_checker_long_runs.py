"""The checker folds the updates of a long log, forgets its leases, and resumes. It must still find each violation."""

import contextlib
import sqlite3

import pytest
from msgspec.structs import replace

from swarmpipe.checker import credit, log_rules, real_run
from swarmpipe.checker.real_run import examine_log
from swarmpipe.operations.runs import locate_run
from swarmpipe.reports.statements import compute_node_rows
from swarmpipe.runlog import entries
from tests.testbed.synthetic_run import SyntheticRun

RESUMED_KEY = "entries since the previous check"


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(credit, "FOLD_INTERVAL", 1)
    monkeypatch.setattr(log_rules, "LEASE_RETENTION_STEPS", 1)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    run = SyntheticRun(tmp_path)
    run.log[0] = replace(run.log[0], config=run.config.replace_values(holding_steps=3))
    run.train_batch(0, [run.cheater_id, run.path[1]])
    for _ in range(7):
        run.advance_step()
    return run


def examine(run, **options):
    run.write_files()
    return examine_log(locate_run(str(run.directory)), **options)


def test_second_check_reads_only_new_entries_and_remembers_old_batches(run):
    assert examine(run).list_violations() == []
    run.lease_batches(0)
    resumed, full = examine(run), examine(run, resumes=False)
    assert resumed.coverage.pop(RESUMED_KEY) == 1
    assert (resumed.list_violations(), resumed.coverage) == (full.list_violations(), full.coverage)
    assert "reissues batch 0" in examine(run).list_violations()[0]


def test_log_with_another_past_is_read_again(run):
    examine(run)
    run.edit_record(5, 0, holders=[])
    findings = examine(run)
    assert RESUMED_KEY not in findings.coverage
    assert "step 5 of stage 0 has the unflagged holders []" in findings.list_violations()[0]


def test_record_that_was_damaged_after_a_check_is_found_by_the_next(run, monkeypatch):
    examine(run)
    monkeypatch.setattr(real_run, "check_ledger", lambda *_: None)  # With a snapshot, it reads no old record.
    for path in (location := locate_run(str(run.directory))).archive_paths:
        with contextlib.closing(sqlite3.connect(path)) as connection, connection:
            connection.execute("UPDATE blobs SET data = x'00' WHERE rowid = 1")
    assert "no archive has the record of stage 0 in step 0" in examine_log(location).list_violations()[0]


def test_truncated_state_file_is_ignored(run):
    examine(run)
    (path,) = (run.directory / "cache").glob("*/*/*")
    path.write_bytes(path.read_bytes()[:100])
    assert RESUMED_KEY not in examine(run).coverage


def test_idle_node_can_be_flagged_overturned_and_paid_again(run):
    examine(run)
    run.flag_node(run.cheater_id)
    run.log.append(entries.FlagOverturned(run.cheater_id))
    run.train_batch(1, [run.cheater_id, run.path[1]])
    assert examine(run).list_violations() == []


@pytest.mark.parametrize(
    ("change_row", "expected"),
    [
        (lambda row: replace(row, final=row.final + 1), "but its saved work earns"),
        (lambda row: replace(row, final_hops=row.final_hops + row.pending), "are verified"),
        (lambda row: replace(row, pending=0, void=row.pending), "without a flag"),
    ],
)
def test_wrong_balance_of_folded_updates(run, monkeypatch, change_row, expected):
    monkeypatch.setattr(
        real_run, "compute_node_rows", lambda *arguments: map(change_row, compute_node_rows(*arguments))
    )
    assert expected in examine(run).list_violations()[0]


def test_one_void_update_does_not_excuse_other_void_credit(run, monkeypatch):
    def void_pending_credit(*arguments):
        rows = compute_node_rows(*arguments)
        return [replace(row, pending=0, void=row.void + row.pending) if row.void else row for row in rows]

    (work,) = run.records[run.step, 0].work
    flag = entries.Flag(work.node_id, "forward mismatch", b"evidence", update_sequence=work.resolved_sequence)
    run.log += [entries.NodesFlagged([flag]), entries.FlagOverturned(work.node_id)]
    assert examine(run).list_violations() == []
    monkeypatch.setattr(real_run, "compute_node_rows", void_pending_credit)
    assert "without a flag" in examine(run).list_violations()[0]
