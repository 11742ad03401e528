"""Runs every open check of one stage through audit/transitions.py: it assigns verifiers and times their attempts.

The subclasses of Check say what is replayed and what a result means: logged_checks.py, screening.py, tile_replays.py.
"""

import abc
import contextlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import ClassVar, Literal

from swarmpipe.audit.transitions import INITIAL_STATE, PAUSING_STATES, Event, OpenState, get_next_state
from swarmpipe.coordinator.audit.peers import select_peer
from swarmpipe.coordinator.stage_context import Member, StageContext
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
from swarmpipe.runtime.errors import ProtocolError

REPORT_DELAY_S = 3.0
ROUTE_COUNT = 2  # from a referee to a worker: directly, and through the supervisor
RETRY_DELAY_S = 1.0  # from the start of a referee's attempt to the next; it doubles with each one
MAX_RETRY_DOUBLINGS = 6
MAX_TIMEOUT_DOUBLINGS = 2
UNSERVED_OUTCOMES = ("unanswered", "withheld", "missing_step")
NO_REPORT = Verdict("deferred", "no report")


class Check(abc.ABC):
    kind: ClassVar[Literal["check", "screen", "tile"]]
    max_task_count: float = MAX_OPEN_TASKS  # A peer with this many tasks of the same kind is not drawn.

    def __init__(self, task_id: bytes, task: Task, timeout_s: float, state: OpenState = INITIAL_STATE) -> None:
        self.task_id = task_id
        self.task = task
        self.timeout_s = timeout_s  # of the first attempt
        self.state = state
        self.peer_id = 0  # of the latest attempt by a peer, until it reports
        self.verifier_id = 0  # of the running attempt
        self.source_id = task.node_id  # It serves the evidence in that attempt.
        self.is_proxied = False  # That attempt reaches its source through a supervisor.
        self.start_s = 0.0  # of that attempt
        self.due_s = 0.0  # of its report, or else of the next attempt
        self.connected_s = 0.0  # The subject had a session at this time.
        self.failure_count = 0  # of the referee's attempts
        self.extension_count = 0  # of the timeouts during which evidence was arriving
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

    def list_task_ids(self) -> Sequence[bytes]:
        return [self.task_id]

    def list_peers(self, stage: StageContext) -> Collection[Member]:
        """Return the replicas that may replay the statement."""
        return stage.members.values()

    def list_accusers(self) -> list[int]:
        """Return the auditors that have a copy of the evidence."""
        return []

    def can_start(self) -> bool:
        return True

    @abc.abstractmethod
    def complete_assignment(self, assignment: AuditAssignment, verifier_id: int) -> Iterable[AuditAssignment]: ...

    @abc.abstractmethod
    def read_result(self, sender_id: int, report: AuditReport) -> Event | None:
        """Interpret a passed or failed replay. None continues the attempt. Raises ProtocolError."""

    @abc.abstractmethod
    def handle_event(self, event: Event, verifier_id: int, verdict: Verdict, is_closed: bool) -> None:
        """React to an event that self.state already includes."""


