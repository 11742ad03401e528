"""Model microbatches: leases, forward and backward hops with queueing and link delay, claims and substitutes."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, NamedTuple

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.work import Receipt, Ticket
from swarmpipe.runtime.errors import UnavailableError

if TYPE_CHECKING:
    from swarmpipe.testbed.simulation.replica import ModelReplica

FORWARD_SHARE = 0.25  # of a hop's compute
MAX_QUEUED_HOPS = 6
MAX_LEASE_COUNT = 2
RETURN_SAMPLE_COUNT = 8


class Microbatch(NamedTuple):
    ticket: Ticket
    token_digest: bytes
    start_time: float  # virtual
    version: int
    path: tuple[int, ...]  # the forward hops, then substitutes


class ModelPipeline:
    def __init__(self, replica: "ModelReplica") -> None:
        self.successor_ids: list[int] = []
        self.busy_until = 0.0
        self.return_delays: deque[float] = deque(maxlen=RETURN_SAMPLE_COUNT)
        self._replica = replica
        self._world = world = replica.world
        config = world.config
        tensor_bytes = get_nominal_size(config, is_gradient=False)
        self._upload_s = tensor_bytes / world.settings.upload_rate
        self._open_tickets: dict[Ticket, None] = {}  # those that this process has sent forward
        if replica.layout.is_first:
            replica.process.spawn(self._feed_microbatches())

    def handle_wiring(self, wiring: messages.Wiring) -> None:
        self.successor_ids = [contact.node_id for contact in wiring.successors]

    def handle_forward(self, microbatch: Microbatch) -> None:
        replica = self._replica
        backlog_s = self.busy_until - self._world.scheduler.now
        if not replica.is_able or backlog_s > MAX_QUEUED_HOPS * replica.machine.service_s:
            return
        if replica.layout.is_last:
            replica.process.spawn(self._claim_batch(microbatch))
        else:
            self._compute_pass(FORWARD_SHARE, self._send_forward, microbatch, (*microbatch.path, replica.node_id))

    def handle_backward(self, microbatch: Microbatch, is_substitute: bool) -> None:
        replica = self._replica
        is_expected = microbatch.ticket in self._open_tickets or not self._world.settings.has_worker_filters
        self._open_tickets.pop(microbatch.ticket, None)
        if replica.is_able and (is_expected or is_substitute):
            path = (*microbatch.path, replica.node_id) if is_substitute else microbatch.path
            self._compute_pass(1 - FORWARD_SHARE, self._accumulate_gradient, microbatch, path)

    def _compute_pass(
        self, share: float, on_done: Callable[[Microbatch], None], source: Microbatch, path: tuple[int, ...]
    ) -> None:
        replica, now = self._replica, self._world.scheduler.now
        self.busy_until = max(self.busy_until, now) + share * replica.machine.service_s
        result = Microbatch(
            source.ticket, source.token_digest, source.start_time, min(source.version, replica.step), path
        )
        replica.process.call_later(self.busy_until - now + self._upload_s, on_done, result)

    async def _feed_microbatches(self) -> None:
        replica, world = self._replica, self._world
        period_s = replica.machine.service_s / world.settings.utilization
        count = min(MAX_LEASE_COUNT, max(1, round(replica.view.step_interval_s / 2 / period_s)))
        while replica.is_active:
            next_time = replica.process.time() + count * period_s
            if replica.is_able and self.successor_ids:
                with contextlib.suppress(UnavailableError):
                    leases = await replica.session.call(messages.RequestLeases(count), messages.Leases)
                    for index, (ticket, tokens) in enumerate(leases.batches):
                        start_time = world.scheduler.now + index * period_s
                        microbatch = Microbatch(ticket, hash_bytes(tokens), start_time, ticket.lease_step, ())
                        replica.process.call_later(index * period_s, self.handle_forward, microbatch)
            await asyncio.sleep(next_time - replica.process.time())

    def _choose_peer(self, node_ids: Sequence[int], stage_index: int) -> "ModelReplica | None":
        """Return the less loaded of two random peers. A failure is detected at once, in place of a timeout."""
        replica, world = self._replica, self._world
        peers = []
        first_index = int(world.random.random() * len(node_ids))
        for offset in range(len(node_ids)):
            peer = world.replicas.get(node_ids[first_index - offset])
            if peer and peer.stage_index == stage_index and peer.is_reachable_from(replica):
                peers.append(peer)
                if len(peers) == 2:
                    return peer if peer.pipeline.busy_until < peers[0].pipeline.busy_until else peers[0]
        return peers[0] if peers else None

    def _send_forward(self, microbatch: Microbatch) -> None:
        replica, network = self._replica, self._world.network
        self._open_tickets[microbatch.ticket] = None
        while (
            oldest := next(iter(self._open_tickets))
        ).lease_step < microbatch.version - self._world.config.max_staleness - 1:
            del self._open_tickets[oldest]
        # A lost acknowledgement makes the sender retry with another successor, so two attempts run.
        for _ in range(1 + (self._world.random.random() < network.duplicate_rate)):
            if peer := self._choose_peer(self.successor_ids, replica.stage_index + 1):
                network.transmit(replica.process, peer.process, peer.pipeline.handle_forward, microbatch)

    async def _claim_batch(self, microbatch: Microbatch) -> None:
        replica, (ticket, token_digest, _, version, path) = self._replica, microbatch
        receipt = Receipt(
            ticket.batch_id, len(path) - 1, False, version, pack_ids(path), token_digest, version, b"", b"", b"", b""
        )
        signed_receipt = self._world.replicas[path[-1]].machine.signer.sign(receipt)
        reply = await replica.session.call(messages.Claim(ticket, signed_receipt), messages.ClaimReply)
        if reply.grant or not (reply.is_probe or self._world.settings.has_worker_filters):
            self._compute_pass(1 - FORWARD_SHARE, self._accumulate_gradient, microbatch, (*path, replica.node_id))

    def _accumulate_gradient(self, microbatch: Microbatch) -> None:
        replica, world = self._replica, self._world
        if replica.is_active and replica.is_usable(microbatch.version, microbatch.path):
            replica.gradients.append(microbatch)
        if replica.layout.is_first:
            age_s = world.scheduler.now - microbatch.start_time
            superseded_time = replica.commit_times.get(microbatch.version + 1, replica.process.time())
            self.return_delays.append(max(age_s, replica.process.time() - superseded_time))
            return
        stage_index = replica.stage_index - 1
        peer = self._choose_peer([microbatch.path[stage_index]], stage_index)
        is_substitute = peer is None and stage_index > 0
        if is_substitute:
            sender = world.replicas[microbatch.path[stage_index - 1]]
            peer = self._choose_peer(sender.pipeline.successor_ids, stage_index) if sender.process.is_alive else None
        if peer:
            world.network.transmit(
                replica.process, peer.process, peer.pipeline.handle_backward, microbatch, is_substitute
            )
