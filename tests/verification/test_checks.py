"""The life of a check at its supervisor: verifiers, disputes, holds and failovers."""

from typing import get_args
from unittest import mock

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.audit.check_table import MAX_BACKLOG_STEPS, REFEREE_SLOT_COUNT, ROUTE_COUNT, CheckTable
from swarmpipe.coordinator.audit.tile_replays import TileReplays
from swarmpipe.coordinator.supervisor.outcome_recorder import OutcomeRecorder
from swarmpipe.protocol.audit_messages import (
    ACCUSATION_STEPS,
    MAX_EXTENSION_COUNT,
    MAX_OPEN_TASKS,
    AuditReport,
    CheckForfeited,
    ContributionTask,
    Forfeit,
    Outcome,
    TileTask,
    Verdict,
)
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.work import AggregateStatement, ContributionStatement, UpdateHeader
from swarmpipe.runlog.entries import Flag, NodesFlagged, NodesMoved, RunFinished, TrainingEnded
from swarmpipe.runlog.reducers.entry import apply_entry
from swarmpipe.runtime.errors import ProtocolError
from tests.verification.audit_harness import SUBJECT_ID, Harness

MAX_BACKLOG_COUNT = MAX_BACKLOG_STEPS * Harness().stage.config.optimizer.local_steps


@pytest.fixture
def harness():
    return Harness(audit_rate=1.0)


@pytest.fixture
def small_harness():
    """No replica may audit the subject, so the referee does."""
    return Harness(node_count=3, audit_rate=1.0)


@pytest.mark.parametrize("reachability", ["open", "punchable", "relayed"])
def test_auditors_have_another_host_and_account_whatever_reachability_the_subject_declares(harness, reachability):
    for node_id, value in ((SUBJECT_ID, reachability), (103, "relayed")):
        harness.members[node_id].contact = Contact(node_id, "", 0, value)
    verifier_ids = set()
    for _ in range(40):
        harness.submit()
        verifier_ids.update(harness.report_all("passed"))
    assert verifier_ids == {103, 104, 105}


def test_pass_counts_only_after_its_sampled_second_replay_and_keeps_the_evidence_until_it_is_logged(harness):
    update = harness.submit(hop_count=3)
    first_id, _ = harness.report("passed")
    assert harness.list_results() == []
    second_id, _ = harness.report("passed")
    assert first_id != second_id and harness.get_retention().checked_ids == [update.update_id]
    harness.save_step()
    assert [harness.get_credit(node_id).pending for node_id in (SUBJECT_ID, first_id, second_id)] == [3, 3, 3]
    assert not harness.get_retention().checked_ids and not harness.audits.get_outcomes().checks


def test_referee_decides_between_different_witnesses_and_only_the_true_one_is_paid(harness):
    harness.submit()
    lazy_id, _ = harness.report("passed", witness=b"guess")
    honest_id, _ = harness.report("passed")
    verifier_id, assignment = harness.pop_task()
    assert (verifier_id, [item.signer_id for item in assignment.attestations]) == (REFEREE_ID, [lazy_id, honest_id])
    harness.report("passed", (verifier_id, assignment))
    assert [result.auditor_ids for result in harness.list_results()] == [[honest_id]]


def test_only_the_assigned_auditor_can_report_and_it_must_attest(harness):
    harness.submit()
    verifier_id, assignment = harness.pop_task()
    harness.report("passed", (SUBJECT_ID, assignment))
    for outcome in ("passed", "failed"):
        with pytest.raises(ProtocolError, match="lacks its attestation"):
            harness.audits.handle(verifier_id, AuditReport(assignment.task_id, 1, Verdict(outcome)))
    assert not (harness.list_results() or harness.count_tasks() or harness.audits.excluded_ids)


def test_report_of_an_auditor_that_has_just_left_counts(harness):
    harness.submit()
    assignment = harness.pop_task()
    del harness.members[assignment[0]]
    harness.report("passed", assignment)
    harness.report("passed")
    assert assignment[0] in harness.list_results()[0].auditor_ids


