"""Limits a worker's upload or download to the rate at which the modem's queue stays short, whoever fills it.

The worker's own queue then forms in the scheduler, where priorities hold, and other traffic of the household takes
precedence. Like LEDBAT (RFC 6817), the limit follows one-way delays, which peers measure, so it needs nothing from the
operating system. TCP still controls each connection's congestion. No I/O or clock; journal/household-delay.md.
"""

import math
import statistics
from collections import deque
from dataclasses import dataclass

TICK_S = 0.05
PROBES_PER_TICK = 2
SAMPLE_COUNT = 8
BASE_WINDOW_S = 120.0  # Clocks that differ by 50 ppm drift by 12 ms in two windows.
MAX_QUEUE_S = 0.025
INITIAL_RATE, INITIAL_DOWNLOAD_RATE, MIN_RATE = 1e6, 2e6, 1.25e5  # bytes a second
PEAK_TICK_COUNT = 40  # a decrease starts from the highest rate that was sent in these
MIN_UTILIZATION, UTILIZATION_TICK_COUNT = 0.6, 3  # A rate that is hardly used is not tested, so it does not rise
DRAIN_S = 0.4  # a queue that outlasts a decrease by this time causes another
MIN_FACTOR = 0.5  # of one decrease
DRAIN_EXPONENT = 4  # A decrease applies this many times until the queue is short again.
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


@dataclass
class _Decrease:
    start_time: float
    initial_rate: float
    factor: float = 1.0

    def get_rate(self, exponent: int) -> float:
        return max(MIN_RATE, self.initial_rate * self.factor**exponent)


class Pacer:
    def __init__(self, rate: float = INITIAL_RATE) -> None:
        self.rate = rate
        self._growth = MAX_GROWTH
        self._samples: list[tuple[float, float]] = []
        self._has_new_sample = False
        self._recent_rates: deque[float] = deque(maxlen=PEAK_TICK_COUNT)
        self._decrease: _Decrease | None = None

    def add_sample(self, sent_at: float, queue_s: float) -> None:
        """Keep the probes that were sent last, so that no peer can displace the others' by delaying its replies."""
        self._samples = sorted([*self._samples, (sent_at, queue_s)])[-SAMPLE_COUNT:]
        self._has_new_sample = True

    def update_rate(self, now: float, used_rate: float, lag_s: float = 0.0) -> None:
        """Call it once a tick, with the bytes a second that were transferred in that tick.

        The samples may include a wait of lag_s for this node's own processor. A short one is just a coarse timer.
        """
        self._recent_rates.append(used_rate)
        if len(self._samples) < SAMPLE_COUNT or not self._has_new_sample:
            return
        self._has_new_sample = False
        # Retransmissions and busy peers delay single probes, and the modem all but those within the house.
        queue_s = sorted(queue_s for _, queue_s in self._samples)[1]
        queue_s = max(0.0, queue_s - lag_s) if lag_s > MAX_QUEUE_S else queue_s
        if queue_s > MAX_QUEUE_S:
            self._drain_queue(now, queue_s)
        elif self._decrease:
            self.rate, self._decrease = self._decrease.get_rate(1), None
        elif statistics.fmean(list(self._recent_rates)[-UTILIZATION_TICK_COUNT:]) > MIN_UTILIZATION * self.rate:
            self.rate *= 1 + self._growth * TICK_S * (1 - queue_s / MAX_QUEUE_S)
            self._growth = min(MAX_GROWTH, self._growth * 2 ** (TICK_S / GROWTH_DOUBLING_S))

    def _drain_queue(self, now: float, queue_s: float) -> None:
        """The queue grows until a decrease takes effect, so its peak tells by how much the rate was too high."""
        decrease = self._decrease
        if decrease is None:
            decrease = _Decrease(now, min(self.rate, max(self._recent_rates)))
        elif self._samples[0][0] > decrease.start_time + DRAIN_S:
            decrease = _Decrease(now, decrease.get_rate(1))
        decrease.factor = min(decrease.factor, max(MIN_FACTOR, 1 - (queue_s - MAX_QUEUE_S / 2) / DRAIN_S))
        self.rate, self._growth, self._decrease = decrease.get_rate(DRAIN_EXPONENT), MIN_GROWTH, decrease
