"""Limits a worker's upload to the rate at which the modem's queue stays short, whoever fills it.

The worker's own queue then forms in the scheduler, where priorities hold, and other traffic of the household takes
precedence. Like LEDBAT (RFC 6817), the limit follows one-way delays, which peers measure, so it needs nothing from the
operating system. TCP still controls each connection's congestion. No I/O or clock; journal/household-delay.md.
"""

import math
from collections import deque

TICK_S = 0.1
PROBES_PER_TICK = 3
SAMPLE_COUNT = 6
BASE_WINDOW_S = 120.0  # Clocks that differ by 50 ppm drift by 12 ms in two windows.
MAX_QUEUE_S = 0.025
INITIAL_RATE, MIN_RATE = 1e6, 1.25e5  # bytes a second
PEAK_TICK_COUNT = 20  # a decrease starts from the highest rate that was sent in these
MIN_UTILIZATION = 0.3  # of a tick; a rate that is hardly used is not tested, so it does not rise
DRAIN_S = 0.4  # a decrease also removes the measured queue within this time
MIN_GROWTH, MAX_GROWTH = 0.01, 0.25  # relative increases a second; the first applies after a decrease
GROWTH_DOUBLING_S = 3.0


class BaseDelay:
    """The smallest recent one-way delay to one peer, which includes the offset between the two clocks."""

    def __init__(self) -> None:
        self._minimums = deque([math.inf], maxlen=2)
        self._window_end = -math.inf

    def measure_queue_s(self, sent_at: float, delay_s: float) -> float | None:
        """Return how much delay_s exceeds the base, or None for the first sample after a long pause."""
        if is_first := sent_at > self._window_end + BASE_WINDOW_S:
            self._minimums.clear()
        if sent_at > self._window_end:
            self._window_end = sent_at + BASE_WINDOW_S
            self._minimums.append(delay_s)
        self._minimums[-1] = min(self._minimums[-1], delay_s)
        return None if is_first else delay_s - min(self._minimums)


class Pacer:
    def __init__(self, rate: float = INITIAL_RATE) -> None:
        self.rate = rate
        self._growth = MAX_GROWTH
        self._samples: list[tuple[float, float]] = []
        self._drained_at = -math.inf  # Earlier probes measured a queue that the latest decrease has answered.
        self._has_new_sample = False
        self._sent_rates: deque[float] = deque(maxlen=PEAK_TICK_COUNT)
        self._steady_rate = 0.0  # applies from then on

    def add_sample(self, sent_at: float, queue_s: float) -> None:
        """Keep the probes that were sent last, so that no peer can displace the others' by delaying its replies."""
        if sent_at >= self._drained_at:
            self._samples = sorted([*self._samples, (sent_at, min(queue_s, DRAIN_S))])[-SAMPLE_COUNT:]
            self._has_new_sample = True

    def update_rate(self, now: float, sent_rate: float) -> None:
        """Call it once a tick, with the bytes a second that were sent in that tick."""
        self._sent_rates.append(sent_rate)
        if self._steady_rate and now >= self._drained_at:
            self.rate, self._steady_rate = self._steady_rate, 0.0
        if len(self._samples) < SAMPLE_COUNT or not self._has_new_sample:
            return
        self._has_new_sample = False
        # Retransmissions and busy peers delay single probes, and the modem all but those within the house.
        queue_s = sorted(queue_s for _, queue_s in self._samples)[1]
        if queue_s > MAX_QUEUE_S:
            factor = 1 / (1 + queue_s / DRAIN_S)
            self._steady_rate = max(MIN_RATE, min(self.rate, max(self._sent_rates)) * factor)
            self.rate = max(MIN_RATE, self._steady_rate * factor**4)  # The queue has grown since the probes left.
            self._drained_at, self._growth = now + DRAIN_S, MIN_GROWTH
            self._samples.clear()
        elif sent_rate > MIN_UTILIZATION * self.rate:
            self.rate *= 1 + self._growth * TICK_S
            self._growth = min(MAX_GROWTH, self._growth * 2 ** (TICK_S / GROWTH_DOUBLING_S))
