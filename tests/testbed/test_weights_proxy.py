"""A replica whose download fails gets the referees' copy of a step through its supervisor."""

import asyncio

import pytest

from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.runlog.entries import RollbackRequested
from tests.testbed.copy_cases import start_copy_case


def test_rollback_is_saved_although_the_workers_reach_only_a_referee_without_the_log(tmp_path):
    with start_copy_case(tmp_path, referee_count=2) as case:
        case.wait_for_steps(14)
        case.faults.cut_links(case.world.referees[:1], [*case.world.coordinators, case.world.referees[1]])
        case.faults.cut_links(case.world.referees[1:], case.world.workers)
        case.wait_for_steps(2)
        case.operate_run(RollbackRequested(3))
        case.wait_until(lambda: case.state.rollbacks, lambda: "the rollback", 60.0)


@pytest.mark.parametrize("has_earlier_step", [False, True])
def test_replicas_that_reach_no_referee_get_a_step_that_only_the_referee_has(tmp_path, has_earlier_step):
    with start_copy_case(tmp_path, 6) as case:
        case.wait_for_steps(2)
        joiners, holders = case.list_workers(1)[:3], case.list_workers(1)[3:]
        case.remove_machines(joiners)
        case.wait_for_steps(3)
        case.remove_machines(holders)
        case.faults.cut_links(case.world.workers, case.world.referees)
        for machine in () if has_earlier_step else joiners:
            machine.wipe_disk()
        case.restart_machines(joiners)
        step = case.state.step
        case.wait_until(lambda: case.state.step > step + 1, lambda: "two steps", 90.0)


def test_lab_serves_no_forwarded_request_while_replicas_can_supply_the_step(tmp_path, monkeypatch):
    monkeypatch.setattr("swarmpipe.replication.joiner_budget.FEW_REPLICA_COUNT", 1)
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(2)
        machine, root, tasks = case.list_workers(0)[0], case.state.stages[0].history[-1].weights_root, []
        request = machine.worker.session.call(FetchChunks(root, 0, 1, True), Chunks)
        machine.process.call_soon(lambda: tasks.append(asyncio.create_task(request)))
        case.wait_until(lambda: tasks and tasks[0].done(), lambda: "a reply")
    assert "may not download" in str(tasks[0].exception())
