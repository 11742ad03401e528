"""Keeps a referee's stages current, copies what it lacks from the other referees, and releases what they took over."""

import asyncio
import contextlib
import itertools
import time
import weakref
from collections.abc import Callable, Sequence
from pathlib import Path

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.referee_messages import StoreCandidate
from swarmpipe.referee.candidates import CandidateStore
from swarmpipe.referee.stages import StageCopy
from swarmpipe.referee.verdicts import VerdictService
from swarmpipe.replication.catch_up import VERIFICATION_INTERVAL_S
from swarmpipe.replication.checkpoints import HashedFiles
from swarmpipe.replication.download import select_chunks
from swarmpipe.replication.retention import MAX_OLD_EVIDENCE_BYTES, list_contestable_flags, list_return_steps
from swarmpipe.runlog.messages import ListSteps
from swarmpipe.runlog.referees import REPLY_INTERVAL_S, VERIFICATION_TIMEOUT_S, RefereeMonitor
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, TaskSet
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority
from swarmpipe.verification.evidence_directory import prune_evidence
from swarmpipe.verification.evidence_service import EVIDENCE_RETRY_INTERVAL_S, EvidenceService
from swarmpipe.verification.materials import MissingWeightsError

RETRY_DELAY_S = 0.25
REPAIR_INTERVAL_S = 2.0


