"""Sends activations to successors and gradients to predecessors, with retries and repair."""

import time
from collections.abc import Callable, Collection

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.protocol.peer_messages import Backward, CheckHop, Forward, ForwardAck, Repair
from swarmpipe.protocol.session_messages import Wiring
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.transport.endpoint import Connection, Priority
from swarmpipe.transport.errors import CallTimeoutError
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.pipeline.open_hop import OpenHop
from swarmpipe.worker.pipeline.routing import MIN_TIMEOUT_S, MovingAverage, Router, Successor

MAX_SEND_ATTEMPTS = 6
CHECK_TIMEOUT_S = 1.5


class HopLostError(UnavailableError):
    """No gradient can return, because a node failed. Plain UnavailableError means that it is not needed."""


class Exchange:
    """release_slot is called once a hop has a successor. changes is notified when a successor may have become free."""

    def __init__(
        self, context: ReplicaContext, router: Router, changes: Notifier, release_slot: Callable[[OpenHop], None]
    ) -> None:
        self.context = context
        self.router = router
        self.changes = changes
        self._release_slot = release_slot
        self._return_latency = MovingAverage(max(0.6, context.config.step_interval_s / 20))
        config, layout = context.config, context.layout
        self._activation_size = MovingAverage(0 if layout.is_last else get_nominal_size(config, is_gradient=False))
        self._gradient_size = MovingAverage(0 if layout.is_first else get_nominal_size(config, is_gradient=True))

    @property
    def hop_upload_bytes(self) -> float:
        return self._activation_size.value + self._gradient_size.value

    @property
    def _gradient_timeout_s(self) -> float:
        """Giving up on a gradient that could still be fresh would turn a burst of queueing into lost work."""
        return max(
            self.router.gradient_timeout_s, self.context.config.max_staleness * self.context.view.step_interval_s
        )

    def handle_wiring(self, connection: Connection, message: Wiring) -> None:
        for contact in message.successors:
            if contact.node_id not in self.router.successors:
                self.context.tasks.spawn(self.context.endpoint.connect(contact))
        self.router.set_successors(message.successors)
        self.changes.notify()

    async def exchange_activation(self, open_hop: OpenHop) -> None:
        """Send the activation on, and wait until open_hop.gradient is set."""
        start_time = time.monotonic()
        message = self._create_forward(open_hop)
        successor = await self._send_forward(open_hop, message)
        deadline = time.monotonic() + self._gradient_timeout_s
        is_repaired = False
        while open_hop.gradient is None:
            has_reply = await open_hop.changes.wait_until(
                lambda: open_hop.gradient or open_hop.orphan or open_hop.abort, deadline - time.monotonic()
            )
            if not has_reply:
                self.router.record_failure(successor, time.monotonic())
                self.router.round_trip.add(1.5 * self.router.round_trip.value)
                raise HopLostError("gradient_timeout")
            orphan, abort, open_hop.orphan, open_hop.abort = open_hop.orphan, open_hop.abort, None, None
            if orphan and not is_repaired and not await self._is_held_by(successor, open_hop) and not open_hop.gradient:
                is_repaired = True
                successor = await self._send_repair(open_hop, Repair(message, orphan))
            elif abort and abort.is_failure:
                self.router.record_loss(successor)
                raise HopLostError("lost_downstream")
            elif abort and (is_repaired or len(open_hop.successor_ids) == 1):  # an earlier attempt may still return
                raise UnavailableError("dropped_downstream")
        self.router.record_gradient(successor, time.monotonic() - start_time)

    def _create_forward(self, open_hop: OpenHop) -> Forward:
        result = open_hop.hop.forward
        assert result is not None and result.output is not None
        chunks = list(map(bytes, result.output.chunks))
        self._activation_size.add(result.output.byte_count)
        return_contacts = [self.context.contact, *open_hop.return_contacts[:1]]
        return Forward(open_hop.ticket, open_hop.hop.tokens, result.signed_receipt, chunks, return_contacts)

    async def _wait_for_successor(self, open_hop: OpenHop, excluded_ids: Collection[int]) -> Successor:
        start_time, session = time.monotonic(), self.context.session
        while session.has_expired or not (successor := self.router.choose_successor(time.monotonic(), excluded_ids)):
            if time.monotonic() - start_time > self._gradient_timeout_s:
                raise HopLostError("no_successor")
            await self.changes.wait(0.2)
        open_hop.queue_s += time.monotonic() - start_time + self.context.endpoint.get_upload_backlog_s()
        open_hop.successor_ids.append(successor.contact.node_id)
        self.context.events.emit_verbose(
            "routed", batch_id=open_hop.hop.batch_id, successor_id=successor.contact.node_id
        )
        return successor

    async def _send_forward(self, open_hop: OpenHop, message: Forward) -> Successor:
        """A refusal is backpressure, so only failures count as attempts."""
        failure_count, deadline = 0, time.monotonic() + self._gradient_timeout_s
        while failure_count < MAX_SEND_ATTEMPTS and time.monotonic() < deadline:
            successor = await self._wait_for_successor(open_hop, self.context.flagged_ids)
            self._release_slot(open_hop)
            send_time = time.monotonic()
            successor.send_times.append(send_time)
            timeout_s = successor.timeout_s + self.context.endpoint.get_upload_backlog_s()
            try:
                ack = await self.context.endpoint.call(
                    successor.contact, message, ForwardAck, timeout_s, Priority.TENSOR
                )
            except UnavailableError as error:
                if isinstance(error, CallTimeoutError) and await self._is_held_by(successor, open_hop):
                    successor.latency.add(time.monotonic() - send_time)
                    return successor  # it is only busy, and a second copy would waste the path's work
                self.router.record_failure(successor, time.monotonic())
                if open_hop.gradient or open_hop.orphan:
                    return successor
                failure_count += 1
                continue
            finally:
                successor.send_times.remove(send_time)
                self.changes.notify()
            self.router.record_ack(successor, ack, send_time, time.monotonic())
            if ack.is_accepted:
                return successor
            open_hop.successor_ids.pop()
            open_hop.queue_s += time.monotonic() - send_time
        raise HopLostError("no_successor")

    async def _is_held_by(self, successor: Successor, open_hop: OpenHop) -> bool:
        """Return whether the gradient may still come through successor, in which case a retry would duplicate it."""
        try:
            await self.context.endpoint.call(
                successor.contact, CheckHop(open_hop.hop.batch_id), type(None), CHECK_TIMEOUT_S
            )
        except UnavailableError:
            return False
        return True

    async def _send_repair(self, open_hop: OpenHop, message: Repair) -> Successor:
        for _ in range(MAX_SEND_ATTEMPTS):
            substitute = await self._wait_for_successor(open_hop, {*self.context.flagged_ids, *open_hop.successor_ids})
            try:
                await self.context.endpoint.call(
                    substitute.contact, message, type(None), substitute.timeout_s, Priority.TENSOR
                )
            except UnavailableError:
                continue
            self.context.events.emit("repaired", batch_id=open_hop.hop.batch_id)
            return substitute
        raise HopLostError("no_substitute")

    async def return_gradient(self, open_hop: OpenHop) -> None:
        """Send the gradient to the predecessor or, if that fails, to the node that can find it a substitute."""
        hop, endpoint = open_hop.hop, self.context.endpoint
        assert hop.backward is not None and hop.backward.output is not None and hop.grant is not None
        backlog_s = endpoint.get_upload_backlog_s()
        chunks = list(map(bytes, hop.backward.output.chunks))
        self._gradient_size.add(hop.backward.output.byte_count)
        queue_s, service_s = min(open_hop.queue_s + backlog_s, 1e6), min(open_hop.service_s, 1e6)
        message = Backward(hop.grant, hop.backward.signed_receipt, chunks, queue_s, service_s)
        for contact in open_hop.return_contacts:
            send_time = time.monotonic()
            timeout_s = max(MIN_TIMEOUT_S, 5 * self._return_latency.value) + backlog_s
            try:
                await endpoint.call(contact, message, type(None), timeout_s, Priority.TENSOR)
            except UnavailableError:
                continue
            self._return_latency.add(time.monotonic() - send_time)
            return
