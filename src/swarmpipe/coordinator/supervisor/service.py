"""Connects the supervisors of a coordinator or a supervisor host to the network, the dataset and the clock."""

import asyncio
import contextlib
import functools
import random
import time
from collections.abc import Callable, Collection, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from swarmpipe.coordinator.audit import scheduler as audits
from swarmpipe.coordinator.leader.decisions import is_step_empty
from swarmpipe.coordinator.leader.link_table import LinkTable
from swarmpipe.coordinator.leader.service import LeaderService
from swarmpipe.coordinator.referee_router import RefereeRouter
from swarmpipe.coordinator.stage_environment import Clock, StageEnvironment
from swarmpipe.coordinator.supervisor.batch_reader import BatchReader
from swarmpipe.coordinator.supervisor.incarnations import IncarnationRegistry
from swarmpipe.coordinator.supervisor.leases import LeasePool
from swarmpipe.coordinator.supervisor.stage import MEMBER_MESSAGE_TYPES, Supervisor
from swarmpipe.data.mixture import Mixture, get_dataset_index
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.audit_messages import AuditReport, FetchCheckedStep, ProxyFetch, ReceiptsConsumed
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, FIRST_WORKER_ID, REFEREE_ID, WORKERS, Contact
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.hosts import get_network
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.referee_messages import CandidateStatus, RefereeStarted
from swarmpipe.protocol.save_receipt import SaveReceipt
from swarmpipe.protocol.work import MAX_UPDATE_HOPS, Lease, Ticket, encode_tokens
from swarmpipe.replication.download import BASE_TIMEOUT_S, get_max_reply_size
from swarmpipe.replication.joiner_budget import FEW_REPLICA_COUNT
from swarmpipe.runlog import entries
from swarmpipe.runlog.access import AccessEntry
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import (
    AnnouncePresence,
    BatchLease,
    LeaseBatches,
    RecordAnnounced,
    RecordAudits,
    StagePrepared,
    StageStatus,
)
from swarmpipe.runlog.replica import LogReplica
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.runtime.timeouts import EVIDENCE_TIMEOUT_S
from swarmpipe.transport.certificates import Peer
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority
from swarmpipe.transport.relay import ReachabilityProber
from swarmpipe.transport.relay_messages import ProbeWorkerPort

TICK_INTERVAL_S = 0.02
TICK_INTERVAL_PER_MEMBER_S = 0.0001  # During a round, a tick reads every member.
STALL_THRESHOLD_S = 0.5
LEASE_TIMEOUT_S = 2.0
LEASE_REPLY_TIMEOUT_S = 120.0  # The leader completes an abandoned append, so a repetition would only queue behind it.
MAX_SOURCE_COUNT = 144  # A joiner uses up to 128 at a time, and the others replace those that fail.
EMPTY_QUOTA_STEPS = 10


