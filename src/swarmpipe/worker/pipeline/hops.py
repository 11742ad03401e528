"""The life cycle of a microbatch at one replica: admission, forward pass, claim or exchange, and backward pass."""

import asyncio
import random
import time

from swarmpipe.protocol.contact import COORDINATORS, WORKERS
from swarmpipe.protocol.peer_messages import Abort, Backward, CheckHop, Forward, ForwardAck, Repair
from swarmpipe.protocol.session_messages import Claim, ClaimReply, GetPublicKey, PublicKey, Wiring
from swarmpipe.protocol.work import Grant, Receipt
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.compute import Urgency
from swarmpipe.worker.context import Handlers, ReplicaContext
from swarmpipe.worker.pipeline.exchange import Exchange
from swarmpipe.worker.pipeline.hop_inputs import attach_gradient, read_forward, verify_gradient
from swarmpipe.worker.pipeline.open_hop import OpenHop
from swarmpipe.worker.pipeline.routing import MovingAverage, RecentQuantile, Router
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.work_items import Hop

MAX_QUEUED_COUNT = 24
MAX_OPEN_COUNT = 1024
MAX_UNREPORTED_LOSSES = 4096
RETURN_QUANTILE = 0.98


class Pipeline:
    def __init__(self, context: ReplicaContext, trainer: Trainer) -> None:
        self.context = context
        self.trainer = trainer
        config, layout = context.config, context.layout
        remaining_stage_count = config.stage_count - 1 - layout.stage_index
        self.router = Router(
            random.Random(),
            initial_latency_s=max(0.6, config.step_interval_s / 20),
            initial_round_trip_s=max(config.step_interval_s, 0.4 * remaining_stage_count),
        )
        self.open_hops: dict[int, OpenHop] = {}
        self.is_accepting = False
        self.queued_count = 0
        self.losses: list[tuple[int, float]] = []
        self.forward_time = MovingAverage(0.0, 0.05)
        self.backward_time = MovingAverage(0.0, 0.05)
        self.return_delays = RecentQuantile(RETURN_QUANTILE)  # first stage only
        self.changes = Notifier()  # of the successors' slots and of open_hops
        self._exchange = Exchange(context, self.router, self.changes, self._release_slot)
        self.handlers: Handlers = {
            Forward: (self.handle_forward, WORKERS),
            Backward: (self.handle_backward, WORKERS),
            Repair: (self.handle_repair, WORKERS),
            Abort: (self.handle_abort, WORKERS),
            CheckHop: (self.handle_check, WORKERS),
            Wiring: (self._exchange.handle_wiring, COORDINATORS),
        }

    @property
    def service_s(self) -> float:
        """The time of one hop on the busier of the compute thread and the uplink; 0 before the first."""
        if not self.backward_time.sample_count:
            return 0.0
        return max(self.forward_time.value + self.backward_time.value, self._upload_s)

    @property
    def _upload_s(self) -> float:
        return self._exchange.hop_upload_bytes / self.context.endpoint.get_upload_rate()

    @property
    def return_s(self) -> float:
        """How long after a commit gradients of the previous step still return to this first-stage replica."""
        if self.return_delays.samples or not self.context.layout.is_first:
            return self.return_delays.value
        return max((time.monotonic() - open_hop.start_time for open_hop in self.open_hops.values()), default=0.0)

    async def handle_forward(self, connection: Connection, message: Forward) -> ForwardAck:
        is_accepted = self._has_free_slot()
        if is_accepted:
            hop = read_forward(self.context, connection.peer, message)
            open_hop = OpenHop(hop, message.ticket, message.return_contacts)
            self.start_hop(open_hop)
            await open_hop.changes.wait_until(lambda: hop.forward or not open_hop.is_queued)
        return ForwardAck(is_accepted, len(self.open_hops), self.service_s)

    async def handle_repair(self, connection: Connection, message: Repair) -> None:
        context, backward = self.context, message.backward
        if not self._has_free_slot():
            raise UnavailableError("no slot is free for a repair")
        hop = read_forward(context, connection.peer, message.forward)
        reply = await context.session.call(GetPublicKey(backward.receipt.signer_id), PublicKey)
        verify_gradient(context, hop, backward, reply.key)
        self.start_hop(OpenHop(hop, message.forward.ticket, message.forward.return_contacts, gradient=backward))

    def handle_backward(self, connection: Connection, message: Backward) -> None:
        receipt = message.receipt.read(Receipt)
        open_hop = self._get_open_hop(receipt.batch_id)
        if message.receipt.signer_id != connection.peer.node_id or open_hop.hop.forward is None:
            raise ProtocolError(f"node {connection.peer.node_id} sent an unexpected gradient")
        if open_hop.gradient is None:
            is_orphan = receipt.stage_index == self.context.stage_index + 2
            verify_gradient(self.context, open_hop.hop, message, connection.peer.public_key, is_orphan)
            if is_orphan:
                open_hop.orphan = message
            else:
                open_hop.gradient = message
            open_hop.changes.notify()

    def handle_abort(self, connection: Connection, message: Abort) -> None:
        open_hop = self.open_hops.get(message.batch_id)
        if open_hop and open_hop.successor_ids[-1:] == [connection.peer.node_id]:
            open_hop.abort = message
            open_hop.changes.notify()

    def handle_check(self, connection: Connection, message: CheckHop) -> None:
        self._get_open_hop(message.batch_id)

    def start_hop(self, open_hop: OpenHop) -> asyncio.Task[bool]:
        if open_hop.hop.batch_id in self.open_hops:
            raise UnavailableError(f"batch {open_hop.hop.batch_id} is already open here")
        self.open_hops[open_hop.hop.batch_id] = open_hop
        self.queued_count += 1
        return self.context.tasks.spawn(self._run_hop(open_hop))

    def _has_free_slot(self) -> bool:
        if self.context.session.has_expired:
            return False
        return self.is_accepting and self.queued_count < MAX_QUEUED_COUNT and len(self.open_hops) < MAX_OPEN_COUNT

    def _get_open_hop(self, batch_id: int) -> OpenHop:
        if (open_hop := self.open_hops.get(batch_id)) is None:
            raise UnavailableError(f"batch {batch_id} is not open here")
        return open_hop

    def _release_slot(self, open_hop: OpenHop) -> None:
        self.queued_count -= open_hop.is_queued
        open_hop.is_queued = False
        open_hop.changes.notify()
        self.changes.notify()

    async def _run_hop(self, open_hop: OpenHop) -> bool:
        """Return whether the hop was accumulated."""
        hop = open_hop.hop
        try:
            if self.context.layout.is_last:
                await self._claim_batch(open_hop)
            else:
                if open_hop.gradient is None:
                    await self._run_forward(open_hop)
                    await self._exchange.exchange_activation(open_hop)
                assert open_hop.gradient is not None
                attach_gradient(self.context, hop, open_hop.gradient)
                open_hop.queue_s += open_hop.gradient.queue_s
                open_hop.service_s += open_hop.gradient.service_s
            await self._run_backward(open_hop)
        except (UnavailableError, ProtocolError, FloatingPointError, OSError) as error:
            self.trainer.kept_passes.remove(hop.batch_id)
            self.context.events.emit("hop_dropped", batch_id=hop.batch_id, reason=str(error)[:80])
            open_hop.is_lost = type(error) is not UnavailableError
            for contact in open_hop.return_contacts[:1]:
                self.context.endpoint.send(contact, Abort(hop.batch_id, open_hop.is_lost))
            return False
        else:
            self._release_slot(open_hop)
            if open_hop.return_contacts:
                await self._exchange.return_gradient(open_hop)
            return True
        finally:
            del self.open_hops[hop.batch_id]
            self._release_slot(open_hop)

    async def _run_forward(self, open_hop: OpenHop) -> None:
        hop = open_hop.hop
        if not self.context.will_be_fresh(hop.version):
            raise UnavailableError("stale")
        _, times = await self.context.compute.run_timed(Urgency.PASS, "forward", self.trainer.run_forward, hop)
        self.forward_time.add(times.run_s)
        open_hop.add_pass(times)
        open_hop.changes.notify()
        self.context.evidence.retain_hop(hop)
        self._emit_pass("forward", open_hop)

    async def _run_backward(self, open_hop: OpenHop) -> None:
        hop = open_hop.hop
        _, times = await self.context.compute.run_timed(Urgency.PASS, "backward", self.trainer.run_backward, hop)
        self.backward_time.add(times.run_s)
        open_hop.add_pass(times)
        open_hop.service_s += max(open_hop.cpu_s, self._upload_s)
        assert hop.backward is not None
        if hop.forward is None:
            self.context.evidence.retain_hop(hop)
        if self.context.layout.is_last:
            self._record_loss(hop, hop.backward.receipt.loss)
        self._emit_pass("backward", open_hop)

    def _emit_pass(self, event: str, open_hop: OpenHop) -> None:
        result = open_hop.hop.backward or open_hop.hop.forward
        if result and self.context.events.is_verbose:
            receipt = result.receipt
            self.context.events.emit(
                event,
                batch_id=receipt.batch_id,
                stage_index=receipt.stage_index,
                version=receipt.version,
                weights_step=receipt.weights_step,
                lease_step=open_hop.ticket.lease_step,
                path=receipt.path,
            )

    def _record_loss(self, hop: Hop, loss: float) -> None:
        if len(self.losses) < MAX_UNREPORTED_LOSSES:
            self.losses.append((hop.batch_id, loss))

    async def _claim_batch(self, open_hop: OpenHop) -> None:
        hop = open_hop.hop
        assert hop.upstream is not None
        # The claim's round trip is link delay, not queueing, so it occupies no slot.
        self._release_slot(open_hop)
        reply = await self.context.session.call(Claim(open_hop.ticket, hop.upstream), ClaimReply)
        if reply.is_probe:
            self._record_loss(hop, await self.context.compute.run(Urgency.PASS, "probe", self.trainer.run_probe, hop))
            raise UnavailableError("probe")
        if reply.grant is None:
            raise UnavailableError("claim_lost")
        hop.grant = reply.grant
        hop.version = min(hop.version, reply.grant.read(Grant).version)
        open_hop.is_queued = True
        self.queued_count += 1
