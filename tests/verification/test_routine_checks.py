"""Checks of single passes, tiles and last updates: their logging, and the cost of not answering them."""

import pytest

from swarmpipe.protocol.audit_messages import MAX_EXTENSION_COUNT, AuditAssignment, ReceiptTask, UpdateTask
from swarmpipe.reports.unverified import list_review_ids
from swarmpipe.runlog.entries import NodesMoved, RunFinished, RunRestored, TrainingEnded
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_checks import open_receipt_check, open_tile_check, open_update_check, start_tile_replay

RARE_SAMPLES = {"audit_rate": 1e-9, "probation_audit_rate": 1e-9, "audit_deadline_s": 1000.0}


@pytest.fixture
def harness():
    return Harness(audit_rate=1.0, audit_deadline_s=1000.0)


@pytest.mark.parametrize("open_check", [open_update_check, open_tile_check])
def test_check_is_assigned_only_once_the_log_has_it(harness, open_check):
    open_check(harness)
    harness.advance(1)
    assert not any(isinstance(message, AuditAssignment) for _, message in harness.sent)
    harness.record_outcomes()
    assert any(isinstance(message, AuditAssignment) for _, message in harness.sent)


@pytest.mark.parametrize("open_check", [open_receipt_check, open_tile_check])
def test_check_whose_failure_a_crash_has_lost_is_repeated_and_holds_the_settlement(harness, open_check):
    open_check(harness)
    _, task = harness.report("failed")
    harness.stage.state.apply_entry(TrainingEnded())
    harness.start_scheduler()
    assert harness.pop_task()[1].task == task and not harness.audits.is_settled()
    assert harness.get_retention().checked_ids == [task.get_evidence_id()]


@pytest.mark.parametrize("entry", [RunFinished(), RunRestored(10, covers_payouts=True)], ids=["finish", "restore"])
@pytest.mark.parametrize("outcome", ["deferred", "failed"])
def test_open_routine_check_voids_the_escrow_at_the_end_only_if_it_is_disputed(harness, entry, outcome):
    harness.sample_updates(2)
    open_tile_check(harness)
    harness.report(outcome)
    harness.record_outcomes()
    assert harness.get_credit().open_audit_count == 1
    harness.stage.state.apply_entry(entry)
    assert (harness.get_credit().open_audit_count, bool(harness.get_credit().void)) == (0, outcome == "failed")


def end_training(harness):
    harness.stage.state.apply_entry(TrainingEnded())
    harness.audits.on_training_ended()


def test_latest_update_is_kept_and_checked_when_training_ends():
    harness = Harness(**RARE_SAMPLES)
    for _ in range(3):
        update = harness.submit()
        harness.save_step()
    assert not harness.count_tasks() and harness.get_retention().screened_ids == [update.update_id]
    end_training(harness)
    task = harness.pop_task()[1].task
    assert isinstance(task, UpdateTask) and task.get_evidence_id() == update.update_id
    assert not (harness.count_tasks() or harness.audits.is_settled())


def test_node_that_leaves_during_the_check_of_its_latest_update_is_paid():
    harness = Harness(**RARE_SAMPLES)
    harness.submit()
    harness.save_step()
    end_training(harness)
    harness.record_outcomes()
    del harness.stage.members[SUBJECT_ID]
    assert harness.audits.is_settled()
    harness.stage.state.apply_entry(RunFinished())
    assert (harness.get_credit().final, harness.get_credit().void) == (1, 0)


def open_paid_pass_check(source):
    harness = Harness(screening=source == "screen", screen_interval_hops=1, **RARE_SAMPLES)
    if source == "sample":
        sample_every_pass(harness)
    update = harness.submit()
    if source == "screen":
        harness.report("withheld", errors={"screen_gradient": 9.0})
        harness.report("passed")  # The referee repeats the screen, so the update is saved.
    harness.save_step()
    assert isinstance(harness.pop_task()[1].task, ReceiptTask)
    assert harness.get_retention().checked_ids == [update.update_id]
    return harness


@pytest.mark.parametrize("source", ["sample", "screen"])
@pytest.mark.parametrize("absent_step_count", [0, 20])
def test_no_restart_excuses_the_evidence_of_a_paid_pass(source, absent_step_count):
    harness = open_paid_pass_check(source)
    member = harness.stage.members.pop(SUBJECT_ID)
    harness.save_step(absent_step_count)
    harness.advance(100)
    harness.stage.members[SUBJECT_ID] = member
    harness.restart_member()
    harness.advance(1)
    harness.report_all("withheld")
    harness.save_step()
    assert harness.get_credit().void == 1


