"""Reaches nodes behind NAT through their relay: by a reverse dial, by TCP hole punching, or by a circuit.

Every method ends in the same end-to-end TLS handshake, so no relay or forwarder can read traffic or impersonate a node.
"""

import asyncio
import contextlib
import ipaddress
import logging
import socket
import time

import msgspec

from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.errors import ProtocolError, UnavailableError, UserError
from swarmpipe.transport.attachment import RELAY_CALL_TIMEOUT_S, RelayAttachment
from swarmpipe.transport.circuits import CIRCUIT_MAGIC, CIRCUIT_TIMEOUT_S
from swarmpipe.transport.connection import Connection
from swarmpipe.transport.dialer import Dialer
from swarmpipe.transport.errors import IncompatiblePeerError
from swarmpipe.transport.forwarders import MAX_PAIR_FAILURE_COUNT
from swarmpipe.transport.hedging import call_first_available
from swarmpipe.transport.relay_messages import (
    DIRECT_ATTEMPT_TIMEOUT_S,
    CircuitFailed,
    Introduction,
    IntroductionAnswer,
    Method,
    RequestIntroduction,
)
from swarmpipe.transport.sockets import prepare_socket

logger = logging.getLogger(__name__)

MAX_ANSWER_COUNT = 256
DIRECT_RETRY_INTERVAL_S = 600.0
MAX_RELAYED_PEER_COUNT = 4096
NEXT_METHOD_DELAY_S = 1.0
RELAY_FALLBACK_DELAY_S = 2.0  # An open node's address may be private, or that of this node's own router.
FORWARDER_HANDSHAKE_TIMEOUT_S = 2.5
GLOBAL_IPV6_NETWORK = ipaddress.ip_network("2000::/3")
ROUTE_PROBE_ADDRESS = ("2001:db8::1", 9)  # connecting a UDP socket selects a source address, and sends nothing


def _is_global_ipv6(host: str) -> bool:
    with contextlib.suppress(ValueError):
        return ipaddress.IPv6Address(host) in GLOBAL_IPV6_NETWORK
    return False


def find_ipv6_host() -> str:
    """Return this machine's source address on the IPv6 internet, or "" if it has none."""
    with contextlib.suppress(OSError), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as probe:
        probe.connect(ROUTE_PROBE_ADDRESS)
        if _is_global_ipv6(host := probe.getsockname()[0]):
            return str(host)
    return ""


async def _punch_hole(raw_socket: socket.socket, peer: Introduction) -> None:
    """TCP simultaneous open: each side's SYN creates the NAT or firewall state that admits the other side's SYN."""
    if peer.method == "punch_ipv6" and not _is_global_ipv6(peer.host):  # the peer chose it, so it must not be local
        raise UnavailableError(f"host={peer.host!r} is not a global IPv6 address")
    await asyncio.get_running_loop().sock_connect(raw_socket, (peer.host, peer.port))


