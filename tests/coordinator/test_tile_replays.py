"""No tile is saved before another node has replayed it."""

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.audit.tile_replays import TileReplays
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.protocol.audit_messages import AuditAssignment, AuditReport, ReplayCancelled, Verdict, get_replay_id
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.session_messages import Heartbeat, PipelineReport, TilesMissing, TilesProven
from swarmpipe.protocol.work import AggregateStatement, ProofStatement
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runlog.entries import CheckOpened
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.round_rules import get_exact_root
from tests.coordinator import scripted_stage
from tests.coordinator.scripted_stage import ScriptedMember, ScriptedStage

SUBJECT_ID = 100


@pytest.fixture
def stage():
    stage = ScriptedStage()
    assert SUBJECT_ID in list_aggregator_ids(stage.save_steps(3)[-1])
    return stage


def list_aggregator_ids(record):
    return {tile.aggregator_id for tile in record.tiles}


def list_checked_ids(stage):
    events = stage.supervisor.audits.get_outcomes().checks
    return sorted({event.node_id for event in events if isinstance(event, CheckOpened)})


def lengthen_rounds(monkeypatch, round_s=60.0):
    """Let the replays see a round that has taken round_s."""
    list_rejected_ids = TileReplays.list_rejected_ids
    monkeypatch.setattr(TileReplays, "list_rejected_ids", lambda *items: list_rejected_ids(*items[:-1], round_s))


def intercept_assignments(stage):
    """Return a list that gets the verifier id and the assignment of each replay of SUBJECT_ID, which is not sent."""
    assignments, send = [], stage.context.send

    def send_others(node_id, message):
        is_replay = hasattr(message, "task") and message.task.node_id == SUBJECT_ID
        return assignments.append((node_id, message)) if is_replay else send(node_id, message)

    stage.context.send = send_others
    return assignments


@pytest.mark.parametrize("outcome", ["failed", "withheld", "unanswered", None])
def test_tile_without_a_passed_replay_is_not_saved_and_gets_a_check(stage, outcome):
    previous = stage.state.stages[1].optimizer.tiles
    stage.members[SUBJECT_ID].get_replay_outcome = lambda verifier_id: outcome
    record = stage.prepare_record(timeout_s=3.0)
    assert list_aggregator_ids(record) == {0, *stage.members} - {SUBJECT_ID}
    assert all(
        new.aggregator_id or new.state_root == old.state_root for new, old in zip(record.tiles, previous, strict=True)
    )
    assert list_checked_ids(stage) == [SUBJECT_ID]
    assert stage.supervisor.audits.excluded_ids == ({SUBJECT_ID} if outcome == "failed" else set())
    failed_ids = {event["check_id"] for event in stage.list_events("audit_verdict") if event["outcome"] == "failed"}
    assert failed_ids == {key for key, item in stage.supervisor.audits._log.checks.items() if item.state == "disputed"}
    assert bool(failed_ids) == (outcome == "failed")
    assert stage.state.find_record_fault(record) == ""


def test_each_tile_of_an_aggregator_needs_a_pass_from_its_assigned_auditor(stage):
    assignments = intercept_assignments(stage)
    assert stage.prepare_record(timeout_s=0.2) is None
    (auditor_id, first), *others = [
        (node_id, signed)
        for node_id, item in assignments
        for signed in (item.task.statement, *dict(item.other_tiles))
        if node_id != REFEREE_ID
    ]
    for node_id, signed in others:
        stage.members[node_id].report_replay(signed, "passed")
    for node_id in stage.members.keys() - {auditor_id}:
        stage.members[node_id].report_replay(first, "passed")
    with pytest.raises(ProtocolError, match="lacks its attestation"):
        stage.supervisor.audits.handle(auditor_id, AuditReport(get_replay_id(first), 1, Verdict("passed")))
    assert others and stage.prepare_record(timeout_s=0.1) is None
    stage.members[auditor_id].report_replay(first, "passed")
    assert list_aggregator_ids(stage.prepare_record(timeout_s=0.1)) == stage.members.keys()


def test_referee_replays_the_tiles_that_an_auditor_has_ignored(stage):
    assignments = intercept_assignments(stage)
    assert stage.prepare_record(timeout_s=0.7) is None
    assert [node_id == REFEREE_ID for node_id, _ in (assignments[0], assignments[-1])] == [False, True]
    for assignment in (item for node_id, item in assignments if node_id == REFEREE_ID):
        stage.supervisor.audits.handle(REFEREE_ID, AuditReport(assignment.task_id, 1, Verdict("passed")))
    assert list_aggregator_ids(stage.save_steps()[0]) == stage.members.keys() and not stage.list_offenses()


