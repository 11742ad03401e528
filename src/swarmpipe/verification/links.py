"""The rules that tie a hop's receipts to those of its neighbours, and an update's header to its hops."""

from collections.abc import Sequence
from dataclasses import dataclass

from swarmpipe.protocol import hop_rules
from swarmpipe.protocol.encoding import merge_ids, unpack_ids
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Grant, HopRecord, Receipt, UpdateHeader
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.task_context import TaskContext


@dataclass(frozen=True)
class LinkedHop:
    """The subject's own receipts of a valid HopRecord."""

    forward: Receipt | None
    backward: Receipt
    sent: Receipt | None


def validate_hop(context: TaskContext, batch_id: int, record: HopRecord) -> LinkedHop:
    """Raise ProtocolError unless the hop used what its neighbours signed, and passed on their versions and paths."""
    grant = context.materials.verify_lab_statement(record.grant, Grant)
    layout, node_id, token_digest = context.layout, context.node_id, grant.token_digest

    def require(condition: bool, fault: str) -> None:
        if not condition:
            raise ProtocolError(f"the hop of batch {batch_id} {fault}")

    def verify_own_receipt(signed: Signed, is_backward: bool) -> Receipt:
        require(signed.signer_id == node_id, f"has a receipt of node {signed.signer_id} in place of its own")
        receipt = context.verify_statement(signed, Receipt)
        is_expected = hop_rules.is_same_batch(receipt, grant) and receipt.batch_id == batch_id
        require(is_expected and receipt.is_backward == is_backward, "has a receipt of another batch or direction")
        require(receipt.version <= receipt.weights_step, "has a version newer than its weights")
        sources = filter(None, (record.upstream, record.downstream if is_backward else None))
        hop_rules.validate_sources(receipt, node_id, list(sources), context.config.model.stage_count)
        return receipt

    require((record.upstream is None) == layout.is_first, "has the wrong upstream receipt for its stage")
    require((record.downstream is None) == layout.is_last, "has the wrong downstream receipt for its stage")
    sent_gradient = verify_own_receipt(record.sent, is_backward=True) if record.sent else None
    backward = verify_own_receipt(record.backward, is_backward=True)
    forward = verify_own_receipt(record.forward, is_backward=False) if record.forward else None
    upstream = None
    if record.upstream is not None:
        upstream = context.verify_statement(record.upstream, Receipt)
        hop_rules.validate_forward_receipt(upstream, record.upstream.signer_id, layout.stage_index, token_digest)
        if forward is not None:
            require(forward.path == hop_rules.extend_path(upstream.path, node_id), "altered the path of its input")
    require(grant.batch_id == batch_id, "has the grant of another batch")
    require(backward.version <= grant.version, "relabelled the version of its grant")
    is_substitute = forward is None and not layout.is_last
    is_on_path = unpack_ids(grant.path)[layout.stage_index] == node_id
    require(is_substitute != is_on_path, "has a grant for another path")
    hop_rules.validate_assignment(grant, layout.stage_index, node_id)
    source = upstream
    if record.downstream is not None:
        source = context.verify_statement(record.downstream, Receipt)
        hop_rules.validate_backward_receipt(source, record.downstream.signer_id, grant, layout.stage_index + 1)
        require(backward.gradient_root == source.output_root, "used another gradient than it received")
    sent = forward or upstream
    if source is None or sent is None:
        raise ProtocolError(f"the hop of batch {batch_id} lacks its forward receipt")
    hop_rules.validate_attempt(grant, sent, source if forward else None)
    require(backward.path == grant.path, "altered the path of its gradient")
    return LinkedHop(forward, backward, sent_gradient)


def validate_header(header: UpdateHeader, hops: Sequence[LinkedHop]) -> None:
    """Raise ProtocolError if header claims a newer version or fewer dependencies than hops have."""
    version = min(hop.backward.version for hop in hops)
    if header.version > version:
        raise ProtocolError(f"update {header.sequence} has version={header.version}, but a hop has version={version}")
    omitted_ids = set(unpack_ids(merge_ids([hop.backward.path for hop in hops]))) - set(unpack_ids(header.dependencies))
    if omitted_ids:
        raise ProtocolError(f"update {header.sequence} omits its dependency on node {min(omitted_ids)}")
