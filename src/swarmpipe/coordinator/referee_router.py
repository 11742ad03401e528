"""Delivers what supervisors send to REFEREE_ID to one of the referees, and moves tasks away from a lost one."""

import time
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass

import msgspec

from swarmpipe.protocol.audit_messages import AuditAssignment, AuditReport
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import RetainSteps
from swarmpipe.runlog.lab_directories import RunDescription
from swarmpipe.runlog.referees import RefereeMonitor
from swarmpipe.runlog.state import RunState
from swarmpipe.transport.endpoint import Endpoint

MAX_STEP_LAG = 2  # a referee that is further behind in a stage gets its tasks only if no other is closer
MAX_ROUTE_COUNT = 1 << 16


@dataclass(slots=True)
class Route:
    referee_id: int
    deadline: float  # of the report; 0 once the attempt has ended
    has_progress: bool = False  # The referee holds a part of the evidence.


class RefereeRouter:
    def __init__(
        self,
        endpoint: Endpoint,
        description: RunDescription,
        state: RunState,
        retry_tasks: Callable[[Collection[bytes]], None],
    ) -> None:
        """retry_tasks must assign every referee task again, except those whose ids it receives."""
        self.monitor = RefereeMonitor(endpoint, description, state, self._handle_change)
        self._endpoint = endpoint
        self._state = state
        self._retry_tasks = retry_tasks
        self._routes: dict[bytes, Route] = {}  # of the latest attempt of each undecided task, by task id; oldest first
        self._open_counts: Counter[int] = Counter()  # by referee

    def is_connected(self, stage_index: int) -> bool:
        """Each step sends every referee a message, so a running one has a connection.

        One that is frozen or cannot follow the log, as with a full disk, may keep its connection but fails its polls.
        """
        node_ids = {contact.node_id for contact in self._list_candidates(stage_index)} - self.monitor.failed_ids
        return any(map(self._endpoint.get_connection, node_ids))

    def send_message(self, message: msgspec.Struct) -> None:
        if isinstance(message, AuditAssignment):
            contacts = [self._route_task(message)]
        elif isinstance(message, RetainSteps):
            contacts = self.monitor.referees
        else:  # for the scores, which one referee computes
            contacts = (self.monitor.list_available() or self.monitor.referees)[:1]
        for contact in contacts:
            self._endpoint.send(contact, message)

    def accept_report(self, referee_id: int, report: AuditReport) -> bool:
        """Refuse the report of a referee that was taken over: its own outage may be why a holder did not answer."""
        if (route := self._routes.get(report.task_id)) is None:
            return True
        if route.referee_id != referee_id:
            return False
        self._end_attempt(route)
        route.has_progress = report.verdict.has_progress
        if report.verdict.outcome in ("passed", "failed"):
            del self._routes[report.task_id]
        return True

    def handle_loss(self, referee_id: int) -> None:
        """The referee has restarted or lost its connection, and with it perhaps tasks or reports."""
        self.monitor.statuses.pop(referee_id, None)
        self._handle_change(referee_id)

    def _handle_change(self, referee_id: int) -> None:
        for route in self._routes.values():
            if route.referee_id == referee_id or route.referee_id not in self.monitor.statuses:
                self._end_attempt(route)
        self._retry_tasks({task_id for task_id, route in self._routes.items() if route.deadline})

    def _list_candidates(self, stage_index: int) -> list[Contact]:
        return [*self.monitor.list_owners(stage_index), *self.monitor.list_holders(stage_index)]

    def _route_task(self, assignment: AuditAssignment) -> Contact:
        """A retry goes to the other owner, since the first may lack a step or a route to the holder."""
        monitor, now, stage_index = self.monitor, time.monotonic(), assignment.task.stage_index
        owners, previous = monitor.list_owners(stage_index), self._routes.pop(assignment.task_id, Route(0, 0.0))
        is_running = now < previous.deadline or previous.has_progress
        self._end_attempt(previous)

        def rank_referee(contact: Contact) -> tuple[int, bool, bool, bool, int]:
            status = monitor.statuses.get(contact.node_id)
            lag = max(MAX_STEP_LAG, self._state.step - monitor.get_step(contact, stage_index))
            load = self._open_counts[contact.node_id] + (status.task_count if status else 0)
            return lag, contact not in owners, not status, (contact.node_id == previous.referee_id) != is_running, load

        contact = min(self._list_candidates(stage_index), key=rank_referee)
        self._routes[assignment.task_id] = Route(contact.node_id, now + assignment.timeout_s)
        self._open_counts[contact.node_id] += 1
        if len(self._routes) > MAX_ROUTE_COUNT:
            self._end_attempt(self._routes.pop(next(iter(self._routes))))
        return contact

    def _end_attempt(self, route: Route) -> None:
        self._open_counts[route.referee_id] -= bool(route.deadline)
        route.deadline = 0.0
