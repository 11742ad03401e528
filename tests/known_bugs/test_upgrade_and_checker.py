"""Open bugs of `check`."""

import pytest

from swarmpipe.operations.runs import locate_run
from swarmpipe.runlog.entries import VoidCause
from swarmpipe.testbed.checker.check import check_run
from swarmpipe.testbed.checker.real_run import examine_log
from tests.testbed.test_checker_boundary import create_run
from tests.testbed.test_checker_causes import forfeit_credit


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="K52: only a worker's events refute a `withheld` verdict")
def test_check_of_the_lab_finds_a_wrong_verdict_of_withheld_evidence(tmp_path):
    forfeit_credit(run := create_run(tmp_path), VoidCause("withheld", 5))
    run.write_files()
    (violation,) = check_run(tmp_path)
    assert examine_log(locate_run(str(tmp_path / "lab"))).list_violations() == [violation]
