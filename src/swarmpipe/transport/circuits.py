"""Forwards ciphertext between two nodes that have no direct path. Relays and forwarders both run this.

A circuit is two TCP connections to the listening port. Each starts with CIRCUIT_MAGIC and a single-use token,
which a relay gave to an authenticated node. TCP flow control carries backpressure from end to end.
"""

import asyncio
import contextlib
import os
import socket
import time
from collections import Counter, deque
from collections.abc import Callable
from typing import cast

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.input_scheduler import InputQueue, InputScheduler
from swarmpipe.transport.link import get_wire_size
from swarmpipe.transport.pool import IDLE_TIMEOUT_S
from swarmpipe.transport.sockets import close_transport, configure_transport
from swarmpipe.transport.stream import Stream

CIRCUIT_MAGIC = b"SWCI"
TOKEN_BYTES = 16
CIRCUIT_TIMEOUT_S = 8.0
CIRCUIT_IDLE_TIMEOUT_S = 3 * IDLE_TIMEOUT_S  # endpoints retire idle connections sooner; only dead circuits reach it
MAX_NODE_CIRCUIT_COUNT = 512
READ_BYTES = 32 * 1024  # one turn of a circuit under the rate cap
RECEIVE_BUFFER_BYTES = 256 * 1024  # under the cap, CONTROL frames wait behind this; allows 20 Mbps at 100 ms
BURST_S = 0.02


class _Circuit:
    def __init__(self, node_ids: tuple[int, int]) -> None:
        self.node_ids = node_ids
        self.tokens = (os.urandom(TOKEN_BYTES), os.urandom(TOKEN_BYTES))
        self.ends: list[_CircuitEnd] = []
        self.used_at = time.monotonic()


class _CircuitEnd(asyncio.BufferedProtocol):
    def __init__(
        self, switch: "CircuitSwitch", circuit: _Circuit, node_id: int, transport: asyncio.Transport, data: bytes
    ):
        self.transport = transport
        self.other: _CircuitEnd | None = None
        self.early_data = data
        self.throttle_count = 0  # of reads that exceeded the cap; on Windows, another can follow the pause
        self.is_full = False
        self._switch = switch
        self._circuit = circuit
        self.node_id = node_id
        self._is_reading = True
        self._input_queue = InputQueue()
        self._input_queue.scheduler, self._input_queue.peer_key = switch.input_scheduler, node_id

    def update_reading(self) -> None:
        is_throttled = self.throttle_count or self._input_queue.queued_bytes
        should_read = self.other is not None and not (self.other.is_full or is_throttled)
        if should_read != self._is_reading and not self.transport.is_closing():
            self._is_reading = should_read
            (self.transport.resume_reading if should_read else self.transport.pause_reading)()

    def forward_bytes(self, data: bytes) -> None:
        if data and self.other is not None and not self.other.transport.is_closing():
            self.other.transport.write(data)
            self._circuit.used_at = time.monotonic()
            self._switch.charge_bytes(self, len(data))
        self.update_reading()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._switch.read_buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._input_queue.submit_job(self.forward_bytes, bytes(self._switch.read_buffer[:nbytes]), None)
        self.update_reading()

    def pause_writing(self) -> None:
        self.is_full = True

    def resume_writing(self) -> None:
        self.is_full = False
        if self.other is not None:
            self.other.update_reading()

    def connection_lost(self, error: Exception | None) -> None:
        self._input_queue.call_when_drained(lambda: self._switch.close_circuit(self._circuit))


class _Demultiplexer(asyncio.Protocol):
    """Reads the first bytes of an accepted socket, and hands it to a circuit or to the endpoint."""

    def __init__(self, switch: "CircuitSwitch") -> None:
        self._switch = switch
        self._data = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = asyncio.get_running_loop().call_later(CIRCUIT_TIMEOUT_S, transport.close)
        waiting_transports = self._switch.waiting_transports
        if len(waiting_transports) >= self._switch.max_waiting_count:
            waiting_transports.pop(next(iter(waiting_transports))).close()
        waiting_transports[self] = self._transport

    def data_received(self, data: bytes) -> None:
        data = self._data = self._data + data
        token_stop = len(CIRCUIT_MAGIC) + TOKEN_BYTES
        if not CIRCUIT_MAGIC.startswith(data[: len(CIRCUIT_MAGIC)]):
            self._stop_waiting()
            stream = self._switch.accept_stream()
            self._transport.set_protocol(stream)
            stream.connection_made(self._transport)
            stream.data_received(data)
        elif len(data) >= token_stop:
            self._stop_waiting()
            self._switch.join_circuit(data[len(CIRCUIT_MAGIC) : token_stop], self._transport, data[token_stop:])

    def connection_lost(self, error: Exception | None) -> None:
        self._stop_waiting()

    def _stop_waiting(self) -> None:
        self._timer.cancel()
        self._switch.waiting_transports.pop(self, None)


