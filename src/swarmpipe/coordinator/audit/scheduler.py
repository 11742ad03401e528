"""A stage supervisor's audit decisions: what is sampled and screened, who is excluded, and when a save must wait."""

import math
import statistics
from collections import defaultdict, deque

from swarmpipe.coordinator.audit.open_task import OpenTask
from swarmpipe.coordinator.audit.reputation import NodeStates
from swarmpipe.coordinator.audit.tasks import TaskTracker
from swarmpipe.coordinator.stage_context import StageContext, SubmittedUpdate
from swarmpipe.protocol.audit_messages import AuditReport, ReceiptTask, ScreenTask, TileTask, UpdateTask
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
from swarmpipe.runlog.entries import AuditOutcomes, AuditPass, AuditWaiver, StageRecord
from swarmpipe.runtime.errors import ProtocolError

MESSAGE_TYPES: dict[type[Message], tuple[Role, ...]] = {
    AuditReport: ("worker", "referee"),
    SampledReceipt: ("referee",),
    RiskScores: ("referee",),
}

# These two bound a supervisor's load. They take effect only where a hop takes milliseconds.
MAX_RANDOM_SCREENS_PER_S = 4
MAX_CUTOFF_SCREENS_PER_S = 24
RELEASE_VALUE_COUNT = 1 << 19  # activation values submitted by a node between two releases of its evidence
MIN_SCREEN_WAIT_S = 1.0
SCREEN_WAIT_SHARE = 0.25  # of the step interval
MIN_HOLD_S = 4.0
HOLD_STEPS = 1.0
MAX_HOLDS_PER_STEP = 3
MAX_HELD_STEPS = 2  # by one dispute. A hold lengthens the step interval, which lengthens the next hold.
MAX_OVERDUE_SHARE = 0.34  # if more nodes seem unreachable, the referee is; their credit stays frozen, but they work
MAX_OPEN_TASKS_PER_NODE = 32  # beyond this, probation and scores add no samples
MIN_DEADLINE_SHARE = 0.125  # of audit_deadline_s, that remains for an audit after a failover
MIN_AGREEMENT = 0.0
MAX_TILE_ALARMS_PER_STEP = 2
RECEIPT_SAMPLES_PER_STEP = 4
MAX_WAITING_RECEIPTS = 64
SCORED_UPDATE_COUNT = 8  # offered each step; the referee takes only the latest offer when it scores
MAX_LOSS_SAMPLES = 8192