def test_accusation_suspends_the_subject_until_the_referee_refutes_it_and_is_not_paid(harness):
    harness.submit()
    harness.report("failed")
    assert harness.audits.excluded_ids == {SUBJECT_ID} and not harness.list_admitted()
    assert harness.report_all("passed") == [REFEREE_ID]
    assert not harness.audits.excluded_ids and harness.list_results()[0].auditor_ids == []


def test_convicted_node_stays_a_suspect_until_its_flag_is_logged(harness):
    harness.submit()
    harness.report_all("failed")
    harness.advance(1)
    assert harness.audits.excluded_ids == {SUBJECT_ID}
    apply_entry(harness.stage.state, NodesFlagged([Flag(SUBJECT_ID, "", b"")]))
    harness.audits.follow_log()
    assert not harness.audits.excluded_ids and not harness.audits.get_outcomes().checks


def start_round(harness, contributors):
    plan = mock.MagicMock(
        is_sketched=False, round_id=b"round", contributors=contributors, schedule=mock.Mock(timeout_s=1.0)
    )
    harness.audits.follow_replays(
        replays := TileReplays(harness.stage, harness.offenses, plan, harness.members, 1e6, {})
    )
    return replays


def publish_tile(harness, aggregator_id):
    start_round(harness, {})
    statement = AggregateStatement(b"round", 1, 0, b"", b"inputs", b"", b"state", b"payload")
    harness.audits.on_aggregates(b"round", [harness.signers[aggregator_id].sign(statement)])


def test_referee_gets_the_checks_of_a_subject_one_at_a_time_and_in_order(small_harness):
    updates = [small_harness.submit() for _ in range(7)]
    publish_tile(small_harness, SUBJECT_ID)
    tasks = []
    for _ in range(8):
        assert small_harness.count_tasks() == 1
        small_harness.advance(10)
        tasks.append(small_harness.report("passed")[1])
    assert isinstance(tasks.pop(), TileTask) and not small_harness.audits.excluded_ids
    assert [task.get_evidence_id() for task in tasks] == [update.update_id for update in updates]


def test_dispute_does_not_wait_for_another_check_at_the_referee(harness):
    for outcome in ("deferred", "failed"):
        harness.submit()
        harness.report(outcome)
        assert harness.pop_task()[0] == REFEREE_ID


def open_update_check(harness):
    harness.submit()


def open_receipt_check(harness):
    harness.consume_receipt(harness.sign_receipt())
    harness.save_step(harness.stage.config.pipeline.max_staleness + 1)


def open_tile_check(harness):
    publish_tile(harness, SUBJECT_ID)


def start_tile_replay(harness, round_ids=(b"round",)):
    """Assign the replay of a tile of node 103, and return the statements of SUBJECT_ID's contribution to it."""
    update, members = harness.submit(), harness.members
    harness.report_all("passed")
    replays = start_round(harness, {SUBJECT_ID: [(update.update_id, 1)]})
    tile = AggregateStatement(b"round", 1, 0, pack_ids([SUBJECT_ID]), b"inputs", b"", b"state", b"payload")
    replays.start_replay(members[103], [harness.signers[103].sign(tile)])
    statements = [ContributionStatement(round_id, 0, [update.update_id], b"payload") for round_id in round_ids]
    return list(map(harness.signers[SUBJECT_ID].sign, statements))


def open_contribution_check(harness, round_ids=(b"round",), delay_steps=1):
    """Pass the replay of a tile to which SUBJECT_ID has contributed, and save delay_steps."""
    harness.report("passed", contributions=start_tile_replay(harness, round_ids))
    assert len(harness.get_retention().contributed_ids) == 1
    harness.save_step(delay_steps)


OTHER_OPENERS = [open_receipt_check, open_tile_check, open_contribution_check]


@pytest.mark.parametrize("open_check", OTHER_OPENERS)
def test_lazy_pass_of_any_other_statement_reaches_the_referee_after_a_second_replay(harness, open_check):
    harness.sample_updates(2)
    open_check(harness)
    auditor_ids = [harness.report(outcome)[0] for outcome in ("passed", "failed")]
    verifier_id, assignment = harness.pop_task()
    assert (verifier_id, [item.signer_id for item in assignment.attestations]) == (REFEREE_ID, auditor_ids)


