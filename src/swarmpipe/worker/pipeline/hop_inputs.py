"""Validation of the activations and gradients that neighbours send."""

from swarmpipe.compression.activations import get_max_tensor_size
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.peer_messages import Backward, Forward
from swarmpipe.protocol.work import (
    Grant,
    Receipt,
    decode_tokens,
    extend_path,
    validate_backward_receipt,
    validate_forward_receipt,
)
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.transport.certificates import Peer
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.work_items import Hop


def read_forward(context: ReplicaContext, sender: Peer, message: Forward) -> Hop:
    receipt = message.receipt.verify(Receipt, sender.public_key)
    if not message.receipt.signer_id == message.return_contacts[0].node_id == sender.node_id:
        raise ProtocolError(f"node {sender.node_id} sent the activation of node {message.receipt.signer_id}")
    token_digest = hash_bytes(message.tokens)
    validate_forward_receipt(receipt, sender.node_id, context.stage_index, token_digest)
    if receipt.batch_id != message.ticket.batch_id or receipt.version > message.ticket.lease_step:
        raise ProtocolError(f"the receipt of batch {receipt.batch_id} does not match its ticket")
    if context.depends_on_flagged(receipt.path):
        raise ProtocolError(f"batch {receipt.batch_id} crossed a flagged node")
    decode_tokens(context.config, message.tokens)
    activation = _read_tensor(context, message.chunks, receipt)
    path = extend_path(receipt.path, context.node_id)
    return Hop(receipt.batch_id, message.tokens, token_digest, receipt.version, path, message.receipt, activation)


def verify_gradient(
    context: ReplicaContext, hop: Hop, message: Backward, public_key: bytes, is_orphan: bool = False
) -> None:
    """Check that message continues hop. An orphan comes from two stages on; a substitute has no forward pass."""
    grant = message.grant.verify(Grant, context.grant_public_key)
    receipt = message.receipt.verify(Receipt, public_key)
    if hop.forward is not None:
        forward = hop.forward.receipt
        if not is_orphan and receipt.input_root != forward.output_root:
            raise ProtocolError(f"the gradient of batch {receipt.batch_id} belongs to another activation")
    else:
        assert hop.upstream is not None
        forward = hop.upstream.read(Receipt)
        if context.node_id in unpack_ids(grant.path):
            raise ProtocolError(f"node {context.node_id} cannot substitute on a path that it is part of")
    validate_backward_receipt(receipt, message.receipt.signer_id, grant, forward)
    if receipt.stage_index != context.stage_index + 1 + is_orphan:
        raise ProtocolError(f"stage {context.stage_index} got a gradient from stage {receipt.stage_index}")


def attach_gradient(context: ReplicaContext, hop: Hop, message: Backward) -> None:
    """Make a verified gradient the input of the hop's backward pass."""
    receipt = message.receipt.read(Receipt)
    hop.gradient = _read_tensor(context, message.chunks, receipt)
    hop.grant, hop.downstream = message.grant, message.receipt
    hop.version = min(hop.version, receipt.version)
    hop.path = extend_path(receipt.path, context.node_id)


def _read_tensor(context: ReplicaContext, chunks: list[bytes], receipt: Receipt) -> Blob:
    config = context.config
    expected_count = config.microbatch_tokens // ACTIVATION_CHUNK_ROWS
    max_size = get_max_tensor_size(config, is_gradient=receipt.is_backward)
    if len(chunks) != expected_count or sum(map(len, chunks)) > max_size:
        raise ProtocolError(
            f"the tensor of batch {receipt.batch_id} has the wrong size; "
            f"expected {expected_count} chunks of at most {max_size} bytes in total"
        )
    blob = context.evidence.register_tensor(chunks)
    if blob.root != receipt.output_root:
        raise ProtocolError(f"the tensor of batch {receipt.batch_id} does not match its receipt")
    return blob
