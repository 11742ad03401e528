"""A volunteer's own ledger lines, appeals and machines. They need no running worker."""

import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass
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
from swarmpipe.runtime.timeouts import ANONYMOUS_TIMEOUT_S
from swarmpipe.transport.anonymous import call_anonymously
from swarmpipe.transport.certificates import Credentials
from swarmpipe.transport.hedging import call_first_available
from swarmpipe.worker.identity import read_identity

T = TypeVar("T")


@dataclass(frozen=True)
class _Lab:
    contacts: list[Contact]
    fingerprint: bytes
    sign_statement: Callable[[Statement], Signed]

    @classmethod
    def from_invite(cls, invite: Invite) -> "_Lab":
        def omit_signature(statement: Statement) -> Signed:
            return Signed(ANONYMOUS_ID, encode(statement), bytes(64))

        return cls(invite.coordinators, invite.authority_fingerprint, omit_signature)

    @classmethod
    def from_directory(cls, directory: Path) -> "_Lab":
        identity = read_identity(directory)
        if not (Credentials.is_stored(directory) and identity.coordinators):
            raise UserError(f"{directory} does not name the run's coordinators yet; run `swarmpipe join` once")
        signer = Signer(Credentials.load(directory).peer.node_id, identity.seed)
        return cls(identity.coordinators, identity.authority_fingerprint, signer.sign)

    async def call_coordinator(self, contact: Contact, request: Message, reply_type: type[T]) -> T:
        address = contact.host, contact.port, self.fingerprint
        return (await call_anonymously(*address, request, reply_type, ANONYMOUS_TIMEOUT_S))[0]

    async def call_any(self, request: Message, reply_type: type[T]) -> tuple[Contact, T]:
        """Return the first coordinator that replies, and its reply. Several may receive request."""

        async def call_contact(contact: Contact) -> tuple[Contact, T]:
            return contact, await self.call_coordinator(contact, request, reply_type)

        return await call_first_available(self.contacts, call_contact)


async def describe_account(directory: Path) -> str:
    lab = _Lab.from_directory(directory)
    _, account = await lab.call_any(GetNodeAccount(lab.sign_statement(LedgerStatement())), NodeAccount)
    appeals = filter(None, [*account.earlier_appeals, account.appeal])
    lines = [*account.ledger_lines, *(line for appeal in appeals for line in _describe_appeal(appeal))]
    return "\n".join(map(escape_text, lines))


async def file_appeal(directory: Path, message: str) -> str:
    """Return the confirmation, once the appeal is in the run's log."""
    message = message.strip().encode(errors="replace").decode()
    if not 0 < len(message) <= MAX_APPEAL_LENGTH:
        raise UserError(f"MESSAGE has {len(message)} characters; expected 1 to {MAX_APPEAL_LENGTH}")
    lab = _Lab.from_directory(directory)
    statement = lab.sign_statement(AppealStatement(message, secrets.token_bytes(16)))
    _, account = await lab.call_any(FileAppeal(statement), NodeAccount)
    appeal = account.appeal
    assert appeal is not None, "the reply to FileAppeal has the open appeal"
    if appeal.message != message:
        raise UserError(f"an earlier appeal is still open, so this one was not filed: {escape_text(appeal.message)}")
    return f"The appeal of node {appeal.node_id} is in the run's log. `swarmpipe volunteer ledger` shows the answer."


def _describe_appeal(appeal: Appeal) -> list[str]:
    date = time.strftime("%Y-%m-%d %H:%M", time.localtime(appeal.unix_time))
    return [f"appeal of {date}: {appeal.message}", f"  answer: {appeal.answer or 'none yet'}"]


async def manage_account(directory: Path, invite: Invite | None, action: AccountAction) -> AccountSummary:
    """Return the account after action. invite replaces the key in directory."""
    lab = _Lab.from_invite(invite) if invite else _Lab.from_directory(directory)

    def create_request(action: AccountAction) -> ManageAccount:
        return ManageAccount(lab.sign_statement(action), invite.token if invite else b"")

    # Only the read is hedged: a second copy of a refused action could still take effect after this command has ended.
    contact, summary = await lab.call_any(create_request(AccountAction()), AccountSummary)
    if action != AccountAction():  # An invite that may not read the account may still hide its name.
        summary = await lab.call_coordinator(contact, create_request(action), AccountSummary)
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
