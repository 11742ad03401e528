"""Bounds the share of the event loop's time that received bytes take, for each peer and for each class of peers.

Decryption, decoding and handlers run in turns, whose duration is charged to the peer, on whichever connection its bytes
arrive. The input of a peer that has exceeded its share waits, and TCP flow control then slows the sender.
"""

import asyncio
import contextlib
import heapq
import itertools
import math
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable, Generator, Hashable
from typing import Any, Generic, NamedTuple, TypeVar

from swarmpipe.protocol.contact import Role

T = TypeVar("T")

TURN_S = 0.005  # A turn ends after the first message that finishes beyond it.
MAX_TURN_STEP_COUNT = 128  # of records and fragments; it bounds the handlers that a turn defers to a later iteration
ITERATION_S = 0.02  # of waiting input, in each iteration of the event loop
LATENESS_FACTOR = 4  # If the rest of an iteration takes longer, waiting input gets this multiple of its duration.
# Each class's input makes the others late, so iterations would grow without this limit. A read of the log takes ten.
# With less, a supervisor's backlog stays below its STALL_THRESHOLD_S, and unread heartbeats end the workers' sessions.
MAX_ITERATION_S = 0.25
MAX_ANONYMOUS_ITERATION_S = 0.06  # With more, a backlog of handshakes makes a read of the log exceed LAB_TIMEOUT_S.
HEAD_START_S = 0.02  # A peer that has been quiet gets this much time before those that keep the node busy.
OPENING_TURN_COUNT = 8  # They cover a handshake and the first requests.
MAX_STALL_S = 0.05  # A turn is charged about this much at most beyond its CPU time: the process may be suspended.


class TimeLimit(NamedTuple):
    share: float
    burst_s: float


class ClassLimits(NamedTuple):
    peer: TimeLimit
    total: TimeLimit
    max_iteration_s: float = MAX_ITERATION_S


# Without a certificate, and during an inbound handshake, a peer is a network address.
ANONYMOUS_LIMITS = ClassLimits(TimeLimit(0.25, 1.0), TimeLimit(0.5, 0.1), MAX_ANONYMOUS_ITERATION_S)
WORKER_LIMITS = ClassLimits(TimeLimit(1 / 3, 1.0), TimeLimit(0.8, 1.0))
LAB_LIMITS = ClassLimits(TimeLimit(0.5, 5.0), TimeLimit(1.0, 5.0))  # One handler may apply a large step of the log.


class CpuClock(threading.local):
    """Bounds a turn's CPU time. Reading that clock is a system call, so turns within MAX_STALL_S share a reading."""

    read_time = -math.inf
    cpu_s = 0.0

    def read_earlier_cpu_s(self, now: float) -> float:
        if now > self.read_time + MAX_STALL_S:
            self.read_time, self.cpu_s = now, time.thread_time()
        return self.cpu_s


CPU_CLOCK = CpuClock()


class TimeBudget:
    """A token bucket of seconds. It is overdrawn until ready_time."""

    def __init__(self, limit: TimeLimit) -> None:
        self.ready_time = -math.inf
        self._share = limit.share
        self._refill_s = limit.burst_s / limit.share

    def charge_time(self, start_time: float, duration_s: float) -> None:
        self.ready_time = max(self.ready_time, start_time - self._refill_s) + duration_s / self._share

    def is_full(self, now: float) -> bool:
        return self.ready_time <= now - self._refill_s


class _PeerBudget(TimeBudget):
    def __init__(self, limit: TimeLimit) -> None:
        super().__init__(limit)
        self.waiting_queues: list[tuple[int, int, InputQueue]] = []  # a heap
        self.is_scheduled = False
        self.virtual_time = -math.inf  # It advances by the peer's charges.


