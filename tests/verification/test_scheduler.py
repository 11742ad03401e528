"""The supervisor's audit decisions, driven without I/O."""

import itertools
import random

import pytest

from swarmpipe.config.run import create_config
from swarmpipe.coordinator.audit import rechecks as audit_rechecks
from swarmpipe.coordinator.audit.scheduler import AuditScheduler
from swarmpipe.coordinator.stage_context import Member, StageContext, SubmittedUpdate
from swarmpipe.ledger.accounting import Balance
from swarmpipe.model.layout import create_layout
from swarmpipe.protocol.audit_messages import (
    Attestation,
    AuditAssignment,
    AuditReport,
    RecheckTask,
    RetainEvidence,
    ScreenTask,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.referee_messages import RetainSteps, RiskScores
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import AggregateStatement, UpdateHeader
from swarmpipe.runlog.entries import AuditWaiver, NodeRecord, RunCreated, StageRecord, StepSaved
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import ProtocolError

SUBJECT_ID = 100


class Harness:
    """Node 101 shares the subject's host and node 102 its account."""

    def __init__(self, node_count=6, **settings):
        config = create_config({"model": "tiny", "stage_count": 2, "screening": False, **settings})
        state = RunState.create(RunCreated(1, config, 10**6, b""))
        self.sent = []
        self.stage = StageContext(
            state=state,
            layout=create_layout(config, 1),
            secret=RunSecret(bytes(32)),
            random=random.Random(0),
            send=lambda node_id, message: self.sent.append((node_id, message)),
            emit=lambda event, **fields: None,
            now=100.0,
        )
        self.signers = {node_id: Signer(node_id, bytes([node_id]) * 32) for node_id in range(100, 100 + node_count)}
        for node_id, signer in self.signers.items():
            host_id, account = str(100 if node_id == 101 else node_id), str(100 if node_id == 102 else node_id)
            state.nodes[node_id] = NodeRecord(node_id, signer.public_key, account, b"", host_id, 1)
            self.stage.members[node_id] = Member(Contact(node_id, "", 0), host_id, account, 0, 0.0, 0, True)
        self._sequences = itertools.count()
        self.start_scheduler()

    def start_scheduler(self):
        self.audits = AuditScheduler(self.stage)
        for node_id in self.stage.members:
            self.audits.on_member_joined(node_id)

    def submit(self, node_id=SUBJECT_ID, hop_count=1):
        sequence = next(self._sequences)
        header = UpdateHeader(1, sequence, 0, list(range(hop_count)), pack_ids([node_id]), b"tiles", b"hops")
        update = SubmittedUpdate(node_id, hash_bytes(b"%d" % sequence), header)
        update.is_sampled = self.audits.on_submitted(update)
        return update

    def sample_updates(self, count):
        samples = []
        for _ in range(count):
            samples.append(self.submit().is_sampled)
            while self.count_tasks():
                self.report("passed")
            self.save_step()
            self.sent.clear()
        return samples

    def pop_task(self):
        index = next(index for index, (_, message) in enumerate(self.sent) if isinstance(message, AuditAssignment))
        return self.sent.pop(index)

    def count_tasks(self):
        return sum(isinstance(message, AuditAssignment) for _, message in self.sent)

    def report(self, outcome, assignment=None, **errors):
        """Answer the oldest assignment, and return its verifier and task."""
        verifier_id, assignment = assignment or self.pop_task()
        attestation = None
        if verifier_id != REFEREE_ID and isinstance(assignment.task, UpdateTask):
            attestation = self.signers[verifier_id].sign(
                Attestation(assignment.task.node_id, assignment.task.update_id, assignment.seed, b"")
            )
        verdict = Verdict(outcome, 0 if outcome == "passed" else assignment.task.node_id, errors=errors)
        self.audits.handle(verifier_id, AuditReport(assignment.task_id, 1, verdict, attestation))
        return verifier_id, assignment.task

    def get_pins(self, holder_id=SUBJECT_ID):
        pins = [message for node_id, message in self.sent if node_id == holder_id and type(message) is RetainEvidence]
        return set(pins[-1].update_ids)

    def save_step(self):
        self.audits.on_step_saved(StageRecord(1, 1, b"", b"", b"", [], [], b"", [], self.audits.get_outcomes()))

    def set_step(self, step):
        self.stage.state.last_saved = StepSaved(step, [], 0.0, 1.0, 1.0, 0.0)

    def advance(self, seconds):
        self.stage.now += seconds
        self.audits.tick()


def test_probation_ends_quickly_and_the_rate_never_falls_below_the_floor():
    harness = Harness()
    samples = harness.sample_updates(20_000)
    assert 3 <= sum(samples[:100]) <= 9
    assert 0.016 < sum(samples[100:]) / len(samples) < 0.024


def test_risk_score_samples_the_next_update_and_raises_the_rate():
    harness = Harness(probation_audit_rate=0.0)
    harness.audits.handle(REFEREE_ID, RiskScores(1, {SUBJECT_ID: 10.0}))
    samples = harness.sample_updates(2000)
    assert samples[0] and 0.06 < sum(samples) / len(samples) < 0.1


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


def test_withheld_evidence_voids_credit_and_repeats_suspend():
    harness = Harness(audit_rate=1.0)
    for expected_excluded_ids in (set(), {SUBJECT_ID}):
        harness.submit()
        harness.report("withheld")
        assert not harness.audits.get_outcomes().expired_ids, "an auditor's word costs nothing"
        harness.report("withheld")
        assert harness.audits.get_outcomes().expired_ids == [SUBJECT_ID]
        assert harness.audits.excluded_ids == expected_excluded_ids
        harness.save_step()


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
    harness.stage.state.ledger.balances[SUBJECT_ID] = Balance(open_audits={0: update.update_id})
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
    assert (len(outcomes.passes), outcomes.expired_ids, outcomes.waivers) == (1, [], [])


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


def test_missing_step_waives_the_audit_once_its_update_is_resolved():
    harness = Harness(node_count=3, audit_rate=1.0)
    update = harness.stage.members[SUBJECT_ID].submitted[0] = harness.submit()
    harness.report("missing_step")
    assert not harness.audits.get_outcomes().waivers
    harness.stage.members[SUBJECT_ID].submitted.clear()
    harness.advance(5)
    harness.report("missing_step")
    outcomes = harness.audits.get_outcomes()
    assert (outcomes.passes, outcomes.expired_ids, outcomes.waivers) == ([], [], [AuditWaiver(SUBJECT_ID, 0)])
    assert harness.get_pins() == {update.update_id}
    harness.save_step()
    assert not harness.get_pins() and not harness.audits.get_outcomes().waivers


def test_only_the_referee_can_waive_and_never_for_an_invalid_task():
    harness = Harness(audit_rate=1.0)
    harness.submit()
    for outcome in ["missing_step"] * 2 + ["unable"] * 5:
        harness.report(outcome)
        harness.advance(0 if harness.count_tasks() else 100)
    outcomes = harness.audits.get_outcomes()
    assert (outcomes.expired_ids, outcomes.waivers) == ([SUBJECT_ID], [])


@pytest.mark.parametrize("is_referee_down", [True, False], ids=["down", "busy"])
@pytest.mark.parametrize("peer_outcome", ["missing_step", "failed", "withheld", "unanswered"])
def test_node_that_leaves_keeps_its_credit_only_if_the_referee_was_down_and_no_auditor_objected(
    peer_outcome, is_referee_down
):
    """Accomplices can keep the referee busy, by serving their own audits slowly."""
    harness = Harness(audit_rate=1.0, audit_deadline_s=1000.0)
    harness.submit()
    while (assignment := harness.pop_task())[0] != REFEREE_ID:
        harness.report(peer_outcome, assignment)
    if is_referee_down:
        harness.advance(100)
    else:
        harness.report("deferred", assignment)
    del harness.stage.members[SUBJECT_ID]
    harness.advance(1001)
    outcomes, is_waived = harness.audits.get_outcomes(), is_referee_down and peer_outcome == "missing_step"
    assert (len(outcomes.waivers), len(outcomes.expired_ids)) == (is_waived, not is_waived)


def test_referee_is_told_to_retain_the_step_of_an_absent_nodes_audit():
    harness = Harness(audit_rate=1.0)
    harness.set_step(7)
    harness.submit()
    del harness.stage.members[SUBJECT_ID]
    harness.report("unanswered")
    harness.set_step(500)
    harness.save_step()
    assert (REFEREE_ID, RetainSteps(1, [7])) in harness.sent


def test_failover_does_not_restart_the_deadline_of_a_vanished_node():
    harness = Harness(audit_rate=1.0, audit_deadline_s=1000.0, step_interval_s=1.0)
    ledger = harness.stage.state.ledger
    ledger.balances[SUBJECT_ID] = Balance(open_audits={0: b"update"}, open_audit_steps={0: (1, 10)})
    ledger.unsettled_ids.add(SUBJECT_ID)
    del harness.stage.members[SUBJECT_ID]
    harness.set_step(610)
    harness.start_scheduler()
    harness.save_step()
    harness.advance(399)
    assert not harness.audits.get_outcomes().expired_ids
    harness.advance(2)
    assert harness.audits.get_outcomes().expired_ids == [SUBJECT_ID]


def test_failover_counts_the_deadline_from_the_last_saved_work():
    harness = Harness(audit_rate=1.0, audit_deadline_s=1000.0, step_interval_s=1.0)
    ledger = harness.stage.state.ledger
    balance = Balance(open_audits={0: b"update"}, open_audit_steps={0: (1, 10)}, last_work_step=2000)
    ledger.balances[SUBJECT_ID] = balance
    ledger.unsettled_ids.add(SUBJECT_ID)
    del harness.stage.members[SUBJECT_ID]
    harness.set_step(2000)
    harness.start_scheduler()
    harness.save_step()
    harness.advance(999)
    assert not harness.audits.get_outcomes().expired_ids


def test_dispute_that_the_referee_can_never_verify_ends_once_its_update_is_stale():
    """A suspect's updates are never resolved, so waiting for that would exclude it forever."""
    harness = Harness(audit_rate=1.0)
    harness.stage.members[SUBJECT_ID].submitted[0] = harness.submit()
    harness.report("failed")
    for step, expected_ids in ((0, {SUBJECT_ID}), (1, set())):
        harness.set_step(harness.stage.config.max_staleness + step)
        harness.advance(5)
        harness.report("missing_step")
        assert harness.audits.excluded_ids == expected_ids
    assert not harness.audits.get_outcomes().waivers


def test_undecided_dispute_holds_at_most_two_saves():
    """A hold is longer than the step interval, which follows the save time, so endless holds would compound."""
    harness = Harness(audit_rate=1.0)
    harness.set_step(0)
    harness.submit()
    harness.report("failed")
    holds = []
    for step in range(1, 5):
        harness.audits.on_round_started(b"round", {})
        holds.append(harness.audits.is_blocking())
        harness.set_step(step)
        harness.save_step()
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
    record = StageRecord(1, 1, b"", b"", b"", [], [], b"", [], harness.audits.get_outcomes())
    harness.stage.state.ledger.apply_step(harness.stage.config, 1, [record])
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


def test_rechecks_wait_for_a_busy_referee_with_their_evidence():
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
    monkeypatch.setattr(audit_rechecks, "RECHECK_RATE", 0.0)
    monkeypatch.setattr(audit_rechecks, "MAX_WAITING_COUNT", 4 if cause == "full queue" else 256)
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


def test_new_supervisor_samples_only_updates_whose_evidence_was_retained():
    harness = Harness(audit_rate=0.3, probation_audit_rate=1.0)
    updates = [harness.submit() for _ in range(300)]
    harness.stage.members[SUBJECT_ID].step = -1
    harness.start_scheduler()
    resampled = [update for update in updates if harness.audits.on_submitted(update)]
    assert len(resampled) > 60 and all(update.is_sampled for update in resampled)
