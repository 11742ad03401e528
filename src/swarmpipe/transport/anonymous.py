"""The one call that a machine can make before it has a certificate."""

import asyncio
import os
from typing import TypeVar

import msgspec

from swarmpipe.protocol.contact import Role
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.transport.certificates import (
    ANONYMOUS_PEER,
    create_anonymous_context,
    read_peer,
    verify_certificate,
)
from swarmpipe.transport.connection import Connection, NodeState
from swarmpipe.transport.errors import CallTimeoutError, IncompatiblePeerError
from swarmpipe.transport.handshake import HandshakeCallback, open_stream
from swarmpipe.transport.link import Link
from swarmpipe.transport.scheduler import Scheduler
from swarmpipe.transport.stream import Stream

Reply = TypeVar("Reply")


class GetAuthority(msgspec.Struct, frozen=True):
    pass


class AuthorityCertificate(msgspec.Struct, frozen=True):
    pem: bytes


async def call_anonymously(
    host: str,
    port: int,
    authority_fingerprint: bytes,
    message: msgspec.Struct,
    reply_type: type[Reply],
    timeout_s: float,
    link: Link | None = None,
    role: Role = "coordinator",
) -> tuple[Reply, bytes]:
    """Call a lab node without a certificate. Return its reply and the authority's PEM certificate.

    message is sent only after the server has proved that it has role under the authority with that fingerprint.
    """
    node = NodeState(Scheduler(link, None))

    def create_stream(on_handshake: HandshakeCallback) -> Stream:
        return Stream(
            create_anonymous_context(), True, os.urandom(8), link, node.scheduler.reserve_uplink, on_handshake
        )

    try:
        async with asyncio.timeout(timeout_s):
            connection = await open_stream(
                (host, port), create_stream, lambda stream: Connection(node, stream, ANONYMOUS_PEER, lambda _: None)
            )
            authority = await connection.call(GetAuthority(), AuthorityCertificate, timeout_s)
            certificate = connection.stream.get_peer_certificate()
            assert certificate is not None, "a TLS 1.3 server always presents a certificate"
            verify_certificate(certificate, authority.pem, authority_fingerprint)
            connection.peer = read_peer(certificate)
            if connection.peer.role != role:
                raise ProtocolError(f"the server has role={connection.peer.role}; expected {role}")
            return await connection.call(message, reply_type, timeout_s), authority.pem
    except TimeoutError:
        raise CallTimeoutError(f"{host}:{port} did not answer within {timeout_s:.3g} s") from None
    except ProtocolError as error:
        raise IncompatiblePeerError(f"{host}:{port}: {error}") from error
    except UnavailableError as error:
        raise type(error)(f"{host}:{port}: {error}") from error
    finally:
        for open_connection in list(node.connections):
            open_connection.close()
