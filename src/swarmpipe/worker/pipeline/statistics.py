"""Running estimates of what a replica's hops cost."""

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.model.layout import StageLayout
from swarmpipe.runtime.averages import DurationAverage, MovingAverage


class HopStatistics:
    def __init__(self, layout: StageLayout) -> None:
        config = layout.config
        self.forward_time = DurationAverage(0.0, 0.05)
        self.backward_time = DurationAverage(0.0, 0.05)
        self.accumulate_time = DurationAverage(0.0, 0.02)  # of a deferred weight gradient
        self.queue_time = MovingAverage(0.0, 0.15)
        self.cpu_time = DurationAverage(0.0, 0.05)
        self.activation_size = MovingAverage(0 if layout.is_last else get_nominal_size(config, is_gradient=False))
        self.gradient_size = MovingAverage(0 if layout.is_first else get_nominal_size(config, is_gradient=True))

    @property
    def hop_upload_bytes(self) -> float:
        return self.activation_size.value + self.gradient_size.value

    @property
    def compute_s(self) -> float:
        """0 before the first backward pass."""
        times = self.forward_time, self.backward_time, self.accumulate_time
        return sum(time.value for time in times) if self.backward_time.sample_count else 0.0
