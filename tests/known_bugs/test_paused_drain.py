"""The open bug of a drain during a pause and an outage of the lab."""

import pytest

from swarmpipe.runlog.entries import PauseChanged
from swarmpipe.worker.process import MIN_DRAIN_TIMEOUT_S
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_drain_cases import count_resolved_hops, pause_with_unsaved_hops, start_drain, wait_for_exit


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="lifecycle-4: a drain times out without a session")
def test_drain_command_during_a_pause_outlasts_an_outage_of_the_lab(tmp_path):
    with start_honest_case(tmp_path) as case:
        machine = pause_with_unsaved_hops(case)
        machine.worker.may_await_resumption = True
        worker = start_drain(case, machine)
        restore_links = case.faults.cut_links(case.world.workers, case.world.coordinators)
        case.advance_time(1.5 * MIN_DRAIN_TIMEOUT_S)
        restore_links()
        case.operate_run(PauseChanged(False))
        wait_for_exit(case, machine)
        hop_count = worker.get_progress().hop_count
    assert count_resolved_hops(case, machine)[0] == hop_count
