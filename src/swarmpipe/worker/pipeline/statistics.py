"""Running estimates of what a replica's hops cost."""

from collections import deque

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.model.layout import StageLayout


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


class HopStatistics:
    def __init__(self, layout: StageLayout) -> None:
        config = layout.config
        self.forward_time = MovingAverage(0.0, 0.05)
        self.backward_time = MovingAverage(0.0, 0.05)
        self.queue_time = MovingAverage(0.0, 0.15)
        self.cpu_time = MovingAverage(0.0, 0.05)
        self.activation_size = MovingAverage(0 if layout.is_last else get_nominal_size(config, is_gradient=False))
        self.gradient_size = MovingAverage(0 if layout.is_first else get_nominal_size(config, is_gradient=True))

    @property
    def hop_upload_bytes(self) -> float:
        return self.activation_size.value + self.gradient_size.value

    @property
    def compute_s(self) -> float:
        """0 before the first backward pass."""
        return self.forward_time.value + self.backward_time.value if self.backward_time.sample_count else 0.0
