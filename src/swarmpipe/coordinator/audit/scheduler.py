"""A stage supervisor's audit decisions: which tasks are opened, who is excluded, and when a save must wait."""

import contextlib
import math
import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Collection

from swarmpipe.coordinator.audit import policy
from swarmpipe.coordinator.audit.open_task import OpenTask, create_task, describe_update
from swarmpipe.coordinator.audit.outcomes import UnsavedOutcomes
from swarmpipe.coordinator.audit.reputation import NodeStates
from swarmpipe.coordinator.audit.sampling import SUSPECT_RATE, Sampler
from swarmpipe.coordinator.audit.tasks import TaskTracker
from swarmpipe.coordinator.audit.unsubmitted import SubmissionHistory
from swarmpipe.coordinator.stage_context import StageContext, SubmittedUpdate
from swarmpipe.protocol.audit_messages import (
    Attestation,
    AuditReport,
    ReceiptTask,
    RecheckTask,
    ScreenTask,
    TileTask,
    UpdateTask,
)
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import REFEREE_ID, Role
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.referee_messages import (
    PathLoss,
    PathLosses,
    RetainSteps,
    RiskScores,
    SampledReceipt,
    ScoreUpdates,
)
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import AggregateStatement, Receipt, Ticket
from swarmpipe.runlog.credit.balance import OpenAudit
from swarmpipe.runlog.entries import AuditMismatch, AuditOutcomes, AuditSample, StageRecord
from swarmpipe.runtime.errors import ProtocolError, UnavailableError

MESSAGE_TYPES: dict[type[Message], tuple[Role, ...]] = {
    AuditReport: ("worker", "referee"),
    SampledReceipt: ("referee",),
    RiskScores: ("referee",),
}

# These two bound a supervisor's load. They take effect only where a hop takes milliseconds.
MAX_RANDOM_SCREENS_PER_S = 4
MAX_CUTOFF_SCREENS_PER_S = 24
SCREEN_INTERVAL_TOKENS = 1 << 14  # a screen of `tiny` costs as much as 180 tokens of a hop
MAX_SCREEN_INTERVAL_STEPS = 3
MIN_ESTABLISHED_UPDATE_COUNT = 20
RELEASE_VALUE_COUNT = 1 << 19  # activation values submitted by a node between two releases of its evidence
MIN_AGREEMENT = 0.0
MAX_TILE_ALARMS_PER_STEP = 2
RECEIPT_SAMPLES_PER_STEP = 4
SCORED_UPDATE_COUNT = 32  # offered each step; the referee takes only the latest offer when it scores
MAX_LOSS_SAMPLES = 8192


