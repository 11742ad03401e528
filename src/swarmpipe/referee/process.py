"""The referee process: follows the log and every stage, verifies disputes, scores nodes and reports held-out loss."""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.data.dataset import Dataset
from swarmpipe.model.evaluation import compute_heldout_loss, count_evaluated_sequences
from swarmpipe.model.layout import create_layout
from swarmpipe.model.stage import configure_process
from swarmpipe.protocol.audit_messages import AuditAssignment, AuditReport
from swarmpipe.protocol.contact import COORDINATORS
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks, Message
from swarmpipe.protocol.referee_messages import (
    FetchEvidence,
    PathLosses,
    RefereeReport,
    RefereeStarted,
    RetainSteps,
    RiskScores,
    SampledReceipt,
    ScoreUpdates,
)
from swarmpipe.referee.metrics import MetricsWriter, measure_norms
from swarmpipe.referee.scoring import Scorer
from swarmpipe.referee.stages import AccountedThread, StageCopy
from swarmpipe.referee.verdicts import VerdictService
from swarmpipe.replication.download import select_chunks
from swarmpipe.replication.retention import list_return_steps
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.divergence import is_loss_elevated
from swarmpipe.runlog.entries import Entry, StageRecord
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, LabDirectory
from swarmpipe.runlog.messages import CountEntries, ListSteps, LogAdvanced, ReportLoss
from swarmpipe.runlog.replica import LogReplica
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, TaskSet
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import lock_directory
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority
from swarmpipe.transport.link import Link
from swarmpipe.verification.materials import MissingWeightsError

POLL_INTERVAL_S = 0.5
USAGE_INTERVAL_S = 5.0
MAX_CONNECTIONS = 4096
EVALUATION_IDLE_RATIO = 3


@dataclass(frozen=True)
class RefereeSettings:
    directory: Path
    listen_host: str = "0.0.0.0"
    dataset: str | None = None  # replaces the location in run.json; it must include the held-out splits
    thread_count: int = 1
    device: str = "cpu"  # of replays
    retained_steps: int | None = None  # besides those that open audits need; None follows audit_deadline_s
    writes_tensorboard: bool = True
    is_verbose: bool = False


