"""Builds a RunStatus from the run state and a coordinator's observations. No I/O."""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Sequence

import msgspec

from swarmpipe.dashboard.accounts import create_flag_row
from swarmpipe.dashboard.alerts import list_alerts
from swarmpipe.dashboard.observations import Observations
from swarmpipe.dashboard.status import CoordinatorRow, LeaderboardRow, PathScoreRow, ReplicaCell, RunStatus, StageRow
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, get_supervisor_host_index
from swarmpipe.runlog.messages import StageStatus, StageTraffic
from swarmpipe.runlog.progress import StepPoint
from swarmpipe.runlog.state import RunState

GOODPUT_WINDOW_STEPS = 8
MAX_TABLE_ROWS = 20
REPORT_DELAY_S = 3.0  # until a replica's step has arrived, by its heartbeat and its supervisor's status


class StatusCollector:
    def create_status(self, state: RunState, observations: Observations) -> RunStatus:
        statuses, points = observations.stage_statuses, state.progress.steps
        # A step that is overdue lengthens the window, so that a stalled run does not show its last goodput.
        min_end_time = observations.unix_time - 2 * state.step_interval_s if observations.is_live else 0.0
        goodput = _compute_goodput(points[-GOODPUT_WINDOW_STEPS - 1 :], min_end_time)
        stages = [_create_stage_row(state, index, statuses.get(index), goodput) for index in range(len(state.stages))]
        bottleneck = min(stages, key=lambda stage: stage.capacity_tokens_per_s)
        last_status = statuses.get(len(stages) - 1)
        leaders = {name: state.accounts.get_account(name) for name in state.accounts.leaders}
        scores = {node_id: score for node_id, score in observations.path_scores.items() if node_id in state.nodes}
        worst_nodes = [state.nodes[node_id] for node_id in heapq.nlargest(MAX_TABLE_ROWS, scores, scores.__getitem__)]
        return RunStatus(
            model=state.config.model.preset,
            is_current=observations.is_live and not observations.log_error,
            alerts=list_alerts(state, observations, stages),
            notice=_get_notice(state),
            step=state.step,
            seconds_since_save=max(0.0, observations.unix_time - points[-1].unix_time) if points else None,
            step_interval_s=state.step_interval_s,
            learning_rate=state.next_learning_rate,
            token_count=state.token_count,
            goodput_tokens_per_s=goodput,
            training_loss=last_status.training_loss or None if last_status else None,
            is_paused=state.is_paused,
            has_ended=state.has_training_ended,
            pause_reasons=list(observations.pause_reasons),
            bottleneck_stage_index=bottleneck.stage_index if any(stage.replicas for stage in stages) else None,
            complete_batch_count=state.batches.complete_count,
            partial_batch_count=state.batches.partial_count,
            admitted_node_count=len(state.nodes),
            credit=msgspec.structs.asdict(state.accounts.credit),
            coordinators=[
                CoordinatorRow(
                    index,
                    f"{contact.host}:{contact.port}",
                    index == state.leader_index,
                    state.supervisor_indices.count(index),
                )
                for index, contact in enumerate(observations.coordinators)
            ],
            supervisor_hosts=[
                CoordinatorRow(
                    get_supervisor_host_index(host.node_id),
                    f"{host.host}:{host.port}",
                    False,
                    state.supervisor_indices.count(host.node_id - FIRST_COORDINATOR_ID),
                )
                for host in state.supervisor_hosts
            ],
            stages=stages,
            flag_count=len(state.flags),
            open_appeal_count=len(state.open_appeal_ids),
            flags=[
                create_flag_row(state, node_id) for node_id in itertools.islice(reversed(state.flags), MAX_TABLE_ROWS)
            ],
            path_scores=[
                PathScoreRow(node.node_id, node.account, node.stage_index, scores[node.node_id]) for node in worst_nodes
            ],
            leaderboard=[
                LeaderboardRow(name, len(account.node_ids), account.credit.final, account.credit.pending)
                for name, account in leaders.items()
            ],
            heldout_losses=sorted((point.step, point.loss) for point in state.progress.losses),
            goodputs=_list_goodputs(points),
            round_trips=[(point.step, point.round_trip_s) for point in points if point.round_trip_s],
            worker_counts=[(point.step, point.worker_count) for point in points if point.worker_count],
        )


def _get_notice(state: RunState) -> str:
    if state.step < 0:
        return "step 0 waits for enough workers in every stage"
    return "" if state.stop_reason == state.divergence else state.stop_reason


def _compute_goodput(points: Sequence[StepPoint], min_end_time: float = 0.0) -> float | None:
    if len(points) < 2:
        return None
    duration_s = max(points[-1].unix_time, min_end_time) - points[0].unix_time
    return (points[-1].token_count - points[0].token_count) / duration_s if duration_s > 0 else None


def _list_goodputs(points: Sequence[StepPoint]) -> list[tuple[int, float]]:
    """Return the goodput at each point, over at least GOODPUT_WINDOW_STEPS where the run has that many."""
    goodputs, start = [], 0
    for stop in range(1, len(points)):
        while points[stop].step - points[start + 1].step >= GOODPUT_WINDOW_STEPS:
            start += 1
        if (goodput := _compute_goodput([points[start], points[stop]])) is not None:
            goodputs.append((points[stop].step, goodput))
    return goodputs


def _create_stage_row(state: RunState, stage_index: int, status: StageStatus | None, goodput: float | None) -> StageRow:
    replicas = [replica for replica in status.replicas if replica.contact.node_id in state.nodes] if status else []
    capacities = [replica.capacity for replica in replicas if replica.condition == "working"]
    capacity = sum(capacities) * state.config.microbatch_tokens
    stage, traffic = state.stages[stage_index], status.traffic if status else StageTraffic()
    max_lag = math.ceil(REPORT_DELAY_S / state.step_interval_s)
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
        condition_counts=dict(Counter(replica.condition for replica in replicas)),
        working_count=len(capacities),
        capacity_tokens_per_s=capacity,
        utilization=min(1.0, goodput / capacity) if goodput is not None and capacity else None,
        queue_s=traffic.queue_s,
        service_s=traffic.service_s,
        proven_host_count=state.count_hosts(stage.holders),
        live_host_count=len({replica.host_id for replica in replicas if replica.step >= max(0, state.step - max_lag)}),
        state_reset_count=stage.optimizer.reset_count,
        pause_reason=status.pause_reason if status else "",
    )
