"""Builds a RunStatus from the run state, the supervisors' reports and the referee's scores. No I/O."""

import heapq
from collections import deque
from collections.abc import Iterable, Mapping, Sequence

from swarmpipe.dashboard.status import (
    CoordinatorRow,
    FlagRow,
    LeaderboardRow,
    PathScoreRow,
    ReplicaCell,
    RunStatus,
    StageRow,
)
from swarmpipe.ledger.statements import AccountRow, create_node_rows, sum_by_account
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runlog.state import RunState

GOODPUT_WINDOW_STEPS = 8
MAX_SERIES_POINTS = 512
MAX_TABLE_ROWS = 20


class Series:
    """Values by step, over the whole run in bounded memory: a full series keeps evenly spaced points."""

    def __init__(self) -> None:
        self._values: dict[int, float] = {}

    def add_points(self, points: Iterable[tuple[int, float]]) -> None:
        self._values.update(points)
        if len(self._values) > MAX_SERIES_POINTS:
            step_gap = 1 + max(self._values) // (MAX_SERIES_POINTS * 3 // 4)
            buckets = {step // step_gap: (step, value) for step, value in self.get_points()}
            self._values = dict(buckets.values())

    def get_points(self) -> list[tuple[int, float]]:
        return sorted(self._values.items())


class StatusCollector:
    def __init__(self, coordinators: Sequence[Contact]) -> None:
        self.heldout_losses = Series()
        self.path_scores: dict[int, float] = {}
        self._coordinators = coordinators
        self._goodputs = Series()
        self._saves: deque[tuple[float, float]] = deque(maxlen=GOODPUT_WINDOW_STEPS + 1)  # (time, token count)
        self._accounts_key: tuple[int, ...] = ()
        self._accounts: list[AccountRow] = []

    def record_step(self, state: RunState) -> None:
        if state.last_saved is not None:
            self._saves.append((state.last_saved.unix_time, state.token_count))
            if (goodput := self._compute_goodput(state.last_saved.unix_time)) is not None:
                self._goodputs.add_points([(state.step, goodput)])

    def create_status(
        self, state: RunState, stage_statuses: Mapping[int, StageStatus], pause_reasons: list[str], unix_time: float
    ) -> RunStatus:
        stages = [_create_stage_row(state, index, stage_statuses.get(index)) for index in range(len(state.stages))]
        bottleneck = min(stages, key=lambda stage: stage.capacity_tokens_per_s)
        last_status = stage_statuses.get(len(stages) - 1)
        accounts = self._get_accounts(state)
        leaders = heapq.nlargest(MAX_TABLE_ROWS, accounts, key=lambda row: row.final + row.pending)
        scored_ids = [node_id for node_id in self.path_scores if node_id in state.nodes]
        worst_nodes = [
            state.nodes[node_id]
            for node_id in heapq.nlargest(MAX_TABLE_ROWS, scored_ids, key=self.path_scores.__getitem__)
        ]
        return RunStatus(
            model=state.config.model,
            step=state.step,
            seconds_since_save=max(0.0, unix_time - state.last_saved.unix_time) if state.last_saved else None,
            step_interval_s=state.step_interval_s,
            learning_rate=state.next_learning_rate,
            token_count=state.token_count,
            # A step that is overdue lengthens the window, so that a stalled run does not show its last goodput.
            goodput_tokens_per_s=self._compute_goodput(unix_time - 2 * state.step_interval_s),
            training_loss=last_status.training_loss or None if last_status else None,
            is_paused=state.is_paused,
            pause_reasons=pause_reasons,
            bottleneck_stage_index=bottleneck.stage_index if any(stage.replicas for stage in stages) else None,
            complete_batch_count=state.batches.complete_count,
            partial_batch_count=state.batches.partial_count,
            admitted_node_count=len(state.nodes),
            credit={key: sum(getattr(row, key) for row in accounts) for key in ("final", "pending", "void", "refused")},
            coordinators=[
                CoordinatorRow(
                    index,
                    f"{contact.host}:{contact.port}",
                    index == state.leader_index,
                    state.supervisor_indices.count(index),
                )
                for index, contact in enumerate(self._coordinators)
            ],
            stages=stages,
            flag_count=len(state.flags),
            flags=[
                FlagRow(flag.node_id, state.nodes[flag.node_id].account, flag.reason, flag.evidence_id.hex())
                for flag in list(reversed(state.flags.values()))[:MAX_TABLE_ROWS]
            ],
            path_scores=[
                PathScoreRow(node.node_id, node.account, node.stage_index, self.path_scores[node.node_id])
                for node in worst_nodes
            ],
            leaderboard=[LeaderboardRow(row.account, row.node_count, row.final, row.pending) for row in leaders],
            heldout_losses=self.heldout_losses.get_points(),
            goodputs=self._goodputs.get_points(),
        )

    def _compute_goodput(self, min_end_time: float) -> float | None:
        if len(self._saves) < 2:
            return None
        (start_time, start_count), (end_time, end_count) = self._saves[0], self._saves[-1]
        duration_s = max(end_time, min_end_time) - start_time
        return (end_count - start_count) / duration_s if duration_s > 0 else None

    def _get_accounts(self, state: RunState) -> list[AccountRow]:
        """Sum the ledger once a step or flag, not once a request."""
        key = (state.step, *state.flags)
        if key != self._accounts_key:
            self._accounts_key, self._accounts = key, sum_by_account(create_node_rows(state, {}))
        return self._accounts


def _create_stage_row(state: RunState, stage_index: int, status: StageStatus | None) -> StageRow:
    replicas = [replica for replica in status.replicas if replica.contact.node_id in state.nodes] if status else []
    capacities = [replica.capacity for replica in replicas if replica.condition == "working"]
    stage = state.stages[stage_index]
    # Replicas report their step by heartbeat, so a proven holder counts as soon as the step is saved.
    holder_ids = {holder.node_id for holder in stage.holders}
    return StageRow(
        stage_index=stage_index,
        replicas=[
            ReplicaCell(
                replica.contact.node_id,
                state.nodes[replica.contact.node_id].account,
                replica.condition,
                replica.step,
                replica.capacity,
                replica.contact.reachability,
            )
            for replica in sorted(replicas, key=lambda replica: replica.contact.node_id)
        ],
        working_count=len(capacities),
        capacity_tokens_per_s=sum(capacities) * state.config.microbatch_tokens,
        proven_host_count=state.count_hosts(stage.holders),
        live_host_count=len(
            {
                replica.host_id
                for replica in replicas
                if replica.step >= max(0, state.step - (replica.contact.node_id in holder_ids))
            }
        ),
        state_reset_count=stage.optimizer.reset_count,
        pause_reason=status.pause_reason if status else "",
    )
