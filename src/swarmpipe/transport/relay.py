"""The relay: introduces nodes behind NAT to their peers, and forwards ciphertext when no direct path exists.

A circuit is two TCP connections to the relay's port. Each starts with CIRCUIT_MAGIC and a single-use token,
which the relay gave to an authenticated node. TCP flow control carries backpressure from end to end.
"""

import asyncio
import contextlib
import logging
import os
import socket
import time
from collections import Counter, deque
from typing import cast

from swarmpipe.protocol.contact import Role
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.transport.certificates import Credentials
from swarmpipe.transport.endpoint import Connection, Endpoint
from swarmpipe.transport.link import Link, convert_mbps, get_wire_size
from swarmpipe.transport.stream import close_transport, limit_unsent_bytes
from swarmpipe.transport.traversal import (
    CIRCUIT_MAGIC,
    CIRCUIT_TIMEOUT_S,
    DIRECT_ATTEMPT_TIMEOUT_S,
    TOKEN_BYTES,
    Introduction,
    IntroductionAnswer,
    KeepAttached,
    ObservedAddress,
    ProbeReachability,
    RequestIntroduction,
)

logger = logging.getLogger(__name__)

NODE_ROLES: list[Role] = ["worker", "coordinator", "referee", "admin"]
MAX_CONNECTION_COUNT = 16384
MAX_CIRCUIT_COUNT = 16384
MAX_NODE_CIRCUIT_COUNT = 512
MAX_FRAME_BYTES = 2**20  # the endpoint's memory limits are multiples of this
PROBE_TIMEOUT_S = 2.0
CIRCUIT_IDLE_TIMEOUT_S = 180.0  # endpoints retire an idle connection sooner, so only dead circuits reach this
MAINTENANCE_INTERVAL_S = 60.0
READ_BYTES = 32 * 1024  # one turn of a circuit under the rate cap
RECEIVE_BUFFER_BYTES = 256 * 1024  # under the cap, CONTROL frames wait behind this; allows 20 Mbps at 100 ms
BURST_S = 0.02


class _RateLimiter:
    """Shares one rate between circuit ends in round-robin order, by pausing their reads."""

    def __init__(self, rate: float) -> None:
        self._rate = rate
        self._free_at = 0.0
        self._waiting_ends: deque[tuple[float, _CircuitEnd]] = deque()

    def charge_bytes(self, end: "_CircuitEnd", byte_count: int) -> None:
        now = time.monotonic()
        self._free_at = max(self._free_at, now) + get_wire_size(byte_count) / self._rate
        resume_at = self._free_at - BURST_S
        if resume_at > now:
            end.is_throttled = True
            if not self._waiting_ends:
                asyncio.get_running_loop().call_later(resume_at - now, self._resume_ends)
            self._waiting_ends.append((resume_at, end))

    def _resume_ends(self) -> None:
        now = time.monotonic()
        while self._waiting_ends and self._waiting_ends[0][0] <= now + 0.001:
            end = self._waiting_ends.popleft()[1]
            end.is_throttled = False
            end.update_reading()
        if self._waiting_ends:
            asyncio.get_running_loop().call_later(self._waiting_ends[0][0] - now, self._resume_ends)


class _Circuit:
    def __init__(self, node_ids: tuple[int, int]) -> None:
        self.node_ids = node_ids
        self.tokens = (os.urandom(TOKEN_BYTES), os.urandom(TOKEN_BYTES))
        self.ends: list[_CircuitEnd] = []
        self.used_at = time.monotonic()


