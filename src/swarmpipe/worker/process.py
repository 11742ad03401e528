"""The worker process: admission, its session, and the replica of whichever stage it is assigned."""

import asyncio
import contextlib
import dataclasses
import gc
import itertools
import time
import weakref
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from swarmpipe.compression.activations import get_max_repair_size
from swarmpipe.model.gpu.card import open_card
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.model.self_test import verify_kernels
from swarmpipe.model.stage import configure_process
from swarmpipe.protocol.access import AccessList
from swarmpipe.protocol.audit_messages import CheckForfeited, EvidenceLost, Forfeit, RetainEvidence
from swarmpipe.protocol.contact import Role
from swarmpipe.protocol.identity_messages import SEQUENCE_BITS, ConfirmRunning
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks, FetchPublished
from swarmpipe.protocol.session_messages import Credit, GetCredit, Heartbeat, Leave, StageView, Welcome
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.versions import check_wire_version
from swarmpipe.replication.checkpoints import Checkpoints, find_stored_blob, get_checkpoint_directory
from swarmpipe.replication.download import select_chunks
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.storage.files import create_directory, lock_directory
from swarmpipe.transport.certificates import Peer
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority
from swarmpipe.transport.link import Link
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.audit.evidence_files import has_stored_bundles
from swarmpipe.worker.audit.missing_evidence import MISSING_EVIDENCE_ADVICE, MissingEvidenceFile
from swarmpipe.worker.audit.recomputation import Recomputation
from swarmpipe.worker.audit.step_download import StepDownloader
from swarmpipe.worker.card_keeper import CardKeeper
from swarmpipe.worker.contact_discovery import ContactDiscovery
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.identity import open_identity, wait_for_restore
from swarmpipe.worker.memory import estimate_unspillable_bytes, get_heap_budget_bytes
from swarmpipe.worker.receipt_file import ReceiptFile
from swarmpipe.worker.replica import Replica
from swarmpipe.worker.session import Session
from swarmpipe.worker.settings import WorkerSettings

USAGE_INTERVAL_S = 5.0
DRAIN_MARGIN_STEPS = 4  # beyond max_staleness, for the save of the last hops, their audits and a handover
MIN_DRAIN_TIMEOUT_S = 60.0  # an audit that its first auditor abandons takes longer than a few short steps
DRAIN_POLL_INTERVAL_S = 0.1
MAX_LAB_OUTAGE_S = 72 * 3600.0  # during a pause, for a drain that awaits the resumption
HANDOVER_STEP_COUNT = 3
SIDE_THREAD_COUNT = 3
REPLY_PRIORITIES: dict[type, Priority | Callable[[Any], Priority]] = {
    FetchChunks: lambda request: Priority.BULK if request.is_bulk else Priority.URGENT_FETCH,  # screens delay saves
    FetchPublished: Priority.URGENT_FETCH,
}


@dataclass(frozen=True, kw_only=True)
class WorkerProgress:
    # "connecting", "waiting" (for step 0), "downloading", "working", "penalized", "awaiting_checks", "paused",
    # "draining" or "awaiting_resumption"
    condition: str
    detail: str = ""  # the latest error, while it persists
    node_id: int = 0
    stage_index: int = -1
    step: int = -1
    download_fraction: float = 0.0
    hop_count: int = 0
    open_audit_count: int = 0
    may_have_audits: bool = False  # also those of which it has not been told yet
    unsaved_hop_count: int = 0


def _get_drain_duration_s(context: ReplicaContext) -> float:
    return (context.config.pipeline.max_staleness + DRAIN_MARGIN_STEPS) * context.view.step_interval_s


async def collect_until_freed(reference: Callable[[], object]) -> None:
    """A former replica is in reference cycles, and its last jobs can take minutes. Two stages exceed the memory."""
    delay_s = 1.0
    while reference() is not None:
        await asyncio.sleep(delay_s)
        gc.collect()
        delay_s *= 1.5


