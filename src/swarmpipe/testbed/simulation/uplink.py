"""Two models of a machine's uplink. Both call depart with the time at which a frame has left."""

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from swarmpipe.testbed.simulation.scheduler import Callback, Scheduler
from swarmpipe.transport.frames import PRIORITY_COUNT, Priority
from swarmpipe.transport.scheduler import SHARE, SHARING_PRIORITIES, get_share, get_slowdown

MIN_REMAINING_S = 1e-9

Call = asyncio.Future[bytes] | None  # a request is cancelled when its call ends


class Uplink:
    """A frame's departure is fixed when it is queued, so it delays only the frames that are queued later."""

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._idle_times = [0.0] * PRIORITY_COUNT  # of each priority's queue

    def get_backlog_s(self, priority: int) -> float:
        return max(0.0, self._idle_times[priority] - self._scheduler.now)

    def set_averaging_first(self, is_first: bool) -> None:
        """The departures of this model are fixed."""

    def submit_frame(
        self, priority: int, duration_s: float, depart: Callable[[float], None], call: Call, connection: object = None
    ) -> None:
        now, times = self._scheduler.now, self._idle_times
        for index in range(priority, PRIORITY_COUNT):
            times[index] = max(times[index], now) + duration_s
        depart(times[priority])


@dataclass(slots=True)
class QueuedFrame:
    remaining_s: float
    depart: Callable[[float], None]
    call: Call
    connection: object


class SharedUplink(Uplink):
    """A fluid model of transport.scheduler: frames preempt each other, and some priorities get a share.

    An emulated tile occupies the uplink for many seconds, so this decides the duration of a round.
    """

    def __init__(self, scheduler: Scheduler) -> None:
        super().__init__(scheduler)
        self._queues: list[deque[QueuedFrame]] = [deque() for _ in Priority]
        self._rates: dict[int, float] = {}  # the fraction of the uplink, by priority
        self._update_time = 0.0
        self._is_averaging_first = False
        self._timer: Callback | None = None

    def get_backlog_s(self, priority: int) -> float:
        self._advance_frames()
        backlog_s = sum(frame.remaining_s for queue in self._queues[: priority + 1] for frame in queue)
        return backlog_s * get_slowdown(priority, self._is_averaging_first)

    def submit_frame(
        self, priority: int, duration_s: float, depart: Callable[[float], None], call: Call, connection: object = None
    ) -> None:
        if priority == Priority.CONTROL:
            return super().submit_frame(priority, duration_s, depart, call)
        self._queues[priority].append(QueuedFrame(duration_s, depart, call, connection))
        return self._update_rates() if len(self._queues[priority]) == 1 else None

    def set_averaging_first(self, is_first: bool) -> None:
        if is_first != self._is_averaging_first:
            self._is_averaging_first = is_first
            self._update_rates()

    def _advance_frames(self) -> None:
        elapsed_s, self._update_time = self._scheduler.now - self._update_time, self._scheduler.now
        for priority, rate in self._rates.items():
            self._queues[priority][0].remaining_s -= rate * elapsed_s

    def _update_rates(self) -> None:
        self._advance_frames()
        now = self._scheduler.now
        weights: dict[int, float] = {}
        for priority, queue in enumerate(self._queues):
            while queue and (queue[0].remaining_s <= MIN_REMAINING_S or (queue[0].call and queue[0].call.done())):
                if (frame := queue.popleft()).remaining_s <= MIN_REMAINING_S:
                    frame.depart(now)
                    if priority in SHARING_PRIORITIES:  # connections take turns
                        ordered = sorted(queue, key=lambda other: other.connection is frame.connection)
                        queue = self._queues[priority] = deque(ordered)
            if queue and not weights:
                weights = {priority: 1.0}
            elif queue and priority == Priority.AVERAGING and self._is_averaging_first:
                weights[priority] = 1.0
            elif queue and priority == Priority.TENSOR and list(weights) == [Priority.URGENT_FETCH]:
                weights[priority] = SHARE
            elif queue and priority in SHARING_PRIORITIES:
                weights[priority] = sum(weights.values()) * get_share(priority, self._queues)
        self._rates = {priority: weight / sum(weights.values()) for priority, weight in weights.items()}
        if self._timer:
            self._timer.cancel()
        if delays := [self._queues[priority][0].remaining_s / rate for priority, rate in self._rates.items()]:
            self._timer = self._scheduler.environment.call_later(min(delays), self._update_rates)
