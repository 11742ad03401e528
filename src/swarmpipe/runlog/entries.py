"""Log entries and the stage records that StepSaved names. runlog/decoding.py decodes them."""

from itertools import dropwhile
from typing import Any, Literal

import msgspec

from swarmpipe.config.lab import LabSettings
from swarmpipe.config.run import RunConfig
from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.ledger.lots import Lot
from swarmpipe.ledger.payouts import Payout, PayoutRow
from swarmpipe.ledger.prices import PRICE_SCALE
from swarmpipe.ledger.transfers import Transfer
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.signing import Signed
from swarmpipe.runlog.appeals import Appeal
from swarmpipe.runlog.signups import Signup, SignupQueue

LOG_FORMAT_VERSION = 4

RefusalReason = Literal[
    "stale",
    "duplicate_batch",
    "unleased_batch",
    "flagged_dependency",
    "wrong_arithmetic",
    "forfeited",
]
CheckOutcome = Literal["passed", "forfeited"]
Segment = tuple[int, int]  # A step whose snapshot is in the store, and the last one that its updates rebuild.
Duty = Literal["aggregate", "hold", "audit", "wire"]


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Records form no cycles, and a step has tens of thousands, so the garbage collector skips them."""


class SavedUpdate(Record, frozen=True):
    sequence: int
    update_id: bytes
    version: int
    batch_ids: list[int]
    is_sampled: bool  # for a full audit


class NodeWork(Record, frozen=True):
    """What one step resolves of one node's submitted updates."""

    node_id: int
    resolved_sequence: int
    updates: list[SavedUpdate]
    delivered_share: float  # of the stage's parameters, the share whose published tile includes this contribution
    refused_hops: dict[str, int]  # by RefusalReason
    excused_share: float = 0.0  # It is missing at so few aggregators that they may be at fault, so it is paid.
    has_slow_uplink: bool = False  # Its delivered_share is then paid however small it is.


class TileRecord(Record, frozen=True):
    aggregator_id: int = 0  # of this step; 0 if the tile got a zero update
    state_root: bytes = b""
    state_holder_id: int = 0
    backup_root: bytes = b""  # an earlier state
    backup_holder_id: int = 0  # the auditor, which holds state_root too; 0 if a referee replayed the tile
    is_state_reset: bool = False  # this step restarted the optimizer state from zero, because every copy was lost
    parent_state_root: bytes = b""  # what state_root was computed from
    pending_root: bytes = b""  # a state between backup_root and state_root; only an upgraded record has one
    second_backup_root: bytes = b""  # a state before backup_root that a third replica holds

    def list_roots(self, newest_root: bytes | None = None) -> list[bytes]:
        """Return the states from which the next step may start, newest first, from newest_root on if it is given."""
        roots = filter(None, (self.state_root, self.pending_root, self.backup_root, self.second_backup_root))
        return list(dropwhile(lambda root: newest_root not in (None, root), roots))


class Holder(Record, frozen=True):
    node_id: int
    host_id: str


class CheckOpened(Record, frozen=True, tag=0):
    """A check of one signed statement. Until it is closed, it holds the escrow of the signer, node_id."""

    check_id: bytes
    node_id: int
    step: int  # The latest saved step when the statement was admitted.
    sequence: int  # The update that the statement commits to, or -1 for another statement.
    task: bytes  # What a new supervisor needs to assign the check; the ledger does not read it.
    part_id: bytes = b""  # The hash of a further part of the task, which other checks share.
    part: bytes = b""  # It is omitted if an earlier event or Ledger.task_parts has it.


class CheckProgress(Record, frozen=True, tag=1):
    """Replaces the state from which a new supervisor continues an open check."""

    check_id: bytes
    node_id: int
    state: bytes  # The ledger does not read it.
    is_held: bool = False  # The check is overdue.
    is_disputed: bool = False  # A replay has failed, and no referee has passed the statement. False up to 0.6.0.
    is_detached: bool = False  # The subject lacks the evidence. The check holds its earlier credit, and it works on.


class CheckClosed(Record, frozen=True, tag=2):
    """Counts once. A failed check has no such record: the flag closes it. After a flag, a pass only pays auditors."""

    check_id: bytes
    node_id: int
    outcome: CheckOutcome
    auditor_ids: list[int] = []
    audit_amount: int = 0  # What each auditor of a passed check earns, in units of 1 / PRICE_SCALE.
    last_sequence: int = -1  # If the escrow is voided, so are the unsaved updates up to this sequence.
    forfeit: Signed | None = None  # the Forfeit of node_id


