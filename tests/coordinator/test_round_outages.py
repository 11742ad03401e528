"""The failure of some replicas during a round costs the others neither their tiles nor their duties."""

from functools import partial

import pytest

from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.session_messages import TilesMissing
from tests.coordinator.scripted_stage import ScriptedMember, ScriptedStage
from tests.coordinator.test_tile_replays import SUBJECT_ID, intercept_assignments, list_aggregator_ids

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
