from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.supervisor.flow_control import PACING_GAIN, FlowController
from swarmpipe.coordinator.supervisor.stage_status import describe_replicas, describe_traffic
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import PipelineReport
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus, StageTraffic


def list_messages(
    capacities, link_s=0.0, token_count=10**15, earlier=(), step_upload_s=0.0, wait_shares=(), **settings
):
    """Return the FlowControl of each first-stage replica. capacities has a list of hops a second for each stage."""
    config = create_config({"model": "tiny", "stage_count": len(capacities), "microbatch_size": 1, **settings})
    state = SimpleNamespace(token_count=token_count, step_interval_s=1.0)
    members = [create_member(pipeline=PipelineReport(core_wait_share=share)) for share in wait_shares]
    stage = SimpleNamespace(config=config, state=state, emit=Mock(), now=0.0)
    controller, statuses = FlowController(stage, dict(enumerate(members))), {}
    for step_capacities in [*earlier, capacities]:
        for index, values in enumerate(step_capacities):
            replicas = [ReplicaStatus(Contact(key, "", 0), "", 0, value, "working") for key, value in enumerate(values)]
            traffic = StageTraffic(link_s=link_s, step_upload_s=step_upload_s)
            statuses[index] = StageStatus(index, replicas, "", 0.0, 0.0, traffic=traffic)
        stage.now += state.step_interval_s
        controller.update_window(statuses)
    return list(map(controller.get_message, range(len(capacities[0]))))


def get_total_window(*arguments, **settings):
    return sum(message.window_size for message in list_messages(*arguments, **settings))


def test_window_covers_passes_queues_and_links_at_the_capacity_of_the_slowest_stage():
    capacities = [[2.0] * 4, [1.0] * 3, [2.0] * 4]
    assert get_total_window(capacities, link_s=0.5, queue_factor=3) == pytest.approx(3 * (2 + 3 * 2 + 2 * 1))


def test_shares_of_window_and_rate_follow_capacity_up_to_max_window_size():
    messages = list_messages([[1.0, 2.0, 5.0], [4.0]], link_s=10.0, max_window_size=30)
    assert [message.rate / PACING_GAIN for message in messages] == pytest.approx([0.5, 1.0, 2.5])
    assert [message.window_size for message in messages[1:]] == pytest.approx([2 * messages[0].window_size, 30])


def test_window_follows_the_loss_of_a_replica_only_if_it_lasts_or_is_large():
    full, weak, halved = ([[1.0] * 8, [1.0] * count] for count in (8, 7, 4))
    assert get_total_window(weak, earlier=[full]) == pytest.approx(get_total_window(full), rel=0.02)
    assert get_total_window(weak, earlier=[full, *40 * [weak]]) == pytest.approx(get_total_window(weak), rel=0.01)
    assert get_total_window(halved, earlier=[full]) == pytest.approx(PACING_GAIN * get_total_window(halved))


def test_no_window_is_assigned_before_every_stage_is_measured():
    assert list_messages([[1.0], [0.0]]) == [None]


def test_queues_grow_with_the_critical_batch():
    capacities = [[10.0] * 100] * 24
    sizes = [get_total_window(capacities, token_count=10**power, queue_factor=4) for power in range(13)]
    assert sizes == sorted(sizes) and len(set(sizes)) > 2
    assert (sizes[0], sizes[-1]) == pytest.approx((2400, 5 * 2400))
    assert get_total_window(capacities, critical_batch_tokens=3000 * 128) == pytest.approx(3000)


def test_chunks_divide_the_window_that_the_critical_batch_allows():
    capacities, settings = [[10.0] * 100] * 24, {"sequence_chunk_count": 4, "critical_batch_tokens": 4000 * 128}
    assert get_total_window(capacities, **settings) == pytest.approx(1000)


def test_critical_batch_does_not_limit_a_round_trip_that_fits_in_the_minimum_step():
    capacities = [[10.0] * 100] * 24
    assert get_total_window(capacities, token_count=0, step_interval_s=60) == get_total_window(capacities)


@pytest.mark.parametrize(("hop_s", "expected_s"), [(6, 36 + 40), (16, 120)])
def test_queues_beyond_the_critical_batch_take_a_quarter_of_a_step_and_round_trips_three_quarters(hop_s, expected_s):
    settings = {"sequence_chunk_count": 4, "step_interval_s": 160, "token_count": 0}
    assert get_total_window([[1 / hop_s] * 100] * 24, **settings) == pytest.approx(100 / hop_s * expected_s)


def test_uploads_of_a_step_shrink_only_a_window_above_the_critical_batch():
    capacities, settings = [[10.0] * 3] * 8, {"link_s": 0.2, "step_upload_s": 1.0}
    assert get_total_window(capacities, token_count=0, **settings) == pytest.approx(30 * (0.8 + 1.4 - 1.0))
    assert get_total_window(capacities, **settings) == get_total_window(capacities, link_s=0.2)


def create_member(**fields):
    return Member(Contact(0, "", 0), "", "", 0, 0.0, **fields)


@pytest.mark.parametrize("false_s", [1e-9, 1e6])
def test_false_report_barely_moves_the_stage_s_traffic(false_s):
    names = "queue_s", "busy_s", "link_s", "round_trip_s", "step_upload_s", "submit_margin_s"
    reports = [PipelineReport(**dict.fromkeys(names, value)) for value in [2.0] * 19 + [false_s]]
    traffic = describe_traffic([create_member(pipeline=report) for report in reports])
    assert [getattr(traffic, name) for name in traffic.__struct_fields__[:6]] == pytest.approx([2.0] * 6, rel=0.11)


def test_capacity_above_the_median_counts_only_as_far_as_saved_hops_confirm_it():
    members = [create_member(service_s=service_s) for service_s in (1e-6, 0.2, 2.0, 1.0, 1.0)]
    for member, hop_count in zip(members, (1, 50, 5, 10, 10), strict=True):
        member.saved_hops.add(hop_count)
    replicas = describe_replicas(members, MagicMock(), 1.0, {}, lambda _: "working")
    assert [replica.capacity for replica in replicas] == pytest.approx([1.0, 5.0, 0.5, 1.0, 1.0])


def test_waits_for_shared_cores_shrink_only_a_window_above_the_critical_batch():
    capacities, settings = [[1.0] * 40] * 24, {"link_s": 1.0, "wait_shares": [0.9]}
    assert get_total_window(capacities, token_count=0, **settings) == pytest.approx(40 * 0.1 * (24 + 23))
    assert get_total_window(capacities, **settings) == get_total_window(capacities, link_s=1.0)


@pytest.mark.parametrize(("true_share", "false_share"), [(0.0, 1.0), (0.9, 0.0)])
def test_minority_cannot_choose_the_core_wait_share(true_share, false_share):
    expected, actual = (
        get_total_window([[1.0] * 40] * 24, token_count=0, wait_shares=[true_share] * 3 + others)
        for others in ([], [false_share] * 2)
    )
    assert actual == expected
