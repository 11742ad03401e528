"""Audits and screens other replicas of this stage for the supervisor, and keeps this node's own evidence on disk."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

from msgspec.structs import replace

from swarmpipe.config.types import Precision
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.model.stage import StageExecutor
from swarmpipe.protocol.audit_messages import (
    ACCUSATION_STEPS,
    MAX_EXTENSION_COUNT,
    MAX_OPEN_TASKS,
    AccusationRepeated,
    Attestation,
    AuditAssignment,
    AuditReport,
    ReceiptsConsumed,
    ReplayCancelled,
    RetainEvidence,
    RetainForRestore,
    ScreenTask,
    TileTask,
    Verdict,
    get_replay_id,
)
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import COORDINATORS
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import get_step_span
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.replication.download import select_chunks
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.blob_directory import delete_blob_files
from swarmpipe.transport.endpoint import Connection
from swarmpipe.verification.materials import (
    ChunkFetcher,
    Materials,
    MissingWeightsError,
    ReplayWeights,
    TileReader,
    create_requester,
)
from swarmpipe.verification.verifier import verify_task
from swarmpipe.worker.averaging.averager import Averager
from swarmpipe.worker.compute import Urgency
from swarmpipe.worker.context import Handlers, ReplicaContext
from swarmpipe.worker.memory import measure_replay_limit
from swarmpipe.worker.pipeline.trainer import Trainer

T = TypeVar("T")

STEP_WAIT_S = 2.0
FLUSH_INTERVAL_S = 2.0
MAX_REPLAYED_VALUES = 1 << 28  # in the contributions to the tiles that one assignment replays at a time
MAX_REPLAYED_TILE_COUNT = 16
STILL_REPLAYING = Verdict("deferred", "the replay alternates with this replica's passes", has_progress=True)
SUM_INPUT_COUNT = 12  # A sum and a parent state have the bytes of this many contributions.


class WorkerReplayer:
    """Replays on the compute thread. A screen borrows the trainer's executor, and restores it."""

    def __init__(self, context: ReplicaContext, trainer: Trainer, is_screen: bool) -> None:
        self._context = context
        self._trainer = trainer
        self._copies: dict[int, TileReader] = {}
        self._lock = asyncio.Lock()
        self._urgency, self._kind = (Urgency.SCREEN, "screen") if is_screen else (Urgency.PASS, "audit")

    async def open_step(self, step: int) -> TileReader:
        """An audit holds the step, since its downloads may outlast several steps."""
        saved = self._trainer.saved
        async with self._lock:
            if step in self._copies:
                return self._copies[step]
            await self._context.changes.wait_until(lambda: saved.step >= step, STEP_WAIT_S)
            if not saved.oldest_step <= step <= saved.step:
                raise MissingWeightsError(f"step={step} is outside the held steps {saved.oldest_step} to {saved.step}")
            if self._kind == "screen":
                return lambda tile: saved.read_tile(tile, step)
            self._copies[step] = await self.compute(lambda: saved.open_step(step))
            return self._copies[step]

    async def compute(self, function: Callable[[], T]) -> T:
        return await self._context.compute.run(self._urgency, self._kind, function)

    @contextlib.asynccontextmanager
    async def reserve_memory(self, byte_count: int) -> AsyncIterator[None]:
        """If memory is short, wait for the next step, which frees local updates that would otherwise be spilled.

        A replay that does not fit even then is left to another auditor, and large ones run one at a time.
        """
        context, budget, step = self._context, self._context.evidence.heap_budget, self._trainer.base_step
        if byte_count > budget.max_bytes - budget.unspillable_bytes:
            limit_bytes = measure_replay_limit(
                context.layout, context.config.model.arithmetic, context.max_memory_bytes
            )
            limit_bytes = max(0, limit_bytes - budget.unspillable_bytes)
            if byte_count > limit_bytes:
                raise UnavailableError(f"a replay needs {byte_count} bytes, and this worker has {limit_bytes} to spare")
        await context.changes.wait_until(
            lambda: budget.count_free_bytes() >= byte_count or self._trainer.base_step > step,
            context.config.optimizer.step_interval_s,
        )
        is_exclusive, lock = MAX_OPEN_TASKS * byte_count > budget.max_bytes, context.evidence.replay_lock
        async with lock if is_exclusive else contextlib.nullcontext(), context.announce_other_job():
            try:
                with self._trainer.kept_passes.protect_traces(budget.max_bytes - byte_count) as trace_bytes:
                    await self.compute(lambda: budget.reserve_bytes(self, byte_count + trace_bytes))
                    yield
            finally:
                budget.release_bytes(self)

    async def execute(self, weights: ReplayWeights, precision: Precision, function: Callable[[StageExecutor], T]) -> T:
        return await self.compute(lambda: self._borrow_executor(weights, function))

    def _borrow_executor(self, weights: ReplayWeights, function: Callable[[StageExecutor], T]) -> T:
        trainer = self._trainer
        if weights.is_approximate and trainer.weights is not None:
            return function(trainer.executor)
        local_weights, trainer.weights = trainer.weights, None  # stays None if the restoration fails
        try:
            trainer.executor.load_tiles(weights.read_tile)
            return function(trainer.executor)
        finally:
            if local_weights is not None:
                trainer.load_executor(local_weights.step, local_weights.offsets, local_weights.rate_factor)
                trainer.weights = local_weights