class StageStorage:
    def __init__(
        self,
        directory: Path,
        state: RunState,
        stages: Sequence[StageCopy],
        endpoint: Endpoint,
        monitor: RefereeMonitor,
        verdicts: VerdictService,
        events: EventLog,
        changes: Notifier,
    ) -> None:
        self.audited_steps: dict[int, list[int]] = {}  # by stage, from its supervisor; the ledger has only saved ones
        self._directory = directory
        self._state = state
        self._stages = stages
        self._endpoint = endpoint
        self._monitor = monitor
        self._verdicts = verdicts
        self._events = events
        self._changes = changes
        self._node_id = endpoint.credentials.peer.node_id
        self._unrepaired_indices: set[int] = set()  # of the stages in which another referee may have more steps
        self._damaged_steps: set[tuple[int, int]] = set()  # Each is a stage index and a step to fetch again.
        self._evidence_times: dict[bytes, float] = {}  # of the next attempt to copy each flag's evidence
        self._fetch_locks = weakref.WeakValueDictionary[int, asyncio.Lock]()  # by worker id
        endpoint.register(ListSteps, self._handle_step_list, ["coordinator", "referee", "admin"])
        endpoint.register(FetchChunks, self._handle_fetch, ["worker", "referee", "admin", "coordinator"], Priority.BULK)

    def start_services(
        self, tasks: TaskSet, coordinators: Sequence[Contact], is_log_current: Callable[[], bool]
    ) -> None:
        candidates = CandidateStore(self._stages, self._endpoint, tasks, self._events, self._changes)
        self._endpoint.register(StoreCandidate, candidates.handle_request, ["coordinator"])
        for stage in self._stages:
            tasks.spawn_service(self._follow_stage(stage, is_log_current))
        for coroutine in (self._prepare_rollbacks(), self._repair_stages(), self._repair_steps()):
            tasks.spawn_service(coroutine)
        tasks.spawn_service(
            self._maintain_evidence(EvidenceService(self._directory, self._endpoint, tasks), coordinators)
        )

    def request_repair(self) -> None:
        self._unrepaired_indices.update(range(len(self._stages)))
        self._evidence_times.clear()

    def _is_owner(self, stage_index: int) -> bool:
        return any(contact.node_id == self._node_id for contact in self._monitor.list_owners(stage_index))

    def _is_followed(self, stage: StageCopy) -> bool:
        return stage.step >= 0 or stage.has_files or self._is_owner(stage.layout.stage_index)

    async def _handle_fetch(self, connection: Connection, request: FetchChunks) -> Chunks:
        def read_chunks() -> Chunks:
            blobs = (
                stage.checkpoints.get_blob(request.root, connection.peer.role != "worker") for stage in self._stages
            )
            return select_chunks(next(filter(None, blobs), None), request)

        if connection.peer.role != "worker":
            return await asyncio.to_thread(read_chunks)
        async with self._fetch_locks.setdefault(connection.peer.node_id, asyncio.Lock()):  # one thread for each worker
            return await asyncio.to_thread(read_chunks)

    async def _handle_step_list(self, connection: Connection, message: ListSteps) -> dict[int, list[int]]:
        stages = {
            index: stage
            for index, stage in enumerate(self._stages)
            if self._is_followed(stage) and message.stage_index in (None, index)
        }
        arguments = message.first_step, message.last_step, message.hashed_files

        for stage in (
            stages.values() if message.hashed_files != "none" and message.first_step == message.last_step else ()
        ):
            stage.pin_step(message.last_step)  # A rollback to it may follow.

        def list_steps() -> dict[int, list[int]]:
            return {index: sorted(stage.list_held_steps(*arguments)) for index, stage in stages.items()}

        held_steps, step = await asyncio.to_thread(list_steps), message.last_step
        damaged_steps = {(i, step) for i, steps in held_steps.items() if not steps and step <= stages[i].step}
        if message.hashed_files == "none" or not damaged_steps:
            return held_steps
        self._damaged_steps |= damaged_steps
        self._changes.notify()
        await self._changes.wait_until(lambda: self._damaged_steps.isdisjoint(damaged_steps), REPLY_INTERVAL_S)
        return await asyncio.to_thread(list_steps)

    async def _follow_stage(self, stage: StageCopy, is_log_current: Callable[[], bool]) -> None:
        """A new snapshot deletes the old steps that the log does not pin, so it waits for all of the log."""
        state, stage_index = self._state, stage.layout.stage_index
        while True:
            if not await self._changes.wait_until(
                lambda: stage.step < state.step and is_log_current() and self._is_followed(stage),
                VERIFICATION_INTERVAL_S,
            ):
                with contextlib.suppress(UnavailableError, OSError):  # Then catch_up loads the stage again.
                    await stage.verify_files()
                continue
            previous_step = stage.step
            audited_steps = state.ledger.list_audited_steps(stage_index).union(self.audited_steps.get(stage_index, ()))
            try:
                await stage.catch_up(audited_steps, list_return_steps(state), self._monitor.list_holders(stage_index))
            except (UnavailableError, OSError) as error:
                self._events.emit("sync_failed", stage_index=stage_index, reason=str(error))
                self._unrepaired_indices.add(stage_index)
            if previous_step < 0 or stage.step > previous_step + state.config.membership.snapshot_steps:
                self._unrepaired_indices.add(stage_index)
            self._changes.notify()
            if stage.step <= previous_step:
                await asyncio.sleep(RETRY_DELAY_S)

    async def _prepare_rollbacks(self) -> None:
        state, prepared, prepared_indices = self._state, None, set[int]()
        while True:
            await self._changes.wait_until(lambda: state.rollback)
            if (rollback := state.rollback) is not prepared:
                prepared, prepared_indices = rollback, set()
            next_step = state.next_step
            for index, stage in enumerate(self._stages):
                if rollback and index not in prepared_indices and self._is_followed(stage):
                    try:
                        await stage.repair_step(rollback.step, self._monitor.list_holders(index))
                        await asyncio.to_thread(stage.prepare_rollback, rollback.step, next_step)
                        prepared_indices.add(index)
                    except (MissingWeightsError, UnavailableError, OSError) as error:
                        self._events.emit("sync_failed", stage_index=index, reason=str(error))
            await asyncio.sleep(2 * RETRY_DELAY_S)

    async def _repair_stages(self) -> None:
        while True:
            await self._changes.wait_until(lambda: self._monitor.statuses)
            start_time = time.monotonic()
            for index, stage in enumerate(self._stages):
                with contextlib.suppress(UnavailableError, OSError):
                    if not self._is_owner(index):
                        await self._release_stage(stage)
                    elif index in self._unrepaired_indices and stage.step >= 0:
                        await self._repair_stage(stage)
            await asyncio.sleep(max(REPAIR_INTERVAL_S, time.monotonic() - start_time))  # a copy can fail repeatedly

    async def _repair_steps(self) -> None:
        """Fetch the steps that a request for a verified copy did not find."""
        while True:
            await self._changes.wait_until(lambda: self._damaged_steps)
            index, step = item = min(self._damaged_steps)
            if self._stages[index].select_retained([step], self._stages[index].retained_steps):
                with contextlib.suppress(UnavailableError, OSError):
                    await self._stages[index].repair_step(step, self._monitor.list_holders(index))
            self._damaged_steps.discard(item)
            self._changes.notify()

    async def _fetch_held_steps(
        self, contact: Contact, stage: StageCopy, steps: range, hashed_files: HashedFiles = "none"
    ) -> set[int]:
        request = ListSteps(steps.start, steps.stop - 1, stage.layout.stage_index, hashed_files)
        reply = await self._endpoint.call(contact, request, dict[int, list[int]], VERIFICATION_TIMEOUT_S)
        return set(reply.get(stage.layout.stage_index, ()))

    async def _repair_stage(self, stage: StageCopy) -> None:
        """Copy the retained steps that were saved before this referee had the stage, or while it was down."""
        index, last_step = stage.layout.stage_index, stage.step
        if not (holders := self._monitor.list_holders(index)):
            return  # The other referee may still be loading this stage.
        self._unrepaired_indices.discard(index)
        is_complete = False
        try:
            listings = [await self._fetch_held_steps(item, stage, range(last_step + 1)) for item in holders]
            offered = set[int]().union(*listings)
            offered -= await asyncio.to_thread(stage.list_held_steps, 0, last_step)
            if missing_steps := stage.select_retained(offered, stage.retained_steps):
                await stage.copy_steps(missing_steps, holders)
                self._events.emit("steps_copied", stage_index=index, step_count=len(missing_steps))
            is_complete = not missing_steps
        finally:
            if not is_complete:
                self._unrepaired_indices.add(index)

    async def _release_stage(self, stage: StageCopy) -> None:
        """Delete a stage that this referee no longer owns, once both owners have hashed every retained step of it."""
        monitor, index = self._monitor, stage.layout.stage_index
        owners = monitor.list_owners(index)
        last_step = min(monitor.get_step(contact, index) for contact in owners)
        if not stage.has_files or last_step < max(0, stage.step - 1):
            return
        last_step = max(last_step, self._state.step)  # After a restart, stage.step is below the steps on disk.
        retained_steps = min(stage.retained_steps, *(monitor.statuses[item.node_id].retained_steps for item in owners))
        steps = stage.select_retained(await asyncio.to_thread(stage.list_held_steps, 0, last_step), retained_steps)
        for contact, segment in itertools.product(owners, stage.checkpoints.list_segments()):
            if segment_steps := steps.intersection(segment):
                needed_steps = range(min(segment_steps), max(segment_steps) + 1)
                if not segment_steps <= await self._fetch_held_steps(contact, stage, needed_steps, "changed"):
                    return
        if not self._verdicts.task_counts[index] and await stage.release_files():
            self._events.emit("stage_released", stage_index=index)

    async def _maintain_evidence(self, evidence: EvidenceService, coordinators: Sequence[Contact]) -> None:
        """The owners of a flagged node's stage each keep its evidence while the flag is contestable."""
        while True:
            flags, previous_times = list_contestable_flags(self._state), self._evidence_times
            self._evidence_times = {flag.evidence_id: previous_times.get(flag.evidence_id, 0.0) for flag in flags}
            if self._evidence_times.keys() != previous_times.keys():
                kept_flags = [*flags, *self._verdicts.pending_flags.values()]
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(prune_evidence, self._directory, kept_flags, MAX_OLD_EVIDENCE_BYTES)
            for flag in flags:
                is_due = self._evidence_times.get(flag.evidence_id, 0.0) <= time.monotonic()
                if is_due and self._is_owner(self._state.nodes[flag.node_id].stage_index):
                    self._evidence_times[flag.evidence_id] = time.monotonic() + EVIDENCE_RETRY_INTERVAL_S
                    await evidence.fetch_copy(flag, [*self._monitor.list_available(), *coordinators])
            await asyncio.sleep(RETRY_DELAY_S)
