"""A volunteer's own ledger lines and appeals. They need the worker's directory, but not a running worker."""

import time
from pathlib import Path

from swarmpipe.operations.volunteer_messages import (
    AppealStatement,
    FileAppeal,
    GetNodeAccount,
    LedgerStatement,
    NodeAccount,
)
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.signing import Signer, Statement
from swarmpipe.runlog.appeals import MAX_APPEAL_LENGTH, Appeal
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.formatting import escape_text
from swarmpipe.transport.anonymous import call_anonymously
from swarmpipe.transport.certificates import Credentials
from swarmpipe.transport.hedging import call_first_available
from swarmpipe.worker.identity import read_identity

REQUEST_TIMEOUT_S = 10.0


async def describe_account(directory: Path) -> str:
    account = await _send_statement(directory, GetNodeAccount, LedgerStatement())
    lines = [*account.ledger_lines, *(_describe_appeal(account.appeal) if account.appeal else [])]
    return "\n".join(map(escape_text, lines))


async def file_appeal(directory: Path, message: str) -> str:
    """Return the confirmation, once the appeal is in the run's log."""
    message = message.strip().encode(errors="replace").decode()
    if not 0 < len(message) <= MAX_APPEAL_LENGTH:
        raise UserError(f"MESSAGE has {len(message)} characters; expected 1 to {MAX_APPEAL_LENGTH}")
    appeal = (await _send_statement(directory, FileAppeal, AppealStatement(message))).appeal
    assert appeal is not None, "the reply to FileAppeal has the open appeal"
    if appeal.message != message:
        raise UserError(f"an earlier appeal is still open, so this one was not filed: {escape_text(appeal.message)}")
    return f"The appeal of node {appeal.node_id} is in the run's log. `swarmpipe volunteer ledger` shows the answer."


def _describe_appeal(appeal: Appeal) -> list[str]:
    date = time.strftime("%Y-%m-%d %H:%M", time.localtime(appeal.unix_time))
    return [f"appeal of {date}: {appeal.message}", f"  answer: {appeal.answer or 'none yet'}"]


async def _send_statement(
    directory: Path, request_type: type[GetNodeAccount | FileAppeal], statement: Statement
) -> NodeAccount:
    identity = read_identity(directory)
    if not (Credentials.is_stored(directory) and identity.coordinators):
        raise UserError(f"{directory} does not name the run's coordinators yet; run `swarmpipe join` once")
    request = request_type(Signer(Credentials.load(directory).peer.node_id, identity.seed).sign(statement))

    async def call_coordinator(contact: Contact) -> NodeAccount:
        address = contact.host, contact.port, identity.authority_fingerprint
        return (await call_anonymously(*address, request, NodeAccount, REQUEST_TIMEOUT_S))[0]

    return await call_first_available(identity.coordinators, call_coordinator)
