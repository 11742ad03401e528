"""Verifies the tasks that supervisors send, and turns a finding into a conviction."""

import asyncio
import contextlib
import dataclasses
import functools
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

from swarmpipe.config.types import Precision
from swarmpipe.model.gpu.card import Card
from swarmpipe.model.layout import StageLayout
from swarmpipe.model.stage import StageExecutor
from swarmpipe.protocol.audit_messages import (
    MAX_QUEUE_SHARE,
    AuditAssignment,
    ContributionTask,
    TileTask,
    Verdict,
)
from swarmpipe.protocol.signing import Signed
from swarmpipe.referee.convictions import ConvictionStore
from swarmpipe.referee.stages import AccountedThread, StageCopy
from swarmpipe.referee.subjects import SubjectClient
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S, RESEND_INTERVAL_S
from swarmpipe.storage.archive import DamagedArchiveError
from swarmpipe.storage.checked_blobs import DamagedFileError
from swarmpipe.store.base import LostObjectError
from swarmpipe.verification.evidence import create_header
from swarmpipe.verification.materials import (
    ExecutorCache,
    Materials,
    MissingWeightsError,
    ReplayWeights,
    TileReader,
    UnsavedStepError,
)
from swarmpipe.verification.memory import count_referee_replays
from swarmpipe.verification.stored_evidence import collect_chunks
from swarmpipe.verification.verifier import MAX_REASON_LENGTH, list_convictions, verify_task

T = TypeVar("T")

TASK_SLOT_COUNT = 16  # for each kind of task, which mostly waits for its subject's uplink
MAX_WAITING_COUNT = 1024
PERMANENT_ERRORS = (DamagedArchiveError, DamagedFileError, LostObjectError, OSError)  # of storing one replay's evidence


class UsedKeys(Mapping[int, bytes]):
    """Finds any node's public key, but lists only those that were used, so that an evidence file has no others."""

    def __init__(self, state: RunState, statements: Iterable[Signed]) -> None:
        self._nodes = state.nodes
        self._used_ids = {signed.signer_id for signed in statements if signed.signer_id in state.nodes}

    def __getitem__(self, node_id: int) -> bytes:
        public_key = self._nodes.read_value(node_id).public_key
        self._used_ids.add(node_id)
        return public_key

    def __iter__(self) -> Iterator[int]:
        return iter(sorted(self._used_ids))

    def __len__(self) -> int:
        return len(self._used_ids)


class TaskReplayer:
    """Serves one task. It holds the steps that it opened, which become part of the evidence."""

    def __init__(
        self,
        service: "VerdictService",
        stage: StageCopy,
        cache: ExecutorCache,
        download_step: Callable[[int], Awaitable[None]],
        max_step: int | None,
        acquire_slot: Callable[[], Awaitable[None]],
    ) -> None:
        self.steps: dict[int, TileReader] = {}
        self.layout = stage.layout
        self._service = service
        self._stage = stage
        self._cache = cache
        self._download_step = download_step
        self._max_step = max_step
        self._acquire_slot = acquire_slot
        self._has_slot = False
        self._lock = asyncio.Lock()

    async def open_step(self, step: int) -> TileReader:
        service, stage = self._service, self._stage
        if self._max_step is not None and step > self._max_step:
            raise UnsavedStepError(f"step={step} was not saved when the statement was signed")
        async with self._lock:
            if step not in self.steps:
                if not await service.changes.wait_until(lambda: service.state.step >= step, REQUEST_TIMEOUT_S):
                    raise UnsavedStepError(f"step={step} is not saved; the latest is {service.state.step}")
                try:
                    self.steps[step] = await stage.open_step(step)
                except MissingWeightsError:
                    await self._download_step(step)
                    self.steps[step] = await stage.open_step(step)
        return self.steps[step]

    def select_layout(self, version: int) -> StageLayout:
        self.layout = self._stage.get_layout(self._service.state.get_config(version))
        return self.layout

    async def compute(self, function: Callable[[], T]) -> T:
        return await self._service.thread.run("audit", function)

    @contextlib.asynccontextmanager
    async def reserve_memory(self, byte_count: int) -> AsyncIterator[None]:
        """A task takes a replay slot only after its downloads, so that a slow subject delays no other."""
        if not self._has_slot:
            await self._acquire_slot()
            self._has_slot = True
        yield

    async def execute(self, weights: ReplayWeights, precision: Precision, function: Callable[[StageExecutor], T]) -> T:
        return await self.compute(lambda: function(self._cache.load_executor(self.layout, weights, precision)))


