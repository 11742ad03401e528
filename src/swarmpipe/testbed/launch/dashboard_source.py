"""The launcher serves the dashboard itself, so that its address outlasts the faults of any coordinator."""

import asyncio
import contextlib
import math
import time
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from swarmpipe.dashboard.collector import create_status
from swarmpipe.dashboard.observations import Observations
from swarmpipe.dashboard.status import AccountMatches, FindAccounts, GetStatus, RunStatus
from swarmpipe.ledger.statements import require_state
from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.runs import locate_run
from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.errors import UserError
from swarmpipe.transport.endpoint import Endpoint

PAGE_POLL_S = 2.5  # dashboard.js polls every 2 s


class RemoteStatusSource:
    def __init__(self, endpoint: Endpoint, coordinators: Sequence[Contact], directory: Path) -> None:
        self._directory = directory
        self._client = AdminClient(endpoint, coordinators)
        self._final_status: RunStatus | None = None
        self._request_time = -math.inf

    async def announce_end(self) -> None:
        """Give an open page the time to load the final figures of the stored run, so that it reports no outage."""
        if time.monotonic() < self._request_time + 2 * PAGE_POLL_S:
            with contextlib.suppress(UserError):  # another machine has the log
                self._final_status = await asyncio.to_thread(self._read_final_status)
            await asyncio.sleep(PAGE_POLL_S)

    def _read_final_status(self) -> RunStatus:
        with contextlib.closing(locate_run(str(self._directory)).open_stored_archive()) as archive:
            status = create_status(require_state(archive), Observations(unix_time=time.time()))
        return replace(status, phase="finished", has_ended=True, notice="the run ended", goodput_tokens_per_s=0.0)

    async def fetch_status(self) -> RunStatus:
        self._request_time = time.monotonic()
        return self._final_status or await self._client.query(GetStatus(), RunStatus)

    async def find_accounts(self, query: str) -> AccountMatches:
        return await self._client.query(FindAccounts(query), AccountMatches)
