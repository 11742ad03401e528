"""Reports the status of the run from inside a coordinator, to the operator's commands and to the dashboard."""

import asyncio
import contextlib
import functools
import math
import time
from collections import Counter

from msgspec.structs import replace

from swarmpipe.config.lab import LabSettings
from swarmpipe.coordinator.process import Coordinator
from swarmpipe.dashboard.collector import create_status
from swarmpipe.dashboard.observations import Observations
from swarmpipe.dashboard.status import DiskRow, MachineCosts, RunStatus
from swarmpipe.data.locations import LocationKeyring
from swarmpipe.operations.messages import GetLabSettings, SealLabSettings
from swarmpipe.protocol.contact import COORDINATORS, FIRST_COORDINATOR_ID, REFEREE_IDS, Contact
from swarmpipe.protocol.referee_messages import GetRefereeStatus, RefereeReport, RefereeStatus
from swarmpipe.runlog.entries import LabSettingsChanged
from swarmpipe.runlog.lab_directories import get_referee_name
from swarmpipe.runlog.messages import GetDiskSpace
from swarmpipe.runlog.referees import list_referees
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.runtime.timeouts import LAB_TIMEOUT_S
from swarmpipe.storage.etcd_client import EtcdClient
from swarmpipe.store.messages import GetReleaseFault, GetStateFault, GetStoreFault
from swarmpipe.transport.endpoint import Connection

POLL_INTERVAL_S = 2.0
FAILURE_SCORE = 6  # three failed polls in a row
REFEREE_START_S = 20.0  # added to the silence that is allowed before its first answer, until step 0 is saved
MAX_LOG_AGE_S = 4.0  # the coordinator reads the log several times a second
STATUS_CACHE_S = 0.5  # bounds the share of the event loop that dashboard clients can take