class CheckTable:
    def __init__(self, stage: StageContext) -> None:
        self.checks: dict[bytes, Check] = {}  # by each of their task ids
        self.barred_ids: set[int] = set()  # Paused nodes, and the accusers in open disputes, get no tasks.
        self._stage = stage
        self._checks_by_node: defaultdict[int, list[Check]] = defaultdict(list)
        self._task_counts: defaultdict[str, Counter[int]] = defaultdict(Counter)  # by Check.kind and verifier id
        self._proxied_ids: set[int] = set()  # The referee reaches these nodes through this supervisor.

    def list_checks(self, node_id: int) -> Sequence[Check]:
        return self._checks_by_node.get(node_id, ())

    def add_check(self, check: Check) -> None:
        check.connected_s = self._stage.now
        self.checks.update(dict.fromkeys(check.list_task_ids(), check))
        self._checks_by_node[check.node_id].append(check)

    def remove_check(self, check: Check) -> None:
        if check in (checks := self.list_checks(check.node_id)):
            self.end_attempt(check)
            for task_id in check.list_task_ids():
                del self.checks[task_id]
            self._checks_by_node[check.node_id].remove(check)
            if not checks:
                del self._checks_by_node[check.node_id]

    def apply_event(self, check: Check, event: Event, verifier_id: int = 0, verdict: Verdict = NO_REPORT) -> None:
        state = get_next_state(check.state, event)
        if state == "passed" or state == "forfeited":
            self.remove_check(check)
            return check.handle_event(event, verifier_id, verdict, is_closed=True)
        if state != "with_peer" and check.verifier_id != REFEREE_ID:
            self.end_attempt(check)
        check.state = state
        return check.handle_event(event, verifier_id, verdict, is_closed=False)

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
        elif verdict.has_progress and check.kind == "check" and check.extension_count < MAX_EXTENSION_COUNT:
            check.extension_count += 1
            if sender_id == REFEREE_ID:  # It resumes the download in its next attempt. A peer continues by itself.
                self.end_attempt(check)
                self._start_attempt(check)
            elif sender_id == check.verifier_id:
                check.due_s = self._stage.now + check.timeout_s + REPORT_DELAY_S
        else:
            event = "unjudged"
            is_overdue = check.kind == "check" and self._stage.now >= check.start_s + check.timeout_s
            if sender_id == REFEREE_ID and check.source_id == check.node_id and verdict.outcome in UNSERVED_OUTCOMES:
                event = "unanswered"
            elif (check.kind == "screen" or is_overdue) and verdict.outcome in ("unanswered", "withheld"):
                event = "peer_unserved"
            self._apply_verdict(check, sender_id, verdict, event)

    def tick(self) -> None:
        stage = self._stage
        for check in [check for checks in self._checks_by_node.values() for check in checks]:
            if stage.get_subject(check.node_id):
                check.connected_s = stage.now
            if check.verifier_id:
                has_left = check.verifier_id != REFEREE_ID and check.verifier_id not in stage.members
                if has_left or stage.now >= check.due_s:
                    self.expire_attempt(check)
            elif check.state != "held" and stage.now > check.connected_s + check.timeout_s:
                self.apply_event(check, "unanswered")
        for node_id in list(self._checks_by_node):
            self.start_attempts(node_id)

    def start_attempts(self, node_id: int) -> None:
        for check in list(self.list_checks(node_id)):
            if not (check.verifier_id or check.is_lost) and check.due_s <= self._stage.now and check.can_start():
                self._start_attempt(check)

    def expire_attempt(self, check: Check) -> None:
        self._apply_verdict(check, check.verifier_id, NO_REPORT, "unjudged")

    def end_attempt(self, check: Check) -> None:
        if check.verifier_id:
            counts = self._task_counts[check.kind]
            counts[check.verifier_id] -= 1
            if not counts[check.verifier_id]:
                del counts[check.verifier_id]
            check.verifier_id, check.due_s = 0, 0.0

    def retry_referee_tasks(self, running_ids: Collection[bytes]) -> None:
        """A referee has started or stopped, so only running_ids are still being replayed."""
        for check in self.checks.values():
            is_running = any(task_id in running_ids for task_id in check.list_task_ids())
            if check.state != "with_peer" and not (check.verifier_id and is_running):
                self.end_attempt(check)
                check.due_s = 0.0

    def retry_subject(self, node_id: int) -> None:
        """The node has a new session, so its checks need not wait for their next attempt."""
        for check in self.list_checks(node_id):
            if not check.verifier_id:
                check.due_s = 0.0

    def _start_attempt(self, check: Check) -> None:
        stage, subject, accuser_ids = self._stage, self._stage.get_subject(check.node_id), check.list_accusers()
        if not (subject or accuser_ids):
            return
        verifier_id = REFEREE_ID
        if check.state == "with_peer" and subject:
            verifier_id = select_peer(stage, subject, self._list_free_peers(check), check.kind)
            if not verifier_id:
                self.apply_event(check, "unjudged")
                return self._start_attempt(check) if check.can_start() else None
            check.peer_id = verifier_id
        # The referee asks the accusers and the subject in turn, so the subject cannot evade a flag by leaving.
        sources = [*filter(None, map(stage.find_contact, accuser_ids)), *([subject.contact] if subject else ())]
        source = sources[check.failure_count % len(sources)] if sources else None
        assignment = self._create_assignment(check, verifier_id, source)
        for message in check.complete_assignment(assignment, verifier_id):
            stage.send(verifier_id, message)
        self._task_counts[check.kind][verifier_id] += 1
        check.verifier_id, check.source_id = verifier_id, source.node_id if source else check.node_id
        check.is_proxied = bool(assignment.proxy_id)
        queue_s = MAX_QUEUE_SHARE * assignment.timeout_s if verifier_id == REFEREE_ID else 0.0
        check.start_s, check.due_s = stage.now, stage.now + queue_s + assignment.timeout_s + REPORT_DELAY_S
        return None

    def _list_free_peers(self, check: Check) -> list[Member]:
        busy_ids = {key for key, count in self._task_counts[check.kind].items() if count >= check.max_task_count}
        busy_ids |= set() if check.has_fixed_peer else self.barred_ids
        return [peer for peer in check.list_peers(self._stage) if peer.node_id not in busy_ids]

    def _create_assignment(self, check: Check, verifier_id: int, source: Contact | None) -> AuditAssignment:
        stage, state, is_referee = self._stage, self._stage.state, verifier_id == REFEREE_ID
        signer_ids = () if is_referee else _list_signer_ids(check.task)
        proxy_id = 0
        if is_referee and source and source.node_id in self._proxied_ids:
            proxy_id = FIRST_COORDINATOR_ID + state.supervisor_indices[state.nodes[source.node_id].stage_index]
        return AuditAssignment(
            task_id=check.task_id,
            stage_index=stage.stage_index,
            task=check.task,
            seed=derive_seed(stage, check.task),
            contact=source,
            public_keys={key: state.nodes[key].public_key for key in signer_ids if key in state.nodes},
            timeout_s=check.timeout_s * (1 << min(check.failure_count, MAX_TIMEOUT_DOUBLINGS)),
            is_urgent=True,
            entry_count=state.entry_count,
            proxy_id=proxy_id,
        )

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
            check.due_s = check.start_s + RETRY_DELAY_S * (1 << min(check.failure_count, MAX_RETRY_DOUBLINGS))
            check.failure_count += 1
        self.apply_event(check, event, verifier_id, verdict)


def derive_seed(stage: StageContext, task: Task) -> bytes:
    """A seed also authenticates its task. An aggregator's tiles of one round share an assignment, and so a seed."""
    if isinstance(task, TileTask):
        subject = encode((task.statement.read(AggregateStatement).round_id, task.admitted, task.sampled_contributors))
    else:
        subject = task.statement.compute_id()
    return stage.secret.derive("seed", encode((type(task).__name__, task.stage_index, task.node_id, subject)))


def verify_attestation(stage: StageContext, auditor_id: int, report: AuditReport, statement: Signed) -> Signed:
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
