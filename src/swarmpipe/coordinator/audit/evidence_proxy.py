"""Carries a referee's requests for evidence and steps over a worker's session, if the direct route has failed."""

from swarmpipe.protocol.audit_messages import ProxyFetch
from swarmpipe.protocol.peer_messages import Chunks
from swarmpipe.replication.download import get_max_reply_size
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.timeouts import EVIDENCE_TIMEOUT_S
from swarmpipe.transport.endpoint import Connection, Endpoint, Priority


def register_evidence_proxy(endpoint: Endpoint, state: RunState) -> None:
    """The referee's slots bound the requests, and its hashes verify the chunks."""

    async def fetch_chunks(_: Connection, message: ProxyFetch) -> Chunks:
        if (connection := endpoint.get_connection(message.node_id)) is None:
            raise UnavailableError(f"node {message.node_id} is not connected to this supervisor")
        if message.request.needs_digests:  # This request precedes the tiles of each blob.
            endpoint.raise_frame_limit(get_max_reply_size(state.config))
        return await connection.call(message.request, Chunks, EVIDENCE_TIMEOUT_S)

    endpoint.register(ProxyFetch, fetch_chunks, ["referee"], Priority.BULK)