class StatusService:
    def __init__(self, coordinator: Coordinator) -> None:
        self.machine_costs: MachineCosts | None = None
        self._coordinator = coordinator
        self._cached_status: tuple[tuple[int, str], float, RunStatus] | None = None
        self._path_scores: dict[int, float] = {}
        self._is_serving = False
        self._running_time, self._unpaused_time = time.monotonic(), -math.inf
        self._referee_times: dict[Contact, float] = {}  # of the latest answer
        self._heldout_errors: dict[Contact, str] = {}  # likewise
        self._task_counts: dict[Contact, int] = {}  # of the referees that answer
        self._disks: dict[str, DiskRow] = {}
        self._store_faults: dict[int, str] = {}  # by coordinator index
        self._release_fault = self._state_fault = ""
        self._failure_scores: Counter[str | int] = Counter()  # by etcd endpoint, and by unlinked coordinator

    async def run(self) -> None:
        coordinator = self._coordinator
        coordinator.endpoint.register(RefereeReport, self._handle_report, ["referee"])
        coordinator.endpoint.register(GetDiskSpace, lambda *_: coordinator.lab.read_disk_space(), COORDINATORS)
        coordinator.endpoint.register(GetLabSettings, lambda *_: self._read_lab_settings(), ["admin"])
        coordinator.endpoint.register(SealLabSettings, lambda _, m: self.seal_lab_settings(m.settings), ["admin"])
        self._is_serving, self._running_time = True, time.monotonic()
        tasks = TaskSet()
        for coroutine in (self._poll_lab(), *map(self._poll_etcd_member, coordinator.settings.etcd_endpoints)):
            tasks.spawn_service(coroutine)
        await tasks.run()

    def get_lab_settings(self) -> LabSettings:
        """A restored lab has another secret, so it uses the alert_webhook of its run file."""
        state, initial_settings = self._coordinator.state, self._coordinator.lab.description.settings
        settings = state.lab_settings or initial_settings
        if not state.sealed_webhook:
            return settings
        url = self._keyring.unseal_url(state.sealed_webhook)
        return replace(settings, alert_webhook=url or initial_settings.alert_webhook)

    def seal_lab_settings(self, settings: LabSettings) -> LabSettingsChanged:
        """Every backup has the log, and the webhook's URL is its password."""
        sealed_url = self._keyring.seal_url(settings.alert_webhook) if settings.alert_webhook else b""
        return LabSettingsChanged(replace(settings, alert_webhook=""), self._coordinator.get_unix_time(), sealed_url)

    @functools.cached_property
    def _keyring(self) -> LocationKeyring:
        return self._coordinator.lab.create_keyring()

    async def _read_lab_settings(self) -> LabSettings:
        await self._coordinator.log.catch_up()
        return self.get_lab_settings()

    async def _poll_lab(self) -> None:
        """Only the first loss of the log after a save delays the alerts, or repeated ones would hide a stall."""
        coordinator, recovery_step, is_recovering = self._coordinator, -math.inf, False
        while True:
            if is_recovering and not coordinator.log_error:
                recovery_step = coordinator.state.step
            if is_recovering := bool(coordinator.log_error) and coordinator.state.step > recovery_step:
                self._running_time = time.monotonic()
            if coordinator.state.stop_reason and not coordinator.state.rollback:
                self._unpaused_time = time.monotonic()
            contacts = coordinator.lab.description.coordinators
            referees = list_referees(coordinator.lab.description, coordinator.state)
            self._forget_removed_referees(referees)
            await asyncio.gather(
                *map(self._poll_referee, referees),
                self._poll_release(),
                *(self._poll_store(index, contact) for index, contact in enumerate(contacts)),
                *(self._poll_disk(f"coordinator-{index}", contact) for index, contact in enumerate(contacts)),
                *(self._poll_disk(get_referee_name(REFEREE_IDS.index(item.node_id)), item) for item in referees),
            )
            for index in range(len(contacts)):
                self._record_result(index, index in coordinator.list_unlinked_indices())
            await asyncio.sleep(POLL_INTERVAL_S)

    def _forget_removed_referees(self, referees: list[Contact]) -> None:
        for contact in self._referee_times.keys() - set(referees):
            for table in (self._referee_times, self._heldout_errors, self._task_counts):
                table.pop(contact, None)
            self._disks.pop(get_referee_name(REFEREE_IDS.index(contact.node_id)), None)

    def _record_result(self, key: str | int, has_failed: bool) -> None:
        """A failure outweighs a success, so that a member in a crash loop counts as failed."""
        score = self._failure_scores[key] + (2 if has_failed else -1)
        self._failure_scores[key] = min(max(0, score), FAILURE_SCORE + 2)

    async def _poll_referee(self, contact: Contact) -> None:
        start_s = REFEREE_START_S if self._coordinator.state.step < 0 else 0.0
        self._referee_times.setdefault(contact, time.monotonic() + start_s)
        try:
            status = await self._coordinator.endpoint.call(contact, GetRefereeStatus(), RefereeStatus, POLL_INTERVAL_S)
            self._referee_times[contact], self._task_counts[contact] = time.monotonic(), status.task_count
            self._heldout_errors[contact] = status.dataset_error
        except UnavailableError:
            self._task_counts.pop(contact, None)

    async def _poll_etcd_member(self, url: str) -> None:
        """A slow answer is no failure. A silence of LAB_TIMEOUT_S counts like the polls that fit into it."""
        async with contextlib.AsyncExitStack() as stack:
            client = EtcdClient([url], self._coordinator.settings.etcd_tls)
            stack.push_async_callback(client.close)
            while True:
                previous_count = client.failure_count
                try:
                    await client.call("kv/range", {"key": b"health"}, LAB_TIMEOUT_S)
                except UnavailableError:
                    self._failure_scores[url] = FAILURE_SCORE + 2
                else:
                    self._record_result(url, client.failure_count > previous_count)
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _poll_disk(self, name: str, contact: Contact) -> None:
        coordinator = self._coordinator
        try:
            if contact == coordinator.lab.get_own_contact():
                sizes = coordinator.lab.read_disk_space()
            else:
                sizes = await coordinator.endpoint.call(contact, GetDiskSpace(), tuple[int, int], POLL_INTERVAL_S)
            self._disks[name] = DiskRow(name, *sizes)
        except (UnavailableError, OSError):
            self._disks.pop(name, None)

    async def _poll_store(self, index: int, contact: Contact) -> None:
        coordinator, fault = self._coordinator, ""
        if coordinator.store_node and index == coordinator.index:
            fault = coordinator.store_node.describe_fault()
        elif coordinator.store_node:
            with contextlib.suppress(UnavailableError):  # which another alert reports
                fault = await coordinator.endpoint.call(contact, GetStoreFault(), str, POLL_INTERVAL_S)
        self._store_faults[index] = fault

    async def _poll_release(self) -> None:
        coordinator = self._coordinator
        contacts, index = coordinator.lab.description.coordinators, coordinator.state.leader_index
        if index == coordinator.index:
            self._release_fault, self._state_fault = coordinator.get_release_fault(), coordinator.get_state_fault()
        elif index in range(len(contacts)):
            with contextlib.suppress(UnavailableError):  # which another alert reports
                leader, endpoint = contacts[index], coordinator.endpoint
                self._release_fault = await endpoint.call(leader, GetReleaseFault(), str, POLL_INTERVAL_S)
                self._state_fault = await endpoint.call(leader, GetStateFault(), str, POLL_INTERVAL_S)

    def list_silent_referees(self) -> list[Contact]:
        return [contact for contact in self._referee_times if contact not in self._task_counts]

    def create_status(self, log_error: str = "") -> RunStatus:
        """The caller must have just read the log, or pass as log_error why it could not."""
        self.require_state()
        coordinator, now = self._coordinator, time.monotonic()
        reasons = coordinator.get_pause_reasons()
        is_log_lost = bool(coordinator.log_error) or now - coordinator.log_read_time > MAX_LOG_AGE_S
        state, unix_time = coordinator.state, coordinator.get_unix_time()
        failed = [key for key, score in self._failure_scores.items() if score >= FAILURE_SCORE]
        supervisors = state.list_supervisor_contacts(coordinator.lab.description.coordinators)
        unreachable_ids = {FIRST_COORDINATOR_ID + index for _, index in coordinator.failed_assignments}
        min_status_time = now - max(MAX_LOG_AGE_S, state.config.membership.heartbeat_timeout_s)
        current_indices = {index for index, arrival in coordinator.status_times.items() if arrival > min_status_time}
        observations = Observations(
            unix_time=unix_time,
            is_live=True,
            lab_settings=self.get_lab_settings(),
            machine_costs=self.machine_costs,
            coordinators=coordinator.lab.description.coordinators,
            live_indices=coordinator.live_indices,
            stage_statuses=coordinator.stage_statuses,
            path_scores=self._path_scores,
            pause_reasons=[*reasons, log_error] if log_error and not coordinator.log_error else reasons,
            log_error=(coordinator.log_error or log_error) if is_log_lost else "",
            is_log_unconfirmed=bool(log_error or coordinator.log.find_missing_witness()),
            referee_silences_s={contact: now - answer_time for contact, answer_time in self._referee_times.items()},
            stale_stage_indices=set(range(len(state.stages))) - current_indices,
            heldout_errors={contact: error for contact, error in self._heldout_errors.items() if error},
            referee_task_count=sum(self._task_counts.values()),
            disks=[disk for _, disk in sorted(self._disks.items())],
            store_faults={index: fault for index, fault in sorted(self._store_faults.items()) if fault},
            release_fault=self._release_fault,
            state_fault=self._state_fault,
            record_loss=coordinator.replica.archive.pending_loss,
            failed_etcd_endpoints=[key for key in failed if isinstance(key, str)],
            unlinked_indices=[key for key in failed if isinstance(key, int)],
            unreachable_supervisors=[contact for node_id, contact in supervisors.items() if node_id in unreachable_ids],
            clock_error_s=time.time() - unix_time,
            running_s=now - self._running_time,
            unpaused_s=now - self._unpaused_time,
        )
        return create_status(coordinator.state, observations)

    def get_cached_status(self, log_error: str) -> RunStatus:
        """Like create_status, but only the observations outside the log may be up to STATUS_CACHE_S old."""
        key, cached = (self._coordinator.state.entry_count, log_error), self._cached_status
        if cached is None or cached[0] != key or time.monotonic() - cached[1] > STATUS_CACHE_S:
            cached = self._cached_status = key, time.monotonic(), self.create_status(log_error)
        return cached[2]

    def require_state(self) -> None:
        if not self._is_serving:
            reason = self._coordinator.log_error or "with several, check that etcd has a quorum"
            raise UnavailableError(f"the coordinator has not read the log yet; {reason}")

    def _handle_report(self, connection: Connection, report: RefereeReport) -> None:
        self._path_scores = report.path_scores
