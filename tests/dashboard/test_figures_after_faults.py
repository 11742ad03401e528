"""The dashboard's figures, dates and alerts after a stall, a restart, an appeal and the finish."""

import asyncio
import re
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from swarmpipe.dashboard.series import list_stalls
from swarmpipe.operations.appeal_list import describe_appeals
from swarmpipe.protocol.contact import Contact
from swarmpipe.reports.explanation import list_balance_reasons
from swarmpipe.runlog import entries
from swarmpipe.runlog.appeals import Appeal
from swarmpipe.testbed.launch import dashboard_source
from tests.dashboard.synthetic_run import SyntheticRun
from tests.ledger.paying_lab import PayingLab
from tests.ledger.run_log import RunLog, open_check

SILENT_REFEREE = {"referee_silences_s": {Contact(20, "referee", 7450): 3600.0}}


@pytest.fixture
def run(tmp_path):
    """It saves a step every 600 s."""
    return SyntheticRun(tmp_path, stage_count=2, replica_count=8)


def list_alert_kinds(status):
    return [alert.kind for alert in status.alerts]


@pytest.mark.parametrize("running_s", [1e5, 20.0])
def test_stalled_run_has_no_goodput_after_a_restart_of_the_coordinator(run, running_s):
    run.observed = {"running_s": running_s}
    assert not run.get_status(seconds_since_save=1e5).goodput_tokens_per_s


def test_dead_referee_raises_an_alert_while_credit_is_held_after_the_finish(run):
    run.log.record_checks(open_check(101, 12))
    for entry in (entries.TrainingEnded(), entries.RunFinished()):
        run.log.append_entry(entry)
    assert run.log.state.ledger.get_credit(101).held, "held credit"
    run.observed = SILENT_REFEREE
    assert "referee" in list_alert_kinds(run.get_status())


def test_pending_credit_is_final_at_the_end_of_total_tokens_at_the_latest(run):
    run.log.append_entry(entries.SettingsChanged({"total_tokens": 2.0 * run.log.state.token_count}))
    last_step = run.get_status().total_steps
    assert f"they are final at step {last_step} " in "".join(list_balance_reasons(run.log.state, 101))


def test_first_alert_names_the_dead_referee(run):
    run.block_stage(1, "step 13 waits for a referee")
    run.observed |= SILENT_REFEREE
    assert list_alert_kinds(run.get_status())[0] == "referee"


def test_second_appeal_keeps_the_first_one_and_its_answer_visible(run):
    run.log.append_entry(entries.AppealFiled(Appeal(101, "first message", 0.0, 12, "")))
    run.log.append_entry(entries.AppealAnswered(101, "first answer"))
    run.log.append_entry(entries.AppealFiled(Appeal(101, "second message", 1.0, 12, "")))
    assert "first answer" in repr(asyncio.run(run.find_accounts("101")))


def test_compensated_node_is_not_advised_to_ask_for_compensation(tmp_path, monkeypatch):
    (lab := PayingLab(tmp_path, monkeypatch)).save_work()
    lab.hold_credit(100)
    assert lab.compensate(), "a compensation"
    assert "ask the operator to compensate" not in "".join(list_balance_reasons(lab.state, 100))


def test_expected_end_after_a_stall_follows_the_goodput(run):
    run.save_steps(20)
    log, remaining_tokens = run.log, 10**8
    work = [log.create_work(100 + index, [95] * 10) for index in range(2)]
    log.save_step(*work, unix_time=log.state.last_saved.unix_time + 15_000)
    run.save_steps(3)
    log.append_entry(entries.SettingsChanged({"total_tokens": float(log.state.token_count + remaining_tokens)}))
    status = run.get_status()
    expected_s = remaining_tokens / status.goodput_tokens_per_s
    assert status.estimated_end_unix_time - status.unix_time >= 0.9 * expected_s


