"""Finds out how peers reach this node, and keeps it connected to the relay that introduces them."""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from swarmpipe.protocol.contact import Contact, Reachability
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.connection import Connection
from swarmpipe.transport.dialer import Dialer
from swarmpipe.transport.relay_messages import KeepAttached, ObservedAddress, ProbeReachability

logger = logging.getLogger(__name__)

RELAY_CALL_TIMEOUT_S = 6.0
CHECK_TIMEOUT_S = 2.0
KEEPALIVE_INTERVAL_S = 10.0  # also keeps the NAT mapping, and detects a changed address
MIN_REATTACH_DELAY_S = 0.5
MAX_REATTACH_DELAY_S = 8.0
PROBE_LIFETIME_S = 20.0  # A firewall or a lapsed port mapping closes the port without closing any connection.


class _Discovery(NamedTuple):
    contact: Contact
    relay: Contact
    connection: Connection  # to relay, on which it observed the address
    probe_time: float


class RelayAttachment:
    def __init__(self, endpoint: Dialer, node_id: int, maps_port: bool, forwards_traffic: bool) -> None:
        self.contact = Contact(node_id, "", 0)  # the result of the latest discovery
        self._endpoint = endpoint
        self._node_id = node_id
        self._maps_port = maps_port
        self._forwards_traffic = forwards_traffic
        self._discovery: _Discovery | None = None
        self._attachment: asyncio.Task[None] | None = None
        self._mapping: asyncio.Task[None] | None = None
        self._relay_connection: Connection | None = None
        self._relay_closed = asyncio.Event()

    @property
    def is_attached(self) -> bool:
        return self._attachment is not None

    async def discover_contact(self, listen_port: int, relays: Sequence[Contact], advertised_host: str) -> Contact:
        """Within PROBE_LIFETIME_S, a repeated discovery takes one round trip if the address is unchanged.

        If no relay answers, the result has no host, and the coordinator fills in the one that it observes.
        """
        if not relays:
            self._set_contact(Contact(self._node_id, advertised_host, listen_port), None)
            return self.contact
        previous = self._discovery
        if previous is not None and (previous.relay not in relays or previous.contact.port != listen_port):
            previous = None
        is_connected = previous is not None and await self._check_connection(previous.connection)
        if previous and is_connected and time.monotonic() < previous.probe_time + PROBE_LIFETIME_S:
            return previous.contact
        first_index = relays.index(previous.relay) if previous else self._node_id
        for index in range(len(relays)):
            relay = relays[(first_index + index) % len(relays)]
            try:
                self._discovery = await self._probe_address(relay, listen_port, previous)
            except UnavailableError as error:
                logger.debug("a relay did not answer: %s", error)
                continue
            contact = self._discovery.contact
            if previous is None or (previous.relay, self.contact) != (relay, contact):
                self._set_contact(contact, relay if self._forwards_traffic else contact.relay)
            return contact
        if previous is None:
            return Contact(self._node_id, "", listen_port, "open", relays[self._node_id % len(relays)])
        return msgspec.structs.replace(previous.contact, host="")

    def handle_close(self, connection: Connection) -> None:
        if connection is self._relay_connection:
            self._relay_closed.set()

    async def _probe_address(self, relay: Contact, listen_port: int, previous: _Discovery | None) -> _Discovery:
        """An open node keeps its relay, since a peer may have no route to its address or its IP version."""
        connection = await self._endpoint.connect(relay, RELAY_CALL_TIMEOUT_S)
        probe, local_host = ProbeReachability(listen_port), connection.stream.local_host
        observed = await connection.call(probe, ObservedAddress, RELAY_CALL_TIMEOUT_S)
        is_translated = observed.host != local_host
        was_open = previous is not None and previous.contact.reachability == "open"
        if was_open and not observed.is_dialable:  # A new contact ends the session, so one late probe is not enough.
            observed = await connection.call(probe, ObservedAddress, RELAY_CALL_TIMEOUT_S)
        is_change = previous is None or previous.connection is not connection or was_open
        if self._maps_port and is_translated and is_change and not observed.is_dialable:
            await self._stop_mapping()
            if await self._start_mapping(local_host, listen_port):
                observed = await connection.call(probe, ObservedAddress, RELAY_CALL_TIMEOUT_S)
            if not observed.is_dialable:  # the provider has another NAT in front of the router
                await self._stop_mapping()
        reachability: Reachability = "punchable" if observed.port == connection.stream.local_port else "relayed"
        contact = Contact(self._node_id, observed.host, listen_port, reachability, relay)
        if observed.is_dialable:
            contact = msgspec.structs.replace(contact, reachability="open")
        return _Discovery(contact, relay, connection, time.monotonic())

    async def _start_mapping(self, local_host: str, port: int) -> bool:
        from swarmpipe.transport.port_mapping import maintain_mapping, map_port  # its HTTP client takes 15 MB

        if service := await map_port(local_host, port):
            self._mapping = self._endpoint.start_task(maintain_mapping(service, local_host, port))
        return service is not None

    async def _stop_mapping(self) -> None:
        if mapping := self._mapping:
            self._mapping = None
            mapping.cancel()
            await asyncio.wait([mapping])

    @staticmethod
    async def _check_connection(relay: Connection) -> bool:
        """Return whether relay answers, which shows that this node's address is unchanged. Otherwise close it."""
        try:
            await relay.call(KeepAttached(), type(None), CHECK_TIMEOUT_S)
        except UnavailableError as error:
            relay.close(str(error))
            return False
        return True

    def _set_contact(self, contact: Contact, relay: Contact | None) -> None:
        self.contact = contact
        if self._attachment is not None:
            self._attachment.cancel()
        self._attachment = None if relay is None else self._endpoint.start_task(self._maintain_attachment(relay))

    async def _maintain_attachment(self, relay: Contact) -> None:
        """Keep a connection to relay. Peers learn this node's current address from it, so the Contact stays valid."""
        delay_s = MIN_REATTACH_DELAY_S
        keepalive = KeepAttached(self.contact.port * (self._forwards_traffic and self.contact.reachability == "open"))
        while True:
            try:
                connection = self._relay_connection = await self._endpoint.connect(relay)
                connection.is_pinned = True
                self._relay_closed.clear()
                await connection.call(keepalive, type(None), RELAY_CALL_TIMEOUT_S)
                delay_s = MIN_REATTACH_DELAY_S
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(KEEPALIVE_INTERVAL_S):
                        await self._relay_closed.wait()
            except UnavailableError as error:
                logger.debug("not attached to relay %d: %s", relay.node_id, error)
                delay_s = min(2 * delay_s, MAX_REATTACH_DELAY_S)
            await asyncio.sleep(random.uniform(0, delay_s))
