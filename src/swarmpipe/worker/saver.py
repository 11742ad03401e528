"""Stores each round's step, proves that it is stored, and follows the steps that the leader commits."""

import asyncio
import random
from dataclasses import dataclass

from swarmpipe.model.layout import Tile
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import COORDINATORS
from swarmpipe.protocol.session_messages import (
    RestoreWeights,
    RoundResult,
    Sources,
    StepStored,
    StepSummary,
    StorageChallenge,
    StorageProof,
    TilesMissing,
)
from swarmpipe.protocol.weights_tree import create_proof, hash_weight_tile
from swarmpipe.replication.catch_up import VERIFICATION_INTERVAL_S, StageFollower
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.saved_weights import SavedWeights, view_bytes
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.checked_blobs import DamagedFileError
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.averaging.averager import Averager
from swarmpipe.worker.averaging.machine import StoreStep
from swarmpipe.worker.context import Handlers, ReplicaContext
from swarmpipe.worker.restorer import Restorer
from swarmpipe.worker.step_sources import request_sources

RETRY_DELAY_S = 0.3
MAX_RETRY_DELAY_S = 2.0
DISK_RETRY_STEPS = 0.25  # each attempt on a full disk downloads an update in vain


@dataclass(frozen=True)
class Candidate:
    """A step that is stored here but not yet committed."""

    result: RoundResult
    update: Blob
    tile_roots: bytes