class Worker:
    replica_class = Replica
    endpoint: Endpoint
    session: Session
    events: EventLog

    def __init__(self, settings: WorkerSettings, link: Link | None = None) -> None:
        self.settings = settings
        self.link = link
        self.replica: Replica | None = None
        self.node_id = 0
        self.is_run_finished = False
        self.final_credit: Credit | None = None
        self._is_paused = False
        self._is_draining = False
        self.may_await_resumption = False  # If set, a drain with unsaved hops does not time out in a paused run.
        self._leave_request = asyncio.Event()
        self._replica_task: asyncio.Task[None] | None = None
        self._earlier_counts = (0, 0)  # passes of the replicas before the current one
        self._core_report = (-1, time.monotonic(), Counter[str]())  # the step, time and core seconds of the latest
        self._start_error = ""
        self._thread_joins: list[Callable[[], None]] = []
        self._card_keeper: CardKeeper | None = None
        self._exit_error: UserError | None = None  # It ends this process once the open audits are answered.

    async def run(self) -> None:
        """Work until leave(), the end of the run or its restore. Raises UserError if the run refuses this machine."""
        with lock_directory(self.settings.directory):
            asyncio.get_running_loop().set_default_executor(executor := ThreadPoolExecutor(SIDE_THREAD_COUNT))
            self._thread_joins.append(executor.shutdown)
            configure_process(self.settings.thread_count)
            verify_kernels()
            self._card = open_card(self.settings.device)
            self.events = EventLog(self.settings.directory, self.settings.is_verbose)
            self.events.emit("started")
            self._tasks = TaskSet()
            restore = wait_for_restore(self.settings, self.link, lambda: bool(self.node_id and self.session.supervisor))
            tasks = list(map(asyncio.create_task, (self._serve(), self._wait_for_departure(), restore)))
            try:
                await next(asyncio.as_completed(tasks))
            finally:
                for task in tasks:
                    task.cancel()
                await asyncio.gather(*tasks, return_exceptions=True)
                if self._card:  # A volunteer's process outlasts its worker.
                    self._card.device.close()

    async def wait_for_jobs(self) -> None:
        """Call it after run. A job that has begun cannot be cancelled, and it keeps the stage in memory."""
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(SIDE_THREAD_COUNT))
        for join_threads in self._thread_joins:
            await asyncio.to_thread(join_threads)

    def leave(self, drain: bool) -> None:
        """Stop. Draining first waits until this node's work is saved and its audits are closed."""
        self._is_draining = drain
        self._leave_request.set()
        self._refresh_enabled()

    def set_paused(self, is_paused: bool) -> None:
        self._is_paused = is_paused
        self._refresh_enabled()

    def get_progress(self) -> WorkerProgress:
        """A rejected node has no audit that this directory can answer, although nothing has released its evidence."""
        progress = self._describe_replica()
        if self.node_id and self.session.is_rejected:
            return dataclasses.replace(progress, open_audit_count=0, may_have_audits=False)
        return progress

    def _describe_replica(self) -> WorkerProgress:
        replica = self.replica
        if replica is None:
            return WorkerProgress(
                condition="connecting",
                detail=self.session.last_error if self.node_id else self._start_error,
                may_have_audits=has_stored_bundles(self.settings.evidence_directory),
            )
        detail = replica.saver.error or (self._card_keeper.status if self._card_keeper else "")
        detail = detail or MISSING_EVIDENCE_ADVICE * self._missing_evidence.is_accepted
        if self._is_draining and self._awaits_resumption(replica):
            outage = f"the lab is unreachable: {self.session.last_error}"
            condition, detail = "awaiting_resumption", detail if self.session.supervisor else outage
        elif self.session.supervisor is None:
            condition, detail = "connecting", self.session.last_error
        elif self._is_draining:
            condition = "draining"
        elif not self.session.is_dialable:
            condition, detail = "connecting", "peers cannot reach this machine until a relay answers"
        elif replica.base_step < 0:
            condition = "waiting" if replica.context.saved_step < 0 else "downloading"
        elif self._is_paused or (view := replica.context.view).is_paused:
            condition = "paused"
        else:
            condition = "penalized" if view.has_penalty else "awaiting_checks" if view.awaits_checks else "working"
        return WorkerProgress(
            condition=condition,
            detail=detail,
            node_id=self.node_id,
            stage_index=replica.context.stage_index,
            step=replica.base_step,
            download_fraction=replica.saver.follower.download_fraction,
            hop_count=self._count_passes()[1],
            open_audit_count=replica.auditor.open_audit_count,
            may_have_audits=self._evidence.may_be_checked,
            unsaved_hop_count=replica.trainer.count_unsaved_hops(),
        )

    async def get_credit(self) -> Credit:
        if not self.node_id:
            raise UnavailableError("this machine is not admitted yet")
        return await self.session.call(GetCredit(), Credit)

    async def _serve(self) -> None:
        settings = self.settings
        identity, credentials = await open_identity(settings, self.link, self._record_start_error)
        self.endpoint = Endpoint(
            credentials,
            link=self.link,
            upload_mbps=settings.upload_mbps,
            max_connections=settings.max_connections,
            maps_port=settings.maps_port,
            forwards_traffic=settings.forwards_traffic and bool(identity.relays) and not settings.is_audit_only,
        )
        self.endpoint.register(AccessList, lambda _, message: self.endpoint.set_access_list(message), ["coordinator"])
        self.endpoint.register(ConfirmRunning, lambda *_: None, ["coordinator"])
        self.session = Session(self.endpoint, identity.coordinators, identity.incarnation, settings.release)
        self._receipts = ReceiptFile(settings.directory)
        self._missing_evidence = MissingEvidenceFile(settings.directory)
        self.session.get_receipt = lambda: self._receipts.receipt
        self.node_id = self.events.node_id = credentials.peer.node_id
        self._signer = Signer(self.node_id, identity.seed)
        self._sequences = itertools.count(identity.incarnation << SEQUENCE_BITS)
        self._start_compute()
        self._evidence = EvidenceStore(settings.evidence_directory)
        downloader = StepDownloader(settings.directory, self.endpoint, self.session, self._open_checkpoints)
        self._recomputation = Recomputation(
            settings.directory, self._evidence, self._compute, self.events, self._tasks, self._card, downloader
        )
        if self._card:
            self._card_keeper = CardKeeper(self._card, self._drain_with_error)
            self._tasks.spawn_service(self._card_keeper.run())
        self.session.get_last_update = self._evidence.get_last_update
        roles: list[Role] = ["worker", "referee", "coordinator"]
        self.endpoint.register(FetchChunks, self._serve_evidence, roles, REPLY_PRIORITIES[FetchChunks])
        try:
            port = await self.endpoint.listen(settings.listen_host, settings.listen_port)
            discovery = ContactDiscovery(
                self.session, lambda: self.endpoint.discover_contact(port, identity.relays, settings.advertised_host)
            )
            self._tasks.spawn_service(discovery.run())
            self._tasks.spawn_service(
                self.session.run(discovery.get_contact, self._handle_welcome, self._create_heartbeat)
            )
            self.endpoint.on_close = self._handle_close
            self._tasks.spawn_service(self.endpoint.watch_handlers(self._handle_rejection))
            self._tasks.spawn(self._report_usage())
            await self._tasks.run()
        finally:
            self._emit_usage()
            self._compute.stop()
            await self.endpoint.close()

    def _start_compute(self) -> None:
        self._compute = self.replica_class.compute_class()
        self._thread_joins.append(lambda: self._compute.thread.join())

    async def _serve_evidence(self, connection: Connection, request: FetchChunks) -> Chunks:
        """Answer until the first replica does. An audit can overtake the Welcome, and a revoked node gets none."""
        await self._recomputation.restore_tiles(request.root)
        blob = self._evidence.get(request.root)
        if blob is None and connection.peer.role != "worker":  # The referee may have missed a step that an audit needs.
            directory = self.settings.directory
            return await asyncio.to_thread(lambda: select_chunks(find_stored_blob(directory, request.root), request))
        return select_chunks(blob, request)

    def _open_checkpoints(self, layout: StageLayout) -> Checkpoints:
        if self.replica:
            return self.replica.auditor.open_checkpoints(layout.stage_index)
        return Checkpoints(get_checkpoint_directory(self.settings.directory, layout.stage_index), layout)

    def _record_start_error(self, error: str) -> None:
        self._start_error = error

    def _handle_welcome(self, welcome: Welcome) -> None:
        assert self.session.supervisor is not None
        self.events.emit("registered", stage_index=welcome.stage_index, coordinator_id=self.session.supervisor.node_id)
        self.endpoint.set_access_list(welcome.access_list)
        self._receipts.store_receipt(welcome.view.save_receipt)
        try:
            check_wire_version(welcome.config.membership.min_wire_version)
        except UserError as error:
            if not self._evidence.may_be_checked:
                raise
            self._drain_with_error(error)
        context = self.replica.context if self.replica else None
        if (
            context is None
            or context.stage_index != welcome.stage_index
            or context.view.settings_count < welcome.view.settings_count
        ):
            try:
                self._start_replica(welcome)
            except OSError as error:
                raise UserError(f"cannot write to {self.settings.directory}: {error.strerror}") from error
        assert self.replica is not None
        self.replica.context.contact = welcome.contact
        self.replica.resume_session(welcome.view)

    def _start_replica(self, welcome: Welcome) -> None:
        if self._replica_task and self.replica:
            self._replica_task.cancel()
            self._tasks.spawn(collect_until_freed(weakref.ref(self.replica.trainer)))
        self._earlier_counts = self._count_passes()
        settings = self.settings
        directory = settings.directory / f"stage-{welcome.stage_index}"
        create_directory(directory)
        self.endpoint.raise_frame_limit(get_max_repair_size(welcome.config))
        context = ReplicaContext(
            config=welcome.config,
            layout=create_layout(welcome.config, welcome.stage_index),
            directory=directory,
            endpoint=self.endpoint,
            contact=welcome.contact,
            signer=self._signer,
            grant_public_key=welcome.grant_public_key,
            former_grant_keys=welcome.former_grant_keys,
            events=self.events,
            session=self.session,
            compute=self._compute,
            evidence=self._evidence,
            card=self._card,
            view=welcome.view,
            max_memory_bytes=settings.max_memory_bytes,
        )
        budget_bytes = get_heap_budget_bytes(context.layout, context.config.model.arithmetic, settings.max_memory_bytes)
        self._evidence.heap_budget.max_bytes = budget_bytes
        self._evidence.heap_budget.unspillable_bytes = estimate_unspillable_bytes(context.layout)
        previous, self.replica = self.replica, self.replica_class(context, self._sequences)
        if previous:
            self.replica.auditor.inherit_state(previous.auditor)
        else:
            for message_type, (_, roles) in self.replica.handlers.items():
                priority = REPLY_PRIORITIES.get(message_type, Priority.CONTROL)
                self.endpoint.register(message_type, self._dispatch, roles, priority)
        self.replica.is_audit_only = settings.is_audit_only or bool(self._exit_error)
        self._refresh_enabled()
        self._replica_task = self._tasks.spawn_service(self.replica.run())
        context.tasks.spawn(self._leave_when_finished(context))  # It references the replica, so it must end with it.

    def _drain_with_error(self, error: UserError) -> None:
        self._exit_error = error
        self.leave(drain=True)

    async def _leave_when_finished(self, context: ReplicaContext) -> None:
        await context.changes.wait_until(lambda: context.view.phase == "finished")
        await self._answer_checks()
        with contextlib.suppress(UnavailableError):
            self.final_credit = await self.get_credit()
        self.is_run_finished = True
        self.events.emit("run_finished", step=context.saved_step)
        self.leave(drain=False)

    async def _answer_checks(self) -> None:
        """A late answer releases held credit even after the run has finished, for as long as the lab is running."""
        session_time = time.monotonic()
        while self._evidence.pinned_count and time.monotonic() < session_time + MIN_DRAIN_TIMEOUT_S:
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
            session_time = time.monotonic() if self.session.supervisor else session_time

    def _dispatch(self, connection: Connection, message: Any) -> Any:
        """Pass a message to the current replica, unless its sender is a deposed supervisor."""
        assert self.replica is not None
        peer, supervisor = connection.peer, self.session.supervisor
        is_instruction = peer.role == "coordinator" and not isinstance(message, FetchChunks)
        if is_instruction and (supervisor is None or supervisor.node_id != peer.node_id):
            raise UnavailableError(f"coordinator {peer.node_id} is not this node's supervisor")
        if isinstance(message, StageView):
            self._receipts.store_receipt(message.save_receipt)
        if isinstance(message, RetainEvidence) and (message.unserved_ids or message.required_ids):
            self._handle_unserved_checks(message)
        if isinstance(message, FetchChunks) and self._evidence.find_recomputable(message.root):
            return self._serve_recomputed_tiles(connection, message)
        if peer.role == "worker" and type(message) in REPLY_PRIORITIES:
            return self.replica.serve_peer(connection, message)
        return self.replica.handlers[type(message)][0](connection, message)

    async def _serve_recomputed_tiles(self, connection: Connection, request: FetchChunks) -> Any:
        await self._recomputation.restore_tiles(request.root)
        return await self._dispatch(connection, request)

    def _handle_unserved_checks(self, message: RetainEvidence) -> None:
        """Only the owner may decide to forfeit a check. An older copy exits once, so that the latest can replace it."""
        if self.settings.forfeits_audits:
            for check_id in message.unserved_ids:
                self.session.send(CheckForfeited(self._signer.sign(Forfeit(check_id))))
            return
        missing_ids = {*message.unserved_ids.values(), *message.required_ids} - {*self._evidence.list_evidence_ids()}
        if missing_ids and not self._missing_evidence.record_ids(missing_ids):
            self._exit_error = UserError(
                f"{self.settings.directory} lacks the evidence of an open audit of node {self.node_id}, so it is an "
                "older copy or damaged, and the node's pending credit is held; join with the latest copy. If that is "
                "lost, start this one again: it then works, and that credit stays held until the operator compensates "
                "it. --forfeit-audits voids it instead"
            )
            self.leave(drain=False)
        elif message.unserved_ids and self._missing_evidence.is_accepted:  # The others lack a step of the checkpoints.
            self.session.send(EvidenceLost(list(message.unserved_ids)))

    def _handle_close(self, connection: Connection) -> None:
        if self.replica and not self.endpoint.get_connection(connection.peer.node_id):
            self.replica.pipeline.handle_disconnection(connection.peer.node_id)

    def _handle_rejection(self, peer: Peer, reason: str) -> None:
        if self.replica:
            self.replica.pipeline.handle_rejection(peer.node_id, reason)

    def _create_heartbeat(self) -> Heartbeat:
        assert self.replica is not None
        heartbeat, (report_step, report_time, previous_s) = self.replica.create_heartbeat(), self._core_report
        if heartbeat.step == report_step or time.monotonic() < report_time + USAGE_INTERVAL_S:
            return heartbeat
        core_s = Counter(self._compute.get_core_seconds())
        self._core_report, changes = (heartbeat.step, time.monotonic(), core_s), core_s - previous_s
        total_s = changes.total()
        return replace(heartbeat, core_shares={category: seconds / total_s for category, seconds in changes.items()})

    def _refresh_enabled(self) -> None:
        if self._card_keeper:
            self._card_keeper.follow_replica(self.replica, self._is_paused)
        if self.replica:
            self.replica.is_enabled = not self._is_paused and not self._leave_request.is_set()
            self.replica.refresh_acceptance()
            self.session.request_heartbeat()

    async def _wait_for_departure(self) -> None:
        await self._leave_request.wait()
        start_time = time.monotonic()
        while self.replica is None:
            is_due = time.monotonic() > start_time + MIN_DRAIN_TIMEOUT_S
            if is_due or not (self._is_draining and self.get_progress().may_have_audits):
                return
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
        timeout_s = max(MIN_DRAIN_TIMEOUT_S, _get_drain_duration_s(self.replica.context))
        deadline = start_time + timeout_s

        def restart_timeout() -> None:
            nonlocal deadline
            deadline = time.monotonic() + timeout_s
            timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)

        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(deadline - time.monotonic()) as timeout:
                    await self._drain_replica(replica := self.replica, restart_timeout)
            if self._is_draining:
                with contextlib.suppress(UnavailableError):
                    self.final_credit = await self.get_credit()
            # New settings or a move replace the replica, and a check can open during the request for the credit.
            is_busy = replica is not self.replica or self._evidence.may_be_checked
            may_wait = self._is_draining and time.monotonic() < deadline
            if not (may_wait and is_busy) and await self._end_session(awaits_checks=may_wait):
                break
        self.events.emit("left")
        if self._exit_error:
            raise self._exit_error

    async def _end_session(self, awaits_checks: bool) -> bool:
        """Return False if the supervisor has a check whose announcement has not arrived, and keeps the session."""
        with contextlib.suppress(UnavailableError):
            if self.session.supervisor and not await self.session.call(Leave(awaits_checks), bool, timeout_s=1.0):
                await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
                return False
        return True

    def _awaits_resumption(self, replica: Replica) -> bool:
        """Only a step with this node's contribution can save its hops. The lab may be stopped during a pause."""
        view, has_hops = replica.context.view, bool(replica.trainer.hops or replica.trainer.updates)
        is_run_paused = view.is_paused and view.phase == "training"
        return self.may_await_resumption and is_run_paused and has_hops

    async def _drain_replica(self, replica: Replica, restart_timeout: Callable[[], None]) -> None:
        """Wait for saved work and closed audits. An aggregator also waits for a step that takes over its state."""
        context, handover_step = replica.context, -1
        last_step = context.saved_step + HANDOVER_STEP_COUNT
        handover_deadline = time.monotonic() + _get_drain_duration_s(context)
        session_time = time.monotonic()
        while self._is_draining:
            if (current := replica.averager.round) and current.machine.own_indices:
                handover_step = min(last_step, current.plan.step + 1)
            is_aggregator = context.saved_step < handover_step and time.monotonic() < handover_deadline
            is_busy = is_aggregator or replica.has_unsaved_work or self._evidence.may_be_checked
            if replica is not self.replica or not is_busy:
                return
            session_time = time.monotonic() if self.session.supervisor else session_time
            is_lab_lost = time.monotonic() > session_time + MAX_LAB_OUTAGE_S
            if self._awaits_resumption(replica) and not is_lab_lost:
                restart_timeout()
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S)

    def _count_passes(self) -> tuple[int, int]:
        forward_count, backward_count = self._earlier_counts
        if self.replica:
            forward_count += self.replica.pipeline.state.statistics.forward_time.sample_count
            backward_count += self.replica.pipeline.state.statistics.backward_time.sample_count
        return forward_count, backward_count

    async def _report_usage(self) -> None:
        while True:
            await asyncio.sleep(USAGE_INTERVAL_S)
            self._emit_usage()

    def _emit_usage(self) -> None:
        forward_count, backward_count = self._count_passes()
        self.events.emit(
            "usage",
            compute_s={kind: round(seconds, 3) for kind, seconds in self._compute.cpu_seconds.copy().items()},
            core_s={category: round(seconds, 3) for category, seconds in self._compute.get_core_seconds().items()},
            sent_bytes=dict(self.endpoint.sent_bytes),
            relayed_byte_count=self.endpoint.relayed_byte_count,
            rejection_count=self.endpoint.rejection_count,
            forward_count=forward_count,
            backward_count=backward_count,
        )
