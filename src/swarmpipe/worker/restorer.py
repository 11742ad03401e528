"""A replica's part in a rollback: it stores the weights of an earlier step beside the saved step, and proves it."""

import asyncio
import contextlib
import itertools

from swarmpipe.protocol.session_messages import (
    RestoreWeights,
    StepStored,
    StorageChallenge,
    StorageProof,
    TilesMissing,
)
from swarmpipe.protocol.weights_tree import create_proof, hash_weight_tile
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.download import create_sources
from swarmpipe.replication.snapshot_download import SnapshotDownload
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.files import delete_file
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.context import ReplicaContext
from swarmpipe.worker.step_sources import request_sources

RETRY_DELAY_S = 0.5


class Restorer:
    """It works tile by tile through files, so it needs no second copy of the stage in memory."""

    def __init__(self, context: ReplicaContext, checkpoints: Checkpoints) -> None:
        self.round_id = b""  # whose weights are stored
        self.is_enabled = True
        self._context = context
        self._checkpoints = checkpoints
        self._weights_root = b""
        self._step = context.saved_step + 1  # An earlier process may have begun to download it.
        self._task: asyncio.Task[None] | None = None

    def handle_request(self, connection: Connection, request: RestoreWeights) -> None:
        if not self.is_enabled:  # The round has started before the first heartbeat of an audit-only worker.
            return
        if self._task:
            self._task.cancel()
        self._step, self._task = request.step, self._context.tasks.spawn(self._store_weights(request))

    def discard_download(self, saved_step: int) -> None:
        """Once the step is saved, the follower gets it like any other."""
        if self._step <= saved_step:
            if self._task:
                self._task.cancel()
            self._task = None
            for path in self._checkpoints.directory.glob("rollback-*"):
                delete_file(path)

    def create_proof(self, challenge: StorageChallenge) -> StorageProof:
        if (snapshot := self._checkpoints.get_blob(self._weights_root)) is None:
            raise UnavailableError(f"snapshot {self._weights_root.hex()[:16]} is no longer held here")
        return create_proof(challenge, snapshot.digests, snapshot.chunks[challenge.tile_index])

    async def _store_weights(self, request: RestoreWeights) -> None:
        """A failure is repeated until the step is saved, since the round may have no other replica to wait for."""
        context, is_stored, disk_delay_s = self._context, False, RETRY_DELAY_S
        for attempt_index in itertools.count():
            try:
                is_stored = await context.compute.run_beside("saving", self._copy_local_weights, request)
                if not is_stored and request.may_download:
                    await self._download_weights(request, attempt_index > 0)
                    is_stored = True
                break
            except UnavailableError:  # the referee may still be rebuilding the step
                await asyncio.sleep(RETRY_DELAY_S)
            except OSError as error:
                context.events.emit("store_failed", step=request.step, reason=str(error))
                context.session.send(TilesMissing(request.round_id, []))
                await asyncio.sleep(disk_delay_s)
                disk_delay_s = min(2 * disk_delay_s, context.view.step_interval_s)
        if is_stored:
            self.round_id, self._weights_root = request.round_id, request.weights_root
            context.events.emit("step_stored", step=request.step, weights_root=request.weights_root)
            context.session.send(StepStored(request.round_id, request.weights_root))

    def _copy_local_weights(self, request: RestoreWeights) -> bool:
        with contextlib.suppress(UnavailableError):
            snapshot = self._checkpoints.get_blob(request.weights_root)
            if snapshot and b"".join(map(hash_weight_tile, snapshot.chunks)) == snapshot.digests:
                self._checkpoints.put_candidate(request.step, snapshot)
                return True
        return False

    async def _download_weights(self, request: RestoreWeights, is_retry: bool) -> None:
        context = self._context
        contacts = (await request_sources(context, is_retry)).contacts
        path = self._checkpoints.directory / f"rollback-{request.weights_root.hex()}"
        sources = create_sources(contacts)
        download = SnapshotDownload(context.endpoint, sources, context.layout, request.weights_root, path)
        snapshot = await download.fetch_snapshot()
        await asyncio.to_thread(self._checkpoints.put_candidate, request.step, snapshot)
        delete_file(path)
