"""Changes of settings that an entry undoes, or that only an earlier release knew."""

import pytest

from swarmpipe.coordinator.leader.operator_rules import find_operator_rejection
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import create_rollback
from tests.ledger.run_log import RunLog


@pytest.fixture
def log(tmp_path):
    """Steps 0 to 2 have learning_rate=0.004, and steps 3 and 4 have 0.008."""
    log = RunLog(tmp_path, ["ada", "bob"], learning_rate=0.004)
    for step in range(1, 5):
        log.save_step()
        if step == 1:
            log.append_entry(entries.LearningRateChanged(0.008))
    return log


@pytest.mark.parametrize(
    ("list_entries", "expected_rate"),
    [
        (lambda log: [], 0.004),
        (lambda log: [entries.RollbackCancelled()], 0.008),
        (lambda log: [create_rollback(log.archive, 4)], 0.008),
        (lambda log: [entries.LearningRateChanged(0.005), entries.RollbackCancelled()], 0.005),
    ],
)
def test_only_a_saved_rollback_lowers_the_rate(log, list_entries, expected_rate):
    for entry in [create_rollback(log.archive, 1), *list_entries(log)]:
        log.append_entry(entry)
    log.save_step()
    log.append_entry(create_rollback(log.archive, 5))
    log.append_entry(entries.RollbackCancelled())
    assert log.state.base_learning_rate == expected_rate


def test_rollback_to_the_step_of_a_rollback_returns_to_the_rate_of_its_weights(log):
    for step in (1, 5):
        log.append_entry(create_rollback(log.archive, step))
        log.save_step()
        assert log.state.base_learning_rate == 0.004
        log.append_entry(entries.LearningRateChanged(0.008))
        log.save_step()


@pytest.mark.parametrize(
    "entry", [entries.SettingsChanged({"learning_rate": 0.0004}), entries.LearningRateChanged(0.004)]
)
def test_large_change_of_the_rate_needs_a_confirmation(log, entry):
    log.append_entry(entries.LearningRateChanged(0.001))
    assert "needs --yes" in find_operator_rejection(log.state, entry, False)
    assert not find_operator_rejection(log.state, entry, True)
