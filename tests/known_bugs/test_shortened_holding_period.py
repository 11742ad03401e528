"""An open bug by which pending credit becomes final too early."""

import pytest

from swarmpipe.runlog import entries
from tests.known_bugs.marks import mark_open, require_setup
from tests.ledger.run_log import START_TIME, RunLog

HOUR_S = 3600


@pytest.mark.parametrize(
    "first_interval_s", [HOUR_S, pytest.param(6 * HOUR_S, marks=mark_open("holding_steps follows the first interval"))]
)
def test_credit_is_pending_for_72_hours_after_step_interval_s_is_lowered(tmp_path, first_interval_s):
    log = RunLog(tmp_path, list("abcdef"), step_interval_s=first_interval_s)
    log.append_entry(entries.SettingsChanged({"step_interval_s": HOUR_S}))
    log.save_step(unix_time=START_TIME + HOUR_S)
    log.save_step(log.create_work(100, [2]), unix_time=START_TIME + 2 * HOUR_S)
    require_setup(log.state.config.optimizer.step_interval_s == HOUR_S, "the new step_interval_s")
    require_setup(log.get_amounts(100) == (0, 2, 0), "pending credit")
    for hour_count in range(3, 73):
        log.save_step(unix_time=START_TIME + hour_count * HOUR_S)
    assert log.get_amounts(100) == (0, 2, 0)