@pytest.mark.parametrize("delay_steps", [1, 20])
def test_sampled_contribution_is_checked_after_a_failover(harness, delay_steps):
    open_contribution_check(harness, delay_steps=delay_steps)
    harness.start_scheduler()
    assert len(harness.get_retention().contributed_ids) == 1
    assert [type(harness.pop_task()[1].task) for _ in range(harness.count_tasks())] == [ContributionTask]


@pytest.mark.parametrize("round_ids", [[], [b"earlier round"]])
def test_auditor_must_return_exactly_the_sampled_contributions_to_its_tile(harness, round_ids):
    with pytest.raises(ProtocolError, match="the pass of a tile"):
        open_contribution_check(harness, round_ids)
    assert harness.count_tasks() == 1 and not harness.audits._replays.has_passed(103)


def forfeit_checks(harness):
    harness.report_all("withheld")
    harness.forfeit_checks()


def test_update_that_was_withdrawn_before_a_forfeiture_cannot_be_submitted_after_it(small_harness):
    small_harness.submit()
    small_harness.stage.state.config = Harness(audit_rate=0.0).stage.config
    update = small_harness.submit()
    small_harness.members[SUBJECT_ID].submitted.clear()  # Its session ends.
    forfeit_checks(small_harness)
    small_harness.record_outcomes()
    assert small_harness.resubmit(update.admission).refusal == "forfeited"


def test_reports_of_one_auditor_exclude_nobody(harness):
    harness.submit()
    assignment = harness.pop_task()
    for _ in range(3):
        harness.report("unanswered", assignment, has_progress=True)
    harness.advance(0)
    assert not harness.audits.excluded_ids


def test_repeated_forfeits_cost_the_duties_for_longer(harness):
    step_counts = []
    for _ in range(3):
        harness.submit()
        forfeit_checks(harness)
        step_counts.append(harness.audits.get_outcomes().penalties[0].until_step - harness.stage.state.step)
        harness.save_step(2)
        harness.start_scheduler()
    assert step_counts == [10, 20, 40]


def test_forfeited_update_is_neither_checked_again_nor_admitted(small_harness):
    small_harness.submit()
    forfeit_checks(small_harness)
    small_harness.record_outcomes()
    small_harness.start_scheduler()
    assert small_harness.resubmit(None).refusal == "forfeited" and not small_harness.count_tasks()


def test_second_update_cannot_inherit_the_pass_of_its_sequence(harness):
    update = harness.submit()
    harness.report_all("passed")
    harness.record_outcomes()
    harness.start_scheduler()
    header = replace(harness.submission.header.read(UpdateHeader), tiles_root=b"forged")
    harness.submission = replace(harness.submission, header=harness.signers[SUBJECT_ID].sign(header))
    with pytest.raises(ProtocolError, match="admission of another update"):
        harness.resubmit(update.admission)
    assert harness.resubmit(None).update_id == harness.pop_task()[1].task_id != update.update_id


def test_overdue_check_excludes_its_subject_until_it_is_answered(small_harness):
    small_harness.submit()
    small_harness.report("unanswered")
    assert small_harness.audits.excluded_ids == {SUBJECT_ID}
    small_harness.advance(5)
    small_harness.report("passed")
    assert not small_harness.audits.excluded_ids and small_harness.list_outcomes() == ["passed"]


def test_new_supervisor_gives_a_logged_check_to_a_peer(harness):
    update = harness.submit()
    _, first = harness.pop_task()
    harness.save_step()
    harness.start_scheduler()
    verifier_id, second = harness.pop_task()
    assert verifier_id != REFEREE_ID and (second.task, second.seed) == (first.task, first.seed)
    assert harness.get_retention().checked_ids == [update.update_id]


