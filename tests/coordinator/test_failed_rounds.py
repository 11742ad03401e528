import pytest

from swarmpipe.coordinator.supervisor.duty_monitor import MAX_FAILED_ROUND_COUNT
from swarmpipe.protocol import session_messages as messages
from tests.coordinator.scripted_stage import ScriptedStage

CHEATER_ID = 100


def create_stage_with_sole_holder(exemption):
    """CHEATER_ID alone holds every optimizer state, and exemption lets it keep its tiles while it is barred."""
    stage = ScriptedStage(member_count=4)
    stage.save_steps(3)
    roots = set().union(*(member.roots for member in stage.members.values()))
    for node_id, member in stage.members.items():
        member.roots = roots if node_id == CHEATER_ID else set()
        member.send(messages.StatesHeld(list(member.roots)))
    stage.context.offenses.record_offense("missed_aggregate", CHEATER_ID)
    if exemption == "outage":
        stage.context.offenses.record_offense("missed_aggregate", 101)
    else:
        stage.context.members[CHEATER_ID].handover_until_step = stage.state.step + 4
    return stage


def send_invalid_statement(member, plan):
    if plan.duty:
        statement = member.signer.sign(member.create_statement(plan, plan.duty.tiles[0]))
        member.send(messages.TilesAggregated(plan.round_id, [statement, statement]))


@pytest.mark.parametrize("exemption", ["outage", "handover"])
@pytest.mark.parametrize("is_silent", [False, True])
def test_barred_holder_of_most_states_fails_a_bounded_number_of_rounds(exemption, is_silent):
    stage = create_stage_with_sole_holder(exemption)
    member = stage.members[CHEATER_ID]
    member.handle_plan = lambda plan: None if is_silent else send_invalid_statement(member, plan)
    for record in stage.save_steps(3):
        assert {tile.aggregator_id for tile in record.tiles}.isdisjoint({0, CHEATER_ID})
    assert len(stage.list_events("round_restarted")) == MAX_FAILED_ROUND_COUNT


def test_barred_holder_that_recovers_within_the_limit_keeps_its_states():
    stage = create_stage_with_sole_holder("outage")
    member = stage.members[CHEATER_ID]
    handle_plan = member.handle_plan

    def handle_plan_after_failures(plan):
        if len(stage.list_events("round_restarted")) < MAX_FAILED_ROUND_COUNT - 1:
            return send_invalid_statement(member, plan)
        return handle_plan(plan)

    member.handle_plan = handle_plan_after_failures
    assert {tile.aggregator_id for tile in stage.save_steps()[0].tiles} == {CHEATER_ID}
    assert stage.state.stages[1].optimizer.reset_count == 0
