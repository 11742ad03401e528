"""The coordinator process: follows the log, stands for election, and hosts the leader and supervisors."""

import asyncio
import contextlib
import gc
import time
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from swarmpipe.coordinator.leader.decisions import is_step_empty
from swarmpipe.coordinator.leader.election import (
    STALL_INTERVAL_COUNT,
    is_rebalance_due,
    propose_handover,
    propose_roles,
)
from swarmpipe.coordinator.leader.link_table import LinkTable
from swarmpipe.coordinator.leader.reachability import Assignment, ReachabilityMonitor
from swarmpipe.coordinator.leader.service import LeaderService
from swarmpipe.coordinator.log_watch import (
    ANNOUNCE_INTERVAL_S,
    MIN_SILENCE_S,
    LogWatch,
    count_silent_polls,
)
from swarmpipe.coordinator.replicated_log import ReceiptCheck, ReplicatedLog
from swarmpipe.coordinator.supervisor.service import SupervisorService
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.mixture import Mixture, create_mix
from swarmpipe.model.pretrained import check_vocabulary
from swarmpipe.protocol.contact import COORDINATORS, FIRST_COORDINATOR_ID
from swarmpipe.protocol.log_position import DivergedLogError
from swarmpipe.replication.stored_steps import STEPS_PREFIX
from swarmpipe.runlog import entries
from swarmpipe.runlog.access import follow_access_list, update_relay
from swarmpipe.runlog.entries import Proposal
from swarmpipe.runlog.follower import read_log_page
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, LabDirectory
from swarmpipe.runlog.messages import AnnouncePresence, CountEntries, Page, ReadCurrentLog, StageStatus
from swarmpipe.runlog.replica import LogReplica, read_stored_object
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.runtime.timeouts import LAB_TIMEOUT_S
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.etcd_log import EtcdLog, EtcdTls
from swarmpipe.storage.files import lock_directory
from swarmpipe.storage.log import OrderedLog
from swarmpipe.storage.sqlite_log import SqliteLog
from swarmpipe.store.base import Store
from swarmpipe.store.directory import STORE_DIRECTORY_NAME
from swarmpipe.store.gateway import LAB_ROLES, serve_gateway
from swarmpipe.store.locations import connect_store
from swarmpipe.store.messages import PAGE_KEY_COUNT, ListDamagedKeys
from swarmpipe.store.node import StoreNode
from swarmpipe.store.original import CheckOriginal, is_original
from swarmpipe.store.s3 import S3Store
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority
from swarmpipe.transport.link import Link

LOG_FILE_NAME = "log.sqlite"
JOIN_RETRY_DELAY_S = 0.15
MAX_CURRENT_LOG_AGE_S = 2.0
FIRST_ELECTION_WAIT_S = 5.0
MAX_CONNECTIONS = 50_000
# The default of 700 promotes every decoded roster and stage record, and the resulting full collections stall the loop.
YOUNG_COLLECTION_THRESHOLD = 200_000


@dataclass(frozen=True, kw_only=True)
class CoordinatorSettings:
    directory: Path
    listen_host: str = "0.0.0.0"
    etcd_endpoints: Sequence[str] = ()
    etcd_tls: EtcdTls | None = None
    dataset: str | None = None  # overrides the location in run.json
    is_verbose: bool = False


def get_etcd_prefix(lab: LabDirectory) -> str:
    return f"swarmpipe/{lab.load_authority().fingerprint.hex()[:16]}-{entries.LOG_FORMAT_VERSION}"


def open_log(settings: CoordinatorSettings, lab: LabDirectory) -> OrderedLog:
    if settings.etcd_endpoints:
        return EtcdLog(settings.etcd_endpoints, get_etcd_prefix(lab), settings.etcd_tls)
    if (count := len(lab.description.coordinators)) > 1:
        raise UserError(f"a run with {count} coordinators keeps its log in etcd, but no etcd endpoint is configured")
    return SqliteLog(settings.directory / LOG_FILE_NAME)


