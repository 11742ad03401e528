"""A stage supervisor's audit decisions: which statements are checked, and which evidence their signers must keep."""

import contextlib
from collections import deque
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass

from swarmpipe.audit.edges import EdgeTable
from swarmpipe.audit.sampling import Sampler
from swarmpipe.coordinator.audit.accusations import RepeatedAccusations
from swarmpipe.coordinator.audit.check_table import CheckTable
from swarmpipe.coordinator.audit.logged_checks import CheckLog, LoggedCheck, Origin
from swarmpipe.coordinator.audit.peers import PeerSelector
from swarmpipe.coordinator.audit.screening import Screens, select_pass_task
from swarmpipe.coordinator.audit.tile_replays import TileReplays
from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Sessions, SubmittedUpdate
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.protocol.audit_messages import (
    AccusationRepeated,
    AuditReport,
    CheckForfeited,
    EvidenceLost,
    ReceiptsConsumed,
    ReceiptTask,
    RetainEvidence,
    RetainForRestore,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, FIRST_WORKER_ID, REFEREE_ID, Role
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.referee_messages import PathLoss, PathLosses, RiskScores
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import (
    Admission,
    HopRecord,
    Receipt,
    Ticket,
    UpdateHeader,
    is_checked_at_end,
)
from swarmpipe.runlog.entries import AuditOutcomes, StageRecord
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runtime.errors import ProtocolError

MESSAGE_TYPES: dict[type[Message], tuple[Role, ...]] = {
    AccusationRepeated: ("worker",),
    AuditReport: ("worker", "referee"),
    CheckForfeited: ("worker",),
    EvidenceLost: ("worker",),
    ReceiptsConsumed: ("coordinator", "worker"),
    RiskScores: ("referee",),
}

MAX_LOSS_SAMPLES = 8192
MAX_ABANDONED_ROUNDS = 64  # Each RetainEvidence names this many, since a check can outlast its round.
DISCLOSURE_TIMEOUT_S = 10.0  # At `20b`, sources are then followed through all stages before their evidence is released.


@dataclass
class Process:
    """A member's latest process, which signed its statements after start_step."""

    incarnation: int
    start_step: int
    arrival_step: int  # After this step, the node has worked in no other stage.
    connected_step: int  # This is the latest saved step at which it had a session.
    unchecked_header: Signed | None = None  # Of its latest update, which is checked if training ends while it is fresh.


class AuditScheduler:
    """A state machine without I/O."""

    def __init__(
        self, stage: StageEnvironment, sessions: Sessions, offenses: OffenseTracker, statuses: Mapping[int, StageStatus]
    ) -> None:
        self.sampler = Sampler(stage, self._count_unsaved_hops)
        self.peers = PeerSelector(stage, sessions.members, offenses)
        self._stage = stage
        self._sessions, self._members = sessions, sessions.members
        self._offenses = offenses
        self._edges = EdgeTable(stage)
        self._table = CheckTable(stage, sessions, offenses, statuses, self.peers)
        self._log = CheckLog(
            stage, sessions, offenses, self._table, self.sampler, self._edges, self._handle_passed_check
        )
        self._screens = Screens(stage, sessions.members, offenses, self._table, self._log)
        self._accusations = RepeatedAccusations(stage, sessions.members)
        self._start_step = stage.state.step
        self._processes: dict[int, Process] = {}
        self._disclosure_time = stage.now + DISCLOSURE_TIMEOUT_S
        self._replays: TileReplays | None = None  # of the latest round, until a saved step releases its evidence
        self._abandoned_round_ids: deque[bytes] = deque(maxlen=MAX_ABANDONED_ROUNDS)  # since the latest saved step
        self._losses: deque[PathLoss] = deque(maxlen=MAX_LOSS_SAMPLES)
        self._overturned_ids: set[int] = set()
        self._needs_gradients = stage.stage_index > 0 and stage.state.step >= 0  # that its predecessor had received
        self._log.follow_log(self._log.list_subject_ids())
        for signed in stage.state.stages[stage.stage_index].unmatched_gradients:
            self._add_consumed(signed)

    @property
    def excluded_ids(self) -> set[int]:
        """The nodes that get no work, and whose updates wait.

        Each has a disputed or held check, many open ones, an unlogged forfeit or a recently overturned flag.
        """
        excluded_ids, other_ids = self._table.excluded_ids, self._log.forfeiting_ids | self._overturned_ids
        return excluded_ids | other_ids if other_ids else excluded_ids

    def list_barred_aggregators(self) -> set[int]:
        """A dispute about a pass leaves a node its tiles, which are all replayed. Moving their states costs more."""
        pausing = [check for key in self.excluded_ids for check in self._table.list_checks(key) if check.pauses_subject]
        barred_ids = {check.node_id for check in pausing if check.state == "held" or isinstance(check.task, TileTask)}
        return barred_ids | (self.excluded_ids - {check.node_id for check in pausing})

    def handle(self, sender_id: int, message: Message) -> None:
        match message:
            case AuditReport() if message.task_id in self._table.checks:
                self._table.handle_report(sender_id, message)
                self._notify_subjects()
            case AccusationRepeated():
                self._accusations.handle_accusation(sender_id, message)
            case CheckForfeited():
                self._log.handle_forfeit(sender_id, message.forfeit)
            case EvidenceLost():
                self._log.handle_lost_evidence(sender_id, message.check_ids)
            case ReceiptsConsumed() if sender_id >= FIRST_WORKER_ID:
                self._edges.add_sources(sender_id, message.receipts)
            case ReceiptsConsumed():
                for signed in message.receipts:
                    self._add_consumed(signed)
                if message.requests_gradients:
                    self._edges.repeat_gradients()
            case RiskScores():
                for node_id in filter(self._stage.state.nodes.__contains__, message.scores):
                    self.sampler.raise_rate(node_id, step_count=1)

    def tick(self) -> None:
        stage = self._stage
        if stage.now >= self._disclosure_time:
            self._check_unmatched_receipts()
        messages = [ReceiptsConsumed(index, receipts) for index, receipts in self._edges.take_outgoing().items()]
        if self._needs_gradients and stage.state.supervisor_indices:
            self._needs_gradients = False
            messages.append(ReceiptsConsumed(stage.stage_index - 1, [], requests_gradients=True))
        for message in messages:
            stage.send(FIRST_COORDINATOR_ID + stage.state.supervisor_indices[message.stage_index], message)
        self._exclude_overturned_nodes()
        self._table.tick()
        self._notify_subjects()

    def on_member_registered(self, node_id: int, last_update: Signed | None = None) -> None:
        """The node releases no evidence before its first RetainEvidence, so these checks can still be answered."""
        member, process = self._members[node_id], self._processes.get(node_id)
        if process is None or process.incarnation != member.incarnation:
            step = self._stage.state.step
            start_step = step if member.incarnation > 1 else self._start_step
            arrival_step = process.arrival_step if process else step
            self._processes[node_id] = Process(member.incarnation, start_step, arrival_step, step)
        self._log.handle_return(node_id)
        self._exclude_overturned_nodes()
        if last_update and last_update.signer_id == node_id:
            self._adopt_last_update(last_update)

    def on_member_joined(self, node_id: int) -> None:
        """The previous connection may have lost admissions."""
        updates = self._members[node_id].submitted.values()
        self._send_retention(node_id, [update.admission for update in updates if update.admission])

    def has_checks(self, node_id: int) -> bool:
        """Return whether the node may still have to serve evidence: here, after a failover or for its former stage."""
        self._log.adopt_checks(node_id)
        has_tasks = self._log.list_retained_checks(node_id) or self._screens.list_screens(node_id)
        return bool(has_tasks) or self._awaits_former_stage(node_id)

    def awaits_detachment(self, node_id: int) -> bool:
        """The check of an update that is admitted now would be detached too, and not hold that update's credit."""
        return any(check.awaits_detachment for check in self._log.list_checks(node_id))

    def on_referee_started(self, running_ids: Collection[bytes] = ()) -> None:
        """running_ids are the tasks that other referees still have."""
        self._table.retry_referee_tasks(running_ids)
        self._accusations.resend_assignments(running_ids)

    def on_admitted(
        self, update: SubmittedUpdate, signed: Signed, records: Sequence[HopRecord], earlier: Admission | None
    ) -> None:
        """Sample an update, which its signer can no longer change, unless an earlier session has done so."""
        stage, sequence = self._stage, update.header.sequence
        if earlier:
            update.is_sampled = earlier.is_sampled
        elif (
            checked_sequence := self._log.find_sequence(signed)
        ) is not None:  # A resubmission can omit its admission.
            update.is_sampled = checked_sequence >= 0
        else:
            update.is_sampled = self.sampler.sample_work(signed, len(records))
        update.admission = stage.secret.grant_signer.sign(
            Admission(update.update_id, update.is_sampled, keeps_all_tiles=True)
        )
        process, sequences = self._processes.get(update.node_id), self._log.admitted_sequences
        # A failover can lose the check of a sampled pass, so each supervisor draws the passes of its own admissions.
        is_known = sequence <= sequences.get(update.node_id, -1)
        sequences[update.node_id] = max(sequence, sequences.get(update.node_id, -1))
        start_step = max(process.start_step, process.arrival_step) if process else stage.state.step
        self._edges.add_update(update.node_id, update.header, records, start_step)
        if update.is_sampled:
            self._log.open_check(Origin(UpdateTask(stage.stage_index, signed)), sequence=sequence)
        elif (earlier is None or not is_known) and (receipt := self.sampler.sample_receipt(signed, records)):
            task = select_pass_task(stage, signed, receipt, stage.state.step)
            if self._log.has_check(task.statement):  # The node could otherwise reuse a pass that is known to be true.
                task = UpdateTask(stage.stage_index, signed)
            self._log.open_check(Origin(task, update.update_id))
        if not is_known and process and stage.config.verification.audit_rate:
            process.unchecked_header = None if update.is_sampled else signed
        if earlier is None:
            self._screens.offer_update(signed, update.header, records)
        self._send_retention(update.node_id, [update.admission])
        self._table.start_attempts(update.node_id)

    def on_training_ended(self) -> None:
        """No later sample can reveal a node that has begun to forge, so the latest update of each member is checked."""
        self._cancel_replays()
        for node_id, process in self._processes.items():
            signed, process.unchecked_header = process.unchecked_header, None
            if signed and node_id in self._members:
                self._log.open_check(Origin(UpdateTask(self._stage.stage_index, signed)))
        self._notify_subjects()

    def on_receipts_rejected(self, receipts: Sequence[Signed]) -> None:
        """No update names a rejected receipt, but it can still contradict the one that its signer submits."""
        for signed in receipts:
            if signed.signer_id in self._stage.state.nodes and self._is_authentic(signed):
                self._edges.report_receipt(signed)

    def follow_replays(self, replays: TileReplays) -> None:
        """A round has started. Release the tiles of an unsaved one, or their evidence would grow without a save."""
        if self._replays:
            self._abandoned_round_ids.append(self._replays.plan.round_id)
            self._log.changed_ids.update(self._members)
        self._cancel_replays()
        self._replays, replays.table, replays.log, replays.peers = replays, self._table, self._log, self.peers
        self.sampler.draw_contributions(replays.plan)
        self._edges.handle_round_started()

    def on_aggregates(self, round_id: bytes, statements: list[Signed]) -> None:
        if self._replays and self._replays.plan.round_id == round_id:
            routine = self.sampler.sample_tiles(statements)
            for signed in routine + self.sampler.sample_damage([item for item in statements if item not in routine]):
                self._replays.open_tile_check(signed)
            self._notify_subjects()

    def on_loss(self, ticket: Ticket, path: bytes, loss: float, probe_index: int | None) -> None:
        self._losses.append(PathLoss(ticket.lease_step, path, loss, probe_index))

    def on_step_saved(self, record: StageRecord) -> None:
        stage, min_step = self._stage, self._stage.state.step - self._stage.config.revertible_step_count
        self._cancel_replays()
        for node_id in self._processes.keys() & self._members.keys():
            self._processes[node_id].connected_step = stage.state.step
        self._processes = {key: item for key, item in self._processes.items() if item.connected_step >= min_step}
        for process in self._processes.values():
            if process.unchecked_header and not self._is_checked_at_end(process.unchecked_header.read(UpdateHeader)):
                process.unchecked_header = None
        if stage.state.step_interval_s < DISCLOSURE_TIMEOUT_S:
            self._check_unmatched_receipts()
        self._log.changed_ids.update(self._members)
        self._offenses.handle_recorded(record.audits.penalties)
        self._edges.handle_recorded(record.audits.commitments)
        self.follow_log()
        if self._losses:
            stage.send(REFEREE_ID, PathLosses(list(self._losses)))
            self._losses.clear()

    def on_outcomes_recorded(self, outcomes: AuditOutcomes) -> None:
        """React to the outcomes of any stage, which the ledger already includes. Their subjects may have moved here."""
        self._offenses.handle_recorded(outcomes.penalties)
        self._log.follow_log(filter(self._log.is_subject, dict.fromkeys(event.node_id for event in outcomes.checks)))
        self._notify_subjects()

    def follow_log(self) -> None:
        nodes, stage_index = self._stage.state.nodes, self._stage.stage_index
        self._processes = {key: item for key, item in self._processes.items() if nodes[key].stage_index == stage_index}
        for node_id in self._log.admitted_sequences.keys() - self._processes.keys():
            del self._log.admitted_sequences[node_id]
        self._screens.follow_log()
        self._log.follow_log(self._log.list_subject_ids())
        self._notify_subjects()

    def is_settled(self) -> bool:
        """Return whether training has ended, each connected node is checked or silent, and the log has the results."""
        stage, checks = self._stage, self._table.checks.values()
        if not stage.state.has_training_ended:
            return False
        silent_ids = {check.node_id for check in checks if check.is_silent}
        checks_to_await = (check for check in checks if check.node_id not in silent_ids and not check.is_lost)
        is_waiting = any(self._sessions.get_subject(check.node_id) or check.verifier_id for check in checks_to_await)
        return not (is_waiting or any(self._log.iterate_unlogged_events()))

    def get_outcomes(self, is_for_step: bool = True) -> AuditOutcomes:
        """Return what the log lacks. Recording it more than once changes nothing."""
        stage = self._stage
        alarms = self.sampler.list_unlogged_alarms()  # A shortened entry must not have only the pass that caused one.
        events = [*alarms, *stage.state.ledger.omit_known_parts(self._log.iterate_unlogged_events())]
        hop_price = stage.state.get_hop_price(stage.stage_index)
        commitments = self._edges.encode_commitments() if is_for_step else b""
        gradients = self._edges.list_unmatched_gradients() if is_for_step else []
        return AuditOutcomes(events, list(self._offenses.unsaved), hop_price, commitments, gradients)

    def _cancel_replays(self) -> None:
        if self._replays:
            self._replays.cancel_replays()
        self._replays = None

    def _exclude_overturned_nodes(self) -> None:
        """Admission refuses what depends on such a node's passes up to its flag's step, so those must be stale first.

        Only further steps make them stale, so a stage that has no other replica at work keeps these nodes.
        """
        state, members = self._stage.state, self._members
        min_version = max(state.min_version, state.step - state.config.pipeline.max_staleness)
        node_ids = set(filter(members.__contains__, state.ledger.list_overturned_ids(min_version)))
        other_ids = members.keys() - node_ids - self._table.excluded_ids if node_ids else ()
        self._overturned_ids = node_ids if any(members[key].is_accepting for key in other_ids) else set()

    def _count_unsaved_hops(self, node_id: int) -> int:
        stage, batch_ids = self._stage, set[int]()
        balance = stage.state.ledger.get_balance(node_id)
        member = self._members.get(node_id)  # An auditor's report can arrive after its session has ended.
        for sequence, update in member.submitted.items() if member else ():
            header = update.header
            if not (update.refusal or balance.is_forfeited(sequence)) and not stage.state.find_refusal(
                stage.stage_index, header.version, header.batch_ids, batch_ids
            ):
                batch_ids.update(header.batch_ids)
        return len(batch_ids)

    def _adopt_last_update(self, signed: Signed) -> None:
        """Restore Process.unchecked_header after a failover or a restart. An unsaved update is submitted again."""
        stage, state, node_id = self._stage, self._stage.state, signed.signer_id
        header, process = signed.verify(UpdateHeader, state.nodes[node_id].public_key), self._processes[node_id]
        if node_id not in unpack_ids(header.dependencies):
            raise ProtocolError(f"update {header.sequence} is not one of node {node_id}")
        # An update from before min_version can have been computed with later settings.
        is_replayable = header.sequence <= state.get_resolved_sequence(node_id) and header.version >= state.min_version
        is_latest = header.sequence >= self._log.admitted_sequences.get(node_id, -1)  # or the node releases it
        if is_replayable and is_latest and header.stage_index == stage.stage_index and self._is_checked_at_end(header):
            process.unchecked_header = signed
            if state.has_training_ended:
                self.on_training_ended()

    def _is_checked_at_end(self, header: UpdateHeader) -> bool:
        state = self._stage.state
        is_current = state.phase != "finished" and header.version > state.backups.lost_step
        return is_current and is_checked_at_end(state.config, header.version, state.step)

    def _awaits_former_stage(self, node_id: int) -> bool:
        """That stage's next record may have been prepared before the move, so its last checks are in the second."""
        state, process = self._stage.state, self._processes.get(node_id)
        has_moved = state.ledger.get_balance(node_id).saved_steps.keys() - {self._stage.stage_index}
        return bool(process and has_moved and not state.stop_reason and state.step <= process.arrival_step + 1)

    def _is_checkable(self, node_id: int, step: int) -> bool:
        """Return whether this supervisor saw the node's updates since step, and has not released their evidence."""
        return step > self._start_step and self._is_retained(node_id, step)

    def _is_retained(self, node_id: int, step: int) -> bool:
        """Return whether the node still has the evidence of a pass at step that no admitted update has."""
        is_recent = self._stage.state.step <= step + self._stage.config.revertible_step_count
        return node_id in self._processes and is_recent

    def _is_same_process(self, node_id: int, step: int) -> bool:
        """Return whether the process that ran at step is connected. Only it has the outputs that a screen reads."""
        is_connected = node_id in self._members and self._is_checkable(node_id, step)
        return is_connected and step > self._processes[node_id].start_step

    def _is_authentic(self, signed: Signed) -> bool:
        with contextlib.suppress(ProtocolError):
            signed.verify_signature(self._stage.state.nodes[signed.signer_id].public_key)
            return True
        return False

    def _add_consumed(self, signed: Signed) -> None:
        with contextlib.suppress(ProtocolError):  # An invalid receipt fails the check of the update that names it.
            receipt, process = signed.read(Receipt), self._processes.get(node_id := signed.signer_id)
            if receipt.stage_index != self._stage.stage_index:
                if process and receipt.weights_step > process.arrival_step:
                    self._edges.add_consumed(signed, receipt)
            elif (item := self._edges.add_consumed(signed, receipt)) and self._is_same_process(node_id, item.step):
                self._screens.offer_receipt(signed)

    def _check_unmatched_receipts(self) -> None:
        """A conflict or a concealed source is always selected, and another receipt at its node's rate.

        A crash can cause many of either kind, so a node gets one check of each at a time, besides its equivocations.
        """
        stage, edges = self._stage, self._edges
        self._disclosure_time = stage.now + DISCLOSURE_TIMEOUT_S
        unmatched = [
            item
            for item in edges.take_unmatched()
            if self._is_checkable(item.signed.signer_id, item.step)
            or (edges.is_equivocation(item) and item.signed.signer_id in self._processes)
            or (edges.is_second_gradient(item) and self._is_retained(item.signed.signer_id, item.step))
        ]
        unmatched = [item for item in unmatched if self._is_authentic(item.signed)]
        candidates = list(filter(edges.is_conflict, unmatched))
        for item in filter(edges.is_equivocation, candidates):
            if edges.has_other_path(item):
                self._offenses.penalize_node(item.signed.signer_id, "it signed two paths for one gradient")
            self._log.open_check(Origin(ReceiptTask(item.receipt.stage_index, item.signed)), is_certain=True)
        for node_id, concealed in edges.request_sources(unmatched).items():
            concealed = [item for item in concealed if self._is_same_process(node_id, item.step)]
            self._offenses.record_outcome("serving_evidence", node_id, has_failed=bool(concealed))
            candidates += concealed
        self._log.changed_ids.update(item.signed.signer_id for item in unmatched)
        sampled = []
        for item in unmatched:
            if self.sampler.sample_work(item.signed, 1):
                sampled.append(item)
            else:
                self._screens.handle_unmatched_receipt(item.signed.signer_id)
        for items in (candidates, sampled):
            for item in {item.signed.signer_id: item for item in stage.random.sample(items, len(items))}.values():
                self._log.open_check(Origin(ReceiptTask(item.receipt.stage_index, item.signed)))

    def _handle_passed_check(self, check: LoggedCheck, verdict: Verdict) -> None:
        self._screens.handle_passed_check(check)
        if isinstance(check.task, ReceiptTask) and not check.origin.update_id:  # Its signer may have concealed them.
            self._edges.report_sources(check.task.statement, verdict.sources)

    def _notify_subjects(self) -> None:
        """Tell the nodes whose checks changed what to keep, and start the checks that can start."""
        for node_id in sorted(self._log.changed_ids):
            self._send_retention(node_id)
        self._table.start_changed_checks()

    def _send_retention(self, node_id: int, admissions: Sequence[Signed] = ()) -> None:
        state, checks = self._stage.state, self._log.list_retained_checks(node_id)
        header = process.unchecked_header if (process := self._processes.get(node_id)) else None
        detached = [check for check in self._log.list_checks(node_id) if check.is_detached]  # A step may be restored.
        kept_ids = [key for check in detached for key in (check.evidence_id, *check.list_contributed_ids())]
        self._log.changed_ids.discard(node_id)
        message = RetainEvidence(
            state.step,
            state.get_resolved_sequence(node_id),
            [check.evidence_id for check in checks],
            self._screens.list_evidence_ids(node_id) + kept_ids + ([header.compute_id()] if header else []),
            [update_id for check in checks for update_id in check.list_contributed_ids()],
            list(admissions),
            self._edges.list_requested_ids(node_id),
            {
                check.task_id: (check.list_contributed_ids() or [check.evidence_id])[-1]
                for check in self._log.list_checks(node_id)
                if check.is_unserved
            },
            abandoned_round_ids=list(self._abandoned_round_ids),
            required_ids=[
                check.evidence_id
                for check in self._log.list_checks(node_id)
                if check.is_answerable and (check.origin.update_id or isinstance(check.task, UpdateTask))
            ],
        )
        if node_id in self._members:
            if backup_steps := state.backups.list_steps(state.step):
                self._stage.send(node_id, RetainForRestore(backup_steps))
            self._stage.send(node_id, message)
