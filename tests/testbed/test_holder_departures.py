"""A holder counts only while its disk rebuilds the step. It may leave at any time, since the store has the step."""

import shutil

import pytest

from swarmpipe.planning.requirements import count_segments
from swarmpipe.replication.checkpoints import get_checkpoint_directory
from swarmpipe.runlog.entries import StepSaved
from tests.testbed.copy_cases import flip_last_bit, start_copy_case


@pytest.mark.parametrize("damage", ["deleted_snapshot", "flipped_snapshot", "flipped_update", "deleted_directory"])
def test_replica_with_damaged_files_rebuilds_each_step_that_names_it(tmp_path, damage):
    with start_copy_case(tmp_path, snapshot_steps=8) as case:
        machine, results = case.list_workers(0)[0], []
        case.wait_for_steps(2)
        case.advance_time(0.5)
        history = case.state.stages[0].history
        (path,) = case.list_files(machine, 0, history[1].update_root if "update" in damage else history[0].weights_root)
        if damage == "deleted_directory":
            shutil.rmtree(get_checkpoint_directory(machine.directory, 0))
        else:
            path.unlink() if damage == "deleted_snapshot" else flip_last_bit(path)
        case.oracle.listeners.append(
            lambda entry, _: isinstance(entry, StepSaved) and results.append(case.has_latest_step(machine, 0))
        )
        case.wait_for_steps(3)
        assert results == [True] * 3


def test_damaged_files_are_replaced_during_a_pause(tmp_path):
    with start_copy_case(tmp_path) as case:
        machines = [case.list_workers(0)[0]]
        case.wait_for_steps(2)
        case.pause_run()
        for machine in machines:
            shutil.rmtree(get_checkpoint_directory(machine.directory, 0))
        case.advance_time(10.0)
        assert all(case.has_latest_step(machine, 0) for machine in machines)


def test_last_holders_leave_at_once_and_new_workers_continue(tmp_path):
    with start_copy_case(tmp_path, audit_rate=0.0, probation_audit_rate=0.0) as case:
        machines = case.list_workers(0)
        case.wait_for_steps(2)
        case.remove_machines(case.world.referees)
        for machine in machines:
            machine.has_departed = True
            machine.process.call_soon(machine.worker.leave, False)
        case.wait_until(lambda: not any(machine.process for machine in machines), lambda: "the exits", 2.0)
        for machine in machines:
            machine.wipe_disk()
        case.restart_machines([*machines, *case.world.referees])
        case.wait_for_steps(2)


def test_checkpoints_stay_within_the_disk_estimate_at_every_step(tmp_path):
    with start_copy_case(tmp_path, audit_rate=0.2, screening=False, snapshot_steps=8) as case:
        directories = [get_checkpoint_directory(machine.directory, 0) for machine in case.list_workers(0)]
        for _ in range(34):
            case.wait_for_steps(1)
            assert max(len(list(path.glob("[0-9]*"))) for path in directories) <= count_segments(case.state.config)
