"""The life of a check at its supervisor: verifiers, disputes, deadlines and failovers."""

from typing import get_args
from unittest import mock

import pytest
from msgspec.structs import astuple, replace

from swarmpipe.coordinator.audit.tile_replays import TileReplays
from swarmpipe.coordinator.supervisor.outcome_recorder import OutcomeRecorder
from swarmpipe.protocol.audit_messages import AuditReport, ContributionTask, Outcome, TileTask, Verdict
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.referee_messages import RetainSteps
from swarmpipe.protocol.work import AggregateStatement, ContributionStatement, UpdateHeader
from swarmpipe.runlog.entries import Flag, HeldoutMeasured, NodesFlagged, NodesMoved, RunFinished, TrainingEnded
from swarmpipe.runtime.errors import ProtocolError
from tests.verification.audit_harness import SUBJECT_ID, Harness


@pytest.fixture
def harness():
    return Harness(audit_rate=1.0, audit_deadline_s=1000.0)


@pytest.fixture
def small_harness():
    """No replica may audit the subject, so the referee does."""
    return Harness(node_count=3, audit_rate=1.0, audit_deadline_s=1000.0)


@pytest.mark.parametrize("reachability", ["open", "punchable", "relayed"])
def test_auditors_have_another_host_and_account_whatever_reachability_the_subject_declares(harness, reachability):
    for node_id, value in ((SUBJECT_ID, reachability), (103, "relayed")):
        harness.stage.members[node_id].contact = Contact(node_id, "", 0, value)
    verifier_ids = set()
    for _ in range(40):
        harness.submit()
        verifier_ids.update(harness.report_all("passed"))
    assert verifier_ids == {103, 104, 105}


@pytest.mark.parametrize(("name", "value"), [("is_isolated", True), ("is_accepting", False)])
def test_minority_that_works_alone_audits_itself_only_if_the_referee_cannot(name, value):
    harness = Harness(node_count=9, audit_rate=1.0)
    for node_id in (101, 102, 106, 107, 108):
        setattr(harness.stage.members[node_id], name, value)
    harness.submit()
    assert harness.report("deferred")[0] == REFEREE_ID
    harness.advance(2)
    assert harness.pop_task()[0] != REFEREE_ID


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


def test_subject_cannot_keep_a_partners_pass_by_withholding_from_the_second_auditor(harness):
    harness.submit()
    harness.report("passed")
    harness.report_all("withheld")
    assert harness.list_outcomes() == ["expired"]


def test_only_the_assigned_auditor_can_report_and_it_must_attest(harness):
    harness.submit()
    verifier_id, assignment = harness.pop_task()
    harness.report("passed", (SUBJECT_ID, assignment))
    for outcome in ("passed", "failed"):
        with pytest.raises(ProtocolError, match="lacks its attestation"):
            harness.audits.handle(verifier_id, AuditReport(assignment.task_id, 1, Verdict(outcome)))
    assert not (harness.list_results() or harness.count_tasks() or harness.audits.suspect_ids)


def test_report_of_an_auditor_that_has_just_left_counts(harness):
    harness.submit()
    assignment = harness.pop_task()
    del harness.stage.members[assignment[0]]
    harness.report("passed", assignment)
    harness.report("passed")
    assert assignment[0] in harness.list_results()[0].auditor_ids


def test_accusation_suspends_the_subject_until_the_referee_refutes_it_and_is_not_paid(harness):
    harness.submit()
    harness.report("failed")
    assert harness.audits.suspect_ids == {SUBJECT_ID} and not harness.list_admitted()
    assert harness.report_all("passed") == [REFEREE_ID]
    assert not harness.audits.excluded_ids and harness.list_results()[0].auditor_ids == []


def test_convicted_node_stays_a_suspect_until_its_flag_is_logged(harness):
    harness.submit()
    harness.report_all("failed")
    harness.advance(1)
    assert harness.audits.suspect_ids == {SUBJECT_ID}
    harness.stage.state.apply_entry(NodesFlagged([Flag(SUBJECT_ID, "", b"")]))
    harness.audits.follow_log()
    assert not harness.audits.suspect_ids and not harness.audits.get_outcomes().checks


def test_silent_auditors_are_replaced_and_the_referee_is_last(harness):
    harness.submit()
    verifier_ids = []
    for _ in range(3):
        verifier_ids.append(harness.pop_task()[0])
        harness.advance(40)
    assert len(set(verifier_ids)) == 3 and verifier_ids[-1] == REFEREE_ID
    assert not harness.audits.excluded_ids


