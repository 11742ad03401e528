"""The life cycle of a microbatch at one replica: admission, forward pass, claim or exchange, and backward pass."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from swarmpipe.protocol import hop_rules
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.peer_messages import Abort, Backward, Forward, ForwardSegment, HopStatus, Repair
from swarmpipe.protocol.session_messages import Claim, ClaimRepair, ClaimReply, ReleaseHop
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Grant, Receipt
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.worker.pipeline import hop_inputs
from swarmpipe.worker.pipeline.effects import SUPERVISOR_TIMEOUT_S, Call, JobKind, JobResult, Reply, Send
from swarmpipe.worker.pipeline.exchange import Exchange
from swarmpipe.worker.pipeline.gradient_sender import GradientSender
from swarmpipe.worker.pipeline.open_hop import EXCHANGE_PHASES, OpenHop, PassProgress, Phase
from swarmpipe.worker.pipeline.scheduler import Scheduler
from swarmpipe.worker.pipeline.state import MAX_SEND_ATTEMPTS, PipelineState
from swarmpipe.worker.pipeline.streams import Streams

MAX_QUEUED_COUNT = 24
MAX_UNREPORTED_LOSSES = 4096
# The limit of the open claims times their latency. A round's messages queue behind them at a busy supervisor.
MAX_CLAIM_BACKLOG_S = 4.0


class HopLifeCycle:
    """on_invalid_tensor gets the signer of a tensor that cannot be decoded, and the reason."""

    def __init__(
        self,
        state: PipelineState,
        exchange: Exchange,
        scheduler: Scheduler,
        on_invalid_tensor: Callable[[int, str], None],
    ) -> None:
        self.losses: list[tuple[int, float]] = []  # by batch id, until the next heartbeat
        self.streams = Streams(state, scheduler)
        self.gradient_sender = GradientSender(state)
        self._state = state
        self._exchange = exchange
        self._scheduler = scheduler
        self._on_invalid_tensor = on_invalid_tensor
        # Of recent batches. A replayed one would enter an update twice, for which admission refuses all its hops.
        self._lease_steps: dict[int, int] = {}
        self._granted_lease_steps: dict[int, int] = {}  # of those with a backward pass; a repair may follow any other
        self._claim_times: list[float] = []  # of the unanswered claims, oldest first
        self._failed_claims: list[OpenHop] = []  # These wait for their retry_time.

    @property
    def has_free_slot(self) -> bool:
        state = self._state
        queued_count = len(state.queued_hops) + len(self._failed_claims)
        is_full = queued_count >= MAX_QUEUED_COUNT or self._get_claim_backlog_s() > MAX_CLAIM_BACKLOG_S
        return state.can_open_hop and not is_full and not state.replica.has_session_expired

    def handle_forward_segment(self, sender_id: int, message: ForwardSegment) -> None:
        state = self._state
        if open_hop := self.streams.find_partial_hop(sender_id, message):
            self.streams.add_segment(open_hop.forward, message)
        elif message.segment_index == 0 and self.streams.accepts_segments(sender_id):
            contacts = hop_inputs.read_permits(state.replica, sender_id, message.permits)
            if self.has_free_slot:
                hop = hop_inputs.read_first_segment(state.replica, contacts, message)
                open_hop = OpenHop(hop, message.ticket, state.now, contacts, message.permits[0])
                self.streams.add_segment(open_hop.forward, message)
                self.start_hop(open_hop)

    def handle_forward(self, sender_id: int, public_key: bytes, message: Forward, request: object) -> None:
        if not message.segment_index:
            if open_hop := self._read_hop(sender_id, public_key, message, request):
                self.start_hop(open_hop)
        elif open_hop := self.streams.find_partial_hop(sender_id, message):
            self._complete_activation(open_hop, public_key, message, request)
        else:  # A sender repeats the last segment after a timeout, and its first copy may have arrived meanwhile.
            earlier = self._state.open_hops.get(message.ticket.batch_id)
            is_repeated = earlier is not None and earlier.hop.upstream == message.receipt
            self._state.effects.append(Reply(request, self._state.create_ack(is_repeated)))

    def handle_repair(self, sender_id: int, public_key: bytes, message: Repair, request: object) -> None:
        """This replica lacks the key of the gradient's signer, so its supervisor verifies that signature."""
        state, backward = self._state, message.backward
        receipt = backward.receipt.read(Receipt)
        if receipt.stage_index != state.layout.stage_index + 1:
            raise ProtocolError(f"stage {state.layout.stage_index} got a repair from stage {receipt.stage_index}")
        grant, gradient = hop_inputs.read_gradient(state.replica, backward, receipt)
        hop_rules.validate_attempt(grant, message.forward.receipt.read(Receipt))
        claim = ClaimRepair(backward.grant.body, backward.receipt)
        if state.replica.node_id in unpack_ids(grant.path):
            self._handle_relayed_gradient(sender_id, backward, gradient, claim, request)
        elif (open_hop := self._read_hop(sender_id, public_key, message.forward, request)) and self._admit_hop(
            open_hop, is_repair=True
        ):
            self._send_claim(open_hop, claim, partial(self._handle_repair_grant, open_hop, backward.receipt, gradient))

    def handle_backward(self, sender_id: int, public_key: bytes, message: Backward) -> None:
        state, receipt = self._state, message.receipt.verify(Receipt, public_key)
        if message.receipt.signer_id != sender_id:
            raise ProtocolError(f"node {sender_id} sent the gradient of node {message.receipt.signer_id}")
        whole = Backward(
            message.grant, message.receipt, self.streams.join_gradient(sender_id, receipt.batch_id, message)
        )
        grant, gradient = hop_inputs.read_gradient(state.replica, whole, receipt)
        open_hop, distance = self.get_open_hop(receipt.batch_id), receipt.stage_index - state.layout.stage_index
        self._validate_gradient(open_hop, grant, receipt)
        if open_hop.phase not in EXCHANGE_PHASES:
            return
        if distance == 2:
            self._exchange.handle_orphan(open_hop, whole)
        else:
            self._accept_gradient(open_hop, message, gradient)

    def handle_query(self, batch_id: int) -> None:
        """Release a hop that this replica has dropped, or that an earlier process of its node has forwarded."""
        if batch_id not in self._state.open_hops and batch_id not in self._granted_lease_steps:
            self._state.effects.append(
                Call(None, ReleaseHop(batch_id), type(None), SUPERVISOR_TIMEOUT_S, lambda _: None)
            )

    def retry_claims(self) -> None:
        for open_hop in list(self._failed_claims):
            if self._state.now < open_hop.retry_time:
                self._state.request_tick(open_hop.retry_time)
            else:
                self._failed_claims.remove(open_hop)
                self._claim_batch(open_hop)

    def get_open_hop(self, batch_id: int) -> OpenHop:
        if (open_hop := self._state.open_hops.get(batch_id)) is None:
            raise UnavailableError(f"batch {batch_id} is not open here")
        return open_hop

    def get_status(self, batch_id: int) -> HopStatus:
        if (open_hop := self._state.open_hops.get(batch_id)) is None:
            return HopStatus("absent")
        return HopStatus("partial" if open_hop.is_partial else "complete")

    def start_hop(self, open_hop: OpenHop) -> None:
        state = self._state
        if not self._admit_hop(open_hop):
            return
        self._scheduler.add_hop(open_hop)
        self._scheduler.reserve_hop(open_hop)
        if not state.layout.is_last:
            state.set_phase(open_hop, Phase.FORWARD)
            self._exchange.request_loads(open_hop)
        elif open_hop.is_partial:
            state.set_phase(open_hop, Phase.RECEIVING)
        else:
            self._claim_batch(open_hop)

    def handle_closed_hop(self, open_hop: OpenHop, is_lost: bool) -> None:
        self._scheduler.remove_hop(open_hop)
        if open_hop in self._failed_claims:
            self._failed_claims.remove(open_hop)
        if open_hop.is_partial:
            self.streams.record_activation(open_hop.return_contacts[0].node_id, is_abandoned=True)

    def handle_job_result(self, kind: JobKind, open_hop: OpenHop, result: JobResult | Exception) -> None:
        if isinstance(result, Exception):
            return self._fail_job(open_hop, result)
        progress = open_hop.forward if kind == "forward" else open_hop.backward
        progress.run_s += result.run_s
        open_hop.cpu_s += result.cpu_s
        self._state.statistics.add_job_times(result.run_s, result.cpu_s)
        if kind == "recompute":
            open_hop.recomputed_count += 1
        elif kind == "probe":
            self._record_loss(open_hop, result.output.loss)
            self._state.drop_hop(open_hop, "probe")
        else:
            self._add_output(kind, open_hop, progress, result)

    def forget_stale_batches(self) -> None:
        oldest_step = self._state.replica.saved_step - self._state.config.pipeline.max_staleness
        self._lease_steps = {batch_id: step for batch_id, step in self._lease_steps.items() if step >= oldest_step}
        self._granted_lease_steps = {
            key: step for key, step in self._granted_lease_steps.items() if step >= oldest_step
        }

    def _validate_gradient(self, open_hop: OpenHop, grant: Grant, receipt: Receipt) -> None:
        """Raise UnavailableError unless receipt belongs to this attempt, in one of the next two stages."""
        state, distance = self._state, receipt.stage_index - self._state.layout.stage_index
        if (forward := open_hop.hop.forward) is None or distance not in (1, 2):
            raise UnavailableError(f"batch {receipt.batch_id} awaits no gradient of stage {receipt.stage_index} here")
        try:
            hop_rules.validate_attempt(grant, forward.receipt, receipt if distance == 1 else None)
            hop_rules.validate_assignment(grant, state.layout.stage_index, state.replica.node_id)
        except hop_rules.AttemptMismatchError as error:
            raise UnavailableError(str(error)) from error

    def _accept_gradient(self, open_hop: OpenHop, message: Backward, gradient: Blob) -> None:
        state, version = self._state, message.receipt.read(Receipt).version
        if not message.segment_index:
            self.streams.begin_gradient(open_hop)
        is_harmful = version < state.get_min_version(open_hop)
        if is_harmful and state.is_expiring(version):  # No update may name it, so nothing else would match it.
            state.rejections.add_false_receipt(message.receipt)
        self._exchange.record_gradient(open_hop, message.receipt.signer_id, is_harmful)
        hop_inputs.attach_gradient(open_hop.hop, message.grant, message.receipt, gradient)
        self._start_backward(open_hop)

    def _handle_relayed_gradient(
        self, sender_id: int, message: Backward, gradient: Blob, claim: ClaimRepair, request: object
    ) -> None:
        """The predecessor got this hop's gradient, because the successor could not reach this replica."""
        state, receipt = self._state, message.receipt.read(Receipt)
        open_hop = self.get_open_hop(receipt.batch_id)
        if open_hop.return_contacts[0].node_id != sender_id or open_hop.relay_count > MAX_SEND_ATTEMPTS:
            raise UnavailableError(f"node {sender_id} may not relay the gradient of batch {receipt.batch_id}")
        self._validate_gradient(open_hop, message.grant.read(Grant), receipt)

        def handle_reply(reply: ClaimReply | UnavailableError) -> None:
            if open_hop.phase in EXCHANGE_PHASES and isinstance(reply, ClaimReply) and reply.grant:
                self._accept_gradient(open_hop, replace(message, segment_index=0), gradient)
            state.effects.append(Reply(request, state.create_ack(open_hop.phase not in EXCHANGE_PHASES)))

        if open_hop.phase in EXCHANGE_PHASES:
            open_hop.relay_count += 1
            state.effects.append(Call(None, claim, ClaimReply, SUPERVISOR_TIMEOUT_S, handle_reply))
        else:
            state.effects.append(Reply(request, state.create_ack(True)))

    def _read_hop(self, sender_id: int, public_key: bytes, message: Forward, request: object) -> OpenHop | None:
        """Return None, with a refusal, if no slot is free."""
        state = self._state
        contacts = hop_inputs.read_permits(state.replica, sender_id, message.permits)
        if not self.has_free_slot:
            state.effects.append(Reply(request, state.create_ack(False)))
            return None
        hop = hop_inputs.read_forward(state.replica, contacts, public_key, message)
        return OpenHop(hop, message.ticket, state.now, contacts, message.permits[0], request)

    def _complete_activation(self, open_hop: OpenHop, public_key: bytes, message: Forward, request: object) -> None:
        """The ticket fixes the tokens, and the segments were hashed into the root, so only the path can differ."""
        hop, chunks = open_hop.hop, self.streams.join_activation(open_hop, message)
        whole = replace(message, chunks=chunks)
        valid = hop_inputs.read_forward(self._state.replica, open_hop.return_contacts, public_key, whole)
        if (valid.path, valid.version) != (hop.path, hop.version):
            raise UnavailableError(f"the activation of batch {hop.batch_id} continues another attempt")
        hop.upstream, hop.input, open_hop.request = valid.upstream, valid.input, request
        hop.path_signatures = valid.path_signatures
        self._record_activation(open_hop)
        if self._state.layout.is_last:
            self._claim_batch(open_hop)

    def _record_activation(self, open_hop: OpenHop) -> None:
        open_hop.forward.inputs, open_hop.forward.input_count = [], self._state.config.pipeline.sequence_chunk_count
        self._lease_steps[open_hop.batch_id] = open_hop.ticket.lease_step
        for contact in open_hop.return_contacts[:1]:
            self.streams.record_activation(contact.node_id, is_abandoned=False)

    def _admit_hop(self, open_hop: OpenHop, is_repair: bool = False) -> bool:
        """An obsolete hop is acknowledged and aborted, since a failure would make its sender avoid this replica."""
        state, hop = self._state, open_hop.hop
        earlier = state.open_hops.get(hop.batch_id)
        lease_steps = self._granted_lease_steps if is_repair else self._lease_steps
        if earlier and earlier.is_partial:  # its sender, or a node before that, has failed or started again
            state.drop_hop(earlier, "dropped_upstream")
        elif earlier or lease_steps.get(hop.batch_id, -1) >= open_hop.ticket.lease_step:
            state.answer_request(open_hop)
            if hop.upstream and not (earlier and earlier.hop.upstream == hop.upstream):
                state.effects.append(Send(open_hop.return_contacts[0], Abort(hop.batch_id, is_repair)))
            return False
        state.open_hops[hop.batch_id] = open_hop
        open_hop.forward.ready_time = open_hop.backward.ready_time = state.now
        if not open_hop.is_partial:
            self._record_activation(open_hop)
        if state.replica.depends_on_flagged(hop.path):
            state.drop_hop(open_hop, "flagged_dependency")
        elif not state.replica.will_be_fresh(hop.version):
            state.drop_hop(open_hop, "stale")
        return open_hop.phase is Phase.NEW

    def _claim_batch(self, open_hop: OpenHop) -> None:
        assert open_hop.hop.upstream is not None
        claim = Claim(open_hop.ticket, open_hop.hop.upstream, open_hop.hop.path_signatures)
        self._send_claim(open_hop, claim, partial(self._handle_grant, open_hop))

    def _send_claim(self, open_hop: OpenHop, claim: Claim | ClaimRepair, on_result: partial[None]) -> None:
        def handle_reply(reply: ClaimReply | UnavailableError) -> None:
            self._claim_times.remove(send_time)
            on_result(reply)

        self._claim_times.append(send_time := self._state.now)
        self._state.set_phase(open_hop, Phase.CLAIMING)
        self._state.answer_request(open_hop)
        self._state.effects.append(Call(None, claim, ClaimReply, SUPERVISOR_TIMEOUT_S, handle_reply))

    def _get_claim_backlog_s(self) -> float:
        state, times = self._state, self._claim_times
        return len(times) * max(state.replica.supervisor_round_trip_s, state.now - times[0]) if times else 0.0

    def _handle_grant(self, open_hop: OpenHop, reply: ClaimReply | UnavailableError) -> None:
        if open_hop.phase is Phase.CLOSED:
            return
        open_hop.gradient_time = self._state.now
        if isinstance(reply, UnavailableError):  # A failover ends the open calls, and the next supervisor can grant.
            if self._state.schedule_retry(open_hop):
                self._failed_claims.append(open_hop)
            else:
                self._state.drop_hop(open_hop, str(reply))
        elif reply.is_probe:
            self._state.set_phase(open_hop, Phase.BACKWARD)
            open_hop.is_probe = True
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
            self.streams.begin_gradient(open_hop)
            self._start_backward(open_hop)

    def _start_backward(self, open_hop: OpenHop) -> None:
        self._state.set_phase(open_hop, Phase.BACKWARD)
        self._granted_lease_steps[open_hop.batch_id] = open_hop.ticket.lease_step
        open_hop.backward.inputs, open_hop.backward.input_count = [], self._state.config.pipeline.sequence_chunk_count

    def _fail_job(self, open_hop: OpenHop, error: Exception) -> None:
        """A substitute decodes the tensors of two nodes at once, and from a third, so it blames none."""
        hop = open_hop.hop
        has_sender = hop.forward or (
            open_hop.return_contacts and not hop.downstream
        )  # the first stage's tokens have none
        if isinstance(error, ProtocolError) and has_sender:
            sender_id = hop.downstream.signer_id if hop.downstream else open_hop.gradient_sender_id
            if sender_id := sender_id if hop.forward else open_hop.return_contacts[0].node_id:
                self._on_invalid_tensor(sender_id, str(error))
        self._state.drop_hop(open_hop, str(error), is_lost=not isinstance(error, UnavailableError))

    def _add_output(self, kind: JobKind, open_hop: OpenHop, progress: PassProgress, result: JobResult) -> None:
        state = self._state
        if not progress.outputs:
            # Waiting for a shared core counts as queueing: more microbatches in flight would only lengthen it.
            ready_time = progress.ready_time if kind == "forward" else open_hop.gradient_time
            open_hop.queue_s += max(0.0, state.now - ready_time - result.cpu_s)
        progress.outputs.append(result.output.chunks)
        if len(progress.outputs) == state.config.pipeline.sequence_chunk_count:
            progress.outputs = []
            self._scheduler.remove_hop(open_hop)
            (self._finish_forward if kind == "forward" else self._finish_backward)(open_hop, result)
        elif kind == "forward":
            self._exchange.stream_activation(open_hop, result.output.version)
        elif not state.layout.is_first:
            self.gradient_sender.stream_gradient(open_hop)

    def _finish_forward(self, open_hop: OpenHop, result: JobResult) -> None:
        open_hop.is_kept = result.output.is_kept
        self._state.statistics.forward_time.add(open_hop.forward.run_s)
        self._state.answer_request(open_hop)
        self._exchange.send_activation(open_hop)

    def _finish_backward(self, open_hop: OpenHop, result: JobResult) -> None:
        state, backward = self._state, open_hop.hop.backward
        assert backward is not None
        state.statistics.backward_time.add(open_hop.backward.run_s)
        state.statistics.cpu_time.add(open_hop.cpu_s + state.statistics.accumulate_time.value)
        backlog_s = 0.0 if state.layout.is_first else state.replica.get_upload_backlog_s()
        state.statistics.queue_time.add(open_hop.queue_s + backlog_s)
        if state.layout.is_last:
            self._record_loss(open_hop, backward.receipt.loss)
        if state.layout.is_first:
            state.close_hop(open_hop)
        else:
            self.gradient_sender.return_gradient(open_hop)

    def _record_loss(self, open_hop: OpenHop, loss: float) -> None:
        if len(self.losses) < MAX_UNREPORTED_LOSSES:
            self.losses.append((open_hop.batch_id, loss))
