"""The status of a run, as `swarmpipe status`, the dashboard and the metrics show it."""

from typing import Annotated, Literal

import msgspec

from swarmpipe.protocol.peer_messages import Message

AlertKind = Literal["quorum", "divergence", "saving", "referee", "coordinator"]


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
    stage_index: int | None = None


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


class CoordinatorRow(msgspec.Struct):
    index: int
    address: str
    is_leader: bool
    stage_count: int  # stages that it supervises


class FlagRow(msgspec.Struct, kw_only=True):
    node_id: int
    account: str
    reason: str
    evidence_id: str
    step: int  # the latest saved step at the flag
    unix_time: float  # of that step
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


class NodeDetails(msgspec.Struct, kw_only=True):
    node_id: int
    stage_index: int
    condition: str  # that of a ReplicaCell, "offline" or "flagged"
    credit: dict[str, int]  # by state
    reasons: list[str]  # why credit is not final
    flag: FlagRow | None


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
    is_current: bool  # False if the log may have later entries, or the run is stored
    alerts: list[Alert]  # the most urgent first
    notice: str  # why a run without a fault is not training
    step: int  # the latest saved step, or -1
    seconds_since_save: float | None
    step_interval_s: float
    learning_rate: float
    token_count: float
    goodput_tokens_per_s: float | None  # over the latest steps
    training_loss: float | None
    is_paused: bool  # by the operator
    has_ended: bool
    pause_reasons: list[str]
    bottleneck_stage_index: int | None
    complete_batch_count: int
    partial_batch_count: int
    admitted_node_count: int
    credit: dict[str, int]  # by state
    coordinators: list[CoordinatorRow]
    supervisor_hosts: list[CoordinatorRow] = []  # the live ones
    stages: list[StageRow]
    flag_count: int
    open_appeal_count: int
    flags: list[FlagRow]  # the latest, newest first
    path_scores: list[PathScoreRow]  # the worst
    leaderboard: list[LeaderboardRow]
    heldout_losses: list[tuple[int, float]]  # (step, nats a token)
    goodputs: list[tuple[int, float]]  # (step, tokens a second)
    round_trips: list[tuple[int, float]]  # (step, seconds)
    worker_counts: list[tuple[int, int]]  # (step, connected workers)

    @property
    def worker_count(self) -> int:
        return sum(len(stage.replicas) for stage in self.stages)
