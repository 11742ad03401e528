"""Connections with delay, prioritized uplinks, resets and partitions, behind the interface of transport.Endpoint."""

import asyncio
import contextlib
import inspect
from collections import Counter, deque
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from typing import Any, cast

import msgspec

from swarmpipe.protocol.access import AccessList
from swarmpipe.protocol.contact import Contact, Role
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.testbed.emulation.link import EmulatedLink
from swarmpipe.testbed.simulation.scheduler import Machine, Scheduler
from swarmpipe.testbed.simulation.uplink import Call, Uplink
from swarmpipe.transport.access import AccessControl
from swarmpipe.transport.certificates import ANONYMOUS_PEER, Credentials, Peer
from swarmpipe.transport.connection import DEAD_SWEEP_COUNT, DEFAULT_MAX_FRAME_BYTES, STALE_SWEEP_COUNT
from swarmpipe.transport.errors import CallTimeoutError, RefusedError
from swarmpipe.transport.frames import PRIORITY_COUNT, Priority

HANDSHAKE_ROUND_TRIPS = 2
RETRANSMISSION_INTERVAL_S = 0.5
MAX_DELAY_SPIKE_S = 1.5
FRAME_OVERHEAD_BYTES = 100
FIRST_EPHEMERAL_PORT = 10_000


@dataclass(eq=False)
class Partition:
    """Drops what senders send to receivers. A two-way partition is a pair of these."""

    senders: Collection[Machine]
    receivers: Collection[Machine]


@dataclass(kw_only=True)
class Interface:
    """A machine's link. A pair's round trip is the mean of the two."""

    address: str
    uplink: Uplink
    round_trip_s: float
    upload_rate: float  # bytes a second
    tensor_weight: float = 1.0  # as in transport.link.Link
    link: EmulatedLink | None = None


class Network:
    def __init__(self, scheduler: Scheduler, reach_phase: Callable[[str], None]) -> None:
        self.scheduler = scheduler
        self.reach_phase = reach_phase
        self.interfaces: dict[Machine, Interface] = {}
        self.endpoints: dict[Machine, list[SimulatedEndpoint]] = {}  # of each machine's current process
        self.listeners: dict[tuple[str, int], SimulatedEndpoint] = {}
        self.partitions: list[Partition] = []
        self.reset_rate = self.delay_spike_rate = 0.0  # for each frame
        self.message_counts: Counter[str] = Counter()
        self.rejections: list[tuple[Machine, Machine, str]] = []  # sender, receiver, reason

    def is_blocked(self, first: Machine, second: Machine) -> bool:
        return any(first in cut.senders and second in cut.receivers for cut in self.partitions)

    def is_connected(self, first: Machine, second: Machine) -> bool:
        """Return whether both machines run and a request and its reply can pass between them."""
        if self.partitions and (self.is_blocked(first, second) or self.is_blocked(second, first)):
            return False
        return first.is_running and second.is_running

    def remove_endpoints(self, machine: Machine, is_silent: bool) -> None:
        """The kernel closes the sockets of a process that ends, unless the whole machine stops."""
        for endpoint in self.endpoints.pop(machine, ()):
            endpoint.is_silent = is_silent
            endpoint.close_sockets()


