"""Drains are logged only while no step is saved."""

import pytest

from swarmpipe.coordinator.audit.check_table import MIN_SETTLEMENT_S
from swarmpipe.runlog.entries import FinishRequested
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.test_outage_before_finish import drain_workers, open_checks


@pytest.mark.known_bug
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="last-1: a restart forgets the recent drains")
def test_finish_does_not_wait_for_a_majority_that_drained_before_a_restart(tmp_path):
    with start_copy_case(tmp_path, replica_counts=7, audit_rate=1.0, screening=False) as case:
        case.wait_for_steps(2)
        drain_workers(case, case.list_workers(0)[:3] + case.list_workers(1)[:4])
        case.remove_machines(case.world.coordinators)
        case.restart_machines(case.world.coordinators)
        open_checks(case)
        case.remove_machines([case.list_workers(0)[3]])
        case.operate_run(FinishRequested())
        case.advance_time(MIN_SETTLEMENT_S + 60.0)
    assert case.state.phase == "finished"
