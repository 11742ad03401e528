"""A stage saves although the replay of its only aggregator is slower than the rest of its round."""

import pytest

from tests.coordinator.scripted_stage import ScriptedStage


def create_stage(monkeypatch, replay_s):
    """No referee answers, and a replica answers a replay after replay_s."""
    monkeypatch.setattr("swarmpipe.coordinator.supervisor.aggregators.MAX_AGGREGATOR_COUNT", 1)
    stage = ScriptedStage(member_count=3)
    stage.save_steps(2)

    def patch_member(member, handle_assignment, create_heartbeat):
        assignments = []

        def answer_due_replays():
            while assignments and assignments[0][0] <= stage.context.now:
                handle_assignment(assignments.pop(0)[1])
            return create_heartbeat()

        member.handle_assignment = lambda item: assignments.append((stage.context.now + replay_s, item))
        member.create_heartbeat = answer_due_replays

    for member in stage.members.values():
        patch_member(member, member.handle_assignment, member.create_heartbeat)
    return stage


@pytest.mark.parametrize("replay_s", [4.0, 15.0])
def test_repeated_rounds_wait_longer_for_the_replays_of_most_tiles(monkeypatch, replay_s):
    record = create_stage(monkeypatch, replay_s).prepare_record(timeout_s=300)
    assert record and record.has_work
