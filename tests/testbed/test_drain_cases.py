"""A drain answers the open audits, whatever the worker's state is when it begins."""

from unittest import mock

import pytest

from swarmpipe.coordinator.leader import service
from swarmpipe.coordinator.supervisor.saver import StageSaver
from swarmpipe.runlog.entries import FinishRequested, PauseChanged, SettingsChanged
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.timeouts import MAX_BACKOFF_S
from swarmpipe.worker import process
from swarmpipe.worker.replica import Replica
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_honest_pay_cases import CHECKED_RUN, wait_for_open_check
from tests.testbed.trust_cases import suspend_checks

LENIENT_RUN = {"max_staleness": 4}  # The hops that miss one step are still fresh.


def start_drain(case, machine):
    """Return the worker, which does not start again."""
    machine.has_departed = True
    machine.process.call_soon(machine.worker.leave, True)
    return machine.worker


def wait_for_exit(case, machine):
    case.wait_until(lambda: machine.process is None, lambda: "the end of the drain")


def count_resolved_hops(case, machine):
    """Return the hops that the ledger has as saved, and as refused."""
    return case.saved_hop_counts[case.get_node(machine).node_id], sum(case.get_credit(machine).refused.values())


def pause_for_divergence(case):
    with mock.patch.object(service, "find_divergence", return_value="the loss diverged"):
        case.wait_until(lambda: case.state.divergence, lambda: "the pause")


def pause_with_unsaved_hops(case):
    """Return a worker that has submitted hops that no step has saved, because it missed the last step of a pause."""
    case.wait_for_steps(3)
    pause_for_divergence(case)
    machine = max(case.world.workers, key=lambda item: item.worker.get_progress().unsaved_hop_count)
    node_id, list_replicas = case.get_node(machine).node_id, StageSaver._list_replicas
    with mock.patch.object(
        StageSaver, "_list_replicas", lambda self: [item for item in list_replicas(self) if item.node_id != node_id]
    ):
        case.wait_for_steps(1)
    case.advance_time(5.0)
    assert machine.worker.replica.trainer.updates
    return machine


