"""Statements that commit a worker to its work, and the rules that link one receipt to the next."""

from typing import TYPE_CHECKING, Annotated, Literal

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Arithmetic
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.signing import Signature, Signed, Statement
from swarmpipe.runtime.errors import ProtocolError

if TYPE_CHECKING:  # importing numpy would double the start-up time of the operator's commands
    from swarmpipe.runtime.arrays import Tokens

MAX_UPDATE_HOPS = 256
PERMIT_LIFETIME_STEPS = 8

Digest = Annotated[bytes, msgspec.Meta(max_length=32)]  # b"" means none
Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
Path = Annotated[bytes, msgspec.Meta(max_length=4096)]  # packed node ids
PathSignatures = Annotated[bytes, msgspec.Meta(max_length=1 << 16)]  # of one PathLink for each sender, concatenated

# "inexact" is in stored statements of releases up to 0.5.0. No run accepts it, and it cannot be replayed.
DeclaredArithmetic = Literal[Arithmetic, "inexact"]


class Lease(Statement, frozen=True):
    """The lease of one batch to one first-stage replica, signed with the run's grant key."""

    batch_id: Count  # epoch * batches an epoch + batch_index
    lease_step: Count
    holder_id: Count
    token_digest: Digest
    # Backups.statement_run_id. Every statement of the microbatch repeats it, so none is valid after a lossy restore.
    run_id: Digest = b""


class Ticket(msgspec.Struct, frozen=True, array_like=True):
    """A signed Lease, without the fields that every receipt of its batch has."""

    batch_id: Count
    lease_step: Count
    signature: Signature
    run_id: Digest = b""


class WiringPermit(Statement, frozen=True):
    """Lets a node send activations to its successors for PERMIT_LIFETIME_STEPS. Signed with the run's grant key."""

    contact: Contact  # where gradients return to
    stage_index: Count
    successor_ids: Path
    step: Count


class Receipt(Statement, frozen=True):
    """One forward or backward pass: output_root is a pure function of the weights, input_root and gradient_root.

    path lists every node that the output was computed from: the forward hops in stage order, then substitutes.
    version is the oldest step among the lease and those hops. The last stage issues only a backward receipt.
    weights_ids names the weights of each segment's forward computation. A backward pass differentiates the trace of
    that computation, and then also names the weights of each segment's backward computation.
    """

    batch_id: Count
    stage_index: Count
    is_backward: bool
    version: Count
    path: Path
    token_digest: Digest
    weights_step: Count  # the oldest among its weights
    weights_ids: Annotated[bytes, msgspec.Meta(max_length=4096)]  # concatenated ids of WeightsManifests
    input_root: Digest  # none on the first stage
    gradient_root: Digest  # none going forward and on the last stage
    output_root: Digest  # none for the first stage's backward pass
    loss: float = 0.0  # only on the last stage
    # These are the ids of the neighbours' receipts whose outputs are input_root and gradient_root.
    source_ids: Annotated[list[Digest], msgspec.Meta(max_length=2)] = []
    run_id: Digest = b""


class PathLink(Statement, frozen=True):
    """The signer sent this lease's activation to the last node of path. Only the signature is transmitted."""

    batch_id: Count
    lease_step: Count
    path: Path
    earlier_signatures: PathSignatures
    run_id: Digest = b""


class Grant(Statement, frozen=True):
    """The winning claim of a batch, signed with the run's grant key. No replica accumulates without it."""

    batch_id: Count
    version: Count
    path: Path  # one node a stage, then the substitutes
    token_digest: Digest
    substitute_stages: list[Count] = []  # in the order of path
    tag: Digest = b""  # a keyed hash, which a supervisor checks 20 times faster than the signature
    run_id: Digest = b""


class HopRecord(msgspec.Struct, frozen=True, array_like=True):
    """The receipts around one hop. The tensors are the blobs that their roots name."""

    grant: Signed
    upstream: Signed | None  # the predecessor's forward receipt
    forward: Signed | None  # None on the last stage and for a substitute
    downstream: Signed | None  # the successor's backward receipt
    backward: Signed
    sent: Signed | None = None  # If a salvage repeated the backward pass, the predecessor got this earlier receipt.

    def list_own_receipts(self) -> list[Signed]:
        return [signed for signed in (self.forward, self.backward, self.sent) if signed]