def test_machines_of_one_account_audit_each_others_tiles_only_if_the_operator_vouches_for_them(monkeypatch):
    stage = ScriptedStage(member_count=6, get_account=lambda node_id: str(min(node_id, 102)))
    pairs = {(tile.aggregator_id, tile.backup_holder_id) for record in stage.save_steps(8) for tile in record.tiles}
    assert not any(min(pair) >= 102 for pair in pairs)
    monkeypatch.setattr(type(stage.state), "is_trusted", lambda *_: True)
    for member in stage.members.values():
        member.register()
    assert any(min(tile.aggregator_id, tile.backup_holder_id) >= 102 for tile in stage.save_steps(8)[-1].tiles)


def test_aggregator_cannot_exclude_relayed_auditors_by_declaring_its_reachability(stage):
    verifier_ids = set()
    for node_id, member in stage.supervisor.members.items():
        member.contact = Contact(node_id, "", 1, {SUBJECT_ID: "punchable", 101: "open"}.get(node_id, "relayed"))
    stage.members[SUBJECT_ID].get_replay_outcome = lambda verifier_id: verifier_ids.add(verifier_id) or "passed"
    stage.save_steps(12)
    assert len(verifier_ids) > 3


def pass_referee_replays(stage):
    send = stage.context.send

    def answer_as_referee(node_id, message):
        is_replay = isinstance(message, AuditAssignment) and message.task_id == get_replay_id(message.task.statement)
        if node_id == REFEREE_ID and is_replay:
            reports.append(AuditReport(message.task_id, 1, Verdict("passed")))
        send(node_id, message)

    def tick_after_reports():
        while reports:
            stage.supervisor.audits.handle(REFEREE_ID, reports.pop())
        tick()

    reports, tick = [], stage.supervisor.tick
    stage.context.send, stage.supervisor.tick = answer_as_referee, tick_after_reports


def test_silent_auditor_costs_no_tile_and_loses_that_duty(stage):
    pass_referee_replays(stage)
    stage.members[101].handle_assignment = lambda assignment: None
    assert all(0 not in list_aggregator_ids(record) for record in stage.save_steps(20))
    assert stage.list_offenses() == {(101, "auditing")}


def test_aggregator_that_ignores_each_first_auditor_loses_that_duty(stage):
    pass_referee_replays(stage)
    first_ids = {}  # by step

    def get_replay_outcome(verifier_id):
        return None if first_ids.setdefault(stage.state.step, verifier_id) == verifier_id else "passed"

    stage.members[SUBJECT_ID].get_replay_outcome = get_replay_outcome
    stage.save_steps(20)
    assert stage.list_offenses() == {(SUBJECT_ID, "keeping_tiles")}


def test_false_accusation_suspends_no_aggregator(stage):
    pass_referee_replays(stage)
    for member in stage.members.values():
        member.get_replay_outcome = lambda verifier_id: "failed" if verifier_id == 101 else "passed"
    stage.save_steps(3)
    assert stage.supervisor.audits.excluded_ids and not stage.list_offenses()


def test_accusation_after_the_save_opens_no_check_since_the_evidence_is_released(stage):
    assignments = intercept_assignments(stage)
    stage.prepare_record(timeout_s=0.2)
    auditor_id, assignment = assignments[0]
    ScriptedMember.handle_assignment(stage.members[auditor_id], assignment)
    stage.save_steps()
    stage.members[auditor_id].report_replay(assignment.task.statement, "failed")
    assert not list_checked_ids(stage)


def test_sampled_check_compares_the_attestation_of_the_replay(stage):
    stage.supervisor.audits.sampler.sample_tiles = lambda statements, label="": [] if label else statements
    stage.prepare_record()
    checks = stage.supervisor.audits._log.checks.values()
    assert checks and all(len(check.attestations) == 1 for check in checks)


def test_aggregator_that_withholds_its_tiles_from_the_replicas_too_still_gets_a_check(stage):
    def patch_member(member, store_result):
        def handle_result(result):
            indices = stage.members[SUBJECT_ID].list_own_indices(stage.supervisor.saver.round.plan)
            return store_result(result) if result.revision else member.send(TilesMissing(result.round_id, indices))

        member.handle_result = handle_result

    for member in stage.members.values():
        patch_member(member, member.handle_result)
    stage.members[SUBJECT_ID].get_replay_outcome = lambda verifier_id: None
    assert SUBJECT_ID not in list_aggregator_ids(stage.prepare_record())
    assert list_checked_ids(stage) == [SUBJECT_ID]


