"""The open tasks of one stage: turns reports and time into events, and executes the transitions that they select."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple, get_args

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.audit import policy
from swarmpipe.coordinator.audit.open_task import OpenTask, create_task, derive_seed
from swarmpipe.coordinator.audit.outcomes import UnsavedOutcomes
from swarmpipe.coordinator.audit.rechecks import RecheckQueue
from swarmpipe.coordinator.audit.reputation import NodeStates
from swarmpipe.coordinator.audit.transitions import TRANSITIONS, WAITING, Action, Event
from swarmpipe.coordinator.offenses import OffenseKind
from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.protocol.audit_messages import (
    AuditAssignment,
    ReceiptTask,
    RetainEvidence,
    ScreenTask,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.contact import REFEREE_ID
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.runlog.entries import AuditMismatch, AuditPass, AuditProgress
from swarmpipe.verification.tile_samples import list_audited_tiles
from swarmpipe.verification.tolerances import REFUTATION_SEVERITY, TOLERANCES, get_severity

OPINION_SUFFIX = b"/opinion"  # of the id of a second opinion, after that of its dispute


class Cause(NamedTuple):
    """What an event tells its actions."""

    node_id: int = 0  # the verifier that reported or was selected
    verdict: Verdict = Verdict("deferred")


NO_CAUSE = Cause()


class TaskTracker:
    def __init__(self, stage: StageContext, node_states: NodeStates, unsaved: UnsavedOutcomes) -> None:
        self.tasks: dict[bytes, OpenTask] = {}
        self.disputes: dict[bytes, OpenTask] = {}  # the tasks with a disputed node
        self.overdue: dict[bytes, OpenTask] = {}
        self.withholding_times: dict[int, float] = {}  # by node, if it withheld evidence since the latest save
        self._slow_ids: set[int] = set()  # in the settlement; only the referee's report of their delay counts
        self.rechecks = RecheckQueue(stage, node_states)
        self._tasks_by_holder: defaultdict[int, dict[bytes, OpenTask]] = defaultdict(dict)
        self._stage = stage
        self._node_states = node_states
        self._unsaved = unsaved
        self._tick_time = stage.now
        self._actions: dict[Action, Callable[[OpenTask, Cause], None]] = {
            action: getattr(self, f"_{action}") for action in get_args(Action)
        }

    def open_task(self, entry: OpenTask) -> None:
        """An open task with the same id is kept, unless entry is the audit of its update."""
        if (existing := self.tasks.get(entry.task_id)) and entry.kind == "audit" != existing.kind:
            self.apply_event(existing, "dismissed")
        if entry.task_id not in self.tasks:
            self.tasks[entry.task_id] = self._tasks_by_holder[entry.holder_id][entry.task_id] = entry
            if entry.pins_evidence:
                self.send_retention(entry.holder_id)
            if not entry.is_alarm:
                self._assign(entry)

    def open_alarm(self, entry: OpenTask, reporter_id: int, is_refutable: bool) -> None:
        """Have the referee check entry at once. A pass does not refute that its subject withheld data from a peer."""
        entry.is_alarm = True
        self.open_task(entry)
        if not (entry := self.tasks[entry.task_id]).disputed_id:
            entry.is_alarm, entry.is_refutable = True, is_refutable
            self.apply_event(entry, "alarm", Cause(reporter_id))

    def apply_event(self, entry: OpenTask, event: Event, cause: Cause = NO_CAUSE) -> None:
        previous_state = entry.state
        entry.state, actions = TRANSITIONS[entry.kind, previous_state, event]
        if entry.verifier_id and entry.state != previous_state:
            self._node_states[entry.verifier_id].open_task_count -= 1
            entry.verifier_id, entry.due_s = 0, self._stage.now
        if entry.state == "closed":
            self._remove_task(entry)
        for action in actions:
            self._actions[action](entry, cause)
        if entry.state == "closed" and entry.pins_evidence:
            self.send_retention(entry.holder_id)
        elif entry.state in WAITING and entry.due_s <= self._stage.now:
            self._assign(entry)

    def apply_verdict(self, entry: OpenTask, verdict: Verdict, event: Event | None = None) -> None:
        self._stage.emit(
            "audit_verdict",
            task=type(entry.task).__name__,
            kind=entry.kind,
            subject_id=entry.task.node_id,
            verifier_id=entry.verifier_id,
            outcome=verdict.outcome,
            reason=verdict.reason,
            errors=verdict.errors,
            hop_count=verdict.hop_count,
            duration_s=round(self._stage.now - entry.opened_s, 3),
        )
        if self._stage.state.has_training_ended and entry.kind == "audit":
            self._count_settlement_delay(entry, verdict)
        entry.overdue_id = 0
        self.overdue.pop(entry.task_id, None)
        is_mismatch = verdict.outcome == "failed" and verdict.is_small_mismatch
        self.apply_event(
            entry, event or ("mismatch" if is_mismatch else verdict.outcome), Cause(entry.verifier_id, verdict)
        )

    def tick(self) -> None:
        stage = self._stage
        elapsed_s, self._tick_time = stage.now - self._tick_time, stage.now
        overdue_ids = self.list_overdue_ids()
        late_ids = {entry.holder_id for entry in self.overdue.values() if entry.kind == "audit"}
        for entry in list(self.tasks.values()):
            if entry.state == "closed":
                continue
            if (
                stage.state.nodes[entry.holder_id].stage_index != stage.stage_index
                or entry.holder_id in stage.state.flags
            ):
                self.apply_event(entry, "dismissed")
            elif entry.kind == "audit" and (event := self._advance_deadline(entry, elapsed_s, overdue_ids, late_ids)):
                self.apply_event(entry, event)
            elif entry.state in WAITING:
                if entry.due_s <= stage.now:
                    self._assign(entry)
            elif entry.due_s <= stage.now or (entry.state == "peer" and entry.verifier_id not in stage.members):
                self.apply_verdict(entry, Verdict("deferred", reason="no report"), "timeout")
        late_s = stage.now - policy.get_hold_s(stage)
        for entry in list(self.disputes.values()):
            if entry.disputed_s <= late_s and not entry.has_second_opinion:
                self.apply_event(entry, "referee_late")
        self.open_rechecks()

    def open_rechecks(self) -> None:
        while recheck := self.rechecks.take_next():
            self.open_task(recheck)

    def retry_referee_tasks(self, running_ids: Collection[bytes]) -> None:
        """A lost assignment would occupy its holder's slot until its timeout, which doubles up to 48 steps."""
        for entry in [entry for entry in self.tasks.values() if entry.state in ("escalated", "referee")]:
            if entry.state == "escalated" or (entry.state == "referee" and entry.task_id not in running_ids):
                self.apply_event(entry, "referee_restarted")

    def send_retention(self, node_id: int) -> None:
        """Tell node_id which updates to keep. A pass is included until it is saved, because a failover loses it."""
        stage, node_state, entries = self._stage, self._node_states[node_id], self.list_tasks(node_id)
        update_ids = [update.update_id for entry in entries if (update := entry.pinned_update)]
        update_ids += self._unsaved.list_result_ids(node_id)
        update_ids += [update_id for _, update_id in stage.state.ledger.get_open_audits(node_id)]
        update_ids += self.rechecks.list_update_ids(node_id)
        sequences = [entry.first_sequence for entry in entries if entry.first_sequence is not None]
        clearances, node_state.clearances, node_state.unreleased_hop_count = node_state.clearances, {}, 0
        first_sequence = min([node_state.latest_sequence, *sequences])
        resolved_sequence = stage.state.resolved_sequences.get(node_id, -1)
        update_ids, layout = sorted(set(update_ids)), stage.layout
        named_ids = (*update_ids, *clearances) if layout.is_large else ()
        tiles = {update_id: list_audited_tiles(layout, derive_seed(stage, update_id)) for update_id in named_ids}
        roots = [root for entry in entries if (root := entry.pinned_inputs_root)]
        message = RetainEvidence(
            update_ids, first_sequence, resolved_sequence, clearances, stage.stage_index, tiles, roots
        )
        stage.send(node_id, message)

    def list_tasks(self, holder_id: int) -> list[OpenTask]:
        return list(self._tasks_by_holder.get(holder_id, {}).values())

    def list_overdue_ids(self) -> set[int]:
        """Return the members that do not answer the referee, or none if so many do not that the fault is the lab's."""
        members = self._stage.members
        overdue_ids = {entry.overdue_id for entry in self.overdue.values()} & members.keys()
        return overdue_ids if len(overdue_ids) <= policy.MAX_OVERDUE_SHARE * len(members) else set()

    def list_probation_ids(self) -> set[int]:
        """Return the members whose work must wait for its audit, or none if so many that their stage would stall."""
        stage = self._stage
        audited_ids = {entry.holder_id for entry in self.tasks.values() if entry.kind == "audit"} & stage.members.keys()
        probation_ids = set(filter(stage.offenses.is_on_probation, audited_ids))
        return probation_ids if len(probation_ids) <= policy.MAX_OVERDUE_SHARE * len(stage.members) else set()

    def list_audited_steps(self) -> list[int]:
        entries = (*self.tasks.values(), *self.rechecks.waiting.values())
        return sorted({update.step for entry in entries if (update := entry.pinned_update)})

    def iterate_progress(self) -> Iterator[AuditProgress]:
        """Yield the progress of each audit that has advanced by enough since the log recorded it."""
        state = self._stage.state
        for entry in self.tasks.values():
            if entry.kind == "audit" and (update := entry.update):
                audit = state.ledger.get_balance(update.node_id).open_audits.get(update.sequence)
                saved = (audit and audit.progress) or AuditProgress(update.node_id, update.sequence, 0.0, False)
                min_unanswered_s = (
                    saved.unanswered_s + policy.PROGRESS_SHARE * state.config.verification.audit_deadline_s
                )
                if entry.unanswered_s >= min_unanswered_s or entry.was_delayed > saved.was_delayed:
                    yield AuditProgress(update.node_id, update.sequence, entry.unanswered_s, entry.was_delayed)

    # Events

    def _assign(self, entry: OpenTask) -> None:
        stage, is_present = self._stage, entry.holder_id in self._stage.members
        if entry.kind == "audit" and entry.invalid_count >= policy.REFEREE_ATTEMPT_COUNT:
            self.apply_event(entry, "invalid", Cause(verdict=Verdict("unable", reason="the evidence is invalid")))
        elif entry.missing_count >= policy.REFEREE_ATTEMPT_COUNT:
            self.apply_event(entry, "unverifiable", Cause(verdict=Verdict("missing_step", reason="a step is lost")))
        elif entry.kind in ("spot_check", "recheck") and policy.has_lapsed(
            entry, stage.config, stage.state.step, is_present
        ):
            self.apply_event(entry, "lapsed")
        elif not is_present:
            self.apply_event(entry, "holder_absent")
        elif self._is_uplink_busy(entry):
            self.apply_event(entry, "holder_busy")
        else:
            verifier_id = self._select_verifier(entry)
            self.apply_event(
                entry, "referee_selected" if verifier_id == REFEREE_ID else "peer_selected", Cause(verifier_id)
            )

    def _select_verifier(self, entry: OpenTask) -> int:
        """A peer would use the holder's uplink before it finds that it lacks an old step, and cause a backlog."""
        stage, step = self._stage, entry.update.step if entry.update else entry.opened_step
        is_too_old = stage.state.step - step > stage.config.revertible_step_count
        attempt_count = 1 if stage.state.has_training_ended else policy.PEER_ATTEMPT_COUNT
        is_slow = entry.holder_id in self._slow_ids
        if entry.state == "escalated" or is_too_old or is_slow or len(entry.tried_ids) >= attempt_count:
            return REFEREE_ID
        disputed_ids = {other.disputed_id for other in self.disputes.values()}
        return self._node_states.select_auditor(
            entry.holder_id, entry.tried_ids | disputed_ids | stage.state.flags.keys()
        )

    def _is_uplink_busy(self, entry: OpenTask) -> bool:
        """Concurrent tasks share their holder's uplink, and on a slow one all would time out. The oldest go first."""
        group, slot_count = policy.UPLINK_GROUPS[entry.kind]
        if entry.disputed_id:
            return False
        is_older = True
        for other in self._tasks_by_holder[entry.holder_id].values():
            is_older &= other is not entry
            is_ready = is_older and other.due_s <= self._stage.now + policy.QUEUE_DELAY_S
            slot_count -= policy.UPLINK_GROUPS[other.kind][0] == group and (is_ready or bool(other.verifier_id))
            if not slot_count:
                return True
        return False

    def _advance_deadline(
        self, entry: OpenTask, elapsed_s: float, overdue_ids: set[int], late_ids: set[int]
    ) -> Event | None:
        """Count only the time that the holder costs, and none in which the lab may be the one that is cut off.

        late_ids are the holders of overdue audits. In the settlement, that time counts for all of a holder's audits,
        because they run in sequence and their deadlines would otherwise add up.
        """
        stage, is_absent = self._stage, entry.holder_id not in self._stage.members
        if stage.state.has_training_ended:
            if is_absent or entry.holder_id in late_ids:
                entry.unanswered_s += elapsed_s
                entry.counted_until_s = stage.now
        elif len(stage.members) >= MIN_HOLDER_COUNT:
            entry.unanswered_s += elapsed_s * (is_absent or entry.overdue_id in overdue_ids)
        if entry.unanswered_s > stage.config.verification.audit_deadline_s:
            return "deadline_excused" if entry.was_delayed else "deadline"
        settlement_s = policy.get_settlement_deadline_s(stage.state.step_interval_s)
        return "deadline_excused" if stage.state.has_training_ended and entry.unanswered_s > settlement_s else None

    def _count_settlement_delay(self, entry: OpenTask, verdict: Verdict) -> None:
        """The run waits, so the time that a holder costs one audit counts for all of them."""
        now = self._stage.now
        if not (delay_s := now - entry.assigned_s if verdict.outcome == "unanswered" else verdict.delay_s):
            return
        self._slow_ids.add(entry.holder_id)
        for other in self.list_tasks(entry.holder_id) if entry.verifier_id == REFEREE_ID else ():
            other.unanswered_s += min(delay_s, now - other.counted_until_s)
            other.counted_until_s = now

    def _remove_task(self, entry: OpenTask) -> None:
        del self.tasks[entry.task_id], self._tasks_by_holder[entry.holder_id][entry.task_id]
        self.overdue.pop(entry.task_id, None)
        if entry.kind == "recheck":
            self.rechecks.finish(entry)
        if self.disputes.pop(entry.task_id, None):
            self._node_states[entry.reporter_id].open_dispute_count -= 1

    # Actions

    def _send_assignment(self, entry: OpenTask, cause: Cause) -> None:
        stage, nodes = self._stage, self._stage.state.nodes
        timeout_s = policy.get_timeout_s(entry, stage.state.step_interval_s, stage.layout.parameter_count)
        entry.verifier_id, entry.due_s = cause.node_id, stage.now + timeout_s + policy.REPORT_DELAY_S
        entry.assigned_s = stage.now
        self._node_states[entry.verifier_id].open_task_count += 1
        dependency_ids = unpack_ids(update.dependencies) if (update := entry.pinned_update) else ()
        signer_ids = () if entry.verifier_id == REFEREE_ID else (*entry.holder_ids, *dependency_ids)
        assignment = AuditAssignment(
            task_id=entry.task_id,
            stage_index=stage.stage_index,
            task=entry.task,
            seed=entry.seed,
            contacts=[stage.members[node_id].contact for node_id in entry.holder_ids if node_id in stage.members],
            public_keys={node_id: nodes[node_id].public_key for node_id in signer_ids if node_id in nodes},
            timeout_s=timeout_s,
            is_urgent=entry.kind in ("screen", "second_opinion") or bool(entry.disputed_id),
            entry_count=stage.state.entry_count,
        )
        stage.send(entry.verifier_id, assignment)

    def _wait_for_holder(self, entry: OpenTask, cause: Cause) -> None:
        entry.due_s = self._stage.now + policy.QUEUE_DELAY_S

    def _delay_retry(self, entry: OpenTask, cause: Cause) -> None:
        entry.due_s = self._stage.now + policy.get_retry_delay_s(entry)
        entry.referee_attempt_count += 1

    def _retry_now(self, entry: OpenTask, cause: Cause) -> None:
        entry.due_s, entry.referee_attempt_count = self._stage.now, 0

    def _exclude_verifier(self, entry: OpenTask, cause: Cause) -> None:
        entry.tried_ids.add(cause.node_id)

    def _count_timeout(self, entry: OpenTask, cause: Cause) -> None:
        if cause.node_id in self._stage.members:
            self._node_states.record_timeout(cause.node_id)

    def _count_invalid(self, entry: OpenTask, cause: Cause) -> None:
        entry.invalid_count += 1

    def _count_missing(self, entry: OpenTask, cause: Cause) -> None:
        entry.missing_count += 1

    def _open_dispute(self, entry: OpenTask, cause: Cause) -> None:
        entry.disputed_id, entry.reporter_id = cause.verdict.node_id or entry.task.node_id, cause.node_id
        entry.disputed_step, entry.disputed_s = self._stage.state.step, self._stage.now
        self.disputes[entry.task_id] = entry
        self._node_states[cause.node_id].open_dispute_count += 1

    def _request_second_opinion(self, entry: OpenTask, cause: Cause) -> None:
        entry.has_second_opinion = True
        task_id, stage = entry.task_id + OPINION_SUFFIX, self._stage
        opinion = OpenTask(
            "second_opinion", task_id, entry.task, entry.seed, stage.now, entry.opened_step, entry.holder_ids
        )
        opinion.update, opinion.first_sequence = entry.update, entry.first_sequence
        self.open_task(opinion)

    def _lift_suspicion(self, entry: OpenTask, cause: Cause) -> None:
        if dispute := self.disputes.get(entry.task_id.removesuffix(OPINION_SUFFIX)):
            dispute.is_suspicion_lifted = True

    def _raise_alarm(self, entry: OpenTask, cause: Cause) -> None:
        """Only the errors that the screener measured narrow the dispute to one pass or one hop."""
        assert isinstance(entry.task, ScreenTask)
        verdict = cause.verdict
        if latest := verdict.latest_pass:
            dispute = create_task(self._stage, "spot_check", latest, latest.receipt.signature, entry.holder_ids)
            dispute.first_sequence, dispute.blame_until_step = entry.first_sequence, -1
        else:
            is_tile_fault = verdict.errors.get("screen_update", 0.0) > TOLERANCES["screen_update"]
            is_hop_fault = verdict.outcome == "failed" and not is_tile_fault
            dispute = self._create_update_check(entry, entry.task.hop_index if is_hop_fault else None)
        self.open_alarm(dispute, cause.node_id, is_refutable=verdict.outcome == "failed")

    def _check_screened_update(self, entry: OpenTask, cause: Cause) -> None:
        others = self.list_tasks(entry.holder_id)
        if sum(other.kind == "spot_check" for other in others) < policy.MAX_SCREEN_FOLLOW_UPS:
            self.open_task(self._create_update_check(entry, None))

    def _create_update_check(self, screen: OpenTask, hop_index: int | None) -> OpenTask:
        update = screen.update
        assert update is not None
        task = UpdateTask(update.node_id, update.update_id, hop_index)
        check = create_task(self._stage, "spot_check", task, update.update_id, screen.holder_ids, update)
        if self._stage.state.step > screen.opened_step + policy.UNPINNED_EVIDENCE_STEPS:
            check.blame_until_step = -1
        return check

    def _record_screen(self, entry: OpenTask, cause: Cause) -> None:
        if (error := cause.verdict.errors.get("screen_activation")) is not None:
            self._node_states.record_screen_error(entry.holder_id, error)

    def _record_pass(self, entry: OpenTask, cause: Cause) -> None:
        if entry.kind == "audit" and (update := entry.update):
            self._unsaved.add_result(
                AuditPass(update.node_id, update.sequence, cause.node_id, update.hop_count, update.update_id)
            )
        elif isinstance(entry.task, ReceiptTask):
            self._node_states[entry.holder_id].evasion_count = 0

    def _record_recheck(self, entry: OpenTask, cause: Cause) -> None:
        self._node_states[entry.task.node_id].owed_recheck_count -= 1

    def _record_mismatch(self, entry: OpenTask, cause: Cause) -> None:
        node_id, update = cause.verdict.node_id, entry.update
        self._stage.offenses.record_offense("mismatch", node_id, cause.verdict.reason)
        if update and update.node_id == node_id:
            self._unsaved.add_result(AuditMismatch(node_id, update.sequence, update.update_id))
            member = self._stage.members.get(node_id)
            if member and (submitted := member.submitted.get(update.sequence)):
                submitted.is_mismatched = True

    def _refute_dispute(self, entry: OpenTask, cause: Cause) -> None:
        is_peer = entry.reporter_id not in (0, REFEREE_ID)
        if is_peer and entry.is_refutable and get_severity(cause.verdict.errors) < REFUTATION_SEVERITY:
            self._node_states.record_refutation(entry.reporter_id, entry.is_alarm)

    def _mark_overdue(self, entry: OpenTask, cause: Cause) -> None:
        entry.overdue_id = cause.verdict.node_id or entry.holder_id
        self.overdue[entry.task_id] = entry

    def _mark_delayed(self, entry: OpenTask, cause: Cause) -> None:
        entry.was_delayed |= entry.holder_id in self._stage.members

    def _penalize_withholding(self, entry: OpenTask, cause: Cause) -> None:
        node_id = cause.verdict.node_id or entry.holder_id
        if self._stage.state.step <= entry.blame_until_step or (
            entry.pinned_inputs_root and node_id == entry.holder_id
        ):
            self._penalize_holder(entry, node_id, cause.verdict.reason)

    def _penalize_overdue(self, entry: OpenTask, cause: Cause) -> None:
        """Like list_overdue_ids, this assumes a fault of the lab while many nodes are overdue."""
        if entry.overdue_id in self._stage.members and (not self.overdue or self.list_overdue_ids()):
            self._penalize_holder(entry, entry.overdue_id, "it did not answer the referee")

    def _penalize_holder(self, entry: OpenTask, node_id: int, reason: str) -> None:
        """One crash loses the evidence of all open checks, so those count as one offense."""
        if isinstance(entry.task, ReceiptTask):
            return self._node_states.record_evasion(node_id)
        kind: OffenseKind = "unsubmitted_update" if entry.is_unsubmitted else "withheld_evidence"
        if isinstance(entry.task, TileTask) and node_id == entry.holder_id:
            kind, self.withholding_times[node_id] = "withheld_aggregate", self._stage.now
        if not self._stage.offenses.has_offended(kind, node_id, entry.opened_step):
            self._stage.offenses.record_offense(kind, node_id, reason)

    def _forfeit_credit(self, entry: OpenTask, cause: Cause) -> None:
        reason = cause.verdict.reason or "an audit passed its deadline"
        self._stage.emit("audit_forfeited", subject_id=entry.holder_id, reason=reason)
        self._stage.offenses.record_offense("abandoned_audit", entry.holder_id, reason)
        self.withholding_times[entry.holder_id] = self._stage.now
        self._void_escrow(entry, is_unverified=False)

    def _mark_unverified(self, entry: OpenTask, cause: Cause) -> None:
        reason = cause.verdict.reason or "the node left before the referee verified its audit"
        self._stage.emit("audit_unverified", subject_id=entry.holder_id, reason=reason)
        self._void_escrow(entry, is_unverified=True)

    def _void_escrow(self, entry: OpenTask, is_unverified: bool) -> None:
        """The audit stood for all the unsampled updates in escrow, so they are as unverified as its own."""
        node_id = entry.holder_id
        audits = [other for other in self.list_tasks(node_id) if other.kind == "audit"]
        sequences = [other.update.sequence for other in (entry, *audits) if other.update]
        self._unsaved.add_forfeiture(
            node_id, max(self._node_states[node_id].latest_sequence, *sequences), is_unverified
        )
        for other in audits:
            self.apply_event(other, "dismissed")
