"""Forwards a step from a referee to a replica whose own download has failed."""

import asyncio
import contextlib
import weakref

from swarmpipe.coordinator.supervisor.rollback import RollbackRound
from swarmpipe.coordinator.supervisor.stage import Supervisor
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.replication.download import BASE_TIMEOUT_S, get_max_reply_size
from swarmpipe.runlog.referees import RefereeMonitor
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.endpoint import Endpoint


class WeightsProxy:
    """It forwards one request of each replica at a time. The replica verifies the chunks' hashes."""

    def __init__(self, endpoint: Endpoint, monitor: RefereeMonitor) -> None:
        self._endpoint = endpoint
        self._monitor = monitor
        self._locks = weakref.WeakValueDictionary[int, asyncio.Lock]()  # by node id

    async def fetch_chunks(self, supervisor: Supervisor, node_id: int, request: FetchChunks) -> Chunks:
        stage, current, root = supervisor.stage, supervisor.round, request.root
        history = stage.state.stages[stage.stage_index].history
        is_saved = node_id in stage.members and any(root in (item.weights_root, item.update_root) for item in history)
        if not (is_saved or (isinstance(current, RollbackRound) and current.permits_download(node_id, root))):
            raise UnavailableError(f"node {node_id} may not download blob {root.hex()[:16]} through its supervisor")
        self._endpoint.raise_frame_limit(get_max_reply_size(stage.config))
        async with self._locks.setdefault(node_id, asyncio.Lock()):
            owners = self._monitor.list_owners(stage.stage_index)
            for owner in [contact for contact in owners if contact.node_id in self._monitor.statuses] or owners:
                with contextlib.suppress(UnavailableError):
                    return await self._endpoint.call(owner, request, Chunks, BASE_TIMEOUT_S)
        raise UnavailableError(f"no referee of stage {stage.stage_index} served blob {root.hex()[:16]}")
