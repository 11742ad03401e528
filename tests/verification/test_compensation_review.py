"""A compensation of all nodes leaves out those that may have avoided the audit of a forgery."""

import pytest

from swarmpipe.ledger.unverified import list_review_ids
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runlog.entries import (
    AuditOutcomes,
    AuditsRecorded,
    CheckClosed,
    Flag,
    FlagOverturned,
    NodesFlagged,
    RunFinished,
    RunRestored,
    TrainingEnded,
)
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_routine_checks import open_paid_pass_check


@pytest.fixture
def harness():
    """The referee has the check of the subject's saved update."""
    harness = Harness(node_count=3, audit_rate=1.0, audit_deadline_s=1000.0)
    harness.submit()
    harness.save_step()
    return harness


def is_under_review(harness):
    assert harness.stage.state.ledger.get_unverified_credit(SUBJECT_ID) == 1
    return list_review_ids(harness.stage.state) == {SUBJECT_ID}


@pytest.mark.parametrize("outcome", ["unanswered", "deferred"])
def test_absent_subject_needs_a_review_after_the_settlement_even_if_the_lab_delayed_it(harness, outcome):
    harness.report(outcome)
    harness.stage.state.apply_entry(TrainingEnded())
    del harness.stage.members[SUBJECT_ID]
    harness.advance(100)
    harness.record_outcomes()
    assert is_under_review(harness)


@pytest.mark.parametrize("is_delay_last", [False, True])
def test_delay_of_the_lab_excuses_only_an_earlier_absence(harness, is_delay_last):
    harness.report("deferred")
    member = harness.stage.members.pop(SUBJECT_ID)
    harness.advance(10)
    if is_delay_last:
        harness.stage.members[SUBJECT_ID] = member
        harness.advance(10)
        harness.report("deferred")
    harness.record_outcomes()
    harness.start_scheduler()
    harness.record_outcomes()
    harness.stage.state.apply_entry(RunFinished())
    assert is_under_review(harness) != is_delay_last


def test_restart_of_the_referee_does_not_excuse_a_silent_subject(harness):
    harness.report("unanswered")
    harness.advance(10)
    harness.audits.on_referee_started()
    harness.record_outcomes()
    harness.stage.state.apply_entry(RunFinished())
    assert is_under_review(harness)


@pytest.mark.parametrize("entry", [RunFinished(), RunRestored(10, covers_payouts=True)], ids=["finish", "restore"])
@pytest.mark.parametrize("outcome", ["unanswered", "failed", "deferred"])
def test_open_check_needs_a_review_if_it_is_disputed_or_unanswered(harness, entry, outcome):
    harness.report(outcome)
    harness.record_outcomes()
    harness.stage.state.apply_entry(entry)
    assert is_under_review(harness) == (outcome != "deferred")


def test_flagged_node_needs_a_review(harness):
    harness.stage.state.apply_entry(RunRestored(10, covers_payouts=True))
    assert not is_under_review(harness)
    harness.stage.state.apply_entry(NodesFlagged([Flag(SUBJECT_ID, "", b"")]))
    assert is_under_review(harness)


def test_update_that_a_flag_voided_needs_a_review_after_the_overturn(harness):
    harness.stage.state.apply_entry(NodesFlagged([Flag(SUBJECT_ID, "false update", b"evidence")]))
    harness.stage.state.apply_entry(FlagOverturned(SUBJECT_ID, 1.0))
    assert is_under_review(harness)


def test_overturn_needs_a_review_after_a_restore_without_the_later_log(harness):
    harness.stage.state.apply_entry(NodesFlagged([Flag(SUBJECT_ID, "false update", b"evidence")]))
    harness.stage.state.apply_entry(RunRestored(10, covers_payouts=False))
    harness.stage.state.apply_entry(FlagOverturned(SUBJECT_ID, 1.0))
    assert is_under_review(harness)
    assert harness.stage.state.ledger.get_balance(SUBJECT_ID).uncertain_credit == 1


def test_credit_that_0_4_0_left_unverified_needs_a_review(harness):
    (check,) = harness.stage.state.ledger.iterate_open_checks()
    closed = decode(encode([2, check.opened.check_id, SUBJECT_ID, "unverified", [], 0, -1]), CheckClosed)
    harness.stage.state.apply_entry(AuditsRecorded(0, AuditOutcomes(checks=[closed]), False))
    assert is_under_review(harness)


@pytest.mark.parametrize("entry", [RunFinished(), RunRestored(10, covers_payouts=True)], ids=["finish", "restore"])
def test_update_whose_sampled_pass_an_absent_node_never_served_needs_a_review(entry):
    harness = open_paid_pass_check("sample")
    del harness.stage.members[SUBJECT_ID]
    harness.advance(10)
    harness.record_outcomes()
    harness.stage.state.apply_entry(entry)
    assert is_under_review(harness)
