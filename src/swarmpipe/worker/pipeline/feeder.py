"""The first stage's source of microbatches."""

import math
import statistics
from collections import deque
from typing import NamedTuple

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.session_messages import FlowControl, Leases, RequestLeases
from swarmpipe.protocol.work import Ticket
from swarmpipe.runtime.averages import DurationAverage
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.pipeline.effects import SUPERVISOR_TIMEOUT_S, Call
from swarmpipe.worker.pipeline.hops import HopLifeCycle
from swarmpipe.worker.pipeline.open_hop import OpenHop
from swarmpipe.worker.pipeline.state import OVERDUE_RATIO, PipelineState
from swarmpipe.worker.work_items import Hop

MAX_LOCAL_QUEUE = 2  # microbatches, so that a slow first-stage replica does not fill its window with its own queue
MIN_BUFFER_STEPS = 0.15  # bounds the supervisor's requests a step from each replica
MAX_OPEN_WINDOWS = 3  # With the overdue ones, which bounds the work that a stalled stage wastes.
RETRY_DELAY_S = 0.3
RETURN_QUANTILE = 0.98  # the cutoff waits for this share of the last microbatches of a version; journal/step-timing.md
RETURN_SAMPLE_COUNT, RETURN_SAMPLE_STEPS = 64, 4  # Older samples are dropped at whichever limit comes first.
MAX_RETURN_MEDIAN_RATIO = 3.0  # This limits the quantile, so that the samples of one outage do not outlast it.
# Of the longest observed return after a commit. It limits the quantile, which also counts the microbatches that no
# cutoff waits for. Those are the slowest, since expiring ones overtake them.
MAX_REMAINING_RATIO = 1.25
STALE_DELAY_FACTOR = 1.5  # A stale microbatch ends at a cutoff, and would have needed about this much longer.
MAX_RELEASE_INTERVAL_STEPS = 3  # one slow pass can make a replica's share tiny, and only new passes correct that
# Until it has its share of the window, a replica feeds this share of what it and a successor sustain. Unpaced,
# a window enters at 4 to 8 times the capacity, while new nodes' audits lower that; journal/operating-point.md.
STARTUP_UTILIZATION = 0.5
MAX_STAGE_RATIO = 3.0  # of a successor's reported service time to this replica's


class ReturnDelay(NamedTuple):
    step: int
    delay_s: float
    is_lost: bool
    remaining_s: float  # the part of delay_s after the commit that superseded its version, or 0


