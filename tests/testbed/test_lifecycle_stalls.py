"""A rollback, a finish and an overturn complete although a referee is unreachable."""

import asyncio

import pytest

from swarmpipe.protocol.contact import REFEREE_IDS
from swarmpipe.runlog import follower
from swarmpipe.runlog.entries import FlagOverturned, RollbackRequested
from swarmpipe.testbed.scenario import CheaterGroup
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


def test_referee_that_cannot_follow_the_log_delays_no_save_after_an_overturn(tmp_path, monkeypatch):
    cheaters = [CheaterGroup(strategy="random_update", stage=1, start_s=6.0)]
    with start_copy_case(tmp_path, 5, 1, cheaters, audit_rate=1.0) as case:
        (referee,), fetch_page = case.world.referees, follower.fetch_page

        async def fetch_until_conviction(*arguments):
            page = await fetch_page(*arguments)
            await asyncio.sleep(1e6 * referee.event_counts["convicted"])
            return page

        monkeypatch.setattr(follower, "fetch_page", fetch_until_conviction)
        case.wait_for_flag(60.0)
        case.wait_for_steps(2)
        case.operate_run(FlagOverturned(*case.state.flags))
        case.advance_time(3.0)
        step = case.state.step
        case.wait_until(lambda: case.state.step > step + 1, lambda: "steps after the overturn", 20.0)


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
