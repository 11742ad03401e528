"""How many microbatches the swarm keeps in flight. The first stage's supervisor decides from all stages' statuses."""

import math
import statistics
from collections.abc import Mapping

from swarmpipe.config.flow import get_window_size
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.protocol.session_messages import FlowControl
from swarmpipe.runlog.messages import StageStatus

PACING_GAIN = 1.25  # Microbatches may enter this much faster than the capacity, which can be an underestimate.
SMOOTHING_STEPS = 8  # Placement refills a stage in fewer steps.


class FlowController:
    """The window follows only from figures that it does not change, so it can neither overshoot nor collapse."""

    def __init__(self, stage: StageEnvironment, members: Mapping[int, Member]) -> None:
        self._stage = stage
        self._members = members
        self._messages: dict[int, FlowControl] = {}
        self._mean_capacities: list[float] = []  # by stage index
        self._update_time = stage.now

    def update_window(self, statuses: Mapping[int, StageStatus]) -> None:
        """Give each first-stage replica its share of the window and of the rate, which is that of its capacity."""
        stage, config = self._stage, self._stage.config
        rosters = [_get_capacities(statuses.get(index)) for index in range(config.model.stage_count)]
        if not all(rosters):
            return
        capacities = [sum(roster.values()) for roster in rosters]
        service_s = sum(len(roster) / capacity for roster, capacity in zip(rosters, capacities, strict=True))
        link_s = sum(statuses[index].traffic.link_s for index in range(1, len(rosters)))
        capacity = self._estimate_lasting_capacity(capacities)
        upload_s = max(status.traffic.step_upload_s for status in statuses.values())
        wait_share = statistics.median_low([item.pipeline.core_wait_share for item in self._members.values()] or [0.0])
        token_count = stage.state.token_count
        window_size = get_window_size(config, capacity, service_s, link_s, token_count, upload_s, wait_share)
        shares = {node_id: capacity / capacities[0] for node_id, capacity in rosters[0].items()}
        max_size, rate = config.pipeline.max_window_size, PACING_GAIN * min(capacities)
        self._messages = {
            node_id: FlowControl(min(max_size, share * window_size), share * rate) for node_id, share in shares.items()
        }
        stage.emit(
            "flow_controlled",
            window_size=round(window_size, 1),
            capacity=round(min(capacities), 3),
            round_trip_s=round(statuses[0].traffic.round_trip_s, 3),
            queue_s=round(sum(status.traffic.queue_s for status in statuses.values()), 3),
        )

    def get_message(self, node_id: int) -> FlowControl | None:
        return self._messages.get(node_id)

    def _estimate_lasting_capacity(self, capacities: list[float]) -> float:
        """Under churn, some stage has always just lost a replica. It uses its spare time until it is refilled."""
        stage = self._stage
        retention = math.exp((self._update_time - stage.now) / (SMOOTHING_STEPS * stage.state.step_interval_s))
        pairs = zip(capacities, self._mean_capacities or capacities, strict=True)
        self._mean_capacities = [capacity + retention * (mean - capacity) for capacity, mean in pairs]
        self._update_time = stage.now
        return min(PACING_GAIN * min(capacities), *map(max, capacities, self._mean_capacities))


def _get_capacities(status: StageStatus | None) -> dict[int, float]:
    replicas = status.replicas if status else []
    return {item.contact.node_id: item.capacity for item in replicas if item.condition == "working" and item.capacity}
