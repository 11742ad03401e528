"""Keeps the address that a worker registers current, without making a registration wait for a relay."""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable

from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.transport.attachment import PROBE_LIFETIME_S
from swarmpipe.worker.session import Session

MIN_INTERVAL_S = 2.0


class ContactDiscovery:
    def __init__(self, session: Session, discover_contact: Callable[[], Awaitable[Contact]]) -> None:
        self._session = session
        self._discover_contact = discover_contact
        self._contact: Contact | None = None
        self._changes = Notifier()
        self._request = asyncio.Event()

    async def get_contact(self) -> Contact:
        """Return the latest contact, and have it checked: the session may have ended because the address changed."""
        self._request.set()
        while self._contact is None:
            await self._changes.wait()
        return self._contact

    async def run(self) -> None:
        """A session outlasts a closed port and a dead relay, so the discovery also repeats without a request."""
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PROBE_LIFETIME_S * random.uniform(1, 1.5)):
                    await self._request.wait()
            contact = await self._discover_contact()
            if not (contact.host or self._request.is_set()):  # The registered contact is still the best known.
                continue
            previous, self._contact = self._contact, contact
            if self._contact.host or not self._contact.relay:  # Otherwise no relay has answered, so it is repeated.
                self._request.clear()
            self._changes.notify()
            if previous not in (None, self._contact):
                await self._session.wait_until_registered()
                self._session.register_again()
            await asyncio.sleep(MIN_INTERVAL_S)
