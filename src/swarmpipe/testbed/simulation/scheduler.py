"""Virtual time, and one asyncio event loop a simulated process. A seed fixes the order of all callbacks."""

import asyncio
import heapq
import itertools
import random
from collections import deque
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, cast

from swarmpipe.runtime.errors import UnavailableError

DISK_LATENCY_S = (0.001, 0.02)
MAX_CLOCK_OFFSET_S = 1e6


class Callback:
    """Has the part of asyncio.TimerHandle that asyncio's tasks, timeouts and locks use."""

    __slots__ = ("arguments", "function", "process")

    def __init__(self, process: "Process", function: Callable[..., object], arguments: tuple[Any, ...]) -> None:
        self.process = process
        self.function: Callable[..., object] | None = function
        self.arguments = arguments

    def cancel(self) -> None:
        self.function, self.arguments = None, ()


class Scheduler:
    def __init__(self, generator: random.Random) -> None:
        self.now = 0.0
        self.random = generator
        self.errors: list[BaseException] = []  # unexpected exceptions of tasks
        self.ready: deque[Callback] = deque()
        self.current = self.environment = Process(self, Machine("environment"))  # it never fails
        self._timers: list[tuple[float, int, Callback]] = []
        self._sequences = itertools.count()

    def add_timer(self, delay_s: float, callback: Callback) -> None:
        heapq.heappush(self._timers, (self.now + max(0.0, delay_s), next(self._sequences), callback))

    def run_until(self, end_time: float) -> None:
        ready, timers = self.ready, self._timers
        try:
            self.enter_process(self.current)
            while not self.errors:
                if ready:
                    callback = ready.popleft()
                elif timers and timers[0][0] <= end_time:
                    self.now, _, callback = heapq.heappop(timers)
                else:
                    self.now = end_time
                    return
                process = callback.process
                if callback.function is None or not process.is_alive:
                    continue
                if process.is_frozen:
                    process.deferred.append(callback)
                    continue
                if process is not self.current:
                    self.enter_process(process)
                callback.function(*callback.arguments)
            raise self.errors[0]
        finally:
            asyncio._set_running_loop(None)

    def shut_down(self, machines: Iterable["Machine"]) -> None:
        try:
            for machine in machines:
                if machine.process:
                    machine.process.kill()
        finally:
            asyncio._set_running_loop(None)

    def enter_process(self, process: "Process") -> None:
        self.current = process
        asyncio._set_running_loop(process.loop)


class Machine:
    """What outlives a process."""

    def __init__(self, name: str, round_trip_s: float = 0.002) -> None:
        self.name = name
        self.round_trip_s = round_trip_s
        self.process: Process | None = None
        self.is_disk_full = False

    @property
    def is_running(self) -> bool:
        return self.process is not None and not self.process.is_frozen

    async def run(self) -> None:
        """The main task of each process on this machine. The environment has none."""


class Process:
    """An event loop that can be frozen and killed. Its clock has an arbitrary origin."""

    def __init__(self, scheduler: Scheduler, machine: Machine) -> None:
        self.machine = machine
        self.loop = cast(asyncio.AbstractEventLoop, self)
        self.is_alive = True
        self.is_frozen = False
        self.deferred: list[Callback] = []
        self.clock_offset_s = scheduler.random.uniform(0, MAX_CLOCK_OFFSET_S)
        self._scheduler = scheduler
        self._tasks: dict[asyncio.Task[Any], None] = {}

    def resume(self) -> None:
        self.is_frozen = False
        self._scheduler.ready.extend(self.deferred)
        self.deferred = []

    def kill(self) -> None:
        """Drop all pending callbacks. Closing the coroutines keeps their cleanup out of the garbage collector."""
        self.is_alive = False
        caller = self._scheduler.current
        self._scheduler.enter_process(self)
        for task in list(self._tasks):
            cast(Coroutine[Any, Any, Any], task.get_coro()).close()
        self._tasks, self.deferred = {}, []
        self._scheduler.enter_process(caller)

    def spawn(self, coroutine: Coroutine[Any, Any, Any]) -> None:
        """Start a task. Any exception other than UnavailableError stops the simulation."""
        self.create_task(coroutine).add_done_callback(self._check_task)

    def _check_task(self, task: asyncio.Task[Any]) -> None:
        error = None if task.cancelled() else task.exception()
        if error and not isinstance(error, UnavailableError):
            self._scheduler.errors.append(error)

    # The methods of asyncio.AbstractEventLoop that the production code reaches

    def time(self) -> float:
        return self._scheduler.now + self.clock_offset_s

    def call_soon(self, function: Callable[..., object], *arguments: Any, context: object = None) -> Callback:
        self._scheduler.ready.append(callback := Callback(self, function, arguments))
        return callback

    def call_later(self, delay_s: float, function: Callable[..., object], *arguments: Any) -> Callback:
        # A nanosecond more ensures that the deadline has passed on this process's clock, despite rounding.
        self._scheduler.add_timer(delay_s + 1e-9, callback := Callback(self, function, arguments))
        return callback

    def call_at(self, deadline: float, function: Callable[..., object], *arguments: Any) -> Callback:
        return self.call_later(deadline - self.time(), function, *arguments)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self.loop)

    def create_task(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        task = asyncio.Task(coroutine, loop=self.loop)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def run_in_executor(self, executor: None, function: Callable[[], object]) -> asyncio.Future[Any]:
        """Threads do only disk I/O. It happens after a delay, so a crash can precede it."""
        future = self.create_future()

        def run_function() -> None:
            if future.done():
                return
            try:
                future.set_result(function())
            except Exception as error:
                future.set_exception(error)

        self.call_later(self._scheduler.random.uniform(*DISK_LATENCY_S), run_function)
        return future

    def get_debug(self) -> bool:
        return False

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """asyncio calls this for a task that nobody awaited, and for the pending tasks of a killed process."""
        if not isinstance(error := context.get("exception"), OSError | UnavailableError | None):
            self._scheduler.errors.append(error)
