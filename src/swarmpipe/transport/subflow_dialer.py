"""Adds subflows to the connections with much traffic, within a share of the node's sockets.

Both ends agree on them over the connection itself, and open them as its first socket was opened: by dialling the same
listener, or by a TCP simultaneous open. No relay takes part, and a circuit gets no subflows.
"""

import asyncio
import contextlib
import socket
import weakref
from typing import Annotated

import msgspec

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.connection import Connection, NodeState
from swarmpipe.transport.parallel import MAX_SUBFLOW_COUNT, TOKEN_BYTES, Subflow, SubflowGroup
from swarmpipe.transport.sockets import prepare_socket
from swarmpipe.transport.stream import Stream, encode_hello

MIN_ADDED_COUNT = 8
RESERVED_COUNT = 32  # A connection with many subflows leaves these to later ones.
# This share of the subflows is for peers that this node calls.
# The rest is for those that only call it, such as verifiers, so that neither kind can starve the other.
ADDRESSED_SHARE = 0.75
MAX_SOCKET_SHARE = 0.95  # of max_connections; the rest is for new connections while the pool retires others
CONNECT_TIMEOUT_S = 5.0
# Of a connection's recent and queued bytes. That is a tenth of what a subflow can carry at 2% loss, so a burst finds
# idle subflows. The tiles of a large stage's round stay below it, because they are spread over many connections.

BYTES_PER_SUBFLOW = 100_000


class AddSubflows(msgspec.Struct, frozen=True):
    """Both the request and its reply. A request from the stream's TLS server asks the client to send one."""

    token: Annotated[bytes, msgspec.Meta(min_length=TOKEN_BYTES, max_length=TOKEN_BYTES)]
    ports: Annotated[list[Annotated[int, msgspec.Meta(ge=1024, le=65535)]], msgspec.Meta(max_length=MAX_SUBFLOW_COUNT)]


class SubflowDialer:
    def __init__(self, node: NodeState, max_connections: int) -> None:
        self._node = node
        self._max_connections = max_connections
        self._requesting: set[Connection] = set()
        self._groups = weakref.WeakValueDictionary[bytes, SubflowGroup]()  # of the accepted streams, by token

    def follow_traffic(self, connections: list[Connection]) -> None:
        for connection in connections:
            stream = connection.stream
            if not stream.is_paced and _count_justified(connection) > max(MIN_ADDED_COUNT, stream.subflow_count):
                self.request_subflows(connection)

    def request_subflows(self, connection: Connection) -> None:
        if connection not in self._requesting and self._count_addable(connection):
            self._requesting.add(connection)
            self._node.start_task(self._send_request(connection))

    def handle_request(self, connection: Connection, request: AddSubflows) -> AddSubflows:
        stream = connection.stream
        if stream.is_client:
            self.request_subflows(connection)
        if stream.is_client or not (count := min(len(request.ports), self._count_addable(connection))):
            return AddSubflows(request.token, [])
        with contextlib.ExitStack() as stack:
            sockets = _bind_sockets(stack, stream, count)
        group = stream.open_subflow_group(request.token)
        self._groups[group.token] = group
        group.reserve_subflows(count, CONNECT_TIMEOUT_S)
        self._node.start_task(_connect_subflows(stream, group, sockets, request.ports))
        return AddSubflows(group.token, [raw_socket.getsockname()[1] for raw_socket in sockets])

    def accept_subflow(self, token: bytes) -> Subflow | None:
        group = self._groups.get(token)
        return _create_subflow(group) if group and not group.is_closed else None

    def _count_addable(self, connection: Connection) -> int:
        """Each request doubles the count, within the node's limit."""
        if not connection.stream.supports_subflows:
            return 0
        connections, is_addressed = self._node.connections, bool(connection.contacts)
        users = [other for other in connections if bool(other.contacts) == is_addressed and other.stream.subflow_count]
        max_count = min(self._max_connections / 2, MAX_SOCKET_SHARE * self._max_connections - len(connections))
        free_count = int(max_count * (ADDRESSED_SHARE if is_addressed else 1 - ADDRESSED_SHARE))
        free_count -= sum(other.stream.subflow_count for other in users)
        if free_count < 2 * MIN_ADDED_COUNT and _count_justified(connection) > MIN_ADDED_COUNT:
            _retire_underused(users)
        count = connection.stream.subflow_count
        if is_addressed and count >= 2 * MIN_ADDED_COUNT:
            free_count -= RESERVED_COUNT
        return max(0, min(max(MIN_ADDED_COUNT, count), MAX_SUBFLOW_COUNT - count, free_count // 2))

    async def _send_request(self, connection: Connection) -> None:
        stream = connection.stream
        count = self._count_addable(connection) * stream.is_client
        with contextlib.suppress(UnavailableError, OSError), contextlib.ExitStack() as stack:
            sockets = _bind_sockets(stack, stream, count)
            token = stream.open_subflow_group().token if count else bytes(TOKEN_BYTES)
            request = AddSubflows(token, [raw_socket.getsockname()[1] for raw_socket in sockets])
            reply = await connection.call(request, AddSubflows, CONNECT_TIMEOUT_S)
            if count and (group := stream.subflow_group):
                ports = reply.ports[: min(count, self._count_addable(connection))]
                group.reserve_subflows(len(ports), CONNECT_TIMEOUT_S)
                self._node.start_task(_connect_subflows(stream, group, sockets, ports))
        self._requesting.remove(connection)


def _count_justified(connection: Connection) -> float:
    return (connection.recent_bytes + connection.queued_bytes) / BYTES_PER_SUBFLOW


def _retire_underused(connections: list[Connection]) -> None:
    """Subflows last as long as their connection, which is dialled again without them when it is next needed."""
    for connection in connections:
        is_underused = connection.stream.subflow_count > MIN_ADDED_COUNT * _count_justified(connection)
        if is_underused and connection.peer.role != "coordinator":  # A session would end with its connection.
            connection.retire()


def _bind_sockets(stack: contextlib.ExitStack, stream: Stream, count: int) -> list[socket.socket]:
    local_host = stream.local_host.removeprefix("::ffff:")
    return [stack.enter_context(prepare_socket(stream.remote_host, local_host)) for _ in range(count)]


def _create_subflow(group: SubflowGroup) -> Subflow:
    return Subflow(group, encode_hello(b"", group.token))


async def _connect_subflows(
    stream: Stream, group: SubflowGroup, sockets: list[socket.socket], ports: list[int]
) -> None:
    """Take over sockets. Those without a port, and all of the end that listens, are closed."""
    loop = asyncio.get_running_loop()

    async def connect_subflow(raw_socket: socket.socket, index: int) -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.enter_context(raw_socket)
            if index < len(ports) and stream.route != "accepted":
                address = stream.remote_host, ports[index] if stream.route == "punched" else stream.remote_port
                await asyncio.wait_for(loop.sock_connect(raw_socket, address), CONNECT_TIMEOUT_S)
                stack.pop_all()
                await asyncio.shield(loop.create_connection(lambda: _create_subflow(group), sock=raw_socket))

    await asyncio.gather(*(connect_subflow(raw_socket, index) for index, raw_socket in enumerate(sockets)))
