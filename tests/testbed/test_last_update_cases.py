"""The end of training checks the latest update of each connected node, whatever has restarted before."""

import pytest
from swarmpipe.coordinator.settlement_status import describe_absent_subjects

from swarmpipe.runlog.entries import FinishRequested, PauseChanged, RollbackRequested
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.honest_cases import start_honest_case


def test_latest_updates_are_checked_if_their_supervisor_is_down_when_training_ends(tmp_path):
    run = {"audit_rate": 1e-9, "probation_audit_rate": 1e-9, "screening": False}
    with start_honest_case(tmp_path, run, coordinator_count=3) as case:
        case.wait_for_steps(3)
        case.operate_run(PauseChanged(True))
        case.advance_time(6.0)
        index = next(index for index in case.state.supervisor_indices if index != case.state.leader_index)
        case.world.kill_machine(case.world.coordinators[index], is_silent=False)
        case.operate_run(FinishRequested())
        case.wait_until(lambda: case.state.has_training_ended, lambda: "the end of training")
        assert index in case.state.supervisor_indices
        case.wait_until(lambda: case.oracle.entry_counts["RunFinished"], lambda: "the end of the run", 40.0)
        verdicts = [item for item in case.list_events("audit_verdict") if item["task"] == "UpdateTask"]
    assert {item["subject_id"] for item in verdicts if item["outcome"] == "passed"} == set(case.state.nodes)
    assert case.list_losses() == []


@pytest.mark.parametrize(
    ("elapsed_outage_s", "remaining_outage_s", "has_restart"),
    [(6.0, 0.0, False), (6.0, 20.0, False), (6.0, 80.0, True), (0.0, 80.0, False)],
)
def test_latest_updates_are_checked_if_training_ends_during_an_outage_of_the_lab(
    tmp_path, elapsed_outage_s, remaining_outage_s, has_restart
):
    with start_honest_case(tmp_path, {"audit_rate": 1e-9, "probation_audit_rate": 1e-9, "screening": False}) as case:
        case.wait_for_steps(3)
        case.operate_run(PauseChanged(True))
        case.advance_time(6.0)
        restore_links = case.faults.cut_links(case.world.workers, case.world.coordinators)
        for machine in case.world.coordinators if has_restart else ():
            case.world.kill_machine(machine, is_silent=False)
            case.world.start_machine(machine)
        case.advance_time(elapsed_outage_s)
        case.operate_run(FinishRequested())
        case.wait_until(lambda: case.state.has_training_ended, lambda: "the end of training")
        case.advance_time(remaining_outage_s)
        restore_links()
        case.wait_until(lambda: case.oracle.entry_counts["RunFinished"], lambda: "the end of the run", 40.0)
        verdicts = [item for item in case.list_events("audit_verdict") if item["task"] == "UpdateTask"]
    assert {item["subject_id"] for item in verdicts if item["outcome"] == "passed"} == set(case.state.nodes)
    assert case.list_losses() == []


@pytest.mark.parametrize(("has_left", "has_restart"), [(False, False), (True, False), (True, True)])
def test_finish_without_workers_waits_for_the_operator_unless_they_have_left(tmp_path, has_left, has_restart):
    with start_honest_case(tmp_path, {"audit_rate": 1e-9, "probation_audit_rate": 1e-9, "screening": False}) as case:
        case.wait_for_steps(3)
        case.operate_run(PauseChanged(True))
        case.advance_time(6.0)
        for machine in case.world.workers:
            machine.has_departed = True
            if has_left:
                machine.process.call_soon(machine.worker.leave, True)
            else:
                case.world.kill_machine(machine, is_silent=False)
        case.advance_time(20.0)
        for machine in case.world.coordinators if has_restart else ():
            case.world.kill_machine(machine, is_silent=False)
            case.world.start_machine(machine)
        case.operate_run(FinishRequested())
        case.advance_time(30.0)
        if not has_left:
            assert "admin finish --force" in describe_absent_subjects(case.state, [])
            case.operate_run(FinishRequested(True))
            case.advance_time(5.0)
    assert case.state.phase == "finished" and case.list_losses() == []


