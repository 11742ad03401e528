"""Access to the store through any one coordinator, so that other processes need no majority and no S3 key."""

import asyncio
import contextlib
import sys
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import msgspec

from swarmpipe.protocol.contact import Contact, Role
from swarmpipe.runtime.errors import ProtocolError, UnavailableError, UserError
from swarmpipe.store.base import DamagedObjectError, Store, is_valid_key
from swarmpipe.store.members import select_priority
from swarmpipe.store.messages import (
    MAX_TRANSFER_COUNT,
    SMALL_OBJECT_BYTES,
    GetByteCount,
    GetObject,
    ListKeys,
    ObjectCopy,
    PutObject,
    compute_timeout_s,
)
from swarmpipe.store.releases import RELEASES_PREFIX
from swarmpipe.transport.endpoint import Connection, Endpoint
from swarmpipe.transport.hedging import call_first_available

GATEWAY_KEY_COUNT = 100_000
LISTING_TIMEOUT_S = 300.0
PROBE_INTERVAL_S = 0.4
PROBE_TIMEOUT_S = 0.8
PROBE_KEY = "probe"  # which no object has
LAB_ROLES: tuple[Role, ...] = ("coordinator", "referee", "admin")
READER_ROLES: tuple[Role, ...] = (*LAB_ROLES, "portal")


def serve_gateway(
    store: Store, endpoint: Endpoint, read_local_copy: Callable[[str], Awaitable[bytes | None]] | None = None
) -> None:
    """read_local_copy returns this process's copy of an object. It replaces one that a reader finds lost."""

    async def get_or_repair(key: str) -> bytes | None:
        data, damage = None, None
        try:
            if (data := await store.get(key)) is not None:
                return data
        except DamagedObjectError as error:
            damage = error
        if read_local_copy and key != PROBE_KEY and (data := await read_local_copy(key)) is not None:
            with contextlib.suppress(UnavailableError):  # The next read repeats it.
                await store.put(key, data)
        elif damage:
            raise damage
        return data

    def validate_key(key: str) -> str:
        if not is_valid_key(key):
            raise ProtocolError(f"{key=} is invalid")
        return key

    def check_access(connection: Connection, key: str) -> None:
        is_public = key == PROBE_KEY or (key.startswith(RELEASES_PREFIX) and is_valid_key(key.removesuffix("/")))
        if connection.peer.role == "portal" and not is_public:
            raise ProtocolError(f"the portal may read only {RELEASES_PREFIX}, not {key=}")

    async def handle_get(connection: Connection, request: GetObject) -> ObjectCopy | str:
        check_access(connection, request.key)
        try:
            if (data := await get_or_repair(validate_key(request.key))) is None:
                return ObjectCopy(0)
        except DamagedObjectError as error:  # The transport reports every exception as a plain UnavailableError.
            return str(error)
        return ObjectCopy(1, len(data), data if len(data) <= request.max_bytes else None)

    async def handle_list(connection: Connection, request: ListKeys) -> list[str]:
        check_access(connection, request.prefix)
        return await store.list_keys(request.prefix, request.start_after, min(request.limit, GATEWAY_KEY_COUNT))

    endpoint.register(GetObject, handle_get, READER_ROLES, lambda request: select_priority(request.max_bytes))
    endpoint.register(GetByteCount, lambda _, request: store.get_byte_count(validate_key(request.key)), LAB_ROLES)
    endpoint.register(ListKeys, handle_list, READER_ROLES)
    endpoint.register(PutObject, lambda _, request: store.put(validate_key(request.key), request.data), LAB_ROLES)


class GatewayStore:
    def __init__(self, endpoint: Endpoint, contacts: Sequence[Contact]) -> None:
        self._endpoint = endpoint
        self._contacts = list(contacts)
        self._transfers = asyncio.Semaphore(MAX_TRANSFER_COUNT)

    async def put(self, key: str, data: bytes) -> None:
        await self._call(PutObject(key, data), type(None), len(data))

    async def get(self, key: str) -> bytes | None:
        copy: ObjectCopy | str = await self._call(GetObject(key), ObjectCopy | str)
        if isinstance(copy, ObjectCopy) and copy.data is None and copy.byte_count:
            copy = await self._call(GetObject(key, copy.byte_count), ObjectCopy | str, copy.byte_count)
        if isinstance(copy, str):
            raise DamagedObjectError(copy)
        return copy.data

    async def get_byte_count(self, key: str) -> int | None:
        byte_count: int | None = await self._call(GetByteCount(key), int | None)
        return byte_count

    async def list_keys(self, prefix: str, start_after: str = "", limit: int = sys.maxsize) -> list[str]:
        keys: list[str] = []
        while True:
            request = ListKeys(prefix, keys[-1] if keys else start_after, limit - len(keys))
            keys += (page := await self._call(request, list[str], timeout_s=LISTING_TIMEOUT_S))
            if len(page) < GATEWAY_KEY_COUNT or len(keys) == limit:
                return keys

    async def delete(self, key: str) -> None:
        raise UserError(f"only a coordinator can delete {key}, after a logged decision")

    async def close(self) -> None:
        """The endpoint belongs to the caller."""

    async def _call(self, request: msgspec.Struct, reply_type: Any, byte_count: int = 0, timeout_s: float = 0) -> Any:
        priority = select_priority(byte_count if isinstance(request, PutObject) else 0)

        async def call_gateway(contact: Contact) -> Any:
            call_timeout_s = timeout_s or 3 * compute_timeout_s(byte_count)  # the gateway makes requests of its own
            reply = await self._endpoint.call(contact, request, reply_type, call_timeout_s, priority)
            self._contacts.sort(key=lambda other: other != contact)
            return reply

        try:
            async with self._transfers if byte_count > SMALL_OBJECT_BYTES else contextlib.nullcontext():
                return await call_first_available(
                    self._contacts, call_gateway, PROBE_INTERVAL_S, is_alive=self._probe_gateway
                )
        except UnavailableError as error:
            raise UnavailableError(f"cannot use the store: {error}") from error

    async def _probe_gateway(self, contact: Contact) -> bool:
        with contextlib.suppress(UnavailableError):
            return bool(await self._endpoint.call(contact, GetObject(PROBE_KEY), ObjectCopy, PROBE_TIMEOUT_S))
        return False
