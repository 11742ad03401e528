"""Spreads the ciphertext of one stream over parallel TCP connections, its subflows.

With CUBIC, one connection carries about 1 Mbps at 1% packet loss and a round trip of 125 ms; journal/packet-loss.md.
A subflow has no TLS session of its own. Both ends open it with a preamble that contains the stream's secret token, and
then send segments, each with its offset in the ciphertext. The stream's first connection carries the bytes
from offset 0 until the sender has a subflow for data.

The receiver acknowledges each segment, because no portable socket option tells how much a kernel has yet to send.
Every byte waits for all earlier ones, so the sender avoids a subflow that is late.
Each end keeps its first subflow free of data, and measures both one-way delays on it for pacing.py.
"""

import asyncio
import math
import os
import struct
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import cast

from swarmpipe.transport.input_scheduler import InputQueue
from swarmpipe.transport.link import StreamReceiver, WireCounter, get_acknowledgement_size
from swarmpipe.transport.pacing import BaseDelay, Pacer
from swarmpipe.transport.sockets import close_transport, configure_transport

TOKEN_BYTES = 16
SEGMENT_HEADER = struct.Struct("!QH")  # offset and length
ACKNOWLEDGEMENT_OFFSET = 2**64 - 1
ACKNOWLEDGEMENT = struct.Struct("!IQq")  # the count of new segments, the first missing offset, and microseconds
PROBE = SEGMENT_HEADER.pack(0, 0)
LATE_ROUND_TRIPS = 1.5  # of the shortest one; a segment that is unacknowledged for longer was lost or is still unsent
MIN_LATE_S = 0.1  # On a short path, the peer's event loop causes most of the delay.
SEGMENT_BYTES = 5600  # four packets, which is about a congestion window at 2% loss
MAX_SUBFLOW_COUNT = 32
MAX_OPEN_PROBE_COUNT = 32
INITIAL_SEGMENT_COUNT = 3  # TCP restarts with about this window after a pause, and would send more in a later burst.
MAX_PREAMBLE_BYTES = 512  # a listener sends its hello before it can recognize a subflow
MAX_BUFFERED_BYTES = 16 << 20  # of segments behind a gap; the sender stays within half of it
SEGMENT_OVERHEAD_BYTES = 128  # counted for each buffered segment, so that the limit also bounds their number
CLOSE_DELAY_S = 1.0  # from the close of one subflow until the last bytes on the others have arrived


