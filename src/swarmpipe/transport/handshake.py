"""Opens one stream and waits for its handshake."""

import asyncio
import ipaddress
import socket
from collections.abc import Callable

import aiohappyeyeballs

from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.connection import Connection
from swarmpipe.transport.stream import Stream

HandshakeCallback = Callable[[Stream, UnavailableError | None], None]

NEXT_ADDRESS_DELAY_S = 1.5  # covers one SYN retransmission


async def open_stream(
    target: tuple[str, int] | socket.socket,
    create_stream: Callable[[HandshakeCallback], Stream],
    create_connection: Callable[[Stream], Connection],
) -> Connection:
    """Run the handshake with an address, or on a connected socket, which it then owns. The caller applies the timeout.

    A duplicate of the socket would not do: Windows associates a socket with a completion port only once.
    """
    loop = asyncio.get_running_loop()
    outcome: asyncio.Future[Connection | UnavailableError] = loop.create_future()

    def finish_handshake(stream: Stream, error: UnavailableError | None) -> None:
        if not outcome.done():
            try:
                outcome.set_result(error or create_connection(stream))
            except UnavailableError as rejection:
                outcome.set_result(rejection)
                stream.close(str(rejection))

    stream = create_stream(finish_handshake)
    try:
        if isinstance(target, tuple) and not _is_ip_address(target[0]):
            target = await _connect_by_name(*target)
        if isinstance(target, socket.socket):
            # Cancelling this call would let both uvloop and the socket object close the same descriptor.
            await asyncio.shield(loop.create_connection(lambda: stream, sock=target))
        else:
            await loop.create_connection(lambda: stream, *target)
        result = await outcome
    except BaseException as error:
        stream.close("the dial was abandoned")
        if isinstance(error, OSError | ValueError | OverflowError):  # the last two: an invalid host or port
            raise UnavailableError(str(error) or type(error).__name__) from error
        raise
    if isinstance(result, UnavailableError):
        raise result
    return result


async def _connect_by_name(host: str, port: int) -> socket.socket:
    """Try all addresses of host with overlapping attempts (RFC 8305).

    IPv4 is first, because the address that the lab observes becomes a worker's contact, which all peers must reach.
    """
    addresses = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    addresses.sort(key=lambda address: address[0] != socket.AF_INET)
    return await aiohappyeyeballs.start_connection(addresses, happy_eyeballs_delay=NEXT_ADDRESS_DELAY_S)


def _is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
