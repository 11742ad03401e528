"""How many microbatches the swarm keeps in flight. The first stage's supervisor decides from all stages' statuses."""

import math
import statistics
from collections import deque
from collections.abc import Mapping

from swarmpipe.config.flow import MIN_QUEUE_FACTOR, get_queue_share
from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.session_messages import FlowControl
from swarmpipe.runlog.messages import StageStatus

GAIN = 0.5  # of the window's relative error, for each round trip
MIN_REACTION_S = 3.0  # heartbeats and statuses delay a measurement by about this long
MIN_WINDOW_USAGE = 0.7  # a window that is not in use does not grow
FAST_GROWTH = 1.5  # for each status, while queues are short
FAST_GROWTH_UTILIZATION = 0.7  # of the reported capacities, which omit updates, averaging and audits
MIN_HOP_LOAD_SHARE = 0.75  # of the utilization, in a swarm that hops keep busy
SAVE_SAMPLE_COUNT = 7


class FlowController:
    """Maximizes goodput ** exponent / delay, which is a round trip and a save; journal/operating-point.md.

    If queueing time grows like utilization / (1 - utilization), that maximum is where its share of the delay is
    exponent * (1 - utilization). Link delay is therefore hidden at any depth, and long queues are never worth it.
    """

    def __init__(self, stage: StageContext) -> None:
        self.window_size: float | None = None  # of all first-stage replicas together
        self._stage = stage
        self._update_time = stage.now
        self._shares: dict[int, float] = {}
        self._save_durations: deque[float] = deque(maxlen=SAVE_SAMPLE_COUNT)  # from a cutoff to its commit
        self._utilizations: dict[int, float] = {}  # by stage, smoothed so that their maximum is not that of the noise

    def record_save(self, duration_s: float) -> None:
        self._save_durations.append(max(0.0, duration_s))

    def update_window(self, statuses: Mapping[int, StageStatus]) -> None:
        stage, config, first = self._stage, self._stage.config, statuses[0].traffic
        elapsed_s, self._update_time = stage.now - self._update_time, stage.now
        capacities = [_get_capacities(statuses.get(index)) for index in range(config.model.stage_count)]
        total_capacity = sum(capacities[0].values())
        self._shares = {node_id: capacity / total_capacity for node_id, capacity in capacities[0].items()}
        if not (all(capacities) and first.round_trip_s and all(item.traffic.service_s for item in statuses.values())):
            return
        if self.window_size is None and not first.window_usage:  # the replicas keep the windows that they have
            return
        weight = min(1.0, elapsed_s / max(first.round_trip_s, MIN_REACTION_S))
        for index, status in statuses.items():
            previous = self._utilizations.get(index, status.traffic.utilization)
            self._utilizations[index] = previous + weight * (status.traffic.utilization - previous)
        # A replica with a small fraction of a microbatch would stay idle for many round trips, and never report a use.
        window_size = self.window_size or max(1.0, first.window_size * first.window_usage) * len(self._shares)
        queue_s, utilization = sum(item.traffic.queue_s for item in statuses.values()), max(self._utilizations.values())
        service_s = sum(status.traffic.service_s for status in statuses.values())
        full_size = min(sum(item.values()) for item in capacities) * first.round_trip_s  # fills the slowest stage
        target_s = self._get_target_queue_s(window_size, full_size, first.round_trip_s, service_s)
        error = min(1.0, max(-1.0, (target_s - queue_s) / first.round_trip_s))
        # Measurements lag by two round trips, so growth stops at full_size.
        next_size = window_size * math.exp(GAIN * error * weight)
        if queue_s < target_s / 3:
            next_size = max(next_size, min(FAST_GROWTH_UTILIZATION * full_size, FAST_GROWTH * window_size))
        if error < 0 or first.window_usage >= MIN_WINDOW_USAGE:
            window_size = min(next_size, max(window_size, full_size))
        self.window_size = min(max(1.0, window_size), config.pipeline.max_window_size * len(self._shares))
        stage.emit(
            "flow_controlled",
            window_size=round(self.window_size, 1),
            round_trip_s=round(first.round_trip_s, 3),
            queue_s=round(queue_s, 3),
            utilization=round(utilization, 3),
        )

    def _get_target_queue_s(self, window_size: float, full_size: float, round_trip_s: float, service_s: float) -> float:
        config, utilization = self._stage.config, max(self._utilizations.values())
        if config.pipeline.queue_factor is not None:
            return config.pipeline.queue_factor * service_s
        # Queueing behind other work, such as averaging or other processes, does not shrink with the window.
        headroom = (1 - utilization) * max(1.0, MIN_HOP_LOAD_SHARE * utilization * full_size / window_size)
        delay_s = round_trip_s + max(
            config.optimizer.step_interval_s, statistics.median_low(self._save_durations or [0.0])
        )
        interval_s = self._stage.state.step_interval_s
        step_tokens = config.microbatch_tokens * window_size * interval_s / round_trip_s
        return max(get_queue_share(config, headroom, step_tokens, interval_s) * delay_s, MIN_QUEUE_FACTOR * service_s)

    def create_message(self, node_id: int) -> FlowControl | None:
        """Return the node's share of the window, which is that of its capacity."""
        if self.window_size is None or node_id not in self._shares:
            return None
        return FlowControl(min(self._stage.config.pipeline.max_window_size, self.window_size * self._shares[node_id]))


def _get_capacities(status: StageStatus | None) -> dict[int, float]:
    replicas = status.replicas if status else []
    return {item.contact.node_id: item.capacity for item in replicas if item.condition == "working" and item.capacity}
