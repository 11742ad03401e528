"""Fences a lab whose store a restore could not reach, once the restored lab answers at one of its addresses."""

import asyncio
import contextlib
from collections.abc import Sequence

from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.lab_directories import LabDirectory, format_address
from swarmpipe.runlog.stored_log import write_marker
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S
from swarmpipe.store.base import Store
from swarmpipe.transport.anonymous import AuthorityCertificate, GetAuthority, call_anonymously
from swarmpipe.transport.certificates import compute_fingerprint, read_rank

SUCCESSOR_POLL_INTERVAL_S = 10.0


async def probe_authorities(contacts: Sequence[Contact], authority_pem: bytes) -> dict[str, bytes]:
    """Return by address the authority of each coordinator that answers, and has or succeeds authority_pem."""
    fingerprint, pems = compute_fingerprint(authority_pem), {}

    async def probe_coordinator(contact: Contact) -> None:
        with contextlib.suppress(UnavailableError):
            route = contact.host, contact.port, fingerprint
            _, pem = await call_anonymously(*route, GetAuthority(), AuthorityCertificate, REQUEST_TIMEOUT_S)
            pems[format_address(contact.host, contact.port)] = pem

    await asyncio.gather(*map(probe_coordinator, contacts))
    return pems


async def watch_successors(lab: LabDirectory, store: Store) -> None:
    """Only this lab's own authority can have endorsed a successor, so the answer is proof of a restore."""
    while True:
        for pem in (await probe_authorities(lab.description.coordinators, lab.credentials.authority_pem)).values():
            if (generation := read_rank(pem)[0]) > lab.description.generation:
                with contextlib.suppress(UnavailableError):
                    return await write_marker(store, generation)
        await asyncio.sleep(SUCCESSOR_POLL_INTERVAL_S)
