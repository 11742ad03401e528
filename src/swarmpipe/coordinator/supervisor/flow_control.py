"""How many microbatches the swarm keeps in flight. The first stage's supervisor decides from all stages' statuses."""

import math
from collections.abc import Mapping

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.session_messages import FlowControl
from swarmpipe.runlog.messages import StageStatus

GAIN = 0.4  # of the window's relative error, for each round trip
MIN_REACTION_S = 2.0  # heartbeats and statuses delay a measurement by about this long
MIN_WINDOW_USAGE = 0.7  # a window that is not in use does not grow
MAX_FAST_GROWTH = 1.5


class FlowController:
    """Link delay must be hidden, but queues only age gradients, so the window follows the queueing time."""

    def __init__(self, config: RunConfig, now: float) -> None:
        self.window_size: float | None = None  # of all first-stage replicas together
        self._config = config
        self._update_time = now
        self._shares: dict[int, float] = {}

    def update_window(self, statuses: Mapping[int, StageStatus], now: float) -> None:
        config, first = self._config, statuses[0].traffic
        elapsed_s, self._update_time = now - self._update_time, now
        capacities = [_get_capacities(statuses.get(index)) for index in range(config.stage_count)]
        total_capacity = sum(capacities[0].values())
        self._shares = {node_id: capacity / total_capacity for node_id, capacity in capacities[0].items()}
        if not all(capacities) or not all(status.traffic.service_s for status in statuses.values()):
            return
        if not first.round_trip_s:
            return
        window_size = self.window_size or max(1.0, first.window_size * len(self._shares))
        queue_s = sum(status.traffic.queue_s for status in statuses.values())
        target_s = config.queue_factor * sum(status.traffic.service_s for status in statuses.values())
        error = min(1.0, max(-1.0, (target_s - queue_s) / first.round_trip_s))
        if error < 0 or first.window_usage >= MIN_WINDOW_USAGE:
            expected_size = min(sum(stage.values()) for stage in capacities) * first.round_trip_s * (1 + error)
            if queue_s < target_s / 3 and window_size < 0.8 * expected_size:
                growth = min(MAX_FAST_GROWTH, 1 + elapsed_s / first.round_trip_s)
                window_size = min(growth * window_size, 0.8 * expected_size)
            else:
                window_size *= math.exp(GAIN * error * min(1.0, elapsed_s / max(first.round_trip_s, MIN_REACTION_S)))
        self.window_size = min(max(1.0, window_size), config.max_window_size * len(self._shares))

    def create_message(self, node_id: int) -> FlowControl | None:
        """Return the node's share of the window, which is that of its capacity."""
        if self.window_size is None or node_id not in self._shares:
            return None
        return FlowControl(min(self._config.max_window_size, self.window_size * self._shares[node_id]))


def _get_capacities(status: StageStatus | None) -> dict[int, float]:
    replicas = status.replicas if status else []
    return {item.contact.node_id: item.capacity for item in replicas if item.condition == "working" and item.capacity}