class Feeder:
    def __init__(self, state: PipelineState, hops: HopLifeCycle) -> None:
        self.round_trip = DurationAverage(0.0, 0.15)
        self._state = state
        self._hops = hops
        self._leases: deque[tuple[Ticket, bytes]] = deque()
        self._request_time = 0.0  # the earliest for the next RequestLeases; infinite while one is unanswered
        self._release_time = 0.0  # of the latest microbatch, as scheduled
        self._flow: FlowControl | None = None
        self._return_delays: deque[ReturnDelay] = deque(maxlen=RETURN_SAMPLE_COUNT)
        self._unwired_time = -math.inf  # It last had no successors then, so earlier microbatches measure that outage.
        self._resume_time = math.inf  # Since then it has accepted work without a break, such as a pause of the run.

    @property
    def window_size(self) -> float:
        """Until the supervisor assigns it, it has a microbatch for each replica that can run a pass."""
        if self._flow:
            return self._flow.window_size
        config = self._state.config
        pass_count = config.model.stage_count / (2 if config.pipeline.has_long_passes else 1)
        return min(config.pipeline.max_window_size, pass_count * (1 - self._state.statistics.core_wait_share) + 2)

    @property
    def return_s(self) -> float:
        """How long after a commit gradients of the previous step still return to this replica.

        Timeouts count only in the median. A few mean failed nodes, and many mean that the steps are too short.
        """
        if not self._return_delays:
            start_times = (item.start_time for item in self._state.open_hops.values())
            return max((self._state.now - time for time in start_times if time >= self._unwired_time), default=0.0)
        median_s = statistics.median_high(item.delay_s for item in self._return_delays)
        delays = sorted(item.delay_s for item in self._return_delays if not item.is_lost) or [median_s]
        remaining_s = max(item.remaining_s for item in self._return_delays) or math.inf
        limit_s = min(MAX_RETURN_MEDIAN_RATIO * median_s, MAX_REMAINING_RATIO * remaining_s)
        return max(median_s, min(delays[int(RETURN_QUANTILE * len(delays))], limit_s))

    def handle_flow_control(self, message: FlowControl) -> None:
        self._flow = message

    def handle_closed_hop(self, open_hop: OpenHop, is_lost: bool) -> None:
        state = self._state
        was_sent = open_hop.successors and not open_hop.failure_count  # Otherwise it measures the outage of a link.
        if open_hop.hop.forward and open_hop.start_time >= self._unwired_time and was_sent:
            version = open_hop.hop.forward.receipt.version  # a later stage could lower the hop's to delay the cutoffs
            superseded_time = state.replica.commit_times.get(version + 1, state.now)
            if self._resume_time <= open_hop.start_time:  # Its lease can be from before the break.
                superseded_time = max(superseded_time, self._resume_time)
            delays, step = self._return_delays, state.replica.saved_step
            factor = 1.0 if state.replica.will_be_fresh(version) else STALE_DELAY_FACTOR
            delay_s = factor * (state.now - min(open_hop.start_time, superseded_time))
            delays.append(ReturnDelay(step, delay_s, is_lost, factor * (state.now - superseded_time)))
            while delays[0].step < step - RETURN_SAMPLE_STEPS:
                delays.popleft()
        if open_hop.hop.backward:
            latency_s = state.now - open_hop.start_time
            self.round_trip.add(latency_s)
            state.emit("microbatch", True, latency_s=round(latency_s, 3), window=round(self.window_size, 1))

    def feed_pipeline(self) -> None:
        state = self._state
        self._resume_time = min(self._resume_time, state.now) if state.is_accepting else math.inf
        if not state.router.successors:
            self._unwired_time = state.now
            self._return_delays.clear()
        if not state.can_open_hop:
            return
        if state.config.pipeline.has_long_passes:  # a new lease then takes far less time than an old one adds to a step
            self._leases = self._list_current_leases()
        while self._can_start():
            ticket, tokens = self._leases.popleft()
            if ticket.lease_step >= state.replica.saved_step - 1 and state.replica.will_be_fresh(ticket.lease_step):
                path = pack_ids([state.replica.node_id])
                hop = Hop(ticket.batch_id, tokens, hash_bytes(tokens), ticket.lease_step, path, run_id=ticket.run_id)
                self._hops.start_hop(OpenHop(hop, ticket, state.now))
                interval_s = self._get_release_interval_s()
                self._release_time = max(self._release_time + interval_s, state.now - interval_s)
        if state.now < self._request_time:
            state.request_tick(self._request_time)
        elif count := self._count_needed_leases():
            self._request_time = math.inf
            state.effects.append(Call(None, RequestLeases(count), Leases, SUPERVISOR_TIMEOUT_S, self._handle_leases))

    def _get_release_interval_s(self) -> float:
        state = self._state
        if self._flow and self._flow.rate:
            return min(1 / self._flow.rate, MAX_RELEASE_INTERVAL_STEPS * state.replica.view.step_interval_s)
        reported = [item.service_s for item in state.router.successors.values() if item.service_s]
        successor_s = min(statistics.median_low(reported or [math.inf]), MAX_STAGE_RATIO * state.expected_service_s)
        # The window enters in no less than its round trip, so that shared cores show their load before it is full.
        link_s = state.replica.supervisor_round_trip_s
        return max(max(state.expected_service_s, successor_s) / STARTUP_UTILIZATION, link_s)

    def _can_start(self) -> bool:
        state = self._state
        max_queued_count = MAX_LOCAL_QUEUE if state.statistics.forward_time.sample_count else 1
        has_slot = state.can_open_hop and len(state.queued_hops) < max_queued_count
        if not (has_slot and self._leases and state.router.successors) or self._is_window_full():
            return False
        excess_s = state.replica.get_upload_backlog_s() - max(0.02, MAX_LOCAL_QUEUE * state.service_s)
        excess_s = max(excess_s, self._release_time + self._get_release_interval_s() - state.now)
        if excess_s > 0:
            state.request_tick(state.now + max(0.001, excess_s))
        return excess_s <= 0

    def _is_window_full(self) -> bool:
        """An overdue microbatch is probably lost, and would occupy its slot for several round trips."""
        state, max_age_s = self._state, OVERDUE_RATIO * (self.round_trip.value or math.inf)
        due_times = [time for item in state.open_hops.values() if (time := item.start_time + max_age_s) > state.now]
        if len(due_times) >= self.window_size:
            state.request_tick(min(due_times, default=math.inf))
            return True
        return len(state.open_hops) >= MAX_OPEN_WINDOWS * math.ceil(self.window_size)

    def _count_needed_leases(self) -> int:
        """Buffer only what covers the supervisor's round trip, because a lease ages the gradient like a weight does."""
        replica = self._state.replica
        rate = self.window_size / self._state.router.round_trip.value
        buffer_s = max(3 * replica.supervisor_round_trip_s, MIN_BUFFER_STEPS * replica.view.step_interval_s)
        target = min(64, 1 + math.ceil(rate * buffer_s))
        lease_count = len(self._list_current_leases())
        return target - lease_count if lease_count <= 0.6 * target else 0

    def _list_current_leases(self) -> deque[tuple[Ticket, bytes]]:
        """A lease of an earlier step delays a cutoff or makes its gradient stale, so it serves only until renewal."""
        return deque(item for item in self._leases if item[0].lease_step >= self._state.replica.saved_step)

    def _handle_leases(self, reply: Leases | UnavailableError) -> None:
        self._request_time = self._state.now
        if isinstance(reply, UnavailableError):
            self._request_time += RETRY_DELAY_S
        elif reply.batches:
            self._leases = self._list_current_leases() + deque(reply.batches)
