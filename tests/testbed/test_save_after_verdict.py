"""No step is proposed between a verdict and its flag, however long the referee needs to store the evidence."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.checker.events import Event
from swarmpipe.checker.findings import Findings
from swarmpipe.checker.lab_failures import VerdictOrder, check_lab_failures
from swarmpipe.coordinator.leader import save_delays
from swarmpipe.referee import convictions
from swarmpipe.referee.convictions import ConvictionStore
from swarmpipe.runlog.entries import CreditCompensated
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.checked_blobs import DamagedFileError
from swarmpipe.testbed.scenario import CheaterGroup
from swarmpipe.testbed.simulation.nodes import operate_run
from tests.testbed.copy_cases import start_copy_case

CHEATERS = [CheaterGroup(strategy="bad_aggregate", stage=1, start_s=6.0)]
COMMIT_DELAY_S = 15.0


@pytest.mark.parametrize("has_failover", [False, True])
def test_no_step_is_proposed_between_a_verdict_and_its_flag(tmp_path, monkeypatch, has_failover):
    def delay_function(function):
        async def call_late(*arguments):
            await asyncio.sleep(COMMIT_DELAY_S)
            await function(*arguments)

        return call_late

    monkeypatch.setattr(convictions, "put_evidence", delay_function(convictions.put_evidence))
    monkeypatch.setattr(ConvictionStore, "commit_flag", delay_function(ConvictionStore.commit_flag))
    with start_copy_case(tmp_path, 5, 1, CHEATERS, coordinator_count=3, audit_rate=1.0) as case:
        case.wait_until(lambda: case.list_events("dispute_judged"), lambda: "a verdict", 60.0)
        if has_failover:
            case.remove_machines([case.world.coordinators[case.state.leader_index]])
        case.wait_for_flag(60.0)
        case.wait_for_steps(2)
        start_time, stop_time = (
            min(item["time"] for item in case.list_events(name)) for name in ("dispute_judged", "flagged")
        )
        assert stop_time - start_time >= COMMIT_DELAY_S
        assert not [item for item in case.list_events("step_proposed") if start_time < item["time"] < stop_time]


FORGERS = [CheaterGroup(strategy="random_update", stage=1, start_s=6.0)]


def crash_referee_after_verdict(case, monkeypatch, has_evidence=True):
    """Let the next step become ready during the upload of evidence, and kill the referee. Return the saved step."""
    put_evidence = convictions.put_evidence

    async def put_without_reply(*arguments):
        if has_evidence:
            await put_evidence(*arguments)
        await asyncio.Future()

    with monkeypatch.context() as patch:
        patch.setattr(convictions, "put_evidence", put_without_reply)
        case.wait_until(lambda: case.list_events("dispute_judged"), lambda: "a verdict", 60.0)
        case.advance_time(8.0)
        case.remove_machines(case.world.referees)
    return case.state.step


def get_flag_step(case):
    case.wait_for_flag(90.0)
    return case.state.ledger.get_balance(*case.list_cheater_ids()).flag_step


def list_violations(case):
    directories = [machine.directory for machine in (*case.world.coordinators, *case.world.referees)]
    check_lab_failures(directories, mock.Mock(is_finished=False), findings := Findings())
    return findings.list_violations()


@pytest.mark.parametrize("has_evidence", [True, False])
def test_ready_step_is_not_saved_after_the_referee_of_its_verdict_has_crashed(tmp_path, monkeypatch, has_evidence):
    with start_copy_case(tmp_path, 5, 1, FORGERS, audit_rate=1.0) as case:
        step = crash_referee_after_verdict(case, monkeypatch, has_evidence)
        case.advance_time(10.0)
        assert case.state.step == step and bool(case.state.flags) == has_evidence
        case.restart_machines(case.world.referees)
        assert get_flag_step(case) == step
        case.wait_for_steps(2)
    assert not list_violations(case)


def lose_evidence_and_forger(case, monkeypatch):
    crash_referee_after_verdict(case, monkeypatch, has_evidence=False)
    monkeypatch.setattr("swarmpipe.referee.verdicts.list_convictions", lambda *_: {})
    case.remove_machines([machine for machine in case.world.workers if machine.node.cheat])
    case.restart_machines(case.world.referees)
    case.wait_for_steps(2)


def test_saving_continues_if_no_replay_can_replace_the_lost_evidence(tmp_path, monkeypatch):
    with start_copy_case(tmp_path, 5, 1, FORGERS, audit_rate=1.0) as case:
        lose_evidence_and_forger(case, monkeypatch)
        credit = case.state.ledger.get_credit(*case.list_cheater_ids())
        assert not case.state.flags and credit.held == credit.pending > 0


def test_no_step_is_saved_while_a_stored_verdict_is_unreadable(tmp_path, monkeypatch):
    with start_copy_case(tmp_path, 5, 1, FORGERS, audit_rate=1.0) as case:
        step = crash_referee_after_verdict(case, monkeypatch)
        with monkeypatch.context() as patch:
            for module in (convictions, save_delays):
                patch.setattr(module, "fetch_verdict", mock.Mock(side_effect=UnavailableError("503")), raising=False)
            patch.setattr("swarmpipe.referee.verdicts.list_convictions", lambda *_: {})
            case.restart_machines(case.world.referees)
            case.advance_time(20.0)
        assert get_flag_step(case) == step


def test_referee_keeps_a_verdict_that_the_store_refuses_although_its_subject_leaves(tmp_path, monkeypatch):
    with start_copy_case(tmp_path, 5, 1, FORGERS, audit_rate=1.0) as case:
        with monkeypatch.context() as patch:
            patch.setattr(convictions, "put_verdict", mock.Mock(side_effect=UnavailableError("503")))
            case.wait_until(lambda: case.list_events("evidence_write_failed"), lambda: "the failure", 60.0)
            case.remove_machines([machine for machine in case.world.workers if machine.node.cheat])
            case.advance_time(1.0)
            step = case.state.step
            case.advance_time(15.0)
        assert get_flag_step(case) == step


def test_verdict_on_damaged_inputs_is_replayed_again(tmp_path, monkeypatch):
    with start_copy_case(tmp_path, 5, 1, FORGERS, audit_rate=1.0) as case:
        with monkeypatch.context() as patch:
            patch.setattr(
                "swarmpipe.referee.verdicts.create_header", mock.Mock(side_effect=DamagedFileError("weights"))
            )
            case.wait_until(lambda: case.list_events("evidence_write_failed"), lambda: "the failure", 60.0)
            case.wait_for_steps(2)
        case.wait_for_flag(90.0)


def test_compensation_is_refused_for_a_node_whose_verdict_only_the_store_has(tmp_path, monkeypatch):
    with start_copy_case(tmp_path, 5, 1, FORGERS, audit_rate=1.0) as case:
        crash_referee_after_verdict(case, monkeypatch)
        monkeypatch.setattr("swarmpipe.coordinator.leader.decisions.can_commit", lambda *_: False)
        case.advance_time(5.0)
        (node_id,) = case.list_cheater_ids()
        credit = case.state.sum_compensable_credit(node_id, includes_forfeited=False)
        entry = CreditCompensated([node_id], False, "outage", 0.0, credit)
        task = case.world.scheduler.environment.create_task(operate_run(case.world, entry))
        case.wait_until(task.done, lambda: "the reply")
        assert credit and task.result() and not case.state.ledger.get_balance(node_id).totals.compensated


def test_checker_reports_a_step_between_a_stored_verdict_and_its_flag(tmp_path, monkeypatch):
    monkeypatch.setattr(save_delays.StoredVerdicts, "read_verdicts", mock.AsyncMock())
    with start_copy_case(tmp_path, 5, 1, FORGERS, audit_rate=1.0) as case:
        step = crash_referee_after_verdict(case, monkeypatch)
        case.advance_time(10.0)
        monkeypatch.setattr("swarmpipe.referee.verdicts.list_convictions", lambda *_: {})
        case.restart_machines(case.world.referees)
        assert get_flag_step(case) == step + 1
    (violation,) = list_violations(case)
    assert f"steps [{step + 1}] were saved between the stored verdict" in violation


@pytest.mark.parametrize("is_lost", [False, True])
def test_forger_whose_verdict_lacks_its_evidence_is_not_compensated(tmp_path, monkeypatch, is_lost):
    with start_copy_case(tmp_path, 5, 1, FORGERS, audit_rate=1.0) as case:
        lose_evidence_and_forger(case, monkeypatch)
        if is_lost:
            monkeypatch.setattr(save_delays, "VERDICTS_PREFIX", "absent/")
        (node_id,) = case.list_cheater_ids()
        credit = case.state.ledger.get_credit(node_id).held
        entry = CreditCompensated([node_id], True, "outage", 0.0, credit)
        task = case.world.scheduler.environment.create_task(operate_run(case.world, entry))
        case.wait_until(task.done, lambda: "the reply")
        assert credit and task.result() and not case.state.ledger.get_balance(node_id).totals.compensated


def list_late_verdicts(events):
    """events has the name, time and fields of each event, besides the saves of steps 1 and 2 at 15 s and 45 s."""
    saves = [(name, 30.0 * step - 15, {"step": step}) for step in (1, 2) for name in ("step_proposed", "step_saved")]
    order = VerdictOrder(findings := Findings())
    for name, time, fields in sorted([*events, *saves], key=lambda item: item[1]):
        order.follow_event(Event(name, time, 1, subject_id=100, flagged_id=100, outcome="failed", **fields))
    return findings.list_violations()


@pytest.mark.parametrize(("verdict_age_s", "violation_count"), [(9.0, 1), (1.0, 0)])
def test_checker_counts_from_the_verdict_and_not_from_its_evidence(verdict_age_s, violation_count):
    events = [("dispute_judged", 10.0, {}), ("convicted", 20.0, {"verdict_age_s": verdict_age_s}), ("flagged", 21, {})]
    assert len(list_late_verdicts(events)) == violation_count


@pytest.mark.parametrize(("entry_count", "violation_count"), [(50, 1), (49, 0)])
def test_checker_examines_a_verdict_whose_check_follows_an_overturn(entry_count, violation_count):
    events = [("convicted", 1.0, {}), ("flagged", 2.0, {}), ("overturned", 20.0, {"entry_count": 50})]
    events += [("convicted", 30.0, {"entry_count": entry_count}), ("flagged", 50.0, {})]
    assert len(list_late_verdicts(events)) == violation_count
