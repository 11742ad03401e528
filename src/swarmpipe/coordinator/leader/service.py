"""Connects the leader's decisions to the network and the log."""

import asyncio
import contextlib
import math
import secrets
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec

from swarmpipe.coordinator.leader.batch_selection import BatchSelector
from swarmpipe.coordinator.leader.decisions import MAX_POOL_SIZE, Leader
from swarmpipe.coordinator.leader.entry_size import find_size_rejection, shorten_entry
from swarmpipe.coordinator.leader.join_rules import find_rejoin_rejection, propose_invite_change
from swarmpipe.coordinator.leader.operator_rules import find_conviction_rejection, find_operator_rejection
from swarmpipe.coordinator.leader.pins import PinTimers
from swarmpipe.coordinator.leader.retention_service import RetentionService
from swarmpipe.coordinator.leader.save_delays import SaveDelays, StoredVerdicts
from swarmpipe.coordinator.leader.state_service import StateService
from swarmpipe.coordinator.replicated_log import ReplicatedLog
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, Role
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.identity_messages import verify_join_request
from swarmpipe.protocol.session_messages import JoinReply, JoinRequest
from swarmpipe.replication.retention import is_model_retained
from swarmpipe.runlog import entries
from swarmpipe.runlog.divergence import find_divergence
from swarmpipe.runlog.entries import Proposal
from swarmpipe.runlog.history_copy import read_with_records
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import (
    AddReferee,
    BatchLease,
    DelaySaves,
    FlagNode,
    LeaseBatches,
    Operate,
    OperateReply,
    RecordAudits,
    ReportLoss,
    StagePrepared,
    StageStatus,
)
from swarmpipe.runlog.referees import find_referee_rejection, find_removal_rejection, list_referees
from swarmpipe.runlog.replica import create_rollback
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, TaskSet, complete_despite_cancellation
from swarmpipe.store.base import Store
from swarmpipe.store.messages import GetReleaseFault, GetStateFault
from swarmpipe.transport.endpoint import Connection, Endpoint

POLL_INTERVAL_S = 0.1
REQUEST_TIMEOUT_S = 2.5
UNRETAINED_STEP_REASON = "step {step} is not retained; `swarmpipe admin steps` lists the steps that are"
MAX_PENDING_JOINS = 1000
MAX_INVITE_CHANGE_COUNT = 16  # of one node, so that two invites of an account cannot fill the log

M = TypeVar("M", bound=msgspec.Struct)
T = TypeVar("T")


