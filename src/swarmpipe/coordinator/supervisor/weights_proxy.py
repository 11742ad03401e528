"""Forwards the weights of a rollback or of initial_weights from a referee to a replica that reaches none."""

import contextlib

from swarmpipe.coordinator.supervisor.rollback import RollbackRound
from swarmpipe.coordinator.supervisor.round import Round
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.replication.download import BASE_TIMEOUT_S, get_max_reply_size
from swarmpipe.runlog.referees import RefereeMonitor
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.endpoint import Endpoint


class WeightsProxy:
    """Only the round's seeds are served, each with one request at a time. They verify the chunks' hashes."""

    def __init__(self, endpoint: Endpoint, monitor: RefereeMonitor) -> None:
        self._endpoint = endpoint
        self._monitor = monitor
        self._requester_ids: set[int] = set()

    async def fetch_chunks(self, current: Round | None, node_id: int, request: FetchChunks) -> Chunks:
        if not (isinstance(current, RollbackRound) and current.permits_download(node_id, request.root)):
            raise UnavailableError(f"no round asks node {node_id} to download blob {request.root.hex()[:16]}")
        if node_id in self._requester_ids:
            raise UnavailableError(f"node {node_id} already has an open request")
        self._endpoint.raise_frame_limit(get_max_reply_size(current.stage.config))
        owners = self._monitor.list_owners(stage_index := current.stage.stage_index)
        self._requester_ids.add(node_id)
        try:
            for owner in sorted(owners, key=lambda contact: contact.node_id not in self._monitor.statuses):
                with contextlib.suppress(UnavailableError):
                    return await self._endpoint.call(owner, request, Chunks, BASE_TIMEOUT_S)
        finally:
            self._requester_ids.discard(node_id)
        raise UnavailableError(f"no referee of stage {stage_index} served blob {request.root.hex()[:16]}")
