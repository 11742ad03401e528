import msgspec
import pytest

from swarmpipe.protocol.session_messages import Heartbeat, PipelineReport
from tests.coordinator.scripted_stage import ScriptedStage


def report_upload_rate(member, upload_rate):
    heartbeat, report = type(member).create_heartbeat, PipelineReport(upload_rate=upload_rate)
    member.create_heartbeat = lambda: msgspec.structs.replace(heartbeat(member), pipeline=report)


@pytest.mark.parametrize(
    ("typical_rate", "rate", "is_aggregator"),
    [(1e4, 5e3, False), (1e4, 6.5e3, True), (1e4, 0, True), (1e4, 1e15, True), (1e8, 1e7, True)],
)
def test_only_an_uplink_that_would_delay_the_round_loses_its_tiles(typical_rate, rate, is_aggregator):
    stage = ScriptedStage()
    stage.save_steps(3)
    for node_id, member in stage.members.items():
        report_upload_rate(member, rate if node_id == 100 else typical_rate)
    aggregator_ids = {tile.aggregator_id for tile in stage.save_steps(6)[-1].tiles}
    assert aggregator_ids == stage.members.keys() - (set() if is_aggregator else {100})
    assert not stage.list_offenses() and stage.state.stages[1].optimizer.reset_count == 0


def test_replica_with_few_connections_gets_no_tiles_and_saves_all_its_work():
    stage = ScriptedStage()
    member, create_heartbeat = stage.members[100], stage.members[100].create_heartbeat
    member.create_heartbeat = lambda: msgspec.structs.replace(create_heartbeat(), max_connection_count=20)
    record = stage.save_steps(3)[-1]
    assert {tile.aggregator_id for tile in record.tiles} == stage.members.keys() - {100}
    assert [work.delivered_share for work in record.work if work.node_id == 100] == [1.0]


def test_honest_uplink_that_delivers_a_third_of_its_contribution_keeps_its_wiring():
    stage = ScriptedStage()
    for node_id, member in stage.members.items():
        report = PipelineReport(upload_rate=1e6 if node_id == 100 else 5e6)
        member.create_heartbeat = lambda report=report: Heartbeat(stage.state.step, 0.1, 0.0, True, [], report)
    stage.members[100].contributes_to = lambda aggregator_id: (aggregator_id + stage.state.step) % 3 == 0
    shares = [work.delivered_share for record in stage.save_steps(20) for work in record.work if work.has_slow_uplink]
    assert 0 < min(shares) < 0.5
    assert (100, "contributing") not in stage.list_offenses()


def test_report_of_a_slow_uplink_does_not_excuse_a_contributor_that_delivers_nothing():
    stage = ScriptedStage()
    for node_id, member in stage.members.items():
        report_upload_rate(member, 1e6 if node_id == 100 else 5e6)
    stage.members[100].contributes_to = lambda aggregator_id: aggregator_id == 100
    stage.save_steps(8)
    assert (100, "contributing") in stage.list_offenses()
