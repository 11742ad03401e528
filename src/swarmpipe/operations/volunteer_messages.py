"""A volunteer's requests about their own node. Reply to each: NodeAccount.

They are signed and sent anonymously: a connection with the node's certificate would supersede the running worker's.
"""

from typing import Annotated

import msgspec

from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.signing import Signed, Statement
from swarmpipe.runlog.appeals import MAX_APPEAL_LENGTH, Appeal


class LedgerStatement(Statement, frozen=True):
    pass


class AppealStatement(Statement, frozen=True):
    message: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_APPEAL_LENGTH)]


class GetNodeAccount(Message, frozen=True):
    statement: Signed  # LedgerStatement


class FileAppeal(Message, frozen=True):
    """Only the leader answers, once the node has an open appeal in the log."""

    statement: Signed  # AppealStatement


class NodeAccount(Message, frozen=True):
    ledger_lines: list[str]
    appeal: Appeal | None
