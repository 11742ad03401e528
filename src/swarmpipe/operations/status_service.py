"""Reports the status of the run from inside a coordinator, to the operator's commands and to the dashboard."""

import asyncio
import contextlib
import time

from swarmpipe.coordinator.process import Coordinator
from swarmpipe.dashboard.accounts import find_accounts
from swarmpipe.dashboard.collector import StatusCollector
from swarmpipe.dashboard.observations import Observations
from swarmpipe.dashboard.status import AccountMatches, RunStatus
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import GetRefereeStatus, RefereeReport, RefereeStatus
from swarmpipe.runlog.referees import list_referees
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.endpoint import Connection

POLL_INTERVAL_S = 2.0
MAX_LOG_AGE_S = 4.0  # the coordinator reads the log several times a second
STATUS_CACHE_S = 0.5  # bounds the share of the event loop that dashboard clients can take


class StatusService:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._collector = StatusCollector()
        self._cached_status: tuple[float, RunStatus] | None = None
        self._path_scores: dict[int, float] = {}
        self._is_serving = False
        self._running_time = time.monotonic()
        self._referee_times: dict[Contact, float] = {}  # of the latest answer

    async def run(self) -> None:
        coordinator = self._coordinator
        coordinator.endpoint.register(RefereeReport, self._handle_report, ["referee"])
        self._is_serving, self._running_time = True, time.monotonic()
        while True:
            if coordinator.log_error or (coordinator.state.stop_reason and not coordinator.state.rollback):
                self._running_time = time.monotonic()
            await asyncio.gather(
                *map(self._poll_referee, list_referees(coordinator.lab.description, coordinator.state))
            )
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _poll_referee(self, contact: Contact) -> None:
        self._referee_times.setdefault(contact, time.monotonic())
        with contextlib.suppress(UnavailableError):
            await self._coordinator.endpoint.call(contact, GetRefereeStatus(), RefereeStatus, POLL_INTERVAL_S)
            self._referee_times[contact] = time.monotonic()

    def create_status(self, log_error: str = "") -> RunStatus:
        """log_error is the reason for which the caller could not read the log."""
        self._require_state()
        coordinator, now = self._coordinator, time.monotonic()
        reasons = coordinator.get_pause_reasons()
        if (log_age_s := now - coordinator.log_read_time) > MAX_LOG_AGE_S and not log_error:
            log_error = coordinator.log_error or f"it has not read the log for {log_age_s:.0f} s"
        observations = Observations(
            unix_time=time.time(),
            is_live=True,
            coordinators=coordinator.lab.description.coordinators,
            live_indices=coordinator.live_indices,
            stage_statuses=coordinator.stage_statuses,
            path_scores=self._path_scores,
            pause_reasons=[*reasons, log_error] if log_error and not coordinator.log_error else reasons,
            log_error=log_error,
            referee_silences_s={contact: now - answer_time for contact, answer_time in self._referee_times.items()},
            running_s=now - self._running_time,
        )
        return self._collector.create_status(coordinator.state, observations)

    async def fetch_status(self) -> RunStatus:
        if self._cached_status is None or time.monotonic() - self._cached_status[0] > STATUS_CACHE_S:
            self._cached_status = time.monotonic(), self.create_status()
        return self._cached_status[1]

    async def find_accounts(self, query: str) -> AccountMatches:
        self._require_state()
        return find_accounts(self._coordinator.state, self._coordinator.stage_statuses, query)

    def _require_state(self) -> None:
        if not self._is_serving:
            reason = self._coordinator.log_error or "with several, check that etcd has a quorum"
            raise UnavailableError(f"the coordinator has not read the log yet; {reason}")

    def _handle_report(self, connection: Connection, report: RefereeReport) -> None:
        self._path_scores = report.path_scores
