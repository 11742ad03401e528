"""A worker's key, certificate and incarnation number."""

import asyncio
import contextlib
import os
import random
import secrets
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import ANONYMOUS_ID, Contact
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.identity_messages import (
    IncarnationReply,
    IncarnationStatement,
    RequestIncarnation,
    sign_join_request,
)
from swarmpipe.protocol.invite import Invite
from swarmpipe.protocol.session_messages import JoinReply, JoinRequest
from swarmpipe.protocol.signing import Signer
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.timeouts import ANONYMOUS_TIMEOUT_S, MAX_BACKOFF_S
from swarmpipe.storage.files import check_format_version, write_durably
from swarmpipe.transport.anonymous import AuthorityCertificate, GetAuthority, call_anonymously
from swarmpipe.transport.certificates import AUTHORITY_FILE, KEY_FILE, Credentials, list_fingerprints, read_rank
from swarmpipe.transport.hedging import call_first_available
from swarmpipe.transport.link import Link
from swarmpipe.worker.settings import WorkerSettings

IDENTITY_FORMAT_VERSION = 1
IDENTITY_FILE_NAME = "identity.json"
HEDGE_DELAY_S = 2.0
MAX_RESTORE_POLL_S = 30.0

T = TypeVar("T")
Reply = TypeVar("Reply", JoinReply, IncarnationReply)


class Identity(msgspec.Struct, kw_only=True):
    format_version: int = IDENTITY_FORMAT_VERSION
    authority_fingerprint: bytes
    seed: bytes
    is_admitted: bool = False
    incarnation: int = 0  # increases with each start, so that update sequence numbers never repeat
    relays: list[Contact] = []
    coordinators: list[Contact] = []  # as of the latest JoinReply
    join_digest: bytes = b""  # of the latest JoinRequest that the leader accepted
    min_rank: tuple[int, int] = (0, 0)  # A lab with a lower read_rank was replaced by a restore.


def read_identity(directory: Path) -> Identity:
    path = directory / IDENTITY_FILE_NAME
    try:
        identity = msgspec.json.decode(path.read_bytes(), type=Identity)
    except FileNotFoundError:
        raise UserError(f"no worker has run in {directory}; give the --directory that `join` has") from None
    except msgspec.DecodeError as error:
        raise UserError(f"{path} is damaged ({error}); restore it, or use another directory") from error
    check_format_version(path, identity.format_version, IDENTITY_FORMAT_VERSION)
    return identity


def check_worker_directory(directory: Path) -> None:
    """Refuse a directory whose key or certificates a new worker would overwrite."""
    names = [name for name in (KEY_FILE, AUTHORITY_FILE) if os.path.exists(directory / name)]
    if names and not (directory / IDENTITY_FILE_NAME).exists():
        raise UserError(
            f"{directory} has {names[0]} but no {IDENTITY_FILE_NAME}, so it belongs to the lab or to a damaged worker; "
            "join with an empty --directory"
        )


def create_join_request(settings: WorkerSettings, seed: bytes) -> JoinRequest:
    signer = Signer(ANONYMOUS_ID, seed)
    options = settings.account, settings.host_id, settings.stage_index
    return sign_join_request(JoinRequest(settings.invite.token, signer.public_key, *options), signer)


def get_join_digest(request: JoinRequest, invite: Invite) -> bytes:
    return hash_bytes(encode((request, invite.coordinators)))


async def prepare_identity(settings: WorkerSettings, link: Link | None) -> Identity:
    """Return the identity with which the directory would join the invite's run. It writes nothing."""
    check_worker_directory(settings.directory)
    invite = settings.invite
    if not (settings.directory / IDENTITY_FILE_NAME).exists():
        return Identity(authority_fingerprint=invite.authority_fingerprint, seed=secrets.token_bytes(32))
    identity = read_identity(settings.directory)
    if identity.authority_fingerprint != invite.authority_fingerprint:
        if identity.authority_fingerprint not in await _fetch_fingerprints(invite, link):
            raise UserError(
                f"{settings.directory} belongs to another run, unless this invite is of a restored lab that "
                "does not answer now; use another directory for another run"
            )
        identity.authority_fingerprint, identity.is_admitted = invite.authority_fingerprint, False
    return identity


async def open_identity(
    settings: WorkerSettings, link: Link | None, report_error: Callable[[str], None] = lambda _: None
) -> tuple[Identity, Credentials]:
    """Start a new incarnation of the directory's identity, joining the run first if it has none.

    report_error receives the reason for each retry.
    """
    path, invite = settings.directory / IDENTITY_FILE_NAME, settings.invite
    is_restart, identity = path.exists(), await prepare_identity(settings, link)
    identity.incarnation += 1
    known_invite, was_admitted = _add_known_addresses(invite, identity), identity.is_admitted
    route = known_invite, link, report_error, identity.is_admitted, identity.min_rank
    request = create_join_request(settings, identity.seed)
    join_digest = get_join_digest(request, invite)
    try:
        if not identity.is_admitted:
            write_durably(path, [msgspec.json.encode(identity)], private=True)
        # The leader also refuses a member whose invite or options now name another account.
        if not identity.is_admitted or identity.join_digest != join_digest:
            reply, authority_pem = await _call_coordinators(*route, request, JoinReply)
            if not identity.is_admitted:
                Credentials.save(settings.directory, identity.seed, reply.certificate_pem, authority_pem)
                identity.is_admitted, identity.relays, identity.min_rank = True, reply.relays, read_rank(authority_pem)
            is_same_request = identity.join_digest == join_digest  # A new invite may lead through a proxy instead.
            identity.coordinators = _select_coordinators(known_invite if is_same_request else invite, reply)
            identity.join_digest = join_digest
        credentials = Credentials.load(settings.directory)
        if is_restart:  # The directory may be a copy, or restored from a backup.
            statement = Signer(credentials.peer.node_id, identity.seed).sign(IncarnationStatement(identity.incarnation))
            grant, _ = await _call_coordinators(*route, RequestIncarnation(statement), IncarnationReply)
            identity.incarnation = grant.incarnation
        # On a full disk, a member must still serve its steps and evidence. Its next start gets a new grant anyway.
        with contextlib.suppress(OSError) if was_admitted else contextlib.nullcontext():
            write_durably(path, [msgspec.json.encode(identity)], private=True)
    except OSError as error:
        raise UserError(f"cannot write to {settings.directory}: {error.strerror}") from error
    return identity, credentials


