"""Spreads the ciphertext of one stream over parallel TCP connections, its subflows.

With CUBIC, one connection carries about 1 Mbps at 1% packet loss and a round trip of 125 ms; journal/packet-loss.md.
A subflow has no TLS session of its own. Both ends open it with a preamble that contains the stream's secret token, and
then send segments, each with its offset in the ciphertext. The stream's first connection carries the bytes
from offset 0 until the sender has a subflow for data.

Each end keeps its first subflow free of data, and measures the one-way delay on it for pacing.py.
"""

import asyncio
import os
import struct
import time
from collections import deque
from collections.abc import Callable
from typing import cast

from swarmpipe.transport.link import StreamReceiver
from swarmpipe.transport.pacing import BaseDelay
from swarmpipe.transport.sockets import close_transport, configure_transport

TOKEN_BYTES = 16
SEGMENT_HEADER = struct.Struct("!QH")  # offset and length
PROBE_OFFSET = 2**64 - 1  # marks a probe, which holds one TIMESTAMP, and its reply, which adds that of the receiver
TIMESTAMP = struct.Struct("!q")  # microseconds
SEGMENT_BYTES = 5600  # four packets, which is about a congestion window at 2% loss
MAX_SUBFLOW_COUNT = 32
MAX_PREAMBLE_BYTES = 512  # a listener sends its hello before it can recognize a subflow
PAUSE_BYTES = 4 << 20  # of segments behind a gap; beyond it, only the subflows that can fill the gap are read
MAX_BUFFERED_BYTES = 16 << 20  # more than one last read of each subflow adds to that
SEGMENT_OVERHEAD_BYTES = 128  # counted for each buffered segment, so that both limits also bound their number
CLOSE_DELAY_S = 1.0  # from the close of one subflow until the last bytes on the others have arrived


