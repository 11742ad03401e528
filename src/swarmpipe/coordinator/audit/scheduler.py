"""A stage supervisor's audit decisions: which statements are checked, and which evidence their signers must keep."""

import contextlib
from collections import deque
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass

from swarmpipe.coordinator.audit.check import EARLIER_INCARNATION, Check, Origin
from swarmpipe.coordinator.audit.check_table import CheckTable
from swarmpipe.coordinator.audit.edges import EdgeTable
from swarmpipe.coordinator.audit.sampling import Sampler
from swarmpipe.coordinator.audit.screening import ScreenTable, select_pass_task
from swarmpipe.coordinator.audit.tile_replays import TileReplays
from swarmpipe.coordinator.audit.verifiers import Verifiers
from swarmpipe.coordinator.stage_context import Member, StageContext, SubmittedUpdate
from swarmpipe.ledger.prices import compute_hop_price
from swarmpipe.protocol.audit_messages import (
    Attestation,
    AuditReport,
    CheckTask,
    ContributionTask,
    LastUpdateHeld,
    ReceiptsConsumed,
    ReceiptTask,
    RetainEvidence,
    TileTask,
    UpdateTask,
    Verdict,
)
from swarmpipe.protocol.contact import FIRST_WORKER_ID, REFEREE_ID, Role
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.referee_messages import PathLoss, PathLosses, RetainSteps, RiskScores
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import (
    Admission,
    AggregateStatement,
    ContributionStatement,
    HopRecord,
    Receipt,
    Ticket,
    UpdateHeader,
    is_checked_at_end,
)
from swarmpipe.runlog.entries import AuditOutcomes, StageRecord
from swarmpipe.runtime.errors import ProtocolError

MESSAGE_TYPES: dict[type[Message], tuple[Role, ...]] = {
    AuditReport: ("worker", "referee"),
    LastUpdateHeld: ("worker",),
    ReceiptsConsumed: ("coordinator", "worker"),
    RiskScores: ("referee",),
}

MAX_LOSS_SAMPLES = 8192
MAX_ABANDONED_ROUNDS = 64  # Each RetainEvidence names this many, since a check can outlast its round.
RECONNECT_INTERVAL_S = 5.0
DISCLOSURE_TIMEOUT_S = 10.0  # At `20b`, sources are then followed through all stages before their evidence is released.


@dataclass
class Process:
    """A member's latest process, which holds the evidence of its statements after start_step."""

    incarnation: int
    start_step: int
    arrival_step: int  # After this step, the node has worked in no other stage.
    connected_step: int  # This is the latest saved step at which it had a session.
    unchecked_header: Signed | None = None  # Of its latest update, which is checked if training ends while it is fresh.
    has_left: bool = False  # It ended its latest session with Leave.


def _has_all_terms(task: CheckTask, evidence_ids: Collection[bytes]) -> bool:
    """Until a node learns that a contribution may be checked, its evidence is part of that of its updates."""
    return isinstance(task, ContributionTask) and all(
        update_id in evidence_ids for update_id in task.statement.read(ContributionStatement).update_ids
    )