def _select_coordinators(invite: Invite, reply: JoinReply) -> list[Contact]:
    """Return the lab's own list, unless the invite reaches the lab by other addresses, such as those of a proxy."""
    addresses = {(contact.host, contact.port) for contact in invite.coordinators}
    is_reachable = any((contact.host, contact.port) in addresses for contact in reply.coordinators)
    return reply.coordinators if is_reachable else invite.coordinators


def _add_known_addresses(invite: Invite, identity: Identity) -> Invite:
    """A restore can have given the lab coordinators that the invite lacks. Its fingerprint still verifies them."""
    contacts = {(contact.host, contact.port): contact for contact in (*invite.coordinators, *identity.coordinators)}
    return msgspec.structs.replace(invite, coordinators=list(contacts.values()))


async def wait_for_restore(settings: WorkerSettings, link: Link | None, has_session: Callable[[], bool]) -> None:
    """Return once a restored lab answers at a known address. The next start joins it with the same key."""
    directory, delay_s = settings.directory, MAX_BACKOFF_S
    while True:
        had_session = has_session()
        await asyncio.sleep(delay_s * random.uniform(1, 2))
        if had_session or has_session() or not Credentials.is_stored(directory):
            delay_s = MAX_BACKOFF_S
            continue
        delay_s = min(MAX_RESTORE_POLL_S, 1.5 * delay_s)
        generation, chain_length = read_rank(Credentials.load(directory).authority_pem)
        with contextlib.suppress(UnavailableError, UserError, OSError):
            route = (
                _add_known_addresses(settings.invite, read_identity(directory)),
                link,
                (generation, chain_length + 1),
            )
            _, authority_pem = await _call_any_coordinator(*route, GetAuthority(), AuthorityCertificate)
            identity = msgspec.structs.replace(
                read_identity(directory), is_admitted=False, min_rank=read_rank(authority_pem)
            )
            return write_durably(directory / IDENTITY_FILE_NAME, [msgspec.json.encode(identity)], private=True)


async def _fetch_fingerprints(invite: Invite, link: Link | None) -> list[bytes]:
    """Return those of the lab's authority and its predecessors, or none if no coordinator of that lab answers."""
    try:
        return list_fingerprints(
            (await _call_any_coordinator(invite, link, (0, 0), GetAuthority(), AuthorityCertificate))[1]
        )
    except (UnavailableError, UserError):  # Anyone at those addresses can claim another run or release.
        return []


async def _call_any_coordinator(
    invite: Invite, link: Link | None, min_rank: tuple[int, int], request: msgspec.Struct, reply_type: type[T]
) -> tuple[T, bytes]:
    """Return the first reply, and the authority's PEM certificate."""

    async def call_coordinator(contact: Contact) -> tuple[T, bytes]:
        route = contact.host, contact.port, invite.authority_fingerprint
        reply, authority_pem = await call_anonymously(*route, request, reply_type, ANONYMOUS_TIMEOUT_S, link)
        if read_rank(authority_pem) < min_rank:
            raise UnavailableError(f"a restore has replaced the lab that answers at {contact.host}:{contact.port}")
        return reply, authority_pem

    contacts = random.sample(invite.coordinators, len(invite.coordinators))
    try:
        return await call_first_available(contacts, call_coordinator, HEDGE_DELAY_S)
    except UserError as error:
        raise UserError(
            f"no coordinator matches this invite and release ({error}); if the lab has new keys, ask for a new invite"
        ) from error


async def _call_coordinators(
    invite: Invite,
    link: Link | None,
    report_error: Callable[[str], None],
    is_admitted: bool,
    min_rank: tuple[int, int],
    request: msgspec.Struct,
    reply_type: type[Reply],
) -> tuple[Reply, bytes]:
    """Retry until a coordinator answers. A member may have open audits, so only an authenticated refusal ends it."""
    backoff_s = 0.25
    while True:
        try:
            reply, authority_pem = await _call_any_coordinator(invite, link, min_rank, request, reply_type)
        except (UnavailableError, UserError) as error:
            if isinstance(error, UserError) and not is_admitted:
                raise
            report_error(str(error))
            await asyncio.sleep(backoff_s * random.uniform(1, 2))
            backoff_s = min(MAX_BACKOFF_S, 1.25 * backoff_s)
            continue
        if reply.rejection:
            raise UserError(f"the run refuses this machine: {reply.rejection}")
        return reply, authority_pem
