"""Open bugs that keep an honest worker's credit from becoming final."""

import shutil
from unittest import mock

import pytest

from swarmpipe.audit.sampling import Sampler
from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication.stored_steps import MissingStepError
from tests.known_bugs.marks import mark_open, require_setup
from tests.testbed.honest_cases import start_honest_case
from tests.testbed.test_audit_route_cases import record_exits
from tests.testbed.test_held_checks import wait_until_held
from tests.testbed.test_honest_pay_cases import CHECKED_RUN, wait_for_open_check
from tests.testbed.test_lost_checkpoints import delete_checkpoints, release_steps


@pytest.mark.known_bug
@mark_open("only the worker has the evidence of its open check")
def test_honest_worker_that_crashes_for_good_is_paid_at_the_finish(tmp_path):
    with start_honest_case(tmp_path, CHECKED_RUN) as case:
        case.world.kill_machine(machine := wait_for_open_check(case), is_silent=True)
        wait_until_held(case, machine)
        case.finish_run()
    assert case.get_credit(machine).held == 0


@pytest.mark.known_bug
@pytest.mark.parametrize("fault", ["older directory", "released step"])
@mark_open("K37: nobody has the evidence or the step, and a forger could claim the same")
def test_worker_that_cannot_download_what_its_check_needs_is_paid(tmp_path, monkeypatch, fault):
    with start_honest_case(tmp_path, CHECKED_RUN | {"snapshot_steps": 2}, has_trusted_invite=False) as case:
        errors = record_exits(case, machine := delete_checkpoints(case))
        case.wait_for_steps(10)
        if fault == "older directory":  # It is from before the first update.
            shutil.rmtree(machine.directory / "evidence")
        else:
            monkeypatch.setattr(StageCopy, "load_step", mock.AsyncMock(side_effect=MissingStepError("released")))
        case.world.start_machine(machine)
        case.advance_time(90.0)
    assert (errors, case.state.ledger.get_balance(case.get_node(machine).node_id).has_overdue_check) == ([], False)


@pytest.mark.known_bug
@mark_open("K37: a worker that has the evidence of a pass cannot tell that no referee will ever load its step")
def test_worker_whose_checked_passes_need_a_released_step_earns_new_credit(tmp_path, monkeypatch):
    monkeypatch.setattr(Sampler, "sample_work", lambda *_: False)
    monkeypatch.setattr(Sampler, "sample_contributions", lambda *_: {})
    monkeypatch.setattr(Sampler, "sample_receipt", lambda _, __, records: records[0].backward)
    with start_honest_case(tmp_path, CHECKED_RUN | {"snapshot_steps": 2}, has_trusted_invite=False) as case:
        record_exits(case, machine := delete_checkpoints(case))
        case.wait_for_steps(10)
        release_steps(monkeypatch, case.state.step - 8)
        credit = case.get_credit(machine)
        for _ in range(2):  # The owner starts it again if it has exited.
            if not machine.is_running:
                case.world.start_machine(machine)
            case.advance_time(60.0)
        require_setup(case.get_credit(machine).held, "held credit")
    assert case.get_credit(machine).pending > credit.pending
