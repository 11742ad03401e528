"""The timing of link surveys."""

from msgspec.structs import replace

from swarmpipe.coordinator.supervisor.link_survey import STALLED_STEP_COUNT, LinkSurvey
from swarmpipe.protocol.session_messages import PeersReached
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.transport.endpoint import DIAL_TIMEOUT_S
from tests.coordinator.scripted_stage import ScriptedStage


def test_replica_with_the_slowest_possible_dials_rejoins_its_group_once_the_run_trains():
    stage = ScriptedStage()
    stage.save_steps(2)
    context, requests = stage.context, {}
    context.send = requests.__setitem__
    survey = LinkSurvey(
        context,
        stage.supervisor.members,
        {1: StageStatus(1, stage.statuses[1].replicas, "", 0.0, 0.0, isolated_count=1)},
    )
    stage.state.last_saved = replace(stage.state.last_saved, step_interval_s=DIAL_TIMEOUT_S)
    survey.advance_survey()
    context.clock.now += DIAL_TIMEOUT_S
    assert not survey.advance_survey()
    for node_id, request in requests.items():
        assert request.timeout_s > DIAL_TIMEOUT_S
        report = PeersReached(request.survey_id, [contact.node_id for contact in request.contacts])
        survey.handle_report(stage.supervisor.members[node_id], report)
    assert survey.advance_survey()
    assert [group.member_ids for group in survey.groups] == [sorted(stage.supervisor.members)]


def test_stall_is_measured_in_the_step_interval_before_it():
    stage = ScriptedStage()
    stage.save_steps(2)
    survey, state = stage.supervisor.survey, stage.state
    survey.handle_step_saved([])
    interval_s = state.step_interval_s
    state.last_saved = replace(state.last_saved, step_interval_s=10 * interval_s)
    stage.context.clock.now += (STALLED_STEP_COUNT - 1) * interval_s
    assert not survey.is_stalled()
    stage.context.clock.now += 2 * interval_s
    assert survey.is_stalled()