class SupervisorService:
    def __init__(
        self,
        lab: LabDirectory,
        replica: LogReplica,
        endpoint: Endpoint,
        mixture: Mixture,
        statuses: dict[int, StageStatus],
        leader_service: LeaderService | None,  # None in a supervisor host
        events: EventLog,
    ) -> None:
        self.supervisors: dict[int, Supervisor] = {}
        self.status_times: dict[int, float] = {}  # when the latest status of each stage arrived
        self.redirects: dict[int, int] = {}  # the stage of each worker that was sent elsewhere, until it is announced
        self.on_receipt: Callable[[SaveReceipt], None] | None = None  # for an authentic one of another step
        self._description = lab.description
        self._node_id = lab.credentials.peer.node_id
        self._secret = lab.load_secret()
        assert replica.state is not None
        self._replica, self._state = replica, (state := replica.state)
        self._announced_records: dict[int, entries.StageRecord] = {}  # by stage index
        self._endpoint = endpoint
        self._mixture = mixture
        self._statuses = statuses
        self._leader_service = leader_service
        self._events = events
        self._clock = Clock(time.monotonic())
        self._is_serving = False
        self._cutoff_time = self._quota_time = 0.0
        if saved := state.last_saved:  # a process that starts within a step must not cut its stages early
            self._cutoff_time = time.monotonic() + saved.cutoff_delay_s - max(0.0, time.time() - saved.unix_time)
        self._pool = LeasePool(state.config.max_unsaved_updates * MAX_UPDATE_HOPS)
        self._pool_changes = Notifier()
        self._reader = BatchReader[tuple[Ticket, bytes]](
            events.emit, self._restore_deferred_batches, mixture.get_location_key
        )
        self._max_issued_ids: dict[int, int] = {}  # that the log lacks; see BatchesLeased
        self._incarnations = IncarnationRegistry(
            state, endpoint, lab.description.coordinators, lambda index: index in self.supervisors
        )
        self.referees = RefereeRouter(endpoint, lab.description, state, self._retry_referee_tasks)
        endpoint.on_close = self._handle_close
        endpoint.register(messages.Register, self._handle_register, WORKERS)
        endpoint.register(ProbeWorkerPort, ReachabilityProber(endpoint).probe_port, WORKERS)
        endpoint.register(messages.RequestLeases, self._handle_lease_request, WORKERS)
        endpoint.register(FetchChunks, self._handle_fetch, WORKERS, Priority.BULK)
        endpoint.register(FetchCheckedStep, self._handle_checked_step, WORKERS, Priority.BULK)
        endpoint.register(messages.GetCredit, self._handle_credit_request, WORKERS)
        endpoint.register(messages.GetSources, self._handle_sources, WORKERS)
        endpoint.register(StageStatus, lambda c, status: self._store_status(c.peer.node_id, status), ["coordinator"])
        endpoint.register(RefereeStarted, lambda c, _: self.referees.handle_loss(c.peer.node_id), ["referee"])
        endpoint.register(CandidateStatus, self._handle_candidate_status, ["referee"])
        endpoint.register(ProxyFetch, self._handle_proxy_fetch, ["referee", "worker"], Priority.BULK)
        for message_type in MEMBER_MESSAGE_TYPES:
            endpoint.register(message_type, self._handle_member_message, WORKERS)
        for audit_type, roles in audits.MESSAGE_TYPES.items():
            endpoint.register(audit_type, self._handle_audit_message, roles)

    async def run(self) -> None:
        tick_time = time.monotonic()
        while True:
            member_count = max((len(item.members) for item in self.supervisors.values()), default=0)
            await asyncio.sleep(max(TICK_INTERVAL_S, TICK_INTERVAL_PER_MEMBER_S * member_count))
            stall_s, tick_time = time.monotonic() - tick_time, time.monotonic()
            for supervisor in list(self.supervisors.values()):
                if stall_s > STALL_THRESHOLD_S:  # heartbeats could not be heard meanwhile
                    supervisor.roster.handle_stall(stall_s)
                self._clock.now = time.monotonic()
                supervisor.tick()

    async def refill_leases(self) -> None:
        state = self._state

        def count_needed() -> int:
            is_active = 0 in self.supervisors and state.step >= 0 and not state.stop_reason
            return self._pool.count_needed(state.step) if is_active else 0

        while True:
            await self._pool_changes.wait_until(count_needed)
            request = LeaseBatches(count_needed(), dict(self._max_issued_ids))
            try:
                if self._leader_service and self._leader_service.leader:
                    lease = await self._leader_service.lease_batches(request)
                else:
                    lease = await self._request_lease(request)
            except (UnavailableError, OSError):
                await asyncio.sleep(0.1)
                continue
            self._max_issued_ids = dict(self._max_issued_ids.items() - request.max_issued_ids.items())
            # The entries that this process has not applied yet may give these batch ids other tokens.
            while state.entry_count < lease.entry_count:
                await self._pool_changes.wait()
            self._pool.add_lease(lease)
            self._pool_changes.notify()

    async def _request_lease(self, request: LeaseBatches) -> BatchLease:
        """Wait until the leader answers, loses its connection, or is replaced."""
        leader_index = self._state.leader_index
        connection = await self._endpoint.connect(self._description.coordinators[leader_index], LEASE_TIMEOUT_S)
        reply = asyncio.ensure_future(connection.call(request, BatchLease, LEASE_REPLY_TIMEOUT_S))
        reply.add_done_callback(lambda _: self._pool_changes.notify())
        try:
            await self._pool_changes.wait_until(lambda: reply.done() or self._state.leader_index != leader_index)
            if not reply.done():
                raise UnavailableError(f"coordinator {leader_index} is no longer the leader")
            return reply.result()
        finally:
            reply.cancel()

    def announce_presence(self, links: LinkTable) -> AnnouncePresence:
        referee_links = self.referees.monitor.get_stage_links()
        presence, self.redirects = links.create_presence(time.time(), self.redirects, referee_links), {}
        contacts = self._state.list_supervisor_contacts(self._description.coordinators)
        for contact in (contacts | {other.node_id: other for other in links.list_contacts().values()}).values():
            if contact.node_id != self._node_id:
                self._endpoint.send(contact, presence)
        return presence

    def set_serving(self, is_serving: bool) -> None:
        """A coordinator without a quorum ends its sessions, so that its workers look for the majority."""
        if is_serving != self._is_serving:
            self._is_serving = is_serving
            self._refresh_supervisors()

    def handle_entry(self, entry: entries.Entry, records: Sequence[entries.StageRecord]) -> None:
        if isinstance(entry, entries.RolesAssigned):
            self._refresh_supervisors()
        elif isinstance(entry, entries.StepSaved):
            self._cutoff_time = time.monotonic() + entry.cutoff_delay_s
        for supervisor in self.supervisors.values():
            self._clock.now = time.monotonic()
            for node_id in supervisor.members if isinstance(entry, AccessEntry) else ():
                self._send(node_id, self._endpoint.access.access_list)
            supervisor.handle_entry(entry, records)
        self._pool_changes.notify()

    def handle_rejection(self, peer: Peer, reason: str) -> None:
        """The key comparison protects a node whose id was issued again after a restore from a backup."""
        node = self._state.nodes.get(peer.node_id)
        if node and node.public_key == peer.public_key and self.supervisors:
            supervisor = self.supervisors.get(node.stage_index) or next(iter(self.supervisors.values()))
            supervisor.offenses.penalize_node(node.node_id, reason[:200])

    def _refresh_supervisors(self) -> None:
        stage_indices = [
            stage_index
            for stage_index, index in enumerate(self._state.supervisor_indices)
            if self._is_serving and FIRST_COORDINATOR_ID + index == self._node_id
        ]
        self.supervisors = {
            index: self.supervisors.get(index) or self._create_supervisor(index) for index in stage_indices
        }
        self._pool_changes.notify()

    def _create_supervisor(self, stage_index: int) -> Supervisor:
        self._clock.now = time.monotonic()
        stage = StageEnvironment(
            state=self._state,
            stage_index=stage_index,
            secret=self._secret,
            random=random.Random(self._secret.derive("supervisor", random.SystemRandom().randbytes(16))),
            send=self._send,
            emit=functools.partial(self._events.emit, stage_index=stage_index),
            clock=self._clock,
        )
        return Supervisor(stage, self._statuses, self._publish_status, self._cutoff_time)

    def _send(self, node_id: int, message: msgspec.Struct) -> None:
        if node_id >= FIRST_WORKER_ID:
            if connection := self._endpoint.get_connection(node_id):
                with contextlib.suppress(UnavailableError):
                    connection.send(message)
        elif node_id == REFEREE_ID:
            self.referees.send_message(message)
        elif node_id != self._node_id:
            if contact := self._state.list_supervisor_contacts(self._description.coordinators).get(node_id):
                self._endpoint.send(contact, message)
        elif self._leader_service and isinstance(message, StagePrepared):
            self._leader_service.handle_prepared(self._node_id, message)
        elif self._leader_service and isinstance(message, RecordAudits):
            self._leader_service.handle_audits(self._node_id, message)
        elif isinstance(message, ReceiptsConsumed) and message.stage_index in self.supervisors:
            self.supervisors[message.stage_index].audits.handle(node_id, message)
        elif isinstance(message, StageStatus):
            self._store_status(node_id, message)
        if isinstance(message, StagePrepared) and message.record:
            self._announce_record(message.record)

    def _announce_record(self, record: entries.StageRecord) -> None:
        """Otherwise every process would download all records through a coordinator after the commit."""
        if record is not self._announced_records.get(record.stage_index):
            self._announced_records[record.stage_index], message = record, RecordAnnounced(encode(record))
            contacts = self._state.list_supervisor_contacts(self._description.coordinators).values()
            for contact in (*contacts, *self.referees.monitor.list_available()):
                if connection := self._endpoint.get_connection(contact.node_id):
                    connection.send(message, Priority.BULK)
            self._replica.add_record(message.data)

    def _publish_status(self, status: StageStatus) -> None:
        if status.stage_index == 0:
            status = replace(status, dataset_errors=self._reader.get_errors())
        for node_id in self._state.list_supervisor_contacts(self._description.coordinators):
            self._send(node_id, status)

    def _store_status(self, sender_id: int, status: StageStatus) -> None:
        """A deposed supervisor's roster is empty or old, and would unwire the stage."""
        if self._state.is_supervisor(sender_id, status.stage_index):
            self._statuses[status.stage_index] = status
            self.status_times[status.stage_index] = time.monotonic()

    def _get_supervisor(self, stage_index: int) -> Supervisor:
        if (supervisor := self.supervisors.get(stage_index)) is None:
            raise UnavailableError(f"this coordinator does not supervise stage {stage_index}")
        self._clock.now = time.monotonic()
        return supervisor

    def _get_node(self, connection: Connection) -> entries.NodeRecord:
        if (node := self._state.nodes.get(connection.peer.node_id)) is None:
            raise UnavailableError(f"node {connection.peer.node_id} is not in this coordinator's log yet")
        if node.public_key != connection.peer.public_key:
            raise ProtocolError(f"node {node.node_id} was admitted with another key; join again in a new directory")
        return node

    def _check_receipt(self, receipt: SaveReceipt | None) -> None:
        saved = self._state.last_saved
        latest = self._secret.create_save_receipt(saved.step, saved.record_digests) if saved else None
        if receipt and receipt != latest and self._secret.is_authentic(receipt):
            if self.on_receipt:
                self.on_receipt(receipt)
            if receipt.step >= self._state.step:
                raise UnavailableError(f"this coordinator's log lacks step {receipt.step}")

    def _handle_register(self, connection: Connection, message: messages.Register) -> messages.RegisterReply:
        self._check_receipt(message.save_receipt)
        state, node = self._state, self._get_node(connection)
        if not self._is_serving or not state.supervisor_indices:
            raise UnavailableError("this coordinator has no quorum")
        if state.entry_count < message.entry_count:  # Its instructions could contradict those of its successor.
            raise UnavailableError(
                f"this coordinator's log has fewer than the {message.entry_count} entries of an earlier one"
            )
        exclusion = state.get_rejection(node.node_id)
        if state.is_convicted(node.node_id):
            return messages.RegisterReply(rejection=exclusion)
        contact = msgspec.structs.replace(
            message.contact, node_id=node.node_id, host=message.contact.host or connection.remote_host
        )
        if len(contact.host) > 255 or contact.relay not in (None, *self._description.relays):
            raise ProtocolError(f"node {node.node_id} has an invalid address or relay")
        host_id = node.host_id or get_network(connection.remote_host)
        if node.stage_index not in self.supervisors:
            redirect = state.find_supervisor(node.stage_index, self._description.coordinators)
            if not exclusion:
                self.redirects[node.node_id] = node.stage_index
            return messages.RegisterReply(redirect=redirect)
        supervisor = self._get_supervisor(node.stage_index)
        if rejection := self._incarnations.register_incarnation(node.node_id, message.incarnation, message.process_id):
            return messages.RegisterReply(rejection=rejection)
        if exclusion:
            if supervisor.roster.register_subject(contact, host_id, message.incarnation):
                raise UnavailableError(f"{exclusion}; keep it running until it has answered its open audits")
            return messages.RegisterReply(rejection=exclusion)
        view = supervisor.roster.register(contact, host_id, message.incarnation, message.last_update, message.release)
        grant_key, coordinators = self._secret.grant_signer.public_key, self._description.coordinators
        config, access_list = state.config, self._endpoint.access.access_list
        return messages.RegisterReply(
            messages.Welcome(
                config,
                node.stage_index,
                grant_key,
                contact,
                coordinators,
                view,
                access_list,
                state.backups.former_grant_keys,
            ),
            entry_count=state.entry_count,
        )

    def _handle_credit_request(self, connection: Connection, message: messages.GetCredit) -> messages.Credit:
        if not self._is_serving:
            raise UnavailableError("this coordinator has no quorum, so its ledger may be out of date")
        return self._state.ledger.get_credit(connection.peer.node_id)

    def _handle_close(self, connection: Connection) -> None:
        if connection.peer.role == "referee" and not connection.is_retiring:  # it may have lost tasks or reports
            self.referees.handle_loss(connection.peer.node_id)
        node = self._state.nodes.get(connection.peer.node_id)
        if node and node.stage_index in self.supervisors and self._endpoint.get_connection(node.node_id) is None:
            self._get_supervisor(node.stage_index).roster.remove_member(node.node_id, "disconnected")

    def _handle_member_message(self, connection: Connection, message: Any) -> Any:
        node = self._get_node(connection)
        return self._get_supervisor(node.stage_index).handle(node.node_id, message)

    async def _handle_fetch(self, connection: Connection, request: FetchChunks) -> Chunks:
        """Forward the request of a worker that has not reached a referee. That applies the worker's budget."""
        node = self._get_node(connection)
        self._endpoint.raise_frame_limit(get_max_reply_size(self._state.config))
        referee = self.referees.rank_referees(node.stage_index)[0]
        return await self._endpoint.call(referee, ProxyFetch(node.node_id, request), Chunks, BASE_TIMEOUT_S)

    async def _handle_checked_step(self, connection: Connection, message: FetchCheckedStep) -> Chunks:
        return await self._handle_fetch(connection, msgspec.structs.replace(message.request, is_evidence=True))

    async def _handle_proxy_fetch(self, connection: Connection, message: ProxyFetch) -> Chunks:
        """Repeat a request on a worker's session. The referee's slots and a round's permits bound the requests."""
        if is_worker := connection.peer.role == "worker":
            node = self._get_node(connection)
            current = self._get_supervisor(node.stage_index).saver.round
            if not (current and current.take_proxy_permit(node.node_id, message.node_id, message.request.root)):
                raise UnavailableError(f"the round assigns node {node.node_id} no such state of node {message.node_id}")
        if (source := self._endpoint.get_connection(message.node_id)) is None:
            raise UnavailableError(f"node {message.node_id} is not connected to this supervisor")
        if is_worker or message.request.needs_digests:  # A referee's request for digests precedes each blob's tiles.
            self._endpoint.raise_frame_limit(get_max_reply_size(self._state.config))
        return await source.call(message.request, Chunks, EVIDENCE_TIMEOUT_S)

    def _handle_audit_message(self, connection: Connection, message: Any) -> None:
        sender_id = connection.peer.node_id
        if connection.peer.role == "worker":
            self._get_supervisor(self._get_node(connection).stage_index).audits.handle(sender_id, message)
        elif not isinstance(message, AuditReport) or self.referees.accept_report(sender_id, message):
            self._get_supervisor(message.stage_index).audits.handle(REFEREE_ID, message)

    def _handle_candidate_status(self, connection: Connection, status: CandidateStatus) -> None:
        self.referees.record_status(connection.peer.node_id, status)
        self._get_supervisor(status.candidate.stage_index).saver.handle_candidate_status(status)

    def _retry_referee_tasks(self, running_ids: Collection[bytes]) -> None:
        for supervisor in self.supervisors.values():
            supervisor.audits.on_referee_started(running_ids)

    def _handle_sources(self, connection: Connection, message: messages.GetSources) -> messages.Sources:
        state = self._state
        if not self._is_serving or message.stage_index >= state.config.model.stage_count:
            raise UnavailableError(f"this coordinator cannot list the sources of stage {message.stage_index}")
        contacts = self._list_replica_sources(message.stage_index, connection.peer.node_id)
        contacts = random.sample(contacts, min(len(contacts), MAX_SOURCE_COUNT))
        if len(contacts) < FEW_REPLICA_COUNT or self._is_stalled(message.stage_index):
            contacts += self.referees.rank_referees(message.stage_index)[:1]
        return messages.Sources(state.stages[message.stage_index].history, contacts)

    def _list_replica_sources(self, stage_index: int, requester_id: int) -> list[Contact]:
        status, min_step = self._statuses.get(stage_index), max(0, self._state.step - 2)
        return [
            replica.contact
            for replica in (status.replicas if status else ())
            if replica.step >= min_step and replica.condition != "suspended" and replica.contact.node_id != requester_id
        ]

    def _is_stalled(self, stage_index: int) -> bool:
        """In a partition, the stages may have saved on different sides, so that only the lab reaches both."""
        status, supervisor = self._statuses.get(stage_index), self.supervisors.get(stage_index)
        is_overdue = supervisor and supervisor.survey.is_stalled()
        is_starved = is_overdue or (stage_index and is_step_empty(self._state, self._statuses))
        return bool(self._state.imposed_roots or is_starved or (status and status.pause_reason))

    async def _handle_lease_request(self, connection: Connection, message: messages.RequestLeases) -> messages.Leases:
        node_id = connection.peer.node_id
        if node_id not in self._get_supervisor(0).members:
            raise UnavailableError(f"node {node_id} is not a member of stage 0")
        # Only a save renews the quotas, and a step without work is not saved.
        if is_step_empty(self._state, self._statuses) and time.monotonic() > self._quota_time:
            self._quota_time = time.monotonic() + EMPTY_QUOTA_STEPS * self._state.step_interval_s
            self._pool.reset_quotas()
        batch_ids: list[int] = []

        def is_blocked(batch_id: int) -> bool:
            return self._reader.is_blocked(get_dataset_index(self._state.data_phases, batch_id))

        def take_batches() -> bool:
            if not batch_ids:
                batch_ids.extend(self._pool.take_batches(node_id, message.count, self._state.step, is_blocked))
            return bool(batch_ids)

        if not await self._pool_changes.wait_until(take_batches, LEASE_TIMEOUT_S):
            self._pool_changes.notify()  # Deferred batches may have emptied the pool.
            raise UnavailableError("no batch is leased")
        lease_step, entry_count = self._pool.step, self._state.entry_count
        self._max_issued_ids[entry_count] = max(*batch_ids, self._max_issued_ids.get(entry_count, 0))
        self._pool_changes.notify()
        if not (batches := await self._read_batches(node_id, batch_ids, lease_step)):
            raise UnavailableError("the dataset is unavailable")
        return messages.Leases(batches)

    async def _read_batches(self, node_id: int, batch_ids: list[int], lease_step: int) -> list[tuple[Ticket, bytes]]:
        """Omit the batches that cannot be read now. The log reissues them."""
        config, run_id = self._state.get_config(lease_step), self._state.backups.statement_run_id

        def read_batch(batch_id: int, probe_index: int | None) -> tuple[Ticket, bytes]:
            if probe_index is None:
                tokens = self._mixture.read_batch(batch_id)
            else:
                size = config.pipeline.microbatch_size
                tokens = self._mixture.first.read_heldout(config, "scoring", size, start=probe_index * size)
            data = encode_tokens(config, tokens)
            return self._secret.sign_ticket(Lease(batch_id, lease_step, node_id, hash_bytes(data), run_id)), data

        reads: dict[int, list[Callable[[], tuple[Ticket, bytes]]]] = {}
        for batch_id in batch_ids:
            probe_index = self._secret.get_probe_index(batch_id, lease_step, config.verification.probe_rate)
            dataset_index = get_dataset_index(self._state.data_phases, batch_id) if probe_index is None else 0
            reads.setdefault(dataset_index, []).append(functools.partial(read_batch, batch_id, probe_index))
        return await self._reader.read_batches(reads)

    def _restore_deferred_batches(self) -> None:
        self._pool.restore_deferred()
        self._pool_changes.notify()