@pytest.mark.parametrize(("extra_steps", "is_for_referee"), [(0, False), (1, True)])
def test_check_that_no_replica_can_replay_goes_to_the_referee(harness, extra_steps, is_for_referee):
    harness.submit()
    harness.save_step(harness.stage.config.revertible_step_count + extra_steps)
    harness.report("deferred")
    assert (harness.pop_task()[0] == REFEREE_ID) == is_for_referee


def publish_tile(harness, aggregator_id, admitted):
    harness.audits.on_round_started(b"round", admitted)
    statement = AggregateStatement(b"round", 1, 0, pack_ids(admitted), b"inputs", b"", b"state", b"payload")
    harness.audits.on_aggregates(b"round", [harness.signers[aggregator_id].sign(statement)])


def test_checks_of_one_subject_queue_in_order_and_do_not_delay_that_of_its_tile(small_harness):
    updates = [small_harness.submit() for _ in range(7)]
    assert small_harness.count_tasks() == 4
    publish_tile(small_harness, SUBJECT_ID, {})
    tasks = [small_harness.report("passed")[1] for _ in range(8)]
    assert isinstance(tasks.pop(4), TileTask)
    assert [task.get_evidence_id() for task in tasks] == [update.update_id for update in updates]


def open_update_check(harness):
    harness.submit()


def open_receipt_check(harness):
    harness.consume_receipt(harness.sign_receipt())
    harness.save_step(harness.stage.config.pipeline.max_staleness + 1)


def open_tile_check(harness):
    publish_tile(harness, SUBJECT_ID, {})


def start_tile_replay(harness, round_ids=(b"round",)):
    """Assign the replay of a tile of node 103, and return the statements of SUBJECT_ID's contribution to it."""
    update, members = harness.submit(), harness.stage.members
    harness.report_all("passed")
    plan = mock.Mock(contributors={SUBJECT_ID: [(update.update_id, 1)]}, schedule=mock.Mock(timeout_s=1.0))
    harness.audits.on_round_started(b"round", {SUBJECT_ID: [update]})
    harness.audits.follow_replays(replays := TileReplays(harness.stage, plan, members, 1e6))
    tile = AggregateStatement(b"round", 1, 0, pack_ids([SUBJECT_ID]), b"inputs", b"", b"state", b"payload")
    replays.start_replay(members[103], [harness.signers[103].sign(tile)])
    statements = [ContributionStatement(round_id, 0, [update.update_id], b"payload") for round_id in round_ids]
    return list(map(harness.signers[SUBJECT_ID].sign, statements))


def open_contribution_check(harness, round_ids=(b"round",), delay_steps=1):
    """Pass the replay of a tile to which SUBJECT_ID has contributed, and save delay_steps."""
    harness.report("passed", contributions=start_tile_replay(harness, round_ids))
    assert list(harness.get_retention().checked_tiles.values()) == [0]
    harness.save_step(delay_steps)


UNPAID_OPENERS = [open_receipt_check, open_tile_check, open_contribution_check]


@pytest.mark.parametrize("open_check", UNPAID_OPENERS)
def test_lazy_pass_of_an_unpaid_statement_reaches_the_referee_after_a_second_replay(harness, open_check):
    harness.sample_updates(2)
    open_check(harness)
    auditor_ids = [harness.report(outcome)[0] for outcome in ("passed", "failed")]
    verifier_id, assignment = harness.pop_task()
    assert (verifier_id, [item.signer_id for item in assignment.attestations]) == (REFEREE_ID, auditor_ids)


@pytest.mark.parametrize("open_check", [open_update_check, *UNPAID_OPENERS])
def test_withheld_evidence_voids_the_escrow_whichever_statement_is_checked(harness, open_check):
    harness.sample_updates(2)
    open_check(harness)
    for _ in range(2):
        harness.report("withheld")
    assert harness.is_allowed("wire") and "expired" not in harness.list_outcomes(), "an auditor's word costs nothing"
    harness.report("withheld")
    assert harness.audits.excluded_ids == {SUBJECT_ID} and not harness.is_allowed("wire")
    final_credit = harness.get_credit().final
    harness.save_step(2)
    assert astuple(harness.get_credit())[:2] == (final_credit, 0) and harness.get_credit().void >= 2


