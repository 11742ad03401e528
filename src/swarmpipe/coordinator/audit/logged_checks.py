"""The exact checks. Each is in the log from before its first attempt to its result, and holds its subject's escrow."""

import functools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping

import msgspec
from msgspec.structs import replace

from swarmpipe.audit.edges import EdgeTable
from swarmpipe.audit.sampling import Sampler
from swarmpipe.audit.transitions import INITIAL_STATE, PAUSING_STATES, Event, OpenState
from swarmpipe.compression.activations import get_nominal_size
from swarmpipe.coordinator.audit.check_table import Check, CheckTable, verify_attestation
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Sessions
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.protocol.audit_messages import (
    ACCUSATION_STEPS,
    Attestation,
    AuditAssignment,
    AuditReport,
    CheckTask,
    ContributionTask,
    Forfeit,
    ReceiptTask,
    Task,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import ContributionStatement, Receipt, UpdateHeader, get_checked_steps
from swarmpipe.runlog.credit import OpenCheck
from swarmpipe.runlog.entries import CheckClosed, CheckEvent, CheckOpened, CheckPostponed, CheckProgress
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import ProtocolError

MIN_TIMEOUT_S = 15.0
TIMEOUT_STEPS = 3
AUDITED_PARAMETERS_PER_S = 1e6  # A replay downloads about 6 bits a parameter, at what training leaves of an uplink.
LOSSY_BYTES_PER_S = 40_000  # This is half of what one socket carries with 2% loss.
MAX_LOSSY_TIMEOUT_S = 120.0
UPLOAD_SLOT_COUNT = 4  # peers of one subject and type of task; with more at once, all would time out on a slow uplink


class Origin(msgspec.Struct, frozen=True, array_like=True):
    """CheckOpened.task"""

    task: CheckTask
    update_id: bytes = b""  # The subject keeps the evidence as part of this update's.
    update_sequence: int = -1  # The update that is paid for the statement, if one was admitted when the check opened.


class Progress(msgspec.Struct, frozen=True, array_like=True):
    """CheckProgress.state"""

    state: OpenState = INITIAL_STATE
    screener_id: int = 0
    attestations: list[Signed] = []
    entry_count: int = 0  # of the log when this was written
    is_detached: bool = False


class LoggedCheck(Check):
    kind = "check"
    task: CheckTask

    def __init__(self, log: "CheckLog", opened: CheckOpened, origin: Origin, state: OpenState) -> None:
        super().__init__(opened.check_id, origin.task, compute_timeout_s(log.stage, origin.task), state)
        self.opened = opened
        self.origin = origin
        self.attestations: list[Signed] = []
        self.screener_id = 0  # This node raised an alarm on the statement.
        self.is_restored = False  # An earlier supervisor has opened it.
        self.is_unserved = False  # The subject's latest reply to the referee lacked the evidence.
        self.loss_step: int | None = None  # At this saved step, the subject has said that it cannot answer.
        self.is_detached = False  # It holds only the credit from before that, and the subject works again.
        self.accused_step = log.stage.state.step  # This is the saved step of its latest failed replay, or a later one.
        self.hop_count = int(isinstance(self.task, ReceiptTask))
        if isinstance(self.task, UpdateTask):
            self.hop_count = len(self.task.statement.read(UpdateHeader).batch_ids)
        elif not isinstance(self.task, ReceiptTask):
            self.duty_step = opened.step
        self.forfeit: Signed | None = None
        self._log = log

    @functools.cached_property
    def evidence_id(self) -> bytes:
        """The key under which the subject must keep the evidence."""
        return self.origin.update_id or self.task.get_evidence_id()

    def list_contributed_ids(self) -> list[bytes]:
        """Return the ids of the updates that are the evidence of a contribution."""
        is_contribution = isinstance(self.task, ContributionTask)
        return self.task.statement.read(ContributionStatement).update_ids if is_contribution else []

    @property
    def is_answerable(self) -> bool:
        """False if it is detached, or if a restore has lost the entries that may have released its evidence."""
        is_current = not self.is_restored or self.opened.step > self._log.stage.state.backups.lost_step
        return is_current and not self.is_detached

    @property
    def awaits_detachment(self) -> bool:
        """True from the subject's EvidenceLost until the log has the detachment."""
        is_reported = self.loss_step is not None or self.is_detached
        return is_reported and not read_progress(self._log.find_logged(self)).is_detached

    @property
    def pauses_subject(self) -> bool:
        return super().pauses_subject and self.is_answerable

    def read_witnesses(self) -> dict[int, bytes]:
        """Return the attested witness of each auditor. That of a failed replay is empty."""
        return {signed.signer_id: signed.read(Attestation).witness for signed in self.attestations}

    def list_accusers(self) -> list[int]:
        return [node_id for node_id, witness in self.read_witnesses().items() if not witness]

    def list_barred_ids(self) -> Iterable[int]:
        accuser_ids = {self.screener_id, *self.read_witnesses()} - {0, REFEREE_ID} if self.state == "disputed" else ()
        return [*super().list_barred_ids(), *accuser_ids]

    def excludes_peer(self, node_id: int) -> bool:
        """If the subject has moved, no replica has the weights."""
        return self.task.stage_index != self._log.stage.stage_index or node_id in self.read_witnesses()

    def can_start(self) -> bool:
        """A check waits until the log has it, so that no crash of the lab loses one that has a result.

        The referee gets one check of a subject at a time, besides disputes. The subject's replies to it share one
        queue, so a second check would time out behind the first one's evidence.
        """
        if self.node_id in self._log.stage.state.convictions:  # The next commit closes its checks.
            return False
        others = [other for other in self._log.table.list_running_checks(self.node_id) if other.kind == self.kind]
        if self.state == "with_peer":
            is_free = sum(type(other.task) is type(self.task) for other in others) < UPLOAD_SLOT_COUNT
        else:
            is_free = self.state == "disputed" or all(other.verifier_id != REFEREE_ID for other in others)
        return is_free and self._log.find_logged(self) is not None

    def complete_assignment(self, assignment: AuditAssignment, verifier_id: int) -> Iterable[AuditAssignment]:
        yield replace(
            assignment,
            is_urgent=self.state == "disputed",
            attestations=list(self.attestations) if verifier_id == REFEREE_ID else [],
            max_step=get_checked_steps(self._log.stage.config, self.opened.step)[-1],
            update_sequence=max(self.origin.update_sequence, self._log.edges.find_sequence(self.task)),
        )

    def read_result(self, sender_id: int, report: AuditReport) -> Event:
        """A peer's pass is sampled for a second replay, whose witness must be equal."""
        if sender_id == REFEREE_ID:
            return "referee_passed" if report.verdict.outcome == "passed" else "failed"
        self.attestations.append(signed := verify_attestation(self._log.stage, sender_id, report, self.task.statement))
        if event := self.compare_attestations():
            return event
        is_first = len(self.attestations) == 1
        is_sampled = is_first and self._log.sampler.sample_attestation(signed, self.node_id, self.hop_count)
        return "inconclusive" if is_sampled else "peer_passed"

    def compare_attestations(self) -> Event | None:
        """Return the event of attestations that only the referee can decide between."""
        witnesses = set(self.read_witnesses().values())
        return "failed" if b"" in witnesses else "unjudged" if len(witnesses) > 1 else None

    def handle_event(self, event: Event, verifier_id: int, verdict: Verdict, is_closed: bool) -> None:
        stage = self._log.stage
        if event == "failed":
            self.accused_step = stage.state.step
        if event == "unanswered" and verifier_id:
            # A forfeit would prevent the flag that an accuser's copy can still cause.
            has_copy = self.list_accusers() and stage.state.step <= self.accused_step + ACCUSATION_STEPS
            has_verdict = stage.state.ledger.get_balance(self.node_id).has_unflagged_verdict  # It stays paused.
            self.is_unserved = verdict.outcome != "unanswered" and self.is_answerable and not (has_copy or has_verdict)
            self.is_lost = verdict.outcome != "unanswered" and not self.is_answerable
            self._log.changed_ids.add(self.node_id)
        if is_closed:
            self._log.close_check(self, verdict)
        else:
            self._log.unlogged_checks[self] = None

    def report_missing(self) -> None:
        if self.is_unserved and self.loss_step is None:
            self.loss_step = self._log.stage.state.step
        self.detach_if_due()

    def detach_if_due(self) -> None:
        """The held stake costs a forger as much as a forfeit. Its unsaved work must first be stale, or it is paid."""
        state = self._log.stage.state
        if self.loss_step is None or not self.is_unserved or self.state != "held":
            return
        if state.has_training_ended or state.step > self.loss_step + state.config.revertible_step_count:
            self.is_detached, self.is_lost, self.is_unserved = True, True, False
            self._log.handle_detachment(self)

    def create_progress(self) -> Progress:
        """A failover may repeat a peer's attempt, but must keep every pause and every contradiction."""
        if self.state not in PAUSING_STATES and not self.compare_attestations():
            return Progress()
        return Progress(self.state, self.screener_id, list(self.attestations), is_detached=self.is_detached)


class CheckLog:
    """on_passed is called for each passed check. changed_ids collects the nodes whose checks changed.

    The checks that only the return of their subject can advance are in the log alone, so departed nodes cost nothing.
    """

    def __init__(
        self,
        stage: StageEnvironment,
        sessions: Sessions,
        offenses: OffenseTracker,
        table: CheckTable,
        sampler: Sampler,
        edges: EdgeTable,
        on_passed: Callable[[LoggedCheck, Verdict], None],
    ) -> None:
        self.stage = stage
        self._sessions = sessions
        self._offenses = offenses
        self.sampler = sampler
        self.edges = edges
        self.checks: dict[bytes, LoggedCheck] = {}
        self.changed_ids: set[int] = set()
        self.forfeiting_ids: set[int] = set()  # The log lacks their forfeits, and will refuse their unsaved updates.
        self.unlogged_checks: dict[LoggedCheck, None] = {}  # The log may lack the present state of these open ones.
        self.admitted_sequences: dict[int, int] = {}  # By node id, this is the highest of all its sessions.
        self.table = table
        self._on_passed = on_passed
        self._results: defaultdict[int, dict[bytes, tuple[LoggedCheck, CheckClosed]]] = defaultdict(dict)  # unlogged
        self._postponed: defaultdict[int, dict[bytes, CheckOpened]] = defaultdict(dict)  # unlogged, by absent subject

    def open_check(
        self, origin: Origin, state: OpenState = INITIAL_STATE, sequence: int = -1, is_certain: bool = False
    ) -> LoggedCheck | None:
        """Check a statement in at least this state, unless it has a result. sequence is that of a sampled update.

        The check of an absent node opens when it returns, unless it is disputed or is_certain to reveal an offense.
        """
        check_id, node_id = origin.task.statement.compute_id(), origin.task.node_id
        if precedes_overturned_flag(self.stage.state, node_id, origin.task, self.stage.state.step):
            return None
        origin = replace(origin, update_sequence=self.edges.find_sequence(origin.task))
        if check_id in self.stage.state.ledger.get_balance(node_id).open_checks:
            self.adopt_checks(node_id)
        if check := self.checks.get(check_id):
            if state in ("disputed", "held"):
                self.table.apply_event(check, "failed" if state == "disputed" else "unanswered")
            return check
        opened = CheckOpened(check_id, node_id, self.stage.state.step, sequence, *encode_origin(origin))
        has_moved = self.stage.state.nodes[node_id].stage_index != self.stage.stage_index
        if state == "disputed" or is_certain or has_moved or self._sessions.get_subject(node_id):
            self._add_check(LoggedCheck(self, opened, origin, state))
        elif self._can_postpone(opened):
            self._postponed[node_id][check_id] = opened
        return self.checks.get(check_id)

    def handle_return(self, node_id: int) -> None:
        """Call this before the node is told what to keep."""
        self.adopt_checks(node_id)
        for check in self.list_checks(node_id):
            check.is_unserved = check.is_lost = False  # This may be another copy of the directory.
            check.loss_step = None
        self.table.retry_subject(node_id)

    def list_checks(self, node_id: int) -> list[LoggedCheck]:
        return [check for check in self.table.list_checks(node_id) if isinstance(check, LoggedCheck)]

    def list_retained_checks(self, node_id: int) -> list[LoggedCheck]:
        """A closed check is included until the log has its result, because a failover would reopen it."""
        checks = [check for check in self.list_checks(node_id) if not check.is_lost]
        return [*checks, *(check for check, _ in self._results.get(node_id, {}).values())]

    def has_check(self, statement: Signed) -> bool:
        """Return whether statement has an open or a closed check."""
        check_id = statement.compute_id()
        return check_id in self.checks or self._has_result(statement.signer_id, check_id)

    def find_sequence(self, statement: Signed) -> int | None:
        """Return CheckOpened.sequence of the open or closed check of statement."""
        check_id, node_id = statement.compute_id(), statement.signer_id
        checks = {check.task_id: check.opened.sequence for check in self.list_retained_checks(node_id)}
        closed = self.stage.state.ledger.get_balance(node_id).closed_checks.get(check_id)
        return checks.get(check_id, closed[1] if closed else None)

    def add_attestation(self, signed: Signed) -> None:
        """Add the result of a replay that was not an attempt of this check, if its statement has an open one."""
        check = self.checks.get(signed.read(Attestation).statement_id)
        if check is None or signed.signer_id in check.read_witnesses():
            return
        check.attestations.append(signed)
        if check.peer_id == signed.signer_id:  # Its second replay would test nothing.
            check.peer_id = 0
            if check.verifier_id == signed.signer_id:
                self.table.end_attempt(check)
        self.unlogged_checks[check] = None
        if event := check.compare_attestations():
            self.table.apply_event(check, event)

    def handle_forfeit(self, sender_id: int, signed: Signed) -> None:
        forfeit = signed.verify(Forfeit, self.stage.state.nodes[sender_id].public_key)
        if signed.signer_id != sender_id:
            raise ProtocolError(f"node {sender_id} sent a forfeit of node {signed.signer_id}")
        if (check := self.checks.get(forfeit.check_id)) and check.node_id == sender_id and check.is_unserved:
            check.forfeit = signed
            self.table.apply_event(check, "forfeited")

    def handle_lost_evidence(self, sender_id: int, check_ids: Iterable[bytes]) -> None:
        for check in filter(None, map(self.checks.get, check_ids)):
            if check.node_id == sender_id:
                check.report_missing()

    def handle_detachment(self, check: LoggedCheck) -> None:
        self._offenses.record_offense("serving_evidence", check.node_id, "it lacks its evidence", check.opened.step)
        self.stage.emit("audit_detached", subject_id=check.node_id, check_id=check.task_id)
        self.unlogged_checks[check] = None
        self.changed_ids.add(check.node_id)
        self.table.refresh_subject(check.node_id)

    def close_check(self, check: LoggedCheck, verdict: Verdict) -> None:
        stage, node_id = self.stage, check.node_id
        if check.forfeit and not verdict.witness:
            self._offenses.record_offense("serving_evidence", node_id, "it forfeited a check", check.opened.step)
            stage.emit("audit_forfeited", subject_id=node_id, check_id=check.task_id)
            self.forfeiting_ids.add(node_id)
            member = self._sessions.members.get(node_id)
            sequences = [check.opened.sequence, self.admitted_sequences.get(node_id, -1)]
            last_sequence = max(*sequences, *(member.submitted if member else ()))
            closed = CheckClosed(
                check.task_id, node_id, "forfeited", last_sequence=last_sequence, forfeit=check.forfeit
            )
        else:
            self._on_passed(check, verdict)
            auditor_ids = [key for key, witness in check.read_witnesses().items() if witness == verdict.witness]
            amount = check.hop_count * stage.state.get_hop_price(check.task.stage_index, check.opened.step)
            closed = CheckClosed(check.task_id, node_id, "passed", auditor_ids if amount else [], amount)
        self._remove_check(check)
        self._results[node_id][check.task_id] = check, closed

    def follow_log(self, node_ids: Iterable[int]) -> None:
        """Adopt the checks of these nodes that can advance here, and drop those that the log has closed or keeps."""
        state = self.stage.state
        for node_id in node_ids:
            has_moved = state.nodes[node_id].stage_index != self.stage.stage_index
            is_idle = not (node_id in state.ledger.active_subject_ids or self._sessions.get_subject(node_id))
            postponed = self._postponed.pop(node_id, {})
            if postponed := {key: opened for key, opened in postponed.items() if self._can_postpone(opened)}:
                self._postponed[node_id] = postponed
            results = self._results.pop(node_id, {})
            if unlogged := {key: item for key, item in results.items() if self._is_result_due(item[1])}:
                self._results[node_id] = unlogged
            if len(unlogged) < len(results):
                self.changed_ids.add(node_id)
            if not any(check.forfeit for check, _ in unlogged.values()):
                self.forfeiting_ids.discard(node_id)
            for check in self.list_checks(node_id):
                # They would flag their signer again after an overturn.
                check.attestations = [item for item in check.attestations if not state.is_convicted(item.signer_id)]
                self.unlogged_checks[check] = None
                check.detach_if_due()
                # The new supervisor of a moved node, or that of a returning one, reads its checks from the log.
                is_unneeded = has_moved or (is_idle and not check.verifier_id)
                is_handed_over = is_unneeded and not any(self._iterate_open_events(check))
                if is_handed_over or self._is_closed_in_log(node_id, check.task_id):
                    self._remove_check(check)
            if not is_idle:
                self.adopt_checks(node_id)
            self.table.refresh_subject(node_id)

    def adopt_checks(self, node_id: int) -> None:
        """Take over a node's open checks, whichever supervisor opened them, and a member's postponed ones."""
        state, balance = self.stage.state, self.stage.state.ledger.get_balance(node_id)
        if state.nodes[node_id].stage_index != self.stage.stage_index:
            return
        for check_id, logged in balance.open_checks.items():
            if check_id not in self.checks and not self._has_result(node_id, check_id):
                self._add_check(self._restore_check(logged))
        if node_id in self._sessions.members:
            for opened in (*balance.postponed_checks.values(), *self._postponed.pop(node_id, {}).values()):
                origin = decode_origin(opened, {opened.part_id: opened.part})
                # The entries that a restore has lost may have closed the check, and released its evidence.
                is_answerable = opened.step > state.backups.lost_step
                if is_answerable and not precedes_overturned_flag(state, node_id, origin.task, opened.step):
                    self._add_check(LoggedCheck(self, opened, origin, "with_referee"))

    def is_subject(self, node_id: int) -> bool:
        """Return whether the node belongs to this stage, or has a check here."""
        has_checks = self.table.list_checks(node_id) or node_id in self._results or node_id in self._postponed
        return bool(has_checks) or self.stage.state.nodes[node_id].stage_index == self.stage.stage_index

    def list_subject_ids(self) -> list[int]:
        """Return the nodes that have a check here, and those of this stage whose checks in the log can advance."""
        ledger, sessions = self.stage.state.ledger, self._sessions
        connected_ids = (
            node_id
            for node_id in (*sessions.members, *sessions.detached_subjects)
            if node_id in ledger.audited_ids or ledger.get_balance(node_id).postponed_checks
        )
        logged_ids = filter(self.is_subject, ledger.active_subject_ids)
        return sorted({*self.table.list_subject_ids(), *self._results, *self._postponed, *connected_ids, *logged_ids})

    def iterate_unlogged_events(self) -> Iterator[CheckEvent]:
        for postponed in self._postponed.values():
            yield from map(CheckPostponed, postponed.values())
        for results in self._results.values():
            for check, closed in results.values():
                if self.stage.state.ledger.get_balance(check.node_id).accepts_check(check.task_id):
                    yield check.opened
                yield closed
        for check in list(self.unlogged_checks):
            if events := list(self._iterate_open_events(check)):
                yield from events
            else:
                del self.unlogged_checks[check]

    def find_logged(self, check: LoggedCheck) -> OpenCheck | None:
        return self.stage.state.ledger.get_balance(check.node_id).open_checks.get(check.task_id)

    def _iterate_open_events(self, check: LoggedCheck) -> Iterator[CheckOpened | CheckProgress]:
        if not (logged := self.find_logged(check)):
            yield check.opened
        if not (check.state in PAUSING_STATES or check.attestations or (logged and logged.state)):
            return
        if (progress := check.create_progress()) != replace(read_progress(logged), entry_count=0):
            state = encode(replace(progress, entry_count=self.stage.state.entry_count))
            is_disputed = check.state == "disputed" or bool(check.list_accusers())
            is_held = check.state == "held"
            yield CheckProgress(check.task_id, check.node_id, state, is_held, is_disputed, check.is_detached)

    def _restore_check(self, logged: OpenCheck) -> LoggedCheck:
        """An attestation does not outlast a flag of its signer, even one that was overturned."""
        state, progress = self.stage.state, read_progress(logged)
        origin = decode_origin(logged.opened, state.ledger.task_parts)
        check = LoggedCheck(self, logged.opened, origin, progress.state)
        check.is_restored, check.screener_id, check.is_detached = True, progress.screener_id, progress.is_detached
        for signed in progress.attestations:
            is_overturned = state.ledger.get_balance(signed.signer_id).overturn_entry_count > progress.entry_count
            if not (state.is_convicted(signed.signer_id) or is_overturned):
                check.attestations.append(signed)
        return check

    def _add_check(self, check: LoggedCheck) -> None:
        if check.task_id not in self.checks and not self._has_result(check.node_id, check.task_id):
            self.checks[check.task_id], self.unlogged_checks[check] = check, None
            self.table.add_check(check)
            self.changed_ids.add(check.node_id)

    def _remove_check(self, check: LoggedCheck) -> None:
        del self.checks[check.task_id]
        self.unlogged_checks.pop(check, None)
        self.table.remove_check(check)
        self.changed_ids.add(check.node_id)

    def _can_postpone(self, opened: CheckOpened) -> bool:
        """Return whether a CheckPostponed would change the log."""
        balance = self.stage.state.ledger.get_balance(opened.node_id)
        is_known = opened.check_id in balance.postponed_checks or self._has_result(opened.node_id, opened.check_id)
        return balance.accepts_check(opened.check_id) and not is_known

    def _is_result_due(self, closed: CheckClosed) -> bool:
        """A pass pays its auditors even if its subject's flag has closed the check meanwhile."""
        unpaid_ids = self.stage.state.ledger.get_balance(closed.node_id).unpaid_check_ids
        is_unpaid = closed.outcome == "passed" and closed.check_id in unpaid_ids
        return is_unpaid or not self._is_closed_in_log(closed.node_id, closed.check_id)

    def _has_result(self, node_id: int, check_id: bytes) -> bool:
        return check_id in self._results.get(node_id, ()) or self._is_closed_in_log(node_id, check_id)

    def _is_closed_in_log(self, node_id: int, check_id: bytes) -> bool:
        state = self.stage.state
        return node_id in state.flags or check_id in state.ledger.get_balance(node_id).closed_checks


def precedes_overturned_flag(state: RunState, node_id: int, task: Task, round_step: int) -> bool:
    """An overturn is final, so the node's earlier work gets no new check. Admission refuses what depends on it.

    A tile or a contribution has no version, so round_step is the earliest saved step at which it can have been signed.
    """
    if node_id in state.ledger.overturned_steps and isinstance(task, UpdateTask):
        round_step = min(round_step, task.statement.read(UpdateHeader).version)
    elif node_id in state.ledger.overturned_steps and isinstance(task, ReceiptTask):
        round_step = min(round_step, task.statement.read(Receipt).version)
    return state.ledger.precedes_overturn(node_id, round_step)


def encode_origin(origin: Origin) -> tuple[bytes, bytes, bytes]:
    """Return the task, part_id and part of a CheckOpened. The tiles of a round share its list of updates."""
    if not isinstance(origin.task, TileTask):
        return encode(origin), b"", b""
    part = encode(origin.task.admitted)
    return encode(replace(origin, task=replace(origin.task, admitted={}))), hash_bytes(part), part


def decode_origin(opened: CheckOpened, parts: Mapping[bytes, bytes]) -> Origin:
    origin = decode(opened.task, Origin)
    if opened.part_id:
        admitted = decode(parts[opened.part_id], dict[int, list[tuple[bytes, int]]])
        return replace(origin, task=replace(origin.task, admitted=admitted))
    return origin


def read_progress(logged: OpenCheck | None) -> Progress:
    return decode(logged.state, Progress) if logged and logged.state else Progress()


def has_failed_replay(logged: OpenCheck) -> bool:
    """Unlike is_disputed, this includes a screen's alarm on a held check, and a dispute that 0.6.0 has logged."""
    progress = read_progress(logged)
    is_accused = any(not signed.read(Attestation).witness for signed in progress.attestations)
    return logged.is_disputed or is_accused or progress.state == "disputed" or bool(progress.screener_id)


def compute_timeout_s(stage: StageEnvironment, task: CheckTask) -> float:
    timeout_s = max(MIN_TIMEOUT_S, TIMEOUT_STEPS * stage.state.step_interval_s)
    if isinstance(task, UpdateTask):
        hop_bytes = sum(get_nominal_size(stage.config, is_gradient=value) for value in (False, True))
        tensor_bytes = hop_bytes * len(task.statement.read(UpdateHeader).batch_ids)
        timeout_s = max(timeout_s, min(MAX_LOSSY_TIMEOUT_S, tensor_bytes / LOSSY_BYTES_PER_S))
    if isinstance(task, UpdateTask | ReceiptTask):
        return max(timeout_s, stage.layout.parameter_count / AUDITED_PARAMETERS_PER_S)
    return timeout_s
