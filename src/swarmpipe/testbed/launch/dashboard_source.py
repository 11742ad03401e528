"""The launcher serves the dashboard itself, so that its address outlasts the faults of any coordinator."""

from collections.abc import Sequence

from swarmpipe.dashboard.status import AccountMatches, FindAccounts, GetStatus, RunStatus
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.transport.endpoint import Endpoint


class RemoteStatusSource:
    def __init__(self, endpoint: Endpoint, coordinators: Sequence[Contact]) -> None:
        self._client = CoordinatorClient(endpoint, coordinators)

    async def fetch_status(self) -> RunStatus:
        return await self._client.call(GetStatus(), RunStatus, timeout_s=0)

    async def find_accounts(self, query: str) -> AccountMatches:
        return await self._client.call(FindAccounts(query), AccountMatches, timeout_s=0)
