"""Failure detection from heartbeat revisions. Performs no I/O and compares no clocks of different machines."""

from collections.abc import Mapping

LIVENESS_TIMEOUT_S = 2.0
# An observer that was paused or starved has no evidence that others could write meanwhile. With this cap, a
# coordinator is dropped only after the observer has completed at least 4 heartbeats since that coordinator's last.
MAX_COUNTED_INTERVAL_S = 0.5


class LivenessTracker:
    """A coordinator is live until its revision stays unchanged for LIVENESS_TIMEOUT_S of log availability.

    Time counts only between consecutive successful observations in one Raft term, so an election or outage never
    drops a coordinator, and never revives a dropped one. A new tracker starts the timeout of every recorded
    coordinator from zero. See journal/log.md for why etcd leases are not used.
    """

    def __init__(self) -> None:
        self._revisions: dict[int, int] = {}
        self._silence_s: dict[int, float] = {}
        self._previous_time_s: float | None = None
        self._previous_term = 0

    def record_outage(self) -> None:
        self._previous_time_s = None

    def observe_heartbeats(self, revisions: Mapping[int, int], now_s: float, term: int = 0) -> list[int]:
        """Return the indices of the live coordinators. A coordinator's revision changes with each heartbeat."""
        interval_s = 0.0
        if self._previous_time_s is not None and term == self._previous_term:
            interval_s = min(now_s - self._previous_time_s, MAX_COUNTED_INTERVAL_S)
        self._previous_time_s, self._previous_term = now_s, term
        for index, revision in revisions.items():
            is_unchanged = self._revisions.get(index) == revision
            self._silence_s[index] = self._silence_s[index] + interval_s if is_unchanged else 0.0
            self._revisions[index] = revision
        return [index for index in revisions if self._silence_s[index] < LIVENESS_TIMEOUT_S]
