"""An available referee has each step before its commit, and the last step before the run finishes."""

import itertools

import pytest

from swarmpipe.config.run import RunConfig
from swarmpipe.coordinator.leader.service import LeaderService
from swarmpipe.model.layout import create_layout
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.runlog.entries import FinishRequested, RollbackRequested, StepSaved
from swarmpipe.runlog.follower import LogFollower
from swarmpipe.testbed.simulation.network import Partition
from swarmpipe.testbed.simulation.nodes import operate_run
from tests.testbed.copy_cases import flip_last_bit, start_copy_case


def record_missing_copies(case):
    """Return a list that receives each step that no referee's disk rebuilds at the moment of its commit."""
    missing_steps = []

    def check_copies(entry, records):
        for record in records if isinstance(entry, StepSaved) else ():
            if not any(case.has_latest_step(machine, record.stage_index) for machine in case.world.referees):
                missing_steps.append(entry.step)

    case.oracle.listeners.append(check_copies)
    return missing_steps


@pytest.mark.parametrize("referee_count", [1, 3])
def test_referee_rebuilds_each_step_and_each_rollback_at_its_commit(tmp_path, referee_count):
    with start_copy_case(tmp_path, referee_count=referee_count) as case:
        missing_steps = record_missing_copies(case)
        case.wait_for_steps(5)
        case.operate_run(RollbackRequested(4))
        case.wait_for_steps(2)
        assert case.state.rollbacks and missing_steps == []


@pytest.mark.parametrize("phase", ["round_prepared", "StepSaved committed"])
def test_latest_step_survives_the_loss_of_all_replicas_of_a_stage(tmp_path, phase):
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(2)
        machines = case.list_workers(0)
        case.world.phase_actions[phase] = lambda _: case.remove_machines(machines)
        case.wait_until(lambda: machines[0].has_departed, lambda: phase)
        case.advance_time(30.0)
        for machine in machines:
            machine.wipe_disk()
        case.restart_machines(machines)
        case.wait_for_steps(2)


@pytest.mark.parametrize("fault", ["crash", "silence", "no_workers"])
def test_unavailable_referee_delays_one_step_and_is_awaited_again_after_its_return(tmp_path, fault):
    with start_copy_case(tmp_path) as case:
        world, (referee,) = case.world, case.world.referees
        case.wait_for_steps(2)
        if fault == "no_workers":
            world.network.partitions += [Partition([referee], world.workers), Partition(world.workers, [referee])]
        else:
            world.kill_machine(referee, is_silent=fault == "silence")
        case.wait_for_steps(8)
        intervals_s = [later - earlier for earlier, later in itertools.pairwise(case.oracle.save_times[2:])]
        assert sum(interval_s > 5.5 for interval_s in intervals_s) <= 1
        world.network.partitions.clear()
        world.start_machine(referee)
        case.wait_until(lambda: case.state.evaluated_step > 10, lambda: "the referee's return")
        missing_steps = record_missing_copies(case)
        case.wait_for_steps(3)
        assert missing_steps == []


def test_leader_reaches_the_referee_through_another_coordinator(tmp_path):
    with start_copy_case(tmp_path, coordinator_count=3) as case:
        leader, referees = [case.world.coordinators[case.state.leader_index]], case.world.referees
        case.world.network.partitions += [Partition(leader, referees), Partition(referees, leader)]
        missing_steps = record_missing_copies(case)
        case.wait_for_steps(4)
        assert missing_steps == []


def test_finish_waits_for_a_referee_that_lost_its_disk_after_the_last_evaluation(tmp_path):
    with start_copy_case(tmp_path, audit_rate=0.0, probation_audit_rate=0.0) as case:
        (referee,) = case.world.referees
        case.wait_for_steps(2)
        case.pause_run()
        case.wait_until(lambda: case.state.is_step_evaluated, lambda: "the evaluation")
        case.remove_machines([referee])
        referee.wipe_disk()
        case.operate_run(FinishRequested())
        case.advance_time(60.0)
        assert case.state.phase == "settling" and all(machine.process for machine in case.world.workers)
        case.restart_machines([referee])
        case.wait_until(lambda: case.state.phase == "finished", lambda: "the end of the run")
        assert case.has_latest_step(referee, 0) and case.has_latest_step(referee, 1)


def test_finish_replaces_a_damaged_file_of_the_last_step(tmp_path):
    with start_copy_case(tmp_path, audit_rate=0.0, probation_audit_rate=0.0, snapshot_steps=8) as case:
        (referee,), are_copies_intact = case.world.referees, []
        case.wait_for_steps(2)
        case.pause_run()
        (path,) = case.list_files(referee, 1, case.state.stages[1].history[-1].update_root)
        case.world.phase_actions["TrainingEnded committed"] = lambda _: flip_last_bit(path)
        case.world.phase_actions["RunFinished committed"] = lambda _: are_copies_intact.append(
            case.has_latest_step(referee, 1)
        )
        case.finish_run()
        assert are_copies_intact == [True]


