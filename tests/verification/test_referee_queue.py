"""Colluders can fill the referee's slots with slow uploads. That must not shield a subject that serves no peer."""

from unittest import mock

import pytest

from swarmpipe.coordinator.audit import check_table
from swarmpipe.protocol.contact import REFEREE_ID
from tests.verification.audit_harness import SUBJECT_ID, Harness


@pytest.mark.parametrize(("outcome", "is_paused"), [("withheld", True), ("unanswered", True), ("deferred", False)])
def test_subject_that_serves_no_peer_is_paused_after_one_timeout_in_the_queue(outcome, is_paused):
    harness = Harness(node_count=12, audit_rate=1.0)
    with mock.patch.object(harness.audits.peers, "select_peer", return_value=0):
        for node_id in list(harness.signers)[-check_table.REFEREE_SLOT_COUNT :]:
            harness.submit(node_id)
        slow_assignments = [harness.pop_task() for _ in range(check_table.REFEREE_SLOT_COUNT)]
    harness.submit()
    timeout_s = (assignment := harness.pop_task())[1].timeout_s
    harness.report(outcome, assignment)
    harness.advance(timeout_s - 1)
    assert not harness.audits.excluded_ids and not harness.count_tasks()
    for assignment in slow_assignments:
        harness.report("unanswered", assignment, has_progress=True)
        harness.pop_task()
    harness.advance(1)
    assert harness.audits.excluded_ids == ({SUBJECT_ID} if is_paused else set())
    assert harness.report_all("passed") == [REFEREE_ID] * is_paused and not harness.audits.excluded_ids


@pytest.mark.parametrize("is_paused", [False, True])
def test_early_report_counts_against_its_auditor_only_if_it_has_paused_the_subject(is_paused):
    harness = Harness(audit_rate=1.0)
    harness.submit()
    timeout_s = (assignment := harness.pop_task())[1].timeout_s
    auditor_id, _ = harness.report("withheld", assignment)
    harness.report("deferred")
    harness.advance(timeout_s if is_paused else timeout_s / 2)
    assert bool(harness.audits.excluded_ids) == is_paused
    with mock.patch.object(harness.offenses, "record_outcome") as record_outcome:
        assert harness.report_all("passed") == [REFEREE_ID]
    assert record_outcome.call_args_list == [mock.call("auditing", auditor_id, True, SUBJECT_ID)] * is_paused