class _CircuitEnd(asyncio.BufferedProtocol):
    def __init__(self, relay: "Relay", circuit: _Circuit, node_id: int, transport: asyncio.Transport, data: bytes):
        self.transport = transport
        self.other: _CircuitEnd | None = None
        self.early_data = data
        self.is_throttled = False
        self.is_full = False
        self._relay = relay
        self._circuit = circuit
        self._node_id = node_id
        self._is_reading = True

    def update_reading(self) -> None:
        should_read = self.other is not None and not (self.other.is_full or self.is_throttled)
        if should_read != self._is_reading and not self.transport.is_closing():
            self._is_reading = should_read
            (self.transport.resume_reading if should_read else self.transport.pause_reading)()

    def forward_bytes(self, data: bytes) -> None:
        if data and self.other is not None and not self.other.transport.is_closing():
            self.other.transport.write(data)
            self._circuit.used_at = time.monotonic()
            self._relay.relayed_bytes[self._node_id] += len(data)
            if self._relay.limiter is not None:
                self._relay.limiter.charge_bytes(self, len(data))
        self.update_reading()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._relay.read_buffer

    def buffer_updated(self, nbytes: int) -> None:
        self.forward_bytes(bytes(self._relay.read_buffer[:nbytes]))

    def pause_writing(self) -> None:
        self.is_full = True

    def resume_writing(self) -> None:
        self.is_full = False
        if self.other is not None:
            self.other.update_reading()

    def connection_lost(self, error: Exception | None) -> None:
        self._relay.close_circuit(self._circuit)


class _Demultiplexer(asyncio.Protocol):
    """Reads the first bytes of an accepted socket, and hands it to a circuit or to the endpoint."""

    def __init__(self, relay: "Relay") -> None:
        self._relay = relay
        self._data = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = asyncio.get_running_loop().call_later(CIRCUIT_TIMEOUT_S, transport.close)

    def data_received(self, data: bytes) -> None:
        data = self._data = self._data + data
        token_stop = len(CIRCUIT_MAGIC) + TOKEN_BYTES
        if not CIRCUIT_MAGIC.startswith(data[: len(CIRCUIT_MAGIC)]):
            self._timer.cancel()
            stream = self._relay.endpoint.accept_stream()
            self._transport.set_protocol(stream)
            stream.connection_made(self._transport)
            stream.data_received(data)
        elif len(data) >= token_stop:
            self._timer.cancel()
            self._relay.join_circuit(data[len(CIRCUIT_MAGIC) : token_stop], self._transport, data[token_stop:])

    def connection_lost(self, error: Exception | None) -> None:
        self._timer.cancel()


