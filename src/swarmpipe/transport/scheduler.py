"""The node-wide send queue, which decides whose fragment uses the uplink next.

With a known rate, a virtual clock records when the uplink becomes free. Each change to the queue first replays
the time since the last one, so a late wake-up changes neither the order nor the rate. The rate is configured or
comes from pacing.py. With an unknown rate, fragments are written until the socket's small unsent buffer is full, and
the kernel shares the uplink between peers.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Sequence, Sized

from swarmpipe.transport.frames import MAX_FRAGMENT_BYTES, Priority, Signal, encode_fragment, encode_signal
from swarmpipe.transport.link import Link, convert_mbps, get_wire_size
from swarmpipe.transport.pacing import Pacer
from swarmpipe.transport.stream import Stream

FRAGMENT_S = 0.004  # the longest wait of a CONTROL frame behind a fragment, down to MIN_FRAGMENT_BYTES
MIN_FRAGMENT_BYTES = 1400
FRAME_OVERHEAD_BYTES = 512  # counted for each queued frame, so that the byte limits also bound the frame count
WRITE_BYTES = 32 * 1024  # the largest write to an unshaped socket
SHAPED_WRITE_BYTES = 256 * 1024
SHAPED_BATCH_S = 0.025  # a shaped link backdates its writes, so it can wake once for several fragments
SHAPED_CATCH_UP_S = 2.0
CAPPED_CATCH_UP_S = 0.05  # the largest burst above upload_mbps after a late wake-up
OVERHEAD_SHARE = 1 / 2  # of a capped uplink, for the probes and acknowledgements of subflows
MAX_OVERHEAD_DELAY_S = 1.0  # A peer that sends without waiting for acknowledgements cannot reserve more.
TIMER_RESOLUTION_S = 0.001
INITIAL_RATE_ESTIMATE = 5e6
MIN_RATE_ESTIMATE = 1e5
# Averaging can fill the uplink for minutes, and these would time out behind it; journal/real-20b-swarm.md.
SHARING_PRIORITIES = (Priority.URGENT_FETCH, Priority.BULK)
SHARE = 1 / 2
BULK_SHARE_DURING_AVERAGING = 1 / 16  # A step waits for tiles and their evidence, not audits; journal/save-time.md.


def get_share(priority: int, queues: Sequence[Sized]) -> float:
    """Return the bytes that a waiting frame of SHARING_PRIORITIES may send for each byte of a higher priority."""
    is_saving = queues[Priority.AVERAGING] or queues[Priority.URGENT_FETCH]
    return BULK_SHARE_DURING_AVERAGING if is_saving and priority == Priority.BULK else SHARE


def get_slowdown(priority: int, is_averaging_first: bool) -> float:
    """Return the factor by which a late contribution lengthens the queue of priority."""
    return 2.0 if is_averaging_first and priority == Priority.URGENT_TENSOR else 1.0


class Outbox:
    """The scheduler's state for one stream."""

    __slots__ = ("deferred_frames", "frames", "queued_bytes", "stream", "written_bytes")

    def __init__(self, stream: Stream) -> None:
        self.stream = stream
        self.frames: dict[Frame, None] = {}  # every unfinished frame, in order of submission
        self.deferred_frames: list[Frame] = []  # those taken out of the queues while the stream is not writable
        self.queued_bytes = 0
        self.written_bytes = 0  # since its connection last counted them


class Frame:
    __slots__ = ("body", "header", "offset", "outbox", "padding_size", "priority")

    def __init__(self, outbox: Outbox, priority: int, header: bytes, body: bytes, weight: float) -> None:
        self.outbox = outbox
        self.priority = priority
        self.header = header  # empty once the first fragment has left
        self.body = body
        self.offset = 0
        # Bytes that occupy the uplink before the body does, and are never written; see Link.get_frame_weight.
        self.padding_size = int((weight - 1) * len(body))

    @property
    def remaining_size(self) -> int:
        return self.padding_size + len(self.body) - self.offset


def _spend_credit(credit: float, byte_count: int) -> float:
    return max(credit - byte_count, -max(byte_count, MAX_FRAGMENT_BYTES))


def _get_fragment_size(rate: float | None) -> int:
    if rate is None:
        return MAX_FRAGMENT_BYTES
    return min(MAX_FRAGMENT_BYTES, max(MIN_FRAGMENT_BYTES, int(rate * FRAGMENT_S)))


