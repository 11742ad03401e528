"""Running estimates of what a replica's hops cost."""

from collections import deque

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.model.layout import StageLayout
from swarmpipe.runtime.averages import MovingAverage

MIN_SAMPLE_S = 0.5
SAMPLE_HOP_COUNT = 3


class RecentQuantile:
    """At most MAX_MEDIAN_RATIO times the median, so that the samples of one outage do not outlast it."""

    SAMPLE_COUNT = 64
    MAX_MEDIAN_RATIO = 3.0

    def __init__(self, fraction: float) -> None:
        self.samples: deque[float] = deque(maxlen=self.SAMPLE_COUNT)
        self._fraction = fraction

    @property
    def value(self) -> float:
        values = sorted(self.samples) or [0.0]
        return min(values[int(self._fraction * len(values))], self.MAX_MEDIAN_RATIO * values[len(values) // 2])


class HopStatistics:
    def __init__(self, layout: StageLayout, now: float) -> None:
        config = layout.config
        self.forward_time = MovingAverage(0.0, 0.05)
        self.backward_time = MovingAverage(0.0, 0.05)
        self.accumulate_time = MovingAverage(0.0, 0.02)  # of a deferred weight gradient
        self.queue_time = MovingAverage(0.0, 0.15)
        self.cpu_time = MovingAverage(0.0, 0.05)
        self.activation_size = MovingAverage(0 if layout.is_last else get_nominal_size(config, is_gradient=False))
        self.gradient_size = MovingAverage(0 if layout.is_first else get_nominal_size(config, is_gradient=True))
        self.utilization = MovingAverage(0.0, 0.6)  # of the busier of the compute thread and the uplink
        self._busy_s = 0.0
        self._is_busy = False
        self._change_time = self._sample_time = now
        self._sampled_hop_count = 0

    @property
    def hop_upload_bytes(self) -> float:
        return self.activation_size.value + self.gradient_size.value

    @property
    def compute_s(self) -> float:
        """0 before the first backward pass."""
        times = self.forward_time, self.backward_time, self.accumulate_time
        return sum(time.value for time in times) if self.backward_time.sample_count else 0.0

    def set_busy(self, now: float, is_busy: bool) -> None:
        self._busy_s += self._is_busy * (now - self._change_time)
        self._is_busy, self._change_time = is_busy, now

    def sample_utilization(self, now: float, upload_s: float) -> None:
        """Add one sample if a few hops' time has passed. upload_s is that of one hop."""
        elapsed_s = now - self._sample_time
        if elapsed_s > max(MIN_SAMPLE_S, SAMPLE_HOP_COUNT * max(self.compute_s, upload_s)):
            self.set_busy(now, self._is_busy)
            hop_count = self.backward_time.sample_count - self._sampled_hop_count
            # While other processes take part of the core, they would take the same part of its idle time.
            core_share = min(1.0, self.cpu_time.value / self.compute_s) if self.compute_s else 1.0
            busy_s = elapsed_s - (elapsed_s - self._busy_s) * core_share
            self.utilization.add(min(1.0, max(busy_s, hop_count * upload_s) / elapsed_s))
            self._busy_s, self._sample_time, self._sampled_hop_count = 0.0, now, self.backward_time.sample_count
