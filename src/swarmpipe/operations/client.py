"""The operator's authenticated connection to a live run."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from swarmpipe.operations.messages import GetRoster, Roster
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.entries import OperatorEntry
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runlog.messages import Operate, OperateReply
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.transport.endpoint import Endpoint

T = TypeVar("T")

QUERY_TIMEOUT_S = 5.0
HEDGE_DELAY_S = 0.25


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
    async def query(self, message: msgspec.Struct, reply_type: type[T]) -> T:
        """Return the first coordinator's answer to a read-only request."""
        return await call_first_available(
            self.contacts, lambda contact: self.endpoint.call(contact, message, reply_type, QUERY_TIMEOUT_S)
        )

    async def commit_entry(self, entry: OperatorEntry, is_confirmed: bool = False) -> None:
        """Return once the leader has committed entry to the log."""
        await self.query(GetRoster(), Roster)  # Fails at once if the run is down; the next call waits for an election.
        reply = await self.call(Operate(entry, is_confirmed), OperateReply)
        if reply.rejection:
            raise UserError(reply.rejection)


async def call_first_available(contacts: Sequence[Contact], call: Callable[[Contact], Awaitable[T]]) -> T:
    """Call the contacts in order, each after its predecessor failed or HEDGE_DELAY_S passed. The first reply wins."""
    waiting_contacts = list(contacts)
    tasks: set[asyncio.Future[T]] = set()
    errors: list[UnavailableError] = []
    try:
        while waiting_contacts or tasks:
            if waiting_contacts:
                tasks.add(asyncio.ensure_future(call(waiting_contacts.pop(0))))
            timeout_s = HEDGE_DELAY_S if waiting_contacts else None
            done_tasks, tasks = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            failures = {task: task.exception() for task in done_tasks}
            for task, failure in failures.items():
                if not isinstance(failure, UnavailableError):
                    return task.result()
                errors.append(failure)
    finally:
        for task in tasks:
            task.cancel()
    if all(isinstance(error, UserError) for error in errors):  # another wire version, or another run
        raise UserError(str(errors[0]))
    raise UnavailableError(f"no coordinator answered ({'; '.join(map(str, errors))})")
