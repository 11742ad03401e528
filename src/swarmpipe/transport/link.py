"""Hooks through which the testbed shapes a node's traffic below TLS. A real node has no Link."""

import asyncio
from typing import Protocol

from swarmpipe.transport.sockets import read_retransmitted_bytes

# A 1,500-byte packet carries 1,448 bytes after the IPv4 header, the TCP header and its timestamp option.
SEGMENT_BYTES = 1448
PACKET_HEADER_BYTES = 52
SOCKET_PACKET_COUNT = 9  # They open and close a connection, and carry its hello.


def get_wire_size(byte_count: int) -> int:
    """Return the IP bytes that carry byte_count bytes of a TCP stream."""
    return byte_count + -(-byte_count // SEGMENT_BYTES) * PACKET_HEADER_BYTES


def get_acknowledgement_size(byte_count: int) -> int:
    """Return the IP bytes with which TCP acknowledges every second packet of byte_count bytes."""
    return -(-byte_count // (2 * SEGMENT_BYTES)) * PACKET_HEADER_BYTES


class WireCounter:
    """Estimates the IP bytes of a node's sockets in both directions."""

    def __init__(self) -> None:
        self.byte_count = 0
        self._retransmitted_bytes: dict[asyncio.BaseTransport, int] = {}  # the counted part, for each open socket

    def count_socket(self, transport: asyncio.BaseTransport) -> None:
        self._retransmitted_bytes[transport] = 0
        self.byte_count += SOCKET_PACKET_COUNT * PACKET_HEADER_BYTES

    def release_socket(self, transport: asyncio.BaseTransport | None) -> None:
        if transport in self._retransmitted_bytes:
            self._count_socket_retransmissions(transport)
            del self._retransmitted_bytes[transport]

    def count_retransmissions(self) -> None:
        for transport in self._retransmitted_bytes:
            self._count_socket_retransmissions(transport)

    def _count_socket_retransmissions(self, transport: asyncio.BaseTransport) -> None:
        if (new_bytes := read_retransmitted_bytes(transport) - self._retransmitted_bytes[transport]) > 0:
            self._retransmitted_bytes[transport] += new_bytes
            self.byte_count += get_wire_size(new_bytes)

    def count_transfer(self, byte_count: int) -> None:
        """Count one read or write, with TCP's acknowledgement of every second packet."""
        self.byte_count += get_wire_size(byte_count) + get_acknowledgement_size(byte_count)


def convert_mbps(rate_mbps: float | None) -> float | None:
    """Return rate_mbps in bytes a second. None means unlimited."""
    return None if rate_mbps is None else rate_mbps * 125_000


class StreamReceiver(Protocol):
    """The layer above a LinkStream."""

    def receive_bytes(self, data: bytes) -> None: ...

    def receive_close(self, reason: str) -> None: ...

    def update_writability(self) -> None: ...


class LinkStream(Protocol):
    """One TCP connection as seen through a Link. Times are time.monotonic() of this process."""

    is_full: bool

    def start(self, peer_label: bytes) -> None:
        """Supply the peer's Link.label, which is empty if the peer has no Link."""

    def write(self, data: bytes, sent_at: float) -> None:
        """Transmit data, whose last byte leaves the uplink at sent_at."""

    def close(self) -> None: ...

    def receive_bytes(self, data: bytes) -> None: ...

    def receive_close(self, reason: str) -> None: ...


class Link(Protocol):
    label: bytes  # at most 255 bytes; sent to each peer in the hello
    upload_rate: float | None  # bytes a second, enforced by the endpoint's scheduler
    tensor_weight: float  # the usual result of get_frame_weight for an activation

    def get_frame_weight(self, header: bytes, body: bytes) -> float:
        """Return how many bytes of the uplink each byte of body occupies. It exceeds 1 in an emulation."""

    def open_stream(self, transport: asyncio.Transport, receiver: StreamReceiver) -> LinkStream: ...

    async def wait_until_flushed(self, timeout_s: float) -> None:
        """Wait until the closed streams have passed their delayed bytes to the kernel."""
