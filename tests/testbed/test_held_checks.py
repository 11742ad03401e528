"""Silence is no verdict: an unanswered check holds an honest worker's credit, and its return releases all of it."""

from unittest import mock

import pytest

from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.replication.retention import is_step_retained
from swarmpipe.runlog.entries import AuditOutcomes, FinishRequested, InviteRevoked, PauseChanged, Penalty
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.checker.check import check_run
from swarmpipe.testbed.node.injection import drop_unsynced_writes
from swarmpipe.volunteer.progress import describe_activity
from swarmpipe.worker.audit.evidence import EvidenceStore
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_audit_route_cases import wait_for_results
from tests.testbed.test_honest_pay_cases import CHECKED_RUN, wait_for_open_check
from tests.testbed.trust_cases import suspend_checks


def wait_until_held(case, machine):
    node_id = case.get_node(machine).node_id
    case.wait_until(lambda: case.state.ledger.get_balance(node_id).has_overdue_check, lambda: "a held check", 60.0)


def restart_lab(case):
    for machine in case.world.coordinators + case.world.referees:
        case.world.kill_machine(machine, is_silent=False)
        case.world.start_machine(machine)


def list_unpaid_ids(case):
    credits = {node_id: case.state.ledger.get_credit(node_id) for node_id in case.state.nodes}
    return [node_id for node_id, credit in credits.items() if credit.pending or credit.void]


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_worker_that_returns_after_the_finish_answers_is_paid_and_exits(tmp_path, coordinator_count):
    with start_honest_case(tmp_path, CHECKED_RUN, coordinator_count=coordinator_count) as case:
        machine = wait_for_open_check(case)
        case.world.kill_machine(machine, is_silent=True)
        drop_unsynced_writes(machine.directory)
        wait_until_held(case, machine)
        case.finish_run()
        restart_lab(case)
        case.advance_time(300.0)
        held = case.get_credit(machine)
        assert held.held == held.pending > 0 and list_unpaid_ids(case) == [case.get_node(machine).node_id]
        case.world.start_machine(machine)
        case.wait_until(lambda: machine.process is None, lambda: "the exit of the worker")
        assert machine.event_counts["run_finished"] and case.get_credit(machine).final == held.final + held.held
    assert list_unpaid_ids(case) == [] and check_run(tmp_path) == []


@pytest.mark.parametrize("is_revoked", [False, True])
@pytest.mark.parametrize("has_route", [False, True])
def test_subject_supplies_the_steps_that_the_store_has_released(tmp_path, is_revoked, has_route):
    run = CHECKED_RUN | {"snapshot_steps": 2, "retained_steps": 16, "screening": False}
    with start_honest_case(tmp_path, run, has_trusted_invite=False) as case:
        case.wait_for_steps(3)
        machine = wait_for_open_check(case)
        node, step = case.get_node(machine), case.state.step
        case.world.kill_machine(machine, is_silent=False)
        with mock.patch.object(EvidenceStore, "list_pinned_steps", lambda *_: set()):  # No other node keeps its steps.
            case.wait_until(
                lambda: not is_step_retained(case.state, node.stage_index, step - 1), lambda: "a release", 120
            )
            case.wait_for_steps(4)
        restart_lab(case)
        if is_revoked:
            machine.is_revoked = True
            case.operate_run(InviteRevoked(node.invite_id))
        if not has_route:
            case.faults.cut_links([machine], case.world.referees)
        assert case.get_credit(machine).held
        case.world.start_machine(machine)
        wait_for_results(case, machine)
    assert case.list_losses() == []


@pytest.mark.parametrize("fault", ["no route to the lab", "refusals", "empty replies"])
def test_worker_gets_no_work_while_its_check_is_held_and_works_again_after_its_answer(tmp_path, fault):
    with start_honest_case(tmp_path, CHECKED_RUN | {"screening": False}) as case:
        world, machine = case.world, wait_for_open_check(case)
        if fault == "no route to the lab":
            end_fault = case.faults.cut_links([machine], world.coordinators + world.referees)
            with suspend_checks():  # Until its session ends, peers would still reach it.
                case.advance_time(15.0)
        else:
            error = UnavailableError("the disk is busy") if fault == "refusals" else None
            patch = mock.patch.object(machine.worker.replica.evidence, "get", return_value=None, side_effect=error)
            patch.start()
            end_fault = patch.stop
        wait_until_held(case, machine)
        case.wait_for_steps(2)
        hop_count = machine.event_counts["forward"]
        case.wait_for_steps(6)  # The credit for its earlier work reaches the log.
        credit = case.get_credit(machine)
        case.wait_for_steps(16)
        assert machine.event_counts["forward"] == hop_count
        assert "working" not in describe_activity(machine.worker.get_progress())
        assert case.get_credit(machine).pending == credit.pending == credit.held
        end_fault()
        wait_for_results(case, machine)
        case.wait_for_steps(8)
        later_credit = case.get_credit(machine)
    assert later_credit.final + later_credit.pending > credit.final + credit.pending and case.list_losses() == []


@pytest.mark.parametrize("lost_count", [1, 4, 8], ids=["one worker", "one stage", "all workers"])
def test_finish_returns_without_the_absent_workers_which_are_paid_when_they_return(tmp_path, lost_count):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        world = case.world
        case.wait_for_steps(2)
        with suspend_checks():
            case.wait_for_steps(2)
            machines = sorted(world.workers, key=lambda item: item.node.stage_index)[:lost_count]
            restore_links = case.faults.cut_links(
                machines, [item for item in world.machines.values() if item not in machines]
            )
            case.advance_time(10.0)
        case.finish_run(120.0)
        assert list_unpaid_ids(case) and all(
            case.get_credit(item).pending == 0 for item in world.workers if item not in machines
        )
        restore_links()
        case.wait_until(lambda: not list_unpaid_ids(case), lambda: "the release", 120.0)
        case.wait_until(lambda: not any(item.process for item in world.workers), lambda: "the exit of the workers")
    assert check_run(tmp_path) == []


def test_finish_after_an_outage_of_the_lab_checks_the_latest_update_of_each_connected_worker(tmp_path):
    with start_honest_case(tmp_path, {"audit_rate": 1e-9, "probation_audit_rate": 1e-9, "screening": False}) as case:
        case.wait_for_steps(3)
        case.operate_run(PauseChanged(True))
        case.advance_time(6.0)
        with suspend_checks():
            case.operate_run(FinishRequested())
            case.wait_until(lambda: len(case.state.ledger.audited_ids) == 8, lambda: "the last checks")
            for machine in case.world.coordinators + case.world.referees:
                case.world.kill_machine(machine, is_silent=False)
            case.advance_time(80.0)
        restart_lab(case)
        case.wait_until(lambda: not list_unpaid_ids(case), lambda: "the end of the run", 40.0)
        verdicts = [item for item in case.list_events("audit_verdict") if item["task"] == "UpdateTask"]
    assert {item["subject_id"] for item in verdicts if item["outcome"] == "passed"} == set(case.state.nodes)


def test_worker_reports_its_penalty_until_that_ends(tmp_path):
    with start_honest_case(tmp_path) as case:
        case.wait_for_steps(2)
        machine = case.world.workers[0]
        penalty = Penalty(case.get_node(machine).node_id, "sending", ("wire",), 0, case.state.step + 4, 1 << 30)
        with mock.patch.object(AuditScheduler, "get_outcomes", return_value=AuditOutcomes(penalties=[penalty])):
            case.wait_for_steps(1)
        for condition in ("penalized", "working"):
            case.wait_until(lambda value=condition: machine.worker.get_progress().condition == value, condition.__str__)
