"""The utilization of a worker's uplink by all its traffic: hops, averaging, backups and audits' fetches."""

from swarmpipe.runtime.averages import MovingAverage
from swarmpipe.worker.pipeline.statistics import MIN_SAMPLE_S


class UplinkMeter:
    def __init__(self, now: float, busy_s: float) -> None:
        self._sample_time, self._busy_s = now, busy_s
        self._utilization = MovingAverage(0.0, 0.6)

    def sample_utilization(self, now: float, busy_s: float) -> float:
        """Return the recent utilization. busy_s is the total of Endpoint.get_upload_busy_s."""
        if (elapsed_s := now - self._sample_time) > MIN_SAMPLE_S:
            self._utilization.add((busy_s - self._busy_s) / elapsed_s)
            self._sample_time, self._busy_s = now, busy_s
        return min(1.0, self._utilization.value)