class Coordinator:
    endpoint: Endpoint
    store: Store
    replica: LogReplica
    state: RunState
    mixture: Mixture
    links: LinkTable
    status_times: dict[int, float]

    def __init__(self, settings: CoordinatorSettings, link: Link | None = None) -> None:
        self.settings = settings
        self.lab = LabDirectory.open(settings.directory, "coordinator")
        self.index = self.lab.credentials.peer.node_id - FIRST_COORDINATOR_ID
        self.stage_statuses: dict[int, StageStatus] = {}
        self.live_indices: list[int] = []
        self.failed_assignments: list[Assignment] = []  # whose workers could not reach their supervisor
        self.on_listen: list[Callable[[Endpoint], None]] = []  # before the log is read
        self.on_start: list[Callable[[Coordinator], Coroutine[Any, Any, None]]] = []
        self.log_error = ""  # why this coordinator cannot follow the log, and therefore does not serve
        self.log_read_time = time.monotonic()  # of the latest linearizable read
        self._link = link
        self._leader_service: LeaderService | None = None

    @property
    def is_leader(self) -> bool:
        return self.state.leader_index == self.index and not self.log_error

    def get_unix_time(self) -> float:
        return self.links.estimate_unix_time(time.time(), time.monotonic())

    def list_unlinked_indices(self) -> list[int]:
        """Return the live coordinators that this one cannot exchange messages with directly."""
        return [index for index in self.live_indices if index not in self.links.select_connected([index])]

    def get_release_fault(self) -> str:
        return self._leader_service.retention.fault if self._leader_service else ""

    def get_state_fault(self) -> str:
        return self._leader_service.states.get_fault() if self._leader_service else ""

    def get_pause_reasons(self) -> list[str]:
        if reason := self.log.store_error or self.log.find_missing_witness():
            return [reason]
        if self.log_error:
            return [f"this coordinator cannot follow the log: {self.log_error}"]
        stop_reason, statuses = self.state.stop_reason, sorted(self.stage_statuses.items())
        reasons = [stop_reason] if stop_reason else []
        if not stop_reason or self.state.rollback:
            ignored = ("", self.state.divergence)  # a status from before the rollback
            reasons += [
                f"stage {i}: {status.pause_reason}" for i, status in statuses if status.pause_reason not in ignored
            ]
        if not reasons and is_step_empty(self.state, self.stage_statuses):
            reasons.append(f"no stage has work for step {self.state.next_step} yet")
        reasons += [f"stage {index}: {status.wait_reason}" for index, status in statuses if status.wait_reason]
        reasons += self._leader_service.list_wait_reasons() if self._leader_service else []
        if self.is_leader and self.log.append_error:
            reasons.append(f"the leader cannot append to the log: {self.log.append_error}")
        return reasons

    async def run(self) -> None:
        settings, description = self.settings, self.lab.description
        gc.set_threshold(YOUNG_COLLECTION_THRESHOLD)
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(lock_directory(settings.directory))
            self.events = EventLog(settings.directory, settings.is_verbose)
            self.events.node_id = self.lab.credentials.peer.node_id
            self.events.emit("started")
            dataset = Dataset.open(settings.dataset or description.dataset, settings.directory / "shards")
            log = open_log(settings, self.lab)
            stack.push_async_callback(log.close)
            archive = stack.enter_context(contextlib.closing(Archive(settings.directory / ARCHIVE_FILE_NAME)))
            self.endpoint = Endpoint(self.lab.credentials, link=self._link, max_connections=MAX_CONNECTIONS)
            stack.push_async_callback(self.endpoint.close)
            peers = [contact for index, contact in enumerate(description.coordinators) if index != self.index]
            self.endpoint.register(CountEntries, self._refuse_request, LAB_ROLES)  # until the log is joined
            for register_handlers in self.on_listen:
                register_handlers(self.endpoint)
            store_path, tasks = settings.directory / STORE_DIRECTORY_NAME, TaskSet()
            self.store_node = node = None if description.store else StoreNode(store_path, self.endpoint, peers)
            self.store = connect_store(description.store, self.endpoint, peers, node.member if node else None)
            stack.push_async_callback(self.store.close)
            await self.endpoint.listen(settings.listen_host, description.coordinators[self.index].port)
            if node:
                tasks.spawn_service(node.run())
            tasks.spawn_service(self._start(log, archive, dataset, tasks))
            await tasks.run()

    async def _start(self, log: OrderedLog, archive: Archive, dataset: Dataset, tasks: TaskSet) -> None:
        self.replica = await LogReplica.open(archive, self.store, self._set_log_error)
        grant_key = self.lab.load_secret().grant_signer.public_key
        self.log = ReplicatedLog(log, self.store, self.replica, self.endpoint, self.lab.description, grant_key)
        follow_access_list(self.replica, self.endpoint)  # before the handlers that a retired key must not reach
        serve_gateway(self.store, self.endpoint, lambda key: archive.run_in_thread(read_stored_object, archive, key))
        self.endpoint.register(ListDamagedKeys, lambda *_: self._list_damaged_keys(), ["referee"])
        store_path = self.settings.directory / STORE_DIRECTORY_NAME
        self.endpoint.register(CheckOriginal, lambda *_: is_original(store_path), ["admin"])
        early_errors = tasks.spawn_service(self.endpoint.watch_handlers())
        await self._join_log(dataset)
        early_errors.cancel()
        await self._serve(dataset)

    def _list_damaged_keys(self) -> list[str]:
        keys = self.store.list_damaged_keys() if isinstance(self.store, S3Store) else []
        keys += self.store_node.damaged_keys.copy() if self.store_node else ()
        return sorted(key for key in keys if key.startswith(STEPS_PREFIX))[:PAGE_KEY_COUNT]

    async def _join_log(self, dataset: Dataset) -> None:
        """Catch up before announcing or answering anything. At a first start, one coordinator creates the run."""
        config = self.lab.description.config
        if dataset.vocabulary_size > config.model.vocabulary_size:
            raise UserError(
                f"the dataset has vocabulary_size={dataset.vocabulary_size}; the run has {config.model.vocabulary_size}"
            )
        while True:
            try:
                await self.log.join()
                self.endpoint.register(ReadCurrentLog, self._record_witness, LAB_ROLES)
                if self.replica.state is None:
                    check_vocabulary(config, dataset)
                    weights = self.lab.description.weights
                    mix = create_mix(dataset, weights, config, self.lab.create_keyring()) if len(weights) > 1 else []
                    batch_count = dataset.count_batches(config)
                    created = entries.RunCreated(
                        entries.LOG_FORMAT_VERSION, config, batch_count, dataset.digest, mix, self.log.grant_key
                    )
                    await self.log.append(lambda: None if self.replica.state else (created, []))  # noqa: B023
                break
            except (UnavailableError, OSError) as error:
                self._set_log_error(str(error))
                await asyncio.sleep(JOIN_RETRY_DELAY_S)
        self._set_log_error("")
        assert self.replica.state is not None
        self.state = self.replica.state
        if self.state.dataset_digest != dataset.digest:
            raise UserError("the dataset differs from the one that this run was created with")
        self.lab.check_secret(self.state.backups.grant_keys)
        self.events.emit("caught_up", step=self.state.step)

    async def _record_witness(self, connection: Connection, message: ReadCurrentLog) -> Page:
        """A process that has entries which the log lacks proves that the lab's disks are old, and ends this one."""
        peer = connection.peer
        try:
            await self.log.require_position(message.position, f"{peer.role} {peer.node_id} at {connection.remote_host}")
        except DivergedLogError as error:
            if peer.role == "admin":  # A file that the operator has misplaced must not stop the lab.
                return Page([], rejection=f"the operator's cache is no copy of the live log: {error}")
            await self.log.record_missing_position(message.position, message.grant_keys)
            raise
        if peer.role == "referee":
            self.log.witness_ids.add(peer.node_id)
        return Page([])

    async def _serve(self, dataset: Dataset) -> None:
        statuses, state = self.stage_statuses, self.state
        self.mixture = Mixture(
            dataset, state.config, state.data_phases, self.settings.directory / "shards", self.lab.create_keyring()
        )
        leader = LeaderService(
            self.lab, state, self.log, self.store, self.endpoint, statuses, self.events, self.get_unix_time
        )
        supervisors = SupervisorService(
            self.lab, self.replica, self.endpoint, self.mixture, statuses, leader, self.events
        )
        self.status_times, self._leader_service = supervisors.status_times, leader
        self.replica.listeners += [self._record_entry, leader.handle_entry, supervisors.handle_entry]
        self.links = LinkTable(self.lab.get_own_contact(), count_silent_polls(state))
        self._reachability = ReachabilityMonitor(state, statuses)
        self.endpoint.register(
            ReadCurrentLog,
            self._handle_follower_read,
            LAB_ROLES,
            lambda request: Priority.BULK if request.announced_bytes else Priority.CONTROL,
        )
        self.endpoint.register(AnnouncePresence, self._handle_presence, COORDINATORS)
        tasks = TaskSet()
        supervisors.on_receipt = ReceiptCheck(self.log, self.lab.load_secret(), tasks).start_check
        for coroutine in (leader.run(), supervisors.run(), supervisors.refill_leases(), self._follow_log(supervisors)):
            tasks.spawn_service(coroutine)
        tasks.spawn_service(supervisors.referees.monitor.run())
        tasks.spawn_service(self.replica.run_repairs(self.store_node.damaged_keys if self.store_node else set()))
        tasks.spawn_service(self.replica.run_index_repairs())
        tasks.spawn_service(self.log.probe_store())
        tasks.spawn_service(self._poll_liveness(tasks))
        tasks.spawn_service(self._announce_presence(supervisors))
        tasks.spawn_service(self.endpoint.watch_handlers(supervisors.handle_rejection))
        for relay in self.lab.description.relays:
            tasks.spawn_service(update_relay(self.endpoint, relay))
        for start_service in self.on_start:
            tasks.spawn(start_service(self))
        await tasks.run()

    async def _handle_follower_read(self, connection: Connection, message: ReadCurrentLog) -> Page:
        """A coordinator that cannot read the log still serves its archive, but confirms no end."""
        peer, start, archive = connection.peer, message.position.entry_count, self.replica.archive
        if rejection := self.links.find_rejection(peer.node_id, peer.generation):
            return Page([], rejection=rejection)
        if (page := await self._record_witness(connection, message)).rejection:
            return page
        if peer.role == "admin" and (reason := self.log.find_missing_witness()):
            return Page([], rejection=reason)
        is_current = (log_age_s := time.monotonic() - self.log_read_time) <= MAX_CURRENT_LOG_AGE_S
        if is_current or start == self.replica.entry_count:
            if message.is_linearizable:
                await self.log.catch_up()
            elif not is_current:
                raise UnavailableError(f"coordinator {self.index} has not read the log for {log_age_s:.0f} s")
            is_current = True
        if start == (entry_count := self.replica.entry_count):
            return Page([], is_last=is_current)
        page = await archive.run_in_thread(read_log_page, archive, start, message.announced_bytes)
        return replace(page, is_last=is_current and start + len(page.items) >= entry_count)

    def _handle_presence(self, connection: Connection, message: AnnouncePresence) -> None:
        self.links.record_presence(message, connection.peer.generation, time.monotonic())
        self._reachability.record_redirects(message.redirects, time.monotonic())

    def _refuse_request(self, connection: Connection, message: CountEntries) -> None:
        raise UnavailableError(self.log_error or "this coordinator is starting")

    def _set_log_error(self, reason: str) -> None:
        if reason not in ("", self.log_error):
            self.events.emit("log_unavailable", reason=reason)
        self.log_error = reason

    def _record_entry(self, entry: entries.Entry, records: Sequence[entries.StageRecord]) -> None:
        if isinstance(entry, entries.StepSaved):
            self._save_time = time.monotonic()
            self._reachability.record_save()
            self.events.emit("step_saved", step=entry.step, token_count=self.state.token_count)
            if entry.step and entry.step == self.state.settings_step:
                self.events.emit("settings_changed", skipped_batch_count=self.state.batches.skipped_count)
        elif isinstance(entry, entries.HeldoutMeasured) and entry.pause_reason:
            self.events.emit("diverged", step=entry.step, reason=entry.pause_reason)
        elif isinstance(entry, entries.NodesConvicted):
            self.events.emit("convicted", node_ids=[flag.node_id for flag in entry.flags])
        elif isinstance(entry, entries.FlagOverturned):
            self.events.emit("overturned", flagged_id=entry.node_id, entry_count=self.state.entry_count)
        for flag in entries.list_flags(entry):
            self.events.emit("flagged", flagged_id=flag.node_id, reason=flag.reason)

    async def _follow_log(self, supervisors: SupervisorService) -> None:
        """Serve only while linearizable reads succeed, so that no answer is stale, and while the store is usable."""
        self.log_read_time = time.monotonic()
        while True:
            try:
                await self.log.catch_up()
                self.log_read_time = time.monotonic()
                self._set_log_error(self.log.find_store_fault())
            except UnavailableError as error:
                if time.monotonic() - self.log_read_time > LAB_TIMEOUT_S:
                    self._set_log_error(str(error))
            supervisors.set_serving(not self.log_error)
            await asyncio.sleep(ANNOUNCE_INTERVAL_S)

    async def _announce_presence(self, supervisors: SupervisorService) -> None:
        """A blocked archive raises no error, so this also notices a log that is neither read nor applied."""
        watch = LogWatch(self.state)
        while True:
            watch.record_poll(self.log_read_time, self.replica.entry_count)
            is_alone = len(self.lab.description.coordinators) == 1
            if not (watch.may_serve or is_alone):
                self._set_log_error(self.log_error or f"no read reached the log's end in {LAB_TIMEOUT_S:g} s")
                supervisors.set_serving(False)
            if not self.log_error and (watch.is_current or is_alone):
                presence = supervisors.announce_presence(self.links)
                self._reachability.record_redirects(presence.redirects, time.monotonic())
            await asyncio.sleep(ANNOUNCE_INTERVAL_S)

    async def _poll_liveness(self, tasks: TaskSet) -> None:
        """A coordinator that cannot follow the log, as with a full disk, stays silent and so loses its roles."""
        start_time, indices = time.monotonic(), range(len(coordinators := self.lab.description.coordinators))
        self._role_change_time = self._save_time = start_time
        election: asyncio.Task[None] | None = None
        poll_count, heard_polls = 0, dict[int, int]()  # by coordinator index: the latest poll that showed it
        extra_poll_count = count_silent_polls(self.state) - int(MIN_SILENCE_S / ANNOUNCE_INTERVAL_S)
        while True:
            with contextlib.suppress(UnavailableError):
                if not self.log_error:
                    announced_indices = await self.log.log.announce(self.index)
                    self.links.record_poll(self.state.list_supervisor_contacts(coordinators).values())
                    poll_count += 1
                    heard_polls |= dict.fromkeys(announced_indices, poll_count)
                    # A busy coordinator can miss its heartbeats, but unlike a crashed one it keeps its connections.
                    heard = {index for index, count in heard_polls.items() if count >= poll_count - extra_poll_count}
                    heard |= self.links.list_contacts().keys() & self.state.supervisor_indices
                    connected = {i for i in indices if self.endpoint.get_connection(coordinators[i].node_id)}
                    live_indices = [i for i in indices if i in announced_indices or i in heard & connected]
                    if live_indices != self.live_indices:  # after a partition, workers need time to reach it again
                        self.live_indices, self._role_change_time = live_indices, time.monotonic()
                    may_elect = (
                        len(announced_indices) == len(indices)
                        or self.state.leader_index >= 0
                        or time.monotonic() > start_time + FIRST_ELECTION_WAIT_S
                    )
                    if may_elect and (election is None or election.done()):
                        election = tasks.spawn(self._maintain_roles())
            await asyncio.sleep(ANNOUNCE_INTERVAL_S)

    async def _maintain_roles(self) -> None:
        if self._propose_roles() and await self.log.append(self._propose_roles):
            self._role_change_time = time.monotonic()
        if self.is_leader:
            await self.log.compact()

    def _propose_roles(self) -> Proposal | None:
        state, links, now, count = self.state, self.links, time.monotonic(), len(self.lab.description.coordinators)
        role_age_s, live_indices = now - self._role_change_time, self.live_indices
        linked_count = len(live_indices) - len(self.list_unlinked_indices())
        if self.is_leader and linked_count <= count // 2 < len(live_indices):  # it cannot reach the store
            return (propose_handover(state, live_indices), []) if role_age_s > MIN_SILENCE_S else None
        may_rebalance = is_rebalance_due(state, role_age_s, now - self._save_time)
        hosts = [contact for index, contact in sorted(links.list_contacts().items(), reverse=True) if index >= count]
        is_save_overdue = now > self._save_time + STALL_INTERVAL_COUNT * state.step_interval_s
        self.failed_assignments = failures = self._reachability.find_failures(now, is_save_overdue)
        unlinked = links.find_unlinked_assignments()
        entry = propose_roles(
            state, self.index, live_indices, may_rebalance, hosts, failures, links.select_connected, unlinked
        )
        return (entry, []) if entry else None