def test_forced_finish_keeps_the_holders_until_a_referee_has_the_last_step(tmp_path):
    with start_copy_case(tmp_path) as case:
        (referee,) = case.world.referees
        case.remove_machines([referee])
        case.wait_for_steps(2)
        case.operate_run(FinishRequested())
        case.wait_until(lambda: case.state.has_training_ended, lambda: "the end of training")
        case.operate_run(FinishRequested(is_forced=True))
        case.advance_time(150.0)
        assert case.state.phase == "finished" and not any(machine.has_departed for machine in case.world.workers)
        case.restart_machines([referee])
        case.wait_until(lambda: all(machine.has_departed for machine in case.world.workers), lambda: "the exits")
        assert case.has_latest_step(referee, 0) and case.has_latest_step(referee, 1)


def test_rollback_replaces_a_damaged_snapshot_of_its_target(tmp_path):
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(10)
        history = {summary.step: summary for summary in case.state.stages[0].history}
        (path,) = case.list_files(case.world.referees[0], 0, history[4].weights_root)
        flip_last_bit(path)
        case.operate_run(RollbackRequested(5))
        case.wait_until(lambda: case.state.rollbacks, lambda: "the rollback", 30.0)


def test_referee_copies_a_step_that_the_other_has_only_as_a_snapshot(tmp_path):
    with start_copy_case(tmp_path, referee_count=2) as case:
        case.wait_for_steps(5)
        case.pause_run()
        source, replaced = case.world.referees
        history = case.state.stages[0].history[:3]
        checkpoints = Checkpoints(get_checkpoint_directory(source.directory, 0), create_layout(case.state.config, 0))
        checkpoints.put_candidate(2, checkpoints.rebuild_step(history).get_snapshot())
        case.remove_machines([replaced, *case.world.workers])
        for referee in case.world.referees:
            case.list_files(referee, 0, history[2].update_root)[0].unlink()
        case.restart_machines([replaced])
        case.wait_until(lambda: case.list_files(replaced, 0, history[2].weights_root), lambda: "a copy of step 2", 30.0)


def test_oldest_retained_step_outlasts_the_time_from_its_verification_to_the_rollback(tmp_path, monkeypatch):
    monkeypatch.setattr(RunConfig, "referee_retained_steps", 4)
    monkeypatch.setattr("swarmpipe.referee.storage.list_return_steps", lambda state: set())
    find_fault = LeaderService._find_retention_fault

    async def find_fault_slowly(service, step):
        fault = await find_fault(service, step)
        await service._changes.wait_until(lambda: service._state.step > 12)
        return fault

    monkeypatch.setattr(LeaderService, "_find_retention_fault", find_fault_slowly)
    with start_copy_case(tmp_path, audit_rate=0.0, probation_audit_rate=0.0) as case:
        case.wait_for_steps(11)
        (snapshot,) = (summary for summary in case.state.stages[0].history if summary.step == 4)
        task = case.world.scheduler.environment.create_task(operate_run(case.world, RollbackRequested(5)))
        case.wait_until(lambda: case.oracle.step > 12, lambda: "the next snapshot")
        assert case.list_files(case.world.referees[0], 0, snapshot.weights_root)
        case.wait_until(lambda: case.state.rollbacks, lambda: "the rollback")
        assert task.done() and not task.result()


def test_referee_follows_no_step_before_it_has_the_whole_log(tmp_path, monkeypatch):
    with start_copy_case(tmp_path) as case:
        (referee,) = case.world.referees
        case.remove_machines([referee])
        case.wait_for_steps(2)
        with monkeypatch.context() as patch:  # The missing entries could have a rollback, whose target it must keep.
            patch.setattr(LogFollower, "is_current", False)
            case.restart_machines([referee])
            case.advance_time(10.0)
            assert len(list(referee.directory.glob("stage-0/checkpoints/*/*.blob"))) <= 1
        case.wait_until(lambda: case.has_latest_step(referee, 0), lambda: "the referee's copy")


def test_repeated_rounds_do_not_renew_the_referees_timeout_forever(tmp_path):
    with start_copy_case(tmp_path) as case:
        world, referees = case.world, case.world.referees
        case.wait_for_steps(2)
        world.network.partitions += [Partition(referees, world.workers), Partition(world.workers, referees)]
        step, machines = case.state.step, [case.list_workers(index)[0] for index in (0, 1)]
        for _ in range(20):  # Each restart of a holder withdraws its stage's record before the timeout.
            case.advance_time(5.0)
            case.remove_machines(machines)
            case.restart_machines(machines)
        assert case.state.step > step + 2