class TileReplayer(WorkerReplayer):
    """A save waits for the replay of a tile, so it does not queue behind passes."""

    async def compute(self, function: Callable[[], T]) -> T:
        return await self._context.compute.run_beside("averaging", function)


class Auditor:
    def __init__(self, context: ReplicaContext, trainer: Trainer, checkpoints: Checkpoints, averager: Averager) -> None:
        self.context = context
        self._averager = averager
        self._checkpoints = checkpoints
        self._former_checkpoints = [  # of the stages that this worker moved from
            Checkpoints(directory, create_layout(context.config, index))
            for index in range(context.config.model.stage_count)
            if index != context.stage_index
            and (directory := get_checkpoint_directory(context.directory.parent, index)).parent.exists()
        ]
        self._trainer = trainer
        self._running: dict[asyncio.Task[None], bytes] = {}  # the task id of each one's assignment
        self._has_new_pins = asyncio.Event()
        context.evidence.find_history = checkpoints.find_history
        self._accusations: deque[AccusationRepeated] = deque(maxlen=MAX_OPEN_TASKS)
        self._pin_steps()
        self.handlers: Handlers = {
            AuditAssignment: (self.handle_task, COORDINATORS),
            ReplayCancelled: (self.handle_cancellation, COORDINATORS),
            RetainEvidence: (self.handle_retention, COORDINATORS),
            RetainForRestore: (self.handle_backup_steps, COORDINATORS),
        }

    @property
    def open_audit_count(self) -> int:
        """The number of open checks of this node's statements."""
        return self.context.evidence.pinned_count

    async def run(self) -> None:
        evidence = self.context.evidence
        try:
            while True:
                self._has_new_pins.clear()
                self._pin_steps()
                await evidence.sync_bundles()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(FLUSH_INTERVAL_S):
                        await self._has_new_pins.wait()
        except asyncio.CancelledError:
            evidence.sync_unanswered_bundles()
            raise

    def inherit_state(self, previous: "Auditor") -> None:
        """Continue the checks of the replica that a move or new settings have replaced."""
        self._accusations = previous._accusations
        if previous.context.stage_index != self.context.stage_index:
            self.context.evidence.hold_bundles(self.context.saved_step)
        self._pin_steps()

    def open_checkpoints(self, stage_index: int) -> Checkpoints:
        """Return those of this stage or a former one. They keep a step for as long as an open check needs it."""
        for checkpoints in (self._checkpoints, *self._former_checkpoints):
            if checkpoints.layout.stage_index == stage_index:
                return checkpoints
        directory = get_checkpoint_directory(self.context.directory.parent, stage_index)
        self._former_checkpoints.append(Checkpoints(directory, create_layout(self.context.config, stage_index)))
        return self._former_checkpoints[-1]

    def get_former_blob(self, root: bytes) -> Blob | None:
        """Return a step or an update of a former stage. Blocking."""
        return next(filter(None, (checkpoints.get_blob(root) for checkpoints in self._former_checkpoints)), None)

    def remove_former_stages(self) -> None:
        """Delete each former stage's files unless an open audit needs its steps."""
        if self._former_checkpoints:
            self._pin_steps()
        for checkpoints in self._former_checkpoints:
            if not checkpoints.pinned_steps:
                delete_blob_files(checkpoints.directory.parent)
        self._former_checkpoints = [item for item in self._former_checkpoints if item.pinned_steps]

    def _pin_steps(self) -> None:
        """Once the store no longer retains the steps of a check, the referee downloads them from its subject."""
        evidence, step_span = self.context.evidence, get_step_span(self.context.config)
        for checkpoints in (self._checkpoints, *self._former_checkpoints):
            checkpoints.pinned_steps = evidence.list_pinned_steps(checkpoints.layout.stage_index, step_span)

    def handle_backup_steps(self, connection: Connection, message: RetainForRestore) -> None:
        self.context.evidence.backup_steps = message.backup_steps

    def handle_retention(self, connection: Connection, message: RetainEvidence) -> None:
        context = self.context
        if sources := [
            decode(blob.chunks[0], Signed) for blob in filter(None, map(context.evidence.get, message.source_ids))
        ]:
            context.session.send(ReceiptsConsumed(context.stage_index, sources))
        context.evidence.apply_retention(message)
        if message.admissions:
            self.context.changes.notify()
        if message.checked_ids:
            self._has_new_pins.set()

    def resend_accusations(self) -> None:
        for accusation in reversed(self._accusations):
            if accusation.task.node_id not in self.context.flagged_ids:
                self.context.session.send(accusation)

    def handle_task(self, connection: Connection, assignment: AuditAssignment) -> None:
        task, tiles, concurrent_count = assignment.task, assignment.other_tiles, 1
        others = (
            replace(assignment, task_id=get_replay_id(signed), task=replace(task, statement=signed, proof=proof))
            for signed, proof in tiles
        )
        remaining = iter([assignment, *others])
        if isinstance(task, TileTask):
            input_count = SUM_INPUT_COUNT if task.proof else max(1, len(task.admitted))
            value_count = input_count * max(tile.size for tile in self.context.layout.tiles)
            concurrent_count = min(1 + len(tiles), 1 + MAX_REPLAYED_VALUES // value_count, MAX_REPLAYED_TILE_COUNT)

        async def run_remaining() -> None:
            for item in remaining:
                if (await self._run_task(item)).outcome != "passed":
                    return

        for _ in range(concurrent_count):
            self._running[running := self.context.tasks.spawn(run_remaining())] = assignment.task_id
            running.add_done_callback(self._running.pop)

    def handle_cancellation(self, connection: Connection, message: ReplayCancelled) -> None:
        for running, task_id in self._running.items():
            if task_id == message.task_id:
                running.cancel()

    async def verify_assignment(self, assignment: AuditAssignment) -> Verdict:
        context, is_screen = self.context, isinstance(assignment.task, ScreenTask)
        assert assignment.contact is not None
        extension_count = MAX_EXTENSION_COUNT if assignment.task_id == assignment.task.statement.compute_id() else 0
        requester = create_requester(context.endpoint, assignment.contact, (extension_count + 1) * assignment.timeout_s)
        budget, states = context.evidence.heap_budget, self._averager.states

        async def request_chunks(request: FetchChunks) -> Chunks:
            state = await states.load(request.root)
            return select_chunks(state, request) if state else await requester(request)

        def request_extension(verdict: Verdict = STILL_REPLAYING) -> bool:
            nonlocal extension_count
            if (extension_count := extension_count - 1) >= 0:
                context.session.send(AuditReport(assignment.task_id, assignment.stage_index, verdict))
            return extension_count >= 0

        replayer_class = TileReplayer if isinstance(assignment.task, TileTask) else WorkerReplayer
        replayer = replayer_class(context, self._trainer, is_screen)
        materials = Materials(
            context.layout,
            ChunkFetcher(request_chunks, context.config, context.spill_directory, not assignment.is_urgent, budget),
            replayer,
            assignment.public_keys,
            context.grant_public_key,
            context.config.model.arithmetic,
            card=context.card,
            select_layout=self._select_layout,
            former_grant_keys=context.former_grant_keys,
            get_own_input=self._averager.get_own_input,
            store_state=None if extension_count else states.store,
        )
        try:
            while True:
                arguments = assignment.task, assignment.seed, materials, assignment.timeout_s
                verdict = await verify_task(*arguments, request_extension=request_extension)
                if verdict.outcome == "failed" and not is_screen:
                    last_step = context.saved_step + ACCUSATION_STEPS
                    context.evidence.retain_accusation(assignment.task_id, materials.fetcher.list_blobs(), last_step)
                    self._has_new_pins.set()
                if not (verdict.has_progress and request_extension(verdict)):
                    return verdict
        finally:
            materials.fetcher.cancel_downloads()

    def _select_layout(self, version: int) -> StageLayout:
        """Only the referee has the settings of earlier steps. Those of a later one may not have arrived here."""
        context = self.context
        if version < context.view.settings_step or context.session.needs_welcome:
            raise MissingWeightsError(f"version={version} may have other settings than this replica")
        return context.layout

    async def _run_task(self, assignment: AuditAssignment) -> Verdict:
        verdict, attestation = await self.verify_assignment(assignment), None
        if verdict.outcome in ("passed", "failed") and not isinstance(assignment.task, ScreenTask):
            attestation = self.context.signer.sign(Attestation(assignment.task.statement.compute_id(), verdict.witness))
            if verdict.outcome == "failed":
                self._accusations.append(AccusationRepeated(assignment.task, assignment.seed, attestation))
        self.context.session.send(AuditReport(assignment.task_id, assignment.stage_index, verdict, attestation))
        return verdict
