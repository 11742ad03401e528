"""Messages, calls and liveness on one authenticated stream."""

import asyncio
import inspect
import logging
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

import msgspec

from swarmpipe.protocol.contact import Contact, Role
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.transport.access import AccessControl
from swarmpipe.transport.certificates import Peer
from swarmpipe.transport.errors import FULL_QUEUE_REASON, CallTimeoutError, RefusedError
from swarmpipe.transport.frames import (
    MESSAGE,
    REFUSAL,
    REPLY,
    REQUEST,
    FrameDecoder,
    Priority,
    Signal,
    encode_frame_header,
    encode_signal,
)
from swarmpipe.transport.input_scheduler import MeteredAwaitable
from swarmpipe.transport.scheduler import Frame, Outbox, Scheduler
from swarmpipe.transport.stream import Stream

logger = logging.getLogger(__name__)

Reply = TypeVar("Reply")
Handler = Callable[["Connection", Any], Any]

DEFAULT_MAX_FRAME_BYTES = 32 * 2**20
MAX_ANONYMOUS_FRAME_BYTES = 16 * 1024
MAX_REASON_BYTES = 1000
MAX_HANDLER_COUNT = 1024
MAX_ANONYMOUS_HANDLER_COUNT = 4
MAX_ANONYMOUS_QUEUED_BYTES = MAX_ANONYMOUS_HANDLER_COUNT * MAX_ANONYMOUS_FRAME_BYTES

# Limits in multiples of max_frame_bytes. Each applies to queued bytes, and separately to received bytes that are held.
CONNECTION_FRAME_COUNT = 4
NODE_FRAME_COUNT = 16

# Liveness counts sweeps, not seconds, so that a node that was itself suspended does not blame its peers.
ACKNOWLEDGE_SWEEP_COUNT = 2
PING_SWEEP_COUNT = 3
STALE_SWEEP_COUNT = 5
DEAD_SWEEP_COUNT = 12
RECENT_BYTES_DECAY = 0.9


class Registration(NamedTuple):
    name: str
    message_type: type[Any]
    handler: Handler
    is_async: bool
    roles: frozenset[Role]
    reply_priority: Priority | Callable[[Any], Priority]  # or a function of the request


@dataclass
class NodeState:
    """What the connections of one endpoint share."""

    scheduler: Scheduler
    max_frame_bytes: int = DEFAULT_MAX_FRAME_BYTES
    access: AccessControl = field(default_factory=AccessControl)
    registrations: dict[bytes, Registration] = field(default_factory=dict)
    connections: set["Connection"] = field(default_factory=set)
    fetched_bytes: Counter["Connection"] = field(default_factory=Counter)  # recently, in large replies
    tasks: set[asyncio.Task[Any]] = field(default_factory=set)
    sent_bytes: Counter[str] = field(default_factory=Counter)
    received_byte_count: int = 0
    relayed_byte_count: int = 0
    dropped_message_count: int = 0
    held_bytes: int = 0
    rejection_count: int = 0
    on_rejection: Callable[[Peer, str], None] | None = None  # with the reason
    handler_error: Exception | None = None
    has_handler_error: asyncio.Event = field(default_factory=asyncio.Event)

    def start_task(self, coroutine: Coroutine[Any, Any, Reply]) -> asyncio.Task[Reply]:
        task = asyncio.get_running_loop().create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task


def _select_worst_holder(node: NodeState) -> "Connection":
    """Return the connection with the highest product of its peer's held bytes and their age.

    By size alone, many small unfinished frames would make the node close each connection that brings a larger one.
    """
    now, holders = time.monotonic(), [connection for connection in node.connections if connection.held_bytes]
    peer_bytes: Counter[int] = Counter()
    for holder in holders:
        peer_bytes[holder.peer.node_id] += holder.held_bytes
    return max(holders, key=lambda holder: peer_bytes[holder.peer.node_id] * (now - holder.held_since))


