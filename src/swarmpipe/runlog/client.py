"""Calls to whichever coordinator can answer."""

import asyncio
import contextlib
import secrets
from collections.abc import Sequence
from typing import TypeVar

import msgspec

from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.entries import OperatorEntry
from swarmpipe.runlog.messages import CountEntries, Operate, OperateReply
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.transport.hedging import HEDGE_DELAY_S, call_first_available

T = TypeVar("T")

ATTEMPT_TIMEOUT_S = 3.0
RETRY_DELAY_S = 0.2


class CoordinatorClient:
    """Rotates over the coordinators. One that does not hold the required role refuses, and the next is tried."""

    def __init__(self, endpoint: Endpoint, contacts: Sequence[Contact]) -> None:
        self.endpoint = endpoint
        self.contacts = contacts
        self._indices: dict[object, int] = {}

    async def fetch_entry_count(self, timeout_s: float = 15.0) -> int:
        """Return a length of the log that includes every entry committed before this call. It needs a quorum."""
        return await self.call(CountEntries(needs_quorum=True), int, timeout_s)

    async def submit_entry(self, entry: OperatorEntry, is_confirmed: bool, timeout_s: float) -> str:
        """Commit entry once, however often the request is resent. Return the leader's final rejection, or ""."""
        request = Operate(entry, await self.fetch_entry_count(timeout_s), is_confirmed, secrets.token_bytes(16))
        try:
            return (await self.call(request, OperateReply, timeout_s)).rejection
        except UnavailableError as error:
            raise UnavailableError(
                f"the command may still take effect, so check `swarmpipe status`: {error}"
            ) from error

    async def call(
        self,
        message: msgspec.Struct,
        reply_type: type[T],
        timeout_s: float = 15.0,
        affinity: object = None,
    ) -> T:
        """Send an idempotent message, first to the coordinator that last answered this type and affinity.

        The next one is asked too once that one has failed or HEDGE_DELAY_S has passed, so a silent one delays little.
        """
        key, loop = (type(message), affinity), asyncio.get_running_loop()
        deadline, first_index = loop.time() + timeout_s, self._indices.get(key, 0)
        contacts = [*self.contacts[first_index:], *self.contacts[:first_index]]
        failures = [asyncio.Event() for _ in contacts]

        async def call_until_deadline(offset: int) -> T:
            if offset:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(offset * HEDGE_DELAY_S):
                        await failures[offset - 1].wait()
            while True:
                try:
                    reply = await self.endpoint.call(contacts[offset], message, reply_type, ATTEMPT_TIMEOUT_S)
                except UnavailableError as error:
                    failures[offset].set()
                    if loop.time() >= deadline:
                        raise UnavailableError(f"{contacts[offset].host}:{contacts[offset].port}: {error}") from error
                else:
                    self._indices[key] = (first_index + offset) % len(contacts)
                    return reply
                await asyncio.sleep(RETRY_DELAY_S)

        return await call_first_available(range(len(contacts)), call_until_deadline, hedge_delay_s=0)
