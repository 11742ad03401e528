"""The referee process: follows the log and its stages, verifies disputes, scores nodes and reports held-out loss."""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from swarmpipe.data.dataset import Dataset
from swarmpipe.data.mixture import Mixture
from swarmpipe.model.gpu.card import open_card
from swarmpipe.model.self_test import verify_kernels
from swarmpipe.model.stage import configure_process
from swarmpipe.protocol.audit_messages import AuditAssignment, AuditReport
from swarmpipe.protocol.contact import COORDINATORS
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.referee_messages import (
    CandidateTile,
    Evaluation,
    GetRefereeStatus,
    PathLosses,
    RefereeReport,
    RefereeStarted,
    RefereeStatus,
    RiskScores,
    StoreCandidate,
)
from swarmpipe.referee.candidates import CandidateStore
from swarmpipe.referee.convictions import ConvictionStore
from swarmpipe.referee.evaluation import Evaluator
from swarmpipe.referee.heldout import HeldoutMeter, compute_idle_s, create_evaluation
from swarmpipe.referee.metrics import MetricsWriter
from swarmpipe.referee.path_scores import ALARM_SCORE
from swarmpipe.referee.repair import StageRepair
from swarmpipe.referee.scoring import Scorer
from swarmpipe.referee.stages import CACHE_DIRECTORY_NAME, AccountedThread, StageCopy
from swarmpipe.referee.storage import StageCache
from swarmpipe.referee.verdicts import VerdictService
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.divergence import is_loss_elevated
from swarmpipe.runlog.entries import Entry, StageRecord
from swarmpipe.runlog.follower import LogFollower
from swarmpipe.runlog.lab_directories import ARCHIVE_FILE_NAME, LabDirectory
from swarmpipe.runlog.messages import AddReferee, GetDiskSpace, OperateReply, ReportLoss
from swarmpipe.runlog.referees import RefereeMonitor, list_referees
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, TaskSet
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import lock_directory
from swarmpipe.store.gateway import GatewayStore
from swarmpipe.transport.endpoint import Connection, Endpoint
from swarmpipe.transport.link import Link
from swarmpipe.verification.materials import MissingWeightsError

POLL_INTERVAL_S = 0.5
MAX_LOG_AGE_S = 8.0  # beyond it, the other referees take over
USAGE_INTERVAL_S = 5.0
MAX_CONNECTIONS = 4096


