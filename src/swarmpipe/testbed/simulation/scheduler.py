"""Virtual time, and one asyncio event loop a simulated process. A seed fixes the order of all callbacks."""

import asyncio
import contextlib
import functools
import heapq
import itertools
import random
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor
from typing import Any, cast

from greenlet import getcurrent, greenlet

from swarmpipe.runtime.errors import UnavailableError

THREAD_LATENCY_S = (0.0005, 0.01)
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


class OrderedTask(asyncio.Task[Any]):
    """Its hash is its sequence number, so the order of a set of tasks does not depend on memory addresses."""

    def __init__(self, coroutine: Coroutine[Any, Any, Any], loop: asyncio.AbstractEventLoop, sequence: int) -> None:
        self._sequence = sequence
        super().__init__(coroutine, loop=loop)

    def __hash__(self) -> int:
        return self._sequence


class Machine:
    """What outlives a process."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.process: Process | None = None
        self.sync_delay_s = 0.0  # of an fsync that starts now
        self.slow_sync_count = 0  # of the fsyncs that were called with sync_delay_s > 0

    @property
    def is_running(self) -> bool:
        return self.process is not None and not self.process.is_frozen

    def handle_crash(self, error: BaseException) -> None:
        """Handle an exception that the production code does not expect. Raising it ends the simulation."""
        raise error


class Scheduler:
    def __init__(self, generator: random.Random, time_scale: float) -> None:
        self.now = 0.0
        self.time_scale = time_scale
        self.random = generator
        self.ready: deque[Callback] = deque()
        self.timers: list[tuple[float, int, Callback]] = []
        self.sequences = itertools.count()
        self.processes: list[Process] = []
        self.current = self.environment = Process(self, Machine("environment"))  # it never fails

    def run_until(self, end_time: float) -> None:
        ready, timers = self.ready, self.timers
        try:
            self.enter_process(self.current)
            while True:
                if ready:
                    callback = ready.popleft()
                elif timers and timers[0][0] <= end_time:
                    self.now, _, callback = heapq.heappop(timers)
                else:
                    self.now = end_time
                    return
                process = callback.process
                if callback.function is None:
                    continue
                if process.is_frozen:
                    process.deferred.append(callback)
                    continue
                if process is not self.current:
                    self.enter_process(process)
                try:
                    callback.function(*callback.arguments)
                except Exception as error:
                    process.machine.handle_crash(error)
        finally:
            asyncio._set_running_loop(None)

    def release_processes(self) -> None:
        """Run the cleanup that killing a process skips. It closes files, so call it after the last check."""
        try:
            for process in self.processes:
                self.enter_process(process)
                process.release_resources()
        finally:
            asyncio._set_running_loop(None)

    def enter_process(self, process: "Process") -> None:
        self.current = process
        asyncio._set_running_loop(process.loop)


class Thread(greenlet):
    """Runs until it calls suspend. Its attributes are the state of a real thread."""

    cpu_s = 0.0

    def suspend(self) -> None:
        assert self.parent is not None
        self.parent.switch()


def get_current_thread() -> Thread:
    thread = getcurrent()
    assert isinstance(thread, Thread), "a blocking call on the event loop"
    return thread


class Process:
    """An event loop with threads, which can be frozen and killed. Its clock has an arbitrary origin."""

    def __init__(self, scheduler: Scheduler, machine: Machine) -> None:
        self.machine = machine
        self.loop = cast(asyncio.AbstractEventLoop, self)
        self.is_alive = True
        self.is_frozen = False
        self.deferred: list[Callback] = []
        self.clock_offset_s = scheduler.random.uniform(0, MAX_CLOCK_OFFSET_S)
        self._scheduler = scheduler
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._threads: list[Thread] = []
        self._executor_times: dict[Executor, float] = {}
        scheduler.processes.append(self)

    def resume(self) -> None:
        """Each callback is a timer, so the tasks that it wakes run before the next one, as after separate reads."""
        if self.is_alive:
            self.is_frozen, deferred, self.deferred = False, self.deferred, []
            for callback in deferred:
                heapq.heappush(self._scheduler.timers, (self._scheduler.now, next(self._scheduler.sequences), callback))

    def kill(self) -> None:
        """As with SIGKILL, no cleanup runs: the process stays frozen, and keeps its objects."""
        self.is_alive, self.is_frozen = False, True

    def release_resources(self) -> None:
        self.kill()
        for thread in self._threads:
            thread.throw()
        for task in list(self._tasks):
            coroutine = cast(Any, task.get_coro())
            while coroutine.cr_frame is not None:  # cleanup that awaits is interrupted in turn
                with contextlib.suppress(Exception):
                    coroutine.close()

    def start_thread(self, function: Callable[[], object]) -> None:
        self.call_soon(self._enter_thread, function)

    def _enter_thread(self, function: Callable[[], object]) -> None:
        self._threads.append(thread := Thread(function))
        thread.switch()

    def sleep(self, duration_s: float) -> None:
        """Suspend the current thread. The time counts as its CPU time."""
        thread = get_current_thread()
        thread.cpu_s += duration_s
        self.call_later(duration_s, thread.switch)
        thread.suspend()

    # The methods of asyncio.AbstractEventLoop that the production code reaches

    def time(self) -> float:
        return self._scheduler.now + self.clock_offset_s

    def call_soon(self, function: Callable[..., object], *arguments: Any, context: object = None) -> Callback:
        self._scheduler.ready.append(callback := Callback(self, function, arguments))
        return callback

    call_soon_threadsafe = call_soon

    def call_later(self, delay_s: float, function: Callable[..., object], *arguments: Any) -> Callback:
        # A nanosecond more ensures that the deadline has passed on this process's clock, despite rounding.
        scheduler, callback = self._scheduler, Callback(self, function, arguments)
        due_time = scheduler.now + (delay_s if delay_s > 0 else 0.0) + 1e-9
        heapq.heappush(scheduler.timers, (due_time, next(scheduler.sequences), callback))
        return callback

    def call_at(self, deadline: float, function: Callable[..., object], *arguments: Any) -> Callback:
        return self.call_later(deadline - self.time(), function, *arguments)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self.loop)

    def create_task(self, coroutine: Coroutine[Any, Any, Any], **options: object) -> asyncio.Task[Any]:
        task = OrderedTask(coroutine, self.loop, next(self._scheduler.sequences))
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    def run_in_executor(
        self, executor: Executor | None, function: Callable[..., object], *arguments: Any
    ) -> asyncio.Future[Any]:
        """The function runs after a delay, so a crash can precede it. Only the default executor reorders calls."""
        future, scheduler = self.create_future(), self._scheduler

        def complete_future(setter: Callable[[Any], None], value: object) -> None:
            if not future.done():
                setter(value)

        def wait_for_syncs(sync_count: int, result: object) -> None:
            """The function's fsyncs are sequential, so those that start after the fault's end have no delay."""
            if sync_count and self.machine.sync_delay_s:
                self.call_later(self.machine.sync_delay_s, wait_for_syncs, sync_count - 1, result)
            else:
                complete_future(future.set_result, result)

        def run_function(is_started: bool) -> None:
            if future.done() and not is_started:  # cancelling does not stop a function that a thread has begun
                return
            earlier_count = self.machine.slow_sync_count
            try:
                result = function(*arguments)
            except Exception as error:
                complete_future(future.set_exception, error)
                return
            wait_for_syncs(self.machine.slow_sync_count - earlier_count, result)

        delay_s = scheduler.random.uniform(*THREAD_LATENCY_S) / scheduler.time_scale
        if executor is not None:
            delay_s += max(0.0, self._executor_times.get(executor, 0.0) - scheduler.now)
            self._executor_times[executor] = scheduler.now + delay_s
        self.call_later(delay_s, run_function, scheduler.random.random() < 0.5)
        return future

    def set_default_executor(self, executor: Executor) -> None:
        """run_in_executor never submits to an executor."""

    def is_closed(self) -> bool:
        return False

    def get_debug(self) -> bool:
        return False

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """asyncio calls this for a task that nobody awaited."""
        error = context.get("exception")
        if self.is_alive and not isinstance(error, OSError | UnavailableError | None):
            self.call_soon(functools.partial(self.machine.handle_crash, error))
