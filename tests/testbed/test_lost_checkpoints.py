"""A worker without its checkpoints downloads the steps from which it recomputes a checked contribution."""

import asyncio
import shutil
from unittest import mock

import pytest

from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.referee.checked_steps import CheckedSteps
from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication import joiner_budget
from swarmpipe.replication.checkpoints import get_checkpoint_directory
from swarmpipe.replication.stored_steps import MissingStepError
from swarmpipe.runlog.entries import InviteRevoked
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed import history
from swarmpipe.testbed.checker.check import examine_run
from tests.ledger.run_log import RunLog, open_check
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_absent_subjects import move_nodes
from tests.testbed.test_audit_route_cases import record_exits, wait_for_results
from tests.testbed.test_held_checks import wait_until_held
from tests.testbed.test_honest_pay_cases import CHECKED_RUN
from tests.testbed.trust_cases import suspend_checks


def test_worker_without_its_checkpoints_answers_its_open_checks(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        case.wait_for_steps(2)
        world, machine, errors = case.world, case.world.workers[0], []
        machine.handle_crash = lambda error: (errors.append(error), world.kill_machine(machine, is_silent=False))
        with suspend_checks():
            case.wait_for_steps(2)
            world.kill_machine(machine, is_silent=False)
        shutil.rmtree(get_checkpoint_directory(machine.directory, case.get_node(machine).stage_index))
        wait_until_held(case, machine)
        case.wait_for_steps(6)
        world.start_machine(machine)
        case.advance_time(40.0)
    assert (errors, case.state.ledger.get_balance(case.get_node(machine).node_id).has_overdue_check) == ([], False)


def delete_checkpoints(case):
    """Return a stopped worker with held checks."""
    case.wait_for_steps(2)
    with suspend_checks():
        case.wait_for_steps(2)
        case.world.kill_machine(machine := case.world.workers[0], is_silent=False)
    shutil.rmtree(machine.directory / f"stage-{case.get_node(machine).stage_index}")
    wait_until_held(case, machine)
    return machine


@pytest.mark.parametrize("event", ["move", "finish"])
def test_worker_downloads_its_steps_after_a_move_or_the_finish(tmp_path, event):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        errors = record_exits(case, machine := delete_checkpoints(case))
        node = case.get_node(machine)
        move_nodes(case, [node.node_id], 1 - node.stage_index) if event == "move" else case.finish_run()
        case.world.start_machine(machine)
        wait_for_results(case, machine)
    assert case.list_events("checked_step_downloaded") and (errors, case.list_losses()) == ([], [])


@pytest.mark.parametrize("is_retained", [True, False])
def test_lab_supplies_a_step_that_no_replica_has_unless_it_has_released_it(tmp_path, monkeypatch, is_retained):
    with start_honest_case(tmp_path, CHECKED_RUN | {"snapshot_steps": 2}) as case:
        errors = record_exits(case, machine := delete_checkpoints(case))
        case.wait_for_steps(10)
        monkeypatch.setattr(joiner_budget, "FEW_REPLICA_COUNT", 0)  # As in a wide stage, the lab refuses joiners.
        case.world.start_machine(machine)
        if is_retained:
            wait_for_results(case, machine)
        else:
            monkeypatch.setattr(StageCopy, "load_step", mock.AsyncMock(side_effect=MissingStepError("released")))
            case.wait_until(lambda: errors, lambda: "the exit", 90.0)
    assert bool(case.list_events("checked_step_downloaded")) == is_retained and case.list_losses() == []
    assert ["--forfeit-audits" in error for error in errors] == [True] * (not is_retained)
    assert not list(machine.directory.glob("stage-*/checkpoints/check-*"))


def test_referee_rebuilds_only_the_steps_that_a_check_of_the_requester_can_need(tmp_path):
    log = RunLog(tmp_path, list("ab"))
    log.record_checks(open_check(100, 1))
    summary = StepSummary(0, 0.0, b"", root := bytes(32))
    stage = mock.AsyncMock(**{"read_summaries.return_value": [summary], "load_step.return_value": mock.Mock()})
    open_snapshot = CheckedSteps(log.state, [stage], mock.Mock()).open_snapshot
    assert asyncio.run(open_snapshot(100, root))
    for arguments in ((101, root), (100, b"x" * 32)):
        with pytest.raises(UnavailableError, match="no open check"):
            asyncio.run(open_snapshot(*arguments))
    stage.load_step.assert_awaited_once_with(0)


def test_requests_for_digests_alone_rebuild_no_more_steps_than_a_worker_may_download(tmp_path):
    log = RunLog(tmp_path, list("ab"))
    log.save_step()
    log.save_step()
    log.record_checks(open_check(100, 1))
    summaries = [StepSummary(step, 0.0, b"", bytes([step]) * 32) for step in range(3)]
    stage = mock.AsyncMock(**{"read_summaries.return_value": summaries, "load_step.return_value": mock.Mock()})
    stage.layout.stage_index, budget = 0, joiner_budget.JoinerBudget(log.state, [1000])
    open_snapshot = CheckedSteps(log.state, [stage], budget).open_snapshot
    assert all(asyncio.run(open_snapshot(100, summaries[index].weights_root)) for index in (0, 1, 0))
    with pytest.raises(UnavailableError, match="has rebuilt"):
        asyncio.run(open_snapshot(100, summaries[2].weights_root))
    budget.record_time(1e9)
    assert asyncio.run(open_snapshot(100, summaries[2].weights_root)) and stage.load_step.await_count == 3


def test_revoked_worker_downloads_what_its_check_needs_and_is_paid(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN | {"snapshot_steps": 2}, has_trusted_invite=False) as case:
        errors = record_exits(case, machine := delete_checkpoints(case))
        case.wait_for_steps(10)
        machine.is_revoked = True
        case.operate_run(InviteRevoked(case.get_node(machine).invite_id))
        case.world.start_machine(machine)
        case.wait_until(lambda: errors, lambda: "the exit", 90.0)
    assert ["was revoked" in error for error in errors] == [True] and not case.get_credit(machine).open_audit_count


def release_steps(monkeypatch, last_step):
    load_step = StageCopy.load_step

    async def load_retained_step(self, step):
        if step <= last_step:
            raise MissingStepError("released")
        return await load_step(self, step)

    monkeypatch.setattr(StageCopy, "load_step", load_retained_step)


@pytest.mark.parametrize("fault", ["older directory", "released step"])
def test_worker_that_cannot_answer_exits_once_and_then_earns_new_credit(tmp_path, monkeypatch, fault):
    with start_honest_case(tmp_path, CHECKED_RUN | {"snapshot_steps": 2}, has_trusted_invite=False) as case:
        errors = record_exits(case, machine := delete_checkpoints(case))
        case.wait_for_steps(10)
        if fault == "older directory":
            shutil.rmtree(machine.directory / "evidence")
        else:
            release_steps(monkeypatch, case.state.step - 8)
        credit = case.get_credit(machine)
        case.world.start_machine(machine)
        case.wait_until(lambda: errors, lambda: "the exit", 90.0)
        case.world.start_machine(machine)
        case.wait_until(lambda: case.get_credit(machine).pending > credit.pending, lambda: "new credit", 120.0)
        case.finish_run()
        history.append_history(tmp_path, "stopped", seconds=case.world.scheduler.now)
        assert examine_run(tmp_path).list_violations() == []
    final_credit = case.get_credit(machine)
    assert len(errors) == 1 and final_credit.final > credit.final and not final_credit.void
    assert final_credit.held == credit.held > 0
