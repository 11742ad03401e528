"""The operator's authenticated connection to a live run."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from swarmpipe.operations.messages import GetSettings, RunSettings
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.entries import OperatorEntry
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import CountEntries
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S
from swarmpipe.store.gateway import GatewayStore
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.transport.hedging import call_first_available

T = TypeVar("T")

COMMIT_TIMEOUT_S = 60.0
START_TIMEOUT_S = 20.0
START_POLL_INTERVAL_S = 0.5


@dataclass(frozen=True)
class LiveRun:
    admin: LabDirectory
    coordinators: Sequence[Contact]

    @asynccontextmanager
    async def connect(self) -> AsyncIterator["AdminClient"]:
        endpoint = Endpoint(self.admin.credentials)
        try:
            yield AdminClient(endpoint, self.coordinators)
        finally:
            await endpoint.close()

    def execute(self, operation: Callable[["AdminClient"], Awaitable[T]]) -> T:
        async def run_operation() -> T:
            async with self.connect() as client:
                return await operation(client)

        return run_event_loop(run_operation())


class AdminClient(CoordinatorClient):
    def __init__(self, endpoint: Endpoint, contacts: Sequence[Contact]) -> None:
        super().__init__(endpoint, contacts)
        self.store = GatewayStore(endpoint, contacts)

    async def query(self, message: msgspec.Struct, reply_type: type[T]) -> T:
        """Return the first coordinator's answer to a read-only request."""
        return await call_first_available(
            self.contacts, lambda contact: self.endpoint.call(contact, message, reply_type, REQUEST_TIMEOUT_S)
        )

    async def wait_for_start(self) -> None:
        """Wait for a lab that a script has just started. If it is down, the command is known to have no effect."""
        deadline = time.monotonic() + START_TIMEOUT_S
        while time.monotonic() < deadline:
            with suppress(UnavailableError):
                await self.query(CountEntries(), int)
                return
            await asyncio.sleep(START_POLL_INTERVAL_S)
        await self.query(CountEntries(), int)

    async def fetch_referees(self) -> list[Contact]:
        return (await self.query(GetSettings(), RunSettings)).referees

    async def commit_entry(self, entry: OperatorEntry, is_confirmed: bool = False) -> None:
        """Return once the leader has committed entry to the log."""
        await self.wait_for_start()
        if rejection := await self.submit_entry(entry, is_confirmed, COMMIT_TIMEOUT_S):
            raise UserError(rejection)
