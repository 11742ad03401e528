"""Load-aware choice among a replica's successors, and the first stage's window. No I/O, clock or global randomness."""

import math
import random
import statistics
from collections import deque
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import ForwardAck

MAX_OUTSTANDING_COUNT = 8
MIN_TIMEOUT_S = 3.0
CHOICE_COUNT = 3
MAX_AVOID_S = 60.0
# Other predecessors act on the same report, so each unacknowledged microbatch stands for several (journal/routing.md).
UNREPORTED_WEIGHT = 6


class MovingAverage:
    """An exponential moving average that starts as the plain mean of its first samples."""

    def __init__(self, initial_value: float, weight: float = 0.1) -> None:
        self.value = initial_value
        self.sample_count = 0
        self._weight = weight

    def add(self, sample: float) -> None:
        self.sample_count += 1
        self.value += (sample - self.value) * max(self._weight, 1 / self.sample_count)


class RecentQuantile:
    """At most MAX_MEDIAN_RATIO times the median, so that the samples of one outage do not outlast it."""

    SAMPLE_COUNT = 128
    MAX_MEDIAN_RATIO = 3.0

    def __init__(self, fraction: float) -> None:
        self.samples: deque[float] = deque(maxlen=self.SAMPLE_COUNT)
        self._fraction = fraction

    @property
    def value(self) -> float:
        values = sorted(self.samples) or [0.0]
        return min(values[int(self._fraction * len(values))], self.MAX_MEDIAN_RATIO * values[len(values) // 2])


@dataclass(eq=False)
class Successor:
    contact: Contact
    latency: MovingAverage  # from sending to the acknowledgement
    send_times: list[float] = field(default_factory=list)  # of the unacknowledged microbatches
    open_count: int = 0
    service_s: float = 0.0
    report_time: float = 0.0
    success_rate: float = 1.0  # of gradients returning
    failure_count: int = 0
    avoid_until: float = 0.0

    @property
    def timeout_s(self) -> float:
        return max(MIN_TIMEOUT_S, 5 * self.latency.value)

    def is_available(self, now: float) -> bool:
        """An overdue acknowledgement stops traffic at once, long before the call's timeout."""
        if self.send_times and now - self.send_times[0] > 0.5 + 2.5 * self.latency.value:
            return False
        return now >= self.avoid_until and len(self.send_times) < MAX_OUTSTANDING_COUNT


class Router:
    """Equalizes open microbatches times service time, which is a successor's utilization plus its queue."""

    def __init__(self, generator: random.Random, initial_latency_s: float, initial_round_trip_s: float) -> None:
        self.successors: dict[int, Successor] = {}
        self.round_trip = MovingAverage(initial_round_trip_s)  # from sending an activation to its gradient
        self._random = generator
        self._initial_latency_s = initial_latency_s

    @property
    def gradient_timeout_s(self) -> float:
        return 2.0 + 3 * self.round_trip.value

    def set_successors(self, contacts: Sequence[Contact]) -> None:
        previous, self.successors = self.successors, {}
        for contact in contacts:
            successor = previous.get(contact.node_id)
            if successor is None or successor.contact != contact:
                successor = Successor(contact, MovingAverage(self._initial_latency_s, 0.2))
            self.successors[contact.node_id] = successor

    def choose_successor(self, now: float, excluded_ids: Collection[int]) -> Successor | None:
        candidates = [
            successor
            for node_id, successor in self.successors.items()
            if successor.is_available(now) and node_id not in excluded_ids
        ]
        if not candidates:
            return None
        reported = [successor.service_s for successor in self.successors.values() if successor.service_s]
        typical_service_s = statistics.median(reported) if reported else 1.0

        def estimate_load(successor: Successor) -> float:
            # A report is untrusted and ages, so it cannot attract or repel traffic without limit.
            service_s = max(successor.service_s or typical_service_s, typical_service_s / 4)
            open_count = successor.open_count * math.exp((successor.report_time - now) / self.round_trip.value)
            return (
                (open_count + UNREPORTED_WEIGHT * len(successor.send_times) + 1) * service_s / successor.success_rate**2
            )

        return min(self._random.sample(candidates, min(CHOICE_COUNT, len(candidates))), key=estimate_load)

    def record_ack(self, successor: Successor, ack: ForwardAck, send_time: float, now: float) -> None:
        successor.open_count, successor.service_s, successor.report_time = ack.open_count, ack.service_s, now
        if ack.is_accepted:
            successor.latency.add(now - send_time)
        else:
            successor.avoid_until = now + max(0.3, 4 * min(ack.service_s, successor.latency.value))

    def record_gradient(self, successor: Successor, round_trip_s: float) -> None:
        self.round_trip.add(round_trip_s)
        successor.success_rate += 0.1 * (1 - successor.success_rate)
        successor.failure_count = 0

    def clear_failures(self) -> None:
        """After an outage of this node's own link, its failed sends say nothing about the successors."""
        for successor in self.successors.values():
            successor.failure_count, successor.avoid_until = 0, 0.0

    def record_loss(self, successor: Successor) -> None:
        """A microbatch was lost at or beyond successor."""
        successor.success_rate = max(0.05, 0.9 * successor.success_rate)

    def record_failure(self, successor: Successor, now: float) -> None:
        """The successor itself failed to answer. Failures of concurrent microbatches count once."""
        self.record_loss(successor)
        if now >= successor.avoid_until:
            successor.failure_count += 1
            successor.avoid_until = now + min(MAX_AVOID_S, 2.0 ** min(successor.failure_count + 1, 10))


class Window:
    """How many microbatches a first-stage replica keeps in flight.

    Link delay must be hidden, but queues only age gradients. So the window follows the ratio of queueing time to
    service time that the hops report, not the round trip.
    """

    MIN_GAIN = 0.2
    MAX_FAST_GROWTH = 8  # microbatches a round trip
    FAIRNESS = 0.3  # an additive increase, which equalizes the windows of different replicas

    def __init__(self, stage_count: int, queue_factor: float, max_size: int) -> None:
        self.size = min(max_size, stage_count + 2.0)
        self._max_size = max_size
        self._queue_factor = queue_factor

    def record_completion(self, queue_s: float, service_s: float, in_flight_count: int) -> None:
        error = max(-1.0, 1 - queue_s / max(self._queue_factor * service_s, 1e-6))
        # Without queues a small window doubles each round trip. A large one would overshoot by whole queues.
        gain = max(self.MIN_GAIN, min(error, self.MAX_FAST_GROWTH / self.size), -error / 2)
        change = gain * error + self.FAIRNESS / self.size
        if change < 0 or in_flight_count >= 0.75 * self.size:
            self.size = min(self._max_size, max(1.0, self.size + change))