class Saver:
    def __init__(self, context: ReplicaContext, saved: SavedWeights, averager: Averager) -> None:
        self.context = context
        self.saved = saved
        self.averager = averager
        averager.store_step = self._start_storing
        self.checkpoints = Checkpoints(context.directory / "checkpoints", context.layout)
        self.follower = StageFollower(context.endpoint, saved, self.checkpoints)
        self.follower.find_tile = averager.find_tile
        self.follower.find_tile_roots = self._find_tile_roots
        self.follower.on_step = self._announce_step
        self.restorer = Restorer(context, self.checkpoints)
        self.error = ""  # why this replica cannot reach the saved step
        self._candidate: Candidate | None = None
        self._proven_roots: dict[tuple[int, bytes], bool] = {}  # by the step and the root of each unsaved update
        self._finished_result: RoundResult | None = None  # the latest that was stored, or that the disk refused
        self._store_task: asyncio.Task[None] | None = None
        self.handlers: Handlers = {
            RestoreWeights: (self.restorer.handle_request, COORDINATORS),
            StorageChallenge: (self.handle_challenge, COORDINATORS),
        }

    async def run(self) -> None:
        context, follower, delay_s = self.context, self.follower, RETRY_DELAY_S
        while True:
            await context.changes.wait_until(self._is_behind, VERIFICATION_INTERVAL_S)
            try:
                if self._is_behind():
                    self.restorer.discard_download(context.saved_step)
                    await follower.catch_up(await self._get_sources())
                else:
                    await self._verify_files()
                self.error, delay_s = "", RETRY_DELAY_S
            except (UnavailableError, OSError) as error:
                if self.error != str(error):
                    context.events.emit("sync_failed", reason=str(error))
                self.error = str(error)
                if isinstance(error, OSError):
                    delay_s = max(delay_s, DISK_RETRY_STEPS * context.view.step_interval_s)
                await asyncio.sleep(delay_s * random.uniform(1, 2))
                delay_s = min(MAX_RETRY_DELAY_S, 1.5 * delay_s)
            context.changes.notify()

    async def handle_challenge(self, connection: Connection, challenge: StorageChallenge) -> None:
        if self._candidate and (result := self._candidate.result).round_id == challenge.round_id:
            if result.revision != challenge.revision:
                return
            self._proven_roots[result.step, self._candidate.update.root] = True
            proof = await self.context.compute.run_beside("saving", self.create_proof, self._candidate, challenge)
            self.context.session.send(proof)
        elif self.restorer.round_id == challenge.round_id:
            proof = await self.context.compute.run_beside("saving", self.restorer.create_proof, challenge)
            self.context.session.send(proof)

    def create_proof(self, candidate: Candidate, challenge: StorageChallenge) -> StorageProof:
        values = self._compute_tile(candidate.result, candidate.update, self.context.layout.tiles[challenge.tile_index])
        return create_proof(challenge, candidate.tile_roots, view_bytes(values))

    def persist_update(self, result: RoundResult, update: Blob) -> None:
        self.checkpoints.put_update(result.step, update)

    def _is_behind(self) -> bool:
        return self.follower.durable_step < self.context.saved_step

    async def _verify_files(self) -> None:
        if not await self.follower.verify_files():
            self.context.events.emit("checkpoint_repaired", step=self.follower.durable_step)

    def _delete_superseded_updates(self, step: int, root: bytes) -> None:
        """Delete what failed rounds of step have stored. No record can name this replica for an unproven update."""
        unsaved_roots = {key: value for key, value in self._proven_roots.items() if key[0] > self.context.saved_step}
        self._proven_roots = {key: is_proven for key, is_proven in unsaved_roots.items() if is_proven}
        self._proven_roots.setdefault((step, root), False)
        if self._candidate and (self._candidate.result.step, self._candidate.update.root) not in self._proven_roots:
            self._candidate = None
        for key in unsaved_roots.keys() - self._proven_roots.keys():
            self.checkpoints.delete_update(*key)

    def _find_tile_roots(self, summary: StepSummary) -> bytes:
        if (candidate := self._candidate) is None:
            return b""
        result, roots = candidate.result, (candidate.update.root, hash_bytes(candidate.tile_roots))
        expected = summary.step, summary.learning_rate, summary.update_root, summary.weights_root
        return candidate.tile_roots if (result.step, result.learning_rate, *roots) == expected else b""

    def _announce_step(self, summary: StepSummary) -> None:
        self.context.events.emit(
            "step_applied", step=summary.step, stage_index=self.context.stage_index, weights_root=summary.weights_root
        )
        self.context.changes.notify()

    async def _get_sources(self) -> Sources:
        """A replica that took part in the round needs nothing more from the supervisor."""
        context, result = self.context, self.averager.result
        if result and not self.error and result.step == context.saved_step <= self.follower.durable_step + 1:
            await context.changes.wait_until(lambda: self._finished_result is result, context.view.step_interval_s / 2)
            if self._finished_result is result and (driver := self.averager.find_round(result.round_id)):
                return Sources(context.view.recent_steps, driver.sources)
        return await request_sources(context, is_retry=bool(self.error))

    def _start_storing(self, effect: StoreStep) -> None:
        if self._store_task:
            self._store_task.cancel()
        self._store_task = self.context.tasks.spawn(self._store_step(effect.result, effect.update))

    async def _store_step(self, result: RoundResult, update: Blob) -> None:
        context = self.context
        try:
            if result.step:
                await context.changes.wait_until(lambda: self.follower.durable_step >= result.step - 1)
                await self._verify_files()  # The update alone does not rebuild the step.
                self._delete_superseded_updates(result.step, update.root)
                await context.compute.run_beside("saving", self.persist_update, result, update)
            elif context.saved_step < 0 and self.saved.step < 0:
                await context.compute.run_beside("saving", self.checkpoints.create_initial_step, self.saved)
            await self._report_candidate(result, update)
        except (DamagedFileError, OSError) as error:
            if result.step == 0:
                self.saved.reset()
            context.events.emit("store_failed", step=result.step, reason=str(error))
            context.session.send(TilesMissing(result.round_id, [], result.revision))
        self._finished_result = result
        context.changes.notify()

    async def _report_candidate(self, result: RoundResult, update: Blob) -> None:
        context = self.context
        if context.saved_step >= result.step:
            return
        tile_roots = await context.compute.run_beside("saving", self._hash_step, result, update)
        if context.saved_step < result.step:  # or the parent may have been replaced, which changes the hashes
            self._candidate = Candidate(result, update, tile_roots)
            context.events.emit("step_stored", step=result.step, weights_root=hash_bytes(tile_roots))
            context.session.send(StepStored(result.round_id, hash_bytes(tile_roots), result.revision))

    def _compute_tile(self, result: RoundResult, update: Blob, tile: Tile) -> Floats:
        """Return a tile of the candidate step. It is never held whole, which saves a copy of the stage."""
        return self.saved.read_successor_tile(tile, max(0, result.step - 1), [(result.learning_rate, update)])

    def _hash_step(self, result: RoundResult, update: Blob) -> bytes:
        """Return the tile roots. On the tile threads, it would delay local updates; journal/step-pauses.md."""
        tiles = self.context.layout.tiles
        return b"".join(hash_weight_tile(view_bytes(self._compute_tile(result, update, tile))) for tile in tiles)
