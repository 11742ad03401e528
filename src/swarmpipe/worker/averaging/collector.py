"""Assembles a round's published tiles: performs the fetches and reports that TileCollection decides on."""

import asyncio
import contextlib
import random
import time

from swarmpipe.optimization.published import validate_published_tile
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.peer_messages import Chunks, FetchPublished
from swarmpipe.protocol.session_messages import RoundResult, TilesMissing
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.worker.averaging.collection import TileCollection
from swarmpipe.worker.averaging.round_state import RoundState
from swarmpipe.worker.context import ReplicaContext

RETRY_DELAY_FRACTION = 0.25  # of the plan's grace_s
VALIDATION_BATCH_SIZE = 1 << 24  # parameters; a larger stage is validated while its other tiles arrive


class Collector:
    def __init__(self, context: ReplicaContext, state: RoundState, result: RoundResult) -> None:
        self.collection = TileCollection(state, result, time.monotonic(), context.node_id in state.plan.deferred_ids)
        self._context = context
        self._state = state
        self._result = result
        self._tiles = context.layout.tiles
        self._sources = [contact for contact in result.sources if contact.node_id != context.node_id]

    async def collect_tiles(self) -> Blob:
        """Return the round's valid published tiles. Raises UnavailableError if one is invalid or never arrives."""
        collection, state = self.collection, self._state
        deadline = time.monotonic() + state.plan.timeout_s
        fetches, unvalidated_indices = [], []
        try:
            while (now := time.monotonic()) < deadline:
                effects = collection.advance(now)
                fetches += [self._context.tasks.spawn(self._fetch_tile(index)) for index in effects.fetch_indices]
                self._report_tiles(effects.missing_indices)
                unvalidated_indices += effects.arrived_indices
                size = sum(self._tiles[index].size for index in unvalidated_indices)
                if collection.pending_indices and size < VALIDATION_BATCH_SIZE:
                    await state.changes.wait(min(effects.wake_time, deadline) - now)
                    continue
                await self._validate_tiles(unvalidated_indices)
                unvalidated_indices = []
                if not collection.pending_indices:
                    return Blob([state.published[digest] for digest in collection.digests], self._result.digests)
        finally:
            for task in fetches:
                task.cancel()
        raise UnavailableError(f"{len(collection.pending_indices)} tiles of step {self._result.step} are missing")

    def _report_tiles(self, indices: list[int]) -> None:
        if indices:
            self._context.session.send(TilesMissing(self._result.round_id, indices, self._result.revision))

    async def _fetch_tile(self, index: int) -> None:
        """Ask the sources in turn, and the aggregator last, since it has not sent the tile by itself."""
        state, digest = self._state, self.collection.digests[index]
        sources = random.sample(self._sources, len(self._sources))
        sources.sort(key=lambda contact: contact.node_id == state.get_aggregator_id(index))
        while sources := [contact for contact in sources if contact.node_id not in state.lost_ids]:
            sources.append(contact := sources.pop(0))
            with contextlib.suppress(UnavailableError):
                reply = await self._context.endpoint.call(
                    contact, FetchPublished(digest), Chunks, self.collection.silence_s
                )
                if reply.chunks and hash_bytes(reply.chunks[0]) == digest:
                    state.published[digest] = reply.chunks[0]
                    state.changes.notify()
            if digest in state.published:
                return
            is_lost = state.get_aggregator_id(index) in state.lost_ids  # then no other copy is on its way
            await asyncio.sleep(RETRY_DELAY_FRACTION * state.plan.grace_s / (len(sources) if is_lost else 1))

    async def _validate_tiles(self, indices: list[int]) -> None:
        if invalid_indices := await self._context.compute.run_beside("saving", self._find_invalid_tiles, indices):
            self._report_tiles(invalid_indices)
            raise UnavailableError(f"{len(invalid_indices)} tiles of step {self._result.step} are invalid")

    def _find_invalid_tiles(self, indices: list[int]) -> list[int]:
        invalid_indices = []
        for index in indices:
            payload = self._state.published[self.collection.digests[index]]
            try:
                validate_published_tile(self._context.config, self._tiles[index], payload)
            except ProtocolError:
                invalid_indices.append(index)
        return invalid_indices
