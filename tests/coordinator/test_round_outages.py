"""The failure of some replicas during a round costs the others neither their tiles nor their duties."""

import math
from functools import partial

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.audit.tile_replays import TileReplays
from swarmpipe.protocol.audit_messages import AuditAssignment, AuditReport, Verdict
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.session_messages import Heartbeat, PipelineReport, TilesMissing, TilesProven
from swarmpipe.protocol.work import AggregateStatement
from tests.coordinator.scripted_stage import ScriptedMember, ScriptedStage
from tests.coordinator.test_tile_replays import SUBJECT_ID, intercept_assignments, lengthen_rounds, list_aggregator_ids

ABSENT_IDS = range(112, 116)


@pytest.fixture
def stage():
    stage = ScriptedStage(member_count=16)
    assert list_aggregator_ids(stage.save_steps(3)[-1]) == stage.members.keys()
    return stage


def start_round(stage):
    while not stage.supervisor.saver.round:
        stage.prepare_record(timeout_s=0.01)
    return stage.supervisor.saver.round


def partition_members(stage, node_ids):
    """The heartbeats of all have stopped before the first session ends."""
    for node_id in node_ids:
        stage.supervisor.members[node_id].is_silent = True
    for node_id in node_ids:
        stage.supervisor.roster.remove_member(node_id, "silent")


@pytest.mark.parametrize(("absent_ids", "expected"), [(ABSENT_IDS, set()), ([112], {(112, "aggregating")})])
def test_aggregator_that_leaves_during_its_duty_is_suspended_unless_many_do(stage, absent_ids, expected):
    for node_id in absent_ids:
        stage.members[node_id].handle_plan = lambda plan: None
    start_round(stage)
    partition_members(stage, absent_ids)
    stage.save_steps()
    assert stage.list_offenses() == expected


def test_aggregator_whose_replay_is_late_during_an_outage_is_not_suspended(stage):
    stage.members[SUBJECT_ID].get_replay_outcome = lambda verifier_id: None
    start_round(stage)
    partition_members(stage, ABSENT_IDS)
    assert SUBJECT_ID not in list_aggregator_ids(stage.save_steps()[0])
    assert stage.list_offenses() == set()


def test_colluders_that_leave_in_each_round_spare_a_failing_aggregator_for_two_steps(stage):
    stage.members[SUBJECT_ID].get_replay_outcome = lambda verifier_id: None
    for _ in range(3):
        start_round(stage)
        partition_members(stage, ABSENT_IDS)
        stage.save_steps()
        for node_id in ABSENT_IDS:
            stage.members[node_id].register()
    assert (SUBJECT_ID, "aggregating") in stage.list_offenses()


@pytest.mark.parametrize("has_departed", [True, False])
def test_auditor_that_lacks_only_the_tiles_of_a_departed_aggregator_keeps_its_replay(stage, has_departed):
    assignments = intercept_assignments(stage)

    def handle_result(member, result):
        auditor_ids = {node_id for node_id, _ in assignments}
        if member.node_id not in auditor_ids:
            return ScriptedMember.handle_result(member, result)
        aggregator = stage.members[max(stage.members.keys() - auditor_ids)]
        if has_departed:
            partition_members(stage, [aggregator.node_id])
        return member.send(
            TilesMissing(result.round_id, aggregator.list_own_indices(stage.supervisor.saver.round.plan))
        )

    for member in stage.members.values():
        member.handle_result = partial(handle_result, member)
    start_round(stage)
    stage.prepare_record(timeout_s=0.2)
    assert "proven_s" in stage.supervisor.saver.round.phase_times
    assert (REFEREE_ID in dict(assignments)) == (not has_departed)


def test_replay_of_a_departed_auditor_goes_to_one_other_peer_and_then_to_the_referee(stage):
    assignments = intercept_assignments(stage)
    start_round(stage)
    task_id, verifier_ids = assignments[0][1].task_id, []
    for _ in range(3):
        verifier_ids.append([node_id for node_id, item in assignments if item.task_id == task_id][-1])
        stage.supervisor.roster.remove_member(verifier_ids[-1], "disconnected")
        stage.prepare_record(timeout_s=0.01)
    assert len(set(verifier_ids)) == 3 and verifier_ids.index(REFEREE_ID) == 2


def test_silent_replica_is_not_drawn_to_replace_an_auditor(stage):
    assignments = intercept_assignments(stage)
    start_round(stage)
    first_count, auditor_id = len(assignments), assignments[0][0]
    reachable_id = max(stage.members.keys() - {auditor_id})
    for node_id, member in stage.supervisor.members.items():
        member.is_silent = node_id not in (SUBJECT_ID, reachable_id)
    stage.supervisor.roster.remove_member(auditor_id, "silent")
    assert set(dict(assignments[first_count:])) == {reachable_id}