class CircuitSwitch:
    """get_rate returns the cap in bytes a second, or None. The circuits share it in round-robin order."""

    def __init__(
        self,
        accept_stream: Callable[[], Stream],
        input_scheduler: InputScheduler,
        max_circuit_count: int,
        get_rate: Callable[[], float | None],
        on_forwarded: Callable[[int], object] = lambda byte_count: None,
    ) -> None:
        self.accept_stream = accept_stream
        self.input_scheduler = input_scheduler
        self.read_buffer = memoryview(bytearray(READ_BYTES))
        self.forwarded_bytes: Counter[int] = Counter()  # by the node id of the sender
        self.circuits: set[_Circuit] = set()
        self.waiting_transports: dict[_Demultiplexer, asyncio.Transport] = {}  # for their first bytes; oldest first
        self.max_waiting_count = 2 * max_circuit_count
        self._max_circuit_count = max_circuit_count
        self._get_rate = get_rate
        self._on_forwarded = on_forwarded
        self._circuit_counts: Counter[int] = Counter()  # by the node id of the requester
        self._unused_tokens: dict[bytes, _Circuit] = {}
        self._free_at = 0.0
        self._waiting_ends: deque[tuple[float, _CircuitEnd]] = deque()

    def create_protocol(self) -> asyncio.Protocol:
        return _Demultiplexer(self)

    def open_circuit(self, node_ids: tuple[int, int]) -> tuple[bytes, bytes]:
        """Return the tokens of the two ends. The first node is the requester."""
        if len(self.circuits) >= self._max_circuit_count:
            raise UnavailableError(f"this node already carries {self._max_circuit_count} circuits")
        if self._circuit_counts[node_ids[0]] >= MAX_NODE_CIRCUIT_COUNT:
            raise UnavailableError(f"node {node_ids[0]} already has {MAX_NODE_CIRCUIT_COUNT} circuits")
        circuit = _Circuit(node_ids)
        self.circuits.add(circuit)
        self._circuit_counts[node_ids[0]] += 1
        self._unused_tokens.update(dict.fromkeys(circuit.tokens, circuit))
        asyncio.get_running_loop().call_later(CIRCUIT_TIMEOUT_S, self._expire_circuit, circuit)
        return circuit.tokens

    def join_circuit(self, token: bytes, transport: asyncio.Transport, early_data: bytes) -> None:
        circuit = self._unused_tokens.pop(token, None)
        if circuit is None:
            transport.close()
            return
        end = _CircuitEnd(self, circuit, circuit.node_ids[circuit.tokens.index(token)], transport, early_data)
        configure_transport(transport)
        if self._get_rate() is not None:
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

    def close(self) -> None:
        for circuit in list(self.circuits):
            self.close_circuit(circuit)

    def charge_bytes(self, end: _CircuitEnd, byte_count: int) -> None:
        """Count bytes that end has forwarded, and pause its reads until the cap allows them."""
        self.forwarded_bytes[end.node_id] += byte_count
        self._on_forwarded(byte_count)
        if (rate := self._get_rate()) is None:
            return
        now = time.monotonic()
        self._free_at = max(self._free_at, now) + get_wire_size(byte_count) / rate
        resume_at = self._free_at - BURST_S
        if resume_at > now:
            end.throttle_count += 1
            if not self._waiting_ends:
                asyncio.get_running_loop().call_later(resume_at - now, self._resume_ends)
            self._waiting_ends.append((resume_at, end))

    def _resume_ends(self) -> None:
        now = time.monotonic()
        while self._waiting_ends and self._waiting_ends[0][0] <= now + 0.001:
            end = self._waiting_ends.popleft()[1]
            end.throttle_count -= 1
            end.update_reading()
        if self._waiting_ends:
            asyncio.get_running_loop().call_later(self._waiting_ends[0][0] - now, self._resume_ends)

    def _expire_circuit(self, circuit: _Circuit) -> None:
        remaining_s = circuit.used_at + CIRCUIT_IDLE_TIMEOUT_S - time.monotonic()
        if len(circuit.ends) < 2 or remaining_s <= 0:
            self.close_circuit(circuit)
        elif circuit in self.circuits:
            asyncio.get_running_loop().call_later(remaining_s, self._expire_circuit, circuit)
