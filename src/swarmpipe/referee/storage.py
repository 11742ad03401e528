"""Keeps a referee's cached stages current, and serves them to workers within a budget."""

import asyncio
import contextlib
import time
import weakref
from collections.abc import Sequence

from swarmpipe.protocol.audit_messages import ProxyFetch
from swarmpipe.protocol.contact import COORDINATORS, WORKERS, Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.referee.checked_steps import CheckedSteps
from swarmpipe.referee.repair import StageRepair
from swarmpipe.referee.stages import StageCopy
from swarmpipe.replication.catch_up import VERIFICATION_INTERVAL_S
from swarmpipe.replication.download import select_chunks
from swarmpipe.replication.joiner_budget import JoinerBudget
from swarmpipe.replication.stored_steps import MissingStepError, StepFile
from swarmpipe.runlog.referees import RefereeMonitor
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, TaskSet
from swarmpipe.store.blobs import get_file_name
from swarmpipe.store.messages import ListDamagedKeys
from swarmpipe.transport.endpoint import Endpoint, Priority

RETRY_DELAY_S = 0.25
REPAIR_INTERVAL_S = 2.0


class StageCache:
    """It follows each stage for which this referee is the first choice, or for which it has recently had a request."""

    def __init__(
        self,
        state: RunState,
        repairs: Sequence[StageRepair],
        endpoint: Endpoint,
        coordinators: Sequence[Contact],
        monitor: RefereeMonitor,
        events: EventLog,
        changes: Notifier,
    ) -> None:
        self._state = state
        self._repairs = repairs
        self._stages = stages = [repair.stage for repair in repairs]
        self._endpoint = endpoint
        self._coordinators = coordinators
        self._monitor = monitor
        self._events = events
        self._changes = changes
        self._node_id = endpoint.credentials.peer.node_id
        self._budget = JoinerBudget(state, [stage.layout.parameter_count for stage in stages])
        self._checked_steps = CheckedSteps(state, stages, self._budget)
        self._fetch_locks = weakref.WeakValueDictionary[int, asyncio.Lock]()  # by worker id
        endpoint.register(FetchChunks, lambda c, item: self._serve_worker(c.peer.node_id, item), WORKERS, Priority.BULK)
        endpoint.register(
            ProxyFetch, lambda _, item: self._serve_worker(item.node_id, item.request), COORDINATORS, Priority.BULK
        )

    def start_services(self, tasks: TaskSet) -> None:
        for stage in self._stages:
            tasks.spawn_service(self._follow_stage(stage))
            tasks.spawn_service(self._store_snapshots(stage))
        for repair in self._repairs:
            tasks.spawn_service(self._repair_stage(repair))
        tasks.spawn_service(self._poll_damage())

    def _is_followed(self, stage: StageCopy) -> bool:
        selected = self._monitor.rank_referees(stage.layout.stage_index)[:1]
        return stage.is_in_use or [contact.node_id for contact in selected] == [self._node_id]

    async def _serve_worker(self, node_id: int, request: FetchChunks) -> Chunks:
        async with self._fetch_locks.setdefault(node_id, asyncio.Lock()):  # one thread for each worker
            if refusal := self._budget.find_refusal(node_id, time.monotonic(), request.is_evidence):
                raise UnavailableError(refusal)
            if request.is_evidence:
                blob = await self._checked_steps.open_snapshot(node_id, request.root)
                reply = await asyncio.to_thread(select_chunks, blob, request)
            else:
                stage = self._stages[self._state.nodes[node_id].stage_index]
                await stage.wait_for_step(-1)
                get_blob = stage.checkpoints.get_blob
                reply = await asyncio.to_thread(lambda: select_chunks(get_blob(request.root), request))
            self._budget.charge_node(node_id, sum(map(len, reply.chunks)) + len(reply.digests))
        return reply

    async def _follow_stage(self, stage: StageCopy) -> None:
        state = self._state

        def has_work() -> bool:
            return self._is_followed(stage) and (stage.step < state.step or stage.saved.is_damaged)

        while True:
            try:
                if not await self._changes.wait_until(has_work, VERIFICATION_INTERVAL_S) or stage.saved.is_damaged:
                    await stage.verify_files()
                self._budget.record_time(time.monotonic())
                if has_work():
                    await stage.catch_up()
                elif not self._is_followed(stage) and stage.checkpoints.directory.exists():
                    await stage.clear()
                    self._events.emit("stage_evicted", stage_index=stage.layout.stage_index)
                stage.error = ""
            except (MissingStepError, UnavailableError, OSError) as error:
                if stage.error != str(error):
                    self._events.emit("sync_failed", stage_index=stage.layout.stage_index, reason=str(error))
                stage.error = str(error)
                await asyncio.sleep(RETRY_DELAY_S)
            self._changes.notify()

    async def _store_snapshots(self, stage: StageCopy) -> None:
        """A snapshot is stored after its commit, which its upload would delay. The next one waits for it."""
        while True:
            await self._changes.wait_until(lambda: stage.lacks_base(stage.step))
            try:
                await stage.store_base(stage.step)
            except (MissingStepError, UnavailableError, OSError):
                await asyncio.sleep(RETRY_DELAY_S)

    async def _repair_stage(self, repair: StageRepair) -> None:
        """Each save also checks the store, but a paused run has none, and a stage that cannot be loaded none either."""
        failure = ""
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_S)
            try:
                if self._is_followed(repair.stage):
                    await repair.repair_due_files()
                failure = ""
            except (MissingStepError, UnavailableError, OSError) as error:
                if failure != str(error):
                    self._events.emit("repair_failed", stage_index=repair.stage.layout.stage_index, reason=str(error))
                failure = str(error)

    async def _poll_damage(self) -> None:
        """A listing does not show damage. The coordinators find it in their reads, and in their scrubs."""

        async def list_damaged_keys(contact: Contact) -> list[str]:
            with contextlib.suppress(UnavailableError):
                return await self._endpoint.call(contact, ListDamagedKeys(), list[str], REPAIR_INTERVAL_S)
            return []

        while True:
            await asyncio.sleep(REPAIR_INTERVAL_S)
            replies = await asyncio.gather(*map(list_damaged_keys, self._coordinators))
            files = set(filter(None, (StepFile.parse_name(get_file_name(key)) for keys in replies for key in keys)))
            for repair in self._repairs:
                repair.record_damage(files)
