"""The thread that runs the model, and the accounting of CPU time by kind of work."""

import asyncio
import functools
import itertools
import queue
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from enum import IntEnum
from typing import Any, NamedTuple, TypeVar

from swarmpipe.native.kernels import SETTINGS
from swarmpipe.runtime.stopwatch import STOPWATCH
from swarmpipe.worker.core_time import CoreTime

T = TypeVar("T")

MIN_SIDE_JOB_VALUES = 1 << 15  # Fewer take under 0.5 ms, so two thread switches would cost as much.


class Urgency(IntEnum):
    """Lower runs first. The kinds of job of one urgency are served round-robin.

    Forward and backward passes therefore alternate. With priority for backward ones, microbatches travel in bursts,
    and a compute-bound swarm idles for a sixth of the time; journal/roofline.md.
    """

    UPDATE = 0
    SCREEN = 1  # and the passes that would be stale after the next cutoff
    PASS = 2


class JobTimes(NamedTuple):
    queue_s: float
    run_s: float
    cpu_s: float  # less than run_s when other processes share the core


class Job(NamedTuple):
    urgency: Urgency
    kind: str
    function: Callable[[], Any]
    on_result: Callable[[Any, JobTimes], None]  # gets the result or the exception, on the event loop
    is_cancelled: Callable[[], bool]
    # While this holds and no other job waits, function runs again without a hand-over. The times are then means.
    should_repeat: Callable[[], bool] = bool


class ComputeThread:
    """Runs jobs one at a time, so the executor and the accumulator need no lock."""

    def __init__(self) -> None:
        self.cpu_seconds: dict[str, float] = defaultdict(float)
        self.core_time = CoreTime(SETTINGS.thread_count)
        self._loop_cpu_s = time.thread_time()
        self.queued_count = 0
        self.other_job_s = 0.0  # This is the total duration of the jobs that are no passes.
        self._loop = asyncio.get_running_loop()
        self._jobs: queue.PriorityQueue[tuple[int, int, int, float, Job | None]] = queue.PriorityQueue()
        self._job_numbers = itertools.count()
        self._round_index = 0  # of the latest job of Urgency.PASS that has begun
        self._last_round_indices: dict[str, int] = defaultdict(int)  # of the latest job of each kind
        self.thread = threading.Thread(target=self._run_jobs, name="compute", daemon=True)
        self.thread.start()

    async def run(self, urgency: Urgency, kind: str, function: Callable[..., T], *arguments: Any) -> T:
        future: asyncio.Future[T] = self._loop.create_future()

        def complete_future(result: T | Exception, _: JobTimes) -> None:
            if not future.done():
                future.set_exception(result) if isinstance(result, Exception) else future.set_result(result)

        self.submit(Job(urgency, kind, functools.partial(function, *arguments), complete_future, future.cancelled))
        return await future

    def submit(self, job: Job) -> None:
        round_index = max(self._last_round_indices[job.kind] + 1, self._round_index)
        self._last_round_indices[job.kind] = round_index
        self.queued_count += 1
        self._jobs.put((job.urgency, round_index, next(self._job_numbers), time.monotonic(), job))

    def complete(self, job: Job, result: object, times: JobTimes) -> None:
        """Deliver the result on the event loop."""
        self.queued_count -= 1
        self.other_job_s += 0.0 if job.kind in ("forward", "backward") else times.run_s
        if not job.is_cancelled():
            job.on_result(result, times)
        self.core_time.set_idle_cause()

    async def run_beside(self, kind: str, function: Callable[..., T], *arguments: Any) -> T:
        """Run a function that does not touch the executor on another thread, without waiting for a pass."""

        def call_function() -> T:
            start_s = time.thread_time()
            try:
                return self._call_accounted(kind, function, *arguments)
            finally:
                self.core_time.add_side_time(kind, time.thread_time() - start_s)

        return await asyncio.to_thread(call_function)

    async def run_on_values(self, kind: str, value_count: int, function: Callable[..., T], *arguments: Any) -> T:
        """Like run_beside, for a function that computes on value_count values and never blocks."""
        if value_count < MIN_SIDE_JOB_VALUES:
            return function(*arguments)
        return await self.run_beside(kind, function, *arguments)

    def get_core_seconds(self) -> dict[str, float]:
        """Return the seconds of this worker's cores since its start, by category. Call this on the event loop."""
        previous_s, self._loop_cpu_s = self._loop_cpu_s, time.thread_time()
        self.core_time.add_side_time("network", self._loop_cpu_s - previous_s)
        return self.core_time.get_core_seconds()

    def execute(self, job: Callable[[], T]) -> T:
        """Run one job on the compute thread. The testbed overrides this to emulate a slower machine."""
        return job()

    def get_cpu_time(self) -> float:
        """Return the compute thread's CPU seconds, to which the testbed adds those that it emulates."""
        return time.thread_time()

    def stop(self) -> None:
        self._jobs.put((-1, 0, 0, 0.0, None))

    def _call_accounted(self, kind: str, function: Callable[..., T], *arguments: Any) -> T:
        start_seconds = time.thread_time()
        try:
            return function(*arguments)
        finally:
            self.cpu_seconds[kind] += time.thread_time() - start_seconds

    def _run_jobs(self) -> None:
        while True:
            urgency, round_index, _, queue_time, job = self._jobs.get()
            if job is None:
                return
            if urgency is Urgency.PASS:
                self._round_index = round_index
            try:
                self._loop.call_soon_threadsafe(self.complete, job, *self._run_job(job, queue_time))
            except RuntimeError:
                if not self._loop.is_closed():
                    raise
            del job  # it references the pass's tensors

    def _run_job(self, job: Job, queue_time: float) -> tuple[object, JobTimes]:
        start_time, start_cpu_s, run_count, result = time.monotonic(), self.get_cpu_time(), 0, None
        is_pass = job.kind in ("forward", "backward")
        self.core_time.switch_category("other_kernels" if is_pass else job.kind)
        try:
            while not job.is_cancelled() and (not run_count or (job.should_repeat() and self._jobs.empty())):
                result = self.execute(functools.partial(self._call_accounted, job.kind, job.function))
                run_count += 1
        except Exception as error:
            return error, JobTimes(0.0, 0.0, 0.0)
        finally:
            parts = STOPWATCH.take_seconds()
            self.core_time.switch_category("idle_event_loop", parts if is_pass else None)
        run_s, cpu_s, divisor = time.monotonic() - start_time, self.get_cpu_time() - start_cpu_s, max(1, run_count)
        return result, JobTimes(start_time - queue_time, run_s / divisor, cpu_s / divisor)
