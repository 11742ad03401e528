"""A rollback, a finish and an overturn complete although a referee is unreachable, or the status says why not."""

import asyncio

import pytest

from swarmpipe.coordinator.process import Coordinator
from swarmpipe.protocol.contact import REFEREE_IDS
from swarmpipe.runlog import follower
from swarmpipe.runlog.entries import FinishRequested, FlagOverturned, RollbackRequested
from swarmpipe.testbed.scenario import CheaterGroup
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.test_lab_failure_cases import store_flag

AUDIT_DEADLINE_S = 100.0


@pytest.fixture
def get_reasons(monkeypatch):
    """Return a function that joins the pause reasons of the coordinator that started last."""
    coordinators, run = [], Coordinator.run
    monkeypatch.setattr(Coordinator, "run", lambda self: coordinators.append(self) or run(self))
    return lambda: "; ".join(coordinators[-1].get_pause_reasons())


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


def test_finish_after_a_failover_names_a_lost_referee_and_waits_until_it_is_forced(tmp_path, get_reasons):
    with start_copy_case(tmp_path, referee_count=2, audit_deadline_s=AUDIT_DEADLINE_S) as case:
        case.wait_for_steps(1)
        case.remove_machines([case.world.referees[1], *case.world.coordinators])
        case.restart_machines(case.world.coordinators)
        case.wait_for_steps(2)
        case.operate_run(FinishRequested())
        case.advance_time(1.5 * AUDIT_DEADLINE_S)
        assert case.state.phase == "settling"
        assert get_reasons().count("may store a flag that the log lacks") == 1
        case.operate_run(FinishRequested(is_forced=True))
        case.wait_until(lambda: case.state.phase == "finished", lambda: "the end of the run", 5.0)


def test_finish_without_workers_gives_its_reason_and_ends_when_they_return(tmp_path, get_reasons):
    with start_copy_case(tmp_path, audit_rate=1.0, audit_deadline_s=AUDIT_DEADLINE_S) as case:
        case.wait_for_steps(1)
        case.wait_until(lambda: any(case.state.ledger.iterate_open_checks()), lambda: "an open check")
        case.remove_machines(case.world.workers)
        case.operate_run(FinishRequested())
        case.advance_time(2 * AUDIT_DEADLINE_S)
        assert "workers with open audits are not connected" in get_reasons()
        case.restart_machines(case.world.workers)
        case.wait_until(lambda: case.state.phase == "finished", lambda: "the end of the run")
    assert not any(case.state.ledger.get_credit(node_id).void for node_id in case.state.nodes)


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


def finish_with_failing_referee(case, monkeypatch):
    fetch_page = follower.fetch_page

    async def fail_on_second_referee(endpoint, *arguments):
        if endpoint.credentials.peer.node_id == REFEREE_IDS[1]:
            raise OSError("no space")
        return await fetch_page(endpoint, *arguments)

    case.wait_for_steps(1)
    case.remove_machines(case.world.coordinators)
    case.restart_machines(case.world.coordinators)
    case.wait_for_steps(2)
    monkeypatch.setattr(follower, "fetch_page", fail_on_second_referee)
    case.operate_run(FinishRequested())
    case.advance_time(1.5 * AUDIT_DEADLINE_S)


def test_finish_after_a_failover_names_a_referee_that_cannot_follow_the_log(tmp_path, monkeypatch, get_reasons):
    with start_copy_case(tmp_path, referee_count=2, audit_deadline_s=AUDIT_DEADLINE_S) as case:
        fetch_page = follower.fetch_page
        finish_with_failing_referee(case, monkeypatch)
        assert get_reasons().count("may store a flag that the log lacks") == 1
        monkeypatch.setattr(follower, "fetch_page", fetch_page)
        case.advance_time(0.6 * AUDIT_DEADLINE_S)
    assert case.state.phase == "finished"


def test_finish_pays_no_node_whose_flag_is_on_a_referee_that_returns_after_audit_deadline_s(tmp_path):
    cheaters = [CheaterGroup(strategy="zero_update", stage=1, probability=0.0)]
    with start_copy_case(tmp_path, 4, 2, cheaters, audit_deadline_s=20.0) as case:
        (node_id,), referee = case.list_cheater_ids(), case.world.referees[1]
        case.wait_for_steps(2)
        case.remove_machines([referee, *case.world.coordinators])
        store_flag(case, referee, node_id)
        case.restart_machines(case.world.coordinators)
        case.wait_for_steps(2)
        case.operate_run(FinishRequested())
        case.advance_time(60.0)
        case.restart_machines([referee])
        case.wait_until(lambda: case.state.phase == "finished", lambda: "the end of the run")
    assert node_id in case.state.flags and not case.state.ledger.get_credit(node_id).final
