"""Keeps a loss or a delay from counting against a successor that only relayed it; journal/fault-attribution.md.

A replica whose gradient is lost or late signs that for its predecessor, which presents the statement to its own
predecessor. A fault therefore counts only against the two ends of the edge on which it happened.
"""

from dataclasses import dataclass

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Abort, Backward, FaultProof
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import PERMIT_LIFETIME_STEPS, DownstreamFault, Receipt, SuccessorKeys, Ticket
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.worker.pipeline.effects import Send
from swarmpipe.worker.pipeline.open_hop import OpenHop
from swarmpipe.worker.pipeline.routing import Successor
from swarmpipe.worker.pipeline.state import PipelineState

MIN_SIGNED_DELAY_STEPS = 0.3  # or round trips, if those are longer; well below SUSPECT_DELAY_STEPS
MAX_DELAY_S = 1e6
MAX_STATEMENT_SIZE = 128  # bytes; a DownstreamFault has at most 64
MAX_LOSS_COUNT = 1024
RETENTION_STEPS = 4


@dataclass(slots=True)
class Loss:
    """A dropped hop. Timeouts expire in any order along a path, so a statement or a proof may arrive later."""

    successor: Successor
    ticket: Ticket
    min_version: int
    drop_step: int
    is_timeout: bool
    is_counted: bool  # against the successor, until its proof arrives
    predecessor: Contact | None  # until it has been sent a proof


class FaultAttribution:
    def __init__(self, state: PipelineState) -> None:
        self.successor_keys: Signed | None = None
        self._state = state
        self._router = state.router
        self._losses: dict[int, Loss] = {}  # by batch id, oldest first

    def record_gradient(self, open_hop: OpenHop, successor: Successor, message: Backward, is_harmful: bool) -> None:
        state, router = self._state, self._router
        min_delay_s = MIN_SIGNED_DELAY_STEPS * max(state.replica.view.step_interval_s, router.round_trip.value)
        if is_harmful or self._get_delay_s(open_hop) > min_delay_s:
            open_hop.fault_statement = self._sign_fault(open_hop, is_lost=is_harmful)
        open_hop.fault_proof = self._create_proof(message.statement)
        fault = self._read_proof(message.proof, successor, open_hop.ticket, state.get_min_version(open_hop))
        router.record_gradient(successor, state.now - open_hop.send_time, is_harmful, fault.delay_s if fault else 0.0)
        if is_harmful and fault and fault.is_lost:
            router.revert_loss(successor)

    def handle_timeout(self, open_hop: OpenHop) -> None:
        self._router.record_failure(open_hop.successors[-1], self._state.now)
        self._drop_hop(open_hop, "gradient_timeout", Abort(open_hop.batch_id, True), is_counted=True, is_timeout=True)
        self._router.round_trip.add(1.5 * self._router.round_trip.value)

    def handle_abort(self, open_hop: OpenHop, abort: Abort) -> None:
        state, successor = self._state, open_hop.successors[-1]
        fault = self._read_proof(abort.proof, successor, open_hop.ticket, state.get_min_version(open_hop))
        is_counted = False
        if open_hop.hop.version <= state.replica.saved_step - state.config.pipeline.max_staleness:
            self._router.record_late_drop(successor, state.now - open_hop.send_time - (fault.delay_s if fault else 0.0))
        elif not open_hop.is_repaired:
            self._router.record_loss(successor)
            is_counted = not (fault and fault.is_lost)
            if not is_counted:
                self._router.revert_loss(successor)
        # Otherwise an earlier attempt may still return.
        if abort.is_failure or open_hop.is_repaired or len(open_hop.successors) == 1:
            self._drop_hop(open_hop, "lost_downstream" if abort.is_failure else "dropped_downstream", abort, is_counted)

    def handle_late_abort(self, sender_id: int, abort: Abort) -> None:
        loss = self._losses.get(abort.batch_id)
        if loss is None or loss.successor.contact.node_id != sender_id:
            return
        if loss.is_counted and abort.proof:
            fault, loss.is_counted = self._read_proof(abort.proof, loss.successor, loss.ticket, loss.min_version), False
            if fault and fault.is_lost:
                self._router.revert_loss(loss.successor, loss.is_timeout)
        if loss.predecessor and (proof := self._create_proof(abort.statement)):
            self._state.effects.append(Send(loss.predecessor, Abort(abort.batch_id, loss.is_timeout, None, proof)))
            loss.predecessor = None

    def forget_old_losses(self) -> None:
        oldest_step = self._state.replica.saved_step - RETENTION_STEPS
        self._losses = {batch_id: loss for batch_id, loss in self._losses.items() if loss.drop_step >= oldest_step}

    def _drop_hop(
        self, open_hop: OpenHop, reason: str, abort: Abort, is_counted: bool, is_timeout: bool = False
    ) -> None:
        state, proof = self._state, self._create_proof(abort.statement)
        self._losses[open_hop.batch_id] = Loss(
            open_hop.successors[-1],
            open_hop.ticket,
            state.get_min_version(open_hop),
            state.replica.saved_step,
            is_timeout,
            is_counted,
            None if proof else next(iter(open_hop.return_contacts), None),
        )
        if len(self._losses) > MAX_LOSS_COUNT:
            del self._losses[next(iter(self._losses))]
        message = Abort(open_hop.batch_id, abort.is_failure, self._sign_fault(open_hop, is_lost=True), proof)
        state.drop_hop(open_hop, reason, abort.is_failure, message)

    def _get_delay_s(self, open_hop: OpenHop) -> float:
        return min(MAX_DELAY_S, max(0.0, self._state.now - open_hop.send_time - self._router.round_trip.value))

    def _sign_fault(self, open_hop: OpenHop, is_lost: bool) -> Signed | None:
        if (upstream := open_hop.hop.upstream) is None:
            return None
        ticket, version, delay_s = open_hop.ticket, upstream.read(Receipt).version, self._get_delay_s(open_hop)
        fault = DownstreamFault(ticket.batch_id, ticket.lease_step, upstream.signer_id, version, is_lost, delay_s)
        return self._state.replica.signer.sign(fault)

    def _create_proof(self, statement: Signed | None) -> FaultProof | None:
        """The size limit keeps a successor from spending this replica's uplink."""
        if statement is None or self.successor_keys is None or len(statement.body) > MAX_STATEMENT_SIZE:
            return None
        return FaultProof(statement, self.successor_keys)

    def _read_proof(
        self, proof: FaultProof | None, successor: Successor, ticket: Ticket, min_version: int
    ) -> DownstreamFault | None:
        """Return the fault if proof is valid and admitted. Below min_version, successor itself made the batch stale.

        An invalid proof is no offense, since successor relays the statement without verifying it.
        """
        if proof is None:
            return None
        replica, witness_id = self._state.replica, proof.statement.signer_id
        try:
            keys = proof.successor_keys.verify(SuccessorKeys, replica.grant_public_key)
            if witness_id not in keys.public_keys:
                return None
            fault = proof.statement.verify(DownstreamFault, keys.public_keys[witness_id])
        except ProtocolError:
            return None
        is_valid = (
            (fault.batch_id, fault.lease_step) == (ticket.batch_id, ticket.lease_step)
            and fault.sender_id == keys.node_id == successor.contact.node_id
            and fault.version >= min_version
            and keys.step + PERMIT_LIFETIME_STEPS >= replica.saved_step
        )
        return fault if is_valid and self._router.admit_proof(successor, witness_id, keys.public_keys) else None
