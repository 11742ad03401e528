"""Batch leases at the first stage's supervisor, and claims at the last stage's."""

from collections import Counter, deque

from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.session_messages import Claim, ClaimReply
from swarmpipe.protocol.work import Grant, Receipt, Ticket, extend_path, is_fresh, validate_forward_receipt
from swarmpipe.runlog.messages import BatchLease
from swarmpipe.runtime.errors import ProtocolError, UnavailableError

MIN_POOL_SIZE = 64
MAX_POOL_SIZE = 50_000


def create_ticket(secret: RunSecret, batch_id: int, lease_step: int, holder_id: int, token_digest: bytes) -> Ticket:
    tag = secret.derive("ticket", batch_id, lease_step, holder_id, token_digest)[:16]
    return Ticket(batch_id, lease_step, tag)


class LeasePool:
    """Batches that the log has leased to this supervisor. Those that it never issues are reissued by the log later.

    One node gets at most node_quota batches a step, which bounds the open leases while no step is saved.
    """

    def __init__(self, node_quota: int) -> None:
        self.step = -1
        self._node_quota = node_quota
        self._node_counts: Counter[int] = Counter()
        self._batch_ids: deque[int] = deque()
        self._issued_counts = [0, 0]  # in the previous step and in this one

    def count_needed(self, saved_step: int) -> int:
        """Return how many batches to lease now: about half a step's worth, once the pool is old or nearly empty."""
        size = min(MAX_POOL_SIZE, max(MIN_POOL_SIZE, max(self._issued_counts) // 2))
        return size if self.step < saved_step or len(self._batch_ids) < size // 2 else 0

    def add_lease(self, lease: BatchLease) -> None:
        if lease.step > self.step:
            self.step, self._issued_counts = lease.step, [self._issued_counts[1], 0]
            self._batch_ids.clear()
            self._node_counts.clear()
        if lease.step == self.step:
            self._batch_ids.extend(lease.batch_ids)

    def reset_quotas(self) -> None:
        self._node_counts.clear()

    def take_batches(self, node_id: int, count: int, saved_step: int) -> list[int]:
        if self.step < saved_step:
            return []
        count = min(count, len(self._batch_ids), self._node_quota - self._node_counts[node_id])
        self._issued_counts[1] += count
        self._node_counts[node_id] += count
        return [self._batch_ids.popleft() for _ in range(count)]


class ClaimTable:
    """The first claim of a lease wins. Claims only save work: admission enforces at most once without them."""

    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._claims: dict[int, tuple[Ticket, bytes]] = {}  # batch id -> ticket and path

    def handle_claim(self, node_id: int, claim: Claim) -> ClaimReply:
        stage, ticket = self._stage, claim.ticket
        if not stage.layout.is_last:
            raise UnavailableError(f"node {node_id} of stage {stage.stage_index} sent a claim; only the last stage may")
        if (signer := stage.state.nodes.get(claim.receipt.signer_id)) is None:
            raise ProtocolError(f"the claim of batch {ticket.batch_id} has a receipt of an unknown node")
        receipt = claim.receipt.verify(Receipt, signer.public_key)
        validate_forward_receipt(receipt, signer.node_id, stage.stage_index, receipt.token_digest)
        holder_id = unpack_ids(receipt.path)[0]
        if ticket != create_ticket(stage.secret, receipt.batch_id, ticket.lease_step, holder_id, receipt.token_digest):
            raise UnavailableError(f"the claim of batch {ticket.batch_id} has an invalid ticket")
        path, version = extend_path(receipt.path, node_id), min(receipt.version, ticket.lease_step)
        earlier = self._claims.get(ticket.batch_id)
        if (earlier and earlier[0].lease_step >= ticket.lease_step) or not self._is_fresh(version):
            return ClaimReply()
        self._claims[ticket.batch_id] = ticket, path
        if self.get_probe_index(ticket) is not None:
            return ClaimReply(is_probe=True)
        return ClaimReply(stage.secret.grant_signer.sign(Grant(ticket.batch_id, version, path, receipt.token_digest)))

    def get_probe_index(self, ticket: Ticket) -> int | None:
        return self._stage.secret.get_probe_index(ticket.batch_id, ticket.lease_step, self._stage.config.probe_rate)

    def find_claim(self, node_id: int, batch_id: int) -> tuple[Ticket, bytes] | None:
        claim = self._claims.get(batch_id)
        return claim if claim and unpack_ids(claim[1])[-1] == node_id else None

    def expire_claims(self) -> None:
        self._claims = {
            batch_id: claim for batch_id, claim in self._claims.items() if self._is_fresh(claim[0].lease_step)
        }

    def _is_fresh(self, version: int) -> bool:
        # This supervisor may apply a commit a moment after the first stage's supervisor does.
        step = self._stage.state.step
        return is_fresh(min(version, step), step, self._stage.config.max_staleness)
