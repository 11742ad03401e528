"""Emulates a home link below TLS: upload and download rates, delay, handshake round trips and partitions.

The endpoint's scheduler enforces the upload rate and states when each write has left the uplink. The sender then
holds the bytes for the one-way delay, so no time stamp crosses the network and machines' clocks may differ.
"""

import asyncio
import time
from collections.abc import Collection

import msgspec

from swarmpipe.runtime.errors import UserError
from swarmpipe.transport.link import StreamReceiver, convert_mbps, get_wire_size
from swarmpipe.transport.scheduler import SHAPED_BATCH_S, TIMER_RESOLUTION_S
from swarmpipe.transport.sockets import close_transport

WINDOW_BYTES = 4 * 2**20  # Linux's default limit of a TCP send buffer
BLOCKED_WINDOW_BYTES = 64 * 1024
DOWNLINK_QUEUE_BYTES = 256 * 1024  # a stream with more undelivered bytes stops reading, which slows its sender
DOWNLINK_BUFFER_S = 0.05  # the router queue of a full downlink, which is all that a short message waits for
SHORT_MESSAGE_BYTES = 4096
MIN_RETRANSMISSION_TIMEOUT_S = 0.2
SYN_RETRANSMISSION_TIMEOUT_S = 1.0
MAX_RETRANSMISSION_TIMEOUT_S = 120.0
ORPHAN_TIMEOUT_S = 60.0  # a closed stream stops retransmitting


class LinkSettings(msgspec.Struct, frozen=True, array_like=True):
    """A pair's round trip is the mean of the two rtt_ms, or zero if both have is_lab. A rate of None is unlimited."""

    name: str
    upload_mbps: float | None
    download_mbps: float | None
    rtt_ms: float
    is_lab: bool = False


UNSHAPED_PEER = LinkSettings("", None, None, 0.0, is_lab=True)


