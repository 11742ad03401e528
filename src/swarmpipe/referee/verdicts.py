"""Verifies the tasks that supervisors send, and turns a finding into an evidence file and a flag."""

import asyncio
import contextlib
import dataclasses
import functools
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

from swarmpipe.config.types import Precision
from swarmpipe.model.layout import StageLayout
from swarmpipe.model.stage import StageExecutor
from swarmpipe.protocol.audit_messages import (
    AuditAssignment,
    ContributionTask,
    TileTask,
    Verdict,
)
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.signing import Signed
from swarmpipe.referee.stages import AccountedThread, StageCopy
from swarmpipe.referee.subjects import SubjectClient
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.entries import Flag
from swarmpipe.runlog.messages import ConfirmVerdicts, CopyEvidence, DelaySaves, FlagNode
from swarmpipe.runlog.referees import RefereeMonitor
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import ProtocolError, UnavailableError, UserError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.storage.files import create_directory, delete_file, write_durably
from swarmpipe.verification.evidence import write_evidence
from swarmpipe.verification.evidence_directory import (
    find_evidence_path,
    get_evidence_path,
    has_evidence,
    retain_evidence,
)
from swarmpipe.verification.evidence_format import verify_evidence
from swarmpipe.verification.evidence_service import request_copy
from swarmpipe.verification.materials import (
    ExecutorCache,
    Materials,
    MissingWeightsError,
    ReplayWeights,
    TileReader,
    UnsavedStepError,
)
from swarmpipe.verification.verifier import list_convictions, verify_task

T = TypeVar("T")

TASK_SLOT_COUNT = 16  # for each kind of task, which mostly waits for its subject's uplink
MAX_REPLAYED_PARAMETERS = 1 << 30  # of the stages of all replays of one urgency, each of which holds gradients
MAX_WAITING_COUNT = 1024
MAX_QUEUE_SHARE = 0.5  # of a assignment's timeout; the rest remains for its downloads and its replay
LOG_WAIT_S = 5.0
RESEND_INTERVAL_S = 1.0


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
                if not await service.changes.wait_until(lambda: service.state.step >= step, LOG_WAIT_S):
                    raise UnsavedStepError(f"step={step} is not saved; the latest is {service.state.step}")
                await service.changes.wait_until(lambda: stage.step >= step)
                try:
                    self.steps[step] = await self.compute(lambda: stage.open_step(step))
                except MissingWeightsError:
                    await self._download_step(step)
                    self.steps[step] = await self.compute(lambda: stage.open_step(step))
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


def _read_flag(path: Path) -> Flag:
    try:
        return decode(path.read_bytes(), Flag)
    except (OSError, ProtocolError) as error:
        raise UserError(f"{path} is damaged ({error}); delete it to drop that conviction") from error


def _verify_inputs(path: Path, stage: StageCopy) -> None:
    """Raise UserError unless the evidence has the chunks that its subject committed to, and the weights of the log."""
    for step, weights_root in verify_evidence(path).weights_roots.items():
        if weights_root != stage.read_weights_root(step):
            raise UserError(f"the weights of step {step} do not match the log")