class Scheduler:
    def __init__(self, link: Link | None, upload_mbps: float | None) -> None:
        self.cap = convert_mbps(upload_mbps)
        self.pacer: Pacer | None = None
        self.queued_bytes = 0
        self.written_bytes = 0
        self.busy_s = 0.0  # the uplink's total time for queued frames, except BULK and IDLE ones
        self.stalled_outboxes: set[Outbox] = set()
        self._link = link
        self._queues: list[deque[Frame]] = [deque() for _ in Priority]
        self._free_at = self._overhead_free_at = 0.0
        self._credits = dict.fromkeys(SHARING_PRIORITIES, 0.0)
        self._tensor_credit = 0.0  # against URGENT_FETCH, which any peer can request without limit
        self._urgent_tensor_credit = 0.0  # against AVERAGING, while that is first
        self._is_averaging_first = False
        self._timer: asyncio.TimerHandle | None = None
        self._wake_at = 0.0
        self._rate_estimate = INITIAL_RATE_ESTIMATE
        self._sample = (time.monotonic(), 0, False)

    def get_rate_limit(self) -> float | None:
        link_rate = None if self._link is None else self._link.upload_rate
        rate = min(link_rate, self.cap) if link_rate and self.cap else link_rate or self.cap
        return min(rate or math.inf, self.pacer.rate) if self.pacer else rate

    def get_upload_rate(self) -> float:
        return (self.get_rate_limit() or self._rate_estimate) / (self._link.tensor_weight if self._link else 1.0)

    def set_averaging_first(self, is_first: bool) -> None:
        """AVERAGING then alternates with URGENT_TENSOR, whose microbatches would otherwise stall in every stage."""
        if is_first != self._is_averaging_first:
            self._advance_clock(now := time.monotonic(), rate := self.get_rate_limit())
            self._is_averaging_first = is_first
            self._schedule_wakeup(now, rate)

    def get_backlog_s(self, priority: Priority = Priority.TENSOR) -> float:
        """Return the wait of a new frame, which does not queue behind those of a lower priority.

        With a known rate, a stalled stream indicates a slow peer, so its bytes do not count either.
        """
        rate = self.get_rate_limit()
        frames = [frame for queue in self._queues[: priority + 1] for frame in queue]
        if rate is None:
            deferred = (frame for outbox in self.stalled_outboxes for frame in outbox.deferred_frames)
            frames += [frame for frame in deferred if frame.priority <= priority]
        byte_count = sum(frame.remaining_size for frame in frames)
        byte_count = round(byte_count * get_slowdown(priority, self._is_averaging_first))
        if rate is None:
            return byte_count / self._rate_estimate
        return max(0.0, get_wire_size(byte_count) / rate + self._free_at - time.monotonic())

    def update_rate_estimate(self) -> None:
        """Follow the peak throughput. Only an interval that starts and ends with a backlog lowers the estimate."""
        sampled_at, written_bytes, had_backlog = self._sample
        now = time.monotonic()
        throughput = (self.written_bytes - written_bytes) / (now - sampled_at)
        if throughput > self._rate_estimate or (had_backlog and self.queued_bytes and throughput > 0):
            self._rate_estimate = max(MIN_RATE_ESTIMATE, (self._rate_estimate + throughput) / 2)
        self._sample = (now, self.written_bytes, self.queued_bytes > 0)

    def reserve_uplink(self, byte_count: int) -> float:
        """Charge bytes that bypass the queues, and return the time at which they have left."""
        now = time.monotonic()
        rate = self.get_rate_limit()
        self.written_bytes += byte_count
        if rate is None:
            return now
        self._free_at = (self._free_at if any(self._queues) else max(self._free_at, now)) + (
            get_wire_size(byte_count) / rate
        )
        return max(now, self._free_at)

    def reserve_overhead(self, byte_count: int) -> float:
        """Charge a probe or an acknowledgement to the cap, and return the seconds for which it should wait."""
        if self.cap is None:
            return 0.0
        now = time.monotonic()
        if (delay_s := max(0.0, self._overhead_free_at - now)) < MAX_OVERHEAD_DELAY_S:
            rate = OVERHEAD_SHARE * (self.get_rate_limit() or self.cap)
            self._overhead_free_at = now + delay_s + get_wire_size(byte_count) / rate
            self.reserve_uplink(byte_count)
        return delay_s

    def submit_frame(self, outbox: Outbox, priority: int, header: bytes, body: bytes) -> Frame | None:
        """Return the queued frame, or None if it has already left."""
        now = time.monotonic()
        rate = self.get_rate_limit()
        weight = self._link.get_frame_weight(header, body) if self._link else 1.0
        if self.queued_bytes:
            self._advance_clock(now, rate)
        if not any(self._queues):
            self._free_at = max(self._free_at, now)
            if weight * len(body) <= MIN_FRAGMENT_BYTES and not outbox.frames and outbox.stream.is_writable:
                is_uplink_free = rate is None or self._free_at <= now + FRAGMENT_S
                if is_uplink_free:
                    record = outbox.stream.encrypt(encode_fragment(priority, header, body))
                    if rate is not None:
                        self._free_at += get_wire_size(len(record)) / rate
                    self._write_records(outbox, record)
                    return None
        frame = Frame(outbox, priority, header, body, weight)
        outbox.frames[frame] = None
        self._count_bytes(outbox, len(body) + FRAME_OVERHEAD_BYTES)
        (outbox.deferred_frames or self._queues[priority]).append(frame)
        self._schedule_wakeup(now, rate)
        return frame

    def cancel_frame(self, frame: Frame) -> None:
        """Remove frame from the queue. If a part of it has left, tell the peer to discard that part."""
        outbox = frame.outbox
        if frame not in outbox.frames:
            return
        now = time.monotonic()
        rate = self.get_rate_limit()
        self._advance_clock(now, rate)
        if frame in outbox.frames:
            self._remove_frame(frame)
            if not frame.header:
                abort = encode_signal(Signal.ABORT, bytes([frame.priority]))
                outbox.stream.write_immediately(outbox.stream.encrypt(abort))
        self._schedule_wakeup(now, rate)

    def flush_control_frames(self, outbox: Outbox) -> None:
        """Write the small CONTROL frames of a stream that is about to close."""
        for frame in [frame for frame in outbox.frames if frame.priority == Priority.CONTROL]:
            if not outbox.stream.is_writable or len(frame.header) + len(frame.body) > MAX_FRAGMENT_BYTES:
                return
            fragment = encode_fragment(frame.priority, frame.header, frame.body[frame.offset :])
            outbox.stream.write_immediately(outbox.stream.encrypt(fragment))
            self._remove_frame(frame)

    def resume_outbox(self, outbox: Outbox) -> None:
        if not outbox.deferred_frames:
            return
        now = time.monotonic()
        rate = self.get_rate_limit()
        self._advance_clock(now, rate)
        if not any(self._queues):
            self._free_at = max(self._free_at, now)
        for frame in reversed(outbox.deferred_frames):
            self._queues[frame.priority].appendleft(frame)
        outbox.deferred_frames.clear()
        self.stalled_outboxes.discard(outbox)
        self._schedule_wakeup(now, rate)

    def discard_outbox(self, outbox: Outbox) -> None:
        self._defer_frames(outbox)
        self._count_bytes(outbox, -outbox.queued_bytes)
        outbox.frames.clear()
        outbox.deferred_frames.clear()
        self.stalled_outboxes.discard(outbox)

    def _count_bytes(self, outbox: Outbox, byte_count: int) -> None:
        outbox.queued_bytes += byte_count
        self.queued_bytes += byte_count

    def _remove_frame(self, frame: Frame) -> None:
        outbox = frame.outbox
        (outbox.deferred_frames or self._queues[frame.priority]).remove(frame)
        del outbox.frames[frame]
        self._count_bytes(outbox, frame.offset - len(frame.body) - FRAME_OVERHEAD_BYTES)
        if not outbox.deferred_frames:
            self.stalled_outboxes.discard(outbox)

    def _rotate_queue(self, sent: Frame) -> None:
        """Peers choose how many replies of SHARING_PRIORITIES they request, so their connections take turns."""
        if sent.priority in SHARING_PRIORITIES and sent.outbox.frames:
            queue = self._queues[sent.priority]
            self._queues[sent.priority] = deque(sorted(queue, key=lambda frame: frame.outbox is sent.outbox))

    def _defer_frames(self, outbox: Outbox) -> None:
        if outbox.frames and not outbox.deferred_frames:
            outbox.deferred_frames.extend(outbox.frames)
            self.stalled_outboxes.add(outbox)
            for priority in {frame.priority for frame in outbox.frames}:
                self._queues[priority] = deque(frame for frame in self._queues[priority] if frame.outbox is not outbox)

    def _select_frame(self) -> Frame | None:
        """Strict priority, except that SHARING_PRIORITIES get a share of all bytes but those of CONTROL.

        TENSOR gets a share of the bytes that URGENT_FETCH sends as the highest waiting priority.
        """
        while True:
            control, urgent_tensor, averaging, fetch, tensor, bulk, idle = self._queues
            queue = (
                control
                or (self._credits[Priority.BULK] > 0 and bulk)
                or (self._credits[Priority.URGENT_FETCH] > 0 and fetch)
                or (self._is_averaging_first and self._urgent_tensor_credit <= 0 and averaging)
                or (urgent_tensor or averaging)
                or (self._tensor_credit > 0 and tensor)
                or (fetch or tensor or bulk or idle)
            )
            if not queue:
                return None
            if queue[0].outbox.stream.is_writable:
                return queue[0]
            self._defer_frames(queue[0].outbox)

    def _advance_clock(self, now: float, rate: float | None) -> None:
        """Write every fragment whose turn on the uplink has begun by now."""
        is_shaped = self._link is not None
        if rate is None:
            self._free_at = now
        else:
            self._free_at = max(self._free_at, now - (SHAPED_CATCH_UP_S if is_shaped else CAPPED_CATCH_UP_S))
        write_bytes = SHAPED_WRITE_BYTES if is_shaped else WRITE_BYTES
        deadline = now + TIMER_RESOLUTION_S
        while self._free_at <= deadline and (frame := self._select_frame()) is not None:
            if frame.padding_size > 0 and rate is not None:
                is_alone = sum(map(bool, self._queues)) == 1  # No other priority then needs its turns.
                padding_s = max(FRAGMENT_S, deadline - self._free_at - FRAGMENT_S if is_alone else 0.0)
                padding_size = min(frame.padding_size, max(MIN_FRAGMENT_BYTES, int(rate * padding_s)))
                frame.padding_size -= padding_size
                self._charge_uplink(frame.priority, padding_size, rate)
                if frame.padding_size:
                    continue
            outbox, body, start = frame.outbox, memoryview(frame.body), frame.offset
            records, fragment_bytes = [], _get_fragment_size(rate)
            while True:
                stop = min(len(body), frame.offset + fragment_bytes - len(frame.header))
                record = outbox.stream.encrypt(encode_fragment(frame.priority, frame.header, body[frame.offset : stop]))
                records.append(record)
                self._count_bytes(outbox, frame.offset - stop)
                self._charge_uplink(frame.priority, len(record), rate)
                frame.header, frame.offset = b"", stop
                if stop == len(body):
                    self._remove_frame(frame)
                    self._rotate_queue(frame)
                    break
                is_write_full = stop - start + fragment_bytes > write_bytes
                if is_write_full or self._free_at > deadline or self._select_frame() is not frame:
                    break
            self._write_records(outbox, b"".join(records))

    def _charge_uplink(self, priority: int, byte_count: int, rate: float | None) -> None:
        if rate is not None:
            self._free_at += get_wire_size(byte_count) / rate
        if priority == Priority.TENSOR:
            self._tensor_credit = _spend_credit(self._tensor_credit, byte_count)
        elif priority == Priority.URGENT_TENSOR:
            self._urgent_tensor_credit = _spend_credit(self._urgent_tensor_credit, byte_count)
        elif priority == Priority.AVERAGING and self._queues[Priority.URGENT_TENSOR]:
            self._urgent_tensor_credit += byte_count
        elif priority == Priority.URGENT_FETCH and self._queues[Priority.TENSOR] and not any(self._queues[:priority]):
            self._tensor_credit += SHARE * byte_count
        if priority < Priority.BULK:
            self.busy_s += get_wire_size(byte_count) / (rate or self._rate_estimate)
        for sharing, credit in self._credits.items():
            if priority == sharing:
                self._credits[sharing] = _spend_credit(credit, byte_count)
            elif Priority.CONTROL < priority < sharing and self._queues[sharing]:
                self._credits[sharing] += get_share(sharing, self._queues) * byte_count

    def _write_records(self, outbox: Outbox, ciphertext: bytes) -> None:
        self.written_bytes += len(ciphertext)
        outbox.written_bytes += len(ciphertext)
        outbox.stream.write(ciphertext, self._free_at)

    def _schedule_wakeup(self, now: float, rate: float | None) -> None:
        while (frame := self._select_frame()) is not None:
            wake_at = now if rate is None else self._free_at
            if rate is not None and self._link is not None and frame.remaining_size > _get_fragment_size(rate):
                wake_at += min(self._get_batch_s(frame, rate), get_wire_size(frame.remaining_size) / rate)
            if wake_at > now + TIMER_RESOLUTION_S:
                if self._timer is None or wake_at < self._wake_at:
                    if self._timer is not None:
                        self._timer.cancel()
                    self._wake_at = wake_at
                    self._timer = asyncio.get_running_loop().call_later(wake_at - now, self._handle_timer)
                return
            self._advance_clock(now, rate)

    def _get_batch_s(self, frame: Frame, rate: float) -> float:
        """No frame that can have the uplink next writes a byte before its padding has passed."""
        priorities = (*SHARING_PRIORITIES, *([Priority.TENSOR] if frame.priority == Priority.URGENT_FETCH else []))
        priorities += (Priority.URGENT_TENSOR, Priority.AVERAGING) if self._is_averaging_first else ()
        heads = [frame, *(self._queues[priority][0] for priority in priorities if self._queues[priority])]
        return max(SHAPED_BATCH_S, min(SHAPED_CATCH_UP_S / 2, *(head.padding_size / rate for head in heads)))

    def _handle_timer(self) -> None:
        self._timer = None
        now = time.monotonic()
        rate = self.get_rate_limit()
        self._advance_clock(now, rate)
        self._schedule_wakeup(now, rate)