class SimulatedConnection:
    """One end of a connection. Frames of one priority arrive in order, and none is lost unless it closes."""

    def __init__(self, local: "SimulatedEndpoint", remote: "SimulatedEndpoint") -> None:
        self.peer = remote.peer
        self.remote_host = remote.interface.address
        self.is_closed = self.is_retiring = False
        self.local = local
        self.other = self
        self.delay_s = (local.interface.round_trip_s + remote.interface.round_trip_s) / 4
        ready_time = local.scheduler.now + 2 * HANDSHAKE_ROUND_TRIPS * self.delay_s
        self._departure_times = [ready_time] * PRIORITY_COUNT
        self._calls: dict[asyncio.Future[bytes], None] = {}
        self._is_accepted = False
        self._unacknowledged: deque[tuple[Callable[..., None], tuple[Any, ...]]] = deque()
        self._stall_time = 0.0

    def __repr__(self) -> str:
        return f"{self.peer.role} {self.peer.node_id} at {self.remote_host}"

    @property
    def is_stale(self) -> bool:
        return bool(self._unacknowledged) and self.local.scheduler.now > self._stall_time + STALE_SWEEP_COUNT

    def send(self, message: msgspec.Struct, priority: Priority = Priority.CONTROL) -> None:
        with contextlib.suppress(UnavailableError):
            self._send_request(message, None, priority)

    async def call(
        self, message: msgspec.Struct, reply_type: type, timeout_s: float, priority: Priority = Priority.CONTROL
    ) -> Any:
        process, name = self.local.process, type(message).__name__
        future = process.create_future()
        self._send_request(message, future, priority, timeout_s)
        self._calls[future] = None
        timer = process.call_later(timeout_s, self._expire_call, future, name, timeout_s)
        try:
            return decode(await future, reply_type)
        except ProtocolError as error:
            raise UnavailableError(f"{name} to {self} failed: {error}") from error
        finally:
            timer.cancel()
            del self._calls[future], future

    def close(self, reason: str = "closed locally") -> None:
        if not self.is_closed:
            self._transmit(Priority.CONTROL, 0.0, self.other._receive_close, "the peer closed it")
            self._receive_close(reason)

    def accept(self) -> None:
        self._is_accepted = True
        self.local.add_connection(self)

    def _expire_call(self, future: asyncio.Future[bytes], name: str, timeout_s: float) -> None:
        if not future.done():
            future.set_exception(CallTimeoutError(f"{name} to {self} timed out after {timeout_s:.3g} s"))

    def _send_request(
        self, message: msgspec.Struct, future: asyncio.Future[bytes] | None, priority: int, timeout_s: float = 1e9
    ) -> None:
        local, name, body = self.local, type(message).__name__, encode(message)
        if self.is_closed or len(body) > DEFAULT_MAX_FRAME_BYTES:
            raise UnavailableError(f"cannot send {name} to {self}")
        local.network.message_counts[name] += 1
        if local.interface.uplink.get_backlog_s(priority) < timeout_s:  # otherwise it is cancelled
            duration_s = local.count_frame(name, message, body)
            self._transmit(priority, duration_s, self.other._receive_request, name, body, future, call=future)

    def _transmit(
        self,
        priority: int,
        duration_s: float,
        receive: Callable[..., None],
        *arguments: Any,
        call: Call = None,
    ) -> None:
        network, scheduler = self.local.network, self.local.scheduler
        now, sample = scheduler.now, scheduler.random.random
        if network.reset_rate and sample() < network.reset_rate:
            for end in (self, self.other):
                end.local.process.call_later(sample() * MAX_DELAY_SPIKE_S, end._receive_close, "reset")
            self._departure_times = [now + 2 * MAX_DELAY_SPIKE_S] * PRIORITY_COUNT
        if network.delay_spike_rate and sample() < network.delay_spike_rate:
            end_time = now + sample() * MAX_DELAY_SPIKE_S
            self._departure_times = [max(time, end_time) for time in self._departure_times]

        def depart(departure_time: float) -> None:
            self.local.upload_busy_s += duration_s if priority < Priority.BULK else 0.0
            departure_time = self._departure_times[priority] = max(
                departure_time, self._departure_times[priority] + 1e-7
            )
            delay_s = departure_time + self.delay_s - scheduler.now
            scheduler.environment.call_later(delay_s, self._deliver_frame, receive, arguments)

        self.local.interface.uplink.submit_frame(priority, duration_s, depart, call, self)

    def _deliver_frame(self, receive: Callable[..., None], arguments: tuple[Any, ...]) -> None:
        if self._unacknowledged or not self._try_delivery(receive, arguments):
            self._unacknowledged.append((receive, arguments))
            if len(self._unacknowledged) == 1:
                self._stall_time = self.local.scheduler.now
                self.local.scheduler.environment.call_later(RETRANSMISSION_INTERVAL_S, self._retransmit_frames)

    def _try_delivery(self, receive: Callable[..., None], arguments: tuple[Any, ...]) -> bool:
        """Return False if no acknowledgement and no reset returns."""
        local, remote, network = self.local, self.other.local, self.local.network
        if network.partitions and network.is_blocked(local.process.machine, remote.process.machine):
            return False
        if remote.is_silent and remote.process.machine.process is None:
            return False
        if remote.is_closed or self.other.is_closed:
            local.process.call_later(self.delay_s, self._receive_close, "reset by the peer")
        else:
            remote.process.call_later(0.0, receive, *arguments)
        return True

    def _retransmit_frames(self) -> None:
        while self._unacknowledged and self._try_delivery(*self._unacknowledged[0]):
            self._unacknowledged.popleft()
        scheduler = self.local.scheduler
        if self._unacknowledged and scheduler.now < self._stall_time + DEAD_SWEEP_COUNT:
            scheduler.environment.call_later(RETRANSMISSION_INTERVAL_S, self._retransmit_frames)
        elif self._unacknowledged:
            self.local.process.call_soon(self._receive_close, f"no byte arrived for {DEAD_SWEEP_COUNT} s")

    def _receive_close(self, reason: str) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        for future in self._calls:
            if not future.done():
                future.set_exception(UnavailableError(f"the connection to {self} closed: {reason}"))
        if self._is_accepted:
            self.local.process.call_soon(self.local.remove_connection, self)

    def _receive_reply(self, future: asyncio.Future[bytes], body: bytes, refusal: str | None) -> None:
        self.local.received_byte_count += len(body)
        if future.done():
            return
        if refusal is None:
            future.set_result(body)
        else:
            future.set_exception(RefusedError(f"{self} refused the request: {refusal}"))

    def _receive_request(self, name: str, body: bytes, future: asyncio.Future[bytes] | None) -> None:
        local = self.local
        if self.is_closed:
            return
        if not self._is_accepted:
            self.accept()
        message_type, handler, roles, priority = local.registrations.get(name, (None, None, (), None))

        def send_reply(reply: object, error: BaseException | None = None) -> None:
            if isinstance(error, ProtocolError):
                local.reject_message(self, f"{name}: {error}")
            if error and not isinstance(error, ProtocolError | UnavailableError | OSError):
                local.process.machine.handle_crash(error)
            elif future is not None and not self.is_closed:
                data, refusal = encode(reply), str(error) if error else None
                reply_priority = Priority.CONTROL if error else priority(message) if callable(priority) else priority
                duration_s = local.count_frame(name, reply, data)
                self._transmit(reply_priority, duration_s, self.other._receive_reply, future, data, refusal)

        def finish_task(task: asyncio.Task[object]) -> None:
            if not task.cancelled():
                send_reply(None, task.exception()) if task.exception() else send_reply(task.result())

        try:
            if handler is None:
                raise UnavailableError(f"no handler is registered for {name}")
            if reason := local.access.find_exclusion(self.peer, name):
                raise UnavailableError(reason)
            if self.peer.role not in roles:
                raise ProtocolError(f"role={self.peer.role} may not send {name}")
            local.network.reach_phase(name)
            message: Any = decode(body, cast(type, message_type))
            reply = handler(self, message)
        except Exception as error:
            return send_reply(None, error)
        if inspect.isawaitable(reply):
            return asyncio.ensure_future(reply).add_done_callback(finish_task)
        return send_reply(reply)


