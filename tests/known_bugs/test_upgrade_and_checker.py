"""Open bugs of `check` and of the duration of a step."""

import shutil

import pytest

from swarmpipe.operations.runs import locate_run
from swarmpipe.runlog import entries
from swarmpipe.testbed.checker.real_run import examine_log
from swarmpipe.testbed.simulation import boundary
from swarmpipe.testbed.simulation.search import try_simulation
from swarmpipe.testbed.simulation.settings import sample_settings
from tests.testbed.synthetic_run import SyntheticRun


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K52: only a supervisor's events show the lab's outage")
def test_check_finds_credit_that_an_outage_voided_without_the_events_of_its_supervisor(tmp_path):
    run = SyntheticRun(tmp_path)
    node_id = run.path[0]
    run.train_batch(0, run.path)
    checks = [entries.CheckOpened(b"check", node_id, 1, -1, b""), entries.CheckClosed(b"check", node_id, "unverified")]
    run.log.append(entries.AuditsRecorded(0, entries.AuditOutcomes(checks=checks), False))
    run.emit("coordinator-1", "member_lost", stage_index=0, member_id=node_id, time=50)
    run.emit("coordinator-1", "audit_unverified", stage_index=0, subject_id=node_id, time=60)
    run.write_files()
    (violation,) = examine_log(locate_run(str(tmp_path / "lab"))).list_violations()
    shutil.rmtree(tmp_path / "lab/coordinator-1")
    assert examine_log(locate_run(str(tmp_path / "lab"))).list_violations() == [violation]


def assert_useful_rate(outcome):
    if isinstance(outcome, str) and "a useful rate of honest work" not in outcome:
        pytest.fail(outcome)
    assert not isinstance(outcome, str)


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="K58: queueing lengthens steps at max_staleness=1")
@pytest.mark.parametrize("seed", [29, 34])
def test_step_takes_at_most_three_round_trips_without_queueing(seed, monkeypatch):
    monkeypatch.setattr(boundary, "MAX_QUEUEING_FACTOR", 1)
    assert_useful_rate(try_simulation(sample_settings(seed)))