def outlast_check(harness, has_training_ended):
    """The subject stays away through a failover, until the check's deadline or that of the settlement."""
    del harness.stage.members[SUBJECT_ID]
    if has_training_ended:
        end_training(harness)
    harness.record_outcomes()
    harness.start_scheduler()
    harness.report_missing_copies()
    if not (has_training_ended and harness.audits.is_settled()):
        harness.advance(61 if has_training_ended else 1001)
    harness.record_outcomes()
    assert harness.audits.is_settled()
    harness.stage.state.apply_entry(RunFinished())
    return harness.get_credit().final, harness.get_credit().void


def add_unsampled_update(harness):
    harness.audits.sampler.sample_receipt = lambda *_: None
    harness.stage.state.config = Harness(**RARE_SAMPLES).stage.config
    harness.submit(hop_count=5)
    harness.save_step()


@pytest.mark.parametrize("has_training_ended", [False, True])
@pytest.mark.parametrize("is_copy_refused", [False, True])
def test_absence_voids_only_the_update_whose_sampled_pass_was_never_served(has_training_ended, is_copy_refused):
    add_unsampled_update(harness := open_paid_pass_check("sample"))
    if is_copy_refused:
        assert "lacks the evidence of 1 open audits" in harness.audits.find_missing_evidence(SUBJECT_ID, [])
    assert outlast_check(harness, has_training_ended) == (5, 1)
    assert list_review_ids(harness.stage.state) == {SUBJECT_ID}


@pytest.mark.parametrize("has_training_ended", [False, True])
def test_neither_an_unserved_screen_nor_a_refused_copy_costs_a_departed_node_credit(has_training_ended):
    harness = open_paid_pass_check("screen")
    assert harness.audits.find_missing_evidence(SUBJECT_ID, [])
    assert outlast_check(harness, has_training_ended) == (1, 0)


@pytest.mark.parametrize("has_training_ended", [False, True])
@pytest.mark.parametrize(("source", "expected"), [("sample", (5, 1)), ("screen", (6, 0))])
def test_false_accusation_costs_a_departed_node_no_credit(source, expected, has_training_ended):
    add_unsampled_update(harness := open_paid_pass_check(source))
    harness.start_scheduler()
    harness.report("failed")
    assert outlast_check(harness, has_training_ended) == expected


@pytest.mark.parametrize("outcome", ["withheld", "unanswered", "missing_step"])
def test_accuser_that_serves_no_evidence_costs_the_returned_subject_nothing(outcome):
    harness = open_paid_pass_check("screen")
    harness.start_scheduler()
    accuser_id, first = harness.pop_task()
    harness.report("failed", (accuser_id, first))
    member = harness.stage.members.pop(SUBJECT_ID)
    harness.record_outcomes()
    harness.start_scheduler()
    referee_id, fallback = harness.pop_task()
    assert (fallback.contact.node_id, fallback.task, fallback.seed) == (accuser_id, first.task, first.seed)
    harness.stage.members[SUBJECT_ID] = member
    harness.advance(1)
    harness.report(outcome, (referee_id, fallback))
    harness.report_all("passed")
    assert harness.list_outcomes() == ["passed"]


@pytest.mark.parametrize("has_progress", [False, True])
def test_accuser_cannot_keep_a_check_open_by_reconnecting_or_by_an_endless_upload(has_progress):
    harness = open_paid_pass_check("sample")
    harness.start_scheduler()
    accuser_id, _ = harness.report("failed")
    members = harness.stage.members
    del members[SUBJECT_ID]
    for _ in range(1 + MAX_EXTENSION_COUNT * has_progress):
        harness.report_missing_copies("unanswered", has_progress=has_progress)
    accuser = members.pop(accuser_id)
    harness.advance(0.1)
    members[accuser_id] = accuser
    harness.advance(1001)
    assert harness.list_outcomes() == ["cancelled"]


def move_subject(harness):
    del harness.stage.members[SUBJECT_ID]
    harness.stage.state.apply_entry(NodesMoved({SUBJECT_ID: 2}))
    harness.audits.follow_log()


@pytest.mark.parametrize("is_reported_first", [False, True])
def test_move_drops_the_open_screens_and_keeps_the_unlogged_checks(is_reported_first):
    harness = Harness(screening=True, screen_interval_hops=1, **RARE_SAMPLES)
    harness.submit()
    assignment = harness.pop_task()
    if is_reported_first:
        harness.report("withheld", assignment)
    move_subject(harness)
    harness.report("withheld", assignment)
    harness.advance(100)
    harness.record_outcomes()
    assert harness.get_credit().open_audit_count == int(is_reported_first)