class CheckPostponed(Record, frozen=True, tag=3):
    """A check of an absent node. It holds nothing, and the node's supervisor opens it when the node returns."""

    opened: CheckOpened  # with its part

    @property
    def node_id(self) -> int:
        return self.opened.node_id


class AuditRateRaised(Record, frozen=True, tag=4):
    """After an alarm, more of the node's statements are checked until the step after last_step is saved."""

    node_id: int
    last_step: int


CheckEvent = CheckOpened | CheckProgress | CheckClosed | CheckPostponed | AuditRateRaised


class Penalty(Record, frozen=True):
    """The duties that an offense costs its node, and the nodes of its account from first_covered_id on."""

    node_id: int
    kind: str
    duties: tuple[Duty, ...]
    level: int  # the number of earlier offenses of this kind that counted against it
    until_step: int  # it ends when this step is saved
    first_covered_id: int


class AuditOutcomes(Record, frozen=True):
    checks: list[CheckEvent] = []  # In order. Repeating an event changes nothing.
    penalties: list[Penalty] = []
    hop_price: int = PRICE_SCALE  # What a hop of this stage earns, in units of 1 / PRICE_SCALE.
    commitments: bytes = b""  # Only in a StageRecord: the gradients of newly admitted updates, for audit/edges.py.
    unmatched_gradients: list[Signed] = []  # Likewise: the backward receipts that only their consumer has submitted.


class OutcomeScore(Record, frozen=True):
    activity: str
    node_id: int
    percent: int  # of the score at which the node is suspended from the activity


class StageRecord(Record, frozen=True):
    """One stage's part of a step's manifest. It is stored as a blob under hash_bytes of its encoding."""

    stage_index: int
    step: int
    round_id: bytes
    update_root: bytes
    weights_root: bytes
    holders: list[Holder]
    work: list[NodeWork]
    dependencies: bytes  # packed ids of every node whose work is in this record, aggregators included
    tiles: list[TileRecord]
    audits: AuditOutcomes
    scores: list[OutcomeScore] = []
    abandoned_work: list[NodeWork] = []  # These refuse the stale updates of ended sessions.

    @property
    def has_work(self) -> bool:
        return any(work.updates for work in self.work)


class NodeRecord(Record, frozen=True):
    node_id: int
    public_key: bytes
    account: str
    invite_id: bytes
    host_id: str  # "" follows the observed address
    stage_index: int
    first_invite_id: bytes = b""  # only in the state, once an InviteChanged has replaced it


class InviteRecord(Record, frozen=True):
    invite_id: bytes  # hash_bytes of the token
    account: str
    max_node_count: int  # of the account's nodes that RunState.list_active_ids returns
    is_trusted: bool = False  # its holder names each node's account, host and stage: for lab machines and the testbed


class Flag(Record, frozen=True):
    node_id: int
    reason: str
    evidence_id: bytes
    entry_count: int = 0  # The log's length when the failed check was assigned. A later overturn invalidates the flag.
    update_sequence: int = -1  # The update with the false statement, which stays void after an overturn.
    weight_steps: tuple[tuple[int, int], ...] = ()  # Each stage index and step that the evidence names by hash.
    check_id: bytes = b""  # of the replayed statement; empty up to 0.6.0


class DatasetLoss(Record, frozen=True):
    dataset_index: int  # in the mix
    loss: float
    standard_error: float | None  # of the change since the referee's previous evaluation, on the same sequences


class BaseEntry(msgspec.Struct, frozen=True, tag=True):
    pass


class RunCreated(BaseEntry, frozen=True):
    format_version: int
    config: RunConfig
    batches_per_epoch: int
    dataset_digest: bytes
    datasets: list[DatasetRecord] = []  # the mix; none means the first dataset alone
    grant_public_key: bytes = b""
    is_imported: bool = False  # `admin upgrade` wrote the entries up to ImportFinished.


class RolesAssigned(BaseEntry, frozen=True):
    """Elects the leader and the supervisors. The previous leader's next append fails, because this took its index."""

    leader_index: int
    supervisor_indices: list[int]  # by stage: the node id of a coordinator or a host, minus FIRST_COORDINATOR_ID
    supervisor_hosts: list[Contact] = []  # the live ones


class RunStarted(BaseEntry, frozen=True):
    """Enough workers are present to save step 0."""


class NodesAdmitted(BaseEntry, frozen=True):
    nodes: list[NodeRecord]


class NodesDraining(BaseEntry, frozen=True):
    """All nodes that are about to move. They get no new microbatch, so that they lose no work. Other drains end."""

    node_ids: list[int]
    until_step: int  # the last step of the drains that this entry starts


