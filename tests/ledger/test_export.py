import codecs
import csv
import io
import json
import os
import subprocess
import sys

import pytest

from swarmpipe.reports.statements import find_boundary
from swarmpipe.runlog import entries
from swarmpipe.runlog import ledger_index as index
from swarmpipe.runlog.entries import FlagOverturned
from swarmpipe.runlog.replica import Replay
from tests.cli.commands import get_error, run_command
from tests.ledger.run_log import START_TIME, RunLog, complete_check, open_check

NODE_IDS = (100, 101, 102)


@pytest.fixture
def log(tmp_path):
    log = RunLog(tmp_path, ["ada", "bob", "ada"], audit_rate=1.0, holding_steps=3)
    for step in range(1, 7):
        checks = [event for node_id in NODE_IDS for event in complete_check(node_id, 2 * step - 2)]
        log.save_step(*(log.create_work(node_id, [step, 1]) for node_id in NODE_IDS), checks=checks)
    return log


def export_rows(log, *options):
    output = run_command("ledger", "export", log.directory, "--format", "jsonl", *options)
    return [json.loads(line) for line in output.splitlines()]


def test_rows_by_node_and_account(log):
    assert [(row["account"], row["node_id"], row["final"], row["pending"]) for row in export_rows(log)] == [
        ("ada", 100, 14, 13),
        ("ada", 102, 14, 13),
        ("bob", 101, 14, 13),
    ]
    assert run_command("ledger", "export", log.directory, "--accounts").splitlines() == [
        "account,node_count,payable,final,pending,void,refused,unverified,compensation,held",
        "ada,2,28,28,26,0,0,0,0,0",
        "bob,1,14,14,13,0,0,0,0,0",
    ]


def test_hop_rows_name_each_batch_once(log):
    rows = export_rows(log, "--hops")
    assert [row["epoch"] * 10 + row["batch_index"] for row in rows if row["node_id"] == 101][:4] == [2, 3, 9, 10]
    assert len({(row["epoch"], row["batch_index"], row["stage_index"]) for row in rows}) == len(rows) == 81
    period_rows = export_rows(log, "--hops", "--from-step", 2, "--to-step", 4)
    assert {(row["step"], row["state"]) for row in period_rows} == {(2, "final"), (3, "final"), (4, "pending")}


def test_periods_sum_to_the_total_and_later_entries_do_not_change_them(log):
    periods = [("--to-step", 2), ("--from-step", 3, "--to-step", 4), ("--from-step", 5, "--to-step", 6)]
    expected = [export_rows(log, *period) for period in periods]
    assert [rows[0]["payable"] for rows in expected] == [2, 7, 5]
    log.flag_node(100)
    log.save_step(log.create_work(101, [4, 4]))
    assert [export_rows(log, *period) for period in periods] == expected


def test_dates_select_steps_even_after_a_clock_goes_backward(log):
    dates = ("--since", "2026-01-18", "--before", "2026-01-20")
    expected = export_rows(log, "--from-step", 3, "--to-step", 4)
    assert export_rows(log, *dates) == expected
    log.save_step(log.create_work(100, [1, 1]), unix_time=START_TIME + 3 * 86400)
    assert export_rows(log, *dates) == expected


def test_clock_that_was_ahead_closes_no_period(log):
    for _ in range(3):
        log.save_step(log.create_work(100, [1]), unix_time=START_TIME + 66 * 86400)
    while log.state.step < 50:
        log.save_step(log.create_work(100, [1]))
    assert export_rows(log, "--before", "2026-02-01") == export_rows(log, "--to-step", 16)
    february_rows = export_rows(log, "--since", "2026-02-01", "--before", "2026-03-01")
    assert february_rows == export_rows(log, "--from-step", 17, "--to-step", 44)


def test_period_stays_open_until_the_clock_of_the_export_agrees(log):
    log.save_step(unix_time=START_TIME + 200 * 365 * 86400)
    assert "this machine's clock is before" in get_error("ledger", "export", log.directory, "--before", "2200-01-01")


def test_clock_that_goes_back_for_longer_than_the_run_cannot_reopen_a_period():
    times = [*range(0, 1000, 10), *range(-4995, 2000, 10)]
    saves = [index.Save(step, step, unix_time) for step, unix_time in enumerate(times)]
    assert {find_boundary(saves[:count], 988).step for count in range(100, len(saves))} == {99}


def test_period_without_a_step_pays_nothing(log):
    rows = export_rows(log, "--since", "2026-01-18T09:00", "--before", "2026-01-18T10:00")
    assert {(row["payable"], row["final"]) for row in rows} == {(0, 5)}


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--before", "2026-02-01"], "not closed"),
        (["--to-step", 7], "latest saved step is 6"),
        (["--hops", "--to-step", 7], "latest saved step is 6"),
        (["--from-step", 4, "--to-step", 3], "period is empty"),
        (["--since", "01/02/2027"], "not a date"),
    ],
)
def test_invalid_period_is_refused(log, options, message):
    assert message in get_error("ledger", "export", log.directory, *options)


