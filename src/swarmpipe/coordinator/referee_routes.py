"""Calls a referee directly, or through a coordinator while the direct link is down."""

from collections.abc import Sequence
from typing import Any, TypeVar

from swarmpipe.protocol.contact import COORDINATORS, Contact
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.referee_messages import (
    GetRefereeStatus,
    RefereeStatus,
    RelayToReferee,
    StoreCandidate,
    StoreStatus,
)
from swarmpipe.runlog.messages import ListSteps
from swarmpipe.runlog.referees import SILENCE_TIMEOUT_S, is_confirmed_by_any
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.transport.endpoint import Connection, Endpoint
from swarmpipe.transport.hedging import call_first_available

T = TypeVar("T")

# The request and the reply of each message that can be relayed, by name.
RELAYED_TYPES: dict[str, tuple[type[Message], Any]] = {
    "GetRefereeStatus": (GetRefereeStatus, RefereeStatus),
    "ListSteps": (ListSteps, dict[int, list[int]]),
    "StoreCandidate": (StoreCandidate, StoreStatus),
}


def serve_relays(endpoint: Endpoint) -> None:
    async def relay_request(connection: Connection, message: RelayToReferee) -> bytes:
        if message.type_name not in RELAYED_TYPES:
            raise UnavailableError(f"type_name={message.type_name!r} is not relayed")
        request_type, reply_type = RELAYED_TYPES[message.type_name]
        return encode(
            await endpoint.call(message.referee, decode(message.body, request_type), reply_type, message.timeout_s)
        )

    endpoint.register(RelayToReferee, relay_request, COORDINATORS)


class RefereeRoutes:
    def __init__(self, endpoint: Endpoint, coordinators: Sequence[Contact]) -> None:
        self._endpoint = endpoint
        self._coordinators = coordinators

    async def call(self, referee: Contact, request: Message, reply_type: type[T], timeout_s: float) -> T:
        """A silent referee raises UnavailableError after SILENCE_TIMEOUT_S, whatever timeout_s is."""
        return await self._call_through(await self.find_route(referee), referee, request, reply_type, timeout_s)

    async def is_step_held(self, referee: Contact, request: ListSteps, timeout_s: float) -> bool:
        return any((await self.call(referee, request, dict[int, list[int]], timeout_s)).values())

    async def is_held_by_any(self, referees: Sequence[Contact], request: ListSteps, timeout_s: float) -> bool:
        return await is_confirmed_by_any(referees, lambda referee: self.is_step_held(referee, request, timeout_s))

    async def find_route(self, referee: Contact) -> Contact:
        """Return referee, or the coordinator through which it answers first."""

        async def probe_route(route: Contact) -> Contact:
            await self._call_through(route, referee, GetRefereeStatus(), RefereeStatus, SILENCE_TIMEOUT_S)
            return route

        others = [item for item in self._coordinators if item.node_id != self._endpoint.credentials.peer.node_id]
        try:
            return await call_first_available([referee, *others], probe_route)
        except UserError as error:  # It has another wire version.
            raise UnavailableError(str(error)) from error

    async def _call_through(
        self, route: Contact, referee: Contact, request: Message, reply_type: type[T], timeout_s: float
    ) -> T:
        if route == referee:
            return await self._endpoint.call(referee, request, reply_type, timeout_s)
        message = RelayToReferee(referee, type(request).__name__, encode(request), timeout_s)
        return decode(await self._endpoint.call(route, message, bytes, timeout_s), reply_type)
