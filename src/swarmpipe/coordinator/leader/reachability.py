"""Finds the supervisors that follow the log but that their workers cannot reach, as behind a closed port."""

from collections import Counter, defaultdict
from collections.abc import Mapping

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.leader.placement import count_hosts
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runlog.state import RunState

MIN_STRANDED_FRACTION = 0.25  # of a roster with enough hosts, so that a few cheaters cannot move its supervisor
REDIRECT_LIFETIME_S = 120.0  # longer than a worker takes to try every coordinator
EXCLUSION_S = 600.0  # doubles with each repetition, since a stage that returns to such a process stalls the run

Assignment = tuple[int, int]  # a stage index, and its value in supervisor_indices


class ReachabilityMonitor:
    """A worker is stranded if it is redirected for heartbeat_timeout_s, and does not appear in its stage's roster."""

    def __init__(self, state: RunState, statuses: Mapping[int, StageStatus]) -> None:
        self._state = state
        self._statuses = statuses
        # The times of each worker's first and latest redirect.
        self._redirect_times: defaultdict[Assignment, dict[int, tuple[float, float]]] = defaultdict(dict)
        self._expiry_times: dict[Assignment, float] = {}
        self._failure_counts: Counter[Assignment] = Counter()

    def record_redirects(self, stage_indices: Mapping[int, int], now: float) -> None:
        """stage_indices has the stage of each worker that a process has just sent to its supervisor, by node id."""
        for node_id, stage_index in stage_indices.items() if self._state.supervisor_indices else ():
            times = self._redirect_times[stage_index, self._state.supervisor_indices[stage_index]]
            times[node_id] = times.get(node_id, (now, now))[0], now

    def find_failures(self, now: float, is_save_overdue: bool) -> list[Assignment]:
        """Return the assignments under which a stage could not save and had stranded workers, the oldest first."""
        for assignment in self._redirect_times.keys() - enumerate(self._state.supervisor_indices):
            del self._redirect_times[assignment]
        for assignment in [key for key, times in self._redirect_times.items() if times]:
            if (status := self._statuses.get(assignment[0])) and self._is_stranded(
                assignment, status, now, is_save_overdue
            ):
                del self._redirect_times[assignment]
                self._expiry_times.pop(assignment, None)
                self._expiry_times[assignment] = now + EXCLUSION_S * 2 ** min(self._failure_counts[assignment], 8)
                self._failure_counts[assignment] += 1
        return [assignment for assignment, expiry_time in self._expiry_times.items() if now < expiry_time]

    def record_save(self) -> None:
        for assignment in enumerate(self._state.supervisor_indices):
            self._expiry_times.pop(assignment, None)

    def _is_stranded(self, assignment: Assignment, status: StageStatus, now: float, is_save_overdue: bool) -> bool:
        replicas = [replica for replica in status.replicas if replica.is_confirmed]
        member_ids = {replica.contact.node_id for replica in replicas}
        times = self._redirect_times[assignment] = {
            node_id: (first_time, last_time)
            for node_id, (first_time, last_time) in self._redirect_times[assignment].items()
            if node_id not in member_ids and now < last_time + REDIRECT_LIFETIME_S
        }
        timeout_s = self._state.config.membership.heartbeat_timeout_s
        stranded_count = sum(last_time > first_time + timeout_s for first_time, last_time in times.values())
        if count_hosts(replicas) < MIN_HOLDER_COUNT:
            return stranded_count > 0
        return (
            is_save_overdue and bool(status.pause_reason) and stranded_count > MIN_STRANDED_FRACTION * len(member_ids)
        )
