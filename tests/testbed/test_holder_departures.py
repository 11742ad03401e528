"""A holder counts only while its disk rebuilds the step, and it leaves only after a handover or with a warning."""

import shutil

import pytest

from swarmpipe.replication.checkpoints import get_checkpoint_directory
from swarmpipe.runlog.entries import StepSaved
from tests.testbed.copy_cases import flip_last_bit, start_copy_case


def start_drains(machines):
    for machine in machines:
        machine.has_departed = True  # It is not started again.
        machine.process.call_soon(machine.worker.leave, True)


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
        machines = [case.list_workers(0)[0], *case.world.referees]
        case.wait_for_steps(2)
        case.pause_run()
        for machine in machines:
            shutil.rmtree(get_checkpoint_directory(machine.directory, 0))
        case.advance_time(10.0)
        assert all(case.has_latest_step(machine, 0) for machine in machines)


def test_last_holders_stay_until_the_referee_has_their_step(tmp_path):
    with start_copy_case(tmp_path, audit_rate=0.0, probation_audit_rate=0.0) as case:
        machines, (referee,) = case.list_workers(0), case.world.referees
        case.remove_machines([referee])
        case.wait_for_steps(2)
        case.pause_run()
        for machine in machines:  # Without unsaved work, a drain has nothing else to wait for.
            case.world.kill_machine(machine, is_silent=False)
            case.world.start_machine(machine)
        case.advance_time(5.0)
        start_drains(machines)
        case.advance_time(40.0)
        assert all(machine.process for machine in machines)
        case.restart_machines([referee])
        case.wait_until(lambda: not any(machine.process for machine in machines), lambda: "the exits", 15.0)
        assert case.has_latest_step(referee, 0)
        assert not any(event["warning"] for event in case.list_events("left"))


def test_last_holder_warns_at_its_timeout(tmp_path):
    with start_copy_case(tmp_path) as case:
        machines = case.list_workers(0)
        case.remove_machines(case.world.referees)
        case.wait_for_steps(2)
        start_drains(machines)
        case.wait_until(lambda: not any(machine.process for machine in machines), lambda: "the exits")
        warnings = [event["warning"] for event in case.list_events("left")]
        assert all(f"no copy of step {case.state.step}" in warning for warning in warnings)
        assert len(warnings) == 3 and any("last copy" in warning for warning in warnings)


@pytest.mark.parametrize(("replica_count", "has_referee"), [(3, True), (4, False)])
def test_holder_leaves_without_a_warning_if_other_copies_suffice(tmp_path, replica_count, has_referee):
    with start_copy_case(tmp_path, replica_count, audit_rate=0.0, probation_audit_rate=0.0) as case:
        machine = case.list_workers(0)[0]
        case.remove_machines([] if has_referee else case.world.referees)
        case.wait_for_steps(2)
        start_drains([machine])
        case.wait_until(lambda: not machine.process, lambda: "the exit", 20.0)
        assert [event["warning"] for event in case.list_events("left")] == [""]