class AuditScheduler:
    """A state machine without I/O. excluded_ids holds the nodes whose work must stay out of the next step."""

    def __init__(self, stage: StageContext) -> None:
        self.excluded_ids: set[int] = set()
        self.suspect_ids: set[int] = set()  # those whose work may not even stay in a round that has begun
        self._stage = stage
        self._node_states = NodeStates(stage)
        self._unsaved = UnsavedOutcomes()
        self.sampler = Sampler(stage, self._node_states, self._unsaved)
        self._tracker = TaskTracker(stage, self._node_states, self._unsaved)
        self._admitted: dict[int, list[SubmittedUpdate]] = {}
        self._round_id = b""
        self._aggregates: dict[int, Signed] = {}
        self._agreements: defaultdict[int, list[float]] = defaultdict(list)
        self._screen_ids: set[bytes] = set()  # the tasks of this step's screens
        self._screen_deadline_s = 0.0
        self._hold_deadline_s = 0.0
        self._settlement_deadline_s = math.inf  # of the checks that hold no credit
        self._hold_count = 0
        self._tile_alarm_counts: Counter[bool] = Counter()  # by whether the tile is a block's
        self._receipt_sample_count = 0
        self._submissions = SubmissionHistory(stage)
        self._screen_interval: float = stage.config.verification.screen_interval_hops
        self._losses: deque[PathLoss] = deque(maxlen=MAX_LOSS_SAMPLES)
        self._follow_ledger()

    def handle(self, sender_id: int, message: Message) -> None:
        match message:
            case AuditReport():
                self._handle_report(sender_id, message)
            case SampledReceipt():
                self._submissions.add_receipt(message.task)
            case RiskScores():
                self._node_states.alarmed_ids = set(message.scores)

    def tick(self) -> None:
        self._tracker.tick()
        self._update_exclusions()

    def on_member_joined(self, node_id: int) -> None:
        self._tracker.send_retention(node_id)

    def on_referee_started(self, running_ids: Collection[bytes] = ()) -> None:
        """running_ids are the tasks that other referees still have."""
        self._tracker.retry_referee_tasks(running_ids)

    def on_submitted(self, update: SubmittedUpdate, clearance: bytes = b"") -> bool:
        """Sample the update, which its signer can no longer change, for an audit or a screen."""
        stage, header, node_state = self._stage, update.header, self._node_states[update.node_id]
        sampled_id = self._find_sampled_id(update.node_id, header.sequence)
        if sampled_id not in (None, b"", update.update_id):  # it would inherit the pass
            raise ProtocolError(f"node {update.node_id} submitted two updates with sequence={header.sequence}")
        self._submissions.add_update(update)
        update.is_mismatched = self.has_mismatch(update)
        node_state.unscreened_hop_count += len(header.batch_ids)
        node_state.latest_sequence = max(node_state.latest_sequence, header.sequence)
        if sampled_id is not None:
            return True
        if header.sequence <= self._unsaved.last_sequences.get(update.node_id, -1):  # admission knows only saved ones
            raise UnavailableError(f"update {header.sequence} of node {update.node_id} is forfeited")
        balance = stage.state.ledger.get_balance(update.node_id)
        is_void = balance.is_forfeited(header.sequence) or self._unsaved.is_closed(update.node_id, header.sequence)
        if is_void or self.sampler.is_cleared(update.update_id, clearance):
            return False
        if self.sampler.sample_update(update):
            self._unsaved.samples[update.node_id, header.sequence] = sample = describe_update(stage, update)
            self._tracker.open_task(self._create_audit(sample))
            return True
        node_state.clearances[update.update_id] = self.sampler.create_clearance(update.update_id)
        node_state.unreleased_hop_count += len(header.batch_ids)
        if stage.secret.sample("screen", update.update_id) * self._screen_interval < len(header.batch_ids):
            self._open_screen(update, is_at_cutoff=False)
        if (
            node_state.unreleased_hop_count * stage.config.microbatch_tokens * stage.config.model.width
            >= RELEASE_VALUE_COUNT
        ):
            self._tracker.send_retention(update.node_id)
        return False

    def on_round_started(self, round_id: bytes, admitted: dict[int, list[SubmittedUpdate]]) -> None:
        stage, interval_s = self._stage, self._stage.state.step_interval_s
        self._round_id, self._admitted = round_id, admitted
        self._aggregates.clear()
        self._agreements.clear()
        self._screen_deadline_s = stage.now + max(policy.MIN_SCREEN_WAIT_S, policy.SCREEN_WAIT_SHARE * interval_s)
        if self._hold_count < policy.MAX_HOLDS_PER_STEP:
            self._hold_count += 1
            self._hold_deadline_s = self._screen_deadline_s + policy.get_hold_s(stage)
        # A node whose own updates are refused still feeds those of its neighbours.
        latest = (member.submitted[max(member.submitted)] for member in stage.members.values() if member.submitted)
        updates = [update for update in latest if self._is_screen_due(update)]
        screen_count = min(len(updates), math.ceil(MAX_CUTOFF_SCREENS_PER_S * interval_s))
        for update in stage.random.sample(updates, screen_count):
            node_state = self._node_states[update.node_id]
            node_state.screened_id, node_state.screened_step = update.update_id, stage.state.step
            node_state.unscreened_hop_count = 0
            self._open_screen(update, is_at_cutoff=True)

    def on_aggregates(self, round_id: bytes, statements: list[Signed]) -> None:
        if round_id != self._round_id:
            return
        for signed in statements:
            self._aggregates[signed.read(AggregateStatement).tile_index] = signed
            if self.sampler.sample_tile(signed.signer_id, signed.body):
                self._open_if_capacity(self._create_tile_check(signed))

    def on_agreements(self, round_id: bytes, node_id: int, agreements: dict[int, float]) -> None:
        """Raise an alarm on a published tile that points away from most contributions to it."""
        if round_id != self._round_id or not self._stage.config.verification.screening:
            return
        for tile_index in agreements.keys() & self._aggregates.keys():
            cosines = self._agreements[tile_index]
            cosines.append(agreements[tile_index])
            is_decidable = len(cosines) == min(3, len(self._admitted))
            is_suspect = is_decidable and statistics.median(cosines) <= MIN_AGREEMENT
            is_block = self._stage.layout.tiles[tile_index].kind == "block"
            if is_suspect and self._tile_alarm_counts[is_block] < MAX_TILE_ALARMS_PER_STEP:
                self._tile_alarm_counts[is_block] += 1
                check = self._create_tile_check(self._aggregates[tile_index])
                if is_block:
                    self._tracker.open_alarm(check, reporter_id=0, is_refutable=False)
                else:  # Adam's honest steps also disagree at times, so this check does not hold the save
                    self._open_if_capacity(check)

    def on_loss(self, ticket: Ticket, path: bytes, loss: float, probe_index: int | None) -> None:
        self._losses.append(PathLoss(ticket.lease_step, path, loss, probe_index))

    def on_step_saved(self, record: StageRecord) -> None:
        stage = self._stage
        self._tracker.withholding_times.clear()
        self.on_outcomes_recorded(record.audits)
        self._screen_ids.clear()
        if stage.layout.is_large:  # its replicas now release the tiles that a late alarm would check
            self._aggregates.clear()
        self._hold_count = self._receipt_sample_count = 0
        self._tile_alarm_counts.clear()
        for entry in self._submissions.iterate_receipt_checks():
            self._open_if_capacity(entry)
        hop_rate = self._submissions.end_step() / stage.state.step_interval_s
        self._screen_interval = max(stage.config.verification.screen_interval_hops, hop_rate / MAX_RANDOM_SCREENS_PER_S)
        stage.send(REFEREE_ID, RetainSteps(stage.stage_index, self._tracker.list_audited_steps()))
        self._send_scoring_samples()

    def on_outcomes_recorded(self, outcomes: AuditOutcomes) -> None:
        """React to outcomes that the ledger already includes."""
        self._stage.offenses.handle_recorded(outcomes.penalties)
        self._unsaved.remove_saved(outcomes)
        self._follow_ledger()
        closed_ids = {result.node_id for results in (outcomes.passes, outcomes.mismatches) for result in results}
        for node_id in sorted(closed_ids | outcomes.last_sequences.keys() | self._tracker.rechecks.drop_unservable()):
            self._tracker.send_retention(node_id)
        self._update_exclusions()

    def on_training_ended(self) -> None:
        """Every update in escrow was sampled at a rate that deters cheating before an exit, so none is added."""
        stage = self._stage
        self._settlement_deadline_s = stage.now + policy.get_settlement_deadline_s(stage.state.step_interval_s)
        self._follow_ledger()

    def is_settled(self) -> bool:
        """Return whether nothing remains that could change this stage's credit."""
        tracker, is_late = self._tracker, self._stage.now > self._settlement_deadline_s

        def is_awaited(entry: OpenTask) -> bool:
            if entry.kind == "audit" or entry.holder_id not in self._stage.members:
                return entry.kind == "audit"
            return (
                bool(entry.disputed_id and not entry.overdue_id) if is_late else bool(entry.update or entry.disputed_id)
            )

        has_rechecks = tracker.rechecks.waiting and not is_late
        return not (self._unsaved or has_rechecks or any(map(is_awaited, tracker.tasks.values())))

    def is_blocking(self) -> bool:
        """Return whether a screen of this round or a dispute is undecided, within bounded waits."""
        now, tracker = self._stage.now, self._tracker
        if now < self._screen_deadline_s and not tracker.tasks.keys().isdisjoint(self._screen_ids):
            return True
        first_step = self._stage.state.step - policy.MAX_HELD_STEPS + 1
        is_holding = self._stage.is_referee_available and now < self._hold_deadline_s
        return is_holding and any(
            entry.verifier_id and entry.disputed_step >= first_step and not entry.is_suspicion_lifted
            for entry in tracker.disputes.values()
        )

    def has_mismatch(self, update: SubmittedUpdate) -> bool:
        sequence, balance = update.header.sequence, self._stage.state.ledger.get_balance(update.node_id)
        is_unsaved = isinstance(self._unsaved.results.get((update.node_id, sequence)), AuditMismatch)
        return is_unsaved or balance.has_mismatch(sequence, update.update_id)

    def list_checked_tiles(self) -> list[int] | None:
        """Return the tiles that open checks need. Only a large stage releases the others."""
        if not self._stage.layout.is_large:
            return None
        tasks = (entry.task for entry in self._tracker.tasks.values() if isinstance(entry.task, TileTask))
        return sorted({task.statement.read(AggregateStatement).tile_index for task in tasks})

    def get_outcomes(self) -> AuditOutcomes:
        penalties = self._stage.offenses.unsaved
        return self._unsaved.create_record(self.sampler.hop_price, penalties, self._tracker.iterate_progress())

    def get_urgent_outcomes(self) -> AuditOutcomes:
        return self._unsaved.create_urgent_record(self.sampler.hop_price, self._stage.offenses.unsaved)

    def _handle_report(self, sender_id: int, report: AuditReport) -> None:
        """Apply a report from the assigned verifier. Any other report is ignored."""
        entry, verdict = self._tracker.tasks.get(report.task_id), report.verdict
        if entry is None or entry.verifier_id != sender_id:
            return
        if sender_id != REFEREE_ID:
            self._validate_report(entry, sender_id, report)
            self._node_states[sender_id].timeout_count = 0
            self._node_states[sender_id].report_count += verdict.outcome == "passed"
            if verdict.outcome == "passed" and entry.kind == "audit":
                self._offer_recheck(entry, sender_id, report.attestation)
        is_routine = verdict.outcome == "passed" and entry.kind != "second_opinion" and not entry.disputed_id
        self._tracker.apply_verdict(entry, verdict)
        self._tracker.open_rechecks()
        if not is_routine or entry.holder_id in self.excluded_ids:  # the update reads every open task
            self._update_exclusions()
        if verdict.outcome == "passed":
            self._sample_neighbours(verdict.neighbour_tasks)
            if check := self._submissions.create_offset_check(entry.holder_id, verdict.offset_headers):
                self._open_if_capacity(check)

    def _validate_report(self, entry: OpenTask, sender_id: int, report: AuditReport) -> None:
        verdict, nodes = report.verdict, self._stage.state.nodes
        if verdict.outcome != "passed" and verdict.node_id not in (0, *entry.holder_ids):
            raise ProtocolError(f"the report names node {verdict.node_id}, which is not part of its task")
        if latest := verdict.latest_pass:
            receipt = latest.receipt.verify(Receipt, nodes[entry.task.node_id].public_key)
            if latest.node_id != entry.task.node_id or receipt.token_digest != hash_bytes(latest.tokens):
                raise ProtocolError(f"the report disputes a pass that is not one of node {entry.task.node_id}")
        if verdict.outcome == "passed" and entry.kind == "audit" and (update := entry.update):
            if report.attestation is None or report.attestation.signer_id != sender_id:
                raise ProtocolError(f"the pass of node {sender_id} lacks its attestation")
            attestation = report.attestation.verify(Attestation, nodes[sender_id].public_key)
            attested = attestation.node_id, attestation.update_id, attestation.seed
            if attested != (update.node_id, update.update_id, entry.seed):
                raise ProtocolError(f"the attestation of node {sender_id} belongs to another audit")

    def _offer_recheck(self, audit: OpenTask, auditor_id: int, attestation: Signed | None) -> None:
        assert audit.update is not None and attestation is not None
        task, update = RecheckTask(auditor_id, attestation), audit.update
        recheck = create_task(self._stage, "recheck", task, update.update_id, audit.holder_ids, update)
        recheck.state = "escalated"
        self._tracker.rechecks.offer(recheck, self.sampler.sample_recheck(auditor_id, update))

    def _find_sampled_id(self, node_id: int, sequence: int) -> bytes | None:
        """Return the id of the update that has been sampled under this sequence."""
        balance, key = self._stage.state.ledger.get_balance(node_id), (node_id, sequence)
        if audit := balance.open_audits.get(sequence):
            return audit.sample.update_id
        known = balance.early_results.get(sequence) or self._unsaved.results.get(key) or self._unsaved.samples.get(key)
        return known.update_id if known else None

    def _create_audit(self, sample: AuditSample) -> OpenTask:
        task = UpdateTask(sample.node_id, sample.update_id)
        return create_task(self._stage, "audit", task, sample.update_id, [sample.node_id], sample)

    def _follow_ledger(self) -> None:
        """Make the open audits those of the ledger and the unsaved samples, whichever supervisor sampled them."""
        stage, tracker = self._stage, self._tracker
        audits: dict[tuple[int, int], OpenAudit] = {
            (audit.sample.node_id, audit.sample.sequence): audit
            for audit in stage.state.ledger.iterate_open_audits()
            if stage.state.nodes[audit.sample.node_id].stage_index == stage.stage_index
        }
        for entry in list(tracker.tasks.values()):
            if entry.kind == "audit" and entry.update:
                key = entry.update.node_id, entry.update.sequence
                if audits.pop(key, None) is None and key not in self._unsaved.samples:
                    tracker.apply_event(entry, "dismissed")
        for key, audit in audits.items():
            if not self._unsaved.is_closed(*key):
                entry = self._create_audit(audit.sample)
                if audit.progress:
                    entry.unanswered_s, entry.was_delayed = audit.progress.unanswered_s, audit.progress.was_delayed
                if audit.stage_index != stage.stage_index or not audit.sample.dependencies:
                    entry.state = "escalated"  # no replica has its weights, or its signers' keys
                tracker.open_task(entry)

    def _open_if_capacity(self, entry: OpenTask) -> None:
        if len(self._tracker.tasks) < policy.MAX_TASK_COUNT:
            self._tracker.open_task(entry)

    def _is_screen_due(self, update: SubmittedUpdate) -> bool:
        """A screen has a fixed cost, so an established node with little work in a step skips some cutoffs."""
        config, node_state = self._stage.config, self._node_states[update.node_id]
        return update.update_id != node_state.screened_id and (
            config.pipeline.has_long_passes
            or node_state.screened_step is None
            or self._stage.state.step >= node_state.screened_step + MAX_SCREEN_INTERVAL_STEPS
            or node_state.unscreened_hop_count * config.microbatch_tokens >= SCREEN_INTERVAL_TOKENS
            or node_state.unusual_screen_count > 0
            or self._stage.state.ledger.get_balance(update.node_id).update_count < MIN_ESTABLISHED_UPDATE_COUNT
            or self.sampler.get_update_rate(update.node_id, 1) >= SUSPECT_RATE
        )

    def _open_screen(self, update: SubmittedUpdate, is_at_cutoff: bool) -> None:
        stage, header, hop_count = self._stage, update.header, len(update.header.batch_ids)
        if not stage.config.verification.screening:
            return
        hop_index = int(stage.secret.sample("screened hop", update.update_id, is_at_cutoff) * hop_count)
        tiles_root, step = header.tiles_root if is_at_cutoff else b"", max(0, stage.state.step)
        task = ScreenTask(update.node_id, update.update_id, header.hops_root, hop_count, hop_index, tiles_root, step)
        identity = update.update_id + tiles_root
        entry = create_task(stage, "screen", task, identity, [update.node_id], describe_update(stage, update))
        entry.first_sequence = header.sequence
        if is_at_cutoff:
            self._screen_ids.add(entry.task_id)
        self._open_if_capacity(entry)

    def _create_tile_check(self, signed: Signed) -> OpenTask:
        contributor_ids = unpack_ids(signed.read(AggregateStatement).contributor_ids)
        admitted = {
            node_id: [(update.update_id, len(update.header.batch_ids)) for update in self._admitted[node_id]]
            for node_id in contributor_ids
            if node_id in self._admitted
        }
        task = TileTask(signed.signer_id, signed, admitted)
        entry = create_task(self._stage, "spot_check", task, signed.signature, [signed.signer_id, *admitted])
        entry.blame_until_step = entry.opened_step + policy.UNPINNED_EVIDENCE_STEPS - 1  # a contribution is older
        return entry

    def _sample_neighbours(self, tasks: list[ReceiptTask]) -> None:
        if tasks and self._receipt_sample_count < RECEIPT_SAMPLES_PER_STEP:
            self._receipt_sample_count += 1
            task = self._stage.random.choice(tasks)
            if node := self._stage.state.nodes.get(task.node_id):
                with contextlib.suppress(ProtocolError):  # a screener copies it from its subject, and lacks the key
                    task.receipt.verify(Receipt, node.public_key)
                    self._stage.send(REFEREE_ID, SampledReceipt(node.stage_index, task))

    def _send_scoring_samples(self) -> None:
        stage = self._stage
        if self._losses:
            stage.send(REFEREE_ID, PathLosses(list(self._losses)))
            self._losses.clear()
        node_ids = [node_id for node_id, updates in self._admitted.items() if updates and node_id in stage.members]
        if stage.config.verification.probe_rate and node_ids:
            sampled_ids = stage.random.sample(node_ids, min(SCORED_UPDATE_COUNT, len(node_ids)))
            updates = [(stage.members[i].contact, self._admitted[i][-1].header.tiles_root) for i in sampled_ids]
            stage.send(REFEREE_ID, ScoreUpdates(stage.stage_index, updates))

    def _update_exclusions(self) -> None:
        """An alarm excludes only once it has outlasted the hold; one reporter excludes one node at a time."""
        tracker, interval_s = self._tracker, self._stage.state.step_interval_s
        # A stage of excluded nodes has no work to save, so the next save cannot be the only end of an exclusion.
        start_time = self._stage.now - max(policy.MIN_HOLD_S, policy.MAX_HELD_STEPS * interval_s)
        excluded_ids = {node_id for node_id, time_s in tracker.withholding_times.items() if time_s > start_time}
        reporter_ids: set[int] = set()
        for entry in tracker.disputes.values():
            is_suspect = not entry.is_alarm or self._stage.now - entry.disputed_s >= policy.get_hold_s(self._stage)
            if is_suspect and not entry.is_suspicion_lifted and entry.reporter_id not in reporter_ids:
                reporter_ids.add(entry.reporter_id)
                excluded_ids.add(entry.disputed_id)
        self.suspect_ids = excluded_ids
        self.excluded_ids = excluded_ids | tracker.list_overdue_ids() | tracker.list_probation_ids()
