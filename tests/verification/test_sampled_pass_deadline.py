"""Only counted time ends the check of a sampled pass, whatever the steps and failovers are."""

import pytest
from msgspec.structs import replace

from swarmpipe.runlog.entries import RunFinished, RunRestored
from tests.verification.audit_harness import SUBJECT_ID
from tests.verification.test_routine_checks import add_unsampled_update, open_paid_pass_check


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("cause", ["longer steps", "referee outage"])
def test_sampled_pass_waits_for_an_absent_node_until_the_deadline(cause, has_failover):
    harness = open_paid_pass_check("sample")
    stage = harness.stage
    del stage.members[SUBJECT_ID]
    stage.is_referee_available = False
    harness.save_step(20 if cause == "longer steps" else 1001)
    stage.is_referee_available = True
    if cause == "longer steps":
        stage.state.last_saved = replace(stage.state.last_saved, step_interval_s=100.0)
        stage.state.config = stage.config.replace_values(step_interval_s=100.0)
    if has_failover:
        harness.start_scheduler()
    harness.advance(999)
    assert harness.list_outcomes() == []
    harness.advance(2)
    harness.record_outcomes()
    assert harness.get_credit().void == 1


def test_deadline_passes_although_no_supervisor_runs_for_a_sixteenth_of_it():
    harness = open_paid_pass_check("sample")
    del harness.stage.members[SUBJECT_ID]
    for _ in range(51):
        assert harness.get_credit().void == 0
        harness.start_scheduler()
        harness.advance(20)
        harness.save_step()
    assert harness.get_credit().void == 1


def test_absence_until_the_deadline_adds_few_events_to_the_log():
    harness = open_paid_pass_check("sample")
    del harness.stage.members[SUBJECT_ID]
    event_count = 0
    for _ in range(999):
        harness.advance(1)
        event_count += len(harness.audits.get_outcomes().checks)
        harness.record_outcomes()
    assert 15 <= event_count <= 30


@pytest.mark.parametrize("entry", [RunFinished(), RunRestored(10, covers_payouts=True)], ids=["finish", "restore"])
def test_logged_absence_does_not_extend_the_check_to_the_whole_escrow(entry):
    add_unsampled_update(harness := open_paid_pass_check("sample"))
    del harness.stage.members[SUBJECT_ID]
    harness.advance(500)
    harness.record_outcomes()
    assert [check.unanswered_s for check in harness.stage.state.ledger.iterate_open_checks()] == [500]
    harness.stage.state.apply_entry(entry)
    assert (harness.get_credit().open_audit_count, harness.get_credit().void) == (0, 1)
