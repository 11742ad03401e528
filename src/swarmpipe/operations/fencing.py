"""A coordinator's part in a restore: it proves which store its lab uses, and fences that once it finds a successor."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Iterable

from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.lab_directories import Address, LabDirectory, format_address
from swarmpipe.runlog.lab_records import put_lab_record
from swarmpipe.runlog.stored_log import write_marker
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S
from swarmpipe.store.base import Store
from swarmpipe.store.directory import STORE_DIRECTORY_NAME
from swarmpipe.store.original import mark_original
from swarmpipe.transport.anonymous import AuthorityCertificate, GetAuthority, call_anonymously
from swarmpipe.transport.certificates import compute_fingerprint, read_rank

SUCCESSOR_POLL_INTERVAL_S = 10.0
CLAIM_RETRY_DELAY_S = 0.2


async def probe_authorities(contacts: Iterable[Contact], authority_pems: Iterable[bytes]) -> dict[str, bytes]:
    """Return by address the authority of each coordinator that answers, and has or succeeds one of authority_pems."""
    addresses, pems = {(contact.host, contact.port) for contact in contacts}, {}

    async def probe_coordinator(address: Address, fingerprint: bytes) -> None:
        with contextlib.suppress(UnavailableError):
            route = *address, fingerprint
            _, pem = await call_anonymously(*route, GetAuthority(), AuthorityCertificate, REQUEST_TIMEOUT_S)
            pems[format_address(*address)] = pem

    routes = itertools.product(addresses, map(compute_fingerprint, authority_pems))
    await asyncio.gather(*itertools.starmap(probe_coordinator, routes))
    return pems


async def claim_store(lab: LabDirectory, store: Store, find_missing_witness: Callable[[], str]) -> None:
    """Leave the proof, which a restore needs, that this lab uses store. A store that may be an old copy gets none."""
    while True:
        with contextlib.suppress(UnavailableError, OSError):
            if lab.description.store:
                return await put_lab_record(store, lab)
            if not find_missing_witness():
                return await asyncio.to_thread(mark_original, lab.path / STORE_DIRECTORY_NAME)
        await asyncio.sleep(CLAIM_RETRY_DELAY_S)


async def watch_successors(lab: LabDirectory, store: Store) -> None:
    """Only this lab's own authority can have endorsed a successor, so the answer is proof of a restore."""
    own_pem = lab.credentials.authority_pem
    while True:
        for pem in (await probe_authorities(lab.description.coordinators, [own_pem])).values():
            if compute_fingerprint(pem) != compute_fingerprint(own_pem):
                with contextlib.suppress(UnavailableError):
                    return await write_marker(store, max(read_rank(pem)[0], lab.description.generation + 1))
        await asyncio.sleep(SUCCESSOR_POLL_INTERVAL_S)
