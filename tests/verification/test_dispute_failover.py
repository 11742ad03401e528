"""A dispute, its attestations and its suspects outlast a failover."""

from unittest import mock

import pytest

from swarmpipe.coordinator.supervisor.outcome_recorder import OutcomeRecorder
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.runlog.entries import Flag, FlagOverturned, NodesFlagged
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_checks import open_tile_check, open_update_check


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
    harness.stage.state.apply_entry(NodesFlagged([Flag(auditor_id, "audit", b"")]))
    if is_overturned:
        harness.stage.state.apply_entry(FlagOverturned(auditor_id))
    harness.start_scheduler()
    assert harness.pop_task()[1].attestations == []


@pytest.mark.parametrize("open_check", [open_update_check, open_tile_check])
def test_resent_accusation_restores_the_dispute_that_a_crash_has_lost(harness, open_check):
    open_check(harness)
    auditor_id, _ = harness.report("failed", assignment := harness.pop_task())
    harness.stage.members[auditor_id].is_accepting = False  # The new supervisor selects another auditor.
    harness.start_scheduler()
    other_assignment = harness.pop_task()
    for _ in range(2):
        harness.report("failed", assignment)
    harness.report("passed", other_assignment)
    verifier_id, disputed = harness.pop_task()
    assert (verifier_id, [signed.signer_id for signed in disputed.attestations]) == (REFEREE_ID, [auditor_id])
    assert harness.audits.suspect_ids == {SUBJECT_ID} and not harness.count_tasks()


@pytest.mark.parametrize(("has_failover", "expected_ids"), [(False, set()), (True, {SUBJECT_ID})])
def test_unassigned_node_disputes_at_most_one_check_and_only_after_a_failover(harness, has_failover, expected_ids):
    harness.stage.members[107].is_accepting = False
    for node_id in (SUBJECT_ID, 103):
        harness.submit(node_id)
    if has_failover:
        fail_over(harness)
    for _, assignment in [harness.pop_task() for _ in range(2)]:
        harness.report("failed", (107, assignment))
    assert harness.audits.suspect_ids == expected_ids


def test_pass_of_a_dispute_does_not_wait_for_a_step(harness):
    recorder, messages = OutcomeRecorder(harness.stage, harness.audits), []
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
