"""The default holding period counts training time, however long the steps are."""

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.reports.explanation import list_balance_reasons
from swarmpipe.runlog import entries
from swarmpipe.runlog.credit import get_stake
from tests.ledger.run_log import START_TIME, RunLog, check_credit_rules

HOUR_S = 3600
DAY_S = 86_400


def test_credit_of_a_stopped_worker_is_final_after_72_hours_of_slow_steps(tmp_path):
    log = RunLog(tmp_path, list("abcdef"), step_interval_s=43_200)  # It saves one step a day.
    log.save_step(log.create_work(100, [2]))
    for _ in range(4):
        log.save_step()
    assert log.get_amounts(100) == (2, 0, 0)


def test_stake_stops_counting_one_step_before_its_release(tmp_path):
    log, rows = RunLog(tmp_path, list("abcdef"), step_interval_s=DAY_S / 3), []
    log.save_step(log.create_work(100, [2]))
    assert "final at step 5 " in "".join(list_balance_reasons(log.state, 100))
    for _ in range(4):
        log.save_step()
        state = log.state
        stake = get_stake(state.config, state.ledger.get_balance(100), state.step, state.training_s)
        rows.append((stake, log.get_amounts(100)[0]))
    assert rows == [(2, 0), (2, 0), (0, 0), (0, 2)]
    assert check_credit_rules(log) == []


@pytest.mark.parametrize("gap_s", [365 * DAY_S, -365 * DAY_S])
def test_outage_or_wrong_clock_does_not_end_the_holding_period(tmp_path, gap_s):
    log = RunLog(tmp_path, list("abcdef"), step_interval_s=60)
    log.save_step(log.create_work(100, [2]))
    for index in range(3):
        log.save_step(unix_time=START_TIME + gap_s + 60 * index)
    assert log.get_amounts(100) == (0, 2, 0)


def test_run_with_holding_steps_counts_only_steps(tmp_path):
    """A stored configuration has holding_steps, so an earlier release's ledger stays the same."""
    log = RunLog(tmp_path, list("abcdef"), step_interval_s=DAY_S, holding_steps=6)
    log.save_step(log.create_work(100, [2]))
    for _ in range(5):
        log.save_step()
    assert log.get_amounts(100) == (0, 2, 0)
    assert create_config(log.config.get_values()) == log.config


@pytest.mark.parametrize("first_interval_s", [HOUR_S, 6 * HOUR_S])
def test_credit_is_pending_for_72_hours_after_step_interval_s_is_lowered(tmp_path, first_interval_s):
    log = RunLog(tmp_path, list("abcdef"), step_interval_s=first_interval_s)
    log.append_entry(entries.SettingsChanged({"step_interval_s": HOUR_S}))
    log.save_step(unix_time=START_TIME + HOUR_S)
    log.save_step(log.create_work(100, [2]), unix_time=START_TIME + 2 * HOUR_S)
    assert log.state.config.optimizer.step_interval_s == HOUR_S
    assert log.get_amounts(100) == (0, 2, 0)
    for hour_count in range(3, 73):
        log.save_step(unix_time=START_TIME + hour_count * HOUR_S)
    assert log.get_amounts(100) == (0, 2, 0)
    for hour_count in range(73, 76):
        log.save_step(unix_time=START_TIME + hour_count * HOUR_S)
    assert log.get_amounts(100) == (2, 0, 0) and check_credit_rules(log) == []
