"""Finds the supervising processes that follow the log but that no worker reaches, as behind a closed port."""

from collections import Counter
from collections.abc import Mapping

from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runlog.state import RunState

MIN_EMPTY_S = 30.0  # several times a worker's backoff between two registrations
EMPTY_TIMEOUT_COUNT = 3  # of heartbeat_timeout_s
EXCLUSION_S = 600.0  # doubles with each repetition, since a stage that returns to such a process stalls the run


class ReachabilityMonitor:
    """Processes are identified by their values in supervisor_indices."""

    def __init__(self, state: RunState, statuses: Mapping[int, StageStatus]) -> None:
        self._state = state
        self._statuses = statuses
        self._empty_times: dict[int, float] = {}  # by process: since when none of its stages has a member
        self._expiry_times: dict[int, float] = {}
        self._exclusion_counts: Counter[int] = Counter()

    def find_unreachable(self, now: float, redirect_time: float) -> set[int]:
        """redirect_time is when this coordinator last redirected a worker. Time counts only while some are online."""
        state, indices = self._state, self._state.supervisor_indices
        timeout_s = max(MIN_EMPTY_S, EMPTY_TIMEOUT_COUNT * state.config.membership.heartbeat_timeout_s)
        reached = {indices[status.stage_index] for status in self._statuses.values() if status.replicas and indices}
        empty = set(indices) - reached if reached or now < redirect_time + timeout_s / 2 else set()
        self._empty_times = {index: self._empty_times.get(index, now) for index in empty}
        for index in [index for index, empty_time in self._empty_times.items() if now > empty_time + timeout_s]:
            del self._empty_times[index]
            if any(indices[node.stage_index] == index for node in state.nodes.values()):
                self._expiry_times[index] = now + EXCLUSION_S * 2 ** self._exclusion_counts[index]
                self._exclusion_counts[index] += 1
        return {index for index, expiry_time in self._expiry_times.items() if now < expiry_time} - reached
