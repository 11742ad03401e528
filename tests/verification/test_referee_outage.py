"""A node that two auditors could not reach, while no referee can repeat their check."""

import pytest

from swarmpipe.protocol.contact import REFEREE_ID
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_routine_checks import RARE_SAMPLES


def test_worker_gets_work_after_its_partition_has_healed_during_a_referee_outage():
    harness = Harness(audit_rate=1.0)
    harness.stage.is_referee_available = False
    harness.submit()
    for _ in range(2):
        harness.report("unanswered")
    harness.save_step(harness.stage.config.revertible_step_count + 1)
    for _ in range(10):  # The partition has healed, so every peer would pass the check.
        harness.advance(60)
        while harness.count_tasks():
            if (assignment := harness.pop_task())[0] != REFEREE_ID:
                harness.report("passed", assignment)
        harness.save_step()
    assert SUBJECT_ID not in harness.audits.excluded_ids


@pytest.mark.parametrize(("outcome", "expected"), [("passed", (30, 30)), ("unanswered", (1, 0))])
def test_update_on_probation_is_saved_only_after_a_pass(outcome, expected):
    harness, submitted_count = Harness(audit_rate=1.0), 0
    harness.stage.is_referee_available = False
    harness.submit()
    for _ in range(2):
        harness.report("unanswered")
    harness.stage.state.config = Harness(**RARE_SAMPLES).stage.config
    harness.advance(1)
    harness.save_step(harness.stage.config.revertible_step_count + 1)
    for _ in range(30):
        harness.advance(1)
        if SUBJECT_ID not in harness.audits.excluded_ids:
            assert harness.submit().is_sampled
            submitted_count += 1
        while harness.count_tasks():
            if (assignment := harness.pop_task())[0] != REFEREE_ID:
                harness.report(outcome, assignment)
        harness.advance(1)
        harness.save_step()
    credit = harness.get_credit()
    assert (submitted_count, credit.pending + credit.final) == expected
