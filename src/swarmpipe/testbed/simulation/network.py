"""A network that delays, reorders, duplicates, drops and partitions, behind the interface of transport.Endpoint."""

import asyncio
import inspect
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import Any

import msgspec

from swarmpipe.protocol.contact import Contact, Role
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.testbed.simulation.scheduler import Machine, Process, Scheduler
from swarmpipe.transport.certificates import Peer

MAX_RESET_DELAY_S = 4.0
MAX_REORDER_DELAY_S = 1.5


@dataclass(eq=False)
class Partition:
    """Drops what senders send to receivers. A two-way partition is a pair of these."""

    senders: Collection[Machine]
    receivers: Collection[Machine]


class Network:
    def __init__(self, scheduler: Scheduler, reach_phase: Callable[[str], None]) -> None:
        self.scheduler = scheduler
        self.reach_phase = reach_phase
        self.endpoints: dict[int, SimulatedEndpoint] = {}  # of each node's latest process
        self.partitions: list[Partition] = []
        self.loss_rate = self.duplicate_rate = self.reorder_rate = 0.0
        self.message_counts: Counter[str] = Counter()

    def is_blocked(self, sender: Machine, receiver: Machine) -> bool:
        return any(sender in cut.senders and receiver in cut.receivers for cut in self.partitions)

    def is_connected(self, first: Machine, second: Machine) -> bool:
        """Return whether both machines run and a request and its reply can pass between them."""
        if self.partitions and (self.is_blocked(first, second) or self.is_blocked(second, first)):
            return False
        return first.is_running and second.is_running

    def transmit(self, sender: Process, receiver: Process, function: Callable[..., object], *arguments: Any) -> bool:
        """Call function in the receiver after the link's delay. Return False if the message is dropped."""
        sample = self.scheduler.random.random
        if sample() < self.loss_rate or (self.partitions and self.is_blocked(sender.machine, receiver.machine)):
            return False
        delay_s = (sender.machine.round_trip_s + receiver.machine.round_trip_s) / 4
        for _ in range(1 + (sample() < self.duplicate_rate)):
            extra_s = sample() * MAX_REORDER_DELAY_S if sample() < self.reorder_rate else 0.0
            receiver.call_later(delay_s + extra_s, function, *arguments)
        return True


class SimulatedConnection:
    def __init__(self, local: "SimulatedEndpoint", remote: "SimulatedEndpoint") -> None:
        self.peer = remote.peer
        self.remote = remote
        self.remote_host = remote.process.machine.name
        self.is_retiring = False
        self._local = local

    def send(self, message: msgspec.Struct, priority: int = 0) -> None:
        self._local.send_request(self.remote, message, None)


class SimulatedEndpoint:
    """Messages are encoded and decoded as on the wire. A dropped message later closes its connection, as with TCP."""

    def __init__(self, network: Network, peer: Peer) -> None:
        self.peer = peer
        self.process = network.scheduler.current
        self.on_close: Callable[[SimulatedConnection], None] | None = None
        self._network = network
        self._handlers: dict[type, tuple[Callable[[Any, Any], Any], Collection[Role]]] = {}
        self._connections: dict[int, SimulatedConnection] = {}
        network.endpoints[peer.node_id] = self

    def register(
        self, message_type: type, handler: Callable[[Any, Any], Any], roles: Collection[Role], priority: int = 0
    ) -> None:
        self._handlers[message_type] = handler, roles

    def get_connection(self, node_id: int) -> SimulatedConnection | None:
        return self._connections.get(node_id)

    async def watch_handlers(self, on_rejection: object = None) -> None:
        await asyncio.Event().wait()

    async def listen(self, host: str, port: int) -> int:
        return port

    async def close(self) -> None:
        self._handlers.clear()

    def send(self, contact: Contact, message: msgspec.Struct, priority: int = 0) -> None:
        if remote := self._network.endpoints.get(contact.node_id):
            self.send_request(remote, message, None)

    async def call(
        self, contact: Contact, message: msgspec.Struct, reply_type: type, timeout_s: float, priority: int = 0
    ) -> Any:
        future = self.process.create_future()
        timer = self.process.call_later(timeout_s, _finish_call, future, None, f"node {contact.node_id} timed out")
        if remote := self._network.endpoints.get(contact.node_id):
            self.send_request(remote, message, future)
        try:
            return decode(await future, reply_type)
        finally:
            timer.cancel()

    def send_request(
        self, remote: "SimulatedEndpoint", message: msgspec.Struct, future: asyncio.Future[bytes] | None
    ) -> None:
        self._network.message_counts[type(message).__name__] += 1
        self._transmit(remote, remote._handle_request, self, type(message), encode(message), future)

    def close_remote_connections(self) -> None:
        """Act as the kernel does when a process exits. A power cut omits this."""
        for connection in self._connections.values():
            self._network.transmit(self.process, connection.remote.process, connection.remote._close_connection, self)

    def _transmit(self, remote: "SimulatedEndpoint", function: Callable[..., None], *arguments: Any) -> None:
        if not self._network.transmit(self.process, remote.process, function, *arguments):
            delay_s = self._network.scheduler.random.uniform(0, MAX_RESET_DELAY_S)
            self.process.call_later(delay_s, self._close_connection, remote)
            remote.process.call_later(delay_s, remote._close_connection, self)

    def _close_connection(self, remote: "SimulatedEndpoint") -> None:
        connection = self._connections.get(remote.peer.node_id)
        if connection and connection.remote is remote:
            del self._connections[remote.peer.node_id]
            if self.on_close:
                self.on_close(connection)

    def _open_connection(self, remote: "SimulatedEndpoint") -> SimulatedConnection:
        connection = self._connections.get(remote.peer.node_id)
        if connection is None or connection.remote is not remote:
            connection = SimulatedConnection(self, remote)
            if remote.process.is_alive:
                self._connections[remote.peer.node_id] = connection
        return connection

    def _handle_request(
        self, sender: "SimulatedEndpoint", message_type: type, data: bytes, future: asyncio.Future[bytes] | None
    ) -> None:
        def send_reply(reply: object, error: str = "") -> None:
            if future is not None:
                self._transmit(sender, _finish_call, future, encode(reply), error)

        def finish_task(task: asyncio.Task[object]) -> None:
            try:
                send_reply(task.result())
            except (UnavailableError, ProtocolError, OSError) as error:
                send_reply(None, repr(error))

        handler, roles = self._handlers.get(message_type, (None, ()))
        if handler is None or sender.peer.role not in roles:
            return send_reply(None, f"node {self.peer.node_id} does not serve {message_type.__name__}")
        self._network.reach_phase(message_type.__name__)
        try:
            reply = handler(self._open_connection(sender), decode(data, message_type))
        except (UnavailableError, ProtocolError) as error:
            return send_reply(None, repr(error))
        if inspect.iscoroutine(reply):
            self.process.create_task(reply).add_done_callback(finish_task)
        else:
            send_reply(reply)
        return None


def _finish_call(future: asyncio.Future[bytes], data: bytes, error: str) -> None:
    if future.done():
        return
    if error:
        future.set_exception(UnavailableError(error))
    else:
        future.set_result(data)
