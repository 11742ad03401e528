"""A coordinator's part in a restore: it proves which store its lab uses, and fences that once it finds a successor."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterable
from typing import Annotated

import msgspec

from swarmpipe.coordinator.process import Coordinator
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.lab_directories import Address, LabDirectory, format_address
from swarmpipe.runlog.lab_records import put_lab_record
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.stored_log import write_marker
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S
from swarmpipe.store.base import Store
from swarmpipe.store.directory import STORE_DIRECTORY_NAME
from swarmpipe.store.original import is_copy, mark_original
from swarmpipe.transport.anonymous import AuthorityCertificate, GetAuthority, call_anonymously
from swarmpipe.transport.certificates import compute_fingerprint, list_fingerprints, read_rank, verify_announcement
from swarmpipe.transport.endpoint import Connection, Endpoint

SUCCESSOR_POLL_INTERVAL_S = 10.0
CLAIM_RETRY_DELAY_S = 0.2


class AnnounceAuthority(msgspec.Struct, frozen=True):
    """The reply is None, once the receiver is fenced or has found that this authority does not succeed its own."""

    pem: Annotated[bytes, msgspec.Meta(max_length=1 << 16)]
    signature: bytes = b""  # pem is public, and a restore that is never started has one too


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


async def claim_store(coordinator: Coordinator) -> None:
    """Leave the proof, which a restore needs, that this lab uses its store. A possibly old copy gets none.

    A referee or a peer can be as old as a copy, so that needs a new step, whose workers have shown their save receipts.
    """
    lab, store_path = coordinator.lab, coordinator.lab.path / STORE_DIRECTORY_NAME
    first_step = coordinator.state.step
    while True:
        with contextlib.suppress(UnavailableError, OSError):
            if lab.description.store:
                return await put_lab_record(coordinator.store, lab)
            may_be_copy = is_copy(store_path) or not lab.description.marks_originals
            is_idle_copy = may_be_copy and coordinator.state.step <= max(first_step, 0)
            if not (is_idle_copy or coordinator.log.find_missing_witness()):
                return await asyncio.to_thread(mark_original, store_path)
        await asyncio.sleep(CLAIM_RETRY_DELAY_S)


async def fence_predecessors(coordinator: Coordinator) -> None:
    """A rehearsal has the same keys as a replacement, so only the move of a predecessor's worker shows the latter."""
    if coordinator.lab.description.former_coordinators:
        while not has_moved_worker(coordinator.state):
            await asyncio.sleep(SUCCESSOR_POLL_INTERVAL_S)
        await announce_succession(coordinator.lab)


def has_moved_worker(state: RunState) -> bool:
    """Return whether a node within its holding period has saved work from both before and after the latest loss."""
    lost_step, ledger = state.backups.lost_step, state.ledger
    for node_id in ledger.holding_ids:
        if state.admission_steps.read_value(node_id) < lost_step:
            steps = list(itertools.chain(*ledger.read_balance(node_id).saved_steps.values()))
            if steps and min(steps) <= lost_step < max(steps):
                return True
    return False


async def announce_succession(lab: LabDirectory) -> None:
    """Show this lab's authority at the addresses of its unfenced predecessors, until each has fenced itself."""
    message = AnnounceAuthority(lab.credentials.authority_pem, lab.load_authority().sign_announcement())
    first_fingerprint = list_fingerprints(message.pem)[-1]

    async def announce_until_fenced(contact: Contact) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                route = contact.host, contact.port, first_fingerprint
                await call_anonymously(*route, message, type(None), REQUEST_TIMEOUT_S)
                return
            await asyncio.sleep(SUCCESSOR_POLL_INTERVAL_S)

    await asyncio.gather(*map(announce_until_fenced, lab.description.former_coordinators))


def _serve_announcements(lab: LabDirectory, store: Store, endpoint: Endpoint) -> None:
    """Anyone may send one, since only this lab's own authority can have endorsed the key that signs it."""

    async def handle_announcement(connection: Connection, message: AnnounceAuthority) -> None:
        try:
            predecessor_fingerprints = list_fingerprints(message.pem)[1:]
            verify_announcement(message.pem, message.signature)
        except Exception as error:  # A stranger's certificate can raise any error of the parser.
            raise ProtocolError(f"the announced authority lacks a valid certificate or signature: {error!r}") from error
        if compute_fingerprint(lab.credentials.authority_pem) in predecessor_fingerprints:
            await write_marker(store, lab.description.generation + 1)  # The endorsement does not cover its generation.

    endpoint.register(AnnounceAuthority, handle_announcement, ["anonymous"])


async def watch_successors(lab: LabDirectory, store: Store, endpoint: Endpoint) -> None:
    """Fence store once a successor announces itself, or answers at an address of this lab."""
    _serve_announcements(lab, store, endpoint)
    own_pem = lab.credentials.authority_pem
    while True:
        for pem in (await probe_authorities(lab.description.coordinators, [own_pem])).values():
            if compute_fingerprint(pem) != compute_fingerprint(own_pem):
                with contextlib.suppress(UnavailableError):
                    return await write_marker(store, max(read_rank(pem)[0], lab.description.generation + 1))
        await asyncio.sleep(SUCCESSOR_POLL_INTERVAL_S)
