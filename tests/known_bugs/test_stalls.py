"""Open bugs in which the run waits, and loses nothing."""

from unittest import mock

import pytest

from swarmpipe.coordinator.audit.check_table import MIN_SETTLEMENT_S, CheckTable
from swarmpipe.runlog.entries import FinishRequested
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.test_last_update_cases import assert_finish_ends_without_one_stage
from tests.testbed.test_outage_before_finish import drain_workers, open_checks

AUDIT_DEADLINE_S = 100.0


def mark_open_bug(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason)


@mark_open_bug("K38: a finish waits until --force if most workers have vanished")
def test_finish_ends_although_all_workers_have_vanished(tmp_path):
    with start_copy_case(tmp_path, audit_rate=1.0, audit_deadline_s=AUDIT_DEADLINE_S) as case:
        case.wait_for_steps(1)
        with mock.patch.object(CheckTable, "assign_checks"):  # The sampled updates of these steps stay unchecked.
            case.wait_for_steps(2)
        case.remove_machines(case.world.workers)
        case.operate_run(FinishRequested())
        case.advance_time(3 * AUDIT_DEADLINE_S)
    assert case.state.phase == "finished"


@mark_open_bug("load-3: a finish waits until --force if all workers of one stage have vanished with open audits")
def test_finish_ends_although_one_stage_with_open_audits_has_lost_all_its_workers(tmp_path):
    assert_finish_ends_without_one_stage(tmp_path, audit_rate=1.0)


@mark_open_bug("K38: after a failover, a finish waits until --force for a lost referee, which may store a flag")
def test_finish_ends_after_a_failover_although_one_referee_is_lost(tmp_path):
    with start_copy_case(tmp_path, referee_count=2, audit_deadline_s=AUDIT_DEADLINE_S) as case:
        case.wait_for_steps(1)
        case.remove_machines([case.world.referees[1], *case.world.coordinators])
        case.restart_machines(case.world.coordinators)
        case.wait_for_steps(2)
        case.operate_run(FinishRequested())
        case.advance_time(1.5 * AUDIT_DEADLINE_S)
    assert case.state.phase == "finished"


@pytest.mark.known_bug
@mark_open_bug("last-1: no deadline runs if most workers of the latest step have drained since")
def test_finish_ends_after_most_workers_drained_during_a_pause_and_one_crashed(tmp_path):
    with start_copy_case(tmp_path, replica_counts=7, audit_rate=1.0, screening=False) as case:
        open_checks(case)
        case.remove_machines([case.list_workers(0)[3]])
        case.pause_run()
        drain_workers(case, case.list_workers(0)[:3] + case.list_workers(1)[:4])
        case.operate_run(FinishRequested())
        case.advance_time(MIN_SETTLEMENT_S + 60.0)
    assert case.state.phase == "finished"
