"""One TCP connection: a plaintext hello, then TLS 1.3 over memory buffers.

ssl.MemoryBIO replaces the event loop's TLS because it needs less memory (journal/transport.md), lets the shaper
work on ciphertext, and lets either end of a punched or relayed socket be the TLS server.
"""

import asyncio
import functools
import math
import ssl
import struct
import time
from collections.abc import Callable
from typing import Literal, Protocol, cast

from cryptography import x509

from swarmpipe.protocol.hosts import get_network
from swarmpipe.protocol.versions import MIN_WIRE_VERSION, WIRE_VERSION, find_version_conflict
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.transport.certificates import ANONYMOUS_PEER, Peer, read_peer
from swarmpipe.transport.errors import IncompatiblePeerError
from swarmpipe.transport.frames import TLS_RECORD_BYTES
from swarmpipe.transport.input_scheduler import InputQueue
from swarmpipe.transport.link import Link, LinkStream, WireCounter
from swarmpipe.transport.parallel import SEGMENT_BYTES, Subflow, SubflowGroup
from swarmpipe.transport.sockets import close_transport, configure_transport

MAGIC = b"SWRM"
HELLO = struct.Struct("!4sH8sB")  # magic, wire version, session id, length of the link label
# HELLO never changes, since every release reads it. From version 3 on this follows it, and then the label.
MIN_VERSION = struct.Struct("!H")

CIPHERTEXT_SLICE_BYTES = TLS_RECORD_BYTES + 256  # a MemoryBIO never shrinks, so it gets one record at a time
PEER_LIMIT_S, PEER_BURST_S = 1.0, 0.02
MIN_PEER_RATE = 32_000  # bytes a second; a tile of the weights then still arrives within its timeout

Route = Literal["dialled", "accepted", "punched", "relayed"]


class StreamListener(Protocol):
    """The layer above an established Stream."""

    def receive_plaintext(self, data: bytes) -> None: ...

    def resume_sending(self) -> None: ...

    def receive_close(self, reason: str) -> None: ...


def encode_hello(session_id: bytes, label: bytes) -> bytes:
    """label is that of the sender's Link, or the token of the stream that a subflow joins."""
    return HELLO.pack(MAGIC, WIRE_VERSION, session_id, len(label)) + MIN_VERSION.pack(MIN_WIRE_VERSION) + label


