"""When the leader releases objects, what it reports while that fails, and which steps the store can supply."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable

from swarmpipe.coordinator.leader.release import ObjectReleaser
from swarmpipe.replication.retention import get_segment_start, is_model_retained
from swarmpipe.replication.stored_steps import list_stored_steps
from swarmpipe.runlog.entries import Entry, Proposal
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, map_concurrently
from swarmpipe.storage.archive import Archive
from swarmpipe.store.base import Store

RETRY_DELAY_S = 5.0  # It doubles with each further failure.
MAX_RETRY_DELAY_S = 300.0
ALERT_FAILURE_COUNT = 3  # in a row; a referee or a restarted coordinator ends most failures earlier
MIN_STALL_S = 30.0
STALL_STEP_COUNT = 3  # Saving has stalled after the time of this many steps.


class RetentionService:
    """A release is due once in each snapshot interval. A full store saves no step, so these need none:

    The repetition of a release that failed or that a backup delayed, and one after a stall or a lower retained_steps.
    """

    def __init__(
        self,
        store: Store,
        archive: Archive,
        state: RunState,
        append_entry: Callable[[Callable[[], Proposal | None]], Awaitable[Entry | None]],
        events: EventLog,
    ) -> None:
        self.fault = ""  # why the latest releases have failed, or have kept an unreadable object
        self._store = store
        self._archive = archive
        self._state = state
        self._events = events
        self._releaser = ObjectReleaser(store, archive, state, append_entry)
        self._release_step = -math.inf  # the saved step at the latest attempt
        self._retained_step_count = state.config.retained_step_count  # likewise
        self._retry_time = math.inf
        self._failure_count = 0
        self._progress = state.step, time.monotonic()  # the saved step, and since when the next one has been expected
        self._scans: dict[int, asyncio.Task[bool]] = {}  # that are running, by step

    async def run(self, is_leader: Callable[[], bool], changes: Notifier) -> None:
        while True:
            if self._state.step != self._progress[0] or self._state.stop_reason:
                self._progress = self._state.step, time.monotonic()
            if not is_leader():
                self.fault = ""
            if is_leader() and self._is_release_due():
                await self._release_objects()
            else:
                await changes.wait(RETRY_DELAY_S)

    async def is_step_stored(self, step: int) -> bool:
        """Return whether the store rebuilds every stage. The repetitions of a slow request share one scan."""
        if step not in self._scans:
            self._scans[step] = scan = asyncio.create_task(self._scan_step(step))
            scan.add_done_callback(lambda _: self._scans.pop(step).cancelled() or scan.exception())
        return await asyncio.shield(self._scans[step])

    async def _scan_step(self, step: int) -> bool:
        """An upgraded or restored store lacks steps that the log has never released."""
        if not is_model_retained(self._state, step):
            return False
        first_steps = [get_segment_start(stage.segments, step) for stage in self._state.stages]

        async def has_stage(index: int) -> bool:
            return step in await list_stored_steps(self._store, self._archive, index, step, first_steps[index])

        return all(await map_concurrently(has_stage, range(len(first_steps))))

    def _is_release_due(self) -> bool:
        state, now = self._state, time.monotonic()
        if state.step < 0 or state.backups.is_pinned(state.step):
            return False
        is_stalled = now > self._progress[1] + max(MIN_STALL_S, STALL_STEP_COUNT * state.step_interval_s)
        return (
            state.step >= self._release_step + (1 if is_stalled else state.config.membership.snapshot_steps)
            or state.config.retained_step_count < self._retained_step_count
            or now >= self._retry_time
        )

    async def _release_objects(self) -> None:
        state = self._state
        self._release_step, self._retained_step_count = state.step, state.config.retained_step_count
        try:
            if file_count := await self._releaser.release_objects():
                self._events.emit("objects_released", file_count=file_count)
            fault = self._releaser.loss
        except (UnavailableError, OSError) as error:
            self._events.emit("release_failed", reason=(fault := str(error)))
        self._failure_count = self._failure_count + 1 if fault else 0
        self.fault = fault if self._failure_count >= ALERT_FAILURE_COUNT else ""
        if fault:
            delay_s = min(MAX_RETRY_DELAY_S, RETRY_DELAY_S * 2 ** min(self._failure_count - 1, 10))
            self._retry_time = time.monotonic() + delay_s
        else:  # A backup that began during the listing has prevented the release.
            self._retry_time = -math.inf if state.backups.is_pinned(state.step) else math.inf
