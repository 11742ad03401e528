"""Socket options, and the opening and closing of sockets."""

import asyncio
import contextlib
import socket
import struct
import sys
from collections.abc import Iterator

# Bytes that the kernel and the event loop hold beyond those in flight. They cannot be overtaken by CONTROL frames.
KERNEL_UNSENT_BYTES = 32 * 1024
WRITE_BUFFER_BYTES = 8 * 1024
LINGER_S = 5.0
# The option, and the layout up to the count: TCP_INFO with tcpi_bytes_retrans, or TCP_CONNECTION_INFO on macOS
RETRANSMISSION_OPTION = {"linux": (11, "208xQ"), "darwin": (0x106, "72xQ")}.get(sys.platform)


def configure_transport(
    transport: asyncio.Transport, kernel_bytes: int = KERNEL_UNSENT_BYTES, buffer_bytes: int = WRITE_BUFFER_BYTES
) -> None:
    transport.set_write_buffer_limits(high=buffer_bytes)
    raw_socket = transport.get_extra_info("socket")
    with contextlib.suppress(OSError):  # The peer may have reset the connection.
        raw_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # asyncio skips sockets with proto=0
        if hasattr(socket, "TCP_NOTSENT_LOWAT"):  # Linux and macOS
            raw_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, kernel_bytes)


def read_retransmitted_bytes(transport: asyncio.BaseTransport) -> int:
    """Return 0 if the socket is closed, or the system does not report them."""
    if RETRANSMISSION_OPTION and (raw_socket := transport.get_extra_info("socket")):
        option, layout = RETRANSMISSION_OPTION
        with contextlib.suppress(OSError, ValueError, struct.error):
            return int(
                struct.unpack(layout, raw_socket.getsockopt(socket.IPPROTO_TCP, option, struct.calcsize(layout)))[0]
            )
    return 0


def close_transport(transport: asyncio.Transport) -> None:
    """Close transport once its buffer is written, or after LINGER_S if the peer does not read."""
    if not transport.is_closing():
        if transport.get_write_buffer_size():
            asyncio.get_running_loop().call_later(LINGER_S, transport.abort)
        transport.close()


@contextlib.contextmanager
def prepare_socket(host: str, local_host: str = "") -> Iterator[socket.socket]:
    """Yield a socket bound to an unused port, for a peer with the address family of host. An exception closes it."""
    raw_socket = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
    try:
        raw_socket.setblocking(False)
        raw_socket.bind((local_host, 0))
        yield raw_socket
    except BaseException:
        raw_socket.close()
        raise
