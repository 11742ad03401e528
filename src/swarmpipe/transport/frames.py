"""The wire format inside TLS. No I/O.

A frame is one message. It travels as fragments, so that frames of different priorities interleave:

    fragment       = flags:u8 length:u16 payload
    first payload  = kind:u8 call_id:u32 body_size:u32 name_length:u8 name body...

The low three bits of flags hold the priority. Each priority has at most one unfinished frame.
A fragment with the SIGNAL flag belongs to no frame, and its low three bits hold a Signal.
"""

import struct
from collections.abc import Callable
from enum import IntEnum
from typing import Protocol

from swarmpipe.runtime.errors import ProtocolError

FRAGMENT_HEADER = struct.Struct("!BH")
FRAME_HEADER = struct.Struct("!BIIB")
TLS_RECORD_BYTES = 16384
MAX_FRAGMENT_BYTES = TLS_RECORD_BYTES - FRAGMENT_HEADER.size

INDEX_MASK = 0x07
FIRST = 0x08
SIGNAL = 0x10

# Kinds of frame
MESSAGE, REQUEST, REPLY, REFUSAL = range(4)


class Priority(IntEnum):
    CONTROL = 0
    URGENT_TENSOR = 1  # of long passes, whose steps upload for minutes; journal/round-trip.md
    AVERAGING = 2
    URGENT_FETCH = 3
    TENSOR = 4  # activations and gradients, in order of arrival; journal/routing.md
    BULK = 5
    IDLE = 6


class Signal(IntEnum):
    PING = 0  # asks for any byte in return
    ACKNOWLEDGE = 1
    RETIRE = 2  # the sender starts nothing new on this connection
    ABORT = 3  # discards the unfinished frame of the priority in the payload
    FAIL = 4  # the sender closes the connection for the reason in the payload
    LIMIT_RATE = 5  # the sender's downlink has room for the bytes a second in the payload


PRIORITY_COUNT = len(Priority)


def encode_frame_header(kind: int, call_id: int, name: bytes, body_size: int) -> bytes:
    return FRAME_HEADER.pack(kind, call_id, body_size, len(name)) + name


def encode_fragment(priority: int, frame_header: bytes, payload: bytes | memoryview) -> bytes:
    """frame_header is empty for every fragment but the first."""
    flags = priority | FIRST if frame_header else priority
    return FRAGMENT_HEADER.pack(flags, len(frame_header) + len(payload)) + frame_header + payload


def encode_signal(signal: Signal, payload: bytes = b"") -> bytes:
    return FRAGMENT_HEADER.pack(SIGNAL | signal, len(payload)) + payload


class FrameSink(Protocol):
    def accept_frame(self, kind: int, call_id: int, name: bytes, body_size: int) -> bool:
        """Decide from the header alone. The body of a refused frame is skipped without being stored."""

    def receive_frame(self, kind: int, call_id: int, name: bytes, body: bytes | bytearray) -> None: ...

    def receive_signal(self, signal: Signal, payload: bytes) -> None: ...


class _PartialFrame:
    __slots__ = ("body", "call_id", "kind", "missing_bytes", "name")

    def __init__(self, kind: int, call_id: int, name: bytes, body_size: int, is_accepted: bool) -> None:
        self.kind = kind
        self.call_id = call_id
        self.name = name
        self.missing_bytes = body_size
        self.body = bytearray() if is_accepted else None  # grows with the bytes received, not with body_size


