"""A referee's cache of a stage, and the threads that it computes on."""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.download import Source, download_update
from swarmpipe.replication.retention import SNAPSHOT_SPACING, get_segment_start, is_step_retained
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.replication.snapshot_download import SnapshotDownload
from swarmpipe.replication.stored_steps import (
    MissingStepError,
    StepFile,
    fetch_file,
    fetch_history,
    list_stage_keys,
    list_stored_steps,
    load_step,
    put_snapshot,
    read_cached_file,
    select_confirmed_step_files,
)
from swarmpipe.runlog.history_copy import read_with_records
from swarmpipe.runlog.replica import read_summaries
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.checked_blobs import DamagedFileError
from swarmpipe.storage.files import delete_directory, delete_file
from swarmpipe.store.base import LostObjectError, Store
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.verification.materials import MissingWeightsError, TileReader

T = TypeVar("T")

CACHE_DIRECTORY_NAME = "cache"
_PARTIAL_PREFIX = "released"  # of the file of a SnapshotDownload, followed by its step
DOWNLOAD_PIN_S = 900.0  # for which the cache keeps a download from workers after an attempt, for the next attempt


class AccountedThread:
    """Runs functions in order on one thread, and adds their CPU time to cpu_seconds by kind."""

    def __init__(self, cpu_seconds: defaultdict[str, float]) -> None:
        self._cpu_seconds = cpu_seconds
        self._executor = ThreadPoolExecutor(1)

    async def run(self, kind: str, function: Callable[[], T]) -> T:
        def call() -> T:
            start_seconds = time.thread_time()
            try:
                return function()
            finally:
                self._cpu_seconds[kind] += time.thread_time() - start_seconds

        return await asyncio.get_running_loop().run_in_executor(self._executor, call)

    def stop(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)


@dataclass(eq=False)
class Pin:
    steps: Sequence[int]  # whose files the cache keeps
    end_time: float = math.inf


