"""Open bugs in which a screen, a comparison or a record of a sample is omitted."""

import pytest

from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_routine_checks import RARE_SAMPLES, move_subject


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="route-2: no record waits for an unavailable screener")
def test_update_is_not_saved_unscreened_while_its_only_screener_is_unavailable():
    harness = Harness(node_count=3, screening=True, screen_interval_hops=1, audit_rate=0.0)
    harness.admission.on_round_started({SUBJECT_ID: [harness.submit()]})
    harness.stage.is_referee_available = False
    assert harness.admission.awaits_screen()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="move-1: a move drops its node's open screens")
def test_alarm_of_a_screen_opens_a_check_after_a_move_of_its_subject():
    harness = Harness(screening=True, screen_interval_hops=1, **RARE_SAMPLES)
    harness.submit()
    assignment = harness.pop_task()
    move_subject(harness)
    harness.report("failed", assignment)
    harness.record_outcomes()
    assert harness.get_credit().open_audit_count == 1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="damage-7: a new supervisor knows only audit_rate")
def test_update_that_the_probation_rate_selected_stays_sampled_without_its_admission():
    harness = Harness(audit_rate=1e-9, probation_audit_rate=1.0)
    is_sampled = harness.submit().is_sampled
    harness.report_all("passed")
    harness.record_outcomes()
    harness.start_scheduler()
    assert harness.resubmit(None).is_sampled == is_sampled
