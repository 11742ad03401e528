"""A supervisor lets a draining worker leave only if no check can open that would hold its credit."""

from msgspec.structs import replace

from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.verification.audit_harness import SUBJECT_ID, Harness


def test_drain_awaits_a_screen_and_the_check_of_its_false_alarm():
    harness = Harness(screening=True, screen_interval_hops=1, audit_rate=0.0)
    harness.submit()
    assert harness.audits.has_checks(SUBJECT_ID)
    harness.report("failed")
    assert harness.audits.has_checks(SUBJECT_ID)
    harness.report("passed")
    harness.record_outcomes()
    assert not harness.audits.has_checks(SUBJECT_ID)


def test_drain_of_a_moved_node_awaits_the_last_record_of_its_former_stage():
    harness = Harness(audit_rate=0.0)
    state = harness.stage.state
    work = entries.NodeWork(SUBJECT_ID, 0, [entries.SavedUpdate(0, b"update", 0, [0], False)], 1.0, {})
    record = entries.StageRecord(0, 0, b"", b"", b"", [], [], b"", [], entries.AuditOutcomes(hop_price=100))
    state.ledger.apply_step(0, [replace(record, work=[work])])
    apply_entry(state, entries.NodesMoved({SUBJECT_ID: 1}))
    harness.start_scheduler()
    for _ in range(2):
        assert harness.audits.has_checks(SUBJECT_ID) and not harness.audits.has_checks(103)
        harness.save_step()
    assert not harness.audits.has_checks(SUBJECT_ID)
