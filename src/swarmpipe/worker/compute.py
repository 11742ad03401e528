"""The thread that runs the model, and the accounting of CPU time by kind of work."""

import asyncio
import itertools
import queue
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from enum import IntEnum
from typing import Any, NamedTuple, TypeVar

T = TypeVar("T")


class Urgency(IntEnum):
    """Lower runs first. The kinds of job of one urgency are served round-robin.

    Forward and backward passes therefore alternate. With priority for backward ones, microbatches travel in bursts,
    and a compute-bound swarm idles for a sixth of the time; journal/roofline.md.
    """

    UPDATE = 0
    SCREEN = 1
    PASS = 2
    IDLE = 3


class JobTimes(NamedTuple):
    queue_s: float
    run_s: float
    cpu_s: float  # less than run_s when other processes share the core


class ComputeThread:
    """Runs jobs one at a time, so the executor and the accumulator need no lock."""

    def __init__(self) -> None:
        self.cpu_seconds: dict[str, float] = defaultdict(float)
        self.queued_count = 0
        self._loop = asyncio.get_running_loop()
        self._jobs: queue.PriorityQueue[tuple[int, int, int, Callable[[], None] | None]] = queue.PriorityQueue()
        self._job_numbers = itertools.count()
        self._round_index = 0  # of the latest job of Urgency.PASS that has begun
        self._last_round_indices: dict[str, int] = defaultdict(int)  # of the latest job of each kind
        threading.Thread(target=self._run_jobs, name="compute", daemon=True).start()

    async def run(self, urgency: Urgency, kind: str, function: Callable[..., T], *arguments: Any) -> T:
        return (await self.run_timed(urgency, kind, function, *arguments))[0]

    async def run_timed(
        self, urgency: Urgency, kind: str, function: Callable[..., T], *arguments: Any
    ) -> tuple[T, JobTimes]:
        future: asyncio.Future[tuple[T, JobTimes]] = self._loop.create_future()
        queue_time = time.monotonic()
        round_index = self._last_round_indices[kind] = max(self._last_round_indices[kind] + 1, self._round_index)

        def complete_future(setter: Callable[[Any], None], value: object) -> None:
            if not future.done():
                setter(value)

        def run_job() -> None:
            if urgency is Urgency.PASS:
                self._round_index = round_index
            if future.cancelled():
                return
            start_time, start_cpu_s = time.monotonic(), self.get_cpu_time()
            try:
                result = self.execute(lambda: self._call_accounted(kind, function, *arguments))
            except Exception as error:
                self._loop.call_soon_threadsafe(complete_future, future.set_exception, error)
            else:
                times = JobTimes(
                    start_time - queue_time, time.monotonic() - start_time, self.get_cpu_time() - start_cpu_s
                )
                self._loop.call_soon_threadsafe(complete_future, future.set_result, (result, times))

        self._jobs.put((urgency, round_index, next(self._job_numbers), run_job))
        self.queued_count += 1
        try:
            return await future
        finally:
            self.queued_count -= 1

    async def run_beside(self, kind: str, function: Callable[..., T], *arguments: Any) -> T:
        """Run a function that does not touch the executor on another thread, without waiting for a pass."""
        return await asyncio.to_thread(self._call_accounted, kind, function, *arguments)

    def execute(self, job: Callable[[], T]) -> T:
        """Run one job on the compute thread. The testbed overrides this to emulate a slower machine."""
        return job()

    def get_cpu_time(self) -> float:
        """Return the compute thread's CPU seconds, to which the testbed adds those that it emulates."""
        return time.thread_time()

    def stop(self) -> None:
        self._jobs.put((-1, 0, 0, None))

    def _call_accounted(self, kind: str, function: Callable[..., T], *arguments: Any) -> T:
        start_seconds = time.thread_time()
        try:
            return function(*arguments)
        finally:
            self.cpu_seconds[kind] += time.thread_time() - start_seconds

    def _run_jobs(self) -> None:
        while job := self._jobs.get()[-1]:
            try:
                job()
            except RuntimeError:
                if not self._loop.is_closed():
                    raise
            del job  # it references the pass's tensors