class Subflow(asyncio.Protocol):
    def __init__(self, group: "SubflowGroup", preamble: bytes) -> None:
        self.latest_offset = -1  # of the segments received
        self.is_confirmed = False  # whether the peer's preamble has arrived
        self._group = group
        self._preamble = preamble
        self._remainder = b""
        self._base_delay = BaseDelay()
        self._probes: deque[bytes] = deque(maxlen=32)  # the unanswered ones
        self._on_sample: Callable[[float, float], None] | None = None

    def probe_delay(self, on_sample: Callable[[float, float], None]) -> None:
        """on_sample receives the time.perf_counter of a probe, and the seconds that it spent in queues."""
        self._on_sample = on_sample
        self._probes.append(self._write_probe(b""))

    def _write_probe(self, prefix: bytes) -> bytes:
        payload = prefix + TIMESTAMP.pack(time.perf_counter_ns() // 1000)  # time.monotonic is coarse on Windows
        if not self.transport.is_closing() and self.transport.get_write_buffer_size() < 2 * SEGMENT_BYTES:
            self.transport.write(SEGMENT_HEADER.pack(PROBE_OFFSET, len(payload)) + payload)
        return payload

    def _receive_probe(self, payload: bytes) -> None:
        if len(payload) == TIMESTAMP.size:
            self._write_probe(payload)
        elif len(payload) == 2 * TIMESTAMP.size and payload[: TIMESTAMP.size] in self._probes and self._on_sample:
            self._probes.remove(payload[: TIMESTAMP.size])
            sent_at, received_at = (value / 1e6 for (value,) in TIMESTAMP.iter_unpack(payload))
            if (queue_s := self._base_delay.measure_queue_s(sent_at, received_at - sent_at)) is not None:
                self._on_sample(sent_at, queue_s)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self._group.is_closed or len(self._group.subflows) >= self._group.reserved_count:
            transport.close()
            return
        self._group.subflows.add(self)
        configure_transport(self.transport, SEGMENT_BYTES, 0)
        self.transport.write(self._preamble)

    def data_received(self, data: bytes) -> None:
        data, start = self._remainder + data, 0
        if not self.is_confirmed:
            if (index := data.find(self._preamble)) < 0 or self not in self._group.subflows:
                self._remainder = data
                if len(data) > MAX_PREAMBLE_BYTES:
                    self.transport.close()
                return
            self.is_confirmed, start = True, index + len(self._preamble)
            self._group.probe_subflow = self._group.probe_subflow or self
            self.resume_writing()
        while len(data) - start >= SEGMENT_HEADER.size and not self._group.is_closed:
            offset, length = SEGMENT_HEADER.unpack_from(data, start)
            if (stop := start + SEGMENT_HEADER.size + length) > len(data):
                break
            if offset == PROBE_OFFSET:
                self._receive_probe(data[stop - length : stop])
            else:
                self._group.receive_segment(self, offset, data[stop - length : stop])
            start = stop
        self._remainder = data[start:]

    def pause_writing(self) -> None:
        self._group.set_writable(self, False)

    def resume_writing(self) -> None:
        self._group.set_writable(self, self.is_confirmed and self is not self._group.probe_subflow)

    def connection_lost(self, error: Exception | None) -> None:
        self._group.remove_subflow(self)


class SubflowGroup:
    """The subflows of one stream. The loss of a confirmed subflow closes the stream."""

    def __init__(self, receiver: StreamReceiver, received_byte_count: int, token: bytes = b"") -> None:
        self.token = token or os.urandom(TOKEN_BYTES)
        self.reserved_count = 0  # the subflows that both ends have agreed on
        self.subflows: set[Subflow] = set()
        self.probe_subflow: Subflow | None = None
        self.is_sending = False  # once true, the first connection carries no more of this end's bytes
        self.is_closed = False
        self._receiver = receiver
        self._release_timer: asyncio.TimerHandle | None = None
        self._next_offset = received_byte_count
        self._segments: dict[int, bytes] = {}
        self._buffered_bytes = 0
        self._writable: deque[Subflow] = deque()
        self._paused: set[Subflow] = set()
        self._unsent: deque[bytes] = deque()

    @property
    def is_full(self) -> bool:
        return not self._writable

    def reserve_subflows(self, count: int, timeout_s: float) -> None:
        """Admit count more subflows. Those that have not connected after timeout_s are released."""

        def release_unused() -> None:
            self.reserved_count = len(self.subflows)

        if self._release_timer is not None:
            self._release_timer.cancel()
        self.reserved_count += count
        self._release_timer = asyncio.get_running_loop().call_later(timeout_s, release_unused)

    def write(self, offset: int, ciphertext: bytes) -> None:
        for start in range(0, len(ciphertext), SEGMENT_BYTES):
            segment = ciphertext[start : start + SEGMENT_BYTES]
            self._unsent.append(SEGMENT_HEADER.pack(offset + start, len(segment)) + segment)
        self._send_segments()

    def set_writable(self, subflow: Subflow, is_writable: bool) -> None:
        was_full = self.is_full
        if subflow in self._writable:
            self._writable.remove(subflow)
        if is_writable:
            self.is_sending = True
            self._writable.append(subflow)
            self._send_segments()
        if self.is_full or was_full:
            self._receiver.update_writability()

    def receive_prefix(self, data: bytes) -> None:
        """Take bytes from the stream's first connection."""
        self._next_offset += len(data)
        self._receiver.receive_bytes(data)
        self._deliver_segments()

    def receive_segment(self, subflow: Subflow, offset: int, data: bytes) -> None:
        if offset < self._next_offset or offset <= subflow.latest_offset or not 0 < len(data) <= SEGMENT_BYTES:
            self._receiver.receive_close(f"malformed segment: offset={offset}, length={len(data)}")
            return
        subflow.latest_offset, self._segments[offset] = offset, data
        self._buffered_bytes += len(data) + SEGMENT_OVERHEAD_BYTES
        if offset == self._next_offset:
            self._deliver_segments()
        elif self._buffered_bytes > MAX_BUFFERED_BYTES:
            self._receiver.receive_close(f"{len(self._segments)} segments wait for offset={self._next_offset}")
        elif self._buffered_bytes > PAUSE_BYTES and subflow not in self._paused:
            self._paused.add(subflow)
            subflow.transport.pause_reading()

    def remove_subflow(self, subflow: Subflow) -> None:
        self.subflows.discard(subflow)
        self._paused.discard(subflow)
        self.set_writable(subflow, False)
        if subflow.is_confirmed:
            self.receive_close("the peer closed the connection")

    def receive_close(self, reason: str) -> None:
        if not self.is_closed:
            delay_s = CLOSE_DELAY_S if self.subflows or self._segments else 0
            asyncio.get_running_loop().call_later(delay_s, self._receiver.receive_close, reason)

    def close(self) -> None:
        self.is_closed = True
        for subflow in list(self.subflows):
            while self._unsent and subflow.is_confirmed and not subflow.transport.is_closing():
                subflow.transport.write(self._unsent.popleft())
            close_transport(subflow.transport)
        self._segments.clear()

    def _send_segments(self) -> None:
        while self._unsent and self._writable:
            if (transport := self._writable[0].transport).is_closing():
                self._writable.popleft()
            else:
                self._writable.rotate(-1)
                transport.write(self._unsent.popleft())

    def _deliver_segments(self) -> None:
        while (data := self._segments.pop(self._next_offset, None)) is not None:
            self._buffered_bytes -= len(data) + SEGMENT_OVERHEAD_BYTES
            self._next_offset += len(data)
            self._receiver.receive_bytes(data)
        for subflow in [subflow for subflow in self._paused if subflow.latest_offset < self._next_offset]:
            self._paused.remove(subflow)
            if not subflow.transport.is_closing():
                subflow.transport.resume_reading()
