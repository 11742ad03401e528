"""A process that supervises stages for the coordinators. It follows their log, and neither votes nor leads."""

import asyncio
import contextlib
import gc
import time
from collections.abc import Sequence

from swarmpipe.coordinator.leader.link_table import LinkTable
from swarmpipe.coordinator.log_watch import ANNOUNCE_INTERVAL_S, LogWatch, count_silent_polls
from swarmpipe.coordinator.process import MAX_CONNECTIONS, YOUNG_COLLECTION_THRESHOLD, CoordinatorSettings
from swarmpipe.coordinator.supervisor.service import SupervisorService
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.mixture import Mixture
from swarmpipe.protocol.contact import COORDINATORS, Contact
from swarmpipe.runlog import entries
from swarmpipe.runlog.follower import LogFollower
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, LabDirectory
from swarmpipe.runlog.messages import AnnouncePresence
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, TaskSet
from swarmpipe.runtime.timeouts import LAB_TIMEOUT_S
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import lock_directory
from swarmpipe.store.gateway import GatewayStore
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.transport.link import Link


class SupervisorHost:
    """It serves only while a coordinator with a quorum confirms that it has every entry."""

    def __init__(self, settings: CoordinatorSettings, link: Link | None = None) -> None:
        self.settings = settings
        self.lab = LabDirectory.open(settings.directory, "supervisor")
        self.supervisors: SupervisorService | None = None
        self._link = link
        self._changes = Notifier()
        self.follower = LogFollower(
            self.lab.description.coordinators, self._changes, ANNOUNCE_INTERVAL_S, LAB_TIMEOUT_S
        )

    async def run(self) -> None:
        settings, description = self.settings, self.lab.description
        contact = description.supervisor_host
        assert contact is not None
        gc.set_threshold(YOUNG_COLLECTION_THRESHOLD)
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(lock_directory(settings.directory))
            self._events = EventLog(settings.directory, settings.is_verbose)
            self._events.node_id = contact.node_id
            self._events.emit("started")
            dataset = Dataset.open(settings.dataset or description.dataset, settings.directory / "shards")
            archive = stack.enter_context(contextlib.closing(Archive(settings.directory / ARCHIVE_FILE_NAME)))
            self._endpoint = Endpoint(self.lab.credentials, link=self._link, max_connections=MAX_CONNECTIONS)
            stack.push_async_callback(self._endpoint.close)
            self.store = GatewayStore(self._endpoint, description.coordinators)
            self._replica = await self.follower.open_replica(archive, self._endpoint, self.store)
            await self._endpoint.listen(settings.listen_host, contact.port)
            tasks = TaskSet()
            tasks.spawn_service(self.follower.run())
            tasks.spawn_service(self._serve(contact, dataset, tasks))
            await tasks.run()

    async def _serve(self, contact: Contact, dataset: Dataset, tasks: TaskSet) -> None:
        await self._changes.wait_until(lambda: self.follower.is_current)
        state = self._replica.state
        assert state is not None
        if state.dataset_digest != dataset.digest:
            raise UserError("the dataset differs from the one that this run was created with")
        self.lab.check_secret(state.backups.grant_keys)
        self._events.emit("caught_up", step=state.step)
        mixture = Mixture(
            dataset, state.config, state.data_phases, self.settings.directory / "shards", self.lab.create_keyring()
        )
        self.supervisors = supervisors = SupervisorService(
            self.lab, self._replica, self._endpoint, mixture, {}, None, self._events
        )
        self._replica.listeners += [self._record_entry, supervisors.handle_entry]
        tasks.spawn_service(supervisors.run())
        tasks.spawn_service(supervisors.refill_leases())
        tasks.spawn_service(supervisors.referees.monitor.run())
        tasks.spawn_service(self._endpoint.watch_handlers(supervisors.handle_rejection))
        links = LinkTable(contact, count_silent_polls(state))
        self._endpoint.register(
            AnnouncePresence, lambda c, m: links.record_presence(m, c.peer.generation, time.monotonic()), COORDINATORS
        )
        watch = LogWatch(state)
        while True:
            watch.record_poll(self.follower.read_time, self.follower.announced_count)
            supervisors.set_serving(watch.may_serve)
            if watch.is_current:
                links.record_poll(state.list_supervisor_contacts(self.lab.description.coordinators).values())
                supervisors.announce_presence(links)
            await asyncio.sleep(ANNOUNCE_INTERVAL_S)

    def _record_entry(self, entry: entries.Entry, records: Sequence[entries.StageRecord]) -> None:
        if isinstance(entry, entries.StepSaved):
            self._events.emit("step_saved", step=entry.step)
