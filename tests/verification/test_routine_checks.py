"""Checks of single passes, tiles and last updates: their logging, and the cost of not answering them."""

import pytest

from swarmpipe.protocol.audit_messages import (
    MAX_EXTENSION_COUNT,
    AuditAssignment,
    ReceiptTask,
    RetainEvidence,
    RetainForRestore,
    UpdateTask,
)
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.runlog.entries import BackupFinished, BackupStarted, NodesMoved, TrainingEnded
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_checks import open_receipt_check, open_tile_check, open_update_check, start_tile_replay

RARE_SAMPLES = {"audit_rate": 1e-9, "probation_audit_rate": 1e-9}


@pytest.fixture
def harness():
    return Harness(audit_rate=1.0)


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
    apply_entry(harness.stage.state, TrainingEnded())
    harness.start_scheduler()
    assert harness.pop_task()[1].task == task and not harness.audits.is_settled()
    assert harness.get_retention().checked_ids == [task.get_evidence_id()]


def end_training(harness):
    apply_entry(harness.stage.state, TrainingEnded())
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


def move_subject(harness):
    del harness.members[SUBJECT_ID]
    apply_entry(harness.stage.state, NodesMoved({SUBJECT_ID: 2}))
    harness.audits.follow_log()


def sample_every_pass(harness):
    harness.audits.sampler.sample_receipt = lambda _, records: records[0].backward


def count_logged_checks(harness):
    harness.record_outcomes()
    return harness.get_credit().open_audit_count


def test_sampled_pass_keeps_its_unlogged_check_after_a_move():
    sample_every_pass(harness := Harness(**RARE_SAMPLES))
    harness.submit()
    move_subject(harness)
    assert count_logged_checks(harness) == 1


def test_passes_are_drawn_again_after_a_failover_that_can_have_lost_their_check():
    sample_every_pass(harness := Harness(**RARE_SAMPLES))
    update = harness.submit()
    harness.start_scheduler()
    sample_every_pass(harness)
    for _ in range(2):  # A second session with the same supervisor causes no further draw.
        harness.members[SUBJECT_ID].submitted = {}
        harness.resubmit(update.admission)
        assert count_logged_checks(harness) == 1


def test_sampled_contribution_of_a_node_that_has_moved_during_the_round_is_checked():
    harness = Harness(audit_rate=1.0)
    contributions = start_tile_replay(harness)
    move_subject(harness)
    harness.report("passed", contributions=contributions)
    assert count_logged_checks(harness) == 1


def test_failed_tile_of_an_aggregator_that_has_moved_during_the_round_is_checked():
    start_tile_replay(harness := Harness(audit_rate=1.0))
    apply_entry(harness.stage.state, NodesMoved({103: 2}))
    harness.audits.follow_log()
    harness.report("failed")
    harness.record_outcomes()
    assert harness.get_credit(103).open_audit_count == 1


@pytest.mark.parametrize("has_training_ended", [False, True])
def test_new_supervisor_checks_the_latest_update_that_a_registration_names(has_training_ended):
    harness = Harness(**RARE_SAMPLES)
    update = harness.submit()
    harness.save_step()
    harness.start_scheduler()
    if has_training_ended:
        end_training(harness)
    harness.register_member(last_update=harness.submission.header)
    if not has_training_ended:
        assert harness.get_retention().screened_ids == [update.update_id]
        end_training(harness)
    assert harness.pop_task()[1].task_id == update.update_id


def test_move_continues_an_open_screen_as_a_logged_check():
    harness = Harness(screening=True, screen_interval_hops=1, **RARE_SAMPLES)
    harness.submit()
    move_subject(harness)
    assert count_logged_checks(harness) == 1


def test_pass_that_has_a_check_already_does_not_stand_for_the_update_that_sampled_it():
    harness = Harness(screening=True, screen_interval_hops=1, **RARE_SAMPLES)
    harness.save_step()
    harness.consume_receipt(receipt := harness.sign_receipt())
    harness.report("failed")
    harness.report("passed")
    harness.stage.state.config = Harness(**RARE_SAMPLES).stage.config
    harness.audits.sampler.sample_work = lambda *_: False
    sample_every_pass(harness)
    update = harness.submit(receipts=[receipt])
    assert harness.pop_task()[1].task_id == update.update_id


