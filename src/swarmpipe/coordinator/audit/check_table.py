"""Runs every open check of one stage through audit/transitions.py: it assigns verifiers and times their attempts.

The subclasses of Check say what is replayed and what a result means: logged_checks.py, screening.py, tile_replays.py.
"""

import abc
import contextlib
import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import ClassVar, Literal

from msgspec.structs import replace

from swarmpipe.audit.transitions import INITIAL_STATE, PAUSING_STATES, Event, OpenState, get_next_state
from swarmpipe.coordinator.audit.peers import PeerSelector
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member, Sessions
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.protocol.audit_messages import (
    MAX_EXTENSION_COUNT,
    MAX_OPEN_TASKS,
    MAX_QUEUE_SHARE,
    Attestation,
    AuditAssignment,
    AuditReport,
    ReceiptTask,
    Task,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, REFEREE_ID, Contact
from swarmpipe.protocol.encoding import encode, unpack_ids
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement, Receipt, UpdateHeader
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runtime.errors import ProtocolError

REPORT_DELAY_S = 3.0
ROUTE_COUNT = 2  # from a referee to a worker: directly, and through the supervisor
RETRY_DELAY_S = 1.0  # from the start of a referee's attempt to the next; it doubles with each one
MAX_RETRY_DOUBLINGS = 6
MAX_TIMEOUT_DOUBLINGS = 2
REFEREE_SLOT_COUNT = 6  # A stage's further checks wait here, which costs the referees nothing.
MAX_BACKLOG_STEPS = 6  # A node gets no work while its open checks exceed the updates, or the tiles, of so many steps.
UNSERVED_OUTCOMES = ("unanswered", "withheld", "missing_step")
NO_REPORT = Verdict("deferred", "no report")


class Check(abc.ABC):
    kind: ClassVar[Literal["check", "screen", "tile"]]
    max_task_count: float = MAX_OPEN_TASKS  # A peer runs at most this many tasks of the same kind.
    hop_count = 0  # This is what a replay earns. Screens, tiles and contributions are duties, like aggregation.
    duty_step: int | None = None  # The saved step at which the logged check of a tile or a contribution opened.

    def __init__(self, task_id: bytes, task: Task, timeout_s: float, state: OpenState = INITIAL_STATE) -> None:
        self.task_id = task_id
        self.task = task
        self.timeout_s = timeout_s  # of the first attempt
        self.state = state
        self.peer_id = 0  # the latest one that was drawn, until it reports
        self.reporter_id = 0  # This peer has reported that it was not served.
        self.verifier_id = 0  # of the running attempt
        self.source_id = task.node_id  # It serves the evidence in that attempt.
        self.is_proxied = False  # That attempt reaches its source through a supervisor.
        self.start_s = 0.0  # of that attempt
        self.due_s = 0.0  # of its report, or else of the next attempt
        self.pause_s = math.inf  # After that report, the subject is paused if the check waits at this time or later.
        self.connected_s = 0.0  # The subject had a session at this time.
        self.failure_count = 0  # of the referee's attempts
        self.extension_count = 0  # of the timeouts during which evidence was arriving
        self.is_deferred = False  # It has waited for the referee, whose latest attempt, if any, the lab has failed.
        self.lacks_peer = False  # No peer was eligible for it, and it has had no attempt since.
        self.has_fixed_peer = False  # It keeps this duty during a dispute, since only it has the parent states.
        self.is_lost = False  # The subject released the evidence in a history that a restore has lost.

    @property
    def node_id(self) -> int:
        return self.task.node_id

    def get_statement_id(self) -> bytes:
        return self.task.statement.compute_id()

    @property
    def pauses_subject(self) -> bool:
        return self.state in PAUSING_STATES

    @property
    def is_silent(self) -> bool:
        """Whether the subject has served the referee on neither route."""
        return self.state == "held" and self.failure_count >= ROUTE_COUNT

    def list_barred_ids(self) -> Iterable[int]:
        """Return the nodes that get no tasks because of this check."""
        return [self.node_id] if self.pauses_subject else []

    def excludes_peer(self, node_id: int) -> bool:
        return False

    def list_task_ids(self) -> Sequence[bytes]:
        return [self.task_id]

    def list_peers(self, members: Collection[Member]) -> Collection[Member]:
        """Return the replicas that may replay the statement."""
        return members

    def list_accusers(self) -> list[int]:
        """Return the auditors that have a copy of the evidence."""
        return []

    def can_start(self) -> bool:
        return True

    def complete_assignment(self, assignment: AuditAssignment, verifier_id: int) -> Iterable[AuditAssignment]:
        return [assignment]

    @abc.abstractmethod
    def read_result(self, sender_id: int, report: AuditReport) -> Event | None:
        """Interpret a passed or failed replay. None continues the attempt. Raises ProtocolError."""

    @abc.abstractmethod
    def handle_event(self, event: Event, verifier_id: int, verdict: Verdict, is_closed: bool) -> None:
        """React to an event that self.state already includes."""


class CheckTable:
    """Reviews a subject's checks only after an event or at a deadline of theirs, so open checks cost no time."""

    def __init__(
        self,
        stage: StageEnvironment,
        sessions: Sessions,
        offenses: OffenseTracker,
        statuses: Mapping[int, StageStatus],
        peers: PeerSelector,
    ) -> None:
        self.checks: dict[bytes, Check] = {}  # by each of their task ids
        self.excluded_ids: set[int] = set()  # the subjects that get no work
        # Paused nodes, and the accusers in open disputes, get no tasks. This counts the subjects that bar each.
        self.barred_ids: Counter[int] = Counter()
        self._stage = stage
        self._sessions, self._members = sessions, sessions.members
        self._offenses = offenses
        self._statuses = statuses
        self._peers = peers
        self._checks_by_node: dict[int, list[Check]] = {}
        self._attempts: defaultdict[int, dict[Check, None]] = defaultdict(dict)  # the running ones, by verifier id
        self._running: dict[int, list[Check]] = {}  # the same, by subject id
        self._queues: defaultdict[int, dict[Check, None]] = defaultdict(dict)  # by the id of the awaited verifier
        self._freed_ids: dict[int, None] = {}  # Each of these verifiers has ended an attempt.
        self._barred_ids: dict[int, set[int]] = {}  # by subject id
        self._changed_ids: dict[int, None] = {}  # These subjects may have a check that can start.
        self._deadlines: list[tuple[float, int]] = []  # a heap of times and subject ids
        self._connected_ids: set[int] = set()  # at _tick_s
        self._tick_s = stage.now
        self._proxied_ids: set[int] = set()  # The referee reaches these nodes through this supervisor.

    def list_checks(self, node_id: int) -> Sequence[Check]:
        return self._checks_by_node.get(node_id, ())

    def list_running_checks(self, node_id: int) -> Sequence[Check]:
        return self._running.get(node_id, ())

    def list_subject_ids(self) -> list[int]:
        return list(self._checks_by_node)

    def add_check(self, check: Check) -> None:
        self.checks.update(dict.fromkeys(check.list_task_ids(), check))
        self._checks_by_node.setdefault(check.node_id, []).append(check)
        check.connected_s = self._stage.now
        self.refresh_subject(check.node_id)

    def remove_check(self, check: Check) -> None:
        if check in (checks := self._checks_by_node.get(check.node_id, [])):
            self.end_attempt(check)
            for task_id in check.list_task_ids():
                del self.checks[task_id]
            checks.remove(check)
            if not checks:
                del self._checks_by_node[check.node_id]
            self.refresh_subject(check.node_id)

    def refresh_subject(self, node_id: int) -> None:
        """Derive the pauses from a subject's checks, one of which has changed."""
        checks, self._changed_ids[node_id] = self.list_checks(node_id), None
        barred_ids = {barred_id for check in checks for barred_id in check.list_barred_ids()}
        for barred_id in self._barred_ids.pop(node_id, ()):
            self.barred_ids[barred_id] -= 1
            if not self.barred_ids[barred_id]:
                del self.barred_ids[barred_id]
        if barred_ids:
            self._barred_ids[node_id] = barred_ids
            self.barred_ids.update(barred_ids)
        # While the referee defers a subject's checks, their number is the lab's fault.
        states = ("with_peer",) if any(check.is_deferred for check in checks) else ("with_peer", "with_referee")
        backlog = [check for check in checks if check.state in states]
        update_steps = sum(check.hop_count > 0 for check in backlog) / self._stage.config.optimizer.local_steps
        duty_steps = len({check.duty_step for check in backlog} - {None})
        is_excluded = node_id in barred_ids or max(update_steps, duty_steps) > MAX_BACKLOG_STEPS
        (self.excluded_ids.add if is_excluded else self.excluded_ids.discard)(node_id)

    def apply_event(self, check: Check, event: Event, verifier_id: int = 0, verdict: Verdict = NO_REPORT) -> None:
        state = get_next_state(check.state, event)
        if state == "passed" or state == "forfeited":
            self.remove_check(check)
            return check.handle_event(event, verifier_id, verdict, is_closed=True)
        if state != "with_peer" and check.verifier_id != REFEREE_ID:
            self.end_attempt(check)
        check.state = state
        check.handle_event(event, verifier_id, verdict, is_closed=False)
        return self.refresh_subject(check.node_id)

    def handle_report(self, sender_id: int, report: AuditReport) -> None:
        """Apply the report of the running attempt, or the late one of the peer."""
        check, verdict = self.checks[report.task_id], report.verdict
        if sender_id not in (check.verifier_id, check.peer_id):
            return
        if verdict.outcome == "failed" and sender_id in self.barred_ids:  # A false accuser pauses only one node.
            verdict = Verdict("deferred", "its verifier is party to another dispute")
        if verdict.outcome in ("passed", "failed"):
            if event := check.read_result(sender_id, report):
                self._apply_verdict(check, sender_id, verdict, event)
        elif verdict.has_progress and check.kind == "check" and self._grant_extension(check, verdict):
            if sender_id == REFEREE_ID:  # It resumes the download in its next attempt. A peer continues by itself.
                self.end_attempt(check)
                self._start_attempt(check)
            elif sender_id == check.verifier_id:
                self._set_due_time(check, self._stage.now + check.timeout_s + REPORT_DELAY_S)
        else:
            event = "unjudged"
            if sender_id == REFEREE_ID and check.source_id == check.node_id and verdict.outcome in UNSERVED_OUTCOMES:
                event = "unanswered"
            elif check.state == "with_peer" and check.kind != "tile" and verdict.outcome in ("unanswered", "withheld"):
                check.reporter_id = sender_id
                check.pause_s = check.start_s + (check.timeout_s if check.kind == "check" else 0.0)
                heapq.heappush(self._deadlines, (check.pause_s, check.node_id))
                event = "peer_unserved" if self._stage.now >= check.pause_s else event
            self._apply_verdict(check, sender_id, verdict, event)

    def tick(self) -> None:
        stage, due_ids = self._stage, dict[int, None]()
        connected_ids = {*self._members, *self._sessions.detached_subjects}
        for node_id in sorted(connected_ids ^ self._connected_ids):
            self._changed_ids[node_id] = None
            for check in self.list_checks(node_id) if node_id in self._connected_ids else ():
                check.connected_s = max(check.connected_s, self._tick_s)
        for node_id in sorted(self._attempts.keys() - self._members.keys() - {REFEREE_ID}):
            for check in list(self._attempts[node_id]):
                self._set_due_time(check, stage.now)
        self._connected_ids, self._tick_s = connected_ids, stage.now
        while self._deadlines and self._deadlines[0][0] <= stage.now:
            due_ids[heapq.heappop(self._deadlines)[1]] = None
        for node_id in due_ids | self._changed_ids:
            self._changed_ids[node_id] = None
            for check in list(self.list_checks(node_id)):
                if check.verifier_id and stage.now >= check.due_s:
                    self.expire_attempt(check)
                is_absent = node_id not in connected_ids and stage.now > check.connected_s + check.timeout_s
                if is_absent and not check.verifier_id and check.state != "held" and check.task_id in self.checks:
                    self.apply_event(check, "unanswered")
        self.start_changed_checks()

    def start_changed_checks(self) -> None:
        """The checks in a verifier's queue go first."""
        freed_ids, self._freed_ids = self._freed_ids, {}
        for verifier_id in filter(self._queues.__contains__, freed_ids):
            for check in list(queue := self._queues[verifier_id]):
                if not self._is_busy(verifier_id, check):
                    del queue[check]
                    self.start_attempts(check.node_id)
                elif not check.is_silent:
                    break
            if not queue:
                del self._queues[verifier_id]
        for node_id in list(self._changed_ids):
            self.start_attempts(node_id)

    def start_attempts(self, node_id: int) -> None:
        has_peers = True
        for check in list(self.list_checks(node_id)):
            if has_peers and check.lacks_peer and check.state == "with_referee" and not self._is_referee_idle(check):
                has_peers = self._return_check(check)
            if check.state == "with_referee" and not check.verifier_id and check.pause_s <= self._stage.now:
                self.apply_event(check, "peer_unserved")
            is_due = not (check.verifier_id or check.is_lost) and check.due_s <= self._stage.now
            if is_due and not self._awaits_peer(check) and check.can_start():
                self._start_attempt(check)
            if not (check.verifier_id or check.state == "held" or self._sessions.get_subject(node_id)):
                heapq.heappush(self._deadlines, (check.connected_s + check.timeout_s, node_id))
        self._changed_ids.pop(node_id, None)

    def expire_attempt(self, check: Check) -> None:
        self._apply_verdict(check, check.verifier_id, NO_REPORT, "unjudged")

    def end_attempt(self, check: Check) -> None:
        if verifier_id := check.verifier_id:
            del self._attempts[verifier_id][check]
            if not self._attempts[verifier_id]:
                del self._attempts[verifier_id]
            self._running[check.node_id].remove(check)
            if not self._running[check.node_id]:
                del self._running[check.node_id]
            self._freed_ids[verifier_id] = None
            check.verifier_id, check.due_s, self._changed_ids[check.node_id] = 0, 0.0, None

    def retry_referee_tasks(self, running_ids: Collection[bytes]) -> None:
        """A referee has started or stopped, so only running_ids are still being replayed."""
        for check in self.checks.values():
            is_running = any(task_id in running_ids for task_id in check.list_task_ids())
            if check.state != "with_peer" and not (check.verifier_id and is_running):
                self.end_attempt(check)
                check.due_s, self._changed_ids[check.node_id] = 0.0, None

    def retry_subject(self, node_id: int) -> None:
        """The node has a new session, so its checks need not wait for their next attempt."""
        for check in self.list_checks(node_id):
            if not check.verifier_id:
                check.due_s = 0.0
        self.refresh_subject(node_id)

    def _awaits_peer(self, check: Check) -> bool:
        is_queued = check.state == "with_peer" and check in self._queues.get(check.peer_id, ())
        return is_queued and not self._is_referee_idle(check) and self._is_busy(check.peer_id, check)

    def _return_check(self, check: Check) -> bool:
        """Give a peer the check that has lacked one. Return False if none is eligible yet."""
        subject = self._sessions.get_subject(check.node_id)
        if peer_id := self._select_peer(check, subject) if subject else 0:
            check.peer_id, check.lacks_peer, check.is_deferred = peer_id, False, False
            self.apply_event(check, "peer_found")
        return bool(peer_id)

    def _grant_extension(self, check: Check, verdict: Verdict) -> bool:
        """A peer's slow computation uses none of the extensions that the subject has for a slow upload.

        A held check gets none, since a few bytes on each route would otherwise delay the finish by several timeouts.
        """
        if verdict.outcome == "deferred":
            return self._stage.now < check.start_s + (1 + MAX_EXTENSION_COUNT) * check.timeout_s
        check.extension_count += 1
        return check.extension_count <= MAX_EXTENSION_COUNT and check.state != "held"

    def _set_due_time(self, check: Check, due_s: float) -> None:
        check.due_s = due_s
        heapq.heappush(self._deadlines, (due_s, check.node_id))

    def _start_attempt(self, check: Check) -> None:
        stage, subject, accuser_ids = self._stage, self._sessions.get_subject(check.node_id), check.list_accusers()
        if not (subject or accuser_ids):
            return None
        verifier_id = REFEREE_ID
        if check.state == "with_peer" and subject:
            verifier_id = self._select_peer(check, subject)
            check.lacks_peer = not verifier_id and check.kind == "check"
            check.peer_id = check.peer_id if check.lacks_peer else verifier_id  # Its return is no second draw.
            if verifier_id and self._is_busy(verifier_id, check) and self._is_referee_idle(check):
                verifier_id = check.peer_id = 0
            if not verifier_id:
                self.apply_event(check, "unjudged")
                return self._start_attempt(check) if check.can_start() else None
        if self._is_busy(verifier_id, check):
            self._queues[verifier_id][check] = None
            if verifier_id == REFEREE_ID and not check.is_deferred:
                check.is_deferred = True
                self.refresh_subject(check.node_id)
            return None
        # The referee asks the accusers and the subject in turn, so the subject cannot evade a flag by leaving.
        sources = [*filter(None, map(self._find_contact, accuser_ids)), *([subject.contact] if subject else ())]
        source = sources[check.failure_count % len(sources)] if sources else None
        assignment = self._create_assignment(check, verifier_id, source)
        for message in check.complete_assignment(assignment, verifier_id):
            stage.send(verifier_id, message)
        self._attempts[verifier_id][check], check.lacks_peer = None, False
        self._running.setdefault(check.node_id, []).append(check)
        check.verifier_id, check.source_id = verifier_id, source.node_id if source else check.node_id
        check.is_proxied, check.start_s = bool(assignment.proxy_id), stage.now
        queue_s = MAX_QUEUE_SHARE * assignment.timeout_s if verifier_id == REFEREE_ID else 0.0
        return self._set_due_time(check, stage.now + queue_s + assignment.timeout_s + REPORT_DELAY_S)

    def _find_contact(self, node_id: int) -> Contact | None:
        """Return the contact of a node that is connected to the supervisor of any stage."""
        if subject := self._sessions.get_subject(node_id):
            return subject.contact
        status = self._statuses.get(self._stage.state.nodes[node_id].stage_index)
        contacts = (replica.contact for replica in (status.replicas if status else ()))
        return next((contact for contact in contacts if contact.node_id == node_id), None)

    def _select_peer(self, check: Check, subject: Member) -> int:
        """An exact check keeps the peer that it drew. Colluders pass at once, so they are never the busy ones."""

        def is_excluded(node_id: int) -> bool:
            is_barred = node_id in self.barred_ids and not check.has_fixed_peer
            is_busy = check.kind != "check" and self._is_busy(node_id, check)
            return is_barred or is_busy or check.excludes_peer(node_id)

        drawn = self._members.get(check.peer_id)
        if drawn and self._peers.select_peer(subject, [drawn], check.kind, is_excluded):
            return drawn.node_id
        return self._peers.select_peer(subject, list(check.list_peers(self._members.values())), check.kind, is_excluded)

    def _is_busy(self, verifier_id: int, check: Check) -> bool:
        """A pause or a save waits for no slot of the referee. Silent subjects share one, since each would keep it."""
        attempts, max_count = self._attempts.get(verifier_id, ()), check.max_task_count
        if verifier_id == REFEREE_ID:
            if check.kind != "check" or check.state in PAUSING_STATES:
                return check.is_silent and any(other.is_silent for other in attempts)
            max_count = REFEREE_SLOT_COUNT
        return len(attempts) >= max_count <= sum(other.kind == check.kind for other in attempts)

    def _is_referee_idle(self, check: Check) -> bool:
        """Return whether the referee could take check from a busy peer at once."""
        has_turn = all(other.verifier_id != REFEREE_ID for other in self.list_running_checks(check.node_id))
        return has_turn and not self._is_busy(REFEREE_ID, check)

    def _create_assignment(self, check: Check, verifier_id: int, source: Contact | None) -> AuditAssignment:
        state, timeout_s = self._stage.state, check.timeout_s * (1 << min(check.failure_count, MAX_TIMEOUT_DOUBLINGS))
        assignment = create_assignment(self._stage, check.task_id, check.task, source, timeout_s)
        if verifier_id != REFEREE_ID:
            signer_ids = filter(state.nodes.__contains__, _list_signer_ids(check.task))
            return replace(assignment, public_keys={key: state.nodes[key].public_key for key in signer_ids})
        if source and source.node_id in self._proxied_ids:
            stage_index = state.nodes[source.node_id].stage_index
            return replace(assignment, proxy_id=FIRST_COORDINATOR_ID + state.supervisor_indices[stage_index])
        return assignment

    def _apply_verdict(self, check: Check, verifier_id: int, verdict: Verdict, event: Event) -> None:
        stage, task, is_running = self._stage, check.task, verifier_id == check.verifier_id
        if check.kind != "tile" or verdict.outcome != "passed":  # Every aggregator has a replay in every step.
            stage.emit(
                "audit_verdict",
                task=type(task).__name__,
                kind=check.kind,
                check_id=check.get_statement_id(),
                subject_id=check.node_id,
                verifier_id=verifier_id,
                outcome=verdict.outcome,
                reason=verdict.reason,
                errors=verdict.errors,
                hop_count=len(task.statement.read(UpdateHeader).batch_ids) if isinstance(task, UpdateTask) else 0,
            )
        if verifier_id == check.peer_id and verdict is not NO_REPORT:
            check.peer_id = 0
        if is_running:
            self.end_attempt(check)
        if verifier_id == REFEREE_ID:
            if verdict.outcome == "unanswered" and not verdict.has_progress:  # The other route may work.
                (self._proxied_ids.discard if check.is_proxied else self._proxied_ids.add)(check.source_id)
            self._set_due_time(
                check, check.start_s + RETRY_DELAY_S * (1 << min(check.failure_count, MAX_RETRY_DOUBLINGS))
            )
            check.failure_count += 1
            check.is_deferred = verdict.outcome == "deferred"
        if check.kind != "tile":
            self._record_outcomes(check, verifier_id, verdict)
        self.apply_event(check, event, verifier_id, verdict)

    def _record_outcomes(self, check: Check, verifier_id: int, verdict: Verdict) -> None:
        """A peer fails if it sends no report, or pauses a subject that then serves the referee."""
        offenses, is_judged = self._offenses, verdict.outcome != "deferred"
        if verifier_id in self._members:
            offenses.record_outcome("auditing", verifier_id, has_failed=verdict is NO_REPORT)
        elif verifier_id == REFEREE_ID and check.reporter_id and check.state == "unserved" and is_judged:
            offenses.record_outcome("auditing", check.reporter_id, verdict.outcome == "passed", check.node_id)


def create_assignment(
    stage: StageEnvironment, task_id: bytes, task: Task, source: Contact | None, timeout_s: float
) -> AuditAssignment:
    """A seed also authenticates its task. An aggregator's tiles of one round share an assignment, and so a seed."""
    if isinstance(task, TileTask):
        subject = encode((task.statement.read(AggregateStatement).round_id, task.admitted, task.sampled_contributors))
    else:
        subject = task.statement.compute_id()
    seed = stage.secret.derive("seed", encode((type(task).__name__, task.stage_index, task.node_id, subject)))
    return AuditAssignment(task_id, stage.stage_index, task, seed, source, {}, timeout_s, True, stage.state.entry_count)


def verify_attestation(stage: StageEnvironment, auditor_id: int, report: AuditReport, statement: Signed) -> Signed:
    """Return the attestation of a peer's passed or failed replay of statement. Raises ProtocolError."""
    signed, verdict = report.attestation, report.verdict
    if signed is None or signed.signer_id != auditor_id:
        raise ProtocolError(f"the report of node {auditor_id} lacks its attestation")
    attestation = signed.verify(Attestation, stage.state.nodes[auditor_id].public_key)
    is_consistent = bool(verdict.witness) == (verdict.outcome == "passed")
    if attestation != Attestation(statement.compute_id(), verdict.witness) or not is_consistent:
        raise ProtocolError(f"the attestation of node {auditor_id} contradicts its report")
    return signed


def _list_signer_ids(task: Task) -> Sequence[int]:
    if isinstance(task, UpdateTask):
        return unpack_ids(task.statement.read(UpdateHeader).dependencies)
    if isinstance(task, ReceiptTask):
        with contextlib.suppress(ProtocolError):
            return [task.node_id, *unpack_ids(task.statement.read(Receipt).path)]
    return [task.node_id, *(task.admitted if isinstance(task, TileTask) else ())]