@pytest.mark.parametrize("outcome", ["deferred", None], ids=["deferred", "no report"])
def test_referee_that_fails_for_hours_voids_nothing(small_harness, outcome):
    harness = small_harness
    harness.submit()
    for _ in range(30):
        if harness.count_tasks():
            harness.report(outcome) if outcome else harness.pop_task()
        harness.advance(300)
    while not harness.count_tasks():
        harness.advance(1)
    harness.report("passed")
    assert harness.list_outcomes() == ["passed"]


@pytest.mark.parametrize("is_assigned", [True, False], ids=["lost assignment", "backoff"])
def test_restarted_referee_gets_its_tasks_again_at_once(small_harness, is_assigned):
    small_harness.submit()
    assignment = small_harness.pop_task()
    if not is_assigned:
        small_harness.report("deferred", assignment)
    small_harness.advance(0.5)
    assert not small_harness.count_tasks()
    small_harness.audits.on_referee_started()
    small_harness.advance(0)
    assert small_harness.report("passed") == (REFEREE_ID, assignment[1].task)


def test_auditor_keeps_a_check_whose_download_progresses_for_a_bounded_time(harness):
    harness.submit()
    assignment = harness.pop_task()
    for expected_count in (0, 0, 0, 1):
        harness.advance(assignment[1].timeout_s)
        harness.report("unanswered", assignment, has_progress=True)
        assert harness.count_tasks() == expected_count


def test_check_of_a_moved_node_is_kept_until_the_log_has_it():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    apply_entry(harness.stage.state, NodesMoved({SUBJECT_ID: 2}))
    harness.audits.follow_log()
    harness.record_outcomes()
    assert harness.get_credit().open_audit_count == 1 and not harness.audits.has_checks(SUBJECT_ID)


def test_update_with_many_hops_gets_the_time_that_a_lossy_link_needs(harness):
    harness.submit(hop_count=79)
    assert 60 <= harness.pop_task()[1].timeout_s <= 120


@pytest.mark.parametrize("outcome", get_args(Outcome))
@pytest.mark.parametrize("open_check", [open_update_check, *OTHER_OPENERS])
def test_no_report_of_a_peer_costs_the_subject_credit_or_duties(harness, open_check, outcome):
    harness.sample_updates(2)
    open_check(harness)
    for _ in range(8):
        while harness.count_tasks():
            if (assignment := harness.pop_task())[0] != REFEREE_ID:
                harness.report(outcome, assignment)
        harness.advance(100)
    harness.save_step()
    assert not harness.get_credit().void and SUBJECT_ID not in harness.stage.state.penalties.nodes


@pytest.mark.parametrize("is_disputed", [False, True])
def test_dispute_is_sent_to_the_log_without_the_delay_of_a_sample(harness, is_disputed):
    recorder, messages = OutcomeRecorder(harness.stage, harness.members, harness.audits), []
    harness.submit()
    if is_disputed:
        harness.report("failed")
    harness.advance(0.21)
    with mock.patch.object(harness.stage, "send", lambda _, message: messages.append(message)):
        recorder.tick()
    assert len(messages) == is_disputed


@pytest.mark.parametrize(("name", "value"), [("is_isolated", True), ("is_accepting", False)])
def test_minority_that_works_alone_never_audits_itself(name, value):
    harness = Harness(node_count=9, audit_rate=1.0)
    for node_id in (101, 102, 106, 107, 108):
        setattr(harness.members[node_id], name, value)
    harness.submit()
    for _ in range(3):
        assert harness.report("deferred")[0] == REFEREE_ID
        harness.advance(10)


@pytest.mark.parametrize("outcome", ["unanswered", "withheld", "missing_step", "deferred", None])
def test_subject_gets_one_peer_whose_word_pauses_nobody(harness, outcome):
    harness.submit()
    assignment = harness.pop_task()
    harness.report(outcome, assignment) if outcome else harness.advance(40)
    assert assignment[0] != REFEREE_ID and not harness.audits.excluded_ids
    assert harness.report_all("passed") == [REFEREE_ID] and harness.list_outcomes() == ["passed"]


