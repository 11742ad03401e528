"""Brings a stage's weights to the latest saved step, from disk where possible and from peers otherwise."""

import asyncio
import contextlib
import itertools
import weakref
from collections.abc import Callable, Sequence
from pathlib import Path

from swarmpipe.model.layout import get_published_tile_size
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.session_messages import Sources, StepSummary
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.download import (
    MAX_SOURCE_COUNT,
    Download,
    Source,
    create_sources,
    download_update,
    get_max_reply_size,
)
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.replication.snapshot_download import SnapshotDownload
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.checked_blobs import DamagedFileError
from swarmpipe.storage.files import delete_file
from swarmpipe.transport.endpoint import Endpoint

MAX_PREFETCH_BYTES = 64 << 20
JOIN_SOURCE_COUNT = 128  # During averaging, a 40 Mbps source gives a joiner about 1.3 Mbps; journal/join-time.md.
VERIFICATION_INTERVAL_S = 5.0  # between the checks of a held step's files while no step is stored


class StageFollower:
    """Keeps saved and checkpoints at the same step. After catch_up returns, that step is durable here.

    Without weights, it downloads the latest step.
    """

    def __init__(self, endpoint: Endpoint, saved: SavedWeights, checkpoints: Checkpoints) -> None:
        endpoint.raise_frame_limit(get_max_reply_size(saved.layout.config))
        self.endpoint = endpoint
        self.saved = saved
        self.checkpoints = checkpoints
        self.durable_step = -1
        self.download_fraction = 0.0  # of the snapshot being downloaded
        self.on_step: Callable[[StepSummary], None] = lambda summary: None
        self.find_tile: Callable[[bytes], bytes | None] = lambda digest: None  # a published tile already at hand
        # The tile roots of a step, if they were computed from the held weights before its commit.
        self.find_tile_roots: Callable[[StepSummary], bytes] = lambda summary: b""
        self._stalled_step = -1  # whose next update no source had
        self._downloaded_step = -1  # of the latest snapshot from peers
        self._sources: list[Source] = []
        self._fetches: dict[int, asyncio.Task[Blob]] = {}  # of updates, by step
        self._summary: StepSummary | None = None  # of durable_step
        self._lock = asyncio.Lock()
        self._update_locks = weakref.WeakValueDictionary[bytes, asyncio.Lock]()  # by root
        layout = saved.layout
        self._update_sizes = [get_published_tile_size(layout.config, tile) for tile in layout.tiles]

    async def catch_up(self, sources: Sources) -> None:
        """Advance to the last step of sources.history. Raises UnavailableError or OSError; a retry resumes."""
        async with self._lock:
            await self._advance_weights(sources)

    async def verify_files(self) -> bool:
        """Return whether the files of durable_step were intact. Otherwise, write its snapshot from the open weights.

        If that raises UnavailableError or OSError, durable_step is -1 until catch_up has succeeded.
        """
        async with self._lock:
            if self._summary is None or not 0 <= self.durable_step == self.saved.step:
                return True
            if not self.saved.is_damaged and await asyncio.to_thread(self.checkpoints.holds_served_step):
                return True
            self.durable_step = -1
            await self._finish_step([self._summary])
            return False

    async def _advance_weights(self, sources: Sources) -> None:
        history = sources.history
        if not history or self.durable_step >= history[-1].step:
            return
        if self.durable_step < self.saved.step:
            await self._finish_step(history)
        self._sources = create_sources(sources.contacts)
        try:
            # No earlier step leads to one without an update.
            history = history[max((i for i, summary in enumerate(history) if not summary.update_root), default=0) :]
            if self.saved.step < history[0].step - bool(history[0].update_root):
                await self._load_snapshot(history)
            if self._is_snapshot_smaller(history):
                with contextlib.suppress(UnavailableError):  # Only recent steps are served whole.
                    await self._fetch_snapshot([summary for summary in history if summary.step > self.saved.step])
            try:
                await self._apply_updates(history)
            except UnavailableError:
                # Peers delete old updates, and joiners never had them. Only a later step can then help.
                step, snapshot_steps = self.saved.step, self.saved.layout.config.membership.snapshot_steps
                is_lasting = step < history[-1].step - snapshot_steps or step == self._stalled_step
                self._stalled_step = step
                if step < 0 or not is_lasting:
                    raise
                await self._fetch_snapshot([summary for summary in history if summary.step > step])
                await self._apply_updates(history)
        finally:
            self._prefetch_updates([])

    def _is_snapshot_smaller(self, history: Sequence[StepSummary]) -> bool:
        """Return whether the missing updates have more bytes. A slow snapshot download is not repeated."""
        min_step = history[-1].step - 4 * self.saved.layout.parameter_count / sum(self._update_sizes)
        if self.saved.step >= min_step or self.saved.step == self._downloaded_step:
            return False
        return max(self.checkpoints.list_held_steps(history), default=self.saved.step) < min_step

    def _prefetch_updates(self, summaries: Sequence[StepSummary]) -> None:
        """Fetch as many of these updates as MAX_PREFETCH_BYTES allows, and stop fetching any others."""
        previous, self._fetches = self._fetches, {}
        for summary in summaries[: max(1, MAX_PREFETCH_BYTES // sum(self._update_sizes))]:
            task = previous.pop(summary.step, None) or asyncio.create_task(self.fetch_update(summary, self._sources))
            self._fetches[summary.step] = task
        for task in previous.values():
            if not task.cancel() and not task.cancelled():
                task.exception()  # otherwise asyncio logs it

    async def _apply_updates(self, history: Sequence[StepSummary]) -> None:
        while summaries := [summary for summary in history if summary.step > self.saved.step]:
            *unhashed_steps, (summary, update) = await self._fetch_next_updates(summaries)
            for earlier_summary, earlier_update in unhashed_steps:  # Hashing a step takes longer than fetching it.
                self.saved.advance(earlier_summary, earlier_update, None)
                self.checkpoints.serve_step(earlier_summary, b"", has_snapshot=False)
            await asyncio.to_thread(self.saved.advance, summary, update, self.find_tile_roots(summary))
            await self._finish_step(history)

    async def _fetch_next_updates(self, summaries: Sequence[StepSummary]) -> list[tuple[StepSummary, Blob]]:
        """Return the updates up to the next step that needs its root, or up to the last available one."""
        steps: list[tuple[StepSummary, Blob]] = []
        for index, summary in enumerate(summaries):
            self._prefetch_updates(summaries[index:])
            try:
                steps.append((summary, await self._fetches[summary.step]))
            except UnavailableError:
                if steps:
                    break  # The next call raises the same task's error.
                del self._fetches[summary.step]
                raise
            if self.checkpoints.is_snapshot_step(summary.step):
                break
        return steps

    async def _finish_step(self, history: Sequence[StepSummary], is_on_disk: bool = False) -> None:
        """Check the held step against the log, and write its snapshot if one is due or no earlier step is on disk."""
        summary = next((summary for summary in history if summary.step == self.saved.step), None)
        if summary is None or self.saved.is_damaged or self.saved.root != summary.weights_root:
            step, self.durable_step = self.saved.step, -1
            self.saved.reset()
            raise DamagedFileError(f"the weights in memory do not match step {step}; reloading them")
        self.on_step(summary)
        has_snapshot = is_on_disk or self.durable_step < 0 or self.checkpoints.is_snapshot_step(summary.step)
        if has_snapshot and not is_on_disk:
            await asyncio.to_thread(self.checkpoints.put_snapshot, self.saved)
        self.checkpoints.serve_step(summary, self.saved.get_snapshot().digests, has_snapshot)
        self.durable_step, self._summary = summary.step, summary

    async def _load_snapshot(self, history: Sequence[StepSummary]) -> None:
        self.durable_step = -1
        self.saved.reset()
        if await asyncio.to_thread(self.checkpoints.load_snapshot, self.saved, history):
            return await self._finish_step(history, is_on_disk=True)
        await self._fetch_snapshot(history)

    async def _fetch_snapshot(self, history: Sequence[StepSummary]) -> None:
        """Try an interrupted download first, and then the step that needs the fewest bytes."""
        latest = history[-1]
        candidates = [s for s in reversed(history) if self.checkpoints.is_snapshot_step(s.step) or not s.update_root]
        if latest not in candidates:
            is_seeded = bool(candidates) and self._is_seeded(candidates[0])
            candidates.insert(len(candidates) if is_seeded else 0, latest)
        interrupted = [s for s in history if self._get_partial_path(s).exists()]
        candidates = interrupted + [summary for summary in candidates if summary not in interrupted]
        try:
            return await self._fetch_first_snapshot(candidates, history)
        except UnavailableError:
            # A source that joined between two snapshot steps has the snapshot of that step, and no earlier one.
            others = [summary for summary in reversed(history) if summary not in candidates]
            others = others[: self.saved.layout.config.membership.snapshot_steps]
            results = await asyncio.gather(*map(self._is_snapshot_offered, others))
            if not (offered := list(itertools.compress(others, results))):
                raise
            return await self._fetch_first_snapshot(offered, history)

    async def _is_snapshot_offered(self, summary: StepSummary) -> bool:
        sizes = [4 * tile.size for tile in self.saved.layout.tiles]
        download = Download(self.endpoint, self._sources[:MAX_SOURCE_COUNT], summary.weights_root, sizes)
        with contextlib.suppress(UnavailableError):
            await download.fetch_digests(MAX_SOURCE_COUNT)
        return bool(download.digests)

    async def _fetch_first_snapshot(self, candidates: Sequence[StepSummary], history: Sequence[StepSummary]) -> None:
        for summary in candidates:
            self._prefetch_updates([later for later in history if later.step > summary.step])
            try:
                if self._is_seeded(summary):
                    await asyncio.to_thread(self.checkpoints.create_initial_step, self.saved)
                else:
                    await self._download_snapshot(summary)
                return await self._finish_step(history, is_on_disk=True)
            except UnavailableError as download_error:
                error = download_error
        raise error

    def _is_seeded(self, summary: StepSummary) -> bool:
        """Return whether the step follows from the run's seed, so that it needs no download."""
        return summary.step == 0 and self.saved.layout.config.model.initial_weights is None

    def _get_partial_path(self, summary: StepSummary) -> Path:
        return self.checkpoints.directory / f"partial-{summary.weights_root.hex()}"

    async def _download_snapshot(self, summary: StepSummary) -> None:
        path = self._get_partial_path(summary)
        layout, root = self.saved.layout, summary.weights_root
        download = SnapshotDownload(self.endpoint, self._sources, layout, root, path, JOIN_SOURCE_COUNT)
        snapshot = await download.fetch_snapshot(lambda fraction: setattr(self, "download_fraction", fraction))
        snapshot = await asyncio.to_thread(self.checkpoints.store_snapshot, summary.step, snapshot)
        self.durable_step, self._downloaded_step = -1, summary.step
        await asyncio.to_thread(self.saved.load_snapshot, summary.step, snapshot.chunks, snapshot.digests)
        delete_file(path)

    async def fetch_update(self, summary: StepSummary, sources: Sequence[Source]) -> Blob:
        """Return the published update of a step, and keep it on disk."""
        async with self._update_locks.setdefault(summary.update_root, asyncio.Lock()):
            if update := await asyncio.to_thread(self.checkpoints.get_update, summary):
                return update
            layout, root = self.saved.layout, summary.update_root
            update = await download_update(self.endpoint, sources, layout, root, self.find_tile)
            await asyncio.to_thread(self.checkpoints.put_update, summary.step, update)
            # The update is held until the next snapshot, so its file replaces it.
            return await asyncio.to_thread(self.checkpoints.get_update, summary) or update
