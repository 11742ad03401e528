"""The log of a live run, as a command reads it.

The operator's cache has every entry, which exposes a lab that runs on old disks. The state and the ledger's index come
from a coordinator. The stage records, which are 99% of the log's bytes, come from the store when they are read.
"""

import contextlib
import functools
import math
import weakref
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, TypeVar

from swarmpipe.operations.blocking_context import BlockingContext
from swarmpipe.operations.client import AdminClient, LiveRun
from swarmpipe.operations.messages import PrepareIndexRows, PrepareSnapshot, ReadPrepared
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.runlog.follower import fetch_page
from swarmpipe.runlog.history_copy import copy_entry_records
from swarmpipe.runlog.messages import CountEntries, Page, ReadCurrentLog
from swarmpipe.runlog.replica import repair_archive
from swarmpipe.runlog.stored_log import fetch_records
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.archive import Archive, DamagedArchiveError, Snapshot
from swarmpipe.store.base import MAX_OBJECT_BYTES
from swarmpipe.store.gateway import LISTING_TIMEOUT_S, PROBE_TIMEOUT_S
from swarmpipe.store.messages import compute_timeout_s
from swarmpipe.transport.hedging import call_first_available

T = TypeVar("T")

LOG_CACHE_FILE_NAME = "log-cache.sqlite"


class LiveArchive(Archive):
    """Like a pinned archive, it does not grow. A read raises UnavailableError if the lab has stopped meanwhile."""

    def __init__(self, live: LiveRun, pin: tuple[Snapshot | None, int], contact: Contact, index_id: bytes) -> None:
        """The index with index_id, at contact, has the rows of the pinned snapshot's entries."""
        super().__init__(live.admin.path / LOG_CACHE_FILE_NAME, read_only=True)
        self._pin, self._contact, self._index_id, self._client = pin, contact, index_id, BlockingContext(live.connect)
        weakref.finalize(self, self._client.close)

    def get_blob(self, digest: bytes) -> bytes | None:
        return super().get_blob(digest) or self._client.execute(lambda client: fetch_records(client.store, [digest]))[0]

    def query_index(
        self, kind: str, start: int, stop: int, is_last_only: bool = False, max_bytes: float = math.inf
    ) -> list[tuple[int, bytes]]:
        rows: list[tuple[int, bytes]] = []
        while start < stop:
            request = PrepareIndexRows(self._index_id, kind, start, stop, is_last_only)
            data = self._client.execute(functools.partial(_download_result, contact=self._contact, request=request))
            if (page := decode(data, list[tuple[int, bytes]] | None)) is None:  # type: ignore[arg-type]
                raise DamagedArchiveError(Path(f"{self._contact.host}:{self._contact.port}"), "the ledger's index")
            rows += page
            start = page[-1][0] + 1 if page and not is_last_only else stop
        return rows

    def close(self) -> None:
        self._client.close()
        super().close()


async def open_live_archive(live: LiveRun, client: AdminClient, copies_records: bool) -> LiveArchive:
    """Return the log with every entry that was committed before this call."""
    await client.query(CountEntries(), int)
    try:
        entry_count = await client.fetch_entry_count()
    except UnavailableError as error:
        raise UserError(
            f"no coordinator that answers has a quorum, so its log may be out of date: {error}. "
            "To read such a copy anyway, give a coordinator's directory as RUN"
        ) from error

    async def fetch_snapshot(contact: Contact) -> tuple[Contact, bytes]:
        return contact, await _download_result(client, contact, PrepareSnapshot())

    async def is_alive(contact: Contact) -> bool:
        with contextlib.suppress(UnavailableError):
            return bool(await client.endpoint.call(contact, CountEntries(needs_quorum=True), int, PROBE_TIMEOUT_S))
        return False

    with contextlib.closing(Archive(live.admin.path / LOG_CACHE_FILE_NAME)) as cache:
        await _repair_and_retry(cache, client, lambda: _copy_entries(cache, client, entry_count))
        contact, data = await call_first_available(client.contacts, fetch_snapshot, is_alive=is_alive)
        snapshot, position, index_id = decode(data, tuple[Snapshot | None, LogPosition, bytes])
        entry_count = max(entry_count, position.entry_count)
        await _repair_and_retry(cache, client, lambda: _copy_entries(cache, client, entry_count))
        if not cache.contains_position(position):
            raise UserError(f"the state of {contact.host}:{contact.port} belongs to another log than {cache.path}")
        if copies_records:
            indices = range(cache.count_entries())
            await _repair_and_retry(cache, client, lambda: copy_entry_records(client.store, cache, indices))
    return LiveArchive(live, (snapshot, entry_count), contact, index_id)


async def _download_result(client: AdminClient, contact: Contact, request: PrepareSnapshot | PrepareIndexRows) -> bytes:
    byte_count, parts = await client.endpoint.call(contact, request, int, LISTING_TIMEOUT_S), []
    for offset in range(0, byte_count, MAX_OBJECT_BYTES):
        timeout_s = compute_timeout_s(min(MAX_OBJECT_BYTES, byte_count - offset))
        parts.append(await client.endpoint.call(contact, ReadPrepared(offset), bytes, timeout_s))
    return b"".join(parts)


async def _repair_and_retry(cache: Archive, client: AdminClient, operation: Callable[[], Awaitable[Any]]) -> None:
    try:
        with contextlib.suppress(DamagedArchiveError):
            await operation()
            return
        await repair_archive(client.store, cache)
        await operation()
    except DamagedArchiveError as error:  # The caller takes an UnavailableError for a lab that is down.
        raise UserError(str(error)) from error


async def _copy_entries(cache: Archive, client: AdminClient, entry_count: int) -> None:
    """Return once a coordinator has confirmed that cache is a prefix of its log, with at least entry_count entries."""

    async def read_page(contact: Contact) -> Page:
        page = await fetch_page(client.endpoint, contact, ReadCurrentLog(position, is_linearizable=False))
        if not (page.items or page.rejection or position.entry_count >= entry_count):
            raise UnavailableError(f"{contact.host}:{contact.port} lacks entry {position.entry_count}")
        return page

    while True:
        position = cache.read_position()
        if (page := await call_first_available(client.contacts, read_page)).rejection:
            raise UserError(f"cannot update {cache.path}: {page.rejection}")
        cache.append_entries(position.entry_count, page.items)
        if position.entry_count + len(page.items) >= entry_count:
            return
