"""Whether a process follows the log closely enough to keep its stages, and its workers' sessions."""

from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.timeouts import LAB_TIMEOUT_S, SILENCE_FRACTION

ANNOUNCE_INTERVAL_S = 0.4
MIN_SILENCE_S = 2.5  # after which the log's heartbeats drop a coordinator


def count_silent_polls(state: RunState) -> int:
    """Return the polls after which a silent process loses its roles. Applying a large step blocks it for seconds."""
    return int(max(MIN_SILENCE_S, SILENCE_FRACTION * state.config.membership.heartbeat_timeout_s) / ANNOUNCE_INTERVAL_S)


class LogWatch:
    """A process that lags falls silent, and keeps its sessions until that has moved its stages.

    Time is counted in polls, so that a pause of the whole process is not mistaken for a failure of the log.
    """

    def __init__(self, state: RunState) -> None:
        self._state = state
        self._values: tuple[float, int] = 0.0, 0
        self._lag_s = self._idle_s = 0.0

    @property
    def is_current(self) -> bool:
        return self._lag_s < LAB_TIMEOUT_S

    @property
    def may_serve(self) -> bool:
        max_lag_s = LAB_TIMEOUT_S + ANNOUNCE_INTERVAL_S * count_silent_polls(self._state)
        return self._idle_s < LAB_TIMEOUT_S and self._lag_s < max_lag_s

    def record_poll(self, read_time: float, entry_count: int) -> None:
        """read_time is of the latest read that reached the log's end. entry_count is of the entries known to exist."""
        previous, self._values = self._values, (read_time, entry_count)
        self._lag_s = self._lag_s + ANNOUNCE_INTERVAL_S if read_time == previous[0] else 0.0
        self._idle_s = self._idle_s + ANNOUNCE_INTERVAL_S if self._values == previous else 0.0
