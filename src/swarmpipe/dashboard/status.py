"""The status of a run, as `swarmpipe status`, the dashboard and the metrics show it."""

import msgspec

from swarmpipe.protocol.peer_messages import Message


class GetStatus(Message, frozen=True):
    """From the operator to any coordinator. Reply: RunStatus."""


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
    working_count: int
    capacity_tokens_per_s: float
    proven_host_count: int  # hosts that proved a copy of the latest step before it was saved
    live_host_count: int  # hosts that are connected and report that step now
    state_reset_count: int
    pause_reason: str


class CoordinatorRow(msgspec.Struct):
    index: int
    address: str
    is_leader: bool
    stage_count: int  # stages that it supervises


class FlagRow(msgspec.Struct):
    node_id: int
    account: str
    reason: str
    evidence_id: str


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


class RunStatus(msgspec.Struct, kw_only=True):
    model: str
    step: int  # the latest saved step, or -1
    seconds_since_save: float | None
    step_interval_s: float
    learning_rate: float
    token_count: float
    goodput_tokens_per_s: float | None  # over the latest steps that this coordinator observed
    training_loss: float | None
    is_paused: bool  # by the operator
    pause_reasons: list[str]
    bottleneck_stage_index: int | None
    complete_batch_count: int
    partial_batch_count: int
    admitted_node_count: int
    credit: dict[str, int]  # by state
    coordinators: list[CoordinatorRow]
    stages: list[StageRow]
    flag_count: int
    flags: list[FlagRow]  # the latest, newest first
    path_scores: list[PathScoreRow]  # the worst
    leaderboard: list[LeaderboardRow]
    heldout_losses: list[tuple[int, float]]  # (step, nats a token)
    goodputs: list[tuple[int, float]]  # (step, tokens a second)

    @property
    def worker_count(self) -> int:
        return sum(len(stage.replicas) for stage in self.stages)
