"""Chooses one connection for each peer, and retires those that are idle, duplicated or beyond the limit."""

import time
from collections.abc import Iterable

from swarmpipe.protocol.contact import Contact
from swarmpipe.transport.connection import Connection

IDLE_TIMEOUT_S = 240.0  # outlasts the gap between two averaging rounds, so that NAT is not traversed for each
ANONYMOUS_LIFETIME_S = 60.0
SIMULTANEOUS_DIAL_S = 2.0
MAX_PEER_CONNECTION_COUNT = 4
MAX_CONTACT_COUNT = 4


def _count_sockets(connections: Iterable[Connection]) -> int:
    return sum(1 + connection.stream.subflow_count for connection in connections)


class ConnectionPool:
    def __init__(self, node_id: int, max_connections: int) -> None:
        self._node_id = node_id
        self._max_connections = max_connections
        self._peers: dict[int, list[Connection]] = {}  # the preferred connection is last
        self._connections: set[Connection] = set()

    def get_connection(self, node_id: int) -> Connection | None:
        """Return the preferred connection to node_id that is believed to work."""
        for connection in reversed(self._peers.get(node_id, ())):
            if not (connection.is_closed or connection.is_retiring or connection.is_stale):
                return connection
        return None

    def find_connection(self, contact: Contact) -> Connection | None:
        """Like get_connection, but return None if contact has another address than the connection is known under."""
        connection = self.get_connection(contact.node_id)
        if connection is None or contact in connection.contacts:
            return connection
        if connection.contacts:
            return None
        connection.contacts = (contact,)
        return connection

    @staticmethod
    def add_contact(connection: Connection, contact: Contact) -> None:
        if contact not in connection.contacts:
            connection.contacts = (*connection.contacts, contact)[-MAX_CONTACT_COUNT:]

    def add_connection(self, connection: Connection) -> None:
        if connection.peer.role != "anonymous":
            self._supersede_connections(connection)
        self._connections.add(connection)
        # Subflows have at most half of max_connections, and counting them reads every connection.
        is_half_full = 2 * len(self._connections) > self._max_connections
        if is_half_full and _count_sockets(self._connections) > self._max_connections:
            self._evict_connection(connection)

    def remove_connection(self, connection: Connection) -> None:
        self._connections.discard(connection)
        siblings = self._peers.get(connection.peer.node_id, [])
        if connection in siblings:
            siblings.remove(connection)
            if not siblings:
                del self._peers[connection.peer.node_id]

    def sweep_connections(self) -> None:
        now = time.monotonic()
        for connection in list(self._connections):
            if connection.is_closed:
                continue
            if connection.peer.role == "anonymous" and now - connection.stream.created_at > ANONYMOUS_LIFETIME_S:
                connection.close(f"an anonymous connection lasts at most {ANONYMOUS_LIFETIME_S:.0f} s")
                continue
            if now - connection.used_at > IDLE_TIMEOUT_S and not connection.is_busy:
                if connection.is_retiring and now - connection.used_at > 2 * IDLE_TIMEOUT_S:
                    connection.close("the peer did not complete the retirement")
                    continue
                connection.retire()
            connection.check_liveness()

    def _supersede_connections(self, connection: Connection) -> None:
        siblings = self._peers.setdefault(connection.peer.node_id, [])
        # Several command-line processes share the admin certificate, so a new session does not imply a restart.
        if connection.peer.role != "admin":
            for sibling in siblings:
                if sibling.is_stale or sibling.stream.peer_session_id != connection.stream.peer_session_id:
                    sibling.close("superseded by a new connection")
            siblings[:] = [sibling for sibling in siblings if not sibling.is_closed]
            if len(siblings) >= MAX_PEER_CONNECTION_COUNT:
                siblings.pop(0).close("superseded by a new connection")
        # After simultaneous dials, both ends prefer the one from the lower node id. The other one idles out.
        is_from_lower_id = connection.stream.is_client == (self._node_id < connection.peer.node_id)
        is_simultaneous = (
            bool(siblings)
            and siblings[-1].stream.is_client != connection.stream.is_client
            and connection.stream.created_at - siblings[-1].stream.created_at < SIMULTANEOUS_DIAL_S
        )
        siblings.insert(len(siblings) - (is_simultaneous and not is_from_lower_id), connection)

    def _evict_connection(self, newest: Connection) -> None:
        """Retire the least recently used connection, preferably one with subflows. At twice the limit, close it."""
        active = [other for other in self._connections if not (other.is_closed or other.is_retiring)]
        is_overloaded = len(self._connections) > 2 * self._max_connections
        candidates = [
            other
            for other in (self._connections if is_overloaded else active)
            if other is not newest and not other.is_pinned and not other.is_closed
        ]
        if candidates and (is_overloaded or _count_sockets(active) > self._max_connections):
            evicted = min(
                candidates,
                key=lambda other: (
                    other.peer.role != "anonymous",
                    other.is_busy,
                    not other.stream.subflow_count,
                    other.used_at,
                ),
            )
            evicted.retire()
            if is_overloaded:
                evicted.close(f"more than twice max_connections={self._max_connections} are open")
