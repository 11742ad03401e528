"""A volunteer's own ledger lines, appeals and machines. They need no running worker."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from swarmpipe.operations.volunteer_messages import (
    AccountAction,
    AccountSummary,
    AppealStatement,
    FileAppeal,
    GetNodeAccount,
    LedgerStatement,
    ManageAccount,
    NodeAccount,
)
from swarmpipe.protocol.contact import ANONYMOUS_ID, Contact
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.invite import Invite
from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.signing import Signed, Signer, Statement
from swarmpipe.runlog.appeals import MAX_APPEAL_LENGTH, Appeal
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.formatting import escape_text, format_table
from swarmpipe.transport.anonymous import call_anonymously
from swarmpipe.transport.certificates import Credentials
from swarmpipe.transport.hedging import call_first_available
from swarmpipe.worker.identity import read_identity

REQUEST_TIMEOUT_S = 10.0

T = TypeVar("T")


async def describe_account(directory: Path) -> str:
    account = await _send_statement(directory, GetNodeAccount, LedgerStatement(), NodeAccount)
    lines = [*account.ledger_lines, *(_describe_appeal(account.appeal) if account.appeal else [])]
    return "\n".join(map(escape_text, lines))


async def file_appeal(directory: Path, message: str) -> str:
    """Return the confirmation, once the appeal is in the run's log."""
    message = message.strip().encode(errors="replace").decode()
    if not 0 < len(message) <= MAX_APPEAL_LENGTH:
        raise UserError(f"MESSAGE has {len(message)} characters; expected 1 to {MAX_APPEAL_LENGTH}")
    appeal = (await _send_statement(directory, FileAppeal, AppealStatement(message), NodeAccount)).appeal
    assert appeal is not None, "the reply to FileAppeal has the open appeal"
    if appeal.message != message:
        raise UserError(f"an earlier appeal is still open, so this one was not filed: {escape_text(appeal.message)}")
    return f"The appeal of node {appeal.node_id} is in the run's log. `swarmpipe volunteer ledger` shows the answer."


def _describe_appeal(appeal: Appeal) -> list[str]:
    date = time.strftime("%Y-%m-%d %H:%M", time.localtime(appeal.unix_time))
    return [f"appeal of {date}: {appeal.message}", f"  answer: {appeal.answer or 'none yet'}"]


async def manage_account(directory: Path, invite: Invite | None, action: AccountAction) -> AccountSummary:
    """Return the account after action. invite replaces the key in directory."""
    if invite:
        request = ManageAccount(Signed(ANONYMOUS_ID, encode(action), bytes(64)), invite.token)
        summary = await _call_lab(invite.coordinators, invite.authority_fingerprint, request, AccountSummary)
    else:
        summary = await _send_statement(directory, ManageAccount, action, AccountSummary)
    if summary.rejection:
        raise UserError(escape_text(summary.rejection))
    return summary


def describe_machines(summary: AccountSummary) -> str:
    heading = ("node", "state", "release", "counts", "last work", "final", "pending", "held", "open checks")
    rows = [
        (
            *(row.node_id, row.state, row.release or "-", "yes" if row.is_counted else "no"),
            f"step {row.last_work_step:,}" if row.last_work_step else "-",
            *(f"{n:,}" for n in (row.credit.final, row.credit.pending, row.credit.held, row.credit.open_audit_count)),
        )
        for row in summary.machines
    ]
    limit = f" of {summary.max_node_count}" if summary.max_node_count else ""
    payment = f"{summary.paid_amount} for {summary.paid_credit:,} credits" if summary.paid_amount else "nothing yet"
    title = f"account {summary.account!r}: {summary.active_count}{limit} active machines; paid {payment}"
    return f"{escape_text(title)}\n{format_table([heading, *rows], '><<<>>>>>')}"


async def _send_statement(
    directory: Path, create_request: Callable[[Signed], Message], statement: Statement, reply_type: type[T]
) -> T:
    identity = read_identity(directory)
    if not (Credentials.is_stored(directory) and identity.coordinators):
        raise UserError(f"{directory} does not name the run's coordinators yet; run `swarmpipe join` once")
    request = create_request(Signer(Credentials.load(directory).peer.node_id, identity.seed).sign(statement))
    return await _call_lab(identity.coordinators, identity.authority_fingerprint, request, reply_type)


async def _call_lab(contacts: list[Contact], fingerprint: bytes, request: Message, reply_type: type[T]) -> T:
    async def call_coordinator(contact: Contact) -> T:
        address = contact.host, contact.port, fingerprint
        return (await call_anonymously(*address, request, reply_type, REQUEST_TIMEOUT_S))[0]

    return await call_first_available(contacts, call_coordinator)
