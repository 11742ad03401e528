"""Creation, listing and revocation of invites. The log holds only the hash of an invite's token."""

import secrets

from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.messages import GetRoster, InviteUsage, Roster
from swarmpipe.protocol.account_names import canonicalize_account_name, clean_account_name, find_account_name_rejection
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.invite import Invite, format_invite
from swarmpipe.runlog.entries import AccountRevoked, InviteCreated, InviteRecord, InviteRevoked
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.formatting import escape_text, format_table
from swarmpipe.transport.certificates import compute_fingerprint

TOKEN_BYTES = 16
INVITE_ID_DIGITS = 12


def parse_account(name: str) -> str:
    if rejection := find_account_name_rejection(name):
        raise UserError(rejection)
    return clean_account_name(name)


def generate_invite(
    coordinators: list[Contact], fingerprint: bytes, account: str, max_node_count: int, is_trusted: bool = False
) -> tuple[InviteRecord, str]:
    """Return the record for the log, and the string for the volunteer."""
    token = secrets.token_bytes(TOKEN_BYTES)
    record = InviteRecord(hash_bytes(token), parse_account(account), max_node_count, is_trusted)
    return record, format_invite(Invite(coordinators, fingerprint, token))


async def print_new_invite(
    client: AdminClient, admin: LabDirectory, account: str, max_node_count: int, is_trusted: bool
) -> None:
    fingerprint = compute_fingerprint(admin.credentials.authority_pem)
    record, invite = generate_invite(admin.description.coordinators, fingerprint, account, max_node_count, is_trusted)
    await client.commit_entry(InviteCreated(record))
    print(invite, flush=True)


async def list_invites(client: AdminClient) -> str:
    rows = [
        (
            _format_id(usage),
            escape_text(usage.invite.account),
            f"{usage.node_count} of {usage.invite.max_node_count}",
            _describe_state(usage),
        )
        for usage in await fetch_usages(client)
    ]
    return format_table([("id", "account", "account's nodes", "state"), *rows], "<<><")


async def revoke_invites(client: AdminClient, invite_id: str | None, account: str | None) -> list[str]:
    """Revoke the invite with this id, or every invite of any spelling of account. Return their ids."""
    usages = await fetch_usages(client)
    key = None if account is None else canonicalize_account_name(account)
    matches = [u for u in usages if _format_id(u) == invite_id or canonicalize_account_name(u.invite.account) == key]
    if account is not None:
        await client.commit_entry(AccountRevoked(matches[0].invite.account if matches else parse_account(account)))
    elif matches:
        await client.commit_entry(InviteRevoked(matches[0].invite.invite_id))
    else:
        raise UserError(f"no invite has id={invite_id!r}; `swarmpipe invite list` shows them")
    return [_format_id(usage) for usage in matches]


async def fetch_usages(client: AdminClient) -> list[InviteUsage]:
    usages: list[InviteUsage] = []
    while page := (await client.query(GetRoster(len(usages)), Roster)).invites:
        usages += page
    return usages


def _describe_state(usage: InviteUsage) -> str:
    if usage.is_revoked:
        return "revoked"
    if usage.is_outdated:
        return "outdated"
    return "replaced" if usage.is_replaced else "trusted" if usage.invite.is_trusted else "active"


def _format_id(usage: InviteUsage) -> str:
    return usage.invite.invite_id.hex()[:INVITE_ID_DIGITS]
