"""Follows the checks in the log, independently of the ledger. Supervisors may repeat any event."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from swarmpipe.runlog.entries import CheckClosed, CheckEvent, CheckOpened


class CheckTracker:
    def __init__(self) -> None:
        self._open: defaultdict[int, dict[bytes, CheckOpened]] = defaultdict(dict)  # by node id and check id
        self._known_ids: set[bytes] = set()

    def has_open_check(self, node_id: int, max_step: int) -> bool:
        """Return whether a check that opened by max_step still holds the node's escrow."""
        return any(opened.step <= max_step for opened in self._open[node_id].values())

    def follow_events(self, events: Iterable[CheckEvent]) -> Iterator[tuple[CheckOpened, CheckClosed | None]]:
        """Yield each check once without a result when it opens, and once with its result."""
        for event in events:
            if isinstance(event, CheckOpened) and event.check_id not in self._known_ids:
                self._known_ids.add(event.check_id)
                self._open[event.node_id][event.check_id] = event
                yield event, None
            elif isinstance(event, CheckClosed) and (opened := self._open[event.node_id].pop(event.check_id, None)):
                yield opened, event