@pytest.mark.parametrize(("outcome", "is_paused"), [("unanswered", True), ("withheld", True), ("deferred", False)])
def test_subject_that_serves_no_peer_for_a_timeout_is_paused_until_the_referee_passes_it(harness, outcome, is_paused):
    harness.submit()
    assignment = harness.pop_task()
    harness.advance(assignment[1].timeout_s)
    harness.report(outcome, assignment)
    assert harness.audits.excluded_ids == ({SUBJECT_ID} if is_paused else set())
    assert harness.report_all("passed") == [REFEREE_ID] and harness.list_outcomes() == ["passed"]
    assert not harness.audits.excluded_ids


def test_subject_cannot_keep_a_partners_pass_by_withholding_from_the_second_auditor(harness):
    harness.submit()
    harness.report("passed")
    harness.report_all("withheld")
    assert not harness.list_results() and harness.audits.excluded_ids == {SUBJECT_ID}


@pytest.mark.parametrize("is_held", [False, True])
def test_late_pass_of_the_peer_counts_only_until_the_check_is_held(harness, is_held):
    harness.audits.sampler.sample_attestation = lambda *_: False
    harness.submit()
    assignment = harness.pop_task()
    harness.advance(40)
    if is_held:
        harness.report("unanswered")
    harness.report("passed", assignment)
    assert [result.auditor_ids for result in harness.list_results()] == ([] if is_held else [[assignment[0]]])


def hold_check(harness, cause):
    if cause == "absence":
        harness.remove_member()
    else:
        harness.report_all(cause)
    for _ in range(2):
        harness.advance(100)
        harness.sent.clear()
    harness.record_outcomes()


@pytest.mark.parametrize("cause", ["absence", "unanswered", "withheld", "missing_step"])
@pytest.mark.parametrize("open_check", [open_update_check, *OTHER_OPENERS])
def test_unanswered_check_holds_the_escrow_through_failovers_and_the_finish_until_a_late_answer(open_check, cause):
    harness = Harness(audit_rate=1.0, holding_steps=4)
    harness.sample_updates(2)
    open_check(harness)
    hold_check(harness, cause)
    harness.save_step(10)
    if cause != "absence":
        harness.remove_member()
    for entry in (TrainingEnded(), RunFinished()):
        apply_entry(harness.stage.state, entry)
        harness.start_scheduler()
        harness.advance(1e7)
        assert harness.audits.is_settled()
    credit = harness.get_credit()
    assert credit.held == credit.pending > 0 == credit.void
    assert all(check.is_held for check in harness.stage.state.ledger.iterate_open_checks())
    harness.return_member()
    assert SUBJECT_ID in harness.audits.excluded_ids
    assert harness.get_retention().checked_ids and set(harness.report_all("passed")) == {REFEREE_ID}
    harness.record_outcomes()
    released = harness.get_credit()
    assert (released.final, released.pending, released.void) == (credit.final + credit.pending, 0, 0)


@pytest.mark.parametrize("open_check", [open_update_check, *OTHER_OPENERS])
def test_signed_forfeit_voids_the_escrow_and_ends_the_pause(harness, open_check):
    harness.sample_updates(2)
    open_check(harness)
    forfeit_checks(harness)
    assert harness.audits.excluded_ids == {SUBJECT_ID} and not harness.is_allowed("wire")
    (result,), final_credit = harness.list_results(), harness.get_credit().final
    assert result.forfeit.verify(Forfeit, harness.signers[SUBJECT_ID].public_key).check_id == result.check_id
    harness.save_step(2)
    credit = harness.get_credit()
    assert (credit.final, credit.pending) == (final_credit, 0) and credit.void and not harness.audits.excluded_ids


@pytest.mark.parametrize("outcome", [None, "failed", "unanswered"])
def test_forfeit_counts_only_after_the_subject_has_shown_the_referee_that_it_lacks_the_evidence(small_harness, outcome):
    update = small_harness.submit()
    if outcome:
        small_harness.report(outcome)
    forfeit = small_harness.signers[SUBJECT_ID].sign(Forfeit(update.update_id))
    small_harness.audits.handle(SUBJECT_ID, CheckForfeited(forfeit))
    assert not small_harness.list_results()