class NatTraversal:
    def __init__(self, endpoint: Dialer, attachment: RelayAttachment) -> None:
        self._endpoint = endpoint
        self._attachment = attachment
        self._answer_count = 0
        self._direct_retry_times: dict[int, float] = {}  # peers that only a circuit could reach, oldest first
        self._failure_reports: dict[Connection, tuple[Contact, CircuitFailed]] = {}  # of circuits through forwarders

    async def dial_contact(self, contact: Contact) -> Connection:
        """Try the methods that can work for this pair, cheapest first. The caller applies the overall timeout."""
        if contact.reachability != "open":
            return await self._dial_through_relay(contact)
        if contact.relay is None:
            return await self._dial_address(contact)
        dials = self._dial_address, self._dial_through_relay
        try:
            return await call_first_available(dials, lambda dial: dial(contact), RELAY_FALLBACK_DELAY_S, "route")
        except UserError as error:
            raise IncompatiblePeerError(str(error)) from error

    async def _dial_address(self, contact: Contact) -> Connection:
        return await self._endpoint.open_connection((contact.host, contact.port), contact.node_id)

    async def _dial_through_relay(self, contact: Contact) -> Connection:
        own_contact, listen_address = self._attachment.contact, self._endpoint.listen_address
        if contact.node_id == own_contact.node_id and listen_address is not None:
            host = {"": "127.0.0.1", "0.0.0.0": "127.0.0.1", "::": "::1"}.get(listen_address[0], listen_address[0])
            return await self._endpoint.open_connection((host, listen_address[1]), contact.node_id)
        if contact.relay is None or contact.relay.reachability != "open":
            raise UnavailableError(f"reachability={contact.reachability} requires a relay that is open")
        relay = await self._endpoint.connect(contact.relay)
        should_try_direct = self._direct_retry_times.get(contact.node_id, 0.0) <= time.monotonic()
        if should_try_direct and (methods := self._list_direct_methods(contact)):
            try:
                async with asyncio.timeout(DIRECT_ATTEMPT_TIMEOUT_S + 1):
                    return await call_first_available(
                        methods, lambda method: self._dial_directly(relay, contact.node_id, method), NEXT_METHOD_DELAY_S
                    )
            except (UnavailableError, UserError, TimeoutError) as error:
                logger.debug("using a circuit for node %d: %r", contact.node_id, error)
        connection = await self._dial_by_circuit(relay, contact.node_id)
        if should_try_direct:
            self._direct_retry_times[contact.node_id] = time.monotonic() + DIRECT_RETRY_INTERVAL_S
            if len(self._direct_retry_times) > MAX_RELAYED_PEER_COUNT:
                del self._direct_retry_times[next(iter(self._direct_retry_times))]
        return connection

    def handle_close(self, connection: Connection) -> None:
        self._attachment.handle_close(connection)
        report = self._failure_reports.pop(connection, None)
        if report is not None and (connection.has_timed_out or not connection.is_retiring):
            self._endpoint.send(*report)

    def _list_direct_methods(self, contact: Contact) -> list[Method]:
        own_reachability = self._attachment.contact.reachability
        methods: list[Method] = []
        if own_reachability == "open" and self._endpoint.listen_address is not None:
            methods.append("reverse")
        if own_reachability == contact.reachability == "punchable":
            methods.append("punch")
        if find_ipv6_host():
            methods.append("punch_ipv6")
        return methods

    @staticmethod
    async def _request_introduction(relay: Connection, request: RequestIntroduction) -> Introduction:
        introduction = await relay.call(request, Introduction, RELAY_CALL_TIMEOUT_S)
        return msgspec.structs.replace(introduction, node_id=request.node_id)  # the relay is not trusted

    async def _dial_directly(self, relay: Connection, node_id: int, method: Method) -> Connection:
        if method == "reverse":
            return await self._dial_in_reverse(relay, node_id)
        ipv6_host = find_ipv6_host() if method == "punch_ipv6" else ""
        try:
            with prepare_socket(ipv6_host or relay.remote_host, ipv6_host) as raw_socket:
                request = RequestIntroduction(node_id, method, raw_socket.getsockname()[1], ipv6_host)
                await _punch_hole(raw_socket, await self._request_introduction(relay, request))
        except OSError as error:
            raise UnavailableError(f"method={method} failed: {error}") from error
        return await self._endpoint.open_connection(raw_socket, node_id, route="punched")

    async def _dial_in_reverse(self, relay: Connection, node_id: int) -> Connection:
        assert self._endpoint.listen_address is not None
        request = RequestIntroduction(node_id, "reverse", self._endpoint.listen_address[1])
        await self._request_introduction(relay, request)
        # The peer has finished its half of the handshake, but the relay's reply may overtake the last flight.
        while (connection := self._endpoint.get_connection(node_id)) is None:
            await asyncio.sleep(0.02)
        return connection

    async def _dial_by_circuit(self, relay: Connection, node_id: int) -> Connection:
        """After MAX_PAIR_FAILURE_COUNT reports of failed forwarders, the relay carries the circuit itself."""
        for _ in range(MAX_PAIR_FAILURE_COUNT + 1):
            introduction = await self._request_introduction(relay, RequestIntroduction(node_id, "circuit"))
            if introduction.forwarder is None:
                return await self._join_circuit(relay, introduction, is_client=True)
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(FORWARDER_HANDSHAKE_TIMEOUT_S):
                    return await self._join_circuit(relay, introduction, is_client=True)
            relay.send(CircuitFailed(node_id, introduction.forwarder))
        raise UnavailableError(f"{MAX_PAIR_FAILURE_COUNT + 1} forwarders failed")

    async def _join_circuit(self, relay: Connection, peer: Introduction, is_client: bool) -> Connection:
        loop = asyncio.get_running_loop()
        host, port = peer.forwarder or (relay.remote_host, relay.contacts[-1].port)
        try:
            with prepare_socket(host) as raw_socket:
                await loop.sock_connect(raw_socket, (host, port))
                await loop.sock_sendall(raw_socket, CIRCUIT_MAGIC + peer.token)
        except OSError as error:
            raise UnavailableError(f"cannot open a circuit through {host}:{port}: {error}") from error
        connection = await self._endpoint.open_connection(
            raw_socket, peer.node_id, is_client=is_client, route="relayed"
        )
        connection.remote_host = peer.host
        if peer.forwarder is not None:
            connection.retires_after_timeout = True  # a forwarder may be slow on purpose
            self._failure_reports[connection] = relay.contacts[-1], CircuitFailed(peer.node_id, peer.forwarder)
        return connection

    async def answer_introduction(self, relay: Connection, peer: Introduction) -> IntroductionAnswer:
        if not relay.contacts or not self._attachment.is_attached:
            raise ProtocolError(f"node {self._attachment.contact.node_id} is not attached to {relay}")
        if self._answer_count >= MAX_ANSWER_COUNT:
            raise UnavailableError(f"{self._answer_count} introductions are already in progress")
        ipv6_host = find_ipv6_host() if peer.method == "punch_ipv6" else ""
        if peer.method == "punch_ipv6" and not ipv6_host:
            raise UnavailableError("this node has no IPv6 address")
        bound_port: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._answer_count += 1
        self._endpoint.start_task(self._connect_introduced_peer(relay, peer, ipv6_host, bound_port))
        return IntroductionAnswer(await bound_port, ipv6_host)

    async def _connect_introduced_peer(
        self, relay: Connection, peer: Introduction, ipv6_host: str, bound_port: asyncio.Future[int]
    ) -> None:
        """Set bound_port as soon as the dialling node can proceed, then complete the connection."""
        try:
            async with asyncio.timeout(CIRCUIT_TIMEOUT_S if peer.method == "circuit" else DIRECT_ATTEMPT_TIMEOUT_S):
                if peer.method == "reverse":
                    await self._endpoint.open_connection((peer.host, peer.port), peer.node_id)
                    bound_port.set_result(0)
                elif peer.method != "circuit":
                    with prepare_socket(ipv6_host or peer.host, ipv6_host) as raw_socket:
                        bound_port.set_result(raw_socket.getsockname()[1])
                        await _punch_hole(raw_socket, peer)
                    await self._endpoint.open_connection(raw_socket, peer.node_id, is_client=False, route="punched")
                else:
                    bound_port.set_result(0)
                    await self._join_circuit(relay, peer, is_client=False)
        except (UnavailableError, OSError, ValueError) as error:
            logger.debug("method=%s failed for node %d: %r", peer.method, peer.node_id, error)
            if not bound_port.done():
                bound_port.set_exception(UnavailableError(f"method={peer.method} failed: {error!r}"))
        finally:
            self._answer_count -= 1
