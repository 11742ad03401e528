"""Coalitions against one supervisor's audit decisions; journal/trust-review.md."""

from unittest import mock

from msgspec.structs import replace

from swarmpipe.coordinator.audit.scheduler import DISCLOSURE_TIMEOUT_S
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.work import Receipt
from tests.verification.audit_harness import SUBJECT_ID, Harness


def test_forfeiture_covers_a_withdrawn_update_of_the_running_round():
    harness = Harness()
    harness.submit(hop_count=200)
    assert not harness.submit().is_sampled
    planned = harness.admission.select_updates(harness.members.values())
    harness.members[SUBJECT_ID].submitted = {}  # It has contributed, and opened a new session.
    harness.report_all("withheld")
    harness.forfeit_checks()
    harness.record_outcomes()
    with mock.patch.object(harness.admission, "select_updates", return_value=planned):
        harness.save_step()
    assert (harness.get_credit().pending, harness.get_credit().void) == (0, 201)


def test_earlier_check_of_a_receipt_gives_its_equivocation_no_crash_excuse():
    harness = Harness(audit_rate=1e-9, probation_audit_rate=1e-9)
    harness.submit()
    harness.save_step(5)
    true_receipt = harness.sign_receipt()
    forgery = replace(true_receipt.read(Receipt), version=3, input_root=b"input", output_root=b"false")
    harness.consume_receipt(harness.signers[SUBJECT_ID].sign(forgery))
    harness.save_step()
    harness.advance(DISCLOSURE_TIMEOUT_S)  # The receipt looks stale, and its source stays concealed.
    harness.submit(receipts=[true_receipt])
    harness.save_step()
    harness.restart_member()
    harness.report_all("withheld")
    assert harness.audits.excluded_ids == {SUBJECT_ID}


def test_two_auditors_cannot_exclude_a_subject_that_the_referee_has_not_asked():
    harness = Harness(node_count=12)
    harness.submit(), harness.submit()
    assignments = [harness.pop_task(), harness.pop_task()]
    assert len({verifier_id for verifier_id, _ in assignments}) == 2
    for assignment in assignments:
        harness.report("unanswered", assignment, has_progress=True)
    harness.advance(1.0)
    assert SUBJECT_ID not in harness.audits.excluded_ids or REFEREE_ID in harness.report_all("passed")