@pytest.mark.parametrize("open_check", [open_update_check, *UNPAID_OPENERS])
def test_restart_excuses_no_evidence(harness, open_check):
    harness.sample_updates(2)
    open_check(harness)
    harness.restart_member()
    harness.report_all("withheld")
    assert not harness.is_allowed("wire")
    harness.save_step()
    assert harness.get_credit().void


@pytest.mark.parametrize("accuser_outcome", ["withheld", "unanswered"])
def test_aggregator_that_restarts_without_the_evidence_of_a_failed_tile_loses_its_escrow(harness, accuser_outcome):
    harness.sample_updates(2)
    open_tile_check(harness)
    harness.report("failed")
    harness.restart_member()
    harness.report_all("withheld")
    harness.report_missing_copies(accuser_outcome)
    harness.advance(2)
    harness.report_all("withheld")
    harness.save_step()
    assert harness.get_credit().void


@pytest.mark.parametrize("delay_steps", [1, 20])
def test_sampled_contribution_is_checked_after_a_failover(harness, delay_steps):
    open_contribution_check(harness, delay_steps=delay_steps)
    harness.start_scheduler()
    assert list(harness.get_retention().checked_tiles.values()) == [0]
    assert [type(harness.pop_task()[1].task) for _ in range(harness.count_tasks())] == [ContributionTask]


@pytest.mark.parametrize("round_ids", [[], [b"earlier round"]])
def test_auditor_must_return_exactly_the_sampled_contributions_to_its_tile(harness, round_ids):
    with pytest.raises(ProtocolError, match="the pass of a tile"):
        open_contribution_check(harness, round_ids)
    assert not harness.count_tasks() and not harness.audits._replays.has_passed(103)


def test_update_that_was_withdrawn_before_a_forfeiture_cannot_be_submitted_after_it(small_harness):
    small_harness.submit()
    small_harness.stage.state.config = Harness(audit_rate=0.0).stage.config
    update = small_harness.submit()
    small_harness.stage.members[SUBJECT_ID].submitted.clear()  # Its session ends.
    small_harness.report("withheld")
    small_harness.record_outcomes()
    assert small_harness.resubmit(update.admission).refusal == "forfeited"


def test_reports_of_one_auditor_exclude_nobody(harness):
    harness.submit()
    assignment = harness.pop_task()
    for _ in range(3):
        harness.report("unanswered", assignment, has_progress=True)
    harness.advance(0)
    assert not harness.audits.excluded_ids


def test_repeated_withholding_costs_the_duties_for_longer(harness):
    step_counts = []
    for _ in range(3):
        harness.submit()
        harness.report_all("withheld")
        step_counts.append(harness.audits.get_outcomes().penalties[0].until_step - harness.stage.state.step)
        harness.save_step(2)
        harness.start_scheduler()
    assert step_counts == [10, 20, 40]


def test_forfeited_update_is_neither_checked_again_nor_admitted(small_harness):
    small_harness.submit()
    small_harness.report("withheld")
    small_harness.record_outcomes()
    small_harness.start_scheduler()
    assert small_harness.resubmit(None).refusal == "forfeited" and not small_harness.count_tasks()


def test_after_withheld_evidence_no_work_is_admitted_until_a_check_passes(small_harness):
    harness = small_harness
    harness.submit()
    harness.report("withheld")
    harness.save_step(2)  # An update of the step that logs the forfeiture is refused.
    harness.start_scheduler()
    for expected_count in (0, 1):
        harness.submit()
        harness.advance(1)
        assert len(harness.list_admitted()) == expected_count
        harness.report("passed")
        assert len(harness.list_admitted()) == 1
        harness.save_step()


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


def test_subject_that_serves_only_the_referee_gets_no_work_while_it_waits(harness):
    harness.submit()
    for outcome, expected_ids in (("withheld", set()), ("unanswered", {SUBJECT_ID}), ("passed", set())):
        harness.report(outcome)
        harness.advance(0)
        assert harness.audits.excluded_ids == expected_ids


def test_overdue_check_excludes_its_subject_until_it_is_answered(small_harness):
    small_harness.submit()
    small_harness.report("unanswered")
    assert (small_harness.audits.excluded_ids, small_harness.audits.suspect_ids) == ({SUBJECT_ID}, set())
    small_harness.advance(5)
    small_harness.report("passed")
    assert not small_harness.audits.excluded_ids and small_harness.list_outcomes() == ["passed"]