class LeaderService:
    """`leader` exists only while the log names this coordinator. The log's compare-and-swap fences a deposed one."""

    def __init__(
        self,
        lab: LabDirectory,
        state: RunState,
        log: ReplicatedLog,
        store: Store,
        endpoint: Endpoint,
        statuses: dict[int, StageStatus],
        events: EventLog,
        get_unix_time: Callable[[], float],
    ) -> None:
        self.leader: Leader | None = None
        self._lab = lab
        self._index = lab.credentials.peer.node_id - FIRST_COORDINATOR_ID
        self._authority = lab.load_authority()
        self._state = state
        self._log = log
        self._store = store
        self._endpoint = endpoint
        self._statuses = statuses
        self._events = events
        self._get_unix_time = get_unix_time
        self._pending_joins: dict[bytes, JoinRequest] = {}
        self._recent_saves: deque[tuple[entries.StepSaved, float]] = deque(maxlen=state.config.pipeline.max_staleness)
        self._invite_change_counts: Counter[int] = Counter()  # by node id
        self._selector = BatchSelector(state.batches, state.data_phases)
        self._wakeup = asyncio.Event()
        self._changes = Notifier()
        self._delays = SaveDelays(state)
        self._pins = PinTimers(state)
        self._verdicts = StoredVerdicts(store, state, self._delays, self._add_flag, self._wakeup.set)
        self.retention = RetentionService(
            store, log.replica.archive, state, lambda propose: self._append(lambda _: propose()), events
        )
        self.states = StateService(store, log.replica, state, lambda propose: self._append(lambda _: propose()), events)
        endpoint.register(GetReleaseFault, lambda *_: self.retention.fault, ["coordinator"])
        endpoint.register(GetStateFault, lambda *_: self.states.get_fault(), ["coordinator"])
        endpoint.register(
            StagePrepared, lambda c, message: self.handle_prepared(c.peer.node_id, message), ["coordinator"]
        )
        endpoint.register(LeaseBatches, lambda _, message: self.lease_batches(message), ["coordinator"])
        endpoint.register(RecordAudits, lambda c, message: self.handle_audits(c.peer.node_id, message), ["coordinator"])
        endpoint.register(DelaySaves, self._handle_save_delay, ["referee", "coordinator"])
        self._register_forwarded(JoinRequest, self._handle_join, "anonymous", JoinReply)
        self._register_forwarded(FlagNode, self._handle_flag_request, "referee", type(None))
        self._register_forwarded(AddReferee, self._handle_new_referee, "referee", OperateReply)
        self._register_forwarded(ReportLoss, self._handle_loss, "referee", type(None))
        self._register_forwarded(Operate, self._handle_operation, "admin", OperateReply)
        self._refresh_role()

    async def run(self) -> None:
        tasks = TaskSet()
        tasks.spawn_service(self._append_proposals())
        tasks.spawn_service(self._verdicts.run())
        tasks.spawn_service(self.retention.run(lambda: self.leader is not None, self._changes))
        tasks.spawn_service(self.states.run(lambda: self.leader is not None, self._changes))
        await tasks.run()

    def list_wait_reasons(self) -> list[str]:
        return self._verdicts.list_wait_reasons(self.leader.pending_flags, time.monotonic()) if self.leader else []

    async def _append_proposals(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(POLL_INTERVAL_S):
                    await self._wakeup.wait()
            self._wakeup.clear()
            with contextlib.suppress(UnavailableError, OSError):
                while self.leader and await self._append(self._propose_next):
                    pass

    def handle_entry(self, entry: entries.Entry, records: Sequence[entries.StageRecord]) -> None:
        if isinstance(entry, entries.StepSaved):
            self._recent_saves.append((entry, time.monotonic()))
        self._pins.handle_entry(entry, time.monotonic())
        if self.leader:
            self.leader.handle_entry(entry, time.monotonic())
        self._refresh_role()
        self._changes.notify()

    def handle_prepared(self, sender_id: int, message: StagePrepared) -> None:
        """A supervisor moves its cutoff when it reads a pause, so its earlier records would leave hops unsaved."""
        is_current = message.entry_count >= self._state.pause_entry_count
        if self.leader and is_current and self._state.is_supervisor(sender_id, message.stage_index):
            self.leader.handle_prepared(message, time.monotonic())
            self._wakeup.set()

    def handle_audits(self, sender_id: int, message: RecordAudits) -> None:
        """Workers keep only the evidence that their current supervisor lists, so another's outcomes prove nothing."""
        (stage_index,) = message.entry.event_counts
        if self.leader and self._state.is_supervisor(sender_id, stage_index):
            self.leader.pending_audits.add_message(stage_index, message)
            self._wakeup.set()

    async def lease_batches(self, message: LeaseBatches) -> BatchLease:
        lease = BatchLease(-1, [])

        def propose(leader: Leader) -> Proposal:
            nonlocal lease
            if self._state.has_training_ended:  # its leases are closed, although their steps are still recent
                raise UnavailableError(f"training ended at step {self._state.step}")
            failed_indices = sorted(status.dataset_errors) if (status := self._statuses.get(0)) else []
            count = min(message.count, MAX_POOL_SIZE)
            omitted_indices = self._selector.select_omitted_indices(count, failed_indices)
            batch_ids, deferred_count = self._selector.select_batches(count, failed_indices, omitted_indices)
            starts_phase = omitted_indices != self._state.data_phases[-1].omitted_indices
            lease = BatchLease(self._state.step, batch_ids, self._state.entry_count + starts_phase)
            nonce, indices = secrets.token_bytes(8), (omitted_indices, failed_indices)
            return entries.BatchesLeased(batch_ids, nonce, message.max_issued_ids, deferred_count, *indices), []

        await self._append(propose)
        return lease

    def _register_forwarded(
        self, message_type: type[M], handler: Callable[[M], Awaitable[T]], role: Role, reply_type: type[T]
    ) -> None:
        """Any coordinator passes these requests on to the leader, which their senders may not reach."""

        async def handle_request(connection: Connection, message: M) -> T:
            contacts, index = self._lab.description.coordinators, self._state.leader_index
            if self.leader is None and connection.peer.role == role and index in range(len(contacts)):
                return await self._endpoint.call(contacts[index], message, reply_type, 2 * REQUEST_TIMEOUT_S)
            return await handler(message)

        self._endpoint.register(message_type, handle_request, [role, "coordinator"])

    def _refresh_role(self) -> None:
        if self._state.leader_index != self._index:
            self.leader = None
        elif self.leader is None:
            self.leader = Leader(self._state, self._statuses, time.monotonic())
            for entry, save_time in self._recent_saves:  # without them, its first cutoff would wait for K steps
                self.leader.handle_entry(entry, save_time)
            self._events.emit("leader_elected")

    def _handle_save_delay(self, connection: Connection, message: DelaySaves) -> None:
        """Every coordinator records the delay, since it may be the leader before the next repetition."""
        for node_id, entry_count in message.entry_counts.items():
            self._delays.add_request(node_id, entry_count, time.monotonic())
        contacts, index = self._lab.description.coordinators, self._state.leader_index
        if self.leader is None and connection.peer.role == "referee" and index in range(len(contacts)):
            self._endpoint.send(contacts[index], message)  # The referee may not reach the leader.

    def _get_leader(self) -> Leader:
        if self.leader is None:
            raise UnavailableError(f"coordinator {self._index} is not the leader")
        return self.leader

    async def _append(self, propose: Callable[[Leader], Proposal | None]) -> entries.Entry | None:
        def propose_shortened() -> Proposal | None:
            proposal = propose(self._get_leader())
            return proposal and (shorten_entry(proposal[0]), proposal[1])

        self._get_leader()
        # On a slow disk, every attempt of a client would time out before its entry is appended.
        return await complete_despite_cancellation(self._log.append(propose_shortened))

    def _propose_next(self, leader: Leader) -> Proposal | None:
        if expiry := self._pins.propose_expiry(time.monotonic()):
            return expiry, []
        if verdicts := self._verdicts.propose_entry():
            return verdicts, []
        proposal = leader.propose_entry(time.monotonic(), self._get_unix_time())
        if self._verdicts.delays_entry(proposal[0] if proposal else None, leader.pending_flags, time.monotonic()):
            outcomes = leader.pending_audits.propose_entry(time.monotonic())  # A held check can end the delay.
            proposal = (outcomes, []) if outcomes else None
        if proposal:
            if isinstance(proposal[0], entries.StepSaved):
                self._events.emit("step_proposed", step=proposal[0].step)
            if isinstance(proposal[0], entries.NodesFlagged | entries.AuditsRecorded):
                return msgspec.structs.replace(proposal[0], unix_time=self._get_unix_time()), []
            return proposal
        requests, self._pending_joins = list(self._pending_joins.values()), {}
        entry = leader.propose_admissions(requests, time.monotonic()) if requests else None
        return (entry, []) if entry else None

    def _add_flag(self, flag: entries.Flag) -> None:
        self._get_leader().pending_flags.setdefault(flag.node_id, flag)
        self._wakeup.set()

    async def _handle_join(self, request: JoinRequest) -> JoinReply:
        """Joins that arrive together share one log entry."""
        verify_join_request(request)
        leader = self._get_leader()

        def find_rejection() -> str:
            node = leader.find_node(request.public_key)
            return find_rejoin_rejection(self._state, node, request) if node else leader.find_join_rejection(request)

        def is_decided() -> object:
            return leader.find_node(request.public_key) or find_rejection()

        if not is_decided() and len(self._pending_joins) < MAX_PENDING_JOINS:
            self._pending_joins[request.public_key] = request
            self._wakeup.set()
            await self._changes.wait_until(is_decided, REQUEST_TIMEOUT_S)
        if find_rejection():
            await self._log.catch_up()  # a deposed leader must not refuse an invite that it has not seen
            self._get_leader()
            if rejection := find_rejection():
                return JoinReply(rejection)
        if (node := leader.find_node(request.public_key)) is None:
            raise UnavailableError("the admission is not in the log yet")
        if propose_invite_change(self._state, node_id := node.node_id, request):
            if self._invite_change_counts[node_id] >= MAX_INVITE_CHANGE_COUNT:
                return JoinReply(
                    f"node {node_id} has changed its invite {MAX_INVITE_CHANGE_COUNT} times; use the last one"
                )

            def propose(leader: Leader) -> Proposal | None:
                entry = propose_invite_change(self._state, node_id, request)
                return (entry, []) if entry else None

            self._invite_change_counts[node_id] += 1
            await self._append(propose)
        # An excluded node also gets its certificate, which it needs to answer its open audits.
        certificate_pem = self._authority.issue(node.public_key, node.node_id, "worker")
        return JoinReply("", certificate_pem, self._lab.description.relays, self._lab.description.coordinators)

    async def _handle_flag_request(self, message: FlagNode) -> None:
        node_id = message.flag.node_id
        if node_id not in self._state.nodes:
            raise UnavailableError(f"node {node_id} is not in this coordinator's log")  # it may have been deposed
        self._add_flag(message.flag)
        if not await self._changes.wait_until(lambda: self._state.is_convicted(node_id), REQUEST_TIMEOUT_S):
            raise UnavailableError(f"the flag of node {node_id} is not in the log yet")

    async def _handle_loss(self, message: ReportLoss) -> None:
        state, step, loss = self._state, message.step, message.datasets[0].loss

        def propose(leader: Leader) -> Proposal | None:
            if step <= state.evaluated_step:
                return None
            previous_loss = message.other_losses.get(state.progress.sequence_count)
            reason = find_divergence(
                state, step, loss if previous_loss is None or not math.isfinite(loss) else previous_loss
            )
            sample = message.sequence_count, previous_loss
            return entries.HeldoutMeasured(step, loss, reason, message.datasets, *sample), []

        await self._append(propose)

    async def _handle_new_referee(self, message: AddReferee) -> OperateReply:
        contact, rejection = message.contact, ""

        def propose(leader: Leader) -> Proposal | None:
            nonlocal rejection
            referees = list_referees(self._lab.description, self._state)
            rejection = find_referee_rejection(referees, contact)
            return None if rejection or contact in referees else (entries.RefereeAdded(contact), [])

        await self._append(propose)
        return OperateReply(rejection)

    async def _handle_operation(self, message: Operate) -> OperateReply:
        """Every decision is an entry, since a delayed copy of the command can arrive at any later time."""
        entry, rejection, fault = message.entry, "", ""

        def is_decided() -> bool:
            nonlocal rejection
            for logged in self._log.list_entries(message.first_index):
                if isinstance(logged, entries.CommandRefused) and logged.command_id == message.command_id:
                    rejection = logged.rejection
                    return True
                if isinstance(logged, entries.RollbackRequested) and isinstance(entry, entries.RollbackRequested):
                    if logged.step == entry.step:  # the leader fills in the other fields
                        return True
                elif encode(logged) == encode(entry):
                    return True
            return False

        def is_in_progress() -> bool:
            rollback = self._state.rollback
            return isinstance(entry, entries.RollbackRequested) and rollback is not None and rollback.step == entry.step

        def propose(leader: Leader) -> Proposal | None:
            nonlocal rejection
            if is_decided():
                return None
            if is_in_progress():
                return entries.CommandRefused(message.command_id, ""), []
            rejection = find_operator_rejection(self._state, entry, message.is_confirmed)
            if not (rejection := rejection or fault or self._find_lab_fault(entry) or find_size_rejection(entry)):
                return entry, []
            return entries.CommandRefused(message.command_id, rejection), []

        await self._log.catch_up()  # a deposed leader must not refuse the command
        self._get_leader()
        if is_decided():
            return OperateReply(rejection)
        if isinstance(entry, entries.CreditCompensated):
            await self._verdicts.read_verdicts()
        if isinstance(entry, entries.RefereeRemoved):
            referees = list_referees(self._lab.description, self._state)
            fault = await find_removal_rejection(self._endpoint, referees, entry.node_id)
        if isinstance(entry, entries.RollbackRequested):
            archive, step = self._log.replica.archive, entry.step
            if step > self._state.step:
                fault = find_operator_rejection(self._state, entry, message.is_confirmed)
            else:
                try:
                    entry = await read_with_records(self._store, archive, create_rollback, step)
                except UserError as error:
                    fault = str(error)
            if not (fault or await self.retention.is_step_stored(step)):
                fault = UNRETAINED_STEP_REASON.format(step=step)
        await self._append(propose)
        return OperateReply(rejection)

    def _find_lab_fault(self, entry: entries.OperatorEntry) -> str:
        """Return why the referees or the released objects rule out a command, or ""."""
        state = self._state
        if isinstance(entry, entries.RollbackRequested):
            return "" if is_model_retained(state, entry.step) else UNRETAINED_STEP_REASON.format(step=entry.step)
        if isinstance(entry, entries.CreditCompensated):
            convicted_ids = {*self._get_leader().pending_flags, *self._delays.list_awaited_ids((), time.monotonic())}
            return find_conviction_rejection(convicted_ids.union(self._verdicts.incomplete_flags), entry)
        if isinstance(entry, entries.RefereeRemoved):
            node_ids = [contact.node_id for contact in list_referees(self._lab.description, state)]
            if entry.node_id not in node_ids:
                return "the run has no referee with that index; `swarmpipe status` lists the referees' disks"
            return "" if len(node_ids) > 1 else "no step is saved without a referee, so add another one first"
        return ""