class Stream(asyncio.Protocol):
    """on_handshake receives the failure, or None on success, after which it must set listener or close the stream."""

    def __init__(
        self,
        context: ssl.SSLContext,
        is_client: bool,
        session_id: bytes,
        link: Link | None,
        reserve_uplink: Callable[[int], float],
        on_handshake: Callable[["Stream", UnavailableError | None], None],
    ) -> None:
        self.is_client = is_client
        self.is_writable = True
        self.is_closed = self.is_paced = False
        self.route: Route = "accepted"
        self.subflow_group: SubflowGroup | None = None
        self.accept_subflow: Callable[[bytes], Subflow | None] | None = None  # by its token
        self.listener: StreamListener | None = None
        self.expected_node_id: int | None = None
        self.input_queue = InputQueue()
        self.wire_counter = WireCounter()
        self.reserve_overhead: Callable[[int], float] = lambda _: 0.0
        self.max_queued_bytes = math.inf if is_client else CIPHERTEXT_SLICE_BYTES  # of input_queue; a ClientHello fits
        self.peer_session_id = b""
        self.created_at = time.monotonic()
        self._session_id = session_id
        self._link = link
        self._link_stream: LinkStream | None = None
        self._reserve_uplink = reserve_uplink
        self._on_handshake = on_handshake
        self._hello: bytes | None = b""
        self._is_socket_full = self._has_buffered_record = False
        self._peer_limit = self._peer_limit_expiry = self._paced_until = 0.0
        self._sent_byte_count = self._received_byte_count = 0  # of ciphertext; the latter on the first socket
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=not is_client)
        self._transport: asyncio.Transport | None = None

    def get_peer_certificate(self) -> x509.Certificate | None:
        certificate_der = self._tls.getpeercert(binary_form=True)
        return None if certificate_der is None else x509.load_der_x509_certificate(certificate_der)

    @functools.cached_property
    def peer(self) -> Peer:
        """Who the completed handshake has authenticated. Raises ProtocolError for a certificate without a node."""
        return read_peer(certificate) if (certificate := self.get_peer_certificate()) else ANONYMOUS_PEER

    def encrypt(self, plaintext: bytes) -> bytes:
        """Return one TLS record. Records must be passed to write in the order of encryption."""
        self._tls.write(plaintext)
        return self._outgoing.read()

    def write(self, ciphertext: bytes, sent_at: float) -> None:
        offset = self._sent_byte_count
        self._sent_byte_count += len(ciphertext)
        if self._link_stream is not None:
            self._link_stream.write(ciphertext, sent_at)
            self.wire_counter.count_transfer(len(ciphertext))
        elif self.subflow_group is not None and self.subflow_group.is_sending:
            self.subflow_group.write(offset, ciphertext)
        elif self._transport is not None and not self._transport.is_closing():
            self._transport.write(ciphertext)
            self.wire_counter.count_transfer(len(ciphertext))
        if sent_at < self._peer_limit_expiry:
            self._paced_until = max(self._paced_until, sent_at - PEER_BURST_S) + len(ciphertext) / self._peer_limit
            if self._paced_until > sent_at and not self.is_paced:
                self._set_paced(True)
                asyncio.get_running_loop().call_later(self._paced_until - sent_at, self._set_paced, False)

    def limit_rate(self, rate: float) -> None:
        """Send at most rate bytes a second for the next PEER_LIMIT_S, to spare the peer's downlink."""
        self._peer_limit, self._peer_limit_expiry = max(MIN_PEER_RATE, rate), time.monotonic() + PEER_LIMIT_S

    def _set_paced(self, is_paced: bool) -> None:
        self.is_paced = is_paced
        self.update_writability()

    def write_immediately(self, ciphertext: bytes) -> None:
        """Write without queueing in the scheduler, which still charges the bytes to the uplink."""
        if ciphertext:
            self.write(ciphertext, self._reserve_uplink(len(ciphertext)))

    @property
    def is_relayed(self) -> bool:
        return self.route == "relayed"

    @property
    def supports_subflows(self) -> bool:
        return not (self.is_closed or self.is_relayed or self._link)

    @property
    def subflow_count(self) -> int:
        return self.subflow_group.reserved_count if self.subflow_group else 0

    def open_subflow_group(self, token: bytes = b"") -> SubflowGroup:
        if self.subflow_group is None:
            assert self._transport is not None
            configure_transport(self._transport, SEGMENT_BYTES, 0)  # Unsent bytes leave in a burst, unpaced.
            self.subflow_group = SubflowGroup(self, self._received_byte_count, token, self.input_queue)
            self.subflow_group.wire_counter = self.wire_counter
            self.subflow_group.reserve_overhead = self.reserve_overhead
        return self.subflow_group

    def close(self, reason: str, error_type: type[UnavailableError] = UnavailableError) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        self.is_writable = False
        self.input_queue.discard_jobs()
        self.wire_counter.release_socket(self._transport)
        if self._link_stream is not None:
            self._link_stream.close()
        elif self._transport is not None:
            close_transport(self._transport)
        if self.subflow_group is not None:
            self.subflow_group.close()
        listener, self.listener = self.listener, None
        if listener is None:
            self._on_handshake(self, error_type(reason))
        else:
            listener.receive_close(reason)
        self._link_stream = self._transport = self.subflow_group = None
        del self._on_handshake  # breaks a reference cycle

    # Callbacks of the event loop

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport = cast(asyncio.Transport, transport)
        peer_address = transport.get_extra_info("peername")
        if self.is_closed or peer_address is None:
            transport.close()
            self.close("the connection was reset")
            return
        self._transport = transport
        self.remote_host: str = peer_address[0].removeprefix("::ffff:")
        self.remote_port: int = peer_address[1]
        self.local_host: str = transport.get_extra_info("sockname")[0]
        self.local_port: int = transport.get_extra_info("sockname")[1]
        self.input_queue.peer_key = self.input_queue.peer_key or get_network(self.remote_host)
        self.wire_counter.count_socket(transport)
        configure_transport(transport)
        label = b"" if self._link is None else self._link.label
        transport.write(encode_hello(self._session_id, label))
        if self._link is not None:
            self._link_stream = self._link.open_stream(transport, self)
        if self.is_client:
            self.receive_bytes(b"")

    def data_received(self, data: bytes) -> None:
        self.wire_counter.count_transfer(len(data))
        if self._hello is not None:
            data = self._read_hello(self._hello + data)
            if not data:
                return
        self._received_byte_count += len(data)
        if self.subflow_group is not None:
            self.subflow_group.receive_prefix(data)
        else:
            (self._link_stream or self).receive_bytes(data)

    def connection_lost(self, error: Exception | None) -> None:
        (self._link_stream or self.subflow_group or self).receive_close(
            "the peer closed the connection" if error is None else str(error)
        )

    def pause_writing(self) -> None:
        self._is_socket_full = True
        self.is_writable = False

    def resume_writing(self) -> None:
        self._is_socket_full = False
        self.update_writability()

    # StreamReceiver

    def update_writability(self) -> None:
        is_full = self._is_socket_full or (self._link_stream is not None and self._link_stream.is_full)
        if self.subflow_group is not None and self.subflow_group.is_sending:
            is_full = self.subflow_group.is_full
        self.is_writable = not (self.is_closed or self.is_paced or is_full)
        if self.is_writable and self.listener is not None:
            asyncio.get_running_loop().call_soon(self.listener.resume_sending)  # the scheduler is not reentrant

    def receive_close(self, reason: str) -> None:
        if self.listener is None and not self._sent_byte_count:  # An unanswered ClientHello is not worth an answer.
            self.close(reason)
        else:
            self.input_queue.call_when_drained(functools.partial(self.close, reason))

    def receive_bytes(self, data: bytes) -> None:
        if not self.is_closed:
            self.input_queue.submit_job(self._process_ciphertext, data, self._transport)
            if self.input_queue.queued_bytes > self.max_queued_bytes:
                self.close(f"more than {self.max_queued_bytes} received bytes wait for the peer's share of time")

    def _process_ciphertext(self, data: bytes) -> None:
        view, start = memoryview(data), 0
        try:
            while not self.is_closed:
                if not self._has_buffered_record:
                    self._incoming.write(view[start : start + CIPHERTEXT_SLICE_BYTES])
                    start += CIPHERTEXT_SLICE_BYTES
                self._decrypt()
                if start >= len(data) and not self._has_buffered_record:
                    return
                if self.input_queue.is_turn_over() and not self.is_closed:
                    self.input_queue.defer_job(self._process_ciphertext, data[start:])
                    return
        except ssl.SSLError as error:
            self.write_immediately(self._outgoing.read())  # the TLS alert
            if isinstance(error, ssl.SSLCertVerificationError):
                self.close(f"the certificate belongs to another run: {error.verify_message}", IncompatiblePeerError)
            else:
                self.close(f"TLS failed: {error.reason or error}")

    def _decrypt(self) -> None:
        """Advance the handshake, or pass one record to the listener."""
        self._has_buffered_record = False
        try:
            if self.listener is None:
                self._tls.do_handshake()
                if reason := self._find_wrong_peer():  # Without the last flight, that peer never has a connection.
                    return self.close(reason)
                self.write_immediately(self._outgoing.read())
                self._on_handshake(self, None)
            elif plaintext := self._tls.read(TLS_RECORD_BYTES):
                self.listener.receive_plaintext(plaintext)
            else:
                self.close("the peer closed the connection")
            self._has_buffered_record = bool(self._incoming.pending)
        except ssl.SSLWantReadError:
            if self._outgoing.pending:
                if self.listener is None:  # Messages may follow the peer's last flight at once.
                    self.max_queued_bytes = math.inf
                self.write_immediately(self._outgoing.read())

    def _find_wrong_peer(self) -> str:
        """Return why the peer is not expected_node_id, or ""."""
        if self.expected_node_id is None:
            return ""
        try:
            node_id = self.peer.node_id
        except ProtocolError as error:
            return str(error)
        is_expected = node_id == self.expected_node_id
        return "" if is_expected else f"its certificate has node_id={node_id}; expected {self.expected_node_id}"

    def _read_hello(self, data: bytes) -> bytes:
        """Return the bytes after the hello, or none while it is incomplete."""
        self._hello = data
        if not MAGIC.startswith(data[: len(MAGIC)]):
            self.close("the peer does not speak the swarmpipe protocol")
        if self.is_closed or len(data) < HELLO.size:
            return b""
        _, version, self.peer_session_id, label_length = HELLO.unpack_from(data)
        start = HELLO.size + MIN_VERSION.size
        stop = start + label_length
        (min_version,) = MIN_VERSION.unpack_from(data, HELLO.size) if len(data) >= start else (0,)
        if reason := find_version_conflict(version, min_version):
            self.close(reason, IncompatiblePeerError)
        if self.is_closed or len(data) < stop:
            return b""
        self._hello = None
        if label_length and self.accept_subflow and (subflow := self.accept_subflow(data[start:stop])):
            transport, self._transport = self._transport, None
            assert transport is not None
            self.close("the connection is a subflow of another stream")
            transport.set_protocol(subflow)
            subflow.connection_made(transport)
            subflow.data_received(data)
            return b""
        if self._link_stream is not None:
            self._link_stream.start(data[start:stop])
        return data[stop:]