class NodesMoved(BaseEntry, frozen=True):
    stage_indices: dict[int, int]  # by node id


class BatchesLeased(BaseEntry, frozen=True):
    """Leases batches at the latest saved step to the first stage's supervisor, which issues each at most once."""

    batch_ids: list[int]
    nonce: bytes  # distinguishes the appends of two coordinators
    # For `check`: the highest id that the supervisor has issued since its last lease, by the length of its log then.
    max_issued_ids: dict[int, int] = {}
    deferred_count: int = 0  # For `check`: the unsaved batches that wait.
    omitted_indices: list[int] = []  # If they differ from the last DataPhase's, a phase begins at the first new id.
    failed_indices: list[int] | None = None  # For `check`: the datasets that the supervisor could not read lately.


class StepSaved(BaseEntry, frozen=True, rename={"cutoff_delay_s": "cut_delay_s"}):
    step: int
    record_digests: list[bytes]  # one StageRecord a stage
    unix_time: float  # for reports, payout periods and the learning-rate schedule; no promise depends on it
    step_interval_s: float
    cutoff_delay_s: float  # from this entry to the next cutoff
    next_learning_rate: float
    worker_count: int = 0  # connected; for the dashboard, like round_trip_s
    round_trip_s: float = 0.0  # of a microbatch
    training_loss: float = 0.0  # as the last stage reports it, smoothed; 0 if unknown
    late_flags: list[Flag] = []  # Those of each NodesConvicted since the previous step. They apply after this one.
    excludes_convicted_nodes: bool = False  # For `check`: late_flags would be a violation. False up to 0.6.0.


class NodesFlagged(BaseEntry, frozen=True):
    flags: list[Flag]
    unix_time: float = 0.0  # 0 before 0.4.0


class RoundsRepeated(BaseEntry, frozen=True):
    """Starts a repetition of the rounds that flags have abandoned."""

    step: int


class NodesConvicted(BaseEntry, frozen=True):
    """Only 0.6.0 wrote it, after RoundsRepeated. StepSaved.late_flags or a NodesFlagged then flags its nodes."""

    flags: list[Flag]


class VerdictsFound(BaseEntry, frozen=True):
    """The store has these verdicts, but not their evidence. They flag nobody, but rule out a compensation."""

    flags: list[Flag]


class FlagOverturned(BaseEntry, frozen=True):
    node_id: int
    unix_time: float = 0.0


class CreditCompensated(BaseEntry, frozen=True):
    """The operator's decision to pay the credit that these nodes have held. It never becomes final credit."""

    node_ids: list[int]
    includes_forfeited: bool
    reason: str
    unix_time: float
    credit: int = 0  # The leader refuses the entry unless it pays exactly this much. 0 in imported history.


class PayoutLogged(BaseEntry, frozen=True):
    """One part of a payout's rows. The payout counts from its last part on."""

    payout: Payout
    part_index: int
    is_last: bool
    rows: list[PayoutRow]


class PayoutWritten(BaseEntry, frozen=True):
    """The operator has the file of this payout, so the next one may follow."""

    number: int


class CreditImported(BaseEntry, frozen=True):
    """The transfers that an earlier release derived from the next entry of its log."""

    transfers: list[Transfer]
    passes: list[tuple[int, int]] = []  # the node id and sequence of each update that passed an audit


class ImportedEscrow(Record, frozen=True):
    """A node's credit that is not final at the end of the imported history; see Escrow."""

    node_id: int
    pending_lots: list[Lot]
    flagged_lots: list[Lot]
    disputed_sequences: list[int]
    confirmed_count: int  # of pending_lots
    hop_remainder: int
    audit_remainder: int
    last_work_step: int
    forfeited_sequence: int
    pass_count: int
    forfeited_credit: int = 0
    unverified_credit: int = 0
    held_lots: list[Lot] = []


class EscrowsImported(BaseEntry, frozen=True):
    escrows: list[ImportedEscrow]


class PeriodEnd(Record, frozen=True):
    """The period of step ends with this entry. It replaces the save of step, if there is one."""

    entry_index: int
    step: int
    unix_time: float = 0.0  # Only an entry after the finish has one. The others follow the date of the latest save.
    is_skipped: bool = False  # In imported history: only a former lab can have the rest of this step's entries.


class ImportFinished(BaseEntry, frozen=True):
    """From here on, entries transfer credit by this release's rules."""

    period_ends: list[PeriodEnd]


class PeriodClosed(BaseEntry, frozen=True):
    """An export has ended a period at this date, which therefore stands for first_step, whatever clocks say later."""

    unix_time: float
    first_step: int  # of the next period