def delay_replays(stage, monkeypatch, get_duration_s):
    """Each attempt passes after get_duration_s(verifier id, subject id). Its bytes would allow much longer."""
    lengthen_rounds(monkeypatch)
    count_upload_bytes = TileReplays._count_upload_bytes
    monkeypatch.setattr(TileReplays, "_count_upload_bytes", lambda *arguments: 1e5 * count_upload_bytes(*arguments))
    delayed, deliver_message, tick = [], stage._deliver_message, stage.supervisor.tick
    for member in stage.members.values():
        member.create_heartbeat = lambda: Heartbeat(
            stage.state.step, 0.1, 0.0, True, [], PipelineReport(upload_rate=1e6)
        )

    def delay_assignment(node_id, message):
        if not isinstance(message, AuditAssignment):
            return deliver_message(node_id, message)
        return delayed.append((stage.context.now + get_duration_s(node_id, message.task.node_id), node_id, message))

    def tick_after_deliveries():
        for item in [item for item in delayed if item[0] <= stage.context.now]:
            delayed.remove(item)
            if item[1] == REFEREE_ID:
                stage.supervisor.audits.handle(REFEREE_ID, AuditReport(item[2].task_id, 1, Verdict("passed")))
            else:
                deliver_message(*item[1:])
        tick()

    stage._deliver_message, stage.supervisor.tick = delay_assignment, tick_after_deliveries


def test_referee_has_as_much_time_as_the_auditor_that_ignored_a_replay(stage, monkeypatch):
    def get_duration_s(verifier_id, subject_id):
        return 8.0 if verifier_id == REFEREE_ID else math.inf if subject_id == SUBJECT_ID else 5.0

    delay_replays(stage, monkeypatch, get_duration_s)
    assert list_aggregator_ids(stage.save_steps()[0]) == stage.members.keys() and stage.list_offenses() == set()


@pytest.mark.parametrize(("absent_ids", "is_saved"), [(ABSENT_IDS, True), ([], False)])
def test_aggregator_gets_the_time_to_serve_the_inputs_of_absent_contributors(stage, monkeypatch, absent_ids, is_saved):
    monkeypatch.setattr("swarmpipe.coordinator.supervisor.round_plan.prefers_sketches", lambda *_: True)
    delay_replays(stage, monkeypatch, lambda _, subject_id: 13.0 if subject_id == SUBJECT_ID else 5.0)
    member, proofs = stage.members[SUBJECT_ID], []
    send = member.send
    member.send = lambda message: proofs.append(message) if isinstance(message, TilesProven) else send(message)
    start_round(stage)
    partition_members(stage, absent_ids)
    send(replace(proofs[0], opened_count=len(ABSENT_IDS)))
    assert (SUBJECT_ID in list_aggregator_ids(stage.save_steps()[0])) == is_saved


def test_almost_half_of_the_aggregators_cannot_make_the_replays_wait_for_their_timeout():
    stage = ScriptedStage(member_count=9)
    for node_id in range(100, 104):
        stage.members[node_id].get_replay_outcome = lambda verifier_id: None
    stage.save_steps()
    assert list_aggregator_ids(stage.prepare_record(timeout_s=4.0)) == {0, *range(104, 109)}


@pytest.mark.parametrize(("absent_ids", "expected"), [(ABSENT_IDS, set()), ([112], {(112, "aggregating")})])
def test_aggregator_that_leaves_before_its_exact_sum_is_suspended_unless_many_do(
    stage, monkeypatch, absent_ids, expected
):
    monkeypatch.setattr("swarmpipe.coordinator.supervisor.round_plan.prefers_sketches", lambda *_: True)
    monkeypatch.setattr(
        "swarmpipe.audit.sampling.Sampler.sample_exact_tile",
        lambda _, items: items[0].read(AggregateStatement).tile_index if items[0].signer_id == 112 else None,
    )
    stage.members[112].handle_seed = lambda _: partition_members(stage, absent_ids)
    assert 112 not in list_aggregator_ids(stage.save_steps()[0])
    assert stage.list_offenses() == expected


def test_colluders_that_leave_together_during_their_duty_are_suspended_after_three_rounds(stage):
    """They are absent from too few steps for a suspension of their sessions."""
    for _ in range(3):
        for node_id in ABSENT_IDS:
            stage.members[node_id].handle_plan = lambda plan: None
        start_round(stage)
        partition_members(stage, ABSENT_IDS)
        stage.save_steps()
        for node_id in ABSENT_IDS:
            del stage.members[node_id].handle_plan
            stage.members[node_id].register()
        stage.save_steps(3)
    assert stage.list_offenses() == {(node_id, "aggregating") for node_id in ABSENT_IDS}


def test_delay_of_a_departed_auditor_counts_against_neither_its_subject_nor_the_next_auditor(stage, monkeypatch):
    assignments, failures = intercept_assignments(stage), []
    lengthen_rounds(monkeypatch, 2.0)
    monkeypatch.setattr(
        stage.supervisor.offenses,
        "record_outcome",
        lambda activity, node_id, has_failed, partner_id=None: has_failed and failures.append((activity, node_id)),
    )
    start_round(stage)
    stage.prepare_record(timeout_s=0.8)
    first_count = len(assignments)
    assert REFEREE_ID not in dict(assignments)
    for node_id in dict(assignments):
        stage.supervisor.roster.remove_member(node_id, "disconnected")
    for node_id, assignment in assignments[first_count:]:
        stage.members[node_id].handle_assignment(assignment)
    assert SUBJECT_ID in list_aggregator_ids(stage.save_steps()[0])
    assert not [item for item in failures if item[0] in ("auditing", "keeping_tiles")]
