"""Sends activations to successors and awaits their gradients, with retries and repair."""

from functools import partial

from swarmpipe.compression.segments import get_segment
from swarmpipe.protocol import hop_rules
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.peer_messages import (
    Abort,
    Backward,
    Forward,
    ForwardAck,
    ForwardSegment,
    GetLoad,
    Repair,
)
from swarmpipe.protocol.session_messages import MAX_REPORTED_FAILURES, HopFailure, Wiring
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Grant
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.pipeline.effects import Call, Connect, Send
from swarmpipe.worker.pipeline.open_hop import EXCHANGE_PHASES, OpenHop, OriginalAttempt, Phase
from swarmpipe.worker.pipeline.routing import MIN_TIMEOUT_S, Successor
from swarmpipe.worker.pipeline.state import MAX_SEND_ATTEMPTS, CheckResult, PipelineState

MAX_EXTENSION_COUNT = 3
LATE_FRACTION = 0.5  # A gradient is late by this fraction of a round trip and a step.
ROUTING_POLL_S = 0.2  # a successor also becomes available when its avoidance ends


class Exchange:
    def __init__(self, state: PipelineState) -> None:
        self._state = state
        self._router = state.router
        self._failures: list[HopFailure] = []  # The next heartbeat reports these.
        self._permit: Signed | None = None
        self._tag_key = b""  # It arrives with the successors.
        self._routing_times: dict[OpenHop, float] = {}  # of the hops that wait for a successor, oldest first

    def handle_wiring(self, message: Wiring) -> None:
        added = [contact for contact in message.successors if contact.node_id not in self._router.successors]
        self._state.effects += map(Connect, added)
        self._router.set_successors(message.successors, message.shares)
        self._permit, self._tag_key = message.permit, message.tag_key

    def take_failures(self) -> list[HopFailure]:
        for open_hop in self._state.open_hops.values():
            if open_hop.phase is Phase.AWAITING and self._is_late(open_hop):
                self._report_failure(open_hop, open_hop.successors[-1])
        failures, self._failures = self._failures, []
        return failures

    def request_loads(self, open_hop: OpenHop) -> None:
        """Query the successors whose last acknowledgement is too old to route by, as it is when passes are long."""
        state = self._state
        if state.config.pipeline.has_long_passes:
            open_hop.candidates = self._router.sample_successors(state.now, state.replica.flagged_ids)
        self._query_successors(open_hop.candidates or self._list_outdated())
        self._query_successors(self._router.list_awaiting_query(state.now))

    def stream_activation(self, open_hop: OpenHop, version: int) -> None:
        """Send the latest output segment. If no successor takes the first, the whole activation is routed later."""
        state, hop, outputs = self._state, open_hop.hop, open_hop.forward.outputs
        can_route = len(outputs) == 1 and not open_hop.stream_permit and not state.replica.has_session_expired
        if can_route and (successor := self._choose_successor(open_hop, state.replica.flagged_ids)):
            self._assign_successor(open_hop, successor)
            open_hop.stream_permit = self._permit
        if open_hop.stream_permit:
            permits = self._list_permits(open_hop)
            message = ForwardSegment(
                open_hop.ticket, hop.tokens, hop.path, version, outputs[-1], permits, len(outputs) - 1
            )
            state.effects.append(Send(open_hop.successors[-1].contact, message))

    def send_activation(self, open_hop: OpenHop) -> None:
        self._extend_deadline(open_hop)
        self._queue_for_routing(open_hop)
        if open_hop.stream_permit:
            self._send_hop(open_hop)

    def handle_orphan(self, open_hop: OpenHop, message: Backward) -> None:
        if not open_hop.is_repaired:
            open_hop.orphan = message
            self._resolve_hop(open_hop)

    def handle_abort(self, sender_id: int, message: Abort) -> None:
        open_hop = self._state.open_hops.get(message.batch_id)
        if open_hop and open_hop.is_partial and open_hop.return_contacts[0].node_id == sender_id:
            self._state.drop_hop(open_hop, "dropped_upstream")
        elif open_hop and open_hop.successor_id == sender_id:
            open_hop.abort = message
            self._resolve_hop(open_hop)

    def record_gradient(self, open_hop: OpenHop, sender_id: int, is_harmful: bool) -> None:
        """is_harmful means that later stages lowered the version, which counts as a loss."""
        for successor in open_hop.successors:
            if successor.contact.node_id == sender_id and not open_hop.is_repaired:
                round_trip_s, self._router.timeout_count = self._state.now - open_hop.send_time, 0
                if is_harmful or self._is_late(open_hop):
                    self._report_failure(open_hop, successor)
                    self._router.round_trip.add(max(round_trip_s, self._router.round_trip.value))
                else:
                    self._router.record_gradient(successor, round_trip_s)
                return

    def route_hops(self) -> None:
        state = self._state
        for open_hop, routing_time in list(self._routing_times.items()):
            if open_hop.phase is Phase.ROUTING:
                excluded_ids = state.replica.flagged_ids
                if open_hop.is_repaired:
                    excluded_ids = excluded_ids.union(item.contact.node_id for item in open_hop.successors)
                is_wired = not state.replica.has_session_expired
                self._query_successors(self._list_outdated())
                if not is_wired or not (successor := self._choose_successor(open_hop, excluded_ids)):
                    state.request_tick(state.now + ROUTING_POLL_S)
                    continue
                open_hop.queue_s += state.now - routing_time
                self._assign_successor(open_hop, successor)
                self._send_hop(open_hop)
            del self._routing_times[open_hop]

    def expire_hops(self) -> None:
        state = self._state
        for open_hop in [item for item in state.open_hops.values() if item.phase in EXCHANGE_PHASES]:
            if open_hop.orphan:
                self._resolve_hop(open_hop)
            if open_hop.phase is Phase.CLOSED:
                continue
            if state.now < open_hop.deadline:
                state.request_tick(open_hop.deadline)
            elif open_hop.extension_count < MAX_EXTENSION_COUNT and state.replica.will_be_fresh(open_hop.hop.version):
                self._postpone_expiry(open_hop)
            elif open_hop.phase is Phase.ROUTING:
                state.drop_hop(open_hop, "no_substitute" if open_hop.is_repaired else "no_successor", is_lost=True)
            elif open_hop.phase is Phase.AWAITING:
                self._report_failure(open_hop, open_hop.successors[-1])
                self._router.timeout_count += 1
                state.drop_hop(open_hop, "gradient_timeout", is_lost=True)

    def _list_outdated(self) -> list[Successor]:
        """With a short heartbeat_timeout_s, the supervisor unwires a silent successor as soon, and no hop waits."""
        is_needed = self._state.config.membership.heartbeat_timeout_s > 2 * MIN_TIMEOUT_S
        outdated = self._router.list_outdated(self._state.now) if is_needed else []
        return outdated + self._router.list_awaiting_query(self._state.now)

    def _query_successors(self, successors: list[Successor]) -> None:
        state = self._state

        def handle_reply(successor: Successor, reply: ForwardAck | UnavailableError) -> None:
            successor.is_queried = False
            if isinstance(reply, UnavailableError):
                self._router.record_failure(successor, state.now)
            else:
                self._router.record_load(successor, reply, state.now)

        for successor in successors:
            if not successor.is_queried:
                successor.is_queried, on_result = True, partial(handle_reply, successor)
                state.effects.append(Call(successor.contact, GetLoad(), ForwardAck, MIN_TIMEOUT_S, on_result))

    def _choose_successor(self, open_hop: OpenHop, excluded_ids: frozenset[int]) -> Successor | None:
        candidates, open_hop.candidates = open_hop.candidates, []
        return self._router.choose_successor(self._state.now, excluded_ids, candidates)

    def _extend_deadline(self, open_hop: OpenHop) -> None:
        """Giving up on a gradient that could still be fresh would turn a burst of queueing into lost work."""
        state = self._state
        fresh_s = state.config.pipeline.max_staleness * state.replica.view.step_interval_s
        open_hop.deadline = state.now + max(self._router.gradient_timeout_s, fresh_s)
        state.request_tick(open_hop.deadline)

    def _postpone_expiry(self, open_hop: OpenHop) -> None:
        """A hop that is fresh at its deadline shows that the steps are late too, so the run may only be slow."""
        state = self._state

        def handle_result(send_time: float, result: CheckResult) -> None:
            if result != "complete" and open_hop.send_time == send_time and not open_hop.orphan:
                open_hop.deadline, open_hop.extension_count = state.now, MAX_EXTENSION_COUNT
                state.request_tick(state.now)

        open_hop.extension_count += 1
        self._extend_deadline(open_hop)
        if open_hop.phase is Phase.AWAITING:
            successor, on_result = open_hop.successors[-1], partial(handle_result, open_hop.send_time)
            state.check_hop(successor.contact, open_hop.batch_id, on_result, successor.timeout_s)

    def _queue_for_routing(self, open_hop: OpenHop) -> None:
        self._state.set_phase(open_hop, Phase.ROUTING)
        self._state.request_tick(open_hop.deadline)
        self._routing_times[open_hop] = self._state.now

    def _list_permits(self, open_hop: OpenHop) -> list[Signed]:
        return list(filter(None, [open_hop.stream_permit or self._permit, open_hop.predecessor_permit]))

    def _create_forward(self, open_hop: OpenHop) -> Forward:
        config, hop, result = self._state.config, open_hop.hop, open_hop.hop.forward
        assert result is not None and result.output is not None
        self._state.statistics.activation_size.add(result.output.byte_count)
        index = config.pipeline.sequence_chunk_count - 1 if open_hop.stream_permit else 0
        chunks = list(map(bytes, get_segment(config, result.output.chunks, index) if index else result.output.chunks))
        path = hop_rules.extend_path(result.receipt.path, open_hop.successors[-1].contact.node_id)
        signer = self._state.replica.signer
        signatures = hop_rules.sign_path_link(signer, self._tag_key, open_hop.ticket, path, hop.path_signatures)
        permits = self._list_permits(open_hop)
        return Forward(open_hop.ticket, hop.tokens, result.signed_receipt, chunks, permits, index, signatures)

    def _assign_successor(self, open_hop: OpenHop, successor: Successor) -> None:
        state = self._state
        state.emit("routed", True, batch_id=open_hop.batch_id, successor_id=successor.contact.node_id)
        open_hop.queue_s += state.replica.get_upload_backlog_s()
        open_hop.send_time, open_hop.abort = state.now, None
        open_hop.successors.append(successor)
        self._router.record_assignment(successor)

    def _send_hop(self, open_hop: OpenHop) -> None:
        self._state.set_phase(open_hop, Phase.SENDING)
        forward, open_hop.stream_permit = self._create_forward(open_hop), None
        message = Repair(forward, open_hop.orphan) if open_hop.is_repaired and open_hop.orphan else forward
        self._call_successor(open_hop, message)

    def _call_successor(self, open_hop: OpenHop, message: Forward | Repair) -> None:
        state, successor, backlog_s = self._state, open_hop.successors[-1], self._state.replica.get_upload_backlog_s()
        successor.send_times.append(state.now)
        on_result = partial(self._handle_ack, open_hop, successor, message, state.now)
        state.effects.append(Call(successor.contact, message, ForwardAck, successor.timeout_s + backlog_s, on_result))

    def _handle_ack(
        self,
        open_hop: OpenHop,
        successor: Successor,
        message: Forward | Repair,
        send_time: float,
        reply: ForwardAck | UnavailableError,
    ) -> None:
        """A refusal is backpressure, so only failures count as attempts."""
        state = self._state
        if isinstance(reply, UnavailableError):
            on_result = partial(self._handle_late_ack, open_hop, successor, message, send_time)
            if open_hop.phase is Phase.SENDING:
                state.check_hop(successor.contact, open_hop.batch_id, on_result)
            else:
                successor.send_times.remove(send_time)
            return
        successor.send_times.remove(send_time)
        self._router.record_ack(successor, reply, send_time, state.now)
        if open_hop.phase is not Phase.SENDING:
            return
        if reply.is_accepted:
            self._await_gradient(open_hop)
        else:
            open_hop.successors.pop()
            open_hop.queue_s += state.now - send_time
            self._queue_for_routing(open_hop)

    def _handle_late_ack(
        self, open_hop: OpenHop, successor: Successor, message: Forward | Repair, send_time: float, result: CheckResult
    ) -> None:
        """A successor that holds the microbatch is only busy, and a second copy would waste the path's work.

        A timeout cancels a queued message, so a successor with a partial activation needs the last segment again.
        """
        state = self._state
        successor.send_times.remove(send_time)
        if result == "partial" and open_hop.phase is Phase.SENDING and open_hop.failure_count < MAX_SEND_ATTEMPTS / 2:
            open_hop.failure_count += 1
            return self._call_successor(open_hop, message)
        if result == "complete":
            successor.latency.add(state.now - send_time)
        else:
            self._router.record_failure(successor, state.now)
            open_hop.failure_count += 1
        if open_hop.phase is not Phase.SENDING:
            return
        if result == "complete" or (open_hop.orphan and not open_hop.is_repaired):
            self._await_gradient(open_hop)
        elif open_hop.failure_count < MAX_SEND_ATTEMPTS:
            self._queue_for_routing(open_hop)
        else:
            state.drop_hop(open_hop, "no_substitute" if open_hop.is_repaired else "no_successor", is_lost=True)

    def _await_gradient(self, open_hop: OpenHop) -> None:
        self._state.set_phase(open_hop, Phase.AWAITING)
        self._extend_deadline(open_hop)
        if open_hop.is_repaired:
            self._state.emit("repaired", batch_id=open_hop.batch_id)
        self._resolve_hop(open_hop)

    def _resolve_hop(self, open_hop: OpenHop) -> None:
        """Act on an orphan or an abort, which may have arrived before the acknowledgement."""
        state = self._state
        if open_hop.phase is not Phase.AWAITING:
            return
        if open_hop.orphan and not open_hop.is_repaired:
            if state.now >= open_hop.retry_time:
                return self._check_original(open_hop, open_hop.orphan)
            state.request_tick(open_hop.retry_time)
        if abort := open_hop.abort:
            open_hop.abort = None
            if open_hop.is_repaired and abort.is_failure:
                self._postpone_repair(open_hop)
            else:
                self._drop_aborted_hop(open_hop, abort)

    def _drop_aborted_hop(self, open_hop: OpenHop, abort: Abort) -> None:
        """Keep the hop only if its gradient may return through the successor of an earlier attempt."""
        state, successor = self._state, open_hop.successors[-1]
        self._report_failure(open_hop, successor)
        earlier = [item for item in open_hop.successors if item is not successor]

        def handle_result(result: CheckResult) -> None:
            if result in ("absent", "partial") and open_hop.successors[-1] is earlier_successor:
                open_hop.abort = abort
                self._resolve_hop(open_hop)

        if earlier and not open_hop.is_repaired and state.replica.will_be_fresh(open_hop.hop.version):
            open_hop.successors, earlier_successor = earlier, earlier[-1]
            state.check_hop(earlier_successor.contact, open_hop.batch_id, handle_result)
        else:
            state.drop_hop(open_hop, "lost_downstream" if abort.is_failure else "dropped_downstream", abort.is_failure)

    def _is_late(self, open_hop: OpenHop) -> bool:
        """The limit shrinks along a path, so a gradient that is late here was late in each stage since its delay.

        It follows the stage's median, because a coalition could lengthen the round trips of this replica alone.
        """
        view = self._state.replica.view
        round_trip_s = view.round_trip_s or self._router.round_trip.value
        delay_s = self._state.now - open_hop.send_time - round_trip_s
        return delay_s > LATE_FRACTION * (round_trip_s + view.step_interval_s)

    def _report_failure(self, open_hop: OpenHop, successor: Successor) -> None:
        if not open_hop.is_reported and len(self._failures) < MAX_REPORTED_FAILURES:
            open_hop.is_reported = True
            self._failures.append(HopFailure(open_hop.batch_id, open_hop.ticket.lease_step, successor.contact.node_id))

    def _check_original(self, open_hop: OpenHop, orphan: Backward) -> None:
        """Give the orphan to the successor that its grant names if that holds the hop, or else to a substitute."""
        state, latest = self._state, open_hop.successors[-1]
        original_id = unpack_ids(orphan.grant.read(Grant).path)[state.layout.stage_index + 1]
        open_hop.successors.sort(key=lambda successor: successor.contact.node_id == original_id)
        if (original := open_hop.successors[-1]) is not latest:
            open_hop.abort = None

        def handle_ack(reply: ForwardAck | UnavailableError) -> None:
            if open_hop.phase is not Phase.CHECKING:
                return
            state.set_phase(open_hop, Phase.AWAITING)
            state.request_tick(open_hop.deadline)
            if isinstance(reply, UnavailableError) or not reply.is_accepted:
                self._postpone_repair(open_hop)
            else:
                open_hop.orphan = None
                self._resolve_hop(open_hop)

        def handle_check(result: CheckResult) -> None:
            if open_hop.phase is not Phase.CHECKING:
                return
            if result == "complete":
                timeout_s = original.timeout_s + state.replica.get_upload_backlog_s()
                message = Repair(self._create_forward(open_hop), orphan)
                state.effects.append(Call(original.contact, message, ForwardAck, timeout_s, handle_ack))
            else:
                open_hop.original = OriginalAttempt(len(open_hop.successors), open_hop.send_time)
                open_hop.failure_count = 0
                self.send_activation(open_hop)

        state.set_phase(open_hop, Phase.CHECKING)
        state.check_hop(original.contact, open_hop.batch_id, handle_check)

    def _postpone_repair(self, open_hop: OpenHop) -> None:
        """Await the original successor again. It may answer before the retry, or become silent to its supervisor."""
        if original := open_hop.original:
            del open_hop.successors[original.successor_count :]
            open_hop.send_time, open_hop.original = original.send_time, None
        if self._state.schedule_retry(open_hop):
            self._resolve_hop(open_hop)
        else:
            self._report_failure(open_hop, open_hop.successors[-1])
            self._state.drop_hop(open_hop, "lost_downstream", is_lost=True)
