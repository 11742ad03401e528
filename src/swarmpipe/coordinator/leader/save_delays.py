"""Between a verdict and its flag, a step could save the convicted node's work, so the referee delays saves."""

from collections.abc import Collection

from swarmpipe.runlog.entries import Flag, StepSaved
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.timeouts import RESEND_INTERVAL_S

DELAY_LIFETIME_S = 2.5 * RESEND_INTERVAL_S  # A referee repeats DelaySaves.


class SaveDelays:
    def __init__(self, state: RunState) -> None:
        self._state = state
        self._requests: dict[int, tuple[Flag, float]] = {}  # by the id of a convicted node, with the time of arrival
        self._ready_digests: list[bytes] = []  # of the records that could last have been committed
        self._earlier_ids: set[int] = set()  # the requests at the first such moment

    def add_request(self, node_id: int, entry_count: int, now: float) -> None:
        self._requests[node_id] = Flag(node_id, "", b"", entry_count), now
        self.list_awaited_ids((), now)

    def delays_step(self, entry: StepSaved, pending_flag_ids: Collection[int], now: float) -> bool:
        """A step waits only for the verdicts from before it was ready, or a series of them would stop all saves."""
        node_ids = set(self.list_awaited_ids(pending_flag_ids, now))
        if entry.record_digests != self._ready_digests:
            self._ready_digests, self._earlier_ids = entry.record_digests, node_ids
        return bool(node_ids & self._earlier_ids)

    def list_awaited_ids(self, pending_flag_ids: Collection[int], now: float) -> list[int]:
        """Return the convicted nodes whose flag the leader still lacks."""
        self._requests = {
            node_id: (flag, arrival_time)
            for node_id, (flag, arrival_time) in self._requests.items()
            if now < arrival_time + DELAY_LIFETIME_S and self._state.accepts_flag(flag)
        }
        return sorted(self._requests.keys() - pending_flag_ids)
