"""Puts the step files that the store has lost back, from any copy that matches the log's root."""

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import Iterable, Sequence

from swarmpipe.protocol.audit_messages import ProxyFetch
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.referee.stages import StageCopy
from swarmpipe.referee.subjects import call_proxy
from swarmpipe.replication.download import Source
from swarmpipe.replication.retention import is_step_retained
from swarmpipe.replication.stored_steps import (
    MissingStepError,
    StepFile,
    list_logged_files,
    list_stage_keys,
    put_snapshot,
    put_update,
    read_cached_file,
    select_confirmed_step_files,
    select_rebuilt_steps,
)
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.storage.checked_blobs import DamagedFileError
from swarmpipe.store.base import LostObjectError, Store
from swarmpipe.store.messages import DAMAGE_REPORT_S
from swarmpipe.transport.endpoint import Endpoint

CHECK_INTERVAL_S = 30.0  # between the listings of a stage while it saves no step
DAMAGE_RETRY_INTERVAL_S = 600.0  # for a file of which no copy was found, since the search can read a whole snapshot


class StageRepair:
    """The copies are the referee's cache and the holders of the latest step. Each has two snapshot intervals."""

    def __init__(
        self,
        store: Store,
        state: RunState,
        stage: StageCopy,
        endpoint: Endpoint,
        coordinators: Sequence[Contact],
        events: EventLog,
    ) -> None:
        self.stage = stage
        self._store = store
        self._state = state
        self._endpoint = endpoint
        self._coordinators = coordinators
        self._events = events
        self._index = stage.layout.stage_index
        self._interval = stage.layout.config.membership.snapshot_steps
        self._history: list[StepSummary] = []  # from the snapshot step before the latest one
        self._whole_keys: dict[StepFile, list[str]] = {}  # An unchanged listing of a file needs no further request.
        self._retry_times: dict[StepFile, float] = {}  # of each file in which a coordinator has found damage
        self._repair_times: dict[StepFile, float] = {}  # of the recent repairs
        self._check_time = -math.inf
        self._lock = asyncio.Lock()

    def record_damage(self, files: Iterable[StepFile]) -> None:
        """files may be of any stage. A report can be older than the repair of its file."""
        min_time = time.monotonic() - 2 * DAMAGE_REPORT_S
        self._repair_times = {file: item for file, item in self._repair_times.items() if item > min_time}
        for file in files:
            if file.stage_index == self._index and file.step <= self._state.step and file not in self._repair_times:
                self._retry_times.setdefault(file, -math.inf)

    async def repair_due_files(self) -> None:
        """Replace the damaged files of any step, and check the latest step unless a save has just done so."""
        for file in [file for file, retry_time in self._retry_times.items() if retry_time <= time.monotonic()]:
            if not is_step_retained(self._state, self._index, file.step):
                self._retry_times.pop(file, None)
            elif not (await self._put_copy(file, asks_holders=True) or await self._rebuild_snapshot(file)):
                self._retry_times[file] = time.monotonic() + DAMAGE_RETRY_INTERVAL_S
                self._check_time = -math.inf
        if self.stage.error or time.monotonic() > self._check_time + CHECK_INTERVAL_S:
            await self.secure_latest_step()

    async def secure_latest_step(self) -> None:
        """Return once the store's whole files rebuild the latest saved step. Raises MissingStepError."""
        async with self._lock:
            if (step := self._state.step) < 0:
                return
            files = await self._list_logged_files(step)
            stored, errors = await self._select_stored_files(files)
            base = self.stage.select_base(self._history)
            # StageCopy.store_base uploads the latest snapshot, so that it delays no save.
            snapshot_steps = {first for first, _ in self._state.stages[self._index].segments}
            snapshot_steps.update(() if self.stage.lacks_base(step) else [base.step])
            for file in reversed(files):
                is_expected = file.step in snapshot_steps or (
                    file.kind == "update" and is_step_retained(self._state, self._index, file.step)
                )
                is_lost = is_expected and file not in stored
                if is_lost and await self._put_copy(file, asks_holders=step not in select_rebuilt_steps(stored)):
                    stored.add(file)
            for file in (StepFile.for_snapshot(self._index, summary) for summary in (base, self._history[-1])):
                is_needed = step in select_rebuilt_steps({*stored, file}) - select_rebuilt_steps(stored)
                if is_needed and await self._put_copy(file, asks_holders=True):
                    stored.add(file)
            if step not in select_rebuilt_steps(stored):
                if errors:  # These prove no loss.
                    raise errors[0]
                raise MissingStepError(
                    f"the store cannot rebuild step {step} of stage {self._index}, and none of its holders supplies it"
                )
            self._check_time = time.monotonic()

    async def _list_logged_files(self, step: int) -> list[StepFile]:
        first_step = max(0, step - step % self._interval - self._interval)
        self._history = [summary for summary in self._history if summary.step >= first_step]
        start = self._history[-1].step + 1 if self._history else first_step
        if start <= step:
            self._history += await self.stage.read_summaries(range(start, step + 1))
        if not self._history or self._history[-1].step != step:
            raise UnavailableError(f"the archive lacks step {step}")
        return [file for file in list_logged_files(self._index, self._history) if file.root]

    async def _select_stored_files(self, files: Sequence[StepFile]) -> tuple[set[StepFile], list[UnavailableError]]:
        """Return those that are whole and have no known damage, and the failed requests for the others."""
        keys = await list_stage_keys(self._store, self._index, files[0].step)
        whole = {file for file in files if file in keys and keys[file] == self._whole_keys.get(file)}
        confirmed, errors = await select_confirmed_step_files(self._store, keys, set(files) - whole)
        whole |= confirmed
        self._whole_keys = {file: keys[file] for file in whole}
        return whole.difference(self._retry_times), errors

    async def _put_copy(self, file: StepFile, asks_holders: bool) -> bool:
        """Return False if no copy is within reach. A failure of the store raises UnavailableError."""
        cache = self.stage.checkpoints
        with contextlib.suppress(DamagedFileError):
            if blob := await asyncio.to_thread(lambda: read_cached_file(cache, file) or cache.get_blob(file.root)):
                await self._put_file(file, blob)
                return True
        if not (asks_holders and (sources := self._list_holders())):
            return False
        try:
            blob = await self.stage.download_file(self._endpoint, file, sources)
        except UnavailableError:
            return False
        await self._put_file(file, blob)
        return True

    async def _rebuild_snapshot(self, file: StepFile) -> bool:
        """Return whether the previous snapshot and the updates since have replaced file."""
        with contextlib.suppress(MissingStepError, LostObjectError):
            if file.kind == "snapshot" and (saved := await self.stage.load_step(file.step)).root == file.root:
                await self._put_file(file, saved.get_snapshot())
                return True
        return False

    async def _put_file(self, file: StepFile, blob: Blob) -> None:
        if file.kind == "update":
            await put_update(self._store, self._index, file.step, blob)
        else:
            await put_snapshot(self._store, self.stage.layout, file.step, blob)
        self._retry_times.pop(file, None)
        self._repair_times[file] = time.monotonic()
        self._events.emit("file_repaired", stage_index=self._index, step=file.step, kind=file.kind)

    def _list_holders(self) -> list[Source]:
        """Every replica has a session with its supervisor, which forwards the requests."""
        if (supervisor := self._state.find_supervisor(self._index, self._coordinators)) is None:
            return []

        async def request_chunks(node_id: int, message: FetchChunks, timeout_s: float) -> Chunks:
            return await call_proxy(self._endpoint, supervisor.node_id, ProxyFetch(node_id, message), timeout_s)

        node_ids = [holder.node_id for holder in self._state.stages[self._index].holders]
        return [Source(Contact(item, "", 0), functools.partial(request_chunks, item)) for item in node_ids]
