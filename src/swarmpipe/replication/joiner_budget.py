"""Decides when workers may download from the lab, and bounds what it uploads to each. No I/O and no clock."""

from collections.abc import Sequence

from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError

# Each replica gives a joiner about 1.3 Mbps, so fewer need over ten minutes for a stage of `20b`.
FEW_REPLICA_COUNT = 32
STALL_STEP_COUNT = 2  # step intervals without a save
SNAPSHOT_BYTES_PER_PARAMETER = 4
BUDGET_BYTES_PER_PARAMETER = 8  # of one node, in each snapshot interval: a snapshot, and as much in updates and retries


class JoinerBudget:
    """The lab serves a stage that has few working replicas, and any stage while no step is saved."""

    def __init__(self, state: RunState, parameter_counts: Sequence[int]) -> None:
        self._state = state
        self._parameter_counts = parameter_counts
        self._step, self._save_time = -2, 0.0
        self._period_time = 0.0
        self._sent_bytes: dict[int, int] = {}  # since _period_time, by node id
        self._rebuilt_bytes: dict[int, int] = {}  # likewise, of the snapshots that were rebuilt for its checks

    def record_time(self, now: float) -> None:
        """Call this after each saved step."""
        state = self._state
        if self._step != state.step:
            self._step, self._save_time = state.step, now
        if now >= self._period_time + state.config.membership.snapshot_steps * state.step_interval_s:
            self._period_time, self._sent_bytes, self._rebuilt_bytes = now, {}, {}

    def find_refusal(self, node_id: int, now: float, is_checked_step: bool = False) -> str:
        """Return why the node may not download now, or "". Even a revoked node may read a step of its open checks."""
        state = self._state
        self.record_time(now)
        if node_id not in state.nodes or (state.get_rejection(node_id) and not is_checked_step):
            return f"node {node_id} may not work in this run"
        index = state.nodes[node_id].stage_index
        is_stalled = state.imposed_roots or now > self._save_time + STALL_STEP_COUNT * state.step_interval_s
        if state.stages[index].worker_count >= FEW_REPLICA_COUNT and not (is_stalled or is_checked_step):
            return f"node {node_id} may not download from the lab while {FEW_REPLICA_COUNT} replicas supply its stage"
        if self._sent_bytes.get(node_id, 0) >= (
            max_bytes := BUDGET_BYTES_PER_PARAMETER * self._parameter_counts[index]
        ):
            return f"node {node_id} has downloaded {max_bytes=} from the lab in this snapshot interval"
        return ""

    def charge_node(self, node_id: int, byte_count: int) -> None:
        self._sent_bytes[node_id] = self._sent_bytes.get(node_id, 0) + byte_count

    def charge_rebuild(self, node_id: int, stage_index: int) -> None:
        """A node may have as much rebuilt as it may download, whether or not it does. Raises UnavailableError."""
        parameter_count, byte_count = self._parameter_counts[stage_index], self._rebuilt_bytes.get(node_id, 0)
        if byte_count >= (max_bytes := BUDGET_BYTES_PER_PARAMETER * parameter_count):
            raise UnavailableError(f"the lab has rebuilt {max_bytes=} for node {node_id} in this snapshot interval")
        self._rebuilt_bytes[node_id] = byte_count + SNAPSHOT_BYTES_PER_PARAMETER * parameter_count
