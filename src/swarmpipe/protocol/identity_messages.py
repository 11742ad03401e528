"""Messages that keep an identity to one process at a time."""

from typing import Annotated

import msgspec

from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.signing import Signed, Statement

SEQUENCE_BITS = 32  # An incarnation's update sequence numbers start at incarnation << SEQUENCE_BITS.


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