class InputScheduler:
    """Serves one class of peers by start-time fair queueing, within the budgets of each and of the class."""

    def __init__(self, limits: ClassLimits) -> None:
        self._peer_limit = limits.peer
        self._max_iteration_s = limits.max_iteration_s
        self._total = TimeBudget(limits.total)
        self._peers: dict[Hashable, _PeerBudget] = {}
        # Heaps of the peers with waiting input: those within their budget by virtual_time, the others by ready_time.
        self._eligible: list[tuple[float, int, _PeerBudget]] = []
        self._overdrawn: list[tuple[float, int, _PeerBudget]] = []
        self._virtual_time = 0.0
        self._unscheduled_s = 0.0  # of the turns since the latest _serve_peers
        self._arrival_numbers = itertools.count()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf

    def is_ready(self, peer_key: Hashable) -> bool:
        """Return whether the peer may have a turn now, without overtaking input that waits for one."""
        now, peer = time.perf_counter(), self._peers.get(peer_key)
        if peer is not None and (peer.is_scheduled or peer.ready_time > now):
            return False
        return self._total.ready_time <= now and not self._eligible and self._unscheduled_s < self._max_iteration_s

    def charge_peer(self, peer_key: Hashable, start_time: float, duration_s: float) -> None:
        peer = self._get_peer(peer_key)
        if not self._eligible:  # Time that no other peer waited for does not count against this one later.
            self._virtual_time = max(self._virtual_time, peer.virtual_time)
        peer.virtual_time = self._get_start_time(peer) + duration_s
        peer.charge_time(start_time, duration_s)
        self._total.charge_time(start_time, duration_s)
        self._unscheduled_s += duration_s

    def add_queue(self, queue: "InputQueue") -> None:
        """Of a peer's streams, those that have begun to open are first, then the new ones, and then all others.

        The newest of the new ones is first, because under overload the oldest is about to be abandoned by its dialler.
        """
        peer, arrival_number = self._get_peer(queue.peer_key), next(self._arrival_numbers)
        if queue.turn_count:
            entry = 0 if queue.turn_count < OPENING_TURN_COUNT else 2, arrival_number, queue
        else:
            entry = 1, -arrival_number, queue
        heapq.heappush(peer.waiting_queues, entry)
        if not peer.is_scheduled:
            self._schedule_peer(peer)
            self._start_timer()

    def list_waiting_peers(self) -> list[Hashable]:
        return [key for key, peer in self._peers.items() if peer.is_scheduled] if self._timer else []

    def remove_idle_peers(self) -> None:
        now = time.perf_counter()
        self._peers = {key: peer for key, peer in self._peers.items() if peer.is_scheduled or not peer.is_full(now)}

    def _get_peer(self, peer_key: Hashable) -> _PeerBudget:
        if (peer := self._peers.get(peer_key)) is None:
            peer = self._peers[peer_key] = _PeerBudget(self._peer_limit)
        return peer

    def _get_start_time(self, peer: _PeerBudget) -> float:
        return max(peer.virtual_time, self._virtual_time - HEAD_START_S)

    def _schedule_peer(self, peer: _PeerBudget) -> None:
        peer.is_scheduled = bool(peer.waiting_queues)
        if peer.is_scheduled and peer.ready_time > time.perf_counter():
            heapq.heappush(self._overdrawn, (peer.ready_time, next(self._arrival_numbers), peer))
        elif peer.is_scheduled:
            heapq.heappush(self._eligible, (self._get_start_time(peer), next(self._arrival_numbers), peer))

    def _get_next_time(self) -> float:
        peer_time = -math.inf if self._eligible else self._overdrawn[0][0] if self._overdrawn else math.inf
        return max(peer_time, self._total.ready_time)

    def _start_timer(self) -> None:
        now = time.perf_counter()
        if (next_time := max(self._get_next_time(), now)) < self._timer_time:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_time = next_time
            self._timer = asyncio.get_running_loop().call_later(next_time - now, self._serve_peers)

    def _serve_peers(self) -> None:
        now = time.perf_counter()
        deadline = now + min(max(ITERATION_S, LATENESS_FACTOR * (now - self._timer_time)), self._max_iteration_s)
        self._timer, self._timer_time = None, -math.inf  # _start_timer has no effect until the end of this method
        try:
            while self._get_next_time() <= (now := time.perf_counter()) < deadline:
                if self._overdrawn and self._overdrawn[0][0] <= now:
                    self._schedule_peer(heapq.heappop(self._overdrawn)[2])
                    continue
                start_time, _, peer = heapq.heappop(self._eligible)
                try:
                    if peer.ready_time <= now:  # An asynchronous handler may have been charged meanwhile.
                        self._virtual_time = max(self._virtual_time, start_time)
                        heapq.heappop(peer.waiting_queues)[2].run_turn()
                finally:
                    self._schedule_peer(peer)
        finally:
            self._timer_time, self._unscheduled_s = math.inf, 0.0
            self._start_timer()


def create_input_schedulers() -> dict[Role, InputScheduler]:
    lab_roles: list[Role] = ["coordinator", "referee", "relay", "admin"]
    schedulers = dict.fromkeys(lab_roles, InputScheduler(LAB_LIMITS))
    schedulers["portal"] = InputScheduler(ANONYMOUS_LIMITS)  # It faces the internet, so it may be compromised.
    return schedulers | {"worker": InputScheduler(WORKER_LIMITS), "anonymous": InputScheduler(ANONYMOUS_LIMITS)}


