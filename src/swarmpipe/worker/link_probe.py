"""A worker's part in a link survey."""

import asyncio

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import ForwardAck, GetLoad
from swarmpipe.protocol.session_messages import PeersReached, ProbePeers
from swarmpipe.runtime.errors import ProtocolError, UnavailableError, UserError
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.context import ReplicaContext


def handle_probe_request(context: ReplicaContext, connection: Connection, request: ProbePeers) -> None:
    async def probe_peer(contact: Contact) -> int | None:
        try:
            await context.endpoint.call(contact, GetLoad(), ForwardAck, request.timeout_s)
        except (UnavailableError, ProtocolError, UserError):
            return None
        return contact.node_id

    async def report_peers() -> None:
        node_ids = await asyncio.gather(*map(probe_peer, request.contacts))
        context.session.send(PeersReached(request.survey_id, list(filter(None, node_ids))))

    context.tasks.spawn(report_peers())