def test_drain_before_the_first_session_waits_for_the_lab(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        world, machine = case.world, wait_for_open_check(case)
        world.kill_machine(machine, is_silent=False)
        restore_links = case.faults.cut_links([machine], world.coordinators)
        world.start_machine(machine)
        case.wait_until(lambda: machine.worker, lambda: "the new process")
        start_drain(case, machine)
        case.advance_time(3.0)
        restore_links()
        wait_for_exit(case, machine)
    assert not case.get_credit(machine).open_audit_count and case.list_losses() == []


def test_drain_answers_a_check_whose_announcement_it_has_not_received(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        machine = wait_for_open_check(case)
        with (
            suspend_checks(),
            mock.patch.object(type(machine.worker._evidence), "may_be_checked", False),
            mock.patch.object(Replica, "has_unsaved_work", False),
        ):
            start_drain(case, machine)
            case.wait_for_steps(3)
        wait_for_exit(case, machine)
    assert not case.get_credit(machine).open_audit_count


def test_volunteer_drains_for_as_long_as_its_hops_can_be_saved(tmp_path):
    with start_honest_case(tmp_path, {"max_staleness": 7}) as case:
        case.wait_for_steps(1)
        machine, start_step = case.world.workers[0], case.state.step
        long_round_trip = mock.patch.object(Replica, "has_unsaved_work", True)
        with mock.patch.object(process, "MIN_DRAIN_TIMEOUT_S", 0.0), long_round_trip:
            start_drain(case, machine)
            wait_for_exit(case, machine)
    assert case.state.step >= start_step + 8


def test_drain_continues_with_the_replica_of_new_settings(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        machine = wait_for_open_check(case)
        with suspend_checks():
            replica = start_drain(case, machine).replica
            case.operate_run(SettingsChanged({"microbatch_size": 2}))
            case.wait_until(lambda: not machine.worker or machine.worker.replica is not replica, lambda: "a replica")
        wait_for_exit(case, machine)
    assert not case.get_credit(machine).open_audit_count and case.list_losses() == []


def test_worker_whose_release_is_too_old_answers_its_audits_before_it_exits(tmp_path):
    def check_version(min_wire_version):
        if case.world.get_machine() is machine:
            raise UserError("upgrade swarmpipe")

    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        machine, errors = wait_for_open_check(case), []
        machine.handle_crash = lambda error: (errors.append(error), case.world.kill_machine(machine, is_silent=False))
        with mock.patch.object(process, "check_wire_version", check_version):
            with suspend_checks():
                case.operate_run(SettingsChanged({"microbatch_size": 2}))
                case.wait_for_steps(2)
            wait_for_exit(case, machine)
    assert list(map(str, errors)) == ["upgrade swarmpipe"] and not case.get_credit(machine).open_audit_count


def test_drain_during_a_pause_counts_the_hops_that_no_step_has_saved(tmp_path):
    with start_honest_case(tmp_path, LENIENT_RUN) as case:
        machine = pause_with_unsaved_hops(case)
        worker = start_drain(case, machine)
        wait_for_exit(case, machine)
        progress, (saved_count, _) = worker.get_progress(), count_resolved_hops(case, machine)
    assert progress.unsaved_hop_count == progress.hop_count - saved_count > 0


def test_drain_command_during_a_pause_loses_no_hop(tmp_path):
    with start_honest_case(tmp_path, LENIENT_RUN) as case:
        machine = pause_with_unsaved_hops(case)
        machine.worker.may_await_resumption = True
        worker = start_drain(case, machine)
        case.advance_time(1.99 * process.MIN_DRAIN_TIMEOUT_S)
        assert machine.process and worker.get_progress().condition == "awaiting_resumption"
        case.operate_run(PauseChanged(False))
        wait_for_exit(case, machine)
        progress, (saved_count, _) = worker.get_progress(), count_resolved_hops(case, machine)
    assert saved_count == progress.hop_count


def test_each_submitted_hop_is_saved_or_refused_after_a_finish_during_a_pause(tmp_path):
    with start_honest_case(tmp_path, LENIENT_RUN) as case:
        node_id = case.get_node(machine := pause_with_unsaved_hops(case)).node_id
        case.finish_run()
    updates = [event for event in case.list_events("update_lodged") if event["node_id"] == node_id]
    assert sum(count_resolved_hops(case, machine)) == sum(len(event["batch_ids"]) for event in updates)


def test_drain_command_during_a_pause_outlasts_an_outage_of_the_lab(tmp_path):
    with start_honest_case(tmp_path, LENIENT_RUN) as case:
        machine = pause_with_unsaved_hops(case)
        machine.worker.may_await_resumption = True
        worker = start_drain(case, machine)
        restore_links = case.faults.cut_links(case.world.workers, case.world.coordinators)
        case.advance_time(1.5 * process.MIN_DRAIN_TIMEOUT_S)
        restore_links()
        case.operate_run(PauseChanged(False))
        wait_for_exit(case, machine)
        hop_count = worker.get_progress().hop_count
    assert count_resolved_hops(case, machine)[0] == hop_count


@pytest.mark.parametrize("delay_s", [0.0, 0.7, 1.4, 1.8])
@pytest.mark.parametrize("cause", ["operator", "divergence"])
def test_step_in_progress_at_a_pause_saves_every_hop(tmp_path, delay_s, cause):
    with start_honest_case(tmp_path) as case:
        case.wait_for_steps(3)
        case.advance_time(delay_s)
        case.operate_run(PauseChanged(True)) if cause == "operator" else pause_for_divergence(case)
        step = case.oracle.step
        case.advance_time(10.0)
        assert case.oracle.step == step + 1
        assert {machine.worker.get_progress().unsaved_hop_count for machine in case.world.workers} == {0}
        worker = start_drain(case, machine := case.world.workers[0])
        wait_for_exit(case, machine)
    assert count_resolved_hops(case, machine)[0] == worker.get_progress().hop_count


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_step_in_progress_at_a_pause_is_saved_after_a_failover(tmp_path, coordinator_count):
    with start_honest_case(tmp_path, coordinator_count=coordinator_count) as case:
        case.wait_for_steps(3)
        case.operate_run(PauseChanged(True))
        step, coordinator = case.oracle.step, case.world.coordinators[case.state.supervisor_indices[1]]
        case.advance_time(1.0)
        case.world.kill_machine(coordinator, is_silent=False)
        if coordinator_count == 1:
            case.advance_time(30.0)
            case.world.start_machine(coordinator)
        case.advance_time(25.0)
        assert case.oracle.step == step + 1
        assert {machine.worker.get_progress().unsaved_hop_count for machine in case.world.workers} == {0}


def test_last_step_of_a_pause_waits_for_a_worker_with_the_longest_backoff(tmp_path):
    with start_honest_case(tmp_path) as case:
        case.wait_for_steps(3)
        case.operate_run(PauseChanged(True))
        case.world.kill_machine(coordinator := case.world.coordinators[0], is_silent=False)
        case.advance_time(30.0)
        case.world.start_machine(coordinator)
        step = case.oracle.step
        case.advance_time(2 * MAX_BACKOFF_S + 1.0)
        assert case.oracle.step == step
        case.wait_for_steps(1)


@pytest.mark.parametrize("commands", [(PauseChanged(True), FinishRequested()), (FinishRequested(), PauseChanged(True))])
def test_finish_waits_for_the_step_in_progress_at_a_pause(tmp_path, commands):
    with start_honest_case(tmp_path) as case:
        case.wait_for_steps(3)
        for entry in commands:
            case.operate_run(entry)
        step = case.oracle.step
        case.wait_until(lambda: case.oracle.entry_counts["RunFinished"], lambda: "the end of the run")
        saved_count = sum(count_resolved_hops(case, machine)[0] for machine in case.world.workers)
    assert case.oracle.step == step + 1
    assert saved_count == sum(len(event["batch_ids"]) for event in case.list_events("update_lodged"))


def test_each_submitted_hop_is_saved_or_refused_after_its_session_has_ended(tmp_path):
    with start_honest_case(tmp_path, LENIENT_RUN) as case:
        node_id = case.get_node(machine := pause_with_unsaved_hops(case)).node_id
        start_drain(case, machine)
        wait_for_exit(case, machine)
        case.finish_run()
    updates = [event for event in case.list_events("update_lodged") if event["node_id"] == node_id]
    assert sum(count_resolved_hops(case, machine)) == sum(len(event["batch_ids"]) for event in updates)


def wait_for_unsaved_update(case):
    """Return a worker whose supervisor has admitted all of its updates, of which at least one is unsaved."""
    case.wait_for_steps(3)
    machine = case.world.workers[0]
    with mock.patch.object(StageSaver, "_start_round"):
        case.advance_time(2.0)
        machine.process.call_soon(machine.worker.set_paused, True)
        case.advance_time(3.0)
    assert machine.worker.replica.trainer.updates
    return machine


def count_unresolved_hops(case, machine):
    """Finish the run, and return how many submitted hops are neither saved nor refused."""
    case.wait_for_steps(5)
    case.operate_run(PauseChanged(True))
    case.finish_run()
    updates = [
        event for event in case.list_events("update_lodged") if event["node_id"] == case.get_node(machine).node_id
    ]
    return sum(len(event["batch_ids"]) for event in updates) - sum(count_resolved_hops(case, machine))


@pytest.mark.parametrize("fault", ["departure", "departure in a round", "restart", "reconnection", "late reconnection"])
def test_each_submitted_hop_of_an_ended_session_is_counted_once(tmp_path, fault):
    with start_honest_case(tmp_path, {"audit_rate": 0}) as case:
        world, machine = case.world, wait_for_unsaved_update(case)
        if fault == "departure in a round":
            case.advance_time(0.2)
        if "reconnection" in fault:
            restore_links = case.faults.cut_links(
                [machine], [item for item in world.machines.values() if item != machine]
            )
            case.wait_for_steps(5 if fault == "late reconnection" else 1)
            restore_links()
        else:
            world.kill_machine(machine, is_silent=False)
        if fault == "restart":
            world.start_machine(machine)
        hop_count = count_unresolved_hops(case, machine)
    assert hop_count == 0


def test_each_submitted_hop_is_saved_or_refused_after_both_ends_of_its_session_have_crashed(tmp_path):
    with start_honest_case(tmp_path) as case:
        machine = wait_for_unsaved_update(case)
        for target in (machine, *case.world.coordinators):
            case.world.kill_machine(target, is_silent=False)
            case.world.start_machine(target)
        hop_count = count_unresolved_hops(case, machine)
    assert hop_count == 0


@pytest.mark.parametrize("delay_s", [0.0, 0.2, 0.5, 1.0, 2.0])
def test_hops_of_a_restarted_worker_are_counted_once_whenever_its_supervisor_crashes(tmp_path, delay_s):
    with start_honest_case(tmp_path) as case:
        machine = wait_for_unsaved_update(case)
        for target in (machine, *case.world.coordinators):
            case.advance_time(delay_s)
            case.world.kill_machine(target, is_silent=False)
            case.world.start_machine(target)
        hop_count = count_unresolved_hops(case, machine)
    assert hop_count == 0