class InputQueue:
    """The unprocessed input of one stream, in order of arrival. Without a scheduler, every job runs at once."""

    def __init__(self) -> None:
        self.scheduler: InputScheduler | None = None
        self.peer_key: Hashable = None
        self.queued_bytes = 0
        self.turn_count = 0
        self._jobs: deque[tuple[Callable[[bytes], None], bytes]] = deque()
        self._on_drained: Callable[[], None] | None = None
        self._paused_transports: set[asyncio.Transport] = set()
        self._is_running = False
        self._turn_end_time = math.inf
        self._turn_step_count = 0

    def submit_job(self, job: Callable[[bytes], None], data: bytes, transport: asyncio.Transport | None) -> None:
        """data comes from transport, which is paused while more than one job waits."""
        was_empty = not self._jobs
        self._jobs.append((job, data))
        self.queued_bytes += len(data)
        if self._is_running:
            return
        if not was_empty:
            if transport is not None and not transport.is_closing():
                transport.pause_reading()
                self._paused_transports.add(transport)
        elif self.scheduler is None or self.scheduler.is_ready(self.peer_key):
            self.run_turn()
        else:
            self.scheduler.add_queue(self)

    def defer_job(self, job: Callable[[bytes], None], data: bytes = b"") -> None:
        """Let the running job continue before all others, in the next turn."""
        self._jobs.appendleft((job, data))
        self.queued_bytes += len(data)

    def call_when_drained(self, callback: Callable[[], None]) -> None:
        if self._jobs or self._is_running:
            self._on_drained = self._on_drained or callback
        else:
            callback()

    def discard_jobs(self) -> None:
        self._jobs.clear()
        self._paused_transports.clear()
        self.queued_bytes, self._on_drained = 0, None

    def is_turn_over(self) -> bool:
        """A job asks this between its steps, and then calls defer_job."""
        self._turn_step_count += 1
        if self._turn_step_count > MAX_TURN_STEP_COUNT and self._turn_end_time < math.inf:
            return True
        return time.perf_counter() > self._turn_end_time

    def run_turn(self) -> None:
        self._is_running, self._turn_step_count = True, 0
        self.turn_count += 1
        try:
            self.call_metered(self._run_jobs)
        finally:
            self._is_running, self._turn_end_time = False, math.inf
            if not self._jobs:
                self._finish_backlog()
            elif self.scheduler is not None:
                self.scheduler.add_queue(self)

    def call_metered(self, function: Callable[..., T], *arguments: Any) -> T:
        """Call function, and charge its duration to the peer."""
        start_cpu_s = CPU_CLOCK.read_earlier_cpu_s(start_time := time.perf_counter())
        try:
            return function(*arguments)
        finally:
            if (duration_s := time.perf_counter() - start_time) > MAX_STALL_S:
                duration_s = min(duration_s, time.thread_time() - start_cpu_s + MAX_STALL_S)
            if self.scheduler is not None:
                self.scheduler.charge_peer(self.peer_key, start_time, duration_s)

    def _run_jobs(self) -> None:
        self._turn_end_time = math.inf if self.scheduler is None else time.perf_counter() + TURN_S
        while self._jobs:
            job, data = self._jobs.popleft()
            self.queued_bytes -= len(data)
            job(data)
            if self._jobs and self.is_turn_over():
                return

    def _finish_backlog(self) -> None:
        while self._paused_transports:
            if not (transport := self._paused_transports.pop()).is_closing():
                transport.resume_reading()
        if callback := self._on_drained:
            self._on_drained = None
            callback()


class MeteredAwaitable(Generic[T]):
    """Charges the time between the suspensions of awaitable to the peer of queue."""

    def __init__(self, awaitable: Awaitable[T], queue: InputQueue) -> None:
        self._awaitable = awaitable
        self._queue = queue

    def __await__(self) -> Generator[Any, None, T]:
        steps = self._awaitable.__await__()
        resume: Callable[[Any], Any] = steps.send
        argument: BaseException | None = None
        with contextlib.closing(steps):
            while True:
                try:
                    future = self._queue.call_metered(resume, argument)
                except StopIteration as stop:
                    result: T = stop.value
                    return result
                try:
                    resume, argument = steps.send, (yield future)
                except (Exception, asyncio.CancelledError) as error:
                    resume, argument = steps.throw, error
