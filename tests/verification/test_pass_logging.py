"""When a passed check reaches the log. Until then, a failover reopens it."""

import pytest

from swarmpipe.coordinator.supervisor.outcome_recorder import MAX_PASS_DELAY_STEPS, OutcomeRecorder
from swarmpipe.runlog.entries import PauseChanged
from swarmpipe.runlog.messages import RecordAudits
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.verification.audit_harness import SUBJECT_ID, Harness


@pytest.mark.parametrize("condition", ["saving", "paused", "stalled", "subject has left"])
def test_pass_waits_for_the_next_step_only_if_that_is_on_time_and_its_subject_is_connected(condition):
    harness = Harness(audit_rate=1.0)
    recorder = OutcomeRecorder(harness.stage, harness.members, harness.audits)
    harness.submit()
    harness.report_all("passed")
    if condition == "paused":
        apply_entry(harness.stage.state, PauseChanged(True))
    elif condition == "subject has left":
        del harness.members[SUBJECT_ID]
    harness.advance(1.5 + MAX_PASS_DELAY_STEPS * harness.stage.state.step_interval_s * (condition == "stalled"))
    recorder.tick()
    assert any(isinstance(message, RecordAudits) for _, message in harness.sent) == (condition != "saving")