@pytest.mark.parametrize("is_absent", [True, False], ids=["absent", "unanswered"])
def test_deadline_counts_only_the_time_that_the_subject_costs(is_absent):
    harness = Harness(audit_rate=1.0, audit_deadline_s=12.0)
    harness.submit()
    harness.advance(11)
    if is_absent:
        del harness.stage.members[SUBJECT_ID]
    for seconds in (0, 11, 2) if is_absent else (0, 11, 4):
        assert harness.list_outcomes() == []
        harness.advance(seconds)
        harness.report_all("unanswered")
    assert harness.list_outcomes() == ["expired"]


def test_failover_neither_restarts_nor_shortens_the_deadline(harness):
    harness.submit()
    del harness.stage.members[SUBJECT_ID]
    harness.advance(600)
    harness.save_step()
    harness.stage.now += 5000  # The lab is down meanwhile.
    harness.start_scheduler()
    harness.advance(399)
    assert harness.list_outcomes() == []
    harness.advance(2)
    assert harness.list_outcomes() == ["expired"]


def test_new_supervisor_gives_a_logged_check_to_a_peer(harness):
    update = harness.submit()
    _, first = harness.pop_task()
    harness.save_step()
    harness.start_scheduler()
    verifier_id, second = harness.pop_task()
    assert verifier_id != REFEREE_ID and (second.task, second.seed) == (first.task, first.seed)
    assert harness.get_retention().checked_ids == [update.update_id]


def test_check_abandoned_before_its_update_is_saved_survives_a_failover_and_holds_the_escrow():
    harness = Harness(audit_rate=0.5, audit_deadline_s=1000.0, holding_steps=4)
    harness.sample_updates(3)
    while not harness.submit().is_sampled:
        harness.save_step()
    credit, step = harness.get_credit(), harness.stage.state.step
    del harness.stage.members[SUBJECT_ID]
    harness.save_step(8)
    assert harness.sent[-1] == (REFEREE_ID, RetainSteps(1, [step]))
    harness.start_scheduler()
    harness.advance(1001)
    harness.save_step()
    assert credit.pending and (harness.get_credit().final, harness.get_credit().void) == (credit.final, credit.pending)


@pytest.mark.parametrize("outcome", ["deferred", None], ids=["deferred", "no report"])
def test_referee_that_fails_beyond_the_deadline_voids_nothing(small_harness, outcome):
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
    small_harness.advance(1)
    assert not small_harness.count_tasks()
    small_harness.audits.on_referee_started()
    small_harness.advance(0)
    assert small_harness.report("passed") == (REFEREE_ID, assignment[1].task)


@pytest.mark.parametrize("has_training_ended", [False, True])
@pytest.mark.parametrize("outage", ["no workers", "few workers", "no referee", "isolated referee"])
def test_no_deadline_runs_while_the_lab_is_unreachable(harness, outage, has_training_ended):
    members = harness.stage.members
    for node_id in members:
        harness.submit(node_id)
    harness.save_step()
    if has_training_ended:
        harness.stage.state.apply_entry(TrainingEnded())
    harness.stage.is_referee_available = outage != "no referee"
    for node_id in list(members)[: {"no workers": 6, "few workers": 3, "no referee": 1}.get(outage, 0)]:
        del members[node_id]
    harness.stage.swarm_member_count = len(members)
    for _ in range(10):
        harness.report_all("unanswered" if outage == "isolated referee" else "deferred")
        harness.advance(300)
    assert not (harness.list_results() or harness.audits.excluded_ids or harness.audits.is_settled())


@pytest.mark.parametrize("is_disputed", [False, True])
def test_check_that_the_lab_can_never_replay_pays_nothing_and_costs_no_duty(harness, is_disputed):
    harness.sample_updates(2)
    harness.submit()
    harness.save_step()
    harness.report("failed" if is_disputed else "missing_step")
    for _ in range(5):
        assert not harness.list_results(), "the subject may serve the step to a later attempt"
        harness.report_all("missing_step")
        harness.advance(100)
    harness.save_step()
    assert harness.get_credit().void == harness.stage.state.ledger.get_unverified_credit(SUBJECT_ID) == 3
    for _ in range(harness.stage.config.pipeline.max_staleness * is_disputed):
        assert harness.audits.suspect_ids == {SUBJECT_ID}, "its unjudged values are not stale yet"
        harness.save_step()
    assert harness.is_allowed("wire") and not (harness.get_retention().checked_ids or harness.audits.excluded_ids)


