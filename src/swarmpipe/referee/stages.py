"""A referee's copy of a stage, and the threads that it computes on."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import GetSources, Sources, StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.protocol.work import get_checked_steps
from swarmpipe.replication.catch_up import StageFollower
from swarmpipe.replication.checkpoints import Checkpoints, HashedFiles, get_checkpoint_directory
from swarmpipe.replication.download import Source, create_sources
from swarmpipe.replication.saved_weights import SavedWeights, view_bytes
from swarmpipe.replication.snapshot_download import SnapshotDownload
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.replica import read_summaries
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import delete_directory, delete_file
from swarmpipe.verification.materials import MissingWeightsError, TileReader

T = TypeVar("T")

PIN_LIFETIME_S = 3600.0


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
    """The latest saved step, retained_steps earlier ones, and those that open audits need."""

    def __init__(
        self, client: CoordinatorClient, archive: Archive, directory: Path, layout: StageLayout, retained_steps: int
    ) -> None:
        self.layout = layout
        self.retained_steps = retained_steps
        self._directory = get_checkpoint_directory(directory, layout.stage_index)
        self._layouts = {layout.config: layout}
        self._client = client
        self._archive = archive
        self._download_lock = asyncio.Lock()
        self._follow_lock = asyncio.Lock()
        self._pin_end_times: dict[int, float] = {}  # by step
        self._open_files()

    def _open_files(self) -> None:
        self.saved = SavedWeights(self.layout)
        self.checkpoints = Checkpoints(self._directory, self.layout, self.retained_steps)
        self._follower = StageFollower(self._client.endpoint, self.saved, self.checkpoints, needs_earlier_steps=True)

    @property
    def has_files(self) -> bool:
        return bool(self.checkpoints.list_segments())

    @property
    def step(self) -> int:
        return self._follower.durable_step

    def get_layout(self, config: RunConfig) -> StageLayout:
        """Return the same object for the same settings, since executors are cached by it."""
        if config not in self._layouts:
            self._layouts[config] = create_layout(config, self.layout.stage_index)
        return self._layouts[config]

    async def catch_up(
        self, audited_steps: Iterable[int], return_steps: Iterable[int] = (), referees: Sequence[Contact] = ()
    ) -> None:
        """audited_steps are those at which the open checks were opened."""
        pinned_steps = {step for opened in audited_steps for step in get_checked_steps(self.layout.config, opened)}
        self._pin_end_times = {step: end for step, end in self._pin_end_times.items() if time.monotonic() < end}
        self.checkpoints.pinned_steps = pinned_steps.union(return_steps, self._pin_end_times)
        async with self._follow_lock:
            await self._follower.catch_up(await self._fetch_sources(referees))

    def pin_step(self, step: int) -> None:
        """Keep the files of a step that is about to leave the retained ones, for PIN_LIFETIME_S."""
        oldest_step = self.step - self.retained_steps
        if abs(step - oldest_step) <= 2 * self.layout.config.membership.snapshot_steps:
            self._pin_end_times[step] = time.monotonic() + PIN_LIFETIME_S
            self.checkpoints.pinned_steps = {*self.checkpoints.pinned_steps, step}

    async def verify_files(self) -> bool:
        """See StageFollower.verify_files."""
        return await self._follower.verify_files()

    async def fetch_candidate(self, summary: StepSummary, sources: Sequence[Source]) -> None:
        if summary.update_root:
            await self._follower.fetch_update(summary, sources)

    async def verify_candidate(self, summary: StepSummary, changes: Notifier) -> None:
        """Return once intact files rebuild a step that is not saved yet. changes announces each new self.step."""
        if not summary.update_root:  # prepare_rollback writes this snapshot
            if not await asyncio.to_thread(self.checkpoints.get_snapshot, summary):
                raise UnavailableError(f"the weights of the rollback to step {summary.step} are not rebuilt yet")
            return
        await changes.wait_until(lambda: self.step >= summary.step - 1)
        try:
            await self.verify_files()
        finally:
            changes.notify()
        if not await asyncio.to_thread(self.checkpoints.get_update, summary):
            raise UnavailableError(f"the update of step {summary.step} cannot be read back")

    def compute_candidate_root(self, summary: StepSummary) -> bytes:
        """Return the weights root that follows from the update that fetch_candidate has stored. Blocking."""
        if (update := self.checkpoints.get_update(summary)) is None:
            raise UnavailableError(f"the update of step {summary.step} cannot be read back")
        read_tile = self.saved.open_step(summary.step - 1, [(summary.learning_rate, update)])
        return hash_bytes(b"".join(hash_weight_tile(view_bytes(read_tile(tile))) for tile in self.layout.tiles))

    async def repair_step(self, step: int, referees: Sequence[Contact]) -> None:
        """Replace the missing or damaged files of step: from earlier steps, the stage's replicas or referees."""
        await asyncio.to_thread(self._rebuild_snapshot, step)
        if not await asyncio.to_thread(self.list_held_steps, step, step, "changed"):
            await self.copy_steps([step], (await self._fetch_sources(referees)).contacts)

    def _rebuild_snapshot(self, step: int) -> None:
        """Store the snapshot of step's segment if it is missing and the previous segment leads to it. Blocking."""
        if (history := self._read_history(step)) and not self.list_held_steps(step, step, "changed"):
            first = history[0]
            if first.update_root and (
                saved := self.checkpoints.rebuild_step([*self._read_history(first.step - 1), first])
            ):
                self.checkpoints.put_candidate(first.step, saved.get_snapshot())

    async def _fetch_sources(self, referees: Sequence[Contact]) -> Sources:
        stage_index = self.layout.stage_index
        sources = await self._client.call(GetSources(stage_index), Sources, affinity=stage_index)
        return Sources(sources.history, [*sources.contacts, *referees])

    def select_retained(self, steps: Iterable[int], retained_steps: int) -> set[int]:
        return {step for step in steps if step >= self.step - retained_steps or step in self.checkpoints.pinned_steps}

    async def release_files(self) -> bool:
        """Delete the stage from memory and disk, unless a download is in progress. Return whether it did."""
        if self._follow_lock.locked() or self._download_lock.locked():
            return False
        released_directory = self._directory.with_name("released")
        if released_directory.exists():  # of an interrupted release
            delete_directory(released_directory)
        self._directory.rename(released_directory)
        self._open_files()
        await asyncio.to_thread(delete_directory, self._directory.parent)
        return True

    def read_weights(self, step: int) -> Floats:
        """Return a copy of a saved step. Blocking."""
        try:
            return self.saved.read_weights(step)
        except UnavailableError:
            return self._rebuild_step(step).read_weights(step)

    def open_step(self, step: int) -> TileReader:
        """Return a reader of a saved step, which occupies no memory. Blocking."""
        try:
            return self.saved.open_step(step)
        except UnavailableError:
            return self._rebuild_step(step).open_step(step)

    async def download_step(self, step: int, sources: Sequence[Source]) -> None:
        """Store what sources have of a step that was saved while this process was down. The log's roots verify it."""
        async with self._download_lock:
            await self._download_step(step, sources)

    async def _download_step(self, step: int, sources: Sequence[Source]) -> None:
        history = await asyncio.to_thread(self._read_history, step)
        held_steps, base_step = await asyncio.to_thread(self.checkpoints.list_held_steps, history, "changed"), step
        for summary in reversed(history):
            if (base_step := summary.step) in held_steps:
                break
            with contextlib.suppress(UnavailableError):
                await self._download_snapshot(summary, sources)
                break
        with contextlib.suppress(UnavailableError):
            for summary in history:
                if summary.step > base_step:
                    await self._follower.fetch_update(summary, sources)

    async def copy_steps(self, steps: Collection[int], referees: Sequence[Contact]) -> None:
        """Store what referees have of steps, and of the earlier steps of their segments."""
        sources, interval = create_sources(referees), self.layout.config.membership.snapshot_steps
        for last_step in {step // interval: step for step in sorted(steps)}.values() if referees else ():
            async with self._download_lock:
                history = await asyncio.to_thread(self._read_history, last_step)
                held_steps = set(await asyncio.to_thread(self.checkpoints.list_held_steps, history, "changed"))
                for summary in [summary for summary in history if summary.step not in held_steps]:
                    with contextlib.suppress(UnavailableError):
                        await self._copy_step(summary, sources, summary.step - 1 in held_steps)
                        held_steps.add(summary.step)

    async def _copy_step(self, summary: StepSummary, sources: Sequence[Source], has_previous_step: bool) -> None:
        """A source that has downloaded the step as a snapshot lacks its update."""
        if summary.update_root and has_previous_step:
            with contextlib.suppress(UnavailableError):
                await self._follower.fetch_update(summary, sources)
                return
        await self._download_snapshot(summary, sources)

    async def _download_snapshot(self, summary: StepSummary, sources: Sequence[Source]) -> None:
        path = self.checkpoints.directory / f"missed-{summary.weights_root.hex()}"
        download = SnapshotDownload(self._client.endpoint, sources, self.layout, summary.weights_root, path)
        await asyncio.to_thread(self.checkpoints.put_candidate, summary.step, await download.fetch_snapshot())
        delete_file(path)

    def prepare_rollback(self, step: int, next_step: int) -> None:
        """Store the exact weights of step as the snapshot of next_step, where replicas can download them. Blocking."""
        self.checkpoints.put_candidate(next_step, self._rebuild_step(step).get_snapshot())

    def list_held_steps(self, first_step: int, last_step: int, hashed_files: HashedFiles = "none") -> set[int]:
        """Blocking."""
        held_steps = set()
        for steps in self.checkpoints.list_segments():
            if steps.start <= last_step and first_step < steps.stop:
                needed_steps = range(steps.start, min(steps.stop, last_step + 1))
                history = read_summaries(self._archive, self.layout.stage_index, needed_steps)
                held_steps.update(self.checkpoints.list_held_steps(history, hashed_files))
        return {step for step in held_steps if first_step <= step <= last_step}

    def read_weights_root(self, step: int) -> bytes:
        """Return the root that the log has for step, or b"". Blocking."""
        summaries = read_summaries(self._archive, self.layout.stage_index, range(step, step + 1))
        return summaries[0].weights_root if summaries else b""

    def _read_history(self, step: int) -> list[StepSummary]:
        """Return the steps from the latest snapshot step up to step, or none unless the archive has them all."""
        steps = range(max(0, step - step % self.layout.config.membership.snapshot_steps), step + 1)
        history = read_summaries(self._archive, self.layout.stage_index, steps)
        return history if len(history) == len(steps) else []

    def _rebuild_step(self, step: int) -> SavedWeights:
        history = self._read_history(step)
        saved = self.checkpoints.rebuild_step(history) if history else None
        if saved is None:
            raise MissingWeightsError(f"the referee does not hold step {step} of stage {self.layout.stage_index}")
        return saved
