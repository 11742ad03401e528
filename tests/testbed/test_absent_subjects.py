"""The referee judges an accusation from the auditor's copy of the evidence, if its subject has left for good."""

import contextlib
from unittest import mock

import pytest

from swarmpipe.coordinator.audit.check_table import MAX_RETRY_DOUBLINGS, RETRY_DELAY_S
from swarmpipe.coordinator.audit.logged_checks import read_progress
from swarmpipe.coordinator.leader.rebalancing import Rebalancer
from swarmpipe.protocol.audit_messages import Verdict
from swarmpipe.referee.verdicts import TaskReplayer, VerdictService
from swarmpipe.runlog.entries import NodesMoved, PauseChanged
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.testbed.node.injection import drop_unsynced_writes
from tests.testbed.trust_cases import start_case

VERIFY_ASSIGNMENT = VerdictService.verify_assignment


def list_accuser_ids(case, node_id):
    checks = case.state.ledger.get_balance(node_id).open_checks.values()
    return {signed.signer_id for check in checks for signed in read_progress(check).attestations}


@contextlib.contextmanager
def assert_accused_forger_flagged(tmp_path, strategy="label_flip", is_absent=True, timeout_s=30.0):
    """Yield the case and the accusers' machines while the referee judges nothing and the forger serves no evidence."""
    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.object(VerdictService, "verify_assignment", return_value=Verdict("deferred")))
        with start_case(tmp_path, strategy, {"screening": False, "audit_rate": 1.0}, replica_count=6) as case:
            world, (cheater_id,) = case.world, case.list_cheater_ids()
            case.oracle.listeners.remove(case.boundary.check_entry)  # It expects no penalty without random faults.
            case.wait_until(lambda: list_accuser_ids(case, cheater_id), lambda: "a failed audit", 30.0)
            cheater = world.machines[case.state.nodes[cheater_id].account]
            if is_absent:
                world.kill_machine(cheater, is_silent=False)
            else:
                cheater.worker.replica.evidence.get = lambda root: None
            advance_time(case, 2.0)
            yield (
                case,
                {key: world.machines[case.state.nodes[key].account] for key in list_accuser_ids(case, cheater_id)},
            )
            stack.close()
            case.wait_for_flag(timeout_s)
    assert list(case.state.flags) == [cheater_id]


def move_nodes(case, node_ids, stage_index):
    entry_count, entries = case.oracle.entry_counts["NodesMoved"], [NodesMoved(dict.fromkeys(node_ids, stage_index))]
    with mock.patch.object(Rebalancer, "propose_entry", lambda *_: entries.pop() if entries else None):
        case.wait_until(lambda: case.oracle.entry_counts["NodesMoved"] > entry_count, lambda: "the move")


def advance_time(case, duration_s):
    case.world.scheduler.run_until(case.world.scheduler.now + duration_s)


@pytest.mark.parametrize("strategy", ["random_update", "label_flip", "bad_aggregate"])
def test_forger_that_leaves_after_a_failed_audit_is_flagged(tmp_path, strategy):
    with assert_accused_forger_flagged(tmp_path, strategy) as (_, accusers):
        assert accusers


def test_forger_that_withholds_its_evidence_after_a_failed_audit_is_flagged(tmp_path):
    with assert_accused_forger_flagged(tmp_path, is_absent=False) as (_, accusers):
        assert accusers


@pytest.mark.parametrize("has_moved", [False, True])
@pytest.mark.parametrize("has_route", [False, True])
def test_absent_forger_is_flagged_whichever_supervisor_and_route_its_accusers_have(tmp_path, has_moved, has_route):
    with assert_accused_forger_flagged(tmp_path) as (case, accusers):
        if has_moved:
            move_nodes(case, accusers, 0)
        if not has_route:
            case.faults.cut_links(list(accusers.values()), case.world.referees)
        advance_time(case, 2.0)


def test_absent_forger_is_flagged_after_a_power_cut_of_its_accusers_and_the_lab(tmp_path):
    with assert_accused_forger_flagged(tmp_path) as (case, accusers):
        for machine in (*accusers.values(), *case.world.coordinators, *case.world.referees):
            case.world.kill_machine(machine, is_silent=False)
            if machine.node.role == "worker":
                drop_unsynced_writes(machine.directory)
            case.world.start_machine(machine)


def test_absent_forger_is_flagged_after_a_long_overload_of_the_referee(tmp_path):
    with assert_accused_forger_flagged(tmp_path, timeout_s=RETRY_DELAY_S * 2**MAX_RETRY_DOUBLINGS) as (case, _):
        case.operate_run(PauseChanged(True))
        advance_time(case, 90.0)


def test_forger_is_flagged_from_the_stored_copy_after_its_accusers_have_left_too(tmp_path):
    async def refuse_replay(*_):
        raise UnavailableError("the referee is busy with other replays")

    with assert_accused_forger_flagged(tmp_path, "bad_aggregate") as (case, accusers):
        with mock.patch.object(VerdictService, "verify_assignment", VERIFY_ASSIGNMENT):
            with mock.patch.object(TaskReplayer, "compute", refuse_replay):
                advance_time(case, 10.0)
            for machine in (*accusers.values(), *case.world.referees):
                case.world.kill_machine(machine, is_silent=False)
        assert not case.state.flags
        case.world.start_machine(*case.world.referees)
