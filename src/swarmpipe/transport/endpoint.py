"""A node's listening socket, handlers and pooled connections."""

import asyncio
import contextlib
import functools
import inspect
import logging
import os
import socket
import ssl
import sys
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Coroutine, Hashable, Sequence
from typing import TypeVar

import msgspec

from swarmpipe.protocol.access import AccessList
from swarmpipe.protocol.contact import FIRST_WORKER_ID, Contact, Role
from swarmpipe.runtime.errors import ProtocolError, UnavailableError, UserError
from swarmpipe.transport.anonymous import AuthorityCertificate, GetAuthority
from swarmpipe.transport.attachment import RelayAttachment
from swarmpipe.transport.certificates import ANONYMOUS_PEER, Credentials, Peer
from swarmpipe.transport.circuits import CircuitSwitch
from swarmpipe.transport.connection import DEFAULT_MAX_FRAME_BYTES, Connection, NodeState, Registration
from swarmpipe.transport.errors import CallTimeoutError, RefusedError
from swarmpipe.transport.frames import Priority, Signal, encode_signal
from swarmpipe.transport.handshake import HandshakeCallback, open_stream
from swarmpipe.transport.input_scheduler import create_input_schedulers
from swarmpipe.transport.link import Link, WireCounter, convert_mbps
from swarmpipe.transport.pool import ConnectionPool
from swarmpipe.transport.relay_messages import Introduction, OpenCircuit
from swarmpipe.transport.scheduler import Scheduler
from swarmpipe.transport.stream import Route, Stream
from swarmpipe.transport.subflow_dialer import AddSubflows, SubflowDialer
from swarmpipe.transport.traversal import NatTraversal
from swarmpipe.transport.uplink_control import control_uplink

__all__ = ["Connection", "Endpoint", "Priority"]

logger = logging.getLogger(__name__)

Message = TypeVar("Message", bound=msgspec.Struct)
Reply = TypeVar("Reply")
DialWaiters = list[asyncio.Future[Connection] | tuple[msgspec.Struct, Priority]]  # callers and one-way messages

SWEEP_INTERVAL_S = 1.0
DIAL_TIMEOUT_S = 10.0
HANDSHAKE_TIMEOUT_S = 15.0
MAX_HANDSHAKE_COUNT = 8192  # Idle sockets must not take a coordinator's file descriptors.
HANDSHAKE_EVICTION_DIVISOR = 64
CLOSE_TIMEOUT_S = 1.0
LISTEN_BACKLOG = 4096
ACCEPT_BATCH_COUNT = 128
MAX_WAITING_MESSAGE_COUNT = 1024  # one-way messages to a peer that is being dialled
FORWARDING_UPLINK_SHARE = 1 / 3
MAX_FORWARDED_CIRCUIT_COUNT = 256


def select_listen_port(host: str, port: int) -> int:
    """host="" listens on IPv4 and IPv6, to which port=0 would give different ports."""
    if host or port or not socket.has_dualstack_ipv6():
        return port
    with socket.create_server(("", 0), family=socket.AF_INET6, dualstack_ipv6=True) as probe:
        return int(probe.getsockname()[1])


