"""Stores each round's step, proves that it is stored, and follows the steps that the leader commits."""

import asyncio
import random
from dataclasses import dataclass

import numpy as np

from swarmpipe.compression.tiles import decode_tile
from swarmpipe.model.layout import Tile
from swarmpipe.model.tile_threads import map_tiles
from swarmpipe.optimization.contributions import decode_contribution
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import COORDINATORS, Contact
from swarmpipe.protocol.session_messages import (
    GetSources,
    RestoreWeights,
    RoundResult,
    Sources,
    StepStored,
    StepSummary,
    StorageChallenge,
    StorageProof,
)
from swarmpipe.protocol.weights_tree import create_proof, hash_weight_tile
from swarmpipe.replication.catch_up import StageFollower
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.saved_weights import SavedWeights, view_bytes
from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.averaging.averager import Averager
from swarmpipe.worker.averaging.collector import Collector
from swarmpipe.worker.averaging.round_state import RoundState
from swarmpipe.worker.context import Handlers, ReplicaContext
from swarmpipe.worker.restorer import Restorer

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
        self.checkpoints = Checkpoints(context.directory / "checkpoints", context.layout)
        self.follower = StageFollower(context.endpoint, saved, self.checkpoints)
        self.follower.find_tile = averager.find_tile
        self.follower.find_tile_roots = self._find_tile_roots
        self.follower.on_step = self._announce_step
        self.restorer = Restorer(context, self.checkpoints)
        self.error = ""  # why this replica cannot reach the saved step
        self._candidate: Candidate | None = None
        self._result: RoundResult | None = None
        self._store_task: asyncio.Task[None] | None = None
        self.handlers: Handlers = {
            RoundResult: (self.handle_result, COORDINATORS),
            RestoreWeights: (self.restorer.handle_request, COORDINATORS),
            StorageChallenge: (self.handle_challenge, COORDINATORS),
        }

    async def run(self) -> None:
        context, follower, delay_s = self.context, self.follower, RETRY_DELAY_S
        while True:
            await context.changes.wait_until(lambda: follower.durable_step < context.saved_step)
            try:
                self.restorer.discard_download(context.saved_step)
                await follower.catch_up(await self._get_sources())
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

    def handle_result(self, connection: Connection, result: RoundResult) -> None:
        if self._store_task:
            self._store_task.cancel()
        self._result = result
        self._store_task = self.context.tasks.spawn(self._store_step(result))

    async def handle_challenge(self, connection: Connection, challenge: StorageChallenge) -> None:
        if (result := self._candidate and self._candidate.result) and result.round_id == challenge.round_id:
            if result.revision != challenge.revision:
                return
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
        context, result = self.context, self._result
        if result and not self.error and result.step == context.saved_step <= self.follower.durable_step + 1:
            if self._store_task:
                await asyncio.wait([self._store_task], timeout=context.view.step_interval_s / 2)
            return Sources(context.view.recent_steps, self._exclude_self(result.sources))
        sources = await context.session.call(GetSources(context.stage_index), Sources)
        return Sources(sources.history, self._exclude_self(sources.contacts))

    def _exclude_self(self, contacts: list[Contact]) -> list[Contact]:
        return [contact for contact in contacts if contact.node_id != self.context.node_id]

    async def _store_step(self, result: RoundResult) -> None:
        context, current, late_ids = self.context, self.averager.round, []
        try:
            if result.step == 0:
                if context.saved_step < 0 and self.saved.step < 0:
                    await context.compute.run_beside("saving", self.checkpoints.create_initial_step, self.saved)
                update = Blob([b""] * len(context.layout.tiles))
            elif current and current.plan.round_id == result.round_id:
                collector = Collector(context, current, result)
                update, late_ids = await collector.collect_tiles(), collector.collection.list_late_ids()
                await context.changes.wait_until(lambda: self.follower.durable_step >= result.step - 1)
                await context.compute.run_beside("saving", self.persist_update, result, update)
            else:
                return
        except OSError as error:
            if result.step == 0:
                self.saved.reset()
            context.events.emit("store_failed", step=result.step, reason=str(error))
            return
        if context.saved_step < result.step:
            tile_roots, agreements = await context.compute.run_beside(
                "saving", self._hash_step, result, update, current
            )
            if context.saved_step >= result.step:
                return  # the parent may have been replaced meanwhile, and a reverted tile has another hash
            self._candidate = Candidate(result, update, tile_roots)
            context.events.emit("step_stored", step=result.step, weights_root=hash_bytes(tile_roots))
            context.session.send(
                StepStored(result.round_id, hash_bytes(tile_roots), agreements, result.revision, late_ids)
            )

    def _compute_tile(self, result: RoundResult, update: Blob, tile: Tile) -> Floats:
        """Return a tile of the candidate step. It is never held whole, which saves a copy of the stage."""
        return self.saved.read_successor_tile(tile, max(0, result.step - 1), [(result.learning_rate, update)])

    def _hash_step(
        self, result: RoundResult, update: Blob, current: RoundState | None
    ) -> tuple[bytes, dict[int, float]]:
        """Return the candidate's tile roots, and the cosine of sampled tiles with this replica's contribution."""
        config, tiles = self.context.config, self.context.layout.tiles
        digests = map_tiles(lambda tile: hash_weight_tile(view_bytes(self._compute_tile(result, update, tile))), tiles)
        tile_roots = b"".join(digests)
        agreements = {}
        for index, contribution in current.own_contributions.copy().items() if current and result.step else ():
            if payload := update.chunks[index]:
                shape = tiles[index].row_count, tiles[index].column_count
                own = decode_contribution(config, tiles[index], contribution).ravel()
                published = decode_tile(payload, *shape, config.optimizer.published_bits).ravel()
                norms = float(np.linalg.norm(own)) * float(np.linalg.norm(published))
                if own.any():  # rows of rare tokens may have no gradient here
                    agreements[index] = float(own @ published) / norms if norms else 0.0
        return tile_roots, agreements
