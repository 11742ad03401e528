"""Connects a replica's PipelineMachine to the network, the compute thread and the clock."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from swarmpipe.protocol.contact import COORDINATORS, WORKERS
from swarmpipe.protocol.peer_messages import (
    Abort,
    Backward,
    BackwardSegment,
    CheckHop,
    Forward,
    ForwardSegment,
    GetLoad,
    Message,
    Repair,
)
from swarmpipe.protocol.session_messages import FlowControl, ProbePeers, QueryHop, Wiring
from swarmpipe.protocol.work import MAX_UPDATE_HOPS
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.transport.endpoint import Connection, Priority
from swarmpipe.worker.compute import Job, JobTimes, Urgency
from swarmpipe.worker.context import Handlers, ReplicaContext
from swarmpipe.worker.link_probe import handle_probe_request
from swarmpipe.worker.pipeline.effects import (
    Call,
    Connect,
    Effect,
    Emit,
    JobResult,
    ReleasePass,
    Reply,
    RunJob,
    Send,
    SyncPass,
)
from swarmpipe.worker.pipeline.machine import PipelineMachine
from swarmpipe.worker.pipeline.open_hop import OpenHop
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.work_items import JobOutput, Pass

TENSOR_MESSAGE_TYPES = (Forward, ForwardSegment, Backward, BackwardSegment, Repair)
MIN_TICK_DELAY_S = 0.001  # the event loop rounds its timers to this
# A file system commits concurrent fsyncs as one group. Long passes use one thread, so that their files share weights.
SYNC_THREAD_COUNT = 32


class Pipeline:
    def __init__(self, context: ReplicaContext, trainer: Trainer) -> None:
        self.context = context
        self.trainer = trainer
        self.machine = PipelineMachine(context, random.Random(), time.monotonic())
        self.state = self.machine.state
        self.handlers: Handlers = {
            **dict.fromkeys((Forward, Repair, GetLoad, CheckHop), (self.handle_request, WORKERS)),
            **dict.fromkeys((Backward, Abort), (self.handle_message, WORKERS)),
            **dict.fromkeys((ForwardSegment, BackwardSegment), (self.handle_message, WORKERS)),
            **dict.fromkeys((Wiring, FlowControl, QueryHop), (self.handle_message, COORDINATORS)),
            ProbePeers: (partial(handle_probe_request, context), COORDINATORS),
        }
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf
        self._is_stopped = False
        self._other_job_lock = asyncio.Lock()
        thread_count = 1 if context.config.pipeline.has_long_passes else SYNC_THREAD_COUNT
        self._sync_executor = ThreadPoolExecutor(thread_count, "evidence")
        context.announce_other_job = self.announce_other_job

    def handle_message(self, connection: Connection, message: Message, request: object = None) -> None:
        peer = connection.peer
        self.apply_effects(
            self.machine.handle_message(peer.node_id, peer.public_key, message, time.monotonic(), request)
        )

    def handle_request(self, connection: Connection, message: Message) -> Message | asyncio.Future[Message]:
        reply: asyncio.Future[Message] = asyncio.get_running_loop().create_future()
        self.handle_message(connection, message, reply)
        return reply.result() if reply.done() else reply

    def handle_rejection(self, sender_id: int, reason: str) -> None:
        self.apply_effects(self.machine.handle_rejection(sender_id, reason, time.monotonic()))

    def handle_disconnection(self, node_id: int) -> None:
        self.apply_effects(self.machine.handle_disconnection(node_id, time.monotonic()))

    def set_accepting(self, is_accepting: bool) -> None:
        previous = self.state.is_accepting, self.state.can_open_hop
        self.state.is_accepting, self.state.max_open_count = is_accepting, self._count_free_hops()
        if previous != (is_accepting, self.state.can_open_hop):
            self._tick()

    @contextlib.asynccontextmanager
    async def announce_other_job(self) -> AsyncIterator[None]:
        """Admit one long job besides the passes at a time. Predecessors see its load meanwhile."""
        async with self._other_job_lock:
            self.machine.scheduler.has_other_job = True
            try:
                yield
            finally:
                self.machine.scheduler.has_other_job = False

    def stop(self) -> None:
        """Return the unanswered microbatches to their senders, and execute no further effect."""
        self._is_stopped = True
        for open_hop in self.state.open_hops.values():
            self.execute_effect(Reply(open_hop.request, self.state.create_ack(False)))

    def apply_effects(self, effects: list[Effect]) -> None:
        if self._is_stopped:
            return
        for effect in effects:
            self.execute_effect(effect)
        self.context.compute.core_time.set_idle_cause(self.machine.scheduler.get_idle_cause())
        if self.state.wake_time < self._timer_time:
            if self._timer:
                self._timer.cancel()
            self._timer_time = self.state.wake_time
            delay_s = max(MIN_TICK_DELAY_S, self._timer_time - time.monotonic())
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timer)

    def execute_effect(self, effect: Effect) -> None:
        context = self.context
        match effect:
            case Emit():
                (context.events.emit_verbose if effect.is_verbose else context.events.emit)(
                    effect.event, **effect.fields
                )
            case Call():
                context.tasks.spawn_service(self._send_call(effect))
            case RunJob():
                self._submit_job(effect)
            case SyncPass():
                context.tasks.spawn_service(self._sync_pass(effect))
            case Reply(request=asyncio.Future() as future) if not future.done():
                future.set_result(effect.result)
            case Send():
                context.endpoint.send(effect.contact, effect.message, self._get_priority(effect.message))
            case Connect():
                context.tasks.spawn(context.endpoint.connect(effect.contact))
            case ReleasePass():
                self.trainer.release_pass(effect.hop)

    def _handle_timer(self) -> None:
        self._timer, self._timer_time = None, math.inf
        self.context.tasks.call_service(self._tick)

    def _tick(self) -> None:
        self.apply_effects(self.machine.tick(time.monotonic()))

    async def _send_call(self, call: Call) -> None:
        result: Any
        try:
            if call.contact is None:
                result = await self.context.session.call(call.message, call.reply_type, call.timeout_s)
            else:
                result = await self.context.endpoint.call(
                    call.contact, call.message, call.reply_type, call.timeout_s, self._get_priority(call.message)
                )
        except UnavailableError as error:
            result = error.with_traceback(None)
        self.apply_effects(self.machine.complete(call, result, time.monotonic()))

    def _submit_job(self, job: RunJob) -> None:
        hop = job.open_hop.hop if job.open_hop else None
        run = partial(self.trainer.run_job, job.kind, hop, job.segment_index, job.chunks)
        kind = "backward" if job.kind in ("recompute", "accumulate") else job.kind
        on_result = partial(self.context.tasks.call_service, self._complete_job, job)
        should_repeat = self._has_partial_gradient if job.kind == "accumulate" else bool
        urgency = Urgency.SCREEN if hop and self.state.is_expiring(hop.version) else Urgency.PASS
        self.context.compute.submit(Job(urgency, kind, run, on_result, lambda: self._is_stopped, should_repeat))

    async def _sync_pass(self, effect: SyncPass) -> None:
        context = self.context

        def sync_evidence() -> float | OSError:
            start_time = time.monotonic()
            try:
                context.evidence.sync_pass(context.config, effect.hop, effect.result)
            except OSError as error:
                return error.with_traceback(None)
            return time.monotonic() - start_time

        outcome = await asyncio.get_running_loop().run_in_executor(self._sync_executor, sync_evidence)
        self.apply_effects(self.machine.complete(effect, outcome, time.monotonic()))

    def _has_partial_gradient(self) -> bool:
        """The scheduler needs a result only when a hop's last slice has freed its buffer."""
        return bool(self.trainer.deferred_job_count % max(1, self.state.config.pipeline.weight_gradient_slice_count))

    def _complete_job(self, job: RunJob, output: JobOutput | Exception, times: JobTimes) -> None:
        result: JobResult | Exception
        is_pass = job.kind in ("forward", "backward")
        completed = self._record_pass(job.kind, job.open_hop) if job.open_hop and is_pass else None
        unsynced_pass = completed if completed and completed.output else None
        if isinstance(output, UnavailableError | ProtocolError | FloatingPointError | OSError):
            result = output.with_traceback(None)
        elif isinstance(output, Exception):
            raise output
        else:
            result = JobResult(*times, self.trainer.deferred_job_count, output, unsynced_pass)
        self.state.max_open_count = self._count_free_hops()
        self.apply_effects(self.machine.complete(job, result, time.monotonic()))

    def _count_free_hops(self) -> int:
        return MAX_UPDATE_HOPS - len(self.trainer.hops) - len(self.trainer.salvaged_hops)

    def _record_pass(self, event: str, open_hop: OpenHop) -> Pass | None:
        """Return the pass after its last segment. It can enter an update even if its sync fails."""
        hop = open_hop.hop
        result = hop.forward if event == "forward" else hop.backward
        if result:
            self.context.evidence.retain_pass(self.context.config, hop, result)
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
        return result

    def _get_priority(self, message: Message) -> Priority:
        return self.context.tensor_priority if isinstance(message, TENSOR_MESSAGE_TYPES) else Priority.CONTROL
