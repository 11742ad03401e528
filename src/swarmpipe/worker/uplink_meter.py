"""The time that each step costs a worker's uplink besides its hops, and the share that the hops take."""

import math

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


class HopShareMeter:
    """The share of the uplink that hops have taken during the latest step or two."""

    def __init__(self, now: float) -> None:
        self._sample = now, 0
        self._share = 0.0

    def measure_share(self, now: float, hop_count: int, upload_s: float, step_interval_s: float) -> float:
        """hop_count is a total, and upload_s is the time of one hop."""
        (previous_time, previous_count), self._sample = self._sample, (now, hop_count)
        excess_s = (hop_count - previous_count) * upload_s - self._share * (now - previous_time)
        self._share += excess_s / max(now - previous_time, step_interval_s)
        return min(1.0, max(0.0, self._share))


class PeakRateMeter:
    """A pacer drains a queue at a small part of its rate. A hop that was charged at that rate would block others."""

    def __init__(self, decay_s: float) -> None:
        self._decay_s = decay_s
        self._time = self._rate = 0.0

    def measure_rate(self, now: float, rate: float) -> float:
        self._rate, self._time = max(rate, self._rate * math.exp((self._time - now) / self._decay_s)), now
        return self._rate
