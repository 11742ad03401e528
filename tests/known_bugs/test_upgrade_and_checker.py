"""Open bugs of `check`."""

import shutil

import pytest

from swarmpipe.operations.runs import locate_run
from swarmpipe.runlog import entries
from swarmpipe.testbed.checker.real_run import examine_log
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
