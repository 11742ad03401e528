"""The state of a run: a deterministic function of its log, which the reducers compute, and the queries on it."""

import math
from collections.abc import Sequence
from typing import Any

import msgspec

from swarmpipe.config.lab import LabSettings
from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.config.run import RunConfig
from swarmpipe.data.mix_records import DataPhase, DatasetRecord
from swarmpipe.ledger.prices import compute_hop_price
from swarmpipe.protocol.account_names import canonicalize_account_name
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, FIRST_WORKER_ID, Contact
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.hosts import count_independent
from swarmpipe.protocol.session_messages import RunPhase, StepSummary
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import is_fresh
from swarmpipe.runlog import entries
from swarmpipe.runlog.accounts import Accounts
from swarmpipe.runlog.appeals import Appeal
from swarmpipe.runlog.batches import BatchTable
from swarmpipe.runlog.credit import Ledger
from swarmpipe.runlog.entries import Flag, Holder, InviteRecord, NodeRecord, RefusalReason, StageRecord
from swarmpipe.runlog.optimizer_lineage import OptimizerLineage
from swarmpipe.runlog.penalties import PenaltyTable
from swarmpipe.runlog.period_ends import PeriodEnds
from swarmpipe.runlog.progress import Progress
from swarmpipe.runlog.signups import Signup, SignupQueue
from swarmpipe.runlog.tables import Table

INACTIVITY_S = 24 * 3600  # A node without work in the steps of this duration does not count against a limit.
MAX_COUNTED_INTERVALS = 3  # a longer gap between saves is a pause
PIN_STEPS = 64  # A running backup renews its pin, so only that of a killed one expires.
PIN_TIMEOUT_S = 120.0  # The leader ends a pin that has not been renewed for this long.
DEFAULT_MAX_BACKUP_AGE_S = 48 * 3600.0  # allows a daily backup to fail once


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
    commitments: list[bytes] = []  # AuditOutcomes.commitments of the recent steps, oldest first
    unmatched_gradients: list[Signed] = []  # of the latest step's AuditOutcomes


class Backups(msgspec.Struct):
    """What the log records of backups and restores."""

    grant_keys: list[bytes] = []  # of each lab of the run, the current one last
    run_id: str = ""  # names one history of steps
    generation: int = 0  # of the current lab
    lost_step: int = -1  # The latest incomplete restore discarded everything after this step.
    pin_end_steps: dict[bytes, int] = {}  # by backup id
    latest: entries.BackupFinished | None = None
    max_age_s: float = DEFAULT_MAX_BACKUP_AGE_S  # of the latest scheduled backup
    start_step: int = -1  # of the latest backup that has begun
    min_node_id: int = 0  # A node with a lower id trusts only an authority that has not endorsed the current lab.

    @property
    def former_grant_keys(self) -> list[bytes]:
        return list(filter(None, self.grant_keys[:-1]))  # An upgraded backup lacks its key.

    @property
    def statement_run_id(self) -> bytes:
        """Return what the statements of a microbatch name. It is empty in the first history, which has no other."""
        return b"" if self.run_id == _derive_run_id(self.grant_keys[0]) else bytes.fromhex(self.run_id)

    def is_pinned(self, step: int) -> bool:
        """Return whether a running backup forbids the release of objects while step is the latest."""
        return any(step < end_step for end_step in self.pin_end_steps.values())

    def list_steps(self, step: int) -> list[int]:
        """Return the steps of the latest finished backup and of a running one, while step is the latest."""
        return ([self.latest.step] if self.latest else []) + [self.start_step] * self.is_pinned(step)

    def add_lab(self, grant_public_key: bytes, starts_history: bool) -> None:
        self.grant_keys.append(grant_public_key)
        if starts_history:
            self.run_id = _derive_run_id(grant_public_key)


