"""A node that lacks the evidence of a held check works again, and gains nothing that a forfeit would not give it."""

import pytest

from swarmpipe.protocol.audit_messages import EvidenceLost
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.verification.audit_harness import SUBJECT_ID, Harness


def hold_credit(outcome="withheld"):
    """Return a harness whose subject has a saved hop, whose check the referee has ended with outcome."""
    harness = Harness(node_count=3, audit_rate=1.0)
    harness.submit()
    harness.save_step()
    harness.report(outcome)
    return harness


def report_loss(harness, sender_id=SUBJECT_ID):
    harness.audits.handle(sender_id, EvidenceLost(list(harness.get_retention().unserved_ids)))


def wait_for_detachment(harness):
    harness.save_step(harness.stage.config.revertible_step_count + 1)
    harness.record_outcomes()
    harness.sent.clear()


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("outcome", ["withheld", "missing_step"])
def test_detached_check_holds_only_the_earlier_credit_until_it_is_answered(outcome, has_failover):
    harness = hold_credit(outcome)
    report_loss(harness)
    held_credit = harness.get_credit().held
    wait_for_detachment(harness)
    if has_failover:
        harness.start_scheduler()
        harness.report(outcome)
    assert not harness.audits.excluded_ids and not harness.audits.has_checks(SUBJECT_ID)
    assert harness.stage.state.ledger.get_balance(SUBJECT_ID).stake == 0
    assert harness.stage.state.penalties.nodes[SUBJECT_ID].latest["serving_evidence"]
    apply_entry(harness.stage.state, entries.RunFinished())
    assert harness.get_credit().held == held_credit > 0
    harness.remove_member()
    harness.return_member()
    harness.report_all("passed")
    harness.record_outcomes()
    assert (harness.get_credit().held, harness.get_credit().final) == (0, held_credit)


def test_update_from_before_the_detachment_is_not_paid():
    harness = hold_credit()
    held_credit = harness.get_credit().held
    harness.submit()
    report_loss(harness)
    wait_for_detachment(harness)
    harness.save_step(2)
    assert harness.get_credit().pending == held_credit


def test_only_the_subject_can_report_its_loss():
    report_loss(harness := hold_credit(), sender_id=101)
    wait_for_detachment(harness)
    assert harness.audits.excluded_ids == {SUBJECT_ID}


def test_flag_voids_the_detached_credit():
    report_loss(harness := hold_credit())
    wait_for_detachment(harness)
    apply_entry(harness.stage.state, entries.NodesFlagged([entries.Flag(SUBJECT_ID, "forward", b"")]))
    assert harness.get_credit().void and not harness.get_credit().pending


@pytest.mark.parametrize("delay_steps", range(1, 9))
def test_update_of_a_paused_node_is_not_paid_without_its_check(delay_steps):
    """A partner can send microbatches to a paused node. The subject answers no check of the resulting update."""
    report_loss(harness := hold_credit())
    harness.save_step(delay_steps)
    harness.submit()
    wait_for_detachment(harness)
    apply_entry(harness.stage.state, entries.RunFinished())
    assert harness.get_credit().final == 0


def test_update_is_not_sampled_by_a_stake_that_is_being_detached():
    report_loss(harness := hold_credit())
    harness.save_step(harness.stage.config.revertible_step_count + 1)
    assert harness.stage.state.ledger.get_balance(SUBJECT_ID).stake and harness.submit().refusal
    harness.record_outcomes()
    assert not harness.stage.state.ledger.get_balance(SUBJECT_ID).stake and not harness.submit().refusal


@pytest.mark.parametrize("end_pause", [report_loss, Harness.forfeit_checks])
def test_node_whose_verdict_lacks_its_evidence_stays_paused(end_pause):
    harness = Harness(node_count=3, audit_rate=1.0)
    harness.submit()
    harness.save_step()
    harness.report("failed")
    apply_entry(harness.stage.state, entries.VerdictsFound([entries.Flag(SUBJECT_ID, "forward", b"")]))
    harness.audits.on_referee_started()
    harness.advance(60.0)
    harness.report("withheld")
    end_pause(harness)
    wait_for_detachment(harness)
    assert harness.audits.excluded_ids == {SUBJECT_ID}
