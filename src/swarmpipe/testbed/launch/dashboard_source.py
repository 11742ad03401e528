"""The launcher serves the dashboard itself, so that its address outlasts the faults of any coordinator."""

import asyncio
import contextlib
import math
import time
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from swarmpipe.dashboard.accounts import find_accounts
from swarmpipe.dashboard.collector import create_status
from swarmpipe.dashboard.observations import Observations
from swarmpipe.dashboard.status import AccountMatches, FindAccounts, GetStatus, RunStatus
from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.runs import locate_run
from swarmpipe.protocol.contact import Contact
from swarmpipe.reports.statements import require_state
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.results.weights import record_final_loss
from swarmpipe.transport.endpoint import Endpoint

PAGE_POLL_S = 2.5  # dashboard.js polls every 2 s


class RemoteStatusSource:
    def __init__(self, endpoint: Endpoint, coordinators: Sequence[Contact], directory: Path) -> None:
        self._directory = directory
        self._client = AdminClient(endpoint, coordinators)
        self.scenario_times: tuple[float, float] | None = None  # the Unix times of step 0 and of the end of duration_s
        self._final_state: RunState | None = None
        self._request_time = -math.inf

    async def announce_end(self) -> None:
        """Give an open page the time to load the final figures of the stored run, so that it reports no outage."""
        if time.monotonic() < self._request_time + 2 * PAGE_POLL_S:
            with contextlib.suppress(UserError):  # another machine has the log
                self._final_state = await asyncio.to_thread(self._read_final_state)
                if not (task := asyncio.current_task()) or not task.cancelling():  # An interrupted run has no report.
                    await self._add_final_loss(self._final_state)
            await asyncio.sleep(PAGE_POLL_S)

    async def _add_final_loss(self, state: RunState) -> None:
        """The referees stop before they evaluate the last step, so the page gets the loss that the report has."""
        histories = [stage.history for stage in state.stages]
        point = await asyncio.to_thread(record_final_loss, self._directory, state.config, histories)
        if point and point.step > state.evaluated_step:
            state.progress.add_loss(point, state.baseline_step)

    def _read_final_state(self) -> RunState:
        with contextlib.closing(locate_run(str(self._directory)).open_stored_archive()) as archive:
            return require_state(archive)

    async def fetch_status(self) -> RunStatus:
        self._request_time = time.monotonic()
        if state := self._final_state:
            stop_notice = f"the swarm has stopped at step {state.step}; `swarmpipe local --resume` continues it"
            notice = "the run ended" if state.phase == "finished" else stop_notice
            status = create_status(state, Observations(unix_time=time.time()))
            return replace(status, is_final=True, notice=notice, goodput_tokens_per_s=0.0)
        status = await self._client.query(GetStatus(), RunStatus)
        if status.progress is None and self.scenario_times and not status.has_ended:
            start_time, end_time = self.scenario_times
            progress = min(1.0, (time.time() - start_time) / (end_time - start_time))
            expected_time = None if status.is_paused else max(end_time, status.unix_time)
            return replace(status, progress=progress, estimated_end_unix_time=expected_time)
        return status

    async def find_accounts(self, query: str) -> AccountMatches:
        if self._final_state:
            return await find_accounts(self._final_state, {}, query)
        return await self._client.query(FindAccounts(query), AccountMatches)
