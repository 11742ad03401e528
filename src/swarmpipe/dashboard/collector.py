"""Builds a RunStatus from the run state and a coordinator's observations. No I/O."""

import heapq
import itertools
import math
import statistics
from collections import Counter
from collections.abc import Sequence

import msgspec

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.dashboard.accounts import create_appeal_row, create_flag_row
from swarmpipe.dashboard.alerts import describe_stages, list_alerts, list_short_stages
from swarmpipe.dashboard.observations import Observations
from swarmpipe.dashboard.series import is_save_overdue, list_goodputs, list_round_trips, list_stalls
from swarmpipe.dashboard.status import (
    About,
    CoordinatorRow,
    DatasetRow,
    LeaderboardRow,
    PathScoreRow,
    PublicRow,
    ReplicaCell,
    RunStatus,
    StageRow,
)
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, get_supervisor_host_index
from swarmpipe.reports.step_times import estimate_last_step, estimate_step_s, get_saved_fraction
from swarmpipe.runlog.ancestry import count_trained_tokens
from swarmpipe.runlog.messages import StageStatus, StageTraffic
from swarmpipe.runlog.state import RunState

BALANCED_FRACTION = 0.85  # of the median stage's capacity
MAX_TABLE_ROWS = 20
REPORT_DELAY_S = 3.0  # until a replica's step has arrived, by its heartbeat and its supervisor's status


def create_status(state: RunState, observations: Observations) -> RunStatus:
    statuses, points = observations.stage_statuses, state.progress.steps
    goodputs, short_indices = list_goodputs(state), list_short_stages(observations)
    is_stopped = bool(state.stop_reason or short_indices) or (
        observations.is_live and is_save_overdue(state, observations)
    )
    goodput = (0.0 if is_stopped else goodputs[-1][1]) if goodputs else None
    since_save_s = max(0.0, observations.unix_time - points[-1].unix_time) if points else None
    max_lag = math.ceil(max(0.0, REPORT_DELAY_S - (since_save_s or 0.0)) / state.step_interval_s)
    stages = [_create_stage_row(state, i, statuses.get(i), goodput, max_lag) for i in range(len(state.stages))]
    alerts = list_alerts(state, observations, stages, [value for _, value in goodputs])
    for index in set(short_indices).union(*(alert.stage_indices for alert in alerts if alert.kind == "saving")):
        stages[index].is_blocking = not state.has_training_ended
    # A stage states a reason whenever its heartbeats lag a commit or a round is repeated, which is no pause.
    is_saving = observations.is_live and points and not (is_stopped or observations.log_error)
    last_step, end_time = estimate_last_step(state), None
    if last_step is not None and points and state.has_training_ended:
        end_time = points[-1].unix_time
    elif last_step is not None and is_saving:
        end_time = observations.unix_time + max(0, last_step - state.next_step + 1) * estimate_step_s(state)
    appeal_ids = heapq.nsmallest(
        MAX_TABLE_ROWS, state.open_appeal_ids, lambda node_id: state.appeals[node_id].unix_time
    )
    median_capacity = statistics.median_high(stage.capacity_tokens_per_s for stage in stages)
    bottleneck = min(stages, key=lambda stage: stage.capacity_tokens_per_s)
    last_status = statuses.get(len(stages) - 1)
    leaders = {name: state.accounts.table.read_value(name) for name in state.accounts.leaders}
    scores = {node_id: score for node_id, score in observations.path_scores.items() if node_id in state.nodes}
    worst_nodes = [state.nodes[node_id] for node_id in heapq.nlargest(MAX_TABLE_ROWS, scores, scores.__getitem__)]
    releases = Counter(item.release for status in statuses.values() for item in status.replicas if item.release)
    return RunStatus(
        model=state.config.model.preset,
        about=_describe_run(state, observations),
        is_current=observations.is_live
        and not (observations.log_error or observations.is_log_unconfirmed or observations.stale_stage_indices),
        alerts=alerts,
        notice=_get_notice(state, observations, short_indices),
        step=state.step,
        phase=state.phase,
        unix_time=observations.unix_time,
        run_id=state.backups.run_id,
        total_steps=last_step,
        total_tokens=state.config.optimizer.total_tokens or None,
        progress=get_saved_fraction(state),
        estimated_end_unix_time=end_time,
        seconds_since_save=since_save_s,
        step_interval_s=state.step_interval_s,
        learning_rate=state.next_learning_rate,
        token_count=state.token_count,
        trained_token_count=count_trained_tokens(state, state.step)[0] if state.rollbacks else state.token_count,
        goodput_tokens_per_s=goodput,
        training_loss=last_status.training_loss or None if last_status and state.step not in state.rollbacks else None,
        is_paused=state.is_paused,
        has_ended=state.has_training_ended,
        pause_reasons=[]
        if is_saving and not any(item.wait_reason for item in statuses.values())
        else list(observations.pause_reasons),
        bottleneck_stage_index=bottleneck.stage_index if any(stage.replicas for stage in stages) else None,
        is_balanced=bottleneck.capacity_tokens_per_s >= BALANCED_FRACTION * median_capacity,
        open_audit_count=sum(state.ledger.open_check_counts.values()),
        oldest_audit_step=min(state.ledger.open_check_counts, default=None),
        referee_task_count=observations.referee_task_count,
        disks=list(observations.disks),
        datasets=_list_datasets(state),
        complete_batch_count=state.batches.complete_count,
        partial_batch_count=state.batches.partial_count,
        admitted_node_count=len(state.nodes),
        release_counts=dict(releases.most_common(MAX_TABLE_ROWS)),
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
        appeals=[row for node_id in appeal_ids if (row := create_appeal_row(state, node_id))],
        flags=[create_flag_row(state, node_id) for node_id in itertools.islice(reversed(state.flags), MAX_TABLE_ROWS)],
        path_scores=[
            PathScoreRow(node.node_id, node.account, node.stage_index, scores[node.node_id]) for node in worst_nodes
        ],
        leaderboard=[
            LeaderboardRow(name, len(account.node_ids), account.credit.final, account.credit.pending)
            for name, account in leaders.items()
        ],
        public_leaderboard=[
            PublicRow(state.accounts.public_names.read_value(name), credit.final, credit.pending)
            for name in state.accounts.public_leaders
            if (credit := state.accounts.get_account(name).credit).final or credit.pending
        ],
        benchmarks={name: [(p.step, p.loss) for p in scores] for name, scores in state.progress.scores.items()},
        heldout_losses=sorted((point.step, point.loss) for point in state.progress.losses),
        # A rollback's step has the last loss of the abandoned weights.
        training_losses=[
            (p.step, p.training_loss) for p in points if p.training_loss and p.step not in state.rollbacks
        ],
        rollbacks=list(state.rollbacks.items()),
        step_times=[(point.step, point.unix_time) for point in points],
        stalls=list_stalls(state) + [(point.unix_time, observations.unix_time) for point in points[-1:] if is_stopped],
        goodputs=goodputs,
        round_trips=list_round_trips(points),
        worker_counts=[(point.step, point.worker_count) for point in points if point.worker_count],
    )


