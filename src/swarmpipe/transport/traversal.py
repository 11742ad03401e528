"""Reaches nodes behind NAT through their relay: by a reverse dial, by TCP hole punching, or by a relayed circuit.

Every method ends in the same end-to-end TLS handshake, so a relay can neither read traffic nor impersonate a node.
"""

import asyncio
import contextlib
import logging
import random
import socket
import time
from collections.abc import Coroutine, Iterator, Sequence
from typing import Annotated, Literal, NamedTuple, Protocol

import msgspec

from swarmpipe.protocol.contact import Contact, Reachability
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.transport.connection import Connection

logger = logging.getLogger(__name__)

CIRCUIT_MAGIC = b"SWCI"
TOKEN_BYTES = 16

RELAY_CALL_TIMEOUT_S = 6.0
CHECK_TIMEOUT_S = 2.0
DIRECT_ATTEMPT_TIMEOUT_S = 3.5  # covers the SYN retransmissions after 1 and 3 s
CIRCUIT_TIMEOUT_S = 8.0
KEEPALIVE_INTERVAL_S = 10.0  # also keeps the NAT mapping, and detects a changed address
MIN_REATTACH_DELAY_S = 0.5
MAX_REATTACH_DELAY_S = 8.0
MAX_ANSWER_COUNT = 256
DIRECT_RETRY_INTERVAL_S = 600.0
MAX_RELAYED_PEER_COUNT = 4096

Port = Annotated[int, msgspec.Meta(ge=0, le=65535)]
Method = Literal["reverse", "punch", "circuit"]


class ProbeReachability(msgspec.Struct, frozen=True):
    """Node to relay: dial listen_port at the address that this request comes from."""

    listen_port: Port


class ObservedAddress(msgspec.Struct, frozen=True):
    host: str
    port: Port
    is_dialable: bool


class KeepAttached(msgspec.Struct, frozen=True):
    pass


class RequestIntroduction(msgspec.Struct, frozen=True):
    """Dialling node to relay. port is where it listens ("reverse") or where it will dial from ("punch")."""

    node_id: int
    method: Method
    port: Port = 0


class Introduction(msgspec.Struct, frozen=True):
    """Relay to both nodes: the other's address as the relay observes it, and the token of this end of a circuit."""

    node_id: int
    method: Method
    host: str
    port: Port
    token: bytes


class IntroductionAnswer(msgspec.Struct, frozen=True):
    port: Port


class _Discovery(NamedTuple):
    contact: Contact
    relay: Contact
    connection: Connection  # to relay, on which it observed the address


class Dialer(Protocol):
    """The part of an Endpoint that traversal uses."""

    listen_address: tuple[str, int] | None

    def get_connection(self, node_id: int) -> Connection | None: ...

    async def connect(self, contact: Contact, timeout_s: float = ...) -> Connection: ...

    async def open_connection(
        self, target: tuple[str, int] | socket.socket, node_id: int, *, is_client: bool = ..., is_relayed: bool = ...
    ) -> Connection: ...

    def start_task(self, coroutine: Coroutine[object, object, None]) -> asyncio.Task[None]: ...


@contextlib.contextmanager
def _prepare_socket(host: str) -> Iterator[socket.socket]:
    """Yield a socket bound to an unused port, for a peer with the address family of host. An exception closes it."""
    raw_socket = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
    try:
        raw_socket.setblocking(False)
        raw_socket.bind(("", 0))
        yield raw_socket
    except BaseException:
        raw_socket.close()
        raise


async def _punch_hole(raw_socket: socket.socket, peer: Introduction) -> None:
    """TCP simultaneous open: each side's SYN creates the NAT mapping that admits the other side's SYN."""
    await asyncio.get_running_loop().sock_connect(raw_socket, (peer.host, peer.port))