class VerdictService:
    def __init__(
        self,
        directory: Path,
        state: RunState,
        convictions: ConvictionStore,
        stages: Sequence[StageCopy],
        client: CoordinatorClient,
        grant_public_key: bytes,
        thread: AccountedThread,
        events: EventLog,
        changes: Notifier,
        card: Card | None,
    ) -> None:
        self.state = state
        self.thread = thread
        self.changes = changes  # of the log or of a stage's step
        self._convictions = convictions
        self._stages = stages
        self._client = client
        self._grant_public_key = grant_public_key
        self._events = events
        slot_count = count_referee_replays(stage.layout for stage in stages)
        self._cache, self._card = ExecutorCache(), card
        if card:
            card.device.on_failure = lambda error: events.emit("gpu_failed", reason=str(error))
        self._subjects = SubjectClient(client.endpoint, convictions.store, directory / "spill")
        self._task_slots = {is_urgent: asyncio.Semaphore(TASK_SLOT_COUNT) for is_urgent in (True, False)}
        self._replay_slots = {is_urgent: asyncio.Semaphore(slot_count) for is_urgent in (True, False)}
        self._tile_slots = asyncio.Semaphore(TASK_SLOT_COUNT)
        self._waiting_counts = {True: 0, False: 0}  # by is_urgent, so that routine tasks never displace disputes
        self._flag_locks = weakref.WeakValueDictionary[int, asyncio.Lock]()  # by node id

    async def verify_assignment(self, assignment: AuditAssignment) -> Verdict:
        """Return once the leader has the flag of each node that the verdict convicts. Raises UnavailableError."""
        async with contextlib.AsyncExitStack() as stack:
            if self._waiting_counts[assignment.is_urgent] >= MAX_WAITING_COUNT:
                return Verdict("deferred", reason=f"{MAX_WAITING_COUNT} tasks are waiting")
            self._waiting_counts[assignment.is_urgent] += 1
            try:
                async with asyncio.timeout(MAX_QUEUE_SHARE * assignment.timeout_s):
                    # A signer that the supervisor knows must not be unknown here.
                    await self.changes.wait_until(lambda: self.state.entry_count >= assignment.entry_count)
                    await stack.enter_async_context(self._select_slots(assignment))
            except TimeoutError:
                return Verdict("deferred", reason="the referee is busy, or its log is behind")
            finally:
                self._waiting_counts[assignment.is_urgent] -= 1
            verdict, flags = await self._replay_task(assignment, stack)
        for flag in flags:
            await self._convictions.commit_flag(flag)
        return verdict

    def _select_slots(self, assignment: AuditAssignment) -> asyncio.Semaphore:
        """A check of a tile opens no step, so it need not wait for the minutes that a large stage's audit takes."""
        if isinstance(assignment.task, TileTask | ContributionTask):
            return self._tile_slots
        return self._task_slots[assignment.is_urgent]

    async def _replay_task(
        self, assignment: AuditAssignment, slots: contextlib.AsyncExitStack
    ) -> tuple[Verdict, list[Flag]]:
        async def acquire_slot() -> None:
            try:
                async with asyncio.timeout(MAX_QUEUE_SHARE * assignment.timeout_s):
                    await slots.enter_async_context(self._replay_slots[assignment.is_urgent])
            except TimeoutError:
                raise UnavailableError("the referee is busy with other replays") from None

        stage = self._stages[assignment.task.stage_index]
        download_step = functools.partial(self._subjects.download_step, assignment, stage)
        replayer = TaskReplayer(self, stage, self._cache, download_step, assignment.max_step, acquire_slot)
        fetcher = await self._subjects.take_fetcher(assignment, self.state.config)
        materials = Materials(
            stage.layout,
            fetcher,
            replayer,
            UsedKeys(self.state, [assignment.task.statement, *assignment.attestations]),
            self._grant_public_key,
            "fp32",
            is_referee=True,
            former_grant_keys=self.state.backups.former_grant_keys,
            select_layout=replayer.select_layout,
            card=self._card,
        )
        attempt = verify_task(
            assignment.task, assignment.seed, materials, assignment.timeout_s, assignment.attestations
        )
        verdict = await self._subjects.observe_attempt(assignment, fetcher, attempt)
        if not (reasons := list_convictions(task := assignment.task, assignment.attestations, verdict)):
            return verdict, []
        check_id, sequences = task.statement.compute_id(), {task.node_id: assignment.update_sequence}
        drafts = [
            Flag(key, reason, b"", assignment.entry_count, sequences.get(key, -1), check_id=check_id)
            for key, reason in reasons.items()
        ]
        slots.enter_context(self._convictions.delay_saves(drafts))
        fields = {"task": type(task).__name__, "check_id": check_id, "outcome": verdict.outcome}
        self._events.emit("dispute_judged", subject_id=task.node_id, **fields)
        materials = dataclasses.replace(materials, layout=replayer.layout)
        while True:  # Saves wait for this verdict, and its subject may not serve another replay.
            try:
                flags = [await self._store_flag(draft, assignment, materials, replayer.steps) for draft in drafts]
                return verdict, [flag for flag in flags if flag]
            except (UnavailableError, OSError) as error:
                self._events.emit("evidence_write_failed", subject_id=task.node_id, reason=str(error))
                if isinstance(error, PERMANENT_ERRORS):  # No flag is without evidence, so the supervisor retries.
                    return Verdict("deferred", reason=f"the evidence is not stored: {error}"[:MAX_REASON_LENGTH]), []
            await asyncio.sleep(RESEND_INTERVAL_S)

    async def _store_flag(
        self, draft: Flag, assignment: AuditAssignment, materials: Materials, steps: Mapping[int, TileReader]
    ) -> Flag | None:
        """Return None if the log has the node's flag. Raises DamagedFileError if the replay's inputs were damaged."""
        convictions, node_id, task = self._convictions, draft.node_id, assignment.task
        async with self._flag_locks.setdefault(node_id, asyncio.Lock()):
            if self.state.is_convicted(node_id):
                return None
            if (flag := convictions.pending_flags.get(node_id)) and self.state.accepts_flag(flag):
                return flag
            arguments = task, assignment.seed, assignment.attestations, node_id, draft.reason, materials, steps
            header, weights_roots = await asyncio.to_thread(create_header, *arguments)
            for step, root in weights_roots.items():
                history = await self._stages[task.stage_index].read_history(step)
                if not history or history[-1].weights_root != root:
                    raise DamagedFileError(f"the weights of step {step} do not match the log")
            return await convictions.store_flag(draft, header, collect_chunks(materials.fetcher), steps)
