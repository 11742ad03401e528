"""The invite string: everything that `swarmpipe join` needs."""

import base64

import msgspec

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runtime.errors import ProtocolError, UserError

PREFIX = "swarmpipe1-"
CHECKSUM_SIZE = 4


class Invite(msgspec.Struct, frozen=True, array_like=True):
    coordinators: list[Contact]
    authority_fingerprint: bytes
    token: bytes


def format_invite(invite: Invite) -> str:
    data = encode(invite)
    return PREFIX + base64.urlsafe_b64encode(hash_bytes(data)[:CHECKSUM_SIZE] + data).decode().rstrip("=")


def parse_invite(text: str) -> Invite:
    text = "".join(text.split())
    if not text:
        raise UserError("the invite is empty; if `swarmpipe invite create` failed, repeat it")
    if not text.startswith(PREFIX):
        raise UserError(f"an invite starts with {PREFIX!r}; copy it again, or upgrade swarmpipe if its prefix is newer")
    try:
        data = base64.urlsafe_b64decode(text.removeprefix(PREFIX) + "==")
        if hash_bytes(data[CHECKSUM_SIZE:])[:CHECKSUM_SIZE] != data[:CHECKSUM_SIZE]:
            raise ValueError("wrong checksum")
        return decode(data[CHECKSUM_SIZE:], Invite)
    except (ValueError, ProtocolError) as error:
        raise UserError("the invite is incomplete or mistyped; copy the whole string again") from error
