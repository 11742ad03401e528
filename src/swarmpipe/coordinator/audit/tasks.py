"""The open tasks of one stage: assignment, reports, escalation to the referee, timeouts and penalties."""

from collections import defaultdict

from swarmpipe.coordinator.audit.open_task import OpenTask
from swarmpipe.coordinator.audit.rechecks import RecheckQueue
from swarmpipe.coordinator.audit.reputation import NodeStates
from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.audit_messages import (
    Attestation,
    AuditAssignment,
    AuditReport,
    ReceiptTask,
    RecheckTask,
    RetainEvidence,
    ScreenTask,
    Task,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.work import Receipt
from swarmpipe.runlog.entries import AuditOutcomes, AuditPass, AuditWaiver
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.verification.tolerances import REFUTATION_SEVERITY, get_severity

MIN_TIMEOUT_S = 15.0
TIMEOUT_STEPS = 3
SCREEN_TIMEOUT_SHARE = 0.3
REPORT_DELAY_S = 3.0
RETRY_DELAY_S = 2.0
QUEUE_DELAY_S = 0.2
TASK_GROUPS: dict[type, str] = {ScreenTask: "screen", TileTask: "spot check", ReceiptTask: "spot check"}
MAX_ASSIGNED_COUNTS = {"audit": 2, "spot check": 2, "screen": 4}  # a subject; further audits wait, the rest are skipped
PEER_ATTEMPT_COUNT = 2
REFEREE_ATTEMPT_COUNT = 5
SPOT_CHECK_STEPS = 2
MAX_SPOT_CHECK_COUNT = 1024
REFUTED_SCREEN_WEIGHT = 0.5
REFUTED_AUDIT_WEIGHT = 2.0


class TaskTracker:
    def __init__(self, stage: StageContext, node_states: NodeStates) -> None:
        self.tasks: dict[bytes, OpenTask] = {}
        self.outcomes: dict[bytes, AuditPass | AuditWaiver] = {}  # by update id, until saved
        self.expired_ids: set[int] = set()  # until saved
        self.disputes: dict[bytes, OpenTask] = {}  # the tasks with a disputed node
        self.overdue: dict[bytes, OpenTask] = {}
        self._tasks_by_holder: defaultdict[int, dict[bytes, OpenTask]] = defaultdict(dict)
        self._stage = stage
        self._node_states = node_states
        self._rechecks = RecheckQueue(stage, node_states)

    def create_task(self, task: Task, identity: bytes, holder_ids: list[int]) -> OpenTask:
        """Return a task that is not yet open. Tasks with the same identity have the same seed."""
        stage = self._stage
        task_id = stage.secret.derive("assignment", type(task).__name__, task.node_id, identity)[:16]
        return OpenTask(task_id, task, stage.secret.derive("seed", identity), stage.now, stage.state.step, holder_ids)

    def open_task(self, entry: OpenTask) -> None:
        is_sampled = entry.sequence is not None
        if existing := self.tasks.get(entry.task_id):
            if entry.disputed_id and not existing.disputed_id:  # an alarm on an update that is sampled too
                existing.is_alarm = True
                self._dispute(existing, entry.disputed_id, entry.reporter_id)
            return
        if entry.update_id in self.outcomes if is_sampled else len(self.tasks) >= MAX_SPOT_CHECK_COUNT:
            return
        self.tasks[entry.task_id] = self._tasks_by_holder[entry.holder_ids[0]][entry.task_id] = entry
        if entry.update_id:
            self.send_retention(entry.holder_ids[0])
        if entry.disputed_id:
            self._dispute(entry, entry.disputed_id, entry.reporter_id)
        else:
            self._assign(entry)

    def send_retention(self, node_id: int) -> None:
        """Tell node_id which updates to keep. A pass is included until it is saved, because a failover loses it."""
        stage, node_state, entries = self._stage, self._node_states[node_id], self.list_tasks(node_id)
        update_ids = [entry.update_id for entry in entries if entry.update_id]
        update_ids += [update_id for update_id, outcome in self.outcomes.items() if outcome.node_id == node_id]
        update_ids += self._rechecks.list_update_ids(node_id)
        sequences = [entry.first_sequence for entry in entries if entry.first_sequence is not None]
        node_state.unreleased_hop_count = 0
        sampled_sequence = node_state.latest_sequence
        stage.send(node_id, RetainEvidence(update_ids, min([sampled_sequence, *sequences]), sampled_sequence))

    def list_tasks(self, holder_id: int) -> list[OpenTask]:
        return list(self._tasks_by_holder.get(holder_id, {}).values())

    def list_disputed_ids(self) -> set[int]:
        return {entry.disputed_id for entry in self.disputes.values()}

    def list_audited_steps(self) -> list[int]:
        entries = (*self.tasks.values(), *self._rechecks.waiting.values())
        return sorted({entry.step for entry in entries if entry.update_id})

    def extend_deadline(self, entry: OpenTask) -> None:
        """The time that a failure of the lab takes does not count against the holder."""
        entry.deadline_s = self._stage.now + self._stage.config.audit_deadline_s

    def remove_saved_outcomes(self, saved: AuditOutcomes) -> None:
        self.expired_ids.difference_update(saved.expired_ids)
        # The record may be a previous supervisor's, with another auditor. A second pass would be paid again.
        outcomes: list[AuditPass | AuditWaiver] = [*saved.passes, *saved.waivers]
        keys = {(item.node_id, item.sequence) for item in outcomes}
        self.outcomes = {key: item for key, item in self.outcomes.items() if (item.node_id, item.sequence) not in keys}
        for node_id in {node_id for node_id, _ in keys} | self._rechecks.drop_unservable():
            for entry in self.list_tasks(node_id):
                if (node_id, entry.sequence) in keys:
                    self._close(entry)
            self.send_retention(node_id)

    def tick(self) -> None:
        stage = self._stage
        for entry in list(self.tasks.values()):
            holder_id = entry.holder_ids[0]
            if entry.task_id not in self.tasks:
                continue
            if entry.sequence is not None and holder_id in stage.members and entry.task_id not in self.overdue:
                self.extend_deadline(entry)  # It is waiting for a verifier.
            if holder_id in stage.state.flags or stage.state.nodes[holder_id].stage_index != stage.stage_index:
                self._close(entry)
            elif entry.sequence is not None and stage.now > entry.deadline_s:
                self._apply_deadline(entry)
            elif not entry.verifier_id:
                if entry.due_s <= stage.now:
                    self._assign(entry)
            elif entry.due_s <= stage.now or (
                entry.verifier_id != REFEREE_ID and entry.verifier_id not in stage.members
            ):
                self._node_states.record_timeout(entry.verifier_id)
                entry.was_referee_down |= entry.verifier_id == REFEREE_ID
                self._apply_verdict(entry, Verdict("deferred", reason="no report"))
        self._open_rechecks()

    def retry_referee_tasks(self) -> None:
        """A lost assignment would occupy its holder's slot until its timeout, which doubles up to 48 steps."""
        for entry in self.tasks.values():
            if entry.verifier_id == REFEREE_ID:
                entry.was_referee_down = True
                self._unassign(entry)
            if not entry.verifier_id:
                entry.due_s = self._stage.now

    def handle_report(self, sender_id: int, report: AuditReport) -> OpenTask | None:
        """Apply a report from the assigned verify and return its task. Any other report is ignored."""
        entry = self.tasks.get(report.task_id)
        if entry is None or entry.verifier_id != sender_id:
            return None
        verdict = report.verdict
        if sender_id != REFEREE_ID:
            if verdict.outcome != "passed" and verdict.node_id not in (0, *entry.holder_ids):
                raise ProtocolError(f"the report names node {verdict.node_id}, which is not part of its task")
            if latest := verdict.latest_pass:
                receipt = latest.receipt.verify(Receipt, self._stage.state.nodes[entry.task.node_id].public_key)
                if latest.node_id != entry.task.node_id or receipt.token_digest != hash_bytes(latest.tokens):
                    raise ProtocolError(f"the report disputes a pass that is not one of node {entry.task.node_id}")
            if verdict.outcome == "passed" and entry.sequence is not None:
                self._sample_recheck(entry, sender_id, report)
            self._node_states[sender_id].timeout_count = 0
            self._node_states[sender_id].report_count += verdict.outcome == "passed"
        self._apply_verdict(entry, verdict)
        self._open_rechecks()
        return entry

    def _open_rechecks(self) -> None:
        while len(self.tasks) < MAX_SPOT_CHECK_COUNT and (recheck := self._rechecks.take_next()):
            self.open_task(recheck)

    def _assign(self, entry: OpenTask) -> None:
        stage, holder_id = self._stage, entry.holder_ids[0]
        if holder_id not in stage.members or self._is_uplink_busy(entry):
            if not entry.update_id or (entry.sequence is None and holder_id not in stage.members):
                self._close(entry)
            entry.due_s = stage.now + QUEUE_DELAY_S
            return
        # A replica would use the holder's uplink before it finds that it lacks the step, so a backlog would grow.
        is_too_old = stage.state.step - entry.step > stage.config.revertible_step_count
        if entry.needs_referee or is_too_old or len(entry.tried_ids) >= PEER_ATTEMPT_COUNT:
            entry.verifier_id = REFEREE_ID
        else:
            unusable_ids = entry.tried_ids | self.list_disputed_ids() | stage.state.flags.keys()
            entry.verifier_id = self._node_states.select_auditor(holder_id, unusable_ids)
        is_screen = isinstance(entry.task, ScreenTask)
        timeout_s = max(MIN_TIMEOUT_S, TIMEOUT_STEPS * stage.state.step_interval_s)
        timeout_s *= (
            SCREEN_TIMEOUT_SHARE if is_screen else 2 ** min(len(entry.tried_ids) + entry.referee_attempt_count, 4)
        )
        entry.due_s = stage.now + timeout_s + REPORT_DELAY_S
        self._node_states[entry.verifier_id].open_task_count += 1
        nodes = stage.state.nodes
        signer_ids = () if entry.verifier_id == REFEREE_ID else (*entry.holder_ids, *entry.signer_ids)
        assignment = AuditAssignment(
            task_id=entry.task_id,
            stage_index=stage.stage_index,
            task=entry.task,
            seed=entry.seed,
            contacts=[stage.members[node_id].contact for node_id in entry.holder_ids if node_id in stage.members],
            public_keys={node_id: nodes[node_id].public_key for node_id in signer_ids if node_id in nodes},
            timeout_s=timeout_s,
            is_urgent=is_screen or bool(entry.disputed_id),
            entry_count=stage.state.entry_count,
        )
        stage.send(entry.verifier_id, assignment)

    def _is_uplink_busy(self, entry: OpenTask) -> bool:
        """Concurrent tasks share their subject's uplink, and on a slow one all of them would time out."""
        group = TASK_GROUPS.get(type(entry.task), "audit")
        assigned_count = sum(
            bool(other.verifier_id) and TASK_GROUPS.get(type(other.task), "audit") == group
            for other in self.list_tasks(entry.holder_ids[0])
        )
        return not entry.disputed_id and assigned_count >= MAX_ASSIGNED_COUNTS[group]

    def _apply_verdict(self, entry: OpenTask, verdict: Verdict) -> None:
        verifier_id = self._unassign(entry)
        entry.is_contested |= verdict.outcome in ("failed", "unanswered", "withheld", "unable")
        self._stage.emit(
            "audit_verdict",
            task=type(entry.task).__name__,
            subject_id=entry.task.node_id,
            verifier_id=verifier_id,
            outcome=verdict.outcome,
            reason=verdict.reason,
            errors=verdict.errors,
            hop_count=verdict.hop_count,
            duration_s=round(self._stage.now - entry.opened_s, 3),
        )
        if isinstance(entry.task, ScreenTask):
            self._apply_screen_verdict(entry, entry.task, verifier_id, verdict)
        elif verdict.outcome == "passed":
            self._apply_pass(entry, verifier_id, verdict)
        elif verifier_id == REFEREE_ID:
            self._apply_referee_verdict(entry, verdict)
        elif verdict.outcome == "failed":
            self._dispute(entry, verdict.node_id or entry.task.node_id, verifier_id)
        elif entry.sequence is not None or verdict.outcome == "withheld":
            entry.tried_ids.add(verifier_id)
            entry.needs_referee = verdict.outcome == "withheld"
            self._assign(entry)
        else:
            self._close(entry)

    def _apply_screen_verdict(self, entry: OpenTask, screen: ScreenTask, verifier_id: int, verdict: Verdict) -> None:
        if verdict.outcome in ("failed", "withheld"):
            if latest := verdict.latest_pass:
                dispute = self.create_task(latest, latest.receipt.signature, [screen.node_id])
                dispute.first_sequence = entry.first_sequence
            else:
                is_hop_fault = "screen_update" not in verdict.reason
                task = UpdateTask(screen.node_id, screen.update_id, screen.hop_index if is_hop_fault else None)
                dispute = self.create_task(task, screen.update_id, [screen.node_id])
                dispute.update_id = screen.update_id
            dispute.is_alarm = True
            dispute.disputed_id, dispute.reporter_id = screen.node_id, verifier_id
            self.open_task(dispute)
        elif verdict.outcome == "unanswered":
            self._node_states[screen.node_id].is_sample_forced = True
        elif "screen_activation" in verdict.errors:
            self._node_states.record_screen_error(screen.node_id, verdict.errors["screen_activation"])
        self._close(entry)

    def _apply_pass(self, entry: OpenTask, verifier_id: int, verdict: Verdict) -> None:
        is_excused = entry.is_alarm and self._node_states.are_screens_noisy
        if entry.reporter_id and not is_excused and get_severity(verdict.errors) < REFUTATION_SEVERITY:
            reporter = self._node_states[entry.reporter_id]
            reporter.refuted_weight += REFUTED_SCREEN_WEIGHT if entry.is_alarm else REFUTED_AUDIT_WEIGHT
            self._stage.emit(
                "accusation_refuted", reporter_id=entry.reporter_id, is_discredited=reporter.is_discredited
            )
        if isinstance(entry.task, RecheckTask):
            self._node_states[entry.task.node_id].owed_recheck_count -= 1
        if entry.sequence is None:
            self._node_states[entry.holder_ids[0]].evasion_count = 0
        else:
            self.outcomes[entry.update_id] = AuditPass(
                entry.task.node_id, entry.sequence, verifier_id, entry.hop_count, entry.update_id
            )
        self._close(entry)

    def _apply_referee_verdict(self, entry: OpenTask, verdict: Verdict) -> None:
        """The referee reports "failed" only once the flag is in the log."""
        entry.referee_attempt_count += 1
        entry.due_s = self._stage.now + RETRY_DELAY_S * 2 ** min(entry.referee_attempt_count - 1, 8)
        entry.invalid_count += verdict.outcome == "unable"
        if verdict.outcome == "failed":
            self._close(entry)
        elif entry.sequence is None:
            if verdict.outcome == "withheld" and self._is_evasion(entry, verdict.node_id):
                self._node_states.record_evasion(verdict.node_id)
            is_retried = entry.disputed_id or (isinstance(entry.task, RecheckTask) and verdict.outcome == "deferred")
            if verdict.outcome == "withheld" or entry.referee_attempt_count >= REFEREE_ATTEMPT_COUNT or not is_retried:
                self._close(entry)
        elif verdict.outcome == "withheld" or entry.invalid_count >= REFEREE_ATTEMPT_COUNT:
            self._forfeit_credit(entry.task.node_id, verdict.reason)
        elif verdict.outcome == "unanswered":
            self.overdue[entry.task_id] = entry
        elif verdict.outcome != "unable":
            self.extend_deadline(entry)
            if verdict.outcome == "missing_step":
                self._apply_missing_step(entry, verdict.reason)

    def _apply_missing_step(self, entry: OpenTask, reason: str) -> None:
        """The ledger can waive only an update that is saved, so one that can still enter a step is retried."""
        stage = self._stage
        if entry.sequence is None or not (member := stage.members.get(entry.task.node_id)):
            return
        if not (update := member.submitted.get(entry.sequence)):
            self._waive_audit(entry, reason)
        elif stage.state.step - update.header.version > stage.config.max_staleness:  # no round resolves a suspect's
            self._close(entry)

    def _is_evasion(self, entry: OpenTask, node_id: int) -> bool:
        """Return whether an honest node would still hold the data of this spot check."""
        if entry.first_sequence is not None:  # the reporter chose the receipt
            return False
        is_recent = self._stage.now - entry.opened_s < SPOT_CHECK_STEPS * self._stage.state.step_interval_s
        return self._node_states[node_id].joined_s < entry.opened_s and (is_recent or bool(entry.update_id))

    def _dispute(self, entry: OpenTask, disputed_id: int, reporter_id: int) -> None:
        self._unassign(entry)
        entry.disputed_id, entry.reporter_id, entry.needs_referee = disputed_id, reporter_id, True
        entry.disputed_step = self._stage.state.step
        self.disputes[entry.task_id] = entry
        self._node_states[reporter_id].open_dispute_count += 1
        self._assign(entry)

    def _sample_recheck(self, entry: OpenTask, auditor_id: int, report: AuditReport) -> None:
        if report.attestation is None or report.attestation.signer_id != auditor_id:
            raise ProtocolError(f"the pass of node {auditor_id} lacks its attestation")
        attestation = report.attestation.verify(Attestation, self._stage.state.nodes[auditor_id].public_key)
        if (attestation.node_id, attestation.update_id, attestation.seed) != (
            entry.task.node_id,
            entry.update_id,
            entry.seed,
        ):
            raise ProtocolError(f"the attestation of node {auditor_id} belongs to another audit")
        recheck = self.create_task(RecheckTask(auditor_id, report.attestation), entry.update_id, entry.holder_ids)
        recheck.update_id, recheck.step, recheck.needs_referee = entry.update_id, entry.step, True
        self._rechecks.offer(recheck)

    def _apply_deadline(self, entry: OpenTask) -> None:
        if entry.was_referee_down and not entry.is_contested:
            self._waive_audit(entry, "the node left while the referee was down")
        else:
            self._forfeit_credit(entry.task.node_id, "an audit passed its deadline")

    def _waive_audit(self, entry: OpenTask, reason: str) -> None:
        assert entry.sequence is not None
        self._stage.emit("audit_waived", subject_id=entry.task.node_id, sequence=entry.sequence, reason=reason)
        self.outcomes[entry.update_id] = AuditWaiver(entry.task.node_id, entry.sequence)
        self._close(entry)

    def _forfeit_credit(self, node_id: int, reason: str) -> None:
        """Void the node's pending credit and close its audits. It is then no better off than a new key."""
        self._stage.emit("audit_forfeited", subject_id=node_id, reason=reason)
        self.expired_ids.add(node_id)
        self._node_states.apply_penalty(node_id)
        for entry in self.list_tasks(node_id):
            if entry.sequence is not None:
                self._close(entry)

    def _unassign(self, entry: OpenTask) -> int:
        verifier_id, entry.verifier_id = entry.verifier_id, 0
        if verifier_id:
            self._node_states[verifier_id].open_task_count -= 1
        return verifier_id

    def _close(self, entry: OpenTask) -> None:
        self._unassign(entry)
        del self.tasks[entry.task_id], self._tasks_by_holder[entry.holder_ids[0]][entry.task_id]
        self.overdue.pop(entry.task_id, None)
        if isinstance(entry.task, RecheckTask):
            self._rechecks.finish(entry)
        if self.disputes.pop(entry.task_id, None):
            self._node_states[entry.reporter_id].open_dispute_count -= 1
        if entry.update_id and entry.update_id not in self.outcomes:
            self.send_retention(entry.holder_ids[0])
