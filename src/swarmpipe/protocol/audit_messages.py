"""Tasks, verdicts, and the messages between a supervisor and the auditors of its stage. Most are one-way."""

from typing import Annotated, Literal

import msgspec

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Message, Seconds
from swarmpipe.protocol.signing import Signed, Statement
from swarmpipe.protocol.work import Count, Digest

MAX_OFFSET_HEADERS = 64

Witness = Annotated[bytes, msgspec.Meta(max_length=4096)]

# "unanswered": a node was unreachable or too slow. "withheld": it replied without the data that it committed to.
# "unable": the task is invalid. "deferred": the verifier lacks the time, the disk space or, so far, the weights.
# "missing_step": the verifier no longer holds a step that the task needs.
Outcome = Literal["passed", "failed", "unanswered", "withheld", "unable", "deferred", "missing_step"]


class BaseTask(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Evidence files store the tags of the subclasses."""

    node_id: int  # the subject


class UpdateTask(BaseTask, frozen=True, tag="UpdateCase"):
    """A whole local update, or only its hop at hop_index."""

    update_id: Digest
    hop_index: Count | None = None


class ReceiptTask(BaseTask, frozen=True, tag="ReceiptCase"):
    """One pass that a neighbour used, whether or not it reached an update of its signer."""

    receipt: Signed
    tokens: bytes


class TileTask(BaseTask, frozen=True, tag="TileCase"):
    """One aggregate and a sample of its contributions. admitted gives (update id, hop count) by contributor."""

    statement: Signed
    admitted: dict[int, list[tuple[bytes, int]]]


class ScreenTask(BaseTask, frozen=True, tag="ScreenCase"):
    """An approximate replay of 32 tokens of one hop. It can raise an alarm but never convicts."""

    update_id: Digest
    hops_root: Digest
    hop_count: Count
    hop_index: Count
    tiles_root: Digest  # set at a cutoff, where the screen also covers one tile and the subject's latest forward pass
    step: Count  # the latest saved step


class Attestation(Statement, frozen=True):
    """The signer replayed this update, found no fault, and obtained witness."""

    node_id: Count
    update_id: Digest
    seed: Digest
    witness: Witness


class RecheckTask(BaseTask, frozen=True, tag="AuditCase"):
    """A recheck of the subject's Attestation."""

    attestation: Signed


Task = UpdateTask | ReceiptTask | TileTask | ScreenTask | RecheckTask


class Verdict(Message, frozen=True):
    outcome: Outcome
    node_id: Count = 0  # who failed or did not answer
    reason: Annotated[str, msgspec.Meta(max_length=512)] = ""
    errors: Annotated[dict[str, float], msgspec.Meta(max_length=32)] = {}  # the largest of each kind
    hop_count: Count = 0
    witness: Witness = b""
    neighbour_tasks: Annotated[list[ReceiptTask], msgspec.Meta(max_length=2)] = []
    latest_pass: ReceiptTask | None = None  # if the forward pass that a screen covered is not in its update
    is_small_mismatch: bool = False  # it failed only an exact comparison, within the tolerances of inexact devices
    offset_headers: Annotated[list[Signed], msgspec.Meta(max_length=MAX_OFFSET_HEADERS)] = []  # of the checked offset
    delay_s: Seconds = 0.0  # the wait for downloads, beyond what a slow link needs


class AuditAssignment(Message, frozen=True):
    """From a supervisor to an auditor or the referee. seed selects what is sampled; the subject never learns it."""

    task_id: bytes
    stage_index: int
    task: Task
    seed: bytes
    contacts: list[Contact]  # of the nodes that hold the task's data
    public_keys: dict[int, bytes]  # empty for the referee, which has them all
    timeout_s: float
    is_urgent: bool
    entry_count: int  # of the supervisor's log; the referee reads at least that far


class AuditReport(Message, frozen=True):
    task_id: Digest
    stage_index: Count
    verdict: Verdict
    attestation: Signed | None = None  # with each passed UpdateTask of a worker


class FetchLatestPass(Message, frozen=True):
    """From a screener to its subject. Reply: LatestPass."""


class LatestPass(Message, frozen=True):
    task: ReceiptTask | None  # the latest forward pass, unless it is already in an update


class RetainEvidence(Message, frozen=True):
    """From a supervisor. The receiver may release the tensors of unlisted updates that precede first_sequence."""

    update_ids: list[bytes]  # the audited updates, to be kept on disk
    first_sequence: int
    resolved_sequence: int = -1  # unlisted updates up to it will never be audited
    clearances: dict[bytes, bytes] = {}  # by id, of the updates that were not sampled; see SubmitUpdate
    stage_index: Count = 0
    # By update id, on a large stage: the only tiles that a check of it reads, of itself and of its offsets' terms.
    audited_tiles: dict[bytes, list[Count]] = {}
    inputs_roots: list[bytes] = []  # of the receiver's aggregates with an open check, to be kept in memory