class NatTraversal:
    def __init__(self, endpoint: Dialer, node_id: int) -> None:
        self._endpoint = endpoint
        self._node_id = node_id
        self._reachability: Reachability = "open"
        self._discovery: _Discovery | None = None
        self._attachment: asyncio.Task[None] | None = None
        self._relay_connection: Connection | None = None
        self._relay_closed = asyncio.Event()
        self._answer_count = 0
        self._direct_retry_times: dict[int, float] = {}  # peers that only a circuit could reach, oldest first

    async def discover_contact(self, listen_port: int, relays: Sequence[Contact], advertised_host: str) -> Contact:
        """A repeated discovery takes one round trip if the address is unchanged, and survives the relays' outage."""
        if not relays:
            self._set_attachment(None, "open")
            return Contact(self._node_id, advertised_host, listen_port)
        previous = self._discovery
        if previous is not None and (previous.relay not in relays or previous.contact.port != listen_port):
            previous = None
        if previous is not None and await self._check_connection(previous.connection):
            return previous.contact
        errors = []
        for index in range(len(relays)):
            try:
                self._discovery = await self._probe_address(relays[(self._node_id + index) % len(relays)], listen_port)
            except UnavailableError as error:
                errors.append(str(error))
                continue
            contact = self._discovery.contact
            self._set_attachment(contact.relay, contact.reachability)
            return contact
        if previous is None:
            raise UnavailableError(f"no relay is reachable: {'; '.join(errors)}")
        return msgspec.structs.replace(previous.contact, host="")  # the coordinator fills in the host that it observes

    async def dial_contact(self, contact: Contact) -> Connection:
        """Try the methods that can work for this pair, cheapest first. The caller applies the overall timeout."""
        listen_address = self._endpoint.listen_address
        if contact.reachability == "open":
            return await self._endpoint.open_connection((contact.host, contact.port), contact.node_id)
        if contact.node_id == self._node_id and listen_address is not None:
            host = {"0.0.0.0": "127.0.0.1", "::": "::1"}.get(listen_address[0], listen_address[0])
            return await self._endpoint.open_connection((host, listen_address[1]), contact.node_id)
        if contact.relay is None or contact.relay.reachability != "open":
            raise UnavailableError(f"reachability={contact.reachability} requires a relay that is open")
        relay = await self._endpoint.connect(contact.relay)
        should_try_direct = self._direct_retry_times.get(contact.node_id, 0.0) <= time.monotonic()
        try:
            async with asyncio.timeout(DIRECT_ATTEMPT_TIMEOUT_S + 1):
                if should_try_direct and self._reachability == "open" and listen_address is not None:
                    return await self._dial_in_reverse(relay, contact.node_id, listen_address[1])
                if should_try_direct and self._reachability == contact.reachability == "punchable":
                    return await self._dial_by_punching(relay, contact.node_id)
        except (UnavailableError, OSError) as error:
            logger.debug("using a relay for node %d: %r", contact.node_id, error)
        introduction = await self._request_introduction(relay, RequestIntroduction(contact.node_id, "circuit"))
        connection = await self._join_circuit(relay, introduction, is_client=True)
        if should_try_direct:
            self._direct_retry_times[contact.node_id] = time.monotonic() + DIRECT_RETRY_INTERVAL_S
            if len(self._direct_retry_times) > MAX_RELAYED_PEER_COUNT:
                del self._direct_retry_times[next(iter(self._direct_retry_times))]
        return connection

    def handle_close(self, connection: Connection) -> None:
        if connection is self._relay_connection:
            self._relay_closed.set()

    async def _probe_address(self, relay: Contact, listen_port: int) -> _Discovery:
        connection = await self._endpoint.connect(relay, RELAY_CALL_TIMEOUT_S)
        observed = await connection.call(ProbeReachability(listen_port), ObservedAddress, RELAY_CALL_TIMEOUT_S)
        if observed.is_dialable:
            return _Discovery(Contact(self._node_id, observed.host, listen_port), relay, connection)
        reachability: Reachability = "punchable" if observed.port == connection.stream.local_port else "relayed"
        return _Discovery(Contact(self._node_id, observed.host, listen_port, reachability, relay), relay, connection)

    @staticmethod
    async def _check_connection(relay: Connection) -> bool:
        """Return whether relay answers, which shows that this node's address is unchanged. Otherwise close it."""
        try:
            await relay.call(KeepAttached(), type(None), CHECK_TIMEOUT_S)
        except UnavailableError as error:
            relay.close(str(error))
            return False
        return True

    def _set_attachment(self, relay: Contact | None, reachability: Reachability) -> None:
        self._reachability = reachability
        if self._attachment is not None:
            self._attachment.cancel()
        self._attachment = None if relay is None else self._endpoint.start_task(self._maintain_attachment(relay))

    async def _maintain_attachment(self, relay: Contact) -> None:
        """Keep a connection to relay. Peers learn this node's current address from it, so the Contact stays valid."""
        delay_s = MIN_REATTACH_DELAY_S
        while True:
            try:
                connection = self._relay_connection = await self._endpoint.connect(relay)
                connection.is_pinned = True
                self._relay_closed.clear()
                await connection.call(KeepAttached(), type(None), RELAY_CALL_TIMEOUT_S)
                delay_s = MIN_REATTACH_DELAY_S
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(KEEPALIVE_INTERVAL_S):
                        await self._relay_closed.wait()
            except UnavailableError as error:
                logger.debug("not attached to relay %d: %s", relay.node_id, error)
                delay_s = min(2 * delay_s, MAX_REATTACH_DELAY_S)
            await asyncio.sleep(random.uniform(0, delay_s))

    @staticmethod
    async def _request_introduction(relay: Connection, request: RequestIntroduction) -> Introduction:
        introduction = await relay.call(request, Introduction, RELAY_CALL_TIMEOUT_S)
        return msgspec.structs.replace(introduction, node_id=request.node_id)  # the relay is not trusted

    async def _dial_in_reverse(self, relay: Connection, node_id: int, listen_port: int) -> Connection:
        await self._request_introduction(relay, RequestIntroduction(node_id, "reverse", listen_port))
        # The peer has finished its half of the handshake, but the relay's reply may overtake the last flight.
        while (connection := self._endpoint.get_connection(node_id)) is None:
            await asyncio.sleep(0.02)
        return connection

    async def _dial_by_punching(self, relay: Connection, node_id: int) -> Connection:
        with _prepare_socket(relay.remote_host) as raw_socket:
            request = RequestIntroduction(node_id, "punch", raw_socket.getsockname()[1])
            await _punch_hole(raw_socket, await self._request_introduction(relay, request))
        return await self._endpoint.open_connection(raw_socket, node_id)

    async def _join_circuit(self, relay: Connection, peer: Introduction, is_client: bool) -> Connection:
        loop = asyncio.get_running_loop()
        try:
            with _prepare_socket(relay.remote_host) as raw_socket:
                await loop.sock_connect(raw_socket, (relay.remote_host, relay.contacts[-1].port))
                await loop.sock_sendall(raw_socket, CIRCUIT_MAGIC + peer.token)
        except OSError as error:
            raise UnavailableError(f"cannot open a circuit through {relay}: {error}") from error
        connection = await self._endpoint.open_connection(
            raw_socket, peer.node_id, is_client=is_client, is_relayed=True
        )
        connection.remote_host = peer.host
        return connection

    async def answer_introduction(self, relay: Connection, peer: Introduction) -> IntroductionAnswer:
        if not relay.contacts or self._attachment is None:
            raise ProtocolError(f"node {self._node_id} is not attached to {relay}")
        if self._answer_count >= MAX_ANSWER_COUNT:
            raise UnavailableError(f"{self._answer_count} introductions are already in progress")
        bound_port: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._answer_count += 1
        self._endpoint.start_task(self._connect_introduced_peer(relay, peer, bound_port))
        return IntroductionAnswer(await bound_port)

    async def _connect_introduced_peer(
        self, relay: Connection, peer: Introduction, bound_port: asyncio.Future[int]
    ) -> None:
        """Set bound_port as soon as the dialling node can proceed, then complete the connection."""
        try:
            async with asyncio.timeout(CIRCUIT_TIMEOUT_S if peer.method == "circuit" else DIRECT_ATTEMPT_TIMEOUT_S):
                if peer.method == "reverse":
                    await self._endpoint.open_connection((peer.host, peer.port), peer.node_id)
                    bound_port.set_result(0)
                elif peer.method == "punch":
                    with _prepare_socket(peer.host) as raw_socket:
                        bound_port.set_result(raw_socket.getsockname()[1])
                        await _punch_hole(raw_socket, peer)
                    await self._endpoint.open_connection(raw_socket, peer.node_id, is_client=False)
                else:
                    bound_port.set_result(0)
                    await self._join_circuit(relay, peer, is_client=False)
        except (UnavailableError, OSError, ValueError) as error:
            logger.debug("method=%s failed for node %d: %r", peer.method, peer.node_id, error)
            if not bound_port.done():
                bound_port.set_exception(UnavailableError(f"method={peer.method} failed: {error!r}"))
        finally:
            self._answer_count -= 1