class Relay:
    def __init__(self, credentials: Credentials, rate_mbps: float | None, link: Link | None = None) -> None:
        if credentials.peer.role != "relay":
            raise UserError(f"{credentials.directory} holds a certificate of role={credentials.peer.role}, not relay")
        if rate_mbps is not None and not rate_mbps > 0:
            raise UserError(f"rate_mbps={rate_mbps} must be positive")
        rate = convert_mbps(rate_mbps)
        self.endpoint = Endpoint(
            credentials, link=link, max_frame_bytes=MAX_FRAME_BYTES, max_connections=MAX_CONNECTION_COUNT
        )
        self.limiter = None if rate is None else _RateLimiter(rate)
        self.read_buffer = memoryview(bytearray(READ_BYTES))
        self.relayed_bytes: Counter[int] = Counter()  # by the node id of the sender
        self.introduction_counts: Counter[str] = Counter()  # by method
        self.circuits: set[_Circuit] = set()
        self._circuit_counts: Counter[int] = Counter()  # by the node id of the requester
        self._unused_tokens: dict[bytes, _Circuit] = {}
        self.endpoint.register(KeepAttached, lambda *_: None, NODE_ROLES)
        self.endpoint.register(ProbeReachability, self._probe_reachability, NODE_ROLES)
        self.endpoint.register(RequestIntroduction, self._introduce_nodes, NODE_ROLES)

    async def listen(self, host: str, port: int) -> int:
        bound_port = await self.endpoint.listen(host, port, lambda: _Demultiplexer(self))
        self.endpoint.start_task(self._maintain_circuits())
        return bound_port

    async def close(self) -> None:
        await self.endpoint.close()
        for circuit in list(self.circuits):
            self.close_circuit(circuit)

    def join_circuit(self, token: bytes, transport: asyncio.Transport, early_data: bytes) -> None:
        circuit = self._unused_tokens.pop(token, None)
        if circuit is None:
            transport.close()
            return
        end = _CircuitEnd(self, circuit, circuit.node_ids[circuit.tokens.index(token)], transport, early_data)
        limit_unsent_bytes(transport)
        if self.limiter is not None:
            with contextlib.suppress(OSError):
                transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        transport.set_protocol(end)
        end.update_reading()  # pauses; uvloop switches to the buffered protocol when reading resumes
        circuit.ends.append(end)
        if len(circuit.ends) == 2:
            circuit.ends[0].other, circuit.ends[1].other = circuit.ends[1], circuit.ends[0]
            for joined_end in circuit.ends:
                data, joined_end.early_data = joined_end.early_data, b""
                joined_end.forward_bytes(data)

    def close_circuit(self, circuit: _Circuit) -> None:
        if circuit in self.circuits:
            self.circuits.remove(circuit)
            self._circuit_counts[circuit.node_ids[0]] -= 1
            for token in circuit.tokens:
                self._unused_tokens.pop(token, None)
            for end in circuit.ends:
                close_transport(end.transport)

    async def _probe_reachability(self, connection: Connection, request: ProbeReachability) -> ObservedAddress:
        address = (connection.remote_host, request.listen_port)
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                probe = await self.endpoint.open_connection(address, connection.peer.node_id)
        except (UnavailableError, TimeoutError):
            return ObservedAddress(connection.remote_host, connection.stream.remote_port, is_dialable=False)
        probe.retire()
        return ObservedAddress(connection.remote_host, connection.stream.remote_port, is_dialable=True)

    async def _introduce_nodes(self, requester: Connection, request: RequestIntroduction) -> Introduction:
        """Each node gets the address that the relay observes, so a request cannot direct a node at a third party."""
        target = self.endpoint.get_connection(request.node_id)
        if target is None:
            raise UnavailableError(f"node {request.node_id} is not attached to this relay")
        node_id = requester.peer.node_id
        tokens = self._create_circuit(node_id, request.node_id).tokens if request.method == "circuit" else (b"", b"")
        self.introduction_counts[request.method] += 1
        introduction = Introduction(node_id, request.method, requester.remote_host, request.port, tokens[1])
        answer = await target.call(introduction, IntroductionAnswer, DIRECT_ATTEMPT_TIMEOUT_S + 1)
        return Introduction(request.node_id, request.method, target.remote_host, answer.port, tokens[0])

    def _create_circuit(self, requester_id: int, target_id: int) -> _Circuit:
        if len(self.circuits) >= MAX_CIRCUIT_COUNT:
            raise UnavailableError(f"the relay already carries {MAX_CIRCUIT_COUNT} circuits")
        if self._circuit_counts[requester_id] >= MAX_NODE_CIRCUIT_COUNT:
            raise UnavailableError(f"node {requester_id} already has {MAX_NODE_CIRCUIT_COUNT} circuits")
        circuit = _Circuit((requester_id, target_id))
        self.circuits.add(circuit)
        self._circuit_counts[requester_id] += 1
        self._unused_tokens.update(dict.fromkeys(circuit.tokens, circuit))
        asyncio.get_running_loop().call_later(CIRCUIT_TIMEOUT_S, self._expire_circuit, circuit)
        return circuit

    def _expire_circuit(self, circuit: _Circuit) -> None:
        if len(circuit.ends) < 2:
            self.close_circuit(circuit)

    async def _maintain_circuits(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_S)
            deadline = time.monotonic() - CIRCUIT_IDLE_TIMEOUT_S
            for circuit in [circuit for circuit in self.circuits if circuit.used_at < deadline]:
                self.close_circuit(circuit)
            logger.info(
                "connection_count=%d circuit_count=%d relayed_byte_count=%d",
                self.endpoint.connection_count,
                len(self.circuits),
                self.relayed_bytes.total(),
            )


async def run_relay(credentials: Credentials, host: str, port: int, rate_mbps: float | None) -> None:
    """Serve until cancelled. rate_mbps caps the sum of the forwarded traffic."""
    relay = Relay(credentials, rate_mbps)
    try:
        await relay.listen(host, port)
        await relay.endpoint.watch_handlers()
    finally:
        await relay.close()