def test_past_stall_stays_in_the_chart_when_the_step_interval_grows(run):
    run.save_steps(1, interval_s=3000)
    assert (stalls := list_stalls(run.log.state)), "a stall"
    log = run.log
    log.config = log.config.replace_values(step_interval_s=1500.0)
    run.save_steps(20, interval_s=1500)
    assert list_stalls(log.state) == stalls


def test_end_of_a_paused_local_run_is_unknown(run, tmp_path, monkeypatch):
    run.log.append_entry(entries.PauseChanged(True))
    status = replace(run.get_status(), progress=None, estimated_end_unix_time=None)
    monkeypatch.setattr(dashboard_source, "AdminClient", lambda *_: Mock(query=AsyncMock(return_value=status)))
    source = dashboard_source.RemoteStatusSource(Mock(), [], tmp_path)
    source.scenario_times = status.unix_time - 100, status.unix_time + 800
    assert asyncio.run(source.fetch_status()).estimated_end_unix_time is None


def test_restart_delays_the_alert_of_a_stall_only_until_the_stages_have_reported(run):
    for running_s, expected_kinds in ((1.0, []), (20.0, ["saving"])):
        run.observed = {"running_s": running_s}
        assert list_alert_kinds(run.get_status(seconds_since_save=1e5)) == expected_kinds


def test_restart_after_the_end_of_a_pause_is_no_stall(run):
    for is_paused in (True, False):
        run.log.append_entry(entries.PauseChanged(is_paused))
    run.observed = {"running_s": 20.0}
    assert run.get_status(seconds_since_save=1e5).alerts == []


def test_referee_is_not_blamed_for_a_stall_if_a_step_was_saved_during_its_silence(run):
    run.block_stage(1, "the round has not ended")
    run.observed |= {"referee_silences_s": {Contact(20, "referee", 7450): 1e5}}
    assert [(alert.kind, alert.stage_indices) for alert in run.get_status().alerts] == [
        ("saving", [1]),
        ("referee", []),
    ]


def test_dead_referee_marks_no_stage_as_blocking(run):
    run.block_stage(1, "step 13 waits for a referee")
    run.observed |= SILENT_REFEREE
    assert not any(stage.is_blocking for stage in run.get_status().stages)


def test_finished_run_without_open_checks_has_no_alert(run):
    for entry in (entries.TrainingEnded(), entries.RunFinished()):
        run.log.append_entry(entry)
    run.observed = SILENT_REFEREE | {"live_indices": [0]}
    assert run.get_status().alerts == []


def test_pending_credit_has_no_date_during_a_pause(run):
    assert "(about " in "".join(list_balance_reasons(run.log.state, 101))
    run.log.append_entry(entries.PauseChanged(True))
    assert "(about " not in "".join(list_balance_reasons(run.log.state, 101))


def test_list_of_open_appeals_has_the_earlier_ones_of_their_nodes(run):
    for node_id, message in ((102, "closed"), (101, "first"), (101, "second")):
        run.log.append_entry(entries.AppealFiled(Appeal(node_id, message, 0.0, 12, "")))
        run.log.append_entry(entries.AppealAnswered(node_id, f"answer to {message}"))
    run.log.append_entry(entries.AppealFiled(Appeal(101, "third", 1.0, 12, "")))
    texts = re.findall(r"(?:message|answer) +(.*)", describe_appeals(run.log.state, includes_answered=False))
    assert texts == ["first", "answer to first", "second", "answer to second", "third", "none yet"]


def test_void_credit_of_an_overturned_flag_is_not_called_proven(tmp_path):
    log = RunLog(tmp_path, list("abcdef"))
    log.save_step(work := log.create_work(100, [2]))
    log.record_checks(open_check(100, work.updates[0].sequence))
    log.flag_node(100)
    log.append_entry(entries.FlagOverturned(100))
    assert "2 credits void (flagged): they belong to the disputed" in "".join(list_balance_reasons(log.state, 100))