class ShapedLink:
    tensor_weight = 1.0

    def __init__(self, settings: LinkSettings) -> None:
        self.settings = settings
        self.label = msgspec.msgpack.encode(settings)
        if len(self.label) > 255:
            raise UserError(f"link name={settings.name!r} is too long")
        self.upload_rate = convert_mbps(settings.upload_mbps)
        self.blocked_inbound: frozenset[str] = frozenset()
        self.blocked_outbound: frozenset[str] = frozenset()
        self.closing_streams: set[ShapedStream] = set()
        self._download_rate = convert_mbps(settings.download_mbps)
        self._downlink_free_at = 0.0

    def get_frame_weight(self, header: bytes, body: bytes) -> float:
        return 1.0

    def set_upload_mbps(self, value: float | None) -> None:
        self.upload_rate = convert_mbps(value)

    def set_blocked(self, inbound: Collection[str], outbound: Collection[str]) -> None:
        """Silently hold traffic from the links named in inbound and to those in outbound. Replaces the last call."""
        self.blocked_inbound = frozenset(inbound)
        self.blocked_outbound = frozenset(outbound)

    def open_stream(self, transport: asyncio.Transport, receiver: StreamReceiver) -> "ShapedStream":
        return ShapedStream(self, transport, receiver)

    async def wait_until_flushed(self, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        while self.closing_streams and time.monotonic() < deadline:
            await asyncio.sleep(0.01)

    def reserve_downlink(self, byte_count: int, now: float, peer: LinkSettings) -> float:
        """Return when byte_count bytes, read from the socket at now, have passed the downlink."""
        if self._download_rate is None:
            return now
        # A shaped sender writes a batch after its last byte has left, by when the first ones were being downloaded.
        wire_size = get_wire_size(byte_count)
        upload_rate = convert_mbps(peer.upload_mbps)
        overlap_s = 0.0 if upload_rate is None else min(wire_size / upload_rate, 2 * SHAPED_BATCH_S)
        self._downlink_free_at = max(self._downlink_free_at, now - overlap_s) + wire_size / self._download_rate
        return self._downlink_free_at


class _DelayLine:
    """One direction of a stream. Items leave in order, at their due times; None is the end of the stream.

    While the direction is blocked, the first item is retried with TCP's exponential backoff, so nothing is lost
    and a connection recovers only at its next retransmission after the partition has healed.
    """

    __slots__ = ("backoff_s", "byte_count", "is_outbound", "items", "stream", "timer")

    def __init__(self, stream: "ShapedStream", is_outbound: bool) -> None:
        self.stream = stream
        self.is_outbound = is_outbound
        self.items: list[tuple[float, bytes | None]] = []
        self.byte_count = 0
        self.backoff_s = 0.0
        self.timer: asyncio.TimerHandle | None = None

    def add_item(self, due_at: float, data: bytes | None) -> None:
        self.items.append((due_at, data))
        self.byte_count += len(data or b"")
        if self.timer is None:
            self.release_items()

    def release_items(self) -> None:
        self.timer = None
        stream, items = self.stream, self.items
        if stream.loop.is_closed():  # uvloop's transports do not report is_closing() then
            return
        now = time.monotonic()
        if items and items[0][0] <= now + TIMER_RESOLUTION_S / 2:
            if stream.is_blocked(self.is_outbound):
                self.backoff_s = min(2 * self.backoff_s or stream.get_initial_timeout_s(), MAX_RETRANSMISSION_TIMEOUT_S)
                self.timer = stream.loop.call_later(self.backoff_s, self.release_items)
                stream.update_flow_control()
                return
            self.backoff_s = 0.0
            while items and items[0][0] <= now + TIMER_RESOLUTION_S / 2:
                data = items.pop(0)[1]
                self.byte_count -= len(data or b"")
                stream.deliver_item(self.is_outbound, data)
        if items and self.timer is None:
            self.timer = stream.loop.call_later(max(items[0][0] - now, TIMER_RESOLUTION_S), self.release_items)
        stream.update_flow_control()

    def discard_items(self) -> None:
        if self.timer is not None:
            self.timer.cancel()
            self.timer = None
        self.items.clear()
        self.byte_count = 0


class ShapedStream:
    def __init__(self, link: ShapedLink, transport: asyncio.Transport, receiver: StreamReceiver):
        self.loop = asyncio.get_running_loop()
        self.is_full = False
        self._link = link
        self._transport = transport
        self._receiver: StreamReceiver | None = receiver
        self._peer: LinkSettings | None = None
        self._delay_s = 0.0
        self._early_writes: list[tuple[bytes, float]] = []  # made before the peer's label was known
        self._outbound = _DelayLine(self, is_outbound=True)
        self._inbound = _DelayLine(self, is_outbound=False)
        self._has_received = False
        self._is_reading = True
        self._close_reason = ""
        self._orphan_timer: asyncio.TimerHandle | None = None

    def start(self, peer_label: bytes) -> None:
        try:
            self._peer = msgspec.msgpack.decode(peer_label, type=LinkSettings)
        except msgspec.DecodeError:
            self._peer = UNSHAPED_PEER
        own = self._link.settings
        if not (own.is_lab and self._peer.is_lab) and own.name != self._peer.name:
            self._delay_s = (own.rtt_ms + self._peer.rtt_ms) / 4000
        for data, sent_at in self._early_writes:
            self.write(data, sent_at + 2 * self._delay_s)  # the round trip of the TCP handshake
        self._early_writes.clear()

    def write(self, data: bytes, sent_at: float) -> None:
        if self._peer is None:
            self._early_writes.append((data, sent_at))
            return
        self._outbound.add_item(sent_at + self._delay_s, data)
        if self._outbound.byte_count > BLOCKED_WINDOW_BYTES:
            self.update_flow_control()

    def close(self) -> None:
        self._receiver = None
        self._inbound.discard_items()
        if self._peer is None or self._transport.is_closing():
            self._finish_close()
        else:
            self._link.closing_streams.add(self)
            self._orphan_timer = self.loop.call_later(ORPHAN_TIMEOUT_S, self._finish_close)
            self._outbound.add_item(time.monotonic() + self._delay_s, None)

    def receive_bytes(self, data: bytes) -> None:
        assert self._peer is not None
        now = time.monotonic()
        due_at = self._link.reserve_downlink(len(data), now, self._peer)
        if len(data) <= SHORT_MESSAGE_BYTES and not self._inbound.items:
            due_at = min(due_at, now + DOWNLINK_BUFFER_S)
        self._inbound.add_item(due_at, data)
        if self._inbound.byte_count > DOWNLINK_QUEUE_BYTES:
            self.update_flow_control()

    def receive_close(self, reason: str) -> None:
        self._close_reason = reason
        self._inbound.add_item(time.monotonic(), None)

    def is_blocked(self, is_outbound: bool) -> bool:
        blocked_names = self._link.blocked_outbound if is_outbound else self._link.blocked_inbound
        return self._peer is not None and self._peer.name in blocked_names

    def get_initial_timeout_s(self) -> float:
        if self._has_received:
            return MIN_RETRANSMISSION_TIMEOUT_S + 2 * self._delay_s
        return SYN_RETRANSMISSION_TIMEOUT_S

    def deliver_item(self, is_outbound: bool, data: bytes | None) -> None:
        if is_outbound:
            if data is None:
                self._finish_close()
            elif not self._transport.is_closing():
                self._transport.write(data)
        elif self._receiver is not None:
            self._has_received = True
            if data is None:
                self._receiver.receive_close(self._close_reason)
            else:
                self._receiver.receive_bytes(data)

    def update_flow_control(self) -> None:
        if self._receiver is None:
            return
        should_read = self._inbound.byte_count <= DOWNLINK_QUEUE_BYTES
        if should_read != self._is_reading and not self._transport.is_closing():
            self._is_reading = should_read
            (self._transport.resume_reading if should_read else self._transport.pause_reading)()
        is_full = self._outbound.byte_count > (BLOCKED_WINDOW_BYTES if self._outbound.backoff_s else WINDOW_BYTES)
        if is_full != self.is_full:
            self.is_full = is_full
            self._receiver.update_writability()

    def _finish_close(self) -> None:
        if self._orphan_timer is not None:
            self._orphan_timer.cancel()
        self._outbound.discard_items()
        self._link.closing_streams.discard(self)
        close_transport(self._transport)