class VerdictService:
    def __init__(
        self,
        directory: Path,
        state: RunState,
        monitor: RefereeMonitor,
        stages: Sequence[StageCopy],
        client: CoordinatorClient,
        grant_public_key: bytes,
        thread: AccountedThread,
        events: EventLog,
        changes: Notifier,
        device: str,
    ) -> None:
        self.state = state
        self.thread = thread
        self.changes = changes  # of the log or of a stage's step
        self.task_counts: Counter[int] = Counter()  # waiting or running, by stage
        self._directory = directory
        self._monitor = monitor
        self._stages = stages
        self._client = client
        self._grant_public_key = grant_public_key
        self._events = events
        slot_count = max(1, MAX_REPLAYED_PARAMETERS // max(stage.layout.parameter_count for stage in stages))
        self._cache = ExecutorCache(device)
        self._subjects = SubjectClient(client.endpoint, directory / "spill")
        self._task_slots = {is_urgent: asyncio.Semaphore(TASK_SLOT_COUNT) for is_urgent in (True, False)}
        self._replay_slots = {is_urgent: asyncio.Semaphore(slot_count) for is_urgent in (True, False)}
        self._tile_slots = asyncio.Semaphore(TASK_SLOT_COUNT)
        self._waiting_counts = {True: 0, False: 0}  # by is_urgent, so that routine tasks never displace disputes
        self._flag_lock = asyncio.Lock()
        self._evidence_errors: dict[int, str] = {}  # by the id of a convicted node whose evidence was not stored
        self._unstored_flags: list[Flag] = []  # Their evidence is being stored, so they have no evidence_id yet.
        self._copied_ids: set[bytes] = set()  # of the evidence of pending_flags that has a second copy
        create_directory(evidence_directory := get_evidence_path(directory, 0).parent)
        # These flags may not be in the log yet. Each has a file until it is, so that no crash loses a conviction.
        flags = map(_read_flag, sorted(evidence_directory.glob("node-*.flag")))
        self.pending_flags = {flag.node_id: flag for flag in flags}

    @property
    def evidence_error(self) -> str:
        """Why some convicted node is not flagged yet, or ""."""
        flagged_ids = (node_id for node_id in self._evidence_errors if node_id in self.state.flags)
        for node_id in list(flagged_ids):  # Another referee has stored its evidence.
            del self._evidence_errors[node_id]
        return next(iter(self._evidence_errors.values()), "")

    async def resend_flags(self) -> None:
        """Send each flag until the log has it or refuses it, even if its supervisor has forgotten the check."""
        while True:
            for flag in list(self.pending_flags.values()):
                with contextlib.suppress(UnavailableError, OSError):
                    await self._commit_flag(flag)
            if self.state.awaits_referees and not (self.pending_flags or self.task_counts.total()):
                with contextlib.suppress(UnavailableError):
                    await self._client.call(ConfirmVerdicts(self._client.endpoint.credentials.peer.node_id), type(None))
            await asyncio.sleep(RESEND_INTERVAL_S)

    async def repeat_save_delays(self) -> None:
        while True:
            self._delay_saves()
            await asyncio.sleep(RESEND_INTERVAL_S)

    async def verify_assignment(self, assignment: AuditAssignment) -> Verdict:
        """Return once the leader has the flag of each node that the verdict convicts. Raises UnavailableError."""
        deadline = time.monotonic() + assignment.timeout_s
        async with contextlib.AsyncExitStack() as stack:
            self.task_counts[assignment.stage_index] += 1
            stack.callback(self.task_counts.subtract, [assignment.stage_index])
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
            verdict, flags = await self._replay_task(assignment, deadline, stack)
        for flag in flags:
            await self._commit_flag(flag)
        return verdict

    def _select_slots(self, assignment: AuditAssignment) -> asyncio.Semaphore:
        """A check of a tile opens no step, so it need not wait for the minutes that a large stage's audit takes."""
        if isinstance(assignment.task, TileTask | ContributionTask):
            return self._tile_slots
        return self._task_slots[assignment.is_urgent]

    async def _replay_task(
        self, assignment: AuditAssignment, deadline: float, slots: contextlib.AsyncExitStack
    ) -> tuple[Verdict, list[Flag]]:
        """deadline includes the wait for a slot, since the supervisor attributes a late report to the referee."""

        async def acquire_slot() -> None:
            try:
                async with asyncio.timeout(deadline - (1 - MAX_QUEUE_SHARE) * assignment.timeout_s - time.monotonic()):
                    await slots.enter_async_context(self._replay_slots[assignment.is_urgent])
            except TimeoutError:
                raise UnavailableError("the referee is busy with other replays") from None

        stage = self._stages[assignment.task.stage_index]
        owners = self._monitor.list_owners(stage_index := stage.layout.stage_index)
        if stage.step < 0 and self._client.endpoint.credentials.peer.node_id not in [item.node_id for item in owners]:
            return Verdict("deferred", reason=f"this referee does not hold stage {stage_index}"), []
        referees = self._monitor.list_holders(stage_index)
        download_step = functools.partial(self._subjects.download_step, assignment, stage, referees)
        replayer = TaskReplayer(self, stage, self._cache, download_step, assignment.max_step, acquire_slot)
        fetcher = self._subjects.take_fetcher(assignment, self.state.config)
        materials = Materials(
            stage.layout,
            fetcher,
            replayer,
            UsedKeys(self.state, [assignment.task.statement, *assignment.attestations]),
            self._grant_public_key,
            "fp32",
            is_referee=True,
            select_layout=replayer.select_layout,
            account=self.state.nodes[assignment.task.node_id].account,
        )
        attempt = verify_task(assignment.task, assignment.seed, materials, deadline - time.monotonic())
        verdict = await self._subjects.observe_attempt(assignment, fetcher, attempt)
        materials, flags = dataclasses.replace(materials, layout=replayer.layout), list[Flag]()
        task, seed, attestations = assignment.task, assignment.seed, assignment.attestations
        reasons = list_convictions(task, attestations, verdict)
        for node_id, reason in reasons.items():
            self._unstored_flags.append(flag := Flag(node_id, reason, b"", assignment.entry_count))
            slots.callback(self._unstored_flags.remove, flag)
        if reasons:
            self._delay_saves()
            fields = {"task": type(task).__name__, "check_id": task.statement.compute_id(), "outcome": verdict.outcome}
            self._events.emit("dispute_judged", subject_id=task.node_id, **fields)
        for node_id, reason in reasons.items():
            async with self._flag_lock:
                if node_id in self.state.flags:
                    continue
                if node_id not in self.pending_flags or not self.state.accepts_flag(self.pending_flags[node_id]):
                    path = get_evidence_path(self._directory, node_id)
                    try:
                        arguments = task, seed, attestations, node_id, reason, materials, replayer.steps
                        evidence_id = await asyncio.to_thread(write_evidence, path, *arguments)
                        await asyncio.to_thread(_verify_inputs, path, stage)
                    except OSError as error:
                        self._evidence_errors[node_id] = f"it cannot store the evidence against node {node_id}: {error}"
                        self._events.emit("evidence_write_failed", subject_id=node_id, reason=str(error))
                        raise
                    except (UserError, UnavailableError) as error:
                        return Verdict("deferred", reason=f"the inputs of the replay are damaged: {error}"[:500]), flags
                    sequence = assignment.update_sequence if node_id == task.node_id else -1
                    flag = Flag(node_id, reason, evidence_id, assignment.entry_count, sequence)
                    await asyncio.to_thread(retain_evidence, self._directory, flag)
                    await asyncio.to_thread(write_durably, path.with_suffix(".flag"), [encode(flag)])
                    self.pending_flags[node_id] = flag
                    self._evidence_errors.clear()
                    self._events.emit("convicted", flagged_id=node_id, reason=reason, evidence_id=evidence_id)
                flags.append(self.pending_flags[node_id])
        return verdict, flags

    async def _commit_flag(self, flag: Flag) -> None:
        if self.state.accepts_flag(flag):
            await self._copy_evidence(flag)
            await self._client.call(FlagNode(flag), type(None))
        if await self.changes.wait_until(lambda: not self.state.accepts_flag(flag), LOG_WAIT_S):
            async with self._flag_lock:
                if self.pending_flags.get(flag.node_id) is flag:
                    delete_file(get_evidence_path(self._directory, flag.node_id).with_suffix(".flag"))
                    del self.pending_flags[flag.node_id]
                    self._copied_ids.discard(flag.evidence_id)

    async def _copy_evidence(self, flag: Flag) -> None:
        """Store the evidence on the first other lab node that is available: an owner, a referee or a coordinator."""
        monitor, endpoint = self._monitor, self._client.endpoint
        if flag.evidence_id in self._copied_ids or not has_evidence(self._directory, flag):
            return
        owners = monitor.list_owners(self.state.nodes[flag.node_id].stage_index)
        (own_contact,) = (item for item in monitor.referees if item.node_id == endpoint.credentials.peer.node_id)
        request = CopyEvidence(
            flag, own_contact, find_evidence_path(self._directory, flag.node_id, flag).stat().st_size
        )
        for holder in (*sorted(monitor.list_available(), key=lambda item: item not in owners), *self._client.contacts):
            if await request_copy(endpoint, holder, request):
                return self._copied_ids.add(flag.evidence_id)
        return self._events.emit("evidence_copy_failed", flagged_id=flag.node_id)

    def _delay_saves(self) -> None:
        """Between a verdict and its flag, a step could save the convicted node's work."""
        flags = sorted([*self._unstored_flags, *self.pending_flags.values()], key=lambda flag: flag.entry_count)
        if entry_counts := {flag.node_id: flag.entry_count for flag in flags}:
            for contact in self._client.contacts:
                self._client.endpoint.send(contact, DelaySaves(entry_counts))