class Endpoint:
    def __init__(
        self,
        credentials: Credentials,
        *,
        link: Link | None = None,
        upload_mbps: float | None = None,
        max_frame_bytes: int = DEFAULT_MAX_FRAME_BYTES,
        max_connections: int = 512,
        maps_port: bool = False,
        forwards_traffic: bool = False,
    ) -> None:
        """With forwards_traffic, a relay may give this node other nodes' circuits while it is open."""
        self.credentials = credentials
        self.on_close: Callable[[Connection], None] | None = None
        self.listen_address: tuple[str, int] | None = None
        self._link = link
        self.max_connections = max_connections
        self._node = NodeState(Scheduler(link, None), max_frame_bytes)
        self._pool = ConnectionPool(credentials.peer.node_id, max_connections)
        self._subflows = SubflowDialer(self._node, max_connections)
        self._session_id = os.urandom(8)
        self._server: asyncio.Server | None = None
        self._listening_sockets: Sequence[socket.socket] = ()
        self._sweep_timer: asyncio.TimerHandle | None = None
        self._inbound_handshakes: dict[Stream, None] = {}
        self.input_schedulers = create_input_schedulers()
        self._dials: dict[Contact, DialWaiters] = {}
        self._is_closed = False
        self.access = self._node.access
        self.wire_counter = WireCounter()
        self._attachment = RelayAttachment(self, credentials.peer.node_id, maps_port, forwards_traffic)
        self._traversal = NatTraversal(self, self._attachment)
        self.switch: CircuitSwitch | None = None
        if forwards_traffic:
            switch = self.switch = CircuitSwitch(
                self.accept_stream,
                self.input_schedulers["worker"],
                MAX_FORWARDED_CIRCUIT_COUNT,
                lambda: FORWARDING_UPLINK_SHARE * self.get_upload_rate(),
                self._count_forwarded_bytes,
            )
            self.register(OpenCircuit, lambda _, request: switch.open_circuit(request.node_ids), ["relay"])
        self.register(Introduction, self._traversal.answer_introduction, ["relay"])
        self.register(AddSubflows, self._subflows.handle_request, ["worker", "referee", "coordinator"])
        self.set_upload_mbps(upload_mbps)
        self.register(GetAuthority, lambda *_: AuthorityCertificate(credentials.authority_pem), ["anonymous"])

    @property
    def sent_bytes(self) -> Counter[str]:
        """Encoded bytes by message class name. A reply counts under its request."""
        return self._node.sent_bytes

    @property
    def received_byte_count(self) -> int:
        return self._node.received_byte_count

    @property
    def relayed_byte_count(self) -> int:
        """Bytes that this node has sent through relays, updated once a second."""
        return self._node.relayed_byte_count

    @property
    def dropped_message_count(self) -> int:
        return self._node.dropped_message_count

    @property
    def rejection_count(self) -> int:
        """Received messages that were malformed, unauthorized or refused by their handler with ProtocolError."""
        return self._node.rejection_count

    @property
    def connection_count(self) -> int:
        return len(self._node.connections)

    def get_upload_rate(self) -> float:
        return self._node.scheduler.get_upload_rate()

    def get_upload_busy_s(self) -> float:
        return self._node.scheduler.busy_s

    def get_upload_backlog_s(self, priority: Priority = Priority.TENSOR) -> float:
        return self._node.scheduler.get_backlog_s(priority)

    def set_upload_mbps(self, upload_mbps: float | None) -> None:
        if upload_mbps is not None and not upload_mbps > 0:
            raise UserError(f"upload_mbps={upload_mbps} must be positive")
        self._node.scheduler.cap = convert_mbps(upload_mbps)

    def set_averaging_first(self, is_first: bool) -> None:
        """Let the frames of Priority.AVERAGING overtake those of URGENT_TENSOR, including the queued ones."""
        self._node.scheduler.set_averaging_first(is_first)

    def raise_frame_limit(self, byte_count: int) -> None:
        """Send and accept frames of byte_count bytes, on open connections too. The memory limits grow with it."""
        self._node.max_frame_bytes = max(self._node.max_frame_bytes, byte_count)

    def set_access_list(self, access_list: AccessList) -> bool:
        """Return whether access_list is newer than the current one. It then applies to open connections too."""
        if is_newer := self.access.update_list(access_list):
            for connection in list(self._node.connections):
                if reason := self.access.find_retirement(connection.peer):
                    connection.close(reason)
        return is_newer

    def get_connection(self, node_id: int) -> Connection | None:
        """Return a working connection to node_id, in either direction, without dialling."""
        return self._pool.get_connection(node_id)

    def list_unread_workers(self) -> list[Hashable]:
        """Return the node ids of the workers whose received bytes wait for this process."""
        return self.input_schedulers["worker"].list_waiting_peers()

    def register(
        self,
        message_type: type[Message],
        handler: Callable[[Connection, Message], Awaitable[object] | object],
        roles: Collection[Role],
        reply_priority: Priority | Callable[[Message], Priority] = Priority.CONTROL,
    ) -> None:
        name = message_type.__name__
        previous = self._node.registrations.get(name.encode())
        if previous is not None and previous.message_type is not message_type:
            raise ValueError(f"{message_type} and {previous.message_type} have the same name on the wire")
        is_async = inspect.iscoroutinefunction(handler)
        registration = Registration(name, message_type, handler, is_async, frozenset(roles), reply_priority)
        self._node.registrations[name.encode()] = registration

    async def watch_handlers(self, on_rejection: Callable[[Peer, str], None] | None = None) -> None:
        """Pass each rejected message's sender and reason to on_rejection. Raise the first internal error of a handler.

        Every long-running process runs this as a service, so that a violated invariant terminates it.
        """
        self._node.on_rejection = on_rejection
        await self._node.has_handler_error.wait()
        assert self._node.handler_error is not None
        raise self._node.handler_error

    async def listen(self, host: str, port: int) -> int:
        """Return the bound port."""
        try:
            self._server = await asyncio.get_running_loop().create_server(
                self._accept_socket, host, select_listen_port(host, port), backlog=LISTEN_BACKLOG
            )
        except (OSError, OverflowError) as error:
            raise UserError(f"cannot listen on {host}:{port}: {error}") from error
        bound_port: int = self._server.sockets[0].getsockname()[1]
        self.listen_address = (host, bound_port)
        self._listening_sockets = self._server.sockets
        self._start_timers()
        return bound_port

    def _accept_socket(self) -> asyncio.Protocol:
        if sys.platform != "win32":
            asyncio.get_running_loop().call_soon(self._accept_backlog)
        return self._create_protocol()

    def _create_protocol(self) -> asyncio.Protocol:
        return self.switch.create_protocol() if self.switch else self.accept_stream()

    def _accept_backlog(self) -> None:
        """uvloop accepts one socket in each iteration, so a busy node would accept only those that have timed out."""

        async def adopt_socket(raw_socket: socket.socket) -> None:
            with contextlib.suppress(OSError):
                await asyncio.get_running_loop().connect_accepted_socket(self._create_protocol, raw_socket)

        for listener in () if self._is_closed else self._listening_sockets:
            with contextlib.suppress(OSError), listener.dup() as duplicate:  # BlockingIOError ends the backlog.
                duplicate.setblocking(False)
                for _ in range(ACCEPT_BATCH_COUNT):
                    self.start_task(adopt_socket(duplicate.accept()[0]))

    async def _reopen_listener(self) -> None:
        """On Windows, asyncio closes the listening socket when one inbound connection is aborted."""
        assert self._server is not None and self.listen_address is not None
        self._server.close()
        with contextlib.suppress(UserError):
            await self.listen(*self.listen_address)

    async def connect(self, contact: Contact, timeout_s: float = DIAL_TIMEOUT_S) -> Connection:
        connection = self._pool.find_connection(contact)
        if connection is not None:
            return connection
        waiter: asyncio.Future[Connection] = asyncio.get_running_loop().create_future()
        self._join_dial(contact).append(waiter)
        try:
            async with asyncio.timeout(timeout_s):
                return await waiter
        except TimeoutError:
            raise CallTimeoutError(f"{_describe_contact(contact)} did not answer within {timeout_s:.3g} s") from None

    async def call(
        self,
        contact: Contact,
        message: msgspec.Struct,
        reply_type: type[Reply],
        timeout_s: float,
        priority: Priority = Priority.CONTROL,
    ) -> Reply:
        """timeout_s includes the dial."""
        connection = self._pool.find_connection(contact)
        if connection is None:
            deadline = time.monotonic() + timeout_s
            connection = await self.connect(contact, timeout_s)
            timeout_s = max(0.0, deadline - time.monotonic())
        return await connection.call(message, reply_type, timeout_s, priority)

    def send(self, contact: Contact, message: msgspec.Struct, priority: Priority = Priority.CONTROL) -> None:
        connection = self._pool.find_connection(contact)
        if connection is not None:
            connection.send(message, priority)
        elif not self._is_closed and len(waiters := self._join_dial(contact)) < MAX_WAITING_MESSAGE_COUNT:
            waiters.append((message, priority))
        else:
            self._node.dropped_message_count += 1

    async def discover_contact(self, listen_port: int, relays: Sequence[Contact], advertised_host: str) -> Contact:
        """Return how peers reach this node. A node behind NAT stays attached to the relay in the result."""
        return await self._attachment.discover_contact(listen_port, relays, advertised_host)

    async def close(self) -> None:
        """Give queued frames CLOSE_TIMEOUT_S to leave, then close every connection and cancel the handlers."""
        self._is_closed = True
        self.on_close = None
        if self._server is not None:
            self._server.close()
        if self.switch is not None:
            self.switch.close()
        deadline = time.monotonic() + CLOSE_TIMEOUT_S
        while self._node.scheduler.queued_bytes and time.monotonic() < deadline:
            await asyncio.sleep(0.01)
        if self._sweep_timer is not None:
            self._sweep_timer.cancel()
        for stream in list(self._inbound_handshakes):
            stream.close("the endpoint closed")
        for connection in list(self._node.connections):
            connection.close("the endpoint closed")
        await asyncio.sleep(0)  # tasks that were just created must start before they can be cancelled cleanly
        tasks = self._node.tasks - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        if self._link is not None:
            await self._link.wait_until_flushed(CLOSE_TIMEOUT_S)

    # Building blocks of dialling, shared with NAT traversal and the relay

    def accept_stream(self) -> Stream:
        stream = self._create_stream(False, self._finish_inbound_handshake)
        stream.accept_subflow = self._subflows.accept_subflow
        stream.input_queue.scheduler = self.input_schedulers["anonymous"]
        if len(self._inbound_handshakes) >= min(self.max_connections + 64, MAX_HANDSHAKE_COUNT):
            self._evict_handshakes()
        self._inbound_handshakes[stream] = None
        return stream

    async def open_connection(
        self, target: tuple[str, int] | socket.socket, node_id: int, *, is_client: bool = True, route: Route = "dialled"
    ) -> Connection:
        """Authenticate node_id at an address or on a connected socket that it takes over, and pool the result.

        Has no timeout.
        """

        def create_connection(stream: Stream) -> Connection:
            stream.route = route
            return self._add_connection(stream)

        def create_stream(on_handshake: HandshakeCallback) -> Stream:
            stream = self._create_stream(is_client, on_handshake)
            stream.expected_node_id = node_id
            self._assign_budget(stream, node_id, "worker" if node_id >= FIRST_WORKER_ID else "coordinator")
            return stream

        return await open_stream(target, create_stream, create_connection)

    def start_task(self, coroutine: Coroutine[object, object, None]) -> asyncio.Task[None]:
        """Run coroutine until it returns or the endpoint closes."""
        return self._node.start_task(coroutine)

    @functools.cached_property
    def _client_context(self) -> ssl.SSLContext:
        return self.credentials.create_context(is_server=False)

    @functools.cached_property
    def _server_context(self) -> ssl.SSLContext:
        return self.credentials.create_context(is_server=True)

    def _start_timers(self) -> None:
        if self._sweep_timer is None:
            self._sweep_timer = asyncio.get_running_loop().call_later(SWEEP_INTERVAL_S, self._run_sweep)
            if self._link is None and self.credentials.peer.role == "worker":
                self._node.start_task(control_uplink(self._node, self._subflows))

    def _create_stream(self, is_client: bool, on_handshake: HandshakeCallback) -> Stream:
        self._start_timers()
        context = self._client_context if is_client else self._server_context
        stream = Stream(
            context, is_client, self._session_id, self._link, self._node.scheduler.reserve_uplink, on_handshake
        )
        stream.wire_counter, stream.reserve_overhead = self.wire_counter, self._node.scheduler.reserve_overhead
        return stream

    def _assign_budget(self, stream: Stream, node_id: int, role: Role) -> None:
        stream.input_queue.scheduler, stream.input_queue.peer_key = self.input_schedulers[role], node_id

    def _evict_handshakes(self) -> None:
        """Close the oldest handshakes of the networks that have the most. A batch amortizes the sorting."""
        counts = Counter(stream.input_queue.peer_key for stream in self._inbound_handshakes)
        streams = sorted(self._inbound_handshakes, key=lambda stream: -counts[stream.input_queue.peer_key])
        for stream in streams[: len(streams) // HANDSHAKE_EVICTION_DIVISOR]:
            stream.close("too many handshakes are in progress")

    def _finish_inbound_handshake(self, stream: Stream, error: UnavailableError | None) -> None:
        self._inbound_handshakes.pop(stream, None)
        if error is not None:
            logger.debug("an inbound handshake failed: %s", error)
            return
        try:
            self._add_connection(stream)
        except UnavailableError as rejection:
            stream.close(str(rejection))

    def _add_connection(self, stream: Stream) -> Connection:
        if self._is_closed:
            raise UnavailableError("the endpoint closed")
        try:
            peer = stream.peer
        except ProtocolError as error:
            raise UnavailableError(str(error)) from error
        if reason := self.access.find_retirement(peer):
            stream.write_immediately(stream.encrypt(encode_signal(Signal.FAIL, reason.encode())))
            raise UnavailableError(reason)
        if peer is not ANONYMOUS_PEER:
            self._assign_budget(stream, peer.node_id, peer.role)
        connection = Connection(self._node, stream, peer, self._handle_close)
        self._pool.add_connection(connection)
        # A connection from the peer also satisfies those who wait for a dial to it.
        if stream.expected_node_id is None:
            for contact in [contact for contact in self._dials if contact.node_id == peer.node_id]:
                self._release_waiters(contact, connection)
        return connection

    def _handle_close(self, connection: Connection) -> None:
        self._pool.remove_connection(connection)
        self._traversal.handle_close(connection)
        if self.on_close is not None:
            self.on_close(connection)

    def _join_dial(self, contact: Contact) -> DialWaiters:
        if self._is_closed:
            raise UnavailableError("the endpoint closed")
        if contact not in self._dials:
            self._dials[contact] = []
            self.start_task(self._run_dial(contact))
        return self._dials[contact]

    async def _run_dial(self, contact: Contact) -> None:
        previous = self._pool.get_connection(contact.node_id)
        outcome: Connection | UnavailableError = UnavailableError("the endpoint closed")
        try:
            async with asyncio.timeout(DIAL_TIMEOUT_S):
                outcome = await self._traversal.dial_contact(contact)
            if previous is not None and previous is not outcome and previous.contacts:
                # The address has changed. The old one may still circulate, and must not cause another dial.
                outcome.contacts = previous.contacts
                previous.retire()
        except TimeoutError:
            outcome = CallTimeoutError(f"{_describe_contact(contact)} did not answer within {DIAL_TIMEOUT_S:.3g} s")
        except UnavailableError as error:
            # Only a relay can refuse a dial, and a RefusedError would tell the caller that contact has answered.
            error_type = UnavailableError if isinstance(error, RefusedError) else type(error)
            outcome = error_type(f"cannot connect to {_describe_contact(contact)}: {error}")
        finally:
            if isinstance(outcome, UnavailableError):
                outcome = self._pool.get_connection(contact.node_id) or outcome
            self._release_waiters(contact, outcome)
            del self._dials[contact]

    def _release_waiters(self, contact: Contact, outcome: Connection | UnavailableError) -> None:
        waiters, self._dials[contact] = self._dials[contact], []
        if isinstance(outcome, Connection):
            self._pool.add_contact(outcome, contact)
        for waiter in waiters:
            if isinstance(waiter, tuple):
                if isinstance(outcome, Connection):
                    outcome.send(*waiter)
                else:
                    self._node.dropped_message_count += 1
            elif waiter.done():
                continue
            elif isinstance(outcome, Connection):
                waiter.set_result(outcome)
            else:
                waiter.set_exception(type(outcome)(*outcome.args))

    def _count_forwarded_bytes(self, byte_count: int) -> None:
        self._node.scheduler.reserve_uplink(byte_count)
        self._node.sent_bytes["Forwarded"] += byte_count
        self._node.received_byte_count += byte_count
        for _ in range(2):  # in and out
            self.wire_counter.count_transfer(byte_count)

    def _run_sweep(self) -> None:
        self._sweep_timer = asyncio.get_running_loop().call_later(SWEEP_INTERVAL_S, self._run_sweep)
        deadline = time.monotonic() - HANDSHAKE_TIMEOUT_S
        for stream in [stream for stream in self._inbound_handshakes if stream.created_at < deadline]:
            stream.close(f"the handshake took more than {HANDSHAKE_TIMEOUT_S:.0f} s")
        if not self._is_closed and any(listener.fileno() < 0 for listener in self._listening_sockets):
            self.start_task(self._reopen_listener())
        self._pool.sweep_connections()
        for scheduler in set(self.input_schedulers.values()):
            scheduler.remove_idle_peers()
        self._node.scheduler.update_rate_estimate()


def _describe_contact(contact: Contact) -> str:
    return f"node {contact.node_id} at {contact.host}:{contact.port}"