class FrameDecoder:
    """Turns a byte stream into calls of sink. After a ProtocolError the stream cannot be resumed."""

    __slots__ = ("_partial_frames", "_remainder", "_sink", "buffered_bytes")

    def __init__(self, sink: FrameSink) -> None:
        self._sink = sink
        self._remainder = b""
        self._partial_frames: dict[int, _PartialFrame] = {}
        self.buffered_bytes = 0

    @property
    def has_partial_frame(self) -> bool:
        return bool(self._partial_frames)

    @property
    def has_partial_fetch(self) -> bool:
        return Priority.BULK in self._partial_frames or Priority.URGENT_FETCH in self._partial_frames

    def feed_bytes(self, data: bytes, should_stop: Callable[[], bool] = bool) -> bool:
        """Return True if should_stop ended the call between two fragments. The next call continues there."""
        if self._remainder:
            data = self._remainder + data
        start, size = 0, len(data)
        while size - start >= FRAGMENT_HEADER.size:
            flags, length = FRAGMENT_HEADER.unpack_from(data, start)
            if length > MAX_FRAGMENT_BYTES:
                raise ProtocolError(f"malformed frame: fragment length={length} exceeds {MAX_FRAGMENT_BYTES}")
            stop = start + FRAGMENT_HEADER.size + length
            if stop > size:
                break
            start += FRAGMENT_HEADER.size
            if flags < PRIORITY_COUNT:
                self._continue_frame(flags, memoryview(data)[start:stop])
            elif FIRST <= flags < FIRST + PRIORITY_COUNT:
                self._start_frame(flags & INDEX_MASK, data, start, stop)
            elif SIGNAL <= flags < SIGNAL + len(Signal):
                self._decode_signal(Signal(flags & INDEX_MASK), data[start:stop])
            else:
                raise ProtocolError(f"malformed frame: unknown fragment flags={flags:#04x}")
            start = stop
            if start < size and should_stop():
                self._remainder = data[start:]
                return True
        self._remainder = data[start:]
        return False

    def discard_frames(self) -> None:
        for priority in list(self._partial_frames):
            self._remove_frame(priority)

    def _start_frame(self, priority: int, data: bytes, start: int, stop: int) -> None:
        if priority in self._partial_frames:
            raise ProtocolError(f"malformed frame: priority={priority} already has an unfinished frame")
        name_start = start + FRAME_HEADER.size
        if name_start > stop:
            raise ProtocolError(f"malformed frame: a first fragment of {stop - start} bytes has no complete header")
        kind, call_id, body_size, name_length = FRAME_HEADER.unpack_from(data, start)
        body_start = name_start + name_length
        if kind > REFUSAL or body_start > stop:
            raise ProtocolError(f"malformed frame: invalid kind={kind} or name_length={name_length}")
        name = data[name_start:body_start]
        is_accepted = self._sink.accept_frame(kind, call_id, name, body_size)
        if stop - body_start != body_size:
            self._partial_frames[priority] = _PartialFrame(kind, call_id, name, body_size, is_accepted)
            self._continue_frame(priority, memoryview(data)[body_start:stop])
        elif is_accepted:
            self._sink.receive_frame(kind, call_id, name, data[body_start:stop])

    def _continue_frame(self, priority: int, payload: memoryview) -> None:
        frame = self._partial_frames.get(priority)
        if frame is None:
            raise ProtocolError(f"malformed frame: priority={priority} has no unfinished frame to continue")
        frame.missing_bytes -= len(payload)
        if frame.missing_bytes < 0:
            raise ProtocolError(f"malformed frame: the body exceeds its body_size by {-frame.missing_bytes} bytes")
        if frame.body is not None:
            frame.body += payload
            self.buffered_bytes += len(payload)
        if frame.missing_bytes == 0:
            self._remove_frame(priority)
            if frame.body is not None:
                self._sink.receive_frame(frame.kind, frame.call_id, frame.name, frame.body)

    def _decode_signal(self, signal: Signal, payload: bytes) -> None:
        if signal is not Signal.ABORT:
            self._sink.receive_signal(signal, payload)
        elif len(payload) == 1 and payload[0] in self._partial_frames:
            self._remove_frame(payload[0])
        else:
            raise ProtocolError("malformed frame: ABORT names no unfinished frame")

    def _remove_frame(self, priority: int) -> None:
        self.buffered_bytes -= len(self._partial_frames.pop(priority).body or b"")