@pytest.mark.parametrize("referee_outcome", [None, "deferred", "unanswered"])
@pytest.mark.parametrize("accuser_outcome", ["withheld", "unanswered"])
def test_node_that_leaves_is_never_paid_and_is_listed_only_if_the_referee_delayed_it(
    harness, referee_outcome, accuser_outcome
):
    harness.submit()
    harness.save_step()
    harness.report("failed")
    harness.report(referee_outcome) if referee_outcome else harness.advance(100)
    harness.save_step()
    del harness.stage.members[SUBJECT_ID]
    harness.start_scheduler()
    harness.report_missing_copies(accuser_outcome)
    harness.advance(1001)
    harness.save_step()
    unverified_credit = harness.stage.state.ledger.get_unverified_credit(SUBJECT_ID)
    assert (harness.get_credit().void, unverified_credit) == (1, int(referee_outcome != "unanswered"))


def test_settlement_waits_for_the_referee_but_not_long_for_an_absent_node(small_harness):
    harness, state = small_harness, small_harness.stage.state
    for node_id in (SUBJECT_ID, 101):
        harness.submit(node_id)
    harness.save_step()
    state.apply_entry(TrainingEnded())
    del harness.stage.members[101]
    for seconds in (100, 10_000):
        harness.advance(seconds)
        assert harness.list_outcomes() == ["unverified"] and not harness.audits.is_settled()
    harness.sent.clear()
    harness.audits.on_referee_started()
    harness.advance(0)
    harness.report("passed")
    assert not harness.audits.is_settled()
    harness.record_outcomes()
    assert harness.audits.is_settled()
    state.apply_entry(RunFinished())
    assert [astuple(harness.get_credit(node_id))[:3] for node_id in (SUBJECT_ID, 101)] == [(1, 0, 0), (0, 0, 1)]


def run_settlement(harness, update_count, get_report, duration_s=80, **fields):
    """get_report returns the delay and the outcome for an assignment."""
    for _ in range(update_count):
        harness.submit()
    harness.save_step()
    harness.stage.state.apply_entry(TrainingEnded())
    reports = []
    for second in range(duration_s):
        while harness.count_tasks():
            delay_s, outcome = get_report((item := harness.pop_task())[1])
            reports.append((second + delay_s, outcome, item))
        for _, outcome, item in (report for report in reports if report[0] == second):
            harness.report(outcome, item, **fields)
        harness.advance(1)
    return set(harness.list_outcomes()) - {"cancelled"}


def test_node_that_stalls_every_verifier_delays_the_settlement_by_a_bounded_time(harness):
    assert run_settlement(harness, 20, lambda assignment: (assignment.timeout_s, "unanswered")) == {"unverified"}


def test_node_that_serves_slowly_gets_no_more_work_than_it_can_settle_in_time(small_harness):
    while not small_harness.audits.excluded_ids:
        small_harness.submit()
        small_harness.advance(0)
    assert run_settlement(small_harness, 0, lambda assignment: (assignment.timeout_s - 1, "passed")) == {"passed"}
    small_harness.record_outcomes()
    assert small_harness.audits.is_settled()


@pytest.mark.parametrize(("update_count", "expected"), [(6, {"passed"}), (32, {"passed", "unverified"})])
def test_checks_of_one_node_share_the_settlement_deadline(small_harness, update_count, expected):
    attempted_ids = set()

    def time_out_once(assignment):
        is_retry = assignment.task_id in attempted_ids
        attempted_ids.add(assignment.task_id)
        return (0, "passed") if is_retry else (assignment.timeout_s, "unanswered")

    assert run_settlement(small_harness, update_count, time_out_once, duration_s=95) == expected


def test_absence_during_training_does_not_count_toward_the_settlement(harness):
    harness.submit()
    harness.save_step()
    del harness.stage.members[SUBJECT_ID]
    harness.advance(500)
    harness.stage.state.apply_entry(TrainingEnded())
    for seconds, expected in ((59, []), (2, ["unverified"])):
        harness.advance(seconds)
        assert harness.list_outcomes() == expected


