"""Damage that cheaters can still cause by delaying their checks."""

import pytest

from tests.verification.audit_harness import SUBJECT_ID, Harness

MAX_STEP_COUNT = 8


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="an honest thin uplink needs the same extensions")
def test_subject_that_uploads_its_evidence_slowly_is_paused_within_few_steps():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    assignment, end_s = harness.pop_task(), harness.stage.now + MAX_STEP_COUNT * harness.stage.state.step_interval_s
    while True:
        harness.advance(assignment[1].timeout_s)
        harness.report("unanswered", assignment, has_progress=True)
        if harness.stage.now >= end_s:
            break
    assert SUBJECT_ID in harness.audits.excluded_ids
