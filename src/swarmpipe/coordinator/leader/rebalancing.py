"""When the moves that placement.py plans are drained, carried out or cancelled; journal/placement.md."""

from collections.abc import Mapping

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.leader.placement import (
    CapacityFilter,
    StageLoad,
    exclude_unready_hosts,
    include_connected_replicas,
    measure_stages,
    plan_moves,
)
from swarmpipe.runlog import entries
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runlog.state import RunState

MIN_DRAIN_STEPS = 2  # so that a whole round runs in which other replicas take over the mover's tiles
MAX_DRAIN_STEPS = 8  # while the movers hold every copy of an optimizer state
ARRIVAL_TIMEOUT_S = 15.0
LOAD_LIFETIME_PER_REPLICA_S = 0.0003
MIN_OUTAGE_S = 10.0  # A stage that lacks hosts for this long, and for two steps, gets replicas without a drain.
MAX_OUTAGE_DOUBLINGS = 5  # of that time, one for each move that no saved step has followed
SPLIT_STEP_COUNT = 8  # A stage that saves no work for this many intervals after a failed round gets another replica.


class Rebalancer:
    """No plan is stored. Each is derived from the current rosters and the log's drains, so it outlasts a failover."""

    def __init__(self, state: RunState, statuses: Mapping[int, StageStatus], now: float) -> None:
        self._state = state
        self._statuses = statuses
        self._arrivals: dict[int, tuple[int, float]] = {}  # node id -> its new stage and the time of assignment
        self._capacities = CapacityFilter(state.get_hop_price)
        self._joining_loads: list[StageLoad] = []  # They include the joiners that were placed since _joining_time.
        self._commit_time = self._outage_time = self._joining_time = now
        self._move_count = 0  # of the NodesMoved entries since the latest saved step
        # By the index of each stage that has failed a round since its latest saved work: when it counts as split.
        self._split_times: dict[int, float] = {}

    def handle_entry(self, entry: entries.Entry, now: float) -> None:
        if isinstance(entry, entries.StepSaved):
            self._commit_time, self._move_count = now, 0
            stages = self._state.stages
            self._split_times = {i: time for i, time in self._split_times.items() if not stages[i].worker_count}
        elif isinstance(entry, entries.NodesAdmitted):
            self._arrivals |= {node.node_id: (node.stage_index, now) for node in entry.nodes}
        elif isinstance(entry, entries.NodesMoved):
            self._arrivals |= {node_id: (index, now) for node_id, index in entry.stage_indices.items()}
            self._outage_time, self._move_count, self._joining_loads = now, self._move_count + 1, []
            for index in entry.stage_indices.values():
                self._split_times.pop(index, None)

    def get_joining_loads(self, now: float) -> list[StageLoad]:
        """Return the argument of place_joiner. Measuring reads every replica, so nearby joins share one result."""
        replica_count = sum(len(load.replicas) for load in self._joining_loads)
        if now >= self._joining_time + LOAD_LIFETIME_PER_REPLICA_S * replica_count:
            self._joining_loads, self._joining_time = self.measure_stages(now), now
        return self._joining_loads

    def measure_stages(self, now: float) -> list[StageLoad]:
        state = self._state
        self._arrivals = {n: arrival for n, arrival in self._arrivals.items() if now < arrival[1] + ARRIVAL_TIMEOUT_S}
        arrivals = {node_id: stage_index for node_id, (stage_index, _) in self._arrivals.items()}
        statuses = self._capacities.smooth_statuses(self._statuses, now, state.step_interval_s, arrivals)
        if state.rollback:
            statuses = {index: include_connected_replicas(status) for index, status in statuses.items()}
        elif state.step > 0:  # Otherwise a replica needs no earlier step.
            statuses = {index: exclude_unready_hosts(status, state.step) for index, status in statuses.items()}
        loads = measure_stages(state.config.model.stage_count, statuses, arrivals, state.drain_end_steps)
        for load in loads:
            load.hop_cost = state.get_hop_price(load.stage_index)
        return loads

    def propose_entry(self, now: float) -> entries.NodesDraining | entries.NodesMoved | None:
        state, loads = self._state, self.measure_stages(now)
        for index in self._find_split_stages(loads, now):
            loads[index].is_split = True
        is_urgent = any(load.host_count < MIN_HOLDER_COUNT for load in loads)
        is_stopped = state.stop_reason and not (is_urgent and state.rollback)
        is_early = state.step < 0 or (state.step == 0 and not is_urgent)
        elapsed_s = state.training_s + now - self._commit_time
        is_unknown = len(self._statuses) < len(loads)
        if is_stopped or is_early or is_unknown or elapsed_s < state.config.membership.rebalance_after_s:
            self._outage_time = now
            return None
        moves = plan_moves(loads, list(state.drain_end_steps))
        if not is_urgent:
            self._outage_time = now
            return self._advance_drains(moves)
        delay_s = max(MIN_OUTAGE_S, 2 * state.step_interval_s) * 2 ** min(self._move_count, MAX_OUTAGE_DOUBLINGS)
        if not self._move_count and any(status.isolated_count for status in self._statuses.values()):
            self._outage_time = min(self._outage_time, self._commit_time)  # A link survey reports an outage late.
        is_due = now - self._outage_time >= delay_s
        if moves and is_due:
            return entries.NodesMoved(moves)
        # Only saved steps end a drain, so a stage whose last replicas are draining would never train again.
        node_ids = [
            n for n in state.drain_end_steps if loads[state.nodes[n].stage_index].host_count >= MIN_HOLDER_COUNT
        ]
        is_changed = len(node_ids) < len(state.drain_end_steps)
        return entries.NodesDraining(node_ids, state.step + self._max_drain_steps) if is_changed else None

    def _find_split_stages(self, loads: list[StageLoad], now: float) -> list[int]:
        """Return the stages that have prepared no work for SPLIT_STEP_COUNT intervals since a failed round."""
        state = self._state
        if state.stop_reason or any(load.host_count < MIN_HOLDER_COUNT for load in loads):
            self._split_times.clear()
            return []
        for index, status in self._statuses.items():
            if status.prepared_step == state.next_step != status.empty_step:
                self._split_times.pop(index, None)
            elif status.pause_reason:
                self._split_times.setdefault(index, now + SPLIT_STEP_COUNT * state.step_interval_s)
        return [index for index, split_time in self._split_times.items() if now > split_time]

    @property
    def _max_drain_steps(self) -> int:
        return max(MAX_DRAIN_STEPS, self._state.config.pipeline.max_staleness + 1)

    def _advance_drains(self, moves: dict[int, int]) -> entries.NodesDraining | entries.NodesMoved | None:
        """A mover first drains, until its hops are saved or stale. It moves only if it is still in the plan."""
        state, end_steps = self._state, self._state.drain_end_steps
        drained_ids = {r.contact.node_id for status in self._statuses.values() for r in status.replicas if r.is_drained}

        def is_drained(node_id: int) -> bool:
            is_needed = state.stages[state.nodes[node_id].stage_index].optimizer.is_held_only_by(end_steps.keys())
            step_count = MIN_DRAIN_STEPS if node_id in drained_ids else state.config.pipeline.max_staleness + 1
            return state.step >= end_steps[node_id] - (0 if is_needed else self._max_drain_steps - step_count)

        if drained := {n: index for n, index in moves.items() if n in end_steps and is_drained(n)}:
            return entries.NodesMoved(drained)
        if moves.keys() == end_steps.keys():
            return None
        return entries.NodesDraining(list(moves), state.step + self._max_drain_steps)