@pytest.mark.parametrize("member_count", [3, 4, 8])
def test_false_accuser_pauses_only_one_node_until_its_dispute_is_decided(member_count):
    pass_referee_replays(stage := ScriptedStage(member_count))
    for member in stage.members.values():
        member.get_replay_outcome = lambda verifier_id: "failed" if verifier_id == 101 else "passed"
    record = stage.save_steps(12)[-1]
    assert len(stage.supervisor.audits.excluded_ids) == len(stage.list_events("tiles_rejected")) == 1
    assert 0 not in list_aggregator_ids(record)
    assert {node_id for node_id, _ in stage.list_offenses()} <= {101}


def test_overdue_attempt_is_cancelled_before_the_referee_starts(stage):
    messages, send = [], stage.context.send
    stage.context.send = lambda node_id, message: messages.append((node_id, type(message))) or send(node_id, message)
    stage.members[SUBJECT_ID].get_replay_outcome = lambda verifier_id: None
    stage.prepare_record()
    earlier = messages[: messages.index((REFEREE_ID, AuditAssignment))]
    assert ReplayCancelled in dict(earlier).values() and earlier[-1][1] is ReplayCancelled


@pytest.fixture
def sketched_stage(stage, monkeypatch):
    monkeypatch.setattr("swarmpipe.coordinator.supervisor.round_plan.prefers_sketches", lambda *_: True)
    assert list_aggregator_ids(stage.save_steps()[0]) == stage.members.keys()
    return stage


@pytest.mark.parametrize("fault", ["silence", "seed", "order", "count", "no_sum"])
def test_aggregator_without_valid_proofs_learns_no_auditor_and_saves_no_tile(sketched_stage, fault):
    stage, member = sketched_stage, sketched_stage.members[SUBJECT_ID]
    assignments, handle_seed, create_statement = (
        intercept_assignments(stage),
        member.handle_seed,
        member.create_statement,
    )

    def send_faulty_proofs(message):
        member.statements = {"order": member.statements[::-1], "count": member.statements[1:]}.get(
            fault, member.statements
        )
        if fault != "silence":
            handle_seed(replace(message, seed=b"chosen") if fault == "seed" else message)

    member.handle_seed = send_faulty_proofs
    if fault == "no_sum":
        member.create_statement = lambda *arguments: replace(create_statement(*arguments), sum_root=b"")
    assert list_aggregator_ids(stage.save_steps()[0]) == {0, *stage.members} - {SUBJECT_ID}
    assert not assignments and stage.list_offenses() == {(SUBJECT_ID, "aggregating")}


def test_check_of_an_omitted_tile_has_its_proof(sketched_stage):
    sketched_stage.members[SUBJECT_ID].get_replay_outcome = lambda verifier_id: "withheld"
    sketched_stage.prepare_record()
    assert {check.task.proof.signer_id for check in sketched_stage.supervisor.audits._log.checks.values()} == {
        SUBJECT_ID
    }


def test_every_redrawn_tile_of_an_omitted_aggregator_is_checked(stage):
    stage.members[SUBJECT_ID].get_replay_outcome = lambda verifier_id: "withheld"
    stage.prepare_record()
    current, checks = stage.supervisor.saver.round, stage.supervisor.audits._log.checks.values()
    redrawn = {i for i, item in enumerate(current.assignments) if item.owner.node_id == SUBJECT_ID and not item.auditor}
    assert (
        len(redrawn) > 1 and {check.task.statement.read(AggregateStatement).tile_index for check in checks} >= redrawn
    )


def test_tiles_that_an_omitted_aggregator_withheld_from_standing_auditors_are_checked():
    stage = ScriptedStage()
    stage.state.config = stage.state.config.replace_values(emulated_size_ratio=1e4, state_backup_steps=4)
    stage.save_steps(3)
    stage.members[SUBJECT_ID].get_replay_outcome = lambda verifier_id: "withheld"
    stage.prepare_record()
    current, checks = stage.supervisor.saver.round, stage.supervisor.audits._log.checks.values()
    standing = {i for i, item in enumerate(current.assignments) if item.owner.node_id == SUBJECT_ID and item.auditor}
    checked = {check.task.statement.read(AggregateStatement).tile_index for check in checks}
    assert len(standing) > 1 and checked >= standing


def test_pass_of_an_expired_attempt_is_ignored(stage):
    assignments = intercept_assignments(stage)
    assert stage.prepare_record(timeout_s=0.7) is None
    for node_id, assignment in assignments:
        if node_id != REFEREE_ID:
            ScriptedMember.handle_assignment(stage.members[node_id], assignment)
    assert not stage.supervisor.saver.round.replays.has_passed(SUBJECT_ID)


@pytest.mark.parametrize("silent_method", ["handle_seed", "handle_assignment"])
def test_one_silent_node_delays_a_long_round_by_a_few_median_attempts(sketched_stage, monkeypatch, silent_method):
    stage = sketched_stage
    pass_referee_replays(stage)
    setattr(stage.members[SUBJECT_ID], silent_method, lambda message: None)
    lengthen_rounds(monkeypatch)
    assert stage.prepare_record(timeout_s=2.5)


