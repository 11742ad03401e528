"""The time that each step costs a worker's uplink besides its hops: averaging, backups, screens and proofs."""

from swarmpipe.runtime.averages import MovingAverage


class UplinkMeter:
    def __init__(self, step: int, busy_s: float) -> None:
        self._sample = step, busy_s, 0
        self._step_time = MovingAverage(0.0, 0.3)

    def measure_step_s(self, step: int, busy_s: float, hop_count: int, upload_s: float) -> float:
        """busy_s is the total of Endpoint.get_upload_busy_s, hop_count a total too, and upload_s that of one hop."""
        previous_step, previous_busy_s, previous_hop_count = self._sample
        if step > previous_step:
            other_s = busy_s - previous_busy_s - (hop_count - previous_hop_count) * upload_s
            self._step_time.add(other_s / (step - previous_step))
            self._sample = step, busy_s, hop_count
        return max(0.0, self._step_time.value)