def test_checks_that_were_open_at_a_forfeit_do_not_lengthen_its_penalty(small_harness):
    def forfeit_check(update):
        small_harness.advance(70)
        small_harness.report_all("withheld")
        forfeit = small_harness.signers[SUBJECT_ID].sign(Forfeit(update.update_id))
        small_harness.audits.handle(SUBJECT_ID, CheckForfeited(forfeit))
        assert small_harness.list_outcomes() == ["forfeited"]
        small_harness.save_step()

    for update in [small_harness.submit() for _ in range(3)]:
        forfeit_check(update)
    small_harness.save_step(7)
    assert small_harness.is_allowed("wire")
    forfeit_check(small_harness.submit())
    small_harness.save_step(18)
    assert not small_harness.is_allowed("wire"), "a later check doubles the penalty"


def test_only_the_subject_can_forfeit(small_harness):
    update = small_harness.submit()
    small_harness.report("withheld")
    forfeit = small_harness.signers[101].sign(Forfeit(update.update_id))
    small_harness.audits.handle(101, CheckForfeited(forfeit))
    for sender_id in (101, SUBJECT_ID):
        with pytest.raises(ProtocolError):
            small_harness.audits.handle(sender_id, CheckForfeited(replace(forfeit, signer_id=SUBJECT_ID)))
    assert not small_harness.list_results()


def test_referee_changes_its_route_after_each_silence(small_harness):
    small_harness.submit()
    proxy_ids = []
    for _ in range(3):
        proxy_ids.append((assignment := small_harness.pop_task())[1].proxy_id)
        small_harness.report("unanswered", assignment)
        small_harness.advance(10)
    assert list(map(bool, proxy_ids)) == [False, True, False]


def test_concurrent_silences_on_one_route_change_it_once(harness):
    for _ in range(2):
        harness.submit()
        harness.remove_member(harness.report("failed")[0])
        harness.report("deferred")
    harness.advance(10)
    assignments = [harness.pop_task() for _ in range(2)]
    for assignment in assignments:
        harness.report("unanswered", assignment)
    harness.advance(10)
    assert harness.pop_task()[1].proxy_id


@pytest.mark.parametrize("cause", ["absence", "unanswered"])
def test_held_check_adds_few_events_to_the_log(harness, cause):
    harness.submit()
    hold_check(harness, cause)
    event_count = 0
    for _ in range(999):
        harness.advance(1)
        harness.report_all("unanswered")
        event_count += len(harness.audits.get_outcomes().checks)
        harness.record_outcomes()
    assert event_count <= 30 and harness.get_credit().open_audit_count == 1


@pytest.mark.parametrize("outcome", ["deferred", None])
def test_finish_waits_for_the_referee_but_not_for_an_absent_node(small_harness, outcome):
    harness, state = small_harness, small_harness.stage.state
    for node_id in (101, SUBJECT_ID):
        harness.submit(node_id)
    harness.save_step()
    apply_entry(state, TrainingEnded())
    harness.remove_member(101)
    for _ in range(20):
        harness.report_all(outcome) if outcome else harness.sent.clear()
        harness.advance(500)
        harness.record_outcomes()
        assert not harness.audits.is_settled() and SUBJECT_ID not in harness.audits.excluded_ids
    harness.report("passed")
    assert not harness.audits.is_settled()
    harness.record_outcomes()
    assert harness.audits.is_settled()
    apply_entry(state, RunFinished())
    credits = map(harness.get_credit, (SUBJECT_ID, 101))
    assert [(credit.final, credit.held, credit.void) for credit in credits] == [(1, 0, 0), (0, 1, 0)]