class Subflow(asyncio.Protocol):
    def __init__(self, group: "SubflowGroup", preamble: bytes) -> None:
        self.is_confirmed = False  # whether the peer's preamble has arrived
        self.max_segment_count = INITIAL_SEGMENT_COUNT  # of those unacknowledged
        self._group = group
        self._preamble = preamble
        self._remainder = b""
        self._received_count = self._received_time_us = 0  # of the segments that this end has yet to acknowledge
        # The time.perf_counter of each write, since time.monotonic is coarse on Windows.
        self.unacknowledged: deque[float] = deque()

    def write_segment(self, segment: bytes) -> None:
        if not self.unacknowledged:
            self.max_segment_count = INITIAL_SEGMENT_COUNT
        self.unacknowledged.append(time.perf_counter())
        if not self.transport.is_closing():
            self._write_bytes(segment)

    def _write_bytes(self, data: bytes) -> None:
        self._group.wire_counter.count_transfer(len(data))
        self.transport.write(data)

    def _send_acknowledgement(self) -> None:
        payload = ACKNOWLEDGEMENT.pack(self._received_count, self._group.next_offset, self._received_time_us)
        self._received_count = 0
        if not self.transport.is_closing():
            self._write_bytes(SEGMENT_HEADER.pack(ACKNOWLEDGEMENT_OFFSET, len(payload)) + payload)
            if self.transport.get_write_buffer_size() > MAX_BUFFERED_BYTES / MAX_SUBFLOW_COUNT:
                self.transport.abort()  # The peer sends without reading.

    def _acknowledge_segments(self, segment_count: int, byte_count: int) -> None:
        """Under an upload cap, the acknowledgement waits for its turn, which slows the sender."""
        is_scheduled = self._received_count > 0
        self._received_count += segment_count
        self._received_time_us = time.perf_counter_ns() // 1000
        own_size = 0 if is_scheduled else SEGMENT_HEADER.size + ACKNOWLEDGEMENT.size
        delay_s = self._group.reserve_overhead(own_size + get_acknowledgement_size(byte_count))
        if is_scheduled:
            return
        if delay_s:
            asyncio.get_running_loop().call_later(delay_s, self._send_acknowledgement)
        else:
            self._send_acknowledgement()

    def _receive_acknowledgement(self, payload: bytes) -> None:
        count, missing_offset, peer_time_us = ACKNOWLEDGEMENT.unpack(payload)
        if not 0 < count <= len(self.unacknowledged):
            self.transport.close()
            return
        self.max_segment_count += count
        for _ in range(count):
            sent_at = self.unacknowledged.popleft()
        self._group.record_acknowledgement(self, missing_offset, sent_at, peer_time_us / 1e6)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self._group.is_closed or len(self._group.subflows) >= self._group.reserved_count:
            transport.close()
            return
        self._group.subflows.add(self)
        configure_transport(self.transport, SEGMENT_BYTES, 0)
        self._group.wire_counter.count_socket(transport)
        self._write_bytes(self._preamble)

    def data_received(self, data: bytes) -> None:
        self._group.wire_counter.count_transfer(len(data))
        self._group.input_queue.submit_job(self._read_segments, data, self.transport)

    def _read_segments(self, data: bytes) -> None:
        data, start, segment_count = self._remainder + data, 0, 0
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
            if offset == ACKNOWLEDGEMENT_OFFSET and length == ACKNOWLEDGEMENT.size:
                self._receive_acknowledgement(data[stop - length : stop])
            else:
                segment_count += 1
                self._group.receive_segment(offset, data[stop - length : stop])
            start = stop
        self._remainder = data[start:]
        if segment_count:
            self._acknowledge_segments(segment_count, start)

    def pause_writing(self) -> None:
        self._group.set_writable(self, False)

    def resume_writing(self) -> None:
        self._group.set_writable(self, self.is_confirmed and self is not self._group.probe_subflow)

    def connection_lost(self, error: Exception | None) -> None:
        self._group.wire_counter.release_socket(self.transport)
        self._group.input_queue.submit_job(lambda _: self._group.remove_subflow(self), b"", None)