def assert_finish_ends_without_one_stage(tmp_path, audit_rate):
    with start_copy_case(tmp_path, stage_count=3, audit_rate=audit_rate, probation_audit_rate=audit_rate) as case:
        case.wait_for_steps(2)
        case.remove_machines(case.list_workers(2))
        case.operate_run(FinishRequested())
        case.advance_time(120.0)
    assert case.state.phase == "finished"


def test_finish_without_open_audits_ends_although_one_stage_has_lost_all_its_workers(tmp_path):
    assert_finish_ends_without_one_stage(tmp_path, audit_rate=1e-9)


def finish_during_outage_of_one_stage(tmp_path, audit_rate):
    """Return the state after the finish, and the ids of the nodes of which an update has passed a check."""
    with start_copy_case(tmp_path, stage_count=3, audit_rate=audit_rate, probation_audit_rate=audit_rate) as case:
        case.wait_for_steps(2)
        restore_links = case.faults.cut_links(case.list_workers(2), [*case.world.coordinators, *case.world.referees])
        case.operate_run(FinishRequested())
        case.advance_time(110.0)
        restore_links()
        case.wait_until(lambda: case.state.phase == "finished", lambda: "the end of the run", 60.0)
        verdicts = [item for item in case.list_events("audit_verdict") if item["task"] == "UpdateTask"]
    return case.state, {item["subject_id"] for item in verdicts if item["outcome"] == "passed"}


def test_finish_voids_no_credit_while_the_lab_has_no_route_to_one_stage(tmp_path):
    state, _ = finish_during_outage_of_one_stage(tmp_path, audit_rate=1.0)
    assert not any(state.ledger.get_credit(node_id).void for node_id in state.nodes)


@pytest.mark.parametrize("audit_rate", [1e-9, 1.0])
def test_stage_that_reaches_only_other_coordinators_at_the_finish_is_checked_and_paid(tmp_path, audit_rate):
    run = {"audit_rate": audit_rate, "probation_audit_rate": audit_rate, "screening": False}
    with start_copy_case(tmp_path, coordinator_count=3, stage_count=3, **run) as case:
        case.wait_for_steps(2)
        case.pause_run()
        case.faults.cut_links(case.list_workers(2), [case.world.coordinators[case.state.supervisor_indices[2]]])
        case.finish_run(120.0)
        verdicts = [item for item in case.list_events("audit_verdict") if item["task"] == "UpdateTask"]
    credits = {node_id: case.state.ledger.get_credit(node_id) for node_id in case.state.nodes}
    passed_ids = {item["subject_id"] for item in verdicts if item["outcome"] == "passed"}
    assert all(not credit.void and (node_id in passed_ids or not credit.final) for node_id, credit in credits.items())


@pytest.mark.parametrize("event", ["coordinator restart", "worker restart", "rollback"])
def test_latest_update_of_every_worker_is_checked_after_a_pause(tmp_path, event):
    with start_honest_case(tmp_path, {"audit_rate": 1e-9, "probation_audit_rate": 1e-9, "screening": False}) as case:
        case.wait_for_steps(3)
        case.operate_run(PauseChanged(True))
        case.advance_time(6.0)
        if event == "rollback":
            case.operate_run(RollbackRequested(case.state.step - 1))
        else:
            machine = (case.world.coordinators if event == "coordinator restart" else case.world.workers)[0]
            case.world.kill_machine(machine, is_silent=False)
            case.world.start_machine(machine)
        case.advance_time(12.0)
        case.finish_run()
        verdicts = [item for item in case.list_events("audit_verdict") if item["task"] == "UpdateTask"]
    assert {item["subject_id"] for item in verdicts if item["outcome"] == "passed"} == set(case.state.nodes)
    assert case.list_losses() == []
