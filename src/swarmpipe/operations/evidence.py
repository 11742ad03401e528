"""Downloads the evidence for a flag from the referee."""

from pathlib import Path

from swarmpipe.errors import UserError
from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.messages import GetRoster, Roster
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.referee_messages import EvidencePart, FetchEvidence
from swarmpipe.runlog.entries import Flag

PART_TIMEOUT_S = 60.0


async def download_evidence(client: AdminClient, referee: Contact, node_id: int, path: Path) -> Flag:
    flags = {flag.node_id: flag for flag in (await client.query(GetRoster(), Roster)).flags}
    if node_id not in flags:
        raise UserError(f"node {node_id} is not flagged; `swarmpipe admin flags` lists the nodes that are")
    part = await client.endpoint.call(referee, FetchEvidence(node_id, 0), EvidencePart, PART_TIMEOUT_S)
    with path.open("wb") as file:
        while file.write(part.data) and file.tell() < part.file_size:
            request = FetchEvidence(node_id, file.tell())
            part = await client.endpoint.call(referee, request, EvidencePart, PART_TIMEOUT_S)
    return flags[node_id]
