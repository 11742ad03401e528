"""Load-aware choice among a replica's successors. No I/O, clock or global randomness."""

import bisect
import itertools
import math
import random
import statistics
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from operator import attrgetter

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import ForwardAck
from swarmpipe.runtime.averages import DurationAverage, MovingAverage

MAX_OUTSTANDING_COUNT = 8
MIN_TIMEOUT_S = 3.0
MIN_ROUND_TRIP_S = 1e-3  # a divisor; a gradient can arrive in the clock tick of a repeated send
CHOICE_COUNT = 3
MAX_REPORT_AGE_S = 1.5  # A successor that has been silent for longer must answer a GetLoad before its next microbatch.
MAX_AVOID_S = 60.0
# Other predecessors act on the same report, so each unacknowledged microbatch stands for several (journal/routing.md).
UNREPORTED_WEIGHT = 6
OWN_WEIGHT = 1.0
OPEN_WEIGHT = 2.0
# Beyond its share, a successor earns this many microbatches for each gradient, which can double its traffic.
GRADIENT_CREDIT = 0.5
MAX_CREDIT = 3.0  # microbatches
RECOVERY_STEPS = 4  # or round trips if those are longer; a successor's delay decays in this time
REPORT_LIFETIME_STEPS = 10  # or round trips; one slow pass would otherwise keep a successor idle, and so unmeasured


@dataclass(eq=False)
class Successor:
    contact: Contact
    latency: MovingAverage  # from sending to the acknowledgement
    share: float = 1.0  # of this replica's microbatches, from the capacities and deliveries that supervisors confirm
    send_times: list[float] = field(default_factory=list)  # of the unacknowledged microbatches
    open_count: int = 0  # as it reported, like service_s
    service_s: float = 0.0
    wait_s: float = 0.0
    report_time: float = 0.0
    ack_time: float = 0.0  # of its latest microbatch
    is_unused: bool = False  # It has had no microbatch for so long that its service_s is ignored.
    is_queried: bool = False  # a GetLoad is unanswered
    is_unreachable: bool = False  # It has failed, and must answer a GetLoad before its next microbatch.
    has_refused: bool = False  # It has refused a tensor, and must accept a GetLoad before the next is sent.
    credit: float = 1.0  # microbatches that its share and its gradients still allow
    min_credit: float = 1.0  # It is random, or all predecessors would use a small share at the same time.
    delay: MovingAverage = field(default_factory=lambda: MovingAverage(0.0, 0.2))  # its round trips minus the mean
    failure_count: int = 0
    avoid_until: float = 0.0

    @property
    def timeout_s(self) -> float:
        return max(MIN_TIMEOUT_S, 5 * self.latency.value)

    def is_available(self, now: float) -> bool:
        """An overdue acknowledgement stops traffic at once, long before the call's timeout."""
        if self.is_unreachable or self.has_refused or (self.is_queried and self.is_outdated(now)):
            return False
        if self.send_times and now - self.send_times[0] > 0.5 + 2.5 * self.latency.value:
            return False
        return now >= self.avoid_until and len(self.send_times) < MAX_OUTSTANDING_COUNT

    def is_outdated(self, now: float) -> bool:
        return now > self.report_time + MAX_REPORT_AGE_S


