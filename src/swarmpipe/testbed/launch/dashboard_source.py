"""The launcher serves the dashboard itself, so that its address outlasts the faults of any coordinator."""

import asyncio
import math
import time
from collections.abc import Sequence

from msgspec.structs import replace

from swarmpipe.dashboard.status import AccountMatches, FindAccounts, GetStatus, RunStatus
from swarmpipe.operations.client import AdminClient
from swarmpipe.protocol.contact import Contact
from swarmpipe.transport.endpoint import Endpoint

PAGE_POLL_S = 2.5  # dashboard.js polls every 2 s


class RemoteStatusSource:
    def __init__(self, endpoint: Endpoint, coordinators: Sequence[Contact]) -> None:
        self._client = AdminClient(endpoint, coordinators)
        self._latest: RunStatus | None = None
        self._request_time = -math.inf
        self._has_ended = False

    async def announce_end(self) -> None:
        """Give an open page the time to learn that the run has ended, so that it reports no outage."""
        self._has_ended = True
        if time.monotonic() < self._request_time + 2 * PAGE_POLL_S:
            await asyncio.sleep(PAGE_POLL_S)

    async def fetch_status(self) -> RunStatus:
        self._request_time = time.monotonic()
        if self._has_ended and self._latest:
            fields = {"alerts": [], "notice": "the run ended", "goodput_tokens_per_s": 0.0, "is_current": False}
            end_time = self._latest.unix_time if self._latest.total_steps else None
            return replace(self._latest, phase="finished", has_ended=True, estimated_end_unix_time=end_time, **fields)
        self._latest = await self._client.query(GetStatus(), RunStatus)
        return self._latest

    async def find_accounts(self, query: str) -> AccountMatches:
        return await self._client.query(FindAccounts(query), AccountMatches)
