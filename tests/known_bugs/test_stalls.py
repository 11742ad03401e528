"""Open bugs in which the run waits, and loses nothing."""

from unittest import mock

import pytest

from swarmpipe.coordinator.audit.check_table import CheckTable
from swarmpipe.runlog.batches import BatchTable
from swarmpipe.runlog.entries import FinishRequested
from tests.coordinator.test_unreadable_datasets import create_phase, train_steps
from tests.testbed.copy_cases import start_copy_case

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


@mark_open_bug("user-6: the unsaved batch ids of an unreadable dataset accumulate, and slow every lease")
def test_backlog_of_an_unreadable_dataset_is_bounded():
    table, phases = BatchTable(), [create_phase(0, 1.0, 1.0)]
    train_steps(table, phases, 100, [1])
    backlog_count = len(table.reissue_ids)
    train_steps(table, phases, 100, [1])
    assert len(table.reissue_ids) <= backlog_count