class InviteCreated(BaseEntry, frozen=True):
    invite: InviteRecord


class InvitesImported(BaseEntry, frozen=True):
    invites: list[InviteRecord]


class SignupRecorded(BaseEntry, frozen=True):
    """A visitor's consent, with an invite unless the visitor waits."""

    signup: Signup
    queue: SignupQueue  # with this signup
    invite: InviteRecord | None
    public_name: str  # "" keeps the account's choice
    replaced_invite_id: bytes = b""  # It was lost, so only the nodes that it has admitted can still use it.


class PublicNameChanged(BaseEntry, frozen=True):
    """The account agrees to appear under name on the leaderboard and in the model card. "" withdraws that."""

    account: str
    name: str


class LabSettingsChanged(BaseEntry, frozen=True):
    settings: LabSettings  # It has alert_webhook only up to 0.6.0.
    unix_time: float
    sealed_webhook: bytes = b""  # alert_webhook, encrypted with the lab's secret


class BenchmarksMeasured(BaseEntry, frozen=True):
    step: int
    scores: dict[str, float]  # by TASK/METRIC


class AppealFiled(BaseEntry, frozen=True):
    appeal: Appeal


class AppealAnswered(BaseEntry, frozen=True):
    node_id: int
    answer: str


class InviteChanged(BaseEntry, frozen=True):
    """The node has joined again with this invite of its account, whose revocation now excludes it."""

    node_id: int
    invite_id: bytes


class NodeRemoved(BaseEntry, frozen=True):
    """Its owner has retired this node, which never works again. Its credit, checks and penalties stand."""

    node_id: int


class InviteRevoked(BaseEntry, frozen=True):
    """The invite admits no more nodes, and its nodes are disconnected. Their credit stands."""

    invite_id: bytes


class AccountRevoked(BaseEntry, frozen=True):
    """Revokes every invite of any spelling of account. It cannot sign up until the operator invites it again."""

    account: str


class PauseChanged(BaseEntry, frozen=True):
    is_paused: bool


class LearningRateChanged(BaseEntry, frozen=True):
    learning_rate: float  # replaces config.learning_rate; the schedule still applies


class SettingsChanged(BaseEntry, frozen=True):
    """config/changes.py says when each key applies. A mix applies to the batches that were never leased."""

    values: dict[str, Any]
    datasets: list[DatasetRecord] = []  # none keeps the mix
    lab_change: LabSettingsChanged | None = None  # of the same command


class KeyIssued(BaseEntry, frozen=True):
    """Reserves this generation, which is above every retired one, for the new key of a lab node."""

    node_id: int
    generation: int


class KeysRetired(BaseEntry, frozen=True):
    """Every node refuses the certificates of this lab node below generation, except that of kept_key."""

    node_id: int
    generation: int
    kept_key: bytes = b""


class RefereeAdded(BaseEntry, frozen=True):
    """It follows the referees of run.json and those added before. A restore drops it."""

    contact: Contact


class RefereeRemoved(BaseEntry, frozen=True):
    """It gets no further request, until it is started again."""

    node_id: int


class ObjectsReleased(BaseEntry, frozen=True):
    """The only decision that deletes from the store, apart from StateStored."""

    # Of each stage: the steps that remain. The last segment goes on to every later step.
    segments: list[list[Segment]]
    names: list[str]  # of the other files that go: those of uncommitted rounds, evidence, verdicts and accusations


class StateStored(BaseEntry, frozen=True):
    """The store has the state after entry_count entries. Those before the previous StateStored may be deleted."""

    entry_count: int
    digest: bytes  # of its StateManifest
    schema: bytes  # the hash of the state's fields in the release that wrote it


class HeldoutMeasured(BaseEntry, frozen=True):
    step: int
    loss: float
    pause_reason: str = ""  # pauses the run: the loss has diverged
    datasets: list[DatasetLoss] = []  # loss is that of the first
    sequence_count: int = 0  # of the sample of loss; 0 up to 0.4.0
    previous_sample_loss: float | None = None  # of this step, if the previous entry had another sequence_count


class RollbackRequested(BaseEntry, frozen=True):
    """The next step has the weights of this one, no work and no optimizer state. It replaces an earlier request."""

    step: int
    weights_roots: list[bytes] = []  # one a stage; the leader fills them in


class RollbackCancelled(BaseEntry, frozen=True):
    pass