@pytest.mark.parametrize(("has_progress", "max_duration_s"), [(False, 80), (True, 150)])
def test_node_that_stalls_every_verifier_delays_the_finish_by_a_bounded_time(harness, has_progress, max_duration_s):
    for _ in range(2):  # The updates of a node with a backlog wait.
        for _ in range(10):
            harness.submit()
        harness.save_step()
    apply_entry(harness.stage.state, TrainingEnded())
    reports = []
    for second in range(max_duration_s):
        while harness.count_tasks():
            assignment = harness.pop_task()
            reports.append((second + assignment[1].timeout_s, assignment))
        for _, assignment in [report for report in reports if report[0] == second]:
            harness.report("unanswered", assignment, has_progress=has_progress)
        harness.advance(1)
        harness.record_outcomes()
    assert harness.audits.is_settled() and harness.get_credit().held == harness.get_credit().pending > 0


def test_held_check_that_gets_a_few_bytes_on_the_second_route_no_longer_delays_the_finish(small_harness):
    small_harness.submit()
    apply_entry(small_harness.stage.state, TrainingEnded())
    for has_progress in (False, True):
        small_harness.advance(20)
        small_harness.report("unanswered", has_progress=has_progress)
    small_harness.record_outcomes()
    assert small_harness.audits.is_settled()


def test_node_with_a_backlog_gets_no_work_until_it_is_shorter(small_harness):
    for _ in range(MAX_BACKLOG_COUNT + 1):
        assert not small_harness.audits.excluded_ids
        small_harness.submit()
        small_harness.advance(0)
    assert small_harness.audits.excluded_ids == {SUBJECT_ID}
    small_harness.report("passed")
    assert not small_harness.audits.excluded_ids


@pytest.mark.parametrize("outcome", ["deferred", None], ids=["deferred", "no report"])
def test_backlog_of_a_busy_referee_pauses_nobody(small_harness, outcome):
    small_harness.submit()
    small_harness.report(outcome) if outcome else (small_harness.pop_task(), small_harness.advance(30))
    for _ in range(2 * MAX_BACKLOG_COUNT):
        small_harness.submit()
        small_harness.log_openings()
    assert not small_harness.audits.excluded_ids


def test_referee_gets_a_bounded_number_of_checks_and_the_others_wait_in_order_and_pause_nobody():
    harness = Harness(node_count=20, audit_rate=1.0)
    with mock.patch("swarmpipe.coordinator.audit.check_table.CheckTable._select_peer", return_value=0):
        for node_id in [*harness.signers, *[119] * 2 * MAX_BACKLOG_COUNT]:
            harness.submit(node_id)
            harness.log_openings()
        subject_ids = []
        for _ in range(20 - REFEREE_SLOT_COUNT):
            assert harness.count_tasks() == REFEREE_SLOT_COUNT and not harness.audits.excluded_ids
            subject_ids.append(harness.report("passed")[1].node_id)
    assert subject_ids == sorted(subject_ids)


def test_check_of_a_busy_peer_goes_to_an_idle_referee_and_otherwise_waits_for_that_peer():
    harness = Harness(node_count=4, audit_rate=1.0)
    for _ in range(MAX_OPEN_TASKS + 1):
        harness.submit()
    publish_tile(harness, SUBJECT_ID)
    assignments = [harness.pop_task() for _ in range(MAX_OPEN_TASKS + 1)]
    assert [verifier_id for verifier_id, _ in assignments] == [103] * MAX_OPEN_TASKS + [REFEREE_ID]
    harness.advance(10)
    assert not harness.count_tasks()
    harness.report("deferred", assignments[0])
    verifier_id, assignment = harness.pop_task()
    assert verifier_id == 103 and isinstance(assignment.task, TileTask)


def test_slow_replay_keeps_its_peer_for_a_bounded_time_and_leaves_the_subject_its_extensions(harness):
    harness.submit()
    assignment = harness.pop_task()
    for _ in range(1 + MAX_EXTENSION_COUNT):
        assert not harness.count_tasks()
        harness.advance(assignment[1].timeout_s)
        harness.report("deferred", assignment, has_progress=True)
    for _ in range(1 + MAX_EXTENSION_COUNT):
        assert not harness.audits.excluded_ids
        assert harness.report("unanswered", has_progress=True)[0] == REFEREE_ID
    assert harness.audits.excluded_ids == {SUBJECT_ID}


