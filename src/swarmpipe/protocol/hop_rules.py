"""The validity rules of a microbatch's statements.

A receiver calls them before it acts, and the verifier calls them to convict. Whatever passes them therefore leads to
an honest hop that passes its audit. Each raises ProtocolError, which no statement of a correct node causes.
"""

import hmac
from collections.abc import Iterable, Sequence

from blake3 import blake3

from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.blobs import DIGEST_SIZE
from swarmpipe.protocol.encoding import encode, pack_ids, unpack_ids
from swarmpipe.protocol.signing import Signed, Signer
from swarmpipe.protocol.work import Grant, Lease, PathLink, Receipt, Ticket
from swarmpipe.runtime.errors import ProtocolError

SIGNATURE_SIZE = 64
TAG_SIZE = 8
LINK_SIZE = SIGNATURE_SIZE + TAG_SIZE


class AttemptMismatchError(ProtocolError):
    """Valid statements belong to different attempts of a batch. The fault is that of whoever combines them."""


def is_same_batch(receipt: Receipt, other: Receipt | Grant) -> bool:
    """Return whether both name the same batch, with the same tokens, in the same run."""
    is_same_run = receipt.run_id == other.run_id
    return is_same_run and receipt.batch_id == other.batch_id and receipt.token_digest == other.token_digest


def extend_path(path: bytes, node_id: int) -> bytes:
    return path + pack_ids([node_id])


def sign_path_link(signer: Signer, tag_key: bytes, ticket: Ticket, path: bytes, signatures: bytes) -> bytes:
    """Return signatures, extended by the signer's signature and tag. path ends in the signer and its successor."""
    signed = signer.sign(PathLink(ticket.batch_id, ticket.lease_step, path, signatures, ticket.run_id))
    return signatures + signed.signature + blake3(signed.body, key=tag_key).digest(TAG_SIZE)


def verify_path_link(
    ticket: Ticket, path: bytes, signatures: bytes, index: int, public_key: bytes, tag_key: bytes = b""
) -> None:
    """Check that the node at index of path signed for its successor, and for the path and signatures before.

    The lab knows that node's tag_key. A valid tag proves to it what the signature does, in a tenth of the time.
    """
    node_ids, start = unpack_ids(path), index * LINK_SIZE
    if len(signatures) != (len(node_ids) - 1) * LINK_SIZE:
        raise ProtocolError(f"the path of batch {ticket.batch_id} does not have one signature for each sender")
    link_path = pack_ids(node_ids[: index + 2])
    body = encode(PathLink(ticket.batch_id, ticket.lease_step, link_path, signatures[:start], ticket.run_id))
    signature, tag = signatures[start : start + SIGNATURE_SIZE], signatures[start + SIGNATURE_SIZE : start + LINK_SIZE]
    if not (tag_key and hmac.compare_digest(tag, blake3(body, key=tag_key).digest(TAG_SIZE))):
        Signed(node_ids[index], body, signature).verify(PathLink, public_key)


def is_receipt_possible(signed: Signed, stage_count: int) -> bool:
    """Return whether a correct node can sign this under any circumstances. If not, its signature proves an offense."""
    try:
        receipt = signed.read(Receipt)
        path = unpack_ids(receipt.path)
    except ProtocolError:
        return True  # it may be a statement of another type
    is_on_path = path[receipt.stage_index : receipt.stage_index + 1] == (signed.signer_id,)
    if receipt.is_backward:
        max_length = 2 * stage_count - 1 - receipt.stage_index  # Each later stage has at most one substitute.
        has_valid_path = len(set(path)) == len(path) >= stage_count and (
            len(path) <= max_length if is_on_path else signed.signer_id in path[stage_count:]
        )
    else:
        has_valid_path = is_on_path and len(path) == receipt.stage_index + 1
    return has_valid_path and receipt.stage_index < stage_count and receipt.version <= receipt.weights_step


def validate_forward_receipt(receipt: Receipt, signer_id: int, stage_index: int, token_digest: bytes) -> None:
    """Check the receipt that arrives with an activation at stage_index."""
    path = unpack_ids(receipt.path)
    if receipt.is_backward or receipt.stage_index != stage_index - 1:
        raise ProtocolError(f"stage {stage_index} got a forward input from stage {receipt.stage_index}")
    if len(path) != stage_index or path[-1] != signer_id:
        raise ProtocolError(f"the path of batch {receipt.batch_id} is not {stage_index} nodes ending in {signer_id}")
    if receipt.token_digest != token_digest or receipt.version > receipt.weights_step:
        raise ProtocolError(f"the receipt of batch {receipt.batch_id} has other tokens or an impossible version")


