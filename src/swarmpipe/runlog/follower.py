"""Transfers the log from the coordinators in pages, and keeps the copy of a referee or a supervisor host current."""

import asyncio
import contextlib
import math
import time
from collections.abc import Sequence

from msgspec.structs import replace

from swarmpipe.protocol.contact import COORDINATORS, Contact
from swarmpipe.runlog.access import follow_access_list
from swarmpipe.runlog.client import ATTEMPT_TIMEOUT_S
from swarmpipe.runlog.messages import EntryAnnounced, Page, ReadCurrentLog, RecordAnnounced
from swarmpipe.runlog.replica import LogReplica
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.tasks import Notifier, TaskSet, complete_despite_cancellation
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import Store
from swarmpipe.transport.endpoint import Connection, Endpoint

MAX_PAGE_BYTES = 1 << 20
MAX_PAGE_ENTRY_COUNT = 256
MAX_UNANNOUNCED_BYTES = 32 << 10  # A larger page is sent only after the requester has learned its size.
MIN_BYTES_PER_S = 16 << 10  # A slower transfer times out.


def read_log_page(archive: Archive, start: int, announced_bytes: int) -> Page:
    max_bytes = announced_bytes or MAX_PAGE_BYTES
    entries = archive.read_entries(start, MAX_PAGE_ENTRY_COUNT, max_bytes - 1)
    byte_count = sum(map(len, entries))
    return Page(entries) if announced_bytes or byte_count <= MAX_UNANNOUNCED_BYTES else Page([], byte_count)


async def fetch_page(endpoint: Endpoint, contact: Contact, request: ReadCurrentLog) -> Page:
    """A silent peer times out after ATTEMPT_TIMEOUT_S, while a large page gets time in proportion to its size."""
    page = await endpoint.call(contact, request, Page, ATTEMPT_TIMEOUT_S)
    if byte_count := page.announced_bytes:
        timeout_s = ATTEMPT_TIMEOUT_S + byte_count / MIN_BYTES_PER_S
        page = await endpoint.call(contact, replace(request, announced_bytes=byte_count), Page, timeout_s)
    return page


class LogFollower:
    """Each request shows this copy's position, so a coordinator whose log lacks it stops instead of answering."""

    def __init__(self, coordinators: Sequence[Contact], changes: Notifier, interval_s: float, max_age_s: float) -> None:
        self.error = ""  # of the latest read that failed
        self._coordinators = coordinators
        self._changes = changes
        self._interval_s = interval_s
        self._max_age_s = max_age_s
        self.read_time = -math.inf  # of the latest request that confirmed the end of the log
        self.announced_count = 0  # of the entries up to the latest one that the leader has sent
        self._hints = {contact.node_id: asyncio.Event() for contact in coordinators}

    @property
    def is_current(self) -> bool:
        """Whether a coordinator with a quorum has confirmed within max_age_s that this copy has every entry."""
        return time.monotonic() < self.read_time + self._max_age_s

    async def open_replica(self, archive: Archive, endpoint: Endpoint, store: Store) -> LogReplica:
        """Return the replica of archive once that is intact."""
        self._endpoint = endpoint
        self._replica = await LogReplica.open(archive, store, self._set_error)
        follow_access_list(self._replica, endpoint)
        endpoint.register(EntryAnnounced, self._handle_entry, COORDINATORS)
        endpoint.register(RecordAnnounced, lambda _, message: self._replica.add_record(message.data), COORDINATORS)
        return self._replica

    def request_read(self, coordinator_id: int | None = None) -> None:
        """Read from this coordinator, or from all, without waiting for interval_s."""
        for node_id, hint in self._hints.items():
            if coordinator_id in (node_id, None):
                hint.set()

    async def run(self) -> None:
        tasks = TaskSet()
        for coordinator in self._coordinators:
            tasks.spawn_service(self._follow_coordinator(coordinator))
        tasks.spawn_service(self._replica.run_repairs())
        await tasks.run()

    async def _handle_entry(self, connection: Connection, message: EntryAnnounced) -> None:
        self.announced_count = message.position.entry_count + 1
        with contextlib.suppress(UnavailableError, OSError):  # The next read reports the failure.
            if not await complete_despite_cancellation(self._replica.add_entry(message.position, message.data)):
                self.request_read(connection.peer.node_id)
        self._changes.notify()

    async def _follow_coordinator(self, coordinator: Contact) -> None:
        """Each coordinator has its own task, so that a frozen one delays no entry."""
        hint = self._hints[coordinator.node_id]
        while True:
            hint.clear()
            position, request_time = await self._replica.get_final_position(), time.monotonic()
            request = ReadCurrentLog(position, not self.is_current, grant_keys=self._replica.grant_keys)
            try:
                page = await fetch_page(self._endpoint, coordinator, request)
                if page.rejection:
                    raise UserError(page.rejection)
                if page.items and not page.is_last:
                    await self._replica.skip_to_stored_state(page.items)
                await self._replica.extend(position.entry_count, page.items)
            except (UnavailableError, OSError) as error:
                self._set_error(str(error))
            else:
                if page.is_last:
                    self.read_time = max(self.read_time, request_time)
                elif page.items:
                    hint.set()
            self._changes.notify()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._interval_s):
                    await hint.wait()

    def _set_error(self, reason: str) -> None:
        self.error = reason
