"""A volunteer's requests about their own node and account.

They are signed and sent anonymously: a connection with the node's certificate would supersede the running worker's.
"""

from typing import Annotated

import msgspec

from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.session_messages import Credit, Label
from swarmpipe.protocol.signing import Signed, Statement
from swarmpipe.runlog.appeals import MAX_APPEAL_LENGTH, Appeal


class LedgerStatement(Statement, frozen=True):
    pass


class AppealStatement(Statement, frozen=True):
    message: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_APPEAL_LENGTH)]
    command_id: Annotated[bytes, msgspec.Meta(max_length=16)] = b""  # random


class GetNodeAccount(Message, frozen=True):
    """Reply: NodeAccount."""

    statement: Signed  # LedgerStatement


class FileAppeal(Message, frozen=True):
    """Only the leader answers, once the node has an open appeal in the log. Reply: NodeAccount."""

    statement: Signed  # AppealStatement


class NodeAccount(Message, frozen=True):
    ledger_lines: list[str]
    appeal: Appeal | None
    earlier_appeals: list[Appeal] = []


class AccountAction(Statement, frozen=True):
    """Without a field, it only reads the account. Repeating it is harmless."""

    removed_node_id: int | None = None
    public_name: Label | None = None  # "" hides the account


class ManageAccount(Message, frozen=True):
    """Reply: AccountSummary. An invite serves a volunteer who has lost every directory."""

    statement: Signed  # AccountAction; with a token, its signature is ignored
    token: bytes = b""


class MachineRow(msgspec.Struct, frozen=True):
    node_id: int
    state: str  # the condition of a connected node, or "offline", "removed", "revoked" or "flagged"
    release: str
    is_counted: bool  # against the account's limit
    last_work_step: int
    credit: Credit


class AccountSummary(Message, frozen=True):
    rejection: str = ""
    account: str = ""
    public_name: str = ""
    step: int = -1
    max_node_count: int = 0
    active_count: int = 0
    credit: dict[str, int] = {}  # of all its nodes, by the fields of CreditSum
    paid_credit: int = 0
    paid_amount: str = ""  # with its currency; since the currency last changed
    machines: list[MachineRow] = []  # a bounded number, the counted ones first