@dataclass(frozen=True)
class RefereeSettings:
    directory: Path
    listen_host: str = "0.0.0.0"
    dataset: str | None = None  # replaces the location in run.json; it must include the held-out splits
    thread_count: int = 1
    device: str = "cpu"  # of replays
    retained_steps: int | None = None  # in the cache; None keeps two snapshot intervals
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
        self._node_id = self.lab.credentials.peer.node_id
        self._changes = Notifier()
        self._follower = LogFollower(self.lab.description.coordinators, self._changes, POLL_INTERVAL_S, MAX_LOG_AGE_S)

    def get_log_error(self) -> str:
        """Return the error of the latest failed read of the log, or "" if this referee's copy is current."""
        return "" if self._follower.is_current else self._follower.error

    async def run(self) -> None:
        """Serve until cancelled."""
        settings, description = self.settings, self.lab.description
        with (
            lock_directory(settings.directory),
            contextlib.closing(Archive(settings.directory / ARCHIVE_FILE_NAME)) as archive,
        ):
            configure_process(settings.thread_count)
            verify_kernels()
            self._card = open_card(settings.device)
            self._dataset = Dataset.open(settings.dataset or description.dataset, settings.directory / "dataset-cache")
            self.events = EventLog(settings.directory, settings.is_verbose)
            self.events.node_id = self._node_id
            self.endpoint = Endpoint(self.lab.credentials, link=self.link, max_connections=MAX_CONNECTIONS)
            self.store = GatewayStore(self.endpoint, description.coordinators[::-1])  # the first is usually the leader
            self._client = CoordinatorClient(self.endpoint, description.coordinators)
            self._metrics = MetricsWriter(settings.directory) if settings.writes_tensorboard else None
            self._tasks = TaskSet()
            # Verdicts have a thread of their own, so that neither scoring nor evaluation delays them.
            threads = [AccountedThread(self._cpu_seconds) for _ in range(3)]
            try:
                self._tasks.spawn_service(self._serve(archive, *threads))
                self._tasks.spawn_service(self.endpoint.watch_handlers())
                await self._tasks.run()
            finally:
                self._emit_usage()
                for thread in threads:
                    thread.stop()
                await self.endpoint.close()

    async def _serve(
        self, archive: Archive, verdicts: AccountedThread, scoring: AccountedThread, evaluation: AccountedThread
    ) -> None:
        settings, endpoint = self.settings, self.endpoint
        self._replica = await self._follower.open_replica(archive, endpoint, self.store)
        self._replica.listeners.append(self._handle_entry)
        await endpoint.listen(settings.listen_host, self.lab.get_own_contact().port)
        self.events.emit("started")
        self._tasks.spawn_service(self._follower.run())
        await self._changes.wait_until(lambda: self._replica.state)
        assert self._replica.state is not None
        self._state = state = self._replica.state
        if state.dataset_digest != self._dataset.digest:
            raise UserError("the referee's dataset is not the one that the run was created with")
        await self._changes.wait_until(lambda: self._follower.is_current)
        self.lab.check_secret(state.backups.grant_keys)
        await self._join_referees()
        self._monitor = monitor = RefereeMonitor(endpoint, self.lab.description, state, self._handle_referee_change)
        cache_directory, cached_steps = settings.directory / CACHE_DIRECTORY_NAME, settings.retained_steps or 0
        self._stages = [
            StageCopy(self.store, archive, state, cache_directory, index, cached_steps, self._changes)
            for index in range(len(state.stages))
        ]
        self._convictions = convictions = ConvictionStore(
            self.store, state, self._stages, self._client, self.events, self._changes
        )
        self._tasks.spawn_service(convictions.scan_verdicts())
        await self._changes.wait_until(lambda: convictions.is_loaded)  # A stored verdict precedes the next commit.
        grant_public_key = self.lab.load_secret().grant_signer.public_key
        self._service = VerdictService(
            settings.directory,
            state,
            convictions,
            self._stages,
            self._client,
            grant_public_key,
            verdicts,
            self.events,
            self._changes,
            self._card,
        )
        coordinators = self.lab.description.coordinators
        repairs = [StageRepair(self.store, state, stage, endpoint, coordinators, self.events) for stage in self._stages]
        cache = StageCache(state, repairs, endpoint, coordinators, monitor, self.events, self._changes)
        cache.start_services(self._tasks)
        self._candidates = CandidateStore(self.store, repairs, endpoint, self._tasks, self.events)
        threads = {"report": evaluation, "scoring": scoring}
        mixture = Mixture(
            self._dataset,
            state.config,
            state.data_phases,
            settings.directory / "dataset-cache",
            self.lab.create_keyring(),
        )
        self._evaluator = Evaluator(
            endpoint, monitor, state.get_config, self._stages, mixture.open_dataset, threads, mixture.get_location_key
        )
        self._scorer = Scorer(state.get_config, self._stages, self._evaluator, scoring)
        endpoint.register(AuditAssignment, self._handle_task, COORDINATORS)
        endpoint.register(StoreCandidate, self._handle_candidate, COORDINATORS)
        endpoint.register(CandidateTile, self._candidates.handle_tile, COORDINATORS)
        endpoint.register(PathLosses, self._handle_losses, COORDINATORS)
        endpoint.register(GetDiskSpace, lambda *_: self.lab.read_disk_space(), COORDINATORS)
        endpoint.register(GetRefereeStatus, self._create_status, ["coordinator", "referee"])
        for contact in state.list_supervisor_contacts(self.lab.description.coordinators).values():
            endpoint.send(contact, RefereeStarted())
        self._tasks.spawn_service(monitor.run())
        self._tasks.spawn_service(convictions.resend_flags())
        self._tasks.spawn_service(convictions.repeat_delays())
        self._tasks.spawn_service(self._evaluate_steps())
        self._tasks.spawn_service(self._score_steps())
        while True:
            await asyncio.sleep(USAGE_INTERVAL_S)
            self._emit_usage()

    def _handle_entry(self, entry: Entry, records: Sequence[StageRecord]) -> None:
        assert self._replica.state is not None
        if self._metrics:
            self._metrics.write_entry(self._replica.state, entry)

    def _handle_referee_change(self, node_id: int) -> None:
        self.events.emit("referee_changed", referee_id=node_id, is_available=node_id in self._monitor.statuses)
        self._convictions.scan_requests.notify()
        self._changes.notify()

    def _handle_task(self, connection: Connection, assignment: AuditAssignment) -> None:
        """A task that a new supervisor assigns again is not repeated. Its verdict goes to that supervisor."""
        key, coordinators = (assignment.task_id, encode(assignment.task)), self.lab.description.coordinators
        is_running = key in self._task_supervisors
        self._task_supervisors[key] = connection.peer.node_id

        async def verify_and_report() -> None:
            try:
                with contextlib.suppress(OSError):  # The supervisor retries.
                    verdict = await self._service.verify_assignment(assignment)
                    report = AuditReport(assignment.task_id, assignment.stage_index, verdict)
                    if contact := self._state.list_supervisor_contacts(coordinators).get(self._task_supervisors[key]):
                        self.endpoint.send(contact, report)
            finally:
                del self._task_supervisors[key]

        if self._state.entry_count < assignment.entry_count:
            self._follower.request_read()
        if not is_running:
            self._tasks.spawn(verify_and_report())

    def _handle_candidate(self, connection: Connection, request: StoreCandidate) -> None:
        if request.candidate.step > self._state.next_step:
            self._follower.request_read()
        self._candidates.handle_request(connection, request)

    def _handle_losses(self, connection: Connection, message: PathLosses) -> None:
        self._scorer.add_losses(message.samples)
        if self.events.is_verbose:
            samples = [(item.path.hex(), item.loss, item.probe_index, item.lease_step) for item in message.samples]
            self.events.emit("path_losses", samples=samples)

    def _create_status(self, connection: Connection, message: GetRefereeStatus) -> RefereeStatus:
        if not self._follower.is_current:
            raise UnavailableError("this referee cannot follow the log")
        steps = {index: stage.step for index, stage in enumerate(self._stages) if stage.step >= 0}
        dataset_error = self._evaluator.dataset_errors.get((0, "report"), "")
        failed_indices = frozenset(index for index, stage in enumerate(self._stages) if stage.error)
        return RefereeStatus(steps, len(self._task_supervisors), dataset_error, failed_indices)

    def _is_lead(self) -> bool:
        """Return whether this is the first available referee, which drives the evaluation and computes the scores."""
        node_ids = [contact.node_id for contact in self._monitor.referees]
        return next((i for i in node_ids if i == self._node_id or i in self._monitor.statuses), 0) == self._node_id

    async def _join_referees(self) -> None:
        """A referee that `admin add-referee` created, or that was removed, enters the log when it starts."""
        description, contact = self.lab.description, self.lab.get_own_contact()
        if contact not in list_referees(description, self._state):
            if rejection := (await self._client.call(AddReferee(contact), OperateReply, math.inf)).rejection:
                raise UserError(f"this referee cannot join the run: {rejection}")
            await self._changes.wait_until(lambda: contact in list_referees(description, self._state))

    async def _wait_for_step(self, min_step: int) -> int:
        """Return the latest step that every stage holds, once it reaches min_step and this referee is the lead."""
        await self._changes.wait_until(lambda: self._is_lead() and self._evaluator.get_latest_step() >= min_step)
        return self._evaluator.get_latest_step()

    async def _evaluate_steps(self) -> None:
        """Evaluate the latest step, idling in between. Steps are skipped when they come faster."""
        state, step = self._state, -1
        meter = HeldoutMeter(state, self._evaluator, self.events.emit)

        def get_busy_time() -> float:
            return time.monotonic() - self._evaluator.reader.overdue_s

        while True:
            step = await self._wait_for_step(step + 1)
            start_time, evaluation = get_busy_time(), create_evaluation(state, step)
            if not (report := await self._measure_step(meter, evaluation)):
                step -= 1  # a finished or paused run saves no later one
                await asyncio.sleep(POLL_INTERVAL_S)
                continue
            self.events.emit("heldout_loss", step=step, loss=(loss := report.datasets[0].loss))
            self._send_report()
            self._tasks.spawn(self._client.call(report, type(None), math.inf))
            if self._metrics:
                has_parent = step > 0 and step not in state.rollbacks
                count = state.get_config(0).pipeline.microbatch_size
                evaluation = replace(evaluation, sequence_count=count, has_parent=has_parent)
                with contextlib.suppress(MissingWeightsError):
                    self._metrics.write_scalars(step, await self._evaluator.measure_norms(evaluation))
            if not is_loss_elevated(state, loss):  # otherwise the next losses decide whether the run pauses
                idle_s = compute_idle_s(get_busy_time() - start_time)
                await self._changes.wait_until(lambda: state.has_training_ended, idle_s)

    async def _measure_step(self, meter: HeldoutMeter, evaluation: Evaluation) -> ReportLoss | None:
        """Return None if evaluation fails, or if heldout_token_count changes before it completes."""
        state = self._state
        token_count = state.config.verification.heldout_token_count
        task = self._tasks.spawn(meter.measure_step(evaluation))
        task.add_done_callback(lambda _: self._changes.notify())
        await self._changes.wait_until(
            lambda: task.done() or state.config.verification.heldout_token_count != token_count
        )
        return None if task.cancel() else task.result()

    async def _score_steps(self) -> None:
        step, scorer = 0, self._scorer
        while self._state.config.verification.probe_rate:
            step = await self._wait_for_step(step + 1)
            self._path_scores = await scorer.score_paths(step)
            alarms = {node_id: score for node_id, score in self._path_scores.items() if score >= ALARM_SCORE}
            self.events.emit_verbose("scores", step=step, alarms=alarms, paths=self._path_scores)
            risks: list[dict[int, float]] = [{} for _ in self._stages]
            for node_id in alarms.keys() & self._state.nodes.keys():
                risks[self._state.nodes[node_id].stage_index][node_id] = alarms[node_id]
            for stage_index, scores in enumerate(risks):
                if contact := self._state.find_supervisor(stage_index, self.lab.description.coordinators):
                    self.endpoint.send(contact, RiskScores(stage_index, scores))
            self._send_report()

    def _send_report(self) -> None:
        report = RefereeReport(self._path_scores)
        for contact in self.lab.description.coordinators:
            self.endpoint.send(contact, report)

    def _emit_usage(self) -> None:
        compute_s = {kind: round(seconds, 3) for kind, seconds in self._cpu_seconds.copy().items()}
        self.events.emit(
            "usage",
            compute_s=compute_s,
            task_count=len(self._task_supervisors),
            sent_bytes=dict(self.endpoint.sent_bytes),
        )