@pytest.mark.parametrize(("contributor_count", "is_saved"), [(1, False), (3, False), (4, True)])
def test_tile_that_omits_most_contributors_is_not_saved_although_its_replay_passes(stage, contributor_count, is_saved):
    stage.members[SUBJECT_ID].select_contributors = lambda plan: sorted(plan.contributors)[:contributor_count]
    assert (SUBJECT_ID in list_aggregator_ids(stage.save_steps()[0])) == is_saved


@pytest.mark.parametrize(("party", "kind"), [("auditor", "auditing"), ("subject", "keeping_tiles")])
def test_node_whose_replays_pass_shortly_before_their_expiry_loses_that_duty(stage, monkeypatch, party, kind):
    lengthen_rounds(monkeypatch, 2.0)
    delayed, deliver_message, tick = [], stage._deliver_message, stage.supervisor.tick

    def delay_assignment(node_id, message):
        is_replay = isinstance(message, AuditAssignment) and node_id != REFEREE_ID
        if is_replay and {"auditor": node_id, "subject": message.task.node_id}[party] == SUBJECT_ID:
            return delayed.append((stage.context.now + 0.8, node_id, message))
        return deliver_message(node_id, message)

    def tick_after_deliveries():
        while delayed and delayed[0][0] <= stage.context.now:
            deliver_message(*delayed.pop(0)[1:])
        tick()

    stage._deliver_message, stage.supervisor.tick = delay_assignment, tick_after_deliveries
    assert all(tile.backup_holder_id for record in stage.save_steps(10) for tile in record.tiles)
    assert stage.list_offenses() == {(SUBJECT_ID, kind)}


def test_straggler_with_few_tiles_gets_no_time_for_its_bytes(monkeypatch):
    stage = ScriptedStage(member_count=16)
    stage.save_steps(3)
    lengthen_rounds(monkeypatch)
    monkeypatch.setattr(TileReplays, "_count_upload_bytes", lambda *_: 1e9)
    report = PipelineReport(upload_rate=1e6)
    for member in stage.members.values():
        member.create_heartbeat = lambda: Heartbeat(stage.state.step, 0.1, 0.0, True, [], report)
    stage.members[SUBJECT_ID].get_replay_outcome = lambda verifier_id: None
    assert SUBJECT_ID not in list_aggregator_ids(stage.prepare_record(timeout_s=4.0))


def test_every_withheld_tile_of_an_omitted_aggregator_is_checked(monkeypatch):
    layout = create_layout(config := scripted_stage.CONFIG.replace_values(tile_rows=2), 1)
    (weights := SavedWeights(layout)).reset(0, create_initial_weights(layout))
    for name, value in {"CONFIG": config, "LAYOUT": layout, "WEIGHTS": weights}.items():
        monkeypatch.setattr(scripted_stage, name, value)
    stage = ScriptedStage()
    stage.save_steps(3)
    stage.members[SUBJECT_ID].get_replay_outcome = lambda verifier_id: "withheld"
    stage.prepare_record()
    withheld_indices = set(stage.members[SUBJECT_ID].list_own_indices(stage.supervisor.saver.round.plan))
    checks = stage.supervisor.audits._log.checks.values()
    assert len(withheld_indices) > 32
    assert {check.task.statement.read(AggregateStatement).tile_index for check in checks} >= withheld_indices


@pytest.mark.parametrize("answer", ["opened", "sketched", "departure"])
def test_aggregator_opens_the_inputs_of_its_sampled_tile_or_loses_its_duty(sketched_stage, monkeypatch, answer):
    stage, member = sketched_stage, sketched_stage.members[SUBJECT_ID]

    def sample_first_tile(_, statements):
        return statements[0].read(AggregateStatement).tile_index if statements[0].signer_id == SUBJECT_ID else None

    def answer_challenge(message):
        if answer == "departure":
            return stage.supervisor.roster.remove_member(SUBJECT_ID, "disconnected")
        root = get_exact_root(member.statements[0].read(AggregateStatement)) if answer == "opened" else b""
        proofs = [ProofStatement(signed.compute_id(), message.seed, root) for signed in member.statements]
        return member.send(TilesProven(message.round_id, list(map(member.signer.sign, proofs))))

    monkeypatch.setattr("swarmpipe.audit.sampling.Sampler.sample_exact_tile", sample_first_tile)
    member.handle_seed = answer_challenge
    assert (SUBJECT_ID in list_aggregator_ids(stage.save_steps()[0])) == (answer == "opened")
    assert stage.list_offenses() == (set() if answer == "opened" else {(SUBJECT_ID, "aggregating")})
