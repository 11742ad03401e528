"""The supervisor's audit decisions, driven without I/O."""

import itertools
from typing import get_args

import pytest
from msgspec.structs import astuple, replace

from swarmpipe.coordinator.audit import rechecks as audit_rechecks
from swarmpipe.coordinator.audit import sampling, transitions
from swarmpipe.coordinator.stage_context import SubmittedUpdate
from swarmpipe.coordinator.supervisor.admission import admit_updates
from swarmpipe.protocol.audit_messages import (
    Attestation,
    AuditReport,
    Outcome,
    ReceiptTask,
    RecheckTask,
    ScreenTask,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.encoding import encode_blob, pack_ids
from swarmpipe.protocol.referee_messages import RetainSteps
from swarmpipe.protocol.work import AggregateStatement, UpdateHeader
from swarmpipe.runlog.entries import (
    AuditsRecorded,
    RunFinished,
    TrainingEnded,
)
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from tests.verification.audit_harness import SUBJECT_ID, Harness


def test_auditors_have_another_host_and_account_or_the_referee_audits():
    harness, verifier_ids = Harness(audit_rate=1.0), set()
    for _ in range(40):
        harness.submit()
        while harness.count_tasks():
            verifier_id, task = harness.report("passed")
            verifier_ids |= {verifier_id} if isinstance(task, UpdateTask) else set()
    assert verifier_ids == {103, 104, 105}
    small = Harness(node_count=3, audit_rate=1.0)
    small.submit()
    assert small.pop_task()[0] == REFEREE_ID


@pytest.mark.parametrize(("reachability", "expected_ids"), [("open", {103, 104, 105}), ("punchable", {104, 105})])
def test_relayed_node_audits_only_open_subjects(reachability, expected_ids):
    harness, verifier_ids = Harness(audit_rate=1.0), set()
    for node_id, value in ((SUBJECT_ID, reachability), (103, "relayed")):
        harness.stage.members[node_id].contact = Contact(node_id, "", 0, value)
    for _ in range(40):
        harness.submit()
        while harness.count_tasks():
            verifier_id, task = harness.report("passed")
            verifier_ids |= {verifier_id} if isinstance(task, UpdateTask) else set()
    assert verifier_ids == expected_ids


def test_pass_is_rechecked_and_its_evidence_is_retained_until_it_is_saved():
    harness = Harness(audit_rate=1.0)
    update = harness.submit(hop_count=3)
    auditor_id, _ = harness.report("passed")
    verifier_id, recheck = harness.report("passed")
    assert (verifier_id, type(recheck), recheck.node_id) == (REFEREE_ID, RecheckTask, auditor_id)
    (audit_pass,) = harness.audits.get_outcomes().passes
    assert (audit_pass.auditor_id, audit_pass.hop_count) == (auditor_id, 3)
    assert harness.get_pins() == {update.update_id}
    harness.save_step()
    assert not harness.get_pins() and not harness.audits.get_outcomes().passes


def test_only_the_assigned_auditor_can_pass_an_update_and_it_must_attest():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    verifier_id, assignment = harness.pop_task()
    harness.report("passed", (SUBJECT_ID, assignment))
    with pytest.raises(ProtocolError, match="lacks its attestation"):
        harness.audits.handle(verifier_id, AuditReport(assignment.task_id, 1, Verdict("passed")))
    assert not harness.audits.get_outcomes().passes


def test_refuted_reporter_is_neither_paid_nor_used_again():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    reporter_id, _ = harness.report("failed")
    assert harness.audits.excluded_ids == {SUBJECT_ID}
    harness.report("passed")
    assert not harness.audits.excluded_ids
    assert [item.auditor_id for item in harness.audits.get_outcomes().passes] == [REFEREE_ID]
    for _ in range(30):
        harness.submit()
        while harness.count_tasks():
            assert harness.report("passed")[0] != reporter_id


def test_silent_auditors_are_replaced_and_the_referee_is_last():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    verifier_ids = []
    for _ in range(3):
        verifier_ids.append(harness.pop_task()[0])
        harness.advance(40)
    assert len(set(verifier_ids)) == 3 and verifier_ids[-1] == REFEREE_ID
    assert not harness.audits.excluded_ids


def test_overdue_audit_unwires_until_it_is_answered():
    harness = Harness(node_count=3, audit_rate=1.0)
    harness.submit()
    harness.report("unanswered")
    assert harness.audits.excluded_ids == {SUBJECT_ID} and not harness.audits.is_blocking()
    harness.advance(5)
    harness.report("passed")
    assert not harness.audits.excluded_ids and not harness.audits.get_outcomes().expired_ids


def test_node_that_vanishes_when_sampled_loses_its_credit_at_the_deadline():
    harness = Harness(audit_rate=1.0, audit_deadline_s=1000.0)
    harness.submit()
    del harness.stage.members[SUBJECT_ID]
    harness.report("unanswered")
    harness.advance(999)
    assert not harness.audits.get_outcomes().expired_ids
    harness.advance(2)
    assert harness.audits.get_outcomes().expired_ids == [SUBJECT_ID]


@pytest.mark.parametrize("is_absent", [True, False], ids=["absent", "unanswered"])
def test_time_spent_waiting_for_a_verify_does_not_count_towards_the_deadline(is_absent):
    harness = Harness(audit_rate=1.0, audit_deadline_s=12.0)
    harness.submit()
    harness.advance(11)
    if is_absent:
        del harness.stage.members[SUBJECT_ID]
    else:
        while harness.count_tasks():
            harness.report("unanswered")
    harness.advance(11)
    assert not harness.audits.get_outcomes().expired_ids
    harness.advance(2)
    assert harness.audits.get_outcomes().expired_ids == [SUBJECT_ID]


def test_new_supervisor_reopens_saved_samples_with_the_same_seed():
    harness = Harness(audit_rate=1.0)
    update = harness.submit()
    _, first_task = harness.pop_task()
    harness.save_step()
    harness.start_scheduler()
    _, second_task = harness.pop_task()
    assert (second_task.task, second_task.seed) == (first_task.task, first_task.seed)
    assert harness.get_pins() == {update.update_id}


@pytest.mark.parametrize("outcome", ["deferred", None], ids=["deferred", "no report"])
def test_referee_that_fails_beyond_the_deadline_voids_nothing(outcome):
    harness = Harness(node_count=3, audit_rate=1.0, audit_deadline_s=1000.0)
    harness.submit()
    for _ in range(30):
        if harness.count_tasks():
            harness.report(outcome) if outcome else harness.pop_task()
        harness.advance(300)
    while not harness.count_tasks():
        harness.advance(1)
    harness.report("passed")
    outcomes = harness.audits.get_outcomes()
    assert (len(outcomes.passes), outcomes.expired_ids, outcomes.unverified_ids) == (1, [], [])


@pytest.mark.parametrize("is_assigned", [True, False], ids=["lost assignment", "backoff"])
def test_restarted_referee_gets_its_tasks_again_at_once(is_assigned):
    harness = Harness(node_count=3, audit_rate=1.0)
    harness.submit()
    assignment = harness.pop_task()
    if not is_assigned:
        harness.report("deferred", assignment)
    harness.advance(1)
    assert not harness.count_tasks()
    harness.audits.on_referee_started()
    harness.advance(0)
    assert harness.report("passed") == (REFEREE_ID, assignment[1].task)
    assert len(harness.audits.get_outcomes().passes) == 1


def test_referee_that_reaches_nobody_voids_nothing():
    harness = Harness(node_count=3, audit_rate=1.0, audit_deadline_s=1000.0)
    for node_id in harness.stage.members:
        harness.submit(node_id)
    for _ in range(10):
        while harness.count_tasks():
            harness.report("unanswered")
        harness.advance(300)
    assert not harness.audits.get_outcomes().expired_ids


def test_only_the_referee_can_leave_credit_unverified_and_never_for_an_invalid_task():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    for outcome in ["missing_step"] * 2 + ["unable"] * 5:
        harness.report(outcome)
        harness.advance(0 if harness.count_tasks() else 100)
    outcomes = harness.audits.get_outcomes()
    assert (outcomes.expired_ids, outcomes.unverified_ids) == ([SUBJECT_ID], [])


def test_referee_is_told_to_retain_the_step_of_an_absent_nodes_audit():
    harness = Harness(audit_rate=1.0)
    harness.set_step(7)
    harness.submit()
    del harness.stage.members[SUBJECT_ID]
    harness.report("unanswered")
    harness.set_step(500)
    harness.save_step()
    assert (REFEREE_ID, RetainSteps(1, [7])) in harness.sent


def test_undecided_dispute_holds_at_most_two_saves():
    """A hold is longer than the step interval, which follows the save time, so endless holds would compound."""
    harness = Harness(audit_rate=1.0)
    harness.set_step(0)
    harness.submit()
    harness.report("failed")
    holds = []
    for _ in range(4):
        harness.audits.on_round_started(b"round", {})
        holds.append(harness.audits.is_blocking())
        harness.save_step(has_work=False)
    assert holds == [True, True, False, False]
    assert harness.audits.excluded_ids == {SUBJECT_ID}


def test_second_update_cannot_inherit_the_pass_of_its_sequence():
    harness = Harness(audit_rate=1.0)
    update = harness.submit()
    harness.report("passed")
    assert harness.audits.on_submitted(update)
    with pytest.raises(ProtocolError, match="two updates with sequence=0"):
        harness.audits.on_submitted(SubmittedUpdate(SUBJECT_ID, b"forged", update.header))


def test_second_update_cannot_inherit_a_saved_pass_after_a_failover():
    harness = Harness(audit_rate=1.0)
    update = harness.submit()
    harness.report("passed")
    harness.save_step(has_work=False)
    harness.start_scheduler()
    with pytest.raises(ProtocolError, match="two updates with sequence=0"):
        harness.audits.on_submitted(SubmittedUpdate(SUBJECT_ID, b"forged", update.header))
    assert harness.audits.on_submitted(update)


def pass_audits(harness):
    """Audit one update of each node. Return the audited node by auditor, and the assignments of rechecks."""
    subject_ids, rechecks = {}, []
    for node_id in harness.stage.members:
        harness.submit(node_id)
    while harness.count_tasks():
        assignment = harness.pop_task()
        if isinstance(assignment[1].task, RecheckTask):
            rechecks.append(assignment)
        else:
            auditor_id, task = harness.report("passed", assignment)
            subject_ids.setdefault(auditor_id, task.node_id)
    return subject_ids, rechecks


def pass_rechecks(harness, rechecks):
    """Return the rechecked auditors."""
    auditor_ids = set()
    while rechecks:
        assert len(rechecks) <= audit_rechecks.MAX_OPEN_COUNT // 2
        auditor_ids.add(harness.report("passed", rechecks.pop(0))[1].node_id)
        rechecks += [harness.pop_task() for _ in range(harness.count_tasks())]
    return auditor_ids


def test_rechecks_wait_for_a_busy_referee_with_their_evidence(monkeypatch):
    monkeypatch.setattr(audit_rechecks, "MAX_LARGE_STAGE_WAITING_COUNT", 256)
    harness = Harness(node_count=100, audit_rate=1.0)
    subject_ids, rechecks = pass_audits(harness)
    harness.save_step()
    assert len(subject_ids) > 50 and all(map(harness.get_pins, subject_ids.values()))
    for assignment in rechecks:
        harness.report("deferred", assignment)
    harness.advance(5)
    assert pass_rechecks(harness, [harness.pop_task() for _ in rechecks]) == subject_ids.keys()
    assert not any(map(harness.get_pins, subject_ids.values()))


@pytest.mark.parametrize("cause", ["full queue", "draining holder"])
def test_recheck_that_cannot_wait_is_replaced_by_a_later_one(monkeypatch, cause):
    monkeypatch.setattr(sampling, "RECHECK_RATE", 0.0)
    monkeypatch.setattr(audit_rechecks, "MAX_LARGE_STAGE_WAITING_COUNT", 4 if cause == "full queue" else 256)
    harness = Harness(node_count=40, audit_rate=1.0)
    subject_ids, rechecks = pass_audits(harness)
    for is_accepting in (cause == "full queue", True):
        for member in harness.stage.members.values():
            member.is_accepting = is_accepting
        harness.save_step()
    assert sum(bool(harness.get_pins(node_id)) for node_id in harness.stage.members) <= len(rechecks) + 4
    rechecked_ids = pass_rechecks(harness, rechecks)
    assert rechecked_ids < subject_ids.keys()
    for _ in range(12):
        rechecked_ids |= pass_rechecks(harness, pass_audits(harness)[1])
    assert rechecked_ids == harness.stage.members.keys()


def start_screened_round(harness):
    update = harness.submit()
    harness.sent.clear()
    harness.audits.on_round_started(b"round", {SUBJECT_ID: [update]})
    assert harness.audits.is_blocking()


def test_screen_holds_the_save_until_it_passes_or_its_wait_ends():
    harness = Harness(screening=True, audit_rate=0.0)
    start_screened_round(harness)
    assert isinstance(harness.report("passed")[1], ScreenTask)
    assert not harness.audits.is_blocking()
    start_screened_round(harness)
    harness.advance(2)
    assert not harness.audits.is_blocking() and not harness.audits.excluded_ids


def test_alarm_holds_the_save_for_a_bounded_time_and_then_excludes():
    harness = Harness(screening=True, audit_rate=0.0)
    start_screened_round(harness)
    harness.report("failed")
    verifier_id, assignment = harness.pop_task()
    assert (verifier_id, assignment.task.hop_index, assignment.is_urgent) == (REFEREE_ID, 0, True)
    harness.advance(2)
    assert harness.audits.is_blocking() and not harness.audits.excluded_ids
    harness.advance(5)
    assert not harness.audits.is_blocking() and harness.audits.excluded_ids == {SUBJECT_ID}


@pytest.mark.parametrize(("outcome", "expected_ids"), [("passed", set()), ("failed", {SUBJECT_ID})])
def test_another_peer_decides_whether_a_suspect_works_while_the_referee_is_late(outcome, expected_ids):
    harness = Harness(audit_rate=1.0)
    harness.submit()
    reporter_id, _ = harness.report("failed")
    dispute = harness.pop_task()
    harness.advance(5)
    assert harness.report(outcome)[0] not in (reporter_id, REFEREE_ID)
    assert harness.audits.excluded_ids == expected_ids and not harness.audits.get_outcomes().passes
    harness.report("passed", dispute)
    assert [item.auditor_id for item in harness.audits.get_outcomes().passes] == [REFEREE_ID]


def test_screener_is_not_blamed_for_a_forged_receipt_in_its_subjects_record():
    harness = Harness(screening=True, audit_rate=0.0)
    start_screened_round(harness)
    verifier_id, assignment = harness.pop_task()
    forged = ReceiptTask(101, harness.signers[SUBJECT_ID].sign(Attestation(0, b"", b"", b"")), b"")
    harness.audits.handle(verifier_id, AuditReport(assignment.task_id, 1, Verdict("passed", neighbour_tasks=[forged])))
    assert not harness.audits.is_blocking() and not harness.sent


def test_alarm_holds_no_save_while_no_referee_is_available():
    harness = Harness(screening=True, screen_interval_hops=10**9, audit_rate=0.0)
    start_screened_round(harness)
    harness.stage.is_referee_available = False
    harness.report("failed")
    assert harness.audits.suspect_ids == {SUBJECT_ID} and not harness.audits.is_blocking()
    assert harness.pop_task()[0] == REFEREE_ID
    harness.advance(0.1)
    harness.report("passed")  # the second opinion
    assert harness.audits.suspect_ids == set()


def test_alarms_cannot_hold_one_step_without_end():
    harness = Harness(screening=True, audit_rate=0.0)
    blocking_counts = []
    for _ in range(6):
        start_screened_round(harness)
        harness.report("failed")
        harness.advance(2)
        blocking_counts.append(harness.audits.is_blocking())
        harness.report("unable")
        harness.advance(6)
    assert blocking_counts == [True] * 3 + [False] * 3


def test_referee_that_reaches_nobody_does_not_unwire_the_stage():
    harness = Harness(audit_rate=1.0)
    for node_id in harness.stage.members:
        harness.submit(node_id)
    while harness.count_tasks():
        harness.report("unanswered")
    assert not harness.audits.excluded_ids


@pytest.mark.parametrize(("extra_steps", "is_for_referee"), [(0, False), (1, True)])
def test_audit_that_no_replica_can_replay_goes_to_the_referee(extra_steps, is_for_referee):
    harness = Harness(audit_rate=1.0)
    for member in harness.stage.members.values():
        member.step = 100
    harness.set_step(4)
    harness.submit()
    harness.set_step(4 + harness.stage.config.revertible_step_count + extra_steps)
    harness.report("deferred")
    assert (harness.pop_task()[0] == REFEREE_ID) == is_for_referee


def test_audits_of_one_subject_queue_for_its_uplink():
    harness = Harness(audit_rate=1.0)
    for _ in range(5):
        harness.submit()
    assert harness.count_tasks() == 2
    for _ in range(20):
        while harness.count_tasks():
            harness.report("passed")
        harness.advance(1)
    assert len(harness.audits.get_outcomes().passes) == 5


def test_oldest_queued_audit_takes_a_free_slot():
    harness = Harness(node_count=3, audit_rate=1.0)
    updates = [harness.submit() for _ in range(3)]
    harness.report("passed")
    harness.sent.clear()
    harness.submit()
    harness.advance(1)
    assert [harness.pop_task()[1].task.update_id for _ in range(harness.count_tasks())] == [updates[2].update_id]


def test_queued_update_audits_do_not_displace_a_tile_audit():
    harness = Harness(audit_rate=1.0)
    updates = [harness.submit() for _ in range(5)]
    harness.audits.on_round_started(b"round", {SUBJECT_ID: updates})
    harness.sent.clear()
    statement = AggregateStatement(b"round", 1, 0, pack_ids([SUBJECT_ID]), b"inputs", b"", b"state", b"payload")
    harness.audits.on_aggregates(b"round", [harness.signers[SUBJECT_ID].sign(statement)])
    assert isinstance(harness.pop_task()[1].task, TileTask)


@pytest.mark.parametrize(("errors", "expected_is_sampled"), [((0.3, 0.3), True), ((0.3, 0.05, 0.3), False)])
def test_consecutive_unusual_screens_sample_the_next_update(errors, expected_is_sampled):
    harness = Harness(screening=True, screen_interval_hops=10**9, audit_rate=1e-9, probation_audit_rate=0.0)
    for error in errors:
        start_screened_round(harness)
        harness.report("passed", screen_activation=error)
    assert harness.submit().is_sampled == expected_is_sampled


def test_withheld_evidence_voids_the_escrow_and_unsaved_work_and_repeats_cost_more():
    harness, until_steps = Harness(audit_rate=1.0), []
    harness.sample_updates(2)
    for _ in range(3):
        harness.submit()
        harness.report("withheld")
        assert not harness.audits.get_outcomes().expired_ids, "an auditor's word costs nothing"
        harness.report("withheld")
        assert harness.audits.excluded_ids == {SUBJECT_ID} and not harness.is_allowed("wire")
        until_steps.append(harness.audits.get_outcomes().penalties[0].until_step - harness.stage.state.step)
        harness.save_step(has_work=False)
        harness.save_step()
        harness.start_scheduler()
    assert until_steps == [2, 4, 8]
    assert (harness.get_credit().final, harness.get_credit().pending, harness.get_credit().void) == (0, 0, 5)


def test_forfeited_update_is_neither_audited_again_nor_admitted():
    harness = Harness(node_count=3, audit_rate=1.0)
    update = harness.submit()
    harness.report("withheld")
    with pytest.raises(UnavailableError, match="forfeited"):  # a new session repeats it before the forfeiture is saved
        harness.audits.on_submitted(update)
    harness.save_step(has_work=False)
    assert not harness.audits.on_submitted(update) and not harness.count_tasks()
    admission = admit_updates(harness.stage.state, 1, harness.stage.members.values())[SUBJECT_ID]
    assert (admission.admitted, admission.refused_hops) == ([], {"forfeited": 1})


def test_after_an_abandoned_audit_no_work_is_admitted_until_one_passes():
    harness = Harness(node_count=3, audit_rate=1.0)
    harness.submit()
    harness.report("withheld")
    harness.save_step(has_work=False)
    harness.start_scheduler()
    harness.submit()
    harness.advance(1)
    assert harness.audits.excluded_ids == {SUBJECT_ID}
    harness.report("passed")
    assert not harness.audits.excluded_ids
    harness.save_step()
    harness.submit()
    harness.advance(1)
    assert harness.count_tasks() and not harness.audits.excluded_ids


def test_failover_neither_restarts_nor_shortens_the_deadline():
    harness = Harness(audit_rate=1.0, audit_deadline_s=1000.0)
    harness.submit()
    harness.save_step()
    harness.set_step(5000)  # steps during which the audit waited for a verifier
    del harness.stage.members[SUBJECT_ID]
    harness.advance(600)
    harness.save_step()
    harness.stage.now += 5000  # the lab is down
    harness.start_scheduler()
    harness.advance(399)
    assert not harness.audits.get_outcomes().expired_ids
    harness.advance(2)
    assert harness.audits.get_outcomes().expired_ids == [SUBJECT_ID]


def test_deadline_stands_still_while_the_lab_reaches_no_worker():
    harness = Harness(audit_rate=1.0, audit_deadline_s=1000.0)
    harness.submit()
    harness.stage.members.clear()
    harness.advance(5000)
    assert not harness.audits.get_outcomes().last_sequences


def test_audit_abandoned_before_its_update_is_saved_survives_a_failover_and_holds_the_escrow():
    harness = Harness(audit_rate=0.5, audit_deadline_s=1000.0, holding_steps=4)
    harness.sample_updates(3)
    while not harness.submit().is_sampled:
        harness.save_step()
    credit = harness.get_credit()
    del harness.stage.members[SUBJECT_ID]
    for _ in range(8):
        harness.save_step()
    harness.start_scheduler()
    harness.advance(1001)
    harness.save_step()
    assert credit.pending and (harness.get_credit().final, harness.get_credit().void) == (credit.final, credit.pending)


def test_reopened_audit_goes_to_a_peer():
    harness = Harness(audit_rate=1.0)
    harness.submit(hop_count=3)
    harness.save_step()
    harness.start_scheduler()
    harness.advance(1)
    assert harness.report("passed")[0] != REFEREE_ID
    assert [item.hop_count for item in harness.audits.get_outcomes().passes] == [3]


def report_missing_step(harness):
    for _ in range(5):
        assert not harness.audits.get_outcomes().unverified_ids, "the holder may serve the step to a later attempt"
        harness.sent = [item for item in harness.sent if item[0] == REFEREE_ID]
        harness.report("missing_step")
        harness.advance(100)


def test_audit_that_can_never_be_verified_pays_nothing_and_costs_no_duty():
    harness = Harness(node_count=3, audit_rate=1.0)
    harness.sample_updates(2)
    update = harness.submit()
    report_missing_step(harness)
    harness.save_step()
    credit, ledger = harness.get_credit(), harness.stage.state.ledger
    assert (credit.final, credit.pending, credit.void, ledger.get_unverified_credit(SUBJECT_ID)) == (0, 0, 3, 3)
    assert update.update_id not in harness.get_pins() and harness.is_allowed("wire")


@pytest.mark.parametrize("referee_outcome", [None, "deferred", "unanswered"])
def test_node_that_leaves_is_never_paid_and_is_listed_only_if_the_referee_delayed_it(referee_outcome):
    harness = Harness(node_count=4, audit_rate=1.0, audit_deadline_s=1000.0)
    harness.submit()
    harness.report("failed")
    harness.report(referee_outcome) if referee_outcome else harness.advance(100)
    harness.save_step()
    del harness.stage.members[SUBJECT_ID]
    harness.start_scheduler()
    harness.advance(1001)
    harness.save_step()
    unverified_credit = harness.stage.state.ledger.get_unverified_credit(SUBJECT_ID)
    assert (harness.get_credit().void, unverified_credit) == (1, int(referee_outcome != "unanswered"))


def test_dispute_that_the_referee_can_never_verify_ends_the_exclusion():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    harness.report("failed")
    assert harness.audits.excluded_ids == {SUBJECT_ID}
    report_missing_step(harness)
    assert not harness.audits.excluded_ids and harness.audits.get_outcomes().unverified_ids == [SUBJECT_ID]


@pytest.mark.parametrize("is_saved_first", [False, True])
def test_small_mismatch_voids_only_its_update_and_raises_the_rate(is_saved_first):
    harness = Harness(probation_audit_rate=0.0)
    harness.sample_updates(20)
    while not harness.submit().is_sampled:
        harness.save_step()
    assignment = harness.pop_task()
    if is_saved_first:
        harness.save_step()
    harness.report("failed", assignment, is_small_mismatch=True)
    assert not harness.audits.get_outcomes().mismatches, "an auditor's word costs nothing"
    harness.report("failed", is_small_mismatch=True)
    harness.save_step()
    harness.start_scheduler()
    assert (harness.get_credit().void, harness.get_credit().open_audit_count) == (1, 0)
    assert harness.audits.sampler.get_update_rate(SUBJECT_ID, 1) == sampling.SUSPECT_RATE


def test_update_with_a_mismatch_is_refused_also_after_a_failover():
    harness = Harness(audit_rate=1.0, arithmetic="inexact")
    update, state = harness.submit(), harness.stage.state
    for _ in range(2):
        harness.report("failed", is_small_mismatch=True)
    assert admit_updates(state, 1, harness.stage.members.values())[SUBJECT_ID].refused_hops == {"mismatch": 1}
    state.apply_entry(AuditsRecorded(1, harness.audits.get_urgent_outcomes(), False))
    harness.start_scheduler()
    harness.audits.on_submitted(resubmitted := SubmittedUpdate(SUBJECT_ID, update.update_id, update.header))
    assert resubmitted.is_mismatched and not harness.count_tasks()


@pytest.mark.parametrize(("outcome", "is_wired"), [("passed", True), ("withheld", False)])
def test_update_that_is_in_an_offset_but_was_never_submitted_is_replayed(outcome, is_wired):
    harness = Harness(node_count=3, audit_rate=1.0)
    harness.save_step()
    header, signer = harness.submit().header, harness.signers[SUBJECT_ID]
    submitted, hidden = (signer.sign(replace(header, sequence=sequence)) for sequence in (10, 11))
    harness.audits.on_submitted(SubmittedUpdate(SUBJECT_ID, encode_blob(submitted).root, submitted.read(UpdateHeader)))
    forged = replace(signer.sign(replace(header, sequence=12)), signature=bytes(64))
    for headers in ([submitted, forged], [submitted, hidden]):
        verifier_id, assignment = harness.pop_task()
        harness.audits.handle(
            verifier_id, AuditReport(assignment.task_id, 1, Verdict("passed", offset_headers=headers))
        )
    assert harness.report(outcome)[1] == UpdateTask(SUBJECT_ID, encode_blob(hidden).root)
    assert harness.is_allowed("wire") == is_wired and not harness.count_tasks()


@pytest.mark.parametrize(("delay_s", "expected_ids"), [(0.0, []), (12.0, [SUBJECT_ID])])
def test_slow_replies_within_the_timeout_count_towards_the_settlement_deadline(delay_s, expected_ids):
    """Each task takes 14 s. Without delay_s, the verifiers are the slow ones, and the run waits for them."""
    harness = Harness(audit_rate=1.0)
    for _ in range(40):
        harness.submit()
    harness.save_step()
    harness.stage.state.apply_entry(TrainingEnded())
    harness.audits.on_training_ended()
    for _ in range(8):
        assignments = [harness.pop_task() for _ in range(harness.count_tasks())]
        harness.advance(14)
        for assignment in assignments:
            harness.report("passed", assignment, delay_s=delay_s)
        harness.advance(0.3)
    harness.advance(14)
    assert harness.audits.get_outcomes().unverified_ids == expected_ids


@pytest.mark.parametrize(
    ("hop_count", "saved_count", "expected_steps"),
    [(1, 20, [0, 3]), (8, 20, [0, 2, 4]), (16, 20, [0, 1, 2, 3, 4]), (1, 0, [0, 1, 2, 3, 4])],
)
def test_established_node_with_little_work_skips_some_screens(hop_count, saved_count, expected_steps):
    harness = Harness(screening=True, screen_interval_hops=10**9, audit_rate=0.0)
    harness.sample_updates(saved_count)
    steps = []
    for step in range(5):
        harness.submit(hop_count=hop_count)
        harness.audits.on_round_started(b"round", {})
        while harness.count_tasks():
            steps += [step] * isinstance(harness.report("passed")[1], ScreenTask)
        harness.save_step()
    assert steps == expected_steps


def test_unanswered_screen_checks_the_screened_update_and_a_reconnect_does_not_end_that():
    harness = Harness(screening=True, screen_interval_hops=10**9, audit_rate=1e-9, probation_audit_rate=0.0)
    start_screened_round(harness)
    member = harness.stage.members.pop(SUBJECT_ID)
    _, screen = harness.report("unanswered")
    harness.advance(1)
    harness.stage.members[SUBJECT_ID] = member
    harness.advance(1)
    assert harness.report("withheld")[1] == UpdateTask(SUBJECT_ID, screen.update_id)
    assert harness.is_allowed("base_rate"), "an auditor's word costs nothing"
    harness.report("withheld")
    assert not harness.is_allowed("base_rate") and not harness.audits.get_outcomes().expired_ids


@pytest.mark.parametrize(("errors", "expected_index"), [({"screen_gradient": 1.0}, 0), ({"screen_update": 1.0}, None)])
def test_reason_text_does_not_select_what_an_alarm_disputes(errors, expected_index):
    harness = Harness(screening=True, screen_interval_hops=10**9, audit_rate=0.0)
    start_screened_round(harness)
    harness.report("failed", reason="screen_update" if expected_index == 0 else "", **errors)
    assert harness.pop_task()[1].task.hop_index == expected_index


def test_aggregator_that_withholds_tiles_leaves_the_round_and_loses_the_duty_for_long_only_if_it_repeats_that():
    harness, step_counts = Harness(audit_rate=1.0), []
    for _ in range(4):
        start_step, round_id = harness.stage.state.step, b"round %d" % len(step_counts)
        harness.audits.on_round_started(round_id, {})
        statements = [AggregateStatement(round_id, 1, index, b"", b"inputs", b"", b"", b"") for index in range(2)]
        harness.audits.on_aggregates(round_id, list(map(harness.signers[SUBJECT_ID].sign, statements)))
        assignments = [harness.pop_task() for _ in statements]
        for assignment in assignments:  # one crash loses both tiles, whose verdicts arrive in different steps
            harness.report("withheld", assignment)
            harness.report("withheld")
            assert harness.audits.excluded_ids == {SUBJECT_ID}
            harness.save_step()
        harness.start_scheduler()
        while not harness.is_allowed("aggregate"):
            assert harness.is_allowed("wire")
            harness.save_step()
        step_counts.append(harness.stage.state.step - start_step)
    assert step_counts == [10, 40, 160, 640]


def test_aggregator_cannot_outlast_the_check_of_its_tile():
    harness = Harness(audit_rate=1.0)
    harness.audits.on_round_started(b"round", {})
    statement = AggregateStatement(b"round", 1, 0, b"", b"inputs", b"", b"state", b"payload")
    harness.audits.on_aggregates(b"round", [harness.signers[SUBJECT_ID].sign(statement)])
    assert harness.sent[-2][1].inputs_roots == [b"inputs"]
    for outcome in ("unanswered", "unanswered", "withheld"):
        for _ in range(3):
            harness.save_step()
        harness.report(outcome)
    assert not harness.is_allowed("aggregate") and harness.sent[-1][1].inputs_roots == []


def test_settlement_waits_for_the_referee_but_not_long_for_an_absent_node():
    harness = Harness(node_count=3, audit_rate=1.0)
    state = harness.stage.state
    for node_id in (SUBJECT_ID, 101):
        harness.submit(node_id)
    harness.save_step()
    state.apply_entry(TrainingEnded())
    harness.audits.on_training_ended()
    del harness.stage.members[101]
    harness.advance(10_000)
    assert harness.audits.get_outcomes().unverified_ids == [101] and not harness.audits.is_settled()
    harness.sent.clear()
    harness.audits.on_referee_started()
    harness.report("passed")
    assert not harness.audits.is_settled()
    state.apply_entry(entry := AuditsRecorded(1, harness.audits.get_outcomes(), False))
    harness.audits.on_outcomes_recorded(entry.audits)
    assert harness.audits.is_settled()
    state.apply_entry(RunFinished())
    assert [astuple(harness.get_credit(node_id))[:3] for node_id in (SUBJECT_ID, 101)] == [(1, 0, 0), (0, 0, 1)]


def test_node_that_stalls_every_verifier_delays_the_settlement_by_a_bounded_time():
    harness = Harness(audit_rate=1.0)
    for _ in range(20):
        harness.submit()
    harness.save_step()
    harness.stage.state.apply_entry(TrainingEnded())
    harness.audits.on_training_ended()
    assignments = []
    for second in range(80):
        new_assignments = [harness.pop_task() for _ in range(harness.count_tasks())]
        assignments += [(second + item[1].timeout_s, item) for item in new_assignments]
        for _, assignment in (item for item in assignments if item[0] == second):
            harness.report("unanswered", assignment)
        harness.advance(1)
    assert harness.audits.get_outcomes().unverified_ids == [SUBJECT_ID]


def run_settlement_with_late_replies(update_count):
    """The first attempt of each audit times out, and its retry passes. Return the outcomes after 80 s."""
    harness = Harness(node_count=3, audit_rate=1.0)
    for _ in range(update_count):
        harness.submit()
    harness.save_step()
    harness.stage.state.apply_entry(TrainingEnded())
    harness.audits.on_training_ended()
    reports, attempted_ids = [], set()
    for second in range(80):
        while harness.count_tasks():
            _, assignment = item = harness.pop_task()
            if assignment.task_id in attempted_ids:
                reports.append((second, "passed", item))
            else:
                reports.append((second + assignment.timeout_s, "unanswered", item))
            attempted_ids.add(assignment.task_id)
        for _, outcome, item in (report for report in reports if report[0] == second):
            harness.report(outcome, item)
        harness.advance(1)
    return harness.audits.get_outcomes()


def test_audits_of_one_node_share_the_settlement_deadline():
    outcomes = run_settlement_with_late_replies(20)
    assert outcomes.passes and outcomes.unverified_ids == [SUBJECT_ID] and not outcomes.expired_ids


def test_concurrent_timeouts_count_once_towards_the_settlement_deadline():
    outcomes = run_settlement_with_late_replies(6)
    assert len(outcomes.passes) == 6 and not outcomes.last_sequences


def test_report_of_an_auditor_that_has_just_left_counts():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    assignment = harness.pop_task()
    del harness.stage.members[assignment[0]]
    harness.report("passed", assignment)
    assert harness.audits.get_outcomes().passes


def test_subject_that_serves_only_the_referee_cannot_discredit_its_screeners():
    harness = Harness(node_count=4, screening=True, screen_interval_hops=10**9, audit_rate=0.0)
    for _ in range(10):
        start_screened_round(harness)
        assert harness.report("withheld")[0] == 103
        harness.report("passed")


def test_transition_table_has_one_row_for_each_report_and_no_unused_action():
    keys = [key for key, _ in transitions.expand_rules()]
    assert len(keys) == len(set(keys))
    reports = (*get_args(Outcome), "mismatch", "timeout", "dismissed")
    assert set(itertools.product(get_args(transitions.Kind), transitions.ASSIGNED, reports)) <= set(keys)
    assert {action for rule in transitions.RULES for action in rule.actions} == set(get_args(transitions.Action))


def test_no_report_of_a_peer_costs_the_subject_anything():
    costly_actions = {"forfeit_credit", "mark_unverified", "mark_overdue", "record_mismatch", "penalize_withholding"}
    for (_, state, event), transition in transitions.TRANSITIONS.items():
        if state == "peer" and not event.startswith("deadline"):
            assert costly_actions.isdisjoint(transition.actions)
