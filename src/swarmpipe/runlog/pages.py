"""Transfers the log from a coordinator to a process that follows it, in pages of bounded size."""

from msgspec.structs import replace

from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.client import ATTEMPT_TIMEOUT_S
from swarmpipe.runlog.messages import Page, ReadCurrentLog
from swarmpipe.storage.archive import Archive
from swarmpipe.transport.endpoint import Endpoint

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
