"""After the loss of most workers, a deadline runs only for a subject that ignores requests on its own session."""

import pytest
from swarmpipe.coordinator.settlement_status import describe_absent_subjects

from swarmpipe.coordinator.audit.check_table import MIN_SETTLEMENT_S
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.runlog.progress import StepPoint
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_routine_checks import end_training


@pytest.fixture
def harness():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    harness.save_step()
    harness.stage.state.progress.steps[-1] = StepPoint(1, 0.0, 0.0, 40, 0.0, 0.0)
    end_training(harness)
    assert harness.stage.has_lost_majority()
    return harness


@pytest.mark.parametrize("subject_state", ["connected", "silent", "detached", "absent"])
def test_only_a_subject_with_a_live_session_has_a_deadline(harness, subject_state):
    stage = harness.stage
    stage.members[SUBJECT_ID].is_silent = subject_state == "silent"
    if subject_state == "detached":
        stage.detached_subjects[SUBJECT_ID] = stage.members.pop(SUBJECT_ID)
    elif subject_state == "absent":
        del stage.members[SUBJECT_ID]
    for _ in range(int(3 * MIN_SETTLEMENT_S)):
        harness.report_all("unanswered")
        harness.advance(1)
    assert harness.list_outcomes() == (["unverified"] if subject_state == "connected" else [])


def test_timeout_on_the_direct_route_of_the_referee_does_not_count(harness):
    while (task := harness.pop_task())[0] != REFEREE_ID:
        harness.report("unanswered", task)
    (check,) = harness.audits._checks.checks.values()
    check.progress.settlement_s = MIN_SETTLEMENT_S - 1
    harness.advance(5)
    harness.report("unanswered", task)
    harness.advance(5)
    task = harness.pop_task()
    assert task[1].proxy_id
    harness.report("passed", task)
    assert harness.list_outcomes() == ["passed"]


def test_status_names_the_loss_of_workers_that_stops_the_deadline(harness):
    reason = describe_absent_subjects(harness.stage.state, [])
    assert "half of the 40 workers of step 1" in reason
