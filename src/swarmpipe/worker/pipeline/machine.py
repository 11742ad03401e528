"""The pipeline of one replica as a state machine: each input returns the effects that its driver must execute."""

import math
import random

from swarmpipe.protocol import hop_rules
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
from swarmpipe.protocol.session_messages import FlowControl, PipelineReport, QueryHop, Wiring
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.worker.pipeline import hop_inputs
from swarmpipe.worker.pipeline.effects import Call, Effect, Reply, RunJob, SyncPass
from swarmpipe.worker.pipeline.exchange import Exchange
from swarmpipe.worker.pipeline.feeder import Feeder
from swarmpipe.worker.pipeline.hops import HopLifeCycle
from swarmpipe.worker.pipeline.scheduler import Scheduler
from swarmpipe.worker.pipeline.state import PipelineState, ReplicaView


class PipelineMachine:
    """After each input, the driver arranges a call of tick at state.wake_time."""

    def __init__(self, replica: ReplicaView, generator: random.Random, now: float) -> None:
        self.state = state = PipelineState(replica, generator, now)
        self.exchange = Exchange(state)
        self.scheduler = Scheduler(state)
        self.hops = HopLifeCycle(state, self.exchange, self.scheduler, self._record_rejection)
        self.feeder = Feeder(state, self.hops) if state.layout.is_first else None
        self.scheduler.on_result, state.estimate_wait_s = self.hops.handle_job_result, self.scheduler.estimate_wait_s
        state.on_close = [part.handle_closed_hop for part in (self.hops, self.feeder) if part]

    def handle_message(
        self, sender_id: int, public_key: bytes, message: Message, now: float, request: object = None
    ) -> list[Effect]:
        """A Reply effect answers each message whose reply is not None. An exception is a refusal."""
        self.state.now = now
        try:
            return self._dispatch_message(sender_id, public_key, message, request)
        except ProtocolError as error:
            if isinstance(message, Forward | Backward | Repair):
                self._keep_false_receipts(sender_id, message)
            if hop_inputs.may_have_other_settings(self.state.replica, message):
                raise UnavailableError(f"the sender may have other settings: {error}") from error
            raise

    def handle_rejection(self, sender_id: int, reason: str, now: float) -> list[Effect]:
        """Any handler of this replica has refused a message of sender_id as invalid."""
        self.state.now = now
        self._record_rejection(sender_id, reason)
        return self._advance()

    def handle_disconnection(self, node_id: int, now: float) -> list[Effect]:
        self.state.now = now
        self.hops.gradient_sender.resend_gradients(node_id)
        return self._advance()

    def complete(self, effect: Call | RunJob | SyncPass, result: object, now: float) -> list[Effect]:
        self.state.now = now
        effect.on_result(result)  # type: ignore[arg-type]
        return self._advance()

    def tick(self, now: float) -> list[Effect]:
        """Also due after a change of state.is_accepting or of the replica's view."""
        self.state.now, self.state.wake_time = now, math.inf
        self.exchange.expire_hops()
        self.hops.streams.expire_streams()
        self.hops.retry_claims()
        self.hops.gradient_sender.retry_gradients()
        return self._advance()

    def create_report(self, now: float) -> PipelineReport:
        state, round_trip = self.state, (self.feeder or self.state.router).round_trip
        state.now = now
        state.router.recover_successors(now, state.replica.view.step_interval_s)
        self.hops.forget_stale_batches()
        return PipelineReport(
            queue_s=state.statistics.queue_time.value,
            busy_s=state.statistics.cpu_time.value and max(state.statistics.cpu_time.value, state.upload_s),
            round_trip_s=round_trip.value if round_trip.sample_count else 0.0,
            failures=self.exchange.take_failures(),
            upload_rate=min(state.replica.get_upload_rate(), 1e15),
            false_receipts=self.state.rejections.take_false_receipts(),
            core_wait_share=state.statistics.core_wait_share,
        )

    def _dispatch_message(self, sender_id: int, public_key: bytes, message: Message, request: object) -> list[Effect]:
        is_refused = self.state.rejections.is_refused(sender_id, self.state.replica.saved_step)
        match message:
            case GetLoad() | Forward() | Repair() if is_refused:
                return [Reply(request, self.state.create_ack(False))]
            case ForwardSegment() if is_refused:
                return []
            case ForwardSegment():
                self.hops.handle_forward_segment(sender_id, message)
            case BackwardSegment():
                self.hops.streams.handle_gradient_segment(sender_id, message)
            case GetLoad():
                return [Reply(request, self.state.create_ack(self.hops.has_free_slot))]
            case Forward():
                self.hops.handle_forward(sender_id, public_key, message, request)
            case Repair():
                self.hops.handle_repair(sender_id, public_key, message, request)
            case Backward():
                self.hops.handle_backward(sender_id, public_key, message)
            case Abort():
                self.exchange.handle_abort(sender_id, message)
            case CheckHop():
                return [Reply(request, self.hops.get_status(message.batch_id))]
            case QueryHop():
                self.hops.handle_query(message.batch_id)
            case Wiring():
                self.exchange.handle_wiring(message)
            case FlowControl() if self.feeder:
                self.feeder.handle_flow_control(message)
        return self._advance()

    def _keep_false_receipts(self, sender_id: int, message: Forward | Backward | Repair) -> None:
        """Keep a receipt that proves an offense, or that of a gradient, which its signer's update can contradict."""
        for part in (message.forward, message.backward) if isinstance(message, Repair) else (message,):
            signed = part.receipt
            is_possible = hop_rules.is_receipt_possible(signed, self.state.config.model.stage_count)
            if signed.signer_id == sender_id and (isinstance(message, Backward) or not is_possible):
                self.state.rejections.add_false_receipt(signed)

    def _record_rejection(self, sender_id: int, reason: str) -> None:
        """Only counts that are powers of two are logged, so that a peer cannot fill the disk."""
        if (count := self.state.rejections.add_rejection(sender_id, self.state.replica.saved_step)).bit_count() == 1:
            self.state.emit("message_rejected", sender_id=sender_id, count=count, reason=reason[:200])
        self.state.router.record_rejection(sender_id, self.state.now)

    def _advance(self) -> list[Effect]:
        self.exchange.route_hops()
        if self.feeder:
            self.feeder.feed_pipeline()
        self.scheduler.start_jobs()
        effects, self.state.effects = self.state.effects, []
        return effects
