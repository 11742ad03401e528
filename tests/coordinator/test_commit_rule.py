"""Each condition of can_commit is necessary."""

import pytest
from msgspec.structs import replace

from swarmpipe.coordinator.leader.commit_rule import can_commit, find_blocker
from swarmpipe.protocol.referee_messages import CandidateStatus
from swarmpipe.protocol.session_messages import StepStored
from swarmpipe.runlog import entries
from swarmpipe.runlog.reducers.entry import apply_entry
from tests.coordinator.scripted_stage import UPSTREAM_ID, WEIGHTS, ScriptedStage


@pytest.fixture
def stage():
    stage = ScriptedStage()
    stage.save_steps(2)
    return stage


def change_status(prepared, **fields):
    return replace(prepared, stored=replace(prepared.stored, **fields))


def change_candidate(prepared, **fields):
    return change_status(prepared, candidate=replace(prepared.stored.candidate, **fields))


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        (lambda item: replace(item, record=None), "no result"),
        (lambda item: replace(item, record=replace(item.record, holders=item.record.holders[:2])), "on 2 hosts"),
        (lambda item: replace(item, passed_ids=item.passed_ids[1:]), "have not passed"),
        (lambda item: replace(item, stored=None), "the store does not have"),
        (lambda item: change_status(item, weights_root=b""), "the store does not have"),
        (lambda item: change_status(item, weights_root=bytes(32)), "another weights root"),
        (lambda item: change_candidate(item, update_root=bytes(32)), "the store does not have"),
        (lambda item: change_candidate(item, step=1), "the store does not have"),
        (lambda item: change_candidate(item, learning_rate=1.0), "the store does not have"),
    ],
)
def test_each_missing_condition_blocks_the_commit(stage, change, expected):
    stage.prepare_record()
    assert find_blocker(stage.state, stage.prepared) == ""
    assert expected in find_blocker(stage.state, change(stage.prepared))


def test_commit_needs_every_stage_and_no_flagged_dependency(stage):
    stage.prepare_record()
    assert can_commit(stage.state, dict.fromkeys((0, 1), stage.prepared))
    assert not can_commit(stage.state, {1: stage.prepared})
    apply_entry(stage.state, entries.NodesFlagged([entries.Flag(UPSTREAM_ID, "", b"")]))
    assert not can_commit(stage.state, dict.fromkeys((0, 1), stage.prepared))


@pytest.mark.parametrize("reason", [None, "the store has no majority"])
def test_round_waits_for_the_lab_without_a_timeout_and_says_why(stage, reason):
    def report_wait(request):
        if reason:
            stage.supervisor.saver.handle_candidate_status(CandidateStatus(request.candidate, b"", reason, False))

    stage.handle_candidate = report_wait
    assert stage.prepare_record(timeout_s=300) is None
    assert stage.statuses[1].wait_reason.endswith(f"a referee to put it in the store: {reason or 'none answers'}")
    del stage.handle_candidate
    assert stage.prepare_record(timeout_s=1.1).has_work
    assert not stage.list_events("round_restarted") and not stage.list_offenses()


def test_download_starts_before_the_replicas_have_proven_their_copies(stage):
    requests = []
    stage.handle_candidate = requests.append
    for member in stage.members.values():
        member.handle_challenge = lambda challenge: None
    stage.prepare_record(timeout_s=0.5)
    assert [len(request.source_ids) for request in requests] == [0, len(stage.members)]


def test_majority_cannot_choose_the_root(stage):
    for member in list(stage.members.values())[3:]:
        member.handle_result = lambda result, send=member.send: send(StepStored(result.round_id, bytes(32)))
    (record,) = stage.save_steps()
    assert record.weights_root == WEIGHTS.root and [item.node_id for item in record.holders] == [100, 101, 102]
    assert {node_id for node_id, _ in stage.list_offenses()} == set(range(103, 108))


def test_round_whose_update_is_not_served_is_repeated(stage):
    def report_failure(request):
        stage.supervisor.saver.handle_candidate_status(CandidateStatus(request.candidate, b"", "no source", True))

    stage.handle_candidate = report_failure
    assert stage.prepare_record() is None
    assert "did not serve its update" in stage.list_events("round_restarted")[0]["reason"]
    del stage.handle_candidate
    assert stage.prepare_record().has_work


def test_round_that_three_of_sixty_hosts_store_does_not_fail():
    stage = ScriptedStage(member_count=60)
    stage.save_steps(2)
    stage.supervisor.saver._left_out_steps = dict.fromkeys(list(stage.supervisor.members.values())[3:], 2)
    assert len(stage.prepare_record().holders) == 3 and not stage.list_events("round_restarted")
