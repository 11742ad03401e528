"""The status stays true after a pause, a rollback, a loss of holders and the end of a local run."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from swarmpipe.dashboard.text import render_status
from swarmpipe.protocol.contact import Contact
from swarmpipe.reports.explanation import list_balance_reasons
from swarmpipe.runlog import entries
from swarmpipe.runlog.progress import LossPoint
from swarmpipe.testbed.launch import dashboard_source
from tests.dashboard.synthetic_run import SyntheticRun


def test_goodput_after_a_pause_excludes_the_pause(small_run):
    small_run.save_steps(10)
    expected = small_run.get_status().goodput_tokens_per_s
    for interval_s in (10**5, 600, 600):
        small_run.save_steps(1, interval_s)
        status = small_run.get_status()
        assert (status.goodput_tokens_per_s, status.alerts) == (pytest.approx(expected), [])


def test_step_numbers_that_a_restore_skipped_raise_no_alert(small_run):
    log, expected = small_run.log, small_run.get_status().goodput_tokens_per_s
    log.append_entry(entries.StepsSkipped(1000))
    for interval_s in (10**5, 600, 600):
        work = [log.create_work(100 + index, [95]) for index in range(2)]
        log.save_step(*work, unix_time=log.state.last_saved.unix_time + interval_s)
        status = small_run.get_status()
        assert status.step >= 1000 and (status.goodput_tokens_per_s, status.alerts) == (pytest.approx(expected), [])


def test_end_time_is_unknown_while_no_step_is_saved(small_run):
    small_run.log.append_entry(entries.SettingsChanged({"total_steps": 128}))
    assert small_run.get_status().estimated_end_unix_time
    status = small_run.get_status(seconds_since_save=10**5)
    assert status.estimated_end_unix_time is None and "the end is unknown" in render_status(status)


def test_end_estimate_follows_a_slowdown(tmp_path):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)
    run.log.append_entry(entries.SettingsChanged({"total_steps": 228}))
    run.save_steps(100)
    run.save_steps(16, interval_s=1500)
    status = run.get_status()
    assert status.estimated_end_unix_time - status.unix_time == pytest.approx(100 * 1500, rel=0.1)


def test_referee_without_heldout_data_raises_an_alert(small_run):
    small_run.observed = {"heldout_errors": {Contact(20, "referee", 7450): "no heldout/"}}
    assert [(alert.kind, alert.detail) for alert in small_run.get_status().alerts] == [("heldout", "no heldout/")]


def test_step_of_a_rollback_has_no_training_loss(small_run):
    log = small_run.log
    log.append_entry(entries.RollbackRequested(2, [b"", b""]))
    log.save_step(unix_time=log.state.last_saved.unix_time + 600, training_loss=68.0)
    assert 13 in log.state.rollbacks and small_run.get_status().training_losses[-1] == (12, 3.0)


def test_hosts_with_the_previous_step_count_only_until_their_reports_are_due(small_run):
    status = small_run.stage_statuses[1]
    small_run.stage_statuses[1] = replace(status, replicas=[replace(replica, step=11) for replica in status.replicas])
    assert [small_run.get_status(age_s).stages[1].live_host_count for age_s in (1, 60)] == [8, 0]


def test_pending_credit_is_final_at_the_end_of_the_run_at_the_latest(tmp_path):
    state = SyntheticRun(tmp_path, stage_count=2, replica_count=8, total_steps=70).log.state
    assert "they are final at step 70 " in "".join(list_balance_reasons(state, 101))


def test_flag_names_a_step_before_all_of_its_updates(small_run):
    small_run.save_steps(8)
    log = small_run.log
    log.save_step(log.create_work(102, [5]), unix_time=log.state.last_saved.unix_time + 600)
    log.flag_node(102)
    assert "roll back to step 18 or an earlier one" in "".join(small_run.get_status().flags[0].actions)


def test_resumption_does_not_hide_a_stopped_coordinator(small_run):
    small_run.observed = {"live_indices": [0, 1], "unpaused_s": 1}
    assert [alert.kind for alert in small_run.get_status(seconds_since_save=10**5).alerts] == ["coordinator"]


@pytest.mark.parametrize("is_finished", [True, False])
def test_ended_local_run_shows_the_figures_of_its_log(tmp_path, monkeypatch, is_finished):
    (directory := tmp_path / "lab").mkdir()
    run = SyntheticRun(directory, stage_count=2, replica_count=8)
    monkeypatch.setattr(dashboard_source, "AdminClient", lambda *_: Mock(query=lambda *_: run.fetch_status()))
    monkeypatch.setattr(dashboard_source, "PAGE_POLL_S", 0.01)
    monkeypatch.setattr(dashboard_source, "record_final_loss", lambda *_: LossPoint(14, 1.5))
    monkeypatch.setattr(dashboard_source, "time", Mock(monotonic=lambda: 0.0, time=lambda: 2e9))

    async def fetch_final_status():
        source = dashboard_source.RemoteStatusSource(Mock(), [], tmp_path)
        source.scenario_times = 2e9 - 10, 2e9 + 30
        assert (await source.fetch_status()).progress == 0.25
        run.save_steps(1)
        run.log.save_step()  # No referee evaluates it.
        for entry in (entries.TrainingEnded(), entries.RunFinished()) if is_finished else ():
            run.log.append_entry(entry)
        await source.announce_end()
        assert (await source.find_accounts("101")).match_count
        return await source.fetch_status()

    status = asyncio.run(fetch_final_status())
    assert (status.step, status.credit) == (14, run.get_status().credit) and status.is_final
    assert status.heldout_losses[-1] == (14, 1.5)
    assert status.credit["final" if is_finished else "pending"]
    assert (status.has_ended, "local --resume" in status.notice) == (is_finished, not is_finished)


def test_unreadable_dataset_is_named(small_run):
    small_run.stage_statuses[0] = replace(small_run.stage_statuses[0], dataset_errors={0: "cannot read a.tokens"})
    assert [(alert.kind, alert.detail) for alert in small_run.get_status().alerts] == [
        ("dataset", "cannot read a.tokens")
    ]


def test_goodput_omits_a_pause_that_is_shorter_than_a_stall(small_run):
    small_run.save_steps(10)
    expected = small_run.get_status().goodput_tokens_per_s
    for is_paused in (True, False):
        small_run.log.append_entry(entries.PauseChanged(is_paused))
    for interval_s in (1700, 900, *[600] * 9):
        small_run.save_steps(1, interval_s)
        assert small_run.get_status().goodput_tokens_per_s == pytest.approx(expected)


def test_goodput_counts_repeated_stalls(small_run):
    small_run.save_steps(10)
    calm_goodput = small_run.get_status().goodput_tokens_per_s
    for interval_s in [3000, 600, 600, 600] * 4:
        small_run.save_steps(1, interval_s)
    assert small_run.get_status().goodput_tokens_per_s == pytest.approx(calm_goodput / 2)


def test_total_tokens_give_the_progress_and_end_the_run(small_run):
    small_run.save_steps(20)
    state = small_run.log.state
    total_tokens = state.token_count + 9.5 * 95 * state.config.microbatch_tokens
    small_run.log.append_entry(entries.SettingsChanged({"total_tokens": total_tokens}))
    status = small_run.get_status()
    assert (status.total_steps, status.progress) == (42, pytest.approx(state.token_count / total_tokens))
    assert status.estimated_end_unix_time - status.unix_time == pytest.approx(10 * 600)
    assert f"of {total_tokens:,.0f} tokens; ends about" in render_status(status)
    small_run.save_steps(9)
    assert not state.has_last_step
    small_run.save_steps(1)
    assert state.has_last_step and small_run.get_status().progress == 1


def test_flag_advises_no_rollback_after_it_or_after_the_end(small_run):
    def get_actions():
        return "".join(small_run.get_status().flags[0].actions)

    assert "roll back to step 0." in get_actions()
    small_run.log.append_entry(entries.RollbackRequested(0, [b"", b""]))
    small_run.log.save_step(unix_time=small_run.log.state.last_saved.unix_time + 600)
    assert "roll back" not in get_actions() and "A rollback has undone its work" in get_actions()
    small_run.log.flag_node(101)
    small_run.log.append_entry(entries.TrainingEnded())
    assert "roll back" not in get_actions()


def test_stage_that_loses_its_hosts_during_a_pause_raises_an_alert(small_run):
    small_run.log.append_entry(entries.PauseChanged(True))
    assert small_run.get_status(seconds_since_save=10**5).alerts == []
    small_run.keep_replicas([1], 2)
    assert [(alert.kind, alert.stage_indices) for alert in small_run.get_status().alerts] == [("saving", [1])]