class SubflowGroup:
    """The subflows of one stream. The loss of a confirmed subflow closes the stream."""

    def __init__(
        self,
        receiver: StreamReceiver,
        received_byte_count: int,
        token: bytes = b"",
        input_queue: InputQueue | None = None,
    ) -> None:
        self.input_queue = input_queue or InputQueue()
        self.wire_counter = WireCounter()
        self.reserve_overhead: Callable[[int], float] = lambda _: 0.0
        self.token = token or os.urandom(TOKEN_BYTES)
        self.reserved_count = 0  # the subflows that both ends have agreed on
        self.subflows: set[Subflow] = set()
        self.probe_subflow: Subflow | None = None
        self.is_sending = False  # once true, the first connection carries no more of this end's bytes
        self.is_closed = self.is_full = False
        self._receiver = receiver
        self._release_timer: asyncio.TimerHandle | None = None
        self.next_offset = received_byte_count
        self._segments: dict[int, bytes] = {}
        self._buffered_bytes = 0
        self._writable: deque[Subflow] = deque()
        self._unsent: deque[bytes] = deque()
        self._written_offset = self._acknowledged_offset = 0
        self._late_s = math.inf
        self._base_delays = BaseDelay(), BaseDelay()  # to the peer and from it
        self._pacers: Sequence[Pacer] = ()

    def probe_delays(self, upload_pacer: Pacer, download_pacer: Pacer) -> None:
        self._pacers = upload_pacer, download_pacer
        subflow = self.probe_subflow
        if subflow and len(subflow.unacknowledged) < MAX_OPEN_PROBE_COUNT:
            self.reserve_overhead(len(PROBE))
            subflow.write_segment(PROBE)

    def record_acknowledgement(self, subflow: Subflow, missing_offset: int, sent_at: float, peer_time: float) -> None:
        now = time.perf_counter()
        self._late_s = min(self._late_s, max(MIN_LATE_S, LATE_ROUND_TRIPS * (now - sent_at)))
        self._acknowledged_offset = max(self._acknowledged_offset, missing_offset)
        if subflow is self.probe_subflow:
            delays_s = peer_time - sent_at, now - peer_time
            for pacer, base, delay_s in zip(self._pacers, self._base_delays, delays_s, strict=False):
                if (queue_s := base.measure_queue_s(sent_at, delay_s)) is not None:
                    pacer.add_sample(sent_at, queue_s)
        if self.is_full:
            self._send_segments()
        if self.is_full and not any(other.unacknowledged for other in self.subflows):
            subflow.write_segment(PROBE)  # The gap is on the first connection, whose bytes cause no acknowledgement.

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
        if not self._written_offset:  # The first connection's bytes are not acknowledged.
            self._acknowledged_offset = offset
        self._written_offset = offset + len(ciphertext)
        self._send_segments()

    def set_writable(self, subflow: Subflow, is_writable: bool) -> None:
        if subflow in self._writable:
            self._writable.remove(subflow)
        if is_writable:
            self.is_sending = True
            self._writable.append(subflow)
            self._send_segments()

    def receive_prefix(self, data: bytes) -> None:
        """Take bytes from the stream's first connection."""
        self.next_offset += len(data)
        self._receiver.receive_bytes(data)
        self._deliver_segments()

    def receive_segment(self, offset: int, data: bytes) -> None:
        if not data or offset < self.next_offset or offset in self._segments:  # a probe, or malformed
            return
        self._segments[offset] = data
        self._buffered_bytes += len(data) + SEGMENT_OVERHEAD_BYTES
        if offset == self.next_offset:
            self._deliver_segments()
        elif self._buffered_bytes > MAX_BUFFERED_BYTES:
            self._receiver.receive_close(f"{len(self._segments)} segments wait for offset={self.next_offset}")

    def remove_subflow(self, subflow: Subflow) -> None:
        self.subflows.discard(subflow)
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
        """Give each segment to the subflow with the fewest unacknowledged ones, among those that are not late."""
        late_time = time.perf_counter() - self._late_s
        while self._unsent and (subflow := self._select_subflow(late_time)):
            subflow.write_segment(self._unsent.popleft())
        is_full = bool(self._unsent) or self._written_offset - self._acknowledged_offset > MAX_BUFFERED_BYTES / 2
        if is_full != self.is_full:
            self.is_full = is_full
            self._receiver.update_writability()

    def _select_subflow(self, late_time: float) -> Subflow | None:
        selected = None
        for _ in range(len(self._writable)):
            self._writable.rotate(-1)
            if (subflow := self._writable[-1]).transport.is_closing():
                continue
            if not (pending := subflow.unacknowledged):
                return subflow
            has_room = pending[0] > late_time and len(pending) < subflow.max_segment_count
            if has_room and (selected is None or len(pending) < len(selected.unacknowledged)):
                selected = subflow
        return selected

    def _deliver_segments(self) -> None:
        while (data := self._segments.pop(self.next_offset, None)) is not None:
            self._buffered_bytes -= len(data) + SEGMENT_OVERHEAD_BYTES
            self.next_offset += len(data)
            self._receiver.receive_bytes(data)