def _encode_reason(reason: str) -> bytes:
    return reason.encode(errors="replace")[:MAX_REASON_BYTES]


def _decode_reason(payload: bytes | bytearray) -> str:
    """A peer's text reaches logs and terminals, so control characters are removed."""
    return "".join(filter(str.isprintable, payload[:MAX_REASON_BYTES].decode(errors="replace")))


class Connection:
    def __init__(self, node: NodeState, stream: Stream, peer: Peer, on_close: Callable[["Connection"], None]) -> None:
        self.peer = peer
        self.stream = stream
        self.remote_host = stream.remote_host
        self.is_closed = False
        self.is_retiring = False  # closes, or has closed, by agreement: this does not indicate a failed peer
        self.is_pinned = False  # exempt from eviction by the pool
        self.retires_after_timeout = self.has_timed_out = False  # of a call that carries tensors
        self.close_reason = ""
        self.contacts: tuple[Contact, ...] = ()  # the contacts for which the pool returns this connection
        self.used_at = self._received_at = time.monotonic()
        self.held_since = self.used_at  # when held_bytes last started from 0 or fell by half
        self.held_bytes = 0  # in reassembly, or in messages whose handlers have not finished
        self.recent_bytes = 0.0  # in both directions, over about ten sweeps
        self._node = node
        self._on_close = on_close
        self._loop = asyncio.get_running_loop()
        self._outbox = Outbox(stream)
        self._decoder = FrameDecoder(self)
        self._is_anonymous = peer.role == "anonymous" and not stream.is_client
        self._max_handler_count = MAX_ANONYMOUS_HANDLER_COUNT if self._is_anonymous else MAX_HANDLER_COUNT
        self._log_level = logging.DEBUG if self._is_anonymous else logging.WARNING  # Anyone can cause these lines.
        self._calls: dict[int, asyncio.Future[bytes | bytearray]] = {}
        self._last_call_id = 0
        self._handler_count = 0
        self._deferral_count = 0  # callbacks in the loop's ready queue that a later handler must not overtake
        self._silent_sweep_count: int | None = None  # None while no byte is expected from the peer
        self._unacknowledged_sweep_count: int | None = None  # None while the peer expects no byte
        self._has_sent_retire = self._has_received_retire = self._has_logged_rejection = False
        stream.listener = self
        stream.max_queued_bytes = MAX_ANONYMOUS_QUEUED_BYTES if self._is_anonymous else math.inf
        node.connections.add(self)

    def __repr__(self) -> str:
        return f"{self.peer.role} {self.peer.node_id} at {self.remote_host}"

    @property
    def idle_s(self) -> float:
        return time.monotonic() - self._received_at

    @property
    def is_stale(self) -> bool:
        """Whether the peer has left data unacknowledged for long enough to justify a new connection."""
        return (self._silent_sweep_count or 0) >= STALE_SWEEP_COUNT

    @property
    def is_busy(self) -> bool:
        is_receiving = self._deferral_count or (not self.is_closed and self._decoder.has_partial_frame)
        return bool(self._calls or self._handler_count or self._outbox.frames or is_receiving)

    @property
    def queued_bytes(self) -> int:
        return self._outbox.queued_bytes

    def send(self, message: msgspec.Struct, priority: Priority = Priority.CONTROL) -> None:
        """Queue a one-way message. It is dropped if the connection is closed or its queue is full."""
        try:
            self._submit_message(MESSAGE, 0, message, priority)
        except UnavailableError as error:
            self._node.dropped_message_count += 1
            logger.log(logging.DEBUG if self.is_closed else logging.WARNING, "dropped a message: %s", error)

    async def call(
        self, message: msgspec.Struct, reply_type: type[Reply], timeout_s: float, priority: Priority = Priority.CONTROL
    ) -> Reply:
        name = type(message).__name__
        call_id = self._last_call_id = self._last_call_id % 0xFFFFFFFF + 1
        frame = self._submit_message(REQUEST, call_id, message, priority)
        future = self._calls[call_id] = self._loop.create_future()
        timer = self._loop.call_later(timeout_s, self._expire_call, future, name, timeout_s, priority)
        try:
            return decode(await future, reply_type)
        except ProtocolError as error:
            raise UnavailableError(f"{name} to {self} failed: {error}") from error
        finally:
            timer.cancel()
            del self._calls[call_id], future  # an exception would form a reference cycle with its future
            if frame is not None:
                self._node.scheduler.cancel_frame(frame)

    def close(self, reason: str = "closed locally") -> None:
        """Close at once. Of the queued frames, only small CONTROL frames are still sent."""
        if not self.is_closed:
            self._node.scheduler.flush_control_frames(self._outbox)
            self.stream.close(reason)

    def retire(self) -> None:
        """Close once both ends have finished their calls and messages, so that none is lost."""
        self.is_retiring = True
        if self.is_busy or self.is_closed:
            return
        if not self._has_sent_retire:
            self._has_sent_retire = True
            self._expect_bytes()
            self._send_signal(Signal.RETIRE)
        if self._has_received_retire:
            self.close("retired")

    def limit_peer_rate(self, rate: float) -> None:
        if self.stream.is_writable:
            self._send_signal(Signal.LIMIT_RATE, int(rate).to_bytes(8))

    def check_liveness(self) -> None:
        """Acknowledge received data, and close the connection if the peer does not. Called once a sweep."""
        self.recent_bytes *= RECENT_BYTES_DECAY
        self._count_written_bytes()
        if self._outbox.deferred_frames:
            self._expect_bytes()
        if self.stream.input_queue.queued_bytes:  # These bytes have arrived, so this node is the one that is late.
            self._silent_sweep_count = None
            self._schedule_acknowledgement()
        if self._unacknowledged_sweep_count is not None:
            self._unacknowledged_sweep_count += 1
            if self._unacknowledged_sweep_count >= ACKNOWLEDGE_SWEEP_COUNT:
                self._send_signal(Signal.ACKNOWLEDGE)
        if self._silent_sweep_count is not None:
            self._silent_sweep_count += 1
            if self._silent_sweep_count == PING_SWEEP_COUNT:
                self._send_signal(Signal.PING)  # the peer cannot acknowledge frames that are still queued
            if self._silent_sweep_count >= DEAD_SWEEP_COUNT:
                self.stream.close(f"no byte arrived for {self.idle_s:.0f} s")
        if self.is_retiring:
            self.retire()

    # Sending

    def _submit_message(self, kind: int, call_id: int, message: msgspec.Struct, priority: int) -> Frame | None:
        name = type(message).__name__
        header_name = name.encode()
        frame = self._submit_frame(kind, call_id, name, header_name, encode(message), priority)
        self._expect_bytes()
        return frame

    def _submit_frame(
        self, kind: int, call_id: int, name: str, header_name: bytes, body: bytes, priority: int
    ) -> Frame | None:
        node = self._node
        if len(body) > node.max_frame_bytes:
            raise UnavailableError(f"{name} has {len(body)} bytes, exceeding max_frame_bytes={node.max_frame_bytes}")
        if node.scheduler.queued_bytes:
            self._check_queue_limits(name, len(body), priority)
        if self.is_closed:
            raise UnavailableError(f"cannot send {name} to {self}: {self.close_reason}")
        self.used_at = time.monotonic()
        node.sent_bytes[name] += len(body)
        header = encode_frame_header(kind, call_id, header_name, len(body))
        frame = node.scheduler.submit_frame(self._outbox, priority, header, body)
        if frame is None:
            self._unacknowledged_sweep_count = None
        return frame

    def _check_queue_limits(self, name: str, byte_count: int, priority: int) -> None:
        scheduler, max_frame_bytes = self._node.scheduler, self._node.max_frame_bytes
        if priority == Priority.CONTROL:  # a queue that is full of tensors still accepts heartbeats
            byte_count -= max_frame_bytes
        if priority == Priority.IDLE and scheduler.queued_bytes > max_frame_bytes:  # they may wait for minutes
            raise UnavailableError(f"cannot send {name} to {self}: {FULL_QUEUE_REASON}")
        node_limit = NODE_FRAME_COUNT * max_frame_bytes - byte_count
        connection_limit = CONNECTION_FRAME_COUNT * max_frame_bytes - byte_count
        if scheduler.queued_bytes > node_limit and scheduler.stalled_outboxes:
            largest = max(scheduler.stalled_outboxes, key=lambda outbox: outbox.queued_bytes)
            largest.stream.close(f"the peer did not read {largest.queued_bytes} queued bytes")
        if scheduler.queued_bytes > node_limit or self.queued_bytes > connection_limit:
            raise UnavailableError(f"cannot send {name} to {self}: {FULL_QUEUE_REASON}")

    def _send_signal(self, signal: Signal, payload: bytes = b"") -> None:
        self._unacknowledged_sweep_count = None
        # A peer that sends PING without reading must not be able to grow the write buffer.
        if self.stream.is_writable or not (self.is_closed or signal is Signal.ACKNOWLEDGE):
            self.stream.write_immediately(self.stream.encrypt(encode_signal(signal, payload)))

    def _send_reply(self, call_id: int, registration: Registration, reply: object, priority: Priority) -> None:
        if call_id and not self.is_closed:
            try:
                body = encode(reply)
                self._submit_frame(REPLY, call_id, registration.name, b"", body, priority)
            except Exception as error:
                self._report_error(call_id, registration, error)

    def _refuse_frame(self, call_id: int, reason: str) -> None:
        """call_id is 0 for a one-way message."""
        logger.debug("refused a message from %s: %s", self, reason)
        try:
            self._submit_frame(REFUSAL, call_id, "Refusal", b"", _encode_reason(reason), Priority.CONTROL)
        except UnavailableError as error:
            self.stream.close(str(error))

    def _reject_frame(self, call_id: int, reason: str) -> None:
        """Answer, count and attribute a message that no correct peer sends."""
        self._refuse_frame(call_id, reason)
        self._node.rejection_count += 1
        if self._node.on_rejection:
            self._node.on_rejection(self.peer, reason)

    def _report_error(self, call_id: int, registration: Registration, error: Exception) -> None:
        """ProtocolError is the peer's fault, and UnavailableError and OSError nobody's. Any other is this node's."""
        if isinstance(error, ProtocolError):
            self._reject_frame(call_id, str(error))
            return
        reason = str(error)
        if isinstance(error, OSError):
            logger.warning("the handler of %s from %s failed: %s", registration.name, self, error)
            reason = f"the receiver's system failed: {error.strerror}"  # str(error) may contain a local path
        elif not isinstance(error, UnavailableError):
            error.add_note(f"in the handler of {registration.name} from {self}")
            self._node.handler_error = self._node.handler_error or error
            self._node.has_handler_error.set()
            reason = f"internal error: {type(error).__name__}"
        if call_id:
            self._refuse_frame(call_id, reason)

    def _expect_bytes(self) -> None:
        if self._silent_sweep_count is None:
            self._silent_sweep_count = 0

    def _schedule_acknowledgement(self) -> None:
        if self._unacknowledged_sweep_count is None:
            self._unacknowledged_sweep_count = 0

    def _expire_call(
        self, future: asyncio.Future[bytes | bytearray], name: str, timeout_s: float, priority: int
    ) -> None:
        if not future.done():
            future.set_exception(CallTimeoutError(f"{name} to {self} timed out after {timeout_s:.3g} s"))
            if self.retires_after_timeout and Priority.CONTROL < priority < Priority.BULK:  # not an audit's fetch
                self.is_retiring = self.has_timed_out = True
            if self._silent_sweep_count is None:
                self._silent_sweep_count = PING_SWEEP_COUNT - 1
                self._send_signal(Signal.PING)

    def _count_written_bytes(self) -> None:
        byte_count, self._outbox.written_bytes = self._outbox.written_bytes, 0
        self.recent_bytes += byte_count
        if self.stream.is_relayed:
            self._node.relayed_byte_count += byte_count

    # StreamListener

    def receive_plaintext(self, data: bytes) -> None:
        self._received_at = time.monotonic()
        self._silent_sweep_count = None
        self._node.received_byte_count += len(data)
        self.recent_bytes += len(data)
        decoder = self._decoder
        buffered_bytes = decoder.buffered_bytes
        try:
            if decoder.feed_bytes(data, self.stream.input_queue.is_turn_over) and not self.is_closed:
                self.stream.input_queue.defer_job(self.receive_plaintext)
        except ProtocolError as error:
            if not self.is_closed:
                self._fail(str(error))
        if decoder.buffered_bytes != buffered_bytes:
            self._hold_bytes(decoder.buffered_bytes - buffered_bytes)
        if decoder.has_partial_frame:
            self._schedule_acknowledgement()
            if self._node.scheduler.pacer and decoder.has_partial_fetch:
                self._node.fetched_bytes[self] += len(data)

    def resume_sending(self) -> None:
        self._node.scheduler.resume_outbox(self._outbox)

    def receive_close(self, reason: str) -> None:
        self.is_closed = True
        self.close_reason = reason
        self._node.connections.discard(self)
        self._node.scheduler.discard_outbox(self._outbox)
        self._count_written_bytes()
        for future in self._calls.values():
            if not future.done():
                future.set_exception(UnavailableError(f"the connection to {self} closed: {reason}"))
        self._loop.call_soon(self._finish_close)

    def _finish_close(self) -> None:
        self._hold_bytes(-self._decoder.buffered_bytes)
        self._decoder.discard_frames()
        del self._decoder  # breaks the reference cycle, so the TLS buffers are freed without the garbage collector
        self._on_close(self)

    def _fail(self, reason: str) -> None:
        logger.log(self._log_level, "closing the connection to %s: %s", self, reason)
        self._send_signal(Signal.FAIL, _encode_reason(reason))
        self.stream.close(reason)

    @property
    def _max_frame_bytes(self) -> int:
        return MAX_ANONYMOUS_FRAME_BYTES if self._is_anonymous else self._node.max_frame_bytes

    def _hold_bytes(self, byte_count: int) -> None:
        node = self._node
        self.held_bytes += byte_count
        node.held_bytes += byte_count
        if abs(byte_count) >= self.held_bytes:
            self.held_since = time.monotonic()
        if byte_count <= 0 or self.is_closed:
            return
        if self.held_bytes > CONNECTION_FRAME_COUNT * self._max_frame_bytes:
            self._fail(f"{self.held_bytes} received bytes are unprocessed, exceeding the limit of a connection")
        elif node.held_bytes > NODE_FRAME_COUNT * node.max_frame_bytes:
            _select_worst_holder(node)._fail(
                f"{node.held_bytes} received bytes are unprocessed, exceeding the limit of a node"
            )

    # FrameSink

    def accept_frame(self, kind: int, call_id: int, name: bytes, body_size: int) -> bool:
        if self.is_closed:
            return False
        self.used_at = self._received_at
        if kind == REFUSAL and not call_id:
            return body_size <= MAX_REASON_BYTES
        if kind >= REPLY:
            future = self._calls.get(call_id)
            if future is not None and not future.done() and body_size > self._max_frame_bytes:
                reason = f"has {body_size} bytes, exceeding max_frame_bytes={self._max_frame_bytes}"
                future.set_exception(UnavailableError(f"the reply of {self} {reason}"))
            return future is not None and not future.done()
        self._schedule_acknowledgement()
        registration = self._node.registrations.get(name)
        call_id = call_id if kind == REQUEST else 0
        if registration is None:  # a node that has just started registers its handlers after it listens
            if call_id:
                self._refuse_frame(call_id, f"no handler is registered for {_decode_reason(name)}")
            return False
        if reason := self._node.access.find_exclusion(self.peer, registration.name):
            if call_id:  # This is no offense: the sender may not know of its exclusion yet.
                self._refuse_frame(call_id, reason)
            return False
        if self.peer.role not in registration.roles:
            reason = f"role={self.peer.role} may not send {registration.name}"
        elif body_size > self._max_frame_bytes:
            reason = f"{registration.name} has {body_size} bytes, exceeding max_frame_bytes={self._max_frame_bytes}"
        else:
            return True
        self._reject_frame(call_id, reason)
        return False

    def receive_frame(self, kind: int, call_id: int, name: bytes, body: bytes | bytearray) -> None:
        if kind == REFUSAL and not call_id:
            if not self._has_logged_rejection:  # once, so that a peer cannot fill the log
                self._has_logged_rejection = True
                logger.log(self._log_level, "%s rejected a message: %s", self, _decode_reason(body))
            return
        if kind >= REPLY:
            future = self._calls.get(call_id)
            if future is None or future.done():
                return
            if kind == REPLY:
                future.set_result(body)
            else:
                future.set_exception(RefusedError(f"{self} refused the request: {_decode_reason(body)}"))
            self._defer_handlers()
            return
        registration = self._node.registrations[name]
        call_id = call_id if kind == REQUEST else 0
        if self._deferral_count and not registration.is_async:
            self._loop.call_soon(self.stream.input_queue.call_metered, self._start_handler, call_id, registration, body)
            self._defer_handlers()
        else:
            self._start_handler(call_id, registration, body)

    def receive_signal(self, signal: Signal, payload: bytes) -> None:
        if signal is Signal.PING:
            self._send_signal(Signal.ACKNOWLEDGE)
        elif signal is Signal.RETIRE:
            self._has_received_retire = True
            self._schedule_acknowledgement()
            self.retire()
        elif signal is Signal.LIMIT_RATE:
            self.stream.limit_rate(int.from_bytes(payload[:8]))
        elif signal is Signal.FAIL:
            self.stream.close(f"the peer reported: {_decode_reason(payload)}")

    # Handlers

    def _defer_handlers(self) -> None:
        """Make later synchronous handlers wait for a task that was just created or woken, to keep arrival order."""
        self._deferral_count += 1
        self._loop.call_soon(self._end_deferral)

    def _end_deferral(self) -> None:
        self._deferral_count -= 1

    def _start_handler(self, call_id: int, registration: Registration, body: bytes | bytearray) -> None:
        """call_id is 0 for a one-way message."""
        try:
            if self._handler_count >= self._max_handler_count:
                raise UnavailableError(f"{self._handler_count} handlers are already running for this connection")
            message = decode(body, registration.message_type)
            result = registration.handler(self, message)
        except Exception as error:
            self._report_error(call_id, registration, error)
            return
        priority = registration.reply_priority
        priority = priority(message) if callable(priority) else priority
        if result is None or isinstance(result, msgspec.Struct) or not inspect.isawaitable(result):
            self._send_reply(call_id, registration, result, priority)
            return
        self._handler_count += 1
        task = self._node.start_task(self._finish_handler(call_id, registration, result, len(body), priority))
        if inspect.iscoroutine(result):  # a task that is cancelled before its first step never awaits result
            task.add_done_callback(lambda _: result.close())
        self._defer_handlers()

    async def _finish_handler(
        self, call_id: int, registration: Registration, result: Awaitable[object], body_size: int, priority: Priority
    ) -> None:
        self._hold_bytes(body_size)
        try:
            reply = await MeteredAwaitable(result, self.stream.input_queue)
        except Exception as error:
            self._report_error(call_id, registration, error)
        else:
            self.stream.input_queue.call_metered(self._send_reply, call_id, registration, reply, priority)
        finally:
            self._handler_count -= 1
            self._hold_bytes(-body_size)
