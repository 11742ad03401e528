"""The first stage's source of microbatches."""

import asyncio
import math
import time
from collections import deque

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.session_messages import Leases, RequestLeases
from swarmpipe.protocol.work import Ticket
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.pipeline.hops import Pipeline
from swarmpipe.worker.pipeline.open_hop import OpenHop
from swarmpipe.worker.pipeline.routing import Window
from swarmpipe.worker.work_items import Hop

MAX_LOCAL_QUEUE = 2  # microbatches, so that a slow first-stage replica does not fill its window with its own queue
MIN_BUFFER_STEPS = 0.15  # bounds the supervisor's requests a step from each replica
POLL_INTERVAL_S = 0.1
RETRY_DELAY_S = 0.3


class Feeder:
    def __init__(self, context: ReplicaContext, pipeline: Pipeline) -> None:
        self.context = context
        self.pipeline = pipeline
        self.window = Window(context.config.stage_count, context.config.queue_factor, context.config.max_window_size)
        self._leases: deque[tuple[Ticket, bytes]] = deque()

    async def run(self) -> None:
        self.context.tasks.spawn(self._refill_leases())
        while True:
            if not await self.pipeline.changes.wait_until(self._can_start, POLL_INTERVAL_S):
                continue
            ticket, tokens = self._leases.popleft()
            self.pipeline.changes.notify()
            is_recent = ticket.lease_step >= self.context.saved_step - 1 and self.context.will_be_fresh(
                ticket.lease_step
            )
            if is_recent and ticket.batch_id not in self.pipeline.open_hops:
                path = pack_ids([self.context.node_id])
                open_hop = OpenHop(
                    Hop(ticket.batch_id, tokens, hash_bytes(tokens), ticket.lease_step, path), ticket, []
                )
                self.context.tasks.spawn(self._observe_hop(open_hop, self.pipeline.start_hop(open_hop)))

    def _can_start(self) -> bool:
        pipeline = self.pipeline
        return (
            pipeline.is_accepting
            and bool(self._leases)
            and bool(pipeline.router.successors)
            and len(pipeline.open_hops) < self.window.size
            and pipeline.queued_count < MAX_LOCAL_QUEUE
            and self.context.endpoint.get_upload_backlog_s() <= max(0.02, MAX_LOCAL_QUEUE * pipeline.service_s)
        )

    async def _observe_hop(self, open_hop: OpenHop, task: asyncio.Task[bool]) -> None:
        is_accumulated, now = await task, time.monotonic()
        if not open_hop.is_lost:
            superseded_time = self.context.commit_times.get(open_hop.hop.version + 1, now)
            self.pipeline.return_delays.samples.append(now - min(open_hop.start_time, superseded_time))
        if is_accumulated:
            self.window.record_completion(open_hop.queue_s, open_hop.service_s, len(self.pipeline.open_hops) + 1)
            self.context.events.emit_verbose(
                "microbatch",
                latency_s=round(now - open_hop.start_time, 3),
                queue_s=round(open_hop.queue_s, 3),
                service_s=round(open_hop.service_s, 3),
                window=round(self.window.size, 1),
            )

    def _count_needed_leases(self) -> int:
        """Buffer only what covers the supervisor's round trip, because a lease ages the gradient like a weight does."""
        rate = self.window.size / self.pipeline.router.round_trip.value
        buffer_s = max(3 * self.context.session.round_trip.value, MIN_BUFFER_STEPS * self.context.view.step_interval_s)
        target = min(64, 1 + math.ceil(rate * buffer_s))
        return target - len(self._leases) if self.pipeline.is_accepting and len(self._leases) <= 0.6 * target else 0

    async def _refill_leases(self) -> None:
        while True:
            if not await self.pipeline.changes.wait_until(self._count_needed_leases, POLL_INTERVAL_S):
                continue
            try:
                reply = await self.context.session.call(RequestLeases(self._count_needed_leases()), Leases)
            except UnavailableError:
                await asyncio.sleep(RETRY_DELAY_S)
                continue
            self._leases.extend(reply.batches)
            self.pipeline.changes.notify()
