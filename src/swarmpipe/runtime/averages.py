"""Running averages."""


class MovingAverage:
    """An exponential moving average that starts as the plain mean of its first samples."""

    def __init__(self, initial_value: float, weight: float = 0.1) -> None:
        self.value = initial_value
        self.sample_count = 0
        self._weight = weight

    def add(self, sample: float) -> None:
        self.sample_count += 1
        self.value += (sample - self.value) * max(self._weight, 1 / self.sample_count)


class DurationAverage(MovingAverage):
    """Limits each sample, because a duration that spans a suspension of the process would dominate the average."""

    MAX_SAMPLE_RATIO = 8.0

    def add(self, sample: float) -> None:
        super().add(min(sample, self.MAX_SAMPLE_RATIO * self.value) if self.sample_count and self.value else sample)
