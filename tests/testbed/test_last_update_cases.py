"""The end of training checks the latest update of each connected node, whatever has restarted before."""

import pytest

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


@pytest.mark.parametrize("audit_rate", [1e-9, 1.0])
def test_stage_that_reaches_only_other_coordinators_at_the_finish_is_paid_only_after_its_checks(tmp_path, audit_rate):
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
