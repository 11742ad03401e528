"""The timing of link surveys."""

from swarmpipe.coordinator.supervisor.link_survey import LinkSurvey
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
    survey.advance_survey(is_stalled=False)
    context.clock.now += DIAL_TIMEOUT_S
    assert not survey.advance_survey(is_stalled=False)
    for node_id, request in requests.items():
        assert request.timeout_s > DIAL_TIMEOUT_S
        report = PeersReached(request.survey_id, [contact.node_id for contact in request.contacts])
        survey.handle_report(stage.supervisor.members[node_id], report)
    assert survey.advance_survey(is_stalled=False)
    assert [group.member_ids for group in survey.groups] == [sorted(stage.supervisor.members)]
