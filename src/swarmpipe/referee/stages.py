"""A referee's cache of a stage, and the threads that it computes on."""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.download import Source, download_update
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.replication.snapshot_download import SnapshotDownload
from swarmpipe.replication.stored_steps import (
    MissingStepError,
    fetch_snapshot,
    fetch_update,
    find_history,
    load_step,
    put_snapshot,
)
from swarmpipe.runlog.replica import read_summaries
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.checked_blobs import DamagedFileError
from swarmpipe.storage.files import delete_directory, delete_file
from swarmpipe.store.base import Store
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.verification.materials import MissingWeightsError, TileReader

T = TypeVar("T")

CACHE_DIRECTORY_NAME = "cache"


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
        self._load_lock = asyncio.Lock()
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
        except (DamagedFileError, OSError):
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

    async def store_base(self, step: int) -> None:
        """Put the latest snapshot step up to step in the store, unless that has it or a later one."""
        async with self._snapshot_lock:
            if self.lacks_base(step):
                history = await find_history(self._store, self._archive, self.layout, step, self._history)
                base = [history[0], *(item for item in history if item.step % self._interval == 0)][-1]
                if base is not history[0]:
                    snapshot = await asyncio.to_thread(self.checkpoints.get_snapshot, base)
                    snapshot = snapshot or (await self.load_step(base.step)).get_snapshot()
                    await put_snapshot(self._store, self.layout, base.step, snapshot)
                self._base_step = max(self._base_step, base.step)

    async def load_step(self, step: int) -> SavedWeights:
        async with self._load_lock:
            return await load_step(self._store, self._archive, self.checkpoints, step, self._history)

    async def open_step(self, step: int) -> TileReader:
        """Return a reader of a saved step, which occupies no memory. Raises MissingWeightsError."""
        await self.wait_for_step(step)
        with contextlib.suppress(UnavailableError):
            return self.saved.open_step(step)
        try:
            return (await self.load_step(step)).open_step(step)
        except MissingStepError as error:
            history = await self.read_history(step)  # of what download_step has fetched
            if history and (saved := await asyncio.to_thread(self.checkpoints.rebuild_step, history)):
                return saved.open_step(step)
            raise MissingWeightsError(str(error)) from error

    async def download_step(self, endpoint: Endpoint, step: int, sources: Sequence[Source]) -> None:
        """Cache what sources have of a step that the store has released. The log's roots verify it."""
        async with self._load_lock:
            history, base_step = await self.read_history(step), step
            held_steps = await asyncio.to_thread(self.checkpoints.list_held_steps, history, "changed")
            for summary in reversed(history):
                with contextlib.suppress(UnavailableError):
                    if (base_step := summary.step) not in held_steps:
                        await self._download_snapshot(endpoint, summary, sources)
                    break
            with contextlib.suppress(UnavailableError):
                for summary in [summary for summary in history if summary.step > base_step]:
                    update = await download_update(endpoint, sources, self.layout, summary.update_root)
                    await asyncio.to_thread(self.checkpoints.put_update, summary.step, update)

    async def is_step_cached(self, step: int) -> bool:
        return step in await asyncio.to_thread(self.checkpoints.list_held_steps, await self.read_history(step))

    async def read_history(self, step: int) -> list[StepSummary]:
        """Return the logged steps from the latest snapshot step up to step, or none unless step is logged."""
        arguments = self._archive, self.layout.stage_index, range(max(0, step - step % self._interval), step + 1)
        history = await self._archive.run_in_thread(read_summaries, *arguments, self._history)
        return [item for index, item in enumerate(history, 1 - len(history)) if item.step == step + index]

    async def _load_base(self, step: int) -> list[StepSummary]:
        """Load the base of step, and return the steps after it."""
        self.step = -1
        base, *later = await find_history(self._store, self._archive, self.layout, step, self._history)
        snapshot = await fetch_snapshot(self._store, self.checkpoints, base)
        self.saved = SavedWeights(self.layout)
        self.saved.load_snapshot(base.step, snapshot.chunks, snapshot.digests)
        self.checkpoints.serve_step(base, snapshot.digests, has_snapshot=True)
        self.step, self._base_step = base.step, max(self._base_step, base.step)
        return later

    async def _advance_step(self, summary: StepSummary, needs_root: bool) -> None:
        """Hashing a step takes longer than fetching it, so the steps on the way get no root."""
        update = await fetch_update(self._store, self.checkpoints, summary)
        candidate, tile_roots = self.candidate_roots or (None, b"")
        tile_roots = tile_roots if candidate == summary else b""
        await asyncio.to_thread(self.saved.advance, summary, update, tile_roots if needs_root else None)
        tile_roots = self.saved.get_snapshot().digests
        if needs_root and hash_bytes(tile_roots) != summary.weights_root:
            raise DamagedFileError(f"the weights in memory do not match step {summary.step}; reloading them")
        if has_snapshot := summary.step % self._interval == 0:
            await asyncio.to_thread(self.checkpoints.put_snapshot, self.saved)
        self.checkpoints.serve_step(summary, tile_roots, has_snapshot)
        self.step = summary.step if needs_root else self.step

    async def _download_snapshot(self, endpoint: Endpoint, summary: StepSummary, sources: Sequence[Source]) -> None:
        path = self.checkpoints.directory / f"released-{summary.weights_root.hex()}"
        download = SnapshotDownload(endpoint, sources, self.layout, summary.weights_root, path)
        await asyncio.to_thread(self.checkpoints.put_candidate, summary.step, await download.fetch_snapshot())
        delete_file(path)
