"""Messages that prove the possession of a worker's key, and keep an identity to one process at a time."""

from typing import Annotated

import msgspec

from swarmpipe.protocol.contact import ANONYMOUS_ID
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.session_messages import JoinRequest
from swarmpipe.protocol.signing import Signed, Signer, Statement
from swarmpipe.runtime.errors import ProtocolError

SEQUENCE_BITS = 32  # An incarnation's update sequence numbers start at incarnation << SEQUENCE_BITS.


class JoinStatement(Statement, frozen=True):
    request: JoinRequest  # without its signature


def sign_join_request(request: JoinRequest, signer: Signer) -> JoinRequest:
    return msgspec.structs.replace(request, signature=signer.sign(JoinStatement(request)).signature)


def verify_join_request(request: JoinRequest) -> None:
    """Raise ProtocolError unless request.public_key has signed all other fields."""
    body = encode(JoinStatement(msgspec.structs.replace(request, signature=b"")))
    try:
        Signed(ANONYMOUS_ID, body, request.signature).verify_signature(request.public_key)
    except ProtocolError:
        raise ProtocolError("the JoinRequest is not signed by its public_key") from None


class IncarnationStatement(Statement, frozen=True):
    min_incarnation: Annotated[int, msgspec.Meta(ge=0, lt=1 << 29)]


class RequestIncarnation(Message, frozen=True):
    """Sent to the node's supervisor at a restart. Reply: IncarnationReply.

    It is sent anonymously, because a connection with the node's certificate supersedes those of a running process.
    """

    statement: Signed  # IncarnationStatement


class IncarnationReply(Message, frozen=True):
    incarnation: int = 0
    rejection: str = ""


class ConfirmRunning(Message, frozen=True):
    """From a supervisor to a worker. Reply: None."""
