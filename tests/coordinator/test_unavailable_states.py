"""Neither a suspension nor a short absence of a replica loses the optimizer states that only it holds."""

import pytest

from swarmpipe.coordinator.supervisor.aggregators import MAX_FETCH_COUNT
from tests.coordinator.scripted_stage import ScriptedStage

HOLDER_ID = 100


@pytest.fixture
def stage():
    """HOLDER_ID has the only copies of its tiles' states, as after a replay by the referee."""
    stage = ScriptedStage(member_count=16)
    tiles = stage.save_steps(4)[-1].tiles
    roots = {root for tile in tiles if tile.aggregator_id == HOLDER_ID for root in tile.list_roots()}
    for member in list(stage.members.values())[1:]:
        member.roots -= roots
        member.register()
    return stage


def get_lineage(stage):
    return stage.state.stages[1].optimizer


@pytest.mark.parametrize("activity", ["storing", "aggregating", "registering"])
def test_suspended_holder_hands_its_states_over(stage, activity):
    stage.supervisor.offenses.suspend_node(activity, HOLDER_ID, "")
    assert all(tile.aggregator_id for record in stage.save_steps(2) for tile in record.tiles)
    assert (get_lineage(stage).reset_count, get_lineage(stage).rollback_count) == (0, 0)


@pytest.mark.parametrize("failure_count", [MAX_FETCH_COUNT - 1, MAX_FETCH_COUNT])
def test_state_of_a_suspended_holder_is_given_up_only_after_several_failed_fetches(stage, failure_count):
    stage.supervisor.offenses.suspend_node("aggregating", HOLDER_ID, "")
    stage.members[HOLDER_ID].serves_state = lambda root: False
    stage.save_steps(failure_count)
    assert get_lineage(stage).reset_count == 0
    del stage.members[HOLDER_ID].serves_state
    assert all(tile.aggregator_id for tile in stage.save_steps()[0].tiles)
    assert bool(get_lineage(stage).reset_count) == (failure_count == MAX_FETCH_COUNT)


@pytest.mark.parametrize("step_count", [MAX_FETCH_COUNT, MAX_FETCH_COUNT + 1])
def test_few_states_of_an_absent_holder_delay_no_round_and_are_kept_for_some_steps(stage, step_count):
    stage.supervisor.roster.remove_member(HOLDER_ID, "disconnected")
    stage.members[HOLDER_ID].serves_state = lambda root: False
    for _ in range(step_count):
        assert stage.prepare_record(timeout_s=1.0)
        stage.commit_record()
    stage.members[HOLDER_ID].register()
    del stage.members[HOLDER_ID].serves_state
    assert all(tile.aggregator_id for tile in stage.save_steps()[0].tiles)
    assert bool(get_lineage(stage).reset_count) == (step_count > MAX_FETCH_COUNT)
    assert not stage.list_offenses()


def test_outage_during_a_fetch_does_not_give_up_the_state(stage):
    stage.supervisor.offenses.suspend_node("aggregating", HOLDER_ID, "")
    for member in stage.members.values():
        member.handle_plan = lambda plan: None
    assert stage.prepare_record(timeout_s=0.5) is None
    for member in stage.members.values():
        del member.handle_plan
        member.register()
    assert all(tile.aggregator_id for tile in stage.save_steps()[0].tiles)
    assert get_lineage(stage).reset_count == 0


def test_states_of_a_fifth_of_the_stage_are_kept_until_their_absent_holders_return():
    stage, absent_ids = ScriptedStage(member_count=10), (100, 101)
    tiles = stage.save_steps(4)[-1].tiles
    roots = {root for tile in tiles if tile.aggregator_id in absent_ids for root in tile.list_roots()}
    for member in list(stage.members.values())[len(absent_ids) :]:
        member.roots -= roots
        member.register()
    for node_id in absent_ids:
        stage.supervisor.roster.remove_member(node_id, "disconnected")
        stage.members[node_id].serves_state = lambda root: False
    stage.save_steps(MAX_FETCH_COUNT)
    for node_id in absent_ids:
        stage.members[node_id].register()
        del stage.members[node_id].serves_state
    assert all(tile.aggregator_id for tile in stage.save_steps()[0].tiles)
    assert (get_lineage(stage).reset_count, get_lineage(stage).rollback_count) == (0, 0)


def test_supervisor_forwards_only_an_assigned_state_and_only_once(stage):
    stage.supervisor.offenses.suspend_node("aggregating", HOLDER_ID, "")
    stage.prepare_record()
    current = stage.supervisor.saver.round
    duty = next(duty for duty in current.plan.tiles if duty.source_ids == [HOLDER_ID])
    other = next(
        item for item in current.plan.tiles if not item.source_ids and item.aggregator_id != duty.aggregator_id
    )
    assert duty.is_proxied
    assert not current.take_proxy_permit(other.aggregator_id, HOLDER_ID, duty.parent_root)
    assert not current.take_proxy_permit(duty.aggregator_id, other.aggregator_id, other.parent_root)
    assert current.take_proxy_permit(duty.aggregator_id, HOLDER_ID, duty.parent_root)
    assert not current.take_proxy_permit(duty.aggregator_id, HOLDER_ID, duty.parent_root)
