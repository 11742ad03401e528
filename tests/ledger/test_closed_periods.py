"""A period that was exported never changes, and consecutive periods add up to what is owed."""

import asyncio
import json
import time
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from swarmpipe.coordinator.leader.operator_rules import find_operator_rejection
from swarmpipe.operations.unlogged_dates import write_date
from swarmpipe.runlog import entries
from tests.cli.commands import capture_command, get_error, run_command
from tests.ledger.run_log import START_TIME, RunLog, close_check


def get_date(offset_s=0.0):
    return datetime.fromtimestamp(time.time() + offset_s, UTC).isoformat()


def sum_column(rows, name):
    return sum(row[name] for row in rows)


def end_by_request(lab):
    lab.append_entry(entries.PauseChanged(True))
    lab.append_entry(entries.FinishRequested())


def end_by_total_steps(lab):
    lab.append_entry(entries.SettingsChanged({"total_steps": 4, "warmup_steps": 1}))


@pytest.mark.parametrize("end_training", [end_by_request, end_by_total_steps])
def test_finish_without_a_last_step_puts_the_settlement_into_the_next_period(lab, end_training):
    rows = lab.pay_period(5)
    end_training(lab)
    assert lab.export_rows("--to-step", 5) == rows
    lab.finish_run()
    assert lab.export_rows("--to-step", 5) == rows
    assert "--from-step 6" in capture_command("ledger", "export", "lab:1", "--to-step", 5)[2]
    assert sum_column(lab.pay_period(6), "payable") == sum_column(rows, "pending") == 8
    assert lab.payouts == lab.sum_owed_credit()


def test_period_that_closed_when_total_steps_was_raised_stays_closed(lab):
    lab.append_entry(entries.SettingsChanged({"total_steps": 6, "warmup_steps": 1}))
    lab.save_work()
    assert lab.pay_period(6) is None
    lab.append_entry(entries.SettingsChanged({"total_steps": 100}))
    rows = lab.pay_period(6)
    end_by_total_steps(lab)
    lab.finish_run()
    assert rows and lab.export_rows("--to-step", 6) == rows


def test_each_decision_and_late_answer_after_the_finish_has_its_own_period(lab):
    lab.flag_node(100)
    lab.hold_credit(101)
    lab.hold_credit(102)
    lab.append_entry(entries.FinishRequested())
    lab.save_step()
    lab.finish_run()
    date, rows = get_date(), lab.pay_period(6)
    assert sum_column(rows, "pending") == sum_column(rows, "held") == 4 and lab.export_rows("--before", date) == rows
    lab.record_checks(close_check(102, 2))
    lab.compensate()
    lab.overturn_flag(100)
    assert lab.export_rows("--to-step", 6) == lab.export_rows("--before", date) == rows
    later_rows = lab.export_rows("--since", date, "--before", get_date())
    assert (sum_column(later_rows, "payable"), sum_column(later_rows, "compensation")) == (4, 2)
    for step, column in [(7, "payable"), (8, "compensation"), (9, "payable")]:
        assert sum_column(lab.pay_period(step), column) == 2
    assert lab.pay_period(10) is None and lab.payouts == lab.sum_owed_credit()


def test_future_date_closes_no_period_while_a_decision_can_precede_it(lab):
    lab.hold_credit(101)
    lab.finish_run()
    assert "not closed" in get_error("ledger", "export", "lab:1", "--before", get_date(3600))
    lab.record_checks(close_check(101, 2))
    assert lab.export_rows("--before", get_date(3600)) == lab.export_rows()


def test_period_without_an_end_omits_what_the_next_period_has(lab):
    lab.hold_credit(101)
    lab.save_step()
    lab.compensate()
    assert lab.export_rows("--from-step", 0) == lab.export_rows("--to-step", 6)
    assert "--from-step 7" in capture_command("ledger", "export", "lab:1", "--from-step", 3)[2]
    lab.save_step()
    assert sum_column(lab.export_rows("--from-step", 7), "compensation") == 2


@pytest.mark.parametrize("options", [[], ["--hops"], ["--since", "2020-01-01"]])
def test_period_before_step_0_pays_nothing(lab, options):
    assert lab.export_rows("--before", "2020-02-01", *options) == []


def patch_live_location(monkeypatch, log, archive_paths):
    async def commit_entry(entry):
        assert not find_operator_rejection(log.state, entry, False)
        log.append_entry(entry)

    live = SimpleNamespace(execute=lambda operation: asyncio.run(operation(SimpleNamespace(commit_entry=commit_entry))))
    location = SimpleNamespace(live=live, archive_paths=archive_paths, open_archive=lambda **_: log.archive)
    monkeypatch.setattr("swarmpipe.cli.ledger.get_run_location", lambda _: location)


def test_exported_date_keeps_its_step_after_the_only_clock_is_corrected(tmp_path, monkeypatch):
    """One step is saved a day, from January 15. The clock of step 3 and of the first export is 60 days ahead."""
    log = RunLog(tmp_path, ["ada", "bob"], audit_rate=0.0)
    patch_live_location(monkeypatch, log, [])

    def export_payable(*options):
        return json.loads(run_command("ledger", "export", tmp_path, "--format=jsonl", *options).split()[0])["payable"]

    for step in range(1, 4):
        log.save_step(log.create_work(100, [1]), unix_time=START_TIME + (step + 60 * (step == 3)) * 86400)
    assert export_payable("--before", "2026-02-01") == 2
    while log.state.step < 50:
        log.save_step(log.create_work(100, [1]))
    assert export_payable("--before", "2026-02-01") == export_payable("--before", "2026-01-25") == 2
    assert 2 + export_payable("--since", "2026-02-01", "--before", "2026-03-01") == export_payable("--to-step", 44)
    assert find_operator_rejection(log.state, entries.PeriodClosed(START_TIME + 17 * 86400, 2), False)


def test_date_that_was_exported_from_a_directory_keeps_its_step_after_the_clock_is_corrected(tmp_path):
    log, command = RunLog(tmp_path, ["ada", "bob"], audit_rate=0.0), ["ledger", "export", tmp_path]
    for step in range(1, 4):
        log.save_step(log.create_work(100, [1]), unix_time=START_TIME + (step + 60 * (step == 3)) * 86400)
    expected = run_command(*command, "--before", "2026-02-01")
    while log.state.step < 50:
        log.save_step(log.create_work(100, [1]))
    assert run_command(*command, "--before", "2026-02-01") == expected


@pytest.mark.parametrize(("node_names", "expected_step"), [(["referee"], 3), (["coordinator-0", "referee"], 2)])
def test_live_export_logs_its_date_and_ignores_the_file_of_a_single_copy(
    tmp_path, monkeypatch, node_names, expected_step
):
    log, date = RunLog(tmp_path, ["ada", "bob"], audit_rate=0.0), datetime(2026, 2, 1, tzinfo=UTC)
    for step in range(1, 4):
        log.save_step(log.create_work(100, [1]), unix_time=START_TIME + (step + 60 * (step == 3)) * 86400)
    (tmp_path / "referee").mkdir()
    write_date((tmp_path / name for name in node_names), entries.PeriodClosed(date.timestamp(), 2))
    patch_live_location(monkeypatch, log, [log.archive.path, tmp_path / "referee/archive.sqlite"])
    run_command("ledger", "export", tmp_path, "--before", date.isoformat())
    assert log.state.period_ends.date_steps == {date.timestamp(): expected_step}
