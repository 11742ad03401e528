"""A dispute, its attestations and its suspects outlast a failover."""

from unittest import mock

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.supervisor.outcome_recorder import OutcomeRecorder
from swarmpipe.protocol.audit_messages import AccusationRepeated, Attestation
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.protocol.work import AggregateStatement
from swarmpipe.runlog.entries import Flag, FlagOverturned, NodesFlagged
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_checks import open_tile_check, open_update_check, start_round, start_tile_replay


@pytest.fixture
def harness():
    return Harness(node_count=8, audit_rate=1.0)


def fail_over(harness):
    harness.record_outcomes()
    harness.start_scheduler()


@pytest.mark.parametrize("open_check", [open_update_check, open_tile_check])
@pytest.mark.parametrize("reports", [[("failed", b"")], [("passed", b"guess"), ("passed", b"true")]])
def test_referee_gets_contradicting_attestations_after_a_failover(harness, open_check, reports):
    open_check(harness)
    auditor_ids = [harness.report(outcome, witness=witness)[0] for outcome, witness in reports]
    fail_over(harness)
    verifier_id, assignment = harness.pop_task()
    assert (verifier_id, [signed.signer_id for signed in assignment.attestations]) == (REFEREE_ID, auditor_ids)
    assert not harness.audits.get_outcomes().checks


@pytest.mark.parametrize("is_overturned", [False, True])
def test_logged_attestation_does_not_outlast_a_flag_of_its_signer(harness, is_overturned):
    harness.submit()
    auditor_id, _ = harness.report("failed")
    harness.record_outcomes()
    apply_entry(harness.stage.state, NodesFlagged([Flag(auditor_id, "audit", b"")]))
    if is_overturned:
        apply_entry(harness.stage.state, FlagOverturned(auditor_id))
    harness.start_scheduler()
    assert harness.pop_task()[1].attestations == []


def test_pass_of_a_dispute_does_not_wait_for_a_step(harness):
    recorder, messages = OutcomeRecorder(harness.stage, harness.members, harness.audits), []
    harness.submit()
    harness.report("failed")
    harness.record_outcomes()
    harness.report("passed")
    harness.advance(1.5)
    with mock.patch.object(harness.stage, "send", lambda _, message: messages.append(message)):
        recorder.tick()
    assert [event.outcome for message in messages for event in message.entry.audits.checks] == ["passed"]


def test_overdue_subject_stays_excluded_after_a_failover():
    harness = Harness(node_count=3, audit_rate=1.0)
    harness.submit()
    harness.report("unanswered")
    fail_over(harness)
    assert harness.audits.excluded_ids == {SUBJECT_ID}


def lose_accusation(harness, open_check):
    """Fail a replay, and replace the supervisor before the log has that. Return the accuser's id and its message."""
    open_check(harness)
    auditor_id, assignment = harness.pop_task()
    attestation = harness.signers[auditor_id].sign(Attestation(assignment.task.statement.compute_id(), b""))
    harness.start_scheduler()
    harness.sent.clear()
    return auditor_id, AccusationRepeated(assignment.task, assignment.seed, attestation)


@pytest.mark.parametrize("open_check", [open_update_check, open_tile_check, start_tile_replay])
def test_referee_replays_an_accusation_that_a_crash_has_lost_once_from_the_accusers_copy(harness, open_check):
    auditor_id, accusation = lose_accusation(harness, open_check)
    for _ in range(2):
        harness.audits.handle(auditor_id, accusation)
    ((verifier_id, assignment),) = harness.sent
    assert (verifier_id, assignment.contact.node_id, assignment.task) == (REFEREE_ID, auditor_id, accusation.task)
    assert assignment.attestations == [accusation.attestation] and not harness.audits.excluded_ids
    harness.audits.on_referee_started()
    assert harness.sent.count((REFEREE_ID, assignment)) == 2


@pytest.mark.parametrize("fault", ["other plan", "late", "overturned"])
def test_accuser_cannot_invent_a_task_or_repeat_an_old_one(harness, fault):
    auditor_id, accusation = lose_accusation(harness, start_tile_replay)
    if fault == "other plan":
        accusation = replace(accusation, task=replace(accusation.task, admitted={SUBJECT_ID: []}))
    elif fault == "late":
        harness.save_step(3)
    else:
        for entry in (NodesFlagged([Flag(103, "tile", b"")]), FlagOverturned(103)):
            apply_entry(harness.stage.state, entry)
    harness.sent.clear()
    harness.audits.handle(auditor_id, accusation)
    assert not harness.sent


def test_tile_checks_of_one_round_log_its_updates_once_and_have_them_after_a_failover(harness):
    contributors = {SUBJECT_ID: [(bytes(range(32)), 1)]}
    replays, encoded_entries = start_round(harness, contributors), []
    for node_ids in ([102, 103], [104]):
        for node_id in node_ids:
            tile = AggregateStatement(b"round", 1, 0, pack_ids([SUBJECT_ID]), b"inputs", b"", b"state", b"payload")
            replays.open_tile_check(harness.signers[node_id].sign(tile))
        encoded_entries.append(encode(harness.audits.get_outcomes()))
        harness.record_outcomes()
    assert [data.count(bytes(range(32))) for data in encoded_entries] == [1, 0]
    harness.save_step()
    harness.sent.clear()
    harness.start_scheduler()
    harness.advance(1.0)
    assert harness.count_tasks() == 3
    assert [harness.report("passed")[1].admitted for _ in range(3)] == [contributors] * 3
    harness.report_all("passed")
    harness.save_step()
    assert not harness.stage.state.ledger.task_parts
