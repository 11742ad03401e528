"""The state of a run: a deterministic function of its log."""

from collections.abc import Sequence

import msgspec

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.config.run import RunConfig
from swarmpipe.ledger.accounting import Ledger
from swarmpipe.protocol.contact import FIRST_WORKER_ID
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.work import is_fresh
from swarmpipe.runlog import entries
from swarmpipe.runlog.batches import BatchTable
from swarmpipe.runlog.entries import Flag, Holder, InviteRecord, NodeRecord, RefusalReason, StageRecord, TileRecord
from swarmpipe.runlog.penalties import PenaltyTable

MAX_COUNTED_INTERVALS = 3  # a longer gap between saves is a pause


class StageState(msgspec.Struct):
    history: list[StepSummary] = []
    holders: list[Holder] = []
    tiles: list[TileRecord] = []
    token_count: float = 0.0  # saved so far, weighted by delivered share
    state_reset_count: int = 0


class RunState(msgspec.Struct):
    config: RunConfig
    batches_per_epoch: int
    dataset_digest: bytes
    stages: list[StageState]
    base_learning_rate: float
    entry_count: int = 1
    leader_index: int = -1
    supervisor_indices: list[int] = []
    is_started: bool = False
    is_paused: bool = False
    start_unix_time: float = 0.0  # of step 0
    training_s: float = 0.0  # since step 0, without pauses
    last_saved: entries.StepSaved | None = None
    nodes: dict[int, NodeRecord] = {}
    resolved_sequences: dict[int, int] = {}
    flags: dict[int, Flag] = {}
    invites: dict[bytes, InviteRecord] = {}
    revoked_invite_ids: set[bytes] = set()
    batches: BatchTable = msgspec.field(default_factory=BatchTable)
    ledger: Ledger = msgspec.field(default_factory=Ledger)
    penalties: PenaltyTable = msgspec.field(default_factory=PenaltyTable)

    @classmethod
    def create(cls, entry: entries.RunCreated) -> "RunState":
        stages = [StageState() for _ in range(entry.config.stage_count)]
        return cls(entry.config, entry.batches_per_epoch, entry.dataset_digest, stages, entry.config.learning_rate)

    @property
    def step(self) -> int:
        """The latest saved step, or -1."""
        return self.last_saved.step if self.last_saved else -1

    @property
    def step_interval_s(self) -> float:
        return self.last_saved.step_interval_s if self.last_saved else self.config.step_interval_s

    @property
    def next_learning_rate(self) -> float:
        return self.last_saved.next_learning_rate if self.last_saved else 0.0

    @property
    def token_count(self) -> float:
        """Saved tokens at the stage with the fewest: the numerator of goodput."""
        return min(stage.token_count for stage in self.stages)

    @property
    def next_node_id(self) -> int:
        return FIRST_WORKER_ID + len(self.nodes)

    def get_rejection(self, node_id: int) -> str:
        """Return why this admitted node may not work, or ""."""
        if flag := self.flags.get(node_id):
            return f"node {node_id} is flagged: {flag.reason} (evidence {flag.evidence_id.hex()[:16]})"
        if self.nodes[node_id].invite_id in self.revoked_invite_ids:
            return f"the invite of node {node_id} was revoked"
        return ""

    def depends_on_flagged(self, dependencies: bytes) -> bool:
        return bool(self.flags) and not self.flags.keys().isdisjoint(unpack_ids(dependencies))

    def find_refusal(
        self, stage_index: int, version: int, batch_ids: list[int], planned_ids: set[int]
    ) -> RefusalReason | None:
        """Apply the staleness and at-most-once rules to an update bound for the next step."""
        if not is_fresh(version, self.step, self.config.max_staleness):
            return "stale"
        return self.batches.find_conflict(stage_index, batch_ids, planned_ids)

    def find_record_fault(self, record: StageRecord) -> str:
        """Return why record may not be part of the next step, or "". Every commit is conditional on this check."""
        if record.step != self.step + 1:
            return f"step={record.step} does not follow the saved step {self.step}"
        if self.depends_on_flagged(record.dependencies):
            return "the round depends on a flagged node"
        host_ids = {holder.host_id for holder in record.holders if holder.node_id not in self.flags}
        if len(host_ids) < MIN_HOLDER_COUNT:
            return f"copies are proven on {len(host_ids)} hosts; {MIN_HOLDER_COUNT} are required"
        planned_ids: set[int] = set()
        for work in record.work:
            for update in work.updates:
                if reason := self.find_refusal(record.stage_index, update.version, update.batch_ids, planned_ids):
                    return f"update {update.sequence} of node {work.node_id} is refused: {reason}"
                planned_ids.update(update.batch_ids)
        return ""

    def apply_entry(self, entry: entries.Entry, records: Sequence[StageRecord] = ()) -> None:
        """Apply the entry at index entry_count. records are those that a StepSaved names."""
        match entry:
            case entries.RolesAssigned():
                self.leader_index, self.supervisor_indices = entry.leader_index, entry.supervisor_indices
            case entries.RunStarted():
                self.is_started = True
            case entries.NodesAdmitted():
                self.nodes.update({node.node_id: node for node in entry.nodes})
            case entries.NodesMoved():
                for node_id, stage_index in entry.stage_indices.items():
                    self.nodes[node_id] = msgspec.structs.replace(self.nodes[node_id], stage_index=stage_index)
            case entries.BatchesLeased():
                self.batches.open_lease(self.step, entry.batch_ids)
            case entries.StepSaved():
                self._apply_step(entry, records)
            case entries.NodesFlagged():
                for flag in entry.flags:
                    self.flags[flag.node_id] = flag
                    self.ledger.apply_flag(flag.node_id)
            case entries.FlagOverturned():
                del self.flags[entry.node_id]
                self.ledger.apply_overturn(entry.node_id)
            case entries.InviteCreated():
                self.invites[entry.invite.invite_id] = entry.invite
            case entries.InviteRevoked():
                self.revoked_invite_ids.add(entry.invite_id)
            case entries.PauseChanged():
                self.is_paused = entry.is_paused
            case entries.LearningRateChanged():
                self.base_learning_rate = entry.learning_rate
        self.entry_count += 1

    def _apply_step(self, entry: entries.StepSaved, records: Sequence[StageRecord]) -> None:
        config = self.config
        for stage, record in zip(self.stages, records, strict=True):
            stage.history.append(
                StepSummary(entry.step, self.next_learning_rate, record.update_root, record.weights_root)
            )
            del stage.history[: -2 * config.snapshot_steps - config.max_staleness]
            stage.holders, stage.tiles = record.holders, record.tiles
            stage.state_reset_count += sum(tile.is_state_reset for tile in record.tiles)
            for penalty in record.audits.penalties:
                self.penalties.add_penalty(penalty, self.nodes[penalty.node_id].account)
            for work in record.work:
                batch_ids = [batch_id for update in work.updates for batch_id in update.batch_ids]
                self.batches.mark_saved(record.stage_index, batch_ids)
                self.resolved_sequences[work.node_id] = work.resolved_sequence
                stage.token_count += len(batch_ids) * config.microbatch_tokens * work.delivered_share
        if self.last_saved is None:
            self.start_unix_time = entry.unix_time
        else:
            elapsed_s = entry.unix_time - self.last_saved.unix_time
            self.training_s += min(max(0.0, elapsed_s), MAX_COUNTED_INTERVALS * entry.step_interval_s)
        self.last_saved = entry
        self.batches.close_leases(entry.step - config.max_staleness, config.stage_count)
        self.ledger.apply_step(config, entry.step, records)