def test_silent_subjects_take_turns_in_one_slot_of_the_referee():
    harness, subject_ids = Harness(node_count=2, audit_rate=1.0), []
    for node_id in harness.signers:
        harness.submit(node_id)
    for _ in range(ROUTE_COUNT):
        harness.report_all("unanswered")
        harness.advance(5)
    for _ in range(4):
        assert harness.count_tasks() == 1
        assignment = harness.pop_task()
        harness.advance(assignment[1].timeout_s + 5)
        subject_ids.append(harness.report("unanswered", assignment)[1].node_id)
    assert subject_ids[:2] == subject_ids[2:] and len(set(subject_ids)) == 2


def test_auditor_that_pauses_subjects_which_then_serve_the_referee_loses_its_duty():
    harness = Harness(node_count=12, audit_rate=1.0)
    for _ in range(20):
        for node_id in harness.signers:
            harness.submit(node_id)
            while harness.count_tasks():
                verifier_id, assignment = harness.pop_task()
                harness.stage.clock.now += assignment.timeout_s * (verifier_id == 103)
                harness.report("unanswered" if verifier_id == 103 else "passed", (verifier_id, assignment))
        harness.save_step()
        harness.offenses.handle_step_saved()
    assert set(harness.stage.state.penalties.nodes) == {103}


def test_ticks_and_entries_read_no_check_of_another_subject(harness):
    harness.submit()
    hold_check(harness, "absence")
    harness.submit(103)
    harness.record_outcomes()
    harness.audits.get_outcomes()
    harness.advance(0)
    with mock.patch.object(CheckTable, "list_checks", autospec=True, side_effect=CheckTable.list_checks) as list_checks:
        harness.submit(104)
        harness.record_outcomes()
        harness.advance(1)
    assert {call.args[1] for call in list_checks.call_args_list} == {104}


def test_update_without_an_offset_root_is_rejected(harness):
    harness.submit()
    header = replace(harness.submission.header.read(UpdateHeader), sequence=1, offset_root=b"")
    message = replace(harness.submission, header=harness.signers[SUBJECT_ID].sign(header))
    with pytest.raises(ProtocolError, match="offset_root"):
        harness.admission.handle_submission(harness.members[SUBJECT_ID], message)


@pytest.mark.parametrize("is_rate_raised", [False, True])
@pytest.mark.parametrize(
    ("open_check", "expected_hop_count"),
    [(lambda harness: harness.submit(hop_count=3), 3), (open_receipt_check, 1), (open_tile_check, 0)],
)
def test_every_replayed_hop_is_paid(harness, open_check, expected_hop_count, is_rate_raised):
    if is_rate_raised:
        harness.audits.sampler.raise_rate(SUBJECT_ID, 100)
    open_check(harness)
    auditor_ids = harness.report_all("passed")
    harness.save_step()
    credits = map(harness.get_credit, auditor_ids)
    assert [credit.final + credit.pending for credit in credits] == [expected_hop_count] * 2


def test_paused_node_gets_no_audits():
    harness = Harness(node_count=4, audit_rate=1.0)
    harness.submit(103)
    harness.report_all("unanswered")
    harness.submit()
    assert harness.report_all("passed") == [REFEREE_ID]


@pytest.mark.parametrize("has_failover", [False, True])
def test_forfeit_closes_an_accused_check_only_after_the_accusers_copy_has_expired(harness, has_failover):
    update = harness.submit()
    forfeit = CheckForfeited(harness.signers[SUBJECT_ID].sign(Forfeit(update.update_id)))
    harness.report("failed")
    harness.report("deferred")  # This was the referee's attempt with the accuser's copy.
    for step_count, expected_outcomes in ((ACCUSATION_STEPS, []), (1, ["forfeited"])):
        harness.record_outcomes()
        if has_failover and not expected_outcomes:
            harness.start_scheduler()
        harness.save_step(step_count)
        for _ in range(2):
            harness.advance(70)
            harness.report_all("withheld")
        harness.audits.handle(SUBJECT_ID, forfeit)
        assert harness.list_outcomes() == expected_outcomes
