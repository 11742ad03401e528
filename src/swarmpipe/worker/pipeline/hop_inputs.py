"""Validation of the activations and gradients that neighbours send, by the rules that the verifier also applies.

ProtocolError is the sender's fault. UnavailableError is for what a correct sender can cause too.
"""

import functools

from swarmpipe.compression.activations import get_max_tensor_size
from swarmpipe.config.pipeline import ACTIVATION_CHUNK_ROWS
from swarmpipe.config.run import RunConfig
from swarmpipe.protocol import hop_rules
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.peer_messages import Backward, BackwardSegment, Forward, ForwardSegment, Message, Repair
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import PERMIT_LIFETIME_STEPS, Grant, Receipt, WiringPermit
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.worker.pipeline.state import ReplicaView
from swarmpipe.worker.work_items import Hop


@functools.lru_cache(maxsize=256)
def _verify_permit(signed: Signed, grant_public_key: bytes) -> WiringPermit:
    return signed.verify(WiringPermit, grant_public_key)


def may_have_other_settings(replica: ReplicaView, message: Message) -> bool:
    """Replicas adopt new settings at different moments, and until then a correct sender's tensors have other sizes."""
    message = message.forward if isinstance(message, Repair) else message
    if isinstance(message, Forward | Backward):
        version = message.receipt.read(Receipt).version
    elif isinstance(message, ForwardSegment):
        version = message.version
    else:
        return False
    return not replica.view.settings_step <= version <= replica.saved_step


def read_permits(replica: ReplicaView, sender_id: int, signed_permits: list[Signed]) -> list[Contact]:
    """Check that the sender is wired to this replica, and return the contacts to which the gradient may go."""
    permits = [_verify_permit(signed, replica.grant_public_key) for signed in signed_permits]
    permit, stage_index = permits[0], replica.layout.stage_index
    if permit.contact.node_id != sender_id or replica.node_id not in unpack_ids(permit.successor_ids):
        raise ProtocolError(f"node {sender_id} is not wired to node {replica.node_id}")
    if permit.stage_index != stage_index - 1 or replica.saved_step > permit.step + PERMIT_LIFETIME_STEPS:
        raise UnavailableError(f"the wiring of step {permit.step} from stage {permit.stage_index} is obsolete")
    if [item.stage_index for item in permits] != [stage_index - 1, stage_index - 2][:stage_index]:
        raise ProtocolError(f"node {sender_id} omitted the permit of its predecessor")
    return [item.contact for item in permits]


def read_forward(replica: ReplicaView, contacts: list[Contact], public_key: bytes, message: Forward) -> Hop:
    """message has the whole tensor. contacts is the result of read_permits, and public_key that of the sender."""
    receipt = message.receipt.verify(Receipt, public_key)
    hop = _create_hop(replica, contacts, message, receipt, message.receipt.signer_id)
    hop_rules.verify_path_link(message.ticket, hop.path, message.path_signatures, receipt.stage_index, public_key)
    hop.upstream, hop.input = message.receipt, read_tensor(replica.config, message.chunks, receipt)
    hop.path_signatures = message.path_signatures
    return hop


def read_first_segment(replica: ReplicaView, contacts: list[Contact], message: ForwardSegment) -> Hop:
    """Apply the rules to the receipt that the segment announces."""
    identity = message.ticket.batch_id, replica.layout.stage_index - 1, False, message.version, message.path
    receipt = Receipt(
        *identity, hash_bytes(message.tokens), message.version, b"", b"", b"", b"", run_id=message.ticket.run_id
    )
    return _create_hop(replica, contacts, message, receipt, contacts[0].node_id)


def validate_segment(
    config: RunConfig, message: Forward | ForwardSegment | Backward | BackwardSegment, index: int
) -> None:
    """Only the signed message may bring the last segment, and only the last."""
    is_gradient, is_signed = isinstance(message, Backward | BackwardSegment), isinstance(message, Forward | Backward)
    if is_signed != (index == config.pipeline.sequence_chunk_count - 1):
        raise ProtocolError(
            f"{type(message).__name__} cannot carry segment {index} of {config.pipeline.sequence_chunk_count}"
        )
    _validate_size(config, message.chunks, is_gradient, config.pipeline.sequence_chunk_count)


def _create_hop(
    replica: ReplicaView, contacts: list[Contact], message: Forward | ForwardSegment, receipt: Receipt, signer_id: int
) -> Hop:
    token_digest = hash_bytes(message.tokens)
    hop_rules.validate_forward_receipt(receipt, signer_id, replica.layout.stage_index, token_digest)
    hop_rules.verify_ticket(message.ticket, receipt, replica.grant_public_key)
    if unpack_ids(receipt.path)[:-3:-1] != tuple(contact.node_id for contact in contacts):
        raise ProtocolError(f"the path of batch {receipt.batch_id} does not end in its senders")
    path = hop_rules.extend_path(receipt.path, replica.node_id)
    return Hop(receipt.batch_id, message.tokens, token_digest, receipt.version, path, run_id=receipt.run_id)


def read_gradient(replica: ReplicaView, message: Backward, receipt: Receipt) -> tuple[Grant, Blob]:
    """Check a gradient against its own grant. The caller verifies the receipt's signature and its stage."""
    grant = message.grant.verify(Grant, replica.grant_public_key)
    hop_rules.validate_backward_receipt(receipt, message.receipt.signer_id, grant, receipt.stage_index)
    if grant.substitute_stages and min(grant.substitute_stages) < receipt.stage_index:
        raise ProtocolError(f"the grant of batch {grant.batch_id} was amended after its gradient")
    return grant, read_tensor(replica.config, message.chunks, receipt)


def attach_gradient(hop: Hop, signed_grant: Signed, signed_receipt: Signed, gradient: Blob) -> None:
    """Make a valid gradient the input of the hop's backward pass."""
    hop.gradient, hop.grant, hop.downstream = gradient, signed_grant, signed_receipt
    hop.version = min(hop.version, signed_receipt.read(Receipt).version)
    hop.path = signed_grant.read(Grant).path


def read_tensor(config: RunConfig, chunks: list[bytes], receipt: Receipt) -> Blob:
    """The pass that decodes the chunks rejects malformed ones before it signs anything."""
    _validate_size(config, chunks, receipt.is_backward, 1)
    blob = Blob(chunks)
    if blob.root != receipt.output_root:
        raise ProtocolError(f"the tensor of batch {receipt.batch_id} does not match its receipt")
    return blob


def _validate_size(config: RunConfig, chunks: list[bytes], is_gradient: bool, part_count: int) -> None:
    expected_count = config.microbatch_tokens // ACTIVATION_CHUNK_ROWS // part_count
    max_size = get_max_tensor_size(config, is_gradient=is_gradient) // part_count
    if len(chunks) != expected_count or sum(map(len, chunks)) > max_size:
        raise ProtocolError(
            f"a tensor has the wrong size; expected {expected_count} chunks of at most {max_size} bytes"
        )
