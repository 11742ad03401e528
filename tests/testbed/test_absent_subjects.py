"""The referee judges an accusation from the auditor's copy of the evidence, if its subject has left for good."""

import contextlib
from unittest import mock

import pytest
from swarmpipe.coordinator.audit.check import read_progress

from swarmpipe.coordinator.leader.rebalancing import Rebalancer
from swarmpipe.protocol.audit_messages import Verdict
from swarmpipe.referee.verdicts import VerdictService
from swarmpipe.runlog.entries import NodesMoved, PauseChanged
from swarmpipe.worker.audit.evidence import EvidenceStore
from tests.testbed.trust_cases import start_case


@contextlib.contextmanager
def assert_accused_forger_flagged(tmp_path, strategy="label_flip", start_s=0.0, is_absent=True, **run):
    """Yield the case and the accusers' ids while the referee is down and the forger serves no evidence."""
    run |= {"screening": False, "audit_rate": 1.0}
    with start_case(tmp_path, strategy, run, replica_count=6, start_s=start_s) as case:
        world, (referee,), (cheater_id,) = case.world, case.world.referees, case.list_cheater_ids()
        world.kill_machine(referee, is_silent=False)

        def list_accuser_ids():
            checks = case.state.ledger.get_balance(cheater_id).open_checks.values()
            return {signed.signer_id for check in checks for signed in read_progress(check).attestations}

        case.wait_until(list_accuser_ids, lambda: "a failed audit", 30.0)
        cheater = world.machines[case.state.nodes[cheater_id].account]
        if is_absent:
            world.kill_machine(cheater, is_silent=False)
        else:
            cheater.worker.replica.evidence.get = lambda root: None
        yield case, list_accuser_ids
        case.wait_for_flag()
    assert list(case.state.flags) == [cheater_id]


def move_nodes(case, node_ids, stage_index):
    entry_count, entries = case.oracle.entry_counts["NodesMoved"], [NodesMoved(dict.fromkeys(node_ids, stage_index))]
    with mock.patch.object(Rebalancer, "propose_entry", lambda *_: entries.pop() if entries else None):
        case.wait_until(lambda: case.oracle.entry_counts["NodesMoved"] > entry_count, lambda: "the move")


def advance_time(case, duration_s):
    case.world.scheduler.run_until(case.world.scheduler.now + duration_s)


@pytest.mark.parametrize("strategy", ["random_update", "label_flip", "bad_aggregate"])
def test_forger_that_leaves_after_a_failed_audit_is_flagged(tmp_path, strategy):
    with assert_accused_forger_flagged(tmp_path, strategy) as (case, _):
        case.world.start_machine(case.world.referees[0])


def test_forger_that_withholds_its_evidence_after_a_failed_audit_is_flagged(tmp_path):
    with assert_accused_forger_flagged(tmp_path, is_absent=False) as (case, _):
        case.world.start_machine(case.world.referees[0])


def test_absent_forger_is_flagged_after_a_move_of_its_accusers(tmp_path):
    with assert_accused_forger_flagged(tmp_path) as (case, list_accuser_ids):
        advance_time(case, 2.0)
        move_nodes(case, list_accuser_ids(), 0)
        advance_time(case, 2.0)
        case.world.start_machine(case.world.referees[0])


def test_absent_forger_is_flagged_although_the_referee_has_no_route_to_its_moved_accusers(tmp_path):
    with assert_accused_forger_flagged(tmp_path) as (case, list_accuser_ids):
        advance_time(case, 2.0)
        move_nodes(case, list_accuser_ids(), 0)
        accusers = [case.world.machines[case.state.nodes[node_id].account] for node_id in list_accuser_ids()]
        case.faults.cut_links(accusers, case.world.referees)
        case.world.start_machine(case.world.referees[0])


def test_absent_forger_is_flagged_by_a_referee_that_has_missed_the_step_of_the_forgery(tmp_path, monkeypatch):
    with assert_accused_forger_flagged(tmp_path, "random_update", start_s=5.0, snapshot_steps=2) as (case, _):
        monkeypatch.setattr(EvidenceStore, "list_pinned_steps", lambda *_: set())  # No other check retains that step.
        case.wait_for_steps(6)
        case.world.start_machine(case.world.referees[0])


@pytest.mark.parametrize("audit_deadline_s", [10.0, 1000.0])
def test_absent_forger_is_flagged_soon_after_an_overload_of_the_referee(tmp_path, audit_deadline_s):
    with assert_accused_forger_flagged(tmp_path, audit_deadline_s=audit_deadline_s) as (case, _):
        case.operate_run(PauseChanged(True))
        with mock.patch.object(VerdictService, "verify_assignment", return_value=Verdict("deferred")):
            case.world.start_machine(case.world.referees[0])
            advance_time(case, 90.0)
