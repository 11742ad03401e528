"""The outer optimizer states that a replica holds, as an aggregator or as a backup."""

import asyncio
import contextlib
from pathlib import Path

from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.session_messages import TileState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.transport.endpoint import Endpoint

RETAINED_STEPS = 3


class TileStates:
    """States are content-addressed, so a redone round starts from the parent step's state."""

    def __init__(self, directory: Path, endpoint: Endpoint, node_id: int, backup_steps: int) -> None:
        self.blobs = BlobDirectory(directory)
        self._endpoint = endpoint
        self._node_id = node_id
        self._backup_lifetime = 2 * backup_steps + RETAINED_STEPS
        self._remaining_steps = dict.fromkeys(self.blobs.list_roots(), self._backup_lifetime)

    async def store(self, state: Blob, is_backup: bool) -> None:
        """A state that cannot be written restarts from zero later; it never blocks training."""
        self._remaining_steps[state.root] = self._backup_lifetime if is_backup else RETAINED_STEPS
        with contextlib.suppress(OSError):
            await asyncio.to_thread(self.blobs.put, state, durable=is_backup)

    async def load(self, tile_state: TileState, timeout_s: float) -> Blob | None:
        """Return the best copy that can be reached, or None."""
        for root, holder in tile_state.copies:
            if state := await asyncio.to_thread(self.blobs.get_verified, root):
                self._remaining_steps[root] = max(RETAINED_STEPS, self._remaining_steps.get(root, 0))
                return state
            if holder.node_id != self._node_id:
                with contextlib.suppress(UnavailableError):
                    request = FetchChunks(root, 0, 1, needs_digests=False)
                    reply = await self._endpoint.call(holder, request, Chunks, timeout_s / len(tile_state.copies))
                    if len(reply.chunks) == 1 and (state := Blob(reply.chunks)).root == root:
                        return state
        return None

    def advance_step(self) -> None:
        for root in list(self._remaining_steps):
            self._remaining_steps[root] -= 1
            if self._remaining_steps[root] < 0:
                del self._remaining_steps[root]
                self.blobs.get_path(root).unlink(missing_ok=True)
