"""A worker's key, certificate and incarnation number."""

import asyncio
import random
import secrets

import msgspec

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.session_messages import JoinReply, JoinRequest
from swarmpipe.protocol.signing import Signer
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.files import check_format_version, write_durably
from swarmpipe.transport.anonymous import call_anonymously
from swarmpipe.transport.certificates import Credentials
from swarmpipe.transport.errors import IncompatiblePeerError
from swarmpipe.transport.link import Link
from swarmpipe.worker.settings import WorkerSettings

IDENTITY_FORMAT_VERSION = 1
IDENTITY_FILE_NAME = "identity.json"
JOIN_TIMEOUT_S = 120.0


class Identity(msgspec.Struct, kw_only=True):
    format_version: int = IDENTITY_FORMAT_VERSION
    authority_fingerprint: bytes
    seed: bytes
    is_admitted: bool = False
    incarnation: int = 0  # counts starts, so that update sequence numbers never repeat
    relays: list[Contact] = []


async def open_identity(settings: WorkerSettings, link: Link | None) -> tuple[Identity, Credentials]:
    """Start a new incarnation of the directory's identity, joining the run first if it has none."""
    path = settings.directory / IDENTITY_FILE_NAME
    identity = Identity(authority_fingerprint=settings.invite.authority_fingerprint, seed=secrets.token_bytes(32))
    if path.exists():
        try:
            identity = msgspec.json.decode(path.read_bytes(), type=Identity)
        except msgspec.DecodeError as error:
            raise UserError(f"{path} is damaged ({error}); restore it, or use another directory") from error
        check_format_version(path, identity.format_version, IDENTITY_FORMAT_VERSION)
        if identity.authority_fingerprint != settings.invite.authority_fingerprint:
            raise UserError(f"{settings.directory} belongs to another run; use another directory for this invite")
    identity.incarnation += 1
    try:
        write_durably(path, [msgspec.json.encode(identity)], private=True)
        if not identity.is_admitted:
            reply, authority_pem = await _request_admission(settings, Signer(0, identity.seed).public_key, link)
            Credentials.save(settings.directory, identity.seed, reply.certificate_pem, authority_pem)
            identity.is_admitted, identity.relays = True, reply.relays
            write_durably(path, [msgspec.json.encode(identity)], private=True)
    except OSError as error:
        raise UserError(f"cannot write to {settings.directory}: {error.strerror}") from error
    return identity, Credentials.load(settings.directory)


async def _request_admission(settings: WorkerSettings, public_key: bytes, link: Link | None) -> tuple[JoinReply, bytes]:
    invite = settings.invite
    request = JoinRequest(invite.token, public_key, settings.account, settings.host_id, settings.stage_index)
    loop = asyncio.get_running_loop()
    deadline, backoff_s = loop.time() + JOIN_TIMEOUT_S, 0.25
    while True:
        errors: list[UnavailableError] = []
        for contact in random.sample(invite.coordinators, len(invite.coordinators)):
            try:
                reply, authority_pem = await call_anonymously(
                    contact.host, contact.port, invite.authority_fingerprint, request, JoinReply, 6.0, link=link
                )
            except UnavailableError as error:
                errors.append(error)
                continue
            if reply.rejection:
                raise UserError(f"the run refuses this machine: {reply.rejection}")
            return reply, authority_pem
        details = "; ".join(map(str, errors))
        if all(isinstance(error, IncompatiblePeerError) for error in errors):
            raise UserError(f"no coordinator matches this invite and release ({details})")
        if loop.time() > deadline:
            raise UserError(f"no coordinator admitted this machine in {JOIN_TIMEOUT_S:.0f} s ({details})")
        await asyncio.sleep(backoff_s * random.uniform(1, 2))
        backoff_s = min(4.0, 2 * backoff_s)
