"""Running estimates of what a replica's hops cost."""

from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.model.layout import StageLayout
from swarmpipe.runtime.averages import DurationAverage, MovingAverage

OTHER_SHARE_STEPS = 4  # The share of other jobs is an average over this many steps.
MAX_OTHER_SHARE = 0.8


class HopStatistics:
    def __init__(self, layout: StageLayout) -> None:
        config = layout.config
        self.forward_time = DurationAverage(0.0, 0.05)
        self.backward_time = DurationAverage(0.0, 0.05)
        self.accumulate_time = DurationAverage(0.0, 0.02)  # of a deferred weight gradient
        self.queue_time = MovingAverage(0.0, 0.15)
        self.link_time = DurationAverage(0.0, 0.05)  # This runs from the end of a gradient's upload to its reply.
        self.sync_time = DurationAverage(0.0, 0.05)  # of the evidence of one pass
        self.cpu_time = DurationAverage(0.0, 0.05)
        self._job_run_time, self._job_cpu_time = MovingAverage(0.0, 0.05), MovingAverage(0.0, 0.05)
        self.activation_size = MovingAverage(0 if layout.is_last else get_nominal_size(config, is_gradient=False))
        self.gradient_size = MovingAverage(0 if layout.is_first else get_nominal_size(config, is_gradient=True))
        self.other_share = 0.0  # Updates, screens and audits take this share of the compute thread's time.
        self._other_sample: tuple[float, float] | None = None

    @property
    def hop_upload_bytes(self) -> float:
        return self.activation_size.value + self.gradient_size.value

    @property
    def compute_s(self) -> float:
        """0 before the first backward pass."""
        times = self.forward_time, self.backward_time, self.accumulate_time
        return sum(time.value for time in times) if self.backward_time.sample_count else 0.0

    @property
    def core_wait_share(self) -> float:
        """The share of a pass's duration for which other threads and processes hold its core."""
        run_s = self._job_run_time.value
        return run_s and max(0.0, 1 - self._job_cpu_time.value / run_s)

    def add_job_times(self, run_s: float, cpu_s: float) -> None:
        self._job_run_time.add(run_s)
        self._job_cpu_time.add(cpu_s)

    def sample_other_share(self, now: float, other_job_s: float, step_interval_s: float) -> None:
        """other_job_s is the total of ComputeThread.other_job_s."""
        previous_time, previous_s = self._other_sample or (now, other_job_s)
        self._other_sample, elapsed_s = (now, other_job_s), now - previous_time
        excess_s = other_job_s - previous_s - self.other_share * elapsed_s
        share = self.other_share + excess_s / max(elapsed_s, OTHER_SHARE_STEPS * step_interval_s)
        self.other_share = min(MAX_OTHER_SHARE, share)