def verify_ticket(ticket: Ticket, receipt: Receipt, grant_public_key: bytes) -> None:
    """Check that the batch and the tokens of a valid forward receipt were leased to the first node of its path."""
    if (receipt.batch_id, receipt.run_id) != (ticket.batch_id, ticket.run_id) or receipt.version > ticket.lease_step:
        raise ProtocolError(f"the receipt of batch {receipt.batch_id} does not match its ticket")
    lease = Lease(ticket.batch_id, ticket.lease_step, unpack_ids(receipt.path)[0], receipt.token_digest, ticket.run_id)
    Signed(0, encode(lease), ticket.signature).verify(Lease, grant_public_key)


def get_assigned_id(grant: Grant, stage_index: int) -> int | None:
    """Return the node that may run the backward pass of stage_index: its substitute, if it has one."""
    path, substitute_stages = unpack_ids(grant.path), grant.substitute_stages
    stage_count = len(path) - len(substitute_stages)
    if stage_index in substitute_stages:
        return path[stage_count + substitute_stages.index(stage_index)]
    return path[stage_index] if stage_index < stage_count else None


def validate_backward_receipt(receipt: Receipt, signer_id: int, grant: Grant, stage_index: int) -> None:
    """Check a gradient's receipt, which the replica of stage_index that grant names must have signed."""
    if not receipt.is_backward or not is_same_batch(receipt, grant):
        raise ProtocolError(f"the gradient of batch {receipt.batch_id} has the grant of batch {grant.batch_id}")
    if receipt.stage_index != stage_index:
        raise ProtocolError(f"the gradient of batch {receipt.batch_id} is of stage {receipt.stage_index}")
    if receipt.version > min(grant.version, receipt.weights_step):
        raise ProtocolError(f"the gradient of batch {receipt.batch_id} has version={receipt.version}, which is too new")
    # The substitute of the stage before was added after this receipt was signed.
    path = grant.path[:-4] if grant.substitute_stages[-1:] == [stage_index - 1] else grant.path
    if receipt.path != path or signer_id != get_assigned_id(grant, stage_index):
        raise ProtocolError(f"the gradient of batch {receipt.batch_id} has another path or signer than its grant")


def validate_sources(receipt: Receipt, signer_id: int, sources: Sequence[Signed], stage_count: int) -> None:
    """Check that the inputs of a pass are the outputs of its neighbours on the path. Signatures are not verified."""
    name, path = f"a receipt of batch {receipt.batch_id}", unpack_ids(receipt.path)
    inputs = [(root, offset) for root, offset in ((receipt.input_root, -1), (receipt.gradient_root, 1)) if root]
    if len(sources) != len(inputs) or receipt.source_ids != [signed.compute_id() for signed in sources]:
        raise ProtocolError(f"{name} does not name the source of each input")
    for signed, (root, offset) in zip(sources, inputs, strict=True):
        source, index = signed.read(Receipt), receipt.stage_index + offset
        output = source.stage_index, source.is_backward, source.output_root
        if not is_same_batch(source, receipt) or output != (index, offset > 0, root):
            raise ProtocolError(f"{name} has another input than stage {index} signed")
        neighbour_ids = {*path[index : index + 1], *(path[stage_count:] if source.is_backward else ())} - {signer_id}
        if signed.signer_id not in neighbour_ids or not receipt.path.startswith(source.path):
            raise ProtocolError(f"{name} has an input of node {signed.signer_id}, which is not on its path")
        if not receipt.version <= source.version <= source.weights_step:
            raise ProtocolError(f"{name} relabelled the version of an input")


def validate_attempt(grant: Grant, forward: Receipt, gradient: Receipt | None = None) -> None:
    """Check that grant continues a forward receipt, and that gradient was computed from that receipt's output."""
    if not is_same_batch(forward, grant) or not grant.path.startswith(forward.path) or grant.version > forward.version:
        raise AttemptMismatchError(f"the grant of batch {grant.batch_id} belongs to another attempt")
    if gradient is not None and gradient.input_root != forward.output_root:
        raise AttemptMismatchError(f"the gradient of batch {grant.batch_id} belongs to another activation")


def has_too_many_weights(config: RunConfig, receipts: Iterable[Receipt]) -> bool:
    """Return whether one update may not hold all of receipts. Its check downloads an offset for each weights id."""
    id_lists = {receipt.weights_ids for receipt in receipts}
    weights_ids = {ids[start : start + DIGEST_SIZE] for ids in id_lists for start in range(0, len(ids), DIGEST_SIZE)}
    return len(weights_ids) > 2 * config.max_unsaved_updates


def validate_assignment(grant: Grant, stage_index: int, node_id: int) -> None:
    """Check that grant lets node_id accumulate its batch at stage_index."""
    if get_assigned_id(grant, stage_index) != node_id:
        raise AttemptMismatchError(f"the grant of batch {grant.batch_id} omits node {node_id} at stage {stage_index}")
