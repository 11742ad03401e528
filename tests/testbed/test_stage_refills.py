"""A stage that cannot save gets spare replicas, and they find every online copy of its step."""

import pytest

from swarmpipe.replication.checkpoints import get_checkpoint_directory
from swarmpipe.testbed.scenario import Event
from tests.testbed.copy_cases import start_copy_case

REBALANCE_AFTER_S = 20.0  # No replica moves before a test's fault.


def fill_disk(case, machine):
    return case.faults.set_condition(machine, Event(action="fill_disk"))


@pytest.mark.parametrize("is_paused", [False, True])
def test_stage_without_a_working_replica_is_refilled(tmp_path, is_paused):
    with start_copy_case(tmp_path, [6, 3], rebalance_after_s=REBALANCE_AFTER_S) as case:
        case.wait_for_steps(2)
        case.advance_time(1.0)
        for machine in case.list_workers(1):
            machine.process.call_soon(machine.worker.set_paused, True) if is_paused else case.remove_machines([machine])
        case.advance_time(12.0)
        token_count = case.state.token_count
        case.wait_until(lambda: case.state.token_count > token_count, lambda: "saved work in every stage")


def test_replica_that_cannot_catch_up_is_replaced(tmp_path):
    with start_copy_case(tmp_path, [4, 4], rebalance_after_s=REBALANCE_AFTER_S) as case:
        machines = case.list_workers(1)
        case.wait_for_steps(2)
        fill_disk(case, machines[0])
        case.wait_for_steps(4)
        case.remove_machines(machines[1:2])
        case.wait_for_steps(3)
        assert case.oracle.entry_counts["NodesMoved"]


def test_failed_rounds_leave_one_update_on_each_disk(tmp_path):
    with start_copy_case(tmp_path, snapshot_steps=8) as case:
        machines = case.list_workers(1)
        case.wait_for_steps(2)
        remove_condition = fill_disk(case, machines[0])
        case.wait_until(lambda: machines[1].event_counts["step_stored"] >= 9, lambda: "repeated rounds", 300.0)
        paths = list(get_checkpoint_directory(machines[1].directory, 1).glob("*/*.blob"))
        assert len(paths) <= case.state.step + 2
        remove_condition()
        case.wait_for_steps(2)


def test_stage_continues_after_its_last_holder_was_moved_away(tmp_path):
    with start_copy_case(tmp_path, [4, 3], rebalance_after_s=REBALANCE_AFTER_S) as case:
        machines = case.list_workers(0)
        case.wait_for_steps(2)
        case.remove_machines(case.list_workers(1))
        case.wait_until(lambda: case.oracle.entry_counts["NodesMoved"], lambda: "the move")
        staying_names = {node.account for node in case.state.nodes.values() if node.stage_index == 0}
        case.remove_machines(lost := [machine for machine in machines if machine.name in staying_names])
        for machine in lost:
            machine.wipe_disk()
        case.restart_machines([*lost, *case.list_workers(1)[:2]])  # Stage 1 needs the mover, so it does not return.
        case.wait_for_steps(2)
