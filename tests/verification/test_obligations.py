"""Checks and audit rates are in the log, so any supervisor continues them, at a cost independent of the history."""

import cProfile
import pstats

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.audit.logged_checks import Origin, encode_origin
from swarmpipe.protocol.audit_messages import TileTask
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.referee_messages import RiskScores
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.coordinator.scripted_stage import ScriptedStage
from tests.ledger.run_log import create_restore
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_checks import start_round, start_tile_replay

TILE = AggregateStatement(b"round", 1, 0, b"", b"inputs", b"", b"state", b"payload")


def postpone_receipt_check(harness, remove_subject):
    harness.save_step()
    harness.consume_receipt(harness.sign_receipt())
    remove_subject()
    harness.save_step(harness.stage.config.pipeline.max_staleness)
    harness.set_step(harness.stage.state.step + 1)
    harness.advance(100)


def postpone_contribution_check(harness, remove_subject):
    contributions = start_tile_replay(harness)
    assignment = harness.pop_task()
    remove_subject()
    harness.report("passed", assignment, contributions=contributions)


def postpone_tile_check(harness, remove_subject):
    replays = start_round(harness, {103: [(bytes(32), 1)]})
    remove_subject()
    replays.open_tile_check(harness.signers[SUBJECT_ID].sign(TILE))


POSTPONERS = [postpone_receipt_check, postpone_contribution_check, postpone_tile_check]


@pytest.mark.parametrize("postpone_check", POSTPONERS)
def test_check_of_an_absent_node_holds_nothing_and_outlasts_a_failover(postpone_check):
    postpone_check(harness := Harness(audit_rate=1.0), harness.remove_member)
    harness.record_outcomes()
    harness.save_step(2)
    harness.start_scheduler()
    assert not harness.get_credit().open_audit_count
    harness.return_member()
    assert harness.get_retention().checked_ids and harness.report_all("passed") == [REFEREE_ID]
    harness.save_step()
    balance = harness.stage.state.ledger.get_balance(SUBJECT_ID)
    assert balance.closed_checks and not (balance.open_checks or balance.postponed_checks)


def test_postponed_check_does_not_open_after_a_restore_that_may_have_lost_its_result():
    postpone_contribution_check(harness := Harness(audit_rate=1.0), harness.remove_member)
    harness.record_outcomes()
    apply_entry(harness.stage.state, create_restore(is_complete=False))
    harness.start_scheduler()
    harness.return_member()
    assert not harness.get_retention().checked_ids


@pytest.mark.parametrize("cause", ["screen", "risk score"])
def test_raised_audit_rate_outlasts_a_failover_and_then_ends(cause):
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=1e-9, probation_audit_rate=0.0)
    if cause == "screen":
        harness.submit()
        harness.report("failed")
        harness.report_all("passed")
    else:
        harness.audits.handle(REFEREE_ID, RiskScores(1, {SUBJECT_ID: 9.0}))
    harness.record_outcomes()
    assert not harness.audits.get_outcomes().checks
    harness.start_scheduler()
    harness.save_step(harness.stage.config.revertible_step_count if cause == "screen" else 1)
    assert harness.audits.sampler.is_rate_raised(SUBJECT_ID)
    harness.save_step()
    assert not harness.audits.sampler.is_rate_raised(SUBJECT_ID)


def create_tile_check(node_id):
    task = TileTask(1, Signed(node_id, encode(TILE), bytes(64)), {node_id: []})
    return entries.CheckOpened(task.statement.compute_id(), node_id, 0, -1, *encode_origin(Origin(task)))


def test_supervisor_follows_the_checks_that_a_moved_nodes_former_supervisor_logs():
    stage = ScriptedStage()
    stage.save_steps(1)
    opened = create_tile_check(SUBJECT_ID)
    for event, expected_count in ((opened, 1), (entries.CheckClosed(opened.check_id, SUBJECT_ID, "passed"), 0)):
        stage.apply_entry(entries.AuditsRecorded.create(0, entries.AuditOutcomes([event])))
        assert len(stage.supervisor.audits._log.checks) == expected_count


def count_calls(held_count):
    """Return the function calls of a supervisor's start and of three steps, after held_count nodes have left."""
    harness = Harness(audit_rate=1.0)
    state, node_ids = harness.stage.state, range(106, 106 + held_count)
    apply_entry(state, entries.NodesAdmitted([replace(state.nodes[SUBJECT_ID], node_id=key) for key in node_ids]))
    outcomes = entries.AuditOutcomes(list(map(create_tile_check, node_ids)))
    apply_entry(state, entries.AuditsRecorded.create(1, outcomes))
    harness.audits.on_outcomes_recorded(outcomes)
    harness.advance(100)
    harness.save_step()
    assert len(state.ledger.audited_ids) == held_count and not state.ledger.active_subject_ids
    with cProfile.Profile() as profile:
        harness.save_step()  # This supervisor has had the checks.
        harness.start_scheduler()
        harness.save_step(2)
        harness.audits.list_barred_aggregators()
    return pstats.Stats(profile).total_calls


def test_start_and_steps_of_a_supervisor_cost_the_same_with_100_times_the_held_checks():
    count_calls(1)  # It fills the caches of the codecs.
    assert count_calls(10) == count_calls(1000)
