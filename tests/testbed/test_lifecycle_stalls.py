"""A rollback and a finish complete although a referee is unreachable."""

import pytest

from swarmpipe.protocol.contact import REFEREE_IDS
from swarmpipe.runlog import follower
from swarmpipe.runlog.entries import RollbackRequested
from tests.testbed.copy_cases import start_copy_case


@pytest.mark.parametrize("referee_count", [1, 2])
def test_run_saves_after_a_rollback_although_the_workers_reach_no_referee(tmp_path, referee_count):
    with start_copy_case(tmp_path, referee_count=referee_count) as case:
        case.wait_for_steps(14)  # The workers have deleted step 0.
        case.faults.cut_links(case.world.workers, case.world.referees)
        case.operate_run(RollbackRequested(0))
        case.remove_machines(case.world.referees[:-1])
        step = case.state.step
        case.wait_until(lambda: case.state.step > step + 2, lambda: "steps after the rollback", 60.0)
    assert list(case.state.rollbacks.values()) == [0]


@pytest.mark.parametrize("fault", ["lost", "cannot follow the log"])
def test_finish_ends_after_a_failover_although_one_of_two_referees_has_failed(tmp_path, monkeypatch, fault):
    fetch_page = follower.fetch_page

    async def fail_on_second_referee(endpoint, *arguments):
        if endpoint.credentials.peer.node_id == REFEREE_IDS[1]:
            raise OSError("no space")
        return await fetch_page(endpoint, *arguments)

    with start_copy_case(tmp_path, referee_count=2) as case:
        case.wait_for_steps(1)
        case.remove_machines(case.world.coordinators + case.world.referees[1:] * (fault == "lost"))
        case.restart_machines(case.world.coordinators)
        case.wait_for_steps(2)
        monkeypatch.setattr(follower, "fetch_page", fail_on_second_referee)
        case.finish_run(150.0)
    assert not any(case.state.ledger.get_credit(node_id).pending for node_id in case.state.nodes)
