"""Access to the store through any one coordinator, so that other processes need no majority and no S3 key."""

import asyncio
import contextlib
from collections.abc import Sequence
from typing import TypeVar

import msgspec

from swarmpipe.protocol.contact import Contact, Role
from swarmpipe.runtime.errors import ProtocolError, UnavailableError, UserError
from swarmpipe.store.base import Store, is_valid_key
from swarmpipe.store.members import select_priority
from swarmpipe.store.messages import (
    MAX_TRANSFER_COUNT,
    SMALL_OBJECT_BYTES,
    GetObject,
    ListKeys,
    ObjectCopy,
    PutObject,
    compute_timeout_s,
)
from swarmpipe.store.releases import RELEASES_PREFIX
from swarmpipe.transport.endpoint import Connection, Endpoint
from swarmpipe.transport.hedging import call_first_available

T = TypeVar("T")

GATEWAY_KEY_COUNT = 100_000
LISTING_TIMEOUT_S = 300.0
PROBE_INTERVAL_S = 0.4
PROBE_TIMEOUT_S = 0.8
PROBE_KEY = "probe"  # which no object has
LAB_ROLES: tuple[Role, ...] = ("coordinator", "referee", "admin")
READER_ROLES: tuple[Role, ...] = (*LAB_ROLES, "portal")


def serve_gateway(store: Store, endpoint: Endpoint) -> None:
    def validate_key(key: str) -> str:
        if not is_valid_key(key):
            raise ProtocolError(f"{key=} is invalid")
        return key

    def check_access(connection: Connection, key: str) -> None:
        is_public = key == PROBE_KEY or (key.startswith(RELEASES_PREFIX) and is_valid_key(key.removesuffix("/")))
        if connection.peer.role == "portal" and not is_public:
            raise ProtocolError(f"the portal may read only {RELEASES_PREFIX}, not {key=}")

    async def handle_get(connection: Connection, request: GetObject) -> ObjectCopy:
        check_access(connection, request.key)
        if (data := await store.get(validate_key(request.key))) is None:
            return ObjectCopy(0)
        return ObjectCopy(1, len(data), data if len(data) <= request.max_bytes else None)

    async def handle_list(connection: Connection, request: ListKeys) -> list[str]:
        check_access(connection, request.prefix)
        return (await store.list_keys(request.prefix, request.start_after))[:GATEWAY_KEY_COUNT]

    endpoint.register(GetObject, handle_get, READER_ROLES, lambda request: select_priority(request.max_bytes))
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
        copy = await self._call(GetObject(key), ObjectCopy)
        if copy.data is None and copy.byte_count:
            copy = await self._call(GetObject(key, copy.byte_count), ObjectCopy, copy.byte_count)
        return copy.data

    async def list_keys(self, prefix: str, start_after: str = "") -> list[str]:
        keys: list[str] = []
        while True:
            request = ListKeys(prefix, keys[-1] if keys else start_after)
            keys += (page := await self._call(request, list[str], timeout_s=LISTING_TIMEOUT_S))
            if len(page) < GATEWAY_KEY_COUNT:
                return keys

    async def delete(self, key: str) -> None:
        raise UserError(f"only a coordinator can delete {key}, after a logged decision")

    async def close(self) -> None:
        """The endpoint belongs to the caller."""

    async def _call(self, request: msgspec.Struct, reply_type: type[T], byte_count: int = 0, timeout_s: float = 0) -> T:
        priority = select_priority(byte_count if isinstance(request, PutObject) else 0)

        async def call_gateway(contact: Contact) -> T:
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