class UpdateHeader(Statement, frozen=True):
    """A local update. Its id is that of the signed header."""

    stage_index: Count
    sequence: Count  # increases over the life of a node, across restarts
    version: Count  # the oldest version among its hops
    batch_ids: Annotated[list[Count], msgspec.Meta(min_length=1, max_length=MAX_UPDATE_HOPS)]
    dependencies: bytes  # packed, sorted union of its hops' paths
    tiles_root: Digest  # one chunk a tile
    hops_root: Digest  # one encoded HopRecord a batch, in the order of batch_ids, which is that of accumulation
    arithmetic: DeclaredArithmetic = "inexact"  # of all its passes
    offset_root: Digest = b""  # one chunk a tile. An update from before 0.6.0 has none.


class Admission(Statement, frozen=True):
    """A supervisor admitted this update and then drew its sample. Signed with the run's grant key."""

    update_id: Digest
    is_sampled: bool
    keeps_all_tiles: bool = False  # False only before 0.5.0; see verification/summed_offsets.py.


class WeightsManifest(msgspec.Struct, frozen=True, array_like=True):
    """Local weights: the saved step minus the offsets of the listed updates."""

    step: Count
    admissions: list[Signed]  # These are the Admission statements of those updates.
    summed_offset_root: Digest  # Before 0.6.0, one offset stood for all of them.
    rate_factor: Annotated[float, msgspec.Meta(ge=0, le=1)] = 1.0  # of the local learning rate
    arithmetic: DeclaredArithmetic = "inexact"  # of every pass that names these weights


class ContributionStatement(Statement, frozen=True):
    """One tile of the quantized sum of the signer's admitted updates."""

    round_id: Digest
    tile_index: Count
    update_ids: list[Digest]
    payload_digest: Digest
    # In a reply to RequestSketches, these describe the decoded payload; verification/sum_proofs.py.
    seed: Digest = b""
    rms: float = 0.0
    sketch: bytes = b""


class AggregateInput(msgspec.Struct, frozen=True, array_like=True):
    statement: Signed  # ContributionStatement
    hop_counts: list[int]
    payload: bytes


class AggregateStatement(Statement, frozen=True):
    """One published tile: (payload, state) = aggregate_tile(inputs, parent state)."""

    round_id: Digest
    stage_index: Count
    tile_index: Count
    contributor_ids: bytes  # packed, in the order of the inputs
    inputs_root: Digest  # one encoded AggregateInput a contributor
    parent_state_root: Digest  # none if the state restarted from zero
    state_root: Digest
    payload_digest: Digest
    sum_root: Digest = b""  # In a round with sketches, the optimizer got this quantized sum of the inputs.


class ProofStatement(Statement, frozen=True):
    """The sketches under seed, and the inputs that have none, show that the sum of an AggregateStatement is true."""

    statement_id: Digest
    seed: Digest
    sketches_root: Digest  # one chunk: a list with a signed ContributionStatement, or None, for each contributor


def is_fresh(version: int, parent_step: int, max_staleness: int) -> bool:
    """Return whether a gradient of this version may enter step parent_step + 1."""
    return 0 <= parent_step - version <= max_staleness


def get_step_span(config: RunConfig) -> int:
    """Return how far the steps in an update's receipts can be from its version, and from the step that saves it."""
    return config.pipeline.max_staleness + 1


def is_checked_at_end(config: RunConfig, version: int, step: int) -> bool:
    """Return whether a node's latest update, of this version, is checked if training ends at this saved step."""
    return config.verification.audit_rate > 0 and step - get_step_span(config) <= version


def get_checked_steps(config: RunConfig, opened_step: int) -> range:
    """Return the saved steps that a check can need. The referee keeps all of them, and opens no later one."""
    span = get_step_span(config)
    return range(opened_step - config.revertible_step_count - span, opened_step + span + 2)


def get_token_dtype(config: RunConfig) -> str:
    return (
        "u1" if config.model.vocabulary_size <= 1 << 8 else "<u2" if config.model.vocabulary_size <= 1 << 16 else "<u4"
    )


def encode_tokens(config: RunConfig, tokens: "Tokens") -> bytes:
    return tokens.astype(get_token_dtype(config)).tobytes()


def decode_tokens(config: RunConfig, data: bytes) -> "Tokens":
    """Return [microbatch_size, sequence_length + 1] tokens: inputs are [:, :-1] and targets [:, 1:]."""
    import numpy as np

    dtype = np.dtype(get_token_dtype(config))
    expected_size = config.pipeline.microbatch_size * (config.model.sequence_length + 1) * dtype.itemsize
    if len(data) != expected_size:
        raise ProtocolError(f"tokens have size={len(data)} bytes; expected {expected_size}")
    tokens = np.frombuffer(data, dtype).astype(np.int64).reshape(config.pipeline.microbatch_size, -1)
    if tokens.max() >= config.model.vocabulary_size:
        raise ProtocolError(f"token={tokens.max()} is outside vocabulary_size={config.model.vocabulary_size}")
    return tokens
