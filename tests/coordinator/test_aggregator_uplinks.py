from collections import Counter

import msgspec
import pytest

from swarmpipe.optimization.contribution_format import get_contribution_size
from swarmpipe.protocol.session_messages import Heartbeat, PipelineReport
from tests.coordinator.scripted_stage import LAYOUT, ScriptedStage


def report_upload_rate(member, upload_rate, hop_share=0.0):
    heartbeat, report = type(member).create_heartbeat, PipelineReport(upload_rate=upload_rate, hop_share=hop_share)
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


def list_load_shares(record):
    loads = Counter()
    for tile, item in zip(LAYOUT.tiles, record.tiles, strict=True):
        loads[item.aggregator_id] += tile.size / LAYOUT.parameter_count
    return loads


@pytest.mark.parametrize(
    ("member_count", "rate", "expected_share"), [(4, 1.5e4, 1 / 3), (8, 1e15, 2 / 9), (3, 1e15, 0.4)]
)
def test_faster_uplink_aggregates_more_within_a_bound(member_count, rate, expected_share):
    stage = ScriptedStage(member_count)
    for node_id, member in stage.members.items():
        report_upload_rate(member, rate if node_id == 100 else 1e4)
    records = stage.save_steps(4)
    assert list_load_shares(records[-1])[100] == pytest.approx(expected_share, abs=0.04)
    assert list_load_shares(records[-1]) == list_load_shares(records[1])


@pytest.mark.parametrize(("slice_count", "expected_share"), [(0, 1 / 8), (2, 1.8 / 8)])
def test_uplink_with_few_long_passes_aggregates_more(slice_count, expected_share):
    stage = ScriptedStage()
    stage.state.config = stage.state.config.replace_values(
        weight_gradient_slice_count=slice_count, state_backup_steps=1
    )
    for node_id, member in stage.members.items():
        report_upload_rate(member, 1e4, 0.1 if node_id == 100 else 0.5)
    records = stage.save_steps(4)
    assert list_load_shares(records[-1])[100] == pytest.approx(expected_share, abs=0.04)
    assert list_load_shares(records[-1]) == list_load_shares(records[1])


def test_report_whose_spare_rate_underflows_does_not_stop_a_stage_with_two_aggregators():
    stage = ScriptedStage(3)
    stage.state.config = stage.state.config.replace_values(weight_gradient_slice_count=2, state_backup_steps=1)
    for node_id, member in stage.members.items():
        report_upload_rate(member, 5e-324 if node_id == 100 else 1e4, 0.6)
    create_heartbeat = stage.members[101].create_heartbeat
    stage.members[101].create_heartbeat = lambda: msgspec.structs.replace(create_heartbeat(), max_connection_count=20)
    assert list_load_shares(stage.save_steps(4)[-1]).keys() == {100, 102}


@pytest.mark.parametrize(
    ("typical_rate", "rate", "hop_share", "expected_ratios"),
    [
        (1e4, 5e3, 0.25, {100: 0.474}),
        (1e4, 5e3, 0.625, {100: 0.211}),
        (1e4, 1, 0.25, {100: 0.125}),
        (1e4, 1e4, 0.35, {}),
        (1e4, 1e4, 0.625, {100: 0.474}),
        (1e4, 0, 0.25, {}),
        (1e8, 1e7, 0.25, {}),
    ],
)
def test_thin_uplink_sends_the_bits_that_its_hops_leave_room_for(typical_rate, rate, hop_share, expected_ratios):
    stage = ScriptedStage()
    for node_id, member in stage.members.items():
        report_upload_rate(member, *((rate, hop_share) if node_id == 100 else (typical_rate, 0.25)))
    stage.save_steps(2)
    stage.prepare_record()
    plan = stage.supervisor.saver.round.plan
    assert plan.bit_ratios == pytest.approx(expected_ratios, abs=0.001)
    assert plan.schedule.contribution_s <= max(0.12, 1.2 * get_contribution_size(LAYOUT) / (0.75 * typical_rate))


@pytest.mark.parametrize(("fast_count", "thin_count"), [(2, 0), (3, 5)])
def test_thin_majority_sends_fewer_bits_unless_only_a_few_replicas_claim_more(fast_count, thin_count):
    stage = ScriptedStage()
    for node_id, member in stage.members.items():
        report_upload_rate(member, 4e4 if node_id < 100 + fast_count else 1e4)
    stage.save_steps(2)
    stage.prepare_record()
    assert len(stage.supervisor.saver.round.plan.bit_ratios) == thin_count


@pytest.mark.parametrize(("member_count", "liar_count"), [(3, 1), (5, 1), (6, 2)])
def test_false_hop_shares_of_a_minority_do_not_move_the_deadline(member_count, liar_count):
    stage = ScriptedStage(member_count)
    for node_id, member in stage.members.items():
        report_upload_rate(member, *((1.1e4, 1.0) if node_id < 100 + liar_count else (1e4, 0.25)))
    stage.save_steps(2)
    stage.prepare_record()
    assert stage.supervisor.saver.round.plan.schedule.contribution_s < get_contribution_size(LAYOUT) / (
        0.75 * 0.85 * 1e4
    )
