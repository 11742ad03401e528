"""Delivers what supervisors send to REFEREE_ID to one of the referees, and moves tasks away from a lost one."""

import time
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass

import msgspec

from swarmpipe.protocol.audit_messages import AuditAssignment, AuditReport
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import Candidate, CandidateStatus, CandidateTile, StoreCandidate
from swarmpipe.runlog.lab_directories import RunDescription
from swarmpipe.runlog.referees import RefereeMonitor
from swarmpipe.runlog.state import RunState
from swarmpipe.transport.endpoint import Endpoint, Priority

MAX_STEP_LAG = 2  # A referee that is further behind in a stage is asked after the others.
MIN_HEDGE_DELAY_S = 2.0
OVERFLOW_TASK_COUNT = 16  # A referee with so many more tasks than another is worth that one's loading the stage.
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
        self._candidate_times: dict[int, tuple[Candidate, float]] = {}  # by stage index: since when it is requested
        self._storing_ids: dict[int, tuple[int, int]] = {}  # by stage index: the latest referee to store it, and when

    def send_message(self, message: msgspec.Struct) -> None:
        if isinstance(message, CandidateTile):  # The referee downloads those that a full queue drops.
            return self._endpoint.send(self.rank_referees(message.stage_index)[0], message, Priority.IDLE)
        if isinstance(message, AuditAssignment):
            contacts = [self._route_task(message)]
        elif isinstance(message, StoreCandidate):
            contacts = self._route_candidate(message.candidate)
        else:  # for the scores, which one referee computes
            contacts = (self.monitor.list_available() or self.monitor.referees)[:1]
        for contact in contacts:
            self._endpoint.send(contact, message)
        return None

    def rank_referees(self, stage_index: int) -> list[Contact]:
        """Prefer one that has the stage in its cache. One that has taken over keeps it up to the next snapshot."""
        monitor, step, interval = self.monitor, self._state.step, self._state.config.membership.snapshot_steps
        storing_id, stored_step = self._storing_ids.get(stage_index, (0, 0))

        def rank_referee(contact: Contact) -> tuple[bool, bool, bool, bool]:
            status = monitor.statuses.get(contact.node_id)
            has_error = status is not None and stage_index in status.failed_stage_indices
            is_storing = contact.node_id == storing_id and stored_step // interval == (step + 1) // interval
            is_behind = step - monitor.get_step(contact, stage_index) > MAX_STEP_LAG
            return contact.node_id in monitor.failed_ids, has_error, not is_storing, is_behind

        return sorted(monitor.rank_referees(stage_index), key=rank_referee)

    def record_status(self, referee_id: int, status: CandidateStatus) -> None:
        candidate = status.candidate
        if status.weights_root and self._candidate_times.get(candidate.stage_index, (None,))[0] == candidate:
            self._storing_ids[candidate.stage_index] = referee_id, candidate.step
            del self._candidate_times[candidate.stage_index]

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
        self.monitor.failed_ids.add(referee_id)  # until its next answer
        self._handle_change(referee_id)

    def _handle_change(self, referee_id: int) -> None:
        for route in self._routes.values():
            if route.referee_id == referee_id or route.referee_id not in self.monitor.statuses:
                self._end_attempt(route)
        self._retry_tasks({task_id for task_id, route in self._routes.items() if route.deadline})

    def _route_candidate(self, candidate: Candidate) -> list[Contact]:
        """Ask one more referee after each step interval, since the first may be slow or unable to write."""
        now, index = time.monotonic(), candidate.stage_index
        if self._candidate_times.get(index, (None,))[0] != candidate:
            self._candidate_times[index] = candidate, now
        wait_s = now - self._candidate_times[index][1]
        return self.rank_referees(index)[: 1 + int(wait_s / max(MIN_HEDGE_DELAY_S, self._state.step_interval_s))]

    def _route_task(self, assignment: AuditAssignment) -> Contact:
        """A retry goes to another referee, since the first may lack a route to the subject."""
        monitor, now = self.monitor, time.monotonic()
        previous = self._routes.pop(assignment.task_id, Route(0, 0.0))
        is_running = now < previous.deadline or previous.has_progress
        self._end_attempt(previous)

        def rank_referee(contact: Contact) -> tuple[bool, bool, int]:
            status = monitor.statuses.get(contact.node_id)
            load = max(self._open_counts[contact.node_id], status.task_count if status else 0)
            is_other = (contact.node_id == previous.referee_id) != is_running
            return contact.node_id in monitor.failed_ids, is_other, load // OVERFLOW_TASK_COUNT

        contact = min(self.rank_referees(assignment.task.stage_index), key=rank_referee)
        self._routes[assignment.task_id] = Route(contact.node_id, now + assignment.timeout_s)
        self._open_counts[contact.node_id] += 1
        if len(self._routes) > MAX_ROUTE_COUNT:
            self._end_attempt(self._routes.pop(next(iter(self._routes))))
        return contact

    def _end_attempt(self, route: Route) -> None:
        self._open_counts[route.referee_id] -= bool(route.deadline)
        route.deadline = 0.0
