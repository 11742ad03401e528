"""Creates an invite for each row of a CSV file whose account has no usable one."""

import csv
import io
import re
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.invite_table import InviteRow, InviteTable
from swarmpipe.operations.invites import fetch_usages, generate_invite
from swarmpipe.operations.messages import InviteUsage
from swarmpipe.protocol.account_names import canonicalize_account_name
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.invite import PREFIX, parse_invite
from swarmpipe.runlog.entries import InviteRecord, InvitesImported
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import lock_directory, sync_file, write_durably
from swarmpipe.transport.certificates import compute_fingerprint

ENTRY_INVITE_COUNT = 1000  # at most 300 kB in a log entry
LOCK_DIRECTORY_NAME = "invite-import"


class ImportResult(NamedTuple):
    written_count: int
    invited_accounts: list[str]  # omitted, because they have an invite with at least the row's limit
    revoked_accounts: list[str]  # omitted, because the operator has revoked their invites


async def import_invites(
    client: AdminClient, admin: LabDirectory, table: InviteTable, output_path: Path, includes_revoked: bool = False
) -> ImportResult:
    """Write the rows that get an invite, with a further column "invite". The file exists once the log has them all.

    Until then they are in FILE.partial, from which a repeated call takes those that the log has.
    """
    with lock_directory(admin.path / LOCK_DIRECTORY_NAME):  # Two imports could write the same FILE.partial.
        return await _import_rows(client, admin, table, output_path, includes_revoked)


async def _import_rows(
    client: AdminClient, admin: LabDirectory, table: InviteTable, output_path: Path, includes_revoked: bool
) -> ImportResult:
    if output_path.exists():
        raise UserError(
            f"{output_path} exists, and may hold invites that cannot be shown again; choose another --output"
        )
    partial_path = output_path.with_name(f"{output_path.name}.partial")
    usages: dict[str, list[InviteUsage]] = {}  # by canonical account name
    await client.wait_for_start()
    for usage in await fetch_usages(client):
        usages.setdefault(canonicalize_account_name(usage.invite.account), []).append(usage)
    undelivered = _read_undelivered_invites(partial_path, usages)
    coordinators, fingerprint = admin.description.coordinators, compute_fingerprint(admin.credentials.authority_pem)
    rows: list[tuple[InviteRow, str]] = []
    records: list[InviteRecord] = []
    invited_accounts, revoked_accounts = [], []
    for row in table.rows:
        existing = usages.get(key := canonicalize_account_name(row.account), [])
        limits = [usage.invite.max_node_count for usage in existing if usage.is_usable]
        if key in undelivered:
            rows.append((row, undelivered.pop(key)))
        elif existing and not (limits or includes_revoked or any(usage.is_outdated for usage in existing)):
            revoked_accounts.append(row.account)
        elif max(limits, default=0) >= row.max_node_count:
            invited_accounts.append(row.account)
        else:
            record, invite = generate_invite(coordinators, fingerprint, row.account, row.max_node_count)
            records.append(record)
            rows.append((row, invite))
    if undelivered:
        raise UserError(
            f"{partial_path} holds invites of an interrupted import of another table; choose another --output"
        )
    write_durably(partial_path, [_encode_table(table, rows)], private=True)  # An unwritable output creates no invite.
    for start in range(0, len(records), ENTRY_INVITE_COUNT):
        await client.commit_entry(InvitesImported(records[start : start + ENTRY_INVITE_COUNT]))
    sync_file(partial_path.rename(output_path))
    return ImportResult(len(rows), invited_accounts, revoked_accounts)


def _read_undelivered_invites(partial_path: Path, usages: dict[str, list[InviteUsage]]) -> dict[str, str]:
    """Return the active invites in the file of an interrupted import, by canonical account name."""
    if not partial_path.exists():
        return {}
    keys = {item.invite.invite_id: key for key, items in usages.items() for item in items if item.is_usable}
    text = partial_path.read_text("utf-8-sig", errors="replace")
    invites = re.findall(rf"{PREFIX}[\w-]+$", text, re.MULTILINE)
    return {keys[key]: invite for invite in invites if (key := hash_bytes(parse_invite(invite).token)) in keys}


def _encode_table(table: InviteTable, rows: Sequence[tuple[InviteRow, str]]) -> bytes:
    text = io.StringIO()
    writer = csv.writer(text, delimiter=table.delimiter)
    writer.writerow([*table.header, "invite"])
    writer.writerows([*row.cells, invite] for row, invite in rows)
    return text.getvalue().encode("utf-8-sig")  # Excel needs the byte order mark.
