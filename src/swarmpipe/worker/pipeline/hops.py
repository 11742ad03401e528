"""The life cycle of a microbatch at one replica: admission, forward pass, claim or exchange, and backward pass."""

from collections.abc import Callable
from functools import partial

from swarmpipe.protocol import hop_rules
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.peer_messages import Abort, Backward, Forward, Repair
from swarmpipe.protocol.session_messages import Claim, ClaimRepair, ClaimReply
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Grant, Receipt
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.worker.pipeline import hop_inputs
from swarmpipe.worker.pipeline.effects import Call, JobKind, JobResult, Reply, RunJob, Send
from swarmpipe.worker.pipeline.exchange import Exchange
from swarmpipe.worker.pipeline.open_hop import EXCHANGE_PHASES, OpenHop, Phase
from swarmpipe.worker.pipeline.state import PipelineState

MAX_QUEUED_COUNT = 24
MAX_OPEN_COUNT = 1024
MAX_UNREPORTED_LOSSES = 4096
CLAIM_TIMEOUT_S = 5.0


class HopLifeCycle:
    """on_invalid_tensor gets the signer of a tensor that cannot be decoded, and the reason."""

    def __init__(self, state: PipelineState, exchange: Exchange, on_invalid_tensor: Callable[[int, str], None]) -> None:
        self.losses: list[tuple[int, float]] = []  # by batch id, until the next heartbeat
        self.predecessor_permits: dict[int, Signed] = {}  # the latest valid one of each sender
        self._state = state
        self._exchange = exchange
        self._on_invalid_tensor = on_invalid_tensor
        # Of recent batches. A replayed one would enter an update twice, for which admission refuses all its hops.
        self._lease_steps: dict[int, int] = {}

    def handle_forward(self, sender_id: int, public_key: bytes, message: Forward, request: object) -> None:
        if open_hop := self._read_hop(sender_id, public_key, message, request):
            self.start_hop(open_hop)

    def handle_repair(self, sender_id: int, public_key: bytes, message: Repair, request: object) -> None:
        """This replica lacks the key of the gradient's signer, so its supervisor verifies that signature."""
        state, backward = self._state, message.backward
        if (open_hop := self._read_hop(sender_id, public_key, message.forward, request)) is None:
            return
        receipt = backward.receipt.read(Receipt)
        if receipt.stage_index != state.layout.stage_index + 1:
            raise ProtocolError(f"stage {state.layout.stage_index} got a repair from stage {receipt.stage_index}")
        grant, gradient = hop_inputs.read_gradient(state.replica, backward, receipt)
        hop_rules.validate_attempt(grant, message.forward.receipt.read(Receipt))
        if self._admit_hop(open_hop):
            on_result = partial(self._handle_repair_grant, open_hop, backward.receipt, gradient)
            self._send_claim(open_hop, ClaimRepair(backward.grant.body, backward.receipt), on_result)

    def handle_backward(self, sender_id: int, public_key: bytes, message: Backward) -> None:
        state, receipt = self._state, message.receipt.verify(Receipt, public_key)
        if message.receipt.signer_id != sender_id:
            raise ProtocolError(f"node {sender_id} sent the gradient of node {message.receipt.signer_id}")
        grant, gradient = hop_inputs.read_gradient(state.replica, message, receipt)
        open_hop, distance = self.get_open_hop(receipt.batch_id), receipt.stage_index - state.layout.stage_index
        if (forward := open_hop.hop.forward) is None or distance not in (1, 2):
            raise UnavailableError(f"batch {receipt.batch_id} awaits no gradient of stage {receipt.stage_index} here")
        try:
            hop_rules.validate_attempt(grant, forward.receipt, receipt if distance == 1 else None)
            hop_rules.validate_assignment(grant, state.layout.stage_index, state.replica.node_id)
        except hop_rules.AttemptMismatchError as error:
            raise UnavailableError(str(error)) from error
        if open_hop.phase not in EXCHANGE_PHASES:
            return
        if distance == 2:
            return self._exchange.handle_orphan(open_hop, message)
        self._exchange.record_gradient(open_hop, sender_id, receipt.version < forward.receipt.version)
        hop_inputs.attach_gradient(open_hop.hop, message.grant, message.receipt, gradient)
        self._start_backward(open_hop)

    def get_open_hop(self, batch_id: int) -> OpenHop:
        if (open_hop := self._state.open_hops.get(batch_id)) is None:
            raise UnavailableError(f"batch {batch_id} is not open here")
        return open_hop

    def start_hop(self, open_hop: OpenHop) -> None:
        if not self._admit_hop(open_hop):
            return
        if self._state.layout.is_last:
            assert open_hop.hop.upstream is not None
            claim = Claim(open_hop.ticket, open_hop.hop.upstream)
            self._send_claim(open_hop, claim, partial(self._handle_grant, open_hop))
        else:
            self._state.set_phase(open_hop, Phase.FORWARD)
            self._run_job("forward", open_hop, self._finish_forward)

    def forget_stale_batches(self) -> None:
        oldest_step = self._state.replica.saved_step - self._state.config.max_staleness
        self._lease_steps = {batch_id: step for batch_id, step in self._lease_steps.items() if step >= oldest_step}

    def _read_hop(self, sender_id: int, public_key: bytes, message: Forward, request: object) -> OpenHop | None:
        """Return None, with a refusal, if no slot is free."""
        state = self._state
        contacts = hop_inputs.read_permits(state.replica, sender_id, message.permits)
        self.predecessor_permits[sender_id] = message.permits[0]
        is_full = len(state.queued_hops) >= MAX_QUEUED_COUNT or len(state.open_hops) >= MAX_OPEN_COUNT
        if is_full or not state.is_accepting or state.replica.has_session_expired:
            state.effects.append(Reply(request, state.create_ack(False)))
            return None
        hop = hop_inputs.read_forward(state.replica, contacts, public_key, message)
        return OpenHop(hop, message.ticket, state.now, contacts, message.permits[0], request)

    def _admit_hop(self, open_hop: OpenHop) -> bool:
        """An obsolete hop is acknowledged and aborted, since a failure would make its sender avoid this replica."""
        state, hop, lease_step = self._state, open_hop.hop, open_hop.ticket.lease_step
        earlier = state.open_hops.get(hop.batch_id)
        if earlier or self._lease_steps.get(hop.batch_id, -1) >= lease_step:
            state.answer_request(open_hop)
            if open_hop.return_contacts and not (earlier and earlier.hop.upstream == hop.upstream):
                state.effects.append(Send(open_hop.return_contacts[0], Abort(hop.batch_id, False)))
            return False
        state.open_hops[hop.batch_id], self._lease_steps[hop.batch_id] = open_hop, lease_step
        if state.replica.depends_on_flagged(hop.path):
            state.drop_hop(open_hop, "flagged_dependency")
        elif not state.replica.will_be_fresh(hop.version):
            state.drop_hop(open_hop, "stale")
        return open_hop.phase is Phase.NEW

    def _send_claim(self, open_hop: OpenHop, claim: Claim | ClaimRepair, on_result: partial[None]) -> None:
        self._state.set_phase(open_hop, Phase.CLAIMING)
        self._state.answer_request(open_hop)
        self._state.effects.append(Call(None, claim, ClaimReply, CLAIM_TIMEOUT_S, on_result))

    def _handle_grant(self, open_hop: OpenHop, reply: ClaimReply | UnavailableError) -> None:
        if isinstance(reply, UnavailableError):
            self._state.drop_hop(open_hop, str(reply))
        elif reply.is_probe:
            self._state.set_phase(open_hop, Phase.BACKWARD)
            self._run_job("probe", open_hop, self._finish_probe)
        elif reply.grant is None:
            self._state.drop_hop(open_hop, "claim_lost")
        else:
            open_hop.hop.grant = reply.grant
            open_hop.hop.version = min(open_hop.hop.version, reply.grant.read(Grant).version)
            self._start_backward(open_hop)

    def _handle_repair_grant(
        self, open_hop: OpenHop, signed_receipt: Signed, gradient: Blob, reply: ClaimReply | UnavailableError
    ) -> None:
        if isinstance(reply, UnavailableError) or reply.grant is None:
            self._state.drop_hop(open_hop, "repair_refused", is_lost=True)
        else:
            hop_inputs.attach_gradient(open_hop.hop, reply.grant, signed_receipt, gradient)
            self._start_backward(open_hop)

    def _start_backward(self, open_hop: OpenHop) -> None:
        self._state.set_phase(open_hop, Phase.BACKWARD)
        self._run_job("backward", open_hop, self._finish_backward)

    def _run_job(self, kind: JobKind, open_hop: OpenHop, on_success: Callable[[OpenHop, JobResult], None]) -> None:
        def handle_result(result: JobResult | Exception) -> None:
            if isinstance(result, Exception):
                return self._fail_job(open_hop, result)
            # Waiting for a shared core counts as queueing: more microbatches in flight would only lengthen it.
            open_hop.queue_s += result.queue_s + max(0.0, result.run_s - result.cpu_s)
            open_hop.cpu_s += result.cpu_s
            on_success(open_hop, result)

        self._state.effects.append(RunJob(kind, open_hop, handle_result))

    def _fail_job(self, open_hop: OpenHop, error: Exception) -> None:
        """A substitute decodes the tensors of two nodes at once, so it blames neither."""
        hop = open_hop.hop
        if isinstance(error, ProtocolError) and (hop.forward or not hop.downstream):
            source = hop.downstream or hop.upstream
            assert source is not None
            self._on_invalid_tensor(source.signer_id, str(error))
        self._state.drop_hop(open_hop, str(error), is_lost=not isinstance(error, UnavailableError))

    def _finish_forward(self, open_hop: OpenHop, result: JobResult) -> None:
        self._state.statistics.forward_time.add(result.run_s)
        self._state.answer_request(open_hop)
        self._exchange.send_activation(open_hop)

    def _finish_probe(self, open_hop: OpenHop, result: JobResult) -> None:
        self._record_loss(open_hop, result.loss)
        self._state.drop_hop(open_hop, "probe")

    def _finish_backward(self, open_hop: OpenHop, result: JobResult) -> None:
        state, backward = self._state, open_hop.hop.backward
        assert backward is not None
        state.statistics.backward_time.add(result.run_s)
        state.statistics.cpu_time.add(open_hop.cpu_s)
        backlog_s = 0.0 if state.layout.is_first else state.replica.get_upload_backlog_s()
        state.statistics.queue_time.add(open_hop.queue_s + backlog_s)
        if state.layout.is_last:
            self._record_loss(open_hop, backward.receipt.loss)
        if state.layout.is_first:
            state.close_hop(open_hop)
        else:
            self._exchange.return_gradient(open_hop)

    def _record_loss(self, open_hop: OpenHop, loss: float) -> None:
        if len(self.losses) < MAX_UNREPORTED_LOSSES:
            self.losses.append((open_hop.batch_id, loss))