@pytest.mark.parametrize("absent_step_count", [0, 50])
def test_unsubmitted_pass_of_an_absent_node_holds_nothing_and_is_checked_when_it_returns(harness, absent_step_count):
    harness.save_step()
    harness.consume_receipt(receipt := harness.sign_receipt())
    harness.remove_member()
    harness.save_step(harness.stage.config.pipeline.max_staleness + 1 + absent_step_count)
    assert count_logged_checks(harness) == 0
    harness.sent.clear()
    harness.return_member()
    retentions = [message for _, message in harness.sent if isinstance(message, RetainEvidence)]
    assert retentions[0].checked_ids == [receipt.compute_id()]
    assert harness.report("passed") == (REFEREE_ID, ReceiptTask(1, receipt))


@pytest.mark.parametrize("outcome", ["withheld", "unanswered", "missing_step"])
def test_accuser_that_serves_no_evidence_does_not_hold_the_check_of_a_connected_subject(harness, outcome):
    harness.submit()
    accuser_id, _ = harness.report("failed")
    source_ids = []
    for reported_outcome in (outcome, "passed"):
        harness.advance(5)
        harness.record_outcomes()
        assert not any(check.is_held for check in harness.stage.state.ledger.iterate_open_checks())
        source_ids.append((assignment := harness.pop_task())[1].contact.node_id)
        harness.report(reported_outcome, assignment)
    assert source_ids == [accuser_id, SUBJECT_ID] and harness.list_outcomes() == ["passed"]


def test_referee_gets_an_accusation_whose_subject_and_accuser_have_left(harness):
    harness.submit()
    accuser_id, _ = harness.report("failed")
    harness.record_outcomes()
    for node_id in (SUBJECT_ID, accuser_id):
        harness.remove_member(node_id)
    harness.start_scheduler()
    verifier_id, assignment = harness.pop_task()
    assert (verifier_id, assignment.contact, assignment.attestations[0].signer_id) == (REFEREE_ID, None, accuser_id)


def test_check_that_a_lossy_restore_has_reopened_holds_the_escrow_but_pauses_nobody(harness):
    harness.submit()
    harness.save_step()
    harness.stage.state.backups.lost_step = harness.stage.state.step
    harness.start_scheduler()
    harness.report_all("withheld")
    harness.record_outcomes()
    assert harness.get_credit().held and not (harness.audits.excluded_ids or harness.get_retention().unserved_ids)
    assert not harness.audits.has_checks(SUBJECT_ID)  # So the worker can drain, and exits at the finish.
    end_training(harness)
    harness.report_all("passed")
    harness.record_outcomes()
    assert harness.audits.is_settled() and not harness.count_tasks() and harness.get_credit().held


def test_registration_with_the_last_update_of_a_former_node_id_opens_no_check():
    """A restore that lacks a node's admission gives it a new id."""
    harness = Harness(**RARE_SAMPLES)
    harness.submit(103)
    harness.save_step()
    harness.start_scheduler()
    harness.register_member(SUBJECT_ID, harness.submission.header)
    end_training(harness)
    assert not harness.count_tasks()


def test_accuser_cannot_keep_a_check_open_by_an_endless_upload(harness):
    harness.submit()
    accuser_id, _ = harness.report("failed")
    for _ in range(1 + MAX_EXTENSION_COUNT):
        assignment = harness.pop_task()
        assert assignment[1].contact.node_id == accuser_id
        harness.report("unanswered", assignment, has_progress=True)
        harness.advance(5)
    assignment = harness.pop_task()
    assert assignment[1].contact.node_id == SUBJECT_ID
    harness.report("passed", assignment)
    assert harness.list_outcomes() == ["passed"] and not harness.audits.excluded_ids


def test_members_learn_the_steps_of_the_latest_backup_and_of_a_running_one(harness):
    def list_steps_after(entry):
        apply_entry(harness.stage.state, entry)
        harness.sent.clear()
        harness.save_step()
        return {tuple(message.backup_steps) for _, message in harness.sent if isinstance(message, RetainForRestore)}

    step = harness.stage.state.step
    assert list_steps_after(BackupStarted(b"first")) == list_steps_after(BackupStarted(b"first")) == {(step,)}
    assert list_steps_after(BackupFinished(b"first", step + 1, 0.0, 1.0)) == {(step + 1,)}
    assert list_steps_after(BackupStarted(b"second")) == {(step + 1, step + 3)}
