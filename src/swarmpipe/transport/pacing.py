"""Finds the rate of an uplink that nobody configured, so that its queue forms in the scheduler, where priorities hold.

Otherwise it forms in the router, which lengthens the round trip of every connection, or in the sockets, if congestion
control keeps the router's queue short. While either queue lasts, the acknowledged bytes give the uplink's rate.
No I/O or clock; journal/transport.md has the results.
"""

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

SAMPLE_INTERVAL_S = 0.25
MIN_BUSY_BYTES = 16 * 1024  # a sample; with fewer acknowledgements, the kernel's smoothed round trip is out of date
MIN_BUSY_COUNT = 2  # one connection cannot tell the uplink from its peer's downlink, and keeps its own priorities
MAX_QUEUE_S = 0.035
MEASURED_SAMPLE_COUNT = 4
PEAK_SAMPLE_COUNT = 40
MIN_PEAK_SHARE = 0.7  # a delay at a lower rate is jitter or other traffic
DRAIN_SHARE = 0.88
STEADY_SHARE = 0.98
# A queue that outlasts the drain belongs to other traffic, to which a pacing sender would yield the whole uplink.
MAX_DRAIN_SAMPLE_COUNT = 20
SUSPENDED_SAMPLE_COUNT = 120
PROBE_GAIN = 0.0025  # a sample; it doubles with each sample after SLOW_PROBE_SAMPLE_COUNT, and pacing ends at 1
SLOW_PROBE_SAMPLE_COUNT = 20
MIN_PROBED_SHARE = 0.98  # the rate rises only while the uplink delivers this much of it


class ConnectionSample(NamedTuple):
    delivered_bytes: int  # acknowledged since the previous sample, with packet headers
    unsent_bytes: int  # in the socket
    queue_s: float  # the smoothed round trip above its minimum


class Pacer:
    """`rate` is the bytes a second to send at, or None to leave the uplink to TCP."""

    def __init__(self) -> None:
        self.rate: float | None = None
        self._recent_rates: deque[float] = deque(maxlen=PEAK_SAMPLE_COUNT)
        self._congested_count = 0  # consecutive samples
        self._probe_count = 0
        self._suspended_count = 0

    def add_sample(self, connections: Sequence[ConnectionSample], duration_s: float, has_backlog: bool) -> None:
        """has_backlog says that frames wait in the scheduler."""
        self._recent_rates.append(sum(sample.delivered_bytes for sample in connections) / duration_s)
        if self._suspended_count:
            self._suspended_count -= 1
        elif self._measure_queue_s(connections) > MAX_QUEUE_S:
            self._handle_congestion()
        else:
            if self.rate and self._congested_count >= MEASURED_SAMPLE_COUNT:
                self.rate *= STEADY_SHARE / DRAIN_SHARE
            elif self.rate and has_backlog and self._recent_rates[-1] >= MIN_PROBED_SHARE * self.rate:
                gain = PROBE_GAIN * 2 ** max(0, self._probe_count - SLOW_PROBE_SAMPLE_COUNT)
                self.rate = self.rate * (1 + gain) if gain < 1 else None
                self._probe_count += 1
            self._congested_count = 0

    def _measure_queue_s(self, connections: Sequence[ConnectionSample]) -> float:
        busy = [sample for sample in connections if sample.delivered_bytes >= MIN_BUSY_BYTES]
        if len(busy) < MIN_BUSY_COUNT:
            return 0.0
        socket_queue_s = sum(sample.unsent_bytes for sample in busy) / self._recent_rates[-1]
        return socket_queue_s + min(sample.queue_s for sample in busy)

    def _handle_congestion(self) -> None:
        self._congested_count += 1
        self._probe_count = 0
        if self._congested_count == MEASURED_SAMPLE_COUNT:
            delivered_rate = sum(list(self._recent_rates)[-MEASURED_SAMPLE_COUNT:]) / MEASURED_SAMPLE_COUNT
            if delivered_rate < MIN_PEAK_SHARE * max(self._recent_rates):
                self._congested_count -= 1
            else:
                self.rate = DRAIN_SHARE * delivered_rate
        elif self._congested_count > MAX_DRAIN_SAMPLE_COUNT:
            self.rate, self._congested_count, self._suspended_count = None, 0, SUSPENDED_SAMPLE_COUNT
