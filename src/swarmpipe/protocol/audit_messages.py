"""Tasks, verdicts, and the messages between supervisors and the auditors of a stage. All are one-way."""

from typing import Annotated, Literal

import msgspec

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.peer_messages import FetchChunks, Message
from swarmpipe.protocol.signing import Signed, Statement
from swarmpipe.protocol.work import AggregateStatement, ContributionStatement, Count, Digest, ProofStatement

MAX_OPEN_TASKS = 3  # of one auditor
ACCUSATION_STEPS = 32  # No step is saved without a referee, so one has this long to fetch an accuser's copy.
MAX_QUEUE_SHARE = 0.5  # of timeout_s. A task waits at most so long at a referee, and its timeout starts afterwards.
MAX_EXTENSION_COUNT = 3  # An auditor continues after this many timeouts, each of which it reports.

# "unanswered": the subject was unreachable or too slow. "withheld": it replied without the data that it committed to.
# "deferred": the verifier lacks the time, the disk space or, so far, the weights.
# "missing_step": the verifier no longer holds a step that the task needs.
Outcome = Literal["passed", "failed", "unanswered", "withheld", "deferred", "missing_step"]


class BaseTask(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """A statement whose signature the supervisor has verified. Its signer is the subject, and serves all evidence."""

    stage_index: int
    statement: Signed

    @property
    def node_id(self) -> int:
        return self.statement.signer_id

    def get_evidence_id(self) -> bytes:
        """Return the key under which the subject keeps the evidence."""
        return self.statement.compute_id()


class UpdateTask(BaseTask, frozen=True):
    """An UpdateHeader, with every pass that it commits to."""


class ReceiptTask(BaseTask, frozen=True):
    """The Receipt of one pass."""


class ContributionTask(BaseTask, frozen=True):
    """A ContributionStatement that an aggregator has used."""

    def get_evidence_id(self) -> bytes:
        """Only a worker from before 0.6.0 kept tiles under this key; see RetainEvidence.contributed_ids."""
        statement = self.statement.read(ContributionStatement)
        return hash_bytes(encode((statement.round_id, statement.tile_index)))


class TileTask(BaseTask, frozen=True):
    """An AggregateStatement. admitted gives the (update id, hop count) pairs of each contributor."""

    admitted: dict[int, list[tuple[bytes, int]]]
    sampled_ids: list[int] = []  # It is ignored. Stored tasks have this position.
    # By tile index, the contributors whose statements the verdict returns, for checks of their own.
    sampled_contributors: dict[int, list[int]] = {}
    proof: Signed | None = None  # This is the ProofStatement of a statement that has a sum_root.

    def get_evidence_id(self) -> bytes:
        statement = self.statement.read(AggregateStatement)
        proof_root = self.proof.read(ProofStatement).sketches_root if self.proof else b""
        return statement.inputs_root + statement.state_root + proof_root  # A repeated round changes only the proof.


class ScreenTask(BaseTask, frozen=True):
    """An approximate replay of 32 tokens of a Receipt, or of one hop and one tile of an UpdateHeader."""

    step: int  # This is the latest saved step.
    forward: Signed | None
    backward: list[Signed]  # A second receipt is used only to confirm an alarm on the tile.
    tiles_root: bytes = b""


CheckTask = UpdateTask | ReceiptTask | ContributionTask | TileTask
Task = CheckTask | ScreenTask


def get_replay_id(statement: Signed) -> bytes:
    """Return the task id of the replay that precedes a tile's save. A sampled check of it has the statement's id."""
    return hash_bytes(b"replay" + statement.compute_id())


class Attestation(Statement, frozen=True):
    """The signer replayed the statement with this id and obtained witness. An empty witness declares it false."""

    statement_id: Digest
    witness: Digest


class Forfeit(Statement, frozen=True):
    """The signer cannot answer this held check, and gives up its escrow in order to work again."""

    check_id: Digest


class Verdict(Message, frozen=True):
    outcome: Outcome
    reason: Annotated[str, msgspec.Meta(max_length=512)] = ""
    errors: Annotated[dict[str, float], msgspec.Meta(max_length=32)] = {}  # of a screen, by kind
    witness: Digest = b""  # After a pass, this hashes the unquantized results, which no evidence reveals.
    contributions: list[Signed] = []  # of TileTask.sampled_contributors
    has_progress: bool = False  # The verifier continues. With "unanswered", evidence is arriving.
    sources: Annotated[list[Signed], msgspec.Meta(max_length=2)] = []  # The receipt of a ReceiptTask names these.


class AuditAssignment(Message, frozen=True):
    """From a supervisor to an auditor or the referee."""

    task_id: bytes
    stage_index: int  # This is the supervisor's stage, which differs from the task's if the subject has moved.
    task: Task
    seed: bytes  # It selects the tokens and the tile of a screen, and the compared tiles of an offset.
    contact: Contact | None  # It serves the evidence: the subject, or an accuser. None leaves only a stored copy.
    public_keys: dict[int, bytes]  # It is empty for the referee, which has them all.
    timeout_s: float
    is_urgent: bool
    entry_count: int  # The referee reads the log at least this far.
    attestations: list[Signed] = []  # The referee compares these with its own witness.
    max_step: int | None = None  # A true statement that was signed before its check opened names no later step.
    update_sequence: int = -1  # for the subject's Flag
    proxy_id: int = 0  # If it is set, the referee fetches the evidence through this supervisor.
    # A worker repeats a TileTask for each statement and its proof, and reports under its get_replay_id.
    other_tiles: list[tuple[Signed, Signed | None]] = []


class ReplayCancelled(Message, frozen=True):
    """From a supervisor. The downloads of this AuditAssignment would only slow those of the next attempt."""

    task_id: bytes


class ProxyFetch(Message, frozen=True):
    """From a referee to a supervisor, which repeats request on its connection to the subject. Reply: Chunks."""

    node_id: int
    request: FetchChunks


class FetchCheckedStep(Message, frozen=True):
    """From a worker, even a revoked one, to a coordinator, for a saved step of its open checks. Reply: Chunks."""

    request: FetchChunks


class AuditReport(Message, frozen=True):
    task_id: Digest
    stage_index: Count
    verdict: Verdict
    attestation: Signed | None = None  # A worker signs one for each check that passed or failed.


class AccusationRepeated(Message, frozen=True):
    """From an auditor in each new session, since a supervisor may have crashed before it logged the failed replay."""

    task: CheckTask
    seed: Digest  # of the assignment; it proves that a supervisor wrote the task
    attestation: Signed


class ReceiptsConsumed(Message, frozen=True):
    """To the supervisor of stage_index, with the receipts of its stage that a neighbouring stage used.

    From a worker, it has the receipts that RetainEvidence.source_ids requested.
    """

    stage_index: int
    receipts: list[Signed]
    requests_gradients: bool = False  # The next stage has a new supervisor, which lacks the receipts sent so far.


class CheckForfeited(Message, frozen=True):
    """From a worker whose owner has chosen --forfeit-audits, for one of RetainEvidence.unserved_ids."""

    forfeit: Signed


class EvidenceLost(Message, frozen=True):
    """From a worker whose directory cannot answer these of RetainEvidence.unserved_ids, and that wants to work on."""

    check_ids: list[Digest]


class RetainForRestore(Message, frozen=True):
    """From a supervisor, before RetainEvidence. A restore of a backup reopens the checks that were open at its step."""

    backup_steps: list[int]


class RetainEvidence(Message, frozen=True):
    """From a supervisor, with everything that the receiver must keep. Evidence is released only on this message."""

    step: int  # This is the latest saved step.
    resolved_sequence: int
    checked_ids: list[bytes] = []  # The evidence of these open checks belongs on disk.
    screened_ids: list[bytes] = []
    contributed_ids: list[bytes] = []  # The open checks of contributions read the tiles of these updates.
    admissions: list[Signed] = []  # Each is the Admission of one of the receiver's updates.
    source_ids: list[bytes] = []  # The receiver used these receipts in passes that it never submitted.
    unserved_ids: dict[bytes, bytes] = {}  # By check id, the evidence that the receiver's reply to the referee lacked.
    abandoned_round_ids: list[bytes] = []  # No further check of a tile of these rounds can open.
    required_ids: list[bytes] = []  # Of checked_ids, the updates. The latest copy of the receiver's directory has them.
