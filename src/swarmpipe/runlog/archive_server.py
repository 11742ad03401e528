"""Serves a process's archive to the rest of the lab, in pages of bounded size."""

from collections.abc import Iterable

from swarmpipe.protocol.contact import Role
from swarmpipe.runlog.messages import GetBlobs, GetLogPosition, Page, ReadLog
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.archive import Archive
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority

LAB_ROLES: tuple[Role, ...] = ("coordinator", "referee", "admin")
MAX_PAGE_BYTES = 1 << 20
MAX_PAGE_ENTRY_COUNT = 256
MAX_UNANNOUNCED_BYTES = 32 << 10  # A larger page is sent only after the requester has learned its size.


def take_page(items: Iterable[bytes], max_bytes: int = MAX_PAGE_BYTES) -> list[bytes]:
    """Return as many leading items as fit max_bytes, and at least one."""
    page: list[bytes] = []
    for item in items:
        if (max_bytes := max_bytes - len(item)) < 0 and page:
            break
        page.append(item)
    return page


def _create_page(items: Iterable[bytes], announced_bytes: int) -> Page:
    page = take_page(items, announced_bytes or MAX_PAGE_BYTES)
    byte_count = sum(map(len, page))
    return Page(page) if announced_bytes or byte_count <= MAX_UNANNOUNCED_BYTES else Page([], byte_count)


def read_log_page(archive: Archive, start: int, announced_bytes: int) -> Page:
    return _create_page(archive.read_entries(start, MAX_PAGE_ENTRY_COUNT, MAX_PAGE_BYTES), announced_bytes)


def serve_archive(archive: Archive, endpoint: Endpoint) -> None:
    def read_log(request: ReadLog) -> Page:
        if (entry_count := archive.count_entries()) < max(request.min_count, request.position.entry_count):
            raise UnavailableError(f"this archive has only {entry_count} entries")
        if not archive.contains_position(request.position):
            return Page([], rejection=f"its first {request.position.entry_count} entries differ")
        return read_log_page(archive, request.position.entry_count, request.announced_bytes)

    def read_blobs(request: GetBlobs) -> Page:
        return _create_page(filter(None, map(archive.get_blob, request.digests)), request.announced_bytes)

    async def handle_read(connection: Connection, request: ReadLog) -> Page:
        return await archive.run_in_thread(read_log, request)

    async def handle_get(connection: Connection, request: GetBlobs) -> Page:
        return await archive.run_in_thread(read_blobs, request)

    endpoint.register(ReadLog, handle_read, LAB_ROLES, Priority.BULK)
    endpoint.register(GetBlobs, handle_get, LAB_ROLES, Priority.BULK)
    endpoint.register(GetLogPosition, lambda *_: archive.run_in_thread(archive.read_position), LAB_ROLES)
