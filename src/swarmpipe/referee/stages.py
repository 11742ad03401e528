"""The referee's copy of every stage, and the threads that it computes on."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.protocol.contact import REFEREE_ID, Contact
from swarmpipe.protocol.session_messages import GetSources, Sources, StepSummary
from swarmpipe.protocol.work import get_step_span
from swarmpipe.replication.catch_up import StageFollower
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.replication.download import create_sources
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.replication.snapshot_download import SnapshotDownload
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.replica import read_summaries
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import delete_file
from swarmpipe.verification.materials import MissingWeightsError

T = TypeVar("T")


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
    """The latest saved step in memory, and on disk retained_steps earlier ones and those that open audits need."""

    def __init__(
        self, client: CoordinatorClient, archive: Archive, directory: Path, layout: StageLayout, retained_steps: int
    ) -> None:
        self.layout = layout
        self.saved = SavedWeights(layout)
        self.checkpoints = Checkpoints(get_checkpoint_directory(directory, layout.stage_index), layout, retained_steps)
        self._layouts = {layout.config: layout}
        self._client = client
        self._archive = archive
        self._download_lock = asyncio.Lock()
        self._follower = StageFollower(client.endpoint, self.saved, self.checkpoints, needs_earlier_steps=True)

    @property
    def step(self) -> int:
        return self._follower.durable_step

    def get_layout(self, config: RunConfig) -> StageLayout:
        """Return the same object for the same settings, since executors are cached by it."""
        if config not in self._layouts:
            self._layouts[config] = create_layout(config, self.layout.stage_index)
        return self._layouts[config]

    async def catch_up(self, audited_steps: Iterable[int], return_steps: Iterable[int] = ()) -> None:
        """audited_steps are those at which an update with an open audit was submitted or saved.

        Later steps are pinned too, since a cheater can name one in a receipt and stay offline until it is pruned.
        """
        span = get_step_span(self.layout.config)
        pinned_steps = {step + offset for step in audited_steps for offset in range(-span, span + 2)}
        self.checkpoints.pinned_steps = pinned_steps.union(return_steps)
        stage_index = self.layout.stage_index
        sources = await self._client.call(GetSources(stage_index), Sources, affinity=stage_index)
        contacts = [contact for contact in sources.contacts if contact.node_id != REFEREE_ID]
        await self._follower.catch_up(Sources(sources.history, contacts))

    def read_weights(self, step: int) -> Floats:
        """Return a copy of a saved step. Blocking."""
        try:
            return self.saved.read_weights(step)
        except UnavailableError:
            return self._restore_weights(step)

    async def download_step(self, step: int, holders: Sequence[Contact]) -> None:
        """Store what holders have of a step that was saved while this process was down. The log's roots verify it."""
        async with self._download_lock:
            await self._download_step(step, holders)

    async def _download_step(self, step: int, holders: Sequence[Contact]) -> None:
        history, sources = await asyncio.to_thread(self._read_history, step), create_sources(holders)
        held_steps, base_step = await asyncio.to_thread(self.checkpoints.list_held_steps, history), step
        for summary in reversed(history):
            if (base_step := summary.step) in held_steps:
                break
            with contextlib.suppress(UnavailableError):
                path = self.checkpoints.directory / f"missed-{summary.weights_root.hex()}"
                download = SnapshotDownload(self._client.endpoint, sources, self.layout, summary.weights_root, path)
                await asyncio.to_thread(self.checkpoints.put_candidate, summary.step, await download.fetch_snapshot())
                delete_file(path)
                break
        with contextlib.suppress(UnavailableError):
            for summary in history:
                if summary.step > base_step:
                    await self._follower.fetch_update(summary, sources)

    def prepare_rollback(self, step: int, next_step: int) -> None:
        """Store the exact weights of step as the snapshot of next_step, where replicas can download them. Blocking."""
        saved = SavedWeights(self.layout)
        saved.reset(next_step, self._restore_weights(step))
        self.checkpoints.put_candidate(next_step, saved.get_snapshot())

    def list_held_steps(self, first_step: int, last_step: int) -> set[int]:
        """Blocking."""
        held_steps = set()
        for steps in self.checkpoints.list_segments():
            if steps.start <= last_step and first_step < steps.stop:
                history = read_summaries(self._archive, self.layout.stage_index, steps)
                held_steps.update(self.checkpoints.list_held_steps(history))
        return {step for step in held_steps if first_step <= step <= last_step}

    def _read_history(self, step: int) -> list[StepSummary]:
        """Return the steps from the latest snapshot step up to step, or none unless the archive has them all."""
        steps = range(max(0, step - step % self.layout.config.snapshot_steps), step + 1)
        history = read_summaries(self._archive, self.layout.stage_index, steps)
        return history if len(history) == len(steps) else []

    def _restore_weights(self, step: int) -> Floats:
        history = self._read_history(step)
        weights = self.checkpoints.restore(history) if history else None
        if weights is None:
            raise MissingWeightsError(f"the referee does not hold step {step} of stage {self.layout.stage_index}")
        return weights