def _derive_run_id(grant_public_key: bytes) -> str:
    return hash_bytes(grant_public_key)[:8].hex()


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
    is_step_repeated: bool = False  # The next step has a RoundsRepeated, and no flag has followed that.
    convictions: dict[int, Flag] = {}  # By node id. Those of NodesConvicted, until they become flags.
    recent_flag_steps: dict[int, int] = {}  # Of the flags within flag_lifetime_steps, by node id. Workers get these.
    appeals: Table[int, Appeal] = msgspec.field(default_factory=Table)  # each node's latest
    earlier_appeals: Table[int, list[Appeal]] = msgspec.field(default_factory=Table)  # answered; the oldest first
    open_appeal_ids: set[int] = set()
    invites: Table[bytes, InviteRecord] = msgspec.field(default_factory=Table)
    revoked_invite_ids: set[bytes] = set()
    replaced_invite_ids: set[bytes] = set()
    outdated_invite_ids: set[bytes] = set()  # Only a restore has made them unusable, so an import replaces them.
    lab_settings: LabSettings | None = None  # Until it is set, those of the lab's description apply.
    sealed_webhook: bytes = b""  # of the latest LabSettingsChanged
    signups: Table[str, Signup] = msgspec.field(default_factory=Table)  # by account
    signup_queue: SignupQueue = msgspec.field(default_factory=SignupQueue)
    revoked_accounts: set[str] = set()  # By canonical name. The operator has revoked them, or their latest invite.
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
    stored_states: list[tuple[int, entries.StateStored]] = []  # The last two, each with the latest saved step then.

    def __post_init__(self) -> None:
        if not self.data_phases:
            self.add_data_phase(0, [DatasetRecord("", self.dataset_digest, 1.0)])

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
            state.add_data_phase(0, entry.datasets)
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

    def get_invite_rejection(self, invite_id: bytes) -> str:
        """Return why this invite may neither add a node nor act for its account, or ""."""
        if invite_id not in self.invites or invite_id in self.revoked_invite_ids:
            return "the invite is unknown or was revoked; ask the operator for a new one"
        if invite_id in self.replaced_invite_ids:
            return "the invite was reported as lost; use the one that replaced it"
        return ""

    def get_rejection(self, node_id: int) -> str:
        """Return why this admitted node may not work, or ""."""
        if flag := self.get_verdict(node_id):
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
        """Return the nodes that count against a limit. An open check counts, so no new key can evade it.

        A check that a restore has made unanswerable does not count, since it would never close.
        """
        min_step, node_ids = self.step - INACTIVITY_S / self.config.optimizer.step_interval_s, []
        for node_id in self.accounts.get_account(account).node_ids:
            balance = self.ledger.read_balance(node_id)
            is_recent = max(balance.last_work_step, self.admission_steps.read_value(node_id)) >= min_step
            has_check = node_id >= self.backups.min_node_id and any(
                check.opened.step > self.backups.lost_step for check in balance.open_checks.values()
            )
            if not self.is_convicted(node_id) and (has_check or (is_recent and not self.is_retired(node_id))):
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

    def get_verdict(self, node_id: int) -> Flag | None:
        """Return the node's flag, or the conviction that the next step makes its flag."""
        return self.flags.get(node_id) or self.convictions.get(node_id)

    def sum_compensable_credit(self, node_id: int, includes_forfeited: bool) -> int:
        """A convicted node has none until its flag has voided the escrow."""
        if node_id in self.convictions:
            return 0
        return self.ledger.read_balance(node_id).sum_compensable_credit(includes_forfeited)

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
        for event in record.audits.checks:
            if isinstance(event, entries.CheckOpened) and self.ledger.precedes_overturn(event.node_id, event.step):
                return f"the record opens a check of node {event.node_id} from before its overturned flag"
        if fault := self.stages[record.stage_index].optimizer.find_fault(record.tiles):
            return fault
        if (host_count := self.count_hosts(record.holders)) < MIN_HOLDER_COUNT:
            return f"copies are proven on {host_count} hosts; {MIN_HOLDER_COUNT} are required"
        updates, index = [update for work in record.work for update in work.updates], record.stage_index
        reasons = [self.find_refusal(index, version, [], set()) for version in {item.version for item in updates}]
        reasons.append(self.batches.find_conflict(index, [key for item in updates for key in item.batch_ids], set()))
        return next((f"an update of the record is refused: {reason}" for reason in reasons if reason), "")

    def add_data_phase(
        self, first_batch_id: int, datasets: list[DatasetRecord], omitted_indices: Sequence[int] = ()
    ) -> None:
        shape = self.config.model.sequence_length, self.config.pipeline.microbatch_size
        self.data_phases.append(DataPhase(first_batch_id, *shape, datasets, list(omitted_indices)))
