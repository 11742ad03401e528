"""Statements that commit a worker to its work, and the rules that link one receipt to the next."""

from typing import TYPE_CHECKING, Annotated

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.config.types import Arithmetic
from swarmpipe.protocol.encoding import pack_ids, unpack_ids
from swarmpipe.protocol.signing import Signed, Statement
from swarmpipe.runtime.errors import ProtocolError

if TYPE_CHECKING:  # importing numpy would double the start-up time of the operator's commands
    from swarmpipe.runtime.arrays import Tokens

MAX_UPDATE_HOPS = 256

Digest = Annotated[bytes, msgspec.Meta(max_length=32)]  # b"" means none
Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
Path = Annotated[bytes, msgspec.Meta(max_length=4096)]  # packed node ids


class Ticket(msgspec.Struct, frozen=True, array_like=True):
    """The lease of one batch to one first-stage replica. Only coordinators can compute or check tag."""

    batch_id: Count  # epoch * batches an epoch + batch_index
    lease_step: Count
    tag: Digest


class Receipt(Statement, frozen=True):
    """One forward or backward pass: output_root is a pure function of the weights, input_root and gradient_root.

    path lists every node that the output was computed from: the forward hops in stage order, then substitutes.
    version is the oldest step among the lease and those hops. The last stage issues only a backward receipt.
    """

    batch_id: Count
    stage_index: Count
    is_backward: bool
    version: Count
    path: Path
    token_digest: Digest
    weights_step: Count
    weights_id: Digest  # the id of a WeightsManifest
    input_root: Digest  # none on the first stage
    gradient_root: Digest  # none going forward and on the last stage
    output_root: Digest  # none for the first stage's backward pass
    loss: float = 0.0  # only on the last stage


class Grant(Statement, frozen=True):
    """The winning claim of a batch, signed with the run's grant key. No replica accumulates without it."""

    batch_id: Count
    version: Count
    path: Path  # one node a stage
    token_digest: Digest


class HopRecord(msgspec.Struct, frozen=True, array_like=True):
    """The receipts around one hop. The tensors are the blobs that their roots name."""

    tokens: bytes
    upstream: Signed | None  # the predecessor's forward receipt
    forward: Signed | None = None  # None on the last stage and for a substitute
    grant: Signed | None = None
    downstream: Signed | None = None  # the successor's backward receipt
    backward: Signed | None = None


class UpdateHeader(Statement, frozen=True):
    """A local update. Its id is the root of encode_blob(the signed header)."""

    stage_index: Count
    sequence: Count  # increases over the life of a node, across restarts
    version: Count  # the oldest version among its hops
    batch_ids: Annotated[list[Count], msgspec.Meta(min_length=1, max_length=MAX_UPDATE_HOPS)]
    dependencies: bytes  # packed, sorted union of its hops' paths
    tiles_root: Digest  # one chunk a tile
    hops_root: Digest  # one encoded HopRecord a batch, in the order of batch_ids, which is that of accumulation
    arithmetic: Arithmetic = "inexact"  # of all its passes


class WeightsManifest(msgspec.Struct, frozen=True, array_like=True):
    """Local weights: the saved step minus the offset, which is the quantized sum of the listed updates."""

    step: Count
    update_ids: list[Digest]
    offset_root: Digest  # one chunk a tile; none without updates
    rate_factor: Annotated[float, msgspec.Meta(ge=0, le=1)] = 1.0  # of the local learning rate
    arithmetic: Arithmetic = "inexact"  # of every pass that names these weights


class ContributionStatement(Statement, frozen=True):
    """One tile of the quantized sum of the signer's admitted updates."""

    round_id: Digest
    tile_index: Count
    update_ids: list[Digest]
    payload_digest: Digest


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


def is_fresh(version: int, parent_step: int, max_staleness: int) -> bool:
    """Return whether a gradient of this version may enter step parent_step + 1."""
    return 0 <= parent_step - version <= max_staleness


def is_arithmetic_allowed(config: RunConfig, arithmetic: Arithmetic, account: str) -> bool:
    """Return whether a node of account may submit an update that declares this arithmetic."""
    is_exempt = arithmetic == "inexact" and account in config.inexact_accounts
    return is_exempt or config.arithmetic in (arithmetic, "inexact")


def get_step_span(config: RunConfig) -> int:
    """Return how far the steps in an update's receipts can be from its version, and from the step that saves it."""
    return config.max_staleness + 1


def get_token_dtype(config: RunConfig) -> str:
    return "u1" if config.vocabulary_size <= 1 << 8 else "<u2" if config.vocabulary_size <= 1 << 16 else "<u4"


def encode_tokens(config: RunConfig, tokens: "Tokens") -> bytes:
    return tokens.astype(get_token_dtype(config)).tobytes()


def decode_tokens(config: RunConfig, data: bytes) -> "Tokens":
    """Return [microbatch_size, sequence_length + 1] tokens: inputs are [:, :-1] and targets [:, 1:]."""
    import numpy as np

    dtype = np.dtype(get_token_dtype(config))
    expected_size = config.microbatch_size * (config.sequence_length + 1) * dtype.itemsize
    if len(data) != expected_size:
        raise ProtocolError(f"tokens have size={len(data)} bytes; expected {expected_size}")
    tokens = np.frombuffer(data, dtype).astype(np.int64).reshape(config.microbatch_size, -1)
    if tokens.max() >= config.vocabulary_size:
        raise ProtocolError(f"token={tokens.max()} is outside vocabulary_size={config.vocabulary_size}")
    return tokens


def extend_path(path: bytes, node_id: int) -> bytes:
    """Return the path of a hop of node_id whose input had this path."""
    return path if node_id in unpack_ids(path) else path + pack_ids([node_id])


def validate_forward_receipt(receipt: Receipt, signer_id: int, stage_index: int, token_digest: bytes) -> None:
    """Check the receipt that arrives with an activation at stage_index."""
    path = unpack_ids(receipt.path)
    if receipt.is_backward or receipt.stage_index != stage_index - 1:
        raise ProtocolError(f"stage {stage_index} got a forward input from stage {receipt.stage_index}")
    if len(path) != stage_index or path[-1] != signer_id:
        raise ProtocolError(f"path={path} does not end with its signer {signer_id} at stage {receipt.stage_index}")
    if receipt.token_digest != token_digest or receipt.version > receipt.weights_step:
        raise ProtocolError(f"the receipt of batch {receipt.batch_id} has other tokens or an impossible version")


def validate_backward_receipt(receipt: Receipt, signer_id: int, grant: Grant, forward: Receipt | None) -> None:
    """Check the receipt that arrives with a gradient. forward is the last receipt that the receiver has of its path."""
    if not receipt.is_backward or (receipt.batch_id, receipt.token_digest) != (grant.batch_id, grant.token_digest):
        raise ProtocolError(f"the gradient of batch {receipt.batch_id} has the grant of batch {grant.batch_id}")
    if not receipt.path.startswith(grant.path) or signer_id not in unpack_ids(receipt.path):
        raise ProtocolError(f"the gradient of batch {receipt.batch_id} omits nodes that it was computed from")
    if receipt.version > min(grant.version, receipt.weights_step):
        raise ProtocolError(f"the gradient of batch {receipt.batch_id} has version={receipt.version}, which is too new")
    if forward is not None and (
        (forward.batch_id, forward.token_digest) != (grant.batch_id, grant.token_digest)
        or not grant.path.startswith(forward.path)
        or grant.version > forward.version
    ):
        raise ProtocolError(f"the grant of batch {grant.batch_id} belongs to another attempt")