def test_names_stay_text_in_csv_and_exact_in_jsonl(tmp_path):
    names = ["=1+1", "+1", "-1", "@SUM(A1)", " =1", "'quoted", 'a,"b"\nc', "Zoë"]
    log = RunLog(tmp_path, names)
    rows = csv.DictReader(io.StringIO(run_command("ledger", "export", tmp_path)))
    cells = {int(row["node_id"]) - 100: row["account"] for row in rows}
    assert [cells[index] for index in range(8)] == ["'" + name for name in names[:6]] + names[6:]
    assert {row["account"] for row in export_rows(log)} == set(names)


def test_default_format_has_a_byte_order_mark_and_escapes_what_a_spreadsheet_would_convert(tmp_path):
    converted = ["007", "123456789012345678", "1e5", "1-2", "mar1", "Sept 2", "true", "$5", "(5)", "#N/A", "=1", "'a"]
    unchanged = ["ada", "ada2", "martin", "réseau", "узел"]
    RunLog(tmp_path, converted + unchanged)
    command = [sys.executable, "-m", "swarmpipe", "ledger", "export", tmp_path, "--accounts"]
    content = subprocess.check_output(command, env=os.environ | {"PYTHONIOENCODING": "cp1252"})
    assert content.startswith(codecs.BOM_UTF8)
    accounts = {row["account"] for row in csv.DictReader(io.StringIO(content.decode("utf-8-sig")))}
    assert accounts == {*("'" + name for name in converted), *unchanged}


def test_csv_with_only_ascii_names_has_no_byte_order_mark_and_no_repeated_column(tmp_path):
    RunLog(tmp_path, ["ada"])
    header = run_command("ledger", "export", tmp_path).splitlines()[0].split(",")
    assert header[0] == "account" and len(set(header)) == len(header)


def test_explanation_accounts_for_every_change(log):
    checks = complete_check(100, 12, auditor_ids=[101], audit_amount=300)
    log.save_step(log.create_work(101, [2], refused_hops={"stale": 5}), checks=checks)
    log.flag_node(101)
    log.append_entry(FlagOverturned(101))
    log.record_checks(open_check(101, 13))
    output = run_command("ledger", "explain", log.directory, "--account", "bob")
    for expected in [
        "5 refused, 5 earned, 6 became final",
        "12 became void (flagged)",
        "12 became pending (overturned)",
        "12 held by a check",
        "20 final, 12 pending (12 held), 0 void",
        "open audits: 1, since step 0; 12 credits are held",
        "5 hops refused (stale): too many steps old",
    ]:
        assert expected in output
    assert "final at step 9" in run_command("ledger", "explain", log.directory, "--node", 100)
    assert "node_id=7" in get_error("ledger", "explain", log.directory, "--node", 7)


def test_index_gives_the_statements_of_a_replay_without_reading_old_records(log, monkeypatch):
    monkeypatch.setattr(log.archive, "measure_index_rows", lambda kind: index.MIN_CHANGE_BYTES)
    monkeypatch.setattr(index, "PAGE_NODE_COUNT", 2)
    periods = [("--from-step", first, "--to-step", last) for first in range(9) for last in range(first, 9)]

    def list_outputs():
        explanation = run_command("ledger", "explain", log.directory, "--account", "ada", "--from-step", 2)
        return [explanation, *(export_rows(log, *period) for period in periods)]

    log.flag_node(102)
    early_replay = Replay(log.archive)
    for step in (7, 8):
        log.save_step(log.create_work(100, [step, 1]))
    expected = list_outputs()
    early_replay.save_snapshot()
    assert list_outputs() == expected
    Replay(log.archive).save_snapshot()
    monkeypatch.setattr("swarmpipe.storage.archive.Archive.get_blob", lambda *_: None)
    assert list_outputs() == expected and log.archive.find_index_row("pages", log.state.entry_count)


def test_period_of_the_last_step_closes_with_the_finish(log):
    log.append_entry(entries.FinishRequested())
    log.save_step(log.create_work(100, [1]), checks=[open_check(100, 13)])
    log.append_entry(entries.TrainingEnded())
    assert "closes when the run has finished" in get_error("ledger", "export", log.directory, "--to-step", 7)
    log.append_entry(entries.RunFinished())
    rows = export_rows(log, "--since", "2026-01-22", "--before", "2026-01-23")
    assert rows == export_rows(log, "--from-step", 7, "--to-step", 7)
    assert [(row["payable"], row["pending"], row["held"]) for row in rows] == [(0, 14, 14), (13, 0, 0), (13, 0, 0)]
    assert {row["payable"] for row in export_rows(log, "--since", "2026-01-23", "--before", "2026-01-24")} == {0}