def test_silence_counts_only_once_the_referee_has_confirmed_it(small_harness):
    small_harness.submit()
    small_harness.save_step()
    small_harness.report("unanswered")
    small_harness.stage.state.apply_entry(TrainingEnded())
    for _ in range(30):
        small_harness.advance(70)
    assert small_harness.list_outcomes() == []


@pytest.mark.parametrize(("duration_s", "expected"), [(900, set()), (1200, {"expired"})])
def test_upload_in_progress_outlasts_the_settlement_but_not_the_audit_deadline(harness, duration_s, expected):
    def get_report(assignment):
        return assignment.timeout_s, "unanswered"

    assert run_settlement(harness, 1, get_report, duration_s, has_progress=True) == expected


def test_auditor_keeps_a_check_whose_download_progresses_for_a_bounded_time(harness):
    harness.submit()
    assignment = harness.pop_task()
    for expected_count in (0, 0, 0, 1):
        harness.advance(assignment[1].timeout_s)
        harness.report("unanswered", assignment, has_progress=True)
        assert harness.count_tasks() == expected_count


def test_connected_suspect_that_stays_silent_cannot_be_compensated(harness):
    def get_report(assignment):
        return (assignment.timeout_s, "unanswered") if assignment.attestations else (0, "failed")

    assert run_settlement(harness, 1, get_report) == {"expired"}


def test_settlement_names_a_late_node_and_forcing_it_voids_no_other(small_harness):
    harness, state = small_harness, small_harness.stage.state
    harness.submit(101)
    harness.report_all("passed")
    run_settlement(harness, 1, lambda assignment: (assignment.timeout_s, "unanswered"), has_progress=True)
    harness.record_outcomes()
    state.apply_entry(HeldoutMeasured(state.step, 1.0, ""))
    assert f"node {SUBJECT_ID} are late (admin finish --force" in state.describe_stop()
    state.apply_entry(RunFinished())
    assert [astuple(harness.get_credit(node_id))[:3] for node_id in (SUBJECT_ID, 101)] == [(0, 0, 1), (1, 0, 0)]


def test_check_of_a_moved_node_is_kept_until_the_log_has_it():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    harness.stage.state.apply_entry(NodesMoved({SUBJECT_ID: 2}))
    harness.audits.follow_log()
    harness.record_outcomes()
    assert len(harness.stage.state.ledger.get_balance(SUBJECT_ID).open_checks) == 1
    assert harness.audits.is_settled()


def test_new_check_goes_to_a_peer_while_old_ones_wait_for_the_referee(harness):
    for _ in range(4):
        harness.submit()
    harness.save_step(harness.stage.config.revertible_step_count + 1)
    harness.advance(100)
    harness.sent.clear()
    update = harness.submit()
    verifier_id, assignment = harness.pop_task()
    assert verifier_id != REFEREE_ID and assignment.task.statement.compute_id() == update.update_id


def test_longest_backlogs_get_no_work_if_every_node_has_one(harness):
    for index, node_id in enumerate(harness.signers):
        for _ in range(13 + index):
            harness.submit(node_id)
    harness.advance(0)
    assert harness.audits.excluded_ids == {104, 105}


def test_failovers_do_not_restart_the_settlement_deadline(harness):
    harness.submit()
    harness.save_step()
    harness.stage.state.apply_entry(TrainingEnded())
    del harness.stage.members[SUBJECT_ID]
    for _ in range(4):
        harness.advance(20)
        harness.record_outcomes()
        harness.start_scheduler()
    assert harness.audits.is_settled()


def test_silent_subject_gains_no_time_from_its_unanswered_auditors(harness):
    harness.submit()
    timeouts = set()
    for _ in range(3):
        timeouts.add((assignment := harness.pop_task())[1].timeout_s)
        harness.report("unanswered", assignment)
    assert len(timeouts) == 1 and SUBJECT_ID in harness.audits.excluded_ids


def test_settlement_ends_although_most_members_have_left_gracefully(harness):
    harness.submit()
    harness.save_step()
    harness.stage.state.apply_entry(TrainingEnded())
    harness.stage.departed_ids.update(range(101, 106))
    harness.stage.members.clear()
    harness.advance(100)
    assert harness.list_outcomes() == ["unverified"]


