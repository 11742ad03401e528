import msgspec
import pytest

from swarmpipe.protocol.session_messages import PipelineReport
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