class Referee:
    endpoint: Endpoint
    events: EventLog

    def __init__(self, settings: RefereeSettings, link: Link | None = None) -> None:
        self.settings = settings
        self.link = link
        self.lab = LabDirectory.open(settings.directory, "referee")
        self._cpu_seconds: defaultdict[str, float] = defaultdict(float)
        self._task_supervisors: dict[tuple[bytes, bytes], int] = {}  # by the id and content of each running task
        self._path_scores: dict[int, float] = {}
        self._audited_steps: dict[
            int, list[int]
        ] = {}  # by stage, from its supervisor; the ledger has only saved samples

    async def run(self) -> None:
        """Serve until cancelled."""
        settings, description = self.settings, self.lab.description
        with (
            lock_directory(settings.directory),
            contextlib.closing(Archive(settings.directory / ARCHIVE_FILE_NAME)) as archive,
        ):
            configure_process(settings.thread_count)
            self._dataset = Dataset.open(settings.dataset or description.dataset, settings.directory / "dataset-cache")
            self.events = EventLog(settings.directory, settings.is_verbose)
            self.events.node_id = self.lab.credentials.peer.node_id
            self.endpoint = Endpoint(self.lab.credentials, link=self.link, max_connections=MAX_CONNECTIONS)
            self._client = CoordinatorClient(self.endpoint, description.coordinators)
            self._replica = LogReplica(archive, self._client)
            self._metrics = MetricsWriter(settings.directory) if settings.writes_tensorboard else None
            self._replica.listeners.append(self._handle_entry)
            self.endpoint.retire_keys(self._replica.state.key_generations if self._replica.state else {})
            self._tasks, self._changes, self._log_hints = TaskSet(), Notifier(), asyncio.Event()
            # Verdicts have a thread of their own, so that neither scoring nor evaluation delays them.
            threads = [AccountedThread(self._cpu_seconds) for _ in range(3)]
            try:
                self._tasks.spawn_service(self._serve(*threads))
                self._tasks.spawn_service(self.endpoint.watch_handlers())
                await self._tasks.run()
            finally:
                self._emit_usage()
                for thread in threads:
                    thread.stop()
                await self.endpoint.close()
                if self._metrics:
                    self._metrics.close()

    async def _serve(self, verdicts: AccountedThread, scoring: AccountedThread, evaluation: AccountedThread) -> None:
        settings, endpoint = self.settings, self.endpoint
        endpoint.register(CountEntries, lambda *_: self._replica.entry_count, COORDINATORS)
        await endpoint.listen(settings.listen_host, self.lab.description.referee.port)
        self.events.emit("started")
        endpoint.register(LogAdvanced, lambda connection, message: self._log_hints.set(), COORDINATORS)
        self._tasks.spawn_service(self._follow_log())
        await self._changes.wait_until(lambda: self._replica.state)
        assert self._replica.state is not None
        self._state = state = self._replica.state
        if state.dataset_digest != self._dataset.digest:
            raise UserError("the referee's dataset is not the one that the run was created with")
        config = state.get_config(0)
        retained_steps = settings.retained_steps or config.referee_retained_steps
        archive = self._replica.archive
        self._stages = [
            StageCopy(self._client, archive, settings.directory, create_layout(config, index), retained_steps)
            for index in range(config.stage_count)
        ]
        grant_public_key = self.lab.load_secret().grant_signer.public_key
        self._service = service = VerdictService(
            settings.directory,
            state,
            self._stages,
            self._client,
            grant_public_key,
            verdicts,
            self.events,
            self._changes,
            settings.device,
        )
        self._scorer = scorer = Scorer(
            state.get_config, self._stages, self._dataset, endpoint, scoring, settings.directory / "spill"
        )
        endpoint.register(AuditAssignment, self._handle_task, COORDINATORS)
        endpoint.register(
            SampledReceipt, lambda _, message: self._send_to_supervisor(message.stage_index, message), COORDINATORS
        )
        endpoint.register(RetainSteps, self._handle_retention, COORDINATORS)
        endpoint.register(PathLosses, self._handle_losses, COORDINATORS)
        endpoint.register(ScoreUpdates, lambda _, message: scorer.add_updates(message), COORDINATORS)
        endpoint.register(FetchEvidence, lambda _, request: service.read_evidence(request), ["admin"], Priority.BULK)
        endpoint.register(ListSteps, self._handle_step_list, ["coordinator", "admin"])
        endpoint.register(FetchChunks, self._handle_fetch, ["worker", "admin"], Priority.BULK)
        for contact in state.list_supervisor_contacts(self.lab.description.coordinators).values():
            endpoint.send(contact, RefereeStarted())
        for stage in self._stages:
            self._tasks.spawn_service(self._follow_stage(stage))
        self._tasks.spawn_service(self._prepare_rollbacks())
        self._tasks.spawn_service(self._evaluate_steps(evaluation))
        self._tasks.spawn_service(self._score_steps())
        while True:
            await asyncio.sleep(USAGE_INTERVAL_S)
            self._emit_usage()

    def _handle_entry(self, entry: Entry, records: Sequence[StageRecord]) -> None:
        assert self._replica.state is not None
        self.endpoint.retire_keys(self._replica.state.key_generations)
        if self._metrics:
            self._metrics.write_entry(self._replica.state, entry)

    def _handle_task(self, connection: Connection, assignment: AuditAssignment) -> None:
        """A task that a new supervisor assigns again is not repeated. Its verdict goes to that supervisor."""
        key, coordinators = (assignment.task_id, encode(assignment.task)), self.lab.description.coordinators
        is_running = key in self._task_supervisors
        self._task_supervisors[key] = connection.peer.node_id

        async def verify_and_report() -> None:
            try:
                with contextlib.suppress(OSError):  # no flag without evidence on disk; the supervisor retries
                    verdict = await self._service.verify_assignment(assignment)
                    report = AuditReport(assignment.task_id, assignment.stage_index, verdict)
                    if contact := self._state.list_supervisor_contacts(coordinators).get(self._task_supervisors[key]):
                        self.endpoint.send(contact, report)
            finally:
                del self._task_supervisors[key]

        if self._state.entry_count < assignment.entry_count:
            self._log_hints.set()
        if not is_running:
            self._tasks.spawn(verify_and_report())

    def _handle_retention(self, connection: Connection, message: RetainSteps) -> None:
        self._audited_steps[message.stage_index] = message.steps

    def _handle_losses(self, connection: Connection, message: PathLosses) -> None:
        self._scorer.add_losses(message.samples)
        if self.events.is_verbose:
            samples = [(item.path.hex(), item.loss, item.probe_index, item.lease_step) for item in message.samples]
            self.events.emit("path_losses", samples=samples)

    async def _handle_fetch(self, connection: Connection, request: FetchChunks) -> Chunks:
        def read_chunks() -> Chunks:
            blobs = (stage.checkpoints.get_blob(request.root) for stage in self._stages)
            return select_chunks(next(filter(None, blobs), None), request)

        return await asyncio.to_thread(read_chunks)

    async def _handle_step_list(self, connection: Connection, message: ListSteps) -> list[int]:
        steps = (stage.list_held_steps(message.first_step, message.last_step) for stage in self._stages)
        return await asyncio.to_thread(lambda: sorted(set.intersection(*steps)))

    async def _prepare_rollbacks(self) -> None:
        state, prepared = self._state, None
        while True:
            await self._changes.wait_until(lambda: state.rollback)
            if (rollback := state.rollback) and rollback is not prepared:
                prepared, next_step = rollback, state.next_step
                for stage in self._stages:
                    try:
                        await asyncio.to_thread(stage.prepare_rollback, rollback.step, next_step)
                    except (MissingWeightsError, OSError) as error:
                        self.events.emit("sync_failed", stage_index=stage.layout.stage_index, reason=str(error))
                        prepared = None
            await asyncio.sleep(POLL_INTERVAL_S)

    def _send_to_supervisor(self, stage_index: int, message: Message) -> None:
        if contact := self._state.find_supervisor(stage_index, self.lab.description.coordinators):
            self.endpoint.send(contact, message)

    async def _follow_log(self) -> None:
        while True:
            self._log_hints.clear()
            with contextlib.suppress(UnavailableError, OSError):
                await self._replica.pull_entries()
            self._changes.notify()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._log_hints.wait(), POLL_INTERVAL_S)

    async def _follow_stage(self, stage: StageCopy) -> None:
        while True:
            await self._changes.wait_until(lambda: stage.step < self._state.step)
            previous_step, stage_index = stage.step, stage.layout.stage_index
            audited_steps = self._state.ledger.list_audited_steps(stage_index)
            try:
                await stage.catch_up(
                    audited_steps.union(self._audited_steps.get(stage_index, ())), list_return_steps(self._state)
                )
            except (UnavailableError, OSError) as error:
                self.events.emit("sync_failed", stage_index=stage_index, reason=str(error))
            self._changes.notify()
            if stage.step <= previous_step:
                await asyncio.sleep(POLL_INTERVAL_S / 2)

    async def _wait_for_step(self, min_step: int) -> int:
        """Return the latest step that every stage holds, once it reaches min_step."""
        await self._changes.wait_until(lambda: all(stage.step >= min_step for stage in self._stages))
        return min(stage.step for stage in self._stages)

    async def _evaluate_steps(self, thread: AccountedThread) -> None:
        """Evaluate the latest step, idling in between. Steps are skipped when they come faster."""
        config, stages = self._state.get_config(0), self._stages  # losses stay comparable when the shape changes
        sequence_count = count_evaluated_sequences(config)

        def evaluate() -> float:
            tokens = self._dataset.read_heldout(config, "report", sequence_count)
            return compute_heldout_loss(config, lambda index: stages[index].read_weights(step), tokens, "fp32")

        def measure() -> dict[str, float]:
            tokens = self._dataset.read_heldout(config, "report", config.microbatch_size)
            return measure_norms(stages, step, tokens, has_parent=step > 0 and step not in self._state.rollbacks)

        step = -1
        while True:
            step = await self._wait_for_step(step + 1)
            start_time = time.monotonic()
            with contextlib.suppress(MissingWeightsError):
                loss = await thread.run("heldout", evaluate)
                self.events.emit("heldout_loss", step=step, loss=loss)
                self._send_report()
                self._tasks.spawn(self._client.call(ReportLoss(step, loss), type(None), math.inf))
                if self._metrics:
                    self._metrics.write_scalars(step, {"loss/heldout": loss})
                    self._metrics.write_scalars(step, await thread.run("heldout", measure))
                if is_loss_elevated(self._state, loss):
                    continue  # the next measurements decide whether the run pauses
            await asyncio.sleep(EVALUATION_IDLE_RATIO * (time.monotonic() - start_time))

    async def _score_steps(self) -> None:
        step, scorer = 0, self._scorer
        while self._state.config.probe_rate:
            step = await self._wait_for_step(step + 1)
            self._path_scores, similarities = await asyncio.gather(scorer.score_paths(step), scorer.score_updates())
            alarms = scorer.list_alarms(self._path_scores)
            self.events.emit_verbose("scores", step=step, alarms=alarms, paths=self._path_scores, updates=similarities)
            risks: list[dict[int, float]] = [{} for _ in self._stages]
            for node_id in alarms.keys() & self._state.nodes.keys():
                risks[self._state.nodes[node_id].stage_index][node_id] = alarms[node_id]
            for stage_index, scores in enumerate(risks):
                self._send_to_supervisor(stage_index, RiskScores(stage_index, scores))
            self._send_report()

    def _send_report(self) -> None:
        report = RefereeReport(self._path_scores)
        for contact in self.lab.description.coordinators:
            self.endpoint.send(contact, report)

    def _emit_usage(self) -> None:
        compute_s = {kind: round(seconds, 3) for kind, seconds in self._cpu_seconds.copy().items()}
        self.events.emit("usage", compute_s=compute_s, sent_bytes=dict(self.endpoint.sent_bytes))