class RunRestored(BaseEntry, frozen=True):
    """A lab with new keys continues this log. No credit, check or step number changes."""

    generation: int  # of the new lab
    grant_public_key: bytes
    is_complete: bool  # False: the former lab may have had later entries, so the run gets a new id
    revokes_invites: bool = False  # The authority that they name has not endorsed the new one.
    changes_addresses: bool = False  # No coordinator has an address of the former lab, which its invites name.
    separates_holds: bool = False  # The credit that it detaches does not wait for the checks of an earlier loss.
    requires_last_payout: bool = False  # The next payout needs the operator's last file, even if is_complete.


class StepsSkipped(BaseEntry, frozen=True):
    """Only in an upgraded log, where a restore left these step numbers unused. Nothing counts them as steps."""

    next_step: int


class BackupStarted(BaseEntry, frozen=True):
    """No object is released until the backup ends. A long backup repeats this entry."""

    backup_id: bytes


class BackupAborted(BaseEntry, frozen=True):
    backup_id: bytes


class BackupExpired(BaseEntry, frozen=True):
    """The leader has seen no BackupStarted of this backup for PIN_TIMEOUT_S."""

    backup_id: bytes


class BackupFinished(BaseEntry, frozen=True):
    backup_id: bytes
    step: int  # the latest in the backup
    step_unix_time: float  # of its StepSaved
    max_age_s: float  # A step that is saved this much later raises an alert.
    is_scheduled: bool = False  # Without it, only a max_age_s other than the default shows a schedule.


class FinishRequested(BaseEntry, frozen=True):
    """The next step is the last."""


class TrainingEnded(BaseEntry, frozen=True):
    """No step follows. Supervisors close the checks that are still open."""


class AuditsRecorded(BaseEntry, frozen=True):
    """The outcomes that cannot wait for their stages' next records, or that follow the last ones."""

    event_counts: dict[int, int]  # by stage index, in the order of audits.checks
    audits: AuditOutcomes
    unsaved_hop_counts: dict[int, int] = {}  # By node id: the submitted hops that no step resolved before the end.
    unix_time: float = 0.0  # It dates an answer after the finish.

    @classmethod
    def create(cls, stage_index: int, audits: AuditOutcomes, **fields: Any) -> "AuditsRecorded":
        return cls({stage_index: len(audits.checks)}, audits, **fields)


class CommandRefused(BaseEntry, frozen=True):
    """An operator's command changes nothing, for good, so no delayed copy of it commits."""

    command_id: bytes
    rejection: str  # "" if what it asks for was already in progress


class RunFinished(BaseEntry, frozen=True):
    """The connected nodes are checked. All credit without an open check becomes final, and workers exit."""


MembershipEntry = NodesFlagged | NodesConvicted | NodesMoved | InviteRevoked | AccountRevoked | NodeRemoved
CreditEntry = CreditCompensated | PayoutLogged | PayoutWritten | CreditImported | EscrowsImported | ImportFinished
OperatorEntry = (
    FlagOverturned
    | CreditCompensated
    | PayoutLogged
    | PayoutWritten
    | PeriodClosed
    | InviteCreated
    | InvitesImported
    | PublicNameChanged
    | LabSettingsChanged
    | BenchmarksMeasured
    | AppealAnswered
    | InviteRevoked
    | AccountRevoked
    | PauseChanged
    | LearningRateChanged
    | SettingsChanged
    | KeyIssued
    | KeysRetired
    | BackupStarted
    | BackupAborted
    | BackupFinished
    | RefereeRemoved
    | RollbackRequested
    | RollbackCancelled
    | FinishRequested
)
Entry = (
    RunCreated
    | RolesAssigned
    | RunStarted
    | NodesAdmitted
    | InviteChanged
    | NodeRemoved
    | NodesDraining
    | NodesMoved
    | BatchesLeased
    | StepSaved
    | NodesFlagged
    | RoundsRepeated
    | NodesConvicted
    | VerdictsFound
    | AppealFiled
    | SignupRecorded
    | RefereeAdded
    | ObjectsReleased
    | StateStored
    | BackupExpired
    | HeldoutMeasured
    | RunRestored
    | StepsSkipped
    | TrainingEnded
    | AuditsRecorded
    | CommandRefused
    | RunFinished
    | CreditImported
    | EscrowsImported
    | ImportFinished
    | OperatorEntry
)
Proposal = tuple[Entry, list[bytes]]  # with the blobs that must be durable on a majority first


def list_flags(entry: Entry) -> list[Flag]:
    """Return the flags that take effect with entry."""
    if isinstance(entry, StepSaved):
        return entry.late_flags
    return entry.flags if isinstance(entry, NodesFlagged) else []
