"""Creates an invite for each row of a CSV file."""

import csv
import io
from pathlib import Path

from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.invite_table import InviteTable
from swarmpipe.operations.invites import generate_invite
from swarmpipe.runlog.entries import InvitesImported
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import write_durably
from swarmpipe.transport.certificates import compute_fingerprint

ENTRY_INVITE_COUNT = 1000  # at most 300 kB in a log entry


async def import_invites(client: AdminClient, admin: LabDirectory, table: InviteTable, output_path: Path) -> None:
    """Write table with a further column "invite". The file exists only once all of its invites are in the log."""
    if output_path.exists():
        raise UserError(
            f"{output_path} exists, and may hold invites that cannot be shown again; choose another --output"
        )
    coordinators, fingerprint = admin.description.coordinators, compute_fingerprint(admin.credentials.authority_pem)
    invites = [generate_invite(coordinators, fingerprint, row.account, row.max_node_count) for row in table.rows]
    text = io.StringIO()
    writer = csv.writer(text, delimiter=table.delimiter)
    writer.writerow([*table.header, "invite"])
    writer.writerows([*row.cells, invite] for row, (_, invite) in zip(table.rows, invites, strict=True))
    # Written first, so that an unwritable output creates no invite. Excel needs the byte order mark.
    partial_path = output_path.with_name(f".{output_path.name}.partial")
    write_durably(partial_path, [text.getvalue().encode("utf-8-sig")], private=True)
    try:
        for start in range(0, len(invites), ENTRY_INVITE_COUNT):
            records = [record for record, _ in invites[start:][:ENTRY_INVITE_COUNT]]
            await client.commit_entry(InvitesImported(records))
        partial_path.rename(output_path)
    finally:
        partial_path.unlink(missing_ok=True)
