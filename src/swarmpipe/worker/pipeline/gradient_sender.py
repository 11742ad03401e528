"""Returns each gradient to the predecessor or, if that fails, to the node before it, which starts a repair."""

import math
from collections import deque
from dataclasses import dataclass

from msgspec.structs import replace

from swarmpipe.compression.segments import get_segment
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Backward, BackwardSegment
from swarmpipe.runtime.averages import DurationAverage
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.pipeline.effects import Call, Send
from swarmpipe.worker.pipeline.open_hop import OpenHop, Phase
from swarmpipe.worker.pipeline.routing import MIN_TIMEOUT_S
from swarmpipe.worker.pipeline.state import MAX_SEND_ATTEMPTS, CheckResult, PipelineState

RETAINED_GRADIENT_COUNT = 4

Attempts = list[tuple[Contact, Backward]]


@dataclass(eq=False, slots=True)
class ReturnedGradient:
    """An acknowledged gradient, which the predecessor may not have passed on yet."""

    batch_id: int
    contacts: list[Contact]  # the predecessor, then its predecessor
    message: Backward
    ack_time: float
    check_time: float = math.inf  # of the next CheckHop to the predecessor


class GradientSender:
    def __init__(self, state: PipelineState) -> None:
        self._state = state
        self._returned: deque[ReturnedGradient] = deque(maxlen=RETAINED_GRADIENT_COUNT)
        self._undelivered: dict[OpenHop, Backward] = {}  # These hops are closed, and wait for their retry_time.
        self._latency = DurationAverage(state.initial_latency_s)

    def stream_gradient(self, open_hop: OpenHop) -> None:
        outputs = open_hop.backward.outputs
        message = BackwardSegment(open_hop.batch_id, outputs[-1], len(outputs) - 1)
        self._state.effects.append(Send(open_hop.return_contacts[0], message))

    def return_gradient(self, open_hop: OpenHop) -> None:
        state, hop = self._state, open_hop.hop
        assert hop.backward is not None and hop.backward.output is not None and hop.grant is not None
        state.set_phase(open_hop, Phase.RETURNING)
        state.statistics.gradient_size.add(hop.backward.output.byte_count)
        open_hop.retry_count = 0
        chunks = list(map(bytes, hop.backward.output.chunks))
        message = Backward(hop.grant, hop.backward.signed_receipt, chunks)
        attempts = [(contact, message) for contact in open_hop.return_contacts]
        if index := state.config.pipeline.sequence_chunk_count - 1:
            last_segment = replace(message, chunks=get_segment(state.config, chunks, 0), segment_index=index)
            attempts.insert(0, (open_hop.return_contacts[0], last_segment))
        self._send_gradient(open_hop, attempts)

    def resend_gradients(self, predecessor_id: int) -> None:
        """A predecessor that has disconnected may have lost gradients in its queue, so its own one gets them."""
        for returned in [item for item in self._returned if item.contacts[0].node_id == predecessor_id]:
            self._resend_gradient(returned)

    def retry_gradients(self) -> None:
        """A stall or a partition can end while the earlier stages still hold the microbatch."""
        for open_hop, message in list(self._undelivered.items()):
            if self._state.now < open_hop.retry_time:
                self._state.request_tick(open_hop.retry_time)
            else:
                del self._undelivered[open_hop]
                self._check_receiver(open_hop, [(contact, message) for contact in open_hop.return_contacts], 0)
        for returned in self._returned:
            if self._state.now < returned.check_time:
                self._state.request_tick(returned.check_time)
            else:
                self._check_predecessor(returned)

    def _retain_gradient(self, open_hop: OpenHop, message: Backward, receiver: Contact) -> None:
        """A silent failure closes no connection, so a predecessor is checked until its long backward pass has ended."""
        returned = ReturnedGradient(open_hop.batch_id, open_hop.return_contacts, message, self._state.now)
        self._returned.append(returned)
        if self._state.config.pipeline.has_long_passes and receiver in returned.contacts[:-1]:
            self._schedule_check(returned)

    def _schedule_check(self, returned: ReturnedGradient) -> None:
        returned.check_time = self._state.now + max(MIN_TIMEOUT_S, self._state.now - returned.ack_time)
        self._state.request_tick(returned.check_time)

    def _check_predecessor(self, returned: ReturnedGradient) -> None:
        def handle_result(result: CheckResult) -> None:
            if result == "complete":
                self._schedule_check(returned)
            elif result == "unknown" and returned in self._returned:
                self._resend_gradient(returned)

        returned.check_time = math.inf
        self._state.check_hop(returned.contacts[0], returned.batch_id, handle_result)

    def _resend_gradient(self, returned: ReturnedGradient) -> None:
        self._returned.remove(returned)
        self._state.effects += [Send(contact, returned.message) for contact in returned.contacts[1:]]

    def _send_gradient(self, open_hop: OpenHop, attempts: Attempts, send_count: int = 1) -> None:
        state, send_time, backlog_s = self._state, self._state.now, self._state.replica.get_upload_backlog_s()
        contact, message = attempts[0]
        open_hop.upload_count += 1
        upload_s = backlog_s + sum(map(len, message.chunks)) / state.replica.get_upload_rate()

        def handle_reply(error: UnavailableError | None) -> None:
            if error is None:
                self._latency.add(state.now - send_time)
                self._retain_gradient(open_hop, attempts[-1][1], contact)
                state.statistics.link_time.add(max(0.0, state.now - send_time - upload_s))
                self._close_hop(open_hop)
            elif not message.segment_index and send_count < MAX_SEND_ATTEMPTS:
                self._check_receiver(open_hop, attempts, send_count)
            elif len(attempts) > 1:
                self._send_gradient(open_hop, attempts[1:])
            else:
                self._close_hop(open_hop)

        timeout_s = max(MIN_TIMEOUT_S, 5 * self._latency.value) + backlog_s
        state.effects.append(Call(contact, message, type(None), timeout_s, handle_reply))

    def _check_receiver(self, open_hop: OpenHop, attempts: Attempts, send_count: int) -> None:
        """Repeat the gradient to a node that still holds the hop: a contribution may have overtaken it."""
        contact, message = attempts[0]

        def handle_result(result: CheckResult) -> None:
            if result == "complete":
                self._send_gradient(open_hop, attempts, send_count + 1)
            elif len(attempts) == 1:
                self._close_hop(open_hop)
                may_retry = result == "unknown" and open_hop.upload_count < MAX_SEND_ATTEMPTS
                if may_retry and self._state.schedule_retry(open_hop):
                    self._undelivered[open_hop] = message
            elif open_hop.retry_count:
                self._check_receiver(open_hop, attempts[1:], 0)
            else:
                self._send_gradient(open_hop, attempts[1:])

        self._state.check_hop(contact, open_hop.batch_id, handle_result)

    def _close_hop(self, open_hop: OpenHop) -> None:
        if open_hop.phase is not Phase.CLOSED:
            self._state.close_hop(open_hop)
