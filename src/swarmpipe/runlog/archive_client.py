"""Fetches what a local archive lacks, or has damaged, from the archives of other processes."""

import contextlib
from collections.abc import Collection

from msgspec.structs import replace

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.log_position import DivergedLogError, LogPosition
from swarmpipe.runlog.client import ATTEMPT_TIMEOUT_S, CoordinatorClient
from swarmpipe.runlog.messages import GetBlobs, Page, ReadCurrentLog, ReadLog
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.log import CompactedError, OrderedLog
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.transport.hedging import call_first_available

MIN_BYTES_PER_S = 16 << 10  # A slower transfer times out.
HEDGE_DELAY_S = 0.3
_REMEDY = "start a coordinator or a referee that has a copy, or use `swarmpipe admin restore`"


async def fetch_page(endpoint: Endpoint, contact: Contact, request: ReadLog | ReadCurrentLog | GetBlobs) -> Page:
    """A silent peer times out after ATTEMPT_TIMEOUT_S, while a large page gets time in proportion to its size."""
    page = await endpoint.call(contact, request, Page, ATTEMPT_TIMEOUT_S)
    if byte_count := page.announced_bytes:
        timeout_s = ATTEMPT_TIMEOUT_S + byte_count / MIN_BYTES_PER_S
        page = await endpoint.call(contact, replace(request, announced_bytes=byte_count), Page, timeout_s)
    return page


class ArchiveClient:
    """The sources are the contacts of client."""

    def __init__(self, archive: Archive, client: CoordinatorClient) -> None:
        self._archive = archive
        self._client = client
        self._last_source: Contact | None = None

    async def fetch_entries(self, position: LogPosition, min_count: int) -> list[bytes]:
        """Return the entries after position, from an archive that includes position and has min_count entries."""
        return await self._fetch_items(ReadLog(position, min_count), f"log entry {position.entry_count}")

    async def fetch_blobs(self, digests: Collection[bytes]) -> None:
        """Store those of these stage records that the archive lacks."""
        archive = self._archive
        missing = await archive.run_in_thread(lambda: {key for key in digests if archive.get_blob(key) is None})
        while missing:
            blobs = await self._fetch_items(GetBlobs(sorted(missing)), f"{len(missing)} stage records")
            await archive.run_in_thread(archive.put_blobs, blobs)
            missing -= {hash_bytes(blob) for blob in blobs}
        archive.missing_digests.difference_update(digests)

    async def repair_damage(self, log: OrderedLog | None = None) -> None:
        """Replace each entry and stage record that a read of the archive has found damaged."""
        archive = self._archive
        while (
            archive.has_damaged_entry and (index := await archive.run_in_thread(archive.find_damaged_index)) is not None
        ):
            position, entries = await archive.run_in_thread(archive.read_position, index), []
            if log:
                with contextlib.suppress(CompactedError, UnavailableError):
                    entries = await log.read(index, digest=position.digest)
            entries = entries or await self.fetch_entries(position, index + 1)
            if not await archive.run_in_thread(archive.repair_entries, index, entries):
                raise DivergedLogError(f"entry {index} of {archive.path} is damaged beyond repair; move that file away")
        if archive.missing_digests:
            await self.fetch_blobs(archive.missing_digests.copy())

    async def _fetch_items(self, request: ReadLog | GetBlobs, description: str) -> list[bytes]:
        errors: list[str] = []

        async def fetch_from(contact: Contact) -> list[bytes]:
            address = f"{contact.host}:{contact.port}"
            try:
                page = await fetch_page(self._client.endpoint, contact, request)
                if isinstance(request, GetBlobs) and not page.items:
                    raise UnavailableError(f"{address} has none")
            except UnavailableError as error:
                errors.append(str(error))
                raise UnavailableError(str(error)) from error  # A peer of another release does not end this process.
            if page.rejection:
                raise DivergedLogError(f"{self._archive.path} is no copy of the log at {address}: {page.rejection}")
            self._last_source = contact
            return page.items

        contacts = sorted(self._client.contacts, key=lambda contact: contact != self._last_source)
        try:
            return await call_first_available(contacts, fetch_from, HEDGE_DELAY_S)
        except UnavailableError as error:
            raise UnavailableError(
                f"{self._archive.path} lacks {description}, and no other archive supplied a copy "
                f"({'; '.join(errors)}); {_REMEDY}"
            ) from error
