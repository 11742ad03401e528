from types import SimpleNamespace

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.coordinator.stage_context import Member
from swarmpipe.coordinator.supervisor.flow_control import FlowController
from swarmpipe.coordinator.supervisor.stage_status import describe_traffic
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import PipelineReport
from swarmpipe.runlog.messages import ReplicaStatus, StageStatus, StageTraffic


class QueueingSwarm:
    """Stages that are single queues: a microbatch waits for service_s * utilization / (1 - utilization) in each."""

    def __init__(self, stage_count, replica_count, service_s, link_s, **settings):
        self.stage_count, self.service_s = stage_count, service_s
        self.base_s, self.capacity = stage_count * (service_s + link_s), replica_count / service_s
        self.replicas = [
            ReplicaStatus(Contact(i, "", 0), "", 0, 1 / service_s, "working") for i in range(replica_count)
        ]
        config = create_config({"model": "tiny", "stage_count": stage_count, "step_interval_s": 0.1, **settings})
        self.stage = SimpleNamespace(
            config=config, now=0.0, state=SimpleNamespace(step_interval_s=1.0), emit=lambda *_, **__: None
        )
        self.controller = FlowController(self.stage)

    def get_queue_s(self, utilization):
        return self.stage_count * self.service_s * utilization / (1 - utilization) / 4

    def get_round_trip_s(self, utilization):
        return self.base_s + self.get_queue_s(utilization)

    def settle(self, window_usage=1.0, reported_utilization=None):
        """Return the hops' utilization at which the window stays."""
        for _ in range(150):
            window_size, low, high = self.controller.window_size or 6.0 * len(self.replicas), 0.0, 1.0
            for _ in range(30):  # Little's law
                middle = (low + high) / 2
                is_below = middle * self.capacity * self.get_round_trip_s(middle) < window_size
                low, high = (middle, high) if is_below else (low, middle)
            traffic = StageTraffic(
                queue_s=self.get_queue_s(low) / self.stage_count,
                service_s=self.service_s,
                utilization=reported_utilization or low,
                round_trip_s=self.get_round_trip_s(low),
                window_size=6.0,
                window_usage=window_usage,
            )
            self.stage.now += max(1.0, traffic.round_trip_s / 2)
            self.controller.record_save(0.0)
            statuses = {
                i: StageStatus(i, self.replicas, "", 0.0, 0.0, traffic=traffic) for i in range(self.stage_count)
            }
            self.controller.update_window(statuses)
        return low


@pytest.mark.parametrize(("service_s", "link_s"), [(14.0, 2.0), (0.03, 0.1)])
@pytest.mark.parametrize(("stage_count", "replica_count"), [(4, 3), (24, 200)])
@pytest.mark.parametrize(("batch_tokens", "exponent"), [(1, 1), (10**9, 5)])
def test_window_settles_near_the_best_trade_of_goodput_and_delay(
    stage_count, replica_count, service_s, link_s, batch_tokens, exponent
):
    swarm = QueueingSwarm(stage_count, replica_count, service_s, link_s, critical_batch_tokens=batch_tokens)
    utilizations = (swarm.settle(), *(i / 100 for i in range(100)))
    scores = [value**exponent / swarm.get_round_trip_s(value) for value in utilizations]
    assert scores[0] > 0.97 * max(scores)


def get_settled_window_size(**settings):
    swarm = QueueingSwarm(8, 3, 0.1, 0.05, model="small", **settings)
    swarm.settle()
    return swarm.controller.window_size


@pytest.mark.parametrize("length_key", ["total_steps", "total_seconds"])
def test_window_is_smaller_only_in_a_run_of_fewer_tokens_than_parameters(length_key):
    unlimited_size = get_settled_window_size()
    assert get_settled_window_size(**{length_key: 30}) < 0.7 * unlimited_size
    assert get_settled_window_size(**{length_key: 3000}) == unlimited_size


def test_critical_batch_tokens_overrides_the_run_length():
    sizes = [get_settled_window_size(critical_batch_tokens=50_000, total_steps=count) for count in (0, 30)]
    assert sizes[0] == sizes[1]


def test_window_does_not_outgrow_the_capacity_while_measurements_lag():
    swarm = QueueingSwarm(24, 167, 14.0, 2.0, critical_batch_tokens=10**9)
    swarm.get_queue_s = lambda _: 0.0
    swarm.settle()
    assert swarm.controller.window_size == pytest.approx(swarm.capacity * swarm.base_s)


def test_window_does_not_collapse_when_other_work_causes_the_queueing():
    swarm = QueueingSwarm(4, 12, 0.14, 0.1, critical_batch_tokens=1)
    swarm.get_queue_s = lambda _: 0.4
    assert swarm.settle(reported_utilization=0.9) > 0.2


def test_queue_factor_fixes_the_queueing_time():
    swarm = QueueingSwarm(4, 3, 1.0, 0.1, queue_factor=4.0)
    assert swarm.get_queue_s(swarm.settle()) == pytest.approx(4.0 * 4 * 1.0, rel=0.02)


def test_window_is_bounded_and_does_not_grow_unused():
    bounded, unused = QueueingSwarm(4, 3, 0.01, 1.0, max_window_size=20), QueueingSwarm(4, 3, 0.01, 1.0)
    bounded.settle()
    unused.settle(window_usage=0.2)
    actual = [swarm.controller.create_message(0).window_size for swarm in (bounded, unused)]
    assert actual == pytest.approx([20, 0.2 * 6]), "the first window is the number of microbatches in flight"


def test_first_window_does_not_stall_a_large_stage_that_is_momentarily_idle():
    swarm = QueueingSwarm(2, 417, 2.5, 0.1)
    swarm.settle(window_usage=0.0)
    assert swarm.controller.create_message(0) is None
    swarm.settle(window_usage=0.001)
    assert swarm.controller.create_message(0).window_size > 0.5


@pytest.mark.parametrize("false_report", [PipelineReport(1e6, 1e6, 1.0, 1e6), PipelineReport(1e-9, 1e-9, 0.0, 1e-9)])
def test_false_report_barely_moves_the_stage_s_traffic(false_report):
    reports = [PipelineReport(1.0, 2.0, 0.8, 50.0)] * 19 + [false_report]
    traffic = describe_traffic([Member(Contact(0, "", 0), "", "", 0, 0.0, pipeline=report) for report in reports])
    actual = traffic.queue_s, traffic.service_s, traffic.utilization, traffic.round_trip_s
    assert actual == pytest.approx((1.0, 2.0, 0.8, 50.0), rel=0.11)