class StageCopy:
    """The latest saved step in memory, and the files of recent ones. All of it can be loaded from the store again."""

    def __init__(
        self,
        store: Store,
        archive: Archive,
        state: RunState,
        directory: Path,
        stage_index: int,
        cached_steps: int,
        changes: Notifier,
    ) -> None:
        """changes announces each new step of state and of this copy."""
        self.layout = layout = create_layout(state.get_config(0), stage_index)
        self.step = -1  # of saved, once its root has matched the log
        self.error = ""  # why this copy does not reach the saved step
        self.candidate_roots: tuple[StepSummary, bytes] | None = None  # the tile roots of the latest candidate
        self.saved = SavedWeights(layout)
        self.checkpoints = Checkpoints(directory / f"stage-{stage_index}", layout, cached_steps, is_durable=False)
        self._store = store
        self._archive = archive
        self._state = state
        self._changes = changes
        self._layouts = {layout.config: layout}
        self._interval = layout.config.membership.snapshot_steps
        self._use_step = -math.inf  # the saved step at the latest request for this stage
        self._base_step = -1  # The store is known to have the snapshot of this step.
        self._pins: list[Pin] = []
        self._load_lock = asyncio.Lock()
        self._download_lock = asyncio.Lock()
        self._snapshot_lock = asyncio.Lock()

    @property
    def is_in_use(self) -> bool:
        return self._state.step <= self._use_step + self._interval

    @property
    def _history(self) -> list[StepSummary]:
        return list(self._state.stages[self.layout.stage_index].history)

    def get_layout(self, config: RunConfig) -> StageLayout:
        """Return the same object for the same settings, since executors are cached by it."""
        if config not in self._layouts:
            self._layouts[config] = create_layout(config, self.layout.stage_index)
        return self._layouts[config]

    async def wait_for_step(self, step: int) -> None:
        """Make the referee follow this stage for a snapshot interval, and return once it has reached step."""
        was_in_use, self._use_step = self.is_in_use, self._state.step
        if not was_in_use or self.saved.is_damaged:
            self._changes.notify()
        await self._changes.wait_until(lambda: self.step >= step and not self.saved.is_damaged)

    async def catch_up(self) -> None:
        """Reach the saved step. Only one task may call this, verify_files and clear."""
        history = self._history
        later = [summary for summary in history if summary.step > self.step]
        try:
            if self.step < 0 or later[0].step != self.step + 1 or not all(item.update_root for item in later):
                later = await self._load_base(history[-1].step)
            for summary in later:
                await self._advance_step(summary, summary is later[-1] or summary.step % self._interval == 0)
        except (DamagedFileError, LostObjectError, OSError):
            self.step = -1
            raise
        finally:
            self.step = self.step if self.step == self.saved.step else -1

    async def verify_files(self) -> None:
        """Forget the step if its files are damaged or deleted, so that catch_up loads it again."""
        if self.step >= 0 and (
            self.saved.is_damaged or not await asyncio.to_thread(self.checkpoints.holds_served_step)
        ):
            self.step = -1

    async def clear(self) -> None:
        self.step, self.saved, self.error = -1, SavedWeights(self.layout), ""
        await asyncio.to_thread(delete_directory, self.checkpoints.directory)

    def lacks_base(self, step: int) -> bool:
        """Return whether the store may lack the latest snapshot step up to step."""
        return self._base_step < step - step % self._interval

    def select_base(self, history: Sequence[StepSummary]) -> StepSummary:
        """Return the latest step for which the log prescribes a snapshot, or else the first."""
        return [history[0], *(item for item in history if item.step % self._interval == 0 or not item.update_root)][-1]

    async def store_base(self, step: int) -> None:
        """Put the latest snapshot step up to step in the store, unless that has it or a later one."""
        async with self._snapshot_lock:
            if self.lacks_base(step):
                if not (history := await self.read_history(step)):
                    raise MissingStepError(f"the log has no step {step}")
                base, index = self.select_base(history), self.layout.stage_index
                keys = await list_stage_keys(self._store, index, base.step)
                files = [StepFile.for_snapshot(index, item) for item in history if item.step >= base.step]
                stored_files, _ = await select_confirmed_step_files(self._store, keys, files)
                if not stored_files:
                    snapshot = await asyncio.to_thread(self.checkpoints.get_snapshot, base)
                    snapshot = snapshot or (await self.load_step(base.step)).get_snapshot()
                    await put_snapshot(self._store, self.layout, base.step, snapshot)
                self._base_step = max(self._base_step, base.step)

    async def is_step_stored(self, step: int) -> bool:
        """Return whether the log retains step and the store's files rebuild it, whatever the cache has.

        A failed request gives False, since it can concern any older file of the segment, and may never succeed.
        """
        index = self.layout.stage_index
        if not is_step_retained(self._state, index, step):
            return False
        first_step = get_segment_start(self._state.stages[index].segments, step)
        try:
            stored_steps = await list_stored_steps(self._store, self._archive, index, step, first_step)
        except UnavailableError:
            return False
        return step in stored_steps and is_step_retained(self._state, index, step)

    async def load_step(self, step: int) -> SavedWeights:
        async with self._load_lock:
            with self._pin_steps(range(step, step - (SNAPSHOT_SPACING + 1) * self._interval, -self._interval), 0.0):
                return await load_step(self._store, self._archive, self.checkpoints, step, self._history)

    async def open_step(self, step: int) -> TileReader:
        """Return a reader of a saved step, which occupies no memory. Raises MissingWeightsError."""
        await self.wait_for_step(step)
        with contextlib.suppress(UnavailableError):
            return self.saved.open_step(step)
        try:
            return (await self.load_step(step)).open_step(step)
        except MissingStepError as error:
            raise MissingWeightsError(str(error)) from error

    async def download_step(self, endpoint: Endpoint, step: int, sources: Sequence[Source]) -> None:
        """Cache what sources have of a step that the store has released. A later attempt continues this one."""
        index = self.layout.stage_index
        with self._pin_steps([step], DOWNLOAD_PIN_S):
            async with self._download_lock:
                history, base_step = await self.read_history(step), step
                held_steps = await asyncio.to_thread(self.checkpoints.list_held_steps, history, "changed")
                for summary in reversed(history):
                    with contextlib.suppress(UnavailableError):
                        if (base_step := summary.step) not in held_steps:
                            await self.download_file(endpoint, StepFile.for_snapshot(index, summary), sources)
                        break
                with contextlib.suppress(UnavailableError):
                    for summary in [summary for summary in history if summary.step > base_step]:
                        await self.download_file(endpoint, StepFile.for_update(index, summary), sources)

    async def download_file(self, endpoint: Endpoint, file: StepFile, sources: Sequence[Source]) -> Blob:
        """Return the file from the cache, after copying it there from sources. The log's root verifies it."""
        cache = self.checkpoints
        if blob := await asyncio.to_thread(read_cached_file, cache, file):
            return blob
        if file.kind == "update":
            update = await download_update(endpoint, sources, self.layout, file.root)
            await asyncio.to_thread(cache.put_update, file.step, update)
            return update
        with self._pin_steps([file.step], DOWNLOAD_PIN_S):
            path = cache.directory / f"{_PARTIAL_PREFIX}{file.step}-{file.root.hex()}"
            download = SnapshotDownload(endpoint, sources, self.layout, file.root, path)
            await asyncio.to_thread(cache.put_candidate, file.step, await download.fetch_snapshot())
            delete_file(path)
            if blob := await asyncio.to_thread(read_cached_file, cache, file):
                return blob
        raise DamagedFileError(f"the cache's copy of {file.name} cannot be read back")

    async def is_step_cached(self, step: int) -> bool:
        return step in await asyncio.to_thread(self.checkpoints.list_held_steps, await self.read_history(step))

    async def read_summaries(self, steps: range) -> list[StepSummary]:
        arguments = self.layout.stage_index, steps, self._history
        return await read_with_records(self._store, self._archive, read_summaries, *arguments)

    async def read_history(self, step: int) -> list[StepSummary]:
        """Return the logged steps from the latest snapshot step up to step, or none unless step is logged."""
        history = await self.read_summaries(range(max(0, step - step % self._interval), step + 1))
        return [item for index, item in enumerate(history, 1 - len(history)) if item.step == step + index]

    async def _load_base(self, step: int) -> list[StepSummary]:
        """Load the base of step, and return the steps after it."""
        self.step = -1
        (base, snapshot), *later = await fetch_history(
            self._store, self._archive, self.checkpoints, step, self._history
        )
        self.saved = SavedWeights(self.layout)
        self.saved.load_snapshot(base.step, snapshot.chunks, snapshot.digests)
        self.checkpoints.serve_step(base, snapshot.digests, has_snapshot=True)
        self.step = base.step
        return [summary for summary, _ in later]

    async def _advance_step(self, summary: StepSummary, needs_root: bool) -> None:
        """Hashing a step takes longer than fetching it, so the steps on the way get no root."""
        update = await fetch_file(self._store, self.checkpoints, StepFile.for_update(self.layout.stage_index, summary))
        candidate, tile_roots = self.candidate_roots or (None, b"")
        tile_roots = tile_roots if candidate == summary else b""
        await asyncio.to_thread(self.saved.advance, summary, update, tile_roots if needs_root else None)
        tile_roots = self.saved.get_snapshot().digests
        if needs_root and hash_bytes(tile_roots) != summary.weights_root:
            raise DamagedFileError(f"the weights in memory do not match step {summary.step}; reloading them")
        if has_snapshot := summary.step % self._interval == 0:
            self._expire_pins()
            await asyncio.to_thread(self.checkpoints.put_snapshot, self.saved)
        self.checkpoints.serve_step(summary, tile_roots, has_snapshot)
        self.step = summary.step if needs_root else self.step

    @contextlib.contextmanager
    def _pin_steps(self, steps: Iterable[int], duration_s: float) -> Iterator[None]:
        """Keep the files of steps in the cache until duration_s after the block."""
        self._pins.append(pin := Pin(list(steps)))
        self.checkpoints.pinned_steps = {*self.checkpoints.pinned_steps, *pin.steps}
        try:
            yield
        finally:
            pin.end_time = time.monotonic() + duration_s

    def _expire_pins(self) -> None:
        """Also delete the partial snapshots that no download has continued."""
        self._pins = [pin for pin in self._pins if pin.end_time > time.monotonic()]
        self.checkpoints.pinned_steps = steps = {step for pin in self._pins for step in pin.steps}
        kept_prefixes = {f"{_PARTIAL_PREFIX}{step}" for step in steps}
        for path in self.checkpoints.directory.glob(f"{_PARTIAL_PREFIX}*"):
            if path.name.partition("-")[0] not in kept_prefixes:
                delete_file(path)