class SimulatedEndpoint:
    """Messages are encoded and decoded as on the wire, and a contact's address decides who receives them."""

    relayed_byte_count = rejection_count = max_connections = 0
    upload_busy_s = 0.0

    def __init__(self, network: Network, credentials: Credentials | None) -> None:
        self.network = network
        self.scheduler = network.scheduler
        self.process = network.scheduler.current
        self.interface = network.interfaces[self.process.machine]
        self.credentials = credentials
        self.peer = credentials.peer if credentials else ANONYMOUS_PEER
        self.on_close: Callable[[SimulatedConnection], None] | None = None
        self.registrations: dict[str, tuple[Any, Any, Collection[Role], Any]] = {}
        self.access = AccessControl()
        self.sent_bytes: Counter[str] = Counter()
        self.received_byte_count = 0  # of replies, which is how downloads arrive
        self.is_closed = self.is_silent = False
        self._on_rejection: Callable[[Peer, str], None] | None = None
        self._connections: dict[int, list[SimulatedConnection]] = {}  # by node id; the preferred one is last
        network.endpoints.setdefault(self.process.machine, []).append(self)

    def count_frame(self, name: str, message: object, body: bytes) -> float:
        """Return the seconds for which the frame occupies the uplink."""
        link = self.interface.link
        byte_count = len(body) + (
            link.count_extra_bytes(message) if link and isinstance(message, msgspec.Struct) else 0
        )
        self.sent_bytes[name] += round(byte_count)
        return (byte_count + FRAME_OVERHEAD_BYTES) / self.interface.upload_rate

    def raise_frame_limit(self, byte_count: int) -> None:
        assert byte_count <= DEFAULT_MAX_FRAME_BYTES, "the simulator has only the default frame limit"

    def set_access_list(self, access_list: AccessList) -> bool:
        assert not access_list.key_generations, "the simulator does not rotate keys"
        return self.access.update_list(access_list)

    def reject_message(self, connection: SimulatedConnection, reason: str) -> None:
        self.rejection_count += 1
        self.network.rejections.append((connection.other.local.process.machine, self.process.machine, reason))
        if self._on_rejection:
            self._on_rejection(connection.peer, reason)

    def add_connection(self, connection: SimulatedConnection) -> None:
        siblings = self._connections.setdefault(connection.peer.node_id, [])
        for sibling in siblings if connection.peer.role not in ("anonymous", "admin") else ():
            if sibling.is_stale or sibling.other.local is not connection.other.local:
                sibling.close("superseded by a new connection")
        siblings.append(connection)

    def remove_connection(self, connection: SimulatedConnection) -> None:
        self._connections[connection.peer.node_id].remove(connection)
        if self.on_close:
            self.on_close(connection)

    def close_sockets(self) -> None:
        self.is_closed, self.on_close = True, None
        for siblings in () if self.is_silent else self._connections.values():
            for connection in siblings:
                connection.close("the endpoint closed")

    def dial_address(self, host: str, port: int) -> SimulatedConnection:
        remote = self.network.listeners.get((host, port))
        if self.is_closed or remote is None or (remote.is_closed and not remote.is_silent):
            raise UnavailableError(f"cannot connect to {host}:{port}")
        local_end, remote_end = SimulatedConnection(self, remote), SimulatedConnection(remote, self)
        local_end.other, remote_end.other = remote_end, local_end
        local_end.accept()
        return local_end

    def _find_connection(self, contact: Contact) -> SimulatedConnection:
        if connection := self.get_connection(contact.node_id):
            return connection
        remote = self.network.listeners.get((contact.host, contact.port))
        if remote is None or remote.peer.node_id != contact.node_id:
            raise UnavailableError(f"cannot connect to node {contact.node_id} at {contact.host}:{contact.port}")
        return self.dial_address(contact.host, contact.port)

    # The interface of transport.Endpoint

    def get_upload_rate(self) -> float:
        return self.interface.upload_rate / self.interface.tensor_weight

    def set_averaging_first(self, is_first: bool) -> None:
        self.interface.uplink.set_averaging_first(is_first)

    def get_upload_busy_s(self) -> float:
        return self.upload_busy_s

    def get_upload_backlog_s(self, priority: Priority = Priority.TENSOR) -> float:
        return self.interface.uplink.get_backlog_s(priority)

    def get_connection(self, node_id: int) -> SimulatedConnection | None:
        for connection in reversed(self._connections.get(node_id, ())):
            if not (connection.is_closed or connection.is_stale):
                return connection
        return None

    def list_unread_workers(self) -> list[int]:
        return []

    def register(
        self, message_type: type, handler: Any, roles: Collection[Role], reply_priority: Any = Priority.CONTROL
    ) -> None:
        self.registrations[message_type.__name__] = message_type, handler, roles, reply_priority

    async def watch_handlers(self, on_rejection: Callable[[Peer, str], None] | None = None) -> None:
        """A handler's internal error goes to Machine.handle_crash."""
        self._on_rejection = on_rejection
        await asyncio.Event().wait()

    async def listen(self, host: str, port: int, protocol_factory: object = None) -> int:
        port = port or FIRST_EPHEMERAL_PORT + len(self.network.listeners)
        self.network.listeners[self.interface.address, port] = self
        return port

    async def discover_contact(self, listen_port: int, relays: Sequence[Contact], advertised_host: str) -> Contact:
        return Contact(self.peer.node_id, advertised_host, listen_port)

    async def connect(self, contact: Contact, timeout_s: float = 0.0) -> SimulatedConnection:
        try:
            return self._find_connection(contact)
        except UnavailableError:
            await asyncio.sleep(self.interface.round_trip_s)
            raise

    async def call(
        self,
        contact: Contact,
        message: msgspec.Struct,
        reply_type: type,
        timeout_s: float,
        priority: Priority = Priority.CONTROL,
    ) -> Any:
        connection = self.get_connection(contact.node_id) or await self.connect(contact)
        return await connection.call(message, reply_type, timeout_s, priority)

    def send(self, contact: Contact, message: msgspec.Struct, priority: Priority = Priority.CONTROL) -> None:
        with contextlib.suppress(UnavailableError):
            self._find_connection(contact).send(message, priority)

    async def close(self) -> None:
        self.close_sockets()


async def call_anonymously(
    network: Network, host: str, port: int, _: bytes, message: Any, reply_type: type, timeout_s: float, link: object
) -> tuple[Any, bytes]:
    """Replaces transport.anonymous.call_anonymously."""
    endpoint = SimulatedEndpoint(network, None)
    await asyncio.sleep(endpoint.interface.round_trip_s)
    try:
        connection = endpoint.dial_address(host, port)
        credentials = connection.other.local.credentials
        assert credentials is not None
        return await connection.call(message, reply_type, timeout_s), credentials.authority_pem
    finally:
        endpoint.close_sockets()