class AuditScheduler:
    """A state machine without I/O."""

    def __init__(self, stage: StageContext) -> None:
        verifiers = Verifiers(stage)
        self.sampler = Sampler(stage)
        self._stage = stage
        self._edges = EdgeTable(stage)
        self._checks = CheckTable(stage, self.sampler, verifiers, self._edges, self._handle_passed_check)
        self._screens = ScreenTable(stage, self.sampler, verifiers, self._checks)
        self._start_step = stage.state.step
        self._processes: dict[int, Process] = {}
        self._reconnect_time = 0.0
        self._tick_time = stage.now
        self._adoption_wait_s = 0.0  # The settlement awaits LastUpdateHeld for this much longer.
        self._await_last_updates()
        self._disclosure_time = stage.now + DISCLOSURE_TIMEOUT_S
        self._round_id = b""
        self._admitted: dict[int, list[SubmittedUpdate]] = {}
        self._replays: TileReplays | None = None  # of the latest round, until a saved step releases its evidence
        self._abandoned_round_ids: deque[bytes] = deque(maxlen=MAX_ABANDONED_ROUNDS)  # since the latest saved step
        self._losses: deque[PathLoss] = deque(maxlen=MAX_LOSS_SAMPLES)
        self._checks.follow_log()

    @property
    def excluded_ids(self) -> set[int]:
        """The nodes that get no work, and whose updates wait."""
        return self._checks.excluded_ids

    @property
    def suspect_ids(self) -> set[int]:
        """The excluded nodes with a disputed statement. In every stage, the updates that depend on them wait."""
        return self._checks.suspect_ids

    @property
    def unjudged_ids(self) -> set[int]:
        """The suspects whose dispute has ended without a verdict. Only saved steps end their suspicion."""
        return self._checks.unjudged_ids

    @property
    def max_usual_screen_s(self) -> float:
        return self._screens.max_usual_s

    def handle(self, sender_id: int, message: Message) -> None:
        match message:
            case AuditReport() if screen := self._screens.screens.get(message.task_id):
                self._screens.handle_report(sender_id, message)
                self._notify_subjects([screen.task.node_id])
            case AuditReport() if self._replays and self._replays.has_task(message.task_id):
                self._replays.handle_report(sender_id, message)
            case AuditReport() if sender_id == REFEREE_ID and self._checks.fallbacks.has_task(message.task_id):
                self._checks.handle_fallback_report(message)
            case AuditReport() if check := self._checks.checks.get(message.task_id):
                self._checks.handle_report(sender_id, message)
                self._notify_subjects([check.node_id])
            case ReceiptsConsumed() if sender_id >= FIRST_WORKER_ID:
                self._edges.add_sources(sender_id, message.receipts)
            case ReceiptsConsumed():
                for signed in message.receipts:
                    self._add_consumed(signed)
            case LastUpdateHeld():
                self._adopt_last_update(sender_id, message.header)
            case RiskScores():
                for node_id in message.scores:
                    self.sampler.raise_rate(node_id, step_count=1)

    def tick(self) -> None:
        elapsed_s, self._tick_time = self._stage.now - self._tick_time, self._stage.now
        if self._is_missing_last_updates():
            self._await_last_updates()
        else:
            self._adoption_wait_s -= min(elapsed_s, self._stage.max_tick_interval_s, self._adoption_wait_s)
        if self._stage.now >= self._disclosure_time:
            self._check_unmatched_receipts()
        self._edges.send_consumed()
        self._screens.tick()
        self._checks.tick()
        if self._checks.checks and not self._stage.is_referee_available and self._stage.now >= self._reconnect_time:
            self._send_retained_steps()  # After the last step, nothing else may connect to the referee.
        self._notify_subjects()

    def on_member_joined(self, node_id: int) -> None:
        """The previous connection may have lost admissions."""
        member, process = self._stage.members[node_id], self._processes.get(node_id)
        if process is None or process.incarnation != member.incarnation:
            step = self._stage.state.step
            start_step = step if member.incarnation > 1 else self._start_step
            arrival_step = process.arrival_step if process else step
            self._processes[node_id] = Process(member.incarnation, start_step, arrival_step, step)
        self._processes[node_id].has_left = False
        self._send_retention(node_id, [update.admission for update in member.submitted.values() if update.admission])

    def on_member_left(self, node_id: int) -> None:
        if process := self._processes.get(node_id):
            process.has_left = True

    def list_departed_ids(self) -> set[int]:
        """Return the recent members that have left or are excluded. Their absence is no sign of an outage."""
        state = self._stage.state
        return {key for key, item in self._processes.items() if item.has_left or state.get_rejection(key)}

    def has_checks(self, node_id: int, incarnation: int) -> bool:
        """Return whether this process of the node may still have to serve evidence, here or after a failover."""
        checks = self._checks.list_retained_checks(node_id)
        return any(check.origin.survives_restart or check.origin.incarnation in (None, incarnation) for check in checks)

    def find_missing_evidence(self, node_id: int, evidence_ids: Collection[bytes]) -> str:
        """Return why a process that starts with only evidence_ids would lose the node's escrow, or ""."""
        state, checks = self._stage.state, self._checks.checks
        required_ids = {
            check.evidence_id
            for check in self._checks.list_retained_checks(node_id)
            if check.check_id in checks and (check.origin.survives_restart or check.opened.sequence >= 0)
            if not _has_all_terms(check.task, evidence_ids)
        }
        if not (missing_ids := required_ids.difference(evidence_ids)):
            return (
                f"the directory lacks the evidence of recent work of node {node_id}, so it is an older copy or "
                f"damaged; join with the latest copy, wait {state.config.revertible_step_count} steps, or add "
                f"--forfeit-audits, which voids the node's pending credits if that work is audited"
            ) * (not state.has_training_ended and self._lacks_recent_evidence(node_id, set(evidence_ids)))
        return (
            f"the directory lacks the evidence of {len(missing_ids)} open audits of node {node_id}, so it is an older "
            f"copy or damaged; join with the latest copy before their deadline, or add --forfeit-audits, which voids "
            f"the node's {state.ledger.get_credit(node_id).pending:,} pending credits"
        ) * (state.phase != "finished")

    def on_referee_started(self, running_ids: Collection[bytes] = ()) -> None:
        """running_ids are the tasks that other referees still have."""
        self._checks.retry_referee_tasks(running_ids)
        self._notify_subjects(check.node_id for check in self._checks.checks.values())

    def on_admitted(
        self, update: SubmittedUpdate, signed: Signed, records: Sequence[HopRecord], earlier: Admission | None
    ) -> None:
        """Sample an update, which its signer can no longer change, unless an earlier session has done so."""
        stage, sequence = self._stage, update.header.sequence
        if earlier or self._checks.has_other_check(signed, sequence):  # A resubmission can omit its admission.
            is_closed = update.update_id not in self._checks.checks
            update.is_sampled = earlier.is_sampled if earlier else is_closed and self.sampler.is_always_sampled(signed)
        else:
            update.is_sampled = self.sampler.sample_work(signed, len(records))
        update.admission = stage.secret.grant_signer.sign(
            Admission(update.update_id, update.is_sampled, keeps_all_tiles=True)
        )
        process, sequences = self._processes.get(update.node_id), self._checks.admitted_sequences
        # A failover can lose the check of a sampled pass, so each supervisor draws the passes of its own admissions.
        is_known = sequence <= sequences.get(update.node_id, -1)
        sequences[update.node_id] = max(sequence, sequences.get(update.node_id, -1))
        start_step = max(process.start_step, process.arrival_step) if process else stage.state.step
        self._edges.add_update(update, records, start_step)
        if update.is_sampled:
            self._checks.open_check(Origin(UpdateTask(stage.stage_index, signed), None), sequence)
        elif (earlier is None or not is_known) and (receipt := self.sampler.sample_receipt(signed, records)):
            task = select_pass_task(stage, signed, receipt, stage.state.step)
            if self._checks.has_other_check(task.statement, sequence):  # Its cancellation would not void this update.
                task = UpdateTask(stage.stage_index, signed)
            incarnation = stage.members[update.node_id].incarnation
            self._checks.open_check(Origin(task, incarnation, update_id=update.update_id, is_sampled=True))
        if earlier is None and process and stage.config.verification.audit_rate:
            process.unchecked_header = None if update.is_sampled else signed
        if earlier is None:
            self._screens.offer_update(signed, update.header, records)
        self._send_retention(update.node_id, [update.admission])
        self._checks.assign_checks(update.node_id)

    def on_training_ended(self) -> None:
        """No later sample can reveal a node that has begun to forge, so the latest update of each member is checked."""
        stage = self._stage
        for node_id, process in self._processes.items():
            signed, process.unchecked_header = process.unchecked_header, None
            if signed and node_id in stage.members:
                self._open_last_update_check(signed)
        if not self._reaches_majority():
            self._await_last_updates()
        self._notify_subjects()

    def on_receipts_rejected(self, receipts: Sequence[Signed]) -> None:
        """No update names a rejected receipt, but it can still contradict the one that its signer submits."""
        for signed in receipts:
            if signed.signer_id in self._stage.state.nodes and self._is_authentic(signed):
                self._edges.report_receipt(signed)

    def is_screen_open(self, update: SubmittedUpdate) -> bool:
        return bool(self._screens.list_screeners(update))

    def duplicate_screen(self, update: SubmittedUpdate) -> None:
        self._screens.duplicate_screen(update)

    def is_screen_running(self, update: SubmittedUpdate) -> bool:
        """Return whether update has an open screen whose screener is available, and can therefore report."""
        stage, screener_ids = self._stage, self._screens.list_screeners(update)
        return any(stage.is_referee_available if key == REFEREE_ID else key in stage.members for key in screener_ids)

    def on_round_started(self, round_id: bytes, admitted: dict[int, list[SubmittedUpdate]]) -> None:
        """Release the tiles of an unsaved round, or their evidence would grow for as long as no step is saved."""
        if self._replays:
            self._abandoned_round_ids.append(self._round_id)
            self._checks.changed_ids.update(self._stage.members)
        self._round_id, self._admitted, self._replays = round_id, admitted, None

    def follow_replays(self, replays: TileReplays) -> None:
        self._replays, replays.on_result = replays, self._handle_replay_result
        replays.is_party = lambda node_id: node_id in self._checks.party_ids
        replays.sample_contributions = self.sampler.sample_contributions
        replays.on_contribution = self._open_contribution_check

    def on_aggregates(self, round_id: bytes, statements: list[Signed]) -> None:
        stage, statements = self._stage, statements if round_id == self._round_id else []
        routine = self.sampler.sample_tiles(statements)
        for signed in routine + self.sampler.sample_damage([item for item in statements if item not in routine]):
            self._open_tile_check(stage.members[signed.signer_id], signed)
        self._notify_subjects()

    def on_loss(self, ticket: Ticket, path: bytes, loss: float, probe_index: int | None) -> None:
        self._losses.append(PathLoss(ticket.lease_step, path, loss, probe_index))

    def on_step_saved(self, record: StageRecord) -> None:
        stage, min_step = self._stage, self._stage.state.step - self._stage.config.revertible_step_count
        self._replays = None
        for node_id in self._processes.keys() & stage.members.keys():
            self._processes[node_id].connected_step = stage.state.step
        self._processes = {key: item for key, item in self._processes.items() if item.connected_step >= min_step}
        for process in self._processes.values():
            if process.unchecked_header and not self._is_checked_at_end(process.unchecked_header.read(UpdateHeader)):
                process.unchecked_header = None
        if stage.state.step_interval_s < DISCLOSURE_TIMEOUT_S:
            self._check_unmatched_receipts()
        self._checks.changed_ids.update(stage.members)
        self.on_outcomes_recorded(record.audits)
        self._send_retained_steps()
        if self._losses:
            stage.send(REFEREE_ID, PathLosses(list(self._losses)))
            self._losses.clear()

    def on_outcomes_recorded(self, outcomes: AuditOutcomes) -> None:
        """React to outcomes that the ledger already includes."""
        self._stage.offenses.handle_recorded(outcomes.penalties)
        self.follow_log()

    def follow_log(self) -> None:
        nodes, stage_index = self._stage.state.nodes, self._stage.stage_index
        self._processes = {key: item for key, item in self._processes.items() if nodes[key].stage_index == stage_index}
        for node_id in self._checks.admitted_sequences.keys() - self._processes.keys():
            del self._checks.admitted_sequences[node_id]
        self._screens.follow_log()
        self._checks.follow_log()
        self._notify_subjects(check.node_id for check in self._checks.checks.values())

    def is_settled(self) -> bool:
        """Return whether nothing remains that could change this stage's credit."""
        stage = self._stage
        node_ids = (key for key, node in stage.state.nodes.items() if node.stage_index == stage.stage_index)
        is_waiting = self._adoption_wait_s or self._is_missing_last_updates()
        if is_waiting and any(stage.state.ledger.get_credit(key).pending for key in node_ids):
            return False
        checks = self._checks.checks.values()
        has_open_check = any(
            check.is_durable or check.origin.is_sampled or self._stage.get_subject(check.node_id) for check in checks
        )
        return not (has_open_check or self._screens.screens or any(self._checks.iterate_unlogged_events()))

    def get_outcomes(self) -> AuditOutcomes:
        """Return what the log lacks. Recording it more than once changes nothing."""
        stage, events = self._stage, list(self._checks.iterate_unlogged_events())
        hop_price = compute_hop_price(stage.state, stage.stage_index)
        return AuditOutcomes(penalties=list(stage.offenses.unsaved), hop_price=hop_price, checks=events)

    def _lacks_recent_evidence(self, node_id: int, evidence_ids: Collection[bytes]) -> bool:
        """Return whether evidence_ids omits a statement that the node must keep, because its check can still open."""
        statements = [
            item.signed for item in self._edges.list_unmatched(node_id) if self._is_checkable(node_id, item.step)
        ]
        if (process := self._processes.get(node_id)) and process.unchecked_header:
            statements.append(process.unchecked_header)
        return any(signed.compute_id() not in evidence_ids and self._is_authentic(signed) for signed in statements)

    def _is_inherited(self, check: Check) -> bool:
        """Return whether this is an open check of a pass or an update that an earlier process of a member stored."""
        origin, member = check.origin, self._stage.members.get(check.node_id)
        is_stored = origin.survives_restart and isinstance(check.task, ReceiptTask | UpdateTask)
        is_earlier = member is not None and origin.incarnation not in (None, member.incarnation)
        return is_stored and is_earlier and check.check_id in self._checks.checks

    def _adopt_last_update(self, node_id: int, signed: Signed) -> None:
        """Restore Process.unchecked_header after a failover or a restart of the node."""
        stage, process = self._stage, self._processes.get(node_id)
        if not process or process.unchecked_header or not (member := stage.members.get(node_id)):
            return
        header = signed.verify(UpdateHeader, stage.state.nodes[node_id].public_key)
        if signed.signer_id != node_id or node_id not in unpack_ids(header.dependencies):
            raise ProtocolError(f"update {header.sequence} is not one of node {node_id}")
        is_saved = header.sequence in stage.state.ledger.get_balance(node_id).get_unfinalized_states()
        # An update that was refused for its version can have been computed with later settings.
        is_replayable = is_saved or header.version >= stage.state.min_version
        is_current = header.stage_index == stage.stage_index and process.incarnation == member.incarnation
        is_latest = header.sequence >= self._checks.admitted_sequences.get(node_id, -1)  # or the node releases it
        if is_replayable and is_current and is_latest and self._is_checked_at_end(header):
            process.unchecked_header = signed
            if stage.state.has_training_ended and self._adoption_wait_s:
                self._open_last_update_check(signed)
                self._notify_subjects()

    def _await_last_updates(self) -> None:
        state = self._stage.state
        if state.step > state.restored_step and state.config.verification.audit_rate:
            self._adoption_wait_s = state.config.membership.heartbeat_timeout_s + RECONNECT_INTERVAL_S

    def _is_missing_last_updates(self) -> bool:
        """Return whether a last update may be unchecked only because the lab is cut off from its node."""
        is_unchecked = self._adoption_wait_s or not self._stage.state.has_training_ended
        is_unchecked = is_unchecked or any(check.origin.is_last_update for check in self._checks.checks.values())
        return bool(is_unchecked) and not self._reaches_majority()

    def _reaches_majority(self) -> bool:
        logged_ids = self._stage.state.stages[self._stage.stage_index].departed_ids
        departed_ids = self.list_departed_ids() | (logged_ids - self._processes.keys())
        return self._checks.reaches_majority(departed_ids, min_stage_count=0)  # The end of this wait voids no credit.

    def _open_last_update_check(self, signed: Signed) -> None:
        task, incarnation = UpdateTask(self._stage.stage_index, signed), self._processes[signed.signer_id].incarnation
        self._checks.open_check(Origin(task, incarnation, update_id=signed.compute_id(), is_last_update=True))

    def _is_checked_at_end(self, header: UpdateHeader) -> bool:
        state = self._stage.state
        return header.version >= state.restored_step and is_checked_at_end(state.config, header.version, state.step)

    def _is_checkable(self, node_id: int, step: int, is_conflict: bool = False) -> bool:
        """Return whether this supervisor saw the node's updates since step, and has not released their evidence.

        For a conflict, it saw the only update that matters.
        """
        is_recent = self._stage.state.step <= step + self._stage.config.revertible_step_count
        return node_id in self._processes and (is_conflict or step > self._start_step) and is_recent

    def _get_incarnation(self, node_id: int, step: int) -> int:
        """Return the process that made the node's statements at step."""
        process = self._processes.get(node_id)
        return process.incarnation if process and step > process.start_step else EARLIER_INCARNATION

    def _holds_evidence(self, node_id: int, step: int) -> bool:
        """Return whether that process is connected."""
        member = self._stage.members.get(node_id) if self._is_checkable(node_id, step) else None
        return member is not None and member.incarnation == self._get_incarnation(node_id, step)

    def _open_check(self, task: CheckTask, step: int) -> None:
        """An earlier supervisor can have released the evidence of a pass up to start_step."""
        is_stored = isinstance(task, ContributionTask) or step > self._start_step
        self._checks.open_check(Origin(task, self._get_incarnation(task.node_id, step), is_stored=is_stored))

    def _open_contribution_check(self, signed: Signed) -> None:
        """The record that saves the contribution logs this check, so a failover keeps it and a drain awaits it."""
        self._open_check(ContributionTask(self._stage.stage_index, signed), self._stage.state.step)
        self._notify_subjects()

    def _open_tile_check(self, subject: Member, signed: Signed) -> None:
        admitted = {
            node_id: [(update.update_id, len(update.header.batch_ids)) for update in self._admitted[node_id]]
            for node_id in unpack_ids(signed.read(AggregateStatement).contributor_ids)
        }
        task = TileTask(self._stage.stage_index, signed, admitted)
        self._checks.open_check(Origin(task, subject.incarnation, is_stored=True))

    def _handle_replay_result(self, subject: Member, signed: Signed, attestation: Signed | None) -> None:
        """A failed or unserved tile gets a check. The check of a sampled tile also tests the attestation."""
        if attestation is None or not attestation.read(Attestation).witness:
            self._open_tile_check(subject, signed)
        if attestation:
            self._checks.add_attestation(attestation)
        self._notify_subjects()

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
            elif (item := self._edges.add_consumed(signed, receipt)) and self._holds_evidence(node_id, item.step):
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
            if self._is_checkable(item.signed.signer_id, item.step, edges.is_conflict(item))
            or (edges.is_equivocation(item) and item.signed.signer_id in self._processes)
        ]
        unmatched = [item for item in unmatched if self._is_authentic(item.signed)]
        candidates = list(filter(edges.is_conflict, unmatched))
        for item in filter(edges.is_equivocation, candidates):
            if edges.has_other_path(item):
                stage.offenses.penalize_node(item.signed.signer_id, "it signed two paths for one gradient")
            self._checks.open_check(Origin(ReceiptTask(item.receipt.stage_index, item.signed), None))
        for node_id, concealed in edges.request_sources(unmatched).items():
            concealed = [item for item in concealed if self._holds_evidence(node_id, item.step)]
            stage.offenses.record_outcome("serving_evidence", node_id, has_failed=bool(concealed))
            candidates += concealed
        self._checks.changed_ids.update(item.signed.signer_id for item in unmatched)
        for items in (candidates, [item for item in unmatched if self.sampler.sample_work(item.signed, 1)]):
            for item in {item.signed.signer_id: item for item in stage.random.sample(items, len(items))}.values():
                self._open_check(ReceiptTask(item.receipt.stage_index, item.signed), item.step)

    def _handle_passed_check(self, check: Check, verdict: Verdict) -> None:
        self._screens.handle_passed_check(check)
        if isinstance(check.task, ReceiptTask) and not check.origin.update_id:  # Its signer may have concealed them.
            self._edges.report_sources(check.task.statement, verdict.sources)

    def _notify_subjects(self, reported_ids: Iterable[int] = ()) -> None:
        """Tell the nodes whose checks changed what to keep, and start the checks that can start."""
        for node_id in sorted(self._checks.changed_ids.union(reported_ids)):
            if node_id in self._checks.changed_ids:
                self._send_retention(node_id)
            self._checks.assign_checks(node_id)

    def _send_retained_steps(self) -> None:
        """The check of a tile or a contribution reads no weights."""
        stage, checks = self._stage, self._checks.checks.values()
        steps = {check.opened.step for check in checks if isinstance(check.task, UpdateTask | ReceiptTask)}
        self._reconnect_time = stage.now + RECONNECT_INTERVAL_S
        stage.send(REFEREE_ID, RetainSteps(stage.stage_index, sorted(steps)))

    def _send_retention(self, node_id: int, admissions: Sequence[Signed] = ()) -> None:
        state, checks = self._stage.state, self._checks.list_retained_checks(node_id)
        header = process.unchecked_header if (process := self._processes.get(node_id)) else None
        self._checks.changed_ids.discard(node_id)
        contributions = {
            check.evidence_id: check.task.statement.read(ContributionStatement)
            for check in checks
            if isinstance(check.task, ContributionTask)
        }
        deferred_sequences = state.ledger.get_balance(node_id).deferred_sequences
        message = RetainEvidence(
            state.step,
            min(deferred_sequences) - 1 if deferred_sequences else state.get_resolved_sequence(node_id),
            [check.evidence_id for check in checks],
            self._screens.list_evidence_ids(node_id) + ([header.compute_id()] if header else []),
            {terms_id: statement.tile_index for terms_id, statement in contributions.items()},
            list(admissions),
            self._edges.list_requested_ids(node_id),
            [check.evidence_id for check in checks if self._is_inherited(check)],
            checked_round_ids={terms_id: statement.round_id for terms_id, statement in contributions.items()},
            abandoned_round_ids=list(self._abandoned_round_ids),
        )
        if node_id in self._stage.members:
            self._stage.send(node_id, message)