def sample_every_pass(harness):
    harness.audits.sampler.sample_receipt = lambda _, records: records[0].backward


def list_concerned_sequences(harness):
    harness.record_outcomes()
    return [check.opened.concerned_sequence for check in harness.stage.state.ledger.iterate_open_checks()]


def test_sampled_pass_keeps_its_unlogged_check_after_a_move():
    sample_every_pass(harness := Harness(**RARE_SAMPLES))
    update = harness.submit()
    move_subject(harness)
    assert list_concerned_sequences(harness) == [update.header.sequence]


def test_passes_are_drawn_again_after_a_failover_that_can_have_lost_their_check():
    sample_every_pass(harness := Harness(**RARE_SAMPLES))
    update = harness.submit()
    harness.start_scheduler()
    sample_every_pass(harness)
    for _ in range(2):  # A second session with the same supervisor causes no further draw.
        harness.stage.members[SUBJECT_ID].submitted = {}
        harness.resubmit(update.admission)
        assert list_concerned_sequences(harness) == [update.header.sequence]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_earlier_check_of_a_sampled_pass_does_not_let_an_absent_node_keep_its_update(is_cancelled):
    harness = Harness(screening=True, screen_interval_hops=1, **RARE_SAMPLES)
    harness.save_step()
    harness.consume_receipt(receipt := harness.sign_receipt())
    harness.report("withheld")
    harness.report("passed")  # The referee repeats the screen, and the check of the receipt stays open.
    if is_cancelled:
        member = harness.stage.members.pop(SUBJECT_ID)
        harness.advance(1001)
        harness.stage.members[SUBJECT_ID] = member
    harness.stage.state.config = Harness(**RARE_SAMPLES).stage.config
    sample_every_pass(harness)
    harness.submit(receipts=[receipt])
    harness.save_step()
    assert outlast_check(harness, has_training_ended=False) == (0, 1)


def test_update_with_the_check_of_a_screen_is_not_marked_as_sampled_without_a_check_of_its_sequence():
    harness = Harness(screening=True, screen_interval_hops=1, **RARE_SAMPLES)
    harness.submit()
    harness.report("withheld")
    harness.stage.state.config = Harness(audit_rate=1.0).stage.config
    harness.stage.members[SUBJECT_ID].submitted = {}
    update = harness.resubmit(None)
    harness.record_outcomes()
    sequences = [check.opened.sequence for check in harness.stage.state.ledger.iterate_open_checks()]
    assert update.is_sampled == (update.header.sequence in sequences)


def test_sampled_contribution_of_a_node_that_has_moved_during_the_round_is_checked():
    harness = Harness(audit_rate=1.0)
    contributions = start_tile_replay(harness)
    move_subject(harness)
    harness.report("passed", contributions=contributions)
    assert list_concerned_sequences(harness) == [-1] and harness.get_credit().open_audit_count == 1


def test_failed_tile_of_an_aggregator_that_has_moved_during_the_round_is_checked():
    start_tile_replay(harness := Harness(audit_rate=1.0))
    harness.stage.state.apply_entry(NodesMoved({103: 2}))
    harness.audits.follow_log()
    harness.report("failed")
    harness.record_outcomes()
    assert harness.get_credit(103).open_audit_count == 1


def test_restarts_of_the_lab_do_not_prolong_the_routine_check_of_a_departed_node():
    harness = open_paid_pass_check("sample")
    harness.stage.state.config = Harness(**RARE_SAMPLES | {"audit_deadline_s": 30.0}).stage.config
    del harness.stage.members[SUBJECT_ID]
    for expected_count in (1, 0):
        harness.start_scheduler()
        harness.save_step(20)
        harness.advance(20)
        harness.record_outcomes()
        assert (harness.get_credit().open_audit_count, harness.get_credit().void) == (
            expected_count,
            1 - expected_count,
        )


@pytest.mark.parametrize(("outcome", "duration_s"), [("unanswered", 30), ("unanswered", 200), ("withheld", 30)])
def test_only_a_refusal_and_no_timeout_voids_the_escrow_in_the_check_of_a_latest_update(outcome, duration_s):
    harness = Harness(node_count=3, **RARE_SAMPLES)
    harness.submit()
    harness.save_step()
    end_training(harness)
    for _ in range(duration_s):
        harness.report_all(outcome)
        harness.advance(1)
    harness.record_outcomes()
    harness.stage.state.apply_entry(RunFinished())
    assert harness.get_credit().void == int(outcome == "withheld")
