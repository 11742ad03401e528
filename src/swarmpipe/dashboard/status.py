"""The status of a run, as `swarmpipe status`, the dashboard and the metrics show it."""

from typing import Annotated, Literal

import msgspec

from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.session_messages import RunPhase

AlertKind = Literal[
    "quorum",
    "divergence",
    "saving",
    "goodput",
    "referee",
    "heldout",
    "coordinator",
    "etcd",
    "store",
    "link",
    "clock",
    "disk",
    "dataset",
    "backup",
]


class GetStatus(Message, frozen=True):
    """From the operator to any coordinator. Reply: RunStatus."""


class FindAccounts(Message, frozen=True):
    """From the operator to any coordinator. query is a part of a name, or a node id. Reply: AccountMatches."""

    query: Annotated[str, msgspec.Meta(max_length=256)]


class Alert(msgspec.Struct, frozen=True):
    """A fault that needs the operator."""

    kind: AlertKind
    summary: str
    action: str
    stage_indices: list[int] = []  # that cause it
    detail: str = ""  # the underlying error


class ReplicaCell(msgspec.Struct, array_like=True, gc=False):
    node_id: int
    account: str
    condition: str  # "working", "syncing", "idle" or "suspended"
    step: int
    capacity: float  # hops a second
    reachability: str


class StageRow(msgspec.Struct, kw_only=True):
    stage_index: int
    replicas: list[ReplicaCell]
    condition_counts: dict[str, int]
    working_count: int
    capacity_tokens_per_s: float
    utilization: float | None  # goodput over capacity
    queue_s: float  # a hop's waits at a typical replica
    service_s: float  # and its time on the processor or the uplink
    proven_host_count: int  # hosts that proved a copy of the latest step before it was saved
    live_host_count: int  # hosts that are connected and hold that step, or are applying it
    state_reset_count: int
    pause_reason: str
    core_shares: dict[str, float]  # of its working replicas' core time, by category
    is_blocking: bool = False  # it prevents step 0, or an alert about saves names it


class CoordinatorRow(msgspec.Struct):
    index: int
    address: str
    is_leader: bool
    stage_count: int  # stages that it supervises


class DiskRow(msgspec.Struct):
    """The file system that holds the directory of a lab process."""

    name: str
    free_bytes: int
    total_bytes: int


class DatasetRow(msgspec.Struct):
    dataset_index: int
    location: str  # "" for the first dataset
    share: float  # of the batches
    heldout_loss: float | None  # at the last step of heldout_losses
    standard_error: float | None  # of its change since the evaluation before


class AppealRow(msgspec.Struct):
    node_id: int
    account: str
    message: str
    unix_time: float
    answer: str  # "" while it is open
    actions: list[str]
    earlier_appeals: list["AppealRow"] = []  # of the same node, the oldest first


class FlagRow(msgspec.Struct, kw_only=True):
    node_id: int
    account: str
    reason: str
    evidence_id: str
    step: int  # the latest saved step at the flag
    unix_time: float
    last_pass_step: int | None  # that recorded a passed audit of the node
    appeal: AppealRow | None
    saved_steps: dict[int, tuple[int, int]]  # stage index -> the first and last saved step with an update of the node
    actions: list[str]


class PathScoreRow(msgspec.Struct):
    node_id: int
    account: str
    stage_index: int
    score: float


class LeaderboardRow(msgspec.Struct):
    account: str
    node_count: int
    final: int
    pending: int


class PublicRow(msgspec.Struct):
    name: str
    final: int
    pending: int


class MachineCosts(msgspec.Struct, kw_only=True):
    upload_mbps: float
    monthly_traffic_bytes: float
    daily_write_bytes: float
    memory_bytes: float
    disk_bytes: float


class About(msgspec.Struct):
    name: str
    description: str
    contact: str
    signup_url: str
    costs: MachineCosts | None


class NodeDetails(msgspec.Struct, kw_only=True):
    node_id: int
    stage_index: int
    condition: str  # that of a ReplicaCell, "offline" or "flagged"
    credit: dict[str, int]  # by state
    reasons: list[str]  # why credit is not final
    flag: FlagRow | None
    appeal: AppealRow | None  # unless flag has it


class AccountDetails(msgspec.Struct, kw_only=True):
    account: str
    credit: dict[str, int]
    node_count: int
    nodes: list[NodeDetails]  # a bounded number; a search for a node id lists that node


class AccountMatches(msgspec.Struct):
    match_count: int
    accounts: list[AccountDetails]  # the first matches, an exact one first


class RunStatus(msgspec.Struct, kw_only=True):
    model: str
    about: About
    is_current: bool  # False if the log may have later entries, a stage's figures are old, or the run is stored
    alerts: list[Alert]  # the most urgent first
    notice: str  # why a run without a fault is not training
    step: int  # the latest saved step, or -1
    phase: RunPhase
    unix_time: float
    is_final: bool = False  # The processes of `local` have ended, so no later status follows.
    run_id: str  # A restore that loses steps changes it, so an id and a step name one content.
    total_steps: int | None  # estimated if total_tokens ends the run; None if it has no end, like the next three
    total_tokens: float | None
    progress: float | None  # the saved fraction of the run's length
    estimated_end_unix_time: float | None
    seconds_since_save: float | None
    step_interval_s: float
    learning_rate: float
    token_count: float
    trained_token_count: float  # those of token_count that no rollback has abandoned; interpolated in a long run
    goodput_tokens_per_s: float | None  # over the latest steps; 0 while no step is being saved
    training_loss: float | None
    is_paused: bool  # by the operator
    has_ended: bool
    pause_reasons: list[str]
    bottleneck_stage_index: int | None
    is_balanced: bool  # that stage has nearly the capacity of the others
    open_audit_count: int
    oldest_audit_step: int | None
    referee_task_count: int
    disks: list[DiskRow]
    datasets: list[DatasetRow]
    complete_batch_count: int
    partial_batch_count: int
    admitted_node_count: int
    release_counts: dict[str, int] = {}  # connected workers by their reported release; the most common ones
    credit: dict[str, int]  # by state
    coordinators: list[CoordinatorRow]
    supervisor_hosts: list[CoordinatorRow] = []  # the live ones
    stages: list[StageRow]
    flag_count: int
    open_appeal_count: int
    appeals: list[AppealRow]  # the oldest open ones
    flags: list[FlagRow]  # the latest, newest first
    path_scores: list[PathScoreRow]  # the worst
    leaderboard: list[LeaderboardRow]
    public_leaderboard: list[PublicRow]
    benchmarks: dict[str, list[tuple[int, float]]]  # (step, score), by TASK/METRIC
    heldout_losses: list[tuple[int, float]]  # (step, nats a token)
    training_losses: list[tuple[int, float]]
    rollbacks: list[tuple[int, int]]  # (step, the step whose weights it has)
    step_times: list[tuple[int, float]]  # (step, Unix time), for each step of the next three series
    stalls: list[tuple[float, float]]  # the Unix times between which no step was saved, although one was due
    goodputs: list[tuple[int, float]]  # (step, tokens a second)
    round_trips: list[tuple[int, float]]  # (step, seconds)
    worker_counts: list[tuple[int, int]]  # (step, connected workers)

    @property
    def worker_count(self) -> int:
        return sum(len(stage.replicas) for stage in self.stages)
