"""The members of a store of directories: one on this machine, or a node on another."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol, TypeVar

from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.store.base import is_valid_key
from swarmpipe.store.directory import RESERVE_PREFIXES, ObjectDirectory
from swarmpipe.store.messages import (
    SMALL_OBJECT_BYTES,
    GetVersions,
    ListObjects,
    ObjectCopy,
    ReadObject,
    WriteObject,
    compute_timeout_s,
)
from swarmpipe.transport.endpoint import Endpoint, Priority

T = TypeVar("T")

THREAD_COUNT = 8
LISTING_BYTES = 128 << 10  # of a full page, for its timeout


def select_priority(byte_count: int) -> Priority:
    """Log entries pass the parts of a step."""
    return Priority.CONTROL if byte_count <= SMALL_OBJECT_BYTES else Priority.BULK


class Member(Protocol):
    name: str

    async def write_object(self, request: WriteObject) -> int: ...

    async def read_object(self, request: ReadObject) -> ObjectCopy: ...

    async def list_objects(self, request: ListObjects) -> list[str]: ...

    async def get_versions(self, request: GetVersions) -> list[int]: ...

    async def close(self) -> None: ...


class LocalMember:
    def __init__(self, directory: ObjectDirectory) -> None:
        self.name = str(directory.path)
        self.directory = directory
        self.refusal = ""  # why this member does not vote
        self.write_error = ""  # of the latest write that a client requested
        self._failed_key = ""  # of write_error
        self._is_closed = False
        self._executors = {
            priority: ThreadPoolExecutor(THREAD_COUNT, thread_name_prefix="store")
            for priority in (Priority.CONTROL, Priority.BULK)
        }

    async def run_in_thread(self, function: Callable[..., T], *arguments: object, byte_count: int = 0) -> T:
        if self._is_closed:
            raise UnavailableError("the store is closed")
        executor = self._executors[select_priority(byte_count)]
        try:
            return await asyncio.get_running_loop().run_in_executor(executor, function, *arguments)
        except OSError as error:
            raise UnavailableError(f"the store's disk failed: {error.strerror}") from error

    async def write_object(self, request: WriteObject) -> int:
        self._check_request(request.key)
        arguments = request.key, request.version, request.data
        try:
            version = await self.run_in_thread(self.directory.write_object, *arguments, byte_count=len(request.data))
        except UnavailableError as error:
            self.write_error, self._failed_key = str(error), request.key
            raise
        # A full disk still takes the log's objects, from its reserve.
        if self._failed_key.startswith(RESERVE_PREFIXES) or not request.key.startswith(RESERVE_PREFIXES):
            self.write_error = ""
        return version

    async def read_object(self, request: ReadObject) -> ObjectCopy:
        self._check_request(request.key, request.needs_vote)
        arguments = request.key, request.max_bytes
        return await self.run_in_thread(self.directory.read_object, *arguments, byte_count=request.max_bytes)

    async def list_objects(self, request: ListObjects) -> list[str]:
        self._check_request()
        return await self.run_in_thread(self.directory.list_keys, request.prefix, request.start_after)

    async def get_versions(self, request: GetVersions) -> list[int]:
        self._check_request()
        return await self.run_in_thread(self.directory.get_versions, request.keys)

    async def close(self) -> None:
        self._is_closed = True
        for executor in self._executors.values():
            executor.shutdown(cancel_futures=True)
        self.directory.close()

    def _check_request(self, key: str | None = None, needs_vote: bool = True) -> None:
        if key is not None and not is_valid_key(key):
            raise ProtocolError(f"{key=} is invalid")
        if needs_vote and self.refusal:
            raise UnavailableError(self.refusal)


class RemoteMember:
    def __init__(self, endpoint: Endpoint, contact: Contact) -> None:
        self.name = f"{contact.host}:{contact.port}"
        self._endpoint = endpoint
        self._contact = contact

    async def write_object(self, request: WriteObject) -> int:
        timeout_s, priority = compute_timeout_s(len(request.data)), select_priority(len(request.data))
        return await self._endpoint.call(self._contact, request, int, timeout_s, priority)

    async def read_object(self, request: ReadObject) -> ObjectCopy:
        return await self._endpoint.call(self._contact, request, ObjectCopy, compute_timeout_s(request.max_bytes))

    async def list_objects(self, request: ListObjects) -> list[str]:
        timeout_s = compute_timeout_s(LISTING_BYTES)
        return await self._endpoint.call(self._contact, request, list[str], timeout_s)

    async def get_versions(self, request: GetVersions) -> list[int]:
        return await self._endpoint.call(self._contact, request, list[int], compute_timeout_s(LISTING_BYTES))

    async def close(self) -> None:
        """The endpoint belongs to the process."""