class Router:
    """Equalizes open microbatches times service time, which is a successor's utilization plus its queue.

    Those two are the successor's own word, so they attract no more than its credit. A lost or late gradient does not
    lower its share, because any later node can cause it: the supervisor locates it, and then lowers the right one.
    """

    def __init__(self, generator: random.Random, initial_latency_s: float, initial_round_trip_s: float) -> None:
        self.successors: dict[int, Successor] = {}
        self.round_trip = DurationAverage(initial_round_trip_s)  # from sending an activation to its gradient
        self.timeout_count = 0  # since the latest gradient; the timeout may be too short for any
        self._random = generator
        self._initial_latency_s = initial_latency_s
        self._recovery_time: float | None = None

    @property
    def gradient_timeout_s(self) -> float:
        return (2.0 + 3 * self.round_trip.value) * (1 + self.timeout_count / 10)

    def set_successors(self, contacts: Sequence[Contact], shares: Sequence[float] = ()) -> None:
        previous, self.successors = self.successors, {}
        for index, contact in enumerate(contacts):
            successor = previous.get(contact.node_id)
            if successor is None or successor.contact != contact:
                successor = Successor(contact, DurationAverage(self._initial_latency_s, 0.2), 1 / len(contacts))
            share = shares[index] if shares else 1 / len(contacts)
            successor.credit, successor.share = successor.credit * min(1.0, share / successor.share), share
            self.successors[contact.node_id] = successor

    def list_outdated(self, now: float) -> list[Successor]:
        return [item for item in self.successors.values() if item.is_outdated(now) and item.is_available(now)]

    def list_awaiting_query(self, now: float) -> list[Successor]:
        successors = self.successors.values()
        return [item for item in successors if (item.is_unreachable or item.has_refused) and now >= item.avoid_until]

    def sample_successors(self, now: float, excluded_ids: Collection[int]) -> list[Successor]:
        """Draw CHOICE_COUNT evenly spaced points among the shares, and return the available successors at those.

        A busy successor keeps its share in the draw. A small share would otherwise get whatever the others cannot take.
        """
        successors = [
            item for key, item in self.successors.items() if key not in excluded_ids and not item.is_unreachable
        ]
        if not successors:
            return []
        self._random.shuffle(successors)
        bounds, offset = list(itertools.accumulate(item.share for item in successors)), self._random.random()
        points = ((offset + index) / CHOICE_COUNT * bounds[-1] for index in range(CHOICE_COUNT))
        drawn = dict.fromkeys(successors[bisect.bisect_left(bounds, point)] for point in points)
        allowed = [item for item in drawn if item.credit >= item.min_credit] or [max(drawn, key=attrgetter("credit"))]
        return [item for item in allowed if item.is_available(now)]

    def choose_successor(
        self, now: float, excluded_ids: Collection[int], queried: Collection[Successor] = ()
    ) -> Successor | None:
        """queried is the result of sample_successors, if those were asked for their load."""
        candidates = [
            item
            for key, item in self.successors.items()
            if item in queried and key not in excluded_ids and item.is_available(now)
        ]
        if not (candidates := candidates or self.sample_successors(now, excluded_ids)):
            return None
        reported = [successor.service_s for successor in self.successors.values() if successor.service_s]
        typical_service_s = statistics.median(reported) if reported else 1.0

        def get_service_s(successor: Successor) -> float:
            return successor.service_s or typical_service_s

        mean_open_count = max(1.0, statistics.fmean(successor.open_count for successor in self.successors.values()))

        def estimate_delay(successor: Successor) -> float:
            """The wait and the pass now, plus the backward passes that its open microbatches will bring."""
            pass_s = get_service_s(successor) / 4
            pass_count = OWN_WEIGHT + OPEN_WEIGHT * successor.open_count / mean_open_count
            delay_s = successor.wait_s + pass_count * pass_s + successor.is_queried * typical_service_s
            return delay_s * self._get_penalty(successor)

        if queried:
            return min(candidates, key=estimate_delay)

        def estimate_load(successor: Successor) -> float:
            service_s = get_service_s(successor)
            reported_count = successor.open_count * math.exp((successor.report_time - now) / self.round_trip.value)
            count = reported_count + UNREPORTED_WEIGHT * len(successor.send_times) + 1
            return max(count * service_s, successor.wait_s) * self._get_penalty(successor)

        return min(candidates, key=estimate_load)

    def record_assignment(self, successor: Successor) -> None:
        for item in self.successors.values():
            item.credit = min(MAX_CREDIT, item.credit + item.share)
        successor.credit, successor.min_credit = max(-MAX_CREDIT, successor.credit - 1), self._random.random()
        successor.wait_s += successor.service_s / 4

    def record_load(self, successor: Successor, ack: ForwardAck, now: float) -> None:
        successor.open_count, successor.wait_s, successor.report_time = ack.open_count, ack.wait_s, now
        successor.service_s, successor.is_unreachable = 0.0 if successor.is_unused else ack.service_s, False
        successor.has_refused &= not ack.is_accepted
        if not ack.is_accepted:
            successor.avoid_until = now + max(0.3, 4 * min(ack.service_s, successor.latency.value))

    def record_ack(self, successor: Successor, ack: ForwardAck, send_time: float, now: float) -> None:
        successor.ack_time, successor.is_unused, successor.has_refused = now, False, not ack.is_accepted
        self.record_load(successor, ack, now)
        if ack.is_accepted:
            successor.latency.add(now - send_time)

    def record_gradient(self, successor: Successor, round_trip_s: float) -> None:
        if self.round_trip.sample_count:
            successor.delay.add(round_trip_s - self.round_trip.value)
        self.round_trip.add(max(round_trip_s, MIN_ROUND_TRIP_S))
        successor.failure_count, successor.credit = 0, min(MAX_CREDIT, successor.credit + GRADIENT_CREDIT)

    def clear_failures(self) -> None:
        """After an outage of this node's own link, its failed sends say nothing about the successors."""
        for successor in self.successors.values():
            successor.failure_count, successor.avoid_until = 0, 0.0

    def record_failure(self, successor: Successor, now: float) -> None:
        """The successor itself failed to answer. Failures of concurrent microbatches count once."""
        successor.is_unreachable = True
        if now >= successor.avoid_until:
            successor.failure_count += 1
            successor.avoid_until = now + min(MAX_AVOID_S, 2.0 ** min(successor.failure_count + 1, 10))

    def record_rejection(self, node_id: int, now: float) -> None:
        if successor := self.successors.get(node_id):
            self.record_failure(successor, now)

    def recover_successors(self, now: float, step_interval_s: float) -> None:
        """An avoided successor yields no samples, so its record must also improve with time."""
        elapsed_s, self._recovery_time = now - (self._recovery_time or now), now
        interval_s = max(step_interval_s, self.round_trip.value)
        retention = math.exp(-elapsed_s / (RECOVERY_STEPS * interval_s))
        for successor in self.successors.values():
            successor.is_unused = now - successor.ack_time > REPORT_LIFETIME_STEPS * interval_s
            if successor.is_unused:
                successor.service_s = 0.0
            if now - successor.report_time > REPORT_LIFETIME_STEPS * interval_s:
                successor.wait_s = 0.0  # Only a microbatch would bring a newer report.
            successor.delay.value *= retention

    def _get_penalty(self, successor: Successor) -> float:
        delay_ratio = 1 + max(0.0, successor.delay.value) / self.round_trip.value
        return delay_ratio**2