def _describe_run(state: RunState, observations: Observations) -> About:
    settings = state.lab_settings or observations.lab_settings
    signup_url = settings.signup.get_url("signup") if settings.signup else ""
    return About(settings.name, settings.description, settings.contact, signup_url, observations.machine_costs)


def _get_notice(state: RunState, observations: Observations, short_indices: Sequence[int]) -> str:
    if state.stop_reason and state.stop_reason != state.divergence:
        return state.stop_reason
    if observations.stale_stage_indices and not observations.log_error:
        return f"waiting for current figures of {describe_stages(sorted(observations.stale_stage_indices))}"
    if state.step < 0 and short_indices:
        return f"step 0 waits for workers on {MIN_HOLDER_COUNT} hosts in {describe_stages(short_indices)}"
    return "step 0 waits for start_worker_count workers, and for its first copies" if state.step < 0 else ""


def _list_datasets(state: RunState) -> list[DatasetRow]:
    records = state.data_phases[-1].datasets
    losses = {item.dataset_index: (item.loss, item.standard_error) for item in state.progress.dataset_losses}
    if losses and state.progress.losses[-1].step < max(state.rollbacks, default=0):  # They are of abandoned weights.
        losses = {}
    total_weight = sum(record.weight for record in records)
    return [
        DatasetRow(index, record.location, record.weight / total_weight, *losses.get(index, (None, None)))
        for index, record in enumerate(records)
    ]


def _create_stage_row(
    state: RunState, stage_index: int, status: StageStatus | None, goodput: float | None, max_lag: int
) -> StageRow:
    """max_lag is the number of saved steps whose reports may still be on their way."""
    replicas = [replica for replica in status.replicas if replica.contact.node_id in state.nodes] if status else []
    capacities = [replica.capacity for replica in replicas if replica.condition == "working"]
    capacity = sum(capacities) * state.config.microbatch_tokens
    stage, traffic = state.stages[stage_index], status.traffic if status else StageTraffic()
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
        core_shares=traffic.core_shares,
        pause_reason=status.wait_reason or status.pause_reason if status else "",
    )