def test_settlement_of_a_shrunken_stage_ends_while_most_of_the_swarm_is_connected(harness):
    harness.submit()
    harness.save_step()
    harness.stage.state.apply_entry(TrainingEnded())
    harness.stage.members, harness.stage.swarm_member_count = {105: harness.stage.members[105]}, 7
    harness.advance(100)
    assert harness.list_outcomes() == ["unverified"]


def test_supervisor_that_starts_during_the_settlement_connects_to_the_referee(harness):
    harness.submit()
    harness.save_step()
    harness.stage.state.apply_entry(TrainingEnded())
    del harness.stage.members[SUBJECT_ID]
    harness.stage.is_referee_available = False
    harness.start_scheduler()
    assert (REFEREE_ID, RetainSteps(1, [0])) in harness.sent


def test_update_with_many_hops_gets_the_time_that_a_lossy_link_needs(harness):
    harness.submit(hop_count=79)
    assert 60 <= harness.pop_task()[1].timeout_s <= 120


@pytest.mark.parametrize("outcome", get_args(Outcome))
@pytest.mark.parametrize("open_check", [open_update_check, *UNPAID_OPENERS])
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


def test_aggregator_cannot_outlast_the_check_of_its_tile(harness):
    open_tile_check(harness)
    for outcome in ("unanswered", "unanswered", "withheld"):
        harness.save_step(3)
        assert harness.get_retention().checked_ids
        harness.report(outcome)
    assert not harness.is_allowed("aggregate")


def test_dispute_is_sent_to_the_log_without_the_delay_of_a_sample(harness):
    recorder, messages = OutcomeRecorder(harness.stage, harness.audits), []
    harness.submit()
    for outcome in (None, "failed"):
        if outcome:
            harness.report(outcome)
        harness.advance(0.25)
        with mock.patch.object(harness.stage, "send", lambda _, message: messages.append(message)):
            recorder.tick()
        assert len(messages) == bool(outcome)


def test_unserved_attempts_of_different_checks_add_up(harness):
    for _ in range(2):
        harness.submit()
    for expected_ids in (set(), {SUBJECT_ID}):
        harness.report("unanswered")
        harness.advance(0)
        assert harness.audits.excluded_ids == expected_ids


def test_slow_node_is_not_suspended_as_absent_for_its_other_checks(small_harness):
    small_harness.submit()
    open_tile_check(small_harness)
    small_harness.save_step(small_harness.stage.config.revertible_step_count + 1)
    small_harness.report("unanswered")
    assert small_harness.is_allowed("wire")


def test_earlier_delay_of_the_referee_does_not_excuse_later_silence(harness):
    harness.submit()
    harness.report("failed")
    for outcome in ("deferred", "unanswered"):
        harness.report(outcome)
        harness.advance(5)
    del harness.stage.members[SUBJECT_ID]
    harness.report_missing_copies()
    harness.advance(1001)
    assert harness.list_outcomes() == ["expired"]


@pytest.mark.parametrize("open_check", UNPAID_OPENERS)
def test_second_lost_check_of_a_tile_costs_only_that_unpaid_duty_for_long(harness, open_check):
    for _ in range(2):
        assert harness.is_allowed("aggregate")
        harness.sample_updates(2)
        open_check(harness)
        member = harness.stage.members.pop(SUBJECT_ID)
        harness.advance(harness.stage.config.verification.audit_deadline_s + 1)
        harness.stage.members[SUBJECT_ID] = member
        harness.restart_member()
        harness.save_step(100)
    assert harness.is_allowed("wire") and harness.is_allowed("aggregate") == (open_check is not open_tile_check)


@pytest.mark.parametrize("cause", ["none", "raised rate", "refused auditor"])
def test_audit_is_unpaid_if_its_subject_can_have_caused_it_or_chosen_its_auditor(harness, cause):
    if cause == "raised rate":
        harness.audits.sampler.raise_rate(SUBJECT_ID, 1)
    if cause == "refused auditor":  # A single report may be false, so the subject refuses two different auditors.
        select_verifier = harness.audits._checks._verifiers.select_verifier
        harness.submit()
        first_id, _ = harness.report("withheld")
        harness.report_all("passed")
        harness.record_outcomes()
        harness.audits._checks._verifiers.select_verifier = lambda key, ids: select_verifier(key, ids or {first_id})
    harness.submit()
    if cause == "refused auditor":
        harness.report("withheld")
    harness.report_all("passed")
    assert [bool(result.audit_amount) for result in harness.list_results()] == [cause == "none"]
