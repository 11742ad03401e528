"""The state of a run: a deterministic function of its log."""

import math
from collections.abc import Sequence
from typing import Any

import msgspec

from swarmpipe.config.changes import PASS_KEYS, apply_changes
from swarmpipe.config.lab import LabSettings
from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.config.run import RunConfig
from swarmpipe.data.mix_records import DataPhase, DatasetRecord
from swarmpipe.ledger.prices import compute_hop_price
from swarmpipe.protocol.account_names import canonicalize_account_name
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, FIRST_WORKER_ID, Contact
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.hosts import count_independent
from swarmpipe.protocol.session_messages import RunPhase, StepSummary
from swarmpipe.protocol.work import is_fresh
from swarmpipe.runlog import entries
from swarmpipe.runlog.accounts import Accounts
from swarmpipe.runlog.appeals import OVERTURN_ANSWER, Appeal
from swarmpipe.runlog.backups import Backups
from swarmpipe.runlog.batches import BatchTable
from swarmpipe.runlog.credit import Ledger
from swarmpipe.runlog.entries import Flag, Holder, InviteRecord, NodeRecord, RefusalReason, StageRecord
from swarmpipe.runlog.optimizer_lineage import OptimizerLineage
from swarmpipe.runlog.penalties import PenaltyTable
from swarmpipe.runlog.period_ends import PeriodEnds
from swarmpipe.runlog.progress import LossPoint, Progress, StepPoint, append_point
from swarmpipe.runlog.signups import Signup, SignupQueue
from swarmpipe.runlog.tables import Table

INACTIVITY_S = 24 * 3600  # A node without work in the steps of this duration does not count against a limit.
MAX_COUNTED_INTERVALS = 3  # a longer gap between saves is a pause


def describe_node_limit(account: str, max_node_count: int) -> str:
    return (
        f"account {account!r} has reached its limit of {max_node_count} active machines; "
        "`swarmpipe volunteer machines` lists them, and `swarmpipe volunteer remove-machine` removes one"
    )


class StageState(msgspec.Struct):
    history: list[StepSummary] = []
    holders: list[Holder] = []
    segments: list[entries.Segment] = []  # of the latest ObjectsReleased
    token_count: float = 0.0  # saved so far, weighted by delivered share
    optimizer: OptimizerLineage = msgspec.field(default_factory=OptimizerLineage)
    worker_count: int = 0  # This many nodes have work in the latest step.
    scores: list[entries.OutcomeScore] = []


