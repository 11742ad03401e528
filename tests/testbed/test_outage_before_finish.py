"""A step that a minority saves during an outage of the lab does not start the deadlines of the other workers."""

from types import SimpleNamespace
from unittest import mock

import pytest

from swarmpipe.coordinator.audit.check_table import MIN_SETTLEMENT_S, CheckTable
from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.runlog.entries import FinishRequested
from tests.testbed.copy_cases import start_copy_case


@pytest.fixture
def case(tmp_path):
    with start_copy_case(tmp_path, replica_counts=7, audit_rate=1.0, screening=False) as case:
        case.wait_for_steps(2)
        yield case


def open_checks(case):
    """Wait until the fourth worker of stage 0 has pending credit, and an open check of an update."""
    node_id = next(key for key, node in case.state.nodes.items() if node.account == case.list_workers(0)[3].name)

    def has_checked_credit():
        balance = case.state.ledger.get_balance(node_id)
        return balance.pending_lots and any(check.opened.sequence >= 0 for check in balance.open_checks.values())

    with mock.patch.object(CheckTable, "assign_checks"):
        case.wait_for_steps(2)
        case.wait_until(has_checked_credit, lambda: "an open check")


def test_finish_waits_while_the_lab_is_cut_off_from_most_workers(case):
    open_checks(case)
    machines, step = case.list_workers(0)[:4] + case.list_workers(1)[:4], case.state.step
    restore_links = case.faults.cut_links(machines, case.world.coordinators + case.world.referees)
    case.operate_run(FinishRequested())
    case.advance_time(MIN_SETTLEMENT_S + 25.0)
    assert (case.state.step, case.state.phase) == (step + 1, "settling")
    restore_links()
    case.wait_until(lambda: case.state.phase == "finished", lambda: "the end of the run", 60.0)
    assert not any(case.state.ledger.get_credit(node_id).void for node_id in case.state.nodes)


@pytest.mark.parametrize(("departure_step", "expected"), [(5, True), (8, True), (9, False)])
def test_replaced_workers_do_not_count_as_reached(departure_step, expected):
    points = [SimpleNamespace(step=step, worker_count=14) for step in range(10)]
    state = SimpleNamespace(step=9, restored_step=0, progress=SimpleNamespace(steps=points))
    status = SimpleNamespace(replicas=range(6), departure_steps=[departure_step] * 2)
    assert StageContext.has_lost_majority(SimpleNamespace(state=state, statuses={0: status})) == expected


def drain_workers(case, machines):
    for machine in machines:
        machine.has_departed = True
        machine.process.call_soon(machine.worker.leave, True)
    case.wait_until(lambda: not any(machine.process for machine in machines), lambda: "the drains", 70.0)


def test_finish_does_not_wait_for_a_majority_that_has_drained(case):
    drain_workers(case, case.list_workers(0)[:3] + case.list_workers(1)[:4])
    open_checks(case)
    case.remove_machines([case.list_workers(0)[3]])
    case.finish_run(MIN_SETTLEMENT_S + 30.0)
    assert sum(bool(case.state.ledger.get_credit(node_id).void) for node_id in case.state.nodes) == 1


def test_finish_does_not_wait_for_a_majority_that_drained_before_a_restart(tmp_path):
    with start_copy_case(tmp_path, replica_counts=7, audit_rate=1.0, screening=False) as case:
        case.wait_for_steps(2)
        drain_workers(case, case.list_workers(0)[:3] + case.list_workers(1)[:4])
        case.remove_machines(case.world.coordinators)
        case.restart_machines(case.world.coordinators)
        open_checks(case)
        case.remove_machines([case.list_workers(0)[3]])
        case.operate_run(FinishRequested())
        case.advance_time(MIN_SETTLEMENT_S + 60.0)
    assert case.state.phase == "finished"


def test_drained_workers_that_have_returned_do_not_count_as_reached_after_a_restart(case):
    def count_logged_departures():
        return sum(len(stage.departure_steps) for stage in case.state.stages)

    drain_workers(case, drained := case.list_workers(0)[:3] + case.list_workers(1)[:3])
    case.wait_until(lambda: count_logged_departures() == 6, lambda: "the departures in the log")
    case.restart_machines(drained)
    case.wait_until(lambda: count_logged_departures() == 0, lambda: "the returns in the log")
    open_checks(case)
    machines, step = case.list_workers(0)[:4] + case.list_workers(1)[:4], case.state.step
    case.remove_machines(case.world.coordinators)
    restore_links = case.faults.cut_links(machines, case.world.coordinators + case.world.referees)
    case.restart_machines(case.world.coordinators)
    case.wait_until(lambda: case.state.step > step, lambda: "a step of the minority")
    case.operate_run(FinishRequested())
    case.advance_time(MIN_SETTLEMENT_S + 25.0)
    assert case.state.phase == "settling"
    restore_links()
    case.wait_until(lambda: case.state.phase == "finished", lambda: "the end of the run", 60.0)
    assert not any(case.state.ledger.get_credit(node_id).void for node_id in case.state.nodes)