class AuditScheduler:
    """A state machine without I/O. excluded_ids holds suspects and nodes that are overdue or suspended."""

    def __init__(self, stage: StageContext) -> None:
        self.excluded_ids: set[int] = set()
        self._stage = stage
        self._node_states = NodeStates(stage)
        self._tracker = TaskTracker(stage, self._node_states)
        self._admitted: dict[int, list[SubmittedUpdate]] = {}
        # Those that joined since the latest save. At first, also absent nodes, whose audits must still expire.
        self._joined_ids = set(stage.state.ledger.unsettled_ids)
        self._round_id = b""
        self._aggregates: dict[int, Signed] = {}
        self._agreements: defaultdict[int, list[float]] = defaultdict(list)
        self._screen_ids: set[bytes] = set()  # the tasks of this step's screens
        self._screen_deadline_s = 0.0
        self._hold_deadline_s = 0.0
        self._hold_count = 0
        self._tile_alarm_count = 0
        self._receipt_sample_count = 0
        self._waiting_receipts: deque[tuple[int, ReceiptTask]] = deque(maxlen=MAX_WAITING_RECEIPTS)  # (due step, task)
        self._submitted: deque[list[SubmittedUpdate]] = deque([[]], maxlen=stage.config.max_staleness + 3)  # by step
        self._latest: dict[int, SubmittedUpdate] = {}  # by node, until it is screened at a cutoff
        self._screen_interval: float = stage.config.screen_interval_hops
        self._losses: deque[PathLoss] = deque(maxlen=MAX_LOSS_SAMPLES)

    def handle(self, sender_id: int, message: Message) -> None:
        match message:
            case AuditReport():
                entry = self._tracker.handle_report(sender_id, message)
                if entry is not None and message.verdict.outcome == "passed":
                    self._sample_neighbours(message.verdict.neighbour_tasks)
                self._update_exclusions()
            case SampledReceipt():
                self._waiting_receipts.append((self._stage.state.step + 1, message.task))
            case RiskScores():
                for node_id, risk in message.scores.items():
                    self._node_states.set_risk(node_id, risk)

    def tick(self) -> None:
        self._tracker.tick()
        self._update_exclusions()

    def on_member_joined(self, node_id: int) -> None:
        self._node_states.record_join(node_id)
        self._latest.pop(node_id, None)
        self._joined_ids.add(node_id)
        self._reopen_audits(node_id)
        self._tracker.send_retention(node_id)

    def on_referee_started(self) -> None:
        self._tracker.retry_referee_tasks()

    def on_submitted(self, update: SubmittedUpdate) -> bool:
        """Sample the update, which its signer can no longer change, for an audit or a screen."""
        stage, header, node_state = self._stage, update.header, self._node_states[update.node_id]
        hop_count = len(header.batch_ids)
        balance = stage.state.ledger.get_balance(update.node_id)
        sampled_id = balance.early_pass_ids.get(header.sequence) or node_state.sampled_ids.get(header.sequence)
        if sampled_id not in (None, update.update_id):  # it would inherit the pass
            raise ProtocolError(f"node {update.node_id} submitted two updates with sequence={header.sequence}")
        self._submitted[-1].append(update)
        is_repeated = stage.members[update.node_id].step < 0  # a new session submits before its first heartbeat
        if is_repeated or len(self._tracker.list_tasks(update.node_id)) >= MAX_OPEN_TASKS_PER_NODE:
            is_sampled = self._node_states.sample_at_floor(update.update_id)
        else:
            is_sampled = self._node_states.sample_update(update.node_id, update.update_id)
        if not is_repeated:
            self._latest[update.node_id], node_state.latest_sequence = update, header.sequence
            node_state.unreleased_hop_count += hop_count
        if balance.has_early_pass(header.sequence, update.update_id):
            return True
        if is_sampled:
            resolved_sequence = stage.state.resolved_sequences.get(update.node_id, -1)
            node_state.sampled_ids = {
                key: value for key, value in node_state.sampled_ids.items() if key > resolved_sequence
            }
            node_state.sampled_ids[header.sequence] = update.update_id
            entry = self._create_audit(update.node_id, header.sequence, update.update_id)
            entry.hop_count, entry.signer_ids = hop_count, unpack_ids(header.dependencies)
            self._tracker.open_task(entry)
        elif not is_repeated and stage.secret.sample("screen", update.update_id) * self._screen_interval < hop_count:
            self._open_screen(update, is_at_cutoff=False)
        if node_state.unreleased_hop_count * stage.config.microbatch_tokens * stage.config.width >= RELEASE_VALUE_COUNT:
            self._tracker.send_retention(update.node_id)
        return is_sampled

    def on_round_started(self, round_id: bytes, admitted: dict[int, list[SubmittedUpdate]]) -> None:
        stage, interval_s = self._stage, self._stage.state.step_interval_s
        self._round_id, self._admitted = round_id, admitted
        self._aggregates.clear()
        self._agreements.clear()
        self._screen_deadline_s = stage.now + max(MIN_SCREEN_WAIT_S, SCREEN_WAIT_SHARE * interval_s)
        if self._hold_count < MAX_HOLDS_PER_STEP:
            self._hold_count += 1
            self._hold_deadline_s = self._screen_deadline_s + max(MIN_HOLD_S, HOLD_STEPS * interval_s)
        # A node whose own updates are refused still feeds those of its neighbours.
        updates = [update for node_id, update in self._latest.items() if node_id in stage.members]
        screen_count = min(len(updates), math.ceil(MAX_CUTOFF_SCREENS_PER_S * interval_s))
        for update in stage.random.sample(updates, screen_count):
            self._open_screen(self._latest.pop(update.node_id), is_at_cutoff=True)

    def on_aggregates(self, round_id: bytes, statements: list[Signed]) -> None:
        if round_id != self._round_id:
            return
        for signed in statements:
            self._aggregates[signed.read(AggregateStatement).tile_index] = signed
            if self._stage.secret.sample("tile", signed.body) < self._node_states.get_audit_rate(signed.signer_id):
                self._tracker.open_task(self._create_tile_audit(signed))

    def on_agreements(self, round_id: bytes, node_id: int, agreements: dict[int, float]) -> None:
        """Raise an alarm on a published tile that points away from most contributions to it."""
        if round_id != self._round_id or not self._stage.config.screening:
            return
        for tile_index in agreements.keys() & self._aggregates.keys():
            cosines = self._agreements[tile_index]
            cosines.append(agreements[tile_index])
            is_decidable = len(cosines) == min(3, len(self._admitted))
            if is_decidable and statistics.median(cosines) <= MIN_AGREEMENT:
                self._raise_tile_alarm(self._aggregates[tile_index])

    def on_loss(self, ticket: Ticket, path: bytes, loss: float, probe_index: int | None) -> None:
        self._losses.append(PathLoss(ticket.lease_step, path, loss, probe_index))

    def on_step_saved(self, record: StageRecord) -> None:
        self._stage.offenses.handle_step_saved(record.audits.penalties)
        self._tracker.remove_saved_outcomes(record.audits)
        sampled_ids = {work.node_id for work in record.work if any(update.is_sampled for update in work.updates)}
        for node_id in sampled_ids | self._joined_ids:  # the former stage of a joiner may have saved a sample
            self._reopen_audits(node_id)
        self._joined_ids.clear()
        self._screen_ids.clear()
        self._hold_count = self._tile_alarm_count = self._receipt_sample_count = 0
        self._audit_unsubmitted_receipts()
        stage = self._stage
        hop_rate = sum(len(update.header.batch_ids) for update in self._submitted[-1]) / stage.state.step_interval_s
        self._screen_interval = max(stage.config.screen_interval_hops, hop_rate / MAX_RANDOM_SCREENS_PER_S)
        self._submitted.append([])
        stage.send(REFEREE_ID, RetainSteps(stage.stage_index, self._tracker.list_audited_steps()))
        self._send_scoring_samples()
        self._update_exclusions()

    def on_training_ended(self) -> None:
        for node_id in list(self._stage.state.ledger.unsettled_ids):
            self._reopen_audits(node_id)

    def on_outcomes_recorded(self, outcomes: AuditOutcomes) -> None:
        self._stage.offenses.handle_step_saved(outcomes.penalties)
        self._tracker.remove_saved_outcomes(outcomes)

    def is_settled(self) -> bool:
        return not any(task.update_id for task in self._tracker.tasks.values()) and not self._tracker.disputes

    def is_blocking(self) -> bool:
        """Return whether a screen of this round or a dispute is undecided, within bounded waits."""
        now, tracker = self._stage.now, self._tracker
        if now < self._screen_deadline_s and not tracker.tasks.keys().isdisjoint(self._screen_ids):
            return True
        first_step = self._stage.state.step - MAX_HELD_STEPS + 1
        return now < self._hold_deadline_s and any(
            entry.verifier_id and entry.disputed_step >= first_step for entry in tracker.disputes.values()
        )

    def get_outcomes(self) -> AuditOutcomes:
        outcomes = self._tracker.outcomes.values()
        return AuditOutcomes(
            [outcome for outcome in outcomes if isinstance(outcome, AuditPass)],
            sorted(self._tracker.expired_ids),
            [outcome for outcome in outcomes if isinstance(outcome, AuditWaiver)],
            list(self._stage.offenses.unsaved),
        )

    def _create_audit(self, node_id: int, sequence: int, update_id: bytes) -> OpenTask:
        entry = self._tracker.create_task(UpdateTask(node_id, update_id), update_id, [node_id])
        entry.update_id, entry.sequence = update_id, sequence
        self._tracker.extend_deadline(entry)
        return entry

    def _reopen_audits(self, node_id: int) -> None:
        """Open the audits that another supervisor sampled. Without their headers, only the referee has the keys."""
        stage, config = self._stage, self._stage.config
        if node_id in self._tracker.expired_ids or stage.state.nodes[node_id].stage_index != stage.stage_index:
            return
        for sequence, update_id in stage.state.ledger.get_open_audits(node_id):
            entry = self._create_audit(node_id, sequence, update_id)
            balance = stage.state.ledger.get_balance(node_id)
            _, step = balance.open_audit_steps.get(sequence, (0, entry.step))
            elapsed_s = (stage.state.step - max(step, balance.last_work_step)) * config.step_interval_s
            entry.deadline_s -= min(elapsed_s, (1 - MIN_DEADLINE_SHARE) * config.audit_deadline_s)
            entry.needs_referee = True
            self._tracker.open_task(entry)

    def _open_screen(self, update: SubmittedUpdate, is_at_cutoff: bool) -> None:
        if not self._stage.config.screening:
            return
        header, hop_count = update.header, len(update.header.batch_ids)
        hop_index = int(self._stage.secret.sample("screened hop", update.update_id, is_at_cutoff) * hop_count)
        tiles_root = header.tiles_root if is_at_cutoff else b""
        task = ScreenTask(
            update.node_id,
            update.update_id,
            header.hops_root,
            hop_count,
            hop_index,
            tiles_root,
            max(0, self._stage.state.step),
        )
        entry = self._tracker.create_task(task, update.update_id + tiles_root, [update.node_id])
        entry.first_sequence = header.sequence
        if is_at_cutoff:
            self._screen_ids.add(entry.task_id)
        self._tracker.open_task(entry)

    def _create_tile_audit(self, signed: Signed) -> OpenTask:
        contributor_ids = unpack_ids(signed.read(AggregateStatement).contributor_ids)
        admitted = {
            node_id: [(update.update_id, len(update.header.batch_ids)) for update in self._admitted[node_id]]
            for node_id in contributor_ids
            if node_id in self._admitted
        }
        task = TileTask(signed.signer_id, signed, admitted)
        return self._tracker.create_task(task, signed.signature, [signed.signer_id, *admitted])

    def _raise_tile_alarm(self, signed: Signed) -> None:
        if self._tile_alarm_count < MAX_TILE_ALARMS_PER_STEP:
            self._tile_alarm_count += 1
            entry = self._create_tile_audit(signed)
            entry.disputed_id, entry.is_alarm = signed.signer_id, True
            self._tracker.open_task(entry)

    def _sample_neighbours(self, tasks: list[ReceiptTask]) -> None:
        if tasks and self._receipt_sample_count < RECEIPT_SAMPLES_PER_STEP:
            self._receipt_sample_count += 1
            task = self._stage.random.choice(tasks)
            if node := self._stage.state.nodes.get(task.node_id):
                task.receipt.verify(Receipt, node.public_key)
                self._stage.send(REFEREE_ID, SampledReceipt(node.stage_index, task))

    def _audit_unsubmitted_receipts(self) -> None:
        """Audit sampled passes that their signer has put in no update, since no sample would ever cover them."""
        stage, waiting = self._stage, self._waiting_receipts
        while waiting and waiting[0][0] <= stage.state.step:
            _, task = waiting.popleft()
            receipt, joined_step = task.receipt.read(Receipt), self._node_states[task.node_id].joined_step
            is_retained = receipt.weights_step > max(joined_step, stage.state.step - stage.config.max_staleness - 2)
            updates = (update for updates in self._submitted for update in updates if update.node_id == task.node_id)
            if is_retained and not any(receipt.batch_id in update.header.batch_ids for update in updates):
                self._tracker.open_task(self._tracker.create_task(task, task.receipt.signature, [task.node_id]))

    def _send_scoring_samples(self) -> None:
        stage = self._stage
        if self._losses:
            stage.send(REFEREE_ID, PathLosses(list(self._losses)))
            self._losses.clear()
        node_ids = [node_id for node_id, updates in self._admitted.items() if updates and node_id in stage.members]
        if stage.config.probe_rate and node_ids:
            sampled_ids = stage.random.sample(node_ids, min(SCORED_UPDATE_COUNT, len(node_ids)))
            updates = [(stage.members[i].contact, self._admitted[i][-1].header.tiles_root) for i in sampled_ids]
            stage.send(REFEREE_ID, ScoreUpdates(stage.stage_index, updates))

    def _update_exclusions(self) -> None:
        """An alarm excludes only once it has outlasted the hold; one reporter excludes one node at a time."""
        excluded_ids = self._node_states.list_suspended_ids()
        overdue_ids = {entry.task.node_id for entry in self._tracker.overdue.values()} & self._stage.members.keys()
        if len(overdue_ids) <= MAX_OVERDUE_SHARE * len(self._stage.members):
            excluded_ids |= overdue_ids
        else:
            for entry in self._tracker.overdue.values():
                if entry.task.node_id in overdue_ids:
                    self._tracker.extend_deadline(entry)
        reporter_ids: set[int] = set()
        for entry in self._tracker.disputes.values():
            is_suspect = not entry.is_alarm or self._stage.now - entry.opened_s >= MIN_HOLD_S
            if is_suspect and entry.reporter_id not in reporter_ids:
                reporter_ids.add(entry.reporter_id)
                excluded_ids.add(entry.disputed_id)
        self.excluded_ids = excluded_ids