class RunState(msgspec.Struct):
    config: RunConfig
    batches_per_epoch: int
    dataset_digest: bytes
    stages: list[StageState]
    base_learning_rate: float
    progress: Progress
    ledger: Ledger
    entry_count: int = 1
    leader_index: int = -1
    supervisor_indices: list[int] = []
    supervisor_hosts: list[Contact] = []
    drain_end_steps: dict[int, int] = {}  # by the id of each draining node, oldest first
    is_started: bool = False
    is_paused: bool = False
    pause_entry_count: int = 0  # The entry_count after a pause began, while its last step is still due, or 0.
    training_s: float = 0.0  # since step 0, without pauses
    last_saved: entries.StepSaved | None = None
    nodes: Table[int, NodeRecord] = msgspec.field(default_factory=Table)
    node_ids: Table[bytes, int] = msgspec.field(default_factory=Table)  # by public key
    accounts: Accounts = msgspec.field(default_factory=Accounts)
    flags: Table[int, Flag] = msgspec.field(default_factory=Table)
    is_step_repeated: bool = False  # The next step has its RoundsRepeated.
    convictions: dict[int, Flag] = {}  # By node id. They become flags with the next step.
    recent_flag_steps: dict[int, int] = {}  # Of the flags within flag_lifetime_steps, by node id. Workers get these.
    appeals: Table[int, Appeal] = msgspec.field(default_factory=Table)  # each node's latest
    open_appeal_ids: set[int] = set()
    invites: Table[bytes, InviteRecord] = msgspec.field(default_factory=Table)
    revoked_invite_ids: set[bytes] = set()
    lab_settings: LabSettings | None = None  # Until it is set, those of the lab's description apply.
    signups: Table[str, Signup] = msgspec.field(default_factory=Table)  # by account
    signup_queue: SignupQueue = msgspec.field(default_factory=SignupQueue)
    revoked_signups: set[str] = set()  # The operator has revoked the latest invite that these accounts signed up for.
    removed_node_ids: set[int] = set()
    admission_steps: Table[int, int] = msgspec.field(default_factory=Table)  # by node id
    batches: BatchTable = msgspec.field(default_factory=BatchTable)
    penalties: PenaltyTable = msgspec.field(default_factory=PenaltyTable)
    phase: RunPhase = "training"
    last_step: int | None = None  # after FinishRequested
    added_referees: list[Contact] = []
    removed_referee_ids: set[int] = set()  # This applies to the referees of run.json.
    baseline_step: int = 0  # only losses from this step on count towards a divergence
    mix_step: int = 0  # the latest saved step when the mix last changed
    divergence: str = ""  # why the run paused itself
    rate_changes: list[tuple[int, float]] = []  # (latest saved step, the base_learning_rate that was replaced)
    rollback: entries.RollbackRequested | None = None  # until its step is saved
    rollbacks: dict[int, int] = {}  # saved step -> the step whose weights it has
    min_version: int = 0
    restored_step: int = 0  # StepsSkipped.next_step
    skipped_step_count: int = 0
    backups: Backups = msgspec.field(default_factory=Backups)
    max_key_generation: int = 0  # that was issued to any lab node, or retired
    key_generations: dict[int, int] = {}  # by the id of a lab node: the lowest that is accepted
    kept_keys: dict[int, bytes] = {}  # by the id of a lab node: the public key that is accepted below that generation
    data_phases: list[DataPhase] = []
    file_learning_rate: float = 0.0  # of the latest SettingsChanged; config.learning_rate stays the initial rate
    pending_values: dict[str, Any] = {}  # of PASS_KEYS, until the next step is saved
    earlier_configs: list[tuple[int, RunConfig]] = []  # with the step that replaced each
    period_ends: PeriodEnds = msgspec.field(default_factory=PeriodEnds)
    revertible_rate: float | None = None  # the base_learning_rate before the unsaved rollback, unless it was set since

    def __post_init__(self) -> None:
        if not self.data_phases:
            self._add_data_phase(0, [DatasetRecord("", self.dataset_digest, 1.0)])

    @classmethod
    def create(cls, entry: entries.RunCreated) -> "RunState":
        config = entry.config
        stages = [StageState() for _ in range(config.model.stage_count)]
        rate = config.optimizer.learning_rate
        state = cls(
            config, entry.batches_per_epoch, entry.dataset_digest, stages, rate, Progress(), Ledger(entry.is_imported)
        )
        state.backups.add_lab(entry.grant_public_key, starts_history=True)
        if entry.datasets:
            state._add_data_phase(0, entry.datasets)
        return state

    @property
    def step(self) -> int:
        """The latest saved step, or -1."""
        return self.last_saved.step if self.last_saved else -1

    @property
    def imposed_roots(self) -> list[bytes]:
        """The weights root of each stage in the next step, if that is a rollback or has initial_weights."""
        if self.rollback:
            return self.rollback.weights_roots
        return list(map(bytes.fromhex, self.config.model.initial_weights_roots)) if self.step < 0 else []

    @property
    def next_step(self) -> int:
        return max(self.step + 1, self.restored_step)

    @property
    def settings_step(self) -> int:
        """The first version of work that was computed with the PASS_KEYS of config."""
        return self.earlier_configs[-1][0] if self.earlier_configs else 0

    @property
    def has_last_step(self) -> bool:
        is_requested = self.last_step is not None and self.step >= self.last_step
        has_tokens = 0 < self.config.optimizer.total_tokens <= self.token_count
        has_steps = 0 < self.config.optimizer.total_steps < self.next_step - self.skipped_step_count
        return is_requested or has_tokens or has_steps

    @property
    def has_training_ended(self) -> bool:
        return self.phase in ("settling", "finished")

    @property
    def evaluated_step(self) -> int:
        """The latest step with a held-out loss, or -1."""
        return self.progress.losses[-1].step if self.progress.losses else -1

    @property
    def is_step_evaluated(self) -> bool:
        """Whether the log has the held-out loss of the latest step."""
        return self.evaluated_step == self.step

    @property
    def stop_reason(self) -> str:
        """Why no batch is leased and no training step is saved, or ""."""
        if self.phase == "finished":
            return f"the run finished at step {self.step}"
        if self.rollback:
            return f"rolling back to the weights of step {self.rollback.step}"
        if self.has_training_ended or (self.has_last_step and not self.is_paused):
            task = (
                "the last audits are in progress"
                if self.is_step_evaluated
                else "a referee must measure its held-out loss"
            )
            return f"training ended at step {self.step}; {task}"
        return self.divergence or ("the operator paused the run" if self.is_paused else "")

    @property
    def step_interval_s(self) -> float:
        return self.last_saved.step_interval_s if self.last_saved else self.config.optimizer.step_interval_s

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

    @property
    def flag_lifetime_steps(self) -> int:
        """For how long workers are told of a flag. All work from before it is stale by then."""
        return max(self.config.verification.holding_steps, self.config.revertible_step_count)

    def list_supervisor_contacts(self, coordinators: Sequence[Contact]) -> dict[int, Contact]:
        """Return by node id the processes that can supervise a stage."""
        return {contact.node_id: contact for contact in (*coordinators, *self.supervisor_hosts)}

    def find_supervisor(self, stage_index: int, coordinators: Sequence[Contact]) -> Contact | None:
        """None means that no roles are assigned yet, or that the supervisor is unknown here."""
        if not self.supervisor_indices:
            return None
        node_id = FIRST_COORDINATOR_ID + self.supervisor_indices[stage_index]
        return self.list_supervisor_contacts(coordinators).get(node_id)

    def is_supervisor(self, node_id: int, stage_index: int) -> bool:
        return bool(self.supervisor_indices) and node_id == FIRST_COORDINATOR_ID + self.supervisor_indices[stage_index]

    def get_config(self, version: int) -> RunConfig:
        """Return the settings of the passes that used the weights of this step."""
        return next((config for stop_step, config in self.earlier_configs if version < stop_step), self.config)

    def get_hop_price(self, stage_index: int, version: int | None = None) -> int:
        """Return the price of a hop with the weights of step version, by default the latest."""
        config = self.config if version is None else self.get_config(version)
        return compute_hop_price(config, self.get_config(-1), stage_index)

    def get_base_rate(self, step: int) -> float:
        """Return the base_learning_rate that produced step. A change takes effect after the step in progress."""
        return next((rate for saved_step, rate in self.rate_changes if saved_step + 1 >= step), self.base_learning_rate)

    def get_trained_step(self, step: int) -> int:
        """Return the step that computed the weights of step, which a rollback may have copied."""
        while step in self.rollbacks:
            step = self.rollbacks[step]
        return step

    def get_resolved_sequence(self, node_id: int) -> int:
        """Return the sequence up to which saved steps have admitted or refused the node's updates, or -1."""
        return self.ledger.get_balance(node_id).resolved_sequence

    def is_trusted(self, node_id: int) -> bool:
        invite = self.invites.get(self.nodes[node_id].invite_id)
        return invite is not None and invite.is_trusted

    def is_suspended(self, node_id: int) -> bool:
        """Return whether a flag in the node's account takes all of its duties."""
        return self.penalties.is_suspended(self.nodes[node_id].account, self.step) and not self.is_trusted(node_id)

    def is_revoked(self, node_id: int) -> bool:
        return self.nodes[node_id].invite_id in self.revoked_invite_ids

    def get_rejection(self, node_id: int) -> str:
        """Return why this admitted node may not work, or ""."""
        if flag := self.flags.get(node_id) or self.convictions.get(node_id):
            suspension = self.get_account_rejection(self.nodes[node_id].account)
            return (
                f"node {node_id} is flagged: {flag.reason} (evidence {flag.evidence_id.hex()[:16]}); "
                f"{suspension or 'its account is not suspended now'}. Faulty memory can cause a flag: test it, "
                "and then use `swarmpipe volunteer appeal`, or join with a new --directory after the suspension"
            )
        if self.is_revoked(node_id):
            return f"the invite of node {node_id} was revoked, and a new invite needs an empty --directory"
        if node_id in self.removed_node_ids:
            return f"node {node_id} was removed from its account; join with an empty --directory"
        return self._get_surplus_rejection(node_id)

    def _get_surplus_rejection(self, node_id: int) -> str:
        """An inactive node needs room in its account. If too many return at once, the oldest ones stay."""
        if self.is_trusted(node_id):  # Each step asks for each member, and such an account can have thousands.
            return ""
        account = self.accounts.get_account(name := self.nodes[node_id].account)
        if not 0 < account.max_node_count < len(account.node_ids):
            return ""
        node_ids = [item for item in self.list_active_ids(name) if not self.is_retired(item)]
        index = node_ids.index(node_id) if node_id in node_ids else len(node_ids)
        return describe_node_limit(name, account.max_node_count) if index >= account.max_node_count else ""

    def is_retired(self, node_id: int) -> bool:
        return node_id in self.removed_node_ids or self.is_revoked(node_id)

    def list_active_ids(self, account: str) -> list[int]:
        """Return the nodes that count against a limit. An open check always counts, so no new key can evade it."""
        min_step, node_ids = self.step - INACTIVITY_S / self.config.optimizer.step_interval_s, []
        for node_id in self.accounts.get_account(account).node_ids:
            balance = self.ledger.read_balance(node_id)
            is_recent = max(balance.last_work_step, self.admission_steps.read_value(node_id)) >= min_step
            if node_id not in self.flags and (balance.open_checks or (is_recent and not self.is_retired(node_id))):
                node_ids.append(node_id)
        return node_ids

    def get_limit_rejection(self, account: str, max_node_count: int, pending_count: int = 0) -> str:
        """Return why the account has no room for another node after pending_count admissions, or ""."""
        free_count = max_node_count - pending_count
        has_room = len(self.accounts.get_account(account).node_ids) < free_count  # This avoids a scan.
        has_room = has_room or len(self.list_active_ids(account)) < free_count
        return "" if has_room else describe_node_limit(account, max_node_count)

    def get_suspension_end(self, account: str) -> int:
        return self.accounts.get_account(account).compute_suspension_end(self.config.verification.holding_steps)

    def get_account_rejection(self, account: str) -> str:
        """Return why this account may not add a node now, or ""."""
        if (end_step := self.get_suspension_end(account)) <= self.step:
            return ""
        hour_count = math.ceil((end_step - self.step) * self.step_interval_s / 3600)
        return f"account {account!r} is suspended after a flag until step {end_step}, in about {hour_count} h"

    def accepts_flag(self, flag: Flag) -> bool:
        """Return False for a flagged node, or if a flag was overturned since this check began."""
        balance = self.ledger.get_balance(flag.node_id)
        is_new = not (balance.is_flagged or flag.node_id in self.convictions)
        return is_new and flag.entry_count >= balance.overturn_entry_count

    def is_convicted(self, node_id: int) -> bool:
        """Return whether the node is flagged, or will be with the next step."""
        return node_id in self.flags or node_id in self.convictions

    def get_holder_account(self, node_id: int) -> str:
        """Return the account that two holders may not share, or "" if the operator vouches for the node's host."""
        if (node := self.nodes.get(node_id)) is None or node.host_id:
            return ""
        return "" if self.is_trusted(node_id) else canonicalize_account_name(node.account)

    def count_hosts(self, holders: Sequence[Holder]) -> int:
        """Return the number of unflagged holders that differ in host and account."""
        holders = [item for item in holders if not self.is_convicted(item.node_id)]
        keys = [(item.host_id, self.get_holder_account(item.node_id)) for item in holders]
        return count_independent(keys, len(keys))

    def depends_on_flagged(self, dependencies: bytes) -> bool:
        return bool(self.flags) and not self.flags.keys().isdisjoint(unpack_ids(dependencies))

    def find_refusal(
        self, stage_index: int, version: int, batch_ids: list[int], planned_ids: set[int]
    ) -> RefusalReason | None:
        """Apply the staleness and at-most-once rules to an update bound for the next step."""
        if version < self.min_version or not is_fresh(version, self.step, self.config.pipeline.max_staleness):
            return "stale"
        return self.batches.find_conflict(stage_index, batch_ids, planned_ids)

    def find_record_fault(self, record: StageRecord) -> str:
        """Return why record may not be part of the next step, or "". Every commit is conditional on this check."""
        if record.step != self.next_step:
            return f"step={record.step} does not follow the saved step {self.step}"
        if roots := self.imposed_roots:
            if record.update_root or record.weights_root != roots[record.stage_index]:
                return f"the record does not have the weights of step {self.rollback.step if self.rollback else 0}"
        elif self.stop_reason and not self.pause_entry_count:
            return self.stop_reason
        elif record.step and not record.update_root:
            return "the record belongs to a cancelled rollback"
        if self.depends_on_flagged(record.dependencies):
            return "the round depends on a flagged node"
        if fault := self.stages[record.stage_index].optimizer.find_fault(record.tiles):
            return fault
        if (host_count := self.count_hosts(record.holders)) < MIN_HOLDER_COUNT:
            return f"copies are proven on {host_count} hosts; {MIN_HOLDER_COUNT} are required"
        planned_ids: set[int] = set()
        for work in record.work:
            for update in work.updates:
                if reason := self.find_refusal(record.stage_index, update.version, update.batch_ids, planned_ids):
                    return f"update {update.sequence} of node {work.node_id} is refused: {reason}"
                planned_ids.update(update.batch_ids)
        return ""

    def apply_entry(self, entry: entries.Entry, records: Sequence[StageRecord] = ()) -> None:
        """Apply the entry at index entry_count. records are those that a StepSaved names."""
        self.begin_entry(entry, records)
        self.complete_entry(entry)

    def begin_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        """Apply all of an entry that decisions depend on. complete_entry must follow before the next entry."""
        self.ledger.clear_entry()
        if isinstance(entry, entries.CreditEntry):
            self.ledger.apply_entry(entry, self.step, self.entry_count)
        was_paused = self.is_paused or self.divergence
        match entry:
            case entries.RolesAssigned():
                self.leader_index, self.supervisor_indices = entry.leader_index, entry.supervisor_indices
                self.supervisor_hosts = entry.supervisor_hosts
            case entries.RunStarted():
                self.is_started = True
            case entries.NodesAdmitted():
                for node in entry.nodes:
                    self.nodes[node.node_id], self.node_ids[node.public_key] = node, node.node_id
                    self.accounts.open_account(node.account).node_ids.append(node.node_id)
                    self.admission_steps[node.node_id] = self.step
            case entries.NodeRemoved():
                self.removed_node_ids.add(entry.node_id)
            case entries.NodesDraining():
                continued = {n: step for n, step in self.drain_end_steps.items() if n in entry.node_ids}
                self.drain_end_steps = continued | {n: continued.get(n, entry.until_step) for n in entry.node_ids}
            case entries.NodesMoved():
                for node_id, stage_index in entry.stage_indices.items():
                    self.drain_end_steps.pop(node_id, None)
                    self.nodes[node_id] = msgspec.structs.replace(self.nodes[node_id], stage_index=stage_index)
            case entries.BatchesLeased():
                if entry.omitted_indices != (phase := self.data_phases[-1]).omitted_indices:
                    self._add_data_phase(self.batches.next_batch_id, phase.datasets, entry.omitted_indices)
                self.batches.open_lease(self.step, entry.batch_ids)
            case entries.StepSaved():
                self._apply_step(entry, records)
                self.drain_end_steps = {n: step for n, step in self.drain_end_steps.items() if step >= entry.step}
                self.is_step_repeated = False
                self._apply_flags(entry.late_flags, entry.unix_time, is_late=True)
            case entries.NodesFlagged():
                unix_time = entry.unix_time or (self.last_saved.unix_time if self.last_saved else 0.0)
                self._apply_flags(entry.flags, unix_time, is_late=False)
            case entries.RoundsRepeated():
                self.is_step_repeated = True
            case entries.NodesConvicted():
                self.convictions.update({flag.node_id: flag for flag in entry.flags})
            case entries.FlagOverturned():
                self._set_flag(entry.node_id, None)
                self._answer_appeal(entry.node_id, OVERTURN_ANSWER)
                self.ledger.apply_overturn(self.step, self.entry_count + 1, entry.node_id)
            case entries.InviteCreated():
                self._add_invites([entry.invite])
            case entries.InvitesImported():
                self._add_invites(entry.invites)
            case entries.AppealFiled():
                self.appeals[entry.appeal.node_id] = entry.appeal
                self.open_appeal_ids.add(entry.appeal.node_id)
            case entries.AppealAnswered():
                self._answer_appeal(entry.node_id, entry.answer)
            case entries.InviteChanged():
                self.nodes[entry.node_id] = msgspec.structs.replace(
                    self.nodes[entry.node_id], invite_id=entry.invite_id
                )
            case entries.InviteRevoked():
                self.revoked_invite_ids.add(entry.invite_id)
                invite = self.invites.get(entry.invite_id)
                if invite and (signup := self.signups.get(invite.account)) and signup.invite_id == entry.invite_id:
                    self.revoked_signups.add(invite.account)
            case entries.SignupRecorded():
                self.signups[entry.signup.account], self.signup_queue = entry.signup, entry.queue
                self._add_invites([entry.invite] if entry.invite else [])
                if entry.public_name:
                    self.accounts.set_public_name(entry.signup.account, entry.public_name)
            case entries.PublicNameChanged():
                self.accounts.set_public_name(self.accounts.resolve_name(entry.account), entry.name)
            case entries.LabSettingsChanged():
                self.lab_settings, signup_settings = entry.settings, entry.settings.signup
                daily_limit = signup_settings.daily_limit if signup_settings else 0
                self.signup_queue = self.signup_queue.admit_signups(entry.unix_time, daily_limit)
            case entries.BenchmarksMeasured():
                self.progress.add_scores(entry.step, entry.scores)
            case entries.PauseChanged():
                self.is_paused = entry.is_paused
                self.progress.was_paused |= not entry.is_paused
                if self.divergence and not entry.is_paused:
                    self.divergence, self.baseline_step = "", self.step
            case entries.LearningRateChanged():
                self._set_base_rate(entry.learning_rate)
            case entries.SettingsChanged():
                self._apply_settings(entry)
            case entries.KeyIssued():
                self.max_key_generation = max(self.max_key_generation, entry.generation)
            case entries.KeysRetired() if entry.generation > self.key_generations.get(entry.node_id, 0):
                self.key_generations[entry.node_id], self.kept_keys[entry.node_id] = entry.generation, entry.kept_key
                self.max_key_generation = max(self.max_key_generation, entry.generation)
            case entries.RefereeAdded():
                self.added_referees.append(entry.contact)
            case entries.RefereeRemoved():
                self.added_referees = [item for item in self.added_referees if item.node_id != entry.node_id]
                self.removed_referee_ids.add(entry.node_id)
            case entries.ObjectsReleased():
                for stage, segments in zip(self.stages, entry.segments, strict=True):
                    stage.segments = segments
            case entries.HeldoutMeasured():
                self.progress.record_sample(entry)
                self.progress.add_loss(LossPoint(entry.step, entry.loss), self.baseline_step)
                self.progress.dataset_losses = entry.datasets
                self.divergence = self.divergence or entry.pause_reason
            case entries.RollbackRequested():
                self._cancel_rollback()
                self.rollback, rate = entry, self.base_learning_rate
                self._set_base_rate(min(rate, self.get_base_rate(self.get_trained_step(entry.step))))
                self.revertible_rate = rate
            case entries.RollbackCancelled():
                self._cancel_rollback()
            case entries.StepsSkipped():
                self._skip_steps(entry.next_step - self.next_step)
            case entries.BackupStarted() | entries.BackupFinished():
                self.backups.apply_entry(entry, self.step)
            case entries.RunRestored():
                self.removed_referee_ids = set()
                if not entry.is_complete:
                    self.ledger.apply_loss(self.entry_count)
                self.backups.apply_entry(entry, self.step)
                self.leader_index, self.supervisor_indices, self.supervisor_hosts, self.added_referees = -1, [], [], []
                self.revoked_invite_ids.update(self.invites if entry.revokes_invites else ())
            case entries.FinishRequested() if self.phase == "training":
                self.phase, self.last_step = "finishing", self.next_step
            case entries.TrainingEnded():
                self.phase, self.rollback = "settling", None
                self.batches.close_leases(self.step + 1, self.config.model.stage_count)
            case entries.AuditsRecorded():
                self._apply_penalties(entry.audits)
                self.ledger.apply_outcomes(self.step, entry.stage_index, entry.audits)
                self.ledger.apply_unsaved_hops(entry.unsaved_hop_counts)
            case entries.RunFinished():
                self.phase = "finished"
        is_step_forbidden = self.has_training_ended or self.has_last_step or self.step < 0
        if is_step_forbidden or not (self.is_paused or self.divergence) or isinstance(entry, entries.StepSaved):
            self.pause_entry_count = 0
        elif not was_paused:
            self.pause_entry_count = self.entry_count + 1
        self.period_ends.apply_entry(entry, self.entry_count, self.step, self.has_last_step)
        self.entry_count += 1

    def complete_entry(self, entry: entries.Entry) -> None:
        """Release the credit that has left escrow, and update the sums. For a step, this is half of the work."""
        ledger, is_finished = self.ledger, self.phase == "finished"
        is_due = is_finished or isinstance(entry, entries.StepSaved)
        self.release_credit(ledger.list_due_ids(self.config, self.step, is_finished) if is_due else [], is_finished)
        if is_finished and ledger.entry_transfers and not isinstance(entry, entries.RunFinished):
            self.period_ends.add_late_entry(self.entry_count - 1, getattr(entry, "unix_time", 0.0))

    def release_credit(self, node_ids: Sequence[int], is_finished: bool) -> None:
        """End an entry, or one part of RunFinished."""
        self.ledger.release_credit(self.config, self.step, is_finished, node_ids)
        changes = [
            (node.account, previous, current)
            for node_id, previous, current in self.ledger.list_changes()
            if (node := self.nodes.get(node_id))
        ]
        if changes:
            self.accounts.add_changes(changes)

    def _add_invites(self, invites: Sequence[InviteRecord]) -> None:
        for invite in invites:
            self.invites[invite.invite_id] = invite
            self.revoked_signups.discard(invite.account)
            account = self.accounts.open_account(invite.account)
            account.max_node_count = max(account.max_node_count, invite.max_node_count)

    def _apply_flags(self, flags: Sequence[Flag], unix_time: float, is_late: bool) -> None:
        for flag in flags:
            self.convictions.pop(flag.node_id, None)
            self._set_flag(flag.node_id, flag)
            self.ledger.apply_flag(self.step, unix_time, flag, is_late)
            for stage in self.stages:
                stage.optimizer.apply_flag(flag.node_id)

    def _set_flag(self, node_id: int, flag: Flag | None) -> None:
        """Add or remove a flag. It suspends the account's other nodes too, except the trusted ones."""
        node = self.nodes[node_id]
        account = self.accounts.open_account(node.account)
        if flag:
            self.flags[node_id] = flag
            account.flag_steps[node_id] = self.recent_flag_steps[node_id] = self.step
        else:
            del self.flags[node_id], account.flag_steps[node_id]
            self.recent_flag_steps.pop(node_id, None)
        self.penalties.suspend_account(node.account, self.get_suspension_end(node.account))

    def _answer_appeal(self, node_id: int, answer: str) -> None:
        """Close the node's appeal, or replace its earlier answer."""
        if appeal := self.appeals.get(node_id):
            self.appeals[node_id] = msgspec.structs.replace(appeal, answer=answer)
            self.open_appeal_ids.discard(node_id)

    def _apply_settings(self, entry: entries.SettingsChanged) -> None:
        values = dict(entry.values)
        if "learning_rate" in values:
            self.file_learning_rate = values.pop("learning_rate")
            self._set_base_rate(self.file_learning_rate)
        self.pending_values.update({key: values.pop(key) for key in PASS_KEYS if key in values})
        self.config = apply_changes(self.config, values)
        if entry.datasets:
            self._add_data_phase(self.batches.next_batch_id, entry.datasets)
            self.mix_step = max(0, self.step)

    def _apply_pending_values(self) -> None:
        previous, self.config = self.config, apply_changes(self.config, self.pending_values)
        self.earlier_configs.append((self.step, previous))
        self.pending_values, self.min_version = {}, self.step
        self.batches.close_leases(self.step, previous.model.stage_count)
        if any(
            previous.get_values()[key] != self.config.get_values()[key]
            for key in ("sequence_length", "microbatch_size")
        ):
            self.batches.skip_unsaved()
            self._add_data_phase(self.batches.next_batch_id, self.data_phases[-1].datasets)

    def _add_data_phase(
        self, first_batch_id: int, datasets: list[DatasetRecord], omitted_indices: Sequence[int] = ()
    ) -> None:
        shape = self.config.model.sequence_length, self.config.pipeline.microbatch_size
        self.data_phases.append(DataPhase(first_batch_id, *shape, datasets, list(omitted_indices)))

    def _skip_steps(self, step_count: int) -> None:
        """Each escrow, penalty, suspension and recent flag keeps the steps that it had left."""
        self.restored_step = self.next_step + step_count
        self.skipped_step_count += step_count
        self.penalties.extend_penalties(self.step, step_count)
        for node_id in self.ledger.holding_ids:
            self.ledger.balances[node_id].last_work_step += step_count
        self.recent_flag_steps = {node_id: step + step_count for node_id, step in self.recent_flag_steps.items()}
        for name in {self.nodes[node_id].account for node_id in self.flags}:
            if self.get_suspension_end(name) > self.step:
                account = self.accounts.open_account(name)
                account.flag_steps = {node_id: step + step_count for node_id, step in account.flag_steps.items()}
                self.penalties.suspend_account(name, self.get_suspension_end(name))

    def _cancel_rollback(self) -> None:
        if self.rollback and self.revertible_rate is not None:
            self._set_base_rate(self.revertible_rate)
        self.rollback = None

    def _set_base_rate(self, learning_rate: float) -> None:
        self.revertible_rate = None
        if learning_rate != self.base_learning_rate:
            self.rate_changes.append((self.step, self.base_learning_rate))
            self.base_learning_rate = learning_rate

    def _apply_penalties(self, audits: entries.AuditOutcomes) -> None:
        for penalty in audits.penalties:
            self.penalties.add_penalty(penalty, self.nodes[penalty.node_id].account)

    def _apply_step(self, entry: entries.StepSaved, records: Sequence[StageRecord]) -> None:
        config = self.config
        if self.rollback:
            self.rollbacks[entry.step], self.progress.was_paused = self.rollback.step, True
            self.baseline_step, self.divergence = entry.step, ""
            self.rollback, self.min_version = None, entry.step
        for stage, record in zip(self.stages, records, strict=True):
            if entry.step > self.step + 1:  # a history has consecutive steps
                stage.history.clear()
            stage.history.append(
                StepSummary(entry.step, self.next_learning_rate, record.update_root, record.weights_root)
            )
            del stage.history[: -2 * config.membership.snapshot_steps - config.pipeline.max_staleness]
            stage.holders, stage.worker_count, stage.scores = record.holders, len(record.work), record.scores
            stage.optimizer.apply_record(record)
            self._apply_penalties(record.audits)
            for work in record.work:
                batch_ids = [batch_id for update in work.updates for batch_id in update.batch_ids]
                self.batches.mark_saved(record.stage_index, batch_ids)
                stage.token_count += len(batch_ids) * config.microbatch_tokens * work.delivered_share
        if self.last_saved:
            elapsed_s = entry.unix_time - self.last_saved.unix_time
            self.training_s += min(max(0.0, elapsed_s), MAX_COUNTED_INTERVALS * entry.step_interval_s)
        self.last_saved = entry
        figures = self.token_count, entry.worker_count, entry.round_trip_s, entry.training_loss
        append_point(self.progress.steps, StepPoint(entry.step, entry.unix_time, *figures, self.progress.was_paused))
        self.progress.was_paused = False
        self.batches.close_leases(
            max(self.min_version, entry.step - config.pipeline.max_staleness), config.model.stage_count
        )
        min_flag_step = entry.step - self.flag_lifetime_steps
        self.recent_flag_steps = {n: step for n, step in self.recent_flag_steps.items() if step >= min_flag_step}
        self.ledger.apply_step(entry.step, records)
        if self.pending_values:
            self._apply_pending_values()
