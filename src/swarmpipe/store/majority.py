"""A Store on several members. Any two quorums share a member, so a read finds every acknowledged change."""

import asyncio
import sys
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.store.base import DamagedObjectError, check_key
from swarmpipe.store.members import Member
from swarmpipe.store.messages import PAGE_KEY_COUNT, GetVersions, ListObjects, ReadObject, WriteObject, is_present

T = TypeVar("T")

STRAGGLER_TIMEOUT_S = 3.0  # after the quorum's replies. A member that needs longer copies the change from its peers.


class MajorityStore:
    def __init__(self, members: Sequence[Member], quorum_size: int | None = None) -> None:
        """Large objects are read from the earliest member that has them."""
        self._members = members
        self._quorum_size = quorum_size or len(members) // 2 + 1
        self._requests: set[asyncio.Future[None]] = set()

    async def put(self, key: str, data: bytes) -> None:
        await self._write_object(WriteObject(key, 1, data))

    async def delete(self, key: str) -> None:
        await self._write_object(WriteObject(key, 2, b""))

    async def get(self, key: str) -> bytes | None:
        check_key(key)
        copies = await self._call_quorum(lambda member: member.read_object(ReadObject(key)))
        if not is_present(max(copy.version for copy in copies.values())):
            return None
        for copy in copies.values():
            if copy.data is not None:
                return copy.data
        errors, versions = [], []
        for member in sorted(self._members, key=lambda member: member not in copies):
            try:
                copy = copies.get(member) or await member.read_object(ReadObject(key))
                if copy.data is None and copy.byte_count:
                    copy = await member.read_object(ReadObject(key, copy.byte_count))
                if copy.read_error:
                    raise UnavailableError(copy.read_error)
            except UnavailableError as error:
                errors.append(f"{member.name}: {error}")
                continue
            if copy.data is not None:
                return copy.data
            errors.append(f"{member.name}: {'damaged' if is_present(copy.version) else 'absent'}")
            versions.append(copy.version)
        if len(versions) < len(self._members):
            raise UnavailableError(f"the store has no intact copy of {key} within reach ({'; '.join(errors)})")
        if not is_present(max(versions)):  # It was deleted meanwhile.
            return None
        raise DamagedObjectError(f"the store has no intact copy of {key} ({'; '.join(errors)})")

    async def get_byte_count(self, key: str) -> int | None:
        check_key(key)
        copies = (await self._call_quorum(lambda member: member.read_object(ReadObject(key, 0)))).values()
        if not is_present(max(copy.version for copy in copies)):
            return None
        byte_count, read_error = max(copy.byte_count for copy in copies), max(copy.read_error for copy in copies)
        if read_error and not byte_count:
            raise UnavailableError(f"the store cannot read {key} ({read_error})")
        return byte_count

    async def list_keys(self, prefix: str, start_after: str = "", limit: int = sys.maxsize) -> list[str]:
        keys: list[str] = []
        while True:
            page, end = await self._list_page(ListObjects(prefix, start_after))
            keys += page
            if end is None or len(keys) >= limit:
                return keys[:limit]
            start_after = end

    async def close(self) -> None:
        for request in self._requests:
            request.cancel()
        for member in self._members:
            await member.close()

    async def _list_page(self, request: ListObjects) -> tuple[list[str], str | None]:
        """Return the keys up to an end, if more may follow. A key that some member lacks is new, or deleted."""
        pages = (await self._call_quorum(lambda member: member.list_objects(request))).values()
        end = min((page[-1] for page in pages if len(page) == PAGE_KEY_COUNT), default=None)
        counts = Counter(key for page in pages for key in page if end is None or key <= end)
        if (query := GetVersions([key for key, count in counts.items() if count < len(pages)])).keys:
            replies = await self._call_quorum(lambda member: member.get_versions(query))
            for key, *versions in zip(query.keys, *replies.values(), strict=True):
                if not is_present(max(versions)):
                    del counts[key]
        return sorted(counts), end

    async def _write_object(self, request: WriteObject) -> None:
        """Repeat the request with a higher version if the key has been put or deleted since its first version."""
        check_key(request.key)
        versions = await self._call_quorum(lambda member: member.write_object(request))
        if (version := max(versions.values())) > request.version:
            version += is_present(version) != is_present(request.version)
            await self._write_object(WriteObject(request.key, version, request.data))

    async def _call_quorum(self, call: Callable[[Member], Awaitable[T]]) -> dict[Member, T]:
        """Call every member, and return the replies once a quorum has answered."""
        replies: dict[Member, T] = {}
        errors: list[str] = []

        async def call_member(member: Member) -> None:
            try:
                replies[member] = await call(member)
            except UnavailableError as error:
                errors.append(f"{member.name}: {error}")

        requests = [asyncio.ensure_future(call_member(member)) for member in self._members]
        try:
            while len(replies) < self._quorum_size:
                if len(errors) > len(self._members) - self._quorum_size:
                    raise UnavailableError(
                        f"the store needs {self._quorum_size} of its {len(self._members)} machines "
                        f"({'; '.join(sorted(errors))})"
                    )
                pending = [request for request in requests if not request.done()]
                await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for request in pending:
                    if request.done():
                        request.result()
            return dict(replies)
        finally:
            for request in requests:
                self._detach_request(request)

    def _detach_request(self, request: asyncio.Future[None]) -> None:
        if not request.done():
            timer = asyncio.get_running_loop().call_later(STRAGGLER_TIMEOUT_S, request.cancel)
            self._requests.add(request)
            request.add_done_callback(self._requests.discard)
            request.add_done_callback(lambda _: timer.cancel())
